import json
from types import SimpleNamespace

import numpy as np
import pytest
from dense_model import DenseField
from exact_cells import FIRST, STRAY, Exact, bend, posterior, sail

from wakemap.area import Area
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.pieces import NO_PATTERN
from wakemap.model.fuse.posterior.equations import Equations, update, value_rows
from wakemap.model.fuse.posterior.field import Field, velocities
from wakemap.model.settings import posterior as settings
from wakemap.node.land import Land

BOX = (0, 0, 8192, 6144)
SPACING_M = 724.0
CHI2_95 = 5.991


def fit(equations, pieces):
    update([equations], [pieces], [SPACING_M])
    return Field(equations, 120, 1)


def at(field, xy):
    return velocities([(field, slice(None))], xy)


def growing_pieces():
    """Each cell as a piece of its own, while traffic accumulates. Last, the cells themselves."""
    batches = [r[(r[:, 2] > 0) & (r[:, 2] < BOX[3])] for r in sail(5, 300, 120, BOX, step_s=4)]
    stages = [stored.records(Exact(np.concatenate(batches[:n]), 4.0)) for n in (10, 20, 30)]
    for cells in stages:
        slope = np.sin(cells["mean"][:, 0]) / 5000
        cells["runs"] = 1e8 * cells["passes"][:, None] * np.column_stack([slope**0, slope])
    return [[cell.tobytes() for cell in stage] for stage in stages], stored.widened(stages[-1])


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
    return Exact(np.concatenate(list(sail(3, 400, 300, BOX))), 2.0)


def points(count, seed=0):
    return np.random.default_rng(seed).uniform((1000, 1500), (7000, 5000), (count, 2))


@pytest.mark.parametrize("count", [5, 400], ids=["by triangular solves", "by the band's inverse"])
def test_the_recursive_posterior_equals_a_dense_batch_fit(count):
    (pieces, *later), cells = growing_pieces()
    equations = Equations()
    for stage in later:
        for first in range(0, len(stage), 5):
            pieces[first : first + 5] = stage[first : first + 5]
            field = fit(equations, pieces)
    columns = SimpleNamespace(**{name: cells[name] for name in cells.dtype.names})
    mean, doubt, spread = DenseField(columns, SPACING_M, 120).at(xy := points(count))
    found = at(field, xy)
    np.testing.assert_allclose(found.speed[:, None] * found.course, mean, atol=1e-5)
    np.testing.assert_allclose(found.doubt, doubt, rtol=1e-4)
    np.testing.assert_allclose(found.spread, spread, rtol=1e-4)


def test_only_changed_cells_are_absorbed_and_no_history_changes_a_bit(monkeypatch):
    stages, _ = growing_pieces()
    rng, equations, pieces, xy = np.random.default_rng(0), Equations(), stages[0], points(20)
    absorbed = []
    fit(equations, pieces)
    monkeypatch.setattr(
        "wakemap.model.fuse.posterior.equations.value_rows",
        lambda cells, spacing: absorbed.append(len(cells)) or value_rows(cells, spacing),
    )
    for _ in range(30):
        pieces = [pieces[at] for at in rng.permutation(len(pieces))[3:]]
        pieces += [stages[rng.integers(3)][at] for at in rng.integers(len(stages[0]), size=3)]
        absorbed.clear()
        found = at(fit(equations, pieces), xy)
        assert 0 < sum(absorbed) <= 6
        np.testing.assert_equal(found, at(fit(Equations(), sorted(pieces)), xy))


def test_regions_cover_fresh_vessels_and_true_means(sailed):
    rng, xy = np.random.default_rng(1), points(3000)
    found = posterior([sailed], 300).velocity(*xy.T)
    truth = bend(xy)
    fresh = truth * rng.normal(1, 0.07, (len(xy), 1)) + rng.normal(0, 0.2, truth.shape)
    assert np.sqrt(((found.mean - truth) ** 2).sum(axis=1).mean()) < 0.1
    assert 0.92 < inside(fresh - found.mean, found.cov) < 0.98
    assert inside(truth - found.mean, found.mean_cov) > 0.85
    assert np.trace(found.mean_cov, axis1=1, axis2=2).mean() < 0.2**2


def test_an_answer_does_not_depend_on_the_other_points(sailed):
    xy, fitted = points(500), posterior([sailed], 300)
    together = fitted.velocity(*xy.T)
    for index in range(0, 500, 50):
        alone = fitted.velocity(*xy[index : index + 1].T)
        for name in ("weight", "mean", "cov", "mean_cov"):
            np.testing.assert_allclose(getattr(alone, name)[0], getattr(together, name)[index])


def test_weights_are_shares_of_the_traffic_at_the_point():
    lanes = lane(500, 5, 300), lane(500, -5, 100), lane(1700, 5)
    cells = [Exact(rows, 50, component) for component, rows in enumerate(lanes, FIRST)]
    found = posterior(cells, 3600).velocity([2500, 2500], [500, 1700])
    assert list(zip(found.point, found.pattern, strict=True)) == [(0, 0), (0, 1), (1, 2)]
    np.testing.assert_allclose(found.weight, [0.75, 0.25, 1], atol=0.06)
    np.testing.assert_allclose(found.mean, [[5, 0], [-5, 0], [5, 0]], atol=0.1)


def test_a_rare_pattern_is_offered_within_a_busy_lane():
    cells = [Exact(lane(500, 5, 2000), 100), Exact(lane(500, -5, 2), 50, FIRST + 1)]
    found = posterior(cells, 3600).velocity([2500], [500])
    assert found.pattern.tolist() == [0, 1]
    assert found.weight[1] < 1e-3


def test_a_gap_between_a_broad_patterns_tracks_keeps_a_share_but_one_beside_a_lane_does_not():
    def share(*tracks_y):
        stretches = np.outer([-5000, 0, 5000], np.eye(6)[1])
        broad = np.concatenate([lane(y, -5, 1) + step for y in tracks_y for step in stretches])
        cells = [Exact(lane(8500, 5, 3), 50), Exact(broad, 50, FIRST + 1)]
        found = posterior(cells, 3600).velocity([2500], [8500])
        return found.weight[found.pattern == 1].sum()

    assert share(3500, 4500, 5500, 6500, 10_500, 11_500, 12_500, 13_500) > 0.01
    assert share(6500) < 1e-3


def test_traffic_in_no_pattern_is_one_null_candidate():
    cells = [
        Exact(lane(500, 5), 50),
        Exact(np.array([[0, 20_000, 20_000, -3, 4, 0]], float), 2, STRAY),
    ]
    found = posterior(cells, 3600).velocity([20_000], [20_000])
    assert (found.pattern.tolist(), found.weight.tolist()) == ([NO_PATTERN], [1])
    np.testing.assert_allclose(found.mean, [[-3, 4]], atol=0.1)
    assert (found.parts.mean @ (-3, 4) < 0).any(), "it may come back"


def test_traffic_in_no_pattern_is_offered_only_where_it_sailed_and_at_its_own_speed():
    strays = np.vstack([lane(20_000, 5, 50), lane(20_000, -5, 40, seed=1)])
    cells = [
        Exact(lane(500, 5), 50),
        *(Exact(strays[strays[:, 3] * way > 0], 50, STRAY) for way in (1, -1)),
    ]
    found = posterior(cells, 3600).velocity([2500, 2500], [500, 20_000])
    assert found.pattern.tolist() == [0, NO_PATTERN]
    assert np.bincount(found.point, found.weight) == pytest.approx(1)
    np.testing.assert_allclose(found.mean[1], (5, 0), atol=0.3)
    assert inside(np.array([[-5.0, 0]]) - found.mean[1:], found.cov[1:]) == 1


def ferries_and_ships():
    """Fast ferries on a straight course, and beside and among them slow vessels that wander."""
    rng, ferries = np.random.default_rng(0), lane(500, 13.5, 120)
    slow = np.vstack([lane(y, 4, 15, seed=y) for y in (500, 900, 1300)])
    slow[:, 3:5] += rng.normal(0, 1.5, (len(slow), 2))
    return posterior([Exact(ferries, 20), Exact(slow, 50)], 3600)


def test_parts_do_not_reach_past_the_speed_of_the_fastest_ferries():
    parts = ferries_and_ships().velocity(np.arange(1000, 4000, 100), np.full(30, 500)).parts
    rng = np.random.default_rng(0)
    drawn = rng.choice(len(parts.weight), 20_000, p=parts.weight / parts.weight.sum())
    errors = np.linalg.cholesky(parts.cov[drawn]) @ rng.normal(size=(len(drawn), 2, 1))
    speed = np.hypot(*(parts.mean[drawn] + errors[..., 0]).T)
    assert np.mean(speed > 11) > 0.5
    assert np.mean(speed > 16) < 0.003


def test_a_field_is_not_followed_past_the_speeds_around():
    lone = Exact(lane(20_000, 20, 1), 10)
    rng, slow = np.random.default_rng(0), lane(900, 4, 40)
    slow[:, 3:5] += rng.normal(0, 1.5, (len(slow), 2))
    cells = [Exact(lane(500, 13.5, 120), 20), Exact(slow, 50), lone]
    found = posterior(cells, 3600).velocity(np.full(6, 2500), np.arange(0, 600, 100))
    assert 10 < np.hypot(*found.mean.T).max() < 14.5


@pytest.mark.parametrize("xy", [([], []), ([2500], [2500]), ([1e12, np.nan], [0, 0])])
def test_there_is_no_candidate_where_nothing_is_known(xy):
    for cells in [Exact(lane(500, 5), 50), Exact(lane(500, 5), 50, STRAY)], []:
        found = posterior(cells, 3600).velocity(*xy)
        assert found.cov.shape == (0, 2, 2)


def test_density_is_the_vessels_in_a_square_kilometre(sailed):
    """400 vessels sail 50 square kilometres, and a few leave by the sides."""
    found = posterior([sailed], 300).velocity(*points(500).T)
    assert found.density.mean() == pytest.approx(400 / 50.3, rel=0.15)
    assert posterior([sailed], 300).velocity([30_000], [0]).density.tolist() == [0]


@pytest.mark.parametrize("age_s", [60, 3600])
def test_the_margin_of_known_water_is_under_a_kilometre_and_shrinks_as_traffic_grows(age_s):
    def answered(vessels):
        cells = [Exact(lane(500, 5, vessels), 50)]
        found = posterior(cells, age_s).velocity([2560] * 4, [500, 800, 1150, 1550])
        return len(found.point)

    assert [answered(3), answered(3000)] == [3, 2]


def test_no_slope_is_followed_beyond_the_measured_speeds():
    """Boats gather speed from 1 to 10 m/s as they leave, and nothing is known of them after."""
    x = np.random.default_rng(0).uniform(0, 500, 400)
    rows = np.column_stack([0 * x, x, 500 + x % 7 * 20, 1 + 9 * x / 500, 0 * x, x])
    for component in FIRST, STRAY:
        found = posterior([Exact(rows, 5, component, 256.0)], 120).velocity([250, 1200], [550, 550])
        speeds = np.hypot(*np.concatenate([found.mean, found.parts.mean]).T)
        assert set(found.point) == {0, 1}
        assert 8 < speeds.max() <= 10


def test_an_offset_that_each_vessel_keeps_is_not_taken_for_the_field():
    rng, xy = np.random.default_rng(0), points(2000)
    rows = np.concatenate(list(sail(4, 60, 300, BOX, noise=0.05)))
    turned = (rows[:, 3] + 1j * rows[:, 4]) * np.exp(rng.normal(0, 0.05, 999) * 1j)[
        rows[:, 5].astype(int)
    ]
    rows[:, 3], rows[:, 4] = turned.real, turned.imag
    found = posterior([Exact(rows, 2.0)], 300).velocity(*xy.T)
    assert inside(bend(xy[found.point]) - found.mean, found.mean_cov) > 0.9


def test_land_has_answers_only_where_traffic_was_measured():
    def ring(x0, y0, x1, y1):
        return np.transpose(Area().to_lonlat([x0, x1, x1, x0, x0], [y0, y0, y1, y1, y0])).tolist()

    def answered(**properties):
        shape = {"type": "Polygon", "coordinates": [ring(0, 0, 5000, 5000), lake]}
        feature = {"type": "Feature", "properties": properties, "geometry": shape}
        land = Land(
            json.dumps({"type": "FeatureCollection", "features": [feature]}).encode(), Area()
        )
        fitted = posterior(cells, 3600, land=land)
        return fitted.velocity([2560, 2560, 3600, 2560], [500, 900, 900, -100]).point.tolist()

    cells, lake = [Exact(lane(500, 5, 20), 50)], ring(3400, 800, 3800, 1000)
    assert (answered(), answered(rough=True)) == ([0, 2, 3], [0, 1, 2, 3])


def test_the_present_is_not_much_faster_than_any_measured_speed():
    def drift(x, y, haste):
        return np.full(len(x), np.log(6)), np.zeros(len(x)), 0.0, 8.0

    found = posterior([Exact(lane(500, 25), 50)], 3600, drift=drift).velocity([2500], [500])
    assert 25 < found.mean[0, 0] < 35


def test_the_present_scales_the_speed_and_adds_its_doubt(sailed):
    def drift(x, y, haste):
        return np.full(len(x), np.log(0.85)), np.full(len(x), 0.03**2), 0.0, 0.0

    xy = points(50).T
    before, now = (posterior([sailed], 300, drift=d).velocity(*xy) for d in (None, drift))
    np.testing.assert_allclose(now.mean, 0.85 * before.mean)
    added = 0.03**2 * now.mean[:, :, None] * now.mean[:, None]
    bias = settings.UNSURE_M_S**2 * np.eye(2)
    expected = 0.85**2 * (before.mean_cov - bias) + added + bias
    np.testing.assert_allclose(now.mean_cov, expected, atol=1e-12)


def test_only_untidy_water_has_parts_and_they_predict_better(sailed):
    """Boats wind up and down a creek at speeds from 1 to 12 m/s, all in one pattern."""

    def creek(seed, vessels, sign):
        rng = np.random.default_rng(seed)
        x = rng.uniform(0, 4000, (vessels, 1)) + np.arange(0, 600, 30)
        heading = np.arctan(np.cos(x / 300)) + rng.standard_t(3, x.shape) / 20
        y = 500 + 300 * np.sin(x / 300) + rng.normal(0, 60, (vessels, 1))
        speed = sign * rng.choice([1, 3, 3.5, 12], (vessels, 1))
        columns = 0 * x, x, y, speed * np.cos(heading), speed * np.sin(heading), 0 * x
        return (
            np.stack(columns, axis=-1).reshape(-1, 6)
            + np.eye(6)[5] * (np.arange(x.size) // 20)[:, None]
        )

    def likelihood(gaussians, point):
        error = fresh[point, 3:5] - gaussians.mean
        distance = (error * np.linalg.solve(gaussians.cov, error[:, :, None])[:, :, 0]).sum(axis=1)
        each = gaussians.weight * np.exp(-distance / 2) / np.sqrt(np.linalg.det(gaussians.cov))
        return np.log(np.bincount(point, each) + 1e-6).mean()

    assert not len(posterior([sailed], 300).velocity(*points(500).T).parts.weight)
    cells = [Exact(creek(1 + sign, 60, sign), 10, size_m=256.0) for sign in (1, -1)]
    fresh = np.concatenate([creek(5 + sign, 50, sign) for sign in (1, -1)])
    found = posterior(cells, 3600).velocity(*fresh[:, 1:3].T)
    parts, mixed = found.parts, np.unique(found.parts.candidate)
    assert len(np.unique(found.point[mixed])) == len(fresh)
    np.testing.assert_allclose(
        np.bincount(parts.candidate, parts.weight)[mixed], found.weight[mixed]
    )
    assert likelihood(parts, found.point[parts.candidate]) > likelihood(found, found.point) + 0.3


def test_a_lane_is_not_offered_far_beyond_its_end():
    crossing = lane(7000, 5, 2)[:, [0, 2, 1, 4, 3, 5]] - (0, 0, 2000, 0, 0, 0)
    cells = [Exact(lane(500, 5, 3), 50), Exact(crossing, 50, FIRST + 1)]
    found = posterior(cells, 3600).velocity([4700, 7000], [500, 500])
    assert found.pattern[found.point == 0][0] == 0
    assert found.pattern[found.point == 1].tolist() == [1]


def test_a_lane_has_no_end_until_its_vessels_have_had_time_to_pass_it():
    cells = [
        Exact(lane(500, 5, 3), 50),
        Exact(lane(500, -5, 2) + np.eye(6)[1] * 5000, 50, FIRST + 1),
    ]
    young, old = (posterior(cells, age_s).velocity([6200], [500]) for age_s in (150, 3600))
    assert (0 in young.pattern, 0 in old.pattern) == (True, False)
