"""The production core on modelled radios of short range, in simulated time.

The statistics are the real model's, recorded from a few sectors and reused. Encryption is counted
at its size; handshakes are left out. With --kbit, frames take air time, senders wait for a free
channel, and a receiver that hears two at once gets neither.
"""

import pickle
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from random import Random

import click
import numpy as np
from msgspec import msgpack

from wakemap import model
from wakemap.area import Area
from wakemap.lab.dst.world import Clock
from wakemap.lab.worlds import make_world
from wakemap.replication import Codec, Craft, Effects, Folded, Settings, provisioned, wire
from wakemap.replication.spread import airtime, broadcast, frames, letters, relay, wants
from wakemap.roster import Roster

SECTORS, BOOT_S, FSYNC_S, FOLD_S, TAG_BYTES = 16, 8, 0.002, 0.006, 7
PREAMBLE_S, SLOT_S = 0.0003, 0.00005


def recorded(cache, seconds):
    """For each sector, its coarse and fine bodies after each batch."""
    if cache and cache.exists():
        return pickle.loads(cache.read_bytes())
    sectors = range(19, 300, 17)[:SECTORS]
    traffic = make_world("fields12", 5, Area(), 300).traffic(sectors, 1.7e9)
    learners, bodies = defaultdict(model.Learner), defaultdict(lambda: [(b"", b"")])
    for _ in range(seconds):
        for sector, batch, _ in next(traffic):
            fine = learners[sector].fold(batch, model.Hint())
            bodies[sector].append((model.publish(bodies[sector][-1][0], fine), fine))
    if cache:
        cache.write_bytes(pickle.dumps([*bodies.values()]))
    return [*bodies.values()]


class Node:
    def __init__(self, air, me):
        self.air, self.me, self.records, self.checkpoint = air, me, provisioned(), []
        self.craft, self.queue, self.busy_until, self.receiving = None, [], 0, []
        self.bodies = air.bodies[me % SECTORS]
        self.places = {model.measurements(fine): i for i, (_, fine) in enumerate(self.bodies)}
        self.backlog, self.sending, self.feed = [], False, None

    def boot(self):
        air = self.air
        self.io = Effects(air.clock.now, Random(air.clock.random.random()))
        settings = Settings(self.me, "", self.me, b"", short_range=True, direct=False)
        self.craft = Craft(settings, self.io, air.codec, self.records, self.checkpoint)
        self.tick_at, self.sending, self.backlog, self.booted_at = np.inf, False, [], air.clock.now
        self.step(self.craft.tick)

    def stop(self):
        self.checkpoint = [self.air.codec.whole(r) for r in self.craft.checkpoint()]
        self.craft = None

    def later(self, delay_s, call):
        craft = self.craft
        self.air.clock.after(delay_s, lambda: craft is self.craft and self.step(call))

    def step(self, call):
        air, io = self.air, self.io
        now = io.now = air.clock.now
        call()
        while fold := self.craft.take_fold():
            fold.done(self.fold(fold.body, fold.fine))
        for frame in io.take_frames():
            air.send(self, *frame)
        if (records := io.take_commit()) is not None:
            self.records |= records
            self.later(FSYNC_S, io.committed)
        replica = self.craft.replica
        for stream in replica.advanced:
            air.seen[stream, self.me].append((replica.entries[stream].n, now))
        fresh = [s for s in replica.advanced if air.skipped and s not in air.streams]
        replica.advanced.clear()
        for stream in fresh:  # Its first summary stands for minutes of steps.
            air.streams.add(stream)
            for other in air.nodes:
                other.io.now = now
                other.craft.replica.offer(replica.summaries[stream])
                other.craft._radio._relay.items.pop(other.craft.replica.entries[stream].slot, None)
        if (at := self.craft.tick_at) < self.tick_at:
            self.tick_at = at
            self.later(max(at - now, 0) + 1e-6, self.tick)

    def tick(self):
        if self.air.clock.now >= self.tick_at:
            self.tick_at = np.inf
            self.craft.tick()

    def sense(self):
        if self.air.sensing and self.craft:
            self.backlog.append(self.air.clock.now)
            self.later(FOLD_S, self.send_next)
        self.air.clock.after(self.air.clock.random.uniform(0.98, 1.02), self.sense)

    def fold(self, body, fine):
        at = self.places[model.measurements(fine)] or self.air.skipped
        (before, _), (coarse, fine) = self.bodies[at], self.bodies[at + 1]
        return Folded(coarse if body in (before, b"") else model.publish(body, fine), fine)

    def send_next(self):
        if self.backlog and not self.sending:
            self.sending = True
            if self.feed is None:
                self.craft.open_feed(self.opened)
            else:
                self.craft.submit(*self.feed, None, self.answered)

    def opened(self, feed):
        self.feed = feed and (feed, 1)
        self.go_on(0.001 if feed else 0.2)

    def answered(self, outcome):
        feed, number = self.feed
        if outcome.state == "saved":
            self.air.saved.append((self.backlog.pop(0), self.io.now, feed.stream, outcome.n))
            self.feed = feed, number + 1
        else:
            self.air.counts[f"{outcome.state} replies"] += 1
            # A batch can wait for a keeper that is off. A real sensor goes on with a new feed.
            leaves = outcome.state == "pending" and self.air.o["off"] > 0
            self.feed = None if leaves or outcome.state == "absent" else self.feed
            del self.backlog[:leaves]
        self.go_on(0.001 if outcome.state in ("saved", "absent") else 0.2)

    def go_on(self, after_s):
        self.later(after_s, self.resume)

    def resume(self):
        self.sending = False
        self.send_next()


class Air:
    def __init__(self, o):
        self.o, self.clock, self.rng = o, Clock(o["seed"]), np.random.default_rng(o["seed"])
        self.bodies, self.skipped = recorded(o["cache"], 420), o["skip"]
        self.counts, self.seen, self.saved = Counter(), defaultdict(list), []
        self.streams = set()
        self.sensing, self.parted, size = False, False, o["craft"]
        roster = Roster(1, tuple(map(str, range(size))))
        self.codec = Codec(model.diff, model.patch, lambda signed: roster)
        side_m = 40_000 * np.sqrt(size / 300)
        sectors = make_world("lanes", 1, Area(width_m=side_m, height_m=side_m), size).sectors
        self.centres, self.sector_m, self.middle_m = sectors.centres, sectors.spacing_m, side_m / 2
        self.places, self.goals = self.anywhere(), self.anywhere()
        self.nodes = [Node(self, me) for me in range(size)]
        self.load, self.loads = np.zeros(size), []
        self.each_second()
        for node in self.nodes:
            self.clock.after(self.clock.random.random() * 2, node.boot)
            self.clock.after(
                self.clock.random.uniform(0, BOOT_S + 5 if o["skip"] else 1), node.sense
            )

    def anywhere(self):
        return self.centres + self.rng.uniform(-0.5, 0.5, self.centres.shape) * self.sector_m

    def each_second(self):
        way = self.goals - self.places
        left_m = np.linalg.norm(way, axis=1, keepdims=True)
        self.places += way / left_m * self.o["speed"]
        self.goals = np.where(left_m < 20, self.anywhere(), self.goals)
        near = (
            np.linalg.norm(self.places[:, None] - self.places, axis=2) <= self.o["range_km"] * 1e3
        )
        if self.parted:
            west = self.places[:, 0] < self.middle_m
            near &= west[:, None] == west
        self.near = [np.flatnonzero(row) for row in near]
        self.loads.append(self.load.copy())
        self.clock.after(1, self.each_second)

    def send(self, node, frame, audience):
        size = len(frame) + airtime.HEADER_BYTES + TAG_BYTES * len(audience)
        _, _, steps, parts = frames.decode(frame)
        kinds = {"steps": len(steps), "frames a second": 1}
        self.counts.update(kinds | {"headers": size - len(frame) + 7})
        for part in parts:
            name = type(wire.decode(part.message) if hasattr(part, "message") else part).__name__
            self.counts[name] += len(msgpack.encode(part))
        node.queue.append((frame, audience, size))
        if len(node.queue) == 1:
            self.transmit(node)

    def transmit(self, node):
        clock, kbit = self.clock, self.o["kbit"]
        if kbit and node.busy_until > clock.now:
            wait_s = node.busy_until - clock.now + SLOT_S * clock.random.uniform(1, 32)
            return clock.after(wait_s, partial(self.transmit, node))
        frame, audience, size = node.queue[0]
        span_s = PREAMBLE_S + size * 8 / kbit / 1000 if kbit else 0.0005
        self.load[self.near[node.me]] += size
        copies = []
        for other in (self.nodes[i] for i in self.near[node.me]):
            copy = [other, other is not node and clock.random.random() >= self.o["loss"]]
            if kbit:
                if other.busy_until > clock.now:
                    copy[1] = other.receiving[1] = False
                if clock.now + span_s > other.busy_until:
                    other.busy_until, other.receiving = clock.now + span_s, copy
            copies.append(copy)

        def end():
            node.queue.pop(0)
            if node.queue:
                clock.after(SLOT_S * clock.random.uniform(1, 32), partial(self.transmit, node))
            for other, whole in copies:
                if whole and other.craft:
                    heard = node.me, str(node.me), frame, other.me in audience
                    other.step(partial(other.craft.receive_frame, *heard))

        clock.after(span_s, end)

    def fly(self, off, every_s):
        """One craft returns, and another loses its power."""
        off.append(self.clock.random.choice([node for node in self.nodes if node.craft]))
        off[-1].stop()
        off.pop(0).boot()
        self.clock.after(every_s, partial(self.fly, off, every_s))

    def phase(self, name, span_s):
        """Runs, and returns a function that reports once the batches have had time to spread."""
        began, first = self.clock.now, len(self.loads) - 1
        self.counts = counts = Counter()
        self.clock.run(span_s)
        self.counts = Counter()
        loads = np.array(self.loads[first:]) * 8 / 1000
        mean, window = (loads[-1] - loads[0]) / (len(loads) - 1), min(10, len(loads) - 1)
        worst = (loads[window:] - loads[:-window]).max() / window

        def report():
            watched = [n for n in self.nodes if n.craft and n.booted_at < max(began - 30, BOOT_S)]
            saved = [save for save in self.saved if began <= save[0] < began + span_s]
            fresh = [
                max(next((t for m, t in self.seen[s, w.me] if m >= n), 99 + at) for w in watched)
                - at
                for at, _, s, n in saved[:: 1 + len(saved) // 600]
            ]
            saves = [done - at for at, done, _, _ in saved]
            fresh, saves = (np.percentile(times or [0], [50, 99]) for times in (fresh, saves))
            each = {kind: n / span_s / len(self.nodes) for kind, n in counts.most_common()}
            click.echo(
                f"{name}: busiest {mean.max():.0f} kbit/s, median {np.median(mean):.0f},"
                f" worst 10 s {worst:.0f}; fresh {fresh[0]:.2f}, p99 {fresh[1]:.2f} s;"
                f" save {saves[0] * 1e3:.0f}, p99 {saves[1] * 1e3:.0f} ms; {len(saved)} saved\n  "
                + ", ".join(f"{kind} {n:.3g}" for kind, n in each.items())
            )

        return report

    def identical(self):
        running = [node.craft.replica.summaries for node in self.nodes if node.craft]
        marks = [{key: (s.epoch, s.mark) for key, s in held.items()} for held in running]
        return all(its == marks[0] for its in marks) and all(m % 2 for _, m in marks[0].values())


@click.command(help=__doc__)
@click.option("--craft", default=300)
@click.option("--range-km", default=5.0)
@click.option("--loss", default=0.02)
@click.option("--kbit", default=0, help="The channel's rate. 0 has no air time or collisions.")
@click.option("--speed", default=0.0, help="Of every craft within its sector, m/s.")
@click.option(
    "--off", default=0.0, help="The share of the craft that is off, 20 minutes at a time."
)
@click.option("--partition", default=0, help="Seconds for which the west loses the east.")
@click.option("--cold", default=20, help="Seconds of traffic before the warm phase.")
@click.option("--warm", default=15)
@click.option("--skip", default=0, help="Start the traffic at this second of the recording.")
@click.option("--settle", is_flag=True, help="Also time the agreement after the last batch.")
@click.option("--seed", default=1)
@click.option("--cache", type=click.Path(path_type=Path), help="A file for the recording.")
@click.option("--set", "changes", multiple=True, help="A constant to change: relay.WORTH_SENDING=1")
def main(changes, **o):
    modules = {
        "airtime": airtime,
        "broadcast": broadcast,
        "letters": letters,
        "relay": relay,
        "wants": wants,
    }
    for name, value in (change.split("=") for change in changes):
        setattr(modules[name.split(".")[0]], name.split(".")[1], float(value))
    air = Air(o)
    reports = [air.phase("boot", BOOT_S)]
    air.sensing = True
    reports.append(air.phase("cold", o["cold"]))
    if o["off"]:
        for node in (off := air.clock.random.sample(air.nodes, round(o["off"] * o["craft"]))):
            node.stop()
        air.clock.after(10, partial(air.fly, off, 1200 / len(off)))
        reports.append(air.phase("landing", 25))
    reports.append(air.phase("warm", o["warm"]))
    if o["partition"]:
        air.parted = True
        air.phase("apart", o["partition"])
        air.parted = False
    air.sensing, ended = not (o["settle"] or o["partition"]), air.clock.now
    first = len(air.loads)
    air.clock.run(5)
    sent = air.counts
    if not air.sensing and air.clock.run_until(lambda: air.clock.run(1) or air.identical(), 120):
        loads = np.array(air.loads[first - 1 :]) * 8 / 1000
        worst = (loads[10:] - loads[:-10]).max(initial=0) / 10
        click.echo(f"identical after {air.clock.now - ended:.0f} s; worst 10 s {worst:.0f} kbit/s")
        click.echo("  " + ", ".join(f"{k} {n / o['craft']:.0f}" for k, n in sent.most_common(6)))
    for report in reports:
        report()
    click.echo(f"{sum(len(node.backlog) for node in air.nodes if node.craft)} batches are unsaved")


if __name__ == "__main__":
    main()
