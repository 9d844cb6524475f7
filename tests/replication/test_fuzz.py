"""Malformed input from a craft that holds valid credentials."""

import os
import pkgutil
import traceback
from array import array
from contextlib import suppress
from functools import partial
from random import Random

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace
from replication import heads
from replication.script import Script

from wakemap.kernels import rice
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.lab.dst.toy import CODEC
from wakemap.replication import Effects, home, wire
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.links import Tip
from wakemap.replication.state.registers import ROSTER_KEY, Answer, Card, Presence, RollCall, Whole
from wakemap.replication.state.streams import COUNTS, FIRST_STREAM_KEY

LAST_EPOCH = (1 << 62) - 1
EDGES = [-1, 0, 1, 2, 3, 64, 65535, ROSTER_KEY, FIRST_STREAM_KEY, (1 << 17) - 1, (1 << 32) - 1]
EDGES += [COUNTS - 2, COUNTS - 1, (1 << 56) - 1, LAST_EPOCH, (1 << 64) - 1]
SUMMARY = heads.advanced(heads.advanced(heads.versions(3)[3], 3, boots=True), 4)
NOTES = RollCall(2), Answer(0, 3, (Tip(SUMMARY.stream, 0, 2),))
CARD = Card(1, 7, 5, Presence("10.0.0.1:1", 1, 4, NOTES))


def seeded(examples):
    return settings(
        max_examples=examples,
        derandomize=True,
        database=None,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )


def damaged_bytes(data, random):
    at = random.randint(0, len(data))
    return (
        data[:at] + random.randbytes(random.randint(0, 3)) + data[at + random.choice((0, 1, 99)) :]
    )


def damaged(value, random):
    """One part changed, at any depth, also inside bytes that are MessagePack themselves."""
    if random.random() < 0.03:
        return random.choice((None, [], b"", "text", {}, 0.5))
    if isinstance(value, list) and value:
        at = random.randrange(len(value))
        copies = random.choice((1,) * 8 + (0, 2, 70))
        return value[:at] + [damaged(value[at], random)] * copies + value[at + 1 :]
    if isinstance(value, dict) and value:
        return {key: damaged(part, random) for key, part in value.items()}
    if isinstance(value, bytes):
        with suppress(ValueError):
            if random.random() < 0.7:
                return msgpack.encode(damaged(msgpack.decode(value), random))
        return damaged_bytes(value, random)
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return random.choice((random.choice(EDGES), value ^ 1, abs(value - 1), value ^ 1 << 32))
    return value


def damaged_datagram(datagram, random):
    if random.random() < 0.1:
        return damaged_bytes(datagram, random)
    return msgpack.encode(damaged(msgpack.decode(datagram), random))


def check_nothing_is_malformed(s):
    """Whatever a craft holds, it can pass on and boot from."""
    for host in s.hosts:
        for register in (entry.register for entry in host.craft.replica.entries.values()):
            whole = msgpack.decode(msgpack.encode(CODEC.whole(register)), type=Whole)
            assert CODEC.read(whole) == register
        Ledger(host.disk.records, Effects(0.0, Random(0)), CODEC)
        assert footprint_bytes(host.craft) < 20e6


def stop_checking(s):
    """A member's well-formed lie is believed, so the promises cannot be held against one."""
    s.checker.on_step = s.checker.on_outcome = s.checker.on_durable = lambda *_: None


def garble(s, liar, random):
    """Half of what `liar` sends is preceded by damaged copies. All else must decode."""

    def receive(sender, source, datagram, craft):
        with suppress(ValueError):
            craft.receive(sender, source, datagram)

    def send(sender, source, target, datagram):
        wire.decode(datagram)
        damage = random.choice((0, 0, 1, 3)) if sender == liar else 0
        copies = [damaged_datagram(datagram, random) for _ in range(damage)]
        for host in (host for host in s.hosts if host.address == target):
            for copy in copies + [datagram] * (random.random() > 0.05):
                s.clock.after(0.001, partial(host.step, partial(receive, sender, source, copy)))

    s.network.send = send


@seeded(int(os.environ.get("FUZZ_FLEETS", 25)))
@given(st.randoms(use_true_random=True), st.integers(0, 3))
@pytest.mark.long
def test_damaged_messages_neither_crash_a_craft_nor_spread(random, liar):
    s = Script()
    stop_checking(s)
    heads.plant(s, s.hosts[liar], [heads.first(99, 9000)])
    garble(s, liar, random)
    for _ in range(8):
        host = random.choice(s.hosts)
        if random.random() < 0.5:
            (s.wipe if random.random() < 0.3 else type(host).crash)(host)
            s.boot(host)
        for sensor in s.sensors:
            sensor.submit()
        s.wait(1)
    garble(s, None, random)
    newcomer = s.add()
    s.save(newcomer, within_s=10)
    key = home(newcomer.me)
    assert s.clock.run_until(lambda: all(key in h.craft.replica.summaries for h in s.hosts), 30)
    check_nothing_is_malformed(s)


@seeded(300)
@given(st.binary(max_size=40), st.integers(1, 3))
def test_rice_decodes_or_refuses(data, lists):
    with suppress(ValueError):
        for values in rice.unpack(data, lists):
            assert len(values) <= 8 * len(data)
            assert min(values, default=0) >= 0


@seeded(100)
@given(st.lists(st.lists(st.integers(0, COUNTS), max_size=30), min_size=1, max_size=3))
def test_rice_round_trips(lists):
    assert rice.unpack(rice.pack(*lists), len(lists)) == lists


@seeded(300)
@given(st.randoms(use_true_random=True))
def test_a_damaged_pull_gives_a_vector_or_is_refused(random):
    keys, epochs = array("q", range(-1, 20)), array("q", [-1] + [5] * 20)
    first, vector = Vector.empty(-1).pull_to(keys, epochs, array("q", range(21)))
    second, _ = vector.pull_to(keys, epochs[:-1] + array("q", [6]), array("q", range(0, 42, 2)))
    for base, pull in ((Vector.empty(-1), first), (vector, second)):
        with suppress(ValueError):
            message = wire.decode(damaged_datagram(wire.encode(pull), random))
            if isinstance(message, wire.Pull):
                after = base.after(message)
                assert len(after.keys) <= len(base.keys) + len(message.names)
                assert sorted(after.ranked) == list(range(len(after.keys)))


@seeded(600)
@given(st.randoms(use_true_random=True), st.sampled_from([SUMMARY, CARD]))
def test_a_damaged_register_or_step_is_refused_or_can_be_passed_on(random, register):
    step = heads.step(SUMMARY, 5, random.choice((1, 2)), boots=random.random() < 0.3)
    accepted = []
    with suppress(ValueError):
        whole = damaged_datagram(msgpack.encode(CODEC.whole(register)), random)
        accepted.append(CODEC.read(msgpack.decode(whole, type=Whole)))
        for damaged_step in (b"\0", step, damaged_bytes(step, random)):
            with suppress(ValueError):
                accepted.append(CODEC.after(accepted[0], damaged_step))
    for register in accepted:
        whole = msgpack.decode(msgpack.encode(CODEC.whole(register)), type=Whole)
        assert CODEC.read(whole) == register


def deliver(sender, host, message):
    host.step(lambda craft: craft.receive(sender.me, sender.address, wire.encode(message)))


def test_a_craft_cannot_publish_anothers_head_by_its_own_word():
    s = Script(5)
    forged = heads.advanced(s.origin.craft.replica.summaries[home(0)], 9)
    with pytest.raises(ValueError, match="another craft's"):
        deliver(s.others[0], s.keepers[0], wire.Push(CODEC.whole(forged)))
    deliver(s.others[0], s.keepers[0], wire.Published(*forged.name))
    s.end(batches=1)


def test_a_flood_of_unfinished_messages_takes_bounded_memory():
    s = Script()
    for parcel in range(200):
        for index in range(100):
            fragment = wire.Fragment(parcel, index, 100, bytes(wire.FRAGMENT_BYTES))
            deliver(s.keepers[0], s.origin, fragment)
    assert footprint_bytes(s.origin.craft) < 10e6
    assert s.put(s.feed, 2) == "saved"


def test_one_stream_whose_steps_do_not_fit_does_not_block_the_others():
    s = Script(7)
    victim = s.others[0]
    published = victim.craft.replica.summaries[home(0)]
    garble(s, None, Random(0))
    heads.plant(s, victim, [replace(published, n=2, body=b"")])
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.save(*s.hosts[1:])
    s.wait(3)
    assert len(victim.craft.replica.summaries) == 7


@pytest.mark.parametrize(
    "place",
    ["saving.ledger.Ledger._write", "state.heads.outermost", "members.members.Members.on_card"],
)
def test_a_value_error_of_the_core_does_not_pass_for_a_malformed_message(place, monkeypatch):
    s = Script()
    garble(s, None, Random(0))
    s.restart(s.origin)
    sound = pkgutil.resolve_name(place := f"wakemap.replication.{place}")

    def faulty(*given):
        if any(frame.name == "receive" for frame in traceback.extract_stack()):
            raise ValueError("a planted fault")
        return sound(*given)

    monkeypatch.setattr(place, faulty)
    with pytest.raises(RuntimeError, match="half changed"):
        s.fresh()
