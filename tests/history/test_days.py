"""From a craft's learner to a station's answers, with no fleet."""

from dataclasses import replace
from datetime import date
from itertools import chain, zip_longest
from types import SimpleNamespace

import numpy as np
import pytest
import shapely
from history.lanes import AN_HOUR, GATE, GRID, IN_ZONE, MONDAY, ZONE, scans
from msgspec import structs

from wakemap import gis, model
from wakemap.batch import Batch, Disc, Polygon
from wakemap.history import Grid, Recorder, places, summaries, tally
from wakemap.history.archive import Archive
from wakemap.history.past import Past
from wakemap.node.writing.learners import Learners
from wakemap.replication import Fold, joined

NOON = GRID.start(MONDAY) + 12 * 3600
LINE = places.GateLine(GRID, shapely.LineString(zip(*GATE.values(), strict=True)))
WATER = places.ZoneWater(GRID, shapely.Polygon(zip(*ZONE.values(), strict=True)))


class Craft:
    """A learner and a recorder on a ledger, which has all that they write."""

    def __init__(self, me=0, grid=GRID, is_coarse=False):
        self._is_coarse = is_coarse
        self.me, self.grid, self.ledger, self.written = me, grid, {}, 0
        self.sums, self.boots, self.batches = (b"", b""), 0, 0
        self.draft, self.sealed = b"", []
        self.boot()

    def boot(self):
        self.boots, self.position, self.piece = self.boots + 1, 0, b""
        records = {key: value for key, value in self.ledger.items() if value}
        face = SimpleNamespace(me=self.me, summaries={}, real_now=0.0, doubts=0)
        adoption = SimpleNamespace(news=lambda _: (), with_ids=lambda fine, _: fine)
        self.recorder = Recorder(self.grid, records, self._write, face, self._is_coarse)
        self._learners = Learners(face, records, self._write, adoption, recorder=self.recorder)

    def _write(self, key, value):
        self.ledger[key] = value
        self.written += len(value) * key.startswith("tally/")

    def fold(self, batches, generation=0):
        for batch in batches:
            stream, self.position = joined(self.me, self.boots, 1), self.position + 1
            place = {"call": (stream, 1, self.position), "position": self.position}
            place["draft"] = self.draft
            fold = Fold(stream, *self.sums, self.piece, batch, None, earlier=self.batches, **place)
            folded = self._learners.fold(fold, generation)
            *self.sums, self.piece, self.draft = folded[:4]
            self.sealed += folded.tallies
            self.batches += 1
        return self

    def tallies(self):
        return [*self.sealed, *self.recorder.tallies(self.draft)]


@pytest.fixture
def ask(tmp_path):
    def ask(place, *craft, days=(MONDAY,), generations=None):
        archive = Archive(tmp_path)
        archive.add(chain.from_iterable(its.tallies() for its in craft))
        archive.admit(archive.waiting(0))
        periods = [range(day, day + 1) for day in days]
        told = Past(craft[0].grid, archive, tmp_path).ask(place, periods, generations or {})
        archive.close()
        return told.whole if len(periods) == 1 else told.periods

    return ask


def holds(margin, truth):
    return margin[0] <= truth <= margin[1]


@pytest.mark.parametrize("every_s", [5, 30, 180])
def test_a_lane_is_counted_however_often_it_is_seen(ask, every_s):
    craft = Craft().fold(scans(NOON, 120, every_s))
    gate, zone = ask(LINE, craft), ask(WATER, craft)
    assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.08)
    assert holds(gate["margins"]["rightward"], AN_HOUR)
    assert (gate["leftward"], gate["watched"]) == (0, 1)
    assert gate["hours"] == pytest.approx(120 * every_s / 3600, abs=0.002)
    assert zone["vessels"] == pytest.approx(IN_ZONE, rel=0.08)


def test_a_line_that_turns_back_is_crossed_both_ways_and_one_outside_is_not_watched(ask):
    craft = Craft().fold(scans(NOON, 90))
    hook = shapely.LineString([(5000, 4000), (5000, 6000), (7000, 6000), (7000, 4000)])
    gate = ask(places.GateLine(GRID, hook), craft)
    assert [gate["rightward"], gate["leftward"]] == pytest.approx([AN_HOUR] * 2, rel=0.08)
    with_a_speck = shapely.LineString([(0, 0), (1e-320, 0), (14000, 9000)])
    assert ask(places.GateLine(GRID, with_a_speck), craft)["rightward"] >= 0
    far = ask(places.GateLine(GRID, shapely.LineString([(-900, 0), (-900, 900)])), craft)
    assert (far["watched"], far["hours"], far["last_watched"]) == (0, 0, None)


@pytest.mark.parametrize("cells", [1, 30, 160])
def test_the_densities_of_any_grid_add_up_to_the_vessels(ask, cells):
    found = ask(
        places.DensityCells(GRID, gis.bounds(GRID.area), cells, cells),
        Craft().fold(scans(NOON, 60)),
    )
    assert sum(found["densities"]) * (40 / cells) ** 2 == pytest.approx(12, rel=0.1)


def test_two_craft_over_one_lane_and_a_scan_in_two_batches_count_it_once(ask):
    halves = (batch[part::2] for batch in scans(NOON, 60) for part in (0, 1))
    gate = ask(LINE, Craft(0).fold(scans(NOON, 60)), Craft(1).fold(halves))
    assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.08)


def test_ais_that_hears_a_third_of_the_vessels_takes_none_from_a_radar_beside_it(ask):
    radar, ais = Craft(0).fold(scans(NOON, 90)), Craft(1).fold(scans(NOON, 90, each=3, ais=True))
    assert ask(LINE, radar, ais)["rightward"] == pytest.approx(AN_HOUR, rel=0.08)


def test_a_patrol_that_passes_now_and_then_gives_the_whole_rate(ask):
    def within_range(batch):
        x = 3000 + abs(15 * batch.watch.t % 12_000 - 6000)
        watch = structs.replace(batch.watch, water=Disc(x, 5000, 1500))
        return replace(batch[np.hypot(batch.x - x, batch.y - 5000) < 1500], watch=watch)

    gate = ask(LINE, Craft().fold(map(within_range, scans(NOON, 320, 5))))
    assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.12)
    assert gate["watched_s"] < 0.6 * 3600 * gate["hours"]


def cut(lane_y, water):
    """The scans of a lane 40 m wide, by a sensor that sees a disc, or a band about the lane."""
    for batch in scans(NOON, 40, 30):
        batch = replace(batch, y=lane_y + batch.track * 37 % 41 - 20.0)
        if isinstance(water, Disc):
            own = Disc(6000, lane_y + water.y, water.range_m)
            seen = np.hypot(batch.x - own.x, batch.y - own.y) < own.range_m
        else:
            south, north = (lane_y + its for its in water)
            own = Polygon((2000, 10_000, 10_000, 2000), (south, south, north, north))
            seen = (south <= batch.y) & (batch.y < north)
        yield replace(batch[seen], watch=structs.replace(batch.watch, water=own))


EDGES = {
    "polygon": [(-900, 30)],
    "river": [(-40, 40)],
    "rim": [Disc(0, -2000, 2060)],
    "abutting": [(-900, 30), (30, 900)],
    "abutting_on_the_lane": [(-900, 0), (0, 900)],
    "overlapping": [(-900, 30), (-900, 900)],
    "overlapping_beside_the_lane": [(30, 900), (-900, 900)],
    "one_edge_twice": [(-900, 30)] * 2,
    "discarded": [(-900, 30), (30, 900)],
}


@pytest.mark.long
@pytest.mark.parametrize("into_m", [25, 128, 230])
@pytest.mark.parametrize("case", EDGES)
def test_a_lane_at_the_edge_of_a_watch_is_within_its_margin(ask, case, into_m):
    lane_y = 19 * GRID.square_m + into_m
    craft = [Craft(k).fold(cut(lane_y, water)) for k, water in enumerate(EDGES[case])]
    gate = ask(LINE, *craft, generations={1: 8} if case == "discarded" else {})
    assert holds(gate["margins"]["rightward"], AN_HOUR)
    assert gate["margin_causes"]["rightward"] != "guessed_watch"
    if case != "one_edge_twice":  # It cannot be told from two parts that abut.
        assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.15)


@pytest.mark.parametrize("into_m", [25, 128, 230])
def test_a_place_across_the_edge_of_a_watch_is_watched_by_its_share(ask, into_m):
    south = 19 * GRID.square_m
    craft = Craft().fold(cut(south - 500, (-900, 500 + into_m)))
    line = shapely.LineString([(6000, south - 256), (6000, south + 256)])
    water = shapely.box(5000, south - 256, 7000, south + 256)
    for place in places.GateLine(GRID, line), places.ZoneWater(GRID, water):
        assert ask(place, craft)["watched"] == pytest.approx((256 + into_m) / 512, abs=0.02)


def unsaid(batches):
    return (replace(its, watch=None) for its in batches)


def test_a_sensor_that_states_no_watch_is_counted_with_a_narrow_margin(ask):
    gate = ask(LINE, Craft().fold(unsaid(scans(NOON, 120, 30))))
    assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.1)
    low, high = gate["margins"]["rightward"]
    assert [low, high * gate["watched"]] == pytest.approx([AN_HOUR] * 2, rel=0.4)


def shared_out(part, **watch):
    return (its[its.track % 3 == part] for its in scans(NOON, 150, 60, **watch))


def far_and_brief():
    """One caller sees the lane for an hour, and another goes on far away for four more."""
    far = (replace(its, y=its.y + 9000, track=its.track + 1) for its in scans(NOON, 300, 60))
    near = scans(NOON, 60, 60)
    return (Batch.joined([its.columns() for its in both if its]) for both in zip_longest(far, near))


GUESSES = {
    "shared_out": lambda: [Craft(part).fold(unsaid(shared_out(part))) for part in range(3)],
    "files": lambda: [Craft(k).fold(shared_out(k, source=f"file:{k}")) for k in range(3)],
    "two_callers": lambda: [
        Craft().fold(
            replace(its, watch=None, track=its.track * 2 + k)
            for its in scans(NOON, 150, 60)
            for k in (0, 1)
        )
    ],
    "one_stops": lambda: [Craft().fold(far_and_brief())],
}


@pytest.mark.long
@pytest.mark.parametrize("case", GUESSES)
def test_the_margin_holds_the_truth_where_a_guessed_watch_is_wrong(ask, case):
    gate, zone = (ask(place, *craft) for craft in [GUESSES[case]()] for place in (LINE, WATER))
    assert zone["vessels"] != pytest.approx(IN_ZONE, rel=0.4)
    for found, margin, truth in (
        (gate, gate["margins"]["rightward"], AN_HOUR),
        (zone, zone["margin"], IN_ZONE),
    ):
        assert margin[0] <= truth <= margin[1] * found["watched"]
    assert zone["margin_cause"]


def test_false_returns_are_no_traffic(ask):
    random = np.random.default_rng(185_701)

    def cluttered(batch):
        x, y, vx, vy = random.uniform((4000, 3500, -9, -9), (8000, 6500, 9, 9), (6, 4)).T
        false = Batch(batch.t[:6], x, y, vx, vy, random.integers(1 << 40, size=6))
        return replace(Batch.joined([batch.columns(), false.columns()]), watch=batch.watch)

    zone = ask(WATER, Craft().fold(map(cluttered, scans(NOON, 200, 2))))
    assert zone["vessels"] == pytest.approx(IN_ZONE, rel=0.12)


@pytest.mark.long
def test_rows_fall_on_the_fleets_own_days_in_any_order_and_a_day_may_have_25_hours(ask):
    grid, sunday = Grid(GRID.area, "America/New_York"), date(2026, 11, 1).toordinal()
    craft = Craft(grid=grid).fold(scans(grid.start(sunday + 2) + 3600, 30, 120, each=2))
    craft.fold(scans(grid.start(sunday) - 3600, 27 * 12, 300))
    days = ask(WATER, craft, days=range(sunday - 1, sunday + 4))
    assert [its["hours"] for its in days] == [1, 25, 1, 1, 0]
    assert days[3]["vessels"] == pytest.approx(IN_ZONE / 2, rel=0.1)


def test_boots_go_on_with_the_days_tally_and_lose_nothing_of_it(ask):
    steady, restarted = Craft().fold(scans(NOON, 60)), Craft()
    for part in range(3):
        restarted.boot()
        restarted.fold(scans(NOON + 200 * part, 20))
    (one,), (other,) = (map(tally.decode, its.tallies()) for its in (steady, restarted))
    assert (tally.count(other.label.positions), other.label.days) == (60, one.label.days)
    assert other.rasters[0].unpacked().sums == pytest.approx(
        one.rasters[0].unpacked().sums, rel=0.1
    )


def test_a_craft_that_goes_on_from_a_summary_that_it_did_not_make_begins_another_tally():
    craft = Craft().fold(scans(NOON, 10))
    craft.sums, craft.batches = Craft().fold(scans(NOON, 20)).sums, 20
    craft.draft = b""
    craft.boot()
    first, second = (tally.decode(its).label for its in craft.fold(scans(NOON + 200, 5)).tallies())
    assert (first.rows, second.rows, second.before) == (120, 60, (20, 240, 0, MONDAY, MONDAY))


def test_a_discard_takes_its_days(ask):
    craft = Craft().fold(scans(NOON, 30)).fold(scans(NOON + 86_400, 30), generation=7)
    days = ask(LINE, craft, days=(MONDAY, MONDAY + 1))
    assert [bool(its["hours"]) for its in days] == [False, True]
    assert not ask(LINE, craft, days=(MONDAY + 1,), generations={0: 8})["hours"]


@pytest.mark.parametrize("back_s", [0, 9 * 86_400])
def test_a_body_is_dated_around_all_that_its_tallies_have(back_s):
    craft = Craft().fold(scans(NOON, 30)).fold(scans(NOON - 3 * 86_400, 3))
    craft.fold(replace(its, t=its.t - back_s) for its in scans(NOON + 300, 20))
    days = [day for its in craft.tallies() for day in tally.decode(its).label.days]
    assert summaries.describe(GRID, craft.sums[1])[-2:] == (min(days), max(days))
    assert min(days) <= MONDAY - 3


@pytest.mark.long
def test_tallies_leave_the_learners_bodies_as_they_are_and_add_few_bytes_to_the_ledger():
    craft, learner = Craft().fold(batches := [*scans(NOON, 600, 1)]), model.Learner()
    bodies = [learner.fold(batch, model.Hint(model.fleet_stamp([]))) for batch in batches]
    assert craft.sums[1] == bodies[-1]
    assert craft.written < 10 * len(batches)
