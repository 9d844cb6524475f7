"""Opens the bodies of every release.

One of format 3 to 5 stays as it is for as long as its stream does, so that stored differences apply
to it and replicas agree on its bytes. Whatever reads a shape takes it through `current`.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec
from wakemap.model.migrate import format1, format3, format4, format5
from wakemap.model.publish import body as bodies

_ANEW = b"\xff" * 4
"""Begins no difference. A whole body of another format follows."""
_UPGRADED = {format5.FORMAT: 2 * _ANEW, bodies.FORMAT: _ANEW + b"\xc0"}
"""No whole body goes on so. A difference follows from the old body, as one of that format."""
_OLDER = {each.FORMAT: each for each in (format3, format4, format5)}
_MARKED = bodies.FORMAT, format4.FORMAT, format5.FORMAT, format3.FORMAT
"""By the first two bits of a whole body."""


def current(body: bytes) -> bytes:
    if not body or body[0] not in _OLDER:
        return body
    return format3.upgraded(body) if body[0] == format3.FORMAT else _as(bodies.FORMAT, body)


def diff(old: bytes, new: bytes, batches: int = 1, tally: NDArray[np.int64] | None = None) -> bytes:
    """What `patch` needs to turn one body into another. A whole body is `diff(b"", body)`.

    It is shortest if they are so many `batches` apart. `patch` must be given the same number.
    """
    if old and new and old[0] != new[0]:
        if format4.FORMAT <= old[0] < new[0] <= bodies.FORMAT:
            return _UPGRADED[new[0]] + diff(_as(new[0], old), new, batches, tally)
        return _ANEW + diff(b"", new)
    return _codec((old or new or b"\0")[0]).diff(old, new, batches, tally)


def patch(old: bytes, delta: bytes | memoryview, batches: int = 1) -> bytes:
    """The body that a difference leads to. Raises ValueError if it is malformed."""
    if not old:
        return _codec(_MARKED[delta[0] >> 6 if delta else 0]).patch(old, delta, batches)
    if delta[:4] == _ANEW:
        for number, mark in _UPGRADED.items():
            if format4.FORMAT <= old[0] < number and delta[: len(mark)] == mark:
                return patch(_as(number, old), delta[len(mark) :], batches)
        return patch(b"", delta[4:])
    return _codec(old[0]).patch(old, delta, batches)


def totals(body: bytes) -> bodies.Totals:
    return bodies.totals(current(body))


def upgrade(whole: bytes) -> bytes:
    """The body of a whole summary of format 1. Raises ValueError if it is none."""
    return patch(b"", diff(b"", current(format1.read(whole))))


def _as(number: int, body: bytes) -> bytes:
    return bytes([number]) + body[1:]


def _codec(number: int) -> codec.Codec:
    return _OLDER[number].coder() if number in _OLDER else bodies.CODEC
