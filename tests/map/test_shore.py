import json

import pytest
import shapely
from map_screen import wakemap

from wakemap.admin.shore import find
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.lab.launcher import LocalFleet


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


@pytest.mark.long
def test_init_gives_every_craft_the_shore_and_a_simulated_fleet_has_none(tmp_path):
    wakemap("init", tmp_path / "real", "--centre", "-74.03,40.64")
    LocalFleet(tmp_path / "simulated", 3, Area(-74.03, 40.64))
    assert b"GSHHG" in Bundle.load(tmp_path / "real/bundles/craft-002").coastline
    assert Bundle.load(tmp_path / "simulated/bundles/craft-002").coastline is None
