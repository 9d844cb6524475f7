"""A craft's Dirichlet-process mixture of local Gaussian processes, in bounded state.

In the restaurant's terms, atoms are seated at tables, and a table is one piece of a flow. Recent
atoms may still change tables. Older ones are *settled*: only their table's moments keep them.

No table weighs more than WINDOW settled atoms, however old it is. Its shape is that of its whole
past, but its evidence and popularity stop growing, so a year-old map decides as a day-old one does.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints, totals
from wakemap.model.learn.prior import COLUMNS, POPULARITY, Prior
from wakemap.model.learn.seating import Seating
from wakemap.model.settings import learn as settings

MAX_TABLES = 200  # Within a body's 255 components.
FREE_TABLES = 20  # For the flows that begin before the next sweep.
_ROUNDS = 4  # Bounds a fold's time. What is left waits for the next sweep.
_SPLIT_TABLES = 6  # Tried in one sweep, for the same reason.
_RESUME_STEPS = 30  # Five for each of the prior's scales, which a body does not hold.

Pairs = list[tuple[int, int]]


class Mixture(msgspec.Struct):
    prior: Prior = msgspec.field(default_factory=Prior)
    settled: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_TABLES, COLUMNS)))
    used: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_TABLES, 2)))
    """`age` when each table settled its first atoms, and its last."""
    age: float = 0.0
    """The atoms settled so far. It is the mixture's only clock, so no bad time can harm it."""
    turn: int = 0

    @property
    def patience(self) -> int:
        """Batches from one sweep to the next."""
        return min(4 + self.turn // 2, settings.SWEEP_EVERY)

    def absorb(self, seating: Seating, guests: Floats, wanted: Ints) -> Ints:
        """Settles the tables of another mixture. Returns their seats: with a table that fits, or
        else at a free one, the `wanted` one first. The smallest get -1 if none is left."""
        seats, occupied = seating.hosts(_tempered(guests)), seating.occupied
        at_home = (seats < 0) & ~np.isin(wanted, occupied)
        seats[at_home] = wanted[at_home]
        free = np.setdiff1d(np.arange(MAX_TABLES), np.r_[occupied, seats])
        waiting = np.flatnonzero(seats < 0)
        waiting = waiting[np.argsort(-guests[waiting, 0], kind="stable")][: len(free)]
        seats[waiting] = free[: len(waiting)]
        self.settle(guests, seats)
        if len(guests) and not len(occupied):
            self.prior.cover(guests / guests[:, :1])
            for _ in range(_RESUME_STEPS):
                self.prior.learn(_tempered(guests))
        return seats

    def seating(
        self, atoms: Floats, vessels: NDArray[np.bool_], seats: Ints, last_t: Floats
    ) -> Seating:
        """n_k = n WINDOW / (WINDOW + atoms settled anywhere since k began), plus k's `atoms`."""
        count, settled = self.settled[:, 0], _tempered(self.settled)
        first, last = self.used.T
        now, then = (count / (1 + (end - first) / settings.WINDOW) for end in (self.age, last))
        asleep = then * (self.age - last) > settings.MISSED * settings.WINDOW
        asleep &= np.bincount(seats + 1, minlength=MAX_TABLES + 1)[1:] == 0
        settled[:, POPULARITY] = now
        if len(atoms):
            self.prior.cover(atoms)
        return Seating(self.prior, atoms, vessels, seats, last_t, settled, then - now, asleep)

    def seat(self, seating: Seating, who: Ints) -> None:
        """Reseats these atoms. Those that move at once cannot see each other, so they go again."""
        for _ in range(_ROUNDS):
            if len(who := seating.reseat(who)) < 2:
                return

    def sweep(self, seating: Seating, crowds: bool) -> tuple[Pairs, Pairs]:
        """Tries every kind of move. Returns the splits (old, new), then merges (source, target).

        With `crowds`, atoms that are no known vessels may open a table together.
        """
        self.turn += 1
        seating.reseat(np.arange(len(seating.seats)))
        for trial in range(_ROUNDS * crowds):
            if not seating.found(self.turn * _ROUNDS + trial):
                break
        splits, merges = seating.split(self.turn, _SPLIT_TABLES), seating.merges()
        for source, target in merges:
            seating.merge(source, target)
            self._merge(source, target)
        self.prior.learn(seating.tables[seating.occupied])
        return splits, merges

    def settle(self, atoms: Floats, seats: Ints) -> None:
        """Fixes atoms at their tables for good."""
        added = totals(atoms, seats, MAX_TABLES)
        self.used[self.settled[:, 0] == 0] = self.age
        self.age += float(atoms[:, 0].sum())
        self.used[added[:, 0] > 0, 1] = self.age
        self.settled += added

    def make_room(self, seating: Seating) -> list[int]:
        """Gives up the least popular tables that seat no atom, so that new flows find one free."""
        occupied = seating.occupied
        excess = len(occupied) + FREE_TABLES - MAX_TABLES
        if excess <= 0:
            return []
        idle = np.setdiff1d(occupied, seating.seats)
        given_up = idle[np.argsort(seating.tables[idle, POPULARITY], kind="stable")][:excess]
        self.settled[given_up] = 0
        return given_up.tolist()

    def _merge(self, source: int, target: int) -> None:
        spans = self.used[[source, target]][self.settled[[source, target], 0] > 0]
        if len(spans):
            self.used[target] = spans.min(), spans.max()
        self.settled[target] += self.settled[source]
        self.settled[source] = 0


def _tempered(tables: Floats) -> Floats:
    return tables * settings.WINDOW / np.maximum(tables[:, :1], settings.WINDOW)
