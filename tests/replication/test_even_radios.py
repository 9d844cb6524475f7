"""Under a duty cycle, behind radios that enforce it themselves by holding packets back."""

from collections import defaultdict
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from replication import heads
from replication.test_broadcast import chain, overheard, spreads
from replication.test_frames import on_air_s

from wakemap.replication.spread import frames

DUTY = 0.028


def spread_evenly(fleet, burst_bytes):
    """Returns a list that gains the time for which each frame is held back."""
    broadcast, clock = fleet.network.broadcast, fleet.clock
    paid_at, waits_s = defaultdict(float), []
    burst_s = on_air_s([(0, bytes(burst_bytes))], [0]) / DUTY

    def hold(craft, source, frame):
        paid_at[craft] = max(paid_at[craft], clock.now) + on_air_s([(0, frame)], [0]) / DUTY
        waits_s.append(max(paid_at[craft] - burst_s - clock.now, 0))
        clock.after(waits_s[-1], partial(broadcast, craft, source, frame))

    fleet.network.broadcast = hold
    return waits_s


@pytest.mark.long
@pytest.mark.parametrize(("burst_bytes", "within_s"), [(1300, 3), (3000, 3.5), (20_000, 15)])
def test_saves_go_on_while_the_neighbours_of_a_newcomer_owe_it_a_backlog(burst_bytes, within_s):
    fleet = chain(4, duty=DUTY)
    waits_s = spread_evenly(fleet, burst_bytes)
    (newcomer := fleet.hosts[3]).crash()
    backlog = [heads.first(100 + craft, 600).settle() for craft in range(200)]
    for host in fleet.hosts[:3]:
        with patch.object(host.craft.replica, "on_step", None):  # It is old news.
            heads.plant(fleet, host, backlog)
    fleet.boot(newcomer)
    began = fleet.clock.now
    while not newcomer.craft.ready:
        fleet.save(fleet.hosts[0], within_s=10 + within_s)
        fleet.clock.run(1)
        assert fleet.clock.now - began < 150  # Its three neighbours' duties need 45 s.
    assert max(waits_s) < within_s


def test_one_long_burst_shows_the_whole_fleet_that_its_radios_allow_them():
    fleet = chain(7, reach=2, duty=DUTY)
    heard = overheard(fleet)
    fleet.clock.run(2)
    assert not any(frames.decode(frame)[0].trusts for _, frame in heard)
    heads.plant(fleet, fleet.hosts[0], [heads.first(100 + n, 600).settle() for n in range(30)])
    fleet.clock.run(10)
    assert {craft for craft, frame in heard if frames.decode(frame)[0].trusts} == {*range(7)}


@pytest.mark.parametrize("duty", [0.01, 0.002])
def test_an_idle_fleet_leaves_a_part_of_a_tight_duty_unspent(duty):
    fleet = chain(4)
    for host in fleet.hosts:
        host.settings = replace(host.settings, duty=duty)
        fleet.restart(host)
    fleet.clock.run(200)
    heard = overheard(fleet)
    fleet.clock.run(100)
    assert max(on_air_s(heard, [craft]) for craft in range(4)) < 0.75 * duty * 100
    assert not any(host.craft.face.silent() for host in fleet.hosts)
    fleet.save(fleet.hosts[0], within_s=15)
    assert spreads(fleet, 15)


@pytest.mark.parametrize("beat_s", [0.25, 0.75, 3, 7, 100])
def test_a_frame_tells_any_beat(beat_s):
    sent = frames.Head(1, True, True, False, 1, beat_s, frames.SPENT, trusts=True)
    heard, _ = frames.decode(frames.encode(sent, []))
    assert heard == sent._replace(beat_s=pytest.approx(beat_s, rel=0.08))
