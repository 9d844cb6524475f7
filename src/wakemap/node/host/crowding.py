"""How far a craft gives way to others on a crowded processor, while sensors ask for more.

Its lag cannot tell: that is one turn of the kernel's queue, however long the work has piled up. If
every craft always has work, one that boots gets as small a share as they, and takes minutes. So
each keeps the time in which it waits for a processor to a share, by doing less. That helps only
where the others are craft too. Beside other programs it would refuse for nothing.
"""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path

_SCHEDULING = Path("/proc/thread-self/schedstat")
_SAMPLE_EVERY_S = 1.0
_WAITING_SHARE = 0.15
_WAITS_FOR_A_RUN = 12
"""Seconds of waiting for each of running. Below this the craft is busy, and not crowded out."""
_CRAFT_TO_A_CORE = 12
"""With fewer, the crowd is of other programs."""
_OFFERED_WITHIN_S = 5.0
_MOST = 20.0


def _ran_and_waited_s() -> tuple[float, float]:
    with suppress(OSError):  # A kernel may be built without these figures.
        ran_ns, waited_ns, _ = map(int, _SCHEDULING.read_bytes().split())
        return ran_ns / 1e9, waited_ns / 1e9
    return 0.0, 0.0


class Crowding:
    def __init__(self, craft_here: Callable[[], int]) -> None:
        self._craft_here = craft_here
        self._sampled_at, self._times = time.monotonic(), _ran_and_waited_s()
        self._offered_at = -inf
        self.gives_way = 1.0
        """By what factor it should do less."""

    def on_offer(self) -> None:
        self._offered_at = time.monotonic()

    def on_tick(self, now: float) -> None:
        if now - self._offered_at > _OFFERED_WITHIN_S:  # Then agreement comes first.
            self.gives_way = 1.0
        elif (span_s := now - self._sampled_at) > _SAMPLE_EVERY_S:
            before, self._times, self._sampled_at = self._times, _ran_and_waited_s(), now
            ran_s, waited_s = (new - old for new, old in zip(self._times, before, strict=True))
            excess = waited_s / max(span_s * _WAITING_SHARE, ran_s * _WAITS_FOR_A_RUN)
            self.gives_way = min(max(self.gives_way * max(excess, 0.1) ** 0.5, 1.0), _MOST)
            if self.gives_way > 1 and not self._are_many_here():
                self.gives_way = 1.0

    def _are_many_here(self) -> bool:
        return self._craft_here() >= _CRAFT_TO_A_CORE * len(os.sched_getaffinity(0))
