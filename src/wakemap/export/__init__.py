"""The fleet's map as files for other tools."""

import importlib.util
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from wakemap.client import ClientError, Operator
from wakemap.credentials import sync
from wakemap.errors import MissingExtra, WakemapError
from wakemap.export import water
from wakemap.export.past import PastDensity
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
LAYERS = "patterns", "water"
_PATIENCE_S = 300.0
_EXTRAS = {"netcdf": ("netcdf", "netCDF4"), "png": ("plots", "matplotlib")}


def export(
    operator: Operator,
    path: Path,
    file_format: str | None = None,
    step_m: float | None = None,
    pattern_ids: tuple[str, ...] = (),
    period: str = "present",
    at: float | None = None,
    layer: str = "patterns",
) -> Source:
    """Writes `path` whole, or leaves it as it was. Returns what the file was made from."""
    file_format = _format(path, file_format)
    if layer == "water" and file_format != "geojson":
        raise WakemapError("--layer is for GeoJSON; the other formats have the water already")
    with _draft_of(path) as draft:
        patience = time.monotonic() + _PATIENCE_S
        while True:
            try:
                source = Source(operator, step_m, pattern_ids, period, at)
                _write(source, draft, file_format, layer)
                return source
            except ClientError as error:  # The map was let go, or other exports hold theirs.
                if error.status not in (410, 429) or time.monotonic() > patience:
                    raise


def export_past(past: PastDensity, path: Path, file_format: str | None = None) -> None:
    """Likewise whole, or not at all."""
    write = getattr(past, f"write_{_format(path, file_format)}")
    with _draft_of(path) as draft:
        write(draft)


def _format(path: Path, file_format: str | None) -> str:
    file_format = file_format or SUFFIXES.get(path.suffix.lower())
    if file_format not in FORMATS:
        raise WakemapError(
            f"cannot tell the format of {path.name}: end it in {', '.join(SUFFIXES)}, "
            "or give --format"
        )
    if file_format in _EXTRAS:
        extra, package = _EXTRAS[file_format]
        if not importlib.util.find_spec(package):
            raise MissingExtra(f"the format {file_format}", extra, package)
    return file_format


@contextmanager
def _draft_of(path: Path) -> Iterator[Path]:
    if path.exists() and not path.is_file():
        raise WakemapError(f"{path} is not a plain file; give a file's name, or - for the terminal")
    try:
        with tempfile.TemporaryDirectory(dir=path.resolve().parent, prefix=".wakemap-") as folder:
            yield (draft := Path(folder, "draft"))
            sync(draft)
            sync(draft.replace(path.resolve()).parent)
    except OSError as error:
        raise WakemapError(f"cannot write {path}: {error.strerror or error}") from error


def _write(source: Source, path: Path, file_format: str, layer: str) -> None:
    if file_format == "csv":
        path.write_bytes(source.grid().csv(source.area))
    elif layer == "water":
        path.write_bytes(geojson(water.features(source)))
    elif file_format == "geojson":
        path.write_bytes(geojson(source.flows()))
    else:  # Loaded on demand: a CSV does not wait for the plotting library.
        importlib.import_module(f"{__name__}.{file_format}").write(source, path)
