"""Patterns as GeoJSON: one feature each, made of its flow lines."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from wakemap.export.source import Source


def write(source: Source, path: Path) -> None:
    flows = source.flows()
    for feature in flows["features"]:
        feature["properties"] = {k: _for_gis(k, v) for k, v in feature["properties"].items()}
    path.write_bytes(msgspec.json.encode(flows) + b"\n")


def _for_gis(name: str, value: Any) -> Any:
    """A GIS knows a time by its ISO form, and a shapefile has no lists."""
    if name in ("first_seen", "last_seen"):
        seconds = min(max(round(value), 0), 2**32)  # 0.2.0 stored any time that it was given.
        return datetime.fromtimestamp(seconds, UTC)
    return " ".join(map(str, value)) if isinstance(value, list) else value
