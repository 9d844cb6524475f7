"""The margins of a pattern's vessels and of a point's density. They come from the cells alone, and
probe no water, since every list of patterns and every point has one."""

import math
from functools import cached_property

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.posterior import footprints
from wakemap.model.fuse.present import Present, margins
from wakemap.model.fuse.present.margins import Evidence, Margin, Margins, Reading, When
from wakemap.model.learn.moments import Ints, runs
from wakemap.model.settings import present as settings
from wakemap.tracks import REST_M_S

_SLOW_M_S = 4 * REST_M_S
"""A pass that was not seen is taken to be so slow."""


class Doubts:
    def __init__(self, census: Census, present: Present, when: When) -> None:
        self._census, self._present, self._when = census, present, when
        self._cells = present.cells

    @cached_property
    def readings(self) -> list[Reading]:
        """By cell, what else its vessels may be."""
        stated_s = self._cells.stated_s
        return [(cause, its * stated_s) for cause, its in self._present.other_rates(self._when)]

    @cached_property
    def _sensors(self) -> Floats:
        """By cell, how many watched it at once. They saw the same vessels."""
        own_s = self._census.watches.seconds[self._cells.stream]
        return np.maximum(self._present.exposure.fleet[0] / own_s, 1)

    def of_components(self, some: Ints, vessels: float, watched: float, hour_s: float) -> Margin:
        """They have `vessels` in the share of their water that was `watched` at the map's hour,
        for `hour_s` seconds."""
        cells, first = self._cells, self._cells.starts[2 * some]
        if not len(at := runs(first, cells.starts[2 * some + 2] - first)):
            return Margin(0, 0, None)
        seconds, watched_s = cells.seconds[at], self._present.exposure.fleet[0, at]
        usual, sensors = seconds / watched_s, self._sensors[at]
        length_m = math.sqrt(12 * (cells.x[at].var() + cells.y[at].var())) + settings.LEAST_LENGTH_M
        flow = usual * np.hypot(*cells.stored["mean"][at, 2:].T) / length_m
        # Those that were in sight as a watch began are passes too.
        passes = flow @ (watched_s / sensors) + usual.sum()
        uneven, alone_s = margins.unevenness(watched_s / sensors, flow + 1e-30)
        pass_s = seconds @ (1 / sensors) / passes
        evidence = Evidence(
            passes / uneven,
            one=min(length_m / _SLOW_M_S / alone_s, 1),
            one_then=min(pass_s * float(sensors.mean()) / max(hour_s, 1), 1),
            watched=watched,
        )
        # Where nothing was watched at that hour, the other hours bound it.
        share = watched or 1
        readings = [(cause, its[at].sum() * share) for cause, its in self.readings]
        readings += [] if watched else [("unwatched", usual.sum())]
        return margins.around(vessels, self._when, evidence, readings).each()[0]

    def of_points(self, xy: Floats, density: Floats, watched_s: Floats) -> Margins:
        """`watched_s` are those of the map's hour, if it has one. The footprints blur a lane more
        than its `density` does, so theirs is one more reading."""
        at = self._index.reaching(footprints.box(xy))
        gains, ones = self._gains.take(at, axis=0), np.ones(len(at))
        near = footprints.Near(self._cells.stored.take(at), at, ones, 0 * ones, 0 * ones)
        counts, passes = np.zeros((len(xy), gains.shape[1])), np.zeros(len(xy))
        alone = near.cells["passes"] / self._sensors.take(at)
        for tile in footprints.tiles(xy, near):
            counts[tile.points] = tile.density @ gains.take(tile.cells, axis=0)
            passes[tile.points] = tile.density @ (alone.take(tile.cells) / tile.peak)
        blurred, *others = counts.T * (watched_s > 0)
        sharper = np.where(blurred > 0, density / blurred.clip(1e-12), 1).clip(max=settings.SHARPER)
        causes = [cause for cause, _ in self.readings]
        readings: list[Reading] = [("few_vessels", blurred)]
        readings += zip(causes, (its * sharper for its in others), strict=True)
        side_m = settings.AROUND_M
        # A guessed watch may be overstated, and most of all at its rim.
        guessed = [
            its for its, cause in zip(others, causes, strict=True) if cause == "guessed_watch"
        ]
        more = np.max([blurred, *guessed], axis=0) / blurred.clip(1e-30)
        sure_s = watched_s / more.clip(1, settings.SHARPER) ** 2
        share = side_m / _SLOW_M_S / sure_s.clip(1)  # Of a vessel, for one more pass.
        share = np.where(watched_s > 0, share.clip(max=1), share)
        watched = (watched_s > 0) & ((share < 1) | (passes >= 1))  # For longer than a glimpse.
        doubt = settings.POINT_DOUBT * density
        evidence = Evidence(passes, share * 1e6 / side_m**2, doubt=doubt, watched=1.0 * watched)
        return margins.around(density, self._when, evidence, readings)

    @cached_property
    def _gains(self) -> Floats:
        """(n, 1 + readings): what turns each cell's seconds into vessels, times a million."""
        others = (its / self._cells.stated_s for _, its in self.readings)
        return 1e6 * np.column_stack([self._present.rates(self._when), *others])

    @cached_property
    def _index(self) -> footprints.Index:
        return footprints.Index(footprints.places(self._cells.stored))
