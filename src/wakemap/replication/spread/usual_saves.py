"""The usual save on a radio: an `Append` of its sender's published stream, in few bytes.

It names its version by the low bits of the count, and a checksum.
"""

from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple

from wakemap.replication import wire
from wakemap.replication.spread.digits import Odds, Reader, Writer
from wakemap.replication.spread.records import CHECK_BYTES

LOWS = 128
_RARELY = Odds(7, 1)
_UNCHANGED, _FINE, _CHANGED = range(_KINDS := 3)
"""What a save has of its piece."""
_CRAFT_BITS, _SHORT_BITS, _LONG_BITS = 6, 3, 6
_WITH_DRAFTS = 0
"""It comes before the number of readers, which is never 0. Format 8 does not have it."""


class UsualSave(NamedTuple):
    to: list[int]
    """In order."""
    low: int
    check: bytes
    advances: list[wire.Advance]
    is_hurried: bool = False
    """Its sensor was waiting for the last save, which needed no repeat."""


def fit(advances: list[wire.Advance]) -> bool:
    return bool(advances) and not any(its.afresh or its.follows for its in advances)


def pack(save: UsualSave) -> bytes:
    """Its advances must `fit`."""
    numbers, rest = Writer(), [save.check]

    def add(data: bytes, width: int) -> None:
        numbers.number(len(data), width)
        rest.append(data)

    if has_drafts := any(advance.draft for advance in save.advances):
        numbers.number(_WITH_DRAFTS, 2)
    numbers.number(len(save.to) - has_drafts, 2)
    for last, craft in pairwise((-1, *save.to)):
        numbers.number(craft - last - 1, _CRAFT_BITS)
    numbers.below(LOWS, save.low)
    numbers.likely(_RARELY, save.is_hurried)
    numbers.number(len(save.advances) - 1)
    for advance in save.advances:
        numbers.likely(_RARELY, advance.settled)
        numbers.number(len(advance.steps) - 1)
        for step in advance.steps:
            add(step, _SHORT_BITS)
        add(advance.fine, _LONG_BITS)
        if has_drafts:
            add(advance.draft, _SHORT_BITS)
        if isinstance(advance.piece, bytes):
            numbers.below(_KINDS, _CHANGED)
            add(advance.piece, _LONG_BITS)
        else:
            numbers.below(_KINDS, _FINE if advance.piece else _UNCHANGED)
    return numbers.before(b"".join(rest))


def readers(data: bytes) -> list[int]:
    return _crafts(Reader(data))[0]


def _crafts(numbers: Reader) -> tuple[list[int], bool]:
    """And whether it has drafts."""
    if has_drafts := (count := numbers.number(2, wire.LONG_BYTES)) == _WITH_DRAFTS:
        count = 1 + numbers.number(2, wire.LONG_BYTES)
    gaps = [numbers.number(_CRAFT_BITS) + 1 for _ in range(count)]
    return [end - 1 for end in accumulate(gaps)], has_drafts


def unpack(data: bytes) -> UsualSave:
    """Raises ValueError if it is malformed."""
    numbers, most = Reader(data), wire.LONG_BYTES
    to, has_drafts = _crafts(numbers)
    low, is_hurried = numbers.below(LOWS), bool(numbers.likely(_RARELY))
    shapes, sizes = [], [CHECK_BYTES]
    for _ in range(numbers.number(0, wire.MAX_ADVANCES - 1) + 1):
        settled, steps = bool(numbers.likely(_RARELY)), numbers.number(0, most) + 1
        sizes += [numbers.number(width, most) for width in (*[_SHORT_BITS] * steps, _LONG_BITS)]
        sizes.append(numbers.number(_SHORT_BITS, most) if has_drafts else 0)
        if (kind := numbers.below(_KINDS)) == _CHANGED:
            sizes.append(numbers.number(_LONG_BITS, most))
        shapes.append((settled, steps, kind))
    rest = numbers.rest(sum(sizes))
    fields = (rest[start:end] for start, end in pairwise(accumulate(sizes, initial=0)))
    return UsualSave(to, low, next(fields), [*_advances(shapes, fields)], is_hurried)


def _advances(
    shapes: Iterable[tuple[bool, int, int]], fields: Iterator[bytes]
) -> Iterator[wire.Advance]:
    for settled, count, kind in shapes:
        steps, fine, draft = tuple(next(fields) for _ in range(count)), next(fields), next(fields)
        if not all(steps):
            raise ValueError("an empty step")
        piece = next(fields) if kind == _CHANGED else kind == _FINE or None
        yield wire.Advance(steps, fine, piece, settled, draft=draft)
