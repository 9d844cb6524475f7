"""What other programs find in an exported file, and what a full disk does to it."""

import subprocess

import numpy as np
import pytest
import xarray
from tools import need_root

import wakemap
from wakemap.area import Area
from wakemap.export import export
from wakemap.lab.launcher import LocalFleet

AREA = Area(lon=-179.99, lat=-17, width_m=6000, height_m=6000)
pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def operator(tmp_path_factory):
    """Of a fleet with two lanes that cross the date line, one each way."""
    t, track = np.mgrid[0:200:10, 0:80].reshape(2, -1)
    way = 1 - 2 * (track % 2)
    rows = {"t": 1.7e9 + t, "x": 3000 + way * (50 * track + 5 * t - 2500), "track": track}
    rows |= {"y": 3000 + 1500 * way + 20 * (track % 7), "vx": 5.0 * way, "vy": 0 * way}
    with (
        LocalFleet(tmp_path_factory.mktemp("line"), 3, AREA) as fleet,
        wakemap.Sensor.of_fleet(fleet.folder) as sensor,
        wakemap.Operator.of_fleet(fleet.folder) as operator,
    ):
        operator.include(sensor.send(rows).token)
        yield operator


def test_netcdf_has_usual_longitudes_and_says_whose_each_velocity_is(operator, tmp_path):
    export(operator, tmp_path / "a.nc", step_m=200)
    with xarray.open_dataset(tmp_path / "a.nc") as grid:
        assert 179 < grid.lon[0] < 180 < grid.lon[-1] < 181
        for x, y, vx in (1500, 4550, 5), (4500, 1550, -5):
            lon, lat = AREA.to_lonlat(x, y)
            cell = grid.sel(lon=lon % 360, lat=lat, method="nearest")
            assert float(cell.u) == pytest.approx(vx, abs=0.2)
            assert cell.pattern_u[int(cell.heaviest_pattern)] == cell.u


def test_a_file_is_on_the_disk_before_it_replaces_the_old_one(operator, tmp_path, monkeypatch):
    path, synced = tmp_path / "a.geojson", []
    monkeypatch.setattr("wakemap.export.sync", lambda its: synced.append((its.name, path.exists())))
    export(operator, path)
    assert synced == [("draft", False), (tmp_path.name, True)]


def test_a_full_disk_is_named_and_keeps_the_old_file(operator, tmp_path):
    need_root()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8k", "none", tmp_path], check=True)
    try:
        (path := tmp_path / "a.nc").write_text("old")
        with pytest.raises(wakemap.WakemapError, match="No space left"):
            export(operator, path, step_m=200)
        assert path.read_text() == "old"
    finally:
        subprocess.run(["umount", tmp_path], check=True)
