"""Patterns and densities have margins, in every shape of reply and in the Python client."""

import time

import numpy as np
import pytest
from calls import call
from click.testing import CliRunner
from straight_lanes import AREA
from watched_water import BUSY, EMPTY, UNWATCHED, VESSELS, watched_water

import wakemap
from wakemap.cli import _wakemap
from wakemap.lab.launcher import LocalFleet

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
    for name in "density_margin", "margin_cause", "last_watched_margin":
        assert many[name + "s"] == columns[name + "s"] == [its[name] for its in alone]
    busy, empty, unwatched = many["density_margins"]
    assert 0 < busy[0] < LANE_DENSITY < busy[1]
    assert empty[0] == unwatched[0] == 0 and empty[1] < unwatched[1]
    assert many["margin_causes"][1:] == ["few_vessels", "unwatched"]
    assert many["last_watched_margins"] == [[t, t] for t in many["last_watched"]]


def test_the_client_has_them_as_arrays(fleet):
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        found = operator.velocity(**POINTS).densities
    assert (found.density_low <= found.density)[:2].all()
    assert (found.density < found.density_high)[:2].all()
    assert np.isnan(found.density_high[2]) and found.margin_cause[2] == "unwatched"
    for edge in found.last_watched_low, found.last_watched_high:
        np.testing.assert_array_equal(edge, found.last_watched)


def test_a_zone_and_a_gate_say_that_unwatched_water_widens_theirs(fleet):
    zone = ask(fleet, "/v1/zone", {"x": [1000, 3000, 3000, 1000], "y": [-5000, -5000, 5000, 5000]})
    gate = ask(fleet, "/v1/gate", {"x": [2000, 2000], "y": [-5000, 5000]})
    assert zone["margin_cause"] == gate["margin_causes"]["rightward"] == "unwatched"


def test_a_patrols_last_watch_is_a_range_in_the_client_and_the_command(tmp_path):
    rng, times = np.random.default_rng(0), round(time.time()) - 180 * np.arange(240)[::-1]
    path = rng.uniform(1000, 7000, (240, 2))
    with LocalFleet(tmp_path, 3, AREA), wakemap.Operator.of_fleet(tmp_path) as operator:
        with wakemap.Sensor.of_fleet(tmp_path, "craft-000") as sensor:
            for t, (x, y) in zip(times.tolist(), path.tolist(), strict=True):
                saved = sensor.send(watch={"t": t, "seconds": 60, "x": x, "y": y, "range_m": 600})
        operator.include(saved.token)
        found = operator.velocity(x=path[:, 0], y=path[:, 1]).densities
        low, high = found.last_watched_low, found.last_watched_high
        place = "{:.6f},{:.6f}".format(*AREA.to_lonlat(*path[np.nanargmax(high - low)]))
        said = CliRunner().invoke(_wakemap, ["velocity", place, "--fleet", str(tmp_path)]).output
    truth = (times * (np.linalg.norm(path[:, None] - path, axis=2) < 600)).max(axis=1)
    assert np.mean((low <= truth) & (truth <= high)) > 0.93
    assert " between " in said
