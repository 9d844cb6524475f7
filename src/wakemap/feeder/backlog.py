"""One run's live reports on disk, from the moment they are heard until their fate is known.

They wait in the table `spool`. One transaction moves a stretch of it into batches, and into spans
that are kept while another feed may own their water. Each run has a backlog to itself, so that no
other process can hold it up. It also drains those that ended runs of its fleet have left.

Commits go to a write-ahead log, which another thread syncs, so a slow disk holds up nothing but the
calls. Damage in that log can bring back what was sent (see `wal`). So a *mark* beside it counts the
syncs, and says what was still to be sent at the last.
"""

import asyncio
import math
import os
import re
import secrets
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.client import Unavailable
from wakemap.client._arrays import older
from wakemap.credentials import sync, write_private
from wakemap.errors import WakemapError
from wakemap.feeder import migrate, salvage, wal
from wakemap.feeder.ages import BOOT, Stamp, age_s, stamp, uptime_s
from wakemap.feeder.next_calls import Call, Calls
from wakemap.feeder.outbox import Outbox, Statement, explained
from wakemap.feeder.ownership import Span
from wakemap.feeder.parcel import Parcel, encoded, packed, unpacked
from wakemap.identity import Identity
from wakemap.readers.spool import note_decoded

_UNNAMED = re.compile(r"-$|/dev/(stdin|fd/)|/proc/self/")
"""Sources that are another pipe for each process."""
_ALL, _MOST_MARKS = 1 << 62, 16
_READ_ROWS = 32 * 200
"""A whole window of full batches."""


class Entry(msgspec.Struct, array_like=True):
    """Rows as they were heard, if any, and how the source fared then."""

    heard: Stamp
    rows: list[tuple[Any, ...]] = []
    position: tuple[float, float] | None = None
    """The craft's longitude and latitude, if it has a fix."""
    silent_s: float = 0.0
    """Since the source gave any line."""
    radar_runs: bool | None = False
    """None if its targets are not sent."""
    radars: list[tuple[tuple[float, float] | None, float]] = []
    """If several hosts have sent targets: the `position` and `silent_s` of each."""
    radar: int = 0
    """Which of them sent these rows."""
    rivals: list[int] = []
    """The other feeds that took these targets too, before this one knew its fleet."""
    was_waiting: bool = False
    """Whether its rows were in a pipe from the start, and no earlier run had read that text."""
    slack_s: tuple[float, float] = 0.0, 0.0
    """How far apart two copies of an AIS report may be dated: at rest, and under way."""


class Label(msgspec.Struct, frozen=True):
    """Whose reports a backlog holds."""

    url: str
    apis: frozenset[str]
    fleet: str = ""
    """Empty until a craft has named it."""
    range_m: float | None = None
    met: str = ""
    """The fleet that the same command last met, if any."""
    twin: int = 0
    """Tells apart feeds that run together with the same command, as on standard input."""
    fellows: frozenset[int] = frozenset()
    """The rivals that met the same fleet before it did."""
    claims: Calls = {}
    nexts: Calls = {}
    marks: tuple[tuple[str, Call], ...] = ()
    """All are calls that nobody has made (see `next_calls`), with their craft."""
    lock: Identity | None = None
    """No copy of that file has the same."""
    generations: tuple[tuple[float, str], ...] = ()
    """What its run knew of discards, from each uptime on. A batch states what was known when its
    oldest row was heard, so that a craft needs no clock to tell whether a discard takes it."""
    crafts: tuple[tuple[float, int, str], ...] = ()
    """The craft that its run measured for from each uptime on, and that one's last generation."""

    @property
    def named(self) -> list[tuple[str, Call]]:
        return [*self.claims.items(), *self.nexts.items(), *self.marks]

    def inherits(self, earlier: "Label") -> bool:
        if earlier.fleet:
            return earlier.fleet == self.fleet
        if earlier.met or earlier.apis & self.apis:
            return earlier.met == self.fleet or bool(earlier.apis & self.apis)
        return earlier.url == self.url and not _UNNAMED.match(self.url)


class _Mark(NamedTuple):
    syncs: int = 0
    read: int = 0
    """The last entry of the spool that may have gone out."""
    last_id: int = 1 << 62
    """No later batch has."""
    unsettled: Sequence[int] = ()
    label: bytes = b"null"


class Backlog(Outbox):
    _JOURNAL = f"""PRAGMA page_size = {wal.PAGE_BYTES}; PRAGMA journal_mode = WAL;
        PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 16000"""
    """Each datagram is a commit, which writes a page. Larger ones would wear out a card."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, lock_suffix=".spool")
        with explained(path), self._held:
            # Only a file that stays open is told of every failed write.
            self._log = os.open(f"{path}-wal", os.O_RDONLY)
            self._held.callback(os.close, self._log)
            self._mark = os.open(path.with_suffix(".mark"), os.O_RDWR | os.O_CREAT, 0o600)
            self._held.callback(os.close, self._mark)
            [self._syncs] = self.db.execute("SELECT count FROM syncs").fetchone() or [0]
            label = self.db.execute("SELECT label FROM label").fetchone()
            [said] = label or [self._marked.label]
            self.label: Label | None = msgspec.json.decode(said, type=Label | None)
            self._held = self._held.pop_all()
        self.given_up = 0
        """Rows that may have been saved, of which damage has taken the record."""
        self.decoded: dict[str, int] = {}
        """How far a pipe's spools are decoded. It is committed with the next entry."""
        self._decoded = self.decoded
        self._read = self._planned = 0
        """The last entry that was read, and the last that is in a batch or a span."""
        self.on_trial: dict[int, Entry] = {}
        """The newest entries, by their ids, while they are not to be read."""
        self.unread = 0
        """Rows in its spool that are in no batch or span yet."""
        self._kept: dict[Span, tuple[int, int]] = {}
        """The id of each, and the number of squares that it is stored with."""
        self._last, self._shift_s = stamp(), 0.0
        """When its run last heard anything; and from the uptime of that boot to this one's."""

    @classmethod
    def new(cls, folder: Path, label: Label) -> Self:
        backlog = cls(folder / f"live-{secrets.token_hex(8)}.sqlite")
        backlog.relabel(msgspec.structs.replace(label, lock=backlog._lock()))
        return backlog

    def _lock(self) -> Identity:
        with explained(self.path):
            return Identity.of(self.path.with_suffix(".spool"))

    @property
    def is_copy(self) -> bool:
        """The image of a whole disk does not show as one, unless it is marked."""
        is_own = self.label and self.label.lock and self._lock().is_still(self.label.lock)
        return not is_own or self.path.with_suffix(".restored").exists()

    def adopt(self) -> None:
        """It is no old copy."""
        self.amend(lock=self._lock())
        self.path.with_suffix(".restored").unlink(missing_ok=True)

    @classmethod
    def left_to(cls, folder: Path, heir: Label, notes: dict[str, str]) -> Iterator[Self]:
        """One that cannot be read stays where it is, and stops no feed."""
        own = heir.url, *sorted(heir.apis)
        for name in heir.fleet, "unmet":
            if (path := folder / f"feed-{name}.sqlite").exists():
                with _noted(path, notes), closing(Outbox(path)) as ledger:
                    migrate.move_backlog(ledger.db, path, own, heir.fleet)
        for path in sorted(folder.glob("live-*.sqlite")):
            with _noted(path, notes), ExitStack() as held:
                backlog = held.enter_context(closing(cls(path)))
                backlog._hand_back()
                if not backlog.label or heir.inherits(backlog.label):
                    backlog._mend(notes)
                if backlog.label and heir.inherits(backlog.label):
                    backlog.meet(heir.fleet)
                    held.pop_all()
                    yield backlog

    @classmethod
    def rows_left(cls, folder: Path, heir: Label) -> int:
        """In the backlogs of the same source and fleet that no feeder has."""
        rows, heir = 0, msgspec.structs.replace(heir, fleet=heir.fleet or heir.met)
        for path in folder.glob("live-*.sqlite"):
            with suppress(WakemapError), explained(path), closing(cls(path)) as backlog:
                if backlog.label and backlog.label.url == heir.url and heir.inherits(backlog.label):
                    spans, parcels = backlog.resume()
                    rows += (
                        backlog.unread + sum(len(it.rows) for it in spans) + sum(map(len, parcels))
                    )
        return rows

    @classmethod
    def hand_back_all(cls, folder: Path) -> None:
        """A running feeder has done so for those that it has inherited."""
        for path in folder.glob("live-*.sqlite") if any(folder.glob("pipe-*")) else ():
            with suppress(WakemapError):
                cls(path).close()

    def _hand_back(self) -> None:
        """Tells each spool how far its rows are here. After damage, all of them may be."""
        is_damaged = self._marked.syncs > self._syncs or self.path.with_suffix(".damaged").exists()
        with suppress(sqlite3.DatabaseError, TypeError, OverflowError):
            for name, offset in self.db.execute("SELECT * FROM decoded").fetchall():
                note_decoded(self.path.with_name(name), _ALL if is_damaged else offset, True)

    @staticmethod
    def heed_restored(folder: Path) -> None:
        """The file `restored` says that the folder's backlogs and spools are copies."""
        with explained(folder):
            if (flag := folder / "restored").exists():
                for path in folder.glob("live-*.sqlite"):
                    write_private(path.with_suffix(".restored"), b"")
                for path in folder.glob("pipe-*/mark"):
                    path.unlink(missing_ok=True)
                    sync(path.parent)
                flag.unlink(missing_ok=True)

    def _last_id(self) -> int:
        """If damage hides it, one beyond any, so that the rest can still be mended."""
        with suppress(sqlite3.DatabaseError):
            return super()._last_id()
        return (1 << 40) + secrets.randbits(40)

    def _before_opening(self) -> None:
        self._marked = _Mark()
        with suppress(FileNotFoundError, zlib.error):
            self._marked = _Mark(*unpacked(self.path.with_suffix(".mark").read_bytes()))
        if self._marked.syncs and self.path.exists():
            wal.replay(self.path, self._marked.syncs, self.path.with_suffix(".damaged"))

    def _mend(self, notes: dict[str, str]) -> None:
        """After damage in the log, a page may be as it was before its rows were sent."""
        mark, flag = self._marked, self.path.with_suffix(".damaged")
        is_damaged = salvage.mend(self.db)
        if mark.syncs > self._syncs or flag.exists():
            self.given_up = sum(len(it.rows) for _, it in self._entries(before=mark.read + 1))
            step: list[Statement] = [("DELETE FROM spool WHERE id <= ?", (mark.read,))]
            for table, number, data, state in self._unsettled():
                is_newer = table == "batches" and number > mark.last_id
                if state not in mark.unsettled and not is_newer:
                    step.append((f"DELETE FROM {table} WHERE id = ?", (number,)))
                    rows = unpacked(data) if table == "batches" else unpacked(data)[3]
                    self.given_up += len(rows["t"])
            is_damaged, self._syncs = True, max(mark.syncs, self._syncs)
            self._steps.append([*step, ("UPDATE syncs SET count = ?", (self._syncs,))])
            self.commit()
            os.fsync(self._log)
            flag.unlink(missing_ok=True)
        if is_damaged:
            self.amend(claims={}, nexts={}, marks=())  # They may be earlier ones, now made.
            notes[self.path.name] = f"The backlog in {self.path} is damaged, and may lack reports."

    def _unsettled(self) -> Iterator[tuple[str, int, bytes, int]]:
        """Each span's and batch's table, id and content, and a checksum of how it stands."""
        for number, span in self.db.execute("SELECT id, span FROM kept").fetchall():
            yield "kept", number, span, zlib.crc32(span)
        for *call, body in self.db.execute(
            "SELECT id, feed, number, columns FROM batches"
        ).fetchall():
            yield "batches", call[0], body, zlib.crc32(encoded(call))

    async def _sync(self) -> None:
        self._syncs += 1
        self._steps.append([("UPDATE syncs SET count = ?", (self._syncs,))])
        mark = _Mark(
            self._syncs, self._planned, next(self._ids), (), msgspec.json.encode(self.label)
        )

        def commit() -> _Mark:
            self.commit()
            return mark._replace(unsettled=[state for *_, state in self._unsettled()])

        with explained(self.path):
            marked = packed(await self.in_thread(commit), 0)
            # A call must not go out before the bytes of its rows are on disk too.
            spools = [it for name in self.decoded for it in self.path.with_name(name).glob("*.raw")]
            synced = (asyncio.to_thread(_sync_if_there, its) for its in spools)
            await asyncio.gather(asyncio.to_thread(os.fsync, self._log), *synced)
            await self.in_thread(os.pwrite, self._mark, marked, 0)

    def note(self, parcel: Parcel, state: str) -> None:
        if not (state == "sent" and parcel.feed and self.label):
            return super().note(parcel, state)
        following = {parcel.craft: Call(parcel.api, parcel.feed, parcel.number + 1)}
        self.amend(self._store(parcel, state), nexts=self.label.nexts | following)

    def claim(self, craft: str, call: Call, like: Parcel, fresh: Call | None) -> Parcel:
        """The batch that makes its claim or its mark at that craft, recorded as a call in doubt.
        The next is then a mark, and `fresh` is its claim there."""
        claims, marks = (self.label.claims, self.label.marks) if self.label else ({}, ())
        parcel = like.emptied()
        parcel.craft, (parcel.api, parcel.feed, parcel.number) = craft, call
        claims = claims | {craft: fresh} if fresh else claims
        kept = (its for its in marks if its not in ((craft, call), (craft, fresh)))
        marks = *kept, (craft, call.following())
        self.amend(self._store(parcel, "sent"), claims=claims, marks=marks[-_MOST_MARKS:])
        return parcel

    def name(self, calls: Calls) -> None:
        """For its copies to ask about."""
        if self.label:
            self.amend(marks=(*self.label.marks, *calls.items())[-_MOST_MARKS:])

    def promote(self, calls: Calls) -> None:
        """Those that it has named become its claims."""
        if self.label:
            marks = tuple(its for its in self.label.marks if its not in calls.items())
            self.amend(claims=self.label.claims | calls, marks=marks)

    def relabel(self, label: Label, *step: Statement) -> None:
        self.label, data = label, msgspec.json.encode(label)
        self.queue(*step, ("DELETE FROM label", ()), ("INSERT INTO label VALUES (?)", (data,)))

    def amend(self, *step: Statement, **fields: Any) -> None:
        if self.label:
            self.relabel(msgspec.structs.replace(self.label, **fields), *step)

    def meet(self, fleet: str) -> None:
        """What it knows of another fleet is void."""
        if self.label and fleet not in (self.label.fleet, self.label.met):
            self.amend(claims={}, marks=(), generations=(), crafts=())
        self.amend(fleet=fleet)

    def learn(self, generation: str, at_s: float) -> None:
        if self.label:
            self.amend(generations=(*self.label.generations, (at_s, generation)))

    def measure_for(self, craft: int, generation: str, at_s: float) -> None:
        if self.label:
            crafts = self.label.crafts
            if crafts and crafts[-1][1] == craft:
                crafts, at_s = crafts[:-1], crafts[-1][0]
            self.amend(crafts=(*crafts, (at_s, craft, generation)))

    def spool(self, entry: Entry, instead_of: int = 0) -> int:
        """Returns its id."""
        number = instead_of or next(self._ids)
        moved, self._decoded = self.decoded.items() - self._decoded.items(), self.decoded
        offsets = (("REPLACE INTO decoded VALUES (?, ?)", its) for its in moved)
        self.queue(("REPLACE INTO spool VALUES (?, ?)", (number, packed(entry, 0))), *offsets)
        return number

    def resume(self) -> tuple[list[Span], list[Parcel]]:
        """What an ended run has left, besides its spool."""
        stamps, query = [], "SELECT craft, columns, id, api, feed, number FROM batches"
        with explained(self.path):
            kept = {key: unpacked(data) for key, data in self.db.execute("SELECT * FROM kept")}
            parcels = [
                Parcel(craft, unpacked(body), id=batch, api=api, feed=feed, number=number)
                for craft, body, batch, api, feed, number in self.db.execute(query)
            ]
        for _, entry in self._entries():
            self.unread, stamps = self.unread + len(entry.rows), [entry.heard]
        now = stamp()
        last = max(stamps or [ended for ended, *_ in kept.values()], default=now)
        self._last, self._shift_s = last, now[1] - age_s(last, now) - last[1]
        for number, (ended, lasted_s, steps, columns, *fields) in kept.items():
            until_s, squares = ended[1] + self._shift_s, set(np.cumsum(steps).tolist())
            span = Span(until_s - lasted_s, until_s, squares, Batch.joined([columns]), *fields)
            self._kept[span] = number, len(squares)
        return list(self._kept), parcels

    async def read(self) -> list[tuple[float, Entry]]:
        """The next of its spool, each with its time as an uptime of this boot."""
        before = min(self.on_trial, default=next(self._ids))
        found = await self.in_thread(lambda: dict(self._entries(self._read, before, _READ_ROWS)))
        self._read = max(found, default=self._read)
        self.unread -= sum(len(entry.rows) for entry in found.values())
        return [(entry.heard[1] + self._shift_s, entry) for entry in found.values()]

    def _entries(
        self, after: int = 0, before: float = math.inf, most_rows: float = math.inf
    ) -> Iterator[tuple[int, Entry]]:
        query = "SELECT * FROM spool WHERE id > ? AND id < ?"
        with explained(self.path), closing(self.db.execute(query, (after, before))) as found:
            for number, data in found:
                yield number, (entry := msgspec.msgpack.decode(zlib.decompress(data), type=Entry))
                if (most_rows := most_rows - max(len(entry.rows), 1)) <= 0:
                    return

    def plan(self, parcels: Sequence[Parcel], kept: Sequence[Span]) -> None:
        """These now hold all that was read of the spool, and all that was kept before."""
        generations, crafts = (
            (self.label.generations, self.label.crafts) if self.label else ((), ())
        )
        for parcel in (parcel for parcel in parcels if "heard" in parcel.body):
            began_s = parcel.began_s - self._shift_s
            known = [its for at_s, its in generations if at_s <= began_s]
            parcel.body["generation"] = known[-1] if known else None
            fed = [its for at_s, its, _ in crafts if at_s <= began_s]
            parcel.body["measured_for"] = fed[-1] if fed else None
            if self._last[0] != BOOT:  # The wall clock dates it, and may yet be set.
                early_s = self._last[1] + self._shift_s - parcel.body["heard"][1]
                parcel.body = older(parcel.body, max(early_s, 0)) | {"heard": self._last}
        before, self._planned = self._kept, self._read
        self._kept = {
            span: (before[span][0] if span in before else secrets.randbits(62), len(span.squares))
            for span in kept
            if len(span.rows)
        }
        step = [self._store(parcel, "planned") for parcel in parcels]
        for span in before.keys() - self._kept.keys():
            step.append(("DELETE FROM kept WHERE id = ?", before[span][:1]))
        for span, (number, _) in self._kept.items() - before.items():
            step.append(("REPLACE INTO kept VALUES (?, ?)", (number, self._packed(span))))
        self.queue(*step, ("DELETE FROM spool WHERE id <= ?", (self._read,)))

    def _packed(self, span: Span) -> bytes:
        (boot, last_s, last_t), until_s = self._last, span.until_s - self._shift_s
        wall_t = stamp(uptime_s() - until_s)[2] if boot == BOOT else last_t + until_s - last_s
        ended = boot, until_s, wall_t
        steps, lasted_s = np.diff(sorted(span.squares), prepend=0), span.until_s - span.from_s
        return packed((ended, lasted_s, steps, span.rows.columns(), span.seconds, span.t))

    def set_aside(self, parcels: Sequence[Parcel], area: Area) -> Path:
        """Moves all its rows to a table that `feed` reads. `parcels` are those of `resume`."""
        placed = [*(span.rows.columns() for span in self._kept), *(its.body for its in parcels)]
        rows = [row[:6] for _, entry in self._entries() for row in entry.rows]
        for its in placed:
            degrees = area.to_lonlat(np.array(its["x"], float), np.array(its["y"], float))
            track = its.get("track", [0] * len(its["t"]))
            rows += zip(its["t"], *degrees, its["vx"], its["vy"], track, strict=True)
        append_rows(path := self.path.with_name(f"aside-{self.path.stem}.csv"), rows)
        self.unread, self._kept = 0, {}
        self.queue(*((f"DELETE FROM {table}", ()) for table in ("spool", "kept", "batches")))
        return path

    def is_empty(self) -> bool:
        self.commit()
        query = "SELECT EXISTS (SELECT 1 FROM kept) OR EXISTS (SELECT 1 FROM batches)"
        with explained(self.path):
            has_rows = any(entry.rows for _, entry in self._entries())
            return not (has_rows or self.db.execute(query).fetchone()[0])

    def close(self) -> None:
        """An empty one is deleted."""
        with self._held, explained(self.path):
            self._thread.shutdown()
            if self._failure:  # The last writer to close would copy a log that is not on disk.
                address = f"{self.path.absolute().as_uri()}?mode=ro"
                with closing(sqlite3.connect(address, uri=True)) as reader, closing(self.db):
                    reader.execute("SELECT count FROM syncs").fetchall()
                return
            is_empty = self.is_empty()
            self._hand_back()
            if is_empty:
                self.db.close()
                for suffix in ".sqlite", ".mark", ".lock", ".restored", ".spool":
                    self.path.with_suffix(suffix).unlink(missing_ok=True)


def _sync_if_there(path: Path) -> None:
    with suppress(FileNotFoundError):  # It has been shortened.
        sync(path)


def append_rows(path: Path, rows: Sequence[tuple[Any, ...]]) -> None:
    """To a table that `feed` reads."""
    lines = ["{:.3f},{:.7f},{:.7f},{:.3f},{:.3f},{}\n".format(*row) for row in sorted(rows)]
    with explained(path):
        if lines and not path.exists():
            write_private(path, b"t,lon,lat,vx,vy,track\n")
        if lines:
            with path.open("a") as table:
                print(*lines, sep="", end="", file=table, flush=True)
                os.fsync(table)


@contextmanager
def _noted(path: Path, notes: dict[str, str]) -> Iterator[None]:
    try:
        with suppress(Unavailable), explained(path):
            yield
    except WakemapError as error:
        notes[path.name] = f"The backlog in {path} cannot be read: {error.__cause__ or error}"
