"""`wakemap export` against a running fleet, read back by other libraries."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray
from click.testing import CliRunner
from matplotlib.image import imread
from straight_lanes import AREA, OPEN_WATER, crossing_lanes

import wakemap
from wakemap.area import KNOT_M_S
from wakemap.cli import _wakemap
from wakemap.client._arrays import Table
from wakemap.lab.launcher import LocalFleet


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    root = tmp_path_factory.mktemp("export")
    with crossing_lanes(root):
        yield root / "fleet"


@pytest.fixture(scope="module")
def operator(folder):
    with wakemap.Operator.of_fleet(folder) as operator:
        yield operator


@pytest.fixture(scope="module")
def eastbound(operator):
    return operator.velocity(x=[2500], y=[4000]).pattern[0]


def export(folder, *args, code=0):
    result = CliRunner().invoke(_wakemap, ["export", "--fleet", str(folder), *map(str, args)])
    assert result.exit_code == code, result.output
    return result.output


@pytest.mark.long
def test_geojson_has_each_pattern_with_lines_along_its_lane(folder, operator, eastbound, tmp_path):
    export(folder, tmp_path / "patterns.GeoJSON")
    collection = json.loads((tmp_path / "patterns.GeoJSON").read_text())
    assert collection == json.loads(export(folder))
    features = {feature["id"]: feature for feature in collection["features"]}
    assert features.keys() == {pattern["id"] for pattern in operator.patterns()["patterns"]}
    longest = max(features[eastbound]["geometry"]["coordinates"], key=len)
    x, y = AREA.to_xy(*np.transpose(longest))
    assert x[-1] - x[0] > 4000
    assert np.abs(y - 4000).max() < 600


def test_csv_rows_are_the_crafts_own_answers(folder, operator, tmp_path):
    export(folder, tmp_path / "grid.csv", "--step-m", 200)
    table = pd.read_csv(tmp_path / "grid.csv", dtype={"pattern": str}).dropna(subset="weight")
    assert np.allclose(table.groupby(["lon", "lat"]).weight.sum(), 1, atol=1e-4)
    heaviest = table.drop_duplicates(["lon", "lat"])
    heaviest = heaviest[heaviest.weight > 0.6]
    asked = operator.velocity(x=heaviest.x, y=heaviest.y).heaviest()
    assert len(heaviest) > 100
    assert np.nanmax(np.abs(asked.vx - heaviest.vx)) < 0.01
    assert np.nanmax(np.abs(asked.cov[:, 0, 0] - heaviest.cov_xx)) < 0.01
    on_lane = heaviest[(heaviest.x < 3000) & (abs(heaviest.y - 4000) < 150)]
    assert on_lane.speed_kn.median() == pytest.approx(10, abs=0.4)
    assert on_lane.course_deg.median() == pytest.approx(90, abs=2)


def test_the_client_reads_the_crafts_own_csv(operator):
    assert operator.read("/v1/grid.csv")["text"].startswith("lon,lat,x,y,pattern,")


def test_netcdf_is_a_cf_grid_with_a_layer_for_each_pattern(folder, eastbound, tmp_path):
    export(folder, tmp_path / "grid.nc", "--step-m", 200)
    with netCDF4.Dataset(tmp_path / "grid.nc") as file:

        def at(x, y):
            lon, lat = AREA.to_lonlat(x, y)
            return abs(file["lat"][:] - lat).argmin(), abs(file["lon"][:] - lon).argmin()

        assert file.Conventions.startswith("CF-")
        assert file["u"].shape == (40, 40)
        assert file["u"].long_name == file["v"].long_name.replace("v-component", "u-component")
        assert file["u"][at(2500, 4000)] == pytest.approx(10 * KNOT_M_S, abs=0.3)
        assert file["v"][at(4000, 2500)] == pytest.approx(6 * KNOT_M_S, abs=0.3)
        assert file["u"][at(*OPEN_WATER)] is np.ma.masked
        layer = list(file["pattern_id"][:]).index(eastbound)
        assert file["pattern_u"][layer][at(4000, 4000)] == pytest.approx(10 * KNOT_M_S, abs=0.3)
        assert file["pattern_share"][:].sum(axis=0)[at(4000, 4000)] == pytest.approx(1)


def test_xarray_selects_a_pattern_by_id_and_reads_times_as_times(
    folder, operator, eastbound, tmp_path
):
    export(folder, tmp_path / "grid.nc", "--step-m", 200, "--period", "all")
    with xarray.open_dataset(tmp_path / "grid.nc") as grid:
        lane = grid.sel(pattern=eastbound)
        assert float(lane.pattern_u.median()) == pytest.approx(10 * KNOT_M_S, abs=0.3)
        assert (grid.period, lane.pattern_state.item()) == ("all", "active")
        last_seen = round(operator.pattern(eastbound)["pattern"]["last_seen"])
        assert lane.pattern_last_seen.values == np.datetime64(last_seen, "s")
        assert grid.density.notnull().equals(grid.watched_s > 0)


@pytest.mark.skipif(not shutil.which("ogr2ogr"), reason="GDAL is not installed")
def test_gdal_reads_the_times_and_makes_a_shapefile(folder, tmp_path):
    export(folder, tmp_path / "p.geojson")
    subprocess.run(["ogr2ogr", "p.shp", "p.geojson"], cwd=tmp_path, check=True)

    def described(name):
        return subprocess.check_output(["ogrinfo", "-so", "-al", tmp_path / name], text=True)

    assert "last_seen: DateTime" in described("p.geojson")
    assert "Feature Count: 2" in described("p.shp")


@pytest.mark.skipif(not shutil.which("gdalinfo"), reason="GDAL is not installed")
def test_gdal_knows_the_grids_system_and_each_bands_pattern(folder, eastbound, tmp_path):
    export(folder, tmp_path / "grid.nc", "--step-m", 200)
    command = ["gdalinfo", "-json", "-stats", f"NETCDF:{tmp_path}/grid.nc:pattern_u"]
    info = json.loads(subprocess.check_output(command))
    assert info["coordinateSystem"]["wkt"].endswith('ID["EPSG",4326]]')
    bands = [band["metadata"][""] for band in info["bands"]]
    by_id = {band[f"pattern_{band['NETCDF_DIM_pattern']}"]: band for band in bands}
    assert float(by_id[eastbound]["STATISTICS_MEAN"]) == pytest.approx(10 * KNOT_M_S, abs=0.5)
    with netCDF4.Dataset(tmp_path / "grid.nc") as file:  # QGIS would pair these into arrows.
        assert not any("ward" in getattr(v, "long_name", "") for v in file.variables.values())


def test_the_client_takes_speed_and_course_and_gives_a_frame(operator, eastbound):
    rows = {"t": [0], "x": [0], "y": [0]}
    for motion in (
        {"speed_kn": [10], "course_deg": [90]},
        {"speed": [10 * KNOT_M_S], "course": [90]},
    ):
        columns = Table.of(pd.DataFrame(rows | motion)).columns
        assert [*columns["vx"], *columns["vy"]] == pytest.approx([10 * KNOT_M_S, 0])
    with pytest.raises(wakemap.WakemapError, match="sog is negative or not available"):
        Table.of(rows | {"sog": [102.3], "cog": [90]})

    found = operator.velocity(x=[OPEN_WATER[0], 2500], y=[OPEN_WATER[1], 4000], period="all")
    top = found.to_frame().iloc[0]
    assert (top.point, top.pattern, round(top.speed_kn), round(top.course_deg, -1)) == (
        (1, eastbound, 10, 90)
    )
    assert found.heaviest().to_frame().density.isna().tolist() == [True, False]
    with pytest.raises(wakemap.WakemapError, match="period"):
        operator.patterns(period="yesterday")


def test_png_shows_both_patterns_and_the_land(folder, tmp_path):
    export(folder, tmp_path / "picture", "--format", "png")
    with (tmp_path / "picture").open("rb") as file:
        picture = imread(file)[..., :3] * 255
    chart = picture[:, : int(picture.shape[1] * 0.7)]
    for colour in (0x1F, 0x77, 0xB4), (0xFF, 0x7F, 0x0E), (0xEC, 0xE3, 0xC8):
        assert (np.abs(chart - colour).max(axis=2) < 8).sum() > 300


def test_one_pattern_alone(folder, eastbound, tmp_path):
    summary = json.loads(export(folder, tmp_path / "a.csv", "--pattern", eastbound, "--json"))
    assert summary["measurements"] == 2400
    assert set(pd.read_csv(summary["file"], dtype=str).dropna(subset="weight").pattern) == {
        eastbound
    }
    assert len(json.loads(export(folder, "--pattern", eastbound))["features"]) == 1


@pytest.mark.parametrize(
    ("name", "options", "cause"),
    [
        ("old.shp", [], "cannot tell the format"),
        ("old.nc", ["--step-m", 1], "use 17 m or more"),
        ("old.csv", ["--pattern", "no/such?"], "no/such?"),
        ("missing/new.csv", [], "No such file or directory"),
        (".", ["--format", "csv"], "not a plain file"),
    ],
)
def test_a_refusal_names_its_cause_and_changes_nothing(folder, tmp_path, name, options, cause):
    if name.startswith("old"):
        (tmp_path / name).write_text("yesterday's")
    before = {path: path.read_text() for path in tmp_path.iterdir()}
    assert cause in export(folder, tmp_path / name, *options, code=1)
    assert {path: path.read_text() for path in tmp_path.iterdir()} == before


@pytest.mark.long
def test_an_empty_fleet_exports_and_then_learns_the_examples_bend(tmp_path):
    with LocalFleet(tmp_path / "fleet", 3):
        for suffix in "geojson", "csv", "nc", "png":
            export(tmp_path / "fleet", tmp_path / f"empty.{suffix}")
        assert set(pd.read_csv(tmp_path / "empty.csv").water) == {"not watched"}

        example = Path(__file__).parents[2] / "examples" / "frame_to_plot.py"
        command = [sys.executable, example, tmp_path / "fleet", tmp_path / "bend.png"]
        said = subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()
    assert int(said[0]) == 4800
    assert float(said[-2]) == pytest.approx(5 / KNOT_M_S, abs=0.4)
    assert imread(tmp_path / "bend.png").std() > 0
