"""Real cores behind real ciphers, on a modelled channel and in simulated time."""

from collections import deque
from dataclasses import replace
from functools import partial
from random import Random

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.lab.channel import Channel
from wakemap.lab.dst import toy
from wakemap.lab.dst.world import Clock
from wakemap.node.links.group import FRAME_OVERHEAD_BYTES, HEADER_BYTES, Core, Group
from wakemap.replication import ON_AIR, Craft, Effects, Settings, State, duty_slowness, provisioned

WAKES_S = 0.1


class Boat:
    def __init__(self, line, me):
        self.line, self.me, self.records = line, me, provisioned()
        self.bundle, self.inbox = Bundle.load(line.fleet.bundle_folder(me)), deque()
        self.boot()
        line.clock.after(WAKES_S * line.clock.random.random(), self.wake)

    def boot(self):
        line, bundle, random = self.line, self.bundle, Random(self.line.clock.random.random())
        settings = replace(line.settings, me=self.me, machine=self.me, signed_roster=bundle.roster)
        codec = replace(line.codec, open_roster=bundle.open_roster)
        io = Effects(line.clock.now, random)
        self.craft = craft = Craft(settings, io, codec, self.records)
        core = Core(
            lambda: craft.face.signed_roster,
            craft.offer_roster,
            lambda sender, letter: craft.receive_aside(sender, str(sender), letter),
            lambda heir: craft.bequeathing.heard(str(heir)),
            io.write,
            craft.take_air,
            craft.charge_air,
            craft.on_air_echo,
            craft.on_meeting,
        )
        radio = settings.radio_kbit, random, duty_slowness(settings.duty)
        self.group = group = Group(bundle, core, self.records, partial(line.emit, self.me), *radio)
        craft.peers.attest = lambda address, its: group.attest(address.removeprefix(ON_AIR), its)

    def wake(self):
        craft, group, io = self.craft, self.group, self.craft.io
        now = io.now = self.line.clock.now
        while self.inbox:
            if frame := group.receive(self.inbox.popleft(), now):
                craft.receive_frame(*frame)
        group.tend(now)
        craft.tick()
        while fold := craft.take_fold():
            fold.done(toy.fold(fold.body, fold.fine, fold.piece, fold.rows))
        while (records := io.take_commit()) is not None:
            self.records = {key: data for key, data in (self.records | records).items() if data}
            io.committed()
        for address, letter in io.take_datagrams():
            group.send(int(address.removeprefix(ON_AIR)), letter, now)
        for frame in io.take_frames():
            group.broadcast(frame, now)
        self.line.clock.after(WAKES_S, self.wake)


class Line:
    def __init__(self, folder, size, seed, kbit, duty, reach=1, loss=0, codec=toy.CODEC):
        self.fleet, self.clock = Authority.create(folder, size, Area()), Clock(seed)
        self.settings = Settings(0, "", 0, b"", (), True, False, radio_kbit=kbit, duty=duty)
        self.settings = replace(self.settings, frame_overhead_bytes=FRAME_OVERHEAD_BYTES)
        near = [[j for j in range(size) if abs(i - j) <= reach] for i in range(size)]
        self.channel, self.codec, self.batches = Channel(self.clock, near, kbit, loss), codec, 0
        self.delay_s = 0
        self.boats = [Boat(self, me) for me in range(size)]

    def emit(self, sender, packet):
        def deliver(readers):
            for reader in readers:
                self.clock.after(self.delay_s, partial(self.boats[reader].inbox.append, packet))

        self.channel.send(sender, len(packet) + HEADER_BYTES, deliver)

    def seconds_until(self, condition):
        began = self.clock.now
        if not self.clock.run_until(condition, 300):
            raise TimeoutError
        return self.clock.now - began

    def open_feed(self, boat):
        return self._repeat(boat.craft.open_feed, bool)

    def seconds_to_save(self, boat):
        began, self.batches = self.clock.now, self.batches + 1
        feed = self.open_feed(boat)
        submit = partial(boat.craft.submit, feed, 1, self.batches)
        self._repeat(submit, lambda outcome: outcome.state == State.SAVED)
        return self.clock.now - began

    def _repeat(self, ask, is_good):
        answers = [None]

        def is_answered():
            if answers and not (answers[0] and is_good(answers[0])):
                answers.clear()
                ask(answers.append)
                return False
            return answers

        self.seconds_until(is_answered)
        return answers[0]

    def retire(self, craft, *told, stolen=True):
        self.fleet.retire(craft)
        self.fleet.shut_out({craft} if stolen else set())
        for boat in told:
            boat.craft.offer_roster(self.fleet.signed_roster())

    def agrees(self, boats):
        held = [(its.craft.face.roster, its.craft.replica.summaries) for its in boats]
        return all(its.craft.ready for its in boats) and all(its == held[0] for its in held)
