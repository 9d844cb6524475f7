"""The replica as readers see it: snapshots of a cut, the map of its shapes, and changes.

A fuse costs as much as fifty answers. So while reads keep coming, the cut stays pinned to one map,
and the next is fused in the background. Replies, tokens and events all show that cut.

When every read must reflect more than the cut has, the map is given up, and reads wait for the
next. That rule alone makes answers right. All timing is for speed: journal/reads-from-a-cut.md.
"""

import asyncio
import time
from collections.abc import Callable, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from enum import IntEnum
from math import inf
from threading import Lock
from typing import Any, NamedTuple, TypeVar
from weakref import WeakKeyDictionary

from wakemap import model
from wakemap.node.host import memory
from wakemap.node.reading.cut import Backlog, Cut
from wakemap.node.reading.pacing import Pacing, Timing
from wakemap.node.reading.reviews import Review, Reviews
from wakemap.node.reading.snapshots import Snapshot, Snapshots, Sources, bodies_of, unsettled_in
from wakemap.node.reading.tokens import Tokens
from wakemap.replication import Face, Fold, Reading, owner

Watcher = Callable[[Set[int]], None]
"""It is told the craft that the cut shows anew, or none if only the replica has changed."""
_TIMER_SLACK_S = 0.002
_T = TypeVar("_T")
Answer = Callable[[Snapshot, model.FleetMap], _T]
"""The map has the snapshot's shapes. Only the snapshot has the count of all measurements."""
_Fusing = asyncio.Future[model.FleetMap]


class Brief(IntEnum):
    """A read of the present that costs little once its map's `prepare` has made so many steps."""

    LIST = 2
    POINT = 4


class _Mapped(NamedTuple):
    snapshot: Snapshot
    fusing: _Fusing


class _Coming(NamedTuple):
    """The next map, while it is fused or waits for the batch that carries its review."""

    fusing: _Fusing
    backlog: Backlog
    own_shapes: dict[str, bytes]
    held_until: float
    """For the steps that came after it began."""
    review: Review | None


def _shapes(bodies: Mapping[str, bytes]) -> dict[str, bytes]:
    return {name: model.shape(body) for name, body in bodies.items()}


class Views:
    def __init__(
        self,
        craft: Face,
        tokens: Tokens,
        land: Any = None,
        timing: Timing | None = None,
        new_fuser: Callable[[Any, Any], model.Fuser] = model.Fuser,
        release: str = "",
        keep: Callable[[int], object] = int,
    ) -> None:
        """`keep` has so many of the replica's changes put on the disk."""
        self._keep = keep
        self._timing = timing or Timing()
        self._craft, self._land, self._new_fuser = craft, land, new_fuser
        self._cut, self._snapshots = Cut(craft), Snapshots(tokens, release)
        self._pacing = Pacing(self._timing)
        self.surely_covers = self._snapshots.surely_covers
        self._unread: dict[int, int] = {}
        """The craft that have moved since the last snapshot, with the replica's changes then."""
        self._named: set[int] = set()
        """Those of them that were in an event."""
        self._expires_at = -inf
        self._all_changes = -1
        """So many of the replica's are in the last snapshot."""
        self._wanted_changes = -1
        """A token waits until the cut has so many."""
        self._map: _Fusing | None = None
        """That to which the cut is pinned."""
        self._awaited: asyncio.Future[_Mapped] | None = None
        """By the reads that came while there was none."""
        self._fusing: _Fusing | None = None
        self._coming: _Coming | None = None
        self._reviews = Reviews(self._timing)
        self._fused_at = -inf
        self._next: asyncio.TimerHandle | None = None
        self._next_at = inf
        self._forgetting: asyncio.TimerHandle | None = None
        self._overdue: asyncio.TimerHandle | None = None
        """Set while any craft is held."""
        self._fuser = new_fuser(land, Lock())
        self._prepared = WeakKeyDictionary[model.FleetMap, int]()
        """How many steps each map's `prepare` has made."""
        self._using_maps = Lock()
        self._answering = ThreadPoolExecutor(1, "answer")
        self._background = ThreadPoolExecutor(1, "fuse")
        self.watchers: set[Watcher] = set()
        self.fuse_s = 0.0

    # The cut.

    @property
    def readings(self) -> Mapping[int, Reading]:
        return self._cut.readings

    def on_advanced(self, keys: set[int]) -> None:
        moved = self._cut.follow(crafts := set(map(owner, keys)))
        if self._craft.me in crafts or crafts & self._craft.roster.retired:
            self._renew()
        if (coming := self._coming) and not self._cut.may_stay_pinned:
            me, readings = self._craft.me, self._craft.readings
            if _shapes(self._own_bodies(readings)) == coming.own_shapes:
                coming.backlog.readings[me] = readings.get(me)
                moved |= self._move_on(coming)
        self._on_moved(moved if self._cut.may_stay_pinned else moved | self._release())

    def publish(self, fold: Fold, fine: bytes, body: bytes, may_hold: bool) -> bytes:
        """The craft's own next body, as `Reviews` gives it."""
        is_slow = len(self._craft.readings) >= self._timing.many_craft
        body = self._reviews.publish(fold, fine, body, is_slow and self._pacing.is_asked, may_hold)
        self._plan()
        return body

    def _own_bodies(self, readings: Mapping[int, Reading | None]) -> dict[str, bytes]:
        own = readings.get(me := self._craft.me)
        return bodies_of(me, own) if own and own.batches else {}

    @property
    def _review(self) -> Review | None:
        """One that the next map should have."""
        if not (review := self._reviews.latest) or review.is_fused or not self._map:
            return None
        own = _shapes(self._own_bodies(self._craft.readings))
        return review if review.replaces in own.values() else None

    def _move_on(self, coming: _Coming) -> Set[int]:
        """To that map. If it is still being fused, reads wait for it."""
        self._map, self._coming, moved = coming.fusing, None, self._cut.advance(coming.backlog)
        self._renew()
        self._hold_for(max(coming.held_until - time.monotonic(), 0))
        return moved

    def _on_overdue(self) -> None:
        if self._coming and not self._coming.review:
            self._on_moved(self._move_on(self._coming))
        else:
            self.show_all()

    def show_all(self) -> None:
        """Gives the map up. Reads of it then wait for the next."""
        self.expire()
        self._on_moved(self._release())

    def _release(self) -> Set[int]:
        self._map = self._coming = None
        self._hold_for(None)
        return self._cut.release()

    def _hold_for(self, seconds: float | None) -> None:
        if self._overdue:
            self._overdue.cancel()
        self._overdue = None
        if seconds is not None and self._cut.held:
            self._overdue = asyncio.get_running_loop().call_later(seconds, self._on_overdue)

    def _on_moved(self, crafts: Set[int]) -> None:
        if crafts:
            self._unread |= dict.fromkeys(crafts, self._craft.changes)
            self.expire(self._timing.shared_for_s)
        if not self._overdue:
            self._hold_for(self._timing.longest_held_s)
        self._plan()
        self._tell(crafts)

    def _tell(self, crafts: Set[int]) -> None:
        for watcher in self.watchers:
            watcher(crafts)

    def wake_watchers(self) -> None:
        self._tell(frozenset())

    def on_event(self, crafts: Set[int]) -> None:
        self._named |= crafts & self._unread.keys()

    def catch_up(self, version: Mapping[int, int], changes: int) -> bool:
        """Whether reads now reflect a version that the replica had after so many changes. If not,
        the next map is hastened, and the watchers are told when it has come."""
        if self._snapshots.covers(version):
            return True
        if self._cut.complete >= changes or self._cut.covers(version):
            self.expire()
            return True
        self._wanted_changes = max(self._wanted_changes, changes)
        self._plan()
        return False

    # Its snapshots.

    def expire(self, in_s: float = 0) -> None:
        self._expires_at = min(self._expires_at, time.monotonic() + in_s)

    def _renew(self) -> None:
        """While reads keep coming, the next finds its snapshot made, and on the disk."""
        self.expire()
        if self._pacing.is_asked and self._craft.ready:
            self._keep(self._craft.changes)  # It rides on the commit that ends a save.
            asyncio.get_running_loop().call_soon(self.shared)

    def shared(self) -> Snapshot:
        """The last snapshot, with as little more as a read must reflect. A newer one would wait
        for the disk."""
        last, craft = self._snapshots.last, self._craft
        is_old = time.monotonic() >= self._expires_at or self._all_changes < craft.vouched
        if not last or is_old or last.roster is not craft.roster:
            return self.snapshot()
        if not self._named:
            return last
        return self._advance(self._named, max(last.changes, *map(self._unread.pop, self._named)))

    def snapshot(self) -> Snapshot:
        """Of the cut as it is now. Later reads share it, so none goes back behind it."""
        if self._map and not self._cut.may_stay_pinned:
            self.show_all()
        last, self._expires_at = self._snapshots.last, inf if self._craft.ready else -inf
        if not last or self._unread or last.roster is not self._craft.roster:
            crafts, self._unread = self._unread.keys(), {}
            last = self._advance(crafts, self._craft.changes)
        self._all_changes = self._cut.complete
        return last

    def _advance(self, crafts: Set[int], changes: int) -> Snapshot:
        self._named = set()
        return self._snapshots.advance(crafts, self.readings, self._craft.roster, changes)

    def holding_back(self) -> int:
        """The streams that are not settled, in the cut or behind it."""
        newer = (self._craft.readings.get(c) for c in self._cut.held)
        return max(self.snapshot().holding_back, sum(map(unsettled_in, filter(None, newer))))

    # Its map.

    async def with_map(self, answer: Answer[_T], brief: Brief | None = None) -> _T:
        """Calls `answer` in the thread that answers. A `brief` one is called here if its map is
        prepared and that thread rests, since waking it would take as long."""
        if brief is not Brief.LIST:
            self._pacing.on_read_of_fields()
        self._keep_fuser()
        with self._pacing.reading():
            snapshot, fusing = self.shared(), self._map
            if fusing is None:
                self._awaited = self._awaited or asyncio.get_running_loop().create_future()
                self._plan()
                snapshot, fusing = await asyncio.shield(self._awaited)
            fused = await asyncio.shield(fusing)
            is_cheap = brief and self._prepared.get(fused, 0) >= brief
            if is_cheap and self._using_maps.acquire(blocking=False):
                try:
                    return answer(snapshot, fused)
                finally:
                    self._using_maps.release()
            return await self._alone(lambda: answer(snapshot, fused))

    def in_worker(self, work: Callable[[], _T]) -> "asyncio.Future[_T]":
        """For the further steps of a large read."""
        follows_fuse = not self._pacing.had_large_reads
        self._pacing.on_read_of_fields(is_large=True)
        if follows_fuse and self._pacing.spares_memory:
            self._answering.submit(memory.give_back)  # Large arrays fill no holes of the heap.
        memory.keep_for_reuse(large_arrays=not self._pacing.spares_memory)
        return self._alone(work)

    def _alone(self, work: Callable[[], _T]) -> "asyncio.Future[_T]":
        """A map that reads are given may be used by only one job at a time."""

        def alone() -> _T:
            with self._using_maps:
                return work()

        return asyncio.get_running_loop().run_in_executor(self._answering, alone)

    def newest(self) -> Sources:
        """The replica's own, which readers may not have been shown."""
        return Sources.of(self._craft.readings, self._craft.roster)

    async def with_newest_map(self, use: Callable[[Sources, model.FleetMap], _T]) -> _T:
        """For the craft's own use, which is no read. Only its patterns' ids may be used."""
        self._keep_fuser()
        fuser, sources = self._fuser, self.newest()
        return await self._in_background(lambda: use(sources, fuser.fuse(*sources)))

    def _in_background(self, work: Callable[[], _T]) -> "asyncio.Future[_T]":
        def timed() -> _T:
            before_s = time.thread_time()
            try:
                return work()
            finally:
                self.fuse_s += time.thread_time() - before_s

        return asyncio.get_running_loop().run_in_executor(self._background, timed)

    @property
    def _is_awaited(self) -> bool:
        return bool(self._awaited) or self._cut.complete < self._wanted_changes

    def _plan(self) -> None:
        if self._fusing or not (self._awaited or self._cut.held or self._review):
            return
        if (at := self._due_at()) < self._next_at:
            if self._next:
                self._next.cancel()
            in_s, self._next_at = max(at - time.monotonic(), 0), at
            self._next = asyncio.get_running_loop().call_later(in_s, self._go_on)

    def _due_at(self) -> float:
        at = self._pacing.next_at(self._is_awaited or bool(self._review))
        return max(at, self._fused_at + self._timing.flowing_s) if self._coming else at

    def _go_on(self) -> None:
        self._next, self._next_at = None, inf
        if self._due_at() > time.monotonic() + _TIMER_SLACK_S:
            return self._plan()
        self._coming = None
        if awaited := self._awaited:
            self._awaited, snapshot = None, self.snapshot()
            self._cut.pin()
            self._map = self._fuse(Backlog({}, self._craft.changes))
            awaited.set_result(_Mapped(snapshot, self._map))
        elif (self._cut.held or self._review) and self._pacing.is_asked:
            self._fuse(self._cut.backlog(), self._review)
        elif self._cut.held or self._review:
            self.show_all()

    def _fuse(self, backlog: Backlog, review: Review | None = None) -> _Fusing:
        """The cut's map, with these newer readings and the craft's own next review."""
        fuser, before, before_s = self._fuser, self._map, self.fuse_s
        held_until = time.monotonic() + self._timing.longest_held_s
        own = self._own_bodies(readings := {**self.readings, **backlog.readings})
        if review:
            own |= {name: review.body for name, it in _shapes(own).items() if it == review.replaces}
        sources = Sources.of(readings, self._craft.roster)
        sources.bodies.update(own)
        spent = before.result() if before and self._pacing.had_large_reads else None

        def work() -> model.FleetMap:
            memory.keep_for_reuse(large_arrays=not self._pacing.spares_memory)
            if spent:
                self._make_room(spent)
            fused = fuser.fuse(*sources)
            for steps, _ in enumerate(fused.prepare(), 1):
                self._prepared[fused] = steps
                is_enough = steps >= Brief.LIST and not self._pacing.needs_fields
                if before is None or self._is_awaited or is_enough:
                    return fused  # Reads do the rest as they need it.
            self._prepared[fused] = Brief.POINT
            return fused

        async def fuse() -> model.FleetMap:
            moved: Set[int] = frozenset()
            try:
                fused = await self._in_background(work)
                if review and self._coming:
                    review.is_fused = True
                elif self._coming:
                    moved = self._move_on(self._coming)
                return fused
            except Exception:  # The next read fuses again.
                moved = self._release()
                raise
            finally:
                self._fusing, self._fused_at = None, time.monotonic()
                self._pacing.end_fuse(self.fuse_s - before_s)
                self._on_moved(moved)

        self._pacing.begin_fuse()
        self._fusing = fusing = asyncio.create_task(fuse())
        if before:
            self._coming = _Coming(fusing, backlog, _shapes(own), held_until, review)
        return fusing

    def _make_room(self, spent: model.FleetMap) -> None:
        """Frees what large reads have left in a map, before the next is made beside it."""
        with self._using_maps:
            self._prepared[spent] = min(self._prepared[spent], Brief.LIST)
            spent.forget_fields()
        memory.give_back()

    def _keep_fuser(self) -> None:
        if self._forgetting:
            self._forgetting.cancel()
        self._forgetting = asyncio.get_running_loop().call_later(
            self._timing.forget_after_s, self._forget
        )

    def _forget(self) -> None:
        if self._fusing or self._pacing.is_read:
            return self._keep_fuser()
        self._fuser = self._new_fuser(self._land, Lock())
        self._pacing = Pacing(self._timing)
        self.show_all()
        memory.keep_for_reuse()
        self._in_background(memory.give_back)
