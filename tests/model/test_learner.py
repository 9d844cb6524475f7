"""Counts are exact and state is bounded, whatever the batches."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scenes import START_T, Fleet, clutter, field, fuse, lane

from wakemap import model
from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.model.learn import mixture, tracks
from wakemap.model.learner import FIRST_PIECE
from wakemap.model.publish import body as bodies


def near(usual, limit):
    """Mostly a few repeated values, so that rows coincide; sometimes anything valid."""
    return st.sampled_from(usual) | st.floats(*limit)


ROW = st.tuples(
    near([START_T, START_T + 1, START_T + 2], (-1e308, 1e308)),
    near([0.0, 5000.0, 5006.0], (-70_000, 90_000)),
    near([0.0, 5000.0], (-70_000, 90_000)),
    near([0.0, 6.0, -6.0, 0.5], (-70, 70)),
    near([0.0, 1e-300], (-70, 70)),
)
BATCH = st.tuples(st.lists(ROW, min_size=1, max_size=12), st.sampled_from([1, 16]), st.booleans())


@pytest.mark.long
@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.tuples(BATCH, st.booleans()), min_size=1, max_size=8))
def test_any_valid_batch_is_counted_exactly(steps):
    learner, body, count = model.Learner(), b"", 0
    for (rows, copies, named), restart in steps:
        columns = np.array(rows * copies).T
        track = np.arange(len(rows) * copies) % 5 - (1 << 62) if named else None
        learner = model.Learner.resume(body) if restart else learner
        old, body = body, learner.fold(Batch(*columns, track))
        count += len(rows) * copies
        assert model.patch(old, model.diff(old, body)) == body
        fleet_map = fuse({"a": body})
        assert model.measurements(body) == count
        assert fleet_map.other + sum(p.measurements for p in fleet_map.patterns) == count


def test_state_stays_bounded_while_ever_new_vessels_arrive():
    learner, rng = model.Learner(), np.random.default_rng(0)
    for step in range(60):
        start = np.hstack([rng.uniform(0, 20_000, (40, 2)), rng.uniform(-20, 20, (40, 2))])
        second, vessel = np.mgrid[0:100:20, 0:40].reshape(2, -1)
        z = start[vessel]
        z[:, :2] += z[:, 2:] * second[:, None]
        body = learner.fold(Batch(START_T + 100 * step + second, *z.T, vessel + 40 * step))
        assert len(learner._memory.tracks.atoms) <= 2 * tracks.MAX_ATOMS
    assert model.measurements(body) == 60 * 200
    assert len(bodies.components(body)) <= mixture.MAX_TABLES + 2


def test_an_atom_that_is_cut_short_goes_on_as_one():
    followed, one = tracks.Tracks(), np.ones(1)
    for t in range(40):
        followed.follow(Batch(START_T + t * one, 6 * t * one, one, 6 * one, 0 * one, np.arange(1)))
        if t == 20:
            followed.release(np.arange(1))
    assert followed.atoms["rows"].tolist() == [21, 19]


def test_the_same_batches_give_the_same_body():
    flows = [lane((1, 8), (19, 9)), clutter()]
    assert Fleet().watch(flows, range(15)).bodies == Fleet().watch(flows, range(15)).bodies


def test_the_spread_of_speeds_is_learned():
    learned = []
    for spread in (0.03, 0.2):
        flows = [lane((1, y), (19, y), spread=spread, vessels=50) for y in (2, 7, 12, 17)]
        fleet = Fleet(1).watch(flows, range(150))
        assert len(fuse(fleet.bodies).patterns) == 4
        learned.append(fleet.learners["craft-0"]._memory.mixture.prior.scales[0, 0])
    assert learned[0] < 0.05 < 0.13 < learned[1]


def test_a_difference_is_no_longer_when_a_scan_ends_just_after_a_whole_second():
    sizes = []
    for phase_s in (0.0, 0.03):
        learner, body, size = model.Learner(), b"", 0
        for second in range(40):
            rng = np.random.default_rng
            z = np.vstack([field(60 * k, vessels=8)(rng(k), second) for k in range(6)])
            order = rng(second).permutation(len(z))
            t = START_T + second + phase_s + np.arange(len(z)) / len(z)
            old, body = body, learner.fold(Batch(t, *z[order].T, order))
            size += len(model.diff(old, body)) * (second >= 10)
        sizes.append(size)
    assert sizes[1] <= 1.1 * sizes[0]


def test_a_vessel_seen_once_weighs_as_much_as_a_row_of_one_seen_twice():
    """As in a small sector with slow reports, where most vessels give one row."""
    vessel = np.r_[0:150, 0:10]
    t = START_T + 900.0 * vessel + 60 * (np.arange(160) >= 150)
    x, one = 1000 + 6 * (t - START_T) % 5400, np.ones(160)
    summary = bodies.read(model.Learner().fold(Batch(t, x, 500 * one, 6 * one, 0 * one, vessel)))
    assert not summary.components["count"][:FIRST_PIECE].any()
    assert summary.cells.seconds.sum() == pytest.approx(160 * 60, rel=0.02)


@pytest.mark.parametrize(("numbers", "vessels"), [(32_768, 30), (100, 30), (100, 0)])
def test_false_returns_whose_numbers_are_used_again_make_no_piece(numbers, vessels):
    rng, learner = np.random.default_rng(numbers), model.Learner()
    start, aside = rng.uniform(0, 2400, vessels), rng.normal(1000, 80, vessels)
    for second in range(500):
        lap, along = np.divmod(start + 6 * second, 2400)
        real = np.column_stack([along, aside, rng.normal((6, 0), 0.3, (vessels, 2))])
        z = np.vstack([real, rng.uniform((0, 0, -10, -10), (2400, 2400, 10, 10), (4, 4))])
        ids = np.r_[
            10**6 + 30 * lap.astype(int) + np.arange(vessels), rng.integers(numbers, size=4)
        ]
        body = learner.fold(Batch(np.full(len(z), 1.7e9 + second), *z.T, ids))
    assert len(model.components(body)[2:]) == bool(vessels)
    assert len(model.Fuser().fuse({"a": body}).patterns) == bool(vessels)


def test_rows_that_are_only_counted_change_no_cell():
    def rows(second, track):
        x = np.full(len(track), 5000.0 + 6 * second)
        return Batch(x * 0 + START_T + second, x, x * 0, x * 0 + 6, x * 0, np.array(track))

    plain, mixed = model.Learner(), model.Learner()
    assert model.measurements(model.publish(b"", mixed.fold(rows(0, [ONLY_COUNTED])))) == 1
    for second in range(20):
        fines = plain.fold(rows(second, [7])), mixed.fold(rows(second, [ONLY_COUNTED, 7]))
    assert [model.measurements(fine) for fine in fines] == [20, 41]
    assert np.array_equal(*map(bodies.rows, fines))


def pieces_after(start, velocity, ids_at, rng):
    """Of vessels that sail straight for a minute."""
    learner = model.Learner()
    for second in range(60):
        z = rng.normal(np.c_[start + velocity * second, velocity], (8, 8, 0.25, 0.25))
        body = learner.fold(Batch(np.full(len(z), 1.7e9 + second), *z.T, ids_at(second)))
    return model.components(body)[model.components(body)["id"] >= FIRST_PIECE]


def test_a_vessel_whose_id_keeps_changing_counts_once():
    start, velocity = np.c_[[0, 400, 800], [900, 1000, 1100]], np.tile([6, 0], (3, 1))
    rng = np.random.default_rng(0)
    found = pieces_after(start, velocity, lambda second: np.arange(3) + second // 10 * 3, rng)
    assert found["vessels"].sum() == 3


def crossings_parted():
    """Of twenty, each of two lanes at one speed with a dozen vessels."""
    parted = 0
    for rng in map(np.random.default_rng, range(20)):
        way = np.exp(1j * np.radians([0, 6])).repeat(12)
        start = 2000 + 2000j + way * (rng.uniform(-1000, 1000, 24) + 1j * rng.normal(0, 200, 24))
        velocity = 8 * way * (rng.normal(1, 0.07, 24) + 1j * rng.normal(0, 0.015, 24))
        xy, uv = (each.view(float).reshape(-1, 2) for each in (start, velocity))
        parted += (pieces_after(xy, uv, lambda _: np.arange(24), rng)["vessels"] >= 8).sum() == 2
    return parted


@pytest.mark.long
def test_two_young_lanes_that_cross_at_six_degrees_are_mostly_two_pieces(monkeypatch):
    assert crossings_parted() > 10
    monkeypatch.setattr(mixture.settings, "FEW_ATOMS", (0, 1))
    assert crossings_parted() < 10
