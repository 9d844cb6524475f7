"""The machine's uptime, and moments that a later boot or another machine can place on its own."""

import ctypes
import subprocess
import sys
import time
import zlib
from functools import cache
from pathlib import Path

from wakemap.roster import Moment

_BOOT = Path("/proc/sys/kernel/random/boot_id").read_text()
KERNEL = zlib.crc32(_BOOT.encode())
"""The same for all craft that run on this machine now, whatever its host name."""
_TIME_ERROR = 5
"""What adjtimex(2) says of a wall clock that no time source steers."""
_ASK = "import ctypes; ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512))"
_libc = ctypes.CDLL(None)


def uptime() -> float:
    """It neither slows nor stops, even in a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@cache
def _may_ask() -> bool:
    """The unit of an earlier release kills a process for that call, so a child tries it first."""
    if "Seccomp:\t0" in Path("/proc/self/status").read_text():
        return True
    return not subprocess.call([sys.executable, "-I", "-S", "-c", _ASK])


def _booted_at() -> float | None:
    """A clock that nothing steers may be fast, or have stood still while the power was off."""
    state = _libc.adjtimex(ctypes.create_string_buffer(512)) if _may_ask() else -1  # Sets nothing.
    return time.time() - uptime() if 0 <= state < _TIME_ERROR else None


def moment(uptime_s: float) -> Moment:
    return Moment(_BOOT, _booted_at(), uptime_s)


def place(moment: Moment) -> float | None:
    """By this boot's uptime, if that can be told."""
    if moment.boot == _BOOT:
        return moment.uptime_s
    if moment.booted_at is None or (booted_at := _booted_at()) is None:
        return None
    return moment.uptime_s + moment.booted_at - booted_at
