from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
import shapely
from open_bugs import known, require

from wakemap import model, questions
from wakemap.area import Area
from wakemap.batch import Batch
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


def crossing_near_the_seam(west, east):
    """The vessels an hour, from two files of which each has its half of the lane."""
    fine = {}
    for name, rows in ("west", west[west.x < 10_000]), ("east", east[east.x >= 10_000]):
        *_, fine[name] = map(model.Learner().fold, share_out(rows, 1)[0])
    line = shapely.LineString([(9850, 8800), (9850, 9200)])
    return questions.gate(model.Fuser().fuse(fine).during("all"), line)["rightward"]


@known("a file of AIS is taken to have watched 300 m beyond its rows")
def test_a_lane_keeps_its_vessels_where_a_radars_log_adjoins_ais():
    require(20 < (found := crossing_near_the_seam(lane(), lane(367_000_000))) < 66)
    assert found > 48


@pytest.mark.parametrize(
    "has_ids", [True, pytest.param(False, marks=known("only ids show where vessels leave a log"))]
)
def test_a_lane_keeps_its_vessels_where_a_radars_log_adjoins_another(has_ids):
    rows = lane() if has_ids else replace(lane(), track=None)
    require(25 < (found := crossing_near_the_seam(rows, rows)) < 66)
    assert found > 48
