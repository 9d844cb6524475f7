"""Finds the cells whose traffic lies on both sides of water that has little or none.

One Gaussian would fill that water: between two berths, or over an island between two channels. Its
quarters may fit no better, so `significance` cannot tell. Its leaves can. Each is spread evenly
over the extent that its moments give, along the cell's course and across it.

Along the course, slow traffic counts for less. So a halt is a gap too, however near its berths are.

A few passes cannot show that a stretch has less than its share, but they can leave it empty.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

LEAST_PASSES = 8
"""Fewer cannot show a gap that has some traffic in it."""
RARE = 0.05
"""An empty gap is cut if open water would have one as wide by this chance or less."""
_OFF_M = 40
"""It counts only if the cell's middle, where a flow line runs, lies so far from all traffic."""
_STEP_M, _STEPS_A_CELL, _EDGES = 16, 64, np.arange(-48, 49)
_ALONG, _ACROSS = range(2)
_AXIS, _STEPS = np.repeat([_ALONG, _ACROSS], (4, 3)), np.array([4, 7, 12, 20, 6, 9, 16])
"""The gaps that are looked for."""
_NARROWEST = int(_AXIS.argmax())
_WIDER = _STEPS[_NARROWEST:, None, None] / _STEPS[_NARROWEST]
_SHARE = np.array([0.5, 0.15])[_AXIS, None, None]
"""A gap has under this share of the traffic beside it. A leaf blurs one that lies within it."""
_NATS = np.array([7, 5])[_AXIS, None, None]
"""The evidence that it takes, against a Poisson count of passes or rows."""
_RECURS, _DEEPER, _SLACK = 0.6, 2.5, (0.92, 1.08)
"""It recurs unless, one row away, there is this share of what lies beside it, and so many times
what lies in it. That distance is known to within these factors."""
_FAR_EDGES = (np.arange(len(_EDGES)) + _STEPS[:, None]).clip(max=len(_EDGES) - 1)[:, None]


def sides(
    size_m: Floats,
    sums: Floats,
    cell: Ints,
    leaves: Floats,
    row_s: float,
    is_own: NDArray[np.bool_] | bool = True,
) -> Floats:
    """On which side of its cell's clearest gap each of the `leaves` lies: -1 or 1, or 0 if in it.
    It is NaN if there is no gap. `cell` has each one's, in order. Rows are `row_s` apart.
    Leaves that are not the cell's own are other pieces' in its square: no island has traffic."""
    _, mean, cov = moments.gaussians(sums)
    speed, step_m = np.hypot(*mean[:, 2:].T), (size_m / _STEPS_A_CELL).clip(_STEP_M)
    ahead = mean[:, 2:] / speed[:, None]
    axes = (np.array([ahead, ahead[:, ::-1] * (-1, 1)]) / step_m[:, None])[:, cell]

    _, own_mean, own_cov = moments.gaussians(leaves)
    middle = np.einsum("ani,ni->an", axes, own_mean[:, :2] - mean[cell, :2])
    width = np.sqrt(12 * np.einsum("ani,nij,anj->an", axes, own_cov[:, :2, :2], axes).clip(0.01))
    before = ((_EDGES - middle[..., None]) / width[..., None] + 0.5).clip(0, 1)
    sailed_m = np.tile(np.hypot(*leaves[:, 3:5].T), (2, 1))
    sailed_m[_ALONG] *= (np.hypot(*own_mean[:, 2:].T) / speed[cell]) ** 2

    # A pass counts once, if it has a row there.
    length_m = np.sqrt(12 * np.einsum("ni,nij,nj->n", ahead, cov[:, :2, :2], ahead).clip(0))
    pass_m = np.where(_AXIS[:, None] == _ALONG, np.outer(_STEPS, step_m), length_m)
    apart_m = speed * row_s

    def passes(each_m: Floats) -> Floats:
        upto_m = np.add.reduceat(before * each_m[..., None], moments.starts(cell), axis=1)[_AXIS]
        within_m = np.take_along_axis(upto_m, _FAR_EDGES, axis=2) - upto_m
        return np.asarray(within_m / np.maximum(pass_m, apart_m)[..., None]).clip(1e-9)

    count = passes(sailed_m * is_own)
    beside = _busiest_beside(count)
    # Channels may be narrower than the island between them.
    beside[_NARROWEST:] = np.maximum(beside[_NARROWEST:], beside[_NARROWEST] * _WIDER)
    # Slow scans may find regular traffic at the same few spots. What they skip recurs at each row.
    along = _AXIS == _ALONG
    shift = np.ceil(pass_m[along] / apart_m) * apart_m / step_m
    elsewhere = _busier_at(count[along], shift)
    beside[along] *= elsewhere > np.maximum(_RECURS * beside[along], _DEEPER * count[along])
    if not np.all(is_own):
        count[~along] = passes(sailed_m)[~along]
    beside = np.maximum(beside, count)
    nats = count * np.log(count / beside) + beside - count
    nats = np.where(count < _SHARE * beside, nats - _NATS, -1).swapaxes(0, 1)

    kind, edge = np.divmod(nats.reshape(len(sums), -1).argmax(axis=1)[cell], len(_EDGES))
    own = _AXIS[kind], np.arange(len(cell))
    beyond = middle[own] - _EDGES[edge] - _STEPS[kind] / 2
    side = np.sign(beyond) * (2 * abs(beyond) > width[own] + _STEPS[kind] * (own[0] == _ALONG))
    return np.where(nats[cell, kind, edge] > 0, side, np.nan)


def around_middle(
    sums: Floats, cell: Ints, leaves: Floats, row_s: float, is_own: NDArray[np.bool_] | bool = True
) -> tuple[Floats, Floats]:
    """The chance that open water has a gap as wide as the one along each cell's middle, which is
    NaN if it has none, and the side of each leaf. The arguments are those of `sides`.

    Of n passes that fall evenly, two neighbours lie over a share s of their range apart with a
    chance of at most (n - 1) (1 - s)^(n - 2).
    """
    _, mean, cov = moments.gaussians(sums)
    speed = np.hypot(*mean[:, 2:].T).clip(1e-9)
    ahead = mean[:, 2:] / speed[:, None]
    port, first = (ahead[:, ::-1] * (-1, 1))[cell], moments.starts(cell)
    _, own_mean, own_cov = moments.gaussians(leaves)
    aside_m = np.einsum("ni,ni->n", port, own_mean[:, :2] - mean[cell, :2])
    sd_m = np.sqrt(np.einsum("ni,nij,nj->n", port, own_cov[:, :2, :2], port).clip(0))
    side = np.where(aside_m < 0, -1.0, 1.0)
    on = side == [[-1], [1]]
    near_m = np.minimum.reduceat(np.where(on, abs(aside_m) - sd_m, 1e9), first, axis=1)
    far_m = np.maximum.reduceat((on & is_own) * (abs(aside_m) + sd_m), first, axis=1)
    length_m = np.sqrt(12 * np.einsum("ni,nij,nj->n", ahead, cov[:, :2, :2], ahead).clip(1))
    passes = (np.hypot(*sums[:, 3:5].T) / np.maximum(length_m, speed * row_s)).clip(2)
    sailed = (1 - near_m.sum(axis=0) / far_m.sum(axis=0).clip(1)).clip(0, 1)
    chance = (passes - 1) * sailed ** (passes - 2)
    return np.where(near_m.min(axis=0) > _OFF_M, chance, np.nan), side


def _busiest_beside(count: Floats) -> Floats:
    """What each stretch has on both sides, less what the busiest have by chance."""
    ways = (np.maximum.accumulate(count[..., ::way], axis=2)[..., ::way] for way in (1, -1))
    beside = np.minimum(*ways)
    return np.asarray(beside - np.sqrt(beside))


def _busier_at(count: Floats, shift: Floats) -> Floats:
    """Of the two stretches that lie so many steps from each."""
    steps = np.rint(np.multiply.outer(np.outer((1, -1), _SLACK), shift)).astype(int)
    at = (np.arange(len(_EDGES)) + steps[..., None]).clip(0, len(_EDGES) - 1)
    return np.asarray(np.take_along_axis(count[None, None], at, axis=4).min(axis=1).max(axis=0))
