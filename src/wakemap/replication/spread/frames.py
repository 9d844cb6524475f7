"""What a craft broadcasts on a radio of short range.

    frame   4 bytes: the tag of the sender's last vector, and a serial; parts; and after a zero
            byte, short steps that are named by that vector
    part    its size and form in a varint; then MessagePack, or one of four forms for what recurs

A part too long for one frame goes as pieces. The pieces of several sendings add up. Those of a
register are asked for by number, since its next sending may be of another version.
"""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Annotated

from msgspec import Meta, Raw, Struct, msgpack

from wakemap.replication import wire
from wakemap.replication.spread.vectors import COUNTED_TAGS
from wakemap.replication.state.registers import Epoch, Key, Serial, Whole
from wakemap.replication.state.streams import Count
from wakemap.roster import CraftId

ROOM_BYTES = 1150
"""For steps and parts. With headers and six tags, a frame then fits 1,280 bytes."""
MOST_TAGS = 6  # Three keepers, and the three craft that this one keeps for.
SERIALS = 32
"""Frames count round to this, so that their loss shows."""
_PIECE_BYTES = ROOM_BYTES - 48  # Room for a piece's own fields.
MOST_MISSING = 32  # Of one part at a time.
_MOST_BLOBS = 64  # Three for each neighbour on a busy channel.
_MOST_BLOB_BYTES = 8 << 20  # Only a bound on memory.
_PACKED, _ACK, _BATCH, _BEACON, _CHANGE = range(5)
_FORMS = 8


class _Part(Struct, array_like=True, omit_defaults=True, gc=False):
    pass


class Change(_Part, tag=0):
    """From the sender's vector `base` to its next."""

    base: wire.Tag
    names: bytes
    counts: bytes


class Beacon(_Part):
    caught_up: bool
    able: bool
    load: int
    """Of the sender's channel, in 50ths of what it should carry at most; under 128."""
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
    later: Serial
    """A bit for each change from there on that it holds."""
    held: tuple[Serial, list[wire.FragmentIndex]] | None = None
    """The pieces that it has of an unfinished part, which may be a snapshot."""


class Wants(_Part, tag=4):
    """Which of `craft`'s slots the sender is behind on, and where it stands."""

    craft: CraftId
    data: bytes


class Steps(_Part, tag=5):
    key: Key
    epoch: Epoch
    mark: wire.Mark
    steps: list[wire.Step]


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
    register: tuple[Key, Epoch, wire.Mark] | None = None
    """The version that the part leads to."""


class Missing(_Part, tag=10):
    """Pieces that the sender lacks of one of `craft`'s parts."""

    craft: CraftId
    blob: Serial
    indices: Annotated[list[wire.FragmentIndex], Meta(max_length=MOST_MISSING)]


class Ack(_Part):
    """A `Kept`, by the checksum of the version that `to` sent."""

    to: int
    check: bytes


class Batch(_Part):
    """An `Append` that follows the last, by the checksum of its version. See `letters`."""

    check: bytes
    parts: list[bytes]
    """For each save: its steps, an empty one, `fine` and `piece`. Each is under 256 bytes."""


class Leap(_Part, tag=9):
    """From the stream's landmark of count `base`, to a version `rise` batches later."""

    key: Key
    base: Count
    rise: Count
    data: bytes
    steps: bytes = b""
    """One run. With it, `data` leads only to a later landmark, and these go on from there."""


_Packed = Change | Snapshot | Lost | Wants | Steps | Entire | Letter | Piece | Leap | Missing
Part = _Packed | Ack | Batch | Beacon

_pack = msgpack.Encoder().encode
_unpack = msgpack.Decoder(_Packed).decode


def encode_part(part: Part) -> bytes:
    match part:
        case Ack():
            form, data = _ACK, part.check + part.to.to_bytes(2)
        case Batch():
            form, data = _BATCH, part.check + b"".join(bytes([len(s)]) + s for s in part.parts)
        case Beacon():
            flags = part.caught_up << 7 | part.able << 6 | part.load >> 1
            form, data = _BEACON, bytes([flags]) + (part.hears or b"")
        case Change() if part.base >= 0 and not part.names and len(part.counts) < _PIECE_BYTES:
            form, data = _CHANGE, bytes([part.base & 255]) + part.counts
        case _:
            form, data = _PACKED, _pack(part)
    number, head = len(data) * _FORMS + form, bytearray()
    while number > 127:
        head.append(number & 127 | 128)
        number >>= 7
    return bytes([*head, number]) + data


def _decode_part(form: int, data: bytes, tag: int) -> Part:
    if form == _ACK and len(data) == 6:
        return Ack(int.from_bytes(data[4:]), data[:4])
    if form == _BATCH:
        steps, at = [], 4
        while at < len(data):
            steps.append(data[at + 1 : (at := at + 1 + data[at])])
        return Batch(data[:4], steps)
    if form == _BEACON and data:
        return Beacon(bool(data[0] & 128), bool(data[0] & 64), 2 * (data[0] & 63), data[1:] or None)
    if form == _CHANGE and data:
        return Change((tag - (tag - data[0] & 255)) % COUNTED_TAGS, b"", data[1:])
    return _unpack(data)


def _varint(data: bytes, at: int) -> tuple[int, int]:
    """And where it ends."""
    number = 0
    for size, byte in enumerate(data[at : at + 4]):
        number |= (byte & 127) << 7 * size
        if byte < 128:
            return number, at + size + 1
    raise ValueError("a part without a size")


def encode(tag: int, serial: int, steps: bytes, parts: list[bytes]) -> bytes:
    head = tag % COUNTED_TAGS * SERIALS + serial % SERIALS
    return b"".join([head.to_bytes(4), *parts, steps and b"\0" + steps])


def decode(frame: bytes) -> tuple[int, int, bytes, list[Part]]:
    (tag, serial), at, parts = divmod(int.from_bytes(frame[:4]), SERIALS), 4, []
    while at < len(frame) and frame[at]:
        number, start = _varint(frame, at)
        at = start + number // _FORMS
        parts.append(_decode_part(number % _FORMS, frame[start:at], tag))
    return tag, serial, frame[at + 1 :], parts


def pieces(part: bytes, held: Sequence[tuple[int, list[int]] | None] = (None,)) -> Iterator[bytes]:
    """The encoded part if it fits a frame, or else those of its pieces that some reader lacks."""
    if len(part) <= ROOM_BYTES:
        yield part
        return
    for piece in cut(part):
        if not all(its and its[0] == piece.blob and piece.index in its[1] for its in held):
            yield encode_part(piece)


def cut(part: bytes, register: tuple[int, int, int] | None = None) -> list[Piece]:
    data = part[_varint(part, 0)[1] :]
    blob, last = zlib.crc32(data), (len(data) - 1) // _PIECE_BYTES
    return [
        Piece(blob, index, last, data[index * _PIECE_BYTES :][:_PIECE_BYTES], register)
        for index in range(last + 1)
    ]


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
            if zlib.crc32(data) != piece.blob or isinstance(part := _unpack(data), Piece):
                raise ValueError("pieces that make no part")
            return part
        while len(self._blobs) > _MOST_BLOBS or self._bytes > _MOST_BLOB_BYTES:
            self._drop(next(iter(self._blobs)))
        return None

    def held(self, sender: object) -> tuple[int, list[int]] | None:
        """Of that sender's unfinished parts, the one with most pieces among the last two."""
        its = [(blob, [*held]) for (by, blob), held in self._blobs.items() if by == sender]
        return max(its[:-3:-1], key=lambda part: len(part[1]), default=None)

    def missing(self, sender: object, blob: int, last: int) -> list[int]:
        """Nothing once the part is finished, or has made room."""
        held = self._blobs.get((sender, blob))
        return [index for index in range(last + 1) if index not in held] if held else []

    def _drop(self, key: tuple[object, int]) -> dict[int, bytes]:
        held = self._blobs.pop(key)
        self._bytes -= sum(map(len, held.values()))
        return held
