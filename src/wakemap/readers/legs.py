"""Cuts tracks into *legs*: stretches long enough for the positions to show a velocity.

Velocities are complex numbers: east, plus north times j.
"""

from typing import Any

import numpy as np

from wakemap.readers.reports import Ids, Reports
from wakemap.readers.tracks import DEGREE_M, Fix

LEG_S = (15, 600)
LEG_M = 30
"""Over less, the error of a fix outweighs the way made."""
UNDER_WAY_M_S = (0.7, 30.0)
_PACE_S, _EVERY_S, _SHORT_S = 120, 2, 3
_SLOWEST_M_S, _SAID_M = 0.4, 200
_MOST_NOISE_M = 80
"""More comes of turns, or of coarse times."""

Legs = np.ndarray[Any, np.dtype[np.void]]
LEG = np.dtype(
    [("t", float), ("took_s", float), ("vessel", int), ("blur", float)]
    + [(name, complex) for name in ("first", "said", "made")]
    + [(name, bool) for name in ("ais", "straight", "sailed")]
)
"""A leg is `straight` if it ends with the velocity that it began with. It is `sailed` if its
vessel's positions go on alike in the next, as jitter does not. Its `blur` is its usual noise.
`first` is the velocity at its start, and `said` the mean of those at both ends."""


def fixes(reports: Reports) -> Reports:
    """Of rows by vessel and time, those at a new place, and no more of them than legs need."""
    return _firsts(r := _firsts(reports, reports.east, reports.north), r.t // _EVERY_S)


def _firsts(r: Reports, *columns: Any) -> Reports:
    changes = [np.diff(each) != 0 for each in (np.asarray(r.track), *columns)]
    return r[np.r_[True, np.any(changes, axis=0)]]


def by_vessel(reports: Reports) -> Reports:
    return reports[np.lexsort((reports.t, np.asarray(reports.track)))]


def of(reports: Reports) -> Legs:
    """One from each fix. Its length goes by the pace of the next minutes: a leg that ended as
    soon as it was long enough would favour the fixes that err ahead. A track that is too
    brief for a leg gives one *short* leg, from its first fix to its last."""
    r = fixes(by_vessel(reports))
    vessel = np.unique(np.asarray(r.track), return_inverse=True)[1]
    key, a = vessel * (np.ptp(r.t) + 3 * LEG_S[1]) + (r.t - r.t.min()), Fix.of(r)
    last = np.searchsorted(key, key + LEG_S[1], "right") - 1

    def until(ends: Ids) -> tuple[Fix, Any, Any]:
        b, dt = Fix.of(r[ends]), key[ends] - key
        return b, dt, np.dot([1, 1j], b.moved_m(a)) / dt.clip(min=1)

    pace = abs(until(np.minimum(np.searchsorted(key, key + _PACE_S), last))[2])
    least_m = max(LEG_M, 8 * rounding_m(r, np.diff(vessel) == 0))
    needed_s = (1.2 * least_m / pace.clip(min=_SLOWEST_M_S)).clip(*LEG_S)
    b, dt, made = until(ends := np.minimum(np.searchsorted(key, key + needed_s), last))
    said = (a.vx + b.vx + 1j * (a.vy + b.vy)) / 2
    straight = np.hypot(b.vx - a.vx, b.vy - a.vy) < 0.15 * abs(said)
    is_leg = (abs(made) * dt > least_m) & (abs(made) > _SLOWEST_M_S)
    is_leg |= straight & (abs(said) * dt > _SAID_M + least_m)
    is_leg &= dt >= LEG_S[0]
    has_next = is_leg & (dt[ends] >= LEG_S[0])
    sailed = has_next & (abs(made) > UNDER_WAY_M_S[0]) & (abs(made) < UNDER_WAY_M_S[1])
    sailed &= abs(made[ends] - made) < 0.3 * abs(made)
    sailed &= (4 * np.bincount(vessel, sailed) > np.bincount(vessel, has_next))[vessel]
    blur = _noise_m(r, vessel) / dt.clip(min=1)
    is_short = (np.diff(vessel, prepend=-1) > 0) & (dt >= _SHORT_S) & (dt < LEG_S[0]) & straight
    columns = [r.t, dt, np.asarray(r.track), blur, a.vx + 1j * a.vy, said, made]
    columns += [np.asarray(r.ais), straight, sailed]
    return np.asarray(np.rec.fromarrays(columns, LEG))[is_leg | is_short]


def _noise_m(r: Reports, vessel: Ids) -> Any:
    """How far a fix usually lies from where its neighbours put it: of each row's vessel, or of all
    of that kind, since a few fixes may line up by chance."""
    step_m, step_s = np.dot([1, 1j], Fix.of(r[1:]).moved_m(Fix.of(r[:-1]))), np.diff(r.t)
    at = np.flatnonzero(vessel[2:] == vessel[:-2])
    share = step_s[at] / (step_s[at] + step_s[at + 1])
    off_m, its = abs(step_m[at] - share * (step_m[at] + step_m[at + 1])), vessel[at]
    counts, ordered_m = np.bincount(its, minlength=len(r)), off_m[np.lexsort((off_m, its))]
    middle = np.where(counts, counts.cumsum() - counts // 2 - 1, -1)
    unknown_m = 0 if len(at) else _MOST_NOISE_M
    noise_m, is_ais = np.r_[ordered_m, unknown_m][middle][vessel], np.asarray(r.ais)
    for kind in np.unique(is_ais[at]):
        usual_m = np.median(off_m[is_ais[at] == kind])
        noise_m = np.maximum(noise_m, usual_m * (is_ais == kind))
    return noise_m.clip(max=_MOST_NOISE_M)


def rounding_m(r: Reports, goes_on: Any) -> float:
    """The step of degrees that have only two or three decimals."""
    for unit in (0.01, 0.001) if r.in_degrees else ():
        for axis in r.east, r.north:
            steps = np.diff(axis)[goes_on] / unit
            if steps.round().any() and np.allclose(steps, steps.round(), rtol=0, atol=1e-6):
                return unit * DEGREE_M
    return 0.0


def blurs(its: Legs) -> Any:
    """How far each velocity is from that made good, in what noise would usually cause."""
    return abs(its["said"] - its["made"]) / its["blur"].clip(min=1e-9)


def misses(its: Legs) -> Any:
    """How far each velocity is from that made good, as a share of it."""
    return abs(its["said"] - its["made"]) / abs(its["made"]).clip(min=1e-9)
