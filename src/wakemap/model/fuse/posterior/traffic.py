"""One pattern's traffic on one map, and the work on it that later maps may use again."""

from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.posterior import footprints, splines
from wakemap.model.fuse.posterior.equations import Equations, spacing_m, update
from wakemap.model.fuse.posterior.field import Field
from wakemap.model.fuse.present.union import numbered
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings


class Traffic(NamedTuple):
    """What the join and the present say of a pattern, or of the traffic in none."""

    pieces: Sequence[bytes]
    rates: Floats
    """They turn the seconds of each of their cells into the vessels to expect in it."""
    age_s: float = 0.0
    """In watched time."""
    trust: Callable[[], tuple[float, bool]] = lambda: (1, False)
    """See `Present.trust`."""
    drift: Callable[..., tuple[Floats, Floats, float, float]] | None = None
    """See `Present.speed`. The long run has none."""
    watched_s: Floats | None = None
    """For each cell, see `Exposure.plain`."""


class Water:
    """All that follows from some pieces alone. It serves for as long as they stay the same."""

    def __init__(self, pieces: Sequence[bytes], equations: Equations, age_s: float = 0) -> None:
        """`age_s` is that of their pattern. A lane reaches only so far past its ends."""
        self.pieces, self.equations, self.cells = pieces, equations, stored.joined(pieces)
        self.ends = self.has_ends(age_s)
        sizes = np.fromiter(map(len, pieces), int) // stored.STORED.itemsize
        self.piece = np.arange(len(pieces)).repeat(sizes)
        """Of each cell."""
        self.places = footprints.places(self.cells)
        if self.ends and len(self.cells) and not self.breadth:
            self.cells = footprints.within_ends(self.cells)
            self.places = footprints.places(self.cells)
        self.solved: tuple[object, Field] | None = None
        """The last field, and what else it was solved with."""

    def has_ends(self, age_s: float) -> bool:
        """Whether its vessels have had time to show that they go no farther."""
        return age_s * self.fastest > settings.END_M

    @cached_property
    def _squares(self) -> Ints:
        """Each cell's, numbered from 0."""
        return numbered(splines.square_of(self.places[:2].T, settings.CELL_M))

    @cached_property
    def breadth(self) -> float:
        """From 0 for a lane to 1 for a broad field, by its area over its length."""
        area_m2 = (self._squares.max(initial=-1) + 1) * settings.CELL_M**2
        z = self.places[0] + 1j * self.places[1]
        length_m = np.sqrt(6 * (z.var() + abs(np.mean((z - z.mean()) ** 2)))) + settings.CELL_M
        return float(np.interp(area_m2 / length_m, settings.WIDTHS_M, (0, 1)))

    @cached_property
    def fastest(self) -> float:
        """The highest root mean square speed of a cell. Some row was at least that fast."""
        mean, root = self.cells["mean"][:, 2:], self.cells["root"][:, 2:]
        squares = np.einsum("ni,ni->n", mean, mean) + np.einsum("nij,nij->n", root, root)
        return float(squares.max(initial=settings.SLOWEST_M_S**2)) ** 0.5

    def by_share(self) -> list[bytes]:
        """Its cells, such that those on the same water saturate together.

        Alone, a cell of s seconds weighs s / (1 + s / S), so a day's would hardly outweigh an
        hour's. Where all have k times its own piece's seconds, it should weigh s / (1 + k s / S).
        So does one of s / (1 + (k - 1) s / S) alone. k is rounded, so that cells seldom change.
        """
        data, square = bytearray(self.cells.view(np.uint8)), self._squares
        seconds = np.frombuffer(data, stored.STORED)["seconds"]
        own = numbered(self.piece * (len(square) + 1) + square)
        k = _rounded(np.bincount(square, seconds)[square] / np.bincount(own, seconds)[own])
        seconds[:] = seconds / (1 + (k - 1) * seconds / settings.SATURATION_S)
        whole, ends = bytes(data), accumulate(map(len, self.pieces), initial=0)
        return [whole[start:stop] for start, stop in pairwise(ends)]


def solve(patterns: Sequence[tuple[Traffic, Water]]) -> list[Field]:
    """Their fields. Few cells have changed as a rule, so all are absorbed together."""
    keys = [_conditions(own) for own, _ in patterns]
    due = [
        (key, water)
        for key, (_, water) in zip(keys, patterns, strict=True)
        if not water.solved or water.solved[0] != key
    ]
    update(
        [water.equations for _, water in due],
        [water.by_share() if relayed else water.pieces for (*_, relayed), water in due],
        [spacing_m(water.cells, water.breadth) for _, water in due],
    )
    for key, water in due:
        water.solved = key, Field(water.equations, *key[:2])
    return [water.solved[1] for _, water in patterns if water.solved]


def _conditions(own: Traffic) -> tuple[float, float, bool]:
    fuller, relayed = own.trust()
    age_s, fuller = _rounded(np.array([own.age_s + settings.SAME_S, fuller])).tolist()
    return age_s, fuller, relayed


def _rounded(values: Floats) -> Floats:
    """To a quarter of an octave, so that a solved field seldom changes with them."""
    return np.exp2(np.rint(4 * np.log2(values)) / 4)
