"""Takes the tide out of vessels' speeds before they are seated.

In a tide, a slow flow at flood is as fast as another on its water at ebb. One vessel cannot show
which it belongs to, but those on one course at one time can: they are all faster, or all slower,
by one *shift* of log speed. So each atom is seated at its speed without the shift of its own time,
and tables stay as narrow as in still water. Bodies hold the speeds that were measured.

The shift is the one at which the latest atoms best fit the tables, wherever each then sits.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import process, tide
from wakemap.model.learn.moments import Ints, totals
from wakemap.model.learn.prior import POPULARITY
from wakemap.model.learn.seating import Seating
from wakemap.model.settings import learn as settings

_COURSES = 8
"""Each has its own shift, since a current slows one way and speeds up the other."""
_SHIFTS = 0.04 * np.arange(-16, 17)
"""Those to choose from. A fit that is best at either end is no tide."""
_UNRELATED = 1e-4  # A table whose place and course fit an atom worse says nothing of its speed.


class Shifts(msgspec.Struct):
    of_atoms: Floats = msgspec.field(default_factory=lambda: np.zeros(0))
    """NaN until an atom is first seated."""
    latest: Floats = msgspec.field(default_factory=lambda: np.zeros(_COURSES))
    t: float = 0.0
    """When those were estimated."""

    def grow(self, atoms: int) -> None:
        if new := atoms - len(self.of_atoms):
            self.of_atoms = np.append(self.of_atoms, np.full(new, np.nan))

    def removed(self, atoms: Floats, which: Ints) -> Floats:
        """These atoms without their shifts. New ones take the latest."""
        if (new := np.isnan(shifts := self.of_atoms[which])).any():
            self.of_atoms[which[new]] = shifts[new] = self.latest[_courses(atoms[new])]
        return tide.scaled(atoms, -shifts) if shifts.any() else atoms

    def follow(self, seating: Seating, which: Ints, t: float) -> bool:
        """Estimates the shifts at time `t`, if that is due. Returns whether any atom's changed."""
        is_tidy = 0 < seating.prior.spread < settings.SHIFT_SPREAD
        if abs(t - self.t) < settings.SHIFT_EVERY_S or not (is_tidy and len(seating.occupied)):
            return False
        since_t = min(t - settings.SHIFT_WINDOW_S, self.t)
        course, shifts, last_t = _courses(seating.atoms), self.of_atoms[which], seating.last_t
        recent = (last_t > since_t) & (last_t <= t)
        recent &= np.bincount(course, recent, _COURSES)[course] >= settings.SHIFT_ATOMS
        if not len(at := np.flatnonzero(recent)):
            return False
        scores = totals(_log_fits(seating, at, shifts[at]), course[at], _COURSES)
        scores += settings.SHIFT_NATS * ((self.latest[:, None] == _SHIFTS) | (_SHIFTS == 0))
        best = _SHIFTS[scores.argmax(axis=1)]
        is_tide = (abs(best - self.latest) < np.log(settings.MOST_TIDE)) & (abs(best) < _SHIFTS[-1])
        is_tide &= np.bincount(course[at], minlength=_COURSES) > 0
        self.latest = np.where(is_tide, best, self.latest)
        self.t, self.of_atoms[which[at]] = t, self.latest[course[at]]
        return bool((self.of_atoms[which] != shifts).any())


def _courses(atoms: Floats) -> Ints:
    turns = np.arctan2(atoms[:, 4], atoms[:, 3]) / (2 * np.pi)
    return np.rint(_COURSES * turns).astype(np.int64) % _COURSES


def _log_fits(seating: Seating, at: Ints, removed: Floats) -> Floats:
    """(atoms, shifts) the log likelihood of each atom's measured speed. It is a mixture over the
    tables near it, weighted by their popularity and by how its place and course fit them."""
    atoms, prior = seating.atoms[at], seating.prior
    options = seating.nearest(atoms, np.array([-1]))
    atom, option = (options >= 0).nonzero()
    tables, place = seating.tables[options[atom, option]], atoms[atom, 1:3].T
    pieces = prior.fit(tables)
    u, v, *_ = process.predict(pieces, place)
    ratio = np.log((atoms[atom, 3] + 1j * atoms[atom, 4]) / (u + 1j * v + 1e-9) + 1e-9)
    along, across = pieces.variance * (1 + 1 / pieces.n) / pieces.pace2
    off2, area = process.footing(pieces, place, prior.scales)
    fit = np.exp(-(off2 + ratio.imag**2 / across) / 2)
    weight = fit * tables[:, POPULARITY] / area / np.sqrt(across)
    weight *= (fit > _UNRELATED) / (np.bincount(atom, weight)[atom] + 1e-300)
    misses = (ratio.real + removed[atom])[:, None] - _SHIFTS
    density = np.exp(-misses * misses / (2 * along[:, None])) * (weight / np.sqrt(along))[:, None]
    return np.log(totals(density, atom, len(at)) + settings.SHIFT_OUTLIERS)
