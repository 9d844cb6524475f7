from array import array
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from wakemap.replication.effects import Effects
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.registers import Codec, Register, Whole

LOGGED_STEPS: int

_R = TypeVar("_R", bound=Register)
_Run = tuple[int, list[bytes]]
"""A rank in a vector, and consecutive steps from that vector's version."""

class Entry(Generic[_R]):
    key: int
    epoch: int
    n: int
    slot: int
    is_stream: bool
    register: _R
    whole_bytes: int
    """The size of the last version that came or went whole."""
    advanced_at: float | None
    """When its count last rose here. None if it has not since it first came."""

    def whole(self, codec: Codec) -> Whole: ...
    def steps_from(self, epoch: int, n: int) -> list[bytes] | None:
        """None if the log does not reach back to that version."""

class Table:
    entries: dict[int, Entry[Any]]
    advanced: set[int]
    """Streams that changed since the driver last emptied this."""
    keys: array[int]
    """This and the next two are by slot, from 1 on. Slot 0 stands for "not held"."""
    epochs: array[int]
    counts: array[int]
    heard_at: array[float]
    """By craft, up to the last that has a register: when its card or streams last changed here."""

    def __init__(self, me: int, io: Effects, patch: Callable[[bytes, bytes], bytes]) -> None: ...
    def _add(self, register: Register) -> Entry[Any]: ...
    def _put(self, entry: Entry[Any], register: Register, step: bytes | None) -> None:
        """`step` raises either the count by one or the epoch. None empties the log."""

    def _apply(self, entry: Entry[Any], step: bytes) -> None:
        """For a subclass to define: takes any step but the usual one."""

    def take(
        self, index: bytes, parts: bytes, ranked: array[int], epochs: array[int], counts: array[int]
    ) -> ValueError | None:
        """Applies the reply to an own vector, but for steps that are here already.

        A malformed step ends its run and no other. Its error is returned.
        """

    def match(self, keys: array[int], earlier: array[int]) -> tuple[array[int], list[Entry[Any]]]:
        """The own slot of each key, and the entries of all other keys. `earlier` saves look-ups."""

    def ahead_of(
        self, vector: Vector, own_slots: array[int], lanes: int, short_gap: int, room: int
    ) -> tuple[bytes, bytes, list[tuple[int, Entry[Any], int]]]:
        """What another's vector lacks: short runs, packed until the room is used, and the rest.

        Each of those is a rank, its entry, and how many logged steps close the gap: 0 if none do.
        """

def pack(runs: list[_Run]) -> tuple[bytes, bytes]:
    """The index and the parts, as `take` reads them."""
