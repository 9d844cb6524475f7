"""Stable pattern ids.

A component gets a *stamp* once it holds a few vessels: the fleet's latest time and its count of
measurements, as its craft knew them. Both only grow, so stamps order components by age without a
shared clock. A component's tag is its stamps, oldest first: it inherits those that it absorbs.
A pattern is named after the oldest stamp in it, and every other stamp in it resolves to it.
"""

import base64
import hashlib
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies

STAMP_BYTES = 10
_HALF_BITS = 40
_FIRST_STAMP = np.dtype(
    [("high", ">u8"), ("low", ">u2"), ("rest", f"V{bodies.MAX_TAG_BYTES - STAMP_BYTES}")]
)


def fleet_stamp(replica: Iterable[bytes], t: float) -> int:
    """A stamp that follows all those in the replica."""
    latest, count = bodies.progress(replica)
    top = (1 << _HALF_BITS) - 2
    return int(min(max(t, latest), top)) << _HALF_BITS | min(count, top)


def stamps(tag: bytes) -> list[bytes]:
    return [tag[at : at + STAMP_BYTES] for at in range(0, len(tag), STAMP_BYTES)]


def order(records: NDArray[np.void], at: Ints) -> Ints:
    """Those of the components `at` that have a stamp, oldest first."""
    at = at[records["tag_bytes"][at] >= STAMP_BYTES]
    stamps = records["tag"].view(_FIRST_STAMP)
    return at[np.lexsort((stamps["low"][at], stamps["high"][at]))]


def inherit(*tags: bytes) -> bytes:
    """One tag with the oldest stamps of them all."""
    oldest = sorted({stamp for tag in tags for stamp in stamps(tag)})
    return b"".join(oldest[: bodies.MAX_TAG_BYTES // STAMP_BYTES])


def oldest(tags: Iterable[tuple[str, bytes, int]], limit: int) -> tuple[str, ...]:
    """The oldest ids in some components, each given as its stream, padded tag and tag's length."""
    dated = sorted((stamp, stream) for stream, tag, size in tags for stamp in stamps(tag[:size]))
    return tuple(name(stream, stamp) for stamp, stream in dated[:limit])


@lru_cache(maxsize=4096)
def name(stream: str, stamp: bytes) -> str:
    digest = hashlib.blake2s(stamp + stream.encode(), digest_size=5).digest()
    return base64.b32encode(digest).decode().lower()
