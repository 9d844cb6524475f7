"""The weight of a row that has a track id: the seconds of vessel time that it stands for.

    w = clip(t - t of the track's latest earlier row, LEAST_S, MOST_S)

A row pays for those seconds, and one within seconds that are paid for weighs LEAST_S. So a track
weighs about its span in whatever order its rows come. A row with none in the GAP_S before it pays
up to the track's next, if that is within GAP_S and came in an earlier batch. Else it gets the mean
w of the rows that followed another, in the latest batch that had any. No row pays across time that
was not watched.

A sensor that misses scans also misses a vessel before its first row and after its last. Those two
times add up to the mean gap by length, sum(w w) / sum(w), which such a row gets instead if its
sensor scans all vessels alike. That is taken for at most twice the mean, as of random reports.
Small batches of one such sensor pool their gaps.

A stream's first scans show no gap, and then only the short ones. So each later row of those scans
also pays what its track's first row has turned out to lack.

In a gap of over MOST_S, the vessel may have sailed on unheard, or lain at its berth. So a track's
newest row then pays for more of the gap if its own speed needs that for the distance made good.
"""

import math
from bisect import bisect_left
from statistics import median

import msgspec
import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.model.settings.learn import GAP_S

LEAST_S, MOST_S = 0.02, 120.0  # A repeated row keeps some weight.
MOST_STATED_S = 3600.0
"""Of a row whose sensor gives its weight."""
FIRST_S = 1.0
"""Until there is such a batch."""
MAX_TRACKS = 8192  # Forty full batches of ids that all differ.
MAX_SPANS = 16
"""Of a track. Beyond that the farthest from its newest row is forgotten."""

_STEADY_ROWS, _POOLED_ROWS, _FIRST_SCANS = 100, 32, 8
_ASIDE_S, _ASIDE = 10, 0.1
"""A straight run may lead aside by so many seconds' way, and this share of itself."""
_ALWAYS = np.array([[-np.inf], [np.inf]])

Paid = list[float]
"""The starts and ends of spans, in order. A span holds its end, and not its start."""


class Weigher(msgspec.Struct):
    once: dict[int, Paid] = {}
    """The tracks with one row, which are mostly false returns, in order of that row."""
    known: dict[int, Paid] = {}
    """The others, in order of their last row."""
    places: dict[int, tuple[float, float]] = {}
    """Of each track's newest row."""
    usual_s: float = FIRST_S
    steady_s: float = FIRST_S
    """The same over many batches."""
    source: str = ""
    pooled: tuple[float, float, float] = 0.0, 0.0, 0.0
    """The faded sums of 1, w and w w, over the latest gaps of that source."""
    first_t: float | None = None
    given: dict[int, float] | None = {}
    """To each track's first row so far, or None after the first scans."""

    def weigh(self, rows: Batch, unbroken: Floats = _ALWAYS, scan_s: float = 0) -> Floats:
        """`unbroken` (2, n) is the watch around each row. A sensor that states the time of one slow
        scan, `scan_s`, may pay that much."""
        order, once, known = rows.t.argsort(kind="stable"), self.once, self.known
        weights, firsts, most_s = [], [], scan_s if MOST_S < scan_s <= GAP_S else MOST_S
        watch, speeds = np.broadcast_to(unbroken, (2, len(rows))), np.sqrt(rows.vx**2 + rows.vy**2)
        columns = rows.t, np.asarray(rows.track), rows.x, rows.y, speeds, *watch
        table = zip(*(own[order].tolist() for own in columns), strict=True)
        last_t = dict(zip(columns[1][order].tolist(), rows.t[order].tolist(), strict=True))
        for now, key, x, y, speed, since, until in table:
            paid = known.pop(key, None) or once.pop(key, [])
            (known if paid else once)[key] = paid
            gap_s, own_s = now - paid[-1] if paid else math.inf, most_s
            if most_s < gap_s <= GAP_S and speed >= KNOT_M_S:
                own_s = max(math.dist((x, y), self.places[key]) / speed, most_s)
            if gap_s > 0:
                self.places[key] = x, y
            if 0 < gap_s <= MOST_S and paid[-1] >= since:
                paid[-1] = now
            elif (gap_s := _pay(paid, now, since, until if now == last_t[key] else 0, own_s)) < 0:
                firsts.append((paid, now))
            weights.append(gap_s)
        for tracks in (once, known):
            for key in list(tracks)[: MAX_TRACKS // 4] if len(tracks) > MAX_TRACKS else ():
                del tracks[key], self.places[key]
        seconds = np.empty(len(rows))
        seconds[order] = weights
        first_s, due_s = self.usual_s, 0.0
        if (follows := seconds > 0).any():
            gaps_s = seconds[follows].clip(LEAST_S, most_s)
            first_s = self.usual_s = float(gaps_s.mean())
            due_s, by_length_s = self._pool(gaps_s, rows.watch.source if rows.watch else "")
            if rows.watch and not rows.watch.ais:
                first_s = due_s = min(by_length_s, 2 * due_s)
            self.steady_s += (self.usual_s - self.steady_s) / (
                1 + _STEADY_ROWS / int(follows.sum())
            )
        for paid, now in firsts:
            if (at := bisect_left(paid, now)) % 2 == 0 and paid[at : at + 1] == [now]:
                paid[at] = max([now - self.usual_s, *paid[max(at - 1, 0) : at]])
        self._make_up(rows, seconds, first_s, due_s)
        return np.where(seconds < 0, first_s, seconds.clip(LEAST_S))

    def _pool(self, gaps_s: Floats, source: str) -> tuple[float, float]:
        """Adds a batch's gaps, and returns the mean gap by number and by length."""
        kept = math.exp(-len(gaps_s) / _POOLED_ROWS) * (source == self.source)
        count, total, squares = (
            kept * own + float((gaps_s**power).sum()) for power, own in enumerate(self.pooled)
        )
        self.source, self.pooled = source, (count, total, squares)
        return total / count, squares / total

    def _make_up(self, rows: Batch, seconds: Floats, first_s: float, due_s: float) -> None:
        """Adds to the `seconds` of the first scans what their tracks lack of `due_s`."""
        if (given := self.given) is None:
            return
        for row, key in enumerate(np.asarray(rows.track).tolist()):
            if seconds[row] < 0:
                given[key] = first_s
            elif seconds[row] > 0 and given.get(key, due_s) < due_s:
                seconds[row], given[key] = seconds[row] + due_s - given[key], due_s
        self.first_t = self.first_t or float(rows.t.min())
        if 0 < _FIRST_SCANS * due_s < abs(rows.t - self.first_t).max() or len(given) > MAX_TRACKS:
            self.given = None

    def lag_s(self, rows: Batch) -> float:
        """What to add to a batch's times, if a sample of its vessels have sailed straight from or
        to their newest rows. NaN if none has, or if its caller says anything of time itself."""
        if rows.track is None or rows.watch or rows.age_s is not None:
            return math.nan
        lags_s = []
        for row in range(0, len(rows), len(rows) // _POOLED_ROWS + 1):
            key, velocity = int(rows.track[row]), complex(rows.vx[row], rows.vy[row])
            if (paid := self.known.get(key) or self.once.get(key)) and abs(velocity) > KNOT_M_S:
                took_s = (complex(rows.x[row], rows.y[row]) - complex(*self.places[key])) / velocity
                if abs(took_s.imag) < _ASIDE_S + _ASIDE * abs(took_s.real):
                    lags_s.append(paid[-1] + took_s.real - float(rows.t[row]))
        return median(lags_s or [math.nan])

    def forget(self) -> None:
        """Of what was paid, since those rows are gone and may come again. Tracks still go on."""
        for paid in (*self.once.values(), *self.known.values()):
            paid[:] = paid[-1:] * 2


def _pay(paid: Paid, t: float, resumed_t: float, until_t: float, most_s: float) -> float:
    """The seconds that a row adds to its track's, or -1 if it has no neighbour to measure by."""
    at = bisect_left(paid, t)
    if at % 2 or paid[at : at + 2] == [t, t]:
        return 0
    start = end = t
    if at and t - paid[at - 1] <= GAP_S and paid[at - 1] >= resumed_t:
        start = max(paid[at - 1], t - most_s)
    elif at < len(paid) and 0 <= paid[at] - t <= GAP_S and paid[at] <= until_t:
        end = min(paid[at], t + most_s)
    paid[at:at] = start, end
    for joint in at + 1, at - 1:
        if 0 < joint < len(paid) - 1 and paid[joint] == paid[joint + 1]:
            del paid[joint : joint + 2]
    if len(paid) > 2 * MAX_SPANS:
        del paid[slice(2) if t - paid[0] > paid[-1] - t else slice(-2, None)]
    return end - start or -1
