"""Steps of many registers in one byte string: an index of places and sizes, and then the parts.

A *run* is a register's rank in some list that both ends know, and consecutive steps of it. A part
is a step without its usual first byte; an odd size says that the part is the whole step.
"""

from collections.abc import Iterable

from wakemap.kernels import rice
from wakemap.replication.state.registers import USUAL_STEP

Run = tuple[int, list[bytes]]


def pack(runs: Iterable[Run]) -> bytes:
    """The ranks must rise."""
    gaps, sizes, parts, before = [], [], [], 0
    for rank, steps in runs:
        for step in steps:
            gaps.append(rank - before)
            before = rank
            parts.append(step if step[0] else step[1:])
            sizes.append(2 * len(step) + (1 if step[0] else -2))
    return rice.pack(gaps, sizes, tight=True) + b"".join(parts) if gaps else b""


def unpack(data: bytes, ranks: int) -> list[Run]:
    if not data:
        return []
    gaps, sizes, (end,) = rice.unpack(data, 2, tight=True, sized=True)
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
