"""What restores still get wrong. See journal/dating-a-discard.md. Counts stay exact in each."""

import shutil
from base64 import b64decode
from types import SimpleNamespace

import pytest
from admin.test_discarding import copy_while_off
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
