"""Parquet as the lines of a table. GeoParquet's points become the columns `lon` and `lat`."""

import io
import json
from collections.abc import Iterator
from typing import IO, Any
from uuid import UUID

import numpy as np
import pyproj
import shapely

from wakemap.readers import _header
from wakemap.readers._rows import Block
from wakemap.readers.reports import SourceError

MAGIC = b"PAR1"
_ROWS_AT_ONCE = 10_000
_SHAPES = "geometry", "geom"
"""Without GeoParquet's metadata, a column of bytes by such a name is taken for WKB in degrees."""
_UUIDS = "extension<arrow.uuid>", "fixed_size_binary[16]"
_WHOLE_IN_FLOAT32 = 1 << 24


def blocks(data: IO[bytes]) -> Iterator[Block]:
    try:
        import pyarrow
        from pyarrow import csv, parquet
    except ImportError:
        raise SourceError(
            "this is Parquet, which needs the extra `parquet`: pip install pyarrow"
        ) from None
    try:
        file, first = parquet.ParquetFile(data), 1
        shapes, kinds = _shapes(file), {its.name: its.type for its in file.schema_arrow}
        plain = [
            n for n, kind in kinds.items() if _is_plain(kind, pyarrow.types) and n not in shapes
        ]
        shape, fields = next(iter(shapes), None), _header.match(plain, {})
        ids = (plain[at] for at in fields.get("track", ()))
        rounded = [name for name in ids if pyarrow.types.is_float32(kinds[name])]
        for rows in file.iter_batches(_ROWS_AT_ONCE):
            for name in rounded:
                if np.any(rows[name].to_numpy(zero_copy_only=False) > _WHOLE_IN_FLOAT32):
                    raise SourceError(
                        f"column {name!r} has floats of 32 bits, so its ids have lost digits, and "
                        "many vessels share one. Save the table again with that column as whole "
                        "numbers"
                    )
            columns = {name: _for_a_line(rows[name]) for name in plain}
            if shape and "lon" not in fields:
                columns |= _degrees(rows[shape], shapes[shape])
            csv.write_csv(
                pyarrow.table(columns),
                text := io.BytesIO(),
                csv.WriteOptions(include_header=first == 1),
            )
            yield first, (lines := text.getvalue().decode().removesuffix("\n").split("\n"))
            first += len(lines)
    except pyproj.exceptions.ProjError as error:
        raise SourceError(f"its points are in no known coordinate system ({error})") from error
    except (pyarrow.ArrowException, ValueError, KeyError) as error:
        raise SourceError(f"the Parquet file is damaged or cut short ({error})") from error


def _shapes(file: Any) -> dict[str, dict[str, Any]]:
    """The columns of geometries, the primary one first, each as GeoParquet would describe it."""
    metadata, found = file.metadata.metadata or {}, dict[str, dict[str, Any]]()
    for column in file.schema:
        kind = json.loads(column.logical_type.to_json())
        if kind["Type"] in ("Geometry", "Geography"):
            scheme, _, name = (crs := kind.get("crs", "")).partition(":")
            if scheme == "srid":
                crs = f"EPSG:{name}" * (name != "0")
            elif scheme == "projjson":
                crs = metadata[name.encode()].decode()
            found[column.name] = {"encoding": "WKB", "crs": crs}
    for its in file.schema_arrow:
        about = its.metadata or {}
        is_wkb = about.get(b"ARROW:extension:name") == b"geoarrow.wkb"
        if is_wkb or (its.name.lower() in _SHAPES and "binary" in str(its.type)):
            stated = json.loads(about.get(b"ARROW:extension:metadata") or "{}")
            found.setdefault(its.name, {"encoding": "WKB", "crs": stated.get("crs")})
    geo = json.loads(metadata.get(b"geo", "{}"))
    found |= geo.get("columns", {})
    return dict(sorted(found.items(), key=lambda its: its[0] != geo.get("primary_column")))


def _is_plain(kind: Any, types: Any) -> bool:
    is_opaque = types.is_nested(kind) or "binary" in str(kind) or "extension" in str(kind)
    return str(kind) in _UUIDS or not is_opaque


def _for_a_line(column: Any) -> Any:
    from pyarrow import compute, timestamp

    if str(kind := column.type) in _UUIDS:
        ids = getattr(column, "storage", column).to_pylist()
        return [its and str(UUID(bytes=its)) for its in ids]
    if getattr(kind, "tz", None):  # Writing it in its zone would take the system's files of zones.
        return compute.strftime(column.cast(timestamp(kind.unit)), "%Y-%m-%d %H:%M:%SZ")
    if "string" not in str(kind):
        return column
    return compute.replace_substring_regex(column.cast("string"), r"[\r\n]", " ")


def _degrees(column: Any, about: dict[str, Any]) -> dict[str, Any]:
    """NaN for a point that is missing, empty or damaged."""
    if (encoding := about["encoding"]) == "point":
        x, y = (axis.to_numpy(zero_copy_only=False) for axis in column.flatten()[:2])
    else:
        points = shapely.from_wkb(column.to_pylist(), "ignore") if encoding == "WKB" else None
        if points is None or np.any(shapely.get_type_id(points) > shapely.GeometryType.POINT):
            raise SourceError(
                "its geometries are not points: feed a file with a row for each report"
            )
        x, y = shapely.bounds(points)[:, :2].T
    if crs := about.get("crs"):
        x, y = pyproj.Transformer.from_crs(pyproj.CRS(crs), 4326, always_xy=True).transform(x, y)
    return {"lon": x, "lat": y}
