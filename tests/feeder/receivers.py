"""Vessels on lanes, receivers that hear some of their reports, and feeds with no network."""

from collections import Counter, deque
from dataclasses import replace

import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.feeder.hearing import Hearing, squares_of
from wakemap.feeder.ownership import Owner, Ownership, Span


def lanes(seed, seconds, size_m=20_000, an_hour=(30, 60, 120), every_s=10):
    """Five straight lanes, which are full from the start. Times begin at 0."""
    rng, rows = np.random.default_rng(seed), []
    for lane in range(5):
        way = np.exp(1j * np.pi * (lane / 2.5 + rng.uniform(-0.05, 0.05)))
        middle = size_m * (0.5 + 0.5j + 1j * way * rng.uniform(0.07, 0.22))
        speed, length_m = rng.uniform(6, 10), 0.75 * size_m
        count = rng.poisson(rng.choice(an_hour) * (seconds + length_m / speed) / 3600)
        for vessel, start_s in enumerate(rng.uniform(-length_m / speed, seconds, count)):
            t = np.arange(0, length_m / speed, every_s)
            xy = middle + way * (speed * t - length_m / 2 + 1j * rng.normal(0, 60))
            v = way * speed + rng.normal(0, 0.2, (len(t), 2)) @ (1, 1j)
            mmsi = np.full(len(t), 367_000_000 + 10_000 * lane + vessel)
            rows.append(np.c_[t + start_s, xy.real, xy.imag, v.real, v.imag, mmsi])
    table = np.concatenate(rows)
    table = table[(table[:, 0] >= 0) & (table[:, 0] < seconds)]
    *columns, track = table[table[:, 0].argsort()].T
    return Batch(*columns, track.astype(np.int64))


class Receivers:
    """Each hears 70 to 95% nearby, fades at its own range, and has a shadow of 45 degrees. They
    `stand`, `patrol` a circle of 1 km, or `roam` the whole area, at 15 m/s."""

    def __init__(self, seed, count, size_m=20_000, motion="stand", ranges=(0.4, 0.8)):
        self._rng = rng = np.random.default_rng([seed, count])
        self.count, self._motion, self._size_m = count, motion, size_m
        self._stops = rng.uniform(0.1, 0.9, (count, 400, 2)) @ (1, 1j) * size_m
        self._stops_s = np.c_[np.zeros(count), abs(np.diff(self._stops)).cumsum(axis=1) / 15]
        self._range_m = rng.uniform(*ranges, count) * size_m
        self._share = rng.uniform(0.7, 0.95, count)
        self._shadow = np.exp(2j * np.pi * rng.random(count))

    def at(self, t):
        if self._motion == "roam":
            return np.array(list(map(np.interp, [t] * self.count, self._stops_s, self._stops)))
        circle = 1000 * self._shadow * np.exp(0.015j * t)
        return self._stops[:, 0] + circle * (self._motion == "patrol")

    def hear(self, t, rows):
        """For each receiver, which of these rows it hears."""
        away = rows.x + 1j * rows.y - self.at(t)[:, None]
        fading = np.minimum(10 * (abs(away) / self._range_m[:, None] - 1), 50)
        chance = self._share[:, None] / (1 + np.exp(fading))
        shaded = abs(np.angle(away * self._shadow[:, None])) < np.pi / 8
        shaded &= abs(away) > 0.1 * self._size_m
        return self._rng.random(chance.shape) < chance * ~shaded


class Feed:
    """Its owned water reaches the others `NEWS_S` late."""

    NEWS_S = 15

    def __init__(self, name, craft, now_s=0):
        self.name, self.hearing, self.ownership = name, Hearing(Area()), Ownership()
        self.ownership.join(name, craft)
        self.began_s = self.now_s = now_s
        self.news, self.known = deque(), {}

    def step(self, now_s, rows, at):
        seconds = self.hearing.hear(rows, at, rows.t - self.began_s)
        if now_s // 30 != self.now_s // 30:
            self.hearing.revise()
        grades, rows = self.hearing.grades, replace(rows, seconds=seconds)
        self.ownership.kept.append(
            Span(self.now_s, now_s, set(grades), rows, now_s - self.now_s, now_s)
        )
        sent, self.now_s = self.ownership.step(now_s, grades, list(self.known.values())), now_s
        self.news.append(Owner(self.name, dict(self.ownership.owned), self.began_s, now_s, now_s))
        while len(self.news) > 1 and self.news[1].until_s <= now_s - self.NEWS_S:
            self.news.popleft()
        return sent

    def learn_of(self, other):
        if other.news and (news := other.news[0]).until_s <= other.now_s - self.NEWS_S:
            self.known[other.name] = news._replace(until_s=other.now_s)


class Totals:
    """Vessel time and watched time by square."""

    def __init__(self):
        self.seconds, self.watched_s, self.rows = Counter(), Counter(), 0

    def add(self, span):
        self.watched_s.update(dict.fromkeys(span.squares, span.seconds))
        self.rows += len(span.rows)
        moving = span.rows[np.hypot(span.rows.vx, span.rows.vy) > 0.52]
        for square, seconds in zip(squares_of(moving).tolist(), moving.seconds, strict=True):
            self.seconds[square] += seconds

    def vessels(self):
        return {
            square: seconds / self.watched_s[square] for square, seconds in self.seconds.items()
        }


def run(rows, receivers, step_s=10, faults=False, placed=True):
    """Gives each step's feeds, the spans that each sends, and which rows each heard. With `faults`
    the fleet is split for the middle third, and each craft is off for a minute in every twenty."""
    count, ends_s = receivers.count, np.arange(step_s, rows.t[-1] + step_s, step_s)
    feeds = [Feed(f"craft-{k}", count) for k in range(count)]
    parts = np.split(np.arange(len(rows)), rows.t.searchsorted(ends_s[:-1]))
    for now_s, part in zip(ends_s.tolist(), parts, strict=True):
        heard, at, sent = receivers.hear(now_s, rows[part]), receivers.at(now_s), []
        sides = 2 if faults and 1 < 3 * now_s / ends_s[-1] < 2 else 1
        on = [k for k in range(count) if not faults or (now_s + 1200 * k / count) % 1200 < 1140]
        for k in on:
            if feeds[k].now_s < now_s - step_s:
                feeds[k] = Feed(feeds[k].name, count, now_s - step_s)
            for other in on:
                if other != k and (other - k) % sides == 0:
                    feeds[k].learn_of(feeds[other])
            spans = feeds[k].step(now_s, rows[part][heard[k]], complex(at[k]) if placed else None)
            sent += [(k, span) for span in spans]
        yield feeds, sent, heard[on]
