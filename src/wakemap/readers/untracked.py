"""Holds the courses of rows without tracks against where later rows lie."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from wakemap.readers.legs import LEG_M, LEG_S, UNDER_WAY_M_S
from wakemap.readers.reports import Reports
from wakemap.readers.tracks import Fix

_SAMPLES, _LEAST_SAMPLES = 200, 50
_SCAN_S, _MAX_LATER = 60.0, 5000
_RATIOS, _ALIKE = np.geomspace(1 / 300, 300, 571), 0.04


def mistake(reports: Reports, mends: Mapping[str, Callable[[Any], Any]]) -> str:
    """One of `mends`, if it leads far more rows to a later one than their own courses do."""
    leads = []
    for said, made in _sampled(reports):
        ways = np.array([said, *(mend(said) for mend in mends.values())])
        leads.append((abs(made / abs(said) - (ways / abs(ways))[:, None]) < 0.15).any(axis=1))
    if len(leads) < _LEAST_SAMPLES:
        return ""
    own, *mended = np.mean(leads, axis=0)
    return list(mends)[int(np.argmax(mended))] if max(mended) > max(0.15, 5 * own) else ""


def speed_ratio(reports: Reports) -> float:
    """How many times too high the speeds are, if that leads most rows to a later one and their own
    speeds hardly any. Otherwise 0."""
    leads, own = [], []
    for said, made in _sampled(reports):
        ratios = said / made[made != 0]
        ratios = ratios[abs(np.angle(ratios)) < 0.15]
        near = np.sort(abs(ratios)).searchsorted(np.outer([1 - _ALIKE, 1 + _ALIKE], _RATIOS))
        leads.append(near[0] < near[1])
        own.append((abs(ratios - 1) < 0.15).any())
    if len(leads) < _LEAST_SAMPLES:
        return 0
    shares = np.mean(leads, axis=0)
    best = _RATIOS[shares == shares.max()]
    return float(np.median(best)) if shares.max() > max(0.6, 5 * np.mean(own)) else 0


def _sampled(reports: Reports) -> Iterator[tuple[Any, Any]]:
    """Some rows' velocities, each with those that would lead to the later rows that are like it."""
    r = reports[np.argsort(reports.t, kind="stable")]
    r = r[np.hypot(r.vx, r.vy) > UNDER_WAY_M_S[0]]
    said = r.vx + 1j * r.vy
    for row in range(0, len(r), len(r) // _SAMPLES + 1):
        first = int(r.t.searchsorted(r.t[row] + max(LEG_S[0], 3 * LEG_M / abs(said[row]))))
        if first == len(r) or r.t[first] - r.t[row] > LEG_S[1]:
            continue
        later = np.arange(first, min(r.t.searchsorted(r.t[first] + _SCAN_S), first + _MAX_LATER))
        later = later[abs(said[later] - said[row]) < 0.15 * abs(said[row])]
        made = np.dot([1, 1j], Fix.of(r[later]).moved_m(Fix.of(r[[row]]))) / (r.t[later] - r.t[row])
        yield said[row], made
