from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from ordered_traffic import BEND, EAST, WEST, reports, watched_batches

from wakemap import questions
from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.lab.accuracy.forecasts import SECONDS, TEN_MINUTES, Trial, density_and_rank
from wakemap.lab.worlds.voyages import random_arc
from wakemap.tracks import Tracks


def forecast(fleet_map, tracks, seconds=(120, 300, 600)):
    sea = questions.Sea(fleet_map.cells)
    flat = Area(0, 0, 10_000, 12_000)  # This traffic takes y to be due north everywhere.
    return questions.forecast(sea, flat, [0] * len(tracks), tracks, seconds)


def test_a_vessel_is_expected_to_follow_the_bend_at_its_own_pace(lanes):
    for pace in 0.9, 1.1:
        (found,) = forecast(lanes, reports(BEND, -2500, pace), [600])
        truth, _ = BEND.at(np.array(-2500 + 600 * pace * BEND.speed_m_s))
        assert abs(found.x[0] + 1j * found.y[0] - truth) < 200  # Dead reckoning errs by over 1 km.
        assert sum(path.weight for path in found.paths if path.kind == "map") > 0.8


def unseen_routes(turn):
    """They cross the known lanes at all angles."""
    rng = np.random.default_rng(0)
    return [replace(random_arc(rng, 10_000, 1), length_m=12_000, turn=turn) for _ in range(100)]


def tried(fleet_map, arcs):
    """By horizon, the median error over dead reckoning's. And for each vessel at ten minutes, the
    share of the smallest region that holds it."""
    parts = [batch.columns() for batch in watched_batches(1, arcs)]
    rows = Batch(**{name: np.concatenate([part[name] for part in parts]) for name in parts[0]})
    trial = Trial.of(Tracks(rows), 1000)
    found = forecast(fleet_map, trial.reports, SECONDS)
    start = trial.reports[:, -1, 1:3].T[:, None]
    best = np.transpose([(each.x, each.y) for each in found], (1, 2, 0)) - start
    pairs = zip(found, (start + trial.moved)[:, TEN_MINUTES].T, strict=True)
    ranks = [density_and_rank(f, TEN_MINUTES, at)[1] for f, at in pairs if np.isfinite(at[0])]
    return np.divide(trial.medians_m(best), trial.medians_m(trial.reckoned)), np.array(ranks)


@pytest.mark.parametrize(
    ("arcs", "most"),
    [([BEND], 0.25), ([EAST, WEST], 1.05), (unseen_routes(0), 1.05), (unseen_routes(-0.8), 1.05)],
)
def test_other_vessels_beat_dead_reckoning_and_mostly_lie_in_their_regions(lanes, arcs, most):
    ratios, ranks = tried(lanes, arcs)
    assert ratios[TEN_MINUTES] < most and ratios.max() < 1.05
    assert np.mean(ranks < 0.9) > 0.85


def test_a_new_route_that_touches_a_lane_is_expected_to_follow_it_but_lies_in_its_regions(lanes):
    """Where they touch, its vessels report just what the lane's do."""
    ratios, ranks = tried(lanes, [replace(BEND, turn=0)])
    assert ratios.max() < 1.5
    assert np.mean(ranks < 0.9) > 0.85
    assert np.mean(ranks < 0.95) > 0.93


def test_where_the_map_knows_nothing_it_is_dead_reckoning(lanes, empty):
    for fleet_map, aside_m in (empty, 0), (lanes, -30_000):
        (found,) = forecast(fleet_map, reports(EAST, 0, aside_m=aside_m), [1, 130, 1200])
        assert (found.x, found.y) == ([5005, 5650, 11_000], [2000 + aside_m] * 3)
        assert {path.kind for path in found.paths} == {"straight", "other"}


def test_a_vessel_at_rest_is_expected_to_stay(lanes):
    (found,) = forecast(lanes, reports(EAST, 0, pace=0.02))
    assert (found.x, found.y) == ([5000] * 3, [2000] * 3)


def test_an_answer_depends_on_no_other_vessel_and_a_guess_on_no_other_time(lanes):
    tracks = np.vstack([reports(arc, at) for arc in (EAST, WEST, BEND) for at in (-3000, 0, 3500)])
    together = forecast(lanes, tracks)
    assert together == [forecast(lanes, one[None])[0] for one in tracks]
    assert [each.x[1:2] for each in together] == [each.x for each in forecast(lanes, tracks, [300])]


def test_a_path_and_its_chance_depend_on_no_other_time(lanes):
    tracks = np.vstack([reports(BEND, at) for at in (-3000, 0)])
    alone, together = (
        [
            [(path.weight, path.x[-1]) for path in each.paths]
            for each in forecast(lanes, tracks, own)
        ]
        for own in ([900], [30, 200, 900])
    )
    assert alone == together


@pytest.mark.filterwarnings("error::RuntimeWarning")
@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    shares=arrays(float, (8, 5), elements=st.floats(-1, 1)),
    reach_m=st.sampled_from([100, 5000, 100_000]),
    top_m_s=st.sampled_from([0, 1, 8, 70]),
    seconds=st.sets(st.floats(0, 1200, exclude_min=True), min_size=1, max_size=4),
)
def test_any_valid_rows_get_a_proper_mixture(lanes, shares, reach_m, top_m_s, seconds):
    table = (1e9, 5000, 2000, 0, 0) + shares * (300, reach_m, reach_m, top_m_s, top_m_s)
    tracks = Tracks(Batch(*table.T, np.arange(8) // 6))
    for found in forecast(lanes, tracks.up_to(tracks.last_rows), sorted(seconds)):
        weights = [path.weight for path in found.paths]
        assert 1 <= len(weights) <= 8 and weights == sorted(weights, reverse=True)
        assert sum(weights) == pytest.approx(1, abs=1e-9)
        assert np.isfinite(
            [(its.x, its.y, its.lon, its.lat) for its in (found, *found.paths)]
        ).all()
        assert (np.linalg.eigvalsh([path.cov for path in found.paths]) > 0).all()


def test_the_last_reports_are_well_apart_and_recent_in_any_order_of_rows():
    t = np.array([1000, 999, 975, 960, 940, 500, 399, 5000, 4000.0])
    rows = Batch(t, t, t, t, t, np.array([7] * 7 + [3] * 2))
    for order in np.arange(9), np.r_[3, 8, 0, 6, 7, 1, 5, 2, 4]:
        tracks = Tracks(rows[order])
        assert tracks.ids == [7, 3]
        found = tracks.up_to(tracks.last_rows)[..., 0].tolist()
        assert found == [[500, 500, 940, 975, 1000], [5000] * 5]


def test_a_voyage_ends_after_ten_minutes_of_rest_or_silence():
    t, vx = np.transpose(
        [(0, 0), (60, 5), (120, 0), (600, 5), (900, 0), (1300, 0), (1400, 5), (2100, 5)]
    )
    tracks = Tracks(Batch(t, t, t, vx, 0 * vx, np.zeros(8, int)))
    assert tracks.voyages().tolist() == [-1, 1, 1, 1, 1, -1, 2, 3]
