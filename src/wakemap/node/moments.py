"""The machine's uptime, and moments that a later boot or another machine can place on its own."""

import ctypes
import time
from pathlib import Path

from wakemap.roster import Moment

_BOOT = Path("/proc/sys/kernel/random/boot_id").read_text()
_TIME_ERROR = 5
"""What adjtimex(2) says of a wall clock that no time source steers."""
_libc = ctypes.CDLL(None)


def uptime() -> float:
    """It neither slows nor stops, even in a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _booted_at() -> float | None:
    """A clock that nothing steers may have stood still while the power was off."""
    steered = 0 <= _libc.adjtimex(ctypes.create_string_buffer(512)) < _TIME_ERROR  # Sets nothing.
    return time.time() - uptime() if steered else None


def moment(uptime_s: float) -> Moment:
    return Moment(_BOOT, _booted_at(), uptime_s)


def place(moment: Moment) -> float | None:
    """By this boot's uptime, if that can be told."""
    if moment.boot == _BOOT:
        return moment.uptime_s
    if moment.booted_at is None or (booted_at := _booted_at()) is None:
        return None
    return moment.uptime_s + moment.booted_at - booted_at
