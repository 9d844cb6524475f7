"""What a radio's frames hold, and how much of the air they may take."""

from contextlib import suppress
from random import Random
from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st
from replication import heads
from replication.test_broadcast import chain, overheard, spreads
from replication.test_fleet_life import load

from wakemap.lab.channel import HALOW
from wakemap.lab.dst import toy
from wakemap.lab.dst.world import Weather
from wakemap.replication import home
from wakemap.replication.spread import frames, records, versions
from wakemap.replication.spread.neighbours import Neighbour
from wakemap.replication.spread.pieces import Inbox, Outbox
from wakemap.replication.spread.records import Record
from wakemap.replication.state.registers import Card, Health, Presence, Site, batches
from wakemap.replication.state.streams import COUNTS, LAST_KEY

SOME = [
    Record(home(3), 5 << 32 | 77, 1000, [b"\0ab", b"\0", b"\4x"]),
    Record(home(299), 1 << 32, 1 << 40, []),
    Record(7, 9, 2, [b"\0"]),
]
RECORDS = st.builds(
    Record,
    st.integers(0, LAST_KEY) | st.integers(0, 999) | st.integers(0, 999).map(home),
    st.integers(0, LAST_KEY),
    st.integers(0, 2 * COUNTS - 1),
    st.lists(st.binary(min_size=1, max_size=40), max_size=9),
)
LONG = frames.Named(Random(1).randbytes(5000))
SENDER = Neighbour(1, "", 1, 0, 0, frames.Head(0, True, True, False, 0, 0.25), frozenset([0]))


def test_records_come_back_as_they_were_named():
    assert records.read_named(records.named(SOME)) == SOME


@pytest.mark.parametrize(
    ("epochs", "marks", "is_read"),
    [(0, 0, True), (0, -28, True), (0, 30, True), (0, -64, False), (64, 0, False), (1, 0, False)],
)
def test_brief_records_count_only_where_every_version_is_near(epochs, marks, is_read):
    known = {record.key: (record.epoch, record.mark) for record in SOME}
    known[home(3)] = SOME[0].epoch + epochs, SOME[0].mark + marks
    found, fits = records.read_brief(records.brief(SOME), known.get)
    assert fits == is_read == (found == SOME)


def test_a_craft_that_is_a_whole_turn_of_the_low_bits_behind_takes_no_wrong_step():
    fleet = chain(5, reach=4)
    fleet.partition(fleet.hosts[4:])
    for _ in range(32):
        fleet.save(fleet.hosts[0])
    fleet.clock.run(1)
    fleet.mend()
    with patch.object(fleet.hosts[4].craft._radio._repair, "on_part"):  # No listing warns it.
        for _ in range(3):
            fleet.save(fleet.hosts[0])
    assert spreads(fleet, 8)
    fleet.settle()


def test_two_usual_cards_deflate_to_under_half():
    notes = [(Site(f"http://10.1.2.{craft}:7400"), Health(0, 0, None)) for craft in (17, 230)]
    cards = [Card(at, 1 << 32, 0, Presence("", 9, 300, its, 8)) for at, its in enumerate(notes)]
    part = versions.wholes(short := [*map(toy.CODEC.whole, cards)], Random(1))
    assert versions.read_wholes(part) == short
    assert len(part.deflated) < sum(len(whole.data) for whole in short) / 2


def sent_by(outbox):
    pieces = []
    while outbox.has_more:
        outbox.fill(draft := frames.Draft(), 0, with_letters=False)
        pieces += map(frames.decode_part, draft.parts)
    return pieces


def asks_of(inbox):
    inbox.ask(draft := frames.Draft(), 1, 0)
    return [*map(frames.decode_part, draft.parts)]


def test_only_the_pieces_that_some_reader_lacks_are_sent_again():
    outbox, readers = Outbox(), [Inbox(0, lambda *_: True) for _ in "ab"]
    outbox.add(LONG, 0, [], (home(1), 1, 2))
    pieces = sent_by(outbox)
    for reader, lost in zip(readers, (1, 3), strict=True):
        assert not any(reader.add(SENDER, piece, 0) for piece in pieces if piece != pieces[lost])
        outbox.on_missing(*asks_of(reader))
    assert (again := sent_by(outbox)) == [pieces[1], pieces[3]]
    assert readers[0].add(SENDER, again[0], 1) == LONG


@pytest.mark.parametrize("is_lacked", [True, False])
def test_pieces_of_a_version_that_a_craft_holds_call_for_no_others(is_lacked):
    """Else two craft that hear each other's repairs fetch that version for ever, and no newer."""
    outbox, inbox = Outbox(), Inbox(0, lambda *_: is_lacked)
    outbox.add(LONG, 0, [], (home(1), 1, 2))
    inbox.add(SENDER, sent_by(outbox)[0], 0)
    assert bool(asks_of(inbox)) == is_lacked


def on_air_s(heard, crafts, kbit=300):
    sizes = (len(frame) + 46 + HALOW.header_bytes for craft, frame in heard if craft in crafts)
    return sum(HALOW.lasts_s(size, kbit) for size in sizes)


def test_on_a_channel_in_use_loss_adds_no_frames():
    counts = []
    for loss in (0, 0.4):
        fleet = chain(8, reach=7, radio_kbit=100)
        fleet.network.set_weather(Weather(loss=loss))
        heard = overheard(fleet)
        load(fleet, 20)
        counts.append(len(heard))
    assert counts[1] <= 1.1 * counts[0]


def test_craft_that_all_have_a_backlog_leave_a_third_of_the_channel_free():
    fleet = chain(8, reach=7)
    fleet.network.set_weather(Weather(kbit=300))  # Else they find that it is faster.
    fleet.clock.run(20)
    for host in fleet.hosts:
        own = range(100 + 20 * host.me, 120 + 20 * host.me)
        heads.plant(fleet, host, [heads.first(craft, 2000).settle() for craft in own])
    heard = overheard(fleet)
    fleet.clock.run(10)
    assert 3 < on_air_s(heard, range(8)) < 6.7


@pytest.mark.parametrize("fault", ["move_folder", "wipe"])
def test_a_craft_that_doubts_its_disk_keeps_its_duty_cycle_from_its_boot_on_and_saves(fault):
    fleet = chain(4, duty=0.01)
    getattr(fleet, fault)(fleet.hosts[0])
    fleet.boot(fleet.hosts[0])
    heard, began = overheard(fleet), fleet.clock.now
    fleet.sensors[0].parallel_feeds = 6
    for _ in range(1500):
        fleet.sensors[0].submit()
    for span_s in (10, 30):
        fleet.clock.run(span_s)
        assert 0.005 < on_air_s(heard, [0]) / (fleet.clock.now - began) <= 0.01
    states = {str(call.outcome.state) for call in fleet.checker.calls if call.outcome}
    assert "saved" in states


@given(st.lists(RECORDS, min_size=1, max_size=20, unique_by=lambda record: record.key))
def test_any_records_come_back(some):
    known = {key: (epoch, mark + 2 * batches(steps)) for key, epoch, mark, steps in some}
    assert sorted(records.read_named(records.named(some))) == sorted(some)
    if some := [record for record in some if record.may_be_brief and batches(record.steps) < 8]:
        found, fits = records.read_brief(records.brief(some), known.get)
        assert fits and sorted(found) == sorted(some)


@given(st.binary(max_size=60))
def test_any_bytes_are_read_as_records_or_refused(data):
    with suppress(ValueError):
        assert all(record.key <= LAST_KEY for record in records.read_named(frames.Named(data)))
    with suppress(ValueError):
        assert not records.read_brief(frames.Brief(data), lambda _: (1, 100))[1]


def test_twenty_usual_steps_and_a_heartbeat_take_under_two_bytes_each_beside_their_checksum():
    random = Random(1)
    heads = [home(craft) for craft in random.sample(range(300), 20)]
    some = [Record(key, 1, 2 * random.randrange(999), [b"\7"]) for key in heads]
    data = records.brief([*some, Record(200, 1, 8, [b"\0"])]).data
    assert len(data) - records.CHECK_BYTES < 2 * 21 - 4
