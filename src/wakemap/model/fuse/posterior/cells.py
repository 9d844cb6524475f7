"""Published cells as the posterior keeps them: fixed-size records, in one `bytes` for each piece.

Equal pieces are equal bytes, so a set difference finds the cells that have changed.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.posterior import splines
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.settings import posterior as settings

_FIELDS = {
    "mean": (4,),  # of x, y, vx, vy
    "root": (4, 4),  # the lower Cholesky factor of their covariance
    "runs": (2,),  # the information on speed's slope within tracks, and that times the slope
    "size_m": (),
    "seconds": (),
    "passes": (),
    "reach_m": (),  # of its footprint
}
STORED = np.dtype([(name, "f4", shape) for name, shape in _FIELDS.items()])
_WIDE = np.dtype([(name, "f8", shape) for name, shape in _FIELDS.items()])
_BYTES_AT_ONCE = 100_000
_SHARED_M = 1024.0
"""The squares of this side are those of the cells' quadtree."""
SLOWEST_M_S = 0.1

Cells = NDArray[np.void]


class Own(NamedTuple):
    """A stream's pieces."""

    keys: Ints
    """Twice each one's place among the body's components, plus one if its cells are dormant."""
    records: list[bytes]


def joined(pieces: Iterable[bytes]) -> Cells:
    return np.frombuffer(b"".join(pieces), STORED)


def widened(cells: Cells) -> Cells:
    """In double precision, to compute with."""
    return cells.view("f4").astype(float).view(_WIDE)


def polar(velocity: Floats) -> tuple[Floats, Floats]:
    """Speeds (...,) and courses as unit vectors (..., 2). Without motion, the course is east."""
    speed = np.sqrt(velocity[..., 0] ** 2 + velocity[..., 1] ** 2)[..., None]
    course = np.where(speed > 0, velocity, (1, 0)) / np.where(speed > 0, speed, 1)
    return np.maximum(speed[..., 0], SLOWEST_M_S), course


def along_and_across(course: Floats, root: Floats) -> tuple[Floats, Floats]:
    """The variances of velocity in the frame of `course`, from (n, 2, k) rows of a factor."""
    east, north = course.T[:, :, None]
    along, across = east * root[:, 0] + north * root[:, 1], east * root[:, 1] - north * root[:, 0]
    return (along * along).sum(axis=1), (across * across).sum(axis=1)


def records(published: bodies.Cells) -> Cells:
    cells = np.empty(len(published), STORED)
    for name in "mean", "root", "runs", "size_m", "seconds", "passes":
        cells[name] = getattr(published, name)
    cells["reach_m"] = settings.REACH_M + published.size_m * (
        1 + settings.REACH_CELLS / (1 + published.passes)
    )
    return cells


def by_share(pieces: Sequence[bytes]) -> list[bytes]:
    """Pieces whose cells saturate together wherever they lie on the same water.

    Alone, a cell of s seconds weighs s / (1 + s / S), so a day's would hardly outweigh an hour's.
    Where all have k times its own piece's seconds, it should weigh s / (1 + k s / S). So does
    one of s / (1 + (k - 1) s / S) alone. k is rounded, so that pieces seldom change.
    """
    cells, sizes = joined(pieces).copy(), [len(piece) // STORED.itemsize for piece in pieces]
    seconds, squares = cells["seconds"], splines.square_of(cells["mean"], _SHARED_M)
    square = splines.distinct(squares).searchsorted(squares)
    own = np.unique(square * len(sizes) + np.arange(len(sizes)).repeat(sizes), return_inverse=True)[
        1
    ]
    k = np.bincount(square, seconds)[square] / np.bincount(own, seconds)[own]
    k = 2 ** (np.rint(4 * np.log2(k)) / 4)
    cells["seconds"] = seconds / (1 + (k - 1) * seconds / settings.SATURATION_S)
    return [piece.tobytes() for piece in np.split(cells, np.cumsum(sizes)[:-1])]


class Decoder:
    """`pieces` is a pure function of the bodies. Only those whose cells changed are decoded."""

    def __init__(self) -> None:
        self._known: dict[str, tuple[bytes, bytes, Own]] = {}
        """For each stream: its body, its components' ids, and its pieces."""

    def pieces(self, held: Mapping[str, bytes]) -> dict[str, Own]:
        unknown = b"", b"", Own(np.zeros(0, np.int64), [])
        known = {stream: self._known.get(stream, unknown) for stream in held}
        batches, size = [dict[str, bodies.Summary]()], 0
        for stream, body in held.items():
            before, ids, pieces = known[stream]
            if body is not before:
                summary = bodies.read(body)
                known[stream] = body, summary.components["id"].tobytes(), pieces
                if known[stream][1] != ids or summary.cell_bytes != bodies.read(before).cell_bytes:
                    batches[-1][stream], size = summary, size + len(summary.cell_bytes)
            if size > _BYTES_AT_ONCE:
                batches, size = [*batches, {}], 0
        for batch in filter(None, batches):
            for stream, pieces in zip(batch, _decode(list(batch.values())), strict=True):
                known[stream] = *known[stream][:2], pieces
        self._known = known
        return {stream: pieces for stream, (_, _, pieces) in known.items()}


def _decode(summaries: list[bodies.Summary]) -> list[Own]:
    published = bodies.Cells.of(np.concatenate([summary.rows for summary in summaries]))
    body = np.arange(len(summaries)).repeat([len(summary.rows) for summary in summaries])
    keys = (body << 16 | published.component) << 1 | published.dormant
    order = keys.argsort(kind="stable")
    data, keys = records(published)[order].tobytes(), keys[order]
    starts = np.flatnonzero(np.diff(keys, prepend=-1))
    spans = pairwise([*(starts * STORED.itemsize).tolist(), len(data)])
    own, keys = [data[start:stop] for start, stop in spans], keys[starts]
    bounds = pairwise((keys >> 17).searchsorted(np.arange(len(summaries) + 1)).tolist())
    found = []
    for summary, (start, stop) in zip(summaries, bounds, strict=True):
        at = summary.components["id"].searchsorted(keys[start:stop] >> 1 & 0xFFFF)
        found.append(Own(2 * at + (keys[start:stop] & 1), own[start:stop]))
    return found
