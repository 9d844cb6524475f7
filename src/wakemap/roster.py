"""Who belongs to the fleet, and which API keys work. The fleet's authority signs it."""

from typing import Annotated

import msgspec

CraftId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]


class Roster(msgspec.Struct, frozen=True):
    """A craft's id is its position in `names`, for good: a retired craft keeps its place."""

    version: int
    names: tuple[str, ...]
    retired: frozenset[int] = frozenset()
    sensor_key_hashes: tuple[str, ...] = ()
    operator_key_hashes: tuple[str, ...] = ()
    founders: int | msgspec.UnsetType = msgspec.UNSET
    """How many craft every bundle lists. Unset until one is added."""

    def name(self, craft: int) -> str:
        return self.names[craft] if craft < len(self.names) else default_name(craft)


def default_name(craft: int) -> str:
    return f"craft-{craft:03d}"
