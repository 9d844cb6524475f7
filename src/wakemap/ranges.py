"""How the commands and the exports word a count whose margin is wide. The map page does the same
in `static/units.js`."""

import math
from collections.abc import Iterable, Sequence

from wakemap.replies import REMEDIES


def span(margin: Sequence[float]) -> str:
    """Rounded outwards, to one or two digits of its high end."""
    low, high = margin
    decimals = 0 if high >= 10 else 1 if high >= 0.3 else 2
    steps = 10**decimals
    ends = math.floor(round(low * steps, 6)), max(math.ceil(round(high * steps, 6)), 1)
    return " to ".join(f"{end / steps:,.{decimals if end else 0}f}" for end in ends)


def advice(causes: Iterable[str | None]) -> list[str]:
    """Lines that explain the ranges of some counts. Each cause comes once, the commonest first."""
    wide = list(filter(None, causes))
    distinct = sorted(dict.fromkeys(wide), key=wide.count, reverse=True)
    if len(distinct) < 2:
        return [f"A range is a wide 95% margin: {REMEDIES[cause]}." for cause in distinct]
    lines = [f"  For {wide.count(cause):,} of them, {REMEDIES[cause]}." for cause in distinct]
    return ["Ranges are wide 95% margins.", *lines]
