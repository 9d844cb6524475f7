"""A day's *table*: all craft's rasters added up, with a row for each square.

The table has the traffic that was seen, and so the tables of several days add up. Where several
sensors watched at once, each has sent every vessel, and their sum is divided by their number. The
files of one source are one sensor's, however often they state the same hours.

What becomes of a gap in a square's watch depends on its cause:

- A sensor that moves was elsewhere. Its traffic is scaled up to the clock hours in which it came.
- One that stands has said that it was off. The gap is not among the hours.
- A file or a guessed watch was silent, perhaps because its water was empty. The gap is among the
  hours, and adds nothing but to the high reading.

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
from wakemap.history.grid import Grid, Ints
from wakemap.history.rasters import (
    LAYERS,
    REACH,
    SECONDS,
    WATCHED,
    Kind,
    PackedRaster,
    Raster,
)

HOURS, REACHED, CHANCE, LOW, HIGH, GUESSED, SPAN, LAST_S, COLUMNS = range(WATCHED + 1, WATCHED + 10)
"""After a raster's `WATCHED`: the hours; those times the share of the square that was reached, and
times the variance that unwatched moments add to each passage; the two other readings of its
`SECONDS`, and how many of them a guessed watch or a file has; the hours over which its traffic is
averaged, which a place may set; and when it was last watched."""
Table = NDArray[np.float32]

_GLIMPSE_S, _GLIMPSE = 60, 0.1
"""A square counts as unwatched under so many seconds, if that is under this share of its hours."""
_SLIVER_S = 90
"""A watch may reach so far over midnight, only because its first or last rows stand for a while."""
_NEARBY = 4
"""Squares across."""
_EVEN = 0.95
"""A sensor stands if it has watched half of its squares for this share of its longest."""
_MARK_BITS = 16
_FEW_S = 50
"""Of vessel time in a square. With much less, AIS and radar compare there as they do overall."""


class _Hours:
    """The clock hours in which some rasters have watched each square."""

    def __init__(self, size: int) -> None:
        self._bits = np.zeros(size, np.uint32)
        self._first_s, self.last_s = np.full(size, np.inf), np.zeros(size)

    def add(self, packed: PackedRaster, at: Ints, hours: NDArray[np.uint32]) -> None:
        self._bits[at] |= hours
        seen = at[hours > 0]
        self._first_s[seen] = np.minimum(self._first_s[seen], packed.first_s)
        self.last_s[seen] = np.maximum(self.last_s[seen], packed.last_s)

    @property
    def seconds(self) -> Floats:
        between_s = (self.last_s - self._first_s).clip(0)
        return np.asarray(np.minimum(3600.0 * np.bitwise_count(self._bits), between_s))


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
) -> tuple[Iterable[list[tuple[PackedRaster, Raster]]], NDArray[np.bool_]]:
    """By craft; and by kind, the squares whose files are of one source. In any other, a part of a
    square adds nothing where its like has watched the whole as long."""
    by_craft = defaultdict[int, list[tuple[PackedRaster, Raster]]](list)
    whole_s, marks = np.zeros((len(Kind), grid.size)), np.zeros((len(Kind), grid.size), np.uint32)
    for craft, packed in rasters:
        at, sums, *_ = raster = packed.unpacked()
        day_s = grid.start(packed.day + 1) - grid.start(packed.day)
        is_brief = sums[:, WATCHED].max(initial=0) < _SLIVER_S and not sums[:, SECONDS].any()
        if not (is_brief and (packed.first_s <= 0 or packed.last_s >= day_s)):
            by_craft[craft].append((packed, raster))
            whole_s[packed.kind, at] += sums[:, WATCHED] * (sums[:, REACH] >= 1)
            marks[packed.kind, at] |= raster.busy
    bits, is_one = np.bitwise_count(marks), np.zeros(marks.shape, bool)
    # Release 0.9.0 left no marks. Its AIS files are mostly one ledger's, and its radars are not.
    is_one[Kind.FILED_RADAR] = bits[Kind.FILED_RADAR] == _MARK_BITS
    is_one[Kind.FILED_AIS] = bits[Kind.FILED_AIS] <= _MARK_BITS
    for own in by_craft.values():
        for packed, (at, sums, *_) in own:
            reach, others_s = sums[:, REACH], whole_s[packed.kind, at] * ~is_one[packed.kind, at]
            is_part = (reach < 1) & (sums[:, WATCHED] > 0)  # A way may begin beyond the watch.
            sums[is_part & (others_s * reach >= 0.9 * sums[:, WATCHED])] = 0
    return by_craft.values(), is_one


def _moves(kind: Kind, sums: Floats) -> bool:
    """The water of AIS changes with what it hears."""
    watched_s = sums[(sums[:, REACH] >= sums[:, REACH].max(initial=0)), WATCHED]
    is_even = not len(watched_s) or np.median(watched_s) >= _EVEN * watched_s.max()
    return not (is_even or kind in (Kind.AIS, Kind.FILED_AIS))


def table(grid: Grid, rasters: Iterable[tuple[int, PackedRaster]]) -> Table:
    """Each raster comes with its craft. The result depends on their order, in its last bits."""
    guesses, (by_craft, is_one) = _Guesses(grid), _counted(grid, rasters)
    sums, (squared, told_s) = np.zeros((len(Kind), grid.size, LAYERS)), np.zeros((2, grid.size))
    every_hour, whole_hours = _Hours(grid.size), _Hours(grid.size)
    silent = {kind: _Hours(grid.size) for kind in Kind if kind >= Kind.GUESSED}
    for own in by_craft:
        watched_s = np.zeros(grid.size)
        for packed, (at, added, hours, _) in own:
            moves = _moves(packed.kind, added)
            # From here on, that layer has the seconds watched of the part that was ever reached.
            added[:, REACH] = added[:, WATCHED] / added[:, REACH].clip(1e-9)
            sums[packed.kind, at] += added
            watched_s[at] += added[:, WATCHED]
            every_hour.add(packed, at, hours)
            if moves or packed.kind in silent:
                whole_hours.add(packed, at, hours)
            else:
                told_s[at] += added[:, REACH]
            if packed.kind in silent and not moves:
                silent[packed.kind].add(packed, at, hours)
        squared += watched_s**2
        if guessed := [pair for pair in own if pair[0].kind == Kind.GUESSED]:
            guesses.add(guessed)

    every, filled = sums.sum(axis=0), sums.copy()
    for kind in Kind.FILED_RADAR, Kind.FILED_AIS:
        _fill(filled[kind], silent[kind].seconds, is_one[kind])
    of_radar, of_ais = _worth(*filled[: Kind.GUESSED] + filled[Kind.FILED_RADAR :])
    worth = np.array([of_radar, of_ais, 0 * of_ais, of_radar, of_ais])
    stated_s = (worth * sums[..., WATCHED]).sum(axis=0)
    filled_s, touched_s, reached_s = (worth * filled[..., WATCHED:].transpose(2, 0, 1)).sum(axis=1)
    lulls_s = (silent[Kind.GUESSED].seconds - guesses.reached_s).clip(0) * (guesses.used_s > 0)
    guessed_s = np.where(stated_s + guesses.used_s > 0, guesses.used_s, guesses.quiet_s)
    watched_s, span_s = (filled_s + guessed_s + lulls_s).clip(1e-9), every_hour.seconds
    best_s = np.maximum(watched_s, np.minimum(reached_s + guesses.reached_s + lulls_s, span_s))
    span_s *= best_s >= np.minimum(_GLIMPSE_S, _GLIMPSE * span_s)
    span_s = np.minimum(span_s, whole_hours.seconds + told_s)

    # What is not sure to have seen every vessel may have watched for nothing beyond the longest.
    filed_s = (worth * sums[..., WATCHED])[Kind.FILED_RADAR :].sum(axis=0)
    said_s = (stated_s + guessed_s).clip(1e-9)
    sure_s = np.max([stated_s - filed_s, np.minimum(filed_s, span_s), guesses.longest_s], axis=0)
    sure_s = np.where(filed_s + guesses.used_s > 0, sure_s, said_s)
    sure_s = np.where(reached_s > 1.01 * filled_s, np.minimum(sure_s, span_s), sure_s)
    stated = every[:, SECONDS] - sums[Kind.GUESSED, :, SECONDS]
    low = (stated + guesses.least) / np.maximum(touched_s + guesses.every_s, best_s)
    high = (stated + guesses.most) / np.min([sure_s, said_s, best_s], axis=0).clip(1e-9)
    # A craft that watches a share p of the time sees a passage by that chance: sum p (1 - p).
    every_s = every[:, WATCHED]
    chance = (every_s * span_s - squared).clip(0) / every_s.clip(1e-9) ** 2
    is_filled = np.max([its.seconds for its in silent.values()], axis=0) >= span_s
    scale, span_h = span_s / best_s, span_s / 3600
    rest = (
        every_s * (span_s > 0),
        span_h,
        span_h * watched_s / best_s,
        span_h * chance * ~is_filled,
        span_s * low,
        span_s * high,
        sums[Kind.GUESSED :, :, SECONDS].sum(axis=0) * scale,
        span_h,
        every_hour.last_s,
    )
    return np.column_stack([every[:, :WATCHED] * scale[:, None], *rest]).astype(np.float32)


def _fill(sums: Floats, span_s: Floats, is_one: NDArray[np.bool_]) -> None:
    """Takes the silences of files for watched, and one source's seconds for watched once."""
    watch = sums[:, WATCHED:]
    watch *= (span_s / sums[:, REACH].clip(1e-9)).clip(1)[:, None]
    np.minimum(watch, span_s[:, None], out=watch, where=(is_one & (span_s > 0))[:, None])


def _worth(radar: Floats, ais: Floats) -> tuple[Floats, Floats]:
    """In each square, the share of the vessels that radars have seen, and that AIS has heard. The
    kind that has more is taken to have all."""
    both_s = np.minimum(radar[:, WATCHED], ais[:, WATCHED])
    seen, heard = (its[:, SECONDS] * both_s / its[:, WATCHED].clip(1e-9) for its in (radar, ais))
    overall = min(heard.sum() / seen.sum(), 1) if seen.any() else 1.0
    ratio = np.where(both_s > 0, (heard + _FEW_S * overall + 1e-6) / (seen + _FEW_S), 1)
    return np.minimum(1 / ratio, 1), np.minimum(ratio, 1)
