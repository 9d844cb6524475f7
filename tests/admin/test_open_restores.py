"""What restores still get wrong. See journal/dating-a-discard.md. Counts stay exact in each."""

import shutil
from base64 import b64decode
from types import SimpleNamespace

import pytest
from admin.test_discarding import copy_while_off, generation_at
from admin.test_fleet_life import run, save_lane
from calls import Caller, eventually, rows

from wakemap import rivals
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.area import Area


class Known(Exception):
    """The fault itself. Any other failure fails the test."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Known, reason=reason)


@pytest.mark.long
@known("its good rows are in the same sums as the discarded ones")
def test_a_restored_craft_keeps_new_rows_when_a_spare_brings_its_discard(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder)
    save_lane(craft, 9000.0)
    authority = Authority(fleet.folder)
    Calls(authority).ask([craft.api], roster=authority.signed_roster())  # As gossip would.
    found = craft.get("/v1/patterns?period=all", craft.save(rows(5))["token"])[1]
    assert found["measurements"] == 1005
    if found["other"] >= 1000:
        raise Known


@pytest.mark.long
@known("a repeated call without ages cannot be told from a new one")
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
    if found["other"] < 1000:
        raise Known


@known("the spare's generation is the higher")
def test_a_repeated_discard_outranks_two_that_a_restore_undid(tmp_path):
    lost, restored = Authority.create(tmp_path, 3, Area()), Authority(tmp_path)
    for authority in lost, lost, restored:
        authority.discard({0}, confirmed=True)
    if rivals.join(lost.roster(), restored.roster()).discards != restored.roster().discards:
        raise Known


@pytest.mark.long
@known("only the folder remembers it, until `keys` runs")
def test_restored_craft_remember_a_retirement(make_fleet, tmp_path):
    fleet = make_fleet(3)
    assert run("add", fleet.folder).exit_code == 0
    for each in range(3):
        fleet.kill(each)
    for part in "data", "bundles":
        shutil.copytree(fleet.folder / part, tmp_path / part)
    fleet.start(0)
    craft = Caller(fleet.running, 0)
    eventually(lambda: craft.get("/v1/roster")[0] == 200)
    assert run("retire", fleet.folder, "craft-003", "--stolen").exit_code == 0
    fleet.kill(0)
    for part in "data", "bundles":
        shutil.rmtree(fleet.folder / part)
        shutil.copytree(tmp_path / part, fleet.folder / part)
    fleet.start(0)
    signed = b64decode(eventually(lambda: craft.get("/v1/roster")[1].get("roster")))
    if not Authority(fleet.folder).open_roster(signed).retired:
        raise Known


def discard_through_another(fleet):
    other = fleet.running.craft[1].api
    assert run("discard", fleet.folder, "craft-000", "--late", "--api", other).exit_code == 0
    eventually(lambda: generation_at(fleet, 0, 0))


@pytest.mark.long
@known("no command has seen that the craft heard of it")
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
    if found["other"] >= 1000:
        raise Known


@pytest.mark.long
@known("no command has seen that the craft heard of it")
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
    if found["other"] >= 1000:
        raise Known
