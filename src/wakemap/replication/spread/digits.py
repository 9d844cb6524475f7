"""Many small numbers in one large one, each in as many bits as its likelihood is worth.

It is Duda's asymmetric numeral system, on an integer of any length. A frame has some sixty such
numbers, so a code with a header for each column, or with whole bits, wastes a fifth.
"""

from itertools import accumulate
from math import inf

_WIDEST = 64


class Odds:
    """Of the numbers from 0 on, as whole weights."""

    def __init__(self, *weights: int) -> None:
        self.total = sum(weights)
        self.spans = [*zip(accumulate(weights, initial=0), weights, strict=False)]
        self.slots = [
            (value, weight, within)
            for value, weight in enumerate(weights)
            for within in range(weight)
        ]


_HALVING = Odds(64, 32, 16, 8, 4, 2, 1, 1)
_LAST = len(_HALVING.spans) - 1


class Writer:
    def __init__(self) -> None:
        self._spans: list[tuple[int, int, int]] = []

    def below(self, bound: int, value: int) -> None:
        self._spans.append((value, 1, bound))

    def likely(self, odds: Odds, value: int) -> None:
        self._spans.append((*odds.spans[value], odds.total))

    def gap(self, width: int, value: int) -> None:
        """Rice's code, for values of about `width` bits. A far larger one costs little more."""
        self.likely(_HALVING, min(high := value >> width, _LAST))
        if high >= _LAST:
            self.number(high - _LAST)
        self.below(1 << width, value - (high << width))

    def number(self, value: int, width: int = 0) -> None:
        """Golomb's exponential code: a value costs about twice its bits beyond `width`."""
        value += 1 << width
        beyond = value.bit_length() - 1 - width
        for done in range(0, beyond + 1, _LAST):
            self.likely(_HALVING, min(beyond - done, _LAST))
        self.below(top := 1 << width + beyond, value - top)

    def before(self, rest: bytes) -> bytes:
        whole = int.from_bytes(rest)
        for start, weight, total in reversed(self._spans):
            whole, within = divmod(whole, weight)
            whole = whole * total + start + within
        return whole.to_bytes(-(-whole.bit_length() // 8))


class Reader:
    """Raises ValueError for what no `Writer` gives."""

    def __init__(self, data: bytes) -> None:
        self._whole = int.from_bytes(data)

    def below(self, bound: int) -> int:
        self._whole, value = divmod(self._whole, bound)
        return value

    def likely(self, odds: Odds) -> int:
        whole, slot = divmod(self._whole, odds.total)
        value, weight, within = odds.slots[slot]
        self._whole = whole * weight + within
        return value

    def gap(self, width: int) -> int:
        if (high := self.likely(_HALVING)) == _LAST:
            high += self.number()
        self._whole, low = divmod(self._whole, 1 << width)
        return high << width | low

    def number(self, width: int = 0, most: float = inf) -> int:
        beyond = last = self.likely(_HALVING)
        while last == _LAST and beyond <= _WIDEST:
            beyond += (last := self.likely(_HALVING))
        top = 1 << width + beyond
        if (value := top + self.below(top) - (1 << width)) > most or beyond > _WIDEST:
            raise ValueError("a number is out of range")
        return value

    def rest(self, size: int) -> bytes:
        if self._whole.bit_length() > 8 * size:
            raise ValueError("more bytes than its numbers account for")
        return self._whole.to_bytes(size)
