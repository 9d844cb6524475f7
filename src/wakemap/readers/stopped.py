"""Rows that a file's clock dated while it stood still."""

from collections.abc import Iterable, Iterator

import numpy as np

from wakemap.readers.reports import Reports, Skipped
from wakemap.readers.tracks import Fix

STOPPED = "dated by a clock that has stopped"
_LEAST_STEPS, _LEAST_S, _LEAST_M = 5, 30.0, 100.0
_FAST_M_S, _RECALLED = 15.0, 1000


def without(parts: Iterable[Reports], skipped: Skipped) -> Iterator[Reports]:
    """At one time a vessel sails on, step by step, for longer than two ticks of the clock and half
    a minute. Only the first row of each vessel is then of that time."""
    times = np.zeros(0)
    for part in parts:
        times = np.union1d(times[-_RECALLED:], part.t)
        if part.track is None or len(times) < 2 or len(part) <= _LEAST_STEPS:
            yield part
            continue
        r = part[order := np.argsort(part.track, kind="stable")]
        stays = (np.diff(np.asarray(r.track)) == 0) & (np.diff(r.t) == 0)
        first, fix = np.flatnonzero(np.r_[True, ~stays]), Fix.of(r[:-1])
        step_m = np.dot([1, 1j], Fix.of(r[1:]).moved_m(fix)) * stays
        # Vessels that share an id leap about. Without velocities, a step goes on as the last did.
        way = np.where(np.isnan(fix.vx), np.roll(step_m, 1), fix.vx + 1j * fix.vy)
        is_ahead = ((step_m * way.conj()).real > 0.9 * abs(step_m * way)) & ~(fix.speed < 0.5)
        took_s = is_ahead * abs(step_m) / np.nan_to_num(fix.speed, nan=_FAST_M_S).clip(min=0.5)
        ahead, moves, sailed_s, sailed_m = (
            np.add.reduceat(np.r_[its, 0.0], first)
            for its in (is_ahead, step_m != 0, took_s, is_ahead * abs(step_m))
        )
        has_stopped = (ahead >= np.maximum(_LEAST_STEPS, 0.7 * moves)) & (sailed_m > _LEAST_M)
        has_stopped &= sailed_s > 2 * np.median(np.diff(times)) + _LEAST_S
        stopped_t = np.unique(r.t[first[has_stopped]])
        late, keep = np.zeros(len(r), bool), np.ones(len(r), bool)
        if 4 * len(stopped_t) <= len(times):  # Or it is a convoy under one id.
            late[order[1:]] = stays & np.isin(r.t[1:], stopped_t)
        skipped.sift(keep, late, STOPPED)
        yield part[keep]
