"""Published cells as the posterior keeps them: fixed-size records, in one `bytes` for each piece.

Equal pieces are equal bytes, so a set difference finds the cells that have changed.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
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
SLOWEST_M_S = 0.1

Cells = NDArray[np.void]
Piece = tuple[int, bool, bytes]
"""Its component's id, whether its cells are dormant, and their records."""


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
    cells["reach_m"] = settings.REACH_M + published.size_m * (1 + 2 / (1 + published.passes))
    return cells


class Decoder:
    """`pieces` is a pure function of the bodies. Only those whose cells changed are decoded."""

    def __init__(self) -> None:
        self._known: dict[bytes, list[Piece]] = {}

    def pieces(self, summaries: Mapping[str, bodies.Summary]) -> dict[str, list[Piece]]:
        known, batch, count = self._known, dict[bytes, bodies.Summary](), 0
        for summary in summaries.values():
            if summary.cell_bytes not in known:
                batch[summary.cell_bytes], count = summary, count + len(summary.cell_bytes)
            if count > _BYTES_AT_ONCE:
                known.update(zip(batch, _decode(list(batch.values())), strict=True))
                batch, count = {}, 0
        if batch:
            known.update(zip(batch, _decode(list(batch.values())), strict=True))
        self._known = {s.cell_bytes: known[s.cell_bytes] for s in summaries.values()}
        return {stream: known[s.cell_bytes] for stream, s in summaries.items()}


def _decode(summaries: list[bodies.Summary]) -> Iterator[list[Piece]]:
    cell_bytes = b"".join([summary.cell_bytes for summary in summaries])
    published = bodies.Summary(summaries[0].components, cell_bytes).cells
    body = np.arange(len(summaries)).repeat([len(summary.rows) for summary in summaries])
    keys = (body << 16 | published.component) << 1 | published.dormant
    order = keys.argsort(kind="stable")
    cells, keys = records(published)[order], keys[order]
    starts = np.flatnonzero(np.diff(keys, prepend=-1))
    pieces: list[list[Piece]] = [[] for _ in summaries]
    spans = pairwise([*(starts * STORED.itemsize).tolist(), cells.nbytes])
    data = cells.tobytes()
    for key, (start, stop) in zip(keys[starts].tolist(), spans, strict=True):
        pieces[key >> 17].append((key >> 1 & 0xFFFF, bool(key & 1), data[start:stop]))
    return iter(pieces)
