"""How far to believe each particle.

A vessel has *guesses* at its place for each time: the particles, dead reckoning, and the particles'
mean, which stands for anything else. A small network reads some *signs* of each guess and of the
track. It gives the guess a weight and an ellipse, and draws it towards the mean and towards dead
reckoning. No sign names a place or a direction, so the same network serves any harbour.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.questions.ellipses import Array, dot, length
from wakemap.questions.sailing import PARTICLES, STEP_S, Sea
from wakemap.tracks import REST_M_S, speeds

STRAIGHT, OTHER = PARTICLES, PARTICLES + 1
_LEAST_M = 8.0


class Guesses(NamedTuple):
    """Each has axes of times, vessels and guesses, or can be broadcast to them."""

    moved: Array  # (2, ...) from the last report
    run_m: Array
    """About how far the vessel would sail."""
    followed: Array
    """The share of its steps in which it had a cell to follow."""
    signs: Array  # (..., signs)


class Mixture(NamedTuple):
    """Likewise."""

    weight: Array
    moved: Array  # (2, ...)
    cov: Array  # (3, ...)


def guesses(sea: Sea, tracks: Floats, seconds: Floats, north: Floats | float = 0) -> Guesses:
    steps = seconds.clip(1e-3)[:, None, None] / STEP_S
    whole = np.ceil(steps).astype(int).ravel()
    sailed = sea.sail(tracks, int(whole.max()), north)

    def then(values: Array) -> Array:
        """Of what is 0 at first."""
        padded = np.concatenate([0 * values[:1], values])
        return padded[whole] - (np.ceil(steps) - steps) * (padded[whole] - padded[whole - 1])

    def so_far(values: Array) -> Array:
        """The mean over steps. The last two guesses get that of all particles."""
        own = then(values.cumsum(axis=0)) / steps
        return np.concatenate([own, own.mean(axis=2, keepdims=True).repeat(2, axis=2)], axis=2)

    speed = speeds(tracks[:, -1])[:, None]
    run_m = (speed + 1) * steps * STEP_S
    particles = np.array([then(sailed.east_m), then(sailed.north_m)])
    straight = tracks[:, -1, 3:].T[:, None, :, None] * (speed >= REST_M_S) * steps * STEP_S
    mean = particles.mean(axis=3, keepdims=True)
    moved = np.concatenate([particles, straight, mean], axis=3)
    company = (1 / (1 + apart2(moved / run_m)[..., :PARTICLES] / 0.1**2)).mean(axis=3)
    odds = sailed.odds.astype(float)
    followed, evidence = so_far(odds / (1 + odds)), np.log1p(odds) / 3 - 1
    own = [
        *(np.log(length(moved - each) / run_m + 0.02) + 1 for each in (straight, mean)),
        np.sqrt(length(moved) / run_m) - 1,
        np.log(company.astype(float) + 0.01) + 1.5,
        so_far(evidence),
        so_far(sailed.stopped),
        so_far(np.log(sailed.pace.astype(float))),
        np.log(so_far(np.maximum.accumulate(sailed.swerve)) + 0.02) + 1.5,
        np.log(so_far(sailed.swerve[:1] + 0 * odds) + 0.02) + 2,
        np.log(so_far(sailed.spread) + 0.02) + 2,
        1 - followed,
        *(np.arcsinh(4 * dot(moved - straight, each) / run_m) for each in _bearings(tracks)),
    ]
    shared = [each[..., :PARTICLES].mean(axis=2, keepdims=True) for each in (*own, evidence[:1])]
    kinds = [np.arange(OTHER + 1) == each for each in (STRAIGHT, OTHER)]
    signs = *own, *shared, *kinds, *_of_tracks(tracks)[..., None], np.log(steps.clip(0.5) / 10), 1
    return Guesses(moved, run_m, followed, np.stack(np.broadcast_arrays(*signs), axis=-1))


def apart2(places: Array) -> Array:
    """The squared distances between the guesses of each vessel, at each time."""
    east, north = (each[..., None] - each[..., None, :] for each in places.astype("f4"))
    return east * east + north * north


def _bearings(tracks: Floats) -> Floats:
    """(3, 2, vessels, 1): its velocity, and how that has changed since the report before and since
    the oldest, each as a share of its speed."""
    velocity = tracks[..., 3:].transpose(1, 2, 0)
    both = np.array([velocity[-1], velocity[-1] - velocity[-2], velocity[-1] - velocity[0]])
    return (both / (speeds(tracks).max(axis=1) + 1))[..., None]


def _of_tracks(tracks: Floats) -> Floats:
    """Its speed; how that and its velocity have changed; and how much of that is known."""
    speed, earlier = np.log1p(speeds(tracks)), (np.diff(tracks[..., 0]) > 0).mean(axis=1)
    changes = speeds(tracks[:, :-1] - tracks[:, -1:]) / (speeds(tracks[:, -1:]) + REST_M_S)
    unsteady = np.log1p(np.array([changes.mean(axis=1), changes[:, -1]]) / 0.05) / 2
    others = np.array([speed.max(axis=1), speed.min(axis=1), speed[:, -2]]) - speed[:, -1]
    at_rest = speeds(tracks[:, -1]) < REST_M_S
    return np.array([speed[:, -1].clip(max=3) - 1.7, at_rest, *others, *unsteady, earlier == 0])


def weighed(found: Guesses, network: Sequence[Array], xp: Any = np) -> Mixture:
    """`xp` is numpy, or a stand-in that can differentiate."""
    hidden, output, direct = network
    ends = xp.tanh(found.signs @ hidden) @ output + found.signs @ direct
    odds, along, across, to_mean, to_straight = xp.exp(xp.moveaxis(ends, -1, 0).clip(-20, 20))
    odds = odds * xp.where(np.arange(OTHER + 1) < PARTICLES, found.followed, 1)
    straight, mean = found.moved[..., STRAIGHT, None], found.moved[..., OTHER, None]
    to_mean = to_mean * (np.arange(OTHER + 1) != STRAIGHT)
    moved = (found.moved + to_mean * mean + to_straight * straight) / (1 + to_mean + to_straight)
    x, y = moved * along.clip(max=2)
    round_m2 = (across.clip(max=2) * found.run_m) ** 2 + _LEAST_M**2
    cov = xp.stack([x * x + round_m2, x * y, y * y + round_m2])
    return Mixture(odds / odds.sum(axis=-1, keepdims=True), moved, cov)
