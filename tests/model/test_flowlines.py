"""Flow lines against fields that are known exactly."""

from types import SimpleNamespace

import numpy as np
import pytest

from wakemap.area import Area
from wakemap.model.fuse.flowlines import MAX_NODES, MAX_VERTICES, flow_features

AREA = Area()
CENTRE = 20_000 + 20_000j


class ExactMap:
    """Stands in for a fused map. A pattern is (velocity at z, its cells' centres, their size)."""

    def __init__(self, *fields):
        self.fields = fields
        self.points_asked = 0
        self.patterns = [
            SimpleNamespace(
                id=f"p{i}", measurements=9, speed_m_s=4, course_deg=0, first_seen=1, last_seen=2
            )
            for i in range(len(fields))
        ]

    def support(self, index):
        _, cells, size_m = self.fields[index]
        return cells.real, cells.imag, np.full(len(cells), size_m), np.ones(len(cells))

    def solve(self, x, y):
        self.points_asked += len(x)
        return SimpleNamespace(candidates=lambda a, b: self.velocity(x[a:b], y[a:b], a))

    def velocity(self, x, y, first):
        mean = np.column_stack([field(x + 1j * y) for field, _, _ in self.fields]).ravel()
        return SimpleNamespace(
            point=first + np.repeat(np.arange(len(x)), len(self.fields)),
            pattern=np.tile(np.arange(len(self.fields)), len(x)),
            mean=np.column_stack([mean.real, mean.imag]),
        )


def uniform(velocity):
    return lambda z: np.full(len(z), velocity, complex)


def cells(xs, ys):
    return (np.asarray(xs)[:, None] + 1j * np.asarray(ys)).ravel()


def lines_m(feature):
    in_xy = (AREA.to_xy(*np.transpose(line)) for line in feature["geometry"]["coordinates"])
    return [x + 1j * y for x, y in in_xy]


EVERYWHERE = cells(np.arange(250, 40_000, 500), np.arange(250, 40_000, 500))


def test_a_map_without_patterns_has_no_features():
    assert list(flow_features(ExactMap(), AREA)) == []


def test_opposed_flows_in_a_narrow_channel_stay_in_it_and_run_their_own_way():
    channel = cells(np.arange(5_000, 15_000, 100), [9_950, 10_050])
    fleet_map = ExactMap((uniform(4), channel, 100), (uniform(-6), channel, 100))
    east, west = flow_features(fleet_map, AREA)
    for feature, sign in (east, 1), (west, -1):
        lines = lines_m(feature)
        assert lines
        for line in lines:
            assert np.all(np.abs(line.imag - 10_000) < 200)
            assert sign * (line[-1] - line[0]).real > 9_500
    assert set(west["properties"]["line_speeds_m_s"]) == {6}


def test_a_few_heavy_cells_do_not_hide_the_rest_of_a_lane():
    fleet_map = ExactMap((uniform(4), cells(np.arange(0, 20_000, 500), [9_000]), 500))
    x, y, size_m, weight = fleet_map.support(0)
    weight[:3] = 200
    fleet_map.support = lambda _: (x, y, size_m, weight)
    (line,) = lines_m(next(flow_features(fleet_map, AREA)))
    assert (line[-1] - line[0]).real > 19_000


def test_lines_are_evenly_spaced():
    (feature,) = flow_features(ExactMap((uniform(4j), EVERYWHERE, 500)), AREA)
    gaps = np.diff(np.sort([line[0].real for line in lines_m(feature)]))
    assert len(gaps) > 15
    assert gaps.max() < 2.01 * gaps.min()


def test_an_eddy_gives_circles_that_go_round_once():
    ring = EVERYWHERE[np.abs(np.abs(EVERYWHERE - CENTRE) - 8_000) < 2_000]
    fleet_map = ExactMap((lambda z: 1j * (z - CENTRE) / 2_000, ring, 500))
    lines = lines_m(next(flow_features(fleet_map, AREA)))
    turns = [np.ptp(np.unwrap(np.angle(line - CENTRE))) / (2 * np.pi) for line in lines]
    assert max(turns) == pytest.approx(1, abs=0.02)
    assert all(np.ptp(np.abs(line - CENTRE)) < 100 for line in lines)


def test_work_and_size_are_bounded_and_no_pattern_is_starved():
    fields = [(uniform(4 * np.exp(0.2j * k)), EVERYWHERE, 500) for k in range(30)]
    fleet_map = ExactMap(*fields, (uniform(3), cells(np.arange(0, 4_000, 100), [500]), 100))
    lines = [lines_m(feature) for feature in flow_features(fleet_map, AREA)]
    assert fleet_map.points_asked <= MAX_NODES
    assert sum(len(line) for pattern in lines for line in pattern) <= MAX_VERTICES
    assert all(lines)


def test_still_water_and_a_pattern_without_cells_give_no_lines():
    fleet_map = ExactMap((uniform(0), EVERYWHERE, 500), (uniform(1), cells([], []), 500))
    assert [lines_m(feature) for feature in flow_features(fleet_map, AREA)] == [[], []]
