"""A version vector as two ends of a link share it, and its change from one pull to the next.

The asker numbers its registers by slot, and names a slot once for each key and epoch. After that a
pull says only which counts left their pace. Slots are ranked with the recently changed first, so
that dormant streams cost nothing. A vector's tag is a checksum over all the pulls that built it:
equal tags mean equal vectors, whatever was lost or repeated on the way. A broadcast chain never
forks, so there the tags just count on from a random start.
"""

import zlib
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, count, pairwise

import msgspec

from wakemap.kernels import rice, scans
from wakemap.replication import wire
from wakemap.replication.state.registers import VACANT_KEY, Epoch, Key

_DORMANT_AFTER_PULLS = 16
COUNTED_TAGS = 1 << 27
_Name = tuple[int, int, int]
"""A slot, its key and its epoch."""


def _pack_names(names: list[_Name]) -> bytes:
    """By columns, and each number in only as many bytes as it has."""
    if not names:
        return b""
    slots, keys, epochs = zip(*names, strict=True)
    numbers = [
        n for key, epoch in zip(keys, epochs, strict=True) for n in (key >> 16, max(epoch, 0))
    ]
    sizes = [(number.bit_length() + 7) // 8 for number in numbers]
    gaps = [b - a - 1 for a, b in pairwise((0, *slots))]
    index = rice.pack(gaps, [key & 0xFFFF for key in keys], sizes)
    return index + b"".join(map(int.to_bytes, numbers, sizes))[::-1]  # Read from the end.


def _unpack_names(data: bytes) -> list[_Name]:
    if not data:
        return []
    gaps, crafts, sizes = rice.unpack(data, 3)
    if max(sizes, default=0) > 8:
        raise ValueError("a name is out of range")
    ends, tail = accumulate(sizes, initial=0), data[::-1]
    numbers = [int.from_bytes(tail[start:end]) for start, end in pairwise(ends)]
    slots = accumulate(gap + 1 for gap in gaps)
    keys = (nonce << 16 | craft for nonce, craft in zip(numbers[::2], crafts, strict=True))
    names = list(zip(slots, keys, numbers[1::2], strict=True))
    names = msgspec.convert(names, list[tuple[wire.Slot, Key, Epoch]])
    return [(slot, key, -1 if key == VACANT_KEY else epoch) for slot, key, epoch in names]


@dataclass(slots=True)
class Vector:
    """Never changed once it has a tag. Vectors share the columns in which they do not differ."""

    tag: int
    keys: "array[int]"
    epochs: "array[int]"
    marks: "array[int]"
    quiet: bytearray
    """Pulls since each count last rose."""
    ranked: "array[int]"
    """Slots in the order that the pull which made this vector, and its reply, refer to."""
    counted: bool = False

    @staticmethod
    def empty(tag: int, counted: bool = False) -> "Vector":
        """A negative tag stands for it. Slot 0 is never used."""
        none = array("q", [-1])
        return Vector(tag, none, none, array("q", [0]), bytearray(1), array("i", [0]), counted)

    def pull_to(
        self,
        keys: "array[int]",
        epochs: "array[int]",
        marks: "array[int]",
        lanes: int = wire.ALL_LANES,
    ) -> tuple[wire.Pull, "Vector"]:
        """The pull that tells the other end of these versions, and the vector it will then have."""
        names = scans.unnamed(keys, epochs, self.epochs)
        if keys[: len(self.keys)] != self.keys:  # A slot was used again, perhaps in the same epoch.
            rekeyed = scans.unnamed(keys, keys, self.keys)
            names = sorted({*names, *((slot, key, epochs[slot]) for slot, key, _ in rekeyed)})
        vector = self._named(names)
        rises = scans.rises(vector.ranked, vector.marks, marks, vector.quiet)
        pull = wire.Pull(self.tag, _pack_names(names), rice.pack(*rises, tight=True), lanes)
        return pull, vector._risen(pull, rises)

    def after(self, pull: wire.Pull) -> "Vector":
        try:
            return self._named(_unpack_names(pull.names))._risen(
                pull, rice.unpack(pull.counts, 5, tight=True)
            )
        except IndexError:
            raise ValueError("a pull refers to slots that it never named") from None

    def next_ranks(self) -> "array[int]":
        """The slots, with those that changed lately first."""
        return scans.rank(self.quiet, _DORMANT_AFTER_PULLS)

    def next_places(self) -> list[int]:
        """Each slot's place in `next_ranks`."""
        ranks = self.next_ranks()
        return sorted(range(len(ranks)), key=ranks.__getitem__)

    def packed(self) -> tuple[bytes, bytes]:
        names = _pack_names(list(zip(count(), self.keys, self.epochs))[1:])
        return names, rice.pack(self.marks, self.quiet, tight=True)

    @staticmethod
    def unpacked(tag: int, names: bytes, columns: bytes) -> "Vector":
        marks, quiet = rice.unpack(columns, 2, tight=True)
        try:
            vector = Vector.empty(tag, counted=True)._named(_unpack_names(names))
        except IndexError:
            raise ValueError("a vector with a gap in its slots") from None
        if not len(marks) == len(quiet) == len(vector.keys) or max(marks) >> 49:
            raise ValueError("a vector whose columns do not fit")
        return replace(vector, tag=tag, marks=array("q", marks), quiet=bytearray(quiet))

    def _named(self, names: list[_Name]) -> "Vector":
        keys, epochs, marks, quiet = self.keys, self.epochs, self.marks[:], self.quiet[:]
        if names:
            keys, epochs = keys[:], epochs[:]
            scans.name(names, keys, epochs, marks, quiet)
            keys = self.keys if keys == self.keys else keys  # So that slots need no new pairing.
        ranked = scans.rank(quiet, _DORMANT_AFTER_PULLS)
        return Vector(0, keys, epochs, marks, quiet, ranked, self.counted)

    def _risen(self, pull: wire.Pull, rises: Sequence[list[int]]) -> "Vector":
        scans.rise(self.ranked, self.marks, self.quiet, _DORMANT_AFTER_PULLS, *rises)
        self.tag = (pull.base + 1) % COUNTED_TAGS if self.counted else zlib.crc32(wire.encode(pull))
        return self
