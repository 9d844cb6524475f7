"""Particles that sail from cell to cell, as a vessel might.

At each step a particle draws one of the cells ahead, by its traffic and by how well it suits, or
else keeps its own way. It steers towards that cell's velocity, at the vessel's own pace. A slow one
may stop, and later go back the way that it came.

Every vessel gets the same draws, and no choice rests on more than arithmetic and square roots. So a
path depends neither on the processor nor on the other vessels in the call.
"""

from functools import cache
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model import MapCells
from wakemap.questions import ellipses, helm
from wakemap.questions.ellipses import ROUND, Array, dot, falloff, length, to_port, whitened
from wakemap.questions.shortlists import LISTED, Shortlists
from wakemap.tracks import APART_S, speeds

PARTICLES, STEP_S = 32, 40
_RIDGE_M = 50
"""A linear field takes no slope from much less of a spread."""
_NOISE_M_S, _STEERAGE_M_S, _MOST_PACE = 1.4, 0.3, 4


class Sailed(NamedTuple):
    """Each has axes of steps, from the last report on, and then of vessels and of particles."""

    east_m: Array
    north_m: Array
    odds: Array
    """Of all the cells that it could follow in that step, against its own way."""
    stopped: Array
    pace: Array
    """Its speed over that of the traffic that it follows."""
    swerve: Array
    """How far its course is from that traffic's, in about radians."""
    spread: Array
    """How far that traffic's own courses differ."""


class Sea:
    """What the particles need of a map's cells. One more, of zeros, stands for no cell."""

    def __init__(self, cells: MapCells) -> None:
        place, velocity = cells.mean.T[:2], cells.mean.T[2:]
        cov = np.sum([column[:, None] * column for column in cells.root.T.copy()], axis=0)
        slope, way = _slope(cov), velocity / (length(velocity) + 1e-9)
        explained = [dot(slope[i], cov[2 + j]) for i, j in ((0, 0), (0, 1), (1, 1))]
        scatter = ellipses.of(cells.root[:, 2:]) - explained
        blur = ellipses.outer(helm.BLUR_ALONG * velocity) + ROUND * helm.BLUR_M_S**2
        blur += ellipses.outer(helm.BLUR_ACROSS * to_port(velocity))
        by_place = ellipses.whitener(ellipses.of(cells.root[:, :2]) + ROUND * helm.BLUR_M**2)
        by_velocity, traffic = ellipses.whitener(scatter + blur), _traffic(cells)
        peak = traffic * by_place[0] * by_place[2] * by_velocity[0] * by_velocity[2]
        self._fits = _table(*place, *by_place, *velocity, *slope[0], *slope[1], *by_velocity, peak)

        bent = helm.CELL_BEND * slope + helm.PIECE_BEND * _slope(_of_pieces(cells, cov))
        change = STEP_S * dot(bent.swapaxes(0, 1), velocity) / (dot(velocity, velocity) + 0.25)
        turn = dot(change, to_port(velocity)).clip(-1, 1)
        gain = (1 + dot(change, velocity)).clip(0.3, 2.5) / np.sqrt(1 + turn * turn)
        spread = np.array([ellipses.variance(scatter, each) for each in (way, to_port(way))])
        self._ways = _table(*np.sqrt(12 * spread.clip(0)), gain, turn)
        self._shortlists = Shortlists(cells, traffic)

    def sail(self, tracks: Floats, steps: int, north: Floats | float = 0) -> Sailed:
        """`tracks` are as `Tracks.up_to` gives them, and `north` is `Area.true_north` at each."""
        last, change = tracks[:, -1].T, (tracks[:, -1] - tracks[:, -2]).T
        real = 1 - _NOISE_M_S**2 / (_NOISE_M_S**2 + dot(change[3:], change[3:]))
        trend = change[3:] * real * helm.TREND_S / change[0].clip(APART_S)
        slow = helm.SLOW_M_S + helm.SLOW_SHARE * speeds(tracks).max(axis=1)
        # `wish` is the velocity that it would have next, at the pace of the traffic.
        start, velocity, wish, slow_m_s = (
            each.astype("f4").repeat(PARTICLES, axis=-1)
            for each in (last[1:3], last[3:], last[3:] + trend, slow)
        )
        east = ellipses.heading(north + 0 * last[0]).astype("f4").repeat(PARTICLES, axis=-1)
        moved, stopped, pace, log = 0 * start, np.zeros(len(slow_m_s), bool), 1 + 0 * slow_m_s, []
        for step in range(steps):
            pick, halt, surge, sheer = np.tile(_draws(step), len(tracks))
            ahead = ellipses.turned(moved + helm.LOOK_S * velocity, east)
            cell, usual, odds = self._choose(start + ahead, wish, pick)
            along, across, gain, turn = self._ways.take(cell, axis=1)
            follows, speed, usual_m_s = gain > 0, length(wish) + 1e-4, length(usual) + 1e-4
            course = wish / speed
            if not step:
                pace = np.where(follows, speed / usual_m_s, 1).clip(1 / _MOST_PACE, _MOST_PACE)
                speed /= pace
            swerve = follows * length(usual / usual_m_s - course)
            spread = across / usual_m_s.clip(1)
            usual += to_port(usual) * helm.SHEER * (sheer - 0.5) * spread
            course += follows * (helm.RUDDER * (usual / usual_m_s - course))
            usual_m_s = (usual_m_s + helm.SURGE * (surge - 0.5) * along).clip(_STEERAGE_M_S)
            speed += follows * (helm.THROTTLE * (usual_m_s - speed))

            fast = np.square(np.square(speed * pace / slow_m_s))
            leaves = stopped & (halt < helm.LEAVE)
            stopped = np.where(stopped, ~leaves, follows & (halt * (1 + fast) < helm.STOP))
            speed = np.where(stopped, speed.clip(max=1), np.where(leaves, -speed, speed))
            wish = course * speed / (length(course) + 1e-9)
            before, velocity = velocity, ~stopped * pace * wish
            moved = moved + STEP_S / 2 * (before + velocity)
            wish = np.where(follows & ~stopped, gain * (wish + turn * to_port(wish)), wish)
            log.append((*moved, odds, stopped, pace, swerve, spread))
        return Sailed(*np.array(log).reshape(steps, -1, len(tracks), PARTICLES).swapaxes(0, 1))

    def _choose(self, place: Array, wish: Array, pick: Array) -> tuple[Array, Array, Array]:
        """Each particle's cell, the velocity of that at its place, and the odds of any cell."""
        listed = self._shortlists.at(place, wish)
        fits = np.split(self._fits.take(listed, axis=1, mode="clip"), (2, 5, 7, 9, 11, 14))
        centre, by_place, usual, east_slope, north_slope, by_velocity, (odds,) = fits
        offset = place[:, None] - centre
        deviations = whitened(by_place, offset)
        offset /= np.sqrt((dot(deviations, deviations) / 6).clip(1))  # No slope goes on for ever.
        usual[0] += dot(east_slope, offset)
        usual[1] += dot(north_slope, offset)
        odds *= falloff(deviations) * falloff(whitened(by_velocity, wish[:, None] - usual))
        for row in range(1, LISTED):  # Four times as fast as `cumsum`.
            odds[row] += odds[row - 1]
        drawn = pick * (odds[-1] + helm.OWN_WAY)
        at = (odds[:-1] < drawn).sum(axis=0) * len(pick) + np.arange(len(pick))
        cell = np.where(drawn < odds[-1], listed.take(at), -1)
        return cell, usual.reshape(2, -1).take(at, axis=1), odds[-1] / helm.OWN_WAY


@cache
def _draws(step: int) -> Array:
    """(4, PARTICLES): shares that are evenly spread, in four orders. Numpy promises the same raw
    bits in every release, which it does not for a shuffle."""
    order = np.random.PCG64(step).random_raw((4, PARTICLES)).argsort(axis=1)
    return ((order + 0.5) / PARTICLES).astype("f4")


def _table(*columns: Array) -> Array:
    return np.pad(np.array(columns, "f4"), [(0, 0), (0, 1)])


def _traffic(cells: MapCells) -> Floats:
    """How strongly each cell draws. It is a root of its vessel time, since a choice by vessel time
    at every step would drain quiet lanes into busy ones. A lane that is idle at the map's time
    keeps a little, for the vessel that is on it all the same."""
    busier = cells.vessels / cells.usual + 0.02
    return np.sqrt(500 * cells.seconds * busier * cells.usual.sum() / (busier @ cells.usual))


def _slope(cov: Array) -> Array:
    """(2, 2, n): how vx, and then vy, change with x and y. `cov` is (4, 2 or more, n)."""
    xx, xy, yy = cov[0, 0] + _RIDGE_M**2, cov[0, 1], cov[1, 1] + _RIDGE_M**2
    return np.array([(yy * x - xy * y, xx * y - xy * x) for x, y in cov[2:, :2]]) / (
        xx * yy - xy * xy
    )


def _of_pieces(cells: MapCells, cov: Array) -> Array:
    """(4, 2, n): the covariances in each cell's whole piece."""
    share = cells.seconds / np.bincount(cells.piece, cells.seconds)[cells.piece]

    def mean(column: Array) -> Array:
        return np.bincount(cells.piece, share * column)[cells.piece]

    off = [column - mean(column) for column in cells.mean.T]
    return np.array([[mean(cov[i, j] + off[i] * off[j]) for j in (0, 1)] for i in range(4)])
