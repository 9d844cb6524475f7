"""The weight of a row that has a track id: the seconds of vessel time that it stands for.

    w = clip(|t - t of the track's previous row|, LEAST_S, MOST_S)

Rows are taken batch by batch, and by time within a batch. A track's first row, or one after more
than GAP_S, gets the mean w of the other rows in the latest batch that had any.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.settings.learn import GAP_S

LEAST_S, MOST_S = 0.02, 120.0  # A repeated row keeps some weight, and none stands for kilometres.
FIRST_S = 1.0
"""Until there is such a batch."""
MAX_TRACKS = 8192  # Forty full batches of ids that all differ.


class Weigher(msgspec.Struct):
    last_t: dict[int, float] = {}
    """Of the tracks with one row, which are mostly false returns, in order of that row."""
    known_t: dict[int, float] = {}
    """Of the others, in order of their last row."""
    usual_s: float = FIRST_S

    def weigh(self, t: Floats, track: Ints) -> Floats:
        order, once, known, gaps = t.argsort(kind="stable"), self.last_t, self.known_t, []
        for now, key in zip(t[order].tolist(), track[order].tolist(), strict=True):
            then = known.pop(key) if key in known else once.pop(key, None)
            (once if then is None else known)[key] = now
            gaps.append(np.inf if then is None else abs(now - then))
        for table in (once, known):
            for key in list(table)[: MAX_TRACKS // 4] if len(table) > MAX_TRACKS else ():
                del table[key]
        seconds = np.empty(len(t))
        seconds[order] = gaps
        follows = seconds <= GAP_S
        seconds = np.minimum(np.maximum(seconds, LEAST_S), MOST_S)
        if count := np.count_nonzero(follows):
            self.usual_s = float(seconds[follows].sum() / count)
        return np.where(follows, seconds, self.usual_s)
