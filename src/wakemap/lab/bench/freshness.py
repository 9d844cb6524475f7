"""When the last craft comes to reflect each batch, by `/v1/watch` on every craft.

A time is taken when the event reaches this machine, on the clock that timed the submit. So a slow
path or a busy harness can only make freshness look worse.
"""

import asyncio
import math
import time
from collections.abc import Mapping, Sequence

from wakemap.client import AsyncOperator, session
from wakemap.fleet import Running
from wakemap.lab.sim import Outcome
from wakemap.lab.worker import Link, Worker, background

Place = tuple[str, int]
"""A batch's stream and `n`."""

_CRAFT_PER_PROCESS = 250
_GATHER_S = 0.4
_OVERLAP_S = 3.0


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
    ) -> None:
        self.sampled = frozenset(sampled)
        self._filtered = len(sampled) < len(watched)
        self._streams: set[str] = set()
        self._arrivals: list[dict[Place, float]] = []
        count = math.ceil(len(watched) / _CRAFT_PER_PROCESS)
        self._workers = [
            Worker(_watch, running, watched[i::count], before, on_message=self._arrivals.append)
            for i in range(count)
        ]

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

    def of(self, outcome: Outcome) -> float:
        """After `finish`: seconds. Infinite if the batch was ever refused, or missed a craft."""
        if outcome.refusals or outcome.receipt.state != "saved":
            return math.inf
        return self.arrived_s(outcome) - outcome.due_s

    def arrived_s(self, saved: Outcome) -> float:
        place = saved.receipt.stream, saved.receipt.n
        return max(arrivals.get(place, math.inf) for arrivals in self._arrivals)

    def close(self) -> None:
        for worker in self._workers:
            worker.close()


class Arrivals:
    """When each batch had reached all of `craft` craft."""

    def __init__(self, craft: int, before: Mapping[str, int]) -> None:
        self.at_all_s: dict[Place, float] = {}
        self._held = [dict(before) for _ in range(craft)]
        self._holders: dict[Place, int] = {}

    def advance(self, craft: int, version: Mapping[str, int], now_s: float) -> None:
        held, holders = self._held[craft], self._holders
        for stream, newest in version.items():
            for n in range(held.get(stream, 0) + 1, newest + 1):
                held[stream] = n
                place = stream, n
                if (count := holders.pop(place, 0) + 1) == len(self._held):
                    self.at_all_s[place] = now_s
                else:
                    holders[place] = count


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
    link.send(arrivals.at_all_s)
