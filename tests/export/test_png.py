"""The coastline in a picture, from a file that covers the world."""

from types import SimpleNamespace

import numpy as np
import pytest
from matplotlib.image import imread

from wakemap.area import Area
from wakemap.client import Densities
from wakemap.export import png
from wakemap.gis import bounds

LAND = 0xEC, 0xE3, 0xC8


@pytest.mark.parametrize(
    ("west", "east", "ashore"),
    [(-180, 180, True), (-10, 0, True), (100, 179, False)],
    ids=["all round the world", "here", "across the antipode"],
)
def test_land_is_drawn_where_it_is(tmp_path, west, east, ashore):
    ring = [[west, 50], [east, 50], [east, 60], [west, 60], [west, 50]]
    source = SimpleNamespace(
        now_t=2e9,
        area=Area(),
        box=bounds(Area()),
        water=lambda _: Densities(*np.ones((8, 2, 2))),
        patterns=dict,
        credit="",
        causes=[],
        coastline=lambda: {"type": "Polygon", "coordinates": [ring]},
        flows=lambda: {"features": []},
    )
    png.write(source, path := tmp_path / "map.png")
    is_land = (abs(imread(path)[..., :3] * 255 - LAND) < 2).all(axis=-1)
    assert (is_land.mean() > 0.3) == ashore
