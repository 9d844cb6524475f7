"""Finds the rows that a ledger of 0.5.0 or before holds under another time than they have now.

Such a ledger has only fingerprints, which include the time; and later lines, or a later release,
may date a row anew. A fingerprint can be undone: with the right row's vessel and position, what is
left is a time. A moored vessel has the same position every day, and a ferry now and then. So an
earlier run had these rows only if its vessels under way are found here far more often than not.
"""

from collections.abc import Iterable

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.errors import WakemapError
from wakemap.sensors._mixing import Keys
from wakemap.sensors.reports import Reports

_WORK = 100_000_000
"""Rows times tries: a few seconds."""
_LEAST_TRIES, _MOST_TRIES = 100, 20_000
_TO_DECIDE = 3
"""Fingerprints that are found under way, or that are not found."""


def as_held(reports: Reports, prints: Keys, runs: Iterable[Keys]) -> Keys:
    """The rows' fingerprints, but for those that a run holds under another. Each of `runs` is what
    that run sent and this file lacks, in no order of time. The likeliest come first."""
    prints, unmatched = prints.copy(), np.arange(len(prints))
    tries = iter(range(int(np.clip(_WORK / (len(prints) + 1), _LEAST_TRIES, _MOST_TRIES))))
    rows = reports
    for missing in runs:
        if not (len(rows) and _has_moved(rows, missing, tries)):
            continue
        while len(missing) and len(rows):
            if next(tries, None) is None:
                raise WakemapError(
                    "an earlier release sent some of these rows with other times. Put the lines "
                    "added since in a file of their own, or give --again to count all anew"
                )
            shifts_ms = rows.shifts_ms(int(missing[0]))
            if np.isnan(shifts_ms).all():
                missing = missing[1:]
                continue
            # Its neighbours have usually moved by as much.
            shifted = rows.fingerprints(shifts_ms[np.nanargmin(abs(shifts_ms))])
            same = np.isin(shifted, missing)
            prints[unmatched[same]] = shifted[same]
            missing, unmatched, rows = np.setdiff1d(missing, shifted), unmatched[~same], rows[~same]
    return prints


def _has_moved(rows: Reports, missing: Keys, tries: Iterable[int]) -> bool:
    under_way, found, absent = np.hypot(rows.vx, rows.vy) >= KNOT_M_S, 0, 0
    for fingerprint, _ in zip(missing.tolist(), tries, strict=False):
        fits = np.isfinite(rows.shifts_ms(fingerprint))
        found, absent = found + bool((fits & under_way).any()), absent + (not fits.any())
        if _TO_DECIDE in (found, absent):
            return found > absent
    return found > 0 == absent
