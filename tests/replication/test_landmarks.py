"""Catching up by a difference from an earlier version."""

from random import Random
from unittest.mock import Mock

import pytest
from replication.heads import advanced, plant, versions
from replication.script import Script
from replication.test_broadcast import chain, overheard, spreads
from replication.test_fleet_life import load

from wakemap.lab.dst import toy
from wakemap.replication.spread import frames
from wakemap.replication.spread.pieces import Inbox
from wakemap.replication.state import landmarks
from wakemap.replication.state.landmarks import EVERY, Landmarks
from wakemap.replication.state.streams import FIRST_STREAM_KEY


@pytest.mark.parametrize("is_plain_boot", [False, True])
def test_a_leap_gives_its_goal_from_its_base_and_nothing_from_any_other(is_plain_boot):
    summaries, random = versions(200), Random(1)
    goal = advanced(summaries[200], 200, boots=True).settle()
    if is_plain_boot:
        goal = advanced(advanced(summaries[90], 90, boots=True), 91)
    data = landmarks.leap(toy.CODEC, summaries[64], goal)
    assert (len(data) - len(toy.CODEC.diff(summaries[64].body, goal.body)) < 24) == is_plain_boot
    assert landmarks.after_leap(toy.CODEC, summaries[64], data) == goal
    for other in summaries[1:64] + summaries[65:]:
        assert landmarks.after_leap(toy.CODEC, other, data) in (None, goal)
    for _ in range(300):
        damaged = bytearray(data)
        damaged[random.randrange(len(data))] ^= 1 << random.randrange(8)
        assert landmarks.after_leap(toy.CODEC, summaries[64], bytes(damaged)) in (None, goal)


def test_the_last_landmarks_are_held_and_outlive_a_checkpoint(monkeypatch):
    monkeypatch.setattr(landmarks, "MOST", 3)
    summaries, held = versions(5 * EVERY + 9), Landmarks()
    for summary in summaries[1:]:
        held = held.after(toy.CODEC, summary)
    assert Landmarks.of_hops(toy.CODEC, summary, held.hops_from(toy.CODEC, summary)) == held
    for n in range(len(summaries)):
        base = n // EVERY * EVERY if n >= 3 * EVERY else 0
        assert held.before(n) == base
        assert held.at(toy.CODEC, base) == (summaries[base] if base else None)


def save(fleet, batches):
    for _ in range(batches):
        fleet.save(fleet.hosts[0])


def catching_up(fleet):
    """The kinds of part by which the long stream travels until all have everything."""
    heard = overheard(fleet)
    assert spreads(fleet, 12)
    parts = [part for _, frame in heard for part in frames.decode(frame)[1]]
    wholes = [p for p in parts if isinstance(p, frames.Entire) and p.whole.n > 2 * EVERY]
    kinds = {frames.Entire for p in wholes if p.whole.key >= FIRST_STREAM_KEY}
    kinds |= {frames.Leap for p in parts if isinstance(p, frames.Leap)}
    inbox, sender = Inbox(0, lambda *_: True), Mock(hears=())
    joined = (inbox.add(sender, p, 0) for p in parts if isinstance(p, frames.Piece))
    return kinds | {type(p) for p in joined if isinstance(p, frames.Entire | frames.Leap)}


def test_craft_that_went_off_at_different_times_catch_up_without_a_whole():
    fleet = chain(10)
    save(fleet, 130)
    for host in fleet.hosts[:5:-1]:
        save(fleet, 25)
        fleet.clock.run(2)
        host.write_checkpoint()
        host.crash()
    save(fleet, 70)
    for host in fleet.hosts[6:]:
        fleet.boot(host)
    assert catching_up(fleet) == {frames.Leap}


@pytest.mark.parametrize("kept", [0, 1])
def test_a_craft_without_its_helpers_landmarks_still_catches_up(kept):
    fleet = chain(7)
    save(fleet, 200)
    fleet.clock.run(2)
    fleet.partition(fleet.hosts[6:])
    save(fleet, 70)
    for host in fleet.hosts:
        entry = max(host.craft.replica.slots, key=lambda entry: entry.n)
        newest, earlier = entry.landmarks.newest, entry.landmarks.earlier
        if host.me == 6:
            entry.landmarks = Landmarks(newest if kept else None)
        else:  # It has 256 and 64, as if it had leapt.
            first = entry.landmarks.at(toy.CODEC, earlier[-1][0])
            entry.landmarks = Landmarks(first).after(toy.CODEC, newest)
    fleet.mend()
    assert frames.Entire in catching_up(fleet)


def test_after_a_power_cut_one_keeper_shows_all_but_the_last_batch():
    s = Script(7)
    for number in range(2, 9):
        assert s.put(s.feed, number) == "saved"
    for host in s.hosts:
        host.crash()
    for host in (s.keepers[0], *s.others):
        s.boot(host)
    s.wait(5)
    assert s.counted(s.others[0]) >= 7


def test_on_radios_a_craft_boots_with_nearly_all_that_it_had_heard():
    fleet = chain(7)
    host = fleet.hosts[3]
    host.checkpoint_every_s = 1e9
    load(fleet, 20)
    host.write_checkpoint()
    load(fleet, 20)
    had = {key: summary.n for key, summary in host.craft.replica.summaries.items()}
    fleet.restart(host)
    assert all(n - host.craft.replica.summaries[key].n <= 3 for key, n in had.items())


def test_once_inputs_stop_a_small_leap_crosses_many_hops_unasked():
    fleet = chain(19)
    fleet.clock.run(3)
    first, last = fleet.hosts[0], fleet.hosts[-1]
    held = next(iter(first.craft.replica.summaries.values()))
    ahead = advanced(advanced(held, 1), 2)
    plant(fleet, first, [ahead])
    assert fleet.clock.run_until(lambda: last.craft.replica.summaries[held.key].n == ahead.n, 2)
