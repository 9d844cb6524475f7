"""A past figure is what was seen, in the water and the hours that the learner accepted."""

from dataclasses import replace

import numpy as np
import pytest
import shapely
from history.lanes import AN_HOUR, GRID, IN_ZONE, MONDAY, scans
from history.test_days import LINE, NOON, WATER, Craft, ask, holds, unsaid  # noqa: F401
from msgspec import structs

from wakemap.batch import Batch, Disc, Polygon, Watch
from wakemap.history import places, tally
from wakemap.history.archive import Archive
from wakemap.history.past import Past

# ruff: noqa: F811

DAY_S, DISC = 86_400, Disc(6000, 5000, 3200)


def passages(gate, side="rightward"):
    return gate[side] * gate["hours"]


def rasters(craft):
    return [raster for its in craft.tallies() for raster in tally.decode(its).rasters]


def said(batches, **watch):
    return (replace(its, watch=structs.replace(its.watch, **watch)) for its in batches)


@pytest.mark.parametrize("gap_s", [6 * 3600, 3 * DAY_S, 400 * DAY_S])
def test_a_gap_within_a_batch_is_not_watched(gap_s):
    before, after = ([*unsaid(scans(t, 30))] for t in (NOON - gap_s, NOON))
    across = Batch.joined([before.pop().columns(), after.pop(0).columns()])
    found = rasters(Craft().fold([*before, across, *after]))
    assert {its.day for its in found} == {GRID.day(NOON - gap_s), MONDAY}
    assert sum(its.most_s for its in found) == pytest.approx(600, rel=0.1)


def test_a_batch_of_a_year_has_few_squares():
    random = np.random.default_rng(260_410)
    t, x, y = random.uniform((NOON - 365 * DAY_S, 5e3, 5e3), (NOON, 35e3, 35e3), (200, 3)).T
    craft = Craft().fold([Batch(t, x, y, 5 + 0 * t, 0 * t, np.arange(200))])
    assert sum(len(its.unpacked().squares) for its in rasters(craft)) < 4 * GRID.size


@pytest.mark.parametrize("seconds", [0, 10])
@pytest.mark.parametrize("by_days", [-9000, -2, 2])
def test_a_row_days_from_its_watch_is_dated_with_it(by_days, seconds):
    batches = [*said(scans(NOON, 8), seconds=seconds)]
    batches[4].t[0] += by_days * DAY_S
    assert {its.day for its in rasters(Craft().fold(batches))} == {MONDAY}


def test_a_caller_that_says_nothing_keeps_its_time_beside_one_that_states_its_watch(ask):
    far = [
        replace(its, y=its.y + 9000) for its in said(scans(NOON, 90), water=Disc(6e3, 14e3, 4e3))
    ]
    craft = Craft().fold(
        its for both in zip(far, unsaid(scans(NOON, 90)), strict=True) for its in both
    )
    gate = ask(LINE, craft)
    assert [gate["rightward"], gate["hours"]] == pytest.approx([AN_HOUR, 0.25], rel=0.1)


def test_a_stray_plot_does_not_make_far_water_watched(ask):
    batches = [*unsaid(scans(NOON, 90))]
    batches[40].x[0] = batches[40].y[0] = 39_000
    craft, far = Craft().fold(batches), shapely.LineString([(20e3, 20e3), (20e3, 21e3)])
    assert ask(places.GateLine(GRID, far), craft)["watched"] == 0
    assert ask(LINE, craft)["rightward"] == pytest.approx(AN_HOUR, rel=0.1)


@pytest.mark.parametrize(("apart_m", "speed"), [(400, 0), (2000, 4)])
def test_two_vessels_of_one_id_do_not_sail_from_one_to_the_other(ask, apart_m, speed):
    def report(n):
        t, x, y = NOON + 90 * n, 6000 + apart_m * (n % 2 - 0.5), 4000 + speed * 90 * (n % 6)
        row = np.array([[t, x, y, 0, speed]], float).T
        return Batch(*row, np.array([7]), Watch(t, 90, DISC, ais=True))

    gate = ask(LINE, Craft().fold(map(report, range(60))))
    assert gate["rightward"] == gate["leftward"] == 0


def convoys(**watch):
    """For ten minutes of each of three hours."""
    return (its for hour in range(3) for its in scans(NOON + 3600 * hour, 20, 30, **watch))


@pytest.mark.parametrize(
    "watch",
    [{"source": "file", "ais": True}, {"source": "file"}, {"source": "guessed"}, {"ais": True}, {}],
    ids=str,
)
def test_no_vessel_is_invented_for_a_silence(ask, watch):
    gate = ask(LINE, Craft().fold(convoys(**watch)))
    assert passages(gate) == pytest.approx(AN_HOUR / 2, rel=0.1)
    assert holds(gate["margins"]["rightward"], AN_HOUR)


@pytest.mark.parametrize("ais", [False, True])
def test_files_of_one_source_add_their_vessels_up_and_two_sources_are_averaged(ask, ais):
    def file(**watch):
        return scans(NOON, 60, 30, ais=ais, **watch)

    halves = [Craft(k).fold(its[its.track % 2 == k] for its in file(source="file")) for k in (0, 1)]
    assert ask(LINE, *halves)["rightward"] == pytest.approx(AN_HOUR, rel=0.08)
    twice = [Craft(k + 2).fold(file(source=f"file {k}")) for k in (0, 1)]
    assert ask(LINE, *twice, generations={0: 8, 1: 8})["rightward"] == pytest.approx(
        AN_HOUR, rel=0.08
    )


@pytest.mark.parametrize("ais", [False, True])
def test_a_lane_that_one_kind_of_sensor_misses_keeps_its_vessels(ask, ais):
    def both(batch):
        ships = replace(batch, y=batch.y + 1800, track=batch.track + (1 << 40))
        return replace(Batch.joined([batch.columns(), ships.columns()]), watch=batch.watch)

    wide = Disc(6000, 5000, 4500)
    all_ = [*map(both, said(scans(NOON, 120, 30, ais=ais), water=wide))]
    ships = said((its[its.y > 6000] for its in all_), ais=not ais)
    zone = ask(WATER, Craft(0).fold(all_), Craft(1).fold(ships))
    assert zone["vessels"] == pytest.approx(IN_ZONE, rel=0.15)


@pytest.mark.parametrize("source", ["file", "radar"])
def test_a_range_is_the_sum_of_its_days(tmp_path, source):
    south = Polygon((2500, 9500, 9500, 2500), (3500, 3500, 4500, 4500))
    craft = Craft().fold(scans(NOON, 120, 30, source=source))
    for day in 1, 2:
        craft.fold([Batch.empty(Watch(NOON + day * DAY_S, 3600, south, source))])
    (archive := Archive(tmp_path)).add(craft.tallies())
    archive.admit(archive.waiting(0))
    days = [range(day, day + 1) for day in range(MONDAY, MONDAY + 3)]
    gate, zone = (Past(GRID, archive, tmp_path).ask(its, days, {}) for its in (LINE, WATER))
    archive.close()
    assert passages(gate.whole) == pytest.approx(sum(map(passages, gate.periods)), rel=1e-3)
    assert [passages(gate.whole), gate.whole["hours"]] == pytest.approx([AN_HOUR, 3], rel=0.08)
    assert passages(zone.whole, "vessels") == pytest.approx(IN_ZONE, rel=0.08)
    assert holds(gate.whole["margins"]["rightward"], AN_HOUR)


def test_rows_without_a_watch_add_their_water_to_minutes_that_were_watched(ask):
    far = (replace(its, y=its.y + 4000, track=its.track + 1000) for its in scans(NOON, 60))
    gate = ask(LINE, Craft().fold(unsaid(far)).fold(unsaid(scans(NOON, 59))))
    assert gate["rightward"] == pytest.approx(AN_HOUR, rel=0.1)


@pytest.mark.parametrize("every_s", [701, 1301, 7211])
def test_a_way_about_as_long_as_its_watch_is_wide_stays_within_it(ask, every_s):
    batches = scans(NOON - 10 * 3600, 10, every_s)
    craft = Craft().fold(replace(its, seconds=np.full(len(its), float(every_s))) for its in batches)
    assert ask(LINE, craft)["rightward"] == pytest.approx(AN_HOUR, rel=0.12)
    outside = places.GateLine(GRID, shapely.LineString([(2000, 4000), (2000, 6000)]))
    beside = Craft(1).fold([Batch.empty(Watch(NOON, 3600, Disc(1500, 5000, 1200)))])
    assert ask(outside, craft, beside)["rightward"] == 0
