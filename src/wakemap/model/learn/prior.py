"""The Dirichlet-process prior, its Wasserstein weight, and the learning of its base measure.

A *table* is a piece's fifteen moments, and then its popularity n_k. Atoms are tables of one.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import process
from wakemap.model.learn.moments import SUMS
from wakemap.model.learn.process import Fits
from wakemap.model.settings import learn as settings

POPULARITY = SUMS
COLUMNS = SUMS + 1
VELOCITY_SQUARES = [10, 13, 14]
_STEP = 1.25  # Five of these cover a scale's DOUBT twice.
_SMALLEST_SECTOR_M = 100.0  # One vessel's first rows cover no area.


def log_partition(popularity: Floats) -> Floats:
    """A table's factor in the Dirichlet process's prior over partitions: alpha (n_k - 1)!

    So an atom joins table k with odds n_k, and opens a new one with odds alpha.
    """
    return settings.LOG_CONCENTRATION + process.gammaln(np.maximum(popularity, 1))


def log_weight(distance2: Floats) -> Floats:
    """The Wasserstein weight: w(W^2) = (1 + W^2)^-TAIL_POWER."""
    return -settings.TAIL_POWER * np.log1p(np.maximum(distance2, 0))


def blurred(tables: Floats, atoms: Floats) -> Floats:
    """The tables as if each velocity were spread along itself by the tide of so many atoms."""
    tables, tide2 = tables.copy(), settings.TIDE**2 / (1 + (settings.TIDE_ATOMS / atoms) ** 2)
    tables[:, VELOCITY_SQUARES] *= 1 + tide2[:, None]
    return tables


class Prior(msgspec.Struct):
    scales: Floats = msgspec.field(default_factory=lambda: np.array(settings.TYPICAL)[:, None])
    area_m2: float = 1.0
    turn: int = 0
    sharpness: float = 0.0
    """1 where tables are young and their vessels hold one course, and 0 where either is not so."""
    spread: float = 0.0
    """The usual deviation of courses within a table, in radians."""

    def fit(self, tables: Floats) -> Fits:
        scales, steadier = self.scales.copy(), 1 - settings.STEADIER * self.sharpness
        scales[1] *= steadier
        return process.fit(tables, scales, speed_bend=steadier)

    def score(self, tables: Floats, pieces: Fits | None = None) -> Floats:
        """(n,) each table's term in the log posterior of a seating: log alpha (n_k - 1)! L(k).

        Two lanes on one water can be seated in many ways, of which only the best is scored, and so
        they would lose to one table. A grown table is credited with the ways that are left out.
        """
        evidence = process.log_evidence(pieces or self.fit(tables), self.scales, self.area_m2)
        popularity = tables[:, POPULARITY]
        grown = (popularity - 1).clip(0) / (popularity + settings.GROWN_ATOMS)
        return log_partition(popularity) + evidence + settings.GROWN_GAIN * self.sharpness * grown

    def tail(self, hosts: Fits, guests: Fits, odds: Floats) -> Floats:
        """(n,) log [n_k w(W^2 + D^2) / n_b], where `odds` is n_k / n_b.

        W is the distance between host k's and guest b's processes at the guest's centre, and D is
        how far that lies off the host's patch. A host that covers more water counts for less.

        Above zero, the host's heavy tail alone would bring that much traffic there. The guest is
        then no flow of its own, whatever the evidence says: that takes tails to be Gaussian, and
        would in time cut any real lane into slices. But a tail ends, or an old lane would take in
        a new one vessel by vessel.
        """
        tidal = hosts.variance + np.outer([settings.TIDE**2, 0], hosts.pace2)
        host = process.predict(hosts._replace(variance=tidal), guests.place)
        guest = process.predict(guests, guests.place, 1 - 1 / guests.n)
        off2, host_area = process.footing(hosts, guests.place, self.scales)
        denser = np.maximum(host_area / process.footing(guests, guests.place, self.scales)[1], 1)
        weight = log_weight(process.wasserstein2(host, guest) + off2)
        gap2 = (host.u - guest.u) ** 2 + (host.v - guest.v) ** 2
        within = gap2 < settings.TAIL_END**2 * np.maximum(hosts.pace2, guests.pace2)
        return np.where(within, np.log(odds / denser) + weight, -np.inf)

    def cover(self, atoms: Floats) -> None:
        """Takes the sector to be twice the rectangle with the atoms' covariance.

        With no room to spare, two lanes side by side would pass for one field that fills it.
        """
        _, x, y, _, _, xx, xy, yy = atoms[:, :8].mean(axis=0).tolist()
        floor = _SMALLEST_SECTOR_M**2
        det = (xx - x * x + floor) * (yy - y * y + floor) - (xy - x * y) ** 2
        self.area_m2 = 2 * 12 * max(det, floor * floor) ** 0.5

    def learn(self, tables: Floats) -> None:
        """Empirical Bayes: steps one scale, in turn, towards a higher posterior. Then sets
        `spread` and `sharpness`."""
        self.turn += 1
        which, size = self.turn % len(self.scales), len(tables)
        options = self.scales[which] * [1, _STEP, 1 / _STEP]
        options = np.clip(options, settings.LEAST[which], settings.MOST[which])
        scales = self.scales.repeat(3 * size, axis=1)
        scales[which] = options.repeat(size)
        pieces = process.fit(np.concatenate([tables] * 3), scales)
        scores = process.log_evidence(pieces, scales, self.area_m2).reshape(3, size).sum(axis=1)
        scores -= (np.log(options / settings.TYPICAL[which]) / settings.DOUBT[which]) ** 2 / 2
        self.scales[which] = options[scores.argmax()]
        fits, share = self.fit(tables), tables[:, 0] / max(tables[:, 0].sum(), 1)
        self.spread = float((share * np.sqrt(fits.variance[1] / fits.pace2)).sum())
        tidy = np.interp(self.spread, settings.TIDY_SPREADS, (1, 0))
        self.sharpness = float(tidy * np.interp((share * fits.n).sum(), settings.FEW_ATOMS, (1, 0)))
