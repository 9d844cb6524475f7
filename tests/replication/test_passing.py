"""Many leaps cross a fleet on radios, as after a partition."""

from itertools import pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from replication import heads

from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.world import Weather
from wakemap.replication import home
from wakemap.replication.spread import frames, versions
from wakemap.replication.spread.airtime import Airtime, Radio

AWAY = range(100, 130)


def version(craft, n):
    head = heads.first(craft)
    return replace(head, n=n, body=head.body + toy.word(n) * 20)


def hold(fleet, hosts, *counts):
    """Those come to hold these versions of the streams of craft that are away, as old news."""
    for host in hosts:
        with patch.object(host.craft.replica, "on_step", None):
            heads.plant(fleet, host, [version(craft, n) for craft in AWAY for n in counts])


def parted(seed, further_behind=()):
    """A line of craft, of which the first has heard of 130 more batches of each stream."""
    fleet = Fleet(7, seed, in_range=lambda a, b: abs(a - b) == 1)
    fleet.settle()
    fleet.partition(fleet.hosts[:1], *([fleet.hosts[place]] for place in further_behind))
    hold(fleet, fleet.hosts, 64)
    hold(fleet, [h for place, h in enumerate(fleet.hosts) if place not in further_behind], 128)
    hold(fleet, fleet.hosts[:1], 192, 256, 258)
    fleet.clock.run(65)
    return fleet


def heals(fleet, within_s):
    def is_level():
        held = (host.craft.replica.summaries for host in fleet.hosts)
        return all(its[home(craft)] == version(craft, 258) for its in held for craft in AWAY)

    fleet.mend()
    return fleet.clock.run_until(is_level, within_s)


def overheard(fleet):
    """A list that gains each part with its sender."""
    heard, broadcast = [], fleet.network.broadcast

    def listen(craft, source, frame):
        heard.extend((craft, part) for part in frames.decode(frame)[1])
        broadcast(craft, source, frame)

    fleet.network.broadcast = listen
    return heard


def parts(heard, kind):
    return [(craft, part) for craft, part in heard if isinstance(part, kind)]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_most_leaps_are_passed_on_unasked_and_once_a_hop(seed):
    heard = overheard(fleet := parted(seed))
    assert heals(fleet, 15)
    asked = {
        (craft, key)
        for craft, wants in parts(heard, frames.Wants)
        for key, *_ in versions.read(wants.data, {}, 1)
        if craft > 1 and key >= home(AWAY[0])
    }
    assert len(asked) < 0.5 * 5 * len(AWAY)
    assert 6 * len(AWAY) <= len(parts(heard, frames.Leap)) < 1.2 * 6 * len(AWAY)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_a_craft_that_is_further_behind_than_its_tutor_presumes_catches_up_through_loss(seed):
    fleet = parted(seed, further_behind=[6])
    fleet.network.set_weather(Weather(loss=0.2))
    assert heals(fleet, 20)


@pytest.mark.long
def test_frames_stop_naming_the_leaps_once_all_have_them():
    fleet = parted(0)
    assert heals(fleet, 15)
    fleet.clock.run(5)
    heard = overheard(fleet)
    fleet.clock.run(2)
    assert heard and not parts(heard, frames.Leapt)


@pytest.mark.parametrize("other_tutors", [0, 2])
def test_a_backlog_goes_in_trains_that_leave_the_channel_free_between_them(other_tutors):
    airtime, times = Airtime(Radio(300, 46), 0), []
    airtime.review(300, 12, 0)
    airtime.other_tutors, span_s = other_tutors, airtime.radio.span_s(1100)
    for now in (10 + ms / 1000 for ms in range(20_000)):
        if airtime.may_borrow(now) and airtime.free_at(now, is_beat=False) <= now:
            airtime.on_sent(now, 1100)
            times.append(now)
    gaps = [later - sooner - span_s for sooner, later in pairwise(times)]
    pauses = [gap for gap in gaps if gap > 0.002]
    assert len(pauses) < len(gaps) / 6 and min(pauses) > 5 * span_s
    assert len(times) * span_s / 20 == pytest.approx(0.29 if other_tutors else 0.55, abs=0.02)
