"""A version vector as two ends of a link share it, and its change from one pull to the next.

The asker numbers its registers by slot, and names a slot once for each key and epoch. After that a
pull says only which counts left their pace. Slots are ranked with the recently changed first, so
that dormant streams cost nothing. A vector's tag is a checksum over all the pulls that built it:
equal tags mean equal vectors, whatever was lost or repeated on the way.
"""

import zlib
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from wakemap.kernels import rice, scans
from wakemap.replication import wire
from wakemap.replication.spread import names as naming
from wakemap.replication.state.replica import Replica

_DORMANT_AFTER_PULLS = 16  # A rank that moves costs bits.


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

    @staticmethod
    def empty(tag: int) -> "Vector":
        """A negative tag stands for it. Slot 0 is never used."""
        none = array("q", [-1])
        return Vector(tag, none, none, array("q", [0]), bytearray(1), array("i", [0]))

    def pull_to(
        self, keys: "array[int]", epochs: "array[int]", marks: "array[int]", **wishes: Any
    ) -> tuple[wire.Pull, "Vector"]:
        """The pull that tells the other end of these versions, and the vector it will then have.

        `wishes` are the pull's optional fields.
        """
        names = scans.unnamed(keys, epochs, marks, self.keys, self.epochs, self.marks)
        vector = self._named(names)
        rises = scans.rises(vector.ranked, vector.marks, marks, vector.quiet)
        packed = naming.pack(names, self.keys, self.epochs)
        pull = wire.Pull(self.tag, packed, rice.pack(*rises, tight=True), **wishes)
        return pull, vector._risen(pull, rises)

    def after(self, pull: wire.Pull) -> "Vector":
        try:
            names = naming.unpack(pull.names, self.keys, self.epochs)
            return self._named(names)._risen(pull, rice.unpack(pull.counts, 5, tight=True))
        except IndexError:
            raise ValueError("a pull refers to slots that it never named") from None

    def ahead_of(self, replica: Replica, own_slots: "array[int]") -> dict[int, tuple[int, int]]:
        """By key, its epoch and mark where the replica lacks those. See `Replica.paired`."""
        slots = scans.ahead(self.epochs, self.marks, own_slots, replica.epochs, replica.marks)
        keys, epochs, marks = self.keys, self.epochs, self.marks
        versions = ((keys[slot], (epochs[slot], marks[slot])) for slot in slots)
        return {key: version for key, version in versions if replica.lacks(key, *version)}

    def _named(self, names: list[naming.Name]) -> "Vector":
        keys, epochs, marks, quiet = self.keys, self.epochs, self.marks[:], self.quiet[:]
        if names:
            keys, epochs = keys[:], epochs[:]
            scans.name(names, keys, epochs, marks, quiet)
            keys = self.keys if keys == self.keys else keys  # So that slots need no new pairing.
        ranked = scans.rank(quiet, _DORMANT_AFTER_PULLS)
        return Vector(0, keys, epochs, marks, quiet, ranked)

    def _risen(self, pull: wire.Pull, rises: Sequence[list[int]]) -> "Vector":
        scans.rise(self.ranked, self.marks, self.quiet, _DORMANT_AFTER_PULLS, *rises)
        self.tag = zlib.crc32(wire.encode(pull))
        return self
