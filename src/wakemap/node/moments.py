"""A time on the machine's uptime, in a form that a later boot can place on its own."""

import ctypes
import time
from math import inf
from pathlib import Path
from typing import NamedTuple

_BOOT = Path("/proc/sys/kernel/random/boot_id").read_text()
_TIME_ERROR = 5
"""What adjtimex(2) says of a wall clock that no time source steers."""
_libc = ctypes.CDLL(None)


def _booted_at() -> float | None:
    """In Unix time. A clock that nothing steers may have stood still while the power was off."""
    steered = 0 <= _libc.adjtimex(ctypes.create_string_buffer(512)) < _TIME_ERROR  # Sets nothing.
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) if steered else None


class Moment(NamedTuple):
    boot: str
    booted_at: float | None
    uptime_s: float

    @classmethod
    def at(cls, uptime_s: float) -> "Moment":
        return cls(_BOOT, _booted_at(), uptime_s)

    def uptime(self) -> float:
        """By this boot's. If that cannot be told, it is long ago."""
        if self.boot == _BOOT:
            return self.uptime_s
        if self.booted_at is None or (booted_at := _booted_at()) is None:
            return -inf
        return self.uptime_s + self.booted_at - booted_at
