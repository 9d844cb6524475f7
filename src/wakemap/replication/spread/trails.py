"""The last few steps that led to a summary, which go with it when it goes whole.

Without them, its taker could serve a neighbour that is one batch behind only with the whole. That
one would then have no steps either, and on full links the wholes would never end.
"""

from wakemap.replication.state.entry import Entry
from wakemap.replication.state.registers import Summary, Whole, batches
from wakemap.replication.wire import Trail

_SHARE = 0.03  # Of the whole's bytes.


def of(entry: Entry) -> Trail:
    trail: Trail = []
    room = _SHARE * entry.whole_bytes * entry.is_stream
    for epoch, mark, step in reversed(entry.log):
        if (room := room - len(step) - 2) < 0:
            break
        end = epoch, mark + 2 * batches([step])
        later = trail.pop(0)[2] if trail and trail[0][:2] == end else []
        trail.insert(0, (epoch, mark, [step, *later]))
    return trail


def extend_log(entry: Entry, whole: Whole | Summary, trail: Trail) -> None:
    """If the entry has just become that whole."""
    if not entry.log and (entry.epoch, entry.mark) == (whole.epoch, whole.mark):
        for epoch, mark, steps in trail:
            for done, step in enumerate(steps):
                entry.log.append((epoch, mark + 2 * batches(steps[:done]), step))
