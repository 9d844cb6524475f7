"""What a craft's discards and metrics still get wrong."""

import pytest
from calls import Caller, call
from node.test_last_discard import Machine
from node.test_sparing import is_spared
from open_bugs import known, require

from wakemap.roster import Moment


@known("a late discard is dated as it is heard")
def test_a_late_discard_spares_rows_from_after_it_was_given(monkeypatch):
    machine = Machine(monkeypatch)
    machine.hear(moment=Moment("id", machine.t - 60, 0, confirmed=False))
    machine.uptime_s += 10
    machine.t += 10
    before, between, after = machine.taken(100, 40, 5)
    require(before and not after)
    assert not between


@known("only the wall clock tells which boots came after it, and a fast one would spare bad rows")
def test_a_late_discard_spares_a_whole_boot_from_after_it_was_given(monkeypatch):
    machine = Machine(monkeypatch)
    given = Moment("id", machine.t + 60, 0)
    machine.reboot(by_wall_s=900)
    spared = is_spared(machine, given)
    machine.reboot(by_wall_s=900)
    require(machine.taken(5) == [False])
    assert spared


@pytest.mark.long
@known("a craft must not publish the figures of a caller without a key")
def test_the_backlog_of_a_feed_whose_key_is_refused_does_not_read_as_none(make_fleet):
    """The bound: the refusals are counted, and raise `FeedBacklog`."""
    craft, news = Caller(make_fleet(3).running), {"source": "ais", "backlog": 750}
    require(call(craft.api, "POST", "/v1/water", "sensor-revoked", news)[0] == 401)
    metrics = craft.get("/metrics")[1]
    require(b'wakemap_calls_total{route="/v1/water",status="401"} 1.0' in metrics)
    assert b"wakemap_feed_backlog_rows 0.0" not in metrics
