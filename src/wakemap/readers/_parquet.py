"""Parquet as the lines of a table. GeoParquet's points become the columns `lon` and `lat`."""

import io
import json
from collections.abc import Iterator
from typing import IO, Any

import numpy as np
import pyproj
import shapely

from wakemap.readers._cells import word
from wakemap.readers._header import NAMES
from wakemap.readers._rows import Block
from wakemap.readers.reports import SourceError

MAGIC = b"PAR1"
_ROWS_AT_ONCE = 10_000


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
        shapes = geo.get("columns", {})
        plain = [its.name for its in file.schema_arrow if _is_plain(its.type, pyarrow.types)]
        has_degrees = any(word(name) in NAMES["lon"].split() for name in plain)
        for rows in file.iter_batches(_ROWS_AT_ONCE):
            columns = {name: rows[name] for name in plain if name not in shapes}
            if (name := geo.get("primary_column")) and not has_degrees:
                columns |= _degrees(rows[name], shapes[name])
            csv.write_csv(
                pyarrow.table(columns),
                text := io.BytesIO(),
                csv.WriteOptions(include_header=first == 1),
            )
            yield first, (lines := text.getvalue().decode().removesuffix("\n").split("\n"))
            first += len(lines)
    except (pyarrow.ArrowException, shapely.errors.ShapelyError, ValueError, KeyError) as error:
        raise SourceError(f"the Parquet file is damaged or cut short ({error})") from error


def _is_plain(kind: Any, types: Any) -> bool:
    return not (types.is_nested(kind) or "binary" in str(kind) or "extension" in str(kind))


def _degrees(column: Any, about: dict[str, Any]) -> dict[str, Any]:
    if (encoding := about["encoding"]) == "point":
        x, y = (axis.to_numpy(zero_copy_only=False) for axis in column.flatten()[:2])
    else:
        points = shapely.from_wkb(column.to_pylist()) if encoding == "WKB" else None
        if points is None or np.any(shapely.get_type_id(points) > shapely.GeometryType.POINT):
            raise SourceError(
                "its geometries are not points: feed a file with a row for each report"
            )
        x, y = shapely.get_x(points), shapely.get_y(points)
    if crs := about.get("crs"):
        x, y = pyproj.Transformer.from_crs(pyproj.CRS(crs), 4326, always_xy=True).transform(x, y)
    return {"lon": x, "lat": y}
