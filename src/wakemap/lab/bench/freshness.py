"""When the last craft comes to reflect each batch, by `/v1/watch` on every craft.

A time is taken when the event reaches this machine, on the clock that timed the submit. So a slow
path or a busy harness can only make freshness look worse.

Of craft that move, a batch is timed to those that are in touch with its origin from 30 s before it
until 30 s after. A craft that takes off, or meets others, is timed until it is current.
"""

import asyncio
import math
import time
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

import numpy as np

from wakemap.area import Floats
from wakemap.client import AsyncOperator, session
from wakemap.fleet import Running
from wakemap.lab.sim import Outcome
from wakemap.lab.sorties import Sorties
from wakemap.lab.worker import Link, Worker, background
from wakemap.replication import QUORUM

Place = tuple[str, int]
"""A batch's stream and `n`."""

_CRAFT_PER_PROCESS = 75
_GATHER_S = 0.4
_OVERLAP_S = 3.0
_IN_TOUCH_S = 30


class Freshness:
    """Follows the batches of the `sampled` craft to the `watched` ones.

    A stream is watched from its first receipt on. A craft's first event tells what it holds
    already, so a batch that outran the watch is timed late, but is not missed.
    """

    def __init__(
        self,
        running: Running,
        watched: Sequence[int],
        sampled: Sequence[int],
        before: Mapping[str, int],
        sorties: Sorties | None = None,
    ) -> None:
        self.started_s = 0.0
        self._watched, self._sorties = list(watched), sorties
        self.sampled = frozenset(sampled)
        self._filtered = len(sampled) < len(watched)
        self._streams: set[str] = set()
        self._arrivals = Arrivals(len(running.craft), {}).at_s
        count = math.ceil(len(watched) / _CRAFT_PER_PROCESS)
        self._workers = [
            Worker(_watch, running, share, before, on_message=partial(self._take, share))
            for share in (self._watched[i::count] for i in range(count))
        ]

    def _take(self, craft: list[int], arrivals: dict[Place, Floats]) -> None:
        for place, at_s in arrivals.items():
            self._arrivals[place][craft] = at_s

    def start(self) -> None:
        for worker in self._workers:
            worker.wait_ready()
            worker.send(self._filtered)

    def record(self, outcome: Outcome) -> None:
        stream = outcome.receipt.stream
        wanted = self._filtered and stream and outcome.craft in self.sampled
        if wanted and stream not in self._streams:
            self._streams.add(stream)
            for worker in self._workers:
                worker.send(stream)

    def finish(self) -> None:
        for worker in self._workers:
            worker.send(None)
            worker.join()

    def of(self, outcome: Outcome, share: float = 1.0) -> float:
        """After `finish`: seconds, until that share of its audience reflects the batch. Infinite
        if it was ever refused, or never got so far."""
        if outcome.refusals or outcome.receipt.state != "saved":
            return math.inf
        return self.arrived_s(outcome, share) - outcome.due_s

    def audience(self, outcome: Outcome) -> list[int]:
        """The craft that the batch must reach. None, if too few are in touch to save it."""
        if self._sorties is None:
            return self._watched
        at_s = outcome.due_s - self.started_s
        near = self._sorties.in_touch(outcome.craft, at_s - _IN_TOUCH_S, at_s + _IN_TOUCH_S)
        return np.flatnonzero(near).tolist() if near.sum() > QUORUM else []

    def arrived_s(self, saved: Outcome, share: float = 1.0) -> float:
        at_s = np.sort(self._arrivals[saved.receipt.stream, saved.receipt.n][self.audience(saved)])
        return float(at_s[math.ceil(share * len(at_s)) - 1]) if len(at_s) else -math.inf

    def last_craft(self, saved: Outcome) -> int:
        """Of a batch that has an audience."""
        audience = self.audience(saved)
        return audience[self._arrivals[saved.receipt.stream, saved.receipt.n][audience].argmax()]

    def all_arrived_s(self, outcomes: Iterable[Outcome]) -> Floats:
        """When each watched craft came to reflect the last of the batches that must reach it."""
        at_s = np.full(max(self._watched) + 1, -math.inf)
        for o in outcomes:
            if o.craft in self.sampled and o.receipt.state == "saved":
                audience, its_s = self.audience(o), self._arrivals[o.receipt.stream, o.receipt.n]
                at_s[audience] = np.maximum(at_s[audience], its_s[audience])
        return at_s[at_s > -math.inf]

    def until_current_s(
        self, outcomes: Iterable[Outcome], sorties: Sorties, joins: list[list[int]]
    ) -> list[float]:
        """From each such second, until its craft reflects all that any in touch with it did."""
        by_origin = defaultdict[int, list[Floats]](list)
        for o in sorted(outcomes, key=lambda o: -o.settled_s):
            if o.craft in self.sampled and o.receipt.state == "saved":
                by_origin[o.craft].append(self._arrivals[o.receipt.stream, o.receipt.n])
        # A later batch stands for the earlier ones, whose stream may have left the version.
        origins = [np.minimum.accumulate(rows)[::-1] for rows in by_origin.values()]
        found = []
        for second, craft in joins:
            near = sorties.in_touch(craft, second, second + _IN_TOUCH_S)
            if near.sum() > 1:
                at_s = self.started_s + second
                held = ((times, bisect(times[:, near].min(axis=1), at_s)) for times in origins)
                found.append(max([at_s, *(times[n - 1, craft] for times, n in held if n)]) - at_s)
        return found

    def close(self) -> None:
        for worker in self._workers:
            worker.close()


class Arrivals:
    """When each batch reached each of `craft` craft."""

    def __init__(self, craft: int, before: Mapping[str, int]) -> None:
        self.at_s = defaultdict[Place, Floats](partial(np.full, craft, math.inf))
        self._held = [dict(before) for _ in range(craft)]

    @property
    def at_all_s(self) -> dict[Place, float]:
        return {place: s for place, at_s in self.at_s.items() if (s := at_s.max()) < math.inf}

    def advance(self, craft: int, version: Mapping[str, int], now_s: float) -> None:
        held = self._held[craft]
        for stream, newest in version.items():
            for n in range(held.get(stream, 0) + 1, newest + 1):
                held[stream], self.at_s[stream, n][craft] = n, now_s


async def _watch(
    link: Link, running: Running, indices: Sequence[int], before: Mapping[str, int]
) -> None:
    arrivals = Arrivals(len(indices), before)
    streams: list[str] = []
    grown = asyncio.Event()

    async def follow(craft: int, chosen: Sequence[str]) -> None:
        api = running.craft[indices[craft]].api
        operator = AsyncOperator(http, api, running.operator_key, patience_s=math.inf)
        async for version in operator.watch(chosen):
            arrivals.advance(craft, version, time.monotonic())

    async def follow_all(chosen: Sequence[str]) -> None:
        await asyncio.gather(*(follow(craft, chosen) for craft in range(len(indices))))

    async def follow_as_streams_appear() -> None:
        current = None
        while True:
            await grown.wait()
            await asyncio.sleep(_GATHER_S)
            grown.clear()
            previous, current = current, start(follow_all(tuple(streams)))
            if previous:  # It goes on until the new watches are surely open.
                asyncio.get_running_loop().call_later(_OVERLAP_S, previous.cancel)

    async with session(running.ca) as http, background() as start:
        filtered = await link.ready()
        start(follow_as_streams_appear() if filtered else follow_all(()))
        while (stream := await link.receive()) is not None:
            streams.append(stream)
            grown.set()
    link.send(arrivals.at_s)
