"""For `air_model.py`: craft that run the production core, and the channel between them."""

from bisect import bisect
from collections import defaultdict
from dataclasses import replace
from functools import lru_cache, partial
from operator import itemgetter
from random import Random
from statistics import median_low
from types import SimpleNamespace

import numpy as np
from air_tapes import cached, day_so_far, tapes
from draft_cost import GRID
from modelled_sensor import Sensor
from msgspec import structs
from scipy.sparse.csgraph import connected_components

from wakemap import model
from wakemap.area import Area
from wakemap.history import Recorder, drafts
from wakemap.lab.air import area_for
from wakemap.lab.channel import Channel
from wakemap.lab.dst.world import Clock
from wakemap.lab.worlds import make_world
from wakemap.node import health
from wakemap.node.links.ciphers import Window
from wakemap.node.links.group import FRAME_OVERHEAD_BYTES
from wakemap.node.writing.budget import FLEET_BYTES_PER_KBIT, Budget
from wakemap.replication import Codec, Craft, Effects, Folded, Settings, Site, provisioned
from wakemap.replication.spread import frames, records, versions
from wakemap.replication.state import landmarks
from wakemap.roster import FORMAT, Roster

FSYNC_S, FOLD_S = 0.002, 0.006
DRIFT = 50e-6  # Of a cheap crystal, either way.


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
    versions.unpack = lru_cache(64)(versions.unpack)
    records.unpack = lru_cache(64)(records.unpack)
    landmarks.after_leap = shared(landmarks.after_leap, lambda _, base, data: (base.name, data))
    landmarks.leap = shared(landmarks.leap, lambda _, base, goal: (id(base), id(goal)))
    Codec.after = shared(Codec.after, lambda _, old, step: (id(old), step))
    Codec.read = shared(Codec.read, lambda _, whole: whole)


class Node(Sensor):
    """A craft, its disk, and its sensor."""

    def __init__(self, air, me):
        self.air, self.me, self.records, self.checkpoint = air, me, provisioned(), []
        self.craft = None
        super().__init__()
        self.emits_at, self.recorder, self.scans = 0, None, 0
        self.zero, self.rate = air.rng.uniform(0, 1e6), 1 + air.rng.uniform(-DRIFT, DRIFT)

    @property
    def now(self):
        """By its own clock."""
        return self.zero + self.air.clock.now * self.rate

    def boot(self):
        air = self.air
        self.io = Effects(self.now, Random(air.clock.random.random()))
        settings = replace(air.settings, me=self.me, machine=self.me)
        self.craft = Craft(settings, self.io, air.codec, self.records, self.checkpoint)
        self.on_boot()
        self.shown, self.frames, self.windows = health.Shown(on_air=True), 0, {}
        self.later(0, self.review_health)
        self.budget = Budget(air.detail, self.now, self.io.random)
        self.tick_at, self.booted_at, self.piece_at = np.inf, air.clock.now, 0
        self.step(self.craft.tick)

    def review_health(self):
        """As `Monitor` does. Every craft relays each change."""
        losses = [window.losses.review() for window in self.windows.values()]
        loss = median_low([its for its in losses if its is not None] or [0])
        if shown := self.shown.review(self.now, loss, self.now - self.craft.face.level_at, None):
            self.craft.show_health(Site(f"http://10.1.{self.me >> 8}.{self.me & 255}:7400"), shown)
        self.later(health.REVIEW_EVERY_S, self.review_health)

    def hear(self, sender, boot, number, frame):
        self.windows.setdefault(boot, Window(number - 1)).take(number)
        self.craft.receive_frame(sender, boot, frame)

    def save_checkpoint(self):
        if self.craft:
            self.checkpoint = self.craft.checkpoint()()

    def later(self, delay_s, call):
        craft = self.craft
        self.air.clock.after(delay_s, lambda: craft is self.craft and self.step(call))

    def step(self, call):
        air, io, craft = self.air, self.io, self.craft
        now, io.now = air.clock.now, self.now
        call()
        while fold := self.in_flight and craft.take_fold():
            fold.done(self.tally(fold, self.fold(fold.body, fold.fine, fold.piece, fold.ends_step)))
        for frame in io.take_frames():
            air.send(self, frame)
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
        if self.air.sensing and self.craft and self.me not in self.air.stations:
            self.backlog.append(self.air.clock.now)
            self.later(FOLD_S, self.send_next)
        self.air.clock.after(
            self.air.o["every"] + self.air.clock.random.uniform(-0.02, 0.02), self.sense
        )

    def fold(self, body, fine, piece, ends_step):
        """A piece is the fine body of a young learner."""
        air, young = self.air, self.air.young[self.me % len(self.air.young)]
        tape, at = air.places_on_tape.get(fine) or (young, 0)
        if fine and fine not in air.places_on_tape:  # A mend has taken a coarse body.
            tape = air.tapes[self.me % len(air.tapes)]
            at = bisect(tape, air.codec.rows(fine), key=lambda its: air.codec.rows(its[1])) - 1
        _, fine = tape[at + air.o["every"]]
        if ends_step:
            coarse = self.budget.publish(body, fine, self.now, self.craft.face.air_load)
        else:
            coarse = model.publish(body, fine, 0)
        if piece is None:
            return Folded(coarse, fine, young[1][1])
        if not piece:
            self.piece_at = self.me * 7919 % air.o["up_s"] if self.booted_at < 3 else 0
        self.piece_at += air.o["every"]
        return Folded(coarse, fine, young[self.piece_at][1])

    def tally(self, fold, folded):
        """Its first save has the day so far."""
        if not self.air.days:
            return folded
        records, draft, scans = self.air.days[self.me % len(self.air.days)]
        if not self.recorder:
            face, fold = SimpleNamespace(me=self.me, doubts=0), fold._replace(draft=draft)
            self.recorder = Recorder(GRID, records, lambda *_: None, face, is_coarse=True)
        seen, self.scans = scans[self.scans % len(scans)], self.scans + 1
        return self.recorder.add(fold._replace(rows=seen.batch), 0, seen, folded)

    def on_saved(self, since, stream, n):
        self.air.saved.append((since, self.air.clock.now, stream, n))

    def on_refused(self):
        self.air.refused_at = self.air.clock.now


class Air:
    def __init__(self, o):
        self.o, self.clock, self.rng = o, Clock(o["seed"]), np.random.default_rng(o["seed"])
        self.age_s, size = round(o["age"] * 3600), o["craft"]
        self.settings = Settings(0, "", 0, b"", short_range=True, direct=False, duty=o["duty"])
        self.settings = replace(self.settings, radio_kbit=o["radio_kbit"] or o["kbit"] or 300)
        self.settings = replace(self.settings, frame_overhead_bytes=FRAME_OVERHEAD_BYTES)
        self.detail = o["detail"] or FLEET_BYTES_PER_KBIT * self.settings.radio_kbit / size
        bodies = o["world"], o["bodies"] or o["motion"]
        recorded = partial(tapes, o["tape_s"], *bodies, self.detail, o["cache"])
        self.young = recorded(0)
        self.tapes = recorded(self.age_s) if self.age_s > 600 else self.young
        self.places_on_tape = {
            fine: (tape, at)
            for tape in (*self.young, *self.tapes)
            for at, (_, fine) in enumerate(tape)
            if fine
        }
        hour = o.get("hour")
        self.days = hour is not None and cached(day_so_far, o["cache"], *bodies, hour, 600)
        roster = Roster(1, tuple(map(str, range(size))), format=FORMAT)
        if o.get("station"):
            roster = structs.replace(roster, shore=frozenset({size - 1}))
        self.stations = roster.stations
        diff, patch, rows = map(lru_cache(1 << 14), (model.diff, model.patch, model.measurements))
        add = itemgetter(0)  # So that a mended head stays on its tape.
        self.codec = Codec(diff, patch, lambda _: roster, rows, add, drafts=drafts.CODEC)
        self.seen, self.saved, self.seconds, self.senders = defaultdict(list), [], [], []
        self.sent = defaultdict(lambda: [0] * size)
        self.sensing, self.has_stopped, self.changed_at, self.refused_at = False, False, 0, 0
        self.channel = Channel(self.clock, range(size), 0, o["loss"])
        self.clock.after(o["kbit_from"], partial(setattr, self.channel, "kbit", o["kbit"]))
        area = Area(width_m=o["km"][0] * 1e3, height_m=o["km"][1] * 1e3) if o["km"] else None
        world = make_world("lanes", o["seed"], area or area_for(size), size, motion=o["motion"])
        self.patrols, centres = world.patrols, world.sectors.centres
        self.places = centres + self.rng.uniform(-0.5, 0.5, centres.shape) * world.sectors.spacing_m
        if o["port"]:
            in_port = self.rng.choice(size, o["port"], replace=False)
            corner = centres[:, 0].mean(), self.places[:, 1].min()
            self.places[in_port] = corner + self.rng.uniform(0, 6e3, (o["port"], 2))
        if self.patrols:
            self.places, _ = self.patrols.at(self.age_s)
        self.nodes = [Node(self, me) for me in range(size)]
        self.cut_off = []
        """By second: which craft run, but are out of touch with most others."""
        self.part(np.zeros(size, int))
        self.clock.after(1, self.each_second)
        for node in self.nodes:
            self.clock.after(self.clock.random.random() * o["every"], node.sense)

    def part(self, sides):
        apart_m = np.linalg.norm(self.places[:, None] - self.places, axis=2)
        self.sides, self.hears = (
            sides,
            (apart_m <= self.o["range_km"] * 1e3) & (sides[:, None] == sides),
        )
        self.channel.near = [np.flatnonzero(row).tolist() for row in self.hears]

    def each_second(self):
        self.seconds.append({kind: self.hears @ np.array(sent) for kind, sent in self.sent.items()})
        self.senders.append(dict(self.sent))
        self.sent.clear()
        if self.patrols:
            self.places, _ = self.patrols.at(self.age_s + self.clock.now)
            self.part(self.sides)
        on = np.array([bool(node.craft) for node in self.nodes])
        _, groups = connected_components(self.hears & on & on[:, None])
        self.cut_off.append(on & (groups != np.bincount(groups).argmax()))
        self.clock.after(1, self.each_second)

    def send(self, node, frame):
        size = len(frame) + self.settings.frame_overhead_bytes
        for name, its in (*node.io.air_bytes.items(), ("#", 1)):
            self.sent[name][node.me] += its
        node.io.air_bytes.clear()
        node.frames += 1
        heard = node.me, f"{node.me}/{node.booted_at}", node.frames, frame

        def sent(readers):
            for other in map(self.nodes.__getitem__, readers):
                if other.craft:
                    other.step(partial(other.hear, *heard))

        late_s = self.clock.random.expovariate(1e3 / self.o["jitter_ms"])
        node.emits_at = max(node.emits_at + 1e-6, self.clock.now + late_s)
        self.clock.after(
            node.emits_at - self.clock.now, partial(self.channel.send, node.me, size, sent)
        )
