"""Links and pages, against sets of calls; and scenarios that reach beyond a head's window."""

from collections import Counter
from contextlib import suppress
from dataclasses import replace
from itertools import count
from random import Random

import pytest
from msgspec import msgpack, structs
from replication.script import LINKS, Script, all_in_range, forget, told, with_short_window

from wakemap.lab.dst import toy
from wakemap.lab.dst.hosts import Disk
from wakemap.replication import LIMITS, Effects, Limits, Summary, joined, round_of, wire
from wakemap.replication.state import heads
from wakemap.replication.state.cold import Cold
from wakemap.replication.state.links import Call, Chain, Guests, Leaves, Link
from wakemap.replication.state.pages import Missing
from wakemap.replication.state.remnant import Remnant
from wakemap.replication.state.streams import new_stream


class Histories:
    """Boots of one craft, each of which goes on from any earlier head."""

    def __init__(self, seed, window):
        self.random, self.codec = Random(seed), replace(toy.CODEC, window=window)
        self.cold = Cold({}, Effects(0.0, self.random), window)
        self.pages = set()
        self.batch_of, self._batches = {}, count()
        self.heads = {Summary.nothing(7): (frozenset(), frozenset())}
        """Each with its calls, and its places."""

    def boot(self):
        random, codec = self.random, self.codec
        head = random.choice([*self.heads][-3:] if random.random() < 0.8 else [*self.heads])
        stream = new_stream(7, round_of(head.stream) + random.choice((0, 0, 0, 40)), random)
        for place in range(random.randint(1, 6)):
            calls, places = self.heads[head]
            call = self._next_call(stream, calls)
            batch = self.batch_of.setdefault(call, next(self._batches))
            body = head.body + toy.word(batch)
            if place:
                step = codec.batch_step(head, call, body)
            else:
                step = codec.link_step(
                    head, stream, () if random.random() < 0.8 else None, call, body
                )
            old, head = head, codec.after(head, step)
            assert codec.read(codec.whole(head)) == head
            self.pages.update(self.cold.pages.derive(old.chain, head.chain))
            self.heads[head] = calls | {call}, places | {(stream, place)}

    def _next_call(self, stream, calls):
        """Of its own feeds; or one that another history has; or one after such."""
        random = self.random
        others = [call for call in self.batch_of if call.stream != stream]
        if others and random.random() < 0.4:
            call = random.choice(others[-12:] if random.random() < 0.8 else others)
        else:
            call = Call(stream, random.randint(1, 3), 1)
        while call in calls:
            call = call._replace(number=call.number + 1)
        return call


@pytest.mark.parametrize("window", [20, 60, 432])
@pytest.mark.parametrize("seed", range(4))
def test_any_heads_are_compared_and_counted_as_their_sets_of_calls_are(seed, window):
    past = Histories(seed, window)
    for _ in range(70):
        past.boot()
    made = [*past.heads][1:]
    for _ in range(150):
        some = past.random.sample(made, past.random.randint(2, 4))
        calls, places = (frozenset().union(*(past.heads[h][i] for h in some)) for i in (0, 1))
        is_within = past.heads[some[1]][1] <= past.heads[some[0]][1]
        assert heads.contains(past.cold, *some[:2]) == is_within
        placed = heads.outermost(past.cold, some)
        assert not heads.beyond_comparing(past.cold, placed)
        read = heads.reading(past.cold, tuple(placed), past.codec.rows)
        assert (read.batches, read.repeats) == (len(calls), len(places) - len(calls))
        assert sum(read.version.values()) + read.finished == len(places)
        mapped = b"".join(head.body for head in read.mapped)
        assert toy.size(mapped) == toy.batches(mapped).bit_count()
        rows = toy.rows_in(sum(1 << past.batch_of[call] for call in calls))
        assert past.codec.rows(mapped) + read.unmapped_rows == rows
        call = past.random.choice([*past.batch_of])
        assert bool(heads.find(past.cold, some[0], call)) == (call in past.heads[some[0]][0])


@pytest.mark.parametrize("seed", range(4))
def test_without_some_pages_heads_are_compared_rightly_or_not_at_all(seed):
    past = Histories(seed, 20)
    for _ in range(70):
        past.boot()
    kept = Cold({}, Effects(0.0, past.random), 20)
    for name in past.random.sample(sorted(past.pages), 2 * len(past.pages) // 3):
        kept.put(name, past.cold.get(name))
    for _ in range(3000):
        head, other = past.random.sample([*past.heads][1:], 2)
        with suppress(Missing):
            is_within = past.heads[other][1] <= past.heads[head][1]
            assert heads.contains(kept, head, other) == is_within


def last_lost_round(past, kept, head):
    """Of the feeds that its first lost page lists, and the pages behind that."""
    page, rounds = past.codec.chain(head).page, []
    for name, data in past.cold.pages.back_from(page.name) if page else ():
        if rounds or name not in kept:
            links = msgpack.decode(data, type=Leaves).links
            rounds += [round_of(its.stream) for link in links for its in (link, *link.guests)]
    return max(rounds, default=0)


@pytest.mark.parametrize("seed", range(4))
def test_of_a_head_beyond_comparing_a_mend_adds_every_sure_call_and_none_twice(seed):
    past = Histories(seed, 20)
    for _ in range(70):
        past.boot()
    kept, added = Cold({}, Effects(0.0, past.random), 20), 0
    for name in past.random.sample(sorted(past.pages), 2 * len(past.pages) // 3):
        kept.put(name, past.cold.get(name))
    for _ in range(300):
        some = past.random.sample([*past.heads][1:], 3)
        if not (streams := heads.beyond_comparing(kept, some)) or len({h.stream for h in some}) < 3:
            continue
        sides = [[h for h in some if (h.stream in streams) == out] for out in (False, True)]
        remnant = Remnant.of(kept, *([*map(past.codec.chain, side)] for side in sides))
        counted, others = (set().union(*(past.heads[h][0] for h in side)) for side in sides)
        assert remnant.doubted <= max(last_lost_round(past, kept, head) for head in some)
        sure = {call for call in others - counted if round_of(call.stream) > remnant.doubted}
        link = remnant.link(new_stream(7, 10_000, past.random))
        guests = dict(each for run in link.guests for each in run.calls())
        assert sure <= guests.keys() <= others - counted
        assert sum(guests.values()) == toy.rows_in(sum(1 << past.batch_of[c] for c in guests))
        added += len(guests)
    assert added


@pytest.mark.parametrize("seed", range(4))
def test_a_link_knows_how_far_each_feed_got_whichever_are_idle(seed):
    random, link, reached = Random(seed), Link(new_stream(7, 0, Random(0))), Counter()
    for _ in range(150):
        reached[serial := random.randint(1, 40)] += 1
        link = link.with_idle(random.choice((0, 0, 3))).with_own(serial, 1, 0)
        assert [*map(link.reached, range(42))] == [reached[serial] for serial in range(42)]
    assert link.idle


def test_a_page_has_the_name_that_release_0_7_0_gave_it():
    """A boot seals pages again from its log, and heads on its disk name them."""
    first, second, third = joined(7, 1, 5), joined(7, 2, 6), joined(7, 3, 8)
    guests = (Guests(first, 1, 3, (9,)),)
    links = Link(first, 3, 30, ((1, 2), (2, 1))), Link(second, 2, 10, ((1, 1),), guests)
    _, page, data = Chain(third, (*links, Link(third))).seal(432)
    assert page.name.hex() == "7000070000016e19976a43e90deb"
    assert msgpack.decode(data, type=Leaves) == (None, links)


def test_a_boot_costs_gossip_under_20_bytes_more_than_a_batch():
    codec, random, head, sizes = toy.CODEC, Random(1), Summary.nothing(299), []
    for batch in range(200):
        stream, body = new_stream(299, batch, random), head.body + toy.word(batch)
        step = codec.link_step(head, stream, (), Call(stream, 1, 1), body)
        sizes.append(len(step) - len(codec.diff(head.body, body)))
        head = codec.after(head, step)
    assert max(sizes) < 20
    assert len(codec.whole(structs.replace(head, body=b"")).data) < 1000


def test_a_reboot_leaves_nothing_to_mend():
    s = Script(4)
    s.restart(s.origin)
    s.fresh()
    assert [toy.size(head.body) for head in s.origin.craft.face.readings[0].heads] == [2]


def await_no_piece(monkeypatch):
    """As when a craft has been gone for months."""
    clear = Cold.clear
    monkeypatch.setattr(Cold, "clear", lambda cold, _: clear(cold, cold.serial))


@LINKS
def test_a_craft_that_was_off_for_many_pages_fetches_them_before_it_answers(in_range):
    s = with_short_window(5, in_range)
    reader, late = s.read(s.others[0]), s.others[0]
    s.stop(late)
    s.fly(12, 1)
    s.start(late)
    assert s.ready(late, 20)
    assert s.read(late, reader)
    s.end(batches=13)


def test_a_fork_that_lies_many_pages_back_is_counted_and_mended():
    s = with_short_window(8)
    s.fly(4, 1)
    image, side = s.backup(s.origin), s.hosts[1:4]
    s.on_island(side, 2)
    s.wait(8)
    reader = s.read(side[0])
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(16, 1)
    s.end(batches=23)
    assert s.read(s.hosts[5], reader)


def test_a_head_is_not_taken_from_a_craft_that_has_lost_its_pages():
    s = with_short_window(7)
    image, side, rest = s.backup(s.origin), s.hosts[1:3], s.hosts[3:6]
    s.stop(messenger := s.hosts[6])
    s.on_island(side, 2)
    s.wait(2)
    reader = s.read(side[0])
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(8, 1)
    s.start(messenger)
    s.wait(10)
    messenger.write_checkpoint()
    s.stop(messenger, s.origin, *rest)
    messenger.disk.records = {k: v for k, v in messenger.disk.records.items() if "cold" not in k}
    s.mend()
    s.start(messenger)
    s.wait(60)
    assert s.read(side[0], reader)
    assert (s.counted(side[0]), s.counted(messenger)) == (3, 9)
    s.start(*rest)
    s.end(batches=11)
    assert s.read(side[0], reader)


def test_a_boot_that_goes_on_after_a_mend_has_taken_its_first_batches_is_mended_again():
    """Neither head can then be the start, and the pieces of the first boots are long gone."""
    s = Script(9)
    s.fly(1, 1)
    s.wait(40)  # Until all have let the first head go.
    for host in s.hosts:
        s.stop(host)
        host.disk.records = {k: v for k, v in host.disk.records.items() if "cold" not in k}
    s.start(*s.hosts)
    first, second, third = s.hosts[1:4], s.hosts[4:7], s.hosts[7:]
    feed = s.fresh(1)
    image = s.backup(s.origin)
    s.partition([s.origin, *first])
    assert s.decide(feed, 2) == "saved"
    s.partition(first)
    s.put_back({s.origin: image}, as_images=True)
    s.partition(first, [s.origin, *second])
    feed = s.fresh(1)
    s.partition([s.origin, *third])
    assert s.decide(feed, 2) == "saved"
    s.sink(s.origin)
    s.partition(third)
    s.wait(40)
    assert [len(host.craft.face.readings[0].heads) for host in first] == [1] * 3
    s.end(batches=6)


def test_a_sensor_that_opens_a_feed_for_each_batch_leaves_its_head_small():
    s = Script(4)
    first = s.fresh()
    for _ in range(700):
        s.fresh()
    head = s.origin.craft.face.readings[0].heads[0]
    assert len(toy.CODEC.whole(structs.replace(head, body=b"")).data) < 4000
    assert head.stream == s.feed.stream  # So it seals no page, however long it goes on.
    assert s.put(first, 1) == s.put(s.feed, 1) == "saved"
    s.end(batches=702)


def test_a_sensor_that_stays_on_an_old_feed_leaves_its_head_small_and_waits_only_once():
    s = Script(4)
    s.restart(s.origin)
    assert s.decide(s.feed, 2) == "saved"
    assert {s.put(s.feed, number) for number in range(3, 1500)} == {"saved"}
    head = s.origin.craft.face.readings[0].heads[0]
    assert len(toy.CODEC.whole(structs.replace(head, body=b"")).data) < 4000
    assert s.put(s.feed, 5) == "saved"
    s.end(batches=1499)


def test_disks_in_doubt_do_not_use_up_the_rounds():
    s = Script(4, limits=Limits(last_skip=2000))
    for _ in range(4):
        s.move_folders(s.origin)
        feed = s.fresh()
        s.settle()
    assert 2000 < round_of(feed.stream) < 2100
    s.end(batches=5)


def test_a_mend_waits_for_the_fine_body_of_keepers_that_are_off():
    s = Script(8)
    holders, witness = s.hosts[1:4], s.hosts[4]
    s.on_island(holders)
    s.stop(s.origin)
    s.partition([*holders, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(*holders)
    s.mend()
    s.lose_disks(s.origin)
    s.fresh()
    s.wait(60)
    for host in s.hosts:
        host.paused_until = s.clock.now + 86_400
    s.wait(86_400 + 30)
    assert not s.origin.craft.face.readings[0].is_coarse
    s.start(*holders)
    s.settle(finely=True)


def test_a_disk_in_doubt_finishes_no_round_and_writes_in_none_that_is_finished():
    s = Script(7)
    copy, island, rest = s.backup(s.origin), s.hosts[1:4], s.hosts[4:]
    s.partition([s.origin, *island])
    s.fly(3, 1)
    unheard = s.fresh()
    s.partition(island)
    s.put_back({s.origin: copy})
    new = s.fresh()
    s.wait(2)
    assert rest[0].craft.face.readings[0].before <= round_of(unheard.stream)
    assert island[0].craft.face.readings[0].before <= round_of(new.stream)
    s.end(batches=6)


def test_a_keeper_that_has_only_heard_of_a_later_head_still_has_its_own_after_a_crash():
    s = Script(8)
    s.restart(keeper_ := s.hosts[1])
    keeper_.checkpoint_every_s = 1000.0
    s.wait(25)
    s.on_island(s.hosts[1:3])
    s.on_island(s.hosts[3:6])
    s.partition(s.hosts[:6])
    assert s.clock.run_until(lambda: s.counted(keeper_) == 3, 20)
    s.wait(6)
    s.stop(*s.hosts)
    s.lose_disks(*(host for host in s.hosts if host is not keeper_))
    s.start(keeper_)
    s.end(batches=2)


def test_a_lost_disk_awaits_a_saved_batch_that_its_keepers_have_yet_to_publish_again():
    s = Script(6)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    s.stop(*s.keepers)
    s.lose_disks(s.origin)
    s.mend()
    s.wait(5)
    s.start(*s.keepers)
    assert s.ready(s.origin, 15)
    assert s.counted(s.origin) == 2


def test_calls_in_doubt_are_told_their_places_after_a_crash():
    s = Script(4)
    other = s.open()
    for feed, number in (other, 1), (s.feed, 2), (other, 2):
        s.send(feed, number)
    assert s.clock.run_to(lambda: s.counted(s.origin) == 4, 1)
    s.restart(s.origin)
    s.wait(2)
    calls = [s.send(feed, number) for feed, number in ((other, 1), (s.feed, 2), (other, 2))]
    assert [(call.outcome.placed, call.outcome.n) for call in calls] == [
        (True, n) for n in (2, 3, 4)
    ]


def test_the_pieces_of_earlier_boots_are_handed_over():
    s = Script(9)
    image, first, second = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=island is second)
        s.fly(2, 1)
        s.wait(40)  # Until its keepers have let the first of those heads go.
    s.sink(s.origin)
    s.retire_all(first + second)
    s.mend()
    s.wait(10)
    s.sink(*first, *second)
    s.end(batches=5)


def test_an_image_that_keeps_writing_hears_of_its_greater_head_and_leaves_the_finished_round():
    """Those who bring that head got it whole, and so have no steps that lead to it."""
    s = Script(9)
    image, first, second, late = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5], s.hosts[5:]
    s.partition([s.origin, *first], second)
    s.fly(3, 1)
    s.stop(s.origin)
    s.partition(first + late)
    assert s.clock.run_until(lambda: all(s.counted(host) == 4 for host in late), 20)
    s.stop(*first)
    for host in late:
        host.write_checkpoint()
        s.restart(host)
    s.put_back({s.origin: image}, as_images=True)
    s.partition(late)
    feed = s.fresh()
    s.mend()
    for number in range(2, 150):
        assert s.decide(feed, number) == "saved"
        s.wait(0.1)
    reading = s.origin.craft.face.readings[0]
    assert reading.batches == 153
    assert feed.stream not in {head.stream for head in reading.heads}


@pytest.mark.parametrize("mender", ["origin", "another"])
def test_on_radios_a_mend_has_every_batch_in_full(mender):
    s = Script(7, all_in_range)
    image, first = s.backup(s.origin), s.hosts[1:4]
    s.on_island(first)
    s.partition(first)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(2, 3)
    s.restart(s.origin) if mender == "origin" else s.sink(s.origin)
    s.end(batches=8)
    s.settle(finely=True)


def test_a_repeat_that_waits_for_a_lost_disk_to_catch_up_is_looked_for_in_the_pages():
    s = with_short_window(4)
    s.fly(6, 1)
    s.settle(finely=True)
    s.lose_disks(s.origin)
    assert s.decide(s.feed, 1) == "saved"
    s.end(batches=7)


@pytest.mark.parametrize("mender", ["origin", "another"])
def test_a_fork_of_more_guests_than_a_disk_keeps_pieces_is_mended(mender, monkeypatch):
    await_no_piece(monkeypatch)
    s = Script(9, limits=Limits(pieces=80))
    image, first, second = s.backup(s.origin), s.hosts[2:5], s.hosts[5:8]
    for island, apart, numbers in (first, second, range(2, 300)), (second, first, range(295, 600)):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=True)
        for number in numbers:
            assert s.decide(s.feed, number) == "saved"
        s.wait(8)
    if mender == "another":
        s.sink(s.origin)
    s.end(batches=599)


def test_craft_that_have_moved_onto_one_machine_are_not_taken_to_be_where_their_cards_say():
    s = Script(6)
    three = s.hosts[:3]
    s.copies()
    s.partition(three)
    s.stop(*three)
    for host in three:
        host.settings = replace(host.settings, machine=100)
    s.start(*three)
    assert {s.put(s.feed, 2) for _ in range(4)} <= {"pending", "refused"}


def test_a_disk_that_stays_in_doubt_for_any_number_of_boots_finishes_no_round():
    s = with_short_window(7, limits=Limits(unfinished=2))
    unheard = s.on_island(s.hosts[1:4])
    s.partition(s.hosts[1:4])
    s.lose_disks(s.origin)
    s.fly(8, 1)
    reading = s.hosts[5].craft.face.readings[0]
    assert reading.before <= round_of(unheard.stream)
    assert (len(reading.version), reading.finished) == (9, 0)
    s.end(batches=10)
    s.fly(1, 1)
    assert len(s.hosts[5].craft.face.readings[0].version) == 1


@pytest.mark.parametrize("flights", range(4))
def test_a_copy_that_goes_on_after_a_mend_is_added_to_boots_in_a_page(flights):
    """Two running copies: one mends with the other's first batch, and the other goes on."""
    s = with_short_window(9)
    s.fly(3, 1)
    s.settle()
    messenger, *far = s.hosts[5:]
    twin = s.clone(s.origin, Disk())
    s.partition([twin, messenger, *far])
    s.lose_disks(messenger, *far)
    feed = s.fresh(1, twin)
    s.wait(8)
    s.partition([twin, *far])
    assert s.clock.run_until(lambda: s.counted(s.origin) == 5, 20)
    assert s.clock.run_until(lambda: len(s.origin.craft.face.readings[0].heads) == 1, 20)
    assert s.decide(feed, 2, twin) == "saved"
    s.sink(twin)
    s.fly(flights, 1)
    s.end(batches=6 + flights)


def forked_for_good(s):
    """Two histories share a batch, and every piece is lost."""
    image, first, second = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=True)
        s.fly(2, 1)
        s.wait(40)  # Until its keepers have let the first of those heads go.
    forget(s, "oh", s.hosts)
    s.end(batches=5, on_the_map=3)


def test_a_fork_that_cannot_be_mended_leaves_version_bounded():
    forked_for_good(s := with_short_window(5, limits=Limits(unfinished=2)))
    for _ in range(20):
        s.fly(1, 1)
        assert len(s.origin.craft.face.readings[0].version) <= 10


def test_pieces_that_no_craft_has_do_not_keep_a_fine_body_off_the_card():
    test_a_head_whose_fine_body_is_lost_settles_in_a_fork_that_cannot_be_mended(
        Limits(names_shown=1)
    )


def test_a_head_whose_fine_body_is_lost_settles_in_a_fork_that_cannot_be_mended(limits=LIMITS):
    forked_for_good(s := Script(6, limits=limits))
    s.on_island(s.hosts[1:3])
    s.stop(s.origin)
    s.mend()
    assert s.clock.run_until(lambda: s.counted(s.hosts[5]) == 6, 5)
    s.lose_disks(*s.hosts[:3])
    s.settle(finely=True)


def test_a_head_that_is_left_out_is_counted_once_an_old_disk_brings_its_lost_page_back():
    s = with_short_window(8)
    s.fly(1, 1)
    image, side, spare = s.backup(s.origin), s.hosts[1:3], s.hosts[7]
    s.on_island(side)
    s.wait(8)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    old = s.backup(spare)
    forget(s, "p", s.hosts)
    s.mend()
    s.wait(60)
    assert {host: s.counted(host) for host in s.hosts if host.craft.ready} == {
        host: 8 for host in s.hosts if host not in side
    }
    s.stop(*s.hosts[3:7], s.origin)
    s.put_back({spare: old}, as_images=True)
    assert s.clock.run_until(lambda: {s.counted(host) for host in (*side, spare)} == {9}, 30)


def test_a_call_that_only_a_head_beyond_comparing_holds_does_not_stay_pending():
    s = with_short_window(5)
    image = s.backup(s.origin)
    s.partition([s.origin])
    assert s.put(s.feed, 2) == "pending"
    with_the_call = s.backup(s.origin)
    s.put_back({s.origin: image}, as_images=True)
    s.mend()
    s.fly(6, 1)
    s.copies()
    s.restore(s.origin, with_the_call)
    forget(s, "p", s.hosts)
    s.partition(s.hosts[:2])
    s.wait(5)
    s.mend()
    s.wait(30)
    assert told(s, s.feed, 2) == "unknown"


def test_a_disk_with_no_room_for_pieces_keeps_those_of_its_latest_saves(monkeypatch):
    await_no_piece(monkeypatch)
    s = Script(7, limits=Limits(pieces=0))
    image, island = s.backup(s.origin), s.hosts[1:4]
    s.partition([s.origin, *island])
    assert s.decide(s.feed, 2) == "saved"
    s.partition(island)
    s.put_back({s.origin: image}, as_images=True)
    assert s.decide(s.feed, 3) == "saved"
    s.wait(10)
    s.end(batches=3)


def test_a_lost_disk_says_that_it_answers_without_a_history_whose_page_is_on_no_disk():
    s = with_short_window(8)
    s.fly(1, 1)
    image, side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(side)
    s.wait(8)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    forget(s, "p", s.hosts)
    s.lose_disks(s.origin)
    s.mend()
    assert s.ready(s.origin, 60)
    s.wait(10)
    assert not any(s.ready(host) for host in side)  # Their reads would go backwards.
    assert (s.counted(s.origin), s.origin.craft.face.left_out) == (8, [0])


def test_rival_mends_become_one_although_a_page_that_both_have_is_lost():
    s = with_short_window(9)
    image, first, second = s.backup(s.origin), s.hosts[1:5], s.hosts[5:]
    s.on_island(first)
    s.wait(8)
    s.partition(first)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(8)
    s.sink(s.origin)
    s.partition(first[:2] + second[:2])
    s.wait(40)
    found = [host.craft.face.readings[0].heads for host in (first[0], first[-1])]
    assert [[head.counts.batches for head in its] for its in found] == [[8], [8]]
    assert found[0] != found[1]
    for host in s.hosts:
        host.write_checkpoint()
    forget(s, "p", s.hosts)
    s.end(batches=8)
    assert {len(host.craft.face.readings[0].heads) for host in s.hosts} == {1}


@pytest.mark.parametrize("flights", [4, 5])
@pytest.mark.parametrize("retired", [False, True])
def test_a_page_that_is_sealed_among_strangers_outlives_its_craft_s_disk(flights, retired):
    s = with_short_window(5)
    first, strangers = s.hosts[1:3], s.hosts[3:]
    s.partition([s.origin, *first])
    s.fly(flights, 1)
    s.wait(1)
    reader = s.read(first[0])
    s.partition([s.origin, *strangers])
    s.network.drops = lambda _, __, message: isinstance(message, wire.News)
    s.fly(3, 1)
    s.lose_disks(s.origin)
    s.retire_all(strangers * retired, told=first[0])
    s.partition(first, strangers)
    s.wait(40 * retired)  # Until they have let the earlier heads go.
    s.announce_roster(s.origin)
    s.end(batches=4 + flights)
    assert s.decide(s.feed, 1, within_s=30) == "saved"
    assert s.read(first[0], reader)


def test_a_disk_keeps_more_pieces_while_it_knows_of_a_fork(monkeypatch):
    """Two copies take calls of an old feed, too fast for a mend and too scattered for blocks."""
    await_no_piece(monkeypatch)
    s = Script(5, limits=Limits(pieces=24))
    s.origin.write_checkpoint()
    twin = s.clone(s.origin, s.backup(s.origin))
    s.restart(s.origin)
    s.wait(2)
    for number in range(2, 120, 4):
        for place, host in enumerate((s.origin, twin)):
            s.send(s.feed, number + 2 * place, host, skips=True)
        s.wait(0.25)
    s.sink(twin)
    s.end(batches=61)
