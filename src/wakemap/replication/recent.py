"""Tables that keep only their newest entries."""

from typing import TypeVar

_K = TypeVar("_K")


def remember(table: dict, key: object, value: object, most: int) -> None:
    table.pop(key, None)
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]


def since(times: dict[_K, float], first: float) -> dict[_K, float]:
    return {key: at for key, at in times.items() if at > first}
