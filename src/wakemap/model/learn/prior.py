"""The base measure of a craft's mixture, and how its scales are learned from the traffic."""

import numpy as np

from wakemap.area import Floats
from wakemap.model import _mixture

# Spread along and across the flow (shares of the speed), change of velocity along and across
# (shares of the speed per metre), and a piece's size in metres: the order of `Prior` in _piece.pxd.
TYPICAL = np.array([0.08, 0.04, 1 / 5000, 1 / 6000, 1000.0, 250.0])
LOG_CONCENTRATION = 3.0
WASSERSTEIN_WEIGHT = 0.1
_DOUBT = np.array([0.5, 0.5, 0.8, 0.6, 0.7, 0.5])
"""The standard deviation of each scale's logarithm about TYPICAL."""
_LEAST = np.array([0.02, 0.015, 1 / 30_000, 1 / 30_000, 100.0, 40.0])
_MOST = np.array([0.2, 0.08, 1 / 1000, 1 / 2000, 6000.0, 2000.0])
_STEP = 1.25
_ROOM = 2.0
_SMALLEST_SECTOR_M = 100.0


class Prior:
    def __init__(self) -> None:
        self.values = np.array([*TYPICAL, 1.0, LOG_CONCENTRATION, WASSERSTEIN_WEIGHT])
        self._turn = 0

    @property
    def area_m2(self) -> float:
        return float(self.values[6])

    def cover(self, atoms: Floats) -> None:
        """Takes the sector to be _ROOM times the rectangle with the atoms' covariance.

        With no room to spare, two lanes side by side would pass for one field that fills it.
        """
        _, x, y, _, _, xx, xy, yy = atoms[:, :8].mean(axis=0).tolist()
        floor = _SMALLEST_SECTOR_M**2
        det = (xx - x * x + floor) * (yy - y * y + floor) - (xy - x * y) ** 2
        self.values[6] = _ROOM * 12 * np.sqrt(max(det, floor * floor))

    def learn(self, tables: Floats) -> None:
        """Empirical Bayes: steps one scale, in turn, towards a higher posterior."""
        self._turn += 1
        which = self._turn % len(TYPICAL)
        options = self.values[which] * np.array([1, _STEP, 1 / _STEP])
        options = np.clip(options, _LEAST[which], _MOST[which])
        scores = -0.5 * (np.log(options / TYPICAL[which]) / _DOUBT[which]) ** 2
        for index, option in enumerate(options):
            self.values[which] = option
            scores[index] += _mixture.evidence(tables, self.values).sum()
        self.values[which] = options[scores.argmax()]

    def distances(self, seeds: Floats, atoms: Floats) -> Floats:
        """(seeds, atoms) rough squared distances in position and velocity, for proposing births."""
        delta = seeds[:, None, 1:5] - atoms[:, 1:5]
        delta *= delta
        pace2 = seeds[:, 3:4] ** 2 + seeds[:, 4:5] ** 2 + 1
        place = (delta[..., 0] + delta[..., 1]) * self.values[2] ** 2
        return place + (delta[..., 2] + delta[..., 3]) / pace2
