"""Two sites learn apart, and then one poor link joins them. The window of its parcels collapses."""

from functools import partial

import pytest

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.tangles import Tangle, clique
from wakemap.lab.dst.world import Weather

collapses = pytest.mark.xfail(reason="about one fragment crosses each round trip", raises=Violation)


def joined(weather):
    fleet, sites = Tangle("d" * 12, whole_bytes=11_000), clique(range(6)) | clique(range(6, 12))
    fleet.join(sites)
    fleet.pour(150, range(12))
    fleet.join(sites | {(0, 6): weather, (6, 0): weather})
    return fleet


def narrow(fleet, kbit):
    send, free_at = fleet.network.send, {}
    ends = {fleet.hosts[0].address, fleet.hosts[6].address}

    def queue(craft, source, target, datagram):
        go, now = partial(send, craft, source, target, datagram), fleet.clock.now
        if {source, target} != ends:
            return go()
        free_at[source] = max(now, free_at.get(source, 0)) + len(datagram) * 8 / kbit / 1000
        fleet.clock.after(free_at[source] - now, go)

    fleet.network.send = queue
    return fleet


@pytest.mark.parametrize("delay_s", [0.001, pytest.param(0.5, marks=collapses)])
def test_a_narrow_link_carries_a_backlog_in_30_s(delay_s):
    narrow(joined(Weather(delay_s, 0)), kbit=128).spreads(30)


@pytest.mark.parametrize(
    ("delay_s", "jitter_s"), [(0.3, 0), pytest.param(0.05, 0.5, marks=collapses)]
)
def test_a_link_that_reorders_datagrams_carries_a_backlog_in_30_s(delay_s, jitter_s):
    joined(Weather(delay_s, jitter_s, loss=0.05)).spreads(30)
