"""On radios, detail that a backlog has held back is settled without further batches."""

from dataclasses import replace

import pytest
from replication import heads
from replication.test_fleet_life import load
from replication.test_settling import held_back

from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet


def after_a_backlog(batches, others=0, batch_s=0):
    """Three craft in range save so many batches each, in a fleet with so many `others`."""
    codec = replace(toy.CODEC, lacks_s=lambda coarse, _: batch_s * toy.is_rough(coarse))
    fleet = Fleet(3, 0, in_range=lambda *_: True, codec=codec)
    fleet.settle()
    for host in fleet.hosts:
        heads.plant(fleet, host, [heads.first(100 + k, 10).settle() for k in range(others)])
    for _ in range(batches // 20):
        for sensor in fleet.sensors:
            for _ in range(19):
                sensor.submit()
        load(fleet, 1)
    fleet.clock.run(30)
    return {held_back(host) for host in fleet.hosts}


@pytest.mark.long
def test_a_small_fleet_settles_however_much_it_has_held_back():
    assert after_a_backlog(400, others=9) == {0}


@pytest.mark.parametrize(("lacks_s", "held"), [(600, 3), (6 * 3600, 0)])
def test_a_large_fleet_settles_only_a_stream_whose_detail_is_far_behind(lacks_s, held):
    assert after_a_backlog(20, others=160, batch_s=lacks_s) == {held}
