"""Whether the map stays right, and what a craft keeps stays bounded, over a long life.

python benchmarks/years.py steady --days 365 --hours-a-day 24
python benchmarks/years.py curved --days 30
python benchmarks/years.py turnover --changes 1000
python benchmarks/years.py boots --days 365
"""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence

import click
import numpy as np

from wakemap import model
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.dst.years import Year
from wakemap.lab.worlds.voyages import HOUR_S, Arc, batches, random_arc
from wakemap.model.publish import body as bodies

SECTOR_M = 12_000


class Craft:
    def __init__(self, seed: int) -> None:
        self.rng, self.learner, self.body = np.random.default_rng(seed), model.Learner(), b""
        self.fuser, self.fold_ms, self.t = model.Fuser(), list[float](), 0.0

    def watch(self, arcs: Sequence[Arc], hour: float, hours: float, every_s: float) -> None:
        for batch in batches(arcs, self.rng, START_T + hour * HOUR_S, hours * HOUR_S, every_s):
            before_t, self.t, hint = self.t, batch.t.max(), model.Hint()
            if self.body and model.adoption_is_due("craft", self.body, before_t, self.t):
                hint = model.Hint(adopted=self.map().adoptions("craft"))
            started_s = time.process_time()
            self.body = self.learner.fold(batch, hint)
            self.fold_ms.append(1e3 * (time.process_time() - started_s))

    def map(self) -> model.FleetMap:
        return self.fuser.fuse({"craft": self.body})

    def costs(self) -> str:
        fold_ms, self.fold_ms = self.fold_ms, []
        return (
            f"{len(bodies.components(self.body))} components, body {len(self.body) / 1e3:.0f} kB,"
            f" state {len(self.learner.state()) / 1e3:.0f} kB, fold {np.mean(fold_ms):.1f} ms"
        )


def is_found(fleet_map: model.FleetMap, arc: Arc) -> bool:
    """Whether one pattern gives this lane's velocity within a tenth, at most of nine points."""
    place, ahead = arc.at(np.linspace(-0.4, 0.4, 9) * arc.length_m)
    found, votes = fleet_map.velocity(place.real, place.imag), defaultdict(set)
    error = np.abs(found.mean @ (1, 1j) / arc.speed_m_s - ahead[found.point])
    for point, pattern in zip(found.point[error < 0.1], found.pattern[error < 0.1], strict=True):
        votes[pattern].add(point)
    return any(len(points) > 4 and pattern >= 0 for pattern, points in votes.items())


def boot_for(days: int, seed: int) -> None:
    """Replication alone: six craft that boot 18 times a day, and a seventh gone for good."""
    life = Year(6, seed)
    for day in range(1, days + 1):
        life.day()
        if day % max(days // 10, 1) == 0 or day == days:
            click.echo(f"day {day}: " + ", ".join(f"{n} {it}" for it, n in life.sizes().items()))


@click.command(help=__doc__)
@click.argument("recipe", type=click.Choice(["steady", "curved", "turnover", "boots"]))
@click.option("--days", default=365)
@click.option("--hours-a-day", default=24.0)
@click.option("--changes", default=1000)
@click.option("--seed", default=0)
def main(recipe: str, days: int, hours_a_day: float, changes: int, seed: int) -> None:
    if recipe == "boots":
        boot_for(days, seed)
        return
    craft = Craft(seed)
    if recipe == "turnover":
        arcs, found, listed = [random_arc(craft.rng, SECTOR_M, 30) for _ in range(12)], 0, []
        for change in range(1, changes + 1):
            arcs = [*arcs[1:], random_arc(craft.rng, SECTOR_M, 30)]
            craft.watch(arcs, 2 * change, 2, 40)
            fleet_map = craft.map()
            found += is_found(fleet_map, arcs[-1])
            listed.append(len(fleet_map.patterns))
            if change % max(changes // 10, 1) == 0:
                counts = dict(sorted(Counter(listed).items()))
                click.echo(f"change {change}: {found} found; listed {counts}; {craft.costs()}")
                listed = []
        return
    arcs = [Arc(6000 + 6000j, 0.4)]
    if recipe == "curved":
        middles = (4000 + 4000j, 8000 + 4500j, 7000 + 8000j, 4500 + 7000j)
        arcs = [Arc(at, 1.7 * k, 6000, 1.2, 5 + k, 80, 150) for k, at in enumerate(middles)]
    first, right = None, 0
    for day in range(1, days + 1):
        craft.watch(arcs, 24 * day, hours_a_day, 90)
        ids = sorted(pattern.id for pattern in craft.map().during("all").patterns)
        first = first or ids
        right += ids == first and len(ids) == len(arcs)
        if day % max(days // 10, 1) == 0:
            click.echo(f"day {day}: right on {right} days, {len(ids)} listed; {craft.costs()}")


if __name__ == "__main__":
    main()
