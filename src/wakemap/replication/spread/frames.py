"""What a craft broadcasts on a radio: three bytes about itself, and parts.

Those that are only a few bytes come first, each after its tag and size. The rest form a MessagePack
array. Any frame can be read without those before it. See also `records` and `pieces`.
"""

from bisect import bisect
from collections.abc import Iterable
from itertools import pairwise
from typing import Annotated, NamedTuple

from msgspec import Meta, Raw, Struct, msgpack

from wakemap.replication import wire
from wakemap.replication.state.registers import Epoch, Key, Serial, Whole
from wakemap.replication.state.streams import Count, Stream
from wakemap.roster import CraftId

ROOM_BYTES = 1190
"""For parts. With all headers, a frame then fits 1,280 bytes."""
FRAME_BYTES = ROOM_BYTES + 6
SERIALS = 32
"""Frames count round to this, so that their loss shows."""
MOST_PART_BYTES = wire.MAX_FRAGMENTS * wire.FRAGMENT_BYTES
_LEVELS, _FINE_LEVELS = 15, 31
_BEATS_S = [0.25 * level if level <= 12 else 3 * 1.15 ** (level - 12) for level in range(1, 65)]
_BEAT_ENDS_S = [(shorter + longer) / 2 for shorter, longer in pairwise(_BEATS_S)]
SPENT = 0.042
_TAGS, _ONLY_BYTES = 0x80, b"\x92\xc4"  # In MessagePack, these surround such a part's tag.
Block = Annotated[int, Meta(ge=0, lt=1 << 11)]
Version = tuple[int, int]
"""An epoch and a mark."""


class Head(NamedTuple):
    serial: int
    caught_up: bool
    able: bool
    """To act as a keeper."""
    has_more: bool
    """It owes answers for which this frame had no room."""
    load: float
    """The share of the time for which its channel is in use."""
    beat_s: float
    on_air: float = 0.0
    """The share of the last minutes for which it has sent; `SPENT` if it has no duty to spare."""
    trusts: bool = False
    """Its radio with long `bursts`."""


class _Part(Struct, array_like=True, omit_defaults=True, gc=False):
    pass


class Hears(_Part, tag=0):
    crafts: bytes


class Hail(_Part, tag=1):
    """To `craft`: list your versions."""

    craft: CraftId
    listed: Annotated[bytes, Meta(max_length=256)]
    """A bit for each block of which the sender has a listing."""
    nonce: Serial | None = None
    """It has just booted, and takes only a listing that echoes this."""


class Brief(_Part, tag=2):
    """Records with short names."""

    data: bytes


class Named(_Part, tag=3):
    """Records with full names."""

    data: bytes


class Listing(_Part, tag=4):
    """The versions of all that the sender holds of one block of craft."""

    block: Block
    last: Block
    data: bytes
    echoes: list[Serial] = []


class Offer(_Part, tag=5):
    """Versions that the sender holds, and some neighbours may lack."""

    data: bytes


class Leapt(_Part, tag=24):
    """The craft on whose streams the sender has just leapt: see `passing`."""

    crafts: bytes
    tutor: CraftId | None = None
    needless: bytes = b""
    """Those of its tutor's that it does not need either."""


class Wants(_Part, tag=6):
    """To `craft`: send what follows these versions."""

    craft: CraftId
    data: bytes
    is_tutor: bool = False


class Leap(_Part, tag=7):
    """From the stream's landmark of that number, to a version `rise` marks later."""

    place: Key
    landmark: Count
    rise: Count
    data: bytes
    steps: bytes = b""
    """Run 0 is a trail. With run 1, `data` leads only to a later landmark, and that goes on."""
    beyond: Count = 0
    """A settled landmark lies so many batches after the one of that number."""


class Entire(_Part, tag=8):
    whole: Whole
    trail: bytes = b""
    """One run, of the last batches that led to it: see `trails`."""


class Wholes(_Part, tag=20):
    """Several short ones. After a power cut all cards are new, and they are much alike."""

    versions: bytes
    deflated: bytes


class Letter(_Part, tag=9):
    """A message of `wire`."""

    to: list[CraftId]
    """Empty if it goes in pieces, which name its readers. It is then one part for all of them."""
    message: Raw


class Save(_Part, tag=10):
    """One of the `usual_saves`."""

    data: bytes


class Acks(_Part, tag=11):
    """For each `Kept`, its mark: see `acks`."""

    marks: bytes


class NamedAck(_Part, tag=23):
    stream: Stream
    epoch: Epoch
    n: Count
    mark: bytes


class Piece(_Part, tag=12):
    """Of the part with the checksum `blob`: a letter `to` some, or what leads to a `version`."""

    blob: Serial
    size: Annotated[int, Meta(ge=1, le=MOST_PART_BYTES)]
    first: Count
    data: bytes
    to: list[CraftId]
    version: tuple[Key, Epoch, wire.Mark] | None = None


class Missing(_Part, tag=13):
    """To `craft`: a bit for each cell from `first` on that the sender lacks."""

    craft: CraftId
    blob: Serial
    first: Count
    cells: bytes


class Probe(_Part, tag=21):
    """To `craft`: echo this at once. The sender has lately proved that rate, or none."""

    craft: CraftId
    stamp: Serial
    kbit: Serial


class Echo(_Part, tag=22):
    stamp: Serial


Part = (
    Hears | Hail | Brief | Named | Listing | Offer | Wants | Leapt | Leap | Entire | Wholes
    | Letter | Save | Acks | NamedAck | Piece | Missing | Probe | Echo
)  # fmt: skip

encode_part = msgpack.Encoder().encode
decode_part = msgpack.Decoder(Part).decode
_decode_parts = msgpack.Decoder(list[Part]).decode


class Draft:
    """The parts of the next frame."""

    def __init__(self) -> None:
        self.parts: list[bytes] = []
        self.room = ROOM_BYTES

    def add(self, part: Part, leaving: int = 0) -> bool:
        """Whether it fitted."""
        data = encode_part(part)
        if fits := len(data) <= self.room - leaving:
            self.parts.append(data)
            self.room -= len(data)
        return fits


def size_in_frame(part: bytes) -> int:
    return len(part) - len(_ONLY_BYTES) * (part[0:3:2] == _ONLY_BYTES)


def encode(head: Head, parts: Iterable[bytes]) -> bytes:
    flags = head.caught_up << 7 | head.able << 6 | head.has_more << 5 | head.serial % SERIALS
    load, beat = min(round(head.load * _LEVELS), _LEVELS), bisect(_BEAT_ENDS_S, head.beat_s)
    levels = load << 12 | beat << 6 | head.trusts << 5 | round(_FINE_LEVELS * head.on_air / SPENT)
    frame, rest = bytes([flags]) + levels.to_bytes(2), []
    for part in parts:
        if part[0:3:2] == _ONLY_BYTES:
            frame += part[1:2] + part[3:]
        else:
            rest.append(Raw(part))
    return frame + encode_part(rest) if rest else frame


def decode(frame: bytes) -> tuple[Head, list[Part]]:
    (flags, high, low), rest, parts = frame[:3], frame[3:], []
    while len(rest) > 1 and rest[0] < _TAGS:
        end = 2 + rest[1]
        parts.append(decode_part(_ONLY_BYTES[:1] + rest[:1] + _ONLY_BYTES[1:] + rest[1:end]))
        rest = rest[end:]
    parts += _decode_parts(rest) if rest else []
    caught_up, able, has_more = (bool(flags >> bit & 1) for bit in (7, 6, 5))
    load, beat_s = (high >> 4) / _LEVELS, _BEATS_S[(high & _LEVELS) << 2 | low >> 6]
    on_air, trusts = (low & _FINE_LEVELS) / _FINE_LEVELS * SPENT, bool(low >> 5 & 1)
    return Head(flags % SERIALS, caught_up, able, has_more, load, beat_s, on_air, trusts), parts
