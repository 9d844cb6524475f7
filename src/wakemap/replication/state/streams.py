"""A stream's key and name, and which streams have been absorbed by later ones.

    key    (round * 2^24 + serial + _FIRST_ROUND) << 16 | craft. The serial is random
    name   CRAFT-SERIAL.ROUND

A craft's new stream is of the round after all that it knows. Up to release 0.3.0 a stream had 40
random bits and no round, which is round 0. Keys order a craft's streams, and only a greater one
absorbs a lesser.
"""

from random import Random
from typing import Annotated

from msgspec import Meta, Struct

COUNTS = 1 << 48
Count = Annotated[int, Meta(ge=0, lt=COUNTS)]
FIRST_STREAM_KEY = 2 << 16
LAST_KEY = (1 << 62) - 1
Stream = Annotated[int, Meta(ge=FIRST_STREAM_KEY, le=LAST_KEY)]
_SERIAL_BITS = 24
"""They tell apart two streams of one round, which only a lost disk or a second copy makes."""
_FIRST_ROUND = (1 << 40) - (1 << _SERIAL_BITS)


def owner(key: int) -> int:
    return key & 0xFFFF


def split(stream: int) -> tuple[int, int]:
    """Its round and serial."""
    round_, serial = divmod((stream >> 16) - _FIRST_ROUND, 1 << _SERIAL_BITS)
    return (round_, serial) if round_ > 0 else (0, stream >> 16)


def joined(craft: int, round_: int, serial: int) -> int:
    return (serial + (round_ and _FIRST_ROUND + (round_ << _SERIAL_BITS))) << 16 | craft


def round_of(stream: int) -> int:
    return split(stream)[0]


def new_stream(craft: int, after: int, random: Random, above: int = 0) -> int:
    """`after` is the craft's greatest so far, or 0, and `above` a round. Four million fit."""
    round_ = min(max(round_of(after), above) + 1, round_of(LAST_KEY))
    return joined(craft, round_, random.getrandbits(_SERIAL_BITS))


def craft_name(craft: int) -> str:
    """As the names of its streams begin."""
    return f"{craft:03d}"


def stream_name(stream: int) -> str:
    round_, serial = split(stream)
    return craft_name(owner(stream)) + (f"-{serial:06x}.{round_}" if round_ else f"-{serial:010x}")


def stream_named(name: str) -> int | None:
    """The inverse of `stream_name`, or None for a name that no stream can have."""
    craft, _, rest = name.partition("-")
    serial, _, round_ = rest.partition(".")
    try:
        stream = joined(int(craft), int(round_ or 0), int(serial, 16))
    except ValueError:
        return None
    return stream if stream_name(stream) == name else None


class Absorbed(Struct, frozen=True, array_like=True, gc=False):
    """Streams of one craft whose batches a later stream holds. It only ever grows."""

    before: Count = 0
    """All of earlier rounds are *finished*: they are absorbed, and no other can appear."""
    batches: Count = 0
    """Of those."""
    listed: tuple[tuple[Stream, Count], ...] = ()
    """The rest, each with its batches."""

    def __contains__(self, stream: int) -> bool:
        return round_of(stream) < self.before or stream in dict(self.listed)

    def __or__(self, other: "Absorbed") -> "Absorbed":
        before, batches = max((self.before, self.batches), (other.before, other.batches))
        listed = sorted(dict(self.listed + other.listed).items())
        return Absorbed(before, batches, tuple(i for i in listed if round_of(i[0]) >= before))

    def finished(self, before: int) -> "Absorbed":
        batches = self.batches + sum(n for stream, n in self.listed if round_of(stream) < before)
        return self | Absorbed(before, batches)


NONE_ABSORBED = Absorbed()


class Tombstones(dict[int, Absorbed]):
    """By craft."""

    def __missing__(self, craft: int) -> Absorbed:
        return NONE_ABSORBED

    def cover(self, key: int) -> bool:
        return key >= FIRST_STREAM_KEY and owner(key) in self and key in self[owner(key)]

    def lack(self, craft: int, absorbed: Absorbed) -> bool:
        return self[craft] | absorbed != self[craft]
