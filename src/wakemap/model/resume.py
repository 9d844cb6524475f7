"""What a learner can recover from a published body, once it has seen one more batch.

A body has exact counts, and cells that lag behind them. It has no atoms. So the rows that the
cells lack are credited to them, and young cells become atoms again: part of the vessel that made
them if it is still in sight, or else atoms of their own. Then a young piece can still be mended.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model._tracks import CONFIRMED_HITS
from wakemap.model.fuse.pieces import FIRST_PIECE
from wakemap.model.learn import moments
from wakemap.model.learn.atoms import ATOM, NO_VESSEL
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.paths import Entries
from wakemap.model.publish import significance
from wakemap.model.publish.body import Cells, Summary
from wakemap.model.publish.statistics import quartered

YOUNG_PASSES = 4.0
MAX_RECALLED = 200
TRUST = 12.0
"""Nats for the seat of a cell that was watched for _TRUSTED_S. Its rounded row shows far less."""
_TRUSTED_S = 60.0
_RECENT_S = 120.0
_MAX_MISFIT = 9.0
_ONE_WAKE_M = 80.0


class Past(NamedTuple):
    table: NDArray[np.void]
    """The atoms in sight, with their past, and then the other young cells."""
    paths: Entries
    """What those atoms hold of the cells."""
    credit: Entries
    """By component and leaf, what the dead-band had held back, as far as can be told."""
    settled: Floats
    """Each cell's moments, in vessels."""
    seats: Ints
    """Each cell's table, or -1 if it is not settled."""


def is_recent(summary: Summary, t: float) -> bool:
    """Whether the vessels that were in sight of the body's learner still are at this time."""
    return bool((summary.components["last_t"] > t - _RECENT_S).any())


def recall(summary: Summary, in_sight: NDArray[np.void], interval_s: float) -> Past:
    """`in_sight` has the atoms of one batch, whose rows stood for `interval_s` each."""
    cells, records = summary.cells, summary.components
    part = np.searchsorted(records["id"], cells.component)
    seconds = _credited(cells, part, records["count"] * interval_s)
    shares = seconds / np.bincount(part, seconds)[part]
    rows = _whole(shares, part, records["count"])
    piece = cells.component >= FIRST_PIECE
    young = np.flatnonzero(piece & (cells.passes < YOUNG_PASSES) & (rows > 0))
    young = young[np.argsort(cells.passes[young], kind="stable")[:MAX_RECALLED]]
    past = _atoms_of(cells, young, rows[young], records[part[young]])
    past["trust"] = past["rows"] * TRUST * np.minimum(seconds[young] / _TRUSTED_S, 1)
    owners = np.full(len(cells), -1)
    table, owners[young] = _reunited(in_sight, past, cells.cov[young, :2, :2])

    ids, leaves, sums = quartered(summary.rows)
    credit = sums * np.repeat(seconds / cells.seconds - 1, 4)[:, None]
    credit[:, moments.RUN_SUMS] = 0
    atom = np.repeat(owners, 4)
    paths = atom[atom >= 0], leaves[atom >= 0], (sums + credit)[atom >= 0]

    seats = np.where(piece & (owners < 0), cells.component - FIRST_PIECE, -1)
    vessels = shares * np.maximum(records["vessels"], 1)[part]
    # With less than one vessel, a table would pass for empty.
    vessels /= np.minimum(np.bincount(seats + 1, vessels), 1)[seats + 1]
    settled = np.pad(moments.gaussian_sums(vessels, cells.mean, cells.cov), ((0, 0), (0, 1)))
    return Past(table, paths, (ids, leaves, credit), settled, seats)


def _credited(cells: Cells, part: Ints, counted_s: Floats) -> Floats:
    """Shares out the time that each component's count stands for, as far as the dead-band hides."""
    speed = np.maximum(np.hypot(cells.mean[:, 2], cells.mean[:, 3]), 0.5)
    room_s = significance.unsent_passes(cells.passes) * cells.size_m / speed
    missing_s = counted_s - np.bincount(part, cells.seconds, len(counted_s))
    filled = np.clip(missing_s[part] / np.bincount(part, room_s)[part], 0, 1)
    return cells.seconds + room_s * filled


def _whole(shares: Floats, part: Ints, counts: Ints) -> Ints:
    """These shares of each part's count, as whole numbers that add up to it."""
    rows = np.floor(shares * counts[part]).astype(np.int64)
    parts, first = np.unique(part, return_index=True)
    rows[first] += counts[parts] - np.add.reduceat(rows, first)
    return rows


def _atoms_of(cells: Cells, at: Ints, rows: Ints, records: NDArray[np.void]) -> NDArray[np.void]:
    """Each cell as one vessel's straight stretch through its middle, with time counted from it."""
    mean, cov = cells.mean[at], cells.cov[at]
    pace2 = (mean[:, 2:] ** 2).sum(axis=1, keepdims=True) + 0.01
    with_t = np.einsum("nij,nj->ni", cov[:, :, :2], mean[:, 2:] / pace2)
    atoms = np.zeros(len(at), ATOM)
    atoms["rows"] = atoms["counted"] = rows
    atoms["vessel"], atoms["hits"] = NO_VESSEL, CONFIRMED_HITS
    atoms["filed"], atoms["seat"] = records["id"], records["id"] - FIRST_PIECE
    atoms["first_t"], atoms["last_t"] = records["first_t"], records["last_t"]
    atoms["tt"] = rows * (with_t[:, :2] * mean[:, 2:] / pace2).sum(axis=1)
    atoms["z"], atoms["tz"] = rows[:, None] * mean, rows[:, None] * with_t
    return atoms


def _heirs(
    past: NDArray[np.void], extent: Floats, in_sight: NDArray[np.void]
) -> tuple[Ints, Floats]:
    """For each stretch, the vessel in whose wake it lies, or -1, and how long ago that passed."""
    then, now = (
        (atoms["z"] / atoms["rows"][:, None]).view(complex).T for atoms in (past, in_sight)
    )
    # On an arc, the chord lies along the mean of the two velocities.
    velocity = (then[1, :, None] + now[1]) / 2
    speed = np.abs(velocity) + 0.01
    chord = (now[0] - then[0, :, None]) * velocity.conj() / speed
    ago_s, apart_m = chord.real / speed, np.abs(chord.real)
    # Noise and rounding, and what a flow may bend or change in that distance.
    aside2 = 30**2 + (0.04 * apart_m) ** 2
    change2 = 0.25**2 + (speed * apart_m / 5000) ** 2
    misfit = chord.imag**2 / aside2 + np.abs(now[1] - then[1, :, None]) ** 2 / change2
    possible = (misfit < _MAX_MISFIT) & (ago_s < in_sight["last_t"] - past["first_t"][:, None] + 10)
    possible &= ago_s > in_sight["first_t"] - past["last_t"][:, None] - 10
    # A wide cell holds more than one vessel.
    possible &= np.linalg.eigvalsh(extent)[:, :1] < _ONE_WAKE_M**2
    cost = np.where(possible, misfit + np.log(aside2 * change2 * change2), np.inf)
    heirs, each = cost.argmin(axis=1), np.arange(len(past))
    if len(past):
        # A vessel's stretches were all in one component: that of the one that fits it best.
        best = np.where(heirs[:, None] == np.arange(len(in_sight)), cost, np.inf).argmin(axis=0)
        possible[each, heirs] &= past["filed"][best[heirs]] == past["filed"]
    return np.where(possible[each, heirs], heirs, -1), ago_s[each, heirs]


def _reunited(
    in_sight: NDArray[np.void], past: NDArray[np.void], extent: Floats
) -> tuple[NDArray[np.void], Ints]:
    """All atoms, with stretches made part of their vessels' own, and each stretch's atom."""
    owners, ago_s = _heirs(past, extent, in_sight)
    lone = owners < 0
    table = np.concatenate([in_sight, past[lone]])
    heirs, past, ago_s = owners[~lone], past[~lone], ago_s[~lone]
    owners[lone] = np.arange(len(in_sight), len(table))
    table["filed"][heirs], table["seat"][heirs] = past["filed"], past["seat"]
    for name, values in (
        ("rows", past["rows"]),
        ("counted", past["rows"]),
        ("trust", past["trust"]),
        ("hits", past["hits"]),
        ("t", -ago_s * past["rows"]),
        ("tt", past["tt"] + ago_s * ago_s * past["rows"]),
        ("z", past["z"]),
        ("tz", past["tz"] - ago_s[:, None] * past["z"]),
    ):
        np.add.at(table[name], heirs, values)
    return table, owners
