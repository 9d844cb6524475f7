"""Moves a piece's rows into a later generation, after a discard that was not meant for them."""

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding
from wakemap.model.publish.body import REST


def renewed(piece: bytes, generation: int) -> bytes:
    """As if it had been learned in that generation."""
    return bodies.write(piece, bodies.components(piece), bodies.rows(piece), generation=generation)


def without(fine: bytes, piece: bytes) -> bytes:
    """Takes out the rows of a piece that `fine` only counts, so that the piece can be added."""
    records, cells = bodies.components(fine).copy(), bodies.rows(fine).copy()
    count, is_rest = bodies.measurements(piece), records["id"] == REST
    if records["count"][is_rest].sum() < count:
        raise ValueError("that piece is not among the discarded rows")
    records["count"][is_rest] -= count
    at = np.flatnonzero(cells[:, rounding.COMPONENT] == REST)
    rest = _less(cells[at], np.array(bodies.totals(piece).cells))
    cells = np.vstack([np.delete(cells, at, axis=0), rest])
    cells = cells[rounding.addresses(cells).argsort()]
    head, its = bodies.header(fine), bodies.header(piece)
    untracked = {name: int(head[name] - its[name]) for name in bodies.UNTRACKED}
    rows, *position = bodies.position(fine)
    fine = bodies.counted(fine, rows - count, *position)
    return bodies.write(fine, records, cells, None, **untracked)


def _less(rest: rounding.Rows, totals: Floats) -> rounding.Rows:
    """REST's cell, which serves only for its seconds and its metres east and north."""
    seconds, mean, root = rounding.restore(rest)
    left_s = seconds - totals[0]
    if not (left_s > seconds / rounding.WEIGHT_STEPS).any():  # That much is rounding.
        return rest[:0]
    mean[:, 2:] = (seconds[:, None] * mean[:, 2:] - totals[1:]) / left_s[:, None]
    sums = np.zeros((len(rest), moments.CELL_SUMS))
    sums[:, : moments.SUMS] = moments.gaussian_sums(left_s, mean, root @ root.swapaxes(1, 2))
    sums[:, moments.ROUNDED] = left_s
    rounding.fill(rest, sums)
    return rest
