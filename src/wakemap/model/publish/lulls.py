"""A *lull* is a long gap that a stream watched through, since it had few vessels in sight.

Alone it cannot tell that from an outage. So a body lists its longest, for the reader to judge.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import MAX_TAG_BYTES, STRAY
from wakemap.model.settings.present import GAP_S

STATED = np.dtype([("start_t", ">u4"), ("length_s", ">u2"), ("eighths", "u1")])
MOST = (MAX_TAG_BYTES - 1) // STATED.itemsize


class Lull(NamedTuple):
    start_t: int
    length_s: int
    eighths: int
    """Of the vessels in sight as it began."""

    def holds(self, t: Floats) -> bool:
        """Whether rows of these times have filled any of it but its edges."""
        return bool(((t > self.start_t + GAP_S) & (t < self.start_t + self.length_s - GAP_S)).any())


def longest(lulls: list[Lull]) -> list[Lull]:
    possible = {lull for lull in lulls if 0 <= lull.start_t < 1 << 32 and lull.length_s < 1 << 16}
    return sorted(possible, key=lambda lull: (lull.length_s, lull))[: -MOST - 1 : -1]


def tagged(lulls: list[Lull], marks: bytes) -> bytes:
    """For STRAY, which names no pattern: a count, the lulls that fit, and then the `marks`."""
    stated = np.array(lulls[: (MAX_TAG_BYTES - 1 - len(marks)) // STATED.itemsize], STATED)
    return bytes([len(stated)]) + stated.tobytes() + marks if len(stated) or marks else b""


def of(records: NDArray[np.void]) -> tuple[Ints, NDArray[np.void]]:
    """The record of each lull that some bodies state, and the lulls."""
    at = np.flatnonzero((records["id"] == STRAY) & (records["tag_bytes"] > 0))
    tags = np.frombuffer(records["tag"][at].tobytes(), np.uint8).reshape(-1, MAX_TAG_BYTES)
    record, place = (np.arange(MOST) < tags[:, :1]).nonzero()
    return at[record], tags[:, 1 : 1 + MOST * STATED.itemsize].copy().view(STATED)[record, place]
