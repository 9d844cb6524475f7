"""Where most of a busy cell's traffic lies.

A footprint has long tails, so that a vessel beside a lane is still offered that lane. As a density
it would make lanes too wide, and smear them past their ends. So a cell's density is its footprint
only while its tracks are few. The rest is its *core*, which has the cell's own moments:

    peak exp(-v^2 - u^6)

where v runs across its course, and u along it. Traffic is even along a lane, so u has a flat top,
and the cores of a lane's cells meet without a gap.

A cell's rows crowd where it was watched most, and so do its moments. So at each point, its density
is scaled by the cell's watched time over the point's.
"""

import math
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.posterior.footprints import Near, Tile
from wakemap.model.settings import posterior as settings

_U_VARIANCE = math.gamma(3 / 6) / math.gamma(1 / 6)
_VOLUME = math.sqrt(math.pi) * 2 * math.gamma(7 / 6)
_MOST_SCALE = 2  # At the rim of the watched water, a tail is divided by next to nothing.
_NIL = 50  # A greater exponent gives as little, and slowly.


class Cores(NamedTuple):
    centre: Floats  # (2, c)
    u: Floats  # (2, c), its change with x and with y
    v: Floats  # (2, c)
    peak: Floats  # (c,), vessels a square metre
    tail: Floats  # (c,), the share that is left to the footprint
    watched_s: Floats  # (c,), or 0 if it cannot be set against a point's

    @classmethod
    def of(cls, near: Near) -> "Cores":
        mean, root, size_m, passes, seconds = (
            near.cells[name].astype(float)
            for name in ("mean", "root", "size_m", "passes", "seconds")
        )
        ahead = stored.polar(mean[:, 2:])[1].T
        left = np.array([-ahead[1], ahead[0]])
        along = np.einsum("ic,cik->kc", ahead, root[:, :2, :2])
        across = np.einsum("ic,cik->kc", left, root[:, :2, :2])
        unseen_m = settings.CORE_BLUR * size_m / (1 + passes)
        blur = ((settings.SIDEWAYS + settings.BROAD * near.broad**2) * unseen_m) ** 2
        blur += settings.BLUR_M**2
        v_variance, covariance = (across**2).sum(axis=0) + blur, (along * across).sum(axis=0)
        shear = covariance / v_variance  # A lane that crosses its cell obliquely ends on a slant.
        u_variance = (along**2).sum(axis=0) - shear * covariance
        u_variance += blur + (settings.ONWARD * unseen_m) ** 2
        u_m, v_m = np.sqrt(u_variance / _U_VARIANCE), np.sqrt(2 * v_variance)
        tail = 1 / (1 + passes / settings.CORE_PASSES)
        peak = (1 - tail) * seconds * near.rates / (_VOLUME * u_m * v_m)
        return cls(mean.T[:2], (ahead - shear * left) / u_m, left / v_m, peak, tail, near.watched_s)

    def density(self, tile: Tile, xy: Floats, watched_s: Floats | None) -> Floats:
        """Vessels a square metre, at each of a tile's points. It is 0 where nobody has watched."""
        centre, *forms, peak, tail, cell_s = (column.take(tile.cells, axis=-1) for column in self)
        u, v = (xy[tile.points] @ form - (centre * form).sum(axis=0) for form in forms)
        u *= u
        core = np.exp(-np.minimum(v * v + u * u * u, _NIL))
        each = core * tile.fade * peak + tile.density * tail
        if watched_s is None:
            return each.sum(axis=1)
        point_s = watched_s[tile.points]
        scale = (cell_s / point_s.clip(1e-9)[:, None]).clip(1 / _MOST_SCALE, _MOST_SCALE)
        return np.where(point_s > 0, (each * np.where(cell_s > 0, scale, 1)).sum(axis=1), 0)
