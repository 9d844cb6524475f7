"""Joins the fleet's pieces into groups. A pure function, with the same result on every machine."""

from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model import _linkage
from wakemap.model.fuse import grouping
from wakemap.model.learn.moments import Ints


class Rules(NamedTuple):
    """The join's constants, in the order of the struct in _pair.pxd.

    Distances between pieces are squared, and in units of the pieces' own sizes: two squares that
    abut are 6 apart. So the rules hold for sectors and lanes of any size. Odds are in nats.
    """

    # The prior of a piece's process, as in prior.py. A piece's own vessels soon outweigh it.
    spread_along: float = 0.044
    spread_across: float = 0.022
    bend_along: float = 8.7e-05
    bend_across: float = 2.8e-05

    # Which pieces are compared.
    ahead_m: float = 1000  # How far one vessel reaches along its course,
    aside_m: float = 240  # and across it. Both shrink as a piece gains vessels.
    close: float = 12
    far: float = 64
    opposed: float = 2.5  # Pieces on opposite courses conflict only if they overlap.
    alike: float = 0.12  # Squared difference of velocities, as a share of both squared speeds.

    # The odds that they are one flow.
    vessel: float = 0.06  # The share of one vessel's variance by which two means may differ.
    curvature: float = 0.61  # The share of an extrapolation that may be wrong.
    best: float = 6
    worst: float = 33
    corner: float = 0.51  # The least odds of a piece that begins where the other ends,
    corner_speed: float = 0.33  # if their speeds differ by less than this share of their sum,
    corner_clearance: float = 0.76  # and it lies this many standard deviations ahead.
    onward: float = 1  # It is no corner if either has a friend this many deviations that way.

    # The weight of a link for (friend) or against (foe) halves at this distance, or this size.
    friend_range: float = 16
    foe_range: float = 16
    friend_vessels: float = 0.77
    foe_vessels: float = 10

    # A pattern does not branch: pieces abreast, with open water between them, count against it.
    abreast: float = 2.7
    gap: float = 19  # In squared widths.
    gap_range: float = 11  # In squared lengths.
    gap_vessels: float = 2.2  # A piece of this many vessels may be twice as wide as it looks.
    gap_odds: float = 6.8
    cover: float = 4.4  # A third piece this near to the midpoint fills the gap.

    # The most odds that are lost by differing in traffic density, or in width.
    density: float = 1.2
    width: float = 0.28
    # Odds lost for each vessel and each unit of distance beyond `close`: busy lanes have no gaps.
    emptiness: float = 0.0041
    # `vessel` for the speeds of a small and a large piece on one spot: a fast tail is no new flow.
    overlap: float = 2


RULES = Rules()
MAX_VESSELS = 256
"""A piece's moments are weighted by its vessels, up to this many."""


class Joiner:
    """`join` is a pure function of its arguments. This class only remembers earlier work."""

    def __init__(self) -> None:
        self._last: tuple[_linkage.Linker, tuple[Floats, Ints], Ints] | None = None

    def join(self, moments: Floats, streams: Ints) -> Ints:
        """Each piece's group, below 2n, from its (n, 15) moments. `streams` is in rising order."""
        if not len(moments):
            return np.zeros(0, np.int64)
        if self._last and all(map(np.array_equal, (moments, streams), self._last[1])):
            return self._last[2]
        linker = self._last[0] if self._last else _linkage.Linker(np.array(RULES))
        self._last = None  # An update that fails half way must leave nothing behind.
        linker.update(moments, streams.searchsorted(np.arange(streams[-1] + 2)))
        groups = grouping.group(linker, moments[:, 0], streams)
        self._last = linker, (moments, streams), groups
        return groups
