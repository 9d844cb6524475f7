"""Velocities for tracks that have only positions, as a camera's do.

Rows are not fixes: several vessels may share an id, and a logger repeats a fix until the next, as
rounding does. So the vessels are parted first, and each step is spread over the time that it took.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain

import numpy as np

from wakemap.area import Floats
from wakemap.readers._times import SET_AFTER_T
from wakemap.readers.legs import by_vessel, rounding_m
from wakemap.readers.reports import Ids, Mask, Reports, Skipped, SourceError
from wakemap.readers.tracks import Fix

TOO_SHORT = "track too short to show a velocity"
TOO_SPARSE = "fixes over ten minutes apart show no velocity"
SHARED = "track that leaps to and fro, as if several vessels share its id"
_WINDOW_S = 10.0
_LEAST_S = 2.0
"""Between the two mean positions. Over less, the error of a fix outweighs the way made."""
_GAP_S, _FIRST_HOLD_S, _CREEPS_M_S = 600.0, 300.0, 0.05
_JUMP_M, _FASTEST_M_S = 50.0, 30.0
_LEAP_M, _LEAP_M_S = 150.0, 7.0
_MAX_BRANCHES, _KEPT_STEPS = 8, 5


def derived(
    reports: Reports, around: Iterable[Reports], skipped: Skipped, is_live: bool = False
) -> tuple[Reports, Reports]:
    """A row's velocity leads from its track's mean position just before it to that just after.
    Both means include the row and its neighbour, but nothing beyond a gap or a jump.

    The rows come twice: at their places as written, and carried on from a held fix. A live
    track that has not yet moved may be in its first hold, so it has no velocity for a while."""
    if not len(reports):
        return reports, reports
    every = Reports.join([reports, *around])
    order = np.lexsort((every.t, np.asarray(every.track)))
    vessel = _vessels(every[order])
    r = every[order := order[parted := np.argsort(vessel, kind="stable")]]
    (step_m, step_s), goes_on = _steps(r), np.diff(vessel[parted]) == 0
    joined = goes_on & (step_s <= _GAP_S)
    shared = _leap_to_and_fro(step_m, step_s, joined)
    east, north = (_spread(axis, step_s, joined) for axis in (step_m.real, step_m.imag))
    step_m, ahead_m = east + 1j * north
    # One time line and one path for all tracks, with more than a window between any two.
    t = np.r_[0, np.cumsum(np.where(joined, step_s, 2 * _WINDOW_S))]
    path_m, at = np.r_[0, np.cumsum(step_m * joined)], np.arange(len(r))
    first = np.minimum(np.searchsorted(t, t - _WINDOW_S), at - np.r_[False, joined])
    last = np.maximum(np.searchsorted(t, t + _WINDOW_S, "right") - 1, at + np.r_[joined, False])

    def across(values: Floats) -> Floats:
        sums = np.r_[0, np.cumsum(values)]
        after = (sums[last + 1] - sums[at]) / (last + 1 - at)
        return after - (sums[at + 1] - sums[first]) / (at + 1 - first)

    own = np.argsort(order)[: len(reports)]
    took_s, keep = across(t)[own], np.ones(len(reports), bool)
    made = across(path_m)[own] / took_s.clip(min=1)
    is_short, gap = took_s < _LEAST_S - 1e-3, goes_on & ~joined
    skipped.sift(keep, shared[own], SHARED)
    skipped.sift(keep, is_short & (np.r_[gap, False] | np.r_[False, gap])[own], TOO_SPARSE)
    if is_live:
        began = np.maximum.accumulate(at * ~np.r_[False, joined])
        moves = np.r_[0, np.cumsum(joined & (_steps(r)[0] != 0))]
        is_first = (moves == moves[began]) & (r.t - r.t[began] < _FIRST_HOLD_S)
        is_short |= is_first[own] & (abs(made) < _CREEPS_M_S)
    skipped.sift(keep, is_short, TOO_SHORT)
    written, ahead_m = replace(reports, vx=made.real, vy=made.imag), np.r_[0, ahead_m][own]
    fix = Fix.of(written)
    east, north = fix.east + ahead_m.real / fix.east_m, fix.north + ahead_m.imag / fix.north_m
    return written[keep], replace(written, east=east, north=north)[keep]


def _steps(r: Reports) -> tuple[Floats, Floats]:
    """From each row to the next: metres, as complex numbers, and seconds."""
    return np.dot([1, 1j], Fix.of(r[1:]).moved_m(Fix.of(r[:-1]))), np.diff(r.t)


def _vessels(r: Reports) -> Ids:
    """Of rows by track and time. Where a track jumps, each of its rows goes to the nearest of its
    vessels that could have come there since it last moved, or else to a new one."""
    (step_m, step_s), goes_on = _steps(r), np.diff(np.asarray(r.track)) == 0
    track, path_m = np.r_[0, np.cumsum(~goes_on)], np.r_[0, np.cumsum(step_m * goes_on)]
    vessel, jump_m = np.asarray(np.searchsorted(track, track)), _JUMP_M + rounding_m(r, goes_on)
    for one in np.unique(track[1:][goes_on & (abs(step_m) > jump_m + _FASTEST_M_S * step_s)]):
        rows = range(*np.searchsorted(track, [one, one + 1]))
        last: dict[int, tuple[complex, float]] = {}
        for row, place, t in zip(rows, path_m[rows].tolist(), r.t[rows].tolist(), strict=True):
            near = [
                (apart_m, its)
                for its, (was, since_t) in last.items()
                if (apart_m := abs(place - was)) <= jump_m + _FASTEST_M_S * (t - since_t)
            ]
            apart_m, its = min(near, default=(math.inf, row))
            since_t = last.pop(its, (place, t))[1]
            vessel[row], last[its] = its, (place, t if apart_m > 0.01 else since_t)
            if len(last) > _MAX_BRANCHES:
                del last[next(iter(last))]
    return vessel


def _leap_to_and_fro(step_m: Floats, step_s: Floats, joined: Mask) -> Mask:
    """The rows of vessels that could not be parted, since their fixes are too sparse."""
    far_m = abs(step_m) * joined
    both_m = far_m[1:] + far_m[:-1]
    leaps = (np.minimum(far_m[1:], far_m[:-1]) > _LEAP_M) & (
        both_m
        > np.maximum(2 * abs(step_m[1:] + step_m[:-1]), _LEAP_M_S * (step_s[1:] + step_s[:-1]))
    )
    t = np.r_[0, np.cumsum(np.where(joined, step_s, 2 * _GAP_S))]

    def around(times: Floats) -> Ids:
        return times.searchsorted(t + _GAP_S, "right") - times.searchsorted(t - _GAP_S)

    return around(t[1:-1][leaps]) >= np.maximum(3, around(t) / 5)


def _spread(step_m: Floats, step_s: Floats, joined: Mask) -> Floats:
    """Along one axis. A *hold* lasts from one change of place to the next. One that is about as
    long as those around it was sailed evenly, and any longer one is a stop.

    Returns the even steps, and how far each leads beyond the place that is written."""
    stays = joined & (step_m == 0)
    if not stays.any():
        return np.array([step_m, 0 * step_m])
    begins = np.r_[True, ~stays[:-1]] | ~joined
    hold, is_gap = np.cumsum(begins) - 1, ~joined[begins]
    took_s, made_m, repeats = (
        np.bincount(hold, its * joined).astype(float) for its in (step_s, step_m, stays)
    )
    piece = np.cumsum(is_gap) + 1

    def beside(values: Floats, by: int) -> Floats:
        at = np.arange(len(piece)) + by
        inside = at.clip(0, len(piece) - 1)
        return np.where((at == inside) & (piece[inside] == piece), values[inside], 0)

    usual_s = np.max([beside(took_s * (made_m != 0), by) for by in (-2, -1, 1, 2)], axis=0)
    usual_s = np.where(usual_s > 0, usual_s, _GAP_S)
    is_held = (repeats > 0) & (took_s > 0) & (took_s <= np.minimum(2.5 * usual_s, _GAP_S))
    # A track begins and ends within a hold.
    is_first, is_last = np.r_[True, is_gap[:-1]], (made_m == 0) & ~is_gap
    whole_s = np.maximum(took_s, is_first * beside(took_s * (is_held & ~is_last), 1))
    rate = made_m / whole_s.clip(min=1e-9)
    may_last_s = np.maximum(beside(took_s * is_held, -1), beside(took_s * is_held, -2))
    is_held = np.where(is_last, took_s < 1.25 * may_last_s, is_held)
    rate = np.where(is_last, beside(rate, -1), rate)
    even_m = np.where(is_held[hold], rate[hold] * step_s, step_m)
    held_s = (ends_s := np.cumsum(step_s * joined)) - (ends_s - step_s * joined)[begins][hold]
    return np.array([even_m, (rate * is_held)[hold] * held_s * stays])


def of_parts(parts: Iterable[Reports], skipped: Skipped) -> Iterator[tuple[Reports, Reports]]:
    """Of a file's reports, in time order."""
    before, held, count = Recent(), None, 0
    for part in chain(parts, [None]):
        if held is not None:
            yield (both := derived(held, before.swap(held) + ([part] if part else []), skipped))
            count += len(both[0])
        held = part
    if 10 * skipped.counts[SHARED] > count:
        raise SourceError(
            "the tracks leap to and fro, as if several vessels share an id. Give each vessel its "
            "own, or feed each sensor's rows as a file of their own"
        )
    if skipped.counts[TOO_SPARSE] > count:
        raise SourceError(f"{TOO_SPARSE}, so this table needs speeds and courses of its own")


def check_seconds(parts: Iterable[Reports]) -> None:
    """Times without a date may be in a smaller unit. Vessels then go far, and none is under way."""
    has_sailed = False
    for part in parts:
        if part.t[-1] > SET_AFTER_T or np.hypot(part.vx, part.vy).max() > _CREEPS_M_S:
            return
        r = by_vessel(part)
        goes_on = np.diff(np.asarray(r.track)) == 0
        first = np.flatnonzero(np.r_[True, ~goes_on])
        has_sailed |= abs(np.add.reduceat(np.r_[_steps(r)[0] * goes_on, 0], first)).max() > _JUMP_M
    if has_sailed:
        raise SourceError(
            "read as seconds, the times make every vessel creep: give --time-format unix-ms, or "
            "unix if they are seconds"
        )


class Recent:
    """What the next rows' velocities need of the earlier ones."""

    def __init__(self) -> None:
        self._kept: list[Reports] = []

    def swap(self, reports: Reports) -> list[Reports]:
        """Returns what came before these, and keeps them in turn."""
        before = self._kept
        if len(reports):
            r = by_vessel(Reports.join([*before, reports]))
            age_s, track = abs(reports.t[-1] - r.t), np.asarray(r.track)
            last = np.searchsorted(track, track, "right") - 1
            is_needed = last == np.arange(len(r))
            for axis in r.east, r.north:
                is_new = np.r_[True, (np.diff(axis) != 0) | (np.diff(track) != 0)]
                is_new &= (count := np.cumsum(is_new))[last] - count < _KEPT_STEPS
                is_needed |= is_new | np.roll(is_new, -1)
            self._kept = [r[(age_s <= _WINDOW_S) | (is_needed & (age_s <= 4 * _GAP_S))]]
        return before
