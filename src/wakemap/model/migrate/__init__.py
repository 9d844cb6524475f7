"""Opens the bodies of every release.

One of format 3 or 4 stays as it is for as long as its stream does, so that stored differences apply
to it and replicas agree on its bytes. Whatever reads a shape takes it through `current`.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec
from wakemap.model.migrate import format1, format3, format4
from wakemap.model.publish import body as bodies

_ANEW = b"\xff" * 4
"""Begins no difference. A whole body of another format follows."""
_UPGRADED = 2 * _ANEW
"""A difference follows from the old body, of format 4, as one of format 5."""
_OLDER = {format3.FORMAT: format3, format4.FORMAT: format4}
_MARKED = bodies.FORMAT, format4.FORMAT, bodies.FORMAT, format3.FORMAT
"""By the first two bits of a whole body."""


def current(body: bytes) -> bytes:
    return _OLDER[body[0]].upgraded(body) if body and body[0] in _OLDER else body


def diff(old: bytes, new: bytes, batches: int = 1, tally: NDArray[np.int64] | None = None) -> bytes:
    """What `patch` needs to turn one body into another. A whole body is `diff(b"", body)`.

    It is shortest if they are so many `batches` apart. `patch` must be given the same number.
    """
    if old and new and old[0] != new[0]:
        if (old[0], new[0]) == (format4.FORMAT, bodies.FORMAT):
            return _UPGRADED + diff(format4.upgraded(old), new, batches, tally)
        return _ANEW + diff(b"", new)
    return _codec((old or new or b"\0")[0]).diff(old, new, batches, tally)


def patch(old: bytes, delta: bytes | memoryview, batches: int = 1) -> bytes:
    """The body that a difference leads to. Raises ValueError if it is malformed."""
    if not old:
        return _codec(_MARKED[delta[0] >> 6 if delta else 0]).patch(old, delta, batches)
    if delta[:8] == _UPGRADED and old[0] == format4.FORMAT:
        return patch(format4.upgraded(old), delta[8:], batches)
    if delta[:4] == _ANEW:
        return patch(b"", delta[4:])
    return _codec(old[0]).patch(old, delta, batches)


def totals(body: bytes) -> bodies.Totals:
    return bodies.totals(current(body))


def upgrade(whole: bytes) -> bytes:
    """The body of a whole summary of format 1. Raises ValueError if it is none."""
    return patch(b"", diff(b"", current(format1.read(whole))))


def _codec(number: int) -> codec.Codec:
    return _OLDER[number].coder() if number in _OLDER else bodies.CODEC
