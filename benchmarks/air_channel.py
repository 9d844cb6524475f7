"""For `air_model.py`: craft that run the production core, and the channel between them."""

import math
import pickle
from collections import defaultdict
from functools import lru_cache, partial
from operator import itemgetter
from pathlib import Path
from random import Random

import numpy as np
from modelled_sensor import Sensor

from wakemap import model
from wakemap.area import Area
from wakemap.lab.air import area_for
from wakemap.lab.bench import ageing
from wakemap.lab.channel import Channel
from wakemap.lab.dst.world import Clock
from wakemap.lab.worlds import make_world
from wakemap.node.links.pace import Pace
from wakemap.replication import Codec, Craft, Effects, Folded, Settings, provisioned, wire
from wakemap.replication.spread import airtime, frames, runs, vectors
from wakemap.roster import Roster

SECTORS, TAPE_S = range(1, 48, 3), 1500
FSYNC_S, FOLD_S, TAG_BYTES = 0.002, 0.006, 7
KINDS = {kind.__struct_config__.tag: kind.__name__ for kind in frames.Part.__args__}
FLIGHTS_BYTES, KNOCKS, PROD_S = (55, 55, 300, 750, 550, 100), 2, 0.3
DRIFT = 50e-6  # Of a cheap crystal, either way.


def tapes(age_s, cache):
    """For each of a few sectors, its coarse and fine bodies at that age and after each batch."""
    path = Path(cache, f"tapes-{age_s}.pickle")
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        side_m = 40_000 * math.sqrt(48 / 300)
        world = make_world("fields12", 5, Area(width_m=side_m, height_m=side_m), 48)
        aged = ageing.age(world, SECTORS, age_s) if age_s else {}
        learners = {
            s: model.Learner.restore(aged[s].learner) if aged else model.Learner() for s in SECTORS
        }
        made = {s: [aged[s][1:3] if aged else (b"", b"")] for s in SECTORS}
        for scans in world.traffic(SECTORS, ageing.START_T, range(age_s, age_s + TAPE_S)):
            for sector, batch, _ in scans:
                fine = learners[sector].fold(batch)
                made[sector].append((model.publish(made[sector][-1][0], fine), fine))
        path.write_bytes(pickle.dumps([*made.values()]))
    return pickle.loads(path.read_bytes())


def share_work():
    """All who hear a frame do the same with it. Each such pure function then runs once."""

    def shared(function, key):
        memo = {}

        def call(*args):
            if (hit := memo.get(at := key(*args))) is None:
                if len(memo) > 20_000:
                    memo.clear()
                hit = memo[at] = function(*args), args
            return hit[0]

        return call

    frames.decode = lru_cache(64)(frames.decode)
    unpack = runs.unpack_from
    runs.unpack_from = lru_cache(64)(lambda *args: [*unpack(*args)])
    vectors.Vector.after = shared(vectors.Vector.after, lambda v, p: (v.tag, p.names, p.counts))
    Codec.after = shared(Codec.after, lambda _, old, step: (id(old), step))
    Codec.read = shared(Codec.read, lambda _, whole: whole)


class Node(Sensor):
    """A craft, its disk, and its sensor."""

    def __init__(self, air, me):
        self.air, self.me, self.records, self.checkpoint = air, me, provisioned(), []
        self.craft = None
        super().__init__()
        self.linked, self.emits_at = {}, 0
        self.zero, self.rate = air.rng.uniform(0, 1e6), 1 + air.rng.uniform(-DRIFT, DRIFT)

    @property
    def now(self):
        """By its own clock."""
        return self.zero + self.air.clock.now * self.rate

    def boot(self):
        air = self.air
        for other in self.linked:
            air.nodes[other].linked.pop(self.me, None)
        self.linked, self.shakes = {}, Pace(0.4, 2)
        self.knocks = Pace(1.0, 2)
        self.io = Effects(self.now, Random(air.clock.random.random()))
        settings = Settings(self.me, "", self.me, b"", short_range=True, direct=False)
        self.craft = Craft(settings, self.io, air.codec, self.records, self.checkpoint)
        Sensor.__init__(self)
        self.tick_at, self.booted_at, self.piece_at = np.inf, air.clock.now, 0
        self.step(self.craft.tick)

    def can_read(self, other):
        """Whether they have shaken hands. If not, this may begin it, at the real pace and size."""
        if other.me not in self.linked:
            now = self.air.clock.now
            if other.craft and self.shakes.allows(now) and self.knocks.take(now):
                self.shake((self, other), (self.craft, other.craft), 0)
        return self.linked.get(other.me, False)

    def shake(self, pair, boots, flight, until=None):
        """Knocks go once, and later flights until they arrive or it is given up."""
        air, (first, second) = self.air, pair
        if boots != (first.craft, second.craft):
            return
        if flight == KNOCKS and not until:
            if second.me in first.linked or not first.shakes.take(air.clock.now):
                return
            first.linked[second.me] = second.linked[first.me] = False
            until = air.clock.now + 5.0
        if until and air.clock.now > until:
            del first.linked[second.me], second.linked[first.me]
            return
        if flight == len(FLIGHTS_BYTES):
            first.linked[second.me] = second.linked[first.me] = True
            return
        sender, reader = pair[flight % 2], pair[1 - flight % 2]

        def sent(readers):
            if reader.me in readers:
                self.shake(pair, boots, flight + 1, until)
            elif flight >= KNOCKS:
                air.clock.after(PROD_S, partial(self.shake, pair, boots, flight, until))

        air.sent["handshakes"][sender.me] += FLIGHTS_BYTES[flight]
        air.channel.send(sender.me, FLIGHTS_BYTES[flight], sent)

    def save_checkpoint(self):
        self.checkpoint = self.craft.checkpoint()()

    def later(self, delay_s, call):
        craft = self.craft
        self.air.clock.after(delay_s, lambda: craft is self.craft and self.step(call))

    def step(self, call):
        air, io, craft = self.air, self.io, self.craft
        now, io.now = air.clock.now, self.now
        call()
        while fold := self.in_flight and craft.take_fold():
            fold.done(self.fold(fold.body, fold.fine, fold.piece))
        for frame in io.take_frames():
            air.send(self, *frame)
        if (records := io.take_commit()) is not None:
            self.records = {key: data for key, data in (self.records | records).items() if data}
            self.later(FSYNC_S, io.committed)
        if craft.replica.advanced:
            air.changed_at = now
            for key in craft.take_advanced():
                if not key % 8 and (head := craft.replica.summaries.get(key)):
                    air.seen[head.stream, self.me].append((head.tips[0].batches, now))
        if (at := craft.tick_at) < self.tick_at:
            self.tick_at = at
            self.later(max(at - io.now, 0) / self.rate + 1e-6, self.tick)

    def tick(self):
        if self.now >= self.tick_at:
            self.tick_at = np.inf
            self.craft.tick()

    def sense(self):
        if self.air.sensing and self.craft:
            self.backlog.append(self.air.clock.now)
            self.later(FOLD_S, self.send_next)
        self.air.clock.after(
            self.air.o["every"] + self.air.clock.random.uniform(-0.02, 0.02), self.sense
        )

    def fold(self, body, fine, piece):
        """A piece is the fine body of a young learner."""
        air, young = self.air, self.air.young[self.me % len(SECTORS)]
        tape, at = air.places_on_tape.get(fine) or (young, 0)
        coarse, fine = tape[at + air.o["every"]]
        if body != tape[at][0] or air.o["every"] != 1:
            coarse = air.publish(body, fine)
        if piece is None:
            return Folded(coarse, fine, young[1][1])
        self.piece_at = air.o["every"] + (self.piece_at if piece else 0)
        return Folded(coarse, fine, young[self.piece_at][1])

    def on_saved(self, since, stream, n):
        self.air.saved.append((since, self.air.clock.now, stream, n))

    def on_refused(self):
        self.air.refused_at = self.air.clock.now


class Air:
    def __init__(self, o):
        self.o, self.clock, self.rng = o, Clock(o["seed"]), np.random.default_rng(o["seed"])
        self.age_s, size = round(o["age"] * 3600), o["craft"]
        self.young = tapes(0, o["cache"])
        self.tapes = tapes(self.age_s, o["cache"]) if self.age_s > 600 else self.young
        self.places_on_tape = {
            fine: (tape, at)
            for tape in (*self.young, *self.tapes)
            for at, (_, fine) in enumerate(tape)
            if fine
        }
        self.publish = lru_cache(1 << 14)(model.publish)
        roster = Roster(1, tuple(map(str, range(size))))
        diff, patch, rows = map(lru_cache(1 << 14), (model.diff, model.patch, model.measurements))
        add = itemgetter(0)  # So that a mended head stays on its tape.
        self.codec = Codec(diff, patch, lambda _: roster, rows, add)
        self.seen, self.saved, self.seconds = defaultdict(list), [], []
        self.sent = defaultdict(lambda: [0] * size)
        self.sensing, self.changed_at, self.refused_at = False, 0, 0
        self.channel = Channel(self.clock, range(size), 0, o["loss"])
        self.clock.after(o["kbit_from"], partial(setattr, self.channel, "kbit", o["kbit"]))
        sectors = make_world("lanes", 1, area_for(size), size).sectors
        self.centres, self.sector_m = sectors.centres, sectors.spacing_m
        self.places, self.goals = self.anywhere(), self.anywhere()
        self.nodes, self.kinds = [Node(self, me) for me in range(size)], {}
        self.part(np.zeros(size, int))
        self.clock.after(1, self.each_second)
        for node in self.nodes:
            self.clock.after(self.clock.random.random() * o["every"], node.sense)

    def anywhere(self):
        return self.centres + self.rng.uniform(-0.5, 0.5, self.centres.shape) * self.sector_m

    def part(self, sides):
        apart_m = np.linalg.norm(self.places[:, None] - self.places, axis=2)
        self.sides, self.hears = (
            sides,
            (apart_m <= self.o["range_km"] * 1e3) & (sides[:, None] == sides),
        )
        self.channel.near = [np.flatnonzero(row).tolist() for row in self.hears]

    def each_second(self):
        self.seconds.append({kind: self.hears @ np.array(sent) for kind, sent in self.sent.items()})
        self.sent.clear()
        if self.o["speed"]:
            way = self.goals - self.places
            left_m = np.linalg.norm(way, axis=1, keepdims=True)
            self.places += way / left_m * self.o["speed"]
            self.goals = np.where(left_m < 20, self.anywhere(), self.goals)
            self.part(self.sides)
        self.clock.after(1, self.each_second)

    def send(self, node, frame, audience):
        size = len(frame) + airtime.HEADER_BYTES + TAG_BYTES * len(audience)
        _, _, steps, parts = frames.decode(frame)
        sizes = [("steps", len(steps)), ("tags", TAG_BYTES * len(audience))]
        sizes += [(self.kind(part), len(frames.encode_part(part))) for part in parts]
        for kind, its in (*sizes, ("headers", size - sum(its for _, its in sizes)), ("#", 1)):
            self.sent[kind][node.me] += its

        def sent(readers):
            for other in map(self.nodes.__getitem__, readers):
                if other.craft and other.can_read(node):
                    heard = node.me, str(node.me), frame, other.me in audience
                    other.step(partial(other.craft.receive_frame, *heard))

        late_s = self.clock.random.expovariate(1e3 / self.o["jitter_ms"])
        node.emits_at = max(node.emits_at + 1e-6, self.clock.now + late_s)
        self.clock.after(
            node.emits_at - self.clock.now, partial(self.channel.send, node.me, size, sent)
        )

    def kind(self, part):
        if isinstance(part, frames.Letter):
            return type(wire.decode(part.message)).__name__
        if isinstance(part, frames.Piece):
            if not part.index:
                self.kinds[part.blob] = KINDS[part.data[1]]
            return self.kinds.get(part.blob, "Snapshot")  # Only its last piece can go first.
        if isinstance(part, frames.Entire):
            return "Entire" if part.whole.key >> 17 else "card"
        return type(part).__name__
