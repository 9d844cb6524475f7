import json

import pytest
import shapely

from wakemap.admin.shore import find
from wakemap.area import Area


@pytest.mark.parametrize(
    ("centre", "dry", "wet"),
    [
        pytest.param((-74.03, 40.64), (-73.95, 40.65), (-74.05, 40.66), id="New York"),
        pytest.param((-87.6, 41.9), (-87.7, 41.9), (-87.5, 41.9), id="Lake Michigan"),
        pytest.param((179.99, -16.8), (180.05, -16.82), (179.9, -16.82), id="the date line"),
    ],
)
def test_land_is_found_around_a_real_harbour(centre, dry, wet):
    feature = json.loads(find(Area(*centre)))
    land = shapely.geometry.shape(feature["geometry"])
    assert shapely.contains_xy(land, *dry)
    assert not shapely.contains_xy(land, *wet)
    assert "GSHHG" in feature["properties"]["credit"]


def test_the_default_area_is_open_sea():
    assert find(Area()) is None
