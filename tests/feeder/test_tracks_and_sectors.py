from itertools import combinations

import numpy as np
import pytest

from wakemap.area import Area
from wakemap.lab.accuracy.shares import share_out
from wakemap.readers import Reports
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
