"""A discard takes the same rows, whatever was restored and however it comes back."""

import asyncio
import shutil
from itertools import product
from types import SimpleNamespace

import pytest
from admin.test_discarding import copy_while_off, generation_at, lanes
from admin.test_fleet_life import run, save_lane
from calls import Caller, eventually, rows
from open_bugs import known, require

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls


def restored_from_before_a_discard(make_fleet, copy):
    fleet = make_fleet(3)
    copy_while_off(fleet, fleet.folder, copy)
    require(run("discard", fleet.folder, "craft-000").exit_code == 0)
    copy_while_off(fleet, copy, fleet.folder)
    return fleet, Caller(fleet.running, 0)


def other_once_it_returns(fleet, craft):
    authority = Authority(fleet.folder)
    Calls(authority).ask([craft.api], roster=authority.signed_roster())  # As gossip would.
    eventually(lambda: not craft.get("/v1/roster")[1]["is_sparing"], 60)
    found = craft.get("/v1/patterns?period=all", craft.save(rows(5))["token"])[1]
    require(found["measurements"] == 1005)
    return found["other"]


@pytest.mark.long
def test_a_restored_craft_keeps_new_rows_when_a_spare_brings_its_discard(make_fleet, tmp_path):
    fleet, craft = restored_from_before_a_discard(make_fleet, tmp_path)
    save_lane(craft, 9000.0)
    assert other_once_it_returns(fleet, craft) < 100


@pytest.mark.long
def test_discarded_calls_stay_so_when_they_are_repeated_after_a_restore(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, batches = Caller(fleet.running, 0), []
    save_lane(SimpleNamespace(save=batches.append), 3000.0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    feed = craft.feed()

    def send():
        for call in enumerate(batches, 1):
            token = eventually(lambda call=call: craft.put(feed, *call)[1].get("token"))
        return token

    send()
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder)
    assert run("keys", fleet.folder).exit_code == 0
    token = send()
    eventually(lambda: not craft.status(token)["holding_back"], 30)
    found = craft.get("/v1/patterns?period=all", token)[1]
    assert found["measurements"] == 1000
    assert found["other"] == 1000


def discard_through_another(fleet):
    other = fleet.running.craft[1].api
    require(run("discard", fleet.folder, "craft-000", "--late", "--api", other).exit_code == 0)
    eventually(lambda: generation_at(fleet, 0, 0))


@pytest.mark.long
def test_keys_does_not_repeat_a_late_discard_that_a_restore_undid(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    discard_through_another(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder)
    save_lane(craft, 9000.0)
    run("keys", fleet.folder)
    found = craft.get("/v1/patterns?period=all", craft.save(rows(5))["token"])[1]
    assert found["measurements"] == 1005
    assert found["other"] < 100


@pytest.mark.long
def test_a_retired_crafts_calls_are_learned_after_a_late_discard_that_it_heard(make_fleet):
    fleet, batches = make_fleet(4), []
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    staying.status(leaving.save(rows(5))["token"])
    discard_through_another(fleet)
    feed = leaving.feed()
    fleet.kill(0)
    assert run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0
    save_lane(SimpleNamespace(save=batches.append), 9000.0)
    for call in enumerate(batches, 1):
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
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder, starting=4)
    save_lane(craft, 9000.0)
    fleet.kill(0)
    fleet.start(0)
    save_lane(Caller(fleet.running, 0), 15000.0)
    assert run(command[0], fleet.folder, *command[1:]).exit_code == 0
    eventually(lambda: lanes(other, 3000, 9000, 15000) == [False, True, True], 30)
    assert other.status()["measurements"] == 3000


@pytest.mark.long
def test_two_forgotten_discards_take_nothing_from_after_a_third(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, held = Caller(fleet.running, 0), fleet.folder / "fleet.json"
    copy_while_off(fleet, fleet.folder, tmp_path)
    old = held.read_bytes()
    for _ in range(2):
        assert run("discard", fleet.folder, "craft-000").exit_code == 0
    spares = Authority(fleet.folder).signed_roster()
    held.write_bytes(old)
    copy_while_off(fleet, tmp_path, fleet.folder)
    save_lane(craft, 3000.0)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    save_lane(craft, 9000.0)
    asyncio.run(Calls(Authority(fleet.folder)).attempts([craft.api], roster=spares))
    assert generation_at(fleet, 0, 0) == 2
    eventually(lambda: lanes(craft, 3000, 9000) == [False, True], 30)


@pytest.mark.long
def test_a_spare_brings_the_discard_with_rows_that_followed_it_and_all_later_ones_stay(
    make_fleet, tmp_path
):
    fleet = make_fleet(4)
    craft, spare = Caller(fleet.running, 0), Caller(fleet.running, 3)
    save_lane(craft, 3000.0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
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


@pytest.mark.long
def test_later_rows_stay_though_their_disk_is_lost_before_gossip_brings_it(make_fleet, tmp_path):
    fleet, craft = restored_from_before_a_discard(make_fleet, tmp_path)
    save_lane(craft, 9000.0)
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.start(0)
    craft.status()
    assert other_once_it_returns(fleet, craft) < 100


@pytest.mark.long
@known("they are in one piece with the later rows")
def test_an_old_backlog_goes_though_it_was_saved_before_the_discard_returned(make_fleet, tmp_path):
    fleet, craft = restored_from_before_a_discard(make_fleet, tmp_path)
    save_lane(craft, 3000.0, age_s=[3600] * 200)
    assert other_once_it_returns(fleet, craft) >= 1000


@pytest.mark.long
def test_a_feed_is_not_told_that_the_hours_which_stay_were_discarded(make_fleet, tmp_path):
    fleet, craft = restored_from_before_a_discard(make_fleet, tmp_path)
    batch = rows(5)
    t, source = max(batch["t"]), "file ais 0"
    water = {"x": batch["x"][0], "y": batch["y"][0], "range_m": 2000, "source": source}
    token = craft.save(batch | {"watch": water | {"t": t, "seconds": 600}})["token"]
    assert run("keys", fleet.folder).exit_code == 0
    eventually(lambda: not craft.get("/v1/roster")[1]["is_sparing"], 30)
    watches = [(token, t - 300, t - 1, 0), (token, t - 9000, t - 8000, 0)]
    asked = {"t": [], "x": [], "y": [], "sources": [source], "generations": [[]]}
    assert craft.write("POST", "/v1/covered", asked | {"watches": watches})[1]["discarded"] == [1]


@pytest.mark.long
@pytest.mark.parametrize("is_lost", [False, pytest.param(True, marks=known("it names no round"))])
def test_new_rows_outlast_a_forgotten_late_discard_on_another_disk(make_fleet, tmp_path, is_lost):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path / "old")
    discard_through_another(fleet)
    copy_while_off(fleet, tmp_path / "old", fleet.folder)
    save_lane(craft, 9000.0)
    copy_while_off(fleet, fleet.folder, tmp_path / "moved")
    copy_while_off(fleet, tmp_path / "moved", fleet.folder)
    if is_lost:
        fleet.kill(0)
        shutil.rmtree(fleet.running.craft[0].data)
        fleet.start(0)
        craft.status()
    assert other_once_it_returns(fleet, craft) < 100
