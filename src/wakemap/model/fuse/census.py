"""The components of all streams as flat arrays, decoding only the bodies whose cells changed."""

from collections.abc import Mapping, Sequence
from functools import reduce
from itertools import chain, pairwise
from operator import add
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.learn import moments
from wakemap.model.learn.moments import LOWER, SUMS, Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding
from wakemap.model.settings.publish import FIRST_LEVEL

_TOGETHER = 32
"""Bodies decoded at once: enough to spread numpy's overhead, with little scratch memory."""
_WIDTH = 2 * SUMS + 4


class Census(NamedTuple):
    """Streams are in the order of their names. The arrays have a row for each of c components."""

    keys: Sequence[str]
    starts: Ints  # (streams + 1,) each one's first component, and then c
    records: NDArray[np.void]  # (c,)
    stream: Ints  # (c,)
    sums: Floats  # (c, 15) of its cells, so weighted by seconds
    boxes: Floats  # (c, 4) around its traffic: west, south, east, north
    noise_m_s: Floats  # (c,) of its sensor's velocities
    shapes: Floats  # (c, 15) as `sums`, but each cell has one more pass of a vessel
    # A young cell's published weight may lag twentyfold, and would pull its piece out of shape.
    squares: Floats  # (4, m) a component, a square, and its seconds and metres of track there
    cells: Sequence[bytes] = ()  # (2 c,) for the posterior: each one's awake and its dormant cells


class _Decoded(NamedTuple):
    """Arrays are kept as bytes, which join fastest."""

    body: bytes = b""
    records: bytes = b""
    outline: bytes = b""
    """All that the next three depend on."""
    table: bytes = b""
    squares: bytes = b""
    cells: Sequence[bytes] = ()
    noise_m_s: float = 0.0


class Decoder:
    """`census` is a pure function of the bodies."""

    def __init__(self) -> None:
        self._streams: dict[str, _Decoded] = {}

    def census(self, replica: Mapping[str, bytes]) -> Census:
        streams = {key: self._streams.get(key, _Decoded()) for key in sorted(replica)}
        stale = []
        for key in [key for key, was in streams.items() if was.body is not replica[key]]:
            contents, was = bodies.read(replica[key]), streams[key]
            outline = contents.components["id"].tobytes() + contents.cell_bytes
            records, noise_m_s = contents.components.tobytes(), bodies.noise_m_s(replica[key])
            streams[key] = _Decoded(replica[key], records, outline, *was[3:6], noise_m_s)
            if outline != was.outline:
                stale.append((key, contents))
        for first in range(0, len(stale), _TOGETHER):
            keys, several = zip(*stale[first : first + _TOGETHER], strict=True)
            for key, table, squares, cells in zip(keys, *_decoded(several), strict=True):
                streams[key] = streams[key]._replace(
                    table=table.tobytes(), squares=squares.tobytes(), cells=cells
                )
        self._streams = streams

        decoded = _Decoded(), *streams.values()
        _, all_records, _, tables, sailed, every, noise = zip(*decoded, strict=True)
        starts = np.cumsum([len(each) for each in all_records]) // bodies.COMPONENT.itemsize
        table = np.frombuffer(b"".join(tables)).reshape(-1, _WIDTH)
        squares = np.frombuffer(b"".join(sailed)).reshape(-1, 4).T.copy()
        squares[0] += starts[:-1].repeat([len(each) // 32 for each in sailed[1:]])
        return Census(
            list(streams),
            starts,
            np.frombuffer(b"".join(all_records), bodies.COMPONENT),
            np.arange(len(streams)).repeat(np.diff(starts)),
            table[:, :SUMS],
            table[:, -4:],
            np.repeat(noise[1:], np.diff(starts)),
            table[:, SUMS:-4],
            squares,
            list(chain.from_iterable(every)),
        )


def _decoded(
    several: Sequence[bodies.Contents],
) -> tuple[list[Floats], list[Floats], list[list[bytes]]]:
    """For each body, its components' sums, shapes and boxes, their squares and their cells. None
    depends on the other bodies."""
    starts = np.cumsum([0, *(len(contents.components) for contents in several)])
    cells = bodies.Cells.of(np.concatenate([contents.rows for contents in several]))
    owners = np.concatenate(
        [
            start + contents.components["id"].searchsorted(contents.rows[:, rounding.COMPONENT])
            for start, contents in zip(starts, several, strict=False)
        ]
    )
    # By columns, and with no matrix product, whose rounding depends on the processor.
    mean, root = np.ascontiguousarray(cells.mean.T), np.ascontiguousarray(cells.root.T)
    lower = np.transpose(LOWER).tolist()
    cov = [reduce(add, root[: j + 1, i] * root[: j + 1, j]) for i, j in lower]
    second = [c + mean[i] * mean[j] for c, (i, j) in zip(cov, lower, strict=True)]
    padded_s = cells.seconds + cells.size_m / np.sqrt(mean[2] ** 2 + mean[3] ** 2 + 1)
    table = np.full((_WIDTH, starts[-1]), np.inf)
    for row, column in enumerate((np.ones(len(cells)), *mean, *second)):
        table[row] = np.bincount(owners, cells.seconds * column, starts[-1])
        table[SUMS + row] = np.bincount(owners, padded_s * column, starts[-1])
    half = np.sqrt(3 * np.array([cov[0], cov[2]]))
    for least, column in zip(table[-4:], (*(mean[:2] - half), *(-mean[:2] - half)), strict=True):
        np.minimum.at(least, owners, column)
    table[-2:] *= -1

    column, row = moments.leaf_index(mean[:2]) >> FIRST_LEVEL
    weights = np.column_stack([cells.seconds, cells.seconds * np.sqrt(mean[2] ** 2 + mean[3] ** 2)])
    codes, weights = moments.sum_by(owners << 32 | column << 16 | row, weights)
    body = starts.searchsorted(codes >> 32, "right") - 1
    squares = np.column_stack([(codes >> 32) - starts[body], codes & 0xFFFF_FFFF, weights])
    sailed = np.split(squares, body.searchsorted(np.arange(1, len(several))))

    keys = 2 * owners + cells.dormant
    data = stored.records(cells).take(keys.argsort(kind="stable")).tobytes()
    ends = np.bincount(keys, minlength=2 * starts[-1]).cumsum() * stored.STORED.itemsize
    each = [data[start:stop] for start, stop in pairwise([0, *ends.tolist()])]
    return np.split(table.T, starts[1:-1]), sailed, [each[a:b] for a, b in pairwise(2 * starts)]
