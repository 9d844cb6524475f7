"""What a sensor is told of a batch is true, whatever else is wrong with its call."""

import pytest
from admin.test_fleet_life import run
from calls import Caller, eventually, rows

from wakemap.lab.launcher import LocalFleet


def test_a_counted_batch_is_not_called_invalid(fleet):
    craft = Caller(fleet.running)
    feed = craft.feed()
    first = craft.put(feed, 1, rows())
    del first[1]["watch"]  # A remark on a body that is not read again.
    assert craft.put(feed, 2, rows())[1]["n"] > first[1]["n"]
    assert craft.put(feed, 1, rows(201)) == craft.put(feed, 1, b"{") == first
    assert craft.put(feed, 3, rows(201))[1]["state"] == "invalid"
    other = Caller(fleet.running, 1)
    other.status(first[1]["token"])
    assert other.write("PUT", f"/v1/feeds/{feed}/batches/1", b"{")[1]["state"] == "pending"


@pytest.mark.long
def test_another_craft_repeats_a_call_of_an_earlier_boot_and_takes_a_retired_crafts(make_fleet):
    fleet = make_fleet(4)
    craft, other = Caller(fleet.running), Caller(fleet.running, 1)
    first = craft.put(feed := craft.feed(), 1, rows(5))[1]
    fleet.kill(0)
    fleet.start(0)
    other.status(craft.save(rows(7))["token"])
    assert other.put(feed, 1, rows(5))[1]["token"] == first["token"]
    fleet.kill(0)
    assert run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0
    tokens = [Caller(fleet.running, index).put(feed, 2, rows(11))[1]["token"] for index in (1, 2)]
    eventually(lambda: other.status(",".join(tokens))["totals"])
    assert (other.status()["batches"], other.status()["measurements"]) == (3, 5 + 7 + 11)


@pytest.mark.long
def test_another_craft_does_not_call_a_pending_batch_invalid(tmp_path):
    with LocalFleet(tmp_path, 4) as fleet:
        feed, other = Caller(fleet.running).feed(), Caller(fleet.running, 1)
        fleet.kill(0)
        eventually(lambda: other.status()["unreachable"])
        assert other.write("PUT", f"/v1/feeds/{feed}/batches/1", rows())[1]["state"] == "pending"


def test_another_craft_calls_no_batch_invalid_that_it_cannot_place(fleet):
    craft, other = Caller(fleet.running), Caller(fleet.running, 1)
    feeds = [craft.feed() for _ in range(66)]
    for feed in feeds:
        token = craft.put(feed, 1, rows())[1]["token"]
    other.status(token)
    for feed, number in (feeds[0], 1), (feeds[-1], 2):
        status, reply, _ = other.write("PUT", f"/v1/feeds/{feed}/batches/{number}", rows())
        assert (status, reply["state"]) == (503, "pending")
        assert "belongs to craft-000" in reply["error"]


@pytest.mark.long
def test_another_craft_does_not_call_a_batch_invalid_that_has_only_just_stalled(tmp_path):
    with LocalFleet(tmp_path, 4) as fleet:
        craft, other = Caller(fleet.running), Caller(fleet.running, 1)
        feed = craft.feed()
        other.status(craft.put(feed, 1, rows())[1]["token"])
        for keeper in 2, 3:
            fleet.kill(keeper)
        path = f"/v1/feeds/{feed}/batches/2"
        assert craft.write("PUT", path, rows())[1]["state"] == "pending"
        assert (reply := other.write("PUT", path, rows())[1])["state"] != "invalid", reply
