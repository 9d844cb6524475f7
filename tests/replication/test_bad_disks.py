"""A full or slow disk harms only its own craft."""

import pytest
from replication.script import Script


def saves_within(s, host, span_s):
    sensor = s.sensors[host.me]
    before = len(sensor.saved_at)
    for _ in range(span_s):
        for other in s.sensors:
            other.submit()
        s.wait(1)
    return len(sensor.saved_at) - before


@pytest.mark.parametrize("fsync_s", [0.7, 2.0, 5.0])
def test_a_fleet_of_slow_disks_still_saves(fsync_s):
    s = Script(6)
    for host in s.hosts:
        host.fsync_s = fsync_s
    span_s = round(30 * fsync_s)
    saves_within(s, s.origin, span_s)
    assert all(saves_within(s, host, span_s) >= 3 for host in s.hosts[:3])


def test_slow_keepers_are_replaced_and_used_again_once_they_are_mended():
    s = Script(7)
    for keeper in s.keepers:
        keeper.fsync_s = 2.0
    saves_within(s, s.origin, 40)
    assert saves_within(s, s.origin, 10) >= 10
    s.sensors[0].submit()
    s.save(s.origin, within_s=0.2)
    for keeper in s.keepers:
        keeper.fsync_s = 0.002
    s.wait(20)
    assert not any(s.origin.craft._post.is_slow(keeper.me) for keeper in s.keepers)
