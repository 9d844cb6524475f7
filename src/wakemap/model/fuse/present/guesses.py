"""How far each cell's vessels may be off, where a watch was guessed.

The *high* reading takes it that no other source saw these vessels, and that their own sensor
watched only while it had traffic there. The *low* one takes it that each sensor watched all its
box, through every silence of up to a day that it may have, and that a caller which says nothing is
two sensors, unless its batches show that it is one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.present.exposure import Exposure
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.present.union import numbered
from wakemap.model.fuse.watches import EVER
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import hours, pulses, stays
from wakemap.model.settings import present as settings


class Factors(NamedTuple):
    """On the vessels of each cell."""

    low: Floats
    hours_low: Floats
    """For one hour of the day, in which the guessed watches may have been the only ones."""
    high: Floats
    may_be_blind: NDArray[np.bool_]
    """Whether its traffic has fallen silent, which may be its sensor's silence."""


def factors(census: Census, cells: Traffic, labels: Ints, exposure: Exposure) -> Factors | None:
    """None if every watch is stated. `labels` has each component's pattern, or -1."""
    watches, count = census.watches, len(cells.x)
    flags = [(its.roves, its.idles, its.is_alone) for its in watches.each]
    roves, idles, is_alone = np.reshape(flags, (-1, 3)).T > 0
    is_guessed = exposure.guessed_s > 1e-6
    if watches.guessed.any():
        is_guessed[exposure.guessed.reliefs.point] = True
    if not (is_guessed.any() or roves.any() or idles.any()):
        return None
    (low, hours_low, high), may_be_blind = np.ones((3, count)), np.zeros(count, bool)
    used_s, label = exposure.fleet[EVER], labels[cells.component]
    # A pattern that falls silent in a large square may have lost its sensor.
    squares = stays.tiles_of(cells.x, cells.y, settings.STATION_M) * (label >= 0)
    place = numbered(label << 24 | squares)
    pause_s = _least(place, pulses.silence_s(census.records)[cells.component])[place]
    lapses_s, unsure_s = np.hstack([its.silent_s for its in watches.each])[:, cells.component]

    if len(at := np.flatnonzero(is_guessed)):
        life, lives = _lives(cells, place, label >= 0)
        fewest_s = _beside_stated(exposure.guessed.fewest_s(life, lives), census, cells, exposure)
        paused_s = (np.maximum(pause_s, lapses_s) - unsure_s).clip(0)  # Those are left out already.
        high[at] = np.maximum(used_s / _less(fewest_s, paused_s), 1)[at]
        most_s, latest_t = exposure.guessed.most_s()
        low[at] = np.minimum(used_s / (most_s + exposure.stated_s + 1), 1)[at]
        only_s = np.where(exposure.guessed_s > 1e-6, exposure.guessed_s, np.inf)
        hours_low[at] = np.minimum(only_s / (most_s + 1), low)[at]
        silent_s = np.maximum(exposure.now, latest_t) - lives[1, life]
        may_be_blind[at] = silent_s[at] > settings.GAP_S

    if len(at := np.flatnonzero(idles[cells.stream])):
        component, stream = cells.component[at], cells.stream[at]
        own = numbered(place[at] << 24 | stream)
        first_s, last_s = census.ago_s[:, component].astype(float)
        first_s, last_s = -_least(own, -first_s)[own], _least(own, last_s)[own]
        all_s = np.maximum(watches.shares[component] * watches.seconds[stream], first_s)
        nights = np.maximum((first_s - last_s) // (hours.DAY * hours.HOUR_S), 1)
        paused_s = np.maximum(nights * pause_s[at], lapses_s[at])
        busy_s = _less(first_s - last_s + settings.THIN_S, paused_s)
        high[at] = np.maximum(high[at], all_s / busy_s)
        may_be_blind[at] |= last_s > settings.GAP_S

    unsaid = (1 - pulses.shares(census.records).sum(axis=0)).clip(0)
    slow = settings.SLOW_LEEWAY ** (census.sums[:, 0] > settings.SLOW_S * census.records["count"])
    fewer = np.where(is_alone[census.stream], slow, settings.UNSAID_SENSORS) ** -unsaid
    more = np.where(roves[census.stream], settings.ROVING_LEEWAY, slow) ** unsaid
    fewer, more = fewer[cells.component], more[cells.component]
    return Factors(low * fewer, hours_low * fewer, high * more, may_be_blind)


def _lives(cells: Traffic, place: Ints, is_listed: NDArray[np.bool_]) -> tuple[Ints, Floats]:
    """Each cell's column of (2, k) times, between which its sensor has had traffic there: that of
    its `place`, or of any pattern that its stream has seen in the same small square."""
    square = numbered(cells.stream << 24 | stays.tiles_of(cells.x, cells.y, settings.SQUARE_M))
    edges = [
        np.minimum(_least(place, t)[place], _least(square, np.where(is_listed, t, np.inf))[square])
        for t in (cells.life[0], -cells.life[1])
    ]
    lives, life = np.unique(edges[0] - 1j * edges[1], return_inverse=True)
    return life, np.array([lives.real - settings.THIN_S, lives.imag + settings.THIN_S])


def _beside_stated(own_s: Floats, census: Census, cells: Traffic, exposure: Exposure) -> Floats:
    """A cell's stream may also have stated a watch there, which may have seen up to twice the share
    of its vessels that it has of its component's. A body does not tell that share from a file's."""
    stated_s = np.where(exposure.states_its_own, exposure.stated_s.clip(1), np.inf)
    filed = np.array([its.filed for its in census.watches.each])[census.stream]
    share = (2 * pulses.shares(census.records).sum(axis=0) * ~filed).clip(max=1)[cells.component]
    rates = 1 / own_s, 2 / (own_s + stated_s), share / stated_s + (1 - share) / own_s
    return np.where(own_s < np.inf, 1 / np.max(rates, axis=0).clip(1e-30), stated_s)


def _less(seconds: Floats, pause_s: Floats) -> Floats:
    """The longest pause of some traffic may have been its sensor's, and so may all its lapses."""
    return np.maximum(seconds - pause_s, seconds * settings.LEAST_UNPAUSED)


def _least(groups: Ints, values: Floats) -> Floats:
    np.minimum.at(least := np.full(groups.max(initial=-1) + 1, np.inf), groups, values)
    return least
