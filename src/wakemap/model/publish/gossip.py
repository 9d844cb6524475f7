"""The coarse body: what of a fine body is worth every craft's radio bytes.

The total count, the time and any news go out with their own batch. The rest waits for a review.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding, significance
from wakemap.model.publish.body import PULSE, REST, Cells
from wakemap.model.settings import publish as settings

_LEAST_BAND = 0.25
_REVIEW_BATCHES = 64
_AROUND = (np.arange(-1, 2)[:, None] * (1 << 16) + np.arange(-1, 2)).ravel()
_COPIED = "since_t", "generation", "noise", "x0", "y0", "x1", "y1"


def publish(coarse: bytes, fine: bytes) -> bytes:
    """The coarse body that follows `coarse`, once the stream has reached `fine`."""
    if not fine:
        return fine
    guessed = codec.guess(coarse, *bodies.position(fine))
    old, new = bodies.components(guessed), bodies.components(fine)
    old_rows, new_rows = bodies.rows(coarse), bodies.rows(fine)
    was, head = bodies.header(coarse), bodies.header(fine)

    changed = old["id"].tobytes() != new["id"].tobytes() or was["generation"] != head["generation"]
    pulse = changed or _is_due(was, head, settings.PULSE_S) or _has_woken(old, new)
    records = _records(old, new, pulse, head)
    if not (pulse or _is_due(was, head, settings.REVIEW_S) or _has_news(old_rows, new_rows)):
        return bodies.write(guessed, records, old_rows)
    extras = {name: int(head[name]) for name in _COPIED}
    return bodies.write(guessed, records, _review(old_rows, new_rows), **extras)


def _is_due(was: np.void, head: np.void, period_s: int) -> bool:
    """Each stream has its own phase, so that they do not all send in the same second."""
    phase = 7 * (int(head["x0"]) >> 2) + 19 * (int(head["y0"]) >> 2)
    before, now = int(was["last_t"]), int(head["last_t"])
    if before == now:
        return head["step"] % _REVIEW_BATCHES == 0
    return (before + phase) // period_s != (now + phase) // period_s


def _has_woken(old: NDArray[np.void], new: NDArray[np.void]) -> bool:
    return bool((new["last_t"] - old["last_t"] > 2 * settings.PULSE_S).any())


def _records(
    old: NDArray[np.void], new: NDArray[np.void], pulse: bool, head: np.void
) -> NDArray[np.void]:
    """The fine components, but with what the codec would guess wherever that is near enough."""
    records = new.copy()
    if old["id"].tobytes() == new["id"].tobytes():
        off = np.abs(old["count"] - new["count"]) > settings.COUNT_SLACK * new["count"]
        if not (off.any() and (pulse or head["step"] & head["step"] - 1 == 0)):
            records["count"] = old["count"]
        if not pulse:
            for name in (*PULSE, "silence", "first_t", "last_t"):
                records[name] = old[name]
            return records
    running = records["last_t"] > head["last_t"] - settings.PULSE_S
    records["last_t"][running] = head["last_t"]
    return records


def _blocks(rows: rounding.Rows) -> NDArray[np.int64]:
    """Each cell's component and first-level square, as one integer."""
    column, row, level, ids = rows[:, :4].astype(np.int64).T
    shift = settings.FIRST_LEVEL
    return ids << 32 | (row << level >> shift) << 16 | column << level >> shift


def _find(old: rounding.Rows, new: rounding.Rows) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Each new cell's place among the old, and whether it is there."""
    held, wanted = rounding.addresses(old), rounding.addresses(new)
    at = held.searchsorted(wanted)
    return at, at < held.searchsorted(wanted, "right")


def _are_beside(old: rounding.Rows, new: rounding.Rows) -> NDArray[np.bool_]:
    """Whether each new cell has an old one of its component in a square around its own."""
    held = np.sort(_blocks(old[old[:, rounding.DORMANT] == 0]))
    around = _blocks(new)[:, None] + _AROUND
    return (held.searchsorted(around, "right") - held.searchsorted(around)).sum(axis=1) > 0


def _has_news(old: rounding.Rows, new: rounding.Rows) -> bool:
    """Whether a component has reached water where no reader would expect it."""
    at, held = _find(old, new)
    if (old[at[held], rounding.DORMANT] > new[held, rounding.DORMANT]).any():
        return True
    fresh = new[~held & (new[:, rounding.COMPONENT] != REST)]
    return bool(len(fresh)) and not _are_beside(old, fresh).all()


def _review(old: rounding.Rows, new: rounding.Rows) -> rounding.Rows:
    """The fine cells, but with the old row where it will do, and without those that can wait."""
    at, held = _find(old, new)
    rows, cells = new.copy(), Cells.of(new)
    rows[held] = old[at[held]]
    moving = cells.component != REST
    send = moving & ~held
    if send.any():
        send[send] = ~_are_beside(rows[held], new[send])
        send |= moving & ~held & (cells.passes >= settings.LEAST_PASSES)
    changed = moving & (rows != new).any(axis=1)
    if changed.any():
        band = min(max(len(new) / settings.FULL_BAND_CELLS, _LEAST_BAND), 1)
        stale = significance.staleness(Cells.of(rows[changed]), Cells.of(new[changed]))
        send[changed] = stale > band
    rows[send] = rounding.coarsen(new[send], significance.grains(cells)[send])
    return rows[held | send]
