"""Opens the ledgers and backlogs of every earlier release.

Format 1  Up to 0.5.0. Batches have only fingerprints, and live feeds keep their rows in the ledger.
Format 2  0.6.0. Each run has a claim. A live feed has a database of its own, with its rows in it.
Format 3  Batches keep their body, watch and token, and live rows say how their source fared.
Format 4  Live rows have checksums, a backlog counts its syncs, and a run notes the discards.
Format 5  0.9.0. A backlog names its next calls in place of a seal, and how far a pipe was read.
"""

import fcntl
import os
import sqlite3
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from hashlib import blake2b
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.errors import WakemapError
from wakemap.feeder import salvage
from wakemap.feeder.ages import Stamp, age_s, stamp
from wakemap.feeder.parcel import packed
from wakemap.identity import Identity
from wakemap.readers._mixing import Keys
from wakemap.readers.files import Reading
from wakemap.readers.reports import NAMED_TRACKS, Mask, Reports, track_number
from wakemap.readers.spool import Spool, State, note_decoded

VERSION = 5
_STEPS = (
    """CREATE TABLE batches (
        id INTEGER PRIMARY KEY, run TEXT NOT NULL, source TEXT NOT NULL, state TEXT NOT NULL,
        craft TEXT NOT NULL, api TEXT NOT NULL, first_t REAL, last_t REAL,
        feed TEXT, number INTEGER, fingerprints BLOB, columns BLOB);
    CREATE INDEX open ON batches (run) WHERE state IN ('planned', 'sent');
    CREATE INDEX by_time ON batches (last_t, first_t)""",
    """ALTER TABLE batches ADD COLUMN claim INTEGER;
    ALTER TABLE batches ADD COLUMN places BLOB;
    CREATE INDEX by_claim ON batches (claim)""",
    """ALTER TABLE batches ADD COLUMN watch BLOB;
    ALTER TABLE batches ADD COLUMN token TEXT;
    UPDATE batches SET columns = NULL WHERE state = 'planned' AND fingerprints IS NOT NULL;
    CREATE INDEX by_source ON batches (source);
    CREATE TABLE versions (id INTEGER PRIMARY KEY, head, line, before, last, placed, again, saved);
    CREATE TABLE IF NOT EXISTS own AS SELECT abs(random() / 2) + 1 AS id;
    CREATE TABLE IF NOT EXISTS label (label BLOB);
    CREATE TABLE kept (id INTEGER PRIMARY KEY, span BLOB);
    CREATE TABLE spool (id INTEGER PRIMARY KEY, entry BLOB)""",
    """CREATE TABLE syncs AS SELECT 0 AS count;
    CREATE TABLE generations (version INTEGER PRIMARY KEY, by_craft BLOB)""",
    "CREATE TABLE decoded (spool TEXT PRIMARY KEY, offset) WITHOUT ROWID",
)
_SPOOLED_1, _SPOOLED_2 = struct.Struct("<q5d2q"), struct.Struct("<2q7d2q")
_LIVE = "fingerprints IS NULL AND state IN ('planned', 'sent')"
_MMSIS = 1 << 30
_WORK, _LEAST_RUNS = 30_000_000, 30
"""Rows times runs that are searched: a few seconds."""
_TRIES, _FIRST_TRIES, _TABLE_SHIFTS, _NEARLY_ALL = 40, 3, 3, 0.99


def upgrade(db: sqlite3.Connection, path: Path) -> None:
    """Raises `BlockingIOError` while a run of an earlier release uses it."""
    if (version := db.execute("PRAGMA user_version").fetchone()[0]) > VERSION:
        raise WakemapError(f"{path} has format {version}: upgrade wakemap")
    if version == VERSION:
        return
    for run in path.parent.glob(f"{path.stem}.*.lock"):
        with run.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    with db:
        db.executescript(f"BEGIN; {';'.join(_STEPS[version:])}; PRAGMA user_version = {VERSION}")
        if version == 4:
            _seal_to_calls(db, path)
            return
        if version == 3:
            db.create_function("sealed", 1, zlib.compress)
            db.execute("UPDATE spool SET entry = sealed(entry)")
            return
        _pack_bodies(db)
        if _has(db, "claims"):
            _claims_to_versions(db)
        if version == 2 and path.name.startswith("live-") and _has(db, "heard"):
            _heard_to_spool(db, path)


def _has(db: sqlite3.Connection, table: str) -> bool:
    return bool(db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (table,)).fetchone())


def _seal_to_calls(db: sqlite3.Connection, path: Path) -> None:
    """Whoever had drained a backlog made call 1 of its seal's feed. If its run was killed, the
    number was a hash of the content. A copy was known by the last change of its lock."""
    with suppress(sqlite3.DatabaseError, msgspec.DecodeError):  # Damage is mended later.
        for (data,) in db.execute("SELECT label FROM label").fetchall():
            if not (seal := (label := msgspec.json.decode(data)).pop("seal", None)):
                continue
            (craft, api, feed, number, *_), content = seal, blake2b(digest_size=5)
            for table, column in () if number else salvage.CONTENT.items():
                for (held,) in db.execute(f"SELECT {column} FROM {table} ORDER BY id"):
                    content.update(held)
            number = number or 2 + int.from_bytes(content.digest())
            label["claims"] = {craft: (api, feed, number)}
            label["nexts"] = {craft: (api, feed, 1)} if number > 1 else {}
            if label.get("made_ns") == (lock := path.with_suffix(".spool")).stat().st_ctime_ns:
                label["lock"] = Identity.of(lock)
            db.execute("UPDATE label SET label = ?", (msgspec.json.encode(label),))


def _claims_to_versions(db: sqlite3.Connection) -> None:
    restored = _has(db, "disproved") and db.execute("SELECT 1 FROM disproved").fetchone()
    for claim, data, again in db.execute("SELECT id, mark, again FROM claims").fetchall():
        mark = defaultdict[str, Any](int, msgspec.msgpack.decode(data))
        saved = mark["saved"] and not restored
        version = mark["head"], *mark["ending"], mark["placed"], again, saved
        db.execute("INSERT INTO versions VALUES (?, ?, ?, ?, ?, ?, ?, ?)", (claim, *version))
    db.execute("DROP TABLE claims")
    db.execute("DROP TABLE IF EXISTS disproved")


def _heard_to_spool(db: sqlite3.Connection, path: Path) -> None:
    """Its own spool may also have zeros, or rows that were committed and may since have gone."""
    last = db.execute("SELECT max(seq, 0) FROM sqlite_sequence WHERE name = 'heard'").fetchone()
    spooled = _unpacked(path.with_suffix(".spool"), _SPOOLED_2)
    rows = db.execute("SELECT * FROM heard ORDER BY id").fetchall()
    rows += [row for row in spooled if row[0] > (last or [0])[0]]
    _fill(db, [(row[1:4], row[4:]) for row in rows])
    db.execute("DROP TABLE heard")


def _pack_bodies(db: sqlite3.Connection) -> None:
    for number, data in db.execute("SELECT id, columns FROM batches WHERE columns > ''").fetchall():
        if heard := (body := msgspec.msgpack.decode(data)).pop("heard", None):
            body |= {"age_s": _ages_s(heard), "heard": stamp()}
        db.execute("UPDATE batches SET columns = ? WHERE id = ?", (packed(body), number))


def _unpacked(spool: Path, form: struct.Struct) -> Iterator[tuple[Any, ...]]:
    data = spool.read_bytes()
    return form.iter_unpack(data[: len(data) - len(data) % form.size])


def _ages_s(stamps: Sequence[Stamp]) -> list[float]:
    """Those of one boot stay as far apart, whatever the wall clock has done."""
    now, last = stamp(), {then[0]: then for then in sorted(stamps)}
    return [age_s(last[boot], now) + last[boot][1] - at_s for boot, at_s, _ in stamps]


def _fill(db: sqlite3.Connection, heard: Sequence[tuple[Stamp, Any]]) -> None:
    (boot, now_s, now_t), ages_s = stamp(), _ages_s([then for then, _ in heard])
    aged = sorted(zip(ages_s, (row for _, row in heard), strict=True), key=lambda one: -one[0])
    db.execute("DELETE FROM spool")
    for ago_s, rows in groupby(aged, lambda one: float(int(one[0]))):
        entry = (boot, now_s - ago_s, now_t - ago_s), [row for _, row in rows]
        db.execute("INSERT INTO spool (entry) VALUES (?)", (packed(entry),))


def move_backlog(db: sqlite3.Connection, path: Path, own: Sequence[str], fleet: str) -> None:
    """Out of a ledger that had format 1, into a backlog that any feed of the fleet may inherit.
    `own` are this feed's source and craft. After a kill, the next feed makes the same one anew."""
    met = path.stem != "feed-unmet"
    found = db.execute("SELECT DISTINCT run, source FROM heard") if _has(db, "heard") else ()
    runs = {run: source for run, source in sorted(found) if met or {*source.split()} & {*own}}
    endings = tuple(f".{zlib.crc32(it.encode()):x}.spool" for it in (" ".join(own), *runs.values()))
    spools = sorted(path.parent.glob(f"{path.stem}.*.spool"))
    spools = [spool for spool in spools if met or spool.name.endswith(endings)]
    fields = "id, run, source, state, craft, api, feed, number, columns"
    batches = db.execute(f"SELECT {fields} FROM batches WHERE {_LIVE}").fetchall()
    if not (runs or spools or batches):
        return
    columns = {name for _, name, *_ in db.execute("PRAGMA table_info(heard)")}
    mark = "mark" if "mark" in columns else f"track < {_MMSIS}"
    rows = [row for spool in spools for row in _unpacked(spool, _SPOOLED_1) if row[0]]
    for run in runs:
        query = f"SELECT at_ns, t, lon, lat, vx, vy, track, {mark} FROM heard WHERE run = ?"
        rows += db.execute(query, (run,))
    once = {(row[0], row[6]): row for row in rows}  # A kill may have left a row in both.
    name = zlib.crc32(str([runs, spools, [batch[:2] for batch in batches]]).encode())
    backlog = path.with_name(f"live-{name:x}.sqlite")
    db.executescript("PRAGMA synchronous = FULL; BEGIN IMMEDIATE")
    with db, backlog.with_suffix(".spool").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with closing(sqlite3.connect(backlog)) as to, to:
            upgrade(to, backlog)
            _fill(to, [((0, row[0] / 1e9, row[0] / 1e9), row[1:]) for row in once.values()])
            label = msgspec.json.encode({"url": "", "apis": [], "fleet": fleet})
            to.execute("INSERT INTO label VALUES (?)", (label,))
            to.executemany(f"REPLACE INTO batches ({fields}) VALUES (?{', ?' * 8})", batches)
        for run in runs:
            db.execute("DELETE FROM heard WHERE run = ?", (run,))
        db.execute(f"DELETE FROM batches WHERE {_LIVE}")
    for spool in spools:
        spool.unlink()


def spool_named_pipe(folder: Path, state: State) -> None:
    """Format 4 kept a named pipe's header and its unfinished line in two files."""
    paths = [folder / f"{track_number(state.pipe)}.{kind}" for kind in ("header", "line")]
    if not (state.pipe and any(path.exists() for path in paths)):
        return
    header, line = (path.read_bytes() if path.exists() else b"" for path in paths)
    head, spool = header + b"\n" * bool(header), Spool.new(folder, state)
    note_decoded(spool.folder, os.write(spool.fileno(), head + line.partition(b"\n")[0]))
    spool.note(is_live=True, head=head)
    spool.close()
    for path in paths:
        path.unlink(missing_ok=True)


class Run(NamedTuple):
    same_name: bool
    batches: list[tuple[Keys, float, float]]
    """Each one's fingerprints, and its first and last time."""


def check_old_runs(reading: Reading, runs: Sequence[Run], keyed: Mask) -> None:
    """Refuses a file whose rows a run of 0.5.0 or before may hold as they were read then.

    Such a run has only fingerprints, and later lines or a later release may date or place a row
    anew. A row is passed over only on an exact match, so any of these signs refuses the file:

    1. A run's rows are here at other times. A fingerprint can be undone: with the right row's
       vessel and position, what is left is a time. Moored vessels and ferries repeat positions, so
       most of a log's rows must be found, or nearly all of a table's, moved together.
    2. Unknown rows lie in the seconds of rows that a run has and this file lacks; and the file has
       that run's name, or they are radar targets, or it lacks just one row, perhaps half written.

    The likeliest of `runs` come first. `keyed` rows are known by their text.
    """
    prints, held = reading.fingerprints, [np.concatenate([b[0] for b in r.batches]) for r in runs]
    if not runs or not (unknown := ~keyed & ~np.isin(prints, np.concatenate(held))).any():
        return
    rows = reading.reports[unknown]
    for place, (run, its) in enumerate(zip(runs, held, strict=True)):
        is_searched = place < max(_WORK / len(rows), _LEAST_RUNS)
        if len(lost := np.setdiff1d(its, prints)) and (
            _are_in_its_place(reading, run, lost, unknown, keyed)
            or (is_searched and _has_moved(rows, lost, reading.is_log))
        ):
            raise WakemapError(
                "an earlier release may have sent some of these rows, and read them otherwise. "
                "Put the lines added since in a file of their own, or give --as-new if they are "
                "other rows"
            )


def _are_in_its_place(reading: Reading, run: Run, lost: Keys, unknown: Mask, keyed: Mask) -> bool:
    t, track = reading.reports.t, reading.reports.track
    during, ends_are_here = np.zeros(len(t), bool), True
    for prints, first_t, last_t in run.batches:
        if (lost[np.searchsorted(lost, prints) % len(lost)] == prints).any():
            start, end = np.searchsorted(t, first_t), np.searchsorted(t, last_t, "right")
            during[start:end] = True
            ends_are_here &= bool(start < end) and (t[start], t[end - 1]) == (first_t, last_t)
    if (keyed & during).any() or not (gaps := during & unknown).any():
        return False
    in_part = len(lost) < sum(len(prints) for prints, _, _ in run.batches)
    targets = reading.is_log and track is not None and track[gaps].max() >= NAMED_TRACKS
    return run.same_name or (in_part and len(lost) == 1) or (targets and (in_part or ends_are_here))


def _has_moved(rows: Reports, lost: Keys, is_log: bool) -> bool:
    """`lost` is sorted by hash, and so in no order of time."""
    shifts_ms, moves = [], False
    for its in map(rows.shifts_ms, lost[:_TRIES].tolist()):
        shifts_ms.append(its[fits := np.isfinite(its)])
        moves |= any(np.hypot(rows.vx[fits], rows.vy[fits]) >= KNOT_M_S)
        if len(shifts_ms) == _FIRST_TRIES and not any(map(len, shifts_ms)):
            break
    if not moves:
        return False
    if is_log:
        return 2 * sum(len(its) > 0 for its in shifts_ms) > len(shifts_ms)
    values, counts = np.unique(np.concatenate(shifts_ms), return_counts=True)
    moved = [rows.fingerprints(by_ms) for by_ms in values[np.argsort(-counts)[:_TABLE_SHIFTS]]]
    return bool(np.isin(lost, np.concatenate([lost[:0], *moved])).mean() >= _NEARLY_ALL)
