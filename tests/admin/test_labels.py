"""The fleet's folder holds names and places as craft do, also through the upgrade to format 9."""

import shutil
from base64 import b64encode

import pytest
from admin.commands import run, save_lane
from calls import Caller, call, eventually
from msgspec.structs import replace

from wakemap import naming, places, rivals
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.client import AsyncOperator, Operator, Unavailable
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.labels import Label
from wakemap.places import Place

A, B, C = "aaaa2222", "bbbb3333", "cccc4444"


def gates(*names):
    return places.geojson([Place(name, "gate", [-4.0, -4.0], [53.8, 53.81]) for name in names])


def named_places(roster):
    return [place.name for place in places.of_roster(roster)]


@pytest.mark.parametrize("fleets_format", [8, 9])
def test_a_copy_of_the_folder_puts_no_old_places_back(tmp_path, fleets_format):
    first = Authority.create(tmp_path / "first", 3, Area())
    first.set_format(fleets_format)
    first.set_places(gates("Old"))
    first.save()
    second = Authority(shutil.copytree(first.folder, tmp_path / "second"))
    first.set_places(gates("New"))
    second.add_key("sensor")
    second.catch_up([first.signed_roster()])
    assert named_places(Authority(second.folder).roster()) == ["New"]


def test_a_bundle_whose_names_are_damaged_is_refused(tmp_path):
    folder = Authority.create(tmp_path, 3, Area())
    folder.name_pattern(A, "Ferry")
    folder.save()
    bundle = Bundle.load(folder.bundle_folder(0))
    assert bundle.open_roster(bundle.labelled_roster).pattern_names == {A: "Ferry"}
    with pytest.raises(WakemapError, match="damaged"):
        replace(bundle, packed_labels=bundle.packed_labels.replace(b"x\x9c", b"x\x9c\0")).check()


def test_names_from_the_fleet_are_saved_without_a_new_roster(tmp_path, caplog):
    folder = Authority.create(tmp_path, 3, Area())
    folder.catch_up([rivals.packed([signed := folder.signed_roster()], {A: Label(1, "Ferry")})])
    assert Authority(tmp_path).roster().pattern_names == {A: "Ferry"}
    assert rivals.parts(folder.signed_roster()) == [signed] and not caplog.records


@pytest.mark.parametrize("rival", "abcdef")
def test_the_upgrade_keeps_what_the_fleet_showed_and_takes_what_comes_late(tmp_path, rival):
    folder = Authority.create(tmp_path / "fleet", 3, Area())
    folder.set_format(8)
    bundle = Bundle.load(folder.bundle_folder(0))
    beaten = bundle.sign_names(naming.named(folder.roster(), A, rival))
    for pattern, name in (A, "Ferry"), (B, "Gone"):
        folder.name_pattern(pattern, name)
    stale = folder.signed_roster()
    folder.name_pattern(B, None)
    folder.set_places(gates("West", "East"))
    folder.save()
    restored = Authority(shutil.copytree(folder.folder, tmp_path / "restored"))
    late = bundle.sign_names(naming.named(folder.roster(), C, "Late"))
    folder.set_format(9)
    held = bundle.join_rosters(stale, beaten, late, folder.signed_roster())
    restored.catch_up([held.signed])
    for roster in held.roster, restored.roster():
        assert roster.pattern_names == {A: "Ferry", C: "Late"}
        assert named_places(roster) == ["West", "East"]
    assert bundle.open_roster(rivals.without_labels(held.signed)).all_labels == {}


@pytest.mark.long
def test_calls_and_commands_say_when_three_disks_do_not_have_a_change(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, file = Caller(fleet.running, 0), tmp_path / "places.geojson"
    assert run("keys", fleet.folder, "--add-operator", "ann").exit_code == 0
    ann = (fleet.folder / "operators/ann.key").read_text().strip()

    def name(text):
        return call(craft.api, "PUT", "/v1/names", ann, {"pattern": A, "name": text})[:2]

    def is_saved_by_command():
        return run("places", fleet.folder, file, "--api", craft.api).exit_code == 0

    file.write_bytes(b'{"type": "FeatureCollection", "features": []}')
    eventually(lambda: name("Ferry")[0] == 200 and is_saved_by_command(), 60)
    forged = rivals.packed(
        rivals.parts(Authority(fleet.folder).signed_roster()), {B: Label(1, "x")}
    )
    body = {"roster": b64encode(forged).decode()}
    assert call(craft.api, "PUT", "/v1/roster", fleet.running.operator_key, body)[0] == 200
    assert craft.get("/v1/names")[1]["names"] == {A: "Ferry"}
    fleet.kill(1)
    fleet.kill(2)
    status, reply = name(None)
    assert status == 503 and "three disks" in reply["error"] and not is_saved_by_command()
    assert craft.get("/v1/names")[1]["names"] == {A: "Ferry"}
    fleet.start(1)
    fleet.start(2)
    eventually(lambda: name(None)[0] == 200, 60)
    assert craft.get("/v1/names")[1]["names"] == {}


def own_key(fleet):
    assert run("keys", fleet.folder, "--add-operator", "ann").exit_code == 0
    return (fleet.folder / "operators/ann.key").read_text().strip()


@pytest.mark.long
def test_a_late_copy_undoes_nothing_and_a_sessions_places_never_go_back(make_fleet, monkeypatch):
    fleet = make_fleet(4, cuttable=True)
    key, apis, posted = own_key(fleet), [its.api for its in fleet.running.craft], []
    read = AsyncOperator.read

    def recorded(self, path, body=None, *rest):
        posted.extend([body] * bool(body))
        return read(self, path, body, *rest)

    monkeypatch.setattr(AsyncOperator, "read", recorded)
    with Operator([apis[0], apis[3]], key, patience_s=60) as ann:
        ann.set_places(gates("first"))
    fleet.partition([[0, 1, 2], [3]])
    with Operator(apis[0], key, patience_s=60) as ann:
        ann.set_places(gates("second"))
    assert call(apis[0], "POST", "/v1/places", key, posted[0])[0] == 409
    with Operator([apis[3], apis[0]], key, patience_s=60) as ann:
        ann.set_places(gates("third"))  # At first through the craft that has not seen the second.
    with Operator([apis[0], apis[3]], key, patience_s=2) as ann:
        assert [place.name for place in ann.places()] == ["third"]
        fleet.kill(0)
        with pytest.raises(Unavailable):
            ann.places()


@pytest.mark.long
@pytest.mark.parametrize("named_at", [0, 3])
def test_a_lane_keeps_its_name_when_the_rows_of_the_named_id_are_discarded(make_fleet, named_at):
    fleet = make_fleet(6, cuttable=True)
    key, finders = own_key(fleet), {at: Caller(fleet.running, at) for at in (0, 3)}

    def listed(at=1):
        return Caller(fleet.running, at).get("/v1/patterns?period=all")[1].get("patterns", [])

    fleet.partition([[0, 1, 2], [3, 4, 5]])
    for finder in finders.values():
        save_lane(finder, 3000.0)
    body = {"pattern": eventually(lambda: listed(named_at), 60)[0]["id"], "name": "Ferry"}
    eventually(lambda: call(finders[named_at].api, "PUT", "/v1/names", key, body)[0] == 200, 60)
    fleet.heal()
    for at in range(6):
        eventually(lambda at=at: [len(its["craft"]) for its in listed(at)] == [2], 60)
    assert run("discard", fleet.folder, f"craft-00{named_at}", "--yes").exit_code == 0
    eventually(lambda: [(len(its["craft"]), its["name"]) for its in listed()] == [(1, "Ferry")], 60)


def test_a_command_says_when_another_copys_retirement_took_this_ones_craft(tmp_path, caplog):
    first = Authority.create(tmp_path / "first", 3, Area())
    second = Authority(shutil.copytree(first.folder, tmp_path / "second"))
    first.retire(first.add("drone", None))
    second.add("ferry", None)
    for _ in range(3):
        second.add_key("sensor")
    second.catch_up([first.signed_roster(), second.signed_roster()])
    assert "ferry is retired, since another copy" in caplog.text
