"""Finds the rows that a ledger of 0.5.0 or before holds otherwise than they are read now.

Such a ledger has only fingerprints, which include the time; and later lines, or a later release,
may date a row anew. A fingerprint can be undone: with the right row's vessel and position, what is
left is a time. A moored vessel has the same position every day, and a ferry now and then. So an
earlier run had these rows only if nearly all of its own are found here, each once. A table's coarse
positions recur more often, so its rows must also have moved together.

A row that had another position or vessel cannot be found so. If a run's other rows are here, and
its lost ones fill the gaps among them, they are taken for those. Any other doubt refuses the file.
"""

from collections.abc import Iterable, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.errors import WakemapError
from wakemap.sensors._mixing import Keys
from wakemap.sensors.files import Reading
from wakemap.sensors.reports import Mask, Reports
from wakemap.sensors.sectors import Rows

_WORK = 100_000_000
"""Rows times tries: a few seconds."""
_LEAST_TRIES, _MOST_TRIES = 100, 20_000
_TABLE_SHIFTS = 3
_NEARLY_ALL = 0.99
_TO_DECIDE = 3
"""Fingerprints that are found under way, or that are not found."""


_RADAR_TRACKS = 1 << 48
_IN_DOUBT = (
    "an earlier release may have sent some of these rows, and read them otherwise. Put the lines "
    "added since in a file of their own, or give --again to count all that this one has"
)


class Run(NamedTuple):
    same_name: bool
    batches: list[tuple[Keys, float, float]]
    """Each one's fingerprints, and its first and last time."""

    @property
    def held(self) -> Keys:
        return np.concatenate([prints for prints, _, _ in self.batches])


def old_names(reading: Reading, runs: Sequence[Run], keyed: Mask) -> tuple[Rows, Keys]:
    """Rows, and the fingerprints that these runs had for them. `keyed` rows are known already."""
    names, held = reading.fingerprints.copy(), [run.held for run in runs]
    every = np.concatenate([names[:0], *held])
    if len(rest := np.flatnonzero(~keyed & ~np.isin(names, every))) and runs:
        missing = (np.setdiff1d(its, reading.fingerprints) for its in held)
        names[rest] = as_held(reading.reports[rest], names[rest], missing, not reading.is_log)
        known = keyed | np.isin(names, every)
        for run in runs:
            _fill_gaps(reading, run, names, known, keyed)
    rows = np.flatnonzero(names != reading.fingerprints)
    return rows, names[rows]


def _fill_gaps(reading: Reading, run: Run, names: Keys, known: Mask, keyed: Mask) -> None:
    """Changes `names` and `known`."""
    t, places = reading.reports.t, reading.places
    if not any(first_t <= t[-1] and t[0] <= last_t for _, first_t, last_t in run.batches):
        return
    lost, during, ends_are_here = np.setdiff1d(run.held, names), np.zeros(len(t), bool), True
    for prints, first_t, last_t in run.batches if len(lost) else ():
        if (lost[np.searchsorted(lost, prints) % len(lost)] == prints).any():
            start, end = np.searchsorted(t, first_t), np.searchsorted(t, last_t, "right")
            during[start:end] = True
            ends_are_here &= bool(start < end) and (t[start], t[end - 1]) == (first_t, last_t)
    if (keyed & during).any() or not len(gaps := np.flatnonzero(during & ~known)):
        return
    if len(lost) < len(run.held):
        gaps = gaps[np.argsort(places[gaps])][: len(lost)]
        names[gaps], known[gaps] = lost[: len(gaps)], True
        if (during & ~known & (places < places[during & known].max())).any():
            raise WakemapError(_IN_DOUBT)
    elif run.same_name or (ends_are_here and _has_targets(reading, gaps)):
        raise WakemapError(_IN_DOUBT)


def _has_targets(reading: Reading, rows: Rows) -> bool:
    track = reading.reports.track
    return reading.is_log and track is not None and track[rows].max() >= _RADAR_TRACKS


def as_held(reports: Reports, prints: Keys, runs: Iterable[Keys], is_table: bool = False) -> Keys:
    """The rows' fingerprints, but for those that a run holds under another. Each of `runs` is what
    that run sent and this file lacks, in no order of time. The likeliest come first."""
    prints, unmatched = prints.copy(), np.arange(len(prints))
    tries = iter(range(int(np.clip(_WORK / (len(prints) + 1), _LEAST_TRIES, _MOST_TRIES))))
    for missing in runs:
        if (
            len(missing)
            and len(unmatched)
            and _has_moved(rows := reports[unmatched], missing, tries)
        ):
            names, absent = _match(
                rows, missing, islice(tries, _TABLE_SHIFTS if is_table else None)
            )
            found = names > 0
            if found.sum() >= _NEARLY_ALL * len(missing):
                prints[unmatched[found]], unmatched = names[found], unmatched[~found]
            elif found.sum() > absent and not is_table:
                raise WakemapError(_IN_DOUBT)
    return prints


def _match(rows: Reports, missing: Keys, tries: Iterable[int]) -> tuple[Keys, int]:
    """For each row, its fingerprint among these or 0; and how many proved to be of no row."""
    names, left, absent = np.zeros(len(rows), np.uint64), np.arange(len(rows)), 0
    for _ in tries:
        if np.isnan(shifts_ms := rows.shifts_ms(int(missing[0]))).all():
            missing, absent = missing[1:], absent + 1
        else:  # Its neighbours have usually moved by as much.
            shifted = rows.fingerprints(shifts_ms[np.nanargmin(abs(shifts_ms))])
            same = np.isin(shifted, missing)
            names[left[same]] = shifted[same]
            missing, left, rows = np.setdiff1d(missing, shifted), left[~same], rows[~same]
        if not (len(missing) and len(rows)):
            break
    return names, absent


def _has_moved(rows: Reports, missing: Keys, tries: Iterable[int]) -> bool:
    under_way, found, absent = np.hypot(rows.vx, rows.vy) >= KNOT_M_S, 0, 0
    for fingerprint, _ in zip(missing.tolist(), tries, strict=False):
        fits = np.isfinite(rows.shifts_ms(fingerprint))
        found, absent = found + bool((fits & under_way).any()), absent + (not fits.any())
        if _TO_DECIDE in (found, absent):
            return found > absent
    return found > 0 == absent
