"""Scores `/v1/match`: the ordinary voyages that it calls odd, and the planted faults that it finds.

A fault is a real stretch that is sailed backwards, twice as fast, 1 km aside, or adrift. Many are
lawful where they fall.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.client import Operator
from wakemap.questions.matching import REASONS, REPORTS
from wakemap.tracks import Ints, Tracks, columns, speeds

ALARM = 0.01
FAULTS = REASONS[:4]
_LEAST_REPORTS = 5


class OddnessScore(msgspec.Struct):
    voyages: int
    false_alarms: float
    """The share of them that are ever rarer than ALARM."""
    found: dict[str, float]
    """The share of each kind of fault."""
    right_reason: float
    """The share of those found."""


def voyages(tracks: Tracks) -> tuple[Ints, Ints]:
    """The rows of all voyages with a few reports under way, and where each begins among them."""
    voyage = tracks.voyages() + 1
    under_way = np.bincount(voyage, speeds(tracks.table) > 1)
    rows = np.flatnonzero(under_way[voyage] >= _LEAST_REPORTS)
    return rows, np.flatnonzero(np.diff(voyage[rows], prepend=0))


def planted(tracks: Tracks, most: int = 400) -> list[Floats]:
    """Some runs of reports for each of FAULTS."""
    rng, runs = np.random.default_rng(0), tracks.up_to(np.arange(len(tracks.table)))
    gaps_s = np.diff(runs[..., 0])
    runs = runs[(speeds(runs) > 3).all(axis=1) & ((gaps_s > 0) & (gaps_s < 200)).all(axis=1)]
    t, place, velocity = np.split(rng.permutation(runs)[:most, -REPORTS:], (1, 3), axis=2)
    aside = velocity.mean(axis=1, keepdims=True)[..., ::-1] * (-1, 1)
    aside *= rng.choice((-1000, 1000), (len(t), 1, 1)) / speeds(aside)[..., None]
    adrift = place[:, :1] + rng.normal(0, 8, place.shape), rng.normal(0, 0.1, place.shape)
    backwards = place[:, ::-1], -velocity[:, ::-1]
    faults = backwards, (place, 2 * velocity), (place + aside, velocity), adrift
    return [np.dstack([t, *each]) for each in faults]


def score(operator: Operator, test: Tracks) -> OddnessScore:
    def alarms(reports: Floats) -> list[str | None]:
        found = operator.match(columns(reports), "all").vessels
        return [each.reason if each.rarity < ALARM else None for each in found]

    rows, starts = voyages(test)
    odd = np.logical_or.reduceat(np.array(alarms(test.up_to(rows)), bool), starts)
    reasons = dict(zip(FAULTS, map(alarms, planted(test)), strict=True))
    right = [why == fault for fault, own in reasons.items() for why in own if why]
    found = {str(fault): _share(list(map(bool, own))) for fault, own in reasons.items()}
    return OddnessScore(len(odd), _share(odd.tolist()), found, _share(right))


def _share(flags: list[bool]) -> float:
    return sum(flags) / len(flags) if flags else np.nan
