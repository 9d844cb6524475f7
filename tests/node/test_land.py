"""Coastlines as real files have them."""

import json

import numpy as np
import pytest

from wakemap.area import Area
from wakemap.node.land import Land

AREAS = [Area(), Area(-74, 40.6), Area(179.99, -17), Area(-179.99, 65), Area(15, 88.5)]


def ring(area, *corners):
    lon, lat = area.to_lonlat(*np.transpose([*corners, corners[0]]))
    return np.column_stack([np.unwrap(lon, period=360), lat]).tolist()


def land(area, *polygons):
    return Land(json.dumps({"type": "MultiPolygon", "coordinates": polygons}).encode(), area)


def box(west, south, east, north):
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


def oddities(area):
    rock, other_side = [area.lon, area.lat], area.lon - np.copysign(180, area.lon)
    return {
        "a rock rounded to a point": [[rock] * 5],
        "a rock rounded to a line": [[rock, [area.lon, area.lat + 1e-4], rock, rock]],
        "land at the antipode": [box(other_side - 5, -area.lat - 1, other_side + 5, 1 - area.lat)],
        "Antarctica": [box(-180, -90, 180, -70)],
    }


@pytest.mark.parametrize("oddity", oddities(Area()))
@pytest.mark.parametrize("area", AREAS, ids=lambda area: f"{area.lon},{area.lat}")
def test_an_oddity_elsewhere_changes_no_water_and_no_island(area, oddity):
    island = ring(area, (15e3, 5e3), (25e3, 5e3), (25e3, 10e3), (15e3, 10e3))
    ashore = land(area, [island], oddities(area)[oddity])
    points = np.array([(16e3, 7e3), (24e3, 7e3), (10e3, 7e3), (20e3, 30e3), (-90e3, 0)])
    assert ashore(points).tolist() == [True, True, False, False, False]


def test_a_shore_that_crosses_itself_keeps_all_of_its_land():
    area = Area()
    corners = (0, 0), (6, 0), (6, 4), (2, 4), (2, 2), (4, 2), (4, 6), (0, 6)
    looped = ring(area, *(1000 * np.array(corners)))
    bow = ring(area, (10e3, 0), (14e3, 4e3), (14e3, 0), (10e3, 4e3))
    points = np.array([(1e3, 1e3), (3e3, 3e3), (5e3, 5e3), (11e3, 2e3), (13e3, 2e3), (12e3, 3.5e3)])
    assert land(area, [looped], [bow])(points).tolist() == [True, True, False, True, True, False]


def test_a_lake_that_was_rounded_to_a_point_is_land():
    area = Area()
    island = ring(area, (0, 0), (4e3, 0), (4e3, 4e3), (0, 4e3))
    lake = ring(area, *[(1e3, 1e3)] * 4)
    assert land(area, [island, lake])(np.array([(2e3, 2e3), (5e3, 5e3)])).tolist() == [True, False]
