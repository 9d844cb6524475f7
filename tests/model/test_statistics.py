import numpy as np
import pytest
from cell_traffic import Stream, row_sums
from exact_cells import FIRST, bend, posterior, sail

from wakemap import model
from wakemap.model.learn import moments
from wakemap.model.publish import body as bodies
from wakemap.model.publish import tree
from wakemap.model.publish.statistics import Component


def one_row(x, y, vx, vy):
    return np.array([[202.0, x, y, vx, vy, 999]])


def speed_error(body, age_s):
    xy = np.random.default_rng(0).uniform((500, 800), (5500, 2500), (400, 2))
    found = posterior([bodies.read(body).cells], age_s).velocity(*xy.T)
    return np.sqrt(((found.mean - bend(xy[found.point])) ** 2).sum(axis=1).mean())


def test_sums_give_the_weighted_mean_and_covariance():
    rng = np.random.default_rng(0)
    z, seconds = rng.normal((9e4, -3e4, 5, 1), (300, 40, 1, 1), (50, 4)), rng.random(50)
    total = row_sums(*z.T, seconds).sum(axis=0, keepdims=True)
    weight, mean, cov = moments.gaussians(total)
    np.testing.assert_allclose(mean[0], np.average(z, axis=0, weights=seconds))
    np.testing.assert_allclose(cov[0], np.cov(z.T, aweights=seconds, ddof=0), rtol=1e-6)
    np.testing.assert_allclose(moments.gaussian_sums(weight, mean, cov), total)


def test_a_pass_weighs_the_same_however_often_it_is_measured():
    totals = []
    for step_s in (0.5, 10):
        stream = Stream()
        stream.fold_all(sail(0, 20, 200, step_s=step_s), seconds=step_s)
        sums = stream.statistics.cells(FIRST)[1]
        totals.append(np.hypot(sums[:, 3], sums[:, 4]).sum())
    assert totals[0] == pytest.approx(totals[1], rel=0.03)


def test_sums_that_are_taken_out_again_leave_no_cell():
    stream = Stream()
    stream.fold_all(sail(0, 5, 60))
    keys, sums = stream.statistics.cells(FIRST)
    stream.statistics.components[FIRST + 1] = Component()
    stream.statistics.move(
        np.array([[FIRST], [FIRST + 1]]), np.zeros((2, 1)), (0 * keys, keys, sums)
    )
    assert set(bodies.read(stream.statistics.body()).cells.component) == {FIRST + 1}


def test_a_merge_conserves_counts_and_sums():
    stream = Stream()
    stream.fold_all(sail(0, 10, 60), component=FIRST + np.arange(10) % 2)
    before = sum(stream.statistics.cells(key)[1].sum(axis=0) for key in (FIRST, FIRST + 1))
    stream.statistics.merge(FIRST + 1, FIRST)
    summary = bodies.read(stream.statistics.body())
    np.testing.assert_allclose(stream.statistics.cells(FIRST)[1].sum(axis=0), before)
    assert summary.components[["id", "count"]].tolist() == [(0, 0), (1, 0), (FIRST, 300)]
    assert set(summary.cells.component) == {FIRST}


@pytest.mark.parametrize(
    ("row", "component"),
    [(one_row(30_000, 30_000, 3, 4), FIRST), (one_row(3000, 1500, -3, 4), FIRST + 1)],
    ids=["empty water", "a new flow"],
)
def test_news_is_published_with_its_own_batch(row, component):
    stream = Stream()
    stream.fold_all(sail(0, 30, 202))
    stream.fold(row, component)
    found = posterior([bodies.read(stream.coarse).cells], 200).velocity(row[:, 1], row[:, 2])
    own = found.mean[found.pattern == component - FIRST]
    np.testing.assert_allclose(own, row[:, 3:5], atol=1.5)


def test_a_flow_that_changes_is_sent_again():
    stream = Stream()
    stream.fold_all(sail(0, 30, 200))
    before = stream.cells.mean[:, 2].mean()
    stream.fold_all(rows * [1, 1, 1, 1.5, 1.5, 1] for rows in sail(1, 30, 200))
    assert bodies.read(stream.coarse).cells.mean[:, 2].mean() == pytest.approx(
        1.25 * before, rel=0.08
    )


def test_cells_split_only_where_one_gaussian_will_not_do():
    rng, sizes = np.random.default_rng(0), []
    for zigzag in (0, 3):
        stream = Stream()
        for step in range(20):
            x, y = rng.uniform(0, 1024, (2, 200))
            vy = zigzag * np.sin(x / 100) + rng.normal(0, 0.2, 200)
            vessels = step * 200 + np.arange(200)
            stream.fold(
                np.column_stack([0 * x, x, y, rng.normal(6, 0.5, 200), vy, vessels]), seconds=20
            )
        sizes.append(np.median(stream.cells.size_m))
    assert sizes[0] == 1024
    assert sizes[1] <= 256


def test_the_noise_of_a_few_slow_reports_splits_no_cell():
    rng, stream = np.random.default_rng(0), Stream()
    stream.statistics.note_noise(0.4)
    for step in range(20):
        x, y = rng.uniform(0, 8192, (2, 200))
        vx, vy = rng.normal((11, 0), (0.7, 0.4), (200, 2)).T
        stream.fold(np.column_stack([0 * x + 15 * step, x, y, vx, vy]), seconds=15)
    assert len(stream.cells) == 64


def test_rows_from_everywhere_stay_within_the_limits(monkeypatch):
    monkeypatch.setattr(tree, "MAX_LEAVES", 15_000)
    rng, stream = np.random.default_rng(0), Stream()
    for _ in range(120):
        rows = rng.uniform((0, -1e5, -1e5, -9, -9, 0), (1, 1.4e5, 1.4e5, 9, 9, 99), (200, 6))
        body = stream.fold(rows, rng.integers(0, 20, 200))
        assert len(stream.cells) <= bodies.MAX_CELLS
    leaves = np.concatenate([stream.statistics.cells(key)[1] for key in range(20)])
    assert len(leaves) <= 15_000 + 16 * 200
    assert leaves[:, 0].sum() == pytest.approx(2 * 200 * 120)
    assert model.patch(b"", model.diff(b"", body)) == body


def test_resuming_changes_no_cell_and_keeps_the_moments():
    stream = Stream()
    stream.fold_all(sail(0, 30, 200))
    resumed = Stream(stream.body).statistics
    assert bodies.read(resumed.body()).cell_bytes == bodies.read(stream.body).cell_bytes
    cells = stream.cells
    published = moments.gaussian_sums(cells.seconds, cells.mean, cells.cov).sum(axis=0)
    held = resumed.cells(FIRST)[1].sum(axis=0)[: moments.ROUNDED]
    np.testing.assert_allclose(held, [*published, *cells.runs.sum(axis=0)], rtol=1e-9, atol=1e-6)


@pytest.mark.long
def test_a_stream_resumed_from_its_body_goes_on_as_accurately():
    steady, resumed = [], []
    for seed in range(16):
        batches, stream = list(sail(seed, 60, 600)), Stream()
        steady.append(speed_error(stream.fold_all(batches)[-1], 600))
        body = Stream().fold_all(batches[:150])[-1]
        resumed.append(speed_error(Stream(body).fold_all(batches[150:])[-1], 600))
    assert np.mean(resumed) < 1.05 * np.mean(steady)


def test_resuming_does_not_put_seldom_used_water_to_sleep():
    def sail_on(stream, hours, squares):
        for hour in hours:
            rows = [[3600 * hour, 1024 * x + 500, 500, 9, 0, 0] for x in squares(hour)]
            stream.fold(np.array(rows, float), seconds=110)
        return stream

    body = sail_on(Stream(), range(100), lambda hour: (0, 1 + hour % 20)).body
    assert not sail_on(Stream(body), range(100, 112), lambda _: [0]).cells.dormant.any()
