"""The body of a stream's latest batches, from its fine bodies before and after them.

Watches merge, so what those batches watched is stated, by a *bare* body. Their traffic is the
difference of the two. That is as exact as the later body's rounding, and so serves for any sum that
also holds the earlier batches. See journal/keepers-without-pieces.md.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import migrate
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import hours, pulses, rounding
from wakemap.model.publish.body import REST, Cells

_FAR = 1e9
_WEIGHT_STEP = 2 ** (1 / rounding.WEIGHT_STEPS) - 1
_SPREADS, _LEAST_SPREAD_M_S = 3.0, 1.0
"""A cell's new rows are taken to lie so near its mean velocity. Any more is rounding."""


def bare(fine: bytes) -> bytes:
    """Its counts and its watch, without its traffic. It keeps its format, as differences need."""
    if not fine:
        return fine
    held = bodies.tables(fine)
    held = held._replace(hours=held.hours[~_is_of_a_component(held.hours[:, 0])])
    return bodies.write(fine, bodies.components(fine)[:0], bodies.rows(fine)[:0], held)


def _is_of_a_component(keys: Ints) -> NDArray[np.bool_]:
    return (keys >= hours.HOURS) & (keys < hours.HOURS + 2 * hours.WATCH)


def completed(watched: bytes, piece: bytes, earlier: bytes, later: bytes) -> list[bytes]:
    """Bodies that add up to the one of which `watched` is the bare body.

    That began as `piece`, and has since gained the same batches as `later` has since `earlier`.
    """
    watched, piece, earlier, later = map(migrate.current, (watched, piece, earlier, later))
    rows = bodies.measurements(later) - bodies.measurements(earlier)
    if rows < 0 or rows + bodies.measurements(piece) != bodies.measurements(watched):
        raise ValueError("bodies that have not gained the same rows")
    records, cells = _gained(earlier, later)
    records["first_t"] = records["first_t"].clip(
        bodies.header(watched)["since_t"], records["last_t"]
    )
    watched = bodies.counted(watched, rows, *bodies.position(watched)[1:])
    return [bodies.write(watched, records, cells), *filter(None, [_unwatched(piece)])]


def _unwatched(fine: bytes) -> bytes:
    """Without all that the bare body states, and without the vessels that stayed in sight."""
    if not fine:
        return fine
    records, none = bodies.components(fine).copy(), bodies.tables(b"")
    records["vessels"] -= np.rint(pulses.lately(records)[0]).clip(0, records["vessels"]).astype(int)
    records["now"] = records["recent"] = 0
    return bodies.write(
        fine, records, bodies.rows(fine), none, **dict.fromkeys(bodies.UNTRACKED, 0)
    )


def _gained(earlier: bytes, later: bytes) -> tuple[NDArray[np.void], rounding.Rows]:
    """The later body's components and cells, with the counts and vessel time that are new."""
    records, rows, was = bodies.components(later).copy(), bodies.rows(later), bodies.rows(earlier)
    before, was = bodies.components(earlier).copy(), was.copy()
    if is_discarded := bodies.generation(earlier) != bodies.generation(later):
        was[:, rounding.COMPONENT] = before["id"] = REST
    old, new = Cells.of(was), Cells.of(rows)
    gained, left = _less_in_place(was, _motion(old), rows, _motion(new))
    moved = _less_nearby(old, left * (not is_discarded), new, gained)
    ids, is_new = new.component, gained[:, 0] >= rounding.LEAST_SECONDS
    moved /= _by_id(old.component, old.seconds).clip(1e-9)[:, None]
    grown = _by_id(ids, gained[:, 0] * is_new) / _by_id(ids, new.seconds).clip(1e-9)
    counts = _counts(before, records, moved, grown)

    # Too few rows may have changed no weight.
    unseen = (_by_id(ids, is_new) == 0)[ids]
    share = counts / _by_id(records["id"], records["count"]).clip(1)
    gained[unseen] = _motion(new)[unseen] * share[ids[unseen], None].clip(max=_WEIGHT_STEP)
    kept = (is_new | unseen) & (gained[:, 0] > 0) & ((counts > 0)[ids] | (ids == REST))
    records["count"] = counts[records["id"]]
    records["vessels"] = np.ceil(records["vessels"] * share[records["id"]] - 0.25)
    return records, _with_motion(rows[kept], gained[kept])


def _by_id(ids: Ints, values: NDArray[np.generic]) -> Floats:
    return np.bincount(ids, values.astype(float), bodies.MAX_COMPONENTS).astype(float)


def _motion(cells: Cells) -> Floats:
    """(n, 3): the vessel time, and that times vx and vy."""
    return np.column_stack([cells.seconds, cells.seconds[:, None] * cells.mean[:, 2:]])


def _less_in_place(
    was: rounding.Rows, old: Floats, rows: rounding.Rows, new: Floats
) -> tuple[Floats, Floats]:
    """Takes each old cell from the cells of its component that it has become, in proportion.

    Returns what is left of the new cells' motion, and the share of each old cell that is not there.
    """
    ids, column, row, level = (
        np.r_[was[:, at], rows[:, at]].astype(np.int64)
        for at in (rounding.COMPONENT, rounding.COLUMN, rounding.ROW, rounding.LEVEL)
    )
    starts = ids << 2 * moments.DEPTH | moments.interleave(column << level, row << level)
    order, group = np.lexsort((-level, starts)), np.zeros(len(starts), np.int64)
    reach = np.maximum.accumulate(np.append(0, (starts + (1 << 2 * level))[order]))[:-1]
    group[order] = np.cumsum(starts[order] >= reach) - 1
    of_old, of_new = group[: len(was)], group[len(was) :]
    had, has = (moments.totals(*its, len(group)) for its in ((old, of_old), (new, of_new)))
    found = np.minimum(has[:, 0] / had[:, 0].clip(1e-300), 1)
    share = new[:, :1] / has[of_new, :1]
    return new - share * (had * found[:, None])[of_new], 1 - found[of_old]


def _less_nearby(old: Cells, left: Floats, new: Cells, gained: Floats) -> Floats:
    """Takes what has changed its component out of the most alike cells that have room for it.

    Returns the seconds that have moved, by their old id and their new.
    """
    moved, motion = np.zeros((bodies.MAX_COMPONENTS,) * 2), _motion(old) * left[:, None]
    for at in sorted(np.flatnonzero(left), key=lambda at: -motion[at, 0]):
        apart = new.mean - old.mean[at]
        apart[:, :2] /= np.maximum(new.size_m, old.size_m[at])[:, None]
        cost = (apart**2).sum(axis=1) + _FAR * (
            (new.component == REST) ^ (old.component[at] == REST)
        )
        order = cost.argsort(kind="stable")
        taken = np.diff(gained[order, 0].clip(0).cumsum().clip(max=motion[at, 0]), prepend=0)
        gained[order] -= np.outer(taken, motion[at] / motion[at, 0])
        moved[old.component[at]] += _by_id(new.component[order], taken)
    return moved


def _counts(
    before: NDArray[np.void], records: NDArray[np.void], moved: Floats, grown: Floats
) -> Ints:
    """By id, the new rows. Their sum is exact.

    `moved` has shares of the old components' vessel time, and `grown` the new share of each one's.
    """
    had, has = (_by_id(its["id"], its["count"]) for its in (before, records))
    gained = has - had * (1 - moved.sum(axis=1)) - had @ moved
    gained = np.where(gained >= 1, gained, has * grown).clip(0, has)
    total = int(records["count"].sum() - before["count"].sum())
    ends = (gained if gained.any() else has).cumsum()
    return np.diff(np.rint(total * (ends / max(ends[-1], 1e-9))).astype(np.int64), prepend=0)


def _with_motion(rows: rounding.Rows, motion: Floats) -> rounding.Rows:
    """Their places and spreads stay, since the rounding would swamp the difference of those."""
    cells, rows = Cells.of(rows), rows.copy()
    cov, mean, seconds = cells.cov, cells.mean.copy(), motion[:, 0].clip(rounding.LEAST_SECONDS)
    most = _SPREADS * np.sqrt(cov[:, [2, 3], [2, 3]]) + _LEAST_SPREAD_M_S
    most[cells.component == REST] = np.inf
    mean[:, 2:] += (motion[:, 1:] / motion[:, :1] - mean[:, 2:]).clip(-most, most)
    runs = cells.runs * (seconds / cells.seconds)[:, None]
    rounding.fill(rows, np.c_[moments.gaussian_sums(seconds, mean, cov), runs, 0 * seconds])
    return rows
