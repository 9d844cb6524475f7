"""This boot of the machine."""

import time
import zlib
from pathlib import Path

_ID = Path("/proc/sys/kernel/random/boot_id").read_bytes()
BOOT_NAME = _ID.decode()
BOOT = zlib.crc32(_ID)
"""The same for all craft that run on this machine now, whatever its host name."""


def uptime() -> float:
    """It neither slows nor stops, even in a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
