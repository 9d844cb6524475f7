"""Scores gates and zones against a count of the very rows that the fleet was given.

They lie on the traffic: gates of 0.5 to 3 km, roughly across it, and squares of 0.6 to 3.4 km.
"""

from collections.abc import Iterator

import msgspec
import numpy as np
import shapely

from wakemap.area import KNOT_M_S, Floats
from wakemap.client import Operator
from wakemap.tracks import WITHIN_S, Tracks, speeds

LEAST_CROSSINGS, LEAST_VESSEL_HOURS = 100, 2
_PLACES, _LONGEST_ROW_S = 200, 300


class CountScore(msgspec.Struct):
    """Of each direction of the gates with LEAST_CROSSINGS, or of the zones with LEAST_VESSEL_HOURS.
    Errors and margins are shares, and their medians."""

    answers: int
    error: float = np.nan
    bias: float = np.nan
    margin: float = np.nan
    """Half of its width."""
    held: float = np.nan
    """The share of margins that hold the truth."""

    @classmethod
    def of(cls, rows: list[tuple[float, ...]]) -> "CountScore":
        if not rows:
            return cls(0)
        truth, found, low, high = np.transpose(rows)
        error = found / truth - 1
        medians = np.median([abs(error), error, (high - low) / 2 / found.clip(1e-9)], axis=1)
        return cls(len(rows), *np.r_[medians, ((low <= truth) & (truth <= high)).mean()].tolist())


def gates(operator: Operator, tracks: Tracks) -> CountScore:
    place, sailed = tracks.table[:, 1:3] @ (1, 1j), np.flatnonzero(_gaps_s(tracks) <= WITHIN_S)
    hours, rows = np.ptp(tracks.table[:, 0]) / 3600, list[tuple[float, ...]]()
    for middle, half in _places(tracks, 250):
        start, end = (place[[sailed - 1, sailed]] - middle) / half  # The gate is from -1 to 1.
        over = (start.imag > 0) != (end.imag > 0)
        start, end = start[over], end[over]
        through = abs(start + (end - start) * start.imag / (start.imag - end.imag)) < 1
        if through.sum() >= LEAST_CROSSINGS:
            line = np.array([middle - half, middle + half])
            gate = operator.gate("all", x=line.real, y=line.imag)
            left, right = np.bincount(start[through].imag > 0, minlength=2) / hours
            rows.append((right, gate.rightward, *gate.margins.rightward))
            rows.append((left, gate.leftward, *gate.margins.leftward))
    return CountScore.of([row for row in rows if row[0]])  # No error is a share of nothing.


def zones(operator: Operator, tracks: Tracks) -> CountScore:
    gaps_s, rows = _gaps_s(tracks), list[tuple[float, ...]]()
    seconds = np.where((gaps_s <= _LONGEST_ROW_S) & (speeds(tracks.table) >= KNOT_M_S), gaps_s, 0)
    for middle, half in _places(tracks, 400):
        corners = middle + half * 1j ** np.arange(4)
        square = shapely.Polygon(np.c_[corners.real, corners.imag])
        inside_s = seconds @ shapely.contains_xy(square, tracks.table[:, 1:3])
        if inside_s >= 3600 * LEAST_VESSEL_HOURS:
            zone = operator.zone("all", x=corners.real, y=corners.imag)
            rows.append((inside_s / np.ptp(tracks.table[:, 0]), zone.vessels, *zone.margin))
    return CountScore.of(rows)


def _gaps_s(tracks: Tracks) -> Floats:
    """Since each row's vessel last reported."""
    goes_on = np.diff(tracks.vessel, prepend=-1) == 0
    return np.where(goes_on, np.diff(tracks.table[:, 0], prepend=0), np.inf)


def _places(tracks: Tracks, least_m: float) -> Iterator[tuple[complex, complex]]:
    """Each is a middle, near some row, and the way from there to one end, as x + iy."""
    rng = np.random.default_rng(0)
    for _, x, y, vx, vy in rng.permutation(tracks.table[speeds(tracks.table) > 2])[:_PLACES]:
        across = np.arctan2(vy, vx) + np.pi / 2 + rng.normal(0, 0.3)
        half = least_m * 6 ** rng.random() * np.exp(1j * across)
        yield x + 1j * y + half * rng.uniform(-0.5, 0.5), half
