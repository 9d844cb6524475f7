"""Discards and sensors that state no generation, as those that were written for release 0.8.0."""

import asyncio
import shutil
import time

import pytest
from admin.commands import copy_while_off, generation_at, lane, lanes, run, save_lane
from calls import Caller, eventually, rows
from open_bugs import known, require

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls

pytestmark = pytest.mark.long
BAD, GOOD, MARK = 3000.0, 9000.0, 15000.0


@pytest.fixture(autouse=True)
def state(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(folder := tmp_path_factory.mktemp("state")))
    return folder


def discard(fleet, *options):
    require(run("discard", fleet.folder, "craft-000", *options).exit_code == 0)
    time.sleep(1)  # A generation gives only the command's second.


def put_lane(craft, feed, y, since_s=None, first=1):
    for number, batch in enumerate(lane(y), first):
        waited = {"waited_s": time.monotonic() - since_s} if since_s else {}
        require(craft.put(feed, number, batch | waited)[0] == 200)


def mapped(craft, y):
    """Once a later lane has reached the map."""
    save_lane(craft, MARK)
    craft.write("POST", "/v1/settle")
    eventually(lambda: not craft.status()["holding_back"] and lanes(craft, MARK)[0], 30)
    return lanes(craft, y)[0]


def bring_back(fleet):
    require(generation_at(fleet, 0, 0) == 0)
    require(run("keys", fleet.folder).exit_code == 0)
    eventually(lambda: generation_at(fleet, 0, 0))


def test_a_good_backlog_stays_when_keys_brings_a_discard_back(make_fleet, tmp_path, state):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    bad = craft.feed(), BAD, time.monotonic()
    discard(fleet)
    good = craft.feed(), GOOD, time.monotonic()
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    bring_back(fleet)
    for backlog in bad, good:
        put_lane(craft, *backlog)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


def save_after_forgetting(fleet, backup, state):
    craft = Caller(fleet.running, 0)
    save_lane(craft, BAD)
    copy_while_off(fleet, fleet.folder, backup)
    discard(fleet)
    copy_while_off(fleet, backup, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    save_lane(craft, GOOD)
    return craft


def test_no_command_takes_the_rows_since_a_restore_unasked(make_fleet, tmp_path, state, caplog):
    craft = save_after_forgetting(fleet := make_fleet(3), tmp_path, state)
    assert run("keys", fleet.folder, "--new", "operator").exit_code == 1
    assert f"To take both: wakemap discard {fleet.folder} craft-000" in caplog.text
    assert run("discard", fleet.folder, "craft-001").exit_code == 0
    fleet.kill(0)
    fleet.start(0)  # From the bundle that those commands wrote.
    assert "rows of craft-000 are on the map" in run("keys", fleet.folder).output
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, True)
    discard(fleet)
    assert run("keys", fleet.folder).exit_code == 0
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (False, False)


def test_a_forgotten_discard_returns_if_its_craft_has_saved_nothing_since(
    make_fleet, tmp_path, state
):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    save_lane(craft, BAD)
    copy_while_off(fleet, fleet.folder, tmp_path)
    craft.save(rows(5))
    discard(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    Caller(fleet.running, 1).save(rows(5))
    bring_back(fleet)
    assert not mapped(craft, BAD)


@known("a summary cannot be parted, and only a command can hold a discard back")
def test_rows_stay_when_gossip_brings_a_forgotten_discard_back(make_fleet, tmp_path, state):
    craft = save_after_forgetting(fleet := make_fleet(3), tmp_path, state)
    folder, apis = Authority(fleet.folder), [fleet.running.craft[1].api]
    asyncio.run(Calls(folder).attempts(apis, roster=folder.signed_roster()))
    eventually(lambda: generation_at(fleet, 0, 0))
    assert mapped(craft, GOOD)


def test_discarded_calls_without_ages_stay_so_when_repeated_after_a_restore(make_fleet, tmp_path):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    put_lane(craft, feed := craft.feed(), BAD)
    discard(fleet)
    put_lane(craft, feed, GOOD, first=6)
    copy_while_off(fleet, tmp_path, fleet.folder)
    put_lane(craft, feed, BAD)
    put_lane(craft, feed, GOOD, first=6)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


@pytest.mark.parametrize(
    "is_late", [False, pytest.param(True, marks=known("no craft confirms a late discard"))]
)
def test_good_calls_in_doubt_stay_if_their_craft_retires_without_a_save(make_fleet, is_late):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    staying.status(leaving.save(rows(5))["token"])
    feed = leaving.feed()
    discard(fleet, *(("--late", "--api", fleet.running.craft[1].api) if is_late else ()))
    eventually(lambda: generation_at(fleet, 0, 0))
    fleet.kill(0)
    require(run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0)
    put_lane(staying, feed, GOOD)
    assert mapped(staying, GOOD)
