"""A grid holds what was asked for, and says so."""

import time

import pytest
import xarray
from straight_lanes import crossing_lanes

import wakemap
from wakemap.export import export

pytestmark = pytest.mark.long


def grid(operator, path, **asked):
    export(operator, path, step_m=500, **asked)
    return xarray.load_dataset(path, decode_times=False)


def test_one_patterns_grid_has_only_its_vessels(tmp_path):
    with crossing_lanes(tmp_path) as fleet, wakemap.Operator.of_fleet(fleet.folder) as operator:
        first, second = (each["id"] for each in operator.patterns("all")["patterns"])
        one, both, whole = (
            float(grid(operator, tmp_path / "a.nc", pattern_ids=ids, period="all").density.sum())
            for ids in ((first,), (first, second), ())
        )
    assert (one, both) == pytest.approx((whole / 2, whole), rel=0.15)


def test_an_empty_map_is_dated_by_its_export_and_an_hour_is_not_the_present(make_fleet, tmp_path):
    with wakemap.Operator.of_fleet(make_fleet(3).folder) as operator:
        began = time.time()
        assert began - 1 <= grid(operator, tmp_path / "a.nc").time <= time.time() + 1
        assert grid(operator, tmp_path / "a.nc", at=1.7e9).period == "at"
