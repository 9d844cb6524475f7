"""The velocity grid as CSV."""

from pathlib import Path

from wakemap.export.source import Source


def write(source: Source, path: Path) -> None:
    path.write_bytes(source.grid().csv(source.area))
