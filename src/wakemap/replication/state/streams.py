"""A stream's key and name. A *stream* is the batches that one boot folds.

    key    (round * 2^24 + serial + _FIRST_ROUND) << 16 | craft. The serial is random
    name   CRAFT-SERIAL.ROUND

A new stream is of a round after all that its writer knows. The oldest stored streams have 40 random
bits and no round, which is round 0.
"""

from random import Random
from typing import Annotated

from msgspec import Meta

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


def home(craft: int) -> int:
    """The key under which gossip carries the craft's greatest head."""
    return FIRST_STREAM_KEY | craft


def new_stream(craft: int, above: int, random: Random) -> int:
    """Of the round after that one. Four million fit."""
    return joined(craft, min(above + 1, round_of(LAST_KEY)), random.getrandbits(_SERIAL_BITS))


def epoch_of(stream: int) -> int:
    """As gossip orders its heads."""
    round_, serial = split(stream)
    return round_ << 32 | serial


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
