"""Faults that a median hides: those of some of the rows, or of some of a small source's vessels."""

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.readers import strays
from wakemap.readers.legs import LEG_M, UNDER_WAY_M_S, Legs, misses
from wakemap.readers.reports import Mask

_WILD_DEG, _WRAP_DEG, _MOST_WILD, _LEAST_WILD, _WITNESSES = 45.0, 5.0, 0.1, 20, 3
_IN_USUAL = 8.0
"""Times the miss that a quarter of the rows stay within. That is six standard deviations."""
_MANY_LEGS, _LEAST_LEGS = 20, 3
_UNBENT_S, _MISS_IN_BENDS = 200.0, 0.7
"""A longer leg may hide a bend or a stop, and so must miss by more."""


def wild_courses(legs: Legs) -> str:
    """What is wrong, if many rows have the right speed, and a course that leads elsewhere."""
    its = legs[legs["sailed"]]
    its = its[abs(abs(its["first"] / its["made"]) - 1) < 0.3]
    if len(its) < _LEAST_WILD:
        return ""
    miss = abs(its["first"] - its["made"])
    is_wild = abs(np.angle(its["first"] / its["made"], deg=True)) > _WILD_DEG
    is_wild &= miss > np.maximum(_IN_USUAL * np.quantile(miss, 0.25), 3 * its["blur"])
    from_north_deg = abs(np.angle(its["made"] / 1j, deg=True))
    cause = " Were they interpolated or averaged as plain numbers, as from {}?"
    for where, some, hint in (
        (" that sail north", from_north_deg < _WRAP_DEG, cause.format("359 to 1")),
        (" that sail south", from_north_deg > 180 - _WRAP_DEG, cause.format("179 to -179")),
        ("", np.ones(len(its), bool), ""),
    ):
        wild, witnesses = its[some & is_wild], min(_WITNESSES, len(np.unique(its["vessel"])))
        is_common = len(wild) >= max(_LEAST_WILD, _MOST_WILD * some.sum())
        if is_common and len(np.unique(wild["vessel"])) >= witnesses:
            return (
                f"in {len(wild) / some.sum():.0%} of the rows{where}, the course is over "
                f"{_WILD_DEG:.0f} degrees from what the positions show.{hint}"
            )
    return ""


def wrong_vessels(legs: Legs, has_own_times: bool, is_whole: bool) -> str:
    """What is wrong, if the positions of many vessels contradict their velocities.

    Those that sail on are the best witnesses. A small source, or one of brief tracks, may have only
    single legs, which a turn or a ferry's hop can spoil, so those prove nothing against many that
    are right. A source that is not `is_whole` may yet show more."""
    sailed = legs[legs["sailed"]]
    trials = [(sailed, 1 / 4)] * is_whole
    under_way = legs[abs(legs["said"]) > UNDER_WAY_M_S[0]]
    is_borne_out = len(under_way) >= _MANY_LEGS and _are_off(under_way, has_own_times).mean() < 0.2
    if len(sailed) < _MANY_LEGS and not is_borne_out:
        trials.append((under_way[under_way["straight"]], 1 / 2))
    for its, most in trials:
        is_off = _are_off(its, has_own_times)
        vessel = np.unique(its["vessel"], return_inverse=True)[1]
        is_wrong = 2 * np.bincount(vessel, is_off) > np.bincount(vessel)
        wrong = its[is_off & is_wrong[vessel]]
        witnesses = 1 if is_whole else _WITNESSES
        if len(wrong) >= _LEAST_LEGS and witnesses <= is_wrong.sum() > most * len(is_wrong):
            said, made = wrong[0]["said"], wrong[0]["made"]
            return (
                f"the positions of {is_wrong.sum()} of {len(is_wrong)} vessels contradict their "
                f"speeds, courses or times: from {np.datetime64(int(wrong[0]['t']), 's')}, one "
                f"says {_motion(said)}, and makes {_motion(made)}."
            )
    return ""


def _are_off(its: Legs, has_own_times: bool) -> Mask:
    """Rows that are dated as they come may have been held up, which changes no course."""
    is_far = abs(its["said"] - its["made"]) * its["took_s"] > LEG_M
    is_far &= (its["took_s"] <= _UNBENT_S) | (misses(its) > _MISS_IN_BENDS)
    is_turned = abs(np.angle(its["said"] * its["made"].conj(), deg=True)) > _WILD_DEG
    return np.asarray(strays.are_off(its) & is_far & (has_own_times | is_turned))


def _motion(velocity: complex) -> str:
    course_deg = np.degrees(np.arctan2(velocity.real, velocity.imag)).round() % 360
    return f"{abs(velocity) / KNOT_M_S:,.1f} knots on {course_deg:.0f} degrees"
