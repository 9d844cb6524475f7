"""What sharing AIS costs on modelled radios of short range, beside the traffic of `air_model.py`.

Each report is sent from anywhere in the area, and heard by the feeds within --reach-km that do not
miss it. The batches that would hold the reports are not added to that traffic.
"""

import gc
from collections import Counter
from functools import partial
from pathlib import Path

import air_model
import click
import numpy as np
from air_channel import Air, share_work

from wakemap.node.api.sharing import MARK_BYTES, Sharing


class Feeds:
    def __init__(self, air, o):
        self.air, self.o, self.on, self.counted = air, o, True, Counter()
        self.fed = air.rng.choice(len(air.nodes), o["feeds"], replace=False)
        self.held, self.heard, self.waits_s = {me: {} for me in self.fed.tolist()}, 0, []
        for node in air.nodes:
            sharing = Sharing(node.craft.face, (), lambda row: None)
            air.clock.after(air.rng.random(), partial(self.turn, node, sharing, True))
        self.report()

    def report(self):
        air, rng = self.air, self.air.rng
        apart_m = np.hypot(*(air.places[self.fed] - rng.uniform(0, air.places.max(0))).T)
        hear = (apart_m < 1e3 * self.o["reach_km"]) & (rng.random(len(self.fed)) >= self.o["miss"])
        mark, self.heard = int(rng.integers(1 << 8 * MARK_BYTES)), self.heard + hear.any()
        for me in self.fed[hear].tolist():
            self.held[me][mark] = air.clock.now
        if self.on:
            air.clock.after(1 / self.o["reports"], self.report)

    def turn(self, node, sharing, asks):
        def call():
            if asks and (held := self.held.get(node.me)) is not None:
                rows = [(mark, self.air.clock.now - at) for mark, at in held.items()]
                judged = list(zip(rows, sharing.judge("", rows, []), strict=True))
                sharing.judge("", [], sent := [row for row, its in judged if its == "send"])
                self.counted.update(mark for mark, _ in sent)
                self.waits_s += [age_s for _, age_s in sent]
                self.held[node.me] = {r[0]: held[r[0]] for r, its in judged if its == "wait"}
            sharing.tick()
            node.craft.show_notices(sharing.notices)
            node.craft.beat(sharing.beat_s)

        node.step(call)
        self.air.clock.after(0.5, partial(self.turn, node, sharing, not asks))


@click.command(help=__doc__)
@click.option("--feeds", default=10)
@click.option("--reports", default=25, help="A second. A full AIS channel has 75.")
@click.option("--reach-km", default=100.0)
@click.option("--miss", default=0.0)
@click.option("--craft", default=300)
@click.option("--cache", type=Path, required=True, help="A folder for the recordings.")
def main(**o):
    share_work()
    gc.disable()
    air = Air({option.name: option.default for option in air_model.main.params} | o)
    air_model.install(air)
    air_model.boot(air, air.nodes)
    air.clock.run(9)
    air.sensing, feeds = True, Feeds(air, o)
    air.clock.run(30)
    feeds.waits_s.clear()
    report = air_model.phase(air, "steady", 20)
    waits_s, feeds.on = np.percentile(feeds.waits_s or [0], [50, 99]).round(1), False
    air.clock.run(30)
    report()
    rows = len(feeds.counted)
    doubled = feeds.counted.total() - rows
    click.echo(f"{feeds.heard} heard, {rows} counted, {doubled} again; wait p50, p99 {waits_s} s")


if __name__ == "__main__":
    main()
