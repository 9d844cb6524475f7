"""A discard takes the same rows, whatever was restored and however it comes back."""

import asyncio
import json
import shutil
import socket
import subprocess
import sys
import time
from itertools import count, product

import pytest
from admin.commands import copy_while_off, generation_at, lane, lanes, run, save_lane
from calls import Caller, eventually, rows
from readers.sentences import vdm

from wakemap import rivals
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.area import Area
from wakemap.client import Sensor


@pytest.fixture(autouse=True)
def state(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(folder := tmp_path_factory.mktemp("state")))
    return folder


def discard(fleet, late=False):
    through = ("--late", "--api", fleet.running.craft[1].api) if late else ()
    assert run("discard", fleet.folder, "craft-000", *through).exit_code == 0
    eventually(lambda: generation_at(fleet, 0, 0))


def generation(craft):
    return eventually(lambda: craft.write("POST", "/v1/feeds")[1].get("generation"))


def returns(fleet, signed=None):
    """As gossip would bring it."""
    folder = Authority(fleet.folder)
    apis = [fleet.running.craft[0].api]
    asyncio.run(Calls(folder).attempts(apis, roster=signed or folder.signed_roster()))


def forget(state):
    """As an image of each whole machine does, which no craft can tell."""
    for kept in state.glob("wakemap/revoked/*[0-9]"):
        kept.unlink()


def lose_disk(fleet):
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.start(0)
    Caller(fleet.running, 0).status()


@pytest.mark.long
@pytest.mark.parametrize(("late", "from_images"), [*product((False, True), repeat=2)])
def test_after_a_restore_and_a_lost_disk_the_bad_rows_are_gone_and_the_good_stay(
    make_fleet, tmp_path, state, late, from_images
):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    save_lane(craft, 3000.0)
    before = generation(craft)
    copy_while_off(fleet, fleet.folder, tmp_path)
    discard(fleet, late)
    after = generation(craft)
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: from_images and forget(state))
    assert bool(generation_at(fleet, 0, 0)) != from_images
    save_lane(craft, 9000.0, generation=after, age_s=[3600] * 200)
    save_lane(craft, 15000.0, generation=before, age_s=[3600] * 200)
    lose_disk(fleet)
    returns(fleet)
    assert craft.status(craft.save(rows(5))["token"])["measurements"] == 3005
    eventually(lambda: lanes(craft, 3000, 9000, 15000) == [False, True, False], 30)
    assert run("keys", fleet.folder).exit_code == 0


@pytest.mark.long
def test_discarded_calls_stay_so_when_they_are_repeated_after_a_restore(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    feed, stated, began_s = craft.feed(), generation(craft), time.monotonic()

    def send():
        for number, batch in enumerate(lane(3000.0), 1):
            dated = {"generation": stated, "waited_s": time.monotonic() - began_s}
            token = craft.put(feed, number, batch | dated)[1]["token"]
        return token

    send()
    discard(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder)
    token = send()
    eventually(lambda: not craft.status(token)["holding_back"], 30)
    found = craft.get("/v1/patterns?period=all", token)[1]
    assert (found["measurements"], found["other"]) == (1000, 1000)


@pytest.mark.long
def test_a_sensors_rows_outlast_a_restore_from_images(make_fleet, tmp_path, state):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    with Sensor.of_fleet(fleet.folder) as sensor:
        for batch in lane(3000.0):
            sensor.send(batch)
        copy_while_off(fleet, fleet.folder, tmp_path)
        discard(fleet)
        for batch in lane(9000.0):
            sensor.send(batch)
        eventually(lambda: lanes(craft, 3000, 9000) == [False, True], 30)
        copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: forget(state))
        for batch in lane(15000.0):
            token = sensor.send(batch).token
    returns(fleet)
    assert craft.status(token)["measurements"] == 2000
    eventually(lambda: lanes(craft, 3000, 15000) == [False, True], 30)


@pytest.mark.long
def test_a_retired_crafts_calls_are_learned_after_a_late_discard_that_it_heard(make_fleet):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    staying.status(leaving.save(rows(5))["token"])
    discard(fleet, late=True)
    feed = leaving.feed()
    fleet.kill(0)
    assert run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0
    for call in enumerate(lane(9000.0), 1):
        token = eventually(lambda call=call: staying.put(feed, *call)[1].get("token"))
    staying.write("POST", "/v1/settle")
    eventually(lambda: not staying.status(token)["holding_back"], 30)
    found = staying.get("/v1/patterns?period=all", token)[1]
    assert found["measurements"] == 1005
    assert found["other"] < 100


@pytest.mark.long
@pytest.mark.parametrize("command", [("keys",), ("retire", "craft-000")])
def test_the_rows_of_every_boot_since_a_restore_stay_with_no_further_batch(
    make_fleet, tmp_path, command
):
    fleet = make_fleet(4)
    fleet.kill(3)
    craft, other = Caller(fleet.running, 0), Caller(fleet.running, 1)
    save_lane(craft, 3000.0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    discard(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder, starting=4)
    save_lane(craft, 9000.0)
    fleet.kill(0)
    fleet.start(0)
    save_lane(Caller(fleet.running, 0), 15000.0)
    assert run(command[0], fleet.folder, *command[1:]).exit_code == 0
    eventually(lambda: lanes(other, 3000, 9000, 15000) == [False, True, True], 30)
    assert other.status()["measurements"] == 3000


@pytest.mark.long
def test_a_restored_folders_discard_takes_what_a_newer_disk_brings_back(
    make_fleet, tmp_path, state
):
    fleet = make_fleet(3)
    craft, held = Caller(fleet.running, 0), fleet.folder / "fleet.json"
    copy_while_off(fleet, fleet.folder, tmp_path / "old")
    old = held.read_bytes()
    discard(fleet)
    save_lane(craft, 3000.0)
    lost = Authority(fleet.folder).signed_roster()
    copy_while_off(fleet, fleet.folder, tmp_path / "newer")
    held.write_bytes(old)
    copy_while_off(fleet, tmp_path / "old", fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    discard(fleet)
    save_lane(craft, 9000.0)
    fleet.kill(2)
    shutil.rmtree(fleet.running.craft[2].data)
    shutil.copytree(tmp_path / "newer/data/craft-002", fleet.running.craft[2].data)
    fleet.start(2)
    returns(fleet, lost)
    eventually(lambda: craft.status()["measurements"] == 2000)
    eventually(lambda: lanes(craft, 3000, 9000) == [False, True], 30)


@pytest.mark.long
def test_a_spare_brings_rows_that_followed_the_discard_and_all_later_ones_stay(
    make_fleet, tmp_path
):
    fleet = make_fleet(4)
    craft, spare = Caller(fleet.running, 0), Caller(fleet.running, 3)
    save_lane(craft, 3000.0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    discard(fleet)
    fleet.kill(2)  # So the spare is a keeper.
    save_lane(craft, 9000.0)
    for each in 0, 1, 3:
        fleet.kill(each)
    for part, each in product(("data", "bundles"), range(3)):
        shutil.rmtree(folder := fleet.folder / part / f"craft-{each:03}")
        shutil.copytree(tmp_path / part / folder.name, folder)
    for each in 1, 2:
        fleet.start(each)
    for y in 15000.0, 21000.0:
        fleet.start(0)
        save_lane(craft, y)
        fleet.kill(0)
    for each in 0, 3:
        fleet.start(each)
    eventually(lambda: lanes(spare, 3000, 9000, 15000, 21000) == [False, True, True, True], 60)
    assert spare.status()["measurements"] == 4000


@pytest.mark.parametrize("later_s", [3600, -3600])
def test_of_two_copies_discards_the_later_by_the_clock_prevails_and_the_other_is_told(
    tmp_path, caplog, later_s
):
    lost = Authority.create(tmp_path / "lost", 3, Area())
    restored = Authority(shutil.copytree(lost.folder, tmp_path / "restored"))
    lost.discard({0}, 1_800_000_000)
    restored.discard({0}, 1_800_000_000 + later_s)
    assert rivals.join(lost.roster(), restored.roster()).generation(0) == 1.8e9 + max(later_s, 0)
    restored.catch_up([lost.signed_roster()])
    assert (f"repeat it: wakemap discard {restored.folder} craft-000" in caplog.text) == (
        later_s < 0
    )
    restored.discard({0})
    assert restored.roster().generation(0) > lost.roster().generation(0)


def test_a_discard_that_release_0_8_0_held_back_is_named_until_it_is_repeated(tmp_path, caplog):
    Authority.create(tmp_path, 4, Area())
    held = json.loads((path := tmp_path / "fleet.json").read_text())
    moment = ["0123456789abcdef", 1.7e9, 0, True, 1.7e9, 3, [[5, 1, 2]], False, None]
    held |= {"format": 2, "version": 4, "discards": {"craft-001": 2}, "reserved": {"craft-000": 1}}
    held |= {"discarded_at": {"craft-001": moment}, "withheld": {"craft-000": [1, moment, [5]]}}
    path.write_text(json.dumps(held))
    assert run("retire", tmp_path, "craft-000").exit_code == 0
    assert f"To take both: wakemap discard {tmp_path} craft-000" in caplog.text
    assert "rows of craft-000 are on the map" in run("keys", tmp_path).output
    assert Authority(tmp_path).roster().generations() == {1: 2}
    assert run("discard", tmp_path, "craft-000").exit_code == 0
    assert run("keys", tmp_path).exit_code == 0
    assert Authority(tmp_path).roster().generations().keys() == {0, 1}


@pytest.mark.long
def test_a_live_feed_teaches_the_discard_to_a_craft_that_was_restored(make_fleet, tmp_path, state):
    fleet, vessels = make_fleet(3), count(211_000_000)
    craft, ledger = Caller(fleet.running, 0), tmp_path / "ledger"
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    where = "--fleet", fleet.folder, "--craft", "craft-000", "--state-dir", ledger
    command = sys.executable, "-m", "wakemap", "feed", "udp://{}:{}".format(*address), *where

    def save_some():
        least = craft.status()["measurements"] + 40

        def has_saved():
            report = vdm(mmsi=next(vessels), speed=0, lon=Area().lon, lat=Area().lat)
            receiver.sendto(f"{report}\r\n".encode(), address)
            return craft.status()["measurements"] > least

        eventually(has_saved)

    with subprocess.Popen(command) as feed, socket.socket(type=socket.SOCK_DGRAM) as receiver:
        try:
            copy_while_off(fleet, fleet.folder, tmp_path / "old")
            discard(fleet)
            discarded = generation(craft)
            save_some()
            copy_while_off(fleet, tmp_path / "old", fleet.folder, meanwhile=lambda: forget(state))
            save_some()
        finally:
            feed.kill()
    assert (generation_at(fleet, 0, 0), generation(craft)) == (0, discarded)
