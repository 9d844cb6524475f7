"""Random mixes of sensors, rates, orders of arrival, reliefs, wrong clocks and far rows.

A `Mix` is some hours of three lanes: one stays, one closes and one opens. Its `faults` say how the
rows reach the fleet. Whatever they are, the lanes must read as they do when one craft gets the
same rows in order, on a right clock. Its sensors give their rows' ages, or are `silent`: they give
neither ages nor a watch. `python tests/mixes.py FIRST LAST [silent [unset]]` tries those seeds.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from passages import HOUR_S, START_T, Fleet, batch_of, cut, in_order, lane

from wakemap.batch import Disc, Watch

TIME = np.eye(6)[0]
YEAR_S = 365 * 24 * HOUR_S
HOURS = 2.5
END_T = START_T + HOURS * HOUR_S
WATER = Disc(8000, 10_000, 7000)
WRONG = [200, HOUR_S, 5 * HOUR_S, YEAR_S, -200, -HOUR_S, -72 * HOUR_S, -START_T]
"""By how many seconds a clock may be off."""


@dataclass
class Sent:
    at: float
    """When it arrives, by a right clock."""
    rows: np.ndarray
    sensor: int = 0
    craft: str = "first"
    ended_t: float = 0.0
    """The end of the time that it covers, by a right clock."""
    off_s: float = 0.0
    """The error of its sensor's clock."""


class Mix:
    def __init__(self, seed, silent=False, clock_unset=False):
        self.rng = rng = np.random.default_rng(seed)
        self.every_s, self.span_s = int(rng.choice([10, 20, 30, 60])), int(rng.choice([30, 60]))
        lanes = []
        for number, hours in enumerate([(-0.3, HOURS), (-0.3, 0.8), (1.7, HOURS)]):
            velocity = rng.uniform(5, 9) * np.exp(2j * np.pi * rng.random())
            middle, an_hour = 8000 + 5000j * (number + 1), rng.choice([60, 120, 240])
            lanes.append(lane(rng, middle, velocity, hours, self.every_s, an_hour=an_hour))
        self.rows, self.outage, self.turns = in_order(*lanes), (0, 0), []
        self.stated, self.neighbour = rng.random(2) < 0.5
        """Whether its sensors state their watch, and whether other craft keep the time."""
        self.silent, self.live = silent, self.stated or not silent
        """Unless it is live, it is sent far faster than real time."""
        self.clock_unset = clock_unset
        """Whether the craft's own clocks began in 1970, so that they tell only the pace."""
        self.faults, self.sent = [], []
        if self._has("outage", 0.2):
            start_t = START_T + rng.uniform(0.2, 1.9) * HOUR_S
            self.outage = start_t, start_t + rng.uniform(400, 1200)
        self.rows = self._watched(self.rows)
        if self._has("files", 0.15):
            self._files()
            return
        second = np.zeros(len(self.rows), bool)
        if self._has("two sensors", 0.4):
            by_water, by_track = self.rows[:, 2] > 10_500, self.rows[:, 5] % 20 < rng.choice([3, 9])
            second = by_water if self._has("in other water", 0.4) else by_track
        for sensor in 0, 1:
            self._send(self.rows[second == sensor], sensor)
        for fault, chance in (
            (self._second_sensor, 0.7 * second.any()),
            (self._step, 0.3 * (not second.any())),
            (self._relief, 0.25),
            (self._backlog, 0.25),
            (self._late, 0.25),
            (self._resent, 0.15),
            (self._minority, 0.35),
            (self._far_row, 0.2),
        ):
            if rng.random() < chance:
                self.faults.append(fault())

    def _has(self, fault, chance):
        self.faults += [fault] * (has := bool(self.rng.random() < chance))
        return has

    def _watched(self, rows):
        t, (start_t, end_t) = rows[:, 0], self.outage
        return rows[(t > START_T) & (t < END_T) & ((t < start_t) | (t > end_t))]

    def _send(self, rows, sensor):
        for batch in cut(rows, self.span_s) if len(rows) else ():
            due_t = (batch[0, 0] // self.span_s + 1) * self.span_s
            self.sent.append(Sent(due_t + sensor / 10, batch, sensor, ended_t=due_t))

    def _between(self, hours, seconds, sensor=0):
        start_t = START_T + self.rng.uniform(*hours) * HOUR_S
        own = (each for each in self.sent if each.sensor == sensor)
        return [each for each in own if start_t < each.at < start_t + seconds]

    def _files(self):
        """By time and by receiver, in any order, in full batches."""
        rng, self.live, self.stated, self.neighbour = self.rng, False, False, False
        halves = [self.rows[self.rows[:, 5] % 2 == half] for half in (0, 1)]
        files = halves if rng.random() < 0.4 else [self.rows]
        files = [cut(part) for rows in files for part in np.array_split(rows, rng.integers(1, 7))]
        way = -1 if self._has("newest first", 0.2) else 1
        batches = [batch for k in rng.permutation(len(files)) for batch in files[k][::way]]
        self.sent = [Sent(START_T + k, batch) for k, batch in enumerate(batches)]

    def _second_sensor(self):
        own = [each for each in self.sent if each.sensor]
        if self.rng.random() < 0.3:
            late_s = self.rng.choice([30, 300, 900])
            for each in own:
                each.at += late_s
            return f"second trails {late_s}"
        off_s = self.rng.choice(WRONG)
        for each in own:
            each.off_s = off_s
        rivals = 2 * sum(len(each.rows) for each in own) > 0.8 * len(self.rows)
        if self.silent and rivals and not self.neighbour:
            self.faults.append("either clock")
        return f"second clock {off_s}"

    def _step(self):
        """One that falls behind may stay so. One that is ahead for good looks like an outage."""
        off_s = self.rng.choice(WRONG)
        for_good = bool(off_s < 0 and self.rng.random() < 0.5)
        hours, seconds = (
            ((1.8, 2.2), np.inf) if for_good else ((0.2, 2), self.rng.uniform(60, 1200))
        )
        for each in self._between(hours, seconds):
            each.off_s = off_s
        return f"step {off_s}" + " for good" * for_good

    def _relief(self):
        times = self.rng.uniform(START_T + 600, END_T - 600, self.rng.integers(1, 5))
        self.turns = np.sort(times)
        for each in self.sent:
            each.craft = self._on_duty(each.at)
        return f"relief {len(times)}"

    def _on_duty(self, t):
        return ("first", "relief")[np.searchsorted(self.turns, t) % 2]

    def _backlog(self):
        held = self._between((0.2, 1.5), self.rng.uniform(120, 1500))
        pace = self.rng.choice([1, 5, 1000])
        for k, each in enumerate(held):
            each.at = held[-1].at + self.span_s * (1 + k / pace) + 1
        return f"backlog {pace}"

    def _late(self):
        for k in self.rng.integers(len(self.sent), size=15):
            self.sent[k].at += self.rng.uniform(0, 1500)
        return "late"

    def _resent(self):
        for k in self.rng.integers(len(self.sent), size=8):
            each = self.sent[k]
            self.sent.append(replace(each, at=each.at + self.rng.uniform(0, 300)))
        return "resent"

    def _minority(self):
        """A thin lane far away, whose clock is wrong."""
        rng = self.rng
        rows = in_order(lane(rng, 30_000 + 30_000j, 6, (rng.uniform(0.1, 2), HOURS), an_hour=10))
        kind = rng.choice([*WRONG, *["stopped", "random"] * self.silent])
        where = rng.choice([*["same"] * self.silent, "own", "other"])
        hosts = {each.at: each for each in self.sent if not each.sensor}
        before = len(self.sent)
        self._send(self._watched(rows), 2)
        for each in self.sent[before:]:
            t, each.craft = each.rows[:, 0], where if where == "other" else self._on_duty(each.at)
            if kind in ("stopped", "random"):
                t[:] = rng.uniform(0, 4e9, len(t)) * (kind == "random")
            else:
                each.off_s = int(kind)
            host = hosts.get(round(each.at))
            if where == "same" and host and 3 * len(t) < len(host.rows) <= 200 - len(t):
                own = each.rows + (each.off_s - host.off_s) * TIME
                host.rows, each.rows = np.vstack([host.rows, own]), own[:0]
        return f"minority {kind} {where}"

    def _far_row(self):
        each = self.sent[self.rng.integers(len(self.sent))]
        row = [each.rows[:, 0].max(initial=0), *self.rng.uniform(22_000, 39_000, 2), 0, 0, 7]
        self.sent.append(Sent(each.at + 0.01, np.array([row]), 4, each.craft, each.ended_t))
        return "far row"

    def folded(self):
        fleet, sent = Fleet(), [each for each in self.sent if len(each.rows)]
        for t in np.arange(START_T, END_T + 1, self.span_s) if self.neighbour else ():
            for craft in "east", "west":
                sent.append(Sent(t - 0.5, np.array([[t - 1, 35_000, 1000, 0, 0, 1]]), 3, craft, t))
        for each in sorted(sent, key=lambda each: each.at):
            batch = batch_of(each.rows + each.off_s * TIME)
            if self.silent:
                fast_t = START_T + 30 * 24 * HOUR_S + 0.002 * (each.at - START_T)
                arrived_t = each.at if self.live else fast_t
                if self.clock_unset:
                    arrived_t = 1 + (each.at - START_T + 60) * (1 if self.live else 0.002)
                fleet.add(each.craft, replace(batch, arrived_t=arrived_t))
                continue
            if self.live:
                ages_s = (each.at - each.rows[:, 0]).clip(0)
                batch = replace(batch, age_s=ages_s, arrived_t=each.at)
            if self.stated and each.sensor < 2:
                ended_t, age_s = each.ended_t + each.off_s, each.at - each.ended_t
                seconds = self.span_s - self._outage_s(each.ended_t)
                batch = replace(batch, watch=Watch(ended_t, seconds, WATER, age_s=age_s))
            fleet.add(each.craft, batch)
        return fleet

    def _outage_s(self, ended_t):
        """Of the span that ends then."""
        return float(np.diff(np.clip(self.outage, ended_t - self.span_s, ended_t))[0])

    @cached_property
    def fleet(self):
        return self.folded()

    @cached_property
    def right(self):
        return described(Fleet().fold("first", *cut(self.rows, self.span_s)))

    def misses(self):
        """The lanes whose margins lack the vessels that the same rows give in order."""
        maps, missed = (self.fleet.map(), self.fleet.map("all")), []
        lanes = sorted(
            (p for p in maps[1].patterns if p.extent[1] < 20_000), key=lambda p: p.extent[1]
        )
        for number, (own, (_, *true, _, _)) in enumerate(zip(lanes, self.right, strict=True)):
            for name, its, vessels in zip(("now", "all"), maps, true, strict=True):
                low, high, _ = its.margin(own.id)
                missed += [f"{name}[{number}] {low:.1f} to {high:.1f} for {vessels:.1f}"] * (
                    not low <= vessels <= high
                )
        return missed

    def errors(self):
        right, found = self.right, described(self.fleet)
        if [each[0] for each in found] != [each[0] for each in right]:
            return [f"states {[each[0] for each in found]}"]
        errors, dated = [], "either clock" not in self.faults
        for number, (own, true) in enumerate(zip(found, right, strict=True)):
            for k, name in enumerate(("now", "all", "first", "last")[: 4 if dated else 2], 1):
                if abs(own[k] - true[k]) > (max(0.1 * true[k], 0.5) if k < 3 else 600):
                    shown = f"{own[k]:.1f} for {true[k]:.1f}" if k < 3 else own[k] - true[k]
                    errors.append(f"{name}[{number}] {shown}")
        return errors


def assert_right(mix):
    """A relief that states no watch may not have watched a lane that it never saw. That can
    change the lane's state, and its long run within the margin, but no date and no present."""
    errors = mix.errors()
    if len(mix.turns) and (mix.silent or not mix.stated):
        assert not mix.misses()
        errors = [each for each in errors if not each.startswith(("states", "all"))]
    assert not errors


def described(fleet, south_of_m=20_000):
    """By lane: its state, its vessels now and in the long run, and its first and last time."""
    ever, now = fleet.map("all"), fleet.map()
    found = [p for p in ever.patterns if p.extent[1] < south_of_m]
    return [
        (p.state, now.resolve(p.id).vessels, p.vessels, p.first_seen, p.last_seen)
        for p in sorted(found, key=lambda pattern: pattern.extent[1])
    ]


def _tried(seed):
    mix = Mix(seed, "silent" in sys.argv, "unset" in sys.argv)
    errors = mix.errors() and [*mix.errors(), *(f"outside: {each}" for each in mix.misses())]
    kind = "live" if mix.silent else "stated"
    setting = [f"{mix.every_s}/{mix.span_s} s", *[kind] * int(mix.stated)]
    return mix.faults, setting + ["neighbour"] * int(mix.neighbour), errors


if __name__ == "__main__":
    seeds, drawn, failed = range(*map(int, sys.argv[1:3])), Counter(), Counter()
    with ProcessPoolExecutor(4) as pool:
        for seed, (faults, setting, errors) in zip(seeds, pool.map(_tried, seeds), strict=True):
            kinds = {"any", *(fault.split()[0] for fault in faults)}
            drawn.update(kinds)
            if errors:
                failed.update(kinds)
                print(seed, *(", ".join(part) for part in (setting, faults, errors)), sep=" | ")
    print(", ".join(f"{kind} {failed[kind]}/{count}" for kind, count in drawn.most_common()))
