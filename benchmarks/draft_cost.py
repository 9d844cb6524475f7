"""What a craft's draft of its day adds to each save, hour by hour: bytes, time, and its error.

Scans come each second for the first ten minutes of each hour that is shown, and else every ten.
"""

import time
from dataclasses import replace
from datetime import date
from types import SimpleNamespace

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.history import Grid, Recorder, drafts, tally
from wakemap.history.rasters import SECONDS, WATCHED
from wakemap.lab.worlds import make_world
from wakemap.model.publish.stated import Added
from wakemap.replication import Fold, Folded, joined

GRID, DAY = Grid(Area()), date(2025, 1, 1).toordinal()


def sightings(world, sectors, seconds, every_s):
    """Each scan's sector, and what a learner would see in it."""
    for _, scans in zip(seconds, world.traffic(sectors, GRID.start(DAY), seconds), strict=False):
        for sector, batch, _ in scans:
            _, row, rows = np.unique(batch.track, return_inverse=True, return_counts=True)
            batch, t = replace(batch, seconds=every_s / rows[row], track=None), batch.watch.t
            added = Added(((t - every_s, t),))
            yield sector, model.Seen(batch, np.ones(len(batch), bool), added, True)


class Recording:
    """One craft's recorder, with a boot for each sortie."""

    def __init__(self, craft, is_coarse=True):
        self.records, self.craft = {}, SimpleNamespace(me=craft, doubts=0)
        self.recorder = Recorder(GRID, {}, self.records.__setitem__, self.craft, is_coarse)
        self.draft, self.sealed, self.boot, self.n, self.seen_t = b"", [], 0, 0, -np.inf

    def add(self, seen):
        is_new, self.seen_t = seen.batch.watch.t - self.seen_t > 300, seen.batch.watch.t
        self.boot, self.n = (self.boot + 1, 1) if is_new else (self.boot, self.n + 1)
        stream = joined(self.craft.me, self.boot, self.boot * 7919)
        place = {"call": (stream, 1, self.n), "position": self.n, "draft": self.draft}
        fold = Fold(stream, b"", b"", b"", seen.batch, None, **place)
        folded = self.recorder.add(fold, 0, seen, Folded(b"", b"", b""))
        self.draft, self.sealed = folded.draft, [*self.sealed, *folded.tallies]

    def tallies(self):
        return [*self.sealed, *self.recorder.tallies(self.draft)]


def error(recording):
    """Of the vessel time over the time watched, in blocks of 1 km, weighed by their traffic."""
    rates = []
    for data in recording.tallies()[-1], drafts.tallies(recording.draft)[0]:
        at, sums, *_ = tally.decode(data).rasters[0].unpacked()
        block = at // GRID.columns // 4 * GRID.columns + at % GRID.columns // 4
        rates.append(np.bincount(block, sums[:, SECONDS] / sums[:, WATCHED].clip(60)))
    return abs(rates[1] - rates[0]).sum() / rates[0].sum()


@click.command(help=__doc__)
@click.option("--world", "kind", default="lanes")
@click.option("--motion", default="patrol")
@click.option("--direct", is_flag=True, help="As on direct links, and not on radios.")
@click.option("--seed", default=260_001)
def main(kind, motion, direct, seed):
    world, sectors = make_world(kind, seed, motion=motion), [20, 110, 160, 250]
    crafts, since_s = {sector: Recording(sector, not direct) for sector in sectors}, 0
    print("hour  bytes a save  whole  origin ms  keeper ms  error of 1 km")
    for hour in 0, 0.5, 1, 2, 4, 8, 16:
        first_s, found = round(3600 * hour), []
        for sector, seen in sightings(world, sectors, range(since_s + 10, first_s + 1, 10), 10):
            crafts[sector].add(seen)
        for sector, seen in sightings(world, sectors, range(first_s + 1, first_s + 601), 1):
            old, began = crafts[sector].draft, time.process_time()
            crafts[sector].add(seen)
            change, between = drafts.diff(old, crafts[sector].draft), time.process_time()
            assert drafts.patch(old, change) == crafts[sector].draft
            found.append((len(change), between - began, time.process_time() - between))
        since_s, (size, origin_s, keeper_s) = first_s + 600, np.mean(found, axis=0)
        begun = [its for its in crafts.values() if its.draft]
        whole = np.mean([len(drafts.diff(b"", its.draft)) for its in begun])
        times = f"{1e3 * origin_s:9.2f}  {1e3 * keeper_s:9.2f}"
        print(f"{hour:4}  {size:12.1f}  {whole:5.0f}  {times}  {np.mean([*map(error, begun)]):.1%}")


if __name__ == "__main__":
    main()
