"""Settles which lulls the callers that say nothing have watched. That takes the whole fleet."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.watches import Watches
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.stays import LULL, Table
from wakemap.model.settings import present as settings

_FEWEST_STREAMS, _MOST = 3, 0.6
_LONG_AGO_S = 2.0**41


def watched(watches: Watches, vessels: Floats) -> tuple[Table, Ints]:
    """Their stays, and the stream of each. `vessels` are each stream's recent ones.

    One that saw its vessels leave has nothing to send, and is in a lull while the fleet goes on.
    """
    (table, stream), now = watches.boxes(), watches.now
    ahead = table["start"] > now[stream] + settings.GAP_S
    for name in "start", "end":  # What is dated ahead counts only in the long run.
        table[name][ahead] -= _LONG_AGO_S
    quiet = np.array([watch.quiet for watch in watches.each], bool)
    waiting = quiet & (now < now.max(initial=0) - settings.GAP_S)
    last = np.flatnonzero(waiting[stream] & (table["end"] == now[stream]))
    lulls = table[last]
    lulls["seconds"] = _waited_s(lulls["end"][:, None], watches, quiet)
    lulls["start"] = lulls["end"]
    lulls["end"] += lulls["seconds"]
    lulls["shape"], lulls["mark"] = LULL, 8 * vessels[stream[last]]
    table, stream = np.concatenate([table, lulls]), np.append(stream, stream[last])
    kept = (table["seconds"] > 0) & ~_failed_together(table)
    return table[kept], stream[kept]


def _waited_s(since_t: Floats, watches: Watches, quiet: NDArray[np.bool_]) -> Floats:
    """The median of what the streams have watched since. One that is far ahead may have a wrong
    clock, and one that is behind may have ended."""
    ahead_s = watches.now - since_t
    going = (ahead_s > settings.GAP_S) & (ahead_s - watches.seconds < settings.QUIET_S)
    going |= (np.abs(ahead_s) <= settings.GAP_S) & ~quiet
    waited_s = np.minimum(ahead_s, watches.seconds).clip(0, settings.QUIET_S) * going
    middle = (going.sum(axis=1) + 1) // 2
    median: Floats = np.sort(waited_s)[np.arange(len(middle)), -middle]
    return median


def _failed_together(table: Table) -> NDArray[np.bool_]:
    """The lulls that were an outage: most that begin around then begin at once, with more vessels
    than could have left. A lane that empties falls silent craft by craft."""
    thin = (table["shape"] == LULL) & (table["mark"] < 16 * settings.FEW_VESSELS)
    at = np.flatnonzero(thin & (table["seconds"] > 0))
    at = at[table["start"][at].argsort(kind="stable")]
    began, upto = table["start"][at], np.append(0, table["mark"][at].cumsum() / 8)
    first, stop = began.searchsorted([began, began + settings.TOGETHER_S])
    around = began.searchsorted([began - settings.MEMORY_S[1], began + settings.MEMORY_S[1]])
    together = (stop - first >= _FEWEST_STREAMS) & (stop - first > _MOST * (around[1] - around[0]))
    together &= upto[stop] - upto[first] > settings.FEW_VESSELS
    outages, failed = np.append(began[together], np.inf), np.zeros(len(table), bool)
    failed[at] = outages[outages.searchsorted(began - settings.TOGETHER_S)] < began + settings.GAP_S
    return failed
