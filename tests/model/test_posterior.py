import dense_model
import numpy as np
import pytest
from cell_traffic import FIRST, Stream, bend, posterior, sail

from wakemap.model import _field
from wakemap.model.fuse.posterior import NULL
from wakemap.model.learn import moments
from wakemap.model.publish import rounding
from wakemap.model.publish.body import STRAY, Cells

BOX = (0, 0, 8192, 6144)
CHI2_95 = 5.991


def block_of(xy):
    return moments.interleave(*moments.leaf_index(xy.T)) >> 6


def unrounded(stream):
    """The stream's recursively updated sums, as cells of 1,024 m."""
    keys, sums = stream.statistics.cells(FIRST)
    blocks, sums = moments.sum_by(keys >> 6, sums)
    seconds, mean, cov = moments.gaussians(sums)
    columns = (
        seconds,
        mean,
        rounding.cholesky(cov, np.full(mean.shape, 1e-3)),
        sums[:, moments.RUN_SUMS],
    )
    size_m = np.full(len(blocks), 1024.0)
    return Cells(np.full(len(blocks), FIRST), size_m, *map(np.ascontiguousarray, columns))


def lane(y, vx, vessels=200, seed=0):
    rng = np.random.default_rng(seed)
    x = np.tile(np.arange(0, 5000, 250.0), vessels)
    y = np.repeat(rng.normal(y, 60, vessels), 20)
    velocity = rng.normal((vx, 0), (0.3, 0.1), (len(x), 2))
    return np.column_stack([0 * x, x, y, velocity, np.arange(len(x)) // 20])


def inside(error, cov):
    distance = np.einsum("ni,ni->n", error, np.linalg.solve(cov, error[:, :, None])[:, :, 0])
    return (distance < CHI2_95).mean()


@pytest.fixture(scope="module")
def sailed():
    stream = Stream()
    stream.fold_all(sail(3, 400, 300, BOX))
    return stream


def points(count, seed=0):
    return np.random.default_rng(seed).uniform((1000, 1500), (7000, 5000), (count, 2))


def test_the_recursive_posterior_equals_a_dense_batch_fit():
    batches, stream = list(sail(5, 300, 120, BOX, step_s=4)), Stream()
    batches = [rows[(rows[:, 2] > 0) & (rows[:, 2] < BOX[3])] for rows in batches]
    stream.fold_all(batches, seconds=4)
    cells, rows = unrounded(stream), np.concatenate(batches)
    blocks = block_of(rows[:, 1:3])
    groups = [rows[blocks == block, 1:5] for block in np.unique(blocks)]
    dense = dense_model.DenseModel(
        [
            dense_model.Cell(z, np.full(len(z), 4.0), 1024, runs)
            for z, runs in zip(groups, cells.runs, strict=True)
        ],
        age_s=120,
    )
    xy = points(8)
    found = posterior([cells], 120).velocity(*xy.T)
    mean, cov, mean_cov = zip(*map(dense.at, xy), strict=True)
    np.testing.assert_allclose(found.mean, mean, atol=1e-5)
    np.testing.assert_allclose(found.cov, cov, atol=1e-5)
    np.testing.assert_allclose(found.mean_cov, mean_cov, atol=1e-6)


def test_the_recursive_slope_equals_a_batch_regression_within_tracks():
    rows = np.concatenate(list(sail(0, 12, 40, (200, 400, 600, 600), spread=0.2)))
    rows, stream = rows[rows[:, 5] < 12], Stream()
    stream.fold_all(np.array_split(rows, 20))
    information, moment = unrounded(stream).runs[0]
    along = [np.hypot(*(rows[i, 1:3] - rows[int(rows[i, 5]), 1:3])) for i in range(len(rows))]
    design = np.column_stack([along, rows[:, 5:] == np.arange(12)])
    slope = np.linalg.lstsq(design, np.hypot(rows[:, 3], rows[:, 4]))[0][0]
    assert moment / information == pytest.approx(slope, abs=0.3 / np.sqrt(information))


def test_regions_cover_fresh_vessels_and_true_means(sailed):
    rng, xy = np.random.default_rng(1), points(3000)
    found = posterior([sailed.cells], 300).velocity(*xy.T)
    truth = bend(xy)
    fresh = truth * rng.normal(1, 0.07, (len(xy), 1)) + rng.normal(0, 0.2, truth.shape)
    assert np.sqrt(((found.mean - truth) ** 2).sum(axis=1).mean()) < 0.1
    assert 0.92 < inside(fresh - found.mean, found.cov) < 0.98
    assert inside(truth - found.mean, found.mean_cov) > 0.85
    assert np.trace(found.mean_cov, axis1=1, axis2=2).mean() < 0.2**2


def test_rounding_and_the_dead_band_cost_little_accuracy():
    xy, squares = points(500), np.zeros(2)
    for seed in range(24):
        stream = Stream()
        stream.fold_all(sail(seed, 300, 300, BOX, step_s=4), seconds=4)
        for index, cells in enumerate([stream.cells, unrounded(stream)]):
            squares[index] += ((posterior([cells], 300).velocity(*xy.T).mean - bend(xy)) ** 2).sum()
    assert np.sqrt(squares[0] / squares[1]) < 1.1


def test_an_answer_does_not_depend_on_the_other_points(sailed):
    xy, fitted = points(500), posterior([sailed.cells], 300)
    together = fitted.velocity(*xy.T)
    for index in range(0, 500, 50):
        alone = fitted.velocity(*xy[index : index + 1].T)
        for name in ("weight", "mean", "cov", "mean_cov"):
            assert (getattr(alone, name) == getattr(together, name)[index]).all()


@pytest.mark.skipif(not _field.CAN_RUN_AVX2, reason="needs a processor with AVX2")
def test_both_instruction_sets_give_the_same_bits(sailed, monkeypatch):
    strays, xy = Stream(), points(500)
    strays.fold(lane(3000, 5, 5), STRAY, seconds=50)
    wide = posterior([sailed.cells, strays.cells], 300).velocity(*xy.T)
    monkeypatch.setattr("wakemap.model.fuse.posterior._field", _field)
    plain = posterior([sailed.cells, strays.cells], 300).velocity(*xy.T)
    np.testing.assert_equal(vars(wide), vars(plain))


def test_weights_are_shares_of_the_traffic_at_the_point():
    stream = Stream()
    for component, rows in enumerate([lane(500, 5, 300), lane(500, -5, 100), lane(1700, 5)], FIRST):
        stream.fold(rows, component, seconds=50)
    found = posterior([stream.cells], 3600).velocity([2500, 2500], [500, 1700])
    assert list(zip(found.point, found.pattern, strict=True)) == [(0, 0), (0, 1), (1, 2)]
    np.testing.assert_allclose(found.weight, [0.75, 0.25, 1], atol=0.06)
    np.testing.assert_allclose(found.mean, [[5, 0], [-5, 0], [5, 0]], atol=0.1)


def test_a_rare_pattern_is_offered_within_a_busy_lane():
    stream = Stream()
    stream.fold(lane(500, 5, 2000), FIRST, seconds=100)
    stream.fold(lane(500, -5, 2), FIRST + 1, seconds=50)
    found = posterior([stream.cells], 3600).velocity([2500], [500])
    assert found.pattern.tolist() == [0, 1]
    assert found.weight[1] < 1e-3


def test_a_gap_between_a_broad_patterns_tracks_keeps_a_share_but_one_beside_a_lane_does_not():
    def share(*tracks_y):
        stream = Stream()
        stream.fold(lane(8500, 5, 3), FIRST, seconds=50)
        for y in tracks_y:
            for x in range(-5000, 10_000, 5000):
                stream.fold(lane(y, -5, 1) + np.array([0, x, 0, 0, 0, 0]), FIRST + 1, seconds=50)
        found = posterior([stream.cells], 3600).velocity([2500], [8500])
        return found.weight[found.pattern == 1].sum()

    assert share(3500, 4500, 5500, 6500, 10_500, 11_500, 12_500, 13_500) > 0.01
    assert share(6500) < 1e-3


def test_traffic_in_no_pattern_is_one_null_candidate():
    stream = Stream()
    stream.fold(lane(500, 5), FIRST, seconds=50)
    stream.fold(np.array([[0, 20_000, 20_000, -3, 4, 0]], float), STRAY)
    found = posterior([stream.cells], 3600).velocity([20_000], [20_000])
    assert (found.pattern.tolist(), found.weight.tolist()) == ([NULL], [1])
    np.testing.assert_allclose(found.mean, [[-3, 4]], atol=0.1)


def test_many_strays_make_room_everywhere_for_an_unusual_vessel():
    stream = Stream()
    stream.fold(lane(500, 5), FIRST, seconds=50)
    stream.fold(lane(20_000, 5, 50), STRAY, seconds=50)
    found = posterior([stream.cells], 3600).velocity([2500], [500])
    assert found.pattern.tolist() == [0, NULL]
    assert found.weight.sum() == pytest.approx(1)
    assert inside(np.array([[-4.0, 2.0]]) - found.mean[1:], found.cov[1:]) == 1


@pytest.mark.parametrize("xy", [([], []), ([2500], [2500]), ([1e12, np.nan], [0, 0])])
def test_there_is_no_candidate_where_nothing_is_known(xy):
    stream = Stream()
    stream.fold(lane(500, 5), np.arange(4000) % 2 * FIRST, seconds=50)
    for cells in ([stream.cells], []):
        found = posterior(cells, 3600).velocity(*xy)
        assert found.cov.shape == (0, 2, 2)
