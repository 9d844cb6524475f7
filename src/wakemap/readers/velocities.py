"""Velocities for tracks that have only positions, as a camera's do."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain

import numpy as np

from wakemap.area import Floats
from wakemap.readers.reports import Reports, Skipped
from wakemap.readers.tracks import Fix

TOO_SHORT = "track too short to show a velocity"
_WINDOW_S = 10.0
_LEAST_S = 2.0
"""Between the two mean positions. Over less, the error of a fix outweighs the way made."""
_GAP_S = 600.0
_JUMP_M, _FASTEST_M_S = 50.0, 30.0


def derived(reports: Reports, around: Iterable[Reports], skipped: Skipped) -> Reports:
    """A row's velocity leads from its track's mean position just before it to that just after.
    Both means include the row and its neighbour, but nothing beyond a gap or a jump."""
    if not len(reports):
        return reports
    every = Reports.join([reports, *around])
    r = every[order := np.lexsort((every.t, np.asarray(every.track)))]
    step_m, step_s = np.dot([1, 1j], Fix.of(r[1:]).moved_m(Fix.of(r[:-1]))), np.diff(r.t)
    joined = (np.diff(np.asarray(r.track)) == 0) & (step_s <= _GAP_S)
    joined &= abs(step_m) <= _JUMP_M + _FASTEST_M_S * step_s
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
    skipped.sift(keep, took_s < _LEAST_S - 1e-3, TOO_SHORT)
    made = across(path_m)[own] / took_s.clip(min=1)
    return replace(reports, vx=made.real, vy=made.imag)[keep]


def of_parts(parts: Iterable[Reports], skipped: Skipped) -> Iterator[Reports]:
    """Of a file's reports, in time order."""
    before, held = Recent(), None
    for part in chain(parts, [None]):
        if held is not None:
            yield derived(held, before.swap(held) + ([part] if part else []), skipped)
        held = part


class Recent:
    """What the next rows' velocities need of the earlier ones."""

    def __init__(self) -> None:
        self._kept: list[Reports] = []

    def swap(self, reports: Reports) -> list[Reports]:
        """Returns what came before these, and keeps them in turn."""
        before = self._kept
        if len(reports):
            r = Reports.join([reports[::-1], *before])
            age_s, is_last = abs(reports.t[-1] - r.t), np.zeros(len(r), bool)
            is_last[np.unique(np.asarray(r.track), return_index=True)[1]] = True
            self._kept = [r[(age_s <= _WINDOW_S) | (is_last & (age_s <= _GAP_S))]]
        return before
