"""What restores still get wrong."""

import shutil
from base64 import b64decode

import pytest
from admin.test_fleet_life import run
from calls import Caller, eventually

from wakemap.admin.authority import Authority


class Known(Exception):
    """The fault itself. Any other failure fails the test."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Known, reason=reason)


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
