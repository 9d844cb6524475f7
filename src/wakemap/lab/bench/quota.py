"""Holds processes to a share of one core, so that a server stands in for a small computer.

Each is stopped while it has used more processor time than its share, which needs no privileges.
"""

import ctypes
import os
import signal
import time
from collections.abc import Sequence

from wakemap.lab.worker import Link

_LOOK_EVERY_S = 0.002
_CREDIT_S = 0.02
"""The share of so long a rest may be used at once, as in one period of a cgroup's quota."""


class _Account:
    def __init__(self, pid: int, share: float) -> None:
        self._pid, self._share, clock = pid, share, ctypes.c_int()
        if error := ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)):
            raise OSError(error, os.strerror(error))
        self._clock, self._used_s = clock.value, time.clock_gettime(clock.value)
        self._paid_at, self._is_stopped = time.monotonic(), False

    def settle(self) -> None:
        now, before_s, self._used_s = (
            time.monotonic(),
            self._used_s,
            time.clock_gettime(self._clock),
        )
        self._paid_at = (
            max(self._paid_at, now - _CREDIT_S) + (self._used_s - before_s) / self._share
        )
        if (is_in_debt := self._paid_at > now) != self._is_stopped:
            os.kill(self._pid, signal.SIGSTOP if is_in_debt else signal.SIGCONT)
            self._is_stopped = is_in_debt


async def hold(link: Link, pids: Sequence[int], share: float, seconds: float) -> None:
    until_s = await link.ready() + seconds
    accounts = [_Account(pid, share) for pid in pids]
    while time.monotonic() < until_s:
        for account in accounts:
            account.settle()
        time.sleep(_LOOK_EVERY_S)
    release(pids)


def release(pids: Sequence[int]) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
