"""A *record* names a version of a register, and has the sender's steps from there on, if any.

A full name takes about ten bytes, and a step one or two. So most records go *brief*: with only six
bits of their version. The reader takes the nearest version that it knows of with those bits. A
group of them ends with a checksum of their full names, and counts only if that fits. So no step is
ever applied to a version that was guessed.
"""

from collections.abc import Callable, Iterable, Sequence
from hashlib import blake2b
from itertools import accumulate, islice, pairwise
from statistics import mode
from typing import NamedTuple

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.replication.spread.frames import Brief, Named, Version
from wakemap.replication.state.registers import USUAL_STEP
from wakemap.replication.state.streams import COUNTS, FIRST_STREAM_KEY, LAST_KEY

CHECK_BYTES = 6
_MOST_BRIEF_STEPS = 20
_LOWS = 64  # Sixteen batches either way.


class Record(NamedTuple):
    key: int
    epoch: int
    mark: int
    steps: Sequence[bytes] = ()

    @property
    def may_be_brief(self) -> bool:
        """A second head's key is long, and its readers may have dropped that head."""
        return self.key >> 16 <= FIRST_STREAM_KEY >> 16 and len(self.steps) <= _MOST_BRIEF_STEPS

    @property
    def end(self) -> Version:
        """The sender has at least this."""
        are_batches = self.steps and not any(step[0] for step in self.steps)
        return self.epoch, (self.mark & ~1) + 2 * len(self.steps) if are_batches else self.mark


def check(names: object) -> bytes:
    return blake2b(msgpack.encode(names), digest_size=CHECK_BYTES).digest()


def place(key: int) -> int:
    """Heads come first, so that theirs are small. It is its own inverse."""
    return key ^ FIRST_STREAM_KEY


def pack_rows(rows: Iterable[Sequence[int]], *more: list[int]) -> bytes:
    """Their first numbers must rise."""
    firsts, *columns = zip(*rows, strict=True)
    return rice.pack([b - a - 1 for a, b in pairwise((-1, *firsts))], *columns, *more, tight=True)


def unpack_rows(data: bytes, width: int) -> list[tuple[int, ...]]:
    return _rows(*rice.unpack(data, width, tight=True))


def _rows(gaps: list[int], *columns: list[int]) -> list[tuple[int, ...]]:
    if sum(gaps) + len(gaps) > LAST_KEY:
        raise ValueError("a record of no register")
    return [*zip(accumulate(gaps, lambda last, gap: last + gap + 1), *columns, strict=True)]


def pack_crafts(crafts: Iterable[int]) -> bytes:
    return pack_rows((craft,) for craft in sorted({*crafts}))


def unpack_crafts(data: bytes) -> frozenset[int]:
    return frozenset(craft for (craft,) in unpack_rows(data, 1))


def _pack(records: list[Record], name: Callable[[Record], tuple[int, ...]]) -> bytes:
    """An index, in which the commonest count and size take a bit, and then the steps. The usual
    ones go without their first byte."""
    steps = [step for record in records for step in record.steps]
    parts = [step.removeprefix(USUAL_STEP) for step in steps]
    count, size = mode(len(record.steps) for record in records), mode(map(len, parts or [b""]))
    rows = ((place(record.key), len(record.steps) ^ count, *name(record)) for record in records)
    sizes = [len(part) ^ size for part in parts]
    unusual = [index for index, step in enumerate(steps) if step[0]]
    return pack_rows(rows, sizes, [count, size, *unusual]) + b"".join(parts)


def unpack(data: bytes, width: int) -> list[tuple[int, list[int], list[bytes]]]:
    """Each record's key, the numbers of its name, and its steps."""
    *columns, sizes, (count, size, *unusual), (at,) = rice.unpack(data, width + 4, True, True)
    columns[1], sizes = [its ^ count for its in columns[1]], [its ^ size for its in sizes]
    if at + sum(sizes) != len(data) or sum(columns[1]) != len(sizes):
        raise ValueError("steps of the wrong length")
    whole, spans = {*unusual}, enumerate(pairwise(accumulate(sizes, initial=at)))
    steps = [data[a:b] if index in whole else USUAL_STEP + data[a:b] for index, (a, b) in spans]
    if not all(steps):
        raise ValueError("an empty step")
    left = iter(steps)
    return [(place(its), name, [*islice(left, count)]) for its, count, *name in _rows(*columns)]


def _sorted(records: Iterable[Record]) -> list[Record]:
    return sorted(records, key=lambda record: place(record.key))


def named(records: Iterable[Record]) -> Named:
    return Named(_pack(_sorted(records), lambda r: (*divmod(r.epoch, 1 << 32), r.mark)))


def read_named(part: Named) -> list[Record]:
    found = unpack(part.data, 3)
    records = [Record(key, a << 32 | b, mark, steps) for key, (a, b, mark), steps in found]
    if any(record.epoch > LAST_KEY or record.mark >= 2 * COUNTS for record in records):
        raise ValueError("a record of no version")
    return records


def brief(records: Iterable[Record]) -> Brief:
    records = _sorted(records)
    data = _pack(records, lambda record: ((record.epoch + record.mark) % _LOWS,))
    return Brief(data + check([record[:3] for record in records]))


def read_brief(part: Brief, known: Callable[[int], Version]) -> tuple[list[Record], bool]:
    """The records as they seem from the versions that are `known`, and whether they are so."""
    records = []
    for key, (low,), steps in unpack(part.data[:-CHECK_BYTES], 1):
        epoch, mark = known(key)
        least = mark - len(steps) - _LOWS // 2
        records.append(Record(key, epoch, least + (low - epoch - least) % _LOWS, steps))
    return records, check([record[:3] for record in records]) == part.data[-CHECK_BYTES:]
