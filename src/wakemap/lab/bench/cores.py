"""Shares out the cores of a machine that the fleet fills.

Left to the kernel, a process that drives 75 craft's sensors gets one craft's share. It falls
behind, and so spares the craft their load. The craft also pile up on a few cores while others idle.
"""

import os
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

import psutil

_CROWDED_CRAFT_PER_CORE = 28
_CORES_PER_HARNESS_CORE = 10


class Cores:
    """Does nothing on a machine with room, with under six cores, or without Linux's affinities."""

    def __init__(self, local_craft: int) -> None:
        self._all = sorted(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else []
        crowded = local_craft > _CROWDED_CRAFT_PER_CORE * len(self._all)
        split = len(self._all) - crowded * round(len(self._all) / _CORES_PER_HARNESS_CORE)
        self._for_craft, self._for_harness = self._all[:split], self._all[split:]

    def share_out(self, craft: Mapping[str, int], asked: Collection[str]) -> None:
        """Each craft, given with its pid, gets one core. Those that are `asked` may use any."""
        if not self._for_harness:
            return
        cores = self._for_craft
        for index, (name, pid) in enumerate(craft.items()):
            confine(pid, cores if name in asked else [cores[index % len(cores)]])
        for pid in _family() - set(craft.values()):
            confine(pid, self._for_harness)

    def release(self) -> None:
        for pid in _family() if self._for_harness else ():
            confine(pid, self._all)


def _family() -> set[int]:
    return {os.getpid(), *(child.pid for child in psutil.Process().children(recursive=True))}


def confine(pid: int, cores: Iterable[int]) -> None:
    with suppress(psutil.Error):
        for thread in psutil.Process(pid).threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)
