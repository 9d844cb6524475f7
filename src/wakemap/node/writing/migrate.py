"""What the roster says of a discard, which release 0.8.0 or an earlier one may have given."""

import time

from wakemap.node.host import kernel
from wakemap.roster import LEAST_DATE, Confirmation, Roster


def discard_t(roster: Roster, craft: int, generation: int) -> float:
    """In Unix seconds. Without a date it is the generation, which then precedes every row."""
    if generation < LEAST_DATE:
        match (roster.discarded_at or {}).get(roster.name(craft)):
            case [kernel.BOOT_NAME, _, uptime_s, *_]:
                return float(time.time() - kernel.uptime() + uptime_s)
            case [_, float(booted_at), uptime_s, *_]:
                return float(booted_at + uptime_s)
    return generation


def confirmation(roster: Roster, craft: int) -> Confirmation:
    name, generation = roster.name(craft), roster.generation(craft)
    match (roster.discarded_at or {}).get(name):
        case [_, _, _, True, _, _, calls, *_] if generation < LEAST_DATE:
            return Confirmation(generation, tuple(map(tuple, calls)))
    return roster.confirmation(craft)
