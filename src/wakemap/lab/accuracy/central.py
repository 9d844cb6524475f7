"""The yardstick: one central GP per pattern, given every row with its true label and its track.

It shares no code with the model. The kernel is Matern 5/2 on inducing points. The noise is white,
plus an offset that each track keeps, since a vessel that is fast now stays fast. The length scale
and both noise levels are tuned for each pattern against the true field itself, at places other
than those it is scored on, so no tuning from the data alone could be expected to do better.
"""

import itertools
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np
from scipy import linalg, sparse
from scipy.spatial.distance import cdist

from wakemap.area import Floats
from wakemap.lab.worlds import Passes, World

_WINDOW_S = 30
"""A track's rows are averaged over this long."""
_MEMORIES = (1, 2, 4, 8, 16)
"""In a tide, it remembers whichever of these numbers of windows does best."""
_CHUNK = 1000
_LENGTHS_M = 500 * 2.0 ** np.arange(8)
_NOISE_RATIOS = 10.0 ** np.arange(-6, 0.1, 0.5)
"""White noise variance over the prior's."""
_TRACK_RATIOS = (0.0, 0.3, 3.0, 30.0)
"""A track's offset variance over the white noise's."""
_LABEL, _TRACK, _XY, _VELOCITY = 0, 1, slice(2, 4), slice(4, 6)


def central_rmse(
    world: World, times_s: Sequence[int], threads: int = 1, inducing: int = 500
) -> list[float]:
    """The RMSE on `world.fresh(t)` after the traffic up to each of the rising times. Each pattern
    has at most so many `inducing` points."""
    tracked = World(
        world.kind, replace(world.recipe, tracked=1), world.seed, world.area, len(world.sectors)
    )
    seconds = _rows(tracked)
    segments, results = [], []
    for start_s, end_s in itertools.pairwise((0, *times_s)):
        for window_s in range(start_s, end_s, _WINDOW_S):
            rows = itertools.islice(seconds, min(_WINDOW_S, end_s - window_s))
            segments.append(_track_means(np.concatenate(list(rows))))
        passes, found = world.fresh(end_s), []
        for memory in _MEMORIES if world.recipe.tide else (len(segments),):
            table = np.concatenate(segments[-memory:])
            patterns = np.intersect1d(passes.pattern, table[:, _LABEL].astype(int))
            with ThreadPoolExecutor(threads) as pool:
                each = pool.map(partial(_errors, world, end_s, table, passes, inducing), patterns)
                found.append(float(np.sqrt((np.concatenate(list(each)) ** 2).sum(axis=1).mean())))
        results.append(min(found))
    return results


def _errors(
    world: World, at_s: float, table: Floats, passes: Passes, most: int, pattern: int
) -> Floats:
    mine, data = passes.pattern == pattern, table[table[:, _LABEL] == pattern]
    rng = np.random.default_rng(pattern)
    probes = rng.choice(data[:, _XY], 1500) + rng.normal(0, 30, (1500, 2))
    probes = probes[world.flows.density(pattern, probes) > 0]
    truth = world.velocity(pattern, probes, at_s)
    return _tuned_gp(data, probes, truth, passes.xy[mine], most) - passes.mean[mine]


def _rows(world: World) -> Iterator[Floats]:
    for scans in world.traffic(range(len(world.sectors)), 0):
        tables = [
            np.column_stack([labels, np.add(b.track, sector << 31), b.x, b.y, b.vx, b.vy])  # type: ignore[arg-type]
            for sector, b, labels in scans
        ]
        table = np.concatenate([np.empty((0, 6)), *tables])
        yield table[table[:, _LABEL] >= 0]


def _track_means(rows: Floats) -> Floats:
    _, first, track = np.unique(rows[:, _TRACK], return_index=True, return_inverse=True)
    means = np.column_stack([np.bincount(track, column) for column in rows[:, 2:].T])
    return np.column_stack([rows[first, :2], means / np.bincount(track)[:, None]])


def _tuned_gp(data: Floats, probes: Floats, truth: Floats, wanted: Floats, most: int) -> Floats:
    """The posterior mean at `wanted`, of the setting that is nearest to `truth` at `probes`."""
    xy, level = data[:, _XY], data[:, _VELOCITY].mean(axis=0)
    inducing = _spread_out(xy[:: len(xy) // 20_000 + 1], most)
    track = np.unique(data[:, _TRACK], return_inverse=True)[1]
    members = sparse.csc_array((np.ones(len(xy)), (track, np.arange(len(xy)))))
    sizes, m = np.bincount(track), len(inducing)
    best_error, best = np.inf, np.zeros_like(wanted)
    for length_m in _LENGTHS_M[::-1]:
        # Features whose weights have a unit prior, with the two targets as further columns.
        prior = _matern(inducing, inducing, length_m) + 1e-8 * np.eye(m)
        whiten = linalg.solve_triangular(linalg.cholesky(prior), np.eye(m))
        gram, sums = np.zeros((m + 2, m + 2)), np.zeros((len(sizes), m + 2))
        for start in range(0, len(xy), _CHUNK):
            part = slice(start, start + _CHUNK)
            features = _matern(xy[part], inducing, length_m) @ whiten
            block = np.hstack([features, data[part, _VELOCITY] - level])
            gram += block.T @ block
            sums += members[:, part] @ block
        at_probes, at_wanted = (_matern(p, inducing, length_m) @ whiten for p in (probes, wanted))
        least = np.inf
        for ratio in _TRACK_RATIOS:
            # Woodbury: the inverse of I + ratio * 1 1' for each track's block of the noise.
            moments = gram - sums.T @ (sums * (ratio / (1 + ratio * sizes))[:, None])
            values, vectors = linalg.eigh(moments[:m, :m], driver="evd")
            projected = vectors.T @ moments[:m, m:]
            for noise in _NOISE_RATIOS:
                weights = vectors @ (projected / (values + noise)[:, None])
                error = ((at_probes @ weights + level - truth) ** 2).mean()
                least = min(least, error)
                if error < best_error:
                    best_error, best = error, at_wanted @ weights + level
        if least > 1.1 * best_error:
            break  # Past the best length; shorter ones only get worse.
    return best


def _spread_out(xy: Floats, most: int) -> Floats:
    """Farthest-point sampling."""
    chosen, gap = [0], np.full(len(xy), np.inf)
    for _ in range(min(most, len(xy)) - 1):
        gap = np.minimum(gap, cdist(xy[chosen[-1:]], xy)[0])
        chosen.append(int(gap.argmax()))
    return xy[chosen]


def _matern(a: Floats, b: Floats, length_m: float) -> Floats:
    r = cdist(a, b) * (np.sqrt(5) / length_m)
    return (1 + r + r * r / 3) * np.exp(-r)
