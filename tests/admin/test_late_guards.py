"""A revoked key opens nothing, whenever its call began, and whichever folder made the bundle."""

import errno
import http.client
import json
import shutil
from urllib.parse import urlsplit

import pytest
from admin.commands import run, save_lane
from admin.test_operators import own_key
from calls import Caller, rows

from wakemap import credentials
from wakemap.admin import installing
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.client import Endpoint
from wakemap.credentials import Bundle, operators_name
from wakemap.errors import WakemapError
from wakemap.node.revocations import Revocations


def begun(api, method, path, key, body):
    """Sends all but the last byte. Returns what sends that, and gives the status."""
    link, data = http.client.HTTPConnection(urlsplit(api).netloc), json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {key}", "Content-Length": len(data)}
    link.request(method, path, data[:-1], headers)
    return lambda: link.send(data[-1:]) or link.getresponse().status


@pytest.mark.long
def test_a_call_whose_body_comes_after_the_revocation_is_refused(make_fleet):
    craft = Caller((fleet := make_fleet(3)).running)
    ann, batch = own_key(fleet, "ann"), f"/v1/feeds/{craft.feed()}/batches/1"
    calls = [
        begun(craft.api, "POST", "/v1/velocity", ann, {"x": [1], "y": [1]}),
        begun(craft.api, "PUT", "/v1/names", ann, {"pattern": "aaaa2222", "name": "Hers"}),
        begun(craft.api, "PUT", batch, fleet.running.sensor_key, rows()),
        begun(craft.api, "POST", "/v1/velocity", fleet.running.operator_key, {"x": [1], "y": [1]}),
    ]
    revoking = "--revoke", "ann", "--new", "sensor", "--drop-old", "sensor"
    assert run("keys", fleet.folder, *revoking).exit_code == 0
    assert [end() for end in calls] == [401, 401, 401, 200]


@pytest.mark.long
def test_a_restored_folder_catches_up_before_it_packs(make_fleet, tmp_path):
    ann = own_key(fleet := make_fleet(4), "ann")
    old = shutil.copytree(fleet.folder, tmp_path / "old", ignore=shutil.ignore_patterns("data"))
    assert run("keys", fleet.folder, "--revoke", "ann").exit_code == 0
    assert run("pack", old, "craft-003", tmp_path / "new.tar").exit_code == 0
    bundle, _ = installing.unpack(tmp_path / "new.tar")
    assert operators_name(bundle.authority, bundle.open_roster(bundle.roster), ann) is None


@pytest.mark.long
def test_naming_a_pattern_sends_no_key_and_still_checks_the_id(make_fleet, monkeypatch):
    save_lane(craft := Caller((fleet := make_fleet(3)).running), 5000)
    (pattern,) = craft.get("/v1/patterns?period=all")[1]["patterns"]
    sent, really_call = [], Endpoint.call

    def noting(endpoint, *arguments, **more):
        sent.append(endpoint.headers["Authorization"])
        return really_call(endpoint, *arguments, **more)

    monkeypatch.setattr(Endpoint, "call", noting)
    assert "Ferry" in run("name", fleet.folder, pattern["id"], "Ferry").output
    assert "no pattern has the id" in run("name", fleet.folder, "aaaa2222", "Ferry").output
    assert sent and not any(fleet.running.operator_key in its for its in sent)


def test_a_craft_does_not_start_on_a_state_folder_that_takes_no_write(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    bundle = Bundle.load(Authority.create(tmp_path, 3, Area()).bundle_folder(0))
    monkeypatch.setattr(credentials, "write_private", full)
    with pytest.raises(WakemapError, match="No space left"):
        Revocations(bundle)


@pytest.mark.long
def test_a_revocation_that_no_machine_can_remember_is_not_confirmed(
    make_fleet, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    own_key(fleet := make_fleet(3), "ann")
    shutil.rmtree(state)
    state.touch()
    refused = run("keys", fleet.folder, "--revoke", "ann")
    assert refused.exit_code == 1 and "state folder" in refused.output
    state.unlink()
    assert run("keys", fleet.folder).exit_code == 0
