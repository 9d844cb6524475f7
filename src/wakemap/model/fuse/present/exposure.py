"""For how long the fleet has watched each cell: the *exposure* that divides its vessel time.

Sensors that state their watch add up, since each sends every vessel that it sees. Where radar and
AIS both watch, the kind that sees fewer of a pattern's vessels counts for as much less. A caller
that says nothing and moves counts only where none of them has looked.

Each place has its own present: the latest time of the streams that have watched it.
"""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.present.assumed import Assumed
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.watches import PIXEL_M, PIXELS
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses, stays
from wakemap.model.publish.stays import AIS, ASSUMED, RADAR
from wakemap.model.settings import present as settings

_PROBES = np.sqrt(1.5) * np.array([[-1], [0], [1]])
"""Three points along a cell's longer axis have the spread of its rows."""
_MEMORY_S = pulses.MEMORY_S[:, None]


class Tiles:
    """Keeps the same array for the same tiles, by which each stream knows that its sheets serve."""

    def __init__(self) -> None:
        self._last = np.zeros(0, np.int64)

    def distinct(self, keys: Ints) -> Ints:
        if not np.array_equal(tiles := np.unique(keys), self._last):
            self._last = tiles
        return self._last


class Exposure:
    """The arrays have a column for each cell. Those of three rows are of all time, of now and of
    recently."""

    def __init__(self, census: Census, cells: Traffic, labels: Ints, tiles: Tiles) -> None:
        """`labels` has each component's pattern, or -1."""
        self._watches, self._cells = census.watches, cells
        self._now, watched_s = (
            np.array([(own.now, own.seconds) for own in census.watches], float).reshape(-1, 2).T
        )
        own_t, unbroken = (
            self._now[cells.stream],
            np.vstack([watched_s, pulses.faded_watch_s(watched_s)])[:, cells.stream],
        )
        vessels = np.bincount(census.stream, pulses.lately(census.records)[1], len(self._now))
        self._assumed = assumed = Assumed(census.watches, vessels.astype(float), cells)
        by_sensor, sheets_t, own = self._sampled(tiles)
        self.now: Floats = np.maximum(np.maximum(own_t, sheets_t), assumed.now)
        self.left = np.exp((own_t - self.now) / _MEMORY_S)
        """(2, n): what is left by then of its stream's pulses."""
        by_sensor[:, 1:] *= np.exp((sheets_t - self.now) / _MEMORY_S)

        shares = pulses.shares(census.records)[:, cells.component]
        stated = by_sensor[RADAR, 0] + by_sensor[AIS, 0] > 0
        roves = np.array(
            [((w.stays.table["sensor"] == ASSUMED) & ~w.boxed).any() for w in census.watches], bool
        )
        self.counted: Floats = np.where(
            stated & roves[cells.stream], shares.sum(axis=0).clip(1e-4, 1), 1
        )
        """The share of its vessel time that counts."""
        weights = np.vstack(
            [_kinds(by_sensor[:2, 0], cells.seconds * shares, labels[cells.component] + 1), ~stated]
        )
        fleet = (by_sensor * weights[:, None]).sum(axis=0)
        fleet[0] += assumed.seconds
        fleet[1:] += assumed.faded * np.exp((assumed.now - self.now) / _MEMORY_S)

        # A cell has rows all the same where its own stream's water was rounded away.
        unseen = (own[0] <= 0) & (assumed.own < 0)
        self.own: Floats = np.where(own[0] > 0, own, unbroken)
        """Its own stream's, as of that stream's time."""
        least = self.own * np.vstack([np.ones(len(own_t)), self.left])
        self.fleet: Floats = np.where(unseen, np.maximum(fleet, least), fleet)
        self.fleet[0] = self.fleet[0].clip(1)
        others = by_sensor[AIS, 0] + by_sensor[ASSUMED, 0] + assumed.seconds
        self.plain: Floats = np.where(others > 0, 0, by_sensor[RADAR, 0])
        """(n,) That of all time, where it is a plain sum as `at` gives it. Elsewhere 0."""

    def since(self, at: Ints, t: Floats) -> Floats:
        """The time for which these cells were watched from these times on. Sensors that watched
        together do not make it pass any faster."""
        drawn, now = self._drawn
        point, stay, share = drawn.covering(self._cells.x[at], self._cells.y[at])
        own = drawn.table[stay]
        share *= (stays.share_since(own, t[point]) - stays.share_since(own, now[stay])).clip(0)
        seconds = np.bincount(point, share * own["seconds"], len(at)) + self._assumed.since(at, t)
        return np.minimum(seconds, self.now[at] - t).clip(0)

    def at(self, x: Floats, y: Floats) -> tuple[Floats, Floats]:
        """The seconds for which sensors have watched some points, and when one last did, or NaN."""
        drawn, now = self._drawn
        point, stay, share = drawn.covering(x, y)
        seconds, last_t = self._assumed.at(x, y)
        np.maximum.at(last_t, point, np.minimum(drawn.table["end"], now)[stay])
        seconds += np.bincount(point, share * drawn.table["seconds"][stay], len(x))
        return seconds, np.where(seconds > 0, last_t, np.nan)

    @cached_property
    def _drawn(self) -> tuple[stays.Stays, Floats]:
        """All stays but the boxes of `Assumed`, and the time of each one's stream."""
        every = stays.joined([watch.stays for watch in self._watches])
        drawn = ~np.concatenate([np.zeros(0, bool), *(watch.boxed for watch in self._watches)])
        return every.take(drawn), self._now.repeat([len(watch.boxed) for watch in self._watches])[
            drawn
        ]

    def _sampled(self, tiles: Tiles) -> tuple[Floats, Floats, Floats]:
        """(sensors, 3, n) the fleet's exposure in the streams' sheets, and as of when. Then (3, n)
        that of each cell's own stream."""
        cells, count = self._cells, len(self._cells.x)
        by_sensor, now, own = (
            np.zeros((3, 3, 3 * count)),
            np.full(3 * count, -np.inf),
            np.zeros((3, 3 * count)),
        )
        if all(watch.boxed.all() for watch in self._watches):
            return by_sensor[:, :, :count], now[:count], own[:, :count]
        x, y = (
            (cells.x + _PROBES * cells.axis[0]).ravel(),
            (cells.y + _PROBES * cells.axis[1]).ravel(),
        )
        wanted = tiles.distinct(keys := stays.tiles_of(x, y))
        tile, stream = wanted.searchsorted(keys), np.tile(cells.stream, 3)
        pixel = (x // PIXEL_M % PIXELS * PIXELS + y // PIXEL_M % PIXELS).astype(np.int64)
        sheets = [
            (k, *sheet) for k, watch in enumerate(self._watches) for sheet in watch.sheets(wanted)
        ]
        tile_t, stacks = np.full(len(wanted), -np.inf), []
        for sensor in sorted({sheet[1] for sheet in sheets}):
            streams, _, places, values = zip(
                *(sheet for sheet in sheets if sheet[1] == sensor), strict=True
            )
            whose, where = (
                np.repeat(streams, [len(each) for each in places]),
                wanted.searchsorted(np.concatenate(places)),
            )
            np.maximum.at(tile_t, where, self._now[whose])
            if len(where):
                stacks.append((sensor, whose, where, np.concatenate(values)))
        for sensor, whose, where, stack in stacks:
            keys, asked = whose * len(wanted) + where, stream * len(wanted) + tile
            at = keys.searchsorted(asked).clip(max=len(keys) - 1)
            own += stack[at, pixel].T * (keys[at] == asked)
            stack[:, :, 1:] *= np.exp((self._now[whose] - tile_t[where]) / _MEMORY_S).T[:, None]
            held, sums = moments.sum_by(where, stack)
            (total := np.zeros((len(wanted), PIXELS**2, 3), float))[held] = sums
            by_sensor[sensor] = total[tile, pixel].T
        probe_t = np.where(by_sensor[:, 0].any(axis=0), tile_t[tile], -np.inf).reshape(3, count)
        latest = probe_t.max(axis=0)
        fleet, mine = by_sensor.reshape(3, 3, 3, count), own.reshape(3, 3, count)
        fleet[:, 1:] *= np.exp((probe_t - latest.clip(0)) / _MEMORY_S[:, None])
        weights = _weights(mine[0], fleet[:, 0].sum(axis=0))
        return (fleet * weights).sum(axis=2), latest, (mine * weights).sum(axis=1)


def _weights(own: Floats, fleet: Floats) -> Floats:
    """(3, n) for a cell's probes. Each row counts by 1 / exposure, so their mean is the harmonic
    one. A probe that its own stream hardly saw stands for no rows."""
    weights = (own >= settings.LEAST_SIGHT * own.max(axis=0)) / np.maximum(fleet, 1e-3)
    weights = np.where(own.any(axis=0), weights, 1)
    return weights / weights.sum(axis=0)


def _kinds(watched_s: Floats, seconds: Floats, groups: Ints) -> Floats:
    """(2, n): what a second of RADAR and of AIS counts for, from exposures and vessel times."""
    both: NDArray[np.bool_] = watched_s.min(axis=0) >= settings.KINDS_S
    vessels = (
        np.array([np.bincount(groups, each * both, 1) for each in seconds / watched_s.clip(1)])
        + 1e-6
    )
    return np.where(watched_s.all(axis=0), (vessels / vessels.max(axis=0))[:, groups], 1)
