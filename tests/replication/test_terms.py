"""Craft that are off: new keepers for an old stream, resignations, and the votes between terms."""

from dataclasses import replace

import pytest
from replication.script import GOSSIP, Script

from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.flights import Flights
from wakemap.replication import wire
from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.state.registers import Asking, Bid, Dismissal, Resignation, Tail, Vote


def keepers_now(s):
    return [s.hosts[k] for k in s.origin.craft.replica.summaries[s.feed.stream].keepers]


def stop(*hosts):
    for host in hosts:
        host.crash()


def save_on_a_new_feed(s):
    assert s.put(s.open(s.origin), 1) == "saved"


def rest(s):
    """The origin goes off, for long enough that its keepers resign."""
    s.origin.crash()
    s.wait(RESIGN_AFTER_S + 3)


def test_a_craft_answers_within_3_s_with_all_its_keepers_off():
    s = Script(16)
    stop(s.origin, *s.keepers)
    s.boot(s.origin)
    assert s.ready(s.origin, within_s=3)
    s.save(s.origin)
    s.end(batches=2)


def test_a_batch_that_was_saved_just_before_a_power_cut_is_counted_without_two_keepers():
    s = Script(16)
    s.lose([GOSSIP])
    assert s.put(s.feed, 2) == "saved"
    stop(*s.hosts)
    for host in (s.origin, s.keepers[0], *s.others):
        s.boot(host)
    s.end(batches=2)


def test_a_roll_call_ends_once_each_craft_has_been_up_once():
    s = Script(16)
    first, second = s.hosts[1:3]
    s.wipe(s.origin)
    first.crash()
    s.boot(s.origin)
    assert not s.ready(s.origin, within_s=5)
    stop(s.origin, second)
    s.boot(first)
    s.wait(5)
    first.crash()
    s.boot(s.origin)
    assert s.ready(s.origin)
    s.end(batches=1)


def test_an_old_feed_is_settled_without_all_keepers_at_once():
    s = Script(16)
    first, *rest_of_them = s.keepers
    stop(s.origin, first)
    s.boot(s.origin)
    assert [s.put(s.feed, 2) for _ in range(5)] == ["pending"] * 5
    stop(*rest_of_them)
    s.boot(first)
    assert s.decide(s.feed, 2) == "absent"
    s.end(batches=1)


def test_a_craft_that_was_off_goes_on_with_its_stream_although_its_keepers_are_off():
    s = Script(16)
    rest(s)
    stop(*s.keepers)
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"
    s.save(s.origin)
    assert len(s.checker.streams) == 1
    s.end(batches=2)


def test_a_keeper_that_lost_its_disk_resigns_again():
    s = Script(16)
    rest(s)
    s.wipe(s.keepers[0])
    s.boot(s.keepers[0])
    s.wait(RESIGN_AFTER_S + 6)
    stop(*s.keepers)
    s.boot(s.origin)
    assert s.open(s.origin).stream == s.feed.stream


def test_a_feed_goes_on_while_its_keepers_go_off_one_by_one():
    s = Script(16)
    for number, keeper in enumerate(s.keepers, 2):
        keeper.crash()
        s.wait(8)
        assert s.put(s.feed, number) == "saved"
    assert not {*keepers_now(s)} & {*s.keepers}
    s.end(batches=4)


def test_a_batch_in_flight_is_saved_with_new_keepers():
    s = Script(16)
    stop(*s.keepers)
    assert s.decide(s.feed, 2) == "saved"
    assert s.open(s.origin).stream == s.feed.stream
    s.end(batches=2)


def test_a_feed_outlasts_keepers_that_resigned_during_a_pause():
    s = Script(6)
    s.origin.paused_until = s.clock.now + RESIGN_AFTER_S + 3
    s.wait(RESIGN_AFTER_S + 5)
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_a_stream_that_began_on_an_island_gets_the_fleet_as_voters():
    s = Script(16)
    s.partition([s.origin, *s.others[:3]])
    s.wait(10)
    feed = s.open(s.origin)
    assert s.put(feed, 1) == "saved"
    s.restart(s.origin)
    assert s.open(s.origin).stream == feed.stream
    s.mend()
    s.wait(20)
    assert len(s.origin.craft.replica.summaries[feed.stream].voters) == 15


def test_keepers_that_are_out_of_reach_resign_and_vote_on_their_cards():
    apart = set()
    s = Script(8, in_range=lambda a, b: {a, b} not in apart)
    s.wait(12)
    s.origin.crash()
    apart.update(frozenset({0, host.me}) for host in (*s.keepers, s.others[0]))
    s.boot(s.origin)
    s.save(s.origin, within_s=10)
    assert len(s.checker.streams) == 1
    s.end(batches=2)


def test_a_keeper_in_reach_that_misses_its_dismissal_reads_it_on_the_card():
    s = Script(6, in_range=lambda a, b: True)
    s.wait(12)
    s.lose([Dismissal])
    s.restart(s.origin)
    assert s.decide(s.feed, 2) == "absent"


def test_a_tail_that_is_published_late_is_settled_at_once():
    s = Script(6)
    s.lose([GOSSIP], [wire.Keep])
    assert s.put(s.feed, 2) == "saved"
    s.destroy(s.origin)
    s.lose([wire.Keep])
    assert s.clock.run_until(lambda: s.counted(s.others[0]) == 2, RESIGN_AFTER_S + 5)
    s.settle(within_s=2, finely=True)


def test_a_craft_that_long_had_one_neighbour_goes_on_with_its_stream():
    near = set(range(8))
    s = Script(8, in_range=lambda a, b: 0 not in (a, b) or a + b in near)
    s.wait(12)
    near &= {s.others[0].me}
    s.wait(3)
    for _ in range(25):
        s.origin.step(lambda craft: craft.open_feed(lambda _: None))
        s.wait(1)
    near.add(s.others[1].me)
    assert s.open(s.origin, within_s=15).stream == s.feed.stream


def test_keepers_out_of_each_others_reach_finish_a_tail():
    s = Script(6)
    s.lose([GOSSIP], [wire.Keep])
    assert s.put(s.feed, 2) == "saved"
    s.destroy(s.origin)
    s.lose([wire.Keep])
    s.wait(RESIGN_AFTER_S + 5)
    assert s.counted(s.others[0]) == 2


def test_a_tail_that_one_keeper_has_reaches_another_out_of_its_range():
    apart = set()
    s = Script(8, in_range=lambda a, b: {a, b} not in apart)
    s.wait(12)
    holder, sunk, far = s.keepers
    apart.update(
        frozenset({a.me, b.me}) for a in (s.origin, holder, sunk) for b in (far, *s.others)
    )
    assert s.put(s.feed, 2) == "saved"
    stop(s.origin, holder, sunk)
    apart &= {frozenset({holder.me, far.me})}
    s.boot(holder)
    assert s.clock.run_until(lambda: s.counted(s.others[0]) == 2, 40)
    s.boot(s.origin)
    s.boot(sunk)
    s.save(s.origin, within_s=15)
    s.end(batches=3)


@pytest.mark.parametrize("in_range", [True, False])
def test_a_tail_that_the_other_keepers_hold_too_is_only_named(in_range):
    apart, wholes = set(), []
    s = Script(8, in_range=lambda a, b: {a, b} not in apart)
    s.wait(12)
    s.send(s.feed, 2)
    s.lose([(wire.Kept,)])
    s.wait(1)
    stop(*s.hosts)
    if not in_range:
        apart.update(frozenset({a.me, b.me}) for a in s.keepers for b in s.keepers)
    s.network.drops = lambda *call: isinstance(call[2], wire.Keep) and wholes.append(call[2].whole)
    for host in s.hosts[1:]:
        s.boot(host)

    def counted():
        notes = (note for k in s.keepers for note in k.craft.members.notes(k.me))
        questions = (note.question for note in notes if isinstance(note, Asking))
        wholes.extend(question.whole for question in questions if isinstance(question, Tail))
        return s.counted(s.others[0]) == 2

    assert s.clock.run_until(counted, RESIGN_AFTER_S - 2)
    assert wholes
    assert not any(whole.data for whole in wholes)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("late_s", [0, 0.4, 1.5])
def test_no_quorum_lies_on_one_machine_while_another_is_in_reach(seed, late_s):
    fleet = Fleet(12, seed)
    stop(*fleet.hosts)
    for host in fleet.hosts:
        host.settings = replace(host.settings, machine=host.me // 6)
        host.fsync_s = late_s / 2 if host.me >= 6 else 0.002
        fleet.boot(host)
    fleet.save(*fleet.hosts, within_s=15)
    for key, stream in fleet.checker.streams.items():
        for term in stream.terms.values():
            assert sum(keeper // 6 == (key & 0xFFFF) // 6 for keeper in term.keepers) < 2


def on_machines(fleet, machine_of):
    stop(*fleet.hosts)
    for host in fleet.hosts:
        host.settings = replace(host.settings, machine=machine_of(host.me))


def no_quorum_on_one_machine(fleet):
    machine = {host.me: host.settings.machine for host in fleet.hosts}
    return all(
        sum(machine[keeper] == machine[key & 0xFFFF] for keeper in term.keepers) < 2
        for key, stream in fleet.checker.streams.items()
        for term in stream.terms.values()
    )


@pytest.mark.parametrize("there", [1, 6])
@pytest.mark.parametrize("met_before", [False, True])
def test_saves_await_a_machine_that_boots_a_minute_late(there, met_before):
    fleet = Fleet(12)
    on_machines(fleet, lambda craft: 100 + (craft >= 12 - there))
    if met_before:
        for host in fleet.hosts:
            fleet.boot(host)
        fleet.clock.run(20)
        stop(*fleet.hosts)
    for host in fleet.hosts[:-there]:
        fleet.boot(host)
        fleet.sensors[host.me].submit()
    fleet.clock.run(60)
    assert not any(sensor.saved_at for sensor in fleet.sensors)
    for host in fleet.hosts[-there:]:
        fleet.boot(host)
    fleet.save(*fleet.hosts, within_s=15)
    assert no_quorum_on_one_machine(fleet)


def test_a_card_of_an_earlier_boot_does_not_place_a_keeper_elsewhere():
    fleet = Fleet(12)
    fleet.clock.run(20)
    on_machines(fleet, lambda craft: 100 + craft // 6)
    for host in fleet.hosts:
        host.fsync_s = 0.8 * (host.me % 3 > 0)
        fleet.boot(host)
    fleet.save(*fleet.hosts, within_s=30)
    assert no_quorum_on_one_machine(fleet)


def test_keepers_move_to_a_machine_that_is_added():
    fleet = Fleet(6)
    on_machines(fleet, lambda craft: 100)
    for host in fleet.hosts:
        fleet.boot(host)
    fleet.save(*fleet.hosts, within_s=6)
    added = fleet.add()
    fleet.announce_roster(fleet.hosts[0])
    fleet.clock.run(10)
    fleet.save(*fleet.hosts[:6])
    summaries = fleet.hosts[0].craft.replica.summaries.values()
    assert [(added.me in s.keepers, len(s.keepers)) for s in summaries] == [(True, 2)] * 6
    added.crash()
    batch = fleet.sensors[0].submit()
    fleet.clock.run(20)
    assert batch not in fleet.sensors[0].saved_at


def saved_in_a_term_that_gossip_misses(s):
    """An old disk of the origin is returned. Only bids and the new keepers tell of the term."""
    backup = s.backup(s.origin)
    rest(s)
    s.lose([GOSSIP, [s.origin]], [(wire.Append, wire.Keep, Bid), None, s.keepers])
    s.partition(s.keepers)
    s.boot(s.origin)
    feed = s.open(s.origin)
    keepers = [s.hosts[keeper] for keeper in feed.term.keepers]
    s.lose([GOSSIP, [s.origin]], [wire.Keep])
    assert feed.stream == s.feed.stream
    assert s.put(feed, 1) == "saved"
    s.restore(s.origin, backup)
    s.lose([GOSSIP, [s.origin]], [wire.Keep, keepers])
    return keepers


def test_an_old_disk_hears_of_a_later_term_from_the_voters():
    s = Script(12)
    keepers = saved_in_a_term_that_gossip_misses(s)
    s.partition(keepers)
    s.boot(s.origin)
    save_on_a_new_feed(s)
    s.end(batches=3)


def test_a_voter_remembers_bids_through_a_restart():
    s = Script(12)
    keepers = saved_in_a_term_that_gossip_misses(s)
    s.partition(keepers)
    for host in s.others:
        s.restart(host)
    s.wait(3)
    s.boot(s.origin)
    save_on_a_new_feed(s)
    s.end(batches=3)


def test_a_bare_majority_of_voters_is_too_few():
    """Two would share one voter, whose disk may be lost."""
    s = Script(8)
    s.wait(12)
    s.origin.write_checkpoint()
    shared, *near = s.others
    rest(s)
    backups = {host: s.backup(host) for host in (s.origin, shared)}
    for side in (near, s.keepers):
        s.partition([s.origin, shared, *side])
        for host, backup in backups.items():
            s.restore(host, backup)
            s.boot(host)
        save_on_a_new_feed(s)
        s.wait(2)
    s.end(batches=3)


def test_a_claim_yields_to_a_later_bid():
    """The old disk bids a low epoch, so the later term would never have to get past it."""
    s = Script(12)
    rest(s)
    stop(*s.keepers)
    backup = s.backup(s.origin)
    s.lose([GOSSIP, [s.origin]], [Vote, None, [s.origin]])
    for _ in range(3):
        s.boot(s.origin)
        s.origin.step(lambda craft: craft.open_feed(lambda _: None))
        s.wait(0.5)
        s.lose([GOSSIP, [s.origin]], [wire.Keep])
        s.wait(1)
        s.origin.crash()
    s.restore(s.origin, backup)
    s.lose([GOSSIP, [s.origin]])
    s.boot(s.origin)
    s.origin.step(lambda craft: craft.open_feed(lambda _: None))
    s.wait(4)
    opened = list(s.checker.streams[s.feed.stream].terms)
    assert len(opened) == 5
    assert opened == sorted(opened)


def test_a_retired_craft_and_a_keeper_that_forgot_its_resignation_lose_nothing():
    """A resignation once lapsed with its craft's retirement, which let both copies publish."""
    s = Script(5)
    forgetful, *others = s.keepers
    backup = s.backup(forgetful)
    copy = s.clone(s.origin, s.backup(s.origin))
    s.lose([wire.Keep, [copy]], [(*GOSSIP, Resignation), None, [s.origin]])
    copy.step(lambda craft: craft.open_feed(lambda _: None))
    s.wait(1.5)
    copy.paused_until = s.clock.now + 8
    s.restore(forgetful, backup)
    s.boot(forgetful)
    s.wait(2.5)
    s.send(s.feed, 2)
    s.wait(0.2)
    s.destroy(s.origin)
    s.lose([(Dismissal, Bid)], [GOSSIP, None, [copy]], [GOSSIP, [forgetful], s.others])
    s.retire(s.origin.me, told=others[0])
    s.wait(2.5)
    assert s.counted(forgetful) == 1
    s.destroy(copy)
    s.end(batches=2)


def sent(s, kind):
    """A list that gains each message of exactly this class."""
    messages = []
    s.network.drops = lambda _, __, message: type(message) is kind and messages.append(message)
    return messages


def test_a_term_opens_by_a_step_for_old_and_new_keepers():
    s = Script(16)
    wholes = sent(s, wire.Keep)
    s.restart(s.origin)
    feed = s.open(s.origin)
    for number, keeper in enumerate(s.keepers, 1):
        assert s.put(feed, number) == "saved"
        s.wait(1)
        keeper.crash()
        s.wait(4 + 4 * number)  # Before the stream is settled, and after.
    assert not {*keepers_now(s)} & {*s.keepers}
    assert not wholes
    s.end(batches=4)


def test_on_radios_a_restart_is_voted_on_by_neighbours_and_puts_nothing_on_cards():
    s = Script(16, in_range=lambda a, b: min((a - b) % 16, (b - a) % 16) <= 4)
    s.wait(12)
    assert {*s.origin.craft.replica.summaries[s.feed.stream].voters} == {1, 2, 3, 4, 12, 13, 14, 15}
    s.origin.crash()
    s.wait(8)
    s.boot(s.origin)
    s.sensors[0].submit()
    for _ in range(100):
        s.wait(0.1)
        notes = (note for host in s.hosts for note in host.craft.members.notes(host.me))
        assert not any(isinstance(note, Asking | Resignation | Vote) for note in notes)
    assert len(s.checker.streams) == 1
    s.end(batches=2)


def test_an_amendment_reaches_every_craft_without_a_batch_and_feeds_go_on():
    s = Script(6)
    s.origin.step(lambda craft: craft.amend())
    s.settle(within_s=3, finely=True)  # Sooner than it would settle by itself.
    assert s.put(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_stream_that_had_settled_does_not_wait_again_after_an_amendment():
    s = Script(6)
    s.wait(10)
    summaries = s.others[0].craft.replica.summaries
    before = summaries[s.feed.stream]
    s.origin.step(lambda craft: craft.amend())
    s.wait(2)
    assert before.settled
    assert summaries[s.feed.stream].epoch > before.epoch
    assert summaries[s.feed.stream].settled


def test_a_craft_that_is_idle_since_its_boot_claims_its_stream_to_amend_it():
    s = Script(6)
    s.restart(s.origin)
    s.wait(RESIGN_AFTER_S)
    before = s.origin.craft.replica.version(s.feed.stream)
    s.origin.step(lambda craft: craft.amend())
    s.wait(3)
    assert s.others[0].craft.replica.version(s.feed.stream) > before
    s.end(batches=1)


def test_a_keeper_settles_for_an_origin_that_is_gone():
    s = Script(5)
    s.destroy(s.origin)
    s.settle(within_s=10, finely=True)


def test_a_claim_fetches_the_fine_body():
    s = Script(5)
    s.wipe(s.origin)
    s.boot(s.origin)
    s.wait(1.5)
    assert s.put(s.open(s.origin), 1) == "saved"
    assert len(s.checker.streams) == 1
    s.settle(finely=True)


@pytest.mark.long
@pytest.mark.parametrize(("size", "neighbours"), [(8, 0), (16, 12)])
def test_streams_level_off_with_a_quarter_always_off(size, neighbours):
    life = Flights(size, off_s=40, seed=1, neighbours=neighbours)
    while life.counts["flights"] < 24:
        life.fly_a_round()
    life.end()
    assert life.streams.total() <= 2 * size


def test_a_neighbour_that_changed_its_address_is_followed_however_slow_replies_were():
    s = Script(6, in_range=lambda a, b: True)
    moved, peers = s.others[0], s.origin.craft.peers
    s.move(moved)
    s.boot(moved)
    for _ in range(100):
        peers.rtt_s = 4.0
        s.wait(0.05)
    assert peers.address(moved.me).endswith(moved.address)
