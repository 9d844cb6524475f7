"""Tables as data frames and spatial libraries write them: with underscores, as Parquet or JSON."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pandas as pd
import pyarrow
import pyproj
import pytest
import shapely
from pyarrow import parquet
from readers.traffic import as_file, sailing

from wakemap.readers import SourceError, read_file

FRAME = sailing([20, 90, 200], first_id=367_000_001, lon=-4, lat=0.5).rename(
    columns={"track": "mmsi"}
)
DATES = pd.to_datetime(FRAME.time, unit="s")
WKB = {"encoding": "WKB"}


def assert_the_frame(reading):
    r = reading.reports
    read = np.c_[r.t, r.east, r.north, r.track, np.degrees(np.arctan2(r.vx, r.vy)) % 360]
    assert abs(read - FRAME[["time", "lon", "lat", "mmsi", "cog"]].to_numpy()).max() < 1e-7


@pytest.mark.parametrize(
    "form",
    [
        "%Y%m%d_%H%M%S",
        "%Y-%m-%d_%H:%M:%S",
        "%Y-%m-%d_%H-%M-%S",
        "%Y_%m_%d_%H_%M_%S",
        "%Y_%m_%d %H:%M:%S",
        "%d/%m/%Y_%H:%M:%S",
    ],
)
def test_underscores_part_a_times_fields(tmp_path, form):
    assert_the_frame(as_file(tmp_path, FRAME.assign(time=DATES.dt.strftime(form))))


def test_ids_with_underscores_are_names(tmp_path):
    names = ["1_11", "11_1", "367000099_0"]
    reading = as_file(tmp_path, FRAME.assign(mmsi=np.array(names)[FRAME.mmsi - 367_000_001]))
    assert [reading.names()[track] for track in reading.reports.track[:3].tolist()] == names


def test_a_measurement_with_an_underscore_is_no_number(tmp_path):
    reading = as_file(tmp_path, FRAME.assign(sog=["1_0", *FRAME.sog[1:]]))
    assert reading.skipped.counts == {"unreadable value in column 'sog'": 1}


def geoparquet(path, shapes, **about):
    table = pyarrow.table(FRAME.drop(columns=["lon", "lat"]).assign(time=DATES))
    geo = {"primary_column": "shape", "columns": {"shape": {"encoding": "WKB"} | about}}
    table = table.append_column("shape", pyarrow.array(shapes))
    parquet.write_table(table.replace_schema_metadata({"geo": json.dumps(geo)}), path)
    return path


@pytest.mark.parametrize("zone", [None, "America/New_York"])
def test_parquet_is_read_as_a_table(tmp_path, zone):
    dates = DATES.dt.tz_localize("UTC").dt.tz_convert(zone)
    more = {"name": pd.Categorical(['a "b",\nc'] * len(FRAME)), "tags": [[1, 2]] * len(FRAME)}
    FRAME.assign(time=dates, **more).to_parquet(tmp_path / "a")
    assert_the_frame(read_file(tmp_path / "a"))


def test_geoparquets_points_are_read_in_any_encoding_and_projection(tmp_path):
    path, utm = tmp_path / "a.parquet", pyproj.CRS(32630)
    points = shapely.points(FRAME.lon, FRAME.lat)
    assert_the_frame(read_file(geoparquet(path, shapely.to_wkb(points))))
    metres = pyproj.Transformer.from_crs(4326, utm, always_xy=True).transform(FRAME.lon, FRAME.lat)
    points = [{"x": x, "y": y} for x, y in zip(*metres, strict=True)]
    assert_the_frame(read_file(geoparquet(path, points, encoding="point", crs=utm.to_json_dict())))


def cadastre(path, about=None, **columns):
    """With the names and types of Marine Cadastre's daily files."""
    table = {
        "mmsi": pyarrow.array(FRAME.mmsi, pyarrow.int32()),
        "base_date_time": pyarrow.array(DATES).cast(pyarrow.timestamp("ns")),
        **{name: FRAME[name].to_numpy("f4") for name in ("sog", "cog")},
        "vessel_name": ["A VESSEL"] * len(FRAME),
        "geometry": shapely.to_wkb(shapely.points(FRAME.lon, FRAME.lat)),
    }
    geo = {"primary_column": "geometry", "columns": {"geometry": about}}
    metadata = {"geo": json.dumps(geo)} if about else None
    parquet.write_table(pyarrow.table(table | columns, metadata=metadata), path, row_group_size=50)
    return path


@pytest.mark.parametrize("about", [None, WKB, WKB | {"crs": pyproj.CRS(4326).to_json_dict()}])
@pytest.mark.parametrize(
    "columns",
    [
        {},
        {"vessel_name": ["a\rb,,,,,,,,\nc"] * len(FRAME)},
        {"lon_deg": FRAME.lon, "lat_deg": FRAME.lat},
    ],
)
def test_marine_cadastres_parquet_gives_the_rows_of_its_table(tmp_path, about, columns):
    assert_the_frame(reading := read_file(cadastre(tmp_path / "a", about, **columns)))
    assert reading.reports.ais.all()
    assert (reading.fingerprints == as_file(tmp_path, FRAME).fingerprints).all()


def test_parquet_may_hold_text_as_polars_does(tmp_path):
    if int(pyarrow.__version__.split(".")[0]) < 21:
        pytest.skip("this pyarrow cannot write it")
    names = pyarrow.array(["A VESSEL"] * len(FRAME), pyarrow.string_view())
    assert_the_frame(read_file(cadastre(tmp_path / "a", WKB, vessel_name=names)))


def test_a_point_that_is_missing_empty_or_damaged_costs_only_its_row(tmp_path):
    points = shapely.to_wkb(shapely.points(FRAME.lon, FRAME.lat))
    points[:3] = None, shapely.Point().wkb, b"abc"
    reading = read_file(cadastre(tmp_path / "a", WKB, geometry=points))
    assert reading.skipped.counts == {"position not available": 3}
    assert len(reading.reports) == len(FRAME) - 3


def test_parquet_that_cannot_be_read_says_why(tmp_path, monkeypatch):
    with pytest.raises(SourceError, match="no known coordinate system"):
        read_file(cadastre(tmp_path / "a", WKB | {"crs": {"name": "a grid"}}))
    with pytest.raises(SourceError, match="lost digits"):
        read_file(cadastre(tmp_path / "a", WKB, mmsi=FRAME.mmsi.to_numpy("f4")))
    lines = [shapely.LineString([(0, 0), (1, 1)]).wkb] * len(FRAME)
    with pytest.raises(SourceError, match="not points"):
        read_file(path := geoparquet(tmp_path / "a.parquet", lines))
    path.write_bytes(path.read_bytes()[:-50])
    with pytest.raises(SourceError, match="cut short"):
        read_file(path)
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    with pytest.raises(SourceError, match="pip install pyarrow"):
        read_file(path)


class Wkb(pyarrow.ExtensionType):
    def __init__(self, crs):
        self._crs = crs
        super().__init__(pyarrow.binary(), "geoarrow.wkb")

    def __arrow_ext_serialize__(self):
        return json.dumps({"crs": self._crs}).encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, _, text):
        return cls(json.loads(text)["crs"])


@pytest.mark.parametrize("crs", ["EPSG:32630", "srid:32630", pyproj.CRS(32630).to_json_dict()])
def test_the_system_of_parquets_own_geometry_type_is_heeded(tmp_path, crs):
    to_utm = pyproj.Transformer.from_crs(4326, 32630, always_xy=True)
    points = shapely.to_wkb(shapely.points(*to_utm.transform(FRAME.lon, FRAME.lat)))
    shapes = Wkb(crs).wrap_array(pyarrow.array(points, pyarrow.binary()))
    assert_the_frame(read_file(cadastre(tmp_path / "a", geometry=shapes)))


def test_parquet_goes_by_its_bytes_and_types_and_not_by_names(tmp_path):
    zoned = pyarrow.array(DATES).cast(pyarrow.timestamp("ms", "Nowhere/Known"))
    assert_the_frame(read_file(cadastre(tmp_path / "a.parquet.gz", WKB, base_date_time=zoned)))
    table = pyarrow.table(FRAME.drop(columns="mmsi"))
    ids = pyarrow.array([int(its).to_bytes(16) for its in FRAME.mmsi], pyarrow.uuid())
    parquet.write_table(table.append_column("track_id", ids), path := tmp_path / "b")
    assert len({*read_file(path).reports.track}) == FRAME.mmsi.nunique()
    parquet.write_table(table.append_column("UserID", [FRAME.mmsi.to_numpy("f4")]), path)
    with pytest.raises(SourceError, match="lost digits"):
        read_file(path)
    with pytest.raises(SourceError, match="is a folder"):
        read_file(tmp_path)


def geojson():
    features = [
        {"geometry": {"coordinates": [row.pop("lon"), row.pop("lat")]}, "properties": row}
        for row in FRAME.to_dict("records")
    ]
    return json.dumps({"type": "FeatureCollection", "features": features}, indent=1)


@pytest.mark.parametrize(
    "text",
    [FRAME.to_json(orient="records", lines=True), FRAME.to_json(orient="records"), geojson()],
    ids=["lines", "list", "GeoJSON"],
)
def test_json_is_refused_with_a_command_that_makes_a_table_of_it(tmp_path, text):
    (tmp_path / "FILE").write_text(text)
    with pytest.raises(SourceError, match="this is JSON") as refusal:
        read_file(tmp_path / "FILE")
    if not shutil.which("jq"):
        pytest.skip("needs jq")
    command = str(refusal.value).splitlines()[-1].partition(" && ")[0]
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert_the_frame(read_file(tmp_path / "ais.csv"))
