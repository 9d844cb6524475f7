"""A stand-in for the model: a body lists the calls that were folded into it.

In a coarse body, the calls since it was last settled are marked as rough. In both, those of
absorbed streams are marked too.
"""

from array import array
from collections.abc import Iterable
from dataclasses import replace

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import astuple

from wakemap.replication.effects import Folded
from wakemap.replication.state.registers import Codec
from wakemap.roster import Roster

_MAX_BODY_BYTES = 1 << 20
_ROUGH, _ABSORBED, _AMENDED = 1 << 31, 1 << 30, 1 << 29


class _Delta(Struct, array_like=True):
    dropped: int
    added: bytes


def fold(body: bytes, call: int) -> bytes:
    return body + array("I", [call]).tobytes()


def fold_both(body: bytes, fine: bytes, call: int, absorbed: Iterable[bytes] = ()) -> Folded:
    earlier = (np.frombuffer(b"".join(absorbed), np.uint32) | np.uint32(_ABSORBED)).tobytes()
    return Folded(fold(body + earlier, call | _ROUGH), fold(fine + earlier, call))


def amended(fine: bytes, serial: int) -> Folded:
    """Other bodies with the same calls."""
    return Folded(marked := fold(fine, serial | _AMENDED), marked)


def calls(body: bytes, absorbed: bool = False) -> list[int]:
    """Its stream's own, or else those of the streams that it has absorbed."""
    ids = np.frombuffer(smoothed(body), np.uint32)
    ids = ids[ids & _AMENDED == 0]
    found: list[int] = (ids[(ids >= _ABSORBED) == absorbed] % _ABSORBED).tolist()
    return found


def smoothed(body: bytes) -> bytes:
    """The fine body with the same calls."""
    return (np.frombuffer(body, np.uint32) & np.uint32(_ROUGH - 1)).tobytes()


def _diff(old: bytes, new: bytes, padding: int = 0) -> bytes:
    shared = len(old) if new.startswith(old) else 0
    delta = len(old) - shared, new[shared:]
    return msgpack.encode((*delta, bytes(padding)) if padding else delta)


def _patch(old: bytes, delta: bytes) -> bytes:
    dropped, added = astuple(msgpack.decode(delta, type=_Delta))
    size = len(old) - dropped + len(added)
    if not 0 <= dropped <= len(old) or size % 4 or size > _MAX_BODY_BYTES:
        raise ValueError("a malformed difference")
    return old[: len(old) - dropped] + added


sign_roster = msgpack.encode
CODEC = Codec(_diff, _patch, msgpack.Decoder(Roster).decode)


def bulky(most_bytes: int) -> Codec:
    """Its wholes grow by 200 bytes a batch, up to that size. `CODEC` reads them too."""

    def diff(old: bytes, new: bytes) -> bytes:
        return _diff(old, new, 0 if old else min(50 * len(new), most_bytes))

    return replace(CODEC, diff=diff)
