"""A stand-in for the model: a body lists the batches that it sums, eight bytes each.

So any sum shows a batch that it holds twice, and any bytes on a disk show which batches they hold,
whatever their format. In a coarse body, the batches since it was last settled are marked as rough.
A set of batches is an integer, with one bit for each.
"""

import re
from collections.abc import Iterable
from dataclasses import replace
from functools import lru_cache

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import astuple

from wakemap.replication import Codec, Folded
from wakemap.roster import Roster

_WORD = 8
_FINE, _ROUGH = b"\xf7\xc1\x9dF", b"\xf7\xc1\x9dR"
_RUNS = re.compile(b"(?:\xf7\xc1\x9d[FR]\0...)+", re.DOTALL)
_MAX_BODY_BYTES = 1 << 21


class _Delta(Struct, array_like=True):
    dropped: int
    added: bytes
    apart: int | bytes = 1
    """The batches that it was made for. Padding stands for one."""


def word(batch: int) -> bytes:
    """The fine body of one batch."""
    return _FINE + batch.to_bytes(4)


def fold(body: bytes, fine: bytes, piece: bytes | None, batch: int) -> Folded:
    one = word(batch)
    rough = (fine[len(body) :] + one).replace(_FINE, _ROUGH)
    return Folded(body + rough, fine + one, (piece or b"") + one)


def size(body: bytes) -> int:
    """Its batches, with any repeats."""
    return len(body) // _WORD


def is_rough(body: bytes) -> bool:
    return _ROUGH in body


@lru_cache(4096)
def batches(body: bytes) -> int:
    numbers = np.frombuffer(body, ">u4")[1::2]
    bits = np.zeros(int(numbers.max(initial=0)) + 1, bool)
    bits[numbers] = True
    return int.from_bytes(np.packbits(bits, bitorder="little").tobytes(), "little")


def rows_in(some: int) -> int:
    """Of a set of batches. They are uneven, so that rows cannot be told from batches."""
    odd = int.from_bytes(b"\xaa" * (some.bit_length() // 8 + 1))
    return 3 * some.bit_count() + 4 * (some & odd).bit_count()


def found_in(stored: Iterable[bytes]) -> int:
    """The batches of any bodies, or parts of bodies, among these bytes."""
    found = 0
    for data in stored:
        for run in _RUNS.findall(data):
            found |= batches(run)
    return found


def listed(some: int) -> list[int]:
    """The first few of a set, for a message."""
    return [batch for batch in range(some.bit_length()) if some >> batch & 1][:8]


def _diff(old: bytes, new: bytes, apart: int = 1, *, padding: int = 0) -> bytes:
    if apart not in (1, size(new) - size(old)):
        raise AssertionError(f"a step of {apart} batches, from {size(old)} to {size(new)}")
    shared = len(old) if new.startswith(old) else 0
    rest = filter(None, (apart > 1 and apart, bytes(padding)))
    return msgpack.encode((len(old) - shared, new[shared:], *rest))


def _patch(old: bytes, delta: bytes, apart: int = 1) -> bytes:
    """As with the model's bodies, another number than `_diff` had gives wrong counts."""
    dropped, added, made_for = astuple(msgpack.decode(delta, type=_Delta))
    if apart != (made_for if isinstance(made_for, int) else 1):
        added += added[-_WORD:]
    length = len(old) - dropped + len(added)
    if not 0 <= dropped <= len(old) or length % _WORD or length > _MAX_BODY_BYTES:
        raise ValueError("a malformed difference")
    return old[: len(old) - dropped] + added


sign_roster = msgpack.encode
CODEC = Codec(
    _diff,
    _patch,
    msgpack.Decoder(Roster).decode,
    lambda body: rows_in(batches(body)),
    b"".join,
)


def bulky(most_bytes: int, each_bytes: int = 200) -> Codec:
    """Its wholes grow by `each_bytes` a batch, up to that size. `CODEC` reads them too."""

    def diff(old: bytes, new: bytes, apart: int = 1) -> bytes:
        return _diff(old, new, apart, padding=0 if old else min(each_bytes * size(new), most_bytes))

    return replace(CODEC, diff=diff)
