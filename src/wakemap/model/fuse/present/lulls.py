"""What the rest of the fleet tells of the *lulls* of a caller that says nothing: the times in which
it sent no rows, and may have watched empty water."""

import numpy as np
from numpy.typing import NDArray

from wakemap.model.fuse.watches import Watches
from wakemap.model.learn.moments import Ints, runs
from wakemap.model.publish import stays
from wakemap.model.settings import present as settings

_FEWEST_STREAMS, _MOST = 3, 0.6


def waits(table: stays.Table, stream: Ints, watches: Watches) -> tuple[stays.Table, Ints]:
    """One that saw its vessels leave has nothing to send, and is in a lull while the fleet goes on:
    for the median of what the streams have watched since."""
    now, quiet = watches.now, np.array([watch.quiet for watch in watches.each], bool)
    waiting = quiet & (now < now.max(initial=0) - settings.GAP_S)
    last = waiting[stream] & (table["end"] == now[stream]) & (table["shape"] >= stays.BOX)
    lulls, ahead_s = table[last], now - table["end"][last, None]
    going = (ahead_s > settings.GAP_S) & (ahead_s - watches.seconds < settings.QUIET_S)
    going |= (np.abs(ahead_s) <= settings.GAP_S) & ~quiet
    waited_s = np.sort(np.minimum(ahead_s, watches.seconds).clip(0, settings.QUIET_S) * going)
    lulls["seconds"] = waited_s[np.arange(len(lulls)), -((going.sum(axis=1) + 1) // 2)]
    lulls["start"], lulls["shape"] = lulls["end"], stays.LULL
    lulls["end"] += lulls["seconds"]
    return lulls[lulls["seconds"] > 0], stream[last][lulls["seconds"] > 0]


def failed_together(table: stays.Table) -> NDArray[np.bool_]:
    """The lulls that were an outage: most that begin around then begin at once, with more vessels
    than could have left. A lane that empties falls silent craft by craft."""
    thin = (table["shape"] == stays.LULL) & (table["mark"] < 16 * settings.FEW_VESSELS)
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


def cut_off(table: stays.Table, stream: Ints) -> NDArray[np.bool_]:
    """The stays after which a caller was surely off. One with few vessels cannot tell, but another
    can that stopped and began again with it, in a box that meets its own."""
    is_off = stays.is_marked(table, stays.CUT_OFF)
    at = np.flatnonzero((table["shape"] == stays.BOX) & (table["sensor"] == stays.ASSUMED))
    at = at[np.lexsort((table["start"][at], stream[at]))]
    goes_on = np.diff(stream[at]) == 0
    at, next_t = at[:-1][goes_on], table["start"][at[1:][goes_on]]
    end, sure, other = table["end"][at], np.flatnonzero(is_off[at]), np.flatnonzero(~is_off[at])
    sure, within_s = sure[end[sure].argsort(kind="stable")], settings.GAP_S
    first, stop = end[sure].searchsorted([end[other] - within_s, end[other] + within_s])
    sure, other = sure[runs(first, stop - first)], other.repeat(stop - first)
    a, b = (stays.columns(table)[at[own], 6:10] for own in (sure, other))
    meet = (abs(a - b)[:, :2] < (a + b)[:, 2:]).all(axis=1)
    is_off[at[other[meet & (abs(next_t[sure] - next_t[other]) < within_s)]]] = True
    return is_off
