"""Each craft has a sensor key of its own, which ends with that craft."""

import pytest
from admin.commands import run
from calls import Caller, call, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.client import Sensor
from wakemap.credentials import Bundle, sensors_craft


def own_key(folder, craft):
    return (folder / f"bundles/craft-{craft:03}/sensor.key").read_text().strip()


def craft_of(folder, key):
    fleet = Authority(folder)
    return sensors_craft(Bundle.load(fleet.bundle_folder(0)).authority, fleet.roster(), key)


def test_a_key_names_its_craft_and_no_change_to_it_passes(tmp_path):
    for name in "ours", "theirs":
        Authority.create(tmp_path / name, 3, Area())
    ours, key = tmp_path / "ours", own_key(tmp_path / "ours", 2)
    assert [craft_of(ours, own_key(ours, craft)) for craft in range(3)] == [0, 1, 2]
    changed = [key[:at] + "AB"[key[at] == "A"] + key[at + 1 :] for at in range(len(key) - 1)]
    cut = [key[:at] for at in range(len(key))]
    others = [*changed, *cut, key + "é", own_key(tmp_path / "theirs", 2)]
    assert {craft_of(ours, each) for each in others} == {None}


def test_it_is_replaced_and_dropped_with_the_fleets_key(tmp_path):
    Authority.create(tmp_path, 3, Area())
    old = own_key(tmp_path, 1)
    assert "bundles/NAME/sensor.key" in run("keys", tmp_path, "--new", "sensor").output
    assert [craft_of(tmp_path, key) for key in (old, own_key(tmp_path, 1))] == [1, 1]
    assert run("keys", tmp_path, "--drop-old", "sensor").exit_code == 0
    assert [craft_of(tmp_path, key) for key in (old, own_key(tmp_path, 1))] == [None, 1]


def test_an_earlier_releases_bundles_get_theirs_and_the_roster_does_not_change(tmp_path):
    roster = Authority.create(tmp_path, 3, Area()).signed_roster()
    for path in tmp_path.glob("bundles/*/sensor.key"):
        path.unlink()
    assert run("keys", tmp_path).exit_code == 0
    assert craft_of(tmp_path, own_key(tmp_path, 2)) == 2
    assert Authority(tmp_path).signed_roster() == roster


@pytest.mark.long
@pytest.mark.parametrize("how", [(), ("--stolen",)])
def test_it_writes_at_every_craft_until_its_own_is_shut_out(make_fleet, how):
    fleet = make_fleet(4)
    api, key = fleet.running.craft[0].api, own_key(fleet.folder, 3)
    with Sensor(api, key) as sensor:
        assert sensor.send(rows(5)).measurements == 5
    assert call(api, "GET", "/v1/status", key)[0] == 403
    feed = call(api, "POST", "/v1/feeds", key)[1]["feed"]
    assert run("retire", fleet.folder, "craft-003", *how).exit_code == 0
    for craft in fleet.running.craft[:3]:
        status, reply, _ = call(craft.api, "PUT", f"/v1/feeds/{feed}/batches/1", key, rows())
        assert (status, "craft-003, which is retired" in reply["error"]) == (401, True)
    for serving in own_key(fleet.folder, 1), fleet.running.sensor_key:
        with Sensor(api, serving) as sensor:
            sensor.send(rows(5))
    eventually(lambda: Caller(fleet.running).status()["measurements"] == 15)
