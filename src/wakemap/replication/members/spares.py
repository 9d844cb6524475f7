"""Spare fragments, each of which stands in for any one that is lost: a Cauchy code over GF(256).

    spare[s] = sum over i of fragment[i] / (s + i)

Indices of spares follow those of the fragments. Every square part of that matrix has an inverse, so
any n of them all give back the n fragments.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache, reduce
from itertools import accumulate
from operator import xor

INDICES = 256
_POWERS = [*accumulate(range(254), lambda x, _: x << 1 ^ 0x11D * (x >> 7), initial=1)]
_LOGS = {power: log for log, power in enumerate(_POWERS)}


@cache
def _division(divisor: int) -> bytes:
    return bytes(x and _POWERS[(_LOGS[x] - _LOGS[divisor]) % 255] for x in range(256))


def _over(row: bytes, divisor: int) -> bytes:
    return row.translate(_division(divisor))


def _inverse(x: int) -> int:
    return _division(x)[1]


def _sum(rows: Sequence[bytes]) -> bytes:
    return reduce(xor, map(int.from_bytes, rows)).to_bytes(len(rows[0]))


def _terms(fragments: Iterable[tuple[int, bytes]], spare: int) -> list[bytes]:
    return [_over(fragment, spare ^ index) for index, fragment in fragments]


def make(fragments: Sequence[bytes], index: int) -> bytes:
    """Of fragments that are all of one length."""
    return _sum(_terms(enumerate(fragments), index))


def restore(held: Mapping[int, bytes], count: int) -> list[bytes]:
    """The fragments, from as many of them and their spares. Gauss and Jordan's elimination."""
    found = {index: data for index, data in held.items() if index < count}
    lost = [index for index in range(count) if index not in found]
    rows = [
        bytes(_inverse(spare ^ index) for index in lost)
        + _sum([held[spare], *_terms(found.items(), spare)])
        for spare in [index for index in held if index >= count][: len(lost)]
    ]
    for place in range(len(lost)):
        pivot = rows[place] = _over(rows[place], rows[place][place])
        for other, row in enumerate(rows):
            if other != place and row[place]:
                rows[other] = _sum([row, _over(pivot, _inverse(row[place]))])
    found |= {index: row[len(lost) :] for index, row in zip(lost, rows, strict=True)}
    return [found[index] for index in range(count)]
