"""What a stream keeps for each of its sources is bounded."""

from collections.abc import Callable
from typing import TypeVar

from wakemap.model.settings.present import MOST_SOURCES

_Name = TypeVar("_Name")
_Kept = TypeVar("_Kept")


def recalled(table: dict[_Name, _Kept], source: _Name, new: Callable[[], _Kept]) -> _Kept:
    """The source's entry, which becomes the last. The one that was longest unused makes room."""
    table[source] = table.pop(source) if source in table else new()
    if len(table) > MOST_SOURCES:
        del table[next(iter(table))]
    return table[source]
