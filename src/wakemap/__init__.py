"""A fleet of mobile sensors learns one shared map of vessel traffic."""

import importlib
from typing import TYPE_CHECKING, Any

from wakemap.errors import WakemapError

if TYPE_CHECKING:
    from wakemap.client import Operator, Sensor
    from wakemap.library.map import Map

__all__ = ["Map", "Operator", "Sensor", "WakemapError"]


def __getattr__(name: str) -> Any:
    # Loaded on first use: every craft imports this package, and none needs these.
    if name in __all__:
        module = "wakemap.library.map" if name == "Map" else "wakemap.client"
        return getattr(importlib.import_module(module), name)
    raise AttributeError(f"module 'wakemap' has no attribute {name!r}")
