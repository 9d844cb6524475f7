"""What a craft broadcasts on a radio of short range.

    frame   the tag of the sender's last vector; a serial; short steps, named by that vector; parts

A part too long for one frame goes as pieces. Nothing asks for a lost piece: the part is asked for
again, and the pieces of both sendings add up.
"""

import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Annotated

from msgspec import Meta, Raw, Struct, msgpack

from wakemap.replication import wire
from wakemap.replication.state.registers import Epoch, Key, Serial, Whole
from wakemap.replication.state.streams import Count
from wakemap.roster import CraftId

ROOM_BYTES = 1150
"""For steps and parts. With headers and six tags, a frame then fits 1,280 bytes."""
MOST_TAGS = 6
SERIALS = 32
"""Frames count round to this, so that their loss shows."""
TAG_BITS = 0xFFFFFFFF
_PIECE_BYTES = ROOM_BYTES - 20
_MOST_BLOBS = 64
_MOST_BLOB_BYTES = 8 << 20
_HEAD = struct.Struct("<IH")


class _Part(Struct, array_like=True, gc=False):
    pass


class Change(_Part, tag=0):
    """From the sender's vector `base` to its next."""

    base: wire.Tag
    names: bytes
    counts: bytes


class Beacon(_Part, tag=1):
    caught_up: bool
    able: bool
    load: Annotated[int, Meta(ge=0, lt=128)]
    """Of the sender's channel, in 50ths of what it should carry at most."""
    hears: bytes | None
    """Its neighbours, now and then."""


class Snapshot(_Part, tag=2):
    """One whole vector, for a craft that has none of the sender's last few."""

    tag: wire.Tag
    names: bytes
    columns: bytes


class Lost(_Part, tag=3):
    """The last of `craft`'s vectors that the sender could follow."""

    craft: CraftId
    tag: wire.Tag | None


class Wants(_Part, tag=4):
    """Which of `craft`'s slots the sender is behind on, and where it stands."""

    craft: CraftId
    data: bytes


class Steps(_Part, tag=5):
    key: Key
    epoch: Epoch
    mark: Annotated[int, Meta(ge=0, lt=1 << 50)]
    steps: list[Annotated[bytes, Meta(min_length=1)]]


class Entire(_Part, tag=6):
    whole: Whole


class Letter(_Part, tag=7):
    """A message of `wire`. It counts only in a frame that has a pairwise tag for its reader."""

    to: list[CraftId]
    message: Raw


class Piece(_Part, tag=8):
    blob: Serial
    index: wire.FragmentIndex
    last: wire.FragmentIndex
    data: bytes


class Ack(_Part, tag=9):
    """A `Kept`, by the checksum of the version that `to` sent."""

    to: CraftId
    check: Annotated[bytes, Meta(min_length=4, max_length=4)]
    n: Count


class Leap(_Part, tag=10):
    """From the stream's landmark of count `base`, to a version `rise` batches later."""

    key: Key
    base: Count
    rise: Count
    data: bytes


Part = Change | Beacon | Snapshot | Lost | Wants | Steps | Entire | Letter | Piece | Ack | Leap

encode_part = msgpack.Encoder().encode
decode_part = msgpack.Decoder(Part).decode
_decode_parts = msgpack.Decoder(list[Part]).decode


def encode(tag: int, serial: int, steps: bytes, parts: list[bytes]) -> bytes:
    return (
        _HEAD.pack(tag & TAG_BITS, len(steps) * SERIALS + serial % SERIALS)
        + steps
        + (encode_part([*map(Raw, parts)]) if parts else b"")
    )


def decode(frame: bytes) -> tuple[int, int, bytes, list[Part]]:
    size, serial = divmod(int.from_bytes(frame[4:6], "little"), SERIALS)
    parts = _decode_parts(frame[6 + size :]) if len(frame) != 6 + size else []
    return int.from_bytes(frame[:4], "little"), serial, frame[6 : 6 + size], parts


def pieces(part: bytes) -> Iterator[bytes]:
    """The encoded part itself if it fits a frame, or else its encoded pieces."""
    if len(part) <= ROOM_BYTES:
        yield part
        return
    blob, last = zlib.crc32(part), (len(part) - 1) // _PIECE_BYTES
    for index in range(last + 1):
        yield encode_part(Piece(blob, index, last, part[index * _PIECE_BYTES :][:_PIECE_BYTES]))


@dataclass(slots=True)
class Assembly:
    """The unfinished parts of all neighbours. The oldest make room."""

    _blobs: dict[tuple[object, int], dict[int, bytes]] = field(default_factory=dict)
    _bytes: int = 0

    def add(self, sender: object, piece: Piece) -> Part | None:
        key = sender, piece.blob
        held = self._blobs[key] = self._blobs.pop(key, {})
        self._bytes += len(piece.data) - len(held.get(piece.index, b""))
        held[piece.index] = piece.data
        if len(held) > piece.last:
            data = b"".join(data for _, data in sorted(self._drop(key).items()))
            if zlib.crc32(data) != piece.blob or isinstance(part := decode_part(data), Piece):
                raise ValueError("pieces that make no part")
            return part
        while len(self._blobs) > _MOST_BLOBS or self._bytes > _MOST_BLOB_BYTES:
            self._drop(next(iter(self._blobs)))
        return None

    def _drop(self, key: tuple[object, int]) -> dict[int, bytes]:
        held = self._blobs.pop(key)
        self._bytes -= sum(map(len, held.values()))
        return held
