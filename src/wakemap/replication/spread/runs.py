"""Steps of many registers in two byte strings: an index of places and sizes, and the parts.

A *run* is a register's rank in some list that both ends know, and consecutive steps of it. A part
is a step without its usual first byte; an odd size says that the part is the whole step.
"""

from collections.abc import Iterable

from wakemap.kernels import rice
from wakemap.replication.state.registers import USUAL_STEP

Run = tuple[int, list[bytes]]
_USUAL = {0: 0, 2: 1}


def pack(runs: Iterable[Run], *more: list[int]) -> tuple[bytes, bytes]:
    """The ranks must rise."""
    gaps, sizes, parts, before = [], [], [], 0
    for rank, steps in runs:
        for step in steps:
            gaps.append(rank - before)
            before = rank
            parts.append(step if step[0] else step[1:])
            sizes.append(2 * len(step) + (1 if step[0] else -2))
    return rice.pack(gaps, sizes, *more) if gaps else b"", b"".join(parts)


def pack_from(runs: list[tuple[int, int, list[bytes]]]) -> tuple[bytes, bytes]:
    """Each run also says how far beyond its register's mark in the list it starts."""
    offsets = [_USUAL.get(offset, 2 * abs(offset) + (offset < 0)) for _, offset, _ in runs]
    return pack(((rank, steps) for rank, _, steps in runs), offsets)


def unpack_from(index: bytes, parts: bytes, ranks: int) -> Iterable[tuple[int, int, list[bytes]]]:
    gaps, sizes, offsets = rice.unpack(index, 3) if index else ([], [], [])
    if sum(gaps) >= ranks:
        raise ValueError("a step for no register")
    for (rank, steps), code in zip(_runs(gaps, sizes, parts), offsets, strict=True):
        yield rank, 2 * code if code < 2 else -(code >> 1) if code & 1 else code >> 1, steps


def unpack(index: bytes, parts: bytes) -> list[Run]:
    gaps, sizes = rice.unpack(index, 2) if index else ([], [])
    return _runs(gaps, sizes, parts)


def _runs(gaps: list[int], sizes: list[int], parts: bytes) -> list[Run]:
    runs: list[Run] = []
    rank = end = 0
    for gap, size in zip(gaps, sizes, strict=True):
        start, end = end, end + (size >> 1)
        step = parts[start:end] if size & 1 else USUAL_STEP + parts[start:end]
        if gap or not runs:
            rank += gap
            runs.append((rank, [step]))
        else:
            runs[-1][1].append(step)
    if end != len(parts) or 1 in sizes:
        raise ValueError("steps of the wrong length")
    return runs
