"""What a stolen craft's bundle no longer opens."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest
from admin.commands import run
from admin.test_backups import restore
from admin.test_sensor_keys import own_key
from calls import Caller, call, eventually, rows
from msgspec import msgpack
from msgspec.structs import replace

from wakemap import credentials
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.past import messages
from wakemap.node.storage import backups
from wakemap.node.storage.shelf import ShelfFile
from wakemap.node.storage.store import FORMAT, Store

RECORDS = {"state": b"kept"}


@pytest.fixture
def fleet(tmp_path):
    return Authority.create(tmp_path / "fleet", 3, Area())


def backed_up(bundle, folder):
    parts = backups.packed(bundle, 1.7e9, RECORDS, [], ShelfFile(folder))
    (folder / "backup").write_bytes(b"".join(parts))
    return folder / "backup"


def records_in(data, bundle):
    with Store(data, f"{bundle.fleet}/{bundle.craft}") as store:
        return store.records


def with_a_drawn_key(fleet, craft):
    """As release 0.9.0 made them."""
    key, authority = bytes(range(32)), fleet._held.signing_key
    certificate = credentials.sign_certificate(authority, craft, key)
    own = Bundle.load(fleet.bundle_folder(craft))
    return replace(own, private_key=key, certificate=certificate)


def test_another_crafts_bundle_opens_no_backup_whatever_it_claims(fleet, tmp_path):
    own, stolen = (Bundle.load(fleet.bundle_folder(craft)) for craft in (0, 1))
    file = backed_up(own, tmp_path)
    with pytest.raises(WakemapError):
        backups.restore(file, replace(stolen, craft=0), tmp_path / "new")
    with pytest.raises(WakemapError):
        backups.restore(file, replace(stolen, craft=0), tmp_path / "new", stolen.private_key)
    assert not (tmp_path / "new").exists()


def test_a_backup_under_the_bundles_secret_still_restores(fleet, tmp_path):
    own, salt = Bundle.load(fleet.bundle_folder(0)), bytes(16)
    parts = {"format": FORMAT, "craft": 0, "t": 1.7e9}, {"records": RECORDS}
    cipher, content = backups._cipher(own.token_secret, salt), b"wakemap backup\n" + salt
    for number, part in enumerate([*map(msgpack.encode, parts), b""]):
        content += (len(part) + 16).to_bytes(4) + cipher.encrypt(number.to_bytes(12), part, None)
    (file := tmp_path / "old").write_bytes(content)
    assert "of craft-000, but" in restore(file, fleet.folder, "craft-001", tmp_path / "new").output
    assert restore(file, fleet.folder, "craft-000", tmp_path / "new").exit_code == 0
    assert records_in(tmp_path / "new", own) == RECORDS


@pytest.mark.parametrize("is_drawn", [False, True])
def test_a_bundle_that_is_written_anew_opens_the_backups_of_the_old(fleet, tmp_path, is_drawn):
    folder = fleet.bundle_folder(0)
    if is_drawn:
        credentials.write_json(folder / credentials.BUNDLE_FILE, with_a_drawn_key(fleet, 0))
    file = backed_up(own := Bundle.load(folder), tmp_path)
    if not is_drawn:
        shutil.rmtree(folder)
    assert run("move", fleet.folder, "craft-000", "127.0.0.9").exit_code == 0
    backups.restore(file, Bundle.load(folder), tmp_path / "new")
    assert records_in(tmp_path / "new", own) == RECORDS


def test_the_fleets_folder_opens_a_backup_under_a_key_that_it_has_lost(fleet, tmp_path):
    file = backed_up(own := with_a_drawn_key(fleet, 0), tmp_path)
    aboard = shutil.copytree(fleet.bundle_folder(0), tmp_path / "etc/wakemap")
    refused = run("restore", file, "--bundle", aboard, "--data", tmp_path / "new")
    assert "only the fleet's folder opens it" in refused.output
    assert restore(file, fleet.folder, "craft-000", tmp_path / "new").exit_code == 0
    assert records_in(tmp_path / "new", own) == RECORDS


@pytest.mark.long
def test_only_the_station_that_asked_opens_a_reply(make_fleet):
    fleet = make_fleet(3, shore=1)
    station, stolen = (Bundle.load(Authority(fleet.folder).bundle_folder(k)) for k in (3, 1))
    asked = messages.sealed(station, messages.TallyRequest(0, b"mine", messages.Cursor()))
    with urlopen(fleet.running.craft[0].api + messages.PATH, asked) as response:
        reply = response.read()
    assert messages.opened(station, reply, messages.TallyReply)[1].nonce == b"mine"
    with pytest.raises(ValueError, match="not for this member"):
        messages.opened(stolen, reply, messages.TallyReply)


@pytest.mark.long
def test_calls_that_wait_at_a_craft_which_was_off_count_for_nothing_once_it_hears(make_fleet):
    fleet = make_fleet(5)
    craft, key = Caller(fleet.running), own_key(fleet.folder, 4)
    feed = craft.feed()
    for each in 0, 4:
        fleet.kill(each)
    aboard = (bundle := fleet.folder / "bundles/craft-000/craft.json").read_bytes()
    assert run("retire", fleet.folder, "craft-004", "--stolen").exit_code == 0
    bundle.write_bytes(aboard)
    for each in 1, 2, 3:
        fleet.kill(each, signal.SIGSTOP)
    fleet.start(0)

    def put(number):
        return call(craft.api, "PUT", f"/v1/feeds/{feed}/batches/{number}", key, rows(5))

    eventually(lambda: craft.get("/healthz")[0])
    with ThreadPoolExecutor(8) as pool:
        calls = [pool.submit(put, number) for number in range(1, 9)]
        time.sleep(0.3)
        assert run("keys", fleet.folder, "--api", craft.api).exit_code == 0
        for each in 1, 2, 3:
            fleet.kill(each, signal.SIGCONT)
    assert 200 not in {its.result()[0] for its in calls}
    assert craft.status(craft.save(rows(1))["token"])["measurements"] == 1
