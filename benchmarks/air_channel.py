"""For `air_model.py`: craft that run the production core, and the channel between them."""

import math
import pickle
from collections import defaultdict
from functools import lru_cache, partial
from pathlib import Path
from random import Random

import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.air import area_for
from wakemap.lab.bench import ageing
from wakemap.lab.dst.world import Clock
from wakemap.lab.worlds import make_world
from wakemap.node.links import handshakes
from wakemap.replication import Codec, Craft, Effects, Folded, Settings, provisioned, wire
from wakemap.replication.spread import airtime, frames, runs, vectors
from wakemap.roster import Roster

SECTORS, TAPE_S = range(1, 48, 3), 1500
FSYNC_S, FOLD_S, TAG_BYTES = 0.002, 0.006, 7
KINDS = {kind.__struct_config__.tag: kind.__name__ for kind in frames.Part.__args__}
KNOCK_BYTES, FLIGHTS_BYTES, PROD_S = 55, (300, 750, 550, 100), 0.3
PREAMBLE_S, BACK_OFF_S, MAC_BYTES = 0.0003, 0.00005, 36


def tapes(age_s, cache):
    """For each of a few sectors, its coarse and fine bodies at that age and after each batch."""
    path = Path(cache, f"tapes-{age_s}.pickle")
    if not path.exists():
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


class Node:
    """A craft, its disk, and its sensor."""

    def __init__(self, air, me):
        self.air, self.me, self.records, self.checkpoint = air, me, provisioned(), []
        self.craft, self.queue, self.busy_until, self.receiving = None, [], 0, []
        self.backlog, self.sending, self.feed = [], False, None
        self.linked_at = {}

    def boot(self):
        air = self.air
        for other in self.linked_at:
            air.nodes[other].linked_at.pop(self.me, None)
        self.linked_at, self.shakes = {}, handshakes._Pace(*handshakes._BEGUN_ON_AIR)
        self.knocks = handshakes._Pace(*handshakes._KNOCKS_ON_AIR)
        self.io = Effects(air.clock.now, Random(air.clock.random.random()))
        settings = Settings(self.me, "", self.me, b"", short_range=True, direct=False)
        self.craft = Craft(settings, self.io, air.codec, self.records, self.checkpoint)
        self.tick_at, self.sending, self.backlog = np.inf, False, []
        self.booted_at, self.feed = air.clock.now, None
        self.step(self.craft.tick)

    def can_read(self, other):
        """Whether they have shaken hands. If not, this may begin it, at the real pace and size."""
        now, sent = self.air.clock.now, self.air.sent["handshakes"]

        def arrives(sender, size):
            sent[sender.me] += size
            return self.air.clock.random.random() >= self.air.o["loss"]

        if other.me in self.linked_at:
            return now >= self.linked_at[other.me]
        knocks = other.craft and self.shakes.allows(now) and self.knocks.take(now)
        if knocks and arrives(self, KNOCK_BYTES) and arrives(other, KNOCK_BYTES):
            self.shakes.take(now)
            for sender, size in zip((self, other) * 2, FLIGHTS_BYTES, strict=True):
                while not arrives(sender, size):
                    now += PROD_S
            self.linked_at[other.me] = other.linked_at[self.me] = now + 0.03
        return False

    def save_checkpoint(self):
        self.checkpoint = self.craft.checkpoint()()

    def later(self, delay_s, call):
        craft = self.craft
        self.air.clock.after(delay_s, lambda: craft is self.craft and self.step(call))

    def step(self, call):
        air, io, craft = self.air, self.io, self.craft
        now = io.now = air.clock.now
        call()
        while fold := self.sending and craft.take_fold():
            fold.done(self.fold(fold.body, fold.fine))
        for frame in io.take_frames():
            air.send(self, *frame)
        if (records := io.take_commit()) is not None:
            self.records = {key: data for key, data in (self.records | records).items() if data}
            self.later(FSYNC_S, io.committed)
        if craft.replica.advanced:
            air.changed_at = now
            for stream in craft.take_advanced():
                if not stream % 8 and (entry := craft.replica.entries.get(stream)):
                    air.seen[stream, self.me].append((entry.n, now))
        if (at := craft.tick_at) < self.tick_at:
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
        self.air.clock.after(
            self.air.o["every"] + self.air.clock.random.uniform(-0.02, 0.02), self.sense
        )

    def fold(self, body, fine):
        air = self.air
        tape, at = air.places_on_tape.get(fine) or (air.young[self.me % len(SECTORS)], 0)
        coarse, fine = tape[at + air.o["every"]]
        return Folded(
            coarse if body == tape[at][0] and air.o["every"] == 1 else air.publish(body, fine), fine
        )

    def send_next(self):
        if self.backlog and not self.sending:
            self.sending = True
            if self.feed is None:
                self.craft.open_feed(self.opened)
            else:
                self.craft.submit(*self.feed, None, self.answered)

    def opened(self, feed):
        self.feed = feed and (feed, 1)
        if not feed:
            self.air.refused_at = self.air.clock.now
        self.later(0.001 if feed else 0.2, self.resume)

    def answered(self, outcome):
        feed, number = self.feed
        if outcome.state == "saved":
            self.air.saved.append((self.backlog.pop(0), self.io.now, feed.stream, outcome.n))
            self.feed = feed, number + 1
        elif outcome.state in ("absent", "pending"):
            # A batch can wait for a keeper that is off. A real sensor goes on with a new feed.
            self.feed = None
            del self.backlog[: outcome.state == "pending"]
        self.later(0.001 if outcome.state in ("saved", "absent") else 0.2, self.resume)

    def resume(self):
        self.sending = False
        self.send_next()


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
        self.codec = Codec(*map(lru_cache(1 << 14), (model.diff, model.patch)), lambda _: roster)
        self.seen, self.saved, self.seconds = defaultdict(list), [], []
        self.sent = defaultdict(lambda: [0] * size)
        self.sensing, self.changed_at, self.refused_at = False, 0, 0
        self.copies = self.lost = 0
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
        self.near = [[self.nodes[i] for i in np.flatnonzero(row)] for row in self.hears]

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
        node.queue.append((frame, audience, size))
        if len(node.queue) == 1:
            self.transmit(node)

    def kind(self, part):
        if isinstance(part, frames.Letter):
            return type(wire.decode(part.message)).__name__
        if isinstance(part, frames.Piece):
            if not part.index:
                self.kinds[part.blob] = "long " + KINDS[part.data[1]]
            return self.kinds[part.blob]
        if isinstance(part, frames.Entire):
            return "Entire" if part.whole.key >> 17 else "card"
        return type(part).__name__

    def transmit(self, node):
        clock, random, loss = self.clock, self.clock.random, self.o["loss"]
        kbit = self.o["kbit"] * (clock.now >= self.o["kbit_from"])
        if kbit and node.busy_until > clock.now:
            wait_s = node.busy_until - clock.now + BACK_OFF_S * random.uniform(1, 32)
            return clock.after(wait_s, partial(self.transmit, node))
        frame, audience, size = node.queue[0]
        span_s = PREAMBLE_S + (size + MAC_BYTES) * 8 / kbit / 1000 if kbit else 0.0005
        copies = []
        for other in self.near[node.me]:
            copy = [other, other is not node and random.random() >= loss]
            if kbit:
                if other.busy_until > clock.now:
                    copy[1] = other.receiving[1] = False
                if clock.now + span_s > other.busy_until:
                    other.busy_until, other.receiving = clock.now + span_s, copy
            copies.append(copy)

        def end():
            node.queue.pop(0)
            if node.queue:
                clock.after(BACK_OFF_S * random.uniform(1, 32), partial(self.transmit, node))
            self.copies, self.lost = self.copies + len(copies) - 1, self.lost - 1
            for other, whole in copies:
                self.lost += not whole
                if whole and other.craft and other.can_read(node):
                    heard = node.me, str(node.me), frame, other.me in audience
                    other.step(partial(other.craft.receive_frame, *heard))

        clock.after(span_s, end)
