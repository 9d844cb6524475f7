"""A world: its traffic as the craft see it, and the truth behind that."""

import itertools
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats
from wakemap.batch import Batch, Disc, Polygon, Watch, Water
from wakemap.lab.worlds.flows import Ints, Raster
from wakemap.lab.worlds.patrols import Patrols
from wakemap.lab.worlds.patterns import draw_flows
from wakemap.lab.worlds.recipe import Recipe
from wakemap.lab.worlds.sectors import Sectors
from wakemap.lab.worlds.sensing import AT_REST, Sensor
from wakemap.lab.worlds.shapes import log_uniform
from wakemap.lab.worlds.vessels import SPEED_LAWS, Vessels, tide_factors

MIN_VESSELS = 25
"""Even the rarest pattern has this many, so that it deserves to be listed."""
_PASS_ROWS, _PASS_GAP_S, _PASS_STEP_S = 7, 20, 4
_LONGEST_STEP_S = 10
_IDLE_S = 10
"""A sensor that has no rows says so this often."""
_LOOK_S = 10
"""How often it is asked what craft that move can see."""
_FLOWS, _SETTING, _VESSELS, _SCANS, _FRESH, _PATROLS, _SILENCE = range(7)


@dataclass(frozen=True)
class Passes:
    """Measurements of vessels that no craft has learned from, sorted by vessel."""

    vessel: Ints
    """0, 1, 2... with no gaps."""
    pattern: Ints
    xy: Floats
    velocity: Floats
    mean: Floats
    """The true mean velocity of the vessel's pattern at `xy`."""
    noise_m_s: Floats

    def of(self, vessels: Ints) -> "Passes":
        """Only these vessels' rows."""
        keep = np.isin(self.vessel, vessels)
        columns = {name: column[keep] for name, column in vars(self).items()}
        columns["vessel"] = np.unique(columns["vessel"], return_inverse=True)[1]
        return Passes(**columns)


class World:
    """The same arguments give the same world in any process. Times named `_s` count from 0."""

    def __init__(self, kind: str, recipe: Recipe, seed: int, area: Area, sectors: int) -> None:
        self.kind, self.recipe, self.seed, self.area = kind, recipe, seed, area
        self.flows = draw_flows(Raster(area), recipe, self._rng(_FLOWS))
        rng = self._rng(_SETTING)
        self.sectors = Sectors(area, sectors, rng.choice(recipe.layouts), rng)
        self.weave, self.sheer = rng.uniform(*recipe.weave), np.radians(recipe.sheer_deg)
        self._speed_law = rng.choice(SPEED_LAWS)
        self._sensors = [self._draw_sensor(sector, rng) for sector in range(sectors)]
        if recipe.wrong_clock_s:
            wrong = rng.integers(sectors)
            off_s = rng.choice((-1, 1)) * log_uniform(rng, recipe.wrong_clock_s)
            self._sensors[wrong] = replace(self._sensors[wrong], clock_s=off_s)
        self._sighted = rng.permutation(sectors) >= int(recipe.blind * sectors)
        self._says = self._rng(_SILENCE).permutation(sectors) >= round(recipe.silent * sectors)
        self._outlines: dict[int, Water] = {}
        self.patrols: Patrols | None = None
        if recipe.motion != "stand":
            self.patrols = Patrols(area, self.sectors, recipe, partial(self._rng, _PATROLS))
        share = self.flows.share / self.flows.share[self.flows.born_s == 0].sum()
        self.vessel_counts = np.maximum(share * recipe.vessels * sectors, MIN_VESSELS).astype(int)
        vessels = self._vessels(self.vessel_counts, _VESSELS)
        self.twentieth_s = np.array(
            [np.sort(vessels.starts_s[vessels.pattern == k])[19] for k in range(len(self.flows))]
        )
        """When each pattern's twentieth vessel sets out."""
        self._moorings = self._draw_moorings(vessels.xy[vessels.under_way], rng)

    def places(self, at_s: float) -> tuple[Floats, NDArray[np.bool_]]:
        """Each craft's position, (craft, 2), and whether it is on."""
        if self.patrols:
            return self.patrols.at(at_s)
        return self.sectors.centres, np.ones(len(self.sectors), bool)

    def seeing(self, xy: Floats, at_s: float) -> tuple[Ints, Ints]:
        """Pairs of a point's index and a craft that sees it, in the order of the points."""
        point, craft = self.patrols.seeing(xy, at_s) if self.patrols else self.sectors.seeing(xy)
        return point[self._sighted[craft]], craft[self._sighted[craft]]

    def sailing(self, seconds: Iterable[int]) -> Iterator[tuple[int, Vessels]]:
        """The vessels that `traffic` is made from, as each of the rising seconds begins."""
        vessels = self._vessels(self.vessel_counts, _VESSELS)
        for second in seconds:
            while vessels.now_s < second:
                vessels.advance(min(second - vessels.now_s, _LONGEST_STEP_S))
            yield second, vessels

    def traffic(
        self, sector_indices: Iterable[int], start_t: float, seconds: Iterable[int] | None = None
    ) -> Iterator[list[tuple[int, Batch, Ints]]]:
        """For ever, each second's (craft, batch, true labels).

        A batch's watch covers the time since the craft's last batch, or since it took off. A sensor
        that sees nothing sends an empty batch now and then. A craft's batches do not depend on
        which others are asked for. With rising `seconds`, only those are scanned, and the vessels
        move in longer steps between them.
        """
        rngs = {s: self._rng(_SCANS, s) for s in sector_indices if self._sighted[s]}
        resting = np.column_stack([self._moorings, np.zeros_like(self._moorings)])
        resting_ids = -1 - np.arange(len(resting))
        swing = self._rng(_SCANS).uniform((0, 0.005, 0), (0.25, 0.03, 7), (len(resting), 3)).T
        stop_s, outage_s = self.recipe.outage_s or (0, 0)
        unsaid_s, last = np.zeros(len(self.sectors)), None
        for second, vessels in self.sailing(itertools.count() if seconds is None else seconds):
            drift = swing[0] * np.exp(1j * (swing[1] * second + swing[2]))  # Swinging at anchor.
            resting[:, 2], resting[:, 3] = drift.real, drift.imag
            moving = vessels.under_way
            states = np.concatenate([np.hstack([vessels.xy, vessels.velocity])[moving], resting])
            ids = np.concatenate([vessels.id[moving], resting_ids])
            labels = np.concatenate([vessels.pattern[moving], np.full(len(resting), AT_REST)])
            point, seen_by = self.seeing(states[:, :2], second)
            order = np.argsort(seen_by.astype(np.int16), kind="stable")
            bounds = np.searchsorted(seen_by[order], np.arange(len(self.sectors) + 1))
            scans, base_t = [], start_t + outage_s * (second >= stop_s)
            places, on = self.places(second)
            unsaid_s += 1 if last is None else second - last
            unsaid_s[~on], last = 0, second
            for craft, rng in rngs.items():
                if not on[craft] or (second + craft) % self.recipe.scan_s:
                    continue
                sensor, mine = self._sensors[craft], point[order[bounds[craft] : bounds[craft + 1]]]
                if self.patrols:
                    sensor = sensor.within(places[craft], self.recipe.sight_m)
                batch, truth = sensor.scan(
                    states[mine], ids[mine], labels[mine], second, base_t, rng
                )
                if self._says[craft] and (len(batch) or unsaid_s[craft] >= _IDLE_S):
                    end_t = base_t + second + sensor.clock_s + 1
                    watch = Watch(end_t, float(unsaid_s[craft]), self._water(craft, places[craft]))
                    batch, unsaid_s[craft] = replace(batch, watch=watch), 0
                if batch:
                    scans.append((craft, batch, truth))
            yield scans

    def velocity(self, pattern: Ints | int, xy: Floats, at_s: float) -> Floats:
        """The true mean, (n, 2)."""
        return self.flows.velocity(pattern, xy) * tide_factors(self.recipe.tide, at_s, xy)

    def fresh(self, at_s: float, vessels: int = 4000) -> Passes:
        """About so many new vessels, each measured every 20 s for the two minutes up to `at_s`.

        They sail where the traffic is at that time, in its tide. Only what lies in water that
        some craft has seen by then is kept.
        """
        counts = np.ceil(self.vessel_counts * vessels / self.vessel_counts.sum()).astype(int)
        fleet, rng = self._vessels(counts, _FRESH), self._rng(_FRESH, 1)
        last = int(at_s // _PASS_STEP_S)
        wanted = range(last, -1, -_PASS_GAP_S // _PASS_STEP_S)[:_PASS_ROWS]
        rows, tide = [], self.recipe.tide
        for step in range(last + 1):
            if step in wanted:
                state = np.column_stack([fleet.id, fleet.pattern, fleet.xy, fleet.velocity])
                then, now = (tide_factors(tide, s, fleet.xy) for s in (fleet.now_s, at_s))
                state[:, 4:] *= now / then
                rows.append(state[fleet.under_way])
            fleet.advance(_PASS_STEP_S)
        table = np.concatenate(rows)
        seen_by = self._first_to_see(table[:, 2:4], at_s)
        point = np.flatnonzero(seen_by >= 0)
        point = point[np.argsort(table[point, 0], kind="stable")]
        table, seen_by = table[point], seen_by[point]
        for sector in np.unique(seen_by):
            mine = seen_by == sector
            table[mine, 2:] = self._sensors[sector].measure(table[mine, 2:], rng)
        pattern, xy = table[:, 1].astype(np.int64), table[:, 2:4]
        return Passes(
            vessel=np.unique(table[:, 0], return_inverse=True)[1],
            pattern=pattern,
            xy=xy,
            velocity=table[:, 4:],
            mean=self.velocity(pattern, xy, at_s),
            noise_m_s=np.array([sensor.noise_m_s for sensor in self._sensors])[seen_by],
        )

    def _first_to_see(self, xy: Floats, until_s: float) -> Ints:
        """For each point, a craft, or -1."""
        found = np.full(len(xy), -1)
        for at_s in range(0, int(until_s) + 1, _LOOK_S) if self.patrols else (0,):
            if not len(unseen := np.flatnonzero(found < 0)):
                break
            point, craft = self.seeing(xy[unseen], at_s)
            point, first = np.unique(point, return_index=True)
            found[unseen[point]] = craft[first]
        return found

    def _water(self, craft: int, place: Floats) -> Water:
        if self.patrols:
            x, y = place.tolist()
            return Disc(x, y, self.recipe.sight_m * self.recipe.stated_range)
        if craft not in self._outlines:
            self._outlines[craft] = Polygon(*map(tuple, self.sectors.outline(craft, 32).T.tolist()))
        return self._outlines[craft]

    def _rng(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng(
            [self.seed, zlib.crc32(self.kind.encode()), len(purpose), *purpose]
        )

    def _vessels(self, counts: Ints, purpose: int) -> Vessels:
        tide, rng = self.recipe.tide, self._rng(purpose)
        return Vessels(self.flows, counts, self._speed_law, self.weave, self.sheer, tide, rng)

    def _draw_sensor(self, sector: int, rng: np.random.Generator) -> Sensor:
        recipe = self.recipe
        clutter_hz = rng.uniform(*recipe.clutter_hz)
        # From a few fixed reflectors in some sectors, and from all over the water in others.
        reflectors = rng.choice((3, 30, 300)) if clutter_hz else 0
        return Sensor(
            salt=int(rng.integers(1 << 31)),
            noise_m_s=log_uniform(rng, recipe.noise_m_s),
            noise_m=log_uniform(rng, recipe.noise_m),
            bias_m_s=rng.normal(0, recipe.bias_m_s, 2),
            clock_s=rng.normal(0, recipe.clock_s),
            report_hz=recipe.report_hz and log_uniform(rng, recipe.report_hz),
            tracks=rng.random() < recipe.tracked,
            track_life_s=log_uniform(rng, recipe.track_life_s),
            clutter_hz=clutter_hz,
            clutter_xy=self.sectors.sample(sector, reflectors, rng),
        )

    def _draw_moorings(self, moving_xy: Floats, rng: np.random.Generator) -> Floats:
        count = len(self.sectors)
        moving = np.bincount(self.sectors.seeing(moving_xy)[1], minlength=count)
        resting = np.round(rng.exponential(self.recipe.at_rest, count)).astype(int)
        if self.recipe.fill_to:  # At least one each, so that no sector ever falls silent.
            resting = np.maximum(resting, np.maximum(self.recipe.fill_to - moving, 1))
        return np.concatenate([self.sectors.sample(s, n, rng) for s, n in enumerate(resting)])
