"""Which pattern a vessel follows, and how odd it is.

Four reasons each compare two counts of passes at a report: of N that came by, k did as this vessel
does. The *surprise* is log(1 + N / (k + a)), so thin water raises no alarm. In tidy water the
posterior is far surer than any count, so its own surprise is a fifth reason, the misfit.
"""

from collections.abc import Sequence
from typing import get_args

import numpy as np

from wakemap import replies
from wakemap.area import Floats
from wakemap.model import Candidates, FleetMap, MapCells, Parts
from wakemap.questions import ellipses
from wakemap.questions.ellipses import ROUND, Array, dot, falloff, length, to_port, whitened
from wakemap.questions.fitted import FITTED
from wakemap.tracks import REST_M_S, Ints, speeds

REPORTS = 4
REASONS: tuple[replies.Reason, ...] = get_args(replies.Reason)
_WRONG_WAY, _TOO_FAST, _OFF_LANE, _STOPPED, _MISFIT = range(len(REASONS))
_TEXTS = (
    "Against the traffic: {} of {} passes here went this way.",
    "Too fast: {} of {} passes here were as fast.",
    "Off the lanes: {} of {} such passes nearby came here.",
    "Stopped in a fairway: {} of {} passes here were slow.",
    "Its course and speed fit none of the traffic here.",
)
_PRIOR = np.array([0.07, 0.5, 0.02, 1, 0.06])[:, None, None]
"""The a above, by reason. The lanes are those of passes at a like course and speed, which crossing
ferries do not blur. The last is for the lanes of all passes, which serve if they say more."""
_RIPE_PASSES, _LEAST_PRIOR, _SAMPLED = 80, 0.3, 32
"""That of stops suits a map whose fairways have had so many passes. A younger one has few places
busy enough for a false alarm, so there it falls with the square of the passes, to this share."""
_BLUR_M, _PASS_M, _NEARBY_M, _TILE_M = 60, 250, 1400, 1024
"""A pass is of a stretch so wide."""
_UNDER_WAY_M_S, _SLOW_M_S = 2.5, 1.5
_RACING_M_S, _FEW_PASSES = 22.0, 10
_ALIKE = -0.6
"""The cosine between two courses that still count as one way."""
_PARALLEL = 0.92
"""That between a vessel's and a lane's, either way."""
_BEARS_OUT = 1.2
"""A misfit is put down to a count with this much surprise."""
_LISTED, _EXPLAINED = 0.05, 0.1


class Passes:
    """Counts the vessels that have come by."""

    def __init__(self, cells: MapCells) -> None:
        velocity, scatter = cells.mean.T[2:], ellipses.of(cells.root[:, 2:])
        way = velocity / (length(velocity) + 1e-9)
        along, across = (ellipses.variance(scatter, each) for each in (way, to_port(way)))
        speed = np.sqrt(dot(velocity, velocity) + across) + 1e-9
        spread = ellipses.of(cells.root[:, :2]) + ROUND * (_BLUR_M**2 + (0.1 * cells.size_m) ** 2)
        by, sailed_m = ellipses.whitener(spread), cells.seconds * speed
        sheer = np.sqrt(across / speed**2 + 0.005)
        surge = np.sqrt(along + 0.2**2 + (0.08 * speed) ** 2)
        slow = _above((speed - _SLOW_M_S) / np.sqrt(along + 0.01)) ** 2
        columns = *cells.mean.T[:2], *by, *way, sailed_m, speed, sheer, surge, slow
        self._table = np.array(columns, "f4")
        self._reach_m = (5 * np.sqrt(spread[::2])).clip(_NEARBY_M).astype("f4") + _TILE_M / 2
        self.prior = _PRIOR.copy()
        fairways = cells.mean[speed > _UNDER_WAY_M_S]
        if len(fairways):
            ranks = np.arange(_SAMPLED) * len(fairways) // _SAMPLED
            usual = np.median(self.at(fairways[np.lexsort(fairways.T)[ranks]])[1, _STOPPED])
            self.prior[_STOPPED] *= np.clip((usual / _RIPE_PASSES) ** 2, _LEAST_PRIOR, 1)

    def at(self, reports: Floats) -> Floats:
        """(2, 5, n): k and N for each of _PRIOR, for (n, 4) of x, y, vx and vy."""
        counts, tiles = np.zeros((2, 5, len(reports))), reports[:, :2] // _TILE_M @ (1, 1j)
        for tile in set(tiles.tolist()):
            middle = (np.array([[tile.real], [tile.imag]], "f4") + 0.5) * _TILE_M
            near = np.logical_and(*(abs(self._table[:2] - middle) < self._reach_m))
            own = reports[tiles == tile].T[..., None].astype("f4")
            counts[..., tiles == tile] = _counts(self._table.compress(near, 1)[:, None], own)
        return counts


def _counts(cells: Array, reports: Array) -> Array:
    centre, by, way, (sailed_m, usual_m_s, sheer, surge, slow) = np.split(cells, (2, 5, 7))
    offset, speed = reports[:2] - centre, length(reports[2:]) + 1e-6
    here = falloff(whitened(by, offset)) * (sailed_m * by[0] * by[2] * _PASS_M / (2 * np.pi))
    cosine, faster = dot(reports[2:], way) / speed, (speed - usual_m_s) / surge
    alike, as_fast = here * _above((_ALIKE - cosine) / sheer), here * _above(faster)
    such = (abs(cosine) > _PARALLEL) / (1 + faster * faster / 8) ** 2
    nearby = (dot(offset, offset) < _NEARBY_M**2) * sailed_m / (2 * _NEARBY_M)
    sums = np.sum([alike, as_fast, here * such, here * slow, here, nearby * such, nearby], axis=2)
    return sums[[[0, 1, 2, 3, 4], [4, 4, 5, 4, 6]]]


def _above(deviations: Array) -> Array:
    """The upper tail of Student's t with four degrees of freedom."""
    sine = deviations / np.sqrt(4 + deviations * deviations)
    return (0.5 - 0.25 * sine * (3 - sine * sine)).clip(0)


class Evidence:
    """What a map says of the last REPORTS reports of some tracks."""

    def __init__(self, fleet_map: FleetMap, passes: Passes, tracks: Floats) -> None:
        reports, at = np.unique(tracks[:, -REPORTS:, 1:].reshape(-1, 4), False, True, axis=0)
        at, fits = at.reshape(-1, REPORTS), _fits(fleet_map, reports)
        if (ever := fleet_map.during("all")) is not fleet_map:
            # A route that rests has no candidates, and its first vessels are not odd for that.
            then, columns = fits > 0, {key: k for k, key in enumerate(fleet_map.ids)}
            for key, own in zip([*ever.ids, None], _fits(ever, reports).T, strict=True):
                column, is_shown = columns.get(key or "", -1), key is None or key in columns
                fits[:, column] += own * ~(is_shown & then[:, column])
        total, speed, (k, n) = fits.sum(axis=1), speeds(reports), passes.at(reports)
        k, n = k[:, at], n[:, at]
        # So fast a vessel's reports lie far apart. One that is off the lanes is judged by the rest.
        lost = (n[_TOO_FAST] < _FEW_PASSES) & (speed[at] > _RACING_M_S).all(axis=1, keepdims=True)
        best = n[_TOO_FAST].argmax(axis=1, keepdims=True)
        for count in k[_TOO_FAST], n[_TOO_FAST]:
            np.copyto(count, np.take_along_axis(count, best, axis=1), where=lost)
        total, speed = total[at], speed[at]
        moves, rests = speed > _UNDER_WAY_M_S, speed < REST_M_S
        each = np.log1p(n / (k + passes.prior))
        of_all = each[-1].mean(axis=1) > each[_OFF_LANE].mean(axis=1)
        for own in each, k, n:
            own[_OFF_LANE, of_all] = own[-1, of_all]
        each[_MISFIT] = -np.log(np.where(total > 0, total, 1))
        each = each * [moves, moves, moves, rests, moves | rests]

        self.surprise: Floats = (each.mean(axis=2) + each.min(axis=2)).T / 2
        """(tracks, reasons). It leans to the least, so that one wild report counts for little."""
        self.counts: Floats = np.array([k, n])[:, :_MISFIT].mean(axis=3).T
        """(tracks, 4, 2)"""
        fits[:, -1] += 1e-9  # What fits no pattern follows none.
        shares = (fits / fits.sum(axis=1, keepdims=True))[at]
        odds = shares[:, -1] * shares.mean(axis=1)
        self.patterns: Floats = odds / odds.sum(axis=1, keepdims=True)
        """(tracks, patterns + 1). The last is for none."""


def _fits(fleet_map: FleetMap, reports: Floats) -> Floats:
    """(reports, patterns + 1), and 0 where a pattern has no candidate."""
    found = fleet_map.velocity(*reports.T[:2])
    fits = np.zeros((len(reports), len(fleet_map.ids) + 1))
    fits[found.point, found.pattern] = _densities(found, reports[:, 2:]).clip(1e-22)
    return fits


def _densities(found: Candidates, velocity: Floats) -> Floats:
    """Each candidate's weight, times its density at its point's velocity."""

    def weighted(gaussians: Candidates | Parts, point: Ints) -> Floats:
        by = ellipses.whitener(gaussians.cov[:, (0, 0, 1), (0, 1, 1)].T)
        off = whitened(by, (velocity[point] - gaussians.mean).T)
        return gaussians.weight * np.exp(-dot(off, off) / 2) * by[0] * by[2] / (2 * np.pi)

    density, parts = weighted(found, found.point), found.parts
    density[parts.candidate] = 0
    np.add.at(density, parts.candidate, weighted(parts, found.point[parts.candidate]))
    return density


def match(
    fleet_map: FleetMap, passes: Passes, names: Sequence[int | str], tracks: Floats
) -> list[replies.Match]:
    found, ids, answers = Evidence(fleet_map, passes, tracks), [*fleet_map.ids, None], []
    beyond = (found.surprise - FITTED.tails.limit) / FITTED.tails.scale
    is_whole = (np.diff(tracks[:, -REPORTS:, 0]) > 0).all(axis=1)
    rarities = np.where(is_whole, 0.01 * np.exp(-beyond.max(axis=1)), 1).clip(max=1)
    for at, name in enumerate(names):
        weights, rarity = found.patterns[at].round(4), float(f"{rarities[at]:.3g}")
        ranked = (-weights).argsort(kind="stable")[: max(np.count_nonzero(weights >= _LISTED), 1)]
        patterns = [replies.Following(ids[index], float(weights[index])) for index in ranked]
        answers.append(answer := replies.Match(name, patterns, rarity, None, None))
        if rarity < _EXPLAINED:
            why = _reason(beyond[at], found.surprise[at])
            counts = found.counts[at, why].tolist() if why != _MISFIT else ()
            answer.reason, answer.text = REASONS[why], _TEXTS[why].format(*map(round, counts))
    return answers


def _reason(beyond: Floats, surprise: Floats) -> int:
    worst, counted = int(beyond.argmax()), max(_WRONG_WAY, _TOO_FAST, _STOPPED, key=surprise.item)
    return counted if worst == _MISFIT and surprise[counted] > _BEARS_OUT else worst
