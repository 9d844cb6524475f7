"""The moves that improve a seating of atoms at tables: reseat, found, split and merge.

Each raises the posterior, the sum of `Prior.score` over the tables, and heeds `Prior.tail`. Each
takes all its atoms or tables at once, since numpy's cost is by the call. An atom at no table is
*loose*: as far as is known, a false return.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import clutter, tide
from wakemap.model.learn.moments import Ints, totals
from wakemap.model.learn.prior import COLUMNS, POPULARITY, Prior, blurred
from wakemap.model.settings import learn as settings

_NEAREST = 4
"""Only so many tables are scored for an atom, or for a merge."""
_CROWD, _SEEDS = 8, 24  # Loose atoms that begin a table, and places at which to look for them.
_REFINEMENTS = 3  # Bounds the rounds of reseating within one trial.
_CUTS = np.array([[0.0], [0.8], [-0.8]])  # In deviations: halves, or a fifth from either side.


class Seating:
    """`seats` has each atom's table or -1, and is improved in place. Only `vessels` open tables.

    `last_t` is when each atom was last seen. `settled` is what each table holds besides these
    atoms. `idle` is the popularity that it has lost since it was last in use. A table that is
    `asleep` takes no single atom: a few strays of a passing lane must not make a closed one seem
    to run.
    """

    def __init__(
        self,
        prior: Prior,
        atoms: Floats,
        vessels: NDArray[np.bool_],
        seats: Ints,
        last_t: Floats,
        settled: Floats,
        idle: Floats,
        asleep: NDArray[np.bool_],
    ) -> None:
        self.prior, self.atoms, self.vessels, self.seats = prior, atoms, vessels, seats
        self.last_t, self.settled, self.idle, self.asleep = last_t, settled, idle, asleep
        self.tables = self._tables()
        self.loose = np.zeros(len(atoms))
        """The log intensity of false returns at each atom that may be one."""
        if not vessels.all():
            rows = atoms[~vessels, 1:5]
            loose = rows[seats[~vessels] < 0]
            self.loose[~vessels] = clutter.log_intensity(
                rows, loose, prior.area_m2, only_across=False
            )

    @property
    def occupied(self) -> Ints:
        return np.flatnonzero(self.tables[:, 0] >= 0.5)

    def reseat(self, who: Ints) -> Ints:
        """Gives atom a the table k of greatest n_k L(k + a) / L(k), or a new one if alpha L(a) is
        greater still and it is in no table's tail. Returns the atoms that moved."""
        atoms, was, vessel = self.atoms[who], self.seats[who], self.vessels[who]
        each, options = np.arange(len(who)), np.column_stack([was, self.nearest(atoms, was)])
        others = self.tables[options]
        others[:, 0] -= atoms
        valid = (options >= 0) & (others[..., 0] >= 0.5)
        by_itself = (was >= 0) & ~valid[:, 0]
        # Two atoms by themselves must not change places.
        valid &= ~(by_itself[:, None] & (others[..., 0] < 1.5) & (options > was[:, None]))
        atom, option = valid.nonzero()
        hosts, pairs = others[atom, option], len(atom)
        tables = np.concatenate([hosts, hosts + atoms[atom], atoms])
        pieces = self.prior.fit(tables)
        before, after, alone = np.split(self.prior.score(tables, pieces), [pairs, 2 * pairs])
        alone = np.where(vessel, alone, self.loose[who])
        scores = np.full(options.shape, -np.inf)
        scores[atom, option] = after - before + settings.STAY * (option == 0)
        leaves = scores.max(axis=1) < alone
        if len(pair := np.flatnonzero((leaves & vessel)[atom])):
            guests = pieces.take(2 * pairs + atom[pair])
            tails = self.prior.tail(pieces.take(pair), guests, hosts[pair, POPULARITY])
            scores[atom[pair], option[pair]] = tails + settings.STAY * (option[pair] == 0)
            leaves[atom[pair[tails > 0]]] = False
        seats = np.where(leaves, -1, options[each, scores.argmax(axis=1)])
        seats = np.where(leaves & vessel & by_itself, was, seats)
        founders = np.flatnonzero((seats < 0) & vessel)
        free = self._free(len(founders))
        seats[founders[: len(free)]] = free
        if len(moved := who[seats != was]):
            self.seats[who] = seats
            self.tables = self._tables()
        return moved

    def found(self, turn: int) -> bool:
        """Looks for flows among the loose atoms, about the most crowded of a few of them."""
        who = np.flatnonzero(self.seats < 0)
        if len(who) < _CROWD:
            return False
        atoms = self.atoms[who]
        seeds = atoms[(np.arange(_SEEDS) * 37 + turn * 11) % len(who)]
        apart = self._apart(seeds, atoms)
        nearest = np.argpartition(apart, _CROWD - 1)[:, :_CROWD]
        seats, free, born = np.full(len(who), -1), self._free(_NEAREST), 0
        for crowd in nearest[np.take_along_axis(apart, nearest, 1).sum(axis=1).argsort()]:
            if born < len(free) and (seats[crowd] < 0).all():
                seats[crowd], born = born, born + 1
        if not born:
            return False
        base = np.zeros((born, COLUMNS))
        options = self._apart(atoms, totals(atoms, seats, born)).argmin(axis=1)
        seats, tables = self._refine(who, seats, np.where(seats < 0, options, seats)[:, None], base)
        gain = self._score(tables) - np.bincount(seats + 1, self.loose[who], born + 1)[1:]
        needed = settings.BIRTH_GAIN + settings.GROWN_GAIN * self.prior.sharpness
        kept = np.append(np.where(gain > needed, free[:born], -1), -1)
        self.seats[who] = kept[seats]
        self.tables = self._tables()
        return bool((kept >= 0).any())

    def split(self, turn: int, most: int) -> list[tuple[int, int]]:
        """Tries to halve some tables in turn. Returns each old one with its new half."""
        able = np.flatnonzero(np.bincount(self.seats + 1)[1:] >= 6)
        free = self._free(min(most, len(able)))
        if not len(free):
            return []
        chosen = able[(turn * most + np.arange(len(free))) % len(able)]
        owner, who = (self.seats == chosen[:, None]).nonzero()
        atoms, whole, size = self.atoms[who], self.tables[chosen], len(chosen)
        sides = _sides(atoms, owner, size)  # (12, atoms)
        leaving = (sides[:, None] & (owner == np.arange(size)[:, None])) @ atoms  # (12, size, 16)
        scores = self._score(np.concatenate([whole, *leaving, *(whole - leaving)]))
        before, gains = scores[:size], scores[size:].reshape(2, -1, size).sum(axis=0)
        gains[(leaving[..., 0] < 2) | (leaving[..., 0] > whole[:, 0] - 2)] = -np.inf
        hopeful = gains.max(axis=0) - before > -3 - 0.1 * np.minimum(np.bincount(owner), 100)
        if not hopeful.any():
            return []
        seats = owner + size * sides[gains.argmax(axis=0)[owner], np.arange(len(who))]
        who, seats, owner = (column[hopeful[owner]] for column in (who, seats, owner))
        base = np.concatenate([self.settled[chosen], np.zeros_like(whole)])
        seats, halves = self._refine(who, seats, owner[:, None] + [0, size], base)
        pairs = np.arange(2 * size).reshape(2, -1)
        second = tide.removed(halves, pairs, self.atoms[who], seats, self.last_t[who])
        whole, halves[size:] = whole + (second - halves[size:]), second
        scores = self._score(blurred(np.concatenate([halves, whole]), np.tile(whole[:, 0], 3)))
        gain = (1, 1, -1) @ scores.reshape(3, size)
        gain += np.bincount(owner, self.loose[who] * (seats < 0), size)
        good = hopeful & (gain > settings.SPLIT_GAIN) & (halves[:, 0] >= 0.5).reshape(2, -1).all(0)
        if len(at := np.flatnonzero(good)):
            both, popularity = np.array([at, at + size]), halves[:, POPULARITY]
            hosts, guests = np.where(popularity[at] > popularity[at + size], both, both[::-1])
            pieces = self.prior.fit(halves[hosts]), self.prior.fit(halves[guests])
            good[at] = self.prior.tail(*pieces, popularity[hosts] / popularity[guests]) <= 0
            self.seats[who[good[owner]]] = np.r_[chosen, free, -1][seats[good[owner]]]
            self.tables = self._tables()
        return list(zip(chosen[good].tolist(), free[good].tolist(), strict=True))

    def merges(self) -> list[tuple[int, int]]:
        """Pairs (source, target) that score more as one, or of which one is in the other's tail."""
        occupied = self.occupied
        if len(occupied) < 2:
            return []
        tables = self.tables[occupied]
        options = self.nearest(tables, occupied)
        guest, option = ((options >= 0) & ~self.asleep[occupied, None]).nonzero()
        host = occupied.searchsorted(options[guest, option])
        both = occupied[np.array([host, guest])]
        guests = tide.removed(self.tables, both, self.atoms, self.seats, self.last_t)
        moved = np.flatnonzero(guests[:, 3] != tables[guest, 3])
        seen = guest.copy()  # Each guest's row of `tables`, as it is without the tide.
        seen[moved] = len(occupied) + len(guest) + np.arange(len(moved))
        tables = np.concatenate([tables, guests + tables[host], guests[moved]])
        pieces = self.prior.fit(tables)
        scores, popularity = self.prior.score(tables, pieces), tables[:, POPULARITY]
        gain = scores[len(occupied) :][: len(guest)] - scores[seen] - scores[host]
        odds = popularity[host] / (popularity[guest] + self.idle[occupied[guest]])
        tail = self.prior.tail(pieces.take(host), pieces.take(seen), odds)
        good = np.flatnonzero((gain > 0) | (tail > 0) & (odds >= 1) & ~self.asleep[occupied[host]])
        pairs, used = [], set[int]()
        for pair in good[np.argsort(-gain[good], kind="stable")]:
            ends = sorted(occupied[[guest[pair], host[pair]]].tolist(), key=self.tables[:, 0].item)
            if used.isdisjoint(ends):
                used.update(ends)
                pairs.append((ends[0], ends[1]))
        return pairs

    def hosts(self, guests: Floats) -> Ints:
        """For the tables of another seating: the one here with which each would merge, or -1."""
        options = np.column_stack([np.full(len(guests), -1), self.nearest(guests, np.array([-1]))])
        guest, option = (options >= 0).nonzero()
        own, other = self.tables[options[guest, option]], guests[guest]
        gain = self._score(own + other) - self._score(own) - self._score(other)
        more, less = np.where((own > other)[:, POPULARITY, None], (own, other), (other, own))
        odds = more[:, POPULARITY] / less[:, POPULARITY]
        in_tail = self.prior.tail(self.prior.fit(more), self.prior.fit(less), odds) > 0
        gains = np.full(options.shape, -np.inf)
        gains[guest, option] = np.where((gain > 0) | in_tail, gain, -np.inf)
        return options[np.arange(len(guests)), gains.argmax(axis=1)]

    def merge(self, source: int, target: int) -> None:
        self.seats[self.seats == source] = target
        for sums in (self.tables, self.settled):
            sums[target] += sums[source]
            sums[source] = 0

    def _tables(self) -> Floats:
        return self.settled + totals(self.atoms, self.seats, len(self.settled))

    def _free(self, most: int) -> Ints:
        return np.flatnonzero(self.tables[:, 0] < 0.5)[:most]

    def _score(self, tables: Floats) -> Floats:
        """As `Prior.score`, with zero for an empty table."""
        scores, held = np.zeros(len(tables)), tables[:, 0] >= 0.5
        scores[held] = self.prior.score(tables[held])
        return scores

    def _apart(self, guests: Floats, hosts: Floats) -> Floats:
        """(guests, hosts) a rough misfit in place and velocity, to choose what is worth scoring."""
        mean, z = hosts[:, 1:5] / hosts[:, :1], guests[:, 1:5] / guests[:, :1]
        square = mean * mean
        variance = hosts[:, [5, 7, 10, 14]] / hosts[:, :1] - square
        place = variance[:, 0] + variance[:, 1] + self.prior.scales[4] ** 2
        velocity = variance[:, 2] + variance[:, 3] + 0.03 * (square[:, 2] + square[:, 3] + 1)
        precision = 1 / np.column_stack([place, place, velocity, velocity])
        rest = (square * precision).sum(axis=1) + np.log(place * velocity) / 2
        return (z * z) @ precision.T - 2 * z @ (mean * precision).T + rest

    def nearest(self, guests: Floats, own: Ints) -> Ints:
        """(guests, at most _NEAREST) other tables on a like course, or -1."""
        occupied = self.occupied
        apart = self._apart(guests, self.tables[occupied])
        apart[(guests[:, 3:5] @ self.tables[occupied, 3:5].T <= 0) | (own[:, None] == occupied)] = (
            np.inf
        )
        apart[(guests[:, :1] < settings.WAKING_ATOMS) & self.asleep[occupied]] = np.inf
        nearest = apart.argsort(axis=1)[:, :_NEAREST]
        return np.where(np.take_along_axis(apart, nearest, 1) < np.inf, occupied[nearest], -1)

    def _refine(self, who: Ints, seats: Ints, options: Ints, base: Floats) -> tuple[Ints, Floats]:
        """Reseats atoms among their own `options` of the tables `base`, or as false returns."""
        atoms, each = self.atoms[who], np.arange(len(who))
        loose = np.where(self.vessels[who], -np.inf, self.loose[who])
        tables = base + totals(atoms, seats, len(base))
        for _ in range(_REFINEMENTS):
            sign = np.where(options == seats[:, None], -1, 1)
            changed = tables[options] + sign[..., None] * atoms[:, None]
            scores = self._score(np.concatenate([tables, changed.reshape(-1, COLUMNS)]))
            gains = sign * (scores[len(base) :].reshape(sign.shape) - scores[options])
            best = np.where(gains.max(axis=1) > loose, options[each, gains.argmax(axis=1)], -1)
            if (best == seats).all():
                break
            seats, tables = best, base + totals(atoms, best, len(base))
        return seats, tables


def _sides(atoms: Floats, owner: Ints, size: int) -> NDArray[np.bool_]:
    """(12, atoms) ways to part each owner's: by place or velocity, along or across, at _CUTS."""
    sums = totals(atoms[:, :5], owner, size)
    mean = (sums[:, 1:] / sums[:, :1])[owner]
    z = ((atoms[:, 1:5] - mean).view(complex) * mean.view(complex)[:, 1:].conj()).view(float)
    deviation = np.sqrt(totals(z * z, owner, size) / sums[:, :1])[owner]
    return (z.T[:, None] > _CUTS * deviation.T[:, None]).reshape(12, -1)
