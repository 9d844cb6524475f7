"""This account's durable record of the files that it has sent to one fleet.

A row is known by its fingerprint and by its key (see `_lines`). So it does not matter whether the
file has since been renamed, packed, saved anew or added to, nor how its times are now read. Each
run's batches belong to the *version* of the file that it read. Once all of a version is saved, so
are the rows of any file that begins with its text, whichever runs sent them.

A saved batch keeps its body and its token. One that the fleet has lost is in doubt again, and its
call is repeated whole, however few of its rows the file still has.
"""

import secrets
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import shapely

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.client import body_of
from wakemap.errors import WakemapError
from wakemap.feeder import migrate
from wakemap.feeder.outbox import Outbox
from wakemap.feeder.parcel import Parcel, packed, unpacked
from wakemap.feeder.watches import Stated, Stretch
from wakemap.readers._lines import Ending
from wakemap.readers._mixing import Keys, mix
from wakemap.readers.files import Reading
from wakemap.readers.reports import ROWS_IN_LINE, Mask, Reports
from wakemap.readers.sectors import Rows

_OF_FILES = "fingerprints IS NOT NULL"
_BEGUN = f"{_OF_FILES} AND (state != 'planned' OR columns IS NOT NULL)"
_DURING = "last_t >= ? AND first_t <= ?"
_DAY_S = 86_400
_LATELY_S, _LATE_S, _ROUNDED_S = 1800, 600, 2
_COLUMNS = "t", "x", "y", "vx", "vy", "track"
_EVERYWHERE = shapely.box(-1e7, -1e7, 1e7, 1e7)


class Call(NamedTuple):
    """One batch's record."""

    id: int
    run: str
    state: str
    claim: int | None
    """Its version. The oldest batches have none, and no keys."""
    fingerprints: bytes
    places: bytes | None
    source: str
    first_t: float
    last_t: float
    craft: str
    api: str
    feed: str | None
    number: int
    token: str | None
    watch: bytes | None


class _Version(NamedTuple):
    id: int
    head: int
    """Stands for the text up to its first row, as `ending` does up to its last."""
    ending: Ending
    placed: int
    """Stands for where in that text rows were found, which other options may change."""
    saved: bool


@dataclass(slots=True)
class History:
    """What earlier runs did with a file's rows."""

    calls: dict[Call, Rows]
    """The batches that hold any, with each of their rows' index in the file, or else -1."""
    proved: Mask
    """The rows that are saved because a whole version was."""
    during: list[Call]
    """All batches of these hours."""
    unsaid: Mask
    """The rows that lie among those which it sent before batches named their source."""

    def relied_on(self, t: Floats) -> list[Call]:
        """The batches in whose hours it has fresh rows, given all its rows' times."""
        t = t[self.fresh]
        return [
            c for c in self.during if t.searchsorted(c.first_t) < t.searchsorted(c.last_t, "right")
        ]

    def without(self, gone: set[Call]) -> "History":
        """Their rows stay saved."""
        calls = {call: rows for call, rows in self.calls.items() if call not in gone}
        during = [call for call in self.during if call not in gone]
        return replace(self, calls=calls, proved=~self.fresh, during=during)

    def rows_in(self, calls: Iterable[Call]) -> Mask:
        found = np.zeros(len(self.proved) + 1, bool)
        for call in calls:
            found[self.calls[call]] = True
        return found[:-1]

    @property
    def fresh(self) -> Mask:
        return ~(self.proved | self.rows_in(self.calls))


def stated_by(calls: Sequence[Call]) -> Stated:
    """The craft took a batch without a watch to have watched for as long as it had rows."""
    hours = [(call.first_t, call.last_t) for call in calls if not call.watch]
    found = [Stretch(from_t, until_t, _EVERYWHERE) for from_t, until_t in hours if from_t < until_t]
    return Stated([*found, *_stretches(call.watch for call in calls if call.watch)])


def were_filed(folder: Path, fleet_id: str, rows: Batch, is_ais: Mask) -> Mask:
    """Which rows lie in the hours and the water of the ledger's batches of their kind. It takes no
    lock, and leaves a ledger that it cannot read to the craft."""
    address = f"{(folder / f'feed-{fleet_id}.sqlite').absolute().as_uri()}?mode=ro"
    query = f"SELECT first_t, last_t, watch FROM batches WHERE {_BEGUN} AND {_DURING} AND watch"
    found = np.zeros(len(rows), bool)
    with suppress(sqlite3.Error), closing(sqlite3.connect(address, uri=True, timeout=0.5)) as db:
        hours = rows.t.min(), rows.t.max()
        for first_t, last_t, watch in db.execute(f"{query} IS NOT NULL", hours):
            said = msgspec.msgpack.decode(watch)
            then = (
                (is_ais == said.get("ais", False)) & (first_t <= rows.t) & (rows.t <= last_t + 0.5)
            )
            if corners := said.get("polygon"):
                water = shapely.Polygon(zip(*corners.values(), strict=True))
                found[then] |= shapely.intersects_xy(water, rows.x[then], rows.y[then])
    return found


def _stretches(watches: Iterable[bytes]) -> list[Stretch]:
    water, found = cache(lambda x, y: shapely.Polygon(zip(x, y, strict=True))), []
    for said in map(msgspec.msgpack.decode, watches):
        if said["seconds"] > 0:
            corners = map(tuple, said["polygon"].values())
            found.append(Stretch(said["t"] - said["seconds"], said["t"], water(*corners)))
    return found


class Ledger(Outbox):
    def __init__(self, folder: Path, fleet_id: str) -> None:
        super().__init__(folder / f"feed-{fleet_id}.sqlite")
        self.name = f"file {self.db.execute('SELECT id FROM own').fetchone()[0]:x}"
        """Begins the name of each of its sources."""
        self.version = secrets.randbits(62)

    def sources(self) -> list[str]:
        query = "SELECT DISTINCT source FROM batches WHERE source GLOB ?"
        return [name for (name,) in self.db.execute(query, (f"{self.name} *",))]

    def has_stated(self, stay: dict[str, float]) -> bool:
        """Whether its own batches account for a watch that a craft has under its name."""
        hours = stay["start"] - _ROUNDED_S, stay["end"] + _ROUNDED_S
        query = f"SELECT first_t, watch FROM batches WHERE watch IS NOT NULL AND {_DURING}"
        found = self.db.execute(query, hours)
        own = [(first_t, its) for first_t, watch in found for its in _stretches([watch])]
        early = [Stretch(t - 1, t - 1, its.water) for t, its in own if t < its.from_t - _ROUNDED_S]
        stated = Stated([*early, *(its for _, its in own)])
        from_t, until_t, seconds = stated.near(stay["x"], stay["y"], stay["reach_m"])
        lacking_s = from_t - stay["start"], stay["end"] - until_t, 0.98 * stay["seconds"] - seconds
        return max(lacking_s) <= _ROUNDED_S

    def _unsaid(self, reading: Reading, past: History) -> Mask:
        """Such batches have no water, so only the file can show that it goes on from them: a fresh
        row lies just before one of theirs, and it has all their rows of its own hours."""
        t = reading.reports.t
        query = f"SELECT last_t, fingerprints FROM batches WHERE {_OF_FILES} AND watch IS NULL"
        old = self.db.execute(f"{query} AND {_DURING}", (t[0] - 1, t[-1] + 1)).fetchall()
        if not old or any(
            not call.watch and t[0] < call.first_t and call.last_t < t[-1] and (rows < 0).any()
            for call, rows in past.calls.items()
        ):
            return np.zeros(len(t), bool)
        is_known = ~past.fresh | np.isin(reading.fingerprints, _joined(its for _, its in old))
        known_t = np.sort(np.r_[t[is_known], max(last_t for last_t, _ in old), np.inf])
        return np.less_equal(known_t[known_t.searchsorted(t - 1)] - t, _LATE_S)

    def near(self, source: str, t: float) -> Stated:
        """Enough of a source's batches to hold all its water at the nearest times."""
        nearest = "WHERE source = ?1 ORDER BY max(first_t - ?2, ?2 - last_t) LIMIT 5000"
        return stated_by(self._calls(f"id IN (SELECT id FROM batches {nearest})", source, t))

    def rows_before(self, source: str, t: float) -> Iterator[Batch]:
        """Those with ids that a source has sent of the last minutes before a time."""
        for call in self._calls(f"source = ? AND {_DURING}", source, t - _LATELY_S, t):
            if "track" in (body := self._body(call)):
                rows = Batch.joined([{name: body[name] for name in _COLUMNS}])
                yield rows[(t - _LATELY_S <= rows.t) & (rows.t < t)]

    def other_rows(self, source: str, past: History) -> Iterator[Batch]:
        """Those that a source has sent in a file's hours, and that the file lacks."""
        for call in past.during:
            lacking = past.calls.get(call, np.full(len(call.fingerprints) // 8, -1)) < 0
            if call.source == source and lacking.any() and "track" in (body := self._body(call)):
                yield Batch.joined([{name: body[name] for name in _COLUMNS}])[lacking]

    def _body(self, call: Call) -> Any:
        [data] = self.db.execute("SELECT columns FROM batches WHERE id = ?", (call.id,)).fetchone()
        return unpacked(data) if data else {}

    def note_generations(self, by_craft: object) -> None:
        self.queue(("REPLACE INTO generations VALUES (?, ?)", (self.version, packed(by_craft))))

    def generations(self, call: Call) -> bytes:
        """As its run noted them, if it did."""
        query = "SELECT by_craft FROM generations WHERE version = ?"
        return b"".join(self.db.execute(query, (call.claim,)).fetchone() or ())

    def note_token(self, call: Call, token: str) -> None:
        self.queue(("UPDATE batches SET token = ? WHERE id = ?", (token, call.id)))

    def to_repeat(self, call: Call, rows: Batch, held: Rows, as_new: bool) -> Parcel:
        """Earlier releases kept no body of a saved batch, so the file must have its rows."""
        if not ((body := self._body(call)) or as_new or (held >= 0).all()):
            raise WakemapError(
                f"{call.craft} does not show a batch of {call.source}, of which this file has only "
                "a part. Have that craft up. After a restore, feed that file first, or give "
                "--as-new to send the part and give up the rest"
            )
        body = body or body_of(rows[held[held >= 0]])
        sent = call.id, call.api, call.feed, call.number, call.token
        return Parcel(call.craft, body, call.fingerprints, call.places, call.claim, *sent)

    def begin(self, reading: Reading, again: bool) -> None:
        lines, text = reading.places // ROWS_IN_LINE, reading.lines
        head, ending = text.digest(int(lines.min())), text.ending(int(lines.max()))
        version = self.version, head, *ending, _placed(reading, ending.line), again
        self.queue((f"INSERT INTO versions VALUES ({'?, ' * 7}0)", version))

    def finish(self, reading: Reading, again: bool, all_saved: bool) -> None:
        ended = [(its.id,) for its, whole in self._kindred(reading, True) if whole and again]
        saved = "UPDATE versions SET saved = ? WHERE id = ?", (all_saved, self.version)
        self.queue(saved, *(("UPDATE versions SET again = 0 WHERE id = ?", its) for its in ended))

    def history(
        self, reading: Reading, placed: Batch, name: str, again: bool, as_new: bool
    ) -> History:
        """`placed` and `name` are the file's. `again`, only unfinished runs of that kind count."""
        kindred, every = self._kindred(reading, again), np.arange(len(reading.keys))
        calls = self._calls(f"claim IN ({', '.join(str(its.id) for its, _ in kindred)})")
        whole = [its for its, is_held in kindred if is_held]
        names = [(every, reading.keys), (every, reading.fingerprints)]
        names.append(reading.lines.keys_when_cut(reading.places, [its.ending for its in whole]))
        during, (first_t, last_t) = self._during(reading), reading.reports.t[[0, -1]]
        proved = _saved_in(reading, [its for its in whole if its.saved and not again])
        if not again:
            keyed = proved | np.isin(reading.keys, _joined(call.places for call in calls))
            old = f"claim IS NULL AND ({_DURING} OR substr(source, ?) = ?)"
            calls += during + self._calls(old, first_t - _DAY_S, last_t + _DAY_S, -len(name), name)
            calls = list(dict.fromkeys(calls))
            migrate.check_old_runs(reading, [] if as_new else _old_runs(calls, name), keyed)
        held = _rows_held(calls, names) if calls else {}
        self._find_targets(held, placed, np.flatnonzero(~np.asarray(reading.reports.ais)))
        own = {call: rows for call, rows in held.items() if (rows >= 0).any()}
        versions = {call.claim for call in own} | {its.id for its in whole}
        own |= {c: rows for c, rows in held.items() if not len(rows) and c.claim in versions}
        past = History(own, proved, during, proved)
        past.unsaid = self._unsaid(reading, past)
        if not (proved & ~past.rows_in(own)).any():
            return past
        # Rows that are only proved have been dated anew, so any of the batches may hold them. A
        # moored vessel's new row may then have an old one's fingerprint, but no moving one's.
        moves, by_text = np.hypot(placed.vx, placed.vy) >= KNOT_M_S, {its.id for its, _ in kindred}
        for call, rows in held.items():
            if call.claim not in by_text and (rows < 0).any() and not moves[rows[rows >= 0]].any():
                rows[~proved[rows]] = -1
        return replace(past, calls=held)

    def bring_up_to_date(self, past: History, reading: Reading) -> None:
        """With what this run has sent."""
        past.during = self._during(reading)
        saved = (c for c in past.during if (c.claim, c.state) == (self.version, "saved"))
        past.proved = past.proved | np.isin(reading.keys, _joined(call.places for call in saved))

    def _during(self, reading: Reading) -> list[Call]:
        """Fingerprints round the time, so an equal row's may differ a little."""
        first_t, last_t = reading.reports.t[[0, -1]]
        return self._calls(_DURING, first_t - 1, last_t + 1)

    def _find_targets(self, held: dict[Call, Rows], placed: Batch, targets: Rows) -> None:
        """A target's track, and so its fingerprint, depends on the lines before it, which a log
        may have lost. It is the same row if it was sent with just that time and place."""
        prints = _spots(placed.t, placed.x, placed.y)[targets]
        targets, prints = targets[order := prints.argsort()], prints[order]
        for call, rows in held.items() if len(targets) else ():
            if " radar " in call.source and (rows < 0).any() and (body := self._body(call)):
                wanted = _spots(*(np.array(body[name], float) for name in "txy"))
                at = prints.searchsorted(wanted) % len(prints)
                np.copyto(rows, targets[at], where=(rows < 0) & (prints[at] == wanted))

    def _kindred(self, reading: Reading, again: bool) -> list[tuple[_Version, bool]]:
        """The versions that begin as this file does, and whether it holds each whole."""
        found = self.db.execute("SELECT * FROM versions WHERE again >= ?", (again,))
        versions = [_Version(row[0], row[1], Ending(*row[2:5]), row[5], row[7]) for row in found]
        shared = reading.lines.has_digests([its.head for its in versions])
        whole = reading.lines.held(its.ending for its in versions)
        pairs = zip(versions, shared, strict=True)
        return [
            (its, its.ending in whole) for its, begins in pairs if begins or its.ending in whole
        ]

    def _calls(self, where: str, *values: object) -> list[Call]:
        query = f"SELECT {', '.join(Call._fields)} FROM batches WHERE {_BEGUN} AND {where}"
        return list(map(Call._make, self.db.execute(query, values)))


def _rows_held(calls: list[Call], names: list[tuple[Rows, Keys]]) -> dict[Call, Rows]:
    """`names` are all those by which some rows may be known. A key goes before a fingerprint: once
    dated anew, a row's old fingerprint may be a moored vessel's next."""
    rows, keys = map(np.concatenate, zip(*names, strict=True))
    rows, keys = rows[order := keys.argsort()], keys[order]

    def rows_of(names: bytes, otherwise: Rows | int) -> Rows:
        at = np.searchsorted(keys, wanted := _joined([names])) % len(keys)
        return np.where(keys[at] == wanted, rows[at], otherwise)

    return {c: rows_of(c.places or c.fingerprints, rows_of(c.fingerprints, -1)) for c in calls}


def _spots(t: Floats, x: Floats, y: Floats) -> Keys:
    return Reports(t, x, y, 0 * t, 0 * t, None, in_degrees=False).fingerprints()


def _saved_in(reading: Reading, versions: list[_Version]) -> Mask:
    """A last line that has grown may have more rows, so its old ones are known by their keys."""
    for version in sorted(versions, key=lambda its: -its.ending.line):
        if version.placed == _placed(reading, version.ending.line):
            has_grown = version.ending != reading.lines.ending(version.ending.line)
            return reading.places // ROWS_IN_LINE <= version.ending.line - has_grown
    return np.zeros(len(reading.places), bool)


def _placed(reading: Reading, last_line: int) -> int:
    """The last line may have been cut, and had fewer rows."""
    places = reading.places[reading.places // ROWS_IN_LINE < last_line]
    return int(mix(places.astype(np.uint64)).sum()) >> 11


def _old_runs(calls: list[Call], name: str) -> list[migrate.Run]:
    runs: dict[str, migrate.Run] = {}
    for call in calls:
        if call.claim is None:
            run = runs.setdefault(call.run, migrate.Run(Path(call.source).name == name, []))
            run.batches.append((_joined([call.fingerprints]), call.first_t, call.last_t))
    return list(runs.values())


def _joined(blobs: Iterable[bytes | None]) -> Keys:
    return np.frombuffer(b"".join(filter(None, blobs)), "<u8")
