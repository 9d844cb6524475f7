"""A roster names the fleet's format, which `wakemap upgrade` raises while craft run."""

import json
import re
import subprocess
import zlib
from base64 import b64decode
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from admin.commands import run
from admin.rolling import install_later, roll, upgrade
from calls import Caller, eventually, rows
from later_release import LATER
from msgspec import msgpack, structs, to_builtins

from wakemap import credentials, rivals
from wakemap.admin import upgrading
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.release import Release
from wakemap.replication import wire
from wakemap.replication.spread import frames
from wakemap.roster import FORMAT


@pytest.fixture
def fleet(tmp_path):
    return Authority.create(tmp_path, 3, Area())


def signed(fleet, **fields):
    """As another release would sign it."""
    key = signing_key(fleet)
    roster = {name: its for name, its in (to_builtins(fleet.roster()) | fields).items() if its}
    return credentials.sign(key, b"roster", zlib.compress(msgpack.encode(roster)))


def signing_key(fleet):
    return b64decode(json.loads((fleet.folder / "fleet.json").read_text())["signing_key"])


def test_a_roster_of_release_0_8_0_keeps_its_discards(fleet):
    moment = ["0123456789abcdef", 1.7e9, 0, True, 1.7e9, 3, [[5, 1, 2]], False, None]
    old = {"discards": {"craft-001": 2}, "discarded_at": {"craft-001": moment}, "format": None}
    fleet.set_format(8)
    fleet.catch_up([signed(fleet, version=3, **old)])
    assert (fleet.roster().generations(), fleet.roster().format) == ({1: 2}, 8)
    assert run("keys", fleet.folder).exit_code == 0
    assert Authority(fleet.folder).roster().discarded_at == old["discarded_at"]


def test_neither_a_craft_nor_a_command_goes_on_in_a_later_format(fleet):
    later, bundle = signed(fleet, version=2, format=FORMAT + 1), Bundle.load(fleet.bundle_folder(0))
    rival = structs.replace(fleet.roster(), version=9)
    with pytest.raises(WakemapError, match="Upgrade wakemap on this machine"):
        Release().check(rivals.join(rival, bundle.open_roster(later)).format)
    with pytest.raises(WakemapError, match="Upgrade wakemap on this machine"):
        fleet.catch_up([later])


def test_no_release_skips_a_format():
    LATER.check_writes(FORMAT)
    with pytest.raises(WakemapError, match=f"Install one of format {FORMAT + 1}"):
        Release("much later", FORMAT + 2).check_writes(FORMAT)


def test_upgrade_changes_nothing_without_a_later_format_or_a_running_craft(fleet):
    said = run("upgrade", fleet.folder)
    assert (said.exit_code, "already writes" in said.output) == (0, True)
    said = upgrade(fleet)
    assert (said.exit_code, "no craft is known to run" in said.output) == (1, True)
    assert Authority(fleet.folder).roster() == fleet.roster()


def test_it_names_craft_of_release_0_8_0_and_those_that_have_never_run(fleet):
    fleet.reached, fleet.newest_formats = {"api": 0}, {0: FORMAT + 1, 1: 7}
    with pytest.raises(WakemapError, match=r": craft-001\. "):
        upgrading.upgrade(fleet)
    fleet.release = LATER
    with pytest.raises(WakemapError, match=r": craft-001, craft-002\. "):
        upgrading.upgrade(fleet)


@pytest.mark.parametrize("decode", [wire.decode, frames.decode])
def test_today_cannot_read_the_later_format_of_these_tests(decode):
    with pytest.raises(ValueError):
        decode(LATER.to_wire(wire.encode(wire.Ping(1)), LATER.format))


@pytest.mark.long
def test_a_fleet_goes_to_a_later_format_under_load_with_a_third_off(make_fleet):
    assert {*roll(make_fleet(6), every_s=0.25).states} == {"saved"}


@pytest.mark.long
def test_a_station_is_awaited_too_and_no_craft_can_go_back(make_fleet):
    fleet = make_fleet(3, shore=1)
    old = fleet.running.craft[0].command.copy()

    def restart_later(*indices):
        for index in indices:
            fleet.kill(index)
            install_later(fleet, index)
            fleet.start(index)
        fleet.wait_ready()

    restart_later(0, 1, 2)
    eventually(lambda: f"format {LATER.format}: shore-000." in upgrade(fleet).output)
    restart_later(3)
    eventually(lambda: upgrade(fleet).exit_code == 0)
    token = Caller(fleet.running, 0).save(rows())["token"]
    assert Caller(fleet.running, 3).status(token)["measurements"] == 3
    assert "Upgrade wakemap on this machine" in run("keys", fleet.folder).output
    fleet.kill(0)
    ended = subprocess.run(old, capture_output=True, text=True, timeout=60)
    assert (ended.returncode, "Upgrade wakemap on this machine" in ended.stderr) == (1, True)


@pytest.mark.parametrize(("given", "hours"), [("GMT+8", 8), ("utc -05:00", -5)])
def test_the_zone_that_is_advised_for_an_offset_has_that_offset(tmp_path, given, hours):
    (advised,) = re.findall(r"Etc/\S+\d", run("init", tmp_path, "--time-zone", given).output)
    assert ZoneInfo(advised).utcoffset(datetime(2027, 1, 1)) == timedelta(hours=hours)
