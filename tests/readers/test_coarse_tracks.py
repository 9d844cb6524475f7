"""Tracks without velocities whose fixes are held, rounded, sparse, or share an id."""

import numpy as np
import pandas as pd
import pytest
from readers.sentences import T
from readers.traffic import as_file, as_pipe, held, lines_of, sailing

from wakemap.area import KNOT_M_S
from wakemap.readers import SourceError


def bare(frame):
    return frame.drop(columns=["sog", "cog"]).sort_values("time", kind="stable")


def misses(reports, courses, knots=10):
    truth = knots * KNOT_M_S * np.exp(1j * np.radians(90 - np.asarray(courses)))
    return abs((reports.vx + 1j * reports.vy) / truth - 1)


@pytest.mark.parametrize("seed", range(12))
def test_held_or_rounded_fixes_give_the_true_velocities(tmp_path, seed):
    rng = np.random.default_rng(seed)
    courses, knots, every_s = rng.uniform(0, 360, 4), rng.uniform(4, 20), rng.choice([1, 10, 60])
    if seed % 3:
        hold_s = every_s * rng.integers(2, 6 if every_s > 1 else 40)
        frame = held(sailing(courses, knots, every_s, 20 * hold_s), hold_s)
    else:
        frame, hold_s = sailing(courses, knots, 1, 600).round({"lon": 3, "lat": 4}), 100
    whole, live = as_file(tmp_path, bare(frame)).reports, as_pipe(lines_of(bare(frame)), at_once=8)
    has_moved = frame.groupby("track")[["lon", "lat"]].diff().fillna(0).any(axis=1)
    first_hold = ~has_moved.groupby(frame.track).cummax()
    assert len(whole) == len(frame) and len(live) >= len(frame) - max(first_hold.sum(), 4 * 4) - 4
    for r, most in (whole, 0.1), (live[live.t > T + 2 * hold_s], 0.2):  # It has half the window.
        assert np.quantile(misses(r, courses[r.track % 8 - 1], knots), 0.95) < most


def test_held_rows_are_carried_on_and_are_still_known_as_written(tmp_path):
    true = sailing([70], every_s=60, for_s=900)
    reading = as_file(tmp_path, bare(held(true, 180)))
    assert reading.reports.east == pytest.approx(true.lon, abs=1e-6)
    assert (reading.fingerprints == as_file(tmp_path, held(true, 180)).fingerprints).all()


def test_a_ferrys_stop_is_no_held_fix(tmp_path):
    frame = sailing([90], every_s=10, for_s=900)
    frame["lon"] = np.interp(frame.time - T, [0, 300, 500, 800], [120, 120.01, 120.01, 120.02])
    r = as_file(tmp_path, bare(frame)).reports
    assert abs(r.vx[(abs(r.t - T - 400) < 90) | (r.t > T + 810)]).max() < 1e-6


def two_lanes(every_s, later_s, lon=120.028):
    there = sailing([90] * 3, every_s=every_s, for_s=600)
    back = sailing([270] * 3, every_s=every_s, for_s=600, lon=lon, lat=0.006)
    return bare(pd.concat([there, back.assign(time=back.time + later_s)]))


@pytest.mark.parametrize(("every_s", "later_s"), [(1, 0.5), (5, 1), (60, 30)])
def test_vessels_that_share_an_id_are_parted(tmp_path, every_s, later_s):
    frame = two_lanes(every_s, later_s)
    for r in as_file(tmp_path, frame).reports, as_pipe(lines_of(frame), at_once=30):
        assert len(r) >= 0.99 * len(frame)
        assert misses(r, np.where(r.north > 0.004, 270, 90)).max() < 0.01


@pytest.mark.parametrize(
    ("frame", "cause"),
    [
        (two_lanes(60, 30, lon=120.006), "share an id"),
        (bare(sailing())[:0], "no rows"),
        (two_lanes(1, 0), "share an id"),
        (bare(sailing(every_s=900, for_s=9000)), "ten minutes apart"),
        (bare(sailing(every_s=10).eval("time = time // 60 * 60")), "lacks seconds"),
    ],
)
def test_what_shows_no_velocity_is_refused_with_its_cause(tmp_path, frame, cause):
    with pytest.raises(SourceError, match=cause):
        as_file(tmp_path, frame)


def test_a_live_track_is_not_at_rest_during_its_first_hold():
    r = as_pipe(lines_of(bare(held(sailing(every_s=1, for_s=90), 30))), at_once=6)
    assert len(r) == 6 * 60 and misses(r, 90).max() < 0.1


def test_one_that_has_never_moved_is_at_rest_after_five_minutes():
    r = as_pipe(lines_of(bare(sailing([90], knots=0, every_s=10, for_s=400))))
    assert (r.t - T).tolist() == [*range(300, 400, 10)] and not r.vx.any()
