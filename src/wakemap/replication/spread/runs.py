"""Steps of many registers in one byte string: an index of places and sizes, and then the parts.

A *run* is a register's rank in some list that both ends know, and consecutive steps of it. A part
is a step without its usual first byte; an odd size says that the part is the whole step.
"""

from collections.abc import Iterable, Iterator

from wakemap.kernels import rice
from wakemap.replication.state.registers import USUAL_STEP

Run = tuple[int, list[bytes]]
_USUAL_OFFSETS = {0: 0, 2: 1}  # The next batch, or the one after it, in the fewest bits.


def pack(runs: Iterable[Run], *more: list[int]) -> bytes:
    """The ranks must rise."""
    gaps, sizes, parts, before = [], [], [], 0
    for rank, steps in runs:
        for step in steps:
            gaps.append(rank - before)
            before = rank
            parts.append(step if step[0] else step[1:])
            sizes.append(2 * len(step) + (1 if step[0] else -2))
    return rice.pack(gaps, sizes, *more, tight=True) + b"".join(parts) if gaps else b""


def unpack(data: bytes, ranks: int) -> list[Run]:
    return _runs(data, ranks, *rice.unpack(data, 2, tight=True, sized=True)) if data else []


def pack_from(runs: list[tuple[int, int, list[bytes]]]) -> bytes:
    """Each run also says how far beyond its register's mark in the list it starts."""
    codes = [_USUAL_OFFSETS.get(offset, 2 * abs(offset) + (offset < 0)) for _, offset, _ in runs]
    return pack(((rank, steps) for rank, _, steps in runs), codes)


def unpack_from(data: bytes, ranks: int) -> Iterator[tuple[int, int, list[bytes]]]:
    gaps, sizes, codes, index_bytes = rice.unpack(data, 3, tight=True, sized=True)
    for (rank, steps), code in zip(
        _runs(data, ranks, gaps, sizes, index_bytes), codes, strict=True
    ):
        yield rank, 2 * code if code < 2 else -(code >> 1) if code & 1 else code >> 1, steps


def _runs(data: bytes, ranks: int, *columns: list[int]) -> list[Run]:
    gaps, sizes, (end,) = columns
    if sum(gaps) >= ranks:
        raise ValueError("a step for no register")
    if end + sum([size >> 1 for size in sizes]) != len(data) or 1 in sizes:
        raise ValueError("steps of the wrong length")
    runs: list[Run] = []
    rank = 0
    for gap, size in zip(gaps, sizes, strict=True):
        step = USUAL_STEP
        if size:
            start, end = end, end + (size >> 1)
            step = data[start:end] if size & 1 else USUAL_STEP + data[start:end]
        if gap or not runs:
            rank += gap
            runs.append((rank, [step]))
        else:
            runs[-1][1].append(step)
    return runs
