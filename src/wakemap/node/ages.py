"""How long ago something was heard, also after a restart or a step of the wall clock."""

import time
from pathlib import Path

Stamp = tuple[int, float, float]
"""The machine's boot, or 0 if that is not known; its uptime; and its wall clock."""

_BOOT = int(Path("/proc/sys/kernel/random/boot_id").read_text().replace("-", "")[:15], 16)


def stamp(ago_s: float = 0.0) -> Stamp:
    return _BOOT, time.clock_gettime(time.CLOCK_BOOTTIME) - ago_s, time.time() - ago_s


def age_s(then: Stamp, now: Stamp) -> float | None:
    """Only the wall clock spans a reboot. None if that is plainly wrong."""
    if then[0] == now[0]:
        return max(now[1] - then[1], 0.0)
    by_wall_s = now[2] - then[2]
    return by_wall_s if (now[1] if then[0] else 0) <= by_wall_s < 1e9 else None


def least_age_s(then: Stamp, now: Stamp) -> float:
    """It trusts no wall clock."""
    return max(now[1] - then[1], 0.0) if then[0] == now[0] else now[1] * bool(then[0])
