"""How often a craft pulls: as seldom as freshness allows."""

from math import log
from random import Random

TICK_S = 0.1  # The resolution of every timeout.
_FRESH_WITHIN_S = 0.9  # A batch should reach all craft within a second.
_LARGE_FLEET = 400


def pause_s(craft: int, calm: bool, random: Random) -> float:
    """Nearly every step reaches all within ln(craft) + 2.3 pulls.

    A large fleet gives up freshness for CPU, up to 1.6 s. Without jitter, the same craft would
    always be early, and do most of the relaying.
    """
    fresh_s = _FRESH_WITHIN_S * min(max(craft / _LARGE_FLEET, 1), 1.8)
    period_s = min(fresh_s / (max(log(craft), 4) + 2.3), 0.18) if calm else TICK_S
    return period_s * random.uniform(0.8, 1.2)
