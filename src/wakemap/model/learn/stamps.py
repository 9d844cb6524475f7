"""Stamps, which order pieces by age without a shared clock.

A piece gets one once it holds a few vessels: the fleet's time and its count of measurements, as its
craft knew them. A component's *tag* is its oldest stamp, and then those that it has inherited.
"""

import zlib
from collections.abc import Iterable

from wakemap.batch import Batch
from wakemap.model.publish import body as bodies

STAMP_BYTES = 10
_KEPT_STAMPS = bodies.MAX_TAG_BYTES // STAMP_BYTES
_HALF_BITS = 4 * STAMP_BYTES
_SALTS, _SPREAD_COUNTS = 1 << 12, 1 << 27


def at(t: float, measurements: int = 0) -> bytes:
    top = (1 << _HALF_BITS) - 2
    return (int(min(max(t, 0), top)) << _HALF_BITS | min(measurements, top)).to_bytes(STAMP_BYTES)


def time(stamp: bytes) -> int:
    return int.from_bytes(stamp) >> _HALF_BITS


def salted(stamp: bytes, batch: Batch) -> bytes:
    """After a restore, other rows may come at the same time and count, and must get other ids.
    Counts are spread to make room, as far as they fit, so that the order stays."""
    count = int.from_bytes(stamp[STAMP_BYTES // 2 :])
    salt = zlib.crc32(batch.x.tobytes() + batch.y.tobytes()) % _SALTS
    return at(time(stamp), count + min(count, _SPREAD_COUNTS) * (_SALTS - 1) + salt)


def after(*stamps: bytes) -> bytes:
    return (int.from_bytes(max(stamps)) + 1).to_bytes(STAMP_BYTES)


def fleet_stamp(replica: Iterable[bytes]) -> bytes:
    """A stamp that follows all those in the replica."""
    return at(*bodies.progress(replica))


def split(tag: bytes) -> list[bytes]:
    return [tag[start : start + STAMP_BYTES] for start in range(0, len(tag), STAMP_BYTES)]


def inherit(*tags: tuple[bytes, bool]) -> bytes:
    """One tag from several, each with whether its piece may have named a pattern. There is no room
    for all stamps, so after the oldest come those that are likeliest to have been listed."""
    ranks: dict[bytes, int] = {}
    for tag, named in tags:
        for rank, stamp in enumerate(split(tag)):
            ranks.setdefault(stamp, rank or _KEPT_STAMPS * (not named))
    oldest = min(ranks, default=b"")
    kept = sorted(ranks, key=lambda stamp: (stamp != oldest, ranks[stamp], stamp))
    return b"".join(kept[:_KEPT_STAMPS])
