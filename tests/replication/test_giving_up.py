"""Nothing is given up for lost while a craft has it, however long that craft cannot be asked."""

import pytest
from msgspec import structs
from replication.script import LINKS, Script, all_in_range, forget, told, with_short_window
from replication.test_links import Histories, forked_for_good

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.hosts import Disk
from wakemap.replication import LIMITS, Effects, Limits, round_of, wire
from wakemap.replication.state.cold import Cold, fine_name
from wakemap.replication.state.links import depth_of
from wakemap.replication.state.registers import Found, HandedOver, Lacked, Wanted
from wakemap.replication.state.replica import Replica


@pytest.mark.parametrize("disk", ["lost", "image"])
def test_a_mend_waits_for_the_fine_body_of_keepers_that_are_heard_but_cannot_publish(disk):
    """Their receivers are jammed, so they never learn that three disks have the batch."""
    s = Script(6, all_in_range)
    image, keepers = s.backup(s.origin), s.keepers[:2]
    rest = [host for host in s.hosts[1:] if host not in keepers]
    s.partition([s.origin, *keepers])
    call = s.send(s.feed, 2)
    assert s.clock.run_to(lambda: len(s.checker.holders(call.batch)) == 3, 5)
    jam = [(host, keeper) for keeper in keepers for host in s.hosts if host is not keeper]
    s.cut([*jam, *((s.origin, host) for host in rest)])
    assert s.clock.run_to(lambda: call.outcome, 5)
    assert call.outcome.state == "saved"
    s.wait(3)  # Its repeats to the third keeper are lost too.
    s.cut(jam)
    assert s.clock.run_until(lambda: all(s.counted(host) == 2 for host in rest), 5)
    s.put_back({s.origin: image}, as_images=True) if disk == "image" else s.lose_disks(s.origin)
    s.fresh()
    s.wait(60)
    assert not s.origin.craft.face.silent()
    assert not s.origin.craft.face.readings[0].is_coarse
    s.end(batches=3)
    s.settle(finely=True)


def test_a_mend_waits_for_the_fine_body_of_keepers_that_have_yet_to_hand_over():
    s = Script(8)
    holders, witness = s.hosts[1:4], s.hosts[4]
    s.on_island(holders)
    s.stop(s.origin)
    s.partition([*holders, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(*holders)
    s.mend()
    s.retire_all(holders)
    s.lose_disks(s.origin)
    s.wait(60)
    assert not s.origin.craft.face.readings[0].is_coarse
    s.start(*holders)
    s.settle(finely=True)


def test_on_radios_a_lost_disk_has_its_head_settled_without_an_order():
    s = Script(6, all_in_range)
    assert s.put(s.feed, 2) == "saved"
    s.lose_disks(s.origin)
    s.wait(9)
    assert (s.counted(s.origin), answer(s.origin.craft).holding_back) == (2, set())


def test_a_batch_whose_piece_a_mender_has_fetched_is_counted_after_all_other_disks_are_lost():
    forked_for_good(s := Script(6))
    s.sink(s.origin)
    s.retire_all([s.origin], stolen=True)
    mender, *rest = s.hosts
    mender.checkpoint_every_s = 1000.0
    s.lose_disks(mender)
    assert s.clock.run_until(lambda: mender.disk.cold("ogh"), 60)
    s.stop(*s.hosts)
    s.lose_disks(*rest)
    s.start(mender)
    s.settle(finely=True)


def test_a_page_is_not_lost_while_craft_that_have_it_are_heard_but_cannot_hear():
    s = with_short_window(6, all_in_range)
    s.fly(6, 1)
    s.copies()
    island, deaf = s.hosts[:3], s.hosts[3:]
    s.cut((host, other) for host in island for other in deaf)
    forget(s, "p", island)
    for _ in range(60):
        assert s.put(s.feed, 2) == "pending"
        s.wait(1)
    assert not s.origin.craft.face.silent()
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=8)


def test_on_a_busy_channel_keepers_leave_no_tail_to_an_origin_that_has_forgotten_it():
    s = Script(6, all_in_range, limits=Limits(loaded_air=-1.0))
    image = s.backup(s.origin)
    s.partition([s.origin, *s.keepers[:2]])
    call = s.send(s.feed, 2)
    assert s.clock.run_to(lambda: len(s.checker.holders(call.batch)) == 3, 5)
    s.put_back({s.origin: image}, as_images=True)
    s.mend()
    assert s.clock.run_until(lambda: {s.counted(host) for host in s.hosts} == {2}, 10)


def finished_beside_a_fork():
    """All but the last craft then lose the lesser history. Those run, and that one is off."""
    forked_for_good(s := with_short_window(6, limits=Limits(unfinished=2)))
    s.fly(10, 1)
    s.copies()
    greater, lesser = s.origin.craft.face.readings[0].heads
    assert s.origin.craft.face.readings[0].before > round_of(lesser.stream)
    s.stop(*s.hosts)
    for host in s.hosts[:-1]:
        records = {k: v for k, v in host.disk.records.items() if str(lesser.stream) not in k}
        checkpoint = [whole for whole in host.disk.checkpoint if whole.key != lesser.key]
        rest = toy.batches(greater.body)
        s.restore(host, Disk(records, checkpoint, held=rest, vouched=rest))
    s.start(*s.hosts[:-1])
    return s


def test_no_read_says_that_rounds_are_finished_without_the_fork_that_has_some():
    s = finished_beside_a_fork()
    assert not s.ready(s.hosts[1], 60)
    s.start(s.hosts[-1])
    assert s.ready(s.hosts[1], 10)
    assert s.counted(s.hosts[1]) == 15


def test_nor_does_it_await_a_fork_that_every_craft_has_lost():
    s = finished_beside_a_fork()
    s.lose_disks(s.hosts[-1])
    s.end(batches=13)


def test_a_craft_whose_save_is_slow_does_not_take_its_last_fine_body_for_lacking():
    s = Script(4, all_in_range)
    assert s.put(s.feed, 2) == "saved"
    for host in s.keepers:
        host.disk_full = True
    s.send(s.feed, 3)
    s.wait(5)
    assert not s.origin.craft.face.cards[0].presence.notes


def test_keepers_do_not_lack_the_fine_body_of_a_head_that_only_waits_for_a_page():
    s = with_short_window(7)
    image, holders, witness = s.backup(s.origin), s.hosts[1:3], s.hosts[3]
    s.on_island(holders)
    s.stop(s.origin)
    s.partition([*holders, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    witness.write_checkpoint()
    s.stop(*holders, witness)
    s.mend()
    s.put_back({s.origin: image}, as_images=True)
    s.fly(8, 1)
    s.start(witness)
    s.wait(10)
    s.limit(reply_bytes=0)  # No page comes.
    for host in s.hosts:
        host.write_checkpoint()
        s.restart(host)
    s.wait(60)
    s.limit(reply_bytes=LIMITS.reply_bytes)
    s.restart(s.origin)
    s.settle(finely=True)


def shows_a_piece(host, craft):
    card = host.craft.face.cards.get(craft)
    return bool(card) and any(isinstance(note, Found) for note in card.presence.notes)


def with_a_piece_on_a_card(in_range):
    """The origin wants the pieces of a fork, and is deaf from the moment that it says so."""
    s = Script(7, in_range)
    image, first, second = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=True)
        s.fly(2, 1)
    s.mend()
    s.holder, s.bystander = first[0], s.hosts[-1]
    assert s.clock.run_to(lambda: shows_a_piece(s.holder, s.holder.me), 30)
    s.cut((host, s.origin) for host in s.hosts[1:])
    return s


def test_no_disk_is_left_with_a_piece_whose_card_came_before_its_head():
    s = with_a_piece_on_a_card(None)
    s.network.drops = lambda _, __, message: not isinstance(message, wire.Push)
    s.lose_disks(s.bystander)
    card = wire.Push(toy.CODEC.whole(s.holder.craft.face.cards[s.holder.me]))
    s.network.send(s.holder.me, s.holder.address, s.bystander.address, wire.encode(card))
    assert s.clock.run_until(lambda: shows_a_piece(s.bystander, s.holder.me), 5)
    assert not s.counted(s.bystander)
    s.bystander.write_checkpoint()
    s.stop(*s.hosts)
    s.lose_disks(*s.hosts[:-1])
    s.start(s.bystander)
    s.mend()
    s.settle()


@LINKS
@pytest.mark.parametrize("by_checkpoint", [False, True])
def test_a_card_that_is_stored_without_its_pieces_gives_way_to_the_real_one(
    in_range, by_checkpoint
):
    s = with_a_piece_on_a_card(in_range)
    holder = s.holder.me
    assert s.clock.run_until(lambda: shows_a_piece(s.bystander, holder), 5)
    s.stop(s.holder)
    s.wait(3)
    s.bystander.write_checkpoint() if by_checkpoint else s.fresh(host=s.bystander)
    s.restart(s.bystander)
    assert not shows_a_piece(s.bystander, holder)
    assert holder in s.bystander.craft.face.cards or not (by_checkpoint or in_range)
    assert s.clock.run_until(lambda: shows_a_piece(s.bystander, holder), 10)
    s.end(batches=6 - by_checkpoint)


def notes_of(host, other):
    return {type(note) for note in host.craft.face.cards[other.me].presence.notes}


@pytest.mark.parametrize("seed", range(4))
def test_an_heir_s_last_card_does_not_lack_the_fine_body_that_it_has_inherited(seed):
    """A craft's word that it lacks something stands while it is off. So it must be current."""
    s = Script(8, seed=seed)
    giver, other, witness, *_, heir = s.hosts[1:]
    s.on_island([giver, other])
    s.stop(s.origin)
    s.partition([giver, other, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(giver, other)
    s.mend()
    s.lose_disks(s.origin, other)
    assert s.clock.run_until(lambda: Lacked in notes_of(witness, heir), 60)
    s.read(heir)
    s.wait(2 + seed / 100)
    s.partition([giver])
    s.start(giver)
    s.retire_all([giver], told=giver)
    s.cut((giver, host) for host in s.hosts if host is not heir)
    assert s.clock.run_to(lambda: HandedOver in notes_of(heir, heir), 30)
    assert Lacked not in notes_of(heir, heir)
    s.stop(heir, giver)
    s.wait(30)
    s.start(heir)
    s.settle(finely=True)


def test_a_page_that_comes_to_a_silent_craft_after_all_have_lacked_it_doubles_and_loses_nothing():
    s = with_short_window(6)
    s.fly(6, 1)
    copies, late = s.copies(), s.hosts[-1]
    forget(s, "p", s.hosts)
    s.wait(20)
    assert told(s, s.feed, 1) == "unknown"
    s.restore(late, copies[late])
    s.wait(20)
    assert told(s, s.feed, 1) == told(s, s.feed, 2) == "unknown"
    s.start(late)
    s.wait(10)
    assert s.decide(s.feed, 1) == s.decide(s.feed, 2) == "saved"
    s.end(batches=8)


def test_a_keeper_does_not_lack_a_fine_body_that_has_gone_on_into_a_later_head():
    """That head's keepers may have said that they lack it, and have been out of reach since."""
    s = Script(7)
    keeper, first = s.keepers[0], s.origin.craft.face.readings[0].heads[0]
    s.on_island(s.others[:2])
    s.mend()
    s.wait(40)  # Until it has let the first go.
    wanted = Wanted((fine_name(first.tips[-1]),))
    s.others[2].step(lambda craft: craft.members.pin(wanted, [wanted]))
    feed = s.open()
    for number in range(1, 16):  # So that the later head does not settle.
        assert s.put(feed, number) == "saved"
        s.wait(1)
        assert not any(Lacked in notes_of(keeper, host) for host in s.hosts)


def test_a_craft_fetches_the_page_that_shows_a_head_to_hold_the_one_that_it_names_beside_it():
    past = Histories(0, 20)
    for _ in range(30):
        past.boot()
    head = max(past.heads, key=lambda its: depth_of(its.chain.page))
    sealed = past.cold.pages.leaves(head.chain.page).links[0]
    chain = head.chain.finished(round_of(head.stream), [sealed.tip])
    io = Effects(0.0, past.random)
    replica = Replica(0, io, past.codec, Cold({}, io, 20), on_air=False)
    replica.offer_stored(structs.replace(head, chain=chain))
    assert replica.withheld
    for name in past.pages:
        replica.cold.put(name, past.cold.get(name))
    replica.compare_again()
    assert not replica.withheld
