"""Refuses a file whose rows a ledger of 0.5.0 or before may hold as they were read then.

Such a ledger has only fingerprints, and later lines or a later release may date or place a row
anew. A row is passed over only on an exact match, so any of these signs refuses the file:

1. A run's rows are here at other times. A fingerprint can be undone: with the right row's vessel
   and position, what is left is a time. Moored vessels and ferries repeat their positions, so most
   of a log's rows must be found, or nearly all of a table's, moved together.
2. Unknown rows lie in the seconds of rows that a run has and this file lacks; and the file has that
   run's name, or they are radar targets, or it lacks just one row, perhaps half written.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.errors import WakemapError
from wakemap.readers._mixing import Keys
from wakemap.readers.files import Reading
from wakemap.readers.reports import NAMED_TRACKS, Mask, Reports

_WORK = 100_000_000
"""Rows times tries: a few seconds."""
_LEAST_TRIES, _MOST_TRIES = 100, 5000
_LOG_TRIES, _TABLE_SHIFTS, _NEARLY_ALL = 40, 3, 0.99
_TO_DECIDE = 3
"""Fingerprints that are found under way, or that are not found."""


class Run(NamedTuple):
    same_name: bool
    batches: list[tuple[Keys, float, float]]
    """Each one's fingerprints, and its first and last time."""

    @property
    def held(self) -> Keys:
        return np.concatenate([prints for prints, _, _ in self.batches])


def check(reading: Reading, runs: Sequence[Run], keyed: Mask) -> None:
    """The likeliest of `runs` come first. `keyed` rows are known by their text."""
    prints, held = reading.fingerprints, [run.held for run in runs]
    if not runs or not (unknown := ~keyed & ~np.isin(prints, np.concatenate(held))).any():
        return
    rows = reading.reports[unknown]
    tries = iter(range(int(np.clip(_WORK / len(rows), _LEAST_TRIES, _MOST_TRIES))))
    for run, its in zip(runs, held, strict=True):
        if len(lost := np.setdiff1d(its, prints)) and (
            _are_in_its_place(reading, run, lost, unknown, keyed)
            or (_has_moved(rows, lost, tries) and _are_found(rows, lost, reading.is_log))
        ):
            raise WakemapError(
                "an earlier release may have sent some of these rows, and read them otherwise. "
                "Put the lines added since in a file of their own, or give --as-new if they are "
                "other rows"
            )


def _are_in_its_place(reading: Reading, run: Run, lost: Keys, unknown: Mask, keyed: Mask) -> bool:
    t, track = reading.reports.t, reading.reports.track
    during, ends_are_here = np.zeros(len(t), bool), True
    for prints, first_t, last_t in run.batches:
        if (lost[np.searchsorted(lost, prints) % len(lost)] == prints).any():
            start, end = np.searchsorted(t, first_t), np.searchsorted(t, last_t, "right")
            during[start:end] = True
            ends_are_here &= bool(start < end) and (t[start], t[end - 1]) == (first_t, last_t)
    if (keyed & during).any() or not (gaps := during & unknown).any():
        return False
    in_part = len(lost) < len(run.held)
    targets = reading.is_log and track is not None and track[gaps].max() >= NAMED_TRACKS
    return run.same_name or (in_part and len(lost) == 1) or (targets and (in_part or ends_are_here))


def _has_moved(rows: Reports, lost: Keys, tries: Iterator[int]) -> bool:
    """`lost` is sorted by hash, and so in no order of time."""
    under_way, found, absent = np.hypot(rows.vx, rows.vy) >= KNOT_M_S, 0, 0
    for fingerprint, _ in zip(lost.tolist(), tries, strict=False):
        fits = np.isfinite(rows.shifts_ms(fingerprint))
        found, absent = found + bool((fits & under_way).any()), absent + (not fits.any())
        if _TO_DECIDE in (found, absent):
            return found > absent
    return found > 0 == absent


def _are_found(rows: Reports, lost: Keys, is_log: bool) -> bool:
    tried = lost[: _LOG_TRIES if is_log else 4 * _TABLE_SHIFTS].tolist()
    shifts_ms = [its[np.isfinite(its)] for its in map(rows.shifts_ms, tried)]
    if is_log:
        return 2 * sum(len(its) > 0 for its in shifts_ms) > len(shifts_ms)
    values, counts = np.unique(np.concatenate(shifts_ms), return_counts=True)
    moved = [rows.fingerprints(by_ms) for by_ms in values[np.argsort(-counts)[:_TABLE_SHIFTS]]]
    return bool(np.isin(lost, np.concatenate([lost[:0], *moved])).mean() >= _NEARLY_ALL)
