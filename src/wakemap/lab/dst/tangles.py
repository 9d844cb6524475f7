"""Fleets that heal to uneven, sparse links and stay on them, with their load going on.

Storms demand agreement only once all links are perfect and the sensors quiet. Here the demand is
the rule of spreading itself: whatever one craft holds at any moment reaches every craft that a
chain of two-way links joins to it, within 30 s. In the end every craft must save.

`python -m wakemap.lab.dst.tangles 7` replays one; `0 999` searches many.
"""

import os
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from functools import partial
from itertools import combinations, pairwise
from math import inf
from random import Random
from typing import Any, TextIO

import click
import numpy as np

from wakemap.lab.dst import toy
from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.plans import Plan, Step
from wakemap.lab.dst.world import CALM, Links, Trace, Weather
from wakemap.replication.craft import Craft

Pair = tuple[int, int]
Ways = dict[Pair, Weather]
"""By sending and receiving craft."""
DIRECT, RADIO, GATEWAY = "drg"


class Late(Violation):
    """News has not spread in time, but nothing is wrong with it."""


def both(pairs: Iterable[Pair], rtt_s: float = 0.002, loss: float = 0.0) -> Ways:
    weather = Weather(rtt_s / 2, 0.002 + rtt_s / 50, loss)
    return {way: weather for a, b in pairs for way in ((a, b), (b, a))}


def clique(crafts: Iterable[int], rtt_s: float = 0.002, loss: float = 0.0) -> Ways:
    return both(combinations(crafts, 2), rtt_s, loss)


class Tangle(Fleet):
    """`kinds` has a letter for each craft. All have met, and then get the links of `join`."""

    def __init__(
        self,
        kinds: str,
        seed: int = 0,
        whole_bytes: int = 0,
        trace: Trace | None = None,
    ) -> None:
        super().__init__(len(kinds), seed, trace)
        self.busy: Collection[int] = ()
        """The craft whose sensors send."""
        self.period_s = 1.0
        for host, kind in zip(self.hosts, kinds, strict=True):
            host.crash()
            host.settings = replace(host.settings, short_range=kind != DIRECT, direct=kind != RADIO)
            host.codec = toy.bulky(whole_bytes)
        for host in self.hosts:
            self.boot(host)
            phase_s = self.clock.generator("load", host.me).random()
            self.clock.after(phase_s, partial(self._load, host.me))
        wired = (craft for craft, kind in enumerate(kinds) if kind != RADIO)
        self.join(clique(wired), clique(c for c, kind in enumerate(kinds) if kind != DIRECT))
        self.settle()
        self.clock.run(3)

    def _load(self, craft: int) -> None:
        if craft in self.busy and len(self.sensors[craft].undecided) < 2:
            self.sensors[craft].submit()
        self.clock.after(self.period_s, partial(self._load, craft))

    def join(self, wires: Ways, air: Ways | None = None) -> None:
        """These are all the links from now on. On the air, no frame overtakes another."""
        air = {way: replace(weather, jitter_s=0.0) for way, weather in (air or {}).items()}
        self.network.wires, self.network.air = self._links(wires), self._links(air)

    def _links(self, ways: Ways) -> Links:
        return {(self.hosts[a].address, self.hosts[b].address): w for (a, b), w in ways.items()}

    def pour(self, batches: int, crafts: Collection[int]) -> None:
        """About so many at each, ten a second."""
        before = self.busy, self.period_s
        self.busy, self.period_s = crafts, 0.1
        self.clock.run(1 + batches / 10)
        self.busy, self.period_s = before

    def renew_roster(self, told: Host) -> None:
        self._change_roster()
        self.announce_roster(told)

    def _running(self, among: Collection[int]) -> list[tuple[Host, Craft]]:
        hosts = (host for host in self.serving if host.me in among or not among)
        return [(host, host.craft) for host in hosts if host.craft]

    def spreads(self, within_s: float = CONVERGE_S, among: Collection[int] = ()) -> float:
        """How long it takes until all have the summaries, cards and roster that any has now."""
        newest: dict[int, tuple[int, int]] = {}
        for _, craft in self._running(among):
            for key, entry in craft.replica.entries.items():
                newest[key] = max((entry.epoch, entry.mark), newest.get(key, (-1, 0)))
        began = self.clock.now
        while lacking := {
            host.me: keys
            for host, craft in self._running(among)
            if (keys := [key for key in newest if craft.replica.lacks(key, *newest[key])])
        }:
            if self.clock.now - began >= within_s:
                raise Late(f"not spread in {within_s:.0f} s; by craft, keys: {lacking}"[:300])
            self.clock.run(0.25)
        return self.clock.now - began


def _shape(random: Random, crafts: list[int]) -> list[Pair]:
    """A connected graph."""
    crafts = random.sample(crafts, len(crafts))
    match random.choice(["line", "star", "tree", "groups", "groups", "ring", "mesh"]):
        case "line" if len(crafts) <= 10:
            return list(pairwise(crafts))
        case "star":
            return [*((crafts[0], leaf) for leaf in crafts[1:]), *pairwise(crafts[1:3])]
        case "ring" if len(crafts) > 3:
            across = zip(crafts, crafts[len(crafts) // 2 :], strict=False)
            return [*pairwise(crafts + crafts[:1]), *across]
        case "mesh":
            return list(combinations(crafts, 2))
        case "groups":
            count = min(random.randint(2, 4), len(crafts))
            groups = [crafts[first::count] for first in range(count)]
            lone = [(random.choice(a), random.choice(b)) for a, b in pairwise(groups)]
            return lone + [pair for group in groups for pair in combinations(group, 2)]
    return [(random.choice(crafts[:place]), crafts[place]) for place in range(1, len(crafts))]


def _ways(random: Random, crafts: list[int], rtts_s: list[float]) -> Ways:
    """A connected graph of uneven links, and some more that work one way."""
    losses = random.choice([[0.0], [0.15], [0.0, 0.15]])
    ways: Ways = {}
    for pair in _shape(random, crafts) if crafts else ():
        ways |= both([pair], random.choice(rtts_s), random.choice(losses))
    for _ in range(random.choice([0, len(crafts)]) * (len(crafts) > 1)):
        a, b = random.sample(crafts, 2)
        if (b, a) not in ways:
            ways.setdefault((a, b), CALM)
    return ways


def _worsened(random: Random, ways: Ways) -> Ways:
    """Some links are narrow, or their delay varies by half a second, or both."""
    rates = random.choice([[inf], [inf], [inf, 1000.0, 128.0], [128.0]])
    jitters_s = random.choice([[0.0], [0.0], [0.0, 0.5]])
    pairs = sorted({(min(way), max(way)) for way in ways})
    drawn = {pair: (random.choice(rates), random.choice(jitters_s)) for pair in pairs}
    worse = {}
    for way, weather in ways.items():
        kbit, jitter_s = drawn[min(way), max(way)]
        worse[way] = replace(weather, kbit=kbit, jitter_s=max(weather.jitter_s, jitter_s))
    return worse


def _kinds(random: Random) -> str:
    size = random.choice([4, 6, 8, 10, 14])
    mixed = GATEWAY + "".join(random.choices([DIRECT, RADIO, GATEWAY], k=size - 1))
    return random.choice([DIRECT * size] * 3 + [RADIO * size, mixed] * 2 + [DIRECT * 30])


def _packed(ways: Ways) -> list[Any]:
    """Each weather, by how it differs from a calm, with its ways."""
    groups: defaultdict[Weather, list[str]] = defaultdict(list)
    for (a, b), weather in ways.items():
        groups[weather].append(f"{a}>{b}")
    return [
        [{k: v for k, v in asdict(weather).items() if v != getattr(CALM, k)}, " ".join(its)]
        for weather, its in groups.items()
    ]


def _unpacked(groups: list[Any]) -> Ways:
    ends = ((way.split(">"), Weather(**weather)) for weather, its in groups for way in its.split())
    return {(int(a), int(b)): weather for (a, b), weather in ends}


def draw(seed: int) -> Plan:
    random, worse = Random(seed), Random(f"{seed} worse")
    kinds, steps, now_s = _kinds(random), list[Step](), 0

    def do(verb: str, *args: object) -> None:
        steps.append(Step(now_s, verb, [*args]))

    fleet = {"kinds": kinds, "seed": seed, "whole_bytes": random.choice([0, 2000, 11_000])}
    everyone = range(len(kinds))
    wired, heard = ([c for c in everyone if kinds[c] != kind] for kind in (RADIO, DIRECT))
    do("load", random.sample(everyone, random.choice([0, 2, min(len(kinds), 14)])))
    for turn in range(3):
        if not turn or random.random() < 0.3:
            rtts_s = random.choice([[0.002], [0.3], [0.002, 0.002, 0.002, 1.2], [0.02, 0.6, 2.0]])
            wires, air = _ways(random, wired, rtts_s), _ways(random, heard, [0.002])
            do("links", _packed(_worsened(worse, wires)), _packed(air))
            away = random.sample(everyone, random.randint(1, len(kinds) // 2))
        do("isolate", away)
        do("pour", random.choice([0, 50, 80]), random.sample(everyone, 4))
        now_s += random.choice([0, 5, 14])
        for verb in "restart", "renew_roster":
            if random.random() < 0.3:
                do(verb, random.choice(everyone))
        do("isolate", [])
        do("spread")
        do("spread")
    now_s += random.choice([0, 70])  # Whatever was found must also be kept.
    do("spread")
    return Plan(fleet, steps)


def play(plan: Plan, trace: Trace | None = None, within_s: float = CONVERGE_S) -> float:
    """The longest that anything took to spread. Raises Violation."""
    fleet, links, took_s = Tangle(**plan.fleet, trace=trace), list[Ways](), [0.0]

    def do(step: Step) -> None:
        fleet.clock.log(f"the plan: {step.verb} {' '.join(map(str, step.args))}")
        match step.verb, step.args:
            case "load", [crafts]:
                fleet.busy = crafts
            case "links", both_kinds:
                links[:] = map(_unpacked, both_kinds)
            case "isolate", [away]:
                fleet.join(*(_without(ways, set(away)) for ways in links))
            case "pour", [batches, crafts]:
                fleet.pour(batches, crafts)
            case "restart", [craft]:
                fleet.hosts[craft].write_checkpoint()
                fleet.restart(fleet.hosts[craft])
            case "renew_roster", [craft]:
                fleet.renew_roster(fleet.hosts[craft])
            case "spread", []:
                took_s.append(fleet.spreads(within_s))
            case _:
                raise ValueError(f"no such step: {step}")

    plan.play(fleet.clock, do)
    fleet.save(*fleet.hosts, within_s=CONVERGE_S)
    return max(took_s)


def _without(ways: Ways, away: set[int]) -> Ways:
    return {(a, b): weather for (a, b), weather in ways.items() if (a in away) == (b in away)}


def attempt(seed: int) -> float | str:
    try:
        return play(draw(seed))
    except Violation as violation:
        return str(violation)


@click.command()
@click.argument("first", type=int, required=False)
@click.argument("last", type=int, required=False)
@click.option("--plan", "stored", type=click.File(), help="A stored plan, in place of a seed.")
@click.option("--print", "prints", is_flag=True, help="Print one tangle's plan, and run nothing.")
def main(first: int | None, last: int | None, stored: TextIO | None, prints: bool) -> None:
    """Heal simulated fleets to uneven links, by seed, and check that everything spreads."""
    if (first is None) == (stored is None):
        raise click.UsageError("give either a seed or --plan")
    if first is None or last is None:
        plan = Plan.parse(stored.read()) if stored else draw(first or 0)
        if prints:
            click.echo(plan, nl=False)
        else:
            click.echo(f"Everything spread within {play(plan, click.echo):.1f} s.")
        return
    seeds, took_s = range(first, last + 1), []
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, outcome in zip(seeds, pool.map(attempt, seeds), strict=True):
            if isinstance(outcome, str):
                click.echo(f"seed {seed}: {outcome}")
            else:
                took_s.append(outcome)
    median_s, most_s = np.quantile(took_s or [inf], [0.5, 1], method="lower")
    click.echo(f"Spread in {median_s:.0f} s as a rule, {most_s:.0f} at most.")
    click.echo(f"{len(seeds) - len(took_s)} of {len(seeds)} seeds failed.")
    sys.exit(len(took_s) < len(seeds))


if __name__ == "__main__":
    main()
