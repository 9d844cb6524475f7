"""Questions about water whose parts differ: in when they were watched, or in being land."""

import numpy as np
import pytest
import shapely
from passages import Fleet
from regular_traffic import at, box, departures, disc, ends, gate, observe, reports, route, seen

from wakemap import gis, model, questions
from wakemap.area import Area
from wakemap.lab.accuracy.timetables import MIDDLE
from wakemap.questions import counting
from wakemap.questions.grid import shares


def zone(fleet_map, middle, half):
    low, high = middle - half, middle + half
    return questions.zone(fleet_map, shapely.box(low.real, low.imag, high.real, high.imag))


def in_grid(fleet_map, middle, half):
    corners = np.array([middle - half, middle + half])
    box = np.transpose(Area().to_lonlat(corners.real, corners.imag)).ravel()
    return shares(fleet_map, Area(), box, 2, 2).density.sum() * half.real * half.imag / 1e6


def track(place, velocity):
    ago_s = np.arange(-120, 1, 30)
    columns = [
        part(each) for each in (place + velocity * ago_s, velocity) for part in (np.real, np.imag)
    ]
    return np.column_stack(np.broadcast_arrays(ago_s, *columns))[None]


def test_an_hour_counts_only_the_part_that_is_watched_then():
    rows = reports(route(departures([*range(7, 13), *range(31, 37)]), length_m=1500))
    fleet = observe(Fleet(), "radar", rows, (0, 48), 7200, disc(MIDDLE + 4000j, 2500))
    for day in 0, 24:
        observe(fleet, "camera", rows, (day + 8, day + 12), 1800, disc(range_m=900))
    for hour, an_hour in (2.5, 0), (10.5, 30):
        found = gate(at(fleet, hour), MIDDLE + 2000j, 2500)
        assert found["watched"] > 0.5 and found["rightward"] == pytest.approx(an_hour, rel=0.1)
        found = zone(at(fleet, hour), MIDDLE + 1000j, 3000 + 4000j)
        assert found["vessels"] == pytest.approx(an_hour / 12, rel=0.15)
        coarse = in_grid(at(fleet, hour), MIDDLE + 1000j, 3000 + 4000j)
        assert coarse == pytest.approx(found["vessels"], rel=0.02)


@pytest.mark.parametrize("after_s", [90, 400], ids=["a vessel in view", "none"])
def test_a_glimpse_of_one_channel_does_not_borrow_the_long_watch_of_another(after_s):
    left_t, aside = departures(range(24), 6), MIDDLE + 2400j
    fleet = observe(Fleet(), "radar", reports(route(left_t)), (0, 24), 3600, disc(range_m=1800))
    rows, start = reports(route(left_t[-12:], aside, 1000), every_s=2), 23 + after_s / 3600
    observe(fleet, "drone", rows, (start, start + 19 / 3600), 2, disc(aside, 600))
    low, high = gate(fleet.map("all"), MIDDLE + 1200j, 1600)["margins"].rightward
    assert low < 12 < high
    low, high = zone(fleet.map("all"), MIDDLE + 1200j, 300 + 1600j)["margin"]
    assert low < 0.4 < high
    assert gate(fleet.map("all"))["margins"].rightward[1] < 9


def test_a_grid_counts_a_vessel_once_under_a_camera_in_a_radars_water():
    rows, spot = reports(route(departures(range(-1, 2), 59)), every_s=7), MIDDLE + 300
    fleet = observe(Fleet(), "camera", rows, (0, 2), 300, disc(spot, 170))
    ever = observe(fleet, "radar", rows, (1.75, 2), 60).map("all")
    found = in_grid(ever, spot, 140 + 200j)
    assert found == pytest.approx(zone(ever, spot, 140 + 200j)["vessels"], rel=0.02)
    assert found == pytest.approx(59 * 280 / 5 / 3600, rel=0.2)


def winding_river(has_coast):
    """Its gates from bank to bank, for 11 an hour, and the share of its vessels in its zone."""
    way = np.exp(1.1j * np.sin(np.arange(4000) / 320))
    river, rows = (
        MIDDLE - 1500 + way.cumsum(),
        reports(route(departures(range(-1, 6), 11), 2000, 3990, 3)),
    )
    along = rows[:, 1].clip(0, 3999).astype(int)
    place = river[along] + 1j * way[along] * (rows[:, 2] / 3).clip(-22, 22)
    velocity = rows[:, 3:5] @ (1, 1j) * way[along]
    rows[:, 1:5] = np.transpose([place.real, place.imag, velocity.real, velocity.imag])
    shapely.prepare(water := shapely.LineString(np.c_[river.real, river.imag][::20]).buffer(30))
    fine = observe(Fleet(), "radar", rows, (0, 6), 1800).fine
    ever = (
        model.Fuser(lambda xy: has_coast & ~shapely.contains_xy(water, xy)).fuse(fine).during("all")
    )
    banks = river[500:3500:150, None] + way[500:3500:150, None] * (-28j, 28j)
    gates = [questions.gate(ever, shapely.LineString(np.c_[z.real, z.imag])) for z in banks]
    return gates, questions.zone(ever, water)["vessels"] / (11 * 1330 / 3600)


def test_a_winding_rivers_vessels_are_counted_between_its_banks():
    gates, share = winding_river(has_coast=True)
    assert np.median([each["rightward"] for each in gates]) == pytest.approx(11, rel=0.1)
    assert all(low < 11 < high for low, high in (each["margins"].rightward for each in gates))
    assert share == pytest.approx(1, rel=0.05)


def test_a_sample_follows_a_rivers_bends():
    gates, share = winding_river(has_coast=False)
    assert np.median([each["rightward"] for each in gates]) > 8.5 and share > 0.9


@pytest.mark.long
def test_the_first_ferry_after_a_long_weekend_is_not_odd():
    hours = [24 * day + hour for day in range(5) for hour in range(8, 16)]
    lanes = (
        route(departures(range(216), 3), length_m=2400),
        route(departures(hours, 4), MIDDLE, 2400, 4, 1j),
    )
    lanes[0].aside_m[:] *= 8
    present = observe(Fleet(), "radar", reports(*lanes, every_s=60), (0, 216), 7200).map()
    assert len(present.patterns) == 1
    tracks = np.vstack([track(MIDDLE + 180j, 4j), track(MIDDLE - 180j, -4j)])
    ferry, other = questions.match(present, questions.Passes(present.cells), "ab", tracks)
    assert ferry.rarity > 0.1 and other.rarity < 0.01


@pytest.mark.parametrize("is_known", [False, True])
def test_a_forecast_keeps_a_true_course_far_from_the_middle_meridian(is_known):
    area = Area(20, 75, 300_000, 40_000)
    north = 1j * np.exp(1j * area.true_north(np.array(MIDDLE.real), np.array(MIDDLE.imag)))
    rows = reports(route(departures(range(2)), MIDDLE, 7000, way=north))
    rows[:, 3:5] = (rows[:, 3:5] @ (1, 1j) / north * 1j)[:, None].view(float)
    sea = questions.Sea(observe(Fleet(), "radar", rows, (0, 2 * is_known)).map().cells)
    (found,) = questions.forecast(sea, area, "a", track(MIDDLE - 2000 * north, 5j), [900])
    for each in found, found.paths[0]:
        assert abs(((each.x[0] + 1j * each.y[0] - MIDDLE) / north).imag) < 50


@pytest.mark.parametrize("every_s", [20, 170])
def test_unwatched_water_between_sensors_is_no_gap_between_scans(every_s):
    rows = reports(route(departures(range(-1, 6), 59), length_m=9000), every_s=every_s)
    berth, fleet = MIDDLE + 4500, Fleet()
    for before_m, range_m in (-1100, 1600), (1400, 280), (2700, 280):
        observe(fleet, str(before_m), rows, (0, 6), 900, disc(berth - before_m, range_m))
    assert gate(fleet.map("all"), berth - 350, 200)["rightward"] == pytest.approx(59, rel=0.15)


@pytest.mark.parametrize("stated_s", [0, 1])
def test_rows_stay_in_water_that_another_craft_has_stated_for_them(stated_s):
    rows, seam = reports(route(departures(range(-1, 2)))), MIDDLE - 300
    west, east = rows[rows[:, 1] < seam.real], rows[rows[:, 1] >= seam.real]
    first, second, rest = (box(seam + off, 3000 + 900j) for off in (-2700, 2700, 3300))
    fleet = observe(Fleet(), "first", west, (0, 2), 3600, first, source="file")
    for t in ends(0, 2, 3600):
        fleet.watch("second", seen(east, t, 3600, None), t, 0, second, source="file")
        fleet.watch("second", east[:0], t, 3600, rest, source="file")
    fleet.watch("second", east[:0], t + 1, stated_s, second, source="file")
    found = [gate(fleet.map("all"), seam + off)["rightward"] for off in range(-200, 800, 200)]
    assert found == pytest.approx([30] * 5, rel=0.15)


def test_a_gate_in_watched_water_asks_for_the_watch_of_few_points(monkeypatch):
    rows, asked = reports(route(departures(range(-1, 1)))), []
    ever, watched = observe(Fleet(), "radar", rows, (0, 1), 900).map("all"), model.FleetMap.watched
    crossings = np.tile([[MIDDLE.real], [MIDDLE.imag], [5], [0]], 100)
    monkeypatch.setattr(
        model.FleetMap, "watched", lambda its, x, y: asked.extend(x) or watched(its, x, y)
    )
    assert counting._sight(ever, crossings, np.full(100, 60)).min() == 1
    assert len(asked) <= 600


def test_a_large_grid_has_the_densities_of_the_tiles_in_which_an_export_asks_for_it():
    rows = reports(*(route(departures(range(-1, 1)), MIDDLE + 300j * k) for k in range(-9, 10)))
    ever = observe(Fleet(), "radar", rows, (0, 1), 900, disc(range_m=5000)).map("all")
    west, south = map(float, Area().to_lonlat(16_000, 16_000))
    edges = west, south, west + 0.1, south + 0.06
    whole = shares(ever, Area(), edges, 20, 220).density
    low, high, rest = gis.tiles(south, edges[3], 220)[1]
    last = shares(ever, Area(), (west, low, edges[2], high), 20, rest).density
    assert last.any() and whole[-len(last) :].tolist() == last.tolist()
