"""The replica as readers see it: consistent snapshots, the maps fused from them, and changes.

A fuse costs twenty times as much as an answer, so reads share a snapshot until it expires: a second
after the replica first went beyond it, or at once when a read must reflect more. That is so after
the craft's own batch, a new roster, an event, and a token from elsewhere. While reads keep coming,
the next map is fused without waiting for one.
"""

import asyncio
import time
import zlib
from collections import deque
from collections.abc import Callable, Hashable, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from hashlib import blake2b
from math import inf
from typing import Any, TypeVar

from msgspec import msgpack

from wakemap import model
from wakemap.node import memory
from wakemap.node.api.tokens import Tokens
from wakemap.replication import Absorbed, Face, craft_name, owner, stream_name
from wakemap.roster import Roster

_FORGET_AFTER_S = 20.0
"""Under load so much has changed by then that fusing from nothing is no slower."""
_TOKENS_REMEMBERED = 4
_MOST_BEHIND_S = 1.0
_AHEAD_FOR_S = 1.0
"""For reads that come closer together than this. Rarer ones would leave maps unused."""
_AHEAD_APART_S = 0.5
"""A file's batches come far faster than reads."""

Watcher = Callable[[Set[int]], None]
"""It is told the streams whose summaries have been replaced."""
_T = TypeVar("_T")
Answer = Callable[["Snapshot", model.FleetMap], _T]

name_of = lru_cache(1 << 14)(stream_name)


def finished(absorbed: Absorbed) -> dict[str, int]:
    return {"before": absorbed.before, "batches": absorbed.batches}


@dataclass(frozen=True)
class Snapshot:
    serial: int
    fields: dict[str, Any]
    """`version`, `finished`, `token` and `digest`, which every read returns."""
    bodies: dict[str, bytes]
    roster: Roster
    generations: dict[str, int]
    """Of the streams whose craft were discarded."""
    holding_back: int
    """How many streams have yet to be settled."""

    @cached_property
    def totals(self) -> model.Totals | None:
        """Only of settled bodies, since the others lag."""
        if self.holding_back:
            return None
        return sum(map(model.totals, self.bodies.values()), model.Totals())

    def batches(self) -> int:
        earlier = (its["batches"] for its in self.fields["finished"].values())
        return int(sum(self.fields["version"].values()) + sum(earlier))

    def count(self) -> int:
        return sum(map(model.measurements, self.bodies.values()))


def _hash(data: bytes) -> int:
    return int.from_bytes(blake2b(data, digest_size=16).digest())


class Views:
    def __init__(self, craft: Face, tokens: Tokens, land: Any = None) -> None:
        self._craft = craft
        self._tokens = tokens
        self._land = land
        self._holding_back: set[int] = set()
        self._unread: set[int] = set()
        self._counts: dict[int, int] = {}
        self._version: dict[str, int] = {}
        self._bodies: dict[str, bytes] = {}
        self._absorbed: dict[int, Absorbed] = {}
        self._listed: dict[str, int] = {}
        self._finished: dict[str, dict[str, int]] = {}
        self._hashes: dict[int, int] = {}
        self._unhashed: set[int] = set()
        self._snapshot: Snapshot | None = None
        self._expires_at = self._read_at = -inf
        self._expiring = asyncio.Event()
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

    def on_advanced(self, streams: set[int]) -> None:
        self._unread |= streams
        self._expire(0 if self._craft.me in map(owner, streams) else _MOST_BEHIND_S)
        for watcher in self.watchers:
            watcher(streams)

    def expire(self) -> None:
        """For an event or a token. More will follow, and outdate any map that is fused ahead."""
        self._asked.clear()
        self._expire(0)

    def _expire(self, in_s: float) -> None:
        if (at := time.monotonic() + in_s) < self._expires_at:
            self._expires_at = at
            self._expiring.set()

    def _catch_up(self) -> None:
        summaries = self._craft.summaries
        for stream in self._unread:
            if (summary := summaries.get(stream)) is None:
                self._drop(stream)
                continue
            if summary.n < self._counts.get(stream, 0):  # Only past the promised number of faults.
                self._own_tokens.clear()
            if summary.n:
                name = name_of(stream)
                self._bodies[name] = summary.body
                self._counts[stream] = self._version[name] = summary.n
                (self._holding_back.discard if summary.settled else self._holding_back.add)(stream)
        self._unhashed |= self._unread
        self._unread.clear()

    def _drop(self, stream: int) -> None:
        self._holding_back.discard(stream)
        self._counts.pop(stream, None)
        self._version.pop(name_of(stream), None)
        self._bodies.pop(name_of(stream), None)

    def _list_absorbed(self) -> None:
        absorbed = self._absorbed = dict(self._craft.absorbed)
        self._listed = {name_of(s): n for its in absorbed.values() for s, n in its.listed if n}
        self._finished = {craft_name(c): finished(its) for c, its in absorbed.items() if its.before}

    def surely_covers(self, token: str) -> bool:
        """True for a token of the last few snapshots, which then need not be decoded."""
        self._catch_up()
        return token in self._own_tokens

    def shared(self) -> Snapshot:
        """The last snapshot, unless it has expired. So no read goes back behind another."""
        last = self._snapshot
        if last and time.monotonic() < self._expires_at and last.roster is self._craft.roster:
            return last
        return self.snapshot()

    def snapshot(self) -> Snapshot:
        """Of the replica as it is now."""
        self._catch_up()
        roster, self._expires_at = self._craft.roster, inf if self._craft.ready else -inf
        if self._snapshot is None or self._unhashed or self._snapshot.roster is not roster:
            for stream in self._unhashed:
                self._hashes.pop(stream, None)
                if (s := self._craft.summaries.get(stream)) and s.n:  # Keepers change no answer.
                    self._hashes[stream] = _hash(b"%x %x %x" % (stream, s.mark, zlib.crc32(s.body)))
            self._unhashed.clear()
            if self._absorbed != self._craft.absorbed:
                self._list_absorbed()
            self._own_tokens.append(token := self._tokens.token(self._counts))
            said = roster.discards or roster.labels  # All else in a roster leaves answers alone.
            decreed = (
                _hash(msgpack.encode((roster.discards or {}, roster.pattern_names), order="sorted"))
                if said
                else 0
            )
            fields = {
                "version": self._listed | self._version,
                "finished": self._finished,
                "token": token,
                "digest": f"{sum(self._hashes.values(), decreed) % (1 << 128):032x}",
            }
            serial = self._snapshot.serial + 1 if self._snapshot else 0
            discarded = self._counts if roster.discards else ()
            generations = {name_of(s): g for s in discarded if (g := roster.generation(owner(s)))}
            held_back = sum(map(self._craft.has_holder, self._holding_back))
            self._snapshot = Snapshot(
                serial, fields, self._bodies.copy(), roster, generations, held_back
            )
        return self._snapshot

    async def with_map(self, answer: Answer[_T], kind: Hashable = None) -> _T:
        """Calls `answer` in the fusing thread. With a `kind`, it is also called on the next few
        maps, which solves the parts of them that such reads need."""
        needed = self.shared()
        if kind:
            before, self._read_at = self._read_at, time.monotonic()
            if self._read_at - before < _AHEAD_FOR_S:
                self._asked[kind] = self._read_at, answer
                self._ahead = self._ahead or asyncio.create_task(self._fuse_ahead())

        def work() -> _T:
            if self._fused is None or self._fused[0].serial < needed.serial:
                # Readers that wait behind a slow fuse share the next one.
                newest, began = self._snapshot or needed, time.perf_counter()
                self._fused = None  # Its solved fields need not add to the peak of memory.
                self._fused = newest, self._fuser.fuse(newest.bodies, newest.generations)
                self.fuse_s += time.perf_counter() - began
            return answer(*self._fused)

        if self._forgetting:
            self._forgetting.cancel()
        self._forgetting = asyncio.get_running_loop().call_later(
            _FORGET_AFTER_S, self.in_worker, self._forget
        )
        return await self.in_worker(work)

    async def _fuse_ahead(self) -> None:
        while self._asked:
            await asyncio.sleep(_AHEAD_APART_S)
            while (in_s := self._expires_at - time.monotonic()) > 0:
                self._expiring.clear()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._expiring.wait(), min(in_s, _FORGET_AFTER_S))
            since = time.monotonic() - _AHEAD_FOR_S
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
