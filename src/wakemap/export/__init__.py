"""The fleet's map as files for other tools."""

import importlib
import tempfile
import time
from pathlib import Path

from wakemap.client import ClientError, Operator
from wakemap.errors import WakemapError
from wakemap.export.source import Source
from wakemap.gis import geojson

SUFFIXES = {
    ".geojson": "geojson",
    ".json": "geojson",
    ".nc": "netcdf",
    ".csv": "csv",
    ".png": "png",
}
FORMATS = tuple(dict.fromkeys(SUFFIXES.values()))
_PATIENCE_S = 300.0


def export(
    operator: Operator,
    path: Path,
    file_format: str | None = None,
    step_m: float | None = None,
    pattern_ids: tuple[str, ...] = (),
    period: str = "present",
) -> Source:
    """Writes `path` whole, or leaves it as it was. Returns what the file was made from."""
    file_format = file_format or SUFFIXES.get(path.suffix.lower())
    if file_format not in FORMATS:
        raise WakemapError(
            f"cannot tell the format of {path.name}: end it in {', '.join(SUFFIXES)}, "
            "or give --format"
        )
    if path.exists() and not path.is_file():
        raise WakemapError(f"{path} is not a plain file; give a file's name, or - for the terminal")
    try:
        with tempfile.TemporaryDirectory(dir=path.resolve().parent, prefix=".wakemap-") as folder:
            draft, patience = Path(folder, "draft"), time.monotonic() + _PATIENCE_S
            while True:
                try:
                    _write(
                        source := Source(operator, step_m, pattern_ids, period), draft, file_format
                    )
                    break
                except ClientError as error:  # The map was let go, or other exports hold theirs.
                    if error.status not in (410, 429) or time.monotonic() > patience:
                        raise
            draft.replace(path.resolve())
    except OSError as error:
        raise WakemapError(f"cannot write {path}: {error.strerror or error}") from error
    return source


def _write(source: Source, path: Path, file_format: str) -> None:
    if file_format == "csv":
        path.write_bytes(source.grid().csv(source.area))
    elif file_format == "geojson":
        path.write_bytes(geojson(source.flows()))
    else:  # Loaded on demand: a CSV does not wait for the plotting library.
        importlib.import_module(f"{__name__}.{file_format}").write(source, path)
