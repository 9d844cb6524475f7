"""Stamps, which order pieces by age without a shared clock.

A piece gets one once it holds a few vessels: the fleet's time and its count of measurements, as its
craft knew them. A component's *tag* is its stamps, oldest first: it inherits those that it absorbs.
"""

from collections.abc import Iterable

from wakemap.model.publish import body as bodies

STAMP_BYTES = 10
_KEPT_STAMPS = bodies.MAX_TAG_BYTES // STAMP_BYTES
_HALF_BITS = 4 * STAMP_BYTES


def at(t: float, measurements: int = 0) -> bytes:
    top = (1 << _HALF_BITS) - 2
    return (int(min(max(t, 0), top)) << _HALF_BITS | min(measurements, top)).to_bytes(STAMP_BYTES)


def time(stamp: bytes) -> int:
    return int.from_bytes(stamp) >> _HALF_BITS


def after(*stamps: bytes) -> bytes:
    return (int.from_bytes(max(stamps)) + 1).to_bytes(STAMP_BYTES)


def fleet_stamp(replica: Iterable[bytes]) -> bytes:
    """A stamp that follows all those in the replica."""
    return at(*bodies.progress(replica))


def split(tag: bytes) -> list[bytes]:
    return [tag[start : start + STAMP_BYTES] for start in range(0, len(tag), STAMP_BYTES)]


def inherit(*tags: bytes) -> bytes:
    """One tag with the oldest stamps of them all."""
    return b"".join(sorted({stamp for tag in tags for stamp in split(tag)})[:_KEPT_STAMPS])
