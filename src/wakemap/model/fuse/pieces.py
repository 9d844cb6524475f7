"""The fleet's pieces as the join sees them: a process each, and the water that it reaches."""

from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.learn import process, tide
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import REST
from wakemap.model.publish.pulses import DRIFT_STEP
from wakemap.model.settings import join as settings

Period = Literal["present", "all"]
NO_PATTERN = -1
_UU, _VV = 10, 14
_ABEAM = 0.6
"""The most for `alike`: courses some 65 degrees apart."""


class Pieces(NamedTuple):
    """The components that belong to flows. The last axis runs over the n pieces."""

    at: Ints  # (n,) its component
    stream: Ints  # (n,)
    flow: process.Fits
    shape: Floats  # (15, n) its moments at weight one
    speed: Floats  # (n,)
    rows: Ints  # (n,)
    track_m: Floats  # (n,) all that its vessels have sailed in it
    ago_s: Ints  # (2, n) how long its stream has watched since it was first, and last, seen
    life_t: Ints  # (2, n) when that was, in whole RIVAL_S
    travel_m: Floats  # (n,) how far one could have sailed since it began, to a power of two
    scrap: NDArray[np.bool_]  # (n,) whether it has so few rows that `travel_m` is only presumed
    ripeness: Floats  # (n,) from 0, where only scattered vessels are known, to 1
    disorder: Floats  # (n,) from 0, where its stream's vessels sail alike, to 1
    false: NDArray[np.bool_]  # (n,) whether it holds only chains of false returns
    alike: Floats  # (n,) its limit for `Neighbours`
    length: Floats  # (n,) its standard deviation along the flow
    reach: Floats  # (3, n) the covariance of its positions, padded for the traffic not yet seen
    size2: Floats  # (2, n) the same along and across the flow
    area: Floats  # (n,) the root of its determinant
    vessels: Floats  # (5, n) the Gaussian over its vessels' velocities, to the resolution
    least: Floats  # (5, n) the same, without what may be left of its sensor's noise
    blur2: Floats  # (n,) the variance that disorder adds to it
    adopted: Ints  # (n,)
    key: Ints  # (n,) tells it from the others, within this process
    content: Floats  # (n, k) all that a pair's odds depend on

    def take(self, some: Ints) -> "Pieces":
        columns = self._asdict()
        flow, content = columns.pop("flow").take(some), columns.pop("content")[some]
        taken = {name: column.take(some, -1) for name, column in columns.items()}
        return Pieces(flow=flow, content=content, **taken)


def of(census: Census) -> Pieces:
    records = census.records
    at = np.flatnonzero((records["id"] > REST) & (census.sums[:, 0] > 0))
    shape = np.ascontiguousarray(census.shapes[at].T)
    shape /= shape[0]
    _, x, y, u, v, xx, xy, yy = shape[:8]
    xx, xy, yy = xx - x * x, xy - x * y, yy - y * y
    speed = np.sqrt(u * u + v * v) + 1e-9
    cos, sin = u / speed, v / speed
    along2 = np.maximum(cos * cos * xx + 2 * cos * sin * xy + sin * sin * yy, 0)
    track_m = census.sums[at, 0] * speed
    # A ferry is one vessel, however often it passes.
    passes = track_m / (np.sqrt(12 * along2) + 200)
    n = np.maximum(records["vessels"][at], passes).clip(1, settings.MOST_VESSELS)

    life_t = np.array([records["first_t"][at], records["last_t"][at]])
    ago_s = census.ago_s[:, at]
    # Water that was only glimpsed is young, whatever the times of the glimpses.
    glimpsed_m = settings.GLIMPSES * track_m / records["vessels"][at].clip(1)
    travel_m = np.ldexp(0.7, np.frexp(np.minimum(ago_s[0] * speed, glimpsed_m) + 1)[1])
    # But a few rows among many are no vessel that sails on: their water is watched.
    rows, stream = records["count"][at], census.stream[at]
    usual_rows = np.bincount(stream, rows)[stream] / np.bincount(stream, n)[stream]
    is_scrap = (rows < settings.FEW_ROWS) & (settings.SCRAP * rows < usual_rows * n)
    travel_m[is_scrap] = np.maximum(travel_m[is_scrap], 4 * settings.RIPE_M)
    ripeness = travel_m**2 / (travel_m**2 + settings.RIPE_M**2)

    moments = shape * n
    moments[[_UU, _VV]] -= n * census.noise_m_s[at] ** 2  # A sensor's error is no vessel's spread.
    scales = settings.SPREAD_ALONG, settings.SPREAD_ACROSS, settings.BEND, settings.BEND
    flow = process.fit(moments.T, np.array(scales)[:, None])
    disorder = _disorder(stream, flow, track_m, ripeness, census.noise_m_s[at])

    # In a shower, false returns form short tracks, which agree only roughly.
    false = flow.variance[1] > settings.SCATTERED**2 * flow.pace2
    false &= (rows < settings.BRIEF * usual_rows * n) & (disorder < 0.5)
    crowd = np.bincount(stream)[stream]
    alike = (settings.RIVALS / crowd).clip(settings.ALIKE * (1 + disorder), _ABEAM) * ~false

    unseen = 1 - ripeness * (1 - settings.RIPE_REACH)
    ahead = unseen * settings.AHEAD_M**2 / np.sqrt(n) + along2 / 16
    aside = unseen * settings.ASIDE_M**2 / (n * n) + settings.BLUR_M**2
    aside += disorder * settings.BLUR_IN_DISORDER_M**2
    excess = ahead - aside
    reach = np.array(
        [xx + aside + excess * cos * cos, xy + excess * cos * sin, yy + aside + excess * sin * sin]
    )
    size2 = np.array([along2 + ahead, (xx + yy - along2 + aside) * (1 + 1 / n)])
    area = np.sqrt(reach[0] * reach[2] - reach[1] * reach[1])
    # The spread that a tide has added would make two flows on one water alike.
    drift, calm = records["drift"][at] * DRIFT_STEP * (1 - disorder), flow.variance.copy()
    calm[0] -= tide.added_spread(flow, drift) * flow.pace2
    clean = (calm - np.square(settings.NOISE_DOUBT * census.noise_m_s[at])).clip(0)
    clean = np.maximum(clean, np.minimum(calm, flow.prior_variance))
    vessels, least = (
        np.array(process.predict(flow._replace(variance=each), flow.place))
        for each in (calm, clean)
    )
    for each in vessels, least:
        each[[2, 4]] += settings.RESOLUTION**2 * flow.pace2
    blur2 = disorder * settings.RESOLUTION_IN_DISORDER**2 * flow.pace2
    adopted = records["adopted"][at]
    key = np.array([hash(key) >> 8 << 8 for key in census.keys], np.int64)[stream]
    content = np.vstack([shape, n, travel_m, census.noise_m_s[at], disorder, drift]).T.copy()
    return Pieces(
        *(at, stream, flow, shape, speed, rows, track_m),
        *(ago_s, life_t // settings.RIVAL_S, travel_m, is_scrap),
        *(ripeness, disorder, false, alike),
        *(np.sqrt(along2), reach, size2, area, vessels, least, blur2),
        *(adopted, key + records["id"][at], content),
    )


def _disorder(
    stream: Ints, flow: process.Fits, track_m: Floats, ripeness: Floats, noise_m_s: Floats
) -> Floats:
    """How far each piece's stream shows a harbour, whose vessels wind, stop and turn.

    It goes by their courses, since speeds also differ in tidy lanes and with the tide.
    It moves in steps, so that few changes of a stream touch all its pieces.
    """
    across = (flow.variance[1] - np.square(settings.NOISE_DOUBT * noise_m_s)).clip(0)
    spread = np.sqrt(across / flow.pace2) / settings.DISORDER
    spread = np.bincount(stream, spread * track_m)[stream] / np.bincount(stream, track_m)[stream]
    odds = np.square(spread * spread)
    return np.floor(8 * ripeness * odds / (1 + odds) + 0.25) / 8
