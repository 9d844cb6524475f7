"""Where a vessel will be: one best guess, and a few weighted paths with ellipses.

reports --sailing--> particles --weighing--> a mixture for each time --> best guess and paths
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import astuple

from wakemap import replies
from wakemap.area import Area, Floats
from wakemap.questions import ellipses, weighing
from wakemap.questions.ellipses import Array, dot
from wakemap.questions.fitted import FITTED
from wakemap.questions.sailing import PARTICLES, Sea
from wakemap.questions.weighing import STRAIGHT, Guesses, Mixture
from wakemap.tracks import FARTHEST_S, REST_M_S, SECONDS, Ints, speeds

_BRANCHES = 6
_KINDS: list[replies.Kind] = ["map"] * _BRANCHES
_KINDS += ["straight", "other"]
_PATH_TIMES = *SECONDS, FARTHEST_S
"""Paths are told apart and weighed at these, whatever times are asked for."""
_LEAST_WEIGHT = 0.002
_CAUTION = 1.2
"""On variances, since other traffic strays more than that to which the network was fitted."""
_GAINS = 0.04, 0.15
"""Shares of dead reckoning's error. A best guess must promise to save the first to leave dead
reckoning at all, and the second to be taken in full."""
_NETWORK = list(map(np.array, astuple(FITTED.network)))


def forecast(
    sea: Sea, area: Area, names: Sequence[int | str], tracks: Floats, seconds: Sequence[float]
) -> list[replies.Forecast]:
    times = np.union1d(seconds, _PATH_TIMES).astype(float)
    north = area.true_north(*tracks[:, -1, 1:3].T)
    found, asked = weighing.guesses(sea, tracks, times, north), times.searchsorted(seconds)
    mixture, start = weighing.weighed(found, _NETWORK), tracks[:, -1, 1:3].T[:, None, :, None]
    best = best_guess(found, mixture) * (speeds(tracks[:, -1:]) >= REST_M_S)
    weight, moved, cov = _paths(found, mixture, times.searchsorted(_PATH_TIMES))
    # So far all is to the true east and north. Off the middle meridian, x and y turn from those.
    east = ellipses.heading(north)[:, None, :, None]
    best, moved = (ellipses.turned(each[:, asked], east) for each in (best, moved))
    cov = cov[:, asked][[[0, 1], [1, 2]]]
    cov = ellipses.turned(ellipses.turned(cov, east).swapaxes(0, 1), east)
    cov[1, 0] = cov[0, 1]
    x, y = (start + np.concatenate([moved, best], axis=3)).round(1)
    places = np.array([x, y, *np.round(area.to_lonlat(x, y), 6)]).transpose(2, 3, 0, 1).tolist()
    covs = cov.round().transpose(3, 4, 2, 0, 1).tolist()
    answers = []
    for name, weights, own, own_covs in zip(names, weight.tolist(), places, covs, strict=True):
        kept = zip(own[:-1], weights, _KINDS, own_covs, strict=True)
        paths = [replies.Path(*place, *rest) for place, *rest in kept if rest[0]]
        paths.sort(key=lambda path: -path.weight)
        x, y, lon, lat = own[-1]
        answers.append(replies.Forecast(x, y, lon, lat, name, paths))
    return answers


def best_guess(found: Guesses, mixture: Mixture) -> Array:
    """(2, times, vessels, 1): the place with the least expected root of its error, by Weiszfeld's
    steps from the best of the guesses. With the root it takes one arm of a fork, not the land
    between them. For a slight gain it keeps to dead reckoning: a vessel that only crosses a lane
    would lose more."""
    weight, moved, cov = mixture
    own_m2 = 2 * (cov[0] + cov[2])
    error = np.sqrt(np.sqrt(weighing.apart2(moved) + own_m2[..., None, :].astype("f4")))
    expected = (error * weight[..., None, :].astype("f4")).sum(axis=3)
    best = np.take_along_axis(moved, expected.argmin(axis=2)[None, ..., None], axis=3)
    for _ in range(6):
        pull = weight * (dot(moved - best, moved - best) + own_m2) ** -0.75
        best = (moved * pull).sum(axis=3, keepdims=True) / pull.sum(axis=2, keepdims=True)
    straight = found.moved[..., STRAIGHT, None]
    gain = 1 - (expected.min(axis=2) / expected[..., STRAIGHT]) ** 2
    trust = np.interp(gain, _GAINS, (0, 1)) * (10 * found.followed[..., STRAIGHT]).clip(max=1)
    return straight + (best - straight) * trust[..., None]


def _paths(found: Guesses, mixture: Mixture, telling: Ints) -> Mixture:
    """Each group of guesses as one Gaussian. A path has one weight, from the `telling` times."""
    weight, moved, cov = mixture
    member = _groups((moved / found.run_m)[:, telling], weight[telling].mean(axis=0))
    member = member[..., None] == range(len(_KINDS))
    share = (weight[..., None] + 1e-30) * member
    total = share.sum(axis=2)
    share /= total[:, :, None].clip(1e-300)
    moments = np.concatenate([moved, _CAUTION * cov + ellipses.outer(moved)])
    mean, second = np.split((moments.transpose(1, 2, 0, 3) @ share).transpose(2, 0, 1, 3), [2])
    total = total[telling].mean(axis=0)
    total *= total >= _LEAST_WEIGHT
    total = (total / total.sum(axis=1, keepdims=True)).round(6)
    total[np.arange(len(total)), total.argmax(axis=1)] += 1 - total.sum(axis=1)
    return Mixture(total.round(6), mean, second - ellipses.outer(mean))


def _groups(places: Array, weight: Array) -> Array:
    """Each guess's path. The first leader is the heaviest particle, and each next one that which
    the leaders so far serve worst. All join the nearest."""
    apart2 = weighing.apart2(places[..., :PARTICLES]).mean(axis=0)
    apart2 = (apart2 - 0.05**2).clip(0)  # Those that sail together make one path.
    weight, every = weight[:, :PARTICLES].astype("f4"), np.arange(len(weight))
    to_leaders = [apart2[every, weight.argmax(axis=1)]]
    while len(to_leaders) < _BRANCHES:
        unserved = weight * np.sqrt(np.min(to_leaders, axis=0))
        to_leaders.append(apart2[every, unserved.argmax(axis=1)])
    others = np.broadcast_to([_BRANCHES, _BRANCHES + 1], (len(weight), 2))
    return np.hstack([np.argmin(to_leaders, axis=0), others])
