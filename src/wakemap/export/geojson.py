"""Patterns as GeoJSON: one feature each, made of its flow lines."""

from pathlib import Path

from wakemap.export.source import Source
from wakemap.gis import geojson


def write(source: Source, path: Path) -> None:
    path.write_bytes(geojson(source.flows()))
