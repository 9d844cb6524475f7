"""Published cells as the posterior keeps them: fixed-size records, in one `bytes` for each piece.

Equal pieces are equal bytes, so a set difference finds the cells that have changed.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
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
    "ninths": (),  # where it has berths
}
STORED = np.dtype([(name, "f4", shape) for name, shape in _FIELDS.items()])
_WIDE = np.dtype([(name, "f8", shape) for name, shape in _FIELDS.items()])
_WORDS = STORED.itemsize // 4
_MIXING = np.full(_WORDS, 0x9E37_79B9, np.uint32).cumprod(dtype=np.uint32)

Cells = NDArray[np.void]


def joined(pieces: Iterable[bytes]) -> Cells:
    return np.frombuffer(b"".join(pieces), STORED)


def paired(old: Cells, new: Cells) -> tuple[Ints, Ints]:
    """The places of equal cells, one to one. Any whose checksums clash may be missed."""
    words = [each.view("u4").reshape(-1, _WORDS) for each in (old, new)]
    sums = [np.einsum("nk,k->n", each, _MIXING) for each in words]
    first, second = (each.argsort() for each in sums)
    ours, theirs = sums[0].take(first), sums[1].take(second)
    partner = theirs.searchsorted(ours) + np.arange(len(ours)) - ours.searchsorted(ours)
    at = np.flatnonzero(partner < theirs.searchsorted(ours, "right"))
    first, second = first.take(at), second.take(partner.take(at))
    same = np.ones(len(at), bool)
    same[np.flatnonzero(words[0].take(first, 0) != words[1].take(second, 0)) // _WORDS] = False
    return first[same], second[same]


def widened(cells: Cells) -> Cells:
    """In double precision, to compute with."""
    return cells.view("f4").astype(float).view(_WIDE)


def polar(velocity: Floats) -> tuple[Floats, Floats]:
    """Speeds (...,) and courses as unit vectors (..., 2). Without motion, the course is east."""
    speed = np.sqrt(velocity[..., 0] ** 2 + velocity[..., 1] ** 2)[..., None]
    if speed.all():
        return np.maximum(speed[..., 0], settings.SLOWEST_M_S), velocity / speed.astype(float)
    course = np.where(speed > 0, velocity, (1, 0)) / np.where(speed > 0, speed, 1)
    return np.maximum(speed[..., 0], settings.SLOWEST_M_S), course


def along_and_across(course: Floats, root: Floats) -> tuple[Floats, Floats]:
    """The variances of velocity in the frame of `course`, from (n, 2, k) rows of a factor."""
    east, north = course.T[:, :, None]
    along, across = east * root[:, 0] + north * root[:, 1], east * root[:, 1] - north * root[:, 0]
    return (along * along).sum(axis=1), (across * across).sum(axis=1)


def records(published: bodies.Cells) -> Cells:
    cells = np.empty(len(published), STORED)
    for name in "mean", "root", "runs", "size_m", "seconds", "passes", "ninths":
        cells[name] = getattr(published, name)
    cells["reach_m"] = settings.REACH_M + published.size_m * (
        1 + settings.REACH_CELLS / (1 + published.passes)
    )
    return cells
