"""A restore of a craft's data and bundle lets no stolen craft or dropped key back in."""

import asyncio
import json
import shutil
import threading
from base64 import b64decode

import pytest
from admin.commands import run
from calls import Caller, eventually

from wakemap import credentials, rivals
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle, key_hash
from wakemap.node.bodies import codec_of
from wakemap.node.revocations import Revocations


@pytest.fixture(autouse=True)
def state(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(folder := tmp_path_factory.mktemp("state")))
    return folder


@pytest.fixture
def changed(tmp_path):
    """A fleet, and an old bundle of a craft that has heard of its changes."""
    fleet = Authority.create(tmp_path, 4, Area())
    old = Bundle.load(fleet.bundle_folder(0))
    fleet.retire(added := fleet.add(None, None))
    fleet.shut_out({added})
    fleet.retire(3)
    fleet.shut_out({3}, have_handed_over=True)
    fleet.discard({0})
    fleet.add_key("sensor")
    fleet.drop_old_keys("sensor")
    Revocations(old).keep(codec_of(old.open_roster).read_roster(fleet.signed_roster()))
    return fleet, old


def test_only_stolen_craft_keys_and_discards_outlast_any_number_of_restores(changed):
    fleet, old = changed
    for _ in range(3):
        held = codec_of(old.open_roster).read_roster(Revocations(old).with_bundle())
        Revocations(old).keep(held)
        assert held.roster.retired == {4} and held.roster.shuts_out(4)
        assert held.roster.sensor_key_hashes == (key_hash(fleet.key("sensor")),)
        assert (held.roster.discards, held.roster.ca) == (
            fleet.roster().discards,
            fleet.roster().ca,
        )
    assert old.join_rosters(held.signed, fleet.signed_roster()).signed == fleet.signed_roster()


def test_an_image_of_the_whole_machine_learns_again_from_the_first_craft_that_knows(changed, state):
    """It has the same bits as a craft that was only off."""
    fleet, old = changed
    shutil.rmtree(state / "wakemap")
    held = Revocations(old).with_bundle()
    assert held == old.roster
    assert old.join_rosters(held, fleet.signed_roster()).roster.shuts_out(4)


@pytest.mark.parametrize("kind", ["sensor", "operator"])
def test_the_fleets_own_keys_work_after_a_theft_until_the_commands_advice_is_taken(tmp_path, kind):
    carried = key_hash(Authority.create(tmp_path, 4, Area()).key(kind))

    def works():
        return carried in getattr(Authority(tmp_path).roster(), f"{kind}_key_hashes")

    assert "still work. Replace them" in run("retire", tmp_path, "craft-003", "--stolen").output
    assert works()
    for option in "--new", "--drop-old":
        assert run("keys", tmp_path, option, kind).exit_code == 0
    assert not works()


def test_a_folder_that_was_restored_too_learns_them_from_the_craft(changed):
    fleet, old = changed
    (restored := Authority(fleet.folder)).catch_up([held := Revocations(old).with_bundle()])
    assert restored.key("sensor") == fleet.key("sensor")
    assert restored.roster().stolen == {4}
    assert old.join_rosters(held, restored.signed_roster()).roster == restored.roster()
    assert restored.add(None, None) == 5


def test_a_craft_that_an_earlier_release_shut_out_counts_as_stolen(tmp_path):
    Authority.create(tmp_path, 5, Area())
    held = json.loads((path := tmp_path / "fleet.json").read_text())
    del held["checksum"], held["stolen"]
    path.write_text(json.dumps(held | {"format": 1, "retired": [3, 4], "handing_over": [3]}))
    (fleet := Authority(tmp_path)).renew_roster()
    assert fleet.roster().revocations().retired == {4}


def test_a_key_that_an_early_release_dropped_stays_dropped(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area())
    old, held = Bundle.load(fleet.bundle_folder(0)), fleet._held
    held.keys["sensor"], held.version = ["sensor-random"], 5
    fleet.revoke_unnamed_keys()
    Revocations(old).keep(codec_of(old.open_roster).read_roster(fleet.signed_roster()))
    restored = old.open_roster(Revocations(old).with_bundle())
    assert restored.sensor_key_hashes == (key_hash(fleet.key("sensor")),)
    assert restored.operator_key_hashes == (key_hash(fleet.key("operator")),)


@pytest.mark.parametrize("silent", [(), (1, 2)])
def test_an_old_folder_revives_no_key_that_an_early_release_dropped(tmp_path, silent):
    good = Authority.create(tmp_path, 3, Area())
    old = Authority(tmp_path)
    old._held.keys["sensor"] = ["sensor-leaked"]
    good._held.keys["sensor"], good._held.version = ["sensor-random"], 5
    old.note_silent(frozenset(silent))
    for folder in [old] if silent else [old, good]:
        folder.revoke_unnamed_keys()
    both = rivals.join(good.roster(), old.roster())
    assert both.sensor_key_hashes == (key_hash("sensor-random"),)


def test_a_write_that_hangs_stops_nothing_else_and_one_that_fails_is_repeated(changed, monkeypatch):
    fleet, old = changed
    held, kept = codec_of(old.open_roster).read_roster(fleet.signed_roster()), Revocations(old)
    kept.listed = len(held.roster.names)
    kept.keep(codec_of(old.open_roster).read_roster(old.roster))  # So only the roster is due.
    tries, has_gone_on, has_written = [], threading.Event(), threading.Event()

    def write(*_):
        tries.append(has_gone_on.wait(30))
        if len(tries) == 1:
            raise OSError("full")
        has_written.set()

    async def scenario():
        following = asyncio.create_task(kept.follow(lambda: held, asyncio.Event(), retry_s=0.01))
        await asyncio.sleep(0.05)
        has_gone_on.set()
        await asyncio.to_thread(has_written.wait, 30)
        following.cancel()

    monkeypatch.setattr(credentials, "write_private", write)
    asyncio.run(scenario())
    assert tries == [True, True]


def test_a_machine_remembers_how_many_members_its_fleet_has_had(changed):
    fleet, old = changed
    held = codec_of(old.open_roster).read_roster(fleet.signed_roster())
    assert Revocations(old).listed < len(held.roster.names)
    asyncio.run(Revocations(old).keep_aside(lambda: held))
    assert Revocations(old).listed == len(held.roster.names)


def test_a_copy_that_is_damaged_or_fails_later_stops_no_craft(changed, state, caplog):
    fleet, old = changed
    (copy,) = state.glob("wakemap/revoked/*[0-9]")
    copy.write_bytes(copy.read_bytes()[:-1])
    running = Revocations(old)
    assert running.with_bundle() == old.roster
    shutil.rmtree(state)
    state.touch()
    running.keep(codec_of(old.open_roster).read_roster(fleet.signed_roster()))
    assert str(copy) in caplog.text and "would forget what is revoked" in caplog.text


@pytest.mark.long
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
    assert Authority(fleet.folder).open_roster(signed).shuts_out(3)
