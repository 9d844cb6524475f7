"""How busy each stream's water is at a time of the week, over its long run.

Observed vessel time is held against that expected, at one level after another, as far as each is
credible. A day begins at the fleet's quietest hour, so no time zone is needed.
"""

from collections.abc import Sequence

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.watches import Watch
from wakemap.model.publish import hours
from wakemap.model.publish.hours import HOUR_S, HOURS
from wakemap.model.settings import present as settings

_SMOOTHING = {-1: 0.25, 0: 1.0, 1: 0.25}


def factors(watches: Sequence[Watch], t: float) -> Floats:
    sums = np.zeros((len(watches), HOURS, 2))
    for own, watch in zip(sums, watches, strict=True):
        np.add.at(own, watch.week[:, 0], hours.restored(watch.week) / HOUR_S)
    watched, seen = sums.transpose(2, 0, 1)
    usual = watched * (seen.sum(axis=1) / watched.sum(axis=1).clip(1e-9))[:, None]
    hour, factor = np.arange(HOURS), np.ones(seen.shape)

    def corrections(groups: np.ndarray, credible: float, pooled: bool) -> Floats:
        alike = sum(
            weight * np.equal.outer(np.roll(groups, by), groups)
            for by, weight in _SMOOTHING.items()
        )
        both = np.array([seen, usual * factor])
        new, old = (both.sum(axis=1, keepdims=True) if pooled else both) @ np.transpose(alike)
        found: Floats = (new + credible) / (old + credible)
        return found

    daily, weekend, weekly, alone = settings.HOUR_VESSELS
    factor *= corrections(hour % 24, daily, True)
    dawn = int(factor[0, :24].argmin()) if len(factor) else 0
    kinds = hour % 24 + 24 * ((hour - (dawn + 8) % 24 + 8) % HOURS >= 5 * 24)
    for level in (kinds, weekend, True), (hour, weekly, True), (kinds, alone, False):
        factor *= corrections(*level)
    before, past = hours.of(np.array(t - HOUR_S / 2)), (t / HOUR_S - 0.5) % 1
    found: Floats = factor[:, before] * (1 - past) + factor[:, (before + 1) % HOURS] * past
    return found
