"""How long ago something was heard, also after a restart or a step of the wall clock."""

import time
from pathlib import Path

Stamp = tuple[int, float, float]
"""The machine's boot, or 0 if that is not known; its uptime; and its wall clock."""

BOOT = int(Path("/proc/sys/kernel/random/boot_id").read_text().replace("-", "")[:15], 16)
_LONGEST_S = 1e9


def uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def stamp(ago_s: float = 0.0) -> Stamp:
    return BOOT, uptime_s() - ago_s, time.time() - ago_s


def age_s(then: Stamp, now: Stamp) -> float:
    """Only the wall clock spans a reboot. If that is plainly wrong, it is the least possible."""
    if then[0] == now[0]:
        return max(now[1] - then[1], 0.0)
    by_wall_s, least_s = now[2] - then[2], now[1] if then[0] else 0.0
    return by_wall_s if least_s <= by_wall_s < _LONGEST_S else least_s
