"""Water that nobody watched says so, and stale water gives its age: in every way of asking."""

import gzip
import json
import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from itertools import pairwise, product
from types import SimpleNamespace
from urllib.request import Request, urlopen

import numpy as np
import pandas as pd
import pytest
import shapely
import xarray
from calls import Caller, call
from click.testing import CliRunner
from matplotlib.image import imread
from straight_lanes import AREA
from watched_water import (
    BEYOND,
    BUSY,
    EMPTY,
    STALE,
    STALE_S,
    UNWATCHED,
    VESSELS,
    WATCHED_S,
    watched_water,
)

import wakemap
from wakemap import gis
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.client import Operator
from wakemap.export import water
from wakemap.export.water import bands
from wakemap.node.reading.answers import box

X, Y = np.transpose([BUSY, EMPTY, STALE, UNWATCHED]).tolist()


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    with watched_water(tmp_path_factory.mktemp("water")) as scene:
        yield scene


@pytest.fixture
def craft(scene):
    return Caller(scene[0].running, 2)


@pytest.fixture
def run(scene):
    def run(*words, code=0):
        result = CliRunner().invoke(_wakemap, [*map(str, words), "--fleet", str(scene[0].folder)])
        assert result.exit_code == code, result.output
        return result.output

    return run


@pytest.mark.long
def test_the_api_tells_busy_empty_stale_and_unwatched_water_apart(scene, craft):
    points = [craft.get(f"/v1/velocity?x={x}&y={y}")[1] for x, y in zip(X, Y, strict=True)]
    watched_s, last_t = (
        [point[name] for point in points] for name in ("watched_s", "last_watched")
    )
    assert watched_s == pytest.approx([WATCHED_S, WATCHED_S, 60, 0], rel=0.05)
    assert last_t[:3] == pytest.approx([scene[1], scene[1], scene[1] - STALE_S], abs=2)
    assert last_t[3] is None
    assert [point["density"] > 0 for point in points] == [True, False, False, False]
    key = craft.running.operator_key
    lists = call(craft.api, "POST", "/v1/velocity", key, {"x": X * 200, "y": Y * 200})[1]
    assert (lists["watched_s"], lists["last_watched"]) == (watched_s * 200, last_t * 200)


def test_the_grid_of_densities_is_watched_as_its_points_are_and_has_their_mean(scene, craft):
    cells = craft.get("/v1/density?columns=40&rows=200&period=all")[1]
    with wakemap.Operator.of_fleet(scene[0].folder) as operator:
        asked = operator.velocity("all", lon=cells["lon"], lat=np.c_[cells["lat"]]).densities
    assert asked.density.shape == (200, 40)
    assert np.mean(asked.watched_s.ravel() != cells["watched_s"]) < 0.002  # Degrees are rounded.
    assert np.nan_to_num(asked.density).mean() == pytest.approx(np.mean(cells["densities"]), 0.03)
    assert np.isnan(asked.density[asked.watched_s == 0]).all()
    assert np.mean(cells["densities"]) * 64 == pytest.approx(0.8 * VESSELS, rel=0.1)


@pytest.mark.parametrize(
    ("columns", "rows"),
    [(1, 1), (2, 2), (3, 7), (5, 8), (2, 51), pytest.param(20, 100, marks=pytest.mark.long)],
)
def test_each_cell_of_a_grid_has_the_vessels_of_a_zone_in_its_place(scene, craft, columns, rows):
    cells = craft.get(f"/v1/density?columns={columns}&rows={rows}&period=all")[1]
    west, south, east, north = gis.bounds(AREA)
    xs, ys = np.linspace(west, east, columns + 1), np.linspace(south, north, rows + 1)
    with wakemap.Operator.of_fleet(scene[0].folder) as operator:
        zones = [
            operator.zone("all", lon=[w, e, e, w], lat=[s, s, n, n]).vessels
            for (s, n), (w, e) in product(pairwise(ys), pairwise(xs))
        ]
    found = np.array(cells["densities"]) * 64 / (columns * rows)
    assert found == pytest.approx(zones, rel=0.03, abs=0.005 * VESSELS / columns)


@pytest.mark.parametrize("step_m", [pytest.param(35, marks=pytest.mark.long), 400, 470, 1000])
def test_an_exported_grid_has_the_lanes_vessels_at_any_step(run, tmp_path, step_m):
    run("export", tmp_path / "a.csv", "--step-m", step_m, "--period", "all")
    table = pd.read_csv(tmp_path / "a.csv", low_memory=False)
    assert table.iloc[0].notna().all()
    table = table.drop_duplicates(["lon", "lat"]).query("0 < x < 8000")
    assert table.density.fillna(0).mean() * 64 == pytest.approx(0.8 * VESSELS, rel=0.05)


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("density?west=-4", "or none"),
        ("density?west=0&east=1&south=5&north=5", "greater `north`"),
        ("density?west=nan&east=1&south=4&north=5", "west"),
        ("density?columns=201", "columns"),
        ("patterns?at=then", "at"),
        ("patterns?at=1.7e12", "at"),
        ("patterns?at=1.7e9&period=all", "not both"),
    ],
)
def test_a_wrong_query_names_its_cause(craft, query, cause):
    status, reply, _ = craft.get(f"/v1/{query}")
    assert (status, cause in reply["error"]) == (400, True)


def test_the_whole_earth_may_be_asked_about(craft):
    cells = craft.get("/v1/density?west=176&east=176&south=-90&north=90&columns=3&rows=3")[1]
    assert np.flatnonzero(cells["watched_s"]).tolist() == [7]  # It has the lane.


def test_the_command_says_it_too(run):
    said = [run("velocity", "--x", x, "--y", y) for x, y in zip(X, Y, strict=True)]
    assert ["(not watched)" in each for each in said] == [False, False, False, True]
    assert ["no moving traffic seen" in each for each in said] == [False, True, True, False]
    assert "(3 h ago)" in said[2]


def test_a_time_of_the_week_goes_through_every_way_of_asking(scene, run, tmp_path):
    hour = datetime.fromtimestamp(scene[1] - WATCHED_S / 2, UTC).hour  # No other was watched.
    then = datetime(2026, 1, 5, hour, tzinfo=UTC)
    with wakemap.Operator.of_fleet(scene[0].folder) as operator:
        listed = operator.patterns(at=then)
        assert listed["at"] == operator.flows(at=then)["at"] == then.timestamp()
        density = operator.velocity(at=then, x=BUSY[0], y=BUSY[1]).densities.density
    east = f"{then + timedelta(hours=1):%-d %b %Y %H:%M}+01:00"
    for text in f"2026-01-05 {hour:02}:00", east, int(then.timestamp()):
        assert json.loads(run("patterns", "--json", "--at", text))["patterns"] == listed["patterns"]
    point = json.loads(run("velocity", "--x", BUSY[0], "--y", BUSY[1], "--json", "--at", then))
    assert point["densities"] == [density]
    assert "Tuesday at 08:00 UTC" in run("export", tmp_path / "a.nc", "--at", "tuesday 8:00")
    assert "not both" in run("patterns", "--at", then, "--period", "all", code=2)
    assert "Unix seconds" in run("patterns", "--at", "noon XYZT", code=2)


def test_the_grids_have_every_point_and_go_on_as_far_as_the_lane(scene, run, tmp_path):
    assert "% of the area, with any land, was not watched" in run(
        "export", tmp_path / "a.csv", "--step-m", 200
    )
    run("export", tmp_path / "a.nc", "--step-m", 200)
    table = pd.read_csv(tmp_path / "a.csv", parse_dates=["last_watched"])
    places = BUSY, EMPTY, STALE, UNWATCHED, BEYOND
    rows = table.iloc[[np.hypot(table.x - x, table.y - y).argmin() for x, y in places]]
    assert rows.water.tolist() == ["watched"] * 3 + ["not watched", "watched"]
    assert np.sign(rows.density).tolist() == pytest.approx([1, 0, 0, np.nan, 1], nan_ok=True)
    assert rows.vx.notna().tolist() == [True, False, False, False, True]
    assert rows.last_watched.iloc[2].timestamp() == pytest.approx(scene[1] - STALE_S, abs=2)
    with xarray.open_dataset(tmp_path / "a.nc") as grid:
        assert grid.density.size == len(table.drop_duplicates(["lon", "lat"]))
        assert abs(grid.time.values - np.datetime64(scene[1], "s")) <= np.timedelta64(2, "s")
        for row in rows.itertuples():
            cell = grid.sel(lon=row.lon, lat=row.lat, method="nearest")
            assert float(cell.density) == pytest.approx(row.density, abs=1e-4, nan_ok=True)
            assert cell.watched_s == row.watched_s
            assert cell.last_watched.isnull() == pd.isna(row.last_watched)


@pytest.mark.skipif(not shutil.which("cdo"), reason="CDO is not installed")
def test_the_grid_becomes_a_grib_by_the_manuals_command(run, tmp_path):
    run("export", tmp_path / "a.nc", "--step-m", 200)
    command = "cdo -f grb2 -settaxis,2026-01-05,08:00 -selname,u,v a.nc a.grb2"
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    info = subprocess.check_output(["cdo", "info", tmp_path / "a.grb2"], text=True)
    assert "2026-01-05 08:00" in info
    assert "nan" not in info


def test_geojson_and_the_picture_have_the_water_by_age(run, tmp_path):
    layer = json.loads(run("export", "--layer", "water"))
    shapes = {
        f["properties"]["water"]: shapely.geometry.shape(f["geometry"]) for f in layer["features"]
    }
    points = shapely.points(*AREA.to_lonlat(X, Y))
    found = [name for point in points for name, shape in shapes.items() if shape.contains(point)]
    assert found == ["fresh", "fresh", "over 1 h old", "not watched"]
    run("export", tmp_path / "a.png")
    pixels = (imread(tmp_path / "a.png")[..., :3] * 255).round().reshape(-1, 3)
    for colour in (0xE4, 0xE2, 0xF3), (0xB4, 0xC0, 0xC9):  # The tint of stale water, and hatching.
        assert (np.abs(pixels - colour).max(axis=1) < 4).sum() > 5000


def test_a_file_that_is_dated_ahead_makes_no_other_water_old():
    known = SimpleNamespace(watched_s=np.ones(3), last_watched=np.array([9e6, 99_990, 90_000]))
    found = {name: cells.tolist() for name, cells in bands(known, 100_000)}
    assert found == {"fresh": [True, True, False], "over 1 h old": [False, False, True]}


def test_a_crafts_slow_clock_makes_no_old_water_fresh(run, tmp_path, monkeypatch):
    def slow(operator, path, *more, read=Operator.read):
        return read(operator, path, *more) | ({"now_t": 0} if path == "/v1/fleet" else {})

    monkeypatch.setattr(Operator, "read", slow)
    run("export", path := tmp_path / "water.geojson", "--layer", "water")
    assert "over 1 h old" in path.read_text()


def test_water_across_the_date_line_is_cut_there():
    outline = water._outline(np.ones((2, 2), bool), (179.5, 0, 180.5, 1))
    assert sorted(part.bounds for part in outline.geoms) == [
        (-180, 0, -179.5, 1),
        (179.5, 0, 180, 1),
    ]


def test_a_grid_grows_by_whole_steps_and_a_far_pattern_does_not_make_it_too_large():
    area = Area()
    lon, lat = gis.axes(area)
    wider, same = gis.axes(area, None, [box(area, -1100, 60, 500, 70)])
    assert (wider[5:], same) == (pytest.approx(lon), pytest.approx(lat))
    lon, _ = gis.axes(area, 2000, [beyond := box(area, 41_400, 9000, 41_600, 15_000)])
    assert lon[-1] + (lon[1] - lon[0]) / 2 > beyond["east"]
    lon, lat = gis.axes(area, None, [box(area, -1e5, -1e5, 1.4e5, 1.4e5)])
    assert 200_000 < lon.size * lat.size <= gis.MAX_GRID_POINTS


def test_a_page_of_another_site_may_ask_and_gets_a_compressed_answer(craft):
    asks = {"Origin": "https://harbour.example", "Access-Control-Request-Method": "POST"}
    status, _, headers = call(craft.api, "OPTIONS", "/v1/velocity", headers=asks)
    assert (status, headers["Access-Control-Allow-Origin"]) == (204, "*")
    assert "Authorization" in headers["Access-Control-Allow-Headers"]
    assert call(craft.api, "GET", "/v1/status", headers={"Origin": asks["Origin"]})[0] == 401
    headers = {"Authorization": f"Bearer {craft.running.operator_key}", "Accept-Encoding": "gzip"}
    body = json.dumps({"x": X * 200, "y": Y * 200}).encode()
    with urlopen(Request(f"{craft.api}/v1/velocity", body, headers)) as reply:
        assert len(json.loads(gzip.decompress(reply.read()))["points"]) == 800
