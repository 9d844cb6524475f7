"""Holds processes to a share of one core, so that a server stands in for a small computer.

They are stopped for most of every few milliseconds, which needs no privileges. That is harsher than
a slow core: a process also loses the turns in which it waits for its disk.
"""

import os
import signal
import time
from collections.abc import Sequence

from wakemap.lab.bench.cores import confine
from wakemap.lab.worker import Link

_PERIOD_S = 0.005


async def hold(link: Link, pids: Sequence[int], share: float, seconds: float) -> None:
    cores = sorted(os.sched_getaffinity(0))
    until_s = await link.ready() + seconds
    for index, pid in enumerate(pids):
        confine(pid, [cores[index % len(cores)]])
    began_s, ran_s = time.monotonic(), 0.0
    while (woken_s := time.monotonic()) < until_s:
        _signal(pids, signal.SIGCONT)
        time.sleep(share * _PERIOD_S)
        _signal(pids, signal.SIGSTOP)
        ran_s += time.monotonic() - woken_s  # A sleep that overran is paid for.
        time.sleep(max(began_s + ran_s / share - time.monotonic(), 0))
    release(pids)


def release(pids: Sequence[int]) -> None:
    _signal(pids, signal.SIGCONT)


def _signal(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        os.kill(pid, number)
