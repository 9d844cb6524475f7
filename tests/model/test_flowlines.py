"""Flow lines against fields that are known exactly."""

from types import SimpleNamespace

import numpy as np
import pytest
from passages import Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area
from wakemap.model.fuse.flowlines import MAX_NODES, MAX_VERTICES, flow_lines
from wakemap.model.fuse.posterior.footprints import Support

AREA = Area()
CENTRE = 20_000 + 20_000j


class ExactMap:
    """Stands in for a fused map. A pattern is (velocity at z, its cells' centres, their size)."""

    area = AREA

    def __init__(self, *fields):
        self.fields, self.measured = fields, {}
        self.points_asked = 0
        self.posterior = SimpleNamespace(fields=self.velocity, support=self.support)
        self.patterns = self.ids = fields

    def ashore(self, x, y):
        return np.zeros(len(x), bool)

    def support(self, index):
        field, cells, size_m = self.fields[index]
        velocity = self.measured.get(index, field)(cells)
        ones = np.ones(len(cells))
        form = np.outer(ones, (4, 0, 4)) / size_m**2
        root = np.multiply.outer(ones, np.eye(2)) * size_m / 12**0.5
        return Support(cells, velocity, size_m * ones, ones, form, root)

    def velocity(self, xy):
        x, y = xy.T
        self.points_asked += len(x)
        mean = np.column_stack([field(x + 1j * y) for field, _, _ in self.fields])
        mean = (mean * np.exp(-1j * self.area.true_north(x, y))[:, None]).ravel()
        return SimpleNamespace(
            point=np.repeat(np.arange(len(x)), len(self.fields)),
            pattern=np.tile(np.arange(len(self.fields)), len(x)),
            mean=np.column_stack([mean.real, mean.imag]),
        )


def uniform(velocity):
    return lambda z: np.full(len(z), velocity, complex)


def cells(xs, ys):
    return (np.asarray(xs)[:, None] + 1j * np.asarray(ys)).ravel()


def lines_m(feature):
    in_xy = (AREA.to_xy(*line.lonlat.T) for line in feature)
    return [x + 1j * y for x, y in in_xy]


EVERYWHERE = cells(np.arange(250, 40_000, 500), np.arange(250, 40_000, 500))


def test_a_map_without_patterns_has_no_features():
    assert list(flow_lines(ExactMap(), AREA)) == []


def test_opposed_flows_in_a_narrow_channel_stay_in_it_and_run_their_own_way():
    channel = cells(np.arange(5_000, 15_000, 100), [9_950, 10_050])
    fleet_map = ExactMap((uniform(4), channel, 100), (uniform(-6), channel, 100))
    east, west = flow_lines(fleet_map, AREA)
    for feature, sign in (east, 1), (west, -1):
        lines = lines_m(feature)
        assert lines
        for line in lines:
            assert np.all(np.abs(line.imag - 10_000) < 200)
            assert sign * (line[-1] - line[0]).real > 9_500
    assert {round(line.speed_m_s, 2) for line in west} == {6}


def test_a_few_heavy_cells_do_not_hide_the_rest_of_a_lane():
    fleet_map = ExactMap((uniform(4), cells(np.arange(0, 20_000, 500), [9_000]), 500))
    support = fleet_map.support(0)
    support.passes[:3] = 200
    fleet_map.posterior.support = lambda _: support
    (line,) = lines_m(next(flow_lines(fleet_map, AREA)))
    assert (line[-1] - line[0]).real > 19_000


def test_lines_are_evenly_spaced():
    (feature,) = flow_lines(ExactMap((uniform(4j), EVERYWHERE, 500)), AREA)
    gaps = np.diff(np.sort([line[0].real for line in lines_m(feature)]))
    assert len(gaps) > 15
    assert gaps.max() < 2.01 * gaps.min()


def test_an_eddy_gives_circles_that_go_round_once():
    ring = EVERYWHERE[np.abs(np.abs(EVERYWHERE - CENTRE) - 8_000) < 2_000]
    fleet_map = ExactMap((lambda z: 1j * (z - CENTRE) / 2_000, ring, 500))
    lines = lines_m(next(flow_lines(fleet_map, AREA)))
    turns = [np.ptp(np.unwrap(np.angle(line - CENTRE))) / (2 * np.pi) for line in lines]
    assert max(turns) == pytest.approx(1, abs=0.02)
    assert all(np.ptp(np.abs(line - CENTRE)) < 100 for line in lines)


def test_no_line_spirals_where_the_field_does_and_its_vessels_go_straight():
    basin = CENTRE + cells(np.arange(-900, 1000, 200), np.arange(-900, 1000, 200))
    fleet_map = ExactMap((lambda z: (1j - 0.15) * (z - CENTRE) / 200, basin, 200))
    fleet_map.measured[0] = uniform(4)
    lines = lines_m(next(flow_lines(fleet_map, AREA)))
    assert lines
    assert all(np.abs(np.angle(np.diff(line))).max() < np.radians(40) for line in lines)


def test_a_line_that_drifts_out_of_a_narrow_channel_ends_there_and_another_takes_over():
    fleet_map = ExactMap((uniform(4 + 0.4j), cells(np.arange(0, 20_000, 500), [9_000]), 1000))
    support = fleet_map.support(0)._replace(form=np.tile([500.0**-2, 0, 50.0**-2], (40, 1)))
    fleet_map.posterior.support = lambda _: support
    lines = lines_m(next(flow_lines(fleet_map, AREA)))
    assert np.abs(np.concatenate(lines).imag - 9_000).max() < 150
    assert sum(np.ptp(line.real) for line in lines) > 12_000


def test_a_ferry_line_ends_at_its_berths_though_its_cells_reach_ashore():
    crossing = cells([9_000, 9_400, 9_800], [9_000])
    fleet_map = ExactMap((uniform(4), crossing, 1024))
    root = np.tile(np.diag([400 / 12**0.5, 30]), (3, 1, 1))
    support = fleet_map.support(0)._replace(root=root, passes=np.full(3, 100.0))
    fleet_map.posterior.support = lambda _: support
    (line,) = lines_m(next(flow_lines(fleet_map, AREA)))
    assert np.abs(line.real - 9_400).max() < 620
    assert np.ptp(line.real) > 800


def test_work_and_size_are_bounded_and_no_pattern_is_starved():
    fields = [(uniform(4 * np.exp(0.2j * k)), EVERYWHERE, 500) for k in range(30)]
    fleet_map = ExactMap(*fields, (uniform(3), cells(np.arange(0, 4_000, 100), [500]), 100))
    lines = [lines_m(feature) for feature in flow_lines(fleet_map, AREA)]
    assert fleet_map.points_asked <= MAX_NODES
    assert sum(len(line) for pattern in lines for line in pattern) <= MAX_VERTICES
    assert all(lines)


def test_still_water_and_a_pattern_without_cells_give_no_lines():
    fleet_map = ExactMap((uniform(0), EVERYWHERE, 500), (uniform(1), cells([], []), 500))
    assert [lines_m(feature) for feature in flow_lines(fleet_map, AREA)] == [[], []]


def test_lines_follow_true_north_far_from_the_centre_of_a_polar_area():
    fleet_map = ExactMap((uniform(4j), cells([380_000], np.arange(10_000, 50_000, 500)), 2000))
    fleet_map.area = Area(lat=0)  # Where its field is not turned.
    (lines,) = flow_lines(fleet_map, Area(15, 78, 400_000, 60_000))
    lon, lat = max((line.lonlat for line in lines), key=len).T
    course = np.arctan2((lon[-1] - lon[0]) * np.cos(np.radians(78)), lat[-1] - lat[0])
    assert abs(np.degrees(course)) < 1


@pytest.mark.parametrize("vx", [4, -4])
def test_a_line_is_cut_at_the_date_line(vx):
    fleet_map = ExactMap((uniform(vx), cells(np.arange(15_000, 25_000, 500), [20_000]), 500))
    ((before, after),) = flow_lines(fleet_map, Area(180, -16.5))
    assert before.lonlat[-1, 0] == -after.lonlat[0, 0] == 180 * np.sign(vx)
    assert before.lonlat[-1, 1] == after.lonlat[0, 1]
    assert all(np.abs(np.diff(part.lonlat[:, 0])).max() < 0.01 for part in (before, after))


@pytest.mark.parametrize(
    ("land_m", "hours", "offsets_m"),
    [(80, 2, [-173, 173]), (5000, 2, [-173, 173]), (80, 0.5, [-140, 140])],
)
def test_lines_pass_an_island_of_the_coastline_but_follow_a_river_that_it_lacks(
    land_m, hours, offsets_m
):
    """Half an hour's vessels are too few to show the island by themselves."""
    rows = lane(np.random.default_rng(0), 9000 + 8700j, 6, (0, hours), every_s=60, length_m=6000)
    fleet = Fleet().fold("craft", *cut(in_order(rows[np.abs(rows[:, 2] - 8700) > 80])))
    fleet_map = model.Fuser(lambda xy: np.abs(xy[:, 1] - 8700) < land_m).fuse(fleet.fine)
    (lines,) = flow_lines(fleet_map, AREA)
    x, y = AREA.to_xy(*np.vstack([line.lonlat for line in lines]).T)
    assert np.ptp(x) > 5000
    assert np.abs(np.subtract.outer(y - 8700, offsets_m)).min(axis=1).max() < 60
