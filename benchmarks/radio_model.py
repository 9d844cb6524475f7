"""The real replication core and link encryption over modelled radios, in simulated time.

It answers questions about gossip in a minute and on one core. Statistics are stand-ins of a given
size, CPU time is free, and each craft has a drop-tail queue each way. See `--help`.
"""

import secrets
from collections import Counter
from functools import partial
from random import Random

import click
import numpy as np
from modelled_sensor import Sensor
from msgspec import msgpack

from wakemap import credentials
from wakemap.admin.folder import seeds_of
from wakemap.area import Area
from wakemap.lab.dst.world import Clock
from wakemap.node.links.sessions import Sessions
from wakemap.replication import wire
from wakemap.replication.craft import Craft, Settings
from wakemap.replication.effects import Effects, Folded
from wakemap.replication.saving import ledger
from wakemap.replication.state.registers import Codec
from wakemap.roster import Roster

BOOT_S, FSYNC_S, HEADER_BYTES = 20, 0.003, 28


class Queue:
    def __init__(self, air):
        self.air, self.free_at, self.bytes = air, 0.0, 0

    def carry(self, size, then):
        now, options = self.air.clock.now, self.air.options
        if self.free_at - now < options["queue_s"]:
            self.bytes += size
            self.free_at = max(self.free_at, now) + size * 8 / (options["kbit"] * 1e3)
            self.air.clock.after(self.free_at - now, then)


class Node(Sensor):
    def __init__(self, air, me, bundle, codec, seeds):
        super().__init__()
        self.air, self.me, self.alive, self.tick_at = air, me, True, 0.0
        self.out, self.into = Queue(air), Queue(air)
        self.io = Effects(0.0, Random(air.clock.random.random()))
        settings = Settings(me, address(me), me, bundle.roster, seeds)
        self.craft = Craft(settings, self.io, codec, ledger.provisioned())
        self.sessions = Sessions(bundle, partial(air.send, self))

    def step(self, call):
        if not self.alive:
            return
        self.io.now = now = self.air.clock.now
        call()
        while fold := self.craft.take_fold():
            fold.done(Folded(*map(one_more, (fold.body, fold.fine, fold.piece or b""))))
        for to, message in self.io.take_datagrams():
            self.air.kinds[wire.decode(message).__class__.__name__] += len(message) + 47
            self.air.kinds["datagrams a second"] += 1
            self.sessions.send(to, message, now)
        if self.io.take_commit() is not None:
            self.later(FSYNC_S, self.io.committed)
        replica = self.craft.replica
        for head in filter(None, map(replica.summaries.get, replica.advanced)):
            self.air.seen[head.stream, self.me].append((head.tips[0].batches, now))
        replica.advanced.clear()
        if (at := self.craft.tick_at) < self.tick_at:
            self.tick_at = at
            self.air.clock.after(max(at - now, 0) + 1e-6, self.tick)

    def tick(self):
        if self.air.clock.now >= self.tick_at:
            self.tick_at = np.inf
            self.step(self.craft.tick)

    def receive(self, source, packet):
        if opened := self.sessions.receive(source, packet, self.io.now):
            self.craft.receive(opened[0], source, opened[1])

    def sense(self):
        if self.air.sensing:
            self.backlog.append(self.air.clock.now)
            self.step(self.send_next)
            self.air.clock.after(1.0, self.sense)

    def later(self, delay_s, call):
        self.air.clock.after(delay_s, partial(self.step, call))

    def on_saved(self, since, stream, n):
        self.air.saved.append((since, self.air.clock.now, self.me, stream, n))

    def on_refused(self):
        self.air.kinds["refused feeds"] += 1


def address(craft):
    return f"127.0.{craft >> 8}.{craft & 255}:1"


def one_more(body):
    """A body is its count of batches."""
    return (int.from_bytes(body) + 1).to_bytes(4)


def add(bodies):
    return sum(map(int.from_bytes, bodies)).to_bytes(4)


class Seen(dict):
    def __missing__(self, key):
        return self.setdefault(key, [])


class Air:
    def __init__(self, options):
        self.options, self.clock = options, Clock(options["seed"])
        self.kinds, self.seen, self.saved = Counter(), Seen(), []
        self.sensing, self.linked = True, lambda a, b: True
        crafts, authority = list(range(options["craft"])), secrets.token_bytes(32)
        roster = Roster(1, tuple(map(str, crafts)))
        codec = Codec(self.diff, self.patch, lambda signed: roster, int.from_bytes, add)
        self.nodes = {}
        for me in crafts:
            key = secrets.token_bytes(32)
            certificate = credentials.sign_certificate(authority, me, key)
            public, signed = credentials.public_key(authority), msgpack.encode(roster)
            bundle = credentials.Bundle(1, "", Area(), public, b"", me, key, certificate, signed)
            seeds = list(map(address, seeds_of(me, crafts)))
            node = self.nodes[address(me)] = Node(self, me, bundle, codec, seeds)
            self.clock.after(self.clock.random.random() * 3, node.tick)
            self.clock.after(BOOT_S + self.clock.random.random(), node.sense)

    def diff(self, old, new):
        if not old:
            return new.ljust(self.options["whole"] if int.from_bytes(new) > 3 else 4, b"\0")
        return bytes(max(1, round(self.options["delta"] * self.clock.random.gammavariate(4, 0.25))))

    @staticmethod
    def patch(old, delta, _batches=1):
        return one_more(old) if old else delta[:4]

    def send(self, node, to, packet):
        other, size = self.nodes[to], len(packet) + HEADER_BYTES

        def fly():
            lost = self.clock.random.random() < self.options["loss"]
            if not lost and self.linked(node.me, other.me):
                self.clock.after(self.options["rtt"] / 2, partial(other.into.carry, size, land))

        def land():
            other.step(partial(other.receive, address(node.me), packet))

        node.out.carry(size, fly)

    def phase(self, name, span_s):
        """Runs, and returns a function that reports once the batches have had time to spread."""
        nodes, began = [node for node in self.nodes.values() if node.alive], self.clock.now
        for node in nodes:
            node.out.bytes = node.into.bytes = 0
        self.kinds = kinds = Counter()
        self.clock.run(span_s)
        out, into = np.array([(n.out.bytes, n.into.bytes) for n in nodes]).T * 8e-3 / span_s
        self.kinds = Counter()
        datagrams = kinds.pop("datagrams a second") / span_s / len(nodes)
        linked, streams = self.linked, len(nodes[0].craft.replica.summaries)
        fleet = [n.me for n in nodes]

        def report():
            saved = [s for s in self.saved if began <= s[0] < began + span_s and s[2] in fleet]
            fresh = [
                max(
                    next((at for m, at in self.seen[stream, craft] if m >= n), np.inf)
                    for craft in fleet
                    if name != "apart" or linked(origin, craft)
                )
                - since
                for since, _, origin, stream, n in saved[:: 1 + len(saved) // 1500]
            ]
            p50, p99 = np.quantile(fresh or [np.inf], [0.5, 0.99], method="lower")
            save = np.quantile([s[1] - s[0] for s in saved] or [np.inf], 0.99)
            shares = {
                k: v if " " in k else round(v * 8e-3 / span_s / len(nodes), 1)
                for k, v in kinds.most_common()
            }
            print(
                f"{name:7} kbit/s out {out.max():.1f} (median {np.median(out):.1f})"
                f" in {into.max():.1f}; fresh p50 {p50:.2f} p99 {p99:.2f} s; save p99 {save:.2f} s;"
                f" saved {len(saved) / len(nodes) / span_s:.1%}; {streams} streams;"
                f" {datagrams:.1f} datagrams a second\n"
                f"        { {k: v for k, v in shares.items() if v} }"
            )

        return report


@click.command(context_settings={"show_default": True})
@click.option("--craft", default=300)
@click.option("--kbit", default=1e5, help="Each craft's rate, each way.")
@click.option("--queue-s", default=1.0)
@click.option("--rtt", default=0.001)
@click.option("--loss", default=0.0)
@click.option("--delta", default=12, help="Mean bytes of a batch's difference.")
@click.option("--whole", default=1200, help="Bytes of a whole summary.")
@click.option("--fault", type=click.Choice(["none", "kill", "split", "range"]), default="none")
@click.option("--stop", is_flag=True, help="The inputs stop as the split heals.")
@click.option("--seconds", default=15)
@click.option("--warm-up", default=8)
@click.option("--seed", default=1)
def main(**options):
    secrets.token_bytes = Random(options["seed"]).randbytes  # Cookies decide crossed handshakes.
    air, span_s = Air(options), options["seconds"]
    air.clock.run(BOOT_S + options["warm_up"])
    reports = [air.phase("steady", span_s)]
    air.clock.run(4)
    if options["fault"] == "kill":
        for node in list(air.nodes.values())[::10]:
            node.alive = False
        reports.append(air.phase("killed", span_s))
    elif options["fault"] == "range":
        at = np.random.default_rng(options["seed"]).uniform(0, 40, (options["craft"], 2))
        near = (np.linalg.norm(at - at[:, None], axis=2) < 8).tolist()
        air.linked = lambda a, b: near[a][b]
        reports += [air.phase("cut", span_s), air.phase("8 km", span_s)]
    elif options["fault"] == "split":
        air.linked = lambda a, b: a % 2 == b % 2
        reports.append(air.phase("apart", 70))
        air.linked, healed = lambda a, b: True, air.clock.now
        air.sensing = not options["stop"]
        crafts = [node.craft for node in air.nodes.values()]
        goal = {stream: n for *_, stream, n in air.saved}
        while air.clock.now < healed + 90 and any(craft.lacks(goal) for craft in crafts):
            air.clock.run(0.5)
            if options["stop"]:
                goal = {stream: n for *_, stream, n in air.saved}
        print(f"healed in {air.clock.now - healed:.1f} s")
        reports += [air.phase("healed", span_s)] if air.sensing else []
    air.sensing = False
    air.clock.run(10)
    for report in reports:
        report()


if __name__ == "__main__":
    main()
