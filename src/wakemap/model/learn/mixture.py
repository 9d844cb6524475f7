"""A craft's Dirichlet-process mixture of local Gaussian processes.

In the restaurant's terms, atoms are seated at tables, and a table is one piece of a flow. An atom
at no table is loose: as far as is known, a false return. Besides reseating single atoms, each step
tries a bounded number of births, splits and merges, and keeps those that raise the evidence.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import _mixture
from wakemap.model.fuse.pieces import totals
from wakemap.model.learn import clutter, moments
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.prior import Prior

MAX_TABLES = 200
STAY = 1.5
"""Nats that an atom must gain by moving, since each move costs radio bytes."""
SPLIT_GAIN = 2.0
BIRTH_GAIN = 8.0
_BIRTH_ATOMS = 8
_MAX_TRIALS = 40
_MAX_SETTLED = 400.0
_SPLIT_TABLES = 6
_QUIET_SPLIT_TABLES = 2
_MERGE_ROWS = 24
_SCALE_STEPS = 30
_COLUMNS = moments.SUMS + 1
"""A table's moments, then the number of its atoms that no longer count in its popularity."""


class Mixture:
    def __init__(self) -> None:
        self._settled = np.zeros((MAX_TABLES, _COLUMNS))
        """The moments of each table's atoms that are no longer kept."""
        self.prior = Prior()
        self.lone_may_found = True
        """Whether a crowd of rows that are in no track may open a table."""
        self._turn = self._split_turn = self._merge_turn = 0
        self._news = 0.0
        self._atoms = self._tables = np.zeros((0, _COLUMNS))
        self._seats = np.zeros(0, np.int64)
        self._loose = self._trust = np.zeros(0)
        self._founder = np.zeros(0, bool)
        self._merges: list[tuple[int, int]] = []

    def step(
        self,
        atoms: Floats,
        seats: Ints,
        confirmed: NDArray[np.bool_],
        changed: NDArray[np.bool_],
        trust: Floats,
        sweep: bool,
    ) -> list[tuple[int, int]]:
        """Improves `seats` in place. Returns the merges (source, target); -1 is no table.

        Only the `changed` atoms are looked at, unless many are new or this is a `sweep`.
        `trust` is evidence for each atom's seat that its moments no longer hold, in nats.
        """
        self._atoms, self._seats, self._founder, self._merges = atoms, seats, confirmed, []
        self._trust = trust
        self._tables = self._settled + totals(atoms, seats, MAX_TABLES)
        self.prior.cover(atoms)
        self._loose = self._alone()
        self._turn += 1
        self._news += np.count_nonzero((seats < 0) & changed) / len(atoms)
        rounds = 3 if self._news > 0.9 else int(self._news > 0.1 or sweep)
        if not rounds:
            self._seat(np.flatnonzero(changed))
            return []
        splits = _SPLIT_TABLES if self._news > 0.1 else _QUIET_SPLIT_TABLES
        self._news = 0.0
        everyone = np.arange(len(atoms))
        for _ in range(rounds):
            self._seat(everyone)
            if self.lone_may_found:
                self._found_from_loose()
            self._split_tables(splits)
            self._merge_tables()
            self.prior.learn(self._tables[self._occupied()])
        self._make_room()
        return self._merges

    def settle(self, atoms: Floats, seats: Ints) -> None:
        """Fixes atoms at their tables for good.

        A table's shape keeps all of its past. Its popularity fades, or no new table could compete.
        """
        self._settled += totals(atoms, seats, MAX_TABLES)
        self._fade()

    def learn_scales(self, atoms: Floats, seats: Ints) -> None:
        """Fits the prior to tables that were seated by an earlier learner, before any is judged."""
        self._tables = self._settled + totals(atoms, seats, MAX_TABLES)
        self.prior.cover(atoms)
        for _ in range(_SCALE_STEPS):
            self.prior.learn(self._tables[self._occupied()])

    def _fade(self) -> None:
        customers = self._settled[:, 0] - self._settled[:, -1]
        if customers.sum() > _MAX_SETTLED:
            faded = np.maximum(customers * _MAX_SETTLED / customers.sum(), np.minimum(customers, 2))
            self._settled[:, -1] += customers - faded

    def _occupied(self) -> Ints:
        return np.flatnonzero(self._tables[:, 0] >= 0.5)

    def _evidence(self, tables: Floats) -> Floats:
        return _mixture.evidence(np.ascontiguousarray(tables), self.prior.values)

    def _alone(self) -> Floats:
        """Each atom's score at no table: a new flow if it is a vessel, else as a false return."""
        score = self._evidence(self._atoms)
        lone = ~self._founder
        if lone.any():
            rows, loose = self._atoms[lone, 1:5], self._seats[lone] < 0
            score[lone] = clutter.log_intensity(rows, loose, self.prior.area_m2)
        return score

    def _seat(self, order: Ints) -> None:
        founder = self._founder.view(np.uint8)
        values = self.prior.values
        stay = STAY + self._trust
        _mixture.seat(
            self._atoms, self._loose, founder, self._seats, self._tables, order, values, stay
        )

    def _refine(
        self, members: Ints, seats: Ints, base: Floats, loose: Floats
    ) -> tuple[float, Floats]:
        """Reseats some atoms among a few tables only. Returns the evidence, and the tables."""
        atoms = self._atoms[members]
        tables = base + totals(atoms, seats, len(base))
        order, founder = np.arange(len(members)), np.zeros(len(members), np.uint8)
        values, stay = self.prior.values, np.zeros(len(members))
        for _ in range(4):
            if not _mixture.seat(atoms, loose, founder, seats, tables, order, values, stay):
                break
        return self._evidence(tables).sum() + loose[seats < 0].sum(), tables

    def _free_table(self) -> int | None:
        free = np.flatnonzero(self._tables[:, 0] < 0.5)
        return int(free[0]) if len(free) else None

    def _found_from_loose(self) -> None:
        """Looks for a flow among the loose atoms, from the most crowded of a few of them."""
        failures = 0
        for trial in range(_MAX_TRIALS):
            members = np.flatnonzero(self._seats < 0)
            table = self._free_table()
            if len(members) < _BIRTH_ATOMS or table is None or failures > trial // 2:
                return
            seeds = members[(np.arange(16) * 37 + self._turn * 11 + trial * 5) % len(members)]
            distance = self.prior.distances(self._atoms[seeds], self._atoms[members])
            nearest = np.argpartition(distance, _BIRTH_ATOMS - 1)[:, :_BIRTH_ATOMS]
            crowded = np.take_along_axis(distance, nearest, 1).sum(axis=1).argmin()
            seats = np.full(len(members), -1)
            seats[nearest[crowded]] = 0
            loose = self._loose[members]
            score, born = self._refine(members, seats, np.zeros((1, _COLUMNS)), loose)
            if score > loose.sum() + BIRTH_GAIN:
                self._seats[members[seats == 0]] = table
                self._tables[table] = born[0]
            else:
                failures += 1

    def _split_tables(self, most: int) -> None:
        """Tries to halve tables in turn: in place or in velocity, along or across the flow."""
        sizes = np.bincount(self._seats + 1, minlength=1)[1:]
        able = np.flatnonzero(sizes >= 6)
        chosen = np.roll(able, -self._split_turn)[:most]
        self._split_turn += most
        for table in chosen:
            members = np.flatnonzero(self._seats == table)
            atoms, whole = self._atoms[members], self._tables[table]
            sides = _sides(atoms)
            leaving = sides.T @ atoms
            scores = self._evidence(np.vstack([leaving, whole - leaving, whole]))
            gains = scores[: len(leaving)] + scores[len(leaving) : -1] - scores[-1]
            gains[(leaving[:, 0] < 2) | (leaving[:, 0] > whole[0] - 2)] = -np.inf
            new = self._free_table()
            if new is None or gains.max() < -3 - 0.1 * min(len(members), 100):
                continue
            seats = sides[:, gains.argmax()].astype(np.int64)
            base = np.array([self._settled[table], np.zeros(_COLUMNS)])
            score, halves = self._refine(members, seats, base, self._loose[members])
            if score > scores[-1] + SPLIT_GAIN and halves[:, 0].min() >= 0.5:
                self._seats[members] = np.array([table, new, -1])[seats]
                self._tables[[table, new]] = halves

    def _merge_tables(self) -> None:
        occupied = self._occupied()
        tables = self._tables[occupied]
        rows = np.roll(np.arange(len(occupied)), -self._merge_turn)[:_MERGE_ROWS]
        self._merge_turn += _MERGE_ROWS
        alike = tables[rows, 3:5] @ tables[:, 3:5].T > 0
        row, other = np.nonzero(alike & (tables[rows, :1] <= tables[:, 0]))
        row, other = rows[row][rows[row] != other], other[rows[row] != other]
        apart = self._evidence(tables)
        gain = self._evidence(tables[row] + tables[other]) - apart[row] - apart[other]
        trust = np.bincount(self._seats + 1, self._trust, MAX_TABLES + 1)[occupied + 1]
        gain -= np.minimum(trust[row], trust[other])
        good = np.flatnonzero(gain > 0)
        used: set[int] = set()
        for pair in good[np.argsort(-gain[good])]:
            source, target = int(occupied[row[pair]]), int(occupied[other[pair]])
            if source not in used and target not in used:
                used |= {source, target}
                self._merge(source, target)

    def _make_room(self) -> None:
        """Gives up the lightest idle tables when few are free, so that new flows find one."""
        occupied = self._occupied()
        excess = len(occupied) - MAX_TABLES * 9 // 10
        if excess > 0:
            idle = np.setdiff1d(occupied, self._seats)
            for table in idle[np.argsort(self._tables[idle, 0])][:excess]:
                self._merge(int(table), -1)

    def _merge(self, source: int, target: int) -> None:
        for sums in (self._tables, self._settled):
            if target >= 0:
                sums[target] += sums[source]
            sums[source] = 0
        self._seats[self._seats == source] = target
        self._merges.append((source, target))


def _sides(atoms: Floats) -> NDArray[np.bool_]:
    """(n, 12) ways to part atoms: by place or velocity, along or across the flow, at three cuts."""
    mean = atoms[:, 1:5].sum(axis=0) / len(atoms)
    u, v = mean[2:]
    z = (atoms[:, 1:5] - mean) @ [[u, -v, 0, 0], [v, u, 0, 0], [0, 0, u, -v], [0, 0, v, u]]
    cut = 0.8 * np.sqrt((z * z).sum(axis=0) / len(atoms))
    return np.hstack([z > 0, z > cut, z < -cut])
