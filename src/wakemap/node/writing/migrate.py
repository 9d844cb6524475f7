"""Dates a discard of release 0.8.0 or earlier, for a backlog that such a release recorded."""

import time

from wakemap.node.host import kernel
from wakemap.roster import LEAST_DATE, Roster


def discard_t(roster: Roster, craft: int, generation: int) -> float:
    """In Unix seconds. Without a date it is the generation, which then precedes every row."""
    if generation < LEAST_DATE:
        match (roster.discarded_at or {}).get(roster.name(craft)):
            case [kernel.BOOT_NAME, _, uptime_s, *_]:
                return float(time.time() - kernel.uptime() + uptime_s)
            case [_, float(booted_at), uptime_s, *_]:
                return float(booted_at + uptime_s)
    return generation
