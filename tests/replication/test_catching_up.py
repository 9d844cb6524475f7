"""Radios that are far behind their neighbours."""

from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from replication import heads
from replication.script import Script, all_in_range
from replication.test_broadcast import chain, overheard

from wakemap.lab.dst.world import Weather
from wakemap.replication import home, joined
from wakemap.replication.spread import frames, versions
from wakemap.replication.spread.backlog import Ask, Urge
from wakemap.replication.state.registers import ROSTER_KEY, Whole


@pytest.mark.parametrize("seed", range(3))
def test_steps_from_a_rival_head_of_the_same_count_lead_to_asking_for_the_whole(seed):
    fleet = Script(5, all_in_range, seed=seed)
    origin, left, right = fleet.origin, fleet.hosts[1:3], fleet.hosts[3:]
    image = fleet.copies()[origin]
    for side, flights in (left, [1, 1]), (right, [2, 1, 1]):
        fleet.partition([origin, *side])
        fleet.put_back({origin: image}, as_images=True)
        for batches in flights:
            fleet.restart(origin)
            fleet.fresh(batches)
            fleet.wait(20)
        fleet.stop(origin)
    fleet.end(7)


ROWS = [
    (home(3), 5 << 32 | 77, 1000),
    (home(299), 1 << 32 | 1, 1 << 40),
    (7, 9 << 32 | 1 << 31, 2),
    (ROSTER_KEY, 12345 << 20, 6),
    (joined(3, 4, 5), 4 << 32 | 5, 8),
]


def holding(rows):
    return {key: SimpleNamespace(epoch=epoch) for key, epoch, _ in rows}


def test_a_list_gives_exact_versions_but_for_the_random_part_of_a_new_epoch():
    data = versions.pack(ROWS, Random(1))
    assert [*versions.read(data, holding(ROWS))] == ROWS
    counters = [(key, epoch >> 32 << 32, mark) for key, epoch, mark in ROWS[:3]]
    assert [*versions.read(data, {})] == counters + ROWS[3:]


@pytest.mark.parametrize("bit", range(32))
def test_a_rival_epoch_shows_in_most_lists(bit):
    (key, epoch, mark), random = ROWS[0], Random(bit)
    lists = (versions.pack([(key, epoch ^ 1 << bit, mark)], random) for _ in range(200))
    shown = sum(next(versions.read(data, holding(ROWS)))[1] == versions.RIVAL for data in lists)
    assert shown > 110


def test_damaged_cards_raise_only_value_errors():
    cards, random = [Whole(c, 3 << 32 | c, c, b"https://craft-%d" % c) for c in range(9)], Random(1)
    part = versions.wholes(cards, random)
    assert versions.read_wholes(part) == cards
    refused = 0
    for _ in range(300):
        both = [bytearray(part.versions), bytearray(part.deflated)]
        (data := random.choice(both))[random.randrange(len(part.versions) // 2)] ^= 255
        del data[random.choice([len(data), len(data) - 1]) :]
        try:
            versions.read_wholes(type(part)(*map(bytes, both)))
        except ValueError:
            refused += 1
    assert refused


def parts_sent(heard, kind):
    return [(c, p) for c, frame in heard for p in frames.decode(frame)[1] if isinstance(p, kind)]


def plant_backlog(fleet, streams=100):
    heads.plant(fleet, fleet.hosts[0], [heads.first(100 + c, 600).settle() for c in range(streams)])


def test_craft_that_boot_at_one_dock_share_one_tutor_and_its_answers():
    fleet = chain(8, reach=7)
    for host in (docked := fleet.hosts[4:]):
        host.crash()
    plant_backlog(fleet)
    fleet.clock.run(10)
    heard = overheard(fleet)
    for host in docked:
        fleet.boot(host)
    assert fleet.clock.run_until(lambda: all(host.craft.ready for host in docked), 10)
    assert all(len(host.craft.replica.summaries) == 108 for host in docked)
    long = [part for _, part in parts_sent(heard, frames.Entire) if len(part.whole.data) > 600]
    assert 90 < len(long) < 150


@pytest.mark.parametrize(("kbit", "least", "most"), [(300, 60, 200), (2000, 300, 700)])
def test_a_backlog_takes_more_of_a_radio_only_if_that_is_faster_than_told(kbit, least, most):
    fleet = chain(4)
    fleet.network.set_weather(Weather(kbit=kbit))
    fleet.clock.run(20)
    plant_backlog(fleet, 600)
    heard = overheard(fleet)
    fleet.clock.run(5)
    assert least < sum(len(frame) + 46 for _, frame in heard) * 8e-3 / 5 < most


def test_a_craft_that_holds_a_settled_head_is_not_sent_that_settling_again():
    fleet, head = chain(4), heads.first(99, 3000).settle()
    heads.plant(fleet, fleet.hosts[0], [head])
    fleet.clock.run(5)
    fleet.partition(fleet.hosts[3:])
    for batch in range(1, 80):
        heads.plant(fleet, fleet.hosts[0], [head := heads.advanced(head, batch, boots=batch == 1)])
    fleet.clock.run(5)
    heard, summaries = overheard(fleet), fleet.hosts[3].craft.replica.summaries
    fleet.mend()
    assert fleet.clock.run_until(lambda: summaries[head.key] == head, 10)
    assert parts_sent(heard, frames.Leap) and not parts_sent(heard, frames.Piece)


def test_a_newcomer_answers_without_awaiting_a_long_settling():
    fleet, found = chain(4), heads.versions(200, craft=99)
    for host in fleet.hosts:
        heads.plant(fleet, host, found[1:70])
    fleet.clock.run(5)
    (newcomer := fleet.hosts[3]).write_checkpoint()
    newcomer.crash()
    settled = replace(found[-1], fine=found[-1].body + bytes(5000)).settle()
    for host in fleet.hosts[:3]:
        heads.plant(fleet, host, [*found[70:], settled])
    fleet.clock.run(5)
    fleet.boot(newcomer)
    summaries = newcomer.craft.replica.summaries
    with patch.object(newcomer.craft._radio._inbox, "add", return_value=None):
        assert fleet.clock.run_until(lambda: newcomer.craft.ready, 5)
        assert summaries[settled.key] == found[-1]
    assert fleet.clock.run_until(lambda: summaries[settled.key] == settled, 10)


def test_every_base_of_an_ask_comes_back_as_it_went():
    for mark in range(2, 600):
        own = [mark // 2] * (mark % 2)
        for base in (*range(0, mark // 2 + 1, 64), *own):
            ask = Ask(5, mark, base, Urge(mark % 4))
            assert Ask.of_numbers(*ask.numbers()) == ask


def test_a_craft_soon_stops_asking_for_a_head_that_its_neighbours_have_dropped():
    fleet, gone = chain(8, reach=7), joined(3, 1, 5)
    radio = fleet.hosts[0].craft._radio
    for neighbour in radio._neighbours:
        radio._wants.on_version(neighbour, gone, (1 << 32 | 5, 8))
    assert gone in radio._wants.lacks
    assert fleet.clock.run_until(lambda: gone not in radio._wants.lacks, 2)


def test_a_craft_that_missed_the_first_steps_of_a_boot_is_sent_those_and_not_the_whole():
    fleet = chain(5, reach=4)
    fleet.partition(fleet.hosts[4:])
    fleet.restart(origin := fleet.hosts[0])
    fleet.save(origin, within_s=10)
    fleet.clock.run(3)
    heard = overheard(fleet)
    fleet.mend()
    fleet.clock.run(5)
    theirs, own = (host.craft.replica.entries[home(0)] for host in (fleet.hosts[4], origin))
    assert theirs.register == own.register
    assert all(part.whole.key != home(0) for _, part in parts_sent(heard, frames.Entire))


@pytest.mark.long
@pytest.mark.parametrize("up_s", [30, 900])
def test_under_a_duty_cycle_a_craft_that_returns_to_a_backlog_answers_in_30_s(up_s):
    fleet = chain(4, duty=0.028)
    fleet.clock.run(up_s)
    (newcomer := fleet.hosts[3]).crash()
    backlog = [heads.first(100 + craft, 600).settle() for craft in range(200)]
    for host in fleet.hosts[:3]:
        with patch.object(host.craft.replica, "on_step", None):  # It is old news.
            heads.plant(fleet, host, backlog)
    fleet.boot(newcomer)
    assert fleet.clock.run_until(lambda: newcomer.craft.ready, 30)


@pytest.mark.long
def test_the_neighbours_of_a_craft_that_returns_share_its_backlog():
    fleet = chain(8, reach=7)
    fleet.network.set_weather(Weather(kbit=300))
    (newcomer := fleet.hosts[7]).crash()
    backlog = [heads.first(100 + craft, 600).settle() for craft in range(200)]
    for host in fleet.hosts[:7]:
        with patch.object(host.craft.replica, "on_step", None):  # It is old news.
            heads.plant(fleet, host, backlog)
    heard = overheard(fleet)
    fleet.boot(newcomer)
    assert fleet.clock.run_until(lambda: newcomer.craft.ready, 30)
    sent = [sum(len(frame) for its, frame in heard if its == craft) for craft in range(7)]
    assert max(sent) < 0.3 * sum(sent)
