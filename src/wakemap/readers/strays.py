"""Single vessels whose velocities their positions steadily contradict, in a source that is right.

A transponder may have a stuck course, and a tracker may mistake one target.
"""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import numpy as np

from wakemap.readers import velocities
from wakemap.readers.legs import LEG_S, Legs, blurs, misses
from wakemap.readers.reports import Mask, Reports, Skipped

_LEAST_S = 10.0
_MISS, _MISS_IN_MINUTES, _MISS_IN_BLURS = 0.35, 0.7, 3.0

Strays = list[tuple[int, float, float]]
"""Each one's track, and the times between which it is wrong."""


def among(legs: Legs, least: int) -> Strays:
    """Legs overlap, so one bad fix spoils only a few. A fault lasts from the right leg before it to
    that after it."""
    its = legs[legs["sailed"] & (legs["straight"] | (legs["said"] == 0))]
    its = its[np.lexsort((its["t"], its["vessel"]))]
    t, vessel, found = its["t"], its["vessel"], Strays()
    is_off = are_off(its)
    goes_on = np.r_[False, (np.diff(vessel) == 0) & (np.diff(t) <= LEG_S[1]), False]
    edges = np.flatnonzero(~(goes_on & np.r_[False, is_off[1:] == is_off[:-1], False]))
    for run in np.flatnonzero(np.diff(edges) >= least):
        first, end = edges[run : run + 2]
        if is_off[first] and t[end - 1] - t[first] >= _LEAST_S:
            from_t = t[first - 1] if goes_on[first] else t[first] - LEG_S[1]
            until_t = t[end] if goes_on[end] else t[end - 1] + 2 * LEG_S[1]
            found.append((int(vessel[first]), float(from_t), float(until_t)))
    return found


def are_off(legs: Legs) -> Mask:
    """By more than noise explains, or times that are cut to the minute."""
    most = _MISS if (legs["t"] % 60).any() else _MISS_IN_MINUTES
    return np.asarray((misses(legs) > most) & (blurs(legs) > _MISS_IN_BLURS))


def has_suspect(legs: Legs) -> bool:
    """Whether all of some vessel's legs are off, though they may be too few to tell."""
    return bool(len(np.setdiff1d(legs["vessel"], legs["vessel"][misses(legs) <= _MISS])))


def mended(parts: Iterable[Reports], strays: Strays, skipped: Skipped) -> Iterator[Reports]:
    """A file's reports, in which those of strays have the velocities that their positions show."""
    for part in parts:
        is_wrong = np.zeros(len(part), bool)
        for vessel, from_t, until_t in strays:
            then = slice(part.t.searchsorted(from_t, "right"), part.t.searchsorted(until_t))
            is_wrong[then] |= np.asarray(part.track)[then] == vessel
        if is_wrong.any():
            numbered = replace(part, place=np.arange(len(part)))
            shown, _ = velocities.derived(numbered[is_wrong], [], Skipped())
            part.vx[shown.place], part.vy[shown.place] = shown.vx, shown.vy
            note(strays[0][0], skipped)
        yield part


def note(vessel: int, skipped: Skipped) -> None:
    skipped.notes.setdefault(
        "strays",
        f"The positions of some vessels, such as {vessel}, contradict their velocities, which are "
        "worked out from those instead.",
    )
