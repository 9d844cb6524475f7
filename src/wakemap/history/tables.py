"""A day's *table*: all craft's sheets added up, with a row for each square.

Each sensor sends every vessel that it sees. So the traffic of a square is what all have seen, over
the time for which all have watched. The table has that times the hours in which any did, and so the
tables of several days add up.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.history.grid import Grid
from wakemap.history.sheet import LAYERS, SECONDS, WATCHED, Kind, Packed

HOURS, CHANCE, DOUBT, LAST_S, COLUMNS = range(LAYERS, LAYERS + 5)
"""After a sheet's layers: the hours; those times the variance that unwatched moments add to each
passage; those times the relative error of guessed watches; and when in the day it was last watched.
"""
Table = NDArray[np.float32]

_GLIMPSE_S, _GLIMPSE = 60, 0.1
"""A square counts as unwatched under so many seconds, if that is under this share of its hours."""
_GUESS = 0.15


def table(grid: Grid, sheets: Iterable[tuple[int, Packed]]) -> Table:
    """Each sheet comes with its craft. The result depends on their order, in its last bits."""
    by_craft = defaultdict[int, list[Packed]](list)
    for craft, sheet in sheets:
        by_craft[craft].append(sheet)
    sums, marks = np.zeros((len(Kind), grid.size, LAYERS)), np.zeros(grid.size, np.uint32)
    first_s, last_s = np.full(grid.size, np.inf), np.zeros(grid.size)
    squared, guessed, longest = np.zeros((3, grid.size))
    for its in by_craft.values():
        watched_s, guessed_s, has_traffic = np.zeros((3, grid.size))
        for sheet in its:
            at, own, hours = sheet.raster()
            sums[sheet.kind, at] += own
            marks[at] |= hours
            watched_s[at] += own[:, WATCHED]
            if sheet.kind == Kind.GUESSED:
                guessed_s[at] += own[:, WATCHED]
                has_traffic[at] += own[:, SECONDS]
            at = at[hours > 0]
            first_s[at] = np.minimum(first_s[at], sheet.first_s)
            last_s[at] = np.maximum(last_s[at], sheet.last_s)
        squared += watched_s**2
        if guessed_s.any():  # Its box may have water that it cannot see, and that others can.
            guessed += guessed_s * (has_traffic > 0)
            longest = np.maximum(longest, guessed_s)

    radar_s, ais_s = sums[Kind.RADAR, :, WATCHED], sums[Kind.AIS, :, WATCHED]
    watched_s = radar_s + ais_s * np.where(radar_s > 0, _worth_of_ais(sums), 1) + guessed
    is_guess = (guessed > 0) | (watched_s == 0)
    watched_s = np.where(watched_s > 0, watched_s, longest)
    span_s = np.minimum(3600.0 * np.bitwise_count(marks), (last_s - first_s).clip(0))
    span_s *= (watched_s > 0) & (watched_s >= np.minimum(_GLIMPSE_S, _GLIMPSE * span_s))
    every, found = sums.sum(axis=0), np.zeros((grid.size, COLUMNS), np.float32)
    found[:, :WATCHED] = every[:, :WATCHED] * (span_s / watched_s.clip(1e-9))[:, None]
    found[:, WATCHED], found[:, LAST_S] = (every_s := every[:, WATCHED]) * (span_s > 0), last_s
    # A craft that watches a share p of the time sees a passage by that chance: sum p (1 - p).
    chance = (every_s * span_s - squared).clip(0) / every_s.clip(1e-9) ** 2
    # Craft that guess may have seen other vessels in one square, and not the same.
    doubt = is_guess * (_GUESS + (guessed / longest.clip(1e-9) - 1).clip(0) / 2)
    found[:, [HOURS, CHANCE, DOUBT]] = (span_s / 3600 * [np.ones(grid.size), chance, doubt]).T
    return found


def _worth_of_ais(sums: Floats) -> float:
    """The share of a radar's vessels that AIS has heard, in the squares that both have watched."""
    seconds, watched_s = (sums[[Kind.RADAR, Kind.AIS], :, layer] for layer in (SECONDS, WATCHED))
    radar, ais = (seconds * watched_s.min(axis=0) / watched_s.clip(1e-9)).sum(axis=1)
    return float(min(ais / radar, 1)) if radar else 1.0
