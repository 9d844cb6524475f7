"""Compares two tables at the speeds that they had at the same time.

A tide slows a whole lane, so its vessels of the ebb and of the flood look like two flows on one
water. Time tells the two cases apart. The vessels of two real flows come mixed, and differ as much
from one to the next as they do on average. Those of ebb and flood take turns, and have nearly the
same speed where one gives way to the other.

This mends what `shifts` has left: traffic that is too thin to show a shift, and absorbed bodies.
"""

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import process
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.prior import POPULARITY, VELOCITY_SQUARES
from wakemap.model.settings import learn as settings

_POWERS = np.array([0, 0, 0, 1, 1, 0, 0, 0, 1, 1, 2, 1, 1, 2, 2, 0])
"""Of the velocity, in each column of a table."""
_GOLDEN = 0.6180339887498949


def removed(tables: Floats, pairs: Ints, atoms: Floats, seats: Ints, last_t: Floats) -> Floats:
    """The second table of each of (2, n) pairs, with its velocities scaled so that they differ from
    the first's only as much as those of vessels that followed each other did."""
    guests = tables[pairs[1]]
    velocity = (tables[:, 3] + 1j * tables[:, 4]) / tables[:, 0].clip(0.5) + 1e-9
    ratio = np.log(velocity[pairs[1]] / velocity[pairs[0]])
    able = (abs(ratio.imag) < settings.TIDE_COURSE) & (abs(ratio.real) < np.log(settings.MOST_TIDE))
    at = np.flatnonzero(able & (tables[pairs, 0].min(axis=0) >= settings.WAKING_ATOMS))
    if not len(at):
        return guests
    # Vessels of one scan have one time, and must not keep the order in which they were found.
    order = np.lexsort((np.arange(len(seats)) * _GOLDEN % 1, last_t))
    own = seats[order] == pairs[:, at, None]
    pair, atom = (own[0] | own[1]).nonzero()
    turn = np.diff(own[1, pair, atom].astype(int)) * (np.diff(pair) == 0)
    step = np.diff(np.log(np.hypot(*atoms[order[atom], 3:5].T) + 1e-9))
    turns, steps = (np.bincount(pair[1:], turn * each, len(at)) for each in (turn, step))
    popularity = tables[pairs[:, at], POPULARITY]
    # The turns to expect if their vessels came mixed.
    mixed = (own.sum(axis=2) * popularity[::-1]).sum(axis=0) / popularity.sum(axis=0)
    # The long run counts as one more turn, unless so many were missed that it is no guide.
    apart = ratio.real[at]
    meanwhile = (steps + apart / (1 + (mixed / settings.MISSED_TURNS) ** 2)) / (turns + 1)
    shift = (meanwhile - apart).clip(-apart.clip(0), -apart.clip(max=0))
    guests[at] = scaled(guests[at], shift * (turns < settings.IN_TURN * mixed))
    return guests


def scaled(tables: Floats, shifts: Floats) -> Floats:
    """The tables, with so much added to the log of each one's speeds."""
    return tables * (np.exp(shifts)[:, None] ** np.arange(3))[:, _POWERS]


def added_spread(pieces: process.Fits, drift: Floats) -> Floats:
    """The part of each piece's variance of log speed that its body's `drift` explains."""
    spare = (pieces.variance[0] / pieces.pace2 - settings.CALM_SPREAD**2).clip(0)
    return np.minimum(np.square(settings.DRIFT_SPREAD * drift), spare)


def calmed(tables: Floats, drift: Floats) -> Floats:
    """Tables that were made from a body, without their `added_spread`."""
    pieces, tables = process.fit(tables, np.array(settings.TYPICAL)[:, None]), tables.copy()
    (u, v), added = pieces.velocity, pieces.n * added_spread(pieces, drift)
    tables[:, VELOCITY_SQUARES] -= (added * [u * u, u * v, v * v]).T
    return tables
