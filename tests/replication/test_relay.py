"""The steady state on radios: how often a save or a step is sent, and when."""

from unittest.mock import patch

import pytest
from replication.test_broadcast import chain, overheard, parts_of, spreads
from replication.test_fleet_life import load

from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.world import Weather
from wakemap.replication import home, wire
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import Airtime, Radio
from wakemap.replication.spread.appends import Appends
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.state.registers import usual_batches

HEAD = frames.Head(0, caught_up=True, able=True, has_more=False, load=0, beat_s=1)


def test_on_a_narrow_radio_a_save_begins_with_its_fourth_batch():
    fleet = chain(4, radio_kbit=40)
    fleet.sensors[0].in_flight, fleet.sensors[0].timeout_s = 32, 15
    load(fleet, 10)
    heard, times = overheard(fleet), []
    for second in range(12):
        fleet.sensors[0].submit()
        for part in range(2):
            fleet.clock.run(0.5)
            own = parts_of(its for its in heard if its[0] == 0)
            times += [(second, part) for its in own if isinstance(its, frames.Save)]
            heard.clear()
    assert times == [(times[0][0] + later, 0) for later in (0, 4, 8)]
    *_, (_, _, step) = fleet.hosts[3].craft.replica.entries[home(0)].log
    assert usual_batches(step) == 4


@pytest.mark.long
def test_a_lossy_chain_repeats_steps_without_being_asked():
    """Over six fleets, since the figure of any one lies between 1.6 and 3.3 s."""
    times_s = []
    for seed in range(6):
        fleet = chain(10, reach=1, seed=seed)
        fleet.network.set_weather(Weather(loss=0.25))
        with patch("wakemap.replication.spread.listings.Listings.due", return_value=[]):
            for _ in range(21):
                fleet.save(fleet.hosts[1], within_s=10)
                began = fleet.clock.now
                spreads(fleet, 5)
                times_s.append(fleet.clock.now - began)
    assert sorted(times_s)[6 * 15 - 1] < 2.5


@pytest.mark.parametrize(
    ("fleet", "near", "share"), [(300, 4, 0.6), (300, 9, 0.75), (300, 20, 1), (150, 4, 1)]
)
def test_in_a_large_fleet_a_craft_with_few_neighbours_sends_sooner(fleet, near, share):
    airtime = Airtime(Radio(300, 46), 0)
    airtime.review(fleet, near, 0, near)
    assert airtime.beats_apart_s(0) == pytest.approx(share * airtime.usual_beat_s)


def test_the_craft_at_the_mouth_of_a_bay_asks_for_a_step_though_all_inside_have_asked():
    """Craft 3 alone joins the bay to the rest, and misses every copy of a step."""
    fleet = Fleet(12, in_range=lambda a, b: (a < 3) == (b < 3) or {a, b} == {2, 3})
    fleet.settle()
    load(fleet, 3)
    broadcast, deaf_until = fleet.network.broadcast, 0

    def unless_deaf(craft, source, frame):
        if craft != 2 or fleet.clock.now > deaf_until:
            broadcast(craft, source, frame)

    fleet.network.broadcast = unless_deaf
    with patch("wakemap.replication.spread.listings.Listings.due", return_value=[]):
        for _ in range(4):
            fleet.save(fleet.hosts[0], within_s=5)
            assert spreads(fleet, 3)
            fleet.save(fleet.hosts[0], within_s=5)
            deaf_until = fleet.clock.now + 1.2
            assert spreads(fleet, 3)


def test_a_keeper_that_missed_more_than_a_frame_gets_the_oldest_saves_first():
    neighbours, sent = Neighbours(), []
    neighbours.heard(1, "a", HEAD, 0)
    saves = [wire.Advance((b"\0",), bytes([n]) * 350, None) for n in range(5)]
    (appends := Appends(neighbours)).post(1, wire.Append(home(0), 1, 5, saves))
    for _ in range(4):
        appends.send(0, 0, lambda _, append: not sent.append(append))
        appends.on_answer(1, wire.Kept(home(0), 1, sent[-1].n))
    assert [(its.n, its.advances) for its in sent] == [
        (2, saves[:2]),
        (4, saves[2:4]),
        (5, saves[4:]),
    ]


def test_parts_come_back_from_a_frame_whatever_their_size():
    parts = [frames.Acks(b""), frames.Brief(bytes(255)), frames.Named(bytes(256))]
    frame = frames.encode(HEAD, map(frames.encode_part, parts))
    assert frames.decode(frame) == (HEAD, parts)
    with pytest.raises(ValueError, match="truncated"):
        frames.decode(frame[:100])
