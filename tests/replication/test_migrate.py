"""Fleets of release 0.6.0 are upgraded in the middle of a storm, and all calls are repeated."""

import lzma
from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack

from wakemap.lab.dst import toy
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication import ENDED, Folded, Settings, Whole, joined, migrate, owner
from wakemap.roster import Roster

STORMS = msgpack.decode(lzma.decompress((Path(__file__).parent / "format5/storms.xz").read_bytes()))
AMENDED = 1 << 29


def attempts_in(body):
    """That release's stand-in for a body has four bytes for each attempt that was folded."""
    words = np.frombuffer(body, np.uint32)
    return (words[words & AMENDED == 0] % AMENDED).tolist()


def patch(old, delta, _batches=1):
    dropped, added = msgpack.decode(delta)
    return old[: len(old) - dropped] + added


CODEC = replace(toy.CODEC, patch=patch, rows=lambda body: len(attempts_in(body)))


class Unchecked:
    """In place of the checker, which knows only today's bodies."""

    on_boot = on_step = on_pages = on_durable = staticmethod(lambda *_: None)


class Upgraded(Host):
    def _fold(self, fold):
        word = np.uint32(fold.rows).tobytes()
        return Folded(fold.body + word, fold.fine + word, (fold.piece or b"") + word)


def upgraded(storm, clock):
    """The craft that serve."""
    network, hosts = Network(clock, None), {}
    addresses = {craft: f"10.0.0.{craft}:1" for craft in storm["disks"]}
    for craft, (records, checkpoint, copied) in storm["disks"].items():
        disk = Disk(
            migrate.chained(records, [Whole(*its) for its in checkpoint], CODEC), [], copied
        )
        settings = Settings(craft, addresses[craft], craft, storm["roster"], [*addresses.values()])
        hosts[craft] = Upgraded(settings, disk, CODEC, clock, network, Unchecked())
        hosts[craft].boot()
    return {craft: host for craft, host in hosts.items() if not host.craft.face.retired}


def doubled_by_upgrade(seed, repeats_all):
    """The batches that count twice. Each must have had a call that was told `absent`."""
    storm, clock = STORMS[seed], Clock(seed)
    hosts, batch_of = upgraded(storm, clock), [call[0] for call in storm["calls"]]
    attempts, told, outcomes, ended = {}, defaultdict(set), {}, set()
    for attempt, (_, *feed, number, state) in enumerate(storm["calls"]):
        attempts[call := (migrate.feed(*feed), number)] = attempt
        told[call].add(state)
    call_of = [(migrate.feed(*feed), number) for _, *feed, number, _ in storm["calls"]]

    def repeat(call):
        def answer(outcome):
            outcomes[call] = outcome.state
            if outcome == ENDED:
                ended.add(call)
            if outcome.state in ("pending", "refused"):
                clock.after(0.5, lambda: repeat(call))

        host = hosts.get(owner(call[0].stream)) or hosts[min(hosts)]
        host.step(lambda craft: craft.submit(*call, attempts[call], answer))

    def has_ended(feed):
        """A later boot has saved in its stream."""
        later = (other for (other, _), states in told.items() if "saved" in states)
        return any(o.stream == feed.stream and o.serial >> 24 > feed.serial >> 24 for o in later)

    for call, states in told.items():
        finals = {"unknown", "invalid"} | (
            set() if repeats_all or has_ended(call[0]) else {"absent"}
        )
        if "saved" in states or not states & finals:
            clock.after(3 * clock.random.random(), lambda call=call: repeat(call))
    clock.run(50)
    assert "saved" in outcomes.values()
    assert {*outcomes.values()} <= {"saved", "unknown"}
    saved = {batch_of[attempts[c]] for c in told if "saved" in {outcomes.get(c), *told[c]}}
    absent, doubled = {batch_of[attempts[c]] for c in told if "absent" in told[c]}, set()
    for host in hosts.values():
        readings = host.craft.face.readings.values()
        mapped = [batch_of[i] for its in readings for h in its.mapped for i in attempts_in(h.body)]
        assert host.craft.ready
        assert len(mapped) == sum(its.batches for its in readings)
        doubled |= {batch for batch, times in Counter(mapped).items() if times > 1}
        assert saved <= {*mapped}
        counted = {i for its in readings for h in its.heads for i in attempts_in(h.body)}
        assert not ended & {call_of[attempt] for attempt in counted}
    assert doubled <= absent
    return doubled


@pytest.mark.parametrize("seed", STORMS)
def test_an_upgrade_loses_and_doubles_nothing(seed):
    assert not doubled_by_upgrade(seed, repeats_all=False)


@pytest.mark.long
def test_only_a_call_that_format_5_called_absent_doubles_if_the_changelog_is_disobeyed():
    """That answer was only in memory, so no later release can know of it."""
    assert sum(len(doubled_by_upgrade(seed, repeats_all=True)) for seed in STORMS)


STREAM, LATER = joined(0, 1, 7), joined(0, 2, 9)
OLD_FEED = migrate.feed(STREAM, 1 << 32, 1)


def old_summary(stream, term, attempts, feeds, absorbed=(), ended=(0, 0)):
    """As format 5 stored it. Each feed is its term, serial, batches, last `n` and stream."""
    body = CODEC.diff(b"", np.array(attempts, np.uint32).tobytes())
    table = [(its << 32, *rest) for its, *rest in feeds]
    data = msgpack.encode(((), (), term << 32, table, body, None, 0, (*ended, absorbed)))
    n = len(attempts) - ended[1] - sum(its for _, its in absorbed)
    return msgpack.encode(Whole(stream, term << 32, n, data, True))


def boot_upgraded(clock, network, craft, records):
    roster = toy.sign_roster(Roster(1, ("a", "b", "c")))
    addresses = [f"10.0.0.{craft}:1" for craft in range(3)]
    disk = Disk(migrate.chained({"state": msgpack.encode({})} | records, [], CODEC))
    settings = Settings(craft, addresses[craft], craft, roster, addresses)
    (host := Upgraded(settings, disk, CODEC, clock, network, Unchecked())).boot()
    return host


def assert_counts(hosts, due):
    for host in hosts:
        reading = host.craft.face.readings[0]
        assert sorted(i for head in reading.mapped for i in attempts_in(head.body)) == due
        assert (reading.batches, reading.unmapped_rows) == (len(due), 0)


@pytest.mark.parametrize("repeats", [2, 1, 0])
@pytest.mark.parametrize("then", ["goes on", "starts another stream", "absorbs the stream"])
def test_a_tail_that_is_saved_after_an_upgrade_outlives_a_step_back(then, repeats):
    """The earlier release goes on from a backup, and so ends the tail's term without it.

    A sensor that was only ever told `pending` may be told `absent` there, and send the rows anew.
    """
    clock, first = Clock(1), (1, 1, 2, 2, 0)
    boot = partial(boot_upgraded, clock, Network(clock, None))
    floor = old_summary(STREAM, 1, [1, 2], [first])
    tail = old_summary(STREAM, 1, [1, 2, 3], [(1, 1, 3, 3, 0)])
    origin = boot(0, {f"floor/{STREAM}": floor, f"own/{STREAM}": tail})
    others, said = [boot(1, {}), boot(2, {})], []
    for _ in range(repeats):
        clock.run(5)
        origin.step(lambda craft: craft.submit(OLD_FEED, 3, 3, said.append))
    clock.run(10)
    assert [outcome.state for outcome in said] == ["pending", "saved"][:repeats]
    assert others[0].craft.face.readings[0].batches == 3
    origin.crash()
    fresh = 2, 1, 1, 1, 0
    found = {
        "goes on": {STREAM: old_summary(STREAM, 2, [1, 2, 4], [first, (2, 1, 1, 3, 0)])},
        "starts another stream": {
            STREAM: old_summary(STREAM, 2, [1, 2], [first]),
            LATER: old_summary(LATER, 2, [4], [fresh]),
        },
        "absorbs the stream": {
            LATER: old_summary(LATER, 2, [1, 2, 4], [(1, 1, 2, 2, STREAM), fresh], [(STREAM, 2)])
        },
    }
    others.append(boot(0, {f"floor/{stream}": data for stream, data in found[then].items()}))
    clock.run(30)
    assert_counts(others, [1, 2, 3, 4] if repeats == 2 else [1, 2, 4])
    assert repeats < 2 or others[0].craft.face.reflects({said[-1].stream: said[-1].n})


@pytest.mark.parametrize("had_the_call", [True, False])
def test_a_call_that_is_fed_again_counts_once_beside_a_disk_that_has_forgotten_its_feed(
    had_the_call,
):
    clock, said = Clock(1), []
    boot = partial(boot_upgraded, clock, Network(clock, None))
    origin = boot(0, {f"floor/{STREAM}": old_summary(STREAM, 1, [1, 2], [(1, 1, 2, 2, 0)])})
    other, spare = boot(1, {}), boot(2, {})
    for _ in range(3):
        origin.step(lambda craft: craft.submit(OLD_FEED, 3, 3, said.append))
        clock.run(5)
    assert said[-1].state == "saved"
    spare.crash()
    ended = [1, 2, 3][: 2 + had_the_call]
    newer = old_summary(LATER, 2, [*ended, 4], [(2, 1, 1, 1, 0)], ended=(2, len(ended)))
    spare = boot(2, {f"floor/{LATER}": newer})
    clock.run(30)
    assert_counts([origin, other, spare], [1, 2, 3, 4])
