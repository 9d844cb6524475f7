"""Parquet as the lines of a table. GeoParquet's points become the columns `lon` and `lat`."""

import io
import json
from collections.abc import Iterator
from typing import IO, Any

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
        geo = json.loads((file.metadata.metadata or {}).get(b"geo", "{}"))
        shapes, kinds = geo.get("columns", {}), {its.name: its.type for its in file.schema_arrow}
        plain = [
            n for n, kind in kinds.items() if _is_plain(kind, pyarrow.types) and n not in shapes
        ]
        unsaid = (
            name for name in kinds if name.lower() in _SHAPES and "binary" in str(kinds[name])
        )
        shape, fields = geo.get("primary_column") or next(unsaid, None), _header.match(plain, {})
        for name in (plain[at] for at in fields.get("track", ())):
            if pyarrow.types.is_float32(kinds[name]) and "mmsi" in name.lower():
                raise SourceError(
                    f"column {name!r} has floats of 32 bits, so its ids have lost digits, and many "
                    "vessels share one. Save the table again with that column as whole numbers"
                )
        for rows in file.iter_batches(_ROWS_AT_ONCE):
            columns = {name: _in_one_line(rows[name]) for name in plain}
            if shape and "lon" not in fields:
                columns |= _degrees(rows[shape], shapes.get(shape, {"encoding": "WKB"}))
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


def _is_plain(kind: Any, types: Any) -> bool:
    return not (types.is_nested(kind) or "binary" in str(kind) or "extension" in str(kind))


def _in_one_line(column: Any) -> Any:
    from pyarrow import compute

    if "string" not in str(column.type):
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
