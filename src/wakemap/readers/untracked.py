"""Holds the courses of rows without tracks against where later rows lie."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from wakemap.readers.legs import LEG_M, LEG_S, UNDER_WAY_M_S
from wakemap.readers.reports import Reports
from wakemap.readers.tracks import Fix

_SAMPLES, _LEAST_SAMPLES = 200, 50
_SCAN_S, _MAX_LATER = 60.0, 5000


def mistake(reports: Reports, mends: Mapping[str, Callable[[Any], Any]]) -> str:
    """One of `mends`, if it leads far more rows to a later one than their own courses do."""
    r = reports[np.argsort(reports.t, kind="stable")]
    r = r[np.hypot(r.vx, r.vy) > UNDER_WAY_M_S[0]]
    said, leads = r.vx + 1j * r.vy, []
    for row in range(0, len(r), len(r) // _SAMPLES + 1):
        first = int(r.t.searchsorted(r.t[row] + max(LEG_S[0], 3 * LEG_M / abs(said[row]))))
        if first == len(r) or r.t[first] - r.t[row] > LEG_S[1]:
            continue
        later = np.arange(first, min(r.t.searchsorted(r.t[first] + _SCAN_S), first + _MAX_LATER))
        later = later[abs(said[later] - said[row]) < 0.15 * abs(said[row])]
        made = np.dot([1, 1j], Fix.of(r[later]).moved_m(Fix.of(r[[row]]))) / (r.t[later] - r.t[row])
        ways = np.array([said[row], *(mend(said[row]) for mend in mends.values())])
        leads.append((abs(made / abs(said[row]) - (ways / abs(ways))[:, None]) < 0.15).any(axis=1))
    if len(leads) < _LEAST_SAMPLES:
        return ""
    own, *mended = np.mean(leads, axis=0)
    return list(mends)[int(np.argmax(mended))] if max(mended) > max(0.15, 5 * own) else ""
