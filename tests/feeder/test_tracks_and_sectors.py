from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
import shapely
from passages import START_T, Fleet, batch_of, in_order
from regular_traffic import is_useful

from wakemap import model, questions
from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.feeder import watches
from wakemap.lab.accuracy.shares import share_out
from wakemap.readers import Reports
from wakemap.readers.sectors import Sectors
from wakemap.readers.tracks import Tracker


def break_tracks(reports):
    tracker = Tracker()
    return tracker.follow(reports), tracker.breaks


def eastbound(t, y, track):
    t = np.asarray(t, float)
    y, track = np.broadcast_arrays(np.asarray(y, float) + 0 * t, track)
    return Reports(t, 5 * t, y, 5 + 0 * t, 0 * t, track.astype(np.int64), in_degrees=False)


def test_two_vessels_with_one_id_get_a_track_each():
    followed, breaks = break_tracks(eastbound(np.arange(20) * 10, [0, 5000] * 10, 7))
    assert breaks == 1
    assert set(followed.track[::2]) == {7}
    assert len(set(followed.track[1::2]) - {7}) == 1


def test_a_track_goes_on_after_a_bad_fix():
    followed, _ = break_tracks(eastbound([0, 10, 20, 30, 40], [0, 0, 9000, 0, 0], 7))
    assert (followed.track == 7).tolist() == [True, True, False, True, True]


def test_a_whole_file_gets_the_tracks_that_it_would_get_live():
    rng = np.random.default_rng(1)
    y = np.where(rng.random(4000) < 0.005, 50_000, 0)
    reports = eastbound(np.arange(4000) / 10, y, rng.integers(0, 200, 4000))
    followed, breaks = break_tracks(reports)
    assert breaks > 10
    live = Tracker()
    one_by_one = [live.follow(reports[row : row + 1]).track[0] for row in range(len(reports))]
    np.testing.assert_array_equal(followed.track, one_by_one)


@pytest.mark.parametrize("craft", [1, 3, 14])
def test_each_row_goes_to_one_craft_in_time_order_and_sectors_do_not_overlap(craft):
    rng = np.random.default_rng(2)
    t = np.arange(7000.0)
    x, y = rng.normal(20_000, 5000, (2, len(t)))
    rows = Reports(t, x, y, 5 + 0 * t, 0 * t, None, in_degrees=False).in_area(Area())
    shares = [
        np.concatenate([b.t for b in batches]).astype(int) for batches in share_out(rows, craft)
    ]
    assert sorted(np.concatenate(shares)) == t.tolist()
    assert all(
        (np.diff(share) > 0).all() and abs(len(share) - 7000 / craft) < 9 for share in shares
    )
    for a, b in combinations(shares, 2):
        assert any(c[a].max() < c[b].min() or c[b].max() < c[a].min() for c in (x, y))


def test_more_craft_than_places_loses_no_row():
    rows = eastbound([1, 1], 0, 7).in_area(Area())
    assert sum(len(batch) for share in share_out(rows, 9) for batch in share) == 2


def lane(first_id=0):
    """A vessel a minute sails 2 km east. Its reports are 10 s apart, and 5 m off."""
    rng, (vessel, s) = np.random.default_rng(0), np.mgrid[:60, :400:10].reshape(2, -1)
    y, one = 9000 + rng.normal(0, 5, len(s)), np.ones(len(s))
    rows = Batch(1.7e9 + 60 * vessel + s, 9000.0 + 5 * s, y, 5 * one, 0 * one, first_id + vessel)
    return rows[rows.t.argsort(kind="stable")]


def test_a_lane_that_sectors_cut_lengthwise_stands_for_its_time_once(monkeypatch):
    halves = Sectors(2, 1, 9000.0, (Sectors(1), Sectors(1)))
    monkeypatch.setattr(Sectors, "balanced", lambda *_: halves)
    bodies = [[*map(model.Learner().fold, share)][-1] for share in share_out(lane(), 2)]
    patterns = model.Fuser().fuse(dict(zip("ab", bodies, strict=True))).during("all").patterns
    assert sum(its.vessels for its in patterns) == pytest.approx(60 * 400 / 3930, rel=0.05)


def three_lanes(y):
    """An hour of AIS, every 10 s. Two craft's cut runs along the busy lane at `y`, which is only as
    wide as the noise and holds 13.3 vessels. A short lane on either side holds one."""
    rng, lanes = np.random.default_rng(0), []
    routes = (-1000, 1, 400, 30, 0), (-3500j, 1j, 200, 200, 30), (1500j, 1j, 200, 200, 30)
    for k, (start, way, sail_s, headway_s, wide_m) in enumerate(routes):
        left_s = np.arange(-sail_s, 3600.0, headway_s)
        left_s += rng.uniform(0, 30, len(left_s))
        vessel, s = np.mgrid[: len(left_s), :3600:10].reshape(2, -1)
        age_s, aside_m = s - left_s[vessel], rng.normal(0, wide_m, len(left_s))[vessel]
        at = 20_110 + 1j * y + start + way * (5 * age_s + 1j * aside_m)
        mmsi = 367_000_001 + 1000 * k + vessel
        columns = np.broadcast_arrays(
            START_T + s, at.real, at.imag, 5 * way.real, 5 * way.imag, mmsi
        )
        rows = np.column_stack(columns)[(age_s >= 0) & (age_s < sail_s)]
        lanes.append(rows + rng.normal(0, (0, 3, 3, 0.05, 0.05, 0), rows.shape))
    return in_order(*lanes)


def fed_to_two(rows, minutes=(60,)):
    """A file that is fed each time that it has grown to so many minutes."""
    fleet, ledger, saved = Fleet(), [], 0
    sensor = Watch(0, 0, Disc(0, 0, 1), "file", ais=True)
    for minute in minutes:
        file, stated = batch_of(rows[rows[:, 0] < START_T + 60 * minute]), watches.Stated(ledger)
        watched = watches.stretches(file, np.zeros((0, 3)), None, Area(), stated, (), file.t[saved])
        fresh, sectors = np.arange(len(file)) >= saved, Sectors.balanced(file, 2)
        for sector, _, batch in watches.batches(file, fresh, watched, sectors, stated, sensor):
            fleet.add(str(sector), batch)
        ledger, saved = ledger + watched, len(file)
    return fleet


def zone_near(y, fleet_map):
    return questions.zone(fleet_map, shapely.box(18_900, y - 1200, 21_300, y + 1200))


@pytest.mark.parametrize(
    ("y", "minutes", "period"),
    [
        (21_570, (60,), "all"),
        (21_570, (18, 36, 60), "all"),
        (21_570, (18, 36, 60), "present"),
        (7630, (60,), "all"),
        (21_600, (18, 36, 60), "all"),
        (21_600, (18, 36, 60), "present"),
        (30_333, (18, 36, 60), "present"),
    ],
)
def test_a_narrow_lane_on_a_cut_keeps_its_vessels_wherever_it_lies(y, minutes, period):
    found = zone_near(y, fed_to_two(three_lanes(y), minutes).map(period))
    assert found["vessels"] == pytest.approx(400 / 30, rel=0.05)


def test_it_keeps_them_when_its_craft_have_since_watched_other_water():
    fleet = fed_to_two(rows := three_lanes(21_600), (18, 36, 60))
    for craft in "01":
        fleet.watch(craft, rows[:0], START_T + 7200, 3600, Disc(5000, 5000, 1000))
    assert zone_near(21_600, fleet.map("all"))["vessels"] == pytest.approx(400 / 30, rel=0.05)


@pytest.mark.parametrize(("heard", "most_off"), [(1, 0.08), (0.5, 0.2)])
def test_a_short_lane_keeps_its_vessels_in_a_file_that_is_weighed_for_another(heard, most_off):
    """No row stands for the ends of a voyage that were not heard."""
    rows = three_lanes(21_570)
    rows = rows[np.random.default_rng(0).random(len(rows)) < heard]
    found = zone_near(18_570, fed_to_two(rows).map("all"))
    assert found["vessels"] == pytest.approx(1, rel=most_off)
    assert found["margin"][0] < 1 < found["margin"][1]


def crossing_near_the_seam(west, east):
    """The vessels an hour, from two files of which each has its half of the lane."""
    fine = {}
    for name, rows in ("west", west[west.x < 10_000]), ("east", east[east.x >= 10_000]):
        *_, fine[name] = map(model.Learner().fold, share_out(rows, 1)[0])
    line = shapely.LineString([(9850, 8800), (9850, 9200)])
    return questions.gate(model.Fuser().fuse(fine).during("all"), line)["rightward"]


def test_a_lane_keeps_its_vessels_where_a_radars_log_adjoins_ais():
    assert 48 < crossing_near_the_seam(lane(), lane(367_000_000)) < 66


@pytest.mark.parametrize("has_ids", [True, False])
def test_a_lane_keeps_its_vessels_where_a_radars_log_adjoins_another(has_ids):
    rows = lane() if has_ids else replace(lane(), track=None)
    assert 48 < crossing_near_the_seam(rows, rows) < 66


@pytest.mark.parametrize("aside_m", [600, 330, 150])
def test_a_lane_beside_another_files_outline_is_divided_by_its_own_hours(aside_m):
    """Within 350 m of that outline it may have been in sight, so only its margin is sure."""
    learner, ledger = model.Learner(), []
    for hour in range(4):
        rows = lane(367_000_000 + 100 * hour)
        rows = replace(rows, t=rows.t + 4000 * hour, y=rows.y + aside_m * (hour == 3))
        *_, fine = map(learner.fold, share_out(rows, 1, ledger=ledger)[0])
    line = shapely.LineString([(10_000, 8900 + aside_m), (10_000, 9100 + aside_m)])
    found = questions.gate(model.Fuser().fuse({"craft": fine}).during("all"), line)
    assert is_useful(found["margins"].rightward, 60 * 3600 / 3940, most=2.5)
    assert aside_m < 350 or 48 < found["rightward"] < 66
