"""The coarse body: what of a fine body is worth every craft's radio bytes.

The total count, the time and any news go out with their own batch. The rest waits for a review.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, rounding, significance
from wakemap.model.publish.body import FIELDS, REST, Cells
from wakemap.model.settings import present
from wakemap.model.settings import publish as settings

_REVIEW_BATCHES = 64  # Between reviews, while the rows' time stands still.
_MOST_PAIRS = 100_000  # Bounds the search for neighbours. Beyond it, every new cell is news.
_NAMES = ["adopted", "tag_bytes", "tag"]
_COPIED = "since_t", "generation", "noise", "x0", "y0", "x1", "y1"


def publish(coarse: bytes, fine: bytes) -> bytes:
    """The coarse body that follows `coarse`, once the stream has reached `fine`."""
    if not fine:
        return fine
    was, head = bodies.header(coarse), bodies.header(fine)
    old_rows, new_rows = bodies.rows(coarse), bodies.rows(fine)
    old, new = bodies.components(coarse), bodies.components(fine)
    review = was["generation"] != head["generation"]
    if old["id"].tobytes() != new["id"].tobytes():
        members, review = np.zeros_like(new), True
        members["id"] = new["id"]
        members[np.isin(new["id"], old["id"])] = old[np.isin(old["id"], new["id"])]
        coarse = bodies.write(coarse or codec.guess(b"", 0, 0, 0), members, old_rows)
    rows, extras, pulse = old_rows, dict[str, int](), _is_due(was, head, present.PULSE_S)
    pulse = pulse or _has_jumped(old, new) or _has_history(was, head)
    if review or pulse or _is_due(was, head, settings.REVIEW_S) or _has_news(rows, new_rows):
        rows, extras = _review(rows, new_rows), {name: int(head[name]) for name in _COPIED}
    if pulse:
        new = _rebased(new, new_rows, rows)
    guessed = codec.guess(coarse, *bodies.position(fine))
    records = _records(bodies.components(guessed), new, pulse, head)
    return bodies.write(guessed, records, rows, **extras)


def _rebased(
    records: NDArray[np.void], fine: rounding.Rows, coarse: rounding.Rows
) -> NDArray[np.void]:
    """With the speeds stated against the coarse cells, which lag while speeds change."""
    at, held = _find(coarse, fine)
    held &= fine[:, rounding.COMPONENT] != REST
    owners, records = records["id"].searchsorted(fine[held, rounding.COMPONENT]), records.copy()
    seconds, mean, _ = rounding.restore(fine[held])
    true_m, sent_m = (
        np.bincount(owners, seconds * np.hypot(own[:, 2], own[:, 3]), len(records)) + 1e-9
        for own in (mean, rounding.restore(coarse[at[held]])[1])
    )
    for name, step in pulses.SPEED_STEPS.items():
        records[name] = np.rint(records[name] + np.log(true_m / sent_m) / step).clip(*FIELDS[name])
    return records


def _has_jumped(old: NDArray[np.void], new: NDArray[np.void]) -> bool:
    """Whether far more or fewer vessels are in sight than was said, as at a hand-over."""
    fewer, more = sorted(int(records["now"] @ records["now"]) / 9 for records in (old, new))
    return bool(len(old)) and more > present.JUMP * fewer + present.FEW_VESSELS**2


def _has_history(was: np.void, head: np.void) -> bool:
    """Whether earlier rows have so lengthened the watch that the long run must be stated anew."""
    watched_s = was["last_t"] - was["since_t"]
    return bool(was["since_t"] - head["since_t"] > present.SLACK_S + watched_s / 8)


def _is_due(was: np.void, head: np.void, period_s: int) -> bool:
    """Each stream has its own phase, so that they do not all send in the same second."""
    phase = 7 * (int(head["x0"]) >> 2) + 19 * (int(head["y0"]) >> 2)
    before, now = int(was["last_t"]), int(head["last_t"])
    if before == now:
        return head["step"] % _REVIEW_BATCHES == 0
    return (before + phase) // period_s != (now + phase) // period_s


def _records(
    old: NDArray[np.void], new: NDArray[np.void], pulse: bool, head: np.void
) -> NDArray[np.void]:
    """The fine components, but with what the codec would guess wherever that is near enough."""
    records, now = old.copy(), head["last_t"]
    # One that is new, has been silent, or gets a name is news.
    due = (new["last_t"] - old["last_t"] > 2 * present.PULSE_S) | pulse
    due |= (old["usual"] == 0) & (new["usual"] > 0)
    if due.any():
        records[due] = new[due]
        records["drift"] = pulses.drift_steps(records)
        records["last_t"][due & (new["last_t"] > now - present.PULSE_S)] = now
        for name, band in present.PULSE_BANDS.items():
            near = np.abs(new[name] - old[name]) <= band
            records[name] = np.where(near, old[name], records[name])
    young = (old["vessels"] < settings.PROMPT_VESSELS) | (old["tag_bytes"] == 0)
    records["vessels"][young] = new["vessels"][young]
    records[_NAMES] = new[_NAMES]
    records["count"] = _counts(old["count"], new["count"], new["id"] > REST, head["rate"] // 64)
    return records


def _counts(guessed: Ints, true: Ints, pieces: NDArray[np.bool_], few: int) -> Ints:
    """Counts with the true sum. Those that are far off are mended, in round numbers."""
    slack = (settings.COUNT_SLACK * true).astype(np.int64) + few
    slack = np.where(pieces, np.minimum(slack, true // 2), 2 * slack)
    off = np.abs(true - guessed) > slack
    if not off.any() and guessed.sum() == true.sum():
        return guessed
    unit = 1 << max(int(slack[off].min(initial=slack.max())).bit_length() - 1, 0)
    # The largest takes up what is left. If that is too much for it, the others are mended too.
    for mended in (off, 1):
        counts = (
            guessed
            + mended * np.maximum((true - guessed + unit // 2) // unit, -(guessed // unit)) * unit
        )
        counts[guessed.argmax()] += true.sum() - counts.sum()
        if (np.abs(true - counts) <= slack).all() and counts.min() >= 0:
            return counts
    return true


def _find(old: rounding.Rows, new: rounding.Rows) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Each new cell's place among the old, and whether it is there."""
    held, wanted = rounding.addresses(old), rounding.addresses(new)
    at = held.searchsorted(wanted)
    return at, at < held.searchsorted(wanted, "right")


def _are_beside(old: rounding.Rows, new: rounding.Rows) -> NDArray[np.bool_]:
    """Whether each new cell is near an old one of its component."""
    old = old[old[:, rounding.DORMANT] == 0]
    first, last = (
        old[:, rounding.COMPONENT].searchsorted(new[:, rounding.COMPONENT], side)
        for side in ("left", "right")
    )
    which = np.arange(len(new)).repeat(last - first)
    if len(which) > _MOST_PAIRS:
        return np.zeros(len(new), bool)
    apart = (
        rounding.centroids(old)[moments.runs(first, last - first)] - rounding.centroids(new)[which]
    )
    return np.bincount(which, np.abs(apart) < settings.BESIDE_M, len(new)) > 0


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
        band = min(max(len(new) / settings.FULL_BAND_CELLS, settings.LEAST_BAND), 1)
        stale = significance.staleness(Cells.of(rows[changed]), Cells.of(new[changed]))
        send[changed] = stale > band
    values, grain = new[send, rounding.VALUES], significance.grains(cells)[send]
    rows[send, rounding.VALUES] = rounding.to_grain(values, grain, values)
    rows[send, rounding.REMAINDERS] = 0
    return rows[held | send]
