"""A day's *table*: all craft's rasters added up, with a row for each square.

Each sensor sends every vessel that it sees. So the traffic of a square is what all have seen, over
the time for which all have watched. The table has that times the hours in which any did, and so the
tables of several days add up.

The traffic of a square that a watch's edge cuts may lie on either side. What a standing edge has
seen is not scaled up, and parts that fit into one square are taken to abut. The low reading takes
it that each part had all of the traffic, and the high one that it had only its area's share.

A watch that was guessed, or is a file's, also has other readings. The high one takes it that no
two such sensors saw the same vessels, and that a caller watched only in the hours in which it had
traffic nearby. The low one takes it that each watched all its box, and may have been two sensors.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.history.grid import Grid
from wakemap.history.rasters import (
    LAYERS,
    REACH,
    SECONDS,
    WATCHED,
    Kind,
    PackedRaster,
    Raster,
)

HOURS, REACHED, CHANCE, LOW, HIGH, GUESSED, LAST_S, COLUMNS = range(WATCHED + 1, WATCHED + 9)
"""After a raster's `WATCHED`: the hours; those times the share of the square that was reached, and
times the variance that unwatched moments add to each passage; the two other readings of its
`SECONDS`, and how many of them a guessed watch or a file has; and when it was last watched."""
Table = NDArray[np.float32]

_GLIMPSE_S, _GLIMPSE = 60, 0.1
"""A square counts as unwatched under so many seconds, if that is under this share of its hours."""
_SLIVER_S = 90
"""A watch may reach so far over midnight, only because its first or last rows stand for a while."""
_NEARBY = 4
"""Squares across."""


class _Guesses:
    """The watches of the callers that say nothing, by square."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self.used_s, self.reached_s, self.longest_s = np.zeros((3, grid.size))
        """Of those with traffic there: the time of all, that over their reach, and the longest."""
        self.every_s, self.quiet_s = np.zeros((2, grid.size))
        """The same, with those that had none."""
        self.least, self.most = np.zeros((2, grid.size))
        """Their vessel time."""

    def add(self, rasters: list[tuple[PackedRaster, Raster]]) -> None:
        """One craft's. Its box may have water that it cannot see, and that others can."""
        grid, (weighed, *others) = self._grid, np.sum([its.leeway for its, _ in rasters], axis=0)
        seconds, watched_s, touched_s, reached_s = layers = np.zeros((4, grid.size))
        row, column = np.divmod(np.arange(grid.size), grid.columns)
        block = row // _NEARBY * grid.columns + column // _NEARBY
        hours, busy = np.zeros((2, grid.size), np.uint32)
        for _, its in rasters:
            layers[:, its.squares] += its.sums[:, SECONDS:].T
            hours[its.squares] |= its.hours
            np.bitwise_or.at(busy, block[its.squares], its.busy)
        counts = np.bitwise_count([hours, busy[block]]).astype(float)
        idle = np.maximum(*(np.divide(*(counts - edge).clip(1)) for edge in (0, 1)))  # Of an hour.
        fewer, more = np.divide(others, weighed) if weighed else (1, 1)
        self.least += seconds * fewer
        self.most += seconds * more * idle.clip(1)
        self.used_s += watched_s * (seconds > 0)
        self.reached_s += reached_s * (seconds > 0)
        self.every_s += touched_s
        self.longest_s = np.maximum(self.longest_s, watched_s * (seconds > 0))
        self.quiet_s = np.maximum(self.quiet_s, watched_s)


def _counted(
    grid: Grid, rasters: Iterable[tuple[int, PackedRaster]]
) -> Iterable[list[tuple[PackedRaster, Raster]]]:
    """By craft. A part of a square adds nothing where its like has watched the whole as long."""
    by_craft = defaultdict[int, list[tuple[PackedRaster, Raster]]](list)
    whole_s = np.zeros((len(Kind), grid.size))
    for craft, packed in rasters:
        at, sums, *_ = raster = packed.unpacked()
        day_s = grid.start(packed.day + 1) - grid.start(packed.day)
        is_brief = sums[:, WATCHED].max(initial=0) < _SLIVER_S and not sums[:, SECONDS].any()
        if not (is_brief and (packed.first_s <= 0 or packed.last_s >= day_s)):
            by_craft[craft].append((packed, raster))
            whole_s[packed.kind, at] += sums[:, WATCHED] * (sums[:, REACH] >= 1)
    for own in by_craft.values():
        for packed, (at, sums, *_) in own:
            reach, others_s = sums[:, REACH], whole_s[packed.kind, at]
            is_part = (reach < 1) & (sums[:, WATCHED] > 0)  # A way may begin beyond the watch.
            sums[is_part & (others_s * reach >= 0.9 * sums[:, WATCHED])] = 0
    return by_craft.values()


def table(grid: Grid, rasters: Iterable[tuple[int, PackedRaster]]) -> Table:
    """Each raster comes with its craft. The result depends on their order, in its last bits."""
    guesses = _Guesses(grid)
    sums, marks = np.zeros((len(Kind), grid.size, LAYERS)), np.zeros(grid.size, np.uint32)
    first_s, (last_s, squared) = np.full(grid.size, np.inf), np.zeros((2, grid.size))
    for own in _counted(grid, rasters):
        watched_s = np.zeros(grid.size)
        for packed, (at, added, hours, _) in own:
            # From here on, that layer has the seconds watched of the part that was ever reached.
            added[:, REACH] = added[:, WATCHED] / added[:, REACH].clip(1e-9)
            sums[packed.kind, at] += added
            marks[at] |= hours
            watched_s[at] += added[:, WATCHED]
            seen = at[hours > 0]
            first_s[seen] = np.minimum(first_s[seen], packed.first_s)
            last_s[seen] = np.maximum(last_s[seen], packed.last_s)
        squared += watched_s**2
        if guessed := [pair for pair in own if pair[0].kind == Kind.GUESSED]:
            guesses.add(guessed)

    radar, ais = sums[Kind.RADAR] + sums[Kind.FILED_RADAR], sums[Kind.AIS] + sums[Kind.FILED_AIS]
    worth = np.where(radar[:, WATCHED] > 0, _worth_of_ais(radar, ais), 1)
    stated_s, touched_s, reached_s = (radar + worth[:, None] * ais)[:, WATCHED:].T
    every = sums.sum(axis=0)
    watched_s = stated_s + guesses.used_s
    watched_s = np.where(watched_s > 0, watched_s, guesses.quiet_s).clip(1e-9)
    span_s = np.minimum(3600.0 * np.bitwise_count(marks), (last_s - first_s).clip(0))
    best_s = np.maximum(watched_s, np.minimum(reached_s + guesses.reached_s, span_s))
    span_s *= best_s >= np.minimum(_GLIMPSE_S, _GLIMPSE * span_s)

    # What is not sure to have seen every vessel may have watched for nothing beyond the longest.
    filed_s = sums[Kind.FILED_RADAR, :, WATCHED] + worth * sums[Kind.FILED_AIS, :, WATCHED]
    sure_s = np.max([stated_s - filed_s, np.minimum(filed_s, span_s), guesses.longest_s], axis=0)
    sure_s = np.where(filed_s + guesses.used_s > 0, sure_s, watched_s).clip(1e-9)
    sure_s = np.where(reached_s > 1.01 * stated_s, np.minimum(sure_s, span_s), sure_s).clip(1e-9)
    stated = every[:, SECONDS] - sums[Kind.GUESSED, :, SECONDS]
    low = (stated + guesses.least) / np.maximum(touched_s + guesses.every_s, best_s)
    high = (stated + guesses.most) / np.minimum(sure_s, watched_s)
    # A craft that watches a share p of the time sees a passage by that chance: sum p (1 - p).
    every_s = every[:, WATCHED]
    chance = (every_s * span_s - squared).clip(0) / every_s.clip(1e-9) ** 2
    traffic = every[:, :WATCHED] * (span_s / best_s)[:, None]
    rest = (
        every_s * (span_s > 0),
        span_s / 3600,
        span_s / 3600 * watched_s / best_s,
        span_s / 3600 * chance,
        span_s * low,
        span_s * high,
        sums[Kind.GUESSED :, :, SECONDS].sum(axis=0) * span_s / best_s,
    )
    return np.column_stack([traffic, *rest, last_s]).astype(np.float32)


def _worth_of_ais(radar: Floats, ais: Floats) -> float:
    """The share of a radar's vessels that AIS has heard, in the squares that both have watched."""
    both_s = np.minimum(radar[:, WATCHED], ais[:, WATCHED])
    seen, heard = (its[:, SECONDS] @ (both_s / its[:, WATCHED].clip(1e-9)) for its in (radar, ais))
    return float(min(heard / seen, 1)) if seen else 1.0
