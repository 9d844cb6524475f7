"""A roster names the fleet's format, and a release stops at one that it cannot read."""

import json
import zlib
from base64 import b64decode

import pytest
from admin.commands import run
from msgspec import msgpack, structs, to_builtins

from wakemap import credentials, rivals
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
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
    fleet.catch_up([signed(fleet, version=3, **old)])
    assert (fleet.roster().generations(), fleet.roster().format) == ({1: 2}, 8)
    assert run("keys", fleet.folder).exit_code == 0
    assert Authority(fleet.folder).roster().discarded_at == old["discarded_at"]


def test_neither_a_craft_nor_a_command_goes_on_in_a_later_format(fleet):
    later, bundle = signed(fleet, version=2, format=FORMAT + 1), Bundle.load(fleet.bundle_folder(0))
    rival = structs.replace(fleet.roster(), version=9)
    with pytest.raises(WakemapError, match="Upgrade wakemap on this craft"):
        bundle.check_against(rivals.join(rival, bundle.open_roster(later)))
    with pytest.raises(WakemapError, match="newer wakemap"):
        fleet.catch_up([later])
