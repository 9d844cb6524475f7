"""Patterns and densities have margins, in every shape of reply and in the Python client."""

import numpy as np
import pytest
from calls import call
from watched_water import BUSY, EMPTY, UNWATCHED, VESSELS, watched_water

import wakemap

pytestmark = pytest.mark.long
POINTS = dict(zip("xy", map(list, zip(BUSY, EMPTY, UNWATCHED, strict=True)), strict=True))
LANE_DENSITY = VESSELS / 10 / (0.1 * np.sqrt(2 * np.pi))


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with watched_water(tmp_path_factory.mktemp("margins")) as (fleet, _):
        yield fleet


def ask(fleet, path, body=None):
    running, method = fleet.running, "POST" if body else "GET"
    status, reply = call(running.craft[0].api, method, path, running.operator_key, body)[:2]
    assert status == 200, reply
    return reply


@pytest.mark.parametrize("query", ["", "?period=all"])
def test_a_patterns_margin_holds_its_vessels_and_is_narrow_under_a_stated_watch(fleet, query):
    (pattern,) = ask(fleet, "/v1/patterns" + query)["patterns"]
    low, high = pattern["vessels_margin"]
    assert 0.4 * VESSELS < low < VESSELS < high < 1.8 * VESSELS
    assert pattern["margin_cause"] is None
    assert ask(fleet, f"/v1/patterns/{pattern['id']}{query}")["pattern"] == pattern


def test_a_point_has_the_same_margin_alone_among_others_and_in_columns(fleet):
    many, columns = (ask(fleet, "/v1/velocity" + its, POINTS) for its in ("", "?shape=columns"))
    alone = [ask(fleet, f"/v1/velocity?x={x}&y={y}") for x, y in (BUSY, EMPTY, UNWATCHED)]
    for name in "density_margin", "margin_cause":
        assert many[name + "s"] == columns[name + "s"] == [its[name] for its in alone]
    busy, empty, unwatched = many["density_margins"]
    assert 0 < busy[0] < LANE_DENSITY < busy[1]
    assert empty[0] == unwatched[0] == 0 and empty[1] < unwatched[1]
    assert many["margin_causes"][1:] == ["few_vessels", "unwatched"]


def test_the_client_has_them_as_arrays(fleet):
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        found = operator.velocity(**POINTS).densities
    assert (found.density_low <= found.density)[:2].all()
    assert (found.density < found.density_high)[:2].all()
    assert np.isnan(found.density_high[2]) and found.margin_cause[2] == "unwatched"


def test_a_zone_and_a_gate_say_that_unwatched_water_widens_theirs(fleet):
    zone = ask(fleet, "/v1/zone", {"x": [1000, 3000, 3000, 1000], "y": [-5000, -5000, 5000, 5000]})
    gate = ask(fleet, "/v1/gate", {"x": [2000, 2000], "y": [-5000, 5000]})
    assert zone["margin_cause"] == gate["margin_causes"]["rightward"] == "unwatched"
