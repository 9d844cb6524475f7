"""`wakemap install`, onto cards that are folders. `test_units` runs what it installs."""

import os
import shutil
import tarfile

import pytest
from admin.commands import run
from tools import need, need_root

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.node.storage import backups
from wakemap.node.storage.place import PlacedStore
from wakemap.node.storage.shelf import ShelfFile

UNITS = "etc/systemd/system"


@pytest.fixture(autouse=True)
def fleet(tmp_path):
    need_root()
    need("systemctl", "systemd-sysusers")
    (tmp_path / "card").mkdir()
    hosts = ["boat-a", "boat-b", "boat-c", "tower"]
    return Authority.create(tmp_path / "fleet", 3, Area(), hosts, shore=1)


@pytest.fixture
def card(tmp_path):
    return tmp_path / "card"


def packed(card, name="craft-000"):
    archive = card.parent / f"{name}.tar"
    assert run("pack", card.parent / "fleet", name, archive).exit_code == 0
    return archive


def install(card, *arguments):
    return run("install", "--root", card, *arguments)


def files(card):
    return {path: path.is_file() and path.read_bytes() for path in card.rglob("*")}


def enabled(card):
    return {path.stem for path in (card / UNITS / "multi-user.target.wants").iterdir()}


def opened(card):
    bundle = Bundle.load(card / "etc/wakemap")
    return PlacedStore(card / "var/lib/wakemap", f"{bundle.fleet}/{bundle.craft}")


def test_a_craft_gets_its_user_its_first_data_and_both_services(card):
    archive = packed(card)
    done = install(card, archive, "--node", "--radio wlan0", "--feed", "/dev/ttyUSB0 --baud 4800")
    assert done.exit_code == 0, done.output
    assert not archive.exists()
    assert enabled(card) == {"wakemap", "wakemap-feed"}
    users = dict(line.split(":")[0:3:2] for line in (card / "etc/passwd").read_text().splitlines())
    for path in (
        *card.glob("etc/wakemap/*"),
        *card.glob("var/lib/wakemap/*"),
        card / "etc/wakemap",
    ):
        assert (path.stat().st_uid, path.stat().st_mode & 0o077) == (int(users["wakemap"]), 0)
    assert (card / "etc/default/wakemap").read_text() == 'WAKEMAP_OPTIONS="--radio wlan0"\n'
    assert (card / "etc/default/wakemap-feed").read_text().splitlines() == [
        'WAKEMAP_SOURCE="/dev/ttyUSB0"',
        'WAKEMAP_OPTIONS="--baud 4800"',
    ]
    assert not any("boat-a" in unit.read_text() for unit in (card / UNITS).glob("*.service"))
    with opened(card) as store:
        assert "state" in store.records and not store.is_copy


def test_a_station_gets_no_feeder(card):
    archive = packed(card, "shore-000")
    assert "takes no batches" in install(card, archive, "--feed", "udp://:10110").output
    assert install(card, archive).exit_code == 0
    assert enabled(card) == {"wakemap"}


def test_installing_again_keeps_the_data_and_the_settings(card, fleet):
    install(card, packed(card), "--node", "--radio wlan0", "--feed", "none")
    with opened(card) as store:
        store.commit({"saved": b"a batch"})
    fleet.move(0, "boat-e")
    fleet.write_bundle(0)
    (card / UNITS / "wakemap.service").write_text("of an earlier release")
    for arguments in [packed(card)], []:
        assert install(card, *arguments).exit_code == 0
    assert Bundle.load(card / "etc/wakemap").host == "boat-e"
    assert "ExecStart" in (card / UNITS / "wakemap.service").read_text()
    assert "wlan0" in (card / "etc/default/wakemap").read_text()
    assert enabled(card) == {"wakemap"}
    with opened(card) as store:
        assert store.records["saved"] == b"a batch" and not store.is_copy


def test_a_kept_archive_cannot_make_a_lost_disk_pass_for_a_new_one(card):
    kept = shutil.copy(archive := packed(card), card.parent / "kept.tar")
    install(card, archive)
    shutil.rmtree(card / "var/lib/wakemap")
    assert install(card, kept).exit_code == 0
    assert not any((card / "var/lib/wakemap").iterdir())


def test_a_clone_of_another_crafts_card_is_refused(card):
    install(card, packed(card))
    archive, before = packed(card, "craft-001"), files(card)
    assert "has the files of craft-000. If its card is a clone" in install(card, archive).output
    assert files(card) == before
    shutil.rmtree(card / "etc/wakemap")
    assert "has the files of some craft" in install(card, archive).output
    shutil.rmtree(card / "var/lib/wakemap")
    assert install(card, archive).exit_code == 0
    assert "--machine craft-001" in (card / UNITS / "wakemap.service").read_text()


def test_a_new_card_starts_from_a_backup(card, fleet):
    for craft in 1, 0:
        bundle, shelf = Bundle.load(fleet.bundle_folder(craft)), ShelfFile(card)
        parts = backups.packed(bundle, 1.7e9, {"state": b"old"}, [], shelf)
        (card.parent / f"backup-{craft}").write_bytes(b"".join(parts))
    archive = packed(card)
    assert (
        "backup of craft-001" in install(card, archive, "--backup", card.parent / "backup-1").output
    )
    assert not any(path.is_file() for path in card.rglob("*"))
    assert install(card, archive, "--backup", card.parent / "backup-0").exit_code == 0
    with opened(card) as store:
        assert store.records == {"state": b"old"} and store.is_copy


@pytest.mark.parametrize(
    "arguments, cause",
    [
        (["--node", "--radoi wlan0"], "No such option"),
        (["--node", "--duty 2.8"], "--duty needs --radio"),
        (["--node", "--machine $(hostname)"], "no quotes"),
        (["--feed", "udp://:10110 --baud 7"], "--baud"),
        (["--feed", "--baud 4800 /dev/ttyUSB0"], "give a live SOURCE first"),
        (["--feed", "ais.csv"], "give a live SOURCE first"),
        (["--feed", "udp://:99999"], "out of range"),
        (["--feed", ""], "Missing argument"),
        *((["--node", f"--{its} boat-b"], "HOST:PORT") for its in ("seed", "api", "peer")),
        (["--node", f"--coastline {os.path.relpath(__file__)}"], "a service cannot see"),
        (["--feed", "udp://:10110 --state-dir /home/ann"], "a service cannot see"),
        (["--feed", "udp://:10110 --sender 10.0.0.0/99"], "10.0.0.0/99"),
        (["--feed", "udp://:10110 --craft craft-001"], "sends to this craft"),
    ],
)
def test_bad_options_change_nothing(card, arguments, cause):
    refused = install(card, archive := packed(card), *arguments)
    assert refused.exit_code and cause in refused.output
    assert archive.exists() and not any(card.iterdir())


def test_a_bad_archive_changes_nothing(card, fleet):
    whole, bad = packed(card).read_bytes(), card.parent / "bad.tar"
    with tarfile.open(bad, "w") as everything:
        everything.add(fleet.folder, "")
    for content in bad.read_bytes(), b"", b"t,x,y\n", whole[:3000], whole[: whole.index(b"ca.pem")]:
        bad.write_bytes(content)
        assert "not a whole archive of `wakemap pack`" in install(card, bad).output
    bad.write_bytes(whole.replace(b'"craft": 0', b'"craft": 1'))
    assert "bundle is damaged" in install(card, bad).output
    assert "give the FILE.tar" in install(card).output
    assert not any(card.iterdir())


def test_a_partition_of_its_own_is_not_another_crafts_data(card):
    (card / "var/lib/wakemap/lost+found").mkdir(parents=True)
    assert install(card, packed(card)).exit_code == 0


def test_an_installation_that_failed_gets_its_feeder_when_it_is_repeated(card):
    (obstacle := card / "etc/default").parent.mkdir()
    obstacle.touch()
    assert install(card, packed(card)).exit_code == 1
    obstacle.unlink()
    assert install(card).exit_code == 0 and enabled(card) == {"wakemap", "wakemap-feed"}


def options_of(card, service="wakemap"):
    return (card / "etc/default" / service).read_text()


def test_a_further_option_keeps_the_duty(card):
    install(card, packed(card), "--node", "--radio wlan0 --radio-kbit=1000 --duty 2.8 --seed a:1")
    assert install(card, "--node", "--radio wlan1 --raw-frames --seed b:1").exit_code == 0
    now = "--radio wlan1 --radio-kbit=1000 --duty 2.8 --seed b:1 --raw-frames"
    assert options_of(card) == f'WAKEMAP_OPTIONS="{now}"\n'
    assert install(card, "--node", "").exit_code == 0
    assert options_of(card) == 'WAKEMAP_OPTIONS=""\n'


@pytest.mark.parametrize(
    "service, text, cause",
    [
        ("wakemap", '"--radio wlan0 --duty 2.8"', "--duty needs"),
        ("wakemap", "--radio wlan0 \\\n --duty 2.8", "--duty needs"),
        ("wakemap", "'--radio wlan0", "cannot read"),
        ("wakemap", "--tls /etc/own.pem --coastline /etc/missing", "does not exist"),
        ("wakemap-feed", "--craft craft-000", "sends to this craft"),
    ],
)
def test_the_options_that_a_card_has_are_checked_too(card, service, text, cause):
    install(card, packed(card))
    (card / "etc/own.pem").touch()
    (card / "etc/default/wakemap").write_text("WAKEMAP_OPTIONS=--tls=/etc/own.pem\n")
    assert install(card).exit_code == 0
    (path := card / "etc/default" / service).write_text(f"WAKEMAP_OPTIONS={text}\n")
    refused = install(card)
    assert refused.exit_code and cause in refused.output and str(path) in refused.output


@pytest.mark.parametrize("is_moved", [False, True], ids=["a clone", "a move"])
def test_an_earlier_address_is_dropped_and_all_else_stays(card, fleet, is_moved):
    install(card, packed(card), "--node", "--advertise boat-a:7403 --api 0.0.0.0:80 --max-rows 9")
    (card / "etc/default/wakemap-feed").write_text("WAKEMAP_API=https://boat-a:80\nOTHER=1\n")
    assert "Dropped" not in install(card, packed(card)).output
    if is_moved:
        fleet.move(0, "boat-e")
        fleet.write_bundle(0)
    else:
        for folder in "etc/wakemap", "var/lib/wakemap":
            shutil.rmtree(card / folder)
    done = install(card, packed(card, "craft-000" if is_moved else "craft-001"))
    assert done.output.count("Dropped") == 2
    assert options_of(card) == 'WAKEMAP_OPTIONS="--api 0.0.0.0:80 --max-rows 9"\n'
    assert options_of(card, "wakemap-feed") == "OTHER=1\n"


def test_the_callers_own_environment_is_not_judged(card, monkeypatch):
    monkeypatch.setenv("WAKEMAP_CA", "ca.pem")
    assert install(card, packed(card)).exit_code == 0
