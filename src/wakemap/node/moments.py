"""The machine's uptime, and moments that a later boot or another machine can place on its own."""

import time
import zlib
from pathlib import Path

from wakemap.roster import Moment

_BOOT = Path("/proc/sys/kernel/random/boot_id").read_text()
KERNEL = zlib.crc32(_BOOT.encode())
"""The same for all craft that run on this machine now, whatever its host name."""


def uptime() -> float:
    """It neither slows nor stops, even in a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _booted_at() -> float:
    return time.time() - uptime()


def moment(uptime_s: float) -> Moment:
    return Moment(_BOOT, _booted_at(), uptime_s)


def place(moment: Moment) -> float | None:
    """By this boot's uptime, if it is of this boot."""
    return moment.uptime_s if moment.boot == _BOOT else None


def place_by_wall_clock(moment: Moment) -> float | None:
    """Also one of an earlier boot, if the clock went on while the power was off."""
    if moment.boot == _BOOT or moment.unix_s is None:
        return place(moment)
    return min(moment.unix_s - _booted_at(), 0.0)
