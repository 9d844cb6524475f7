"""The replica as readers see it: consistent snapshots, the maps fused from them, and changes.

A fuse costs twenty times as much as an answer, so reads share a snapshot until it expires: a second
after the replica first went beyond it, or at once after a batch that this craft may have saved, a
new roster, or a token from elsewhere. Until then it takes in only the craft that events have named,
since a fuse costs less the less has changed. While reads keep coming, the next map is fused ahead
of them.

An event binds every later read. So where a fuse is too slow for each read, events wait for the
next snapshot, and are then as fresh as the answers.
"""

import asyncio
import time
import zlib
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from hashlib import blake2b
from math import inf
from typing import Any, TypeVar

from msgspec import msgpack

from wakemap import model
from wakemap.node.host import memory
from wakemap.node.reading.tokens import Tokens
from wakemap.replication import Face, Reading, craft_name, owner, stream_name
from wakemap.roster import Roster

_TOKENS_REMEMBERED = 4
_FEW_NAMED = 4
"""With more craft named between two reads, a map fused ahead saves the next read little."""
_SMOOTHING = 0.1
"""The weight of the latest fuse, so that the first few, from nothing, make no event wait."""

Watcher = Callable[[Set[int]], None]
"""It is told the craft whose heads have changed."""
_T = TypeVar("_T")
Answer = Callable[["Snapshot", model.FleetMap], _T]

name_of = lru_cache(1 << 14)(stream_name)


def _discards_in(roster: Roster) -> dict[int, int]:
    """Generations above 0, by craft."""
    discards = roster.discards or {}
    return {craft: discards[name] for craft, name in enumerate(roster.names) if name in discards}


def finished(reading: Reading) -> dict[str, int] | None:
    """None for a craft in its first round, before which there is nothing."""
    if reading.finished or reading.before > 1:
        return {"before": reading.before, "batches": reading.finished}
    return None


def _hash(content: object) -> int:
    return int.from_bytes(blake2b(msgpack.encode(content, order="sorted"), digest_size=16).digest())


@dataclass(frozen=True, slots=True)
class _Share:
    """What one craft adds to a snapshot."""

    reading: Reading
    version: dict[str, int]
    bodies: dict[str, bytes]
    unsettled: int
    is_coarse: bool
    hash: int

    @classmethod
    def of(cls, craft: int, reading: Reading) -> "_Share":
        version = {name_of(stream): n for stream, n in reading.version.items()}
        bodies = {name_of(head.stream): head.body for head in reading.mapped if head.body}
        if reading.unmapped_rows:
            bodies[craft_name(craft)] = model.only_counted(b"", reading.unmapped_rows)
        unsettled = sum(not head.settled for head in reading.mapped if head.body)
        sums = {name: zlib.crc32(body) for name, body in bodies.items()}
        counts = version, finished(reading), reading.repeats
        content = counts, sums, unsettled, reading.is_coarse
        return cls(reading, version, bodies, unsettled, reading.is_coarse, _hash(content))


@dataclass(frozen=True)
class Snapshot:
    serial: int
    fields: dict[str, Any]
    """`version`, `finished`, `repeats`, `token` and `digest`, which every read returns."""
    bodies: dict[str, bytes]
    roster: Roster
    generations: dict[str, int]
    """Of the streams whose craft were discarded."""
    holding_back: int
    """How many streams have yet to be settled."""
    is_whole: bool
    """Whether the bodies have every row that they count in their cells."""
    off_map: dict[int, int]
    """By craft, the rows that are counted but are in no body, for want of a mend."""
    coarse: list[int]
    """The craft of which detail has been given up."""
    changes: int
    """The craft's, when this was taken."""

    @cached_property
    def totals(self) -> model.Totals | None:
        if not self.is_whole:
            return None
        # In one order at every craft, or the last digits would depend on which body came first.
        return sum(map(model.totals, sorted(self.bodies.values())), model.Totals())

    def batches(self) -> int:
        earlier = (its["batches"] for its in self.fields["finished"].values())
        return int(sum(self.fields["version"].values()) + sum(earlier) - self.fields["repeats"])

    def count(self) -> int:
        return sum(map(model.measurements, self.bodies.values()))


def _remove(entries: dict[_T, Any], keys: Iterable[_T]) -> None:
    for key in keys:
        del entries[key]


@dataclass
class Timing:
    forget_after_s: float = 20.0
    """Under load so much has changed by then that fusing from nothing is no slower."""
    most_behind_s: float = 1.0
    ahead_for_s: float = 1.0
    """For reads that come closer together than this. Rarer ones would leave maps unused."""
    ahead_apart_s: float = 0.5
    """A file's batches come far faster than reads."""
    slow_read_s: float = 0.16
    """By the clock, which counts waits for a processor too. With the rest of a call, a fuse for
    each read could then not keep up with five reads a second. At 0, a craft that is both read and
    watched needs less CPU, but its events are a second late: journal/waiting-events.md."""


class Views:
    def __init__(
        self, craft: Face, tokens: Tokens, land: Any = None, timing: Timing | None = None
    ) -> None:
        self._timing = timing or Timing()
        self._craft = craft
        self._tokens = tokens
        self._land = land
        self._unread: set[int] = set()
        """The craft whose heads have changed since the last snapshot."""
        self._named: set[int] = set()
        """Those of them that were in an event."""
        self._shares: dict[int, _Share] = {}
        self._tips: dict[int, int] = {}
        self._version: dict[str, int] = {}
        self._bodies: dict[str, bytes] = {}
        self._finished: dict[str, dict[str, int]] = {}
        self._snapshot: Snapshot | None = None
        self._expires_at = self._read_at = -inf
        self._all_changes = -1
        """The craft's, when a snapshot last took in every craft."""
        self._expiring = asyncio.Event()
        self._fusing_read_s = 0.0
        self._telling: asyncio.TimerHandle | None = None
        """Set while events wait."""
        self._asked: dict[Hashable, tuple[float, Answer[object]]] = {}
        """The last read of each kind, and when it came."""
        self._ahead: asyncio.Task[None] | None = None
        self._own_tokens: deque[str] = deque(maxlen=_TOKENS_REMEMBERED)
        self._forgetting: asyncio.TimerHandle | None = None
        self._fuser = model.Fuser(self._land)
        self._fused: tuple[Snapshot, model.FleetMap] | None = None
        self._worker = ThreadPoolExecutor(1, "fuse")
        self.watchers: set[Watcher] = set()
        self.fuse_s = 0.0

    def on_advanced(self, keys: set[int]) -> None:
        self._unread |= (crafts := set(map(owner, keys)))
        may_be_own = self._craft.me in crafts or crafts & self._craft.roster.retired
        self.expire(0 if may_be_own else self._timing.most_behind_s)
        self._tell(crafts)

    def _tell(self, crafts: Set[int]) -> None:
        for watcher in self.watchers:
            watcher(crafts)

    def wake_watchers(self) -> None:
        self._tell(frozenset())

    def events_wait(self) -> bool:
        """If so, the watchers are called again with the next snapshot."""
        now, slow = time.monotonic(), self._fusing_read_s > self._timing.slow_read_s
        if (
            not self._telling
            and slow
            and self._unread
            and now < self._read_at + self._timing.ahead_for_s
        ):
            in_s = max(self._expires_at - now, 0)
            self._telling = asyncio.get_running_loop().call_later(in_s, self.snapshot)
        return bool(self._telling)

    def on_event(self, crafts: Set[int]) -> None:
        self._named |= crafts & self._unread
        if len(self._named) > _FEW_NAMED:
            self._asked.clear()

    def expire(self, in_s: float = 0) -> None:
        if (at := time.monotonic() + in_s) < self._expires_at:
            self._expires_at = at
            self._expiring.set()

    def _take_in(self, craft: int) -> None:
        if old := self._shares.pop(craft, None):
            _remove(self._tips, old.reading.token)
            _remove(self._version, old.version)
            _remove(self._bodies, old.bodies)
            self._finished.pop(craft_name(craft), None)
        if (reading := self._craft.readings.get(craft)) and reading.batches:
            share = self._shares[craft] = _Share.of(craft, reading)
            self._tips |= reading.token
            self._version |= share.version
            self._bodies |= share.bodies
            if earlier := finished(reading):
                self._finished[craft_name(craft)] = earlier

    def surely_covers(self, token: str) -> bool:
        """True for a token of the last few snapshots, which then need not be decoded."""
        return token in self._own_tokens

    def shared(self) -> Snapshot:
        """The last snapshot, with as little more as a read must reflect."""
        last, craft = self._snapshot, self._craft
        is_old = time.monotonic() >= self._expires_at or self._all_changes < craft.vouched
        if not last or is_old or last.roster is not craft.roster:
            return self.snapshot()
        return self._advance(self._named.copy()) if self._named else last

    def snapshot(self) -> Snapshot:
        """Of the replica as it is now. Later reads share it, so none goes back behind it."""
        last, self._expires_at = self._snapshot, inf if self._craft.ready else -inf
        if not last or self._unread or last.roster is not self._craft.roster:
            last = self._advance(self._unread.copy())
        self._all_changes = self._craft.changes
        if self._telling:
            self._telling.cancel()
            self._telling = None
            self.wake_watchers()
        return last

    def _advance(self, crafts: set[int]) -> Snapshot:
        for craft in crafts:
            self._take_in(craft)
        self._unread -= crafts
        self._named.clear()
        roster, shares = self._craft.roster, self._shares
        digest, discards = sum(share.hash for share in shares.values()), _discards_in(roster)
        self._own_tokens.append(token := self._tokens.token(self._tips, discards))
        if roster.discards or roster.labels:  # All else in a roster leaves answers alone.
            digest += _hash((roster.discards or {}, roster.pattern_names))
        fields = {
            "version": self._version.copy(),
            "finished": self._finished.copy(),
            "repeats": sum(share.reading.repeats for share in shares.values()),
            "token": token,
            "digest": f"{digest % (1 << 128):032x}",
        }
        self._snapshot = Snapshot(
            serial=self._snapshot.serial + 1 if self._snapshot else 0,
            fields=fields,
            bodies=self._bodies.copy(),
            roster=roster,
            generations={
                n: discards[c] for c in discards.keys() & shares for n in shares[c].bodies
            },
            holding_back=sum(its.unsettled for c, its in shares.items() if c not in roster.retired),
            is_whole=not any(its.unsettled or its.reading.unmapped_rows for its in shares.values()),
            off_map={c: n for c, its in shares.items() if (n := its.reading.unmapped_rows)},
            coarse=sorted(craft for craft, its in shares.items() if its.is_coarse),
            changes=self._craft.changes,
        )
        return self._snapshot

    async def with_map(self, answer: Answer[_T], kind: Hashable = None) -> _T:
        """Calls `answer` in the fusing thread. With a `kind`, it is also called on the next few
        maps, which solves the parts of them that such reads need."""
        needed = self.shared()
        if kind:
            before, self._read_at = self._read_at, time.monotonic()
            if self._read_at - before < self._timing.ahead_for_s:
                self._asked[kind] = self._read_at, answer
                self._ahead = self._ahead or asyncio.create_task(self._fuse_ahead())

        def work() -> _T:
            if self._fused and self._fused[0].serial >= needed.serial:
                return answer(*self._fused)
            # Readers that wait behind a slow fuse share the next one.
            newest = self._snapshot or needed
            began, cpu_before = time.monotonic(), time.thread_time()
            self._fused = None  # Its solved fields need not add to the peak of memory.
            self._fused = newest, self._fuser.fuse(newest.bodies, newest.generations)
            self.fuse_s += time.thread_time() - cpu_before
            answered = answer(*self._fused)
            self._fusing_read_s += _SMOOTHING * (time.monotonic() - began - self._fusing_read_s)
            return answered

        if self._forgetting:
            self._forgetting.cancel()
        self._forgetting = asyncio.get_running_loop().call_later(
            self._timing.forget_after_s, self.in_worker, self._forget
        )
        return await self.in_worker(work)

    async def _fuse_ahead(self) -> None:
        while self._asked:
            await asyncio.sleep(self._timing.ahead_apart_s)
            while (in_s := self._expires_at - time.monotonic()) > 0:
                self._expiring.clear()
                with suppress(TimeoutError):
                    await asyncio.wait_for(
                        self._expiring.wait(), min(in_s, self._timing.forget_after_s)
                    )
            since = time.monotonic() - self._timing.ahead_for_s
            self._asked = {kind: last for kind, last in self._asked.items() if last[0] > since}
            for _, answer in list(self._asked.values()):
                with suppress(Exception):  # The next such read reports it.
                    await self.with_map(answer)
        self._ahead = None

    def _forget(self) -> None:
        self._fuser, self._fused = model.Fuser(self._land), None
        memory.give_back()

    def in_worker(self, work: Callable[[], _T]) -> "asyncio.Future[_T]":
        """A map may be used only in the thread that fuses."""
        return asyncio.get_running_loop().run_in_executor(self._worker, work)
