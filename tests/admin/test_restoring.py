"""An authority's folder that is restored from a backup catches up by itself."""

import json
import shlex
import shutil
import subprocess
from base64 import b64encode
from contextlib import suppress
from random import Random

import pytest
from calls import Caller, call, eventually, rows
from click.testing import CliRunner
from cryptography import x509

from wakemap import rivals
from wakemap.admin import discarding
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.admin.fleet_file import KEY_KINDS
from wakemap.admin.publish import changing
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.client import Attempt, Endpoint
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.fleet import Running


def run(*arguments):
    result = CliRunner().invoke(_wakemap, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    return result.output


@pytest.mark.long
@pytest.mark.parametrize("late", [False, True])
def test_a_folder_from_before_every_kind_of_change_catches_up_from_the_fleet(
    make_fleet, tmp_path, late
):
    fleet, backup = make_fleet(4), tmp_path / "backup"
    shutil.copytree(fleet.folder, backup, ignore=shutil.ignore_patterns("data"))
    with changing(fleet.folder, ()) as authority:
        authority.provision(authority.add("tender", "127.9.9.9"))
        authority.retire(3)
        if late:
            del authority.reached[fleet.running.craft[0].api]
        discarding.discard(authority, {0})
        authority.name_pattern("abcd2345", "Ferry")
        for kind in ("operator", "sensor"):
            authority.add_key(kind)
            authority.drop_old_keys(kind)

    run("keys", backup)
    assert Authority(backup).roster() == authority.roster()
    for name in ("operator.key", "sensor.key", "ca.pem", "browser.pem"):
        assert (backup / name).read_bytes() == (fleet.folder / name).read_bytes()
    assert Running.load(backup).craft[-1].api == "https://127.9.9.9:7400"
    assert not any((backup / "data/tender").iterdir())

    run("add", backup, "--name", "launch")
    run("retire", backup, "tender")
    assert [Bundle.load(backup / "bundles" / n).craft for n in ("tender", "launch")] == [4, 5]
    craft = Caller(Running.load(backup), 1)
    eventually(lambda: craft.status()["retired"] == ["craft-003", "tender"])


@pytest.mark.long
def test_a_key_that_cannot_be_found_again_goes_on_working_until_it_is_dropped(make_fleet, tmp_path):
    fleet = make_fleet(3)
    for name in ("fleet.json", "running.json"):
        shutil.copy(fleet.folder / name, tmp_path)
    held = json.loads((fleet.folder / "fleet.json").read_text())
    held["keys"]["operator"].append("drawn-at-random-by-0.2.0")
    (fleet.folder / "fleet.json").write_text(json.dumps(held | {"version": 2}))
    run("keys", fleet.folder)

    def works(key):
        return call(fleet.running.craft[0].api, "GET", "/v1/status", key)[0] == 200

    assert "operator keys that work: 3" in run("keys", tmp_path)
    newest = (tmp_path / "operator.key").read_text().strip()
    keys = [fleet.running.operator_key, "drawn-at-random-by-0.2.0", newest]
    assert list(map(works, keys)) == [True] * 3
    run("keys", tmp_path, "--drop-old", "operator")
    assert list(map(works, keys)) == [False, False, True]


def test_old_secrets_catch_up_from_the_bundles_while_the_fleet_is_down(tmp_path):
    Authority.create(tmp_path, 3, Area())
    old = (tmp_path / "fleet.json").read_bytes()
    run("keys", tmp_path, "--new", "sensor")
    run("add", tmp_path)
    newest = Authority(tmp_path)
    (tmp_path / "fleet.json").write_bytes(old)
    with changing(tmp_path, ()) as restored:
        assert (restored.roster(), restored.key("sensor")) == (
            newest.roster(),
            newest.key("sensor"),
        )


def test_copies_that_diverged_lose_no_retirement_and_never_share_an_id(tmp_path):
    first = Authority.create(tmp_path / "first", 5, Area())
    second = Authority(shutil.copytree(first.folder, tmp_path / "second"))
    first.retire(0)
    second.retire(1)
    second.catch_up([first.signed_roster()])
    assert second.roster().retired == {0, 1}
    assert second.roster().version > first.roster().version
    first.add("tender", None)
    second.add("launch", None)
    with pytest.raises(WakemapError, match="under one id"):
        second.catch_up([first.signed_roster()])


def two_copies(tmp_path):
    first = Authority.create(tmp_path / "first", 5, Area())
    first.add_key("operator")
    first.save()
    return first, Authority(shutil.copytree(first.folder, tmp_path / "second"))


@pytest.mark.parametrize("more", [0, 3])
def test_no_roster_of_another_copy_brings_a_dropped_key_back(tmp_path, more):
    first, second = two_copies(tmp_path)
    first.drop_old_keys("operator")
    for generation in range(1, 2 + more):
        second.discard({0}, generation)
    signed = first.signed_roster(), second.signed_roster()
    held = rivals.opened(signed, Bundle.load(first.bundle_folder(0)).open_roster)
    for authority in first, second:
        authority.catch_up([held.signed])
        assert authority.roster().version > held.roster.version
    for roster in held.roster, first.roster(), second.roster():
        assert (len(roster.operator_key_hashes), roster.generation(0)) == (1, 1 + more)


def test_a_roster_that_adds_nothing_to_one_of_its_version_is_still_replaced(tmp_path):
    first, second = two_copies(tmp_path)
    first.discard({0, 1}, 1)
    second.discard({0}, 1)
    first.catch_up([second.signed_roster()])
    assert first.roster().version > second.roster().version


@pytest.mark.long
def test_a_restored_folder_adds_no_craft_while_half_the_fleet_is_out_of_reach(make_fleet, tmp_path):
    fleet, backup = make_fleet(4), tmp_path / "backup"
    shutil.copytree(fleet.folder, backup, ignore=shutil.ignore_patterns("data"))
    for craft in (0, 1):
        fleet.kill(craft)
    run("add", fleet.folder)
    for craft in (2, 3):
        fleet.kill(craft)
    shutil.copy(backup / "bundles/craft-000/craft.json", fleet.folder / "bundles/craft-000")
    fleet.start(0)
    eventually(lambda: call(fleet.running.craft[0].api, "GET", "/healthz"))
    assert "restored copy" in CliRunner().invoke(_wakemap, ["add", str(backup)]).output
    assert len(Authority(backup).serving()) == 4


@pytest.mark.long
def test_move_catches_up_first_and_needs_no_craft(make_fleet, tmp_path):
    fleet, backup = make_fleet(4), tmp_path / "backup"
    shutil.copytree(fleet.folder, backup, ignore=shutil.ignore_patterns("data"))
    run("retire", fleet.folder, "craft-003")
    run("move", backup, "craft-001", "boat-e")
    assert Authority(backup).roster().retired == {3}
    for craft in range(3):
        fleet.kill(craft)
    run("move", backup, "craft-002", "boat-f")
    assert Bundle.load(backup / "bundles/craft-002").host == "boat-f"


def as_of_release_0_2_0(folder):
    held = json.loads((folder / "fleet.json").read_text())
    (folder / "fleet.json").write_text(json.dumps(held | {"ca": "", "added_hosts": {}}))
    Authority(folder).save()
    return Authority(folder)


def test_a_roster_of_release_0_2_0_gets_the_ca_that_excludes_its_retired_craft(tmp_path):
    Authority.create(tmp_path, 4, Area())
    run("retire", tmp_path, "craft-003")
    assert not as_of_release_0_2_0(tmp_path).roster().ca
    run("keys", tmp_path)
    served = x509.load_pem_x509_certificate(Authority(tmp_path).roster().ca.encode())
    limits = served.extensions.get_extension_for_class(x509.NameConstraints).value
    assert (
        x509.DirectoryName(x509.Name.from_rfc4514_string("CN=craft-003"))
        in limits.excluded_subtrees
    )


def test_a_host_that_a_roster_of_release_0_2_0_lacks_is_read_on_its_card(tmp_path):
    first, second = two_copies(tmp_path)
    first.add("tender", "boat-t")
    first.save()
    second.catch_up([as_of_release_0_2_0(first.folder).signed_roster()], {5: "https://boat-t:7400"})
    assert [craft.api for craft in second.listed_craft()] == ["https://boat-t:7400"]


def test_craft_of_an_earlier_release_are_not_retired_with_their_last_batches(tmp_path, monkeypatch):
    fleet = Authority.create(tmp_path, 6, Area(), list("abcdef"))
    old = {"roster": b64encode(fleet.signed_roster()).decode()}

    async def call(endpoint, method, path, *_):
        return Attempt(endpoint.api, method, path, 0, 0, 200, old)

    monkeypatch.setattr(Endpoint, "call", call)
    command = "retire", str(tmp_path), "craft-000", "craft-001", "craft-002"
    assert "upgrade the craft first" in CliRunner().invoke(_wakemap, command).output
    assert not Authority(tmp_path).roster().retired


@pytest.mark.parametrize("names", [("tender", "launch"), (None, None)])
def test_of_copies_that_give_one_id_to_two_craft_one_goes_on_and_one_is_told(tmp_path, names):
    copies = first, second = two_copies(tmp_path)
    for authority, name in zip(copies, names, strict=True):
        authority.add(name, None)
    second.retire(0)
    first.discard({1})
    first.discard({1})
    signed = first.signed_roster(), second.signed_roster()
    held = rivals.opened(signed, Bundle.load(first.bundle_folder(0)).open_roster)
    with pytest.raises(WakemapError, match="under one id"):
        second.catch_up([held.signed])
    first.catch_up([held.signed])
    assert first.roster().retired == {0}
    assert [its.roster().disputes(held.roster, 5) for its in copies] == [False, True]


@pytest.mark.long
def test_a_craft_whose_id_went_to_another_stops_and_its_batches_stay(make_fleet, tmp_path):
    fleet = make_fleet(4)
    shutil.copytree(
        fleet.folder, other := tmp_path / "other", ignore=shutil.ignore_patterns("data")
    )
    command = shlex.split(run("add", fleet.folder).splitlines()[-1])
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            added = Caller(fleet.running)
            added.api = f"http://{command[command.index('--api') + 1]}"
            added.status()
            token = added.save(rows(7))["token"]
            winner = Authority(other)  # As if it had reached no craft that knew of the first.
            winner.add(None, None)
            winner.add_key("sensor")
            told = [fleet.running.craft[0].api]
            Calls(winner).ask(told, roster=winner.signed_roster())
            assert "gave this craft's id to its own craft-004" in process.communicate(timeout=30)[1]
        finally:
            process.kill()
    again = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert (again.returncode, "Traceback" in again.stderr) == (1, False)
    assert Caller(fleet.running, 1).status(token)["measurements"] == 7


def test_a_copied_folder_replaces_two_sunk_craft_of_three(tmp_path):
    Authority.create(tmp_path / "first", 3, Area())
    copy = Authority(shutil.copytree(tmp_path / "first", tmp_path / "copy"))
    for sunk in 1, 2:
        copy.note_silent(frozenset(copy.serving()) - {0})
        copy.add(None, None)
        copy.retire(sunk)
    assert list(copy.serving()) == [0, 3, 4]


@pytest.mark.parametrize("seed", range(10))
def test_whatever_two_copies_have_signed_a_craft_takes_the_next_roster_of_each(tmp_path, seed):
    """Or its reply would be 409, however often the folder caught up."""
    copies, random = two_copies(tmp_path), Random(seed)
    open_roster = Bundle.load(copies[0].bundle_folder(0)).open_roster
    held = rivals.opened([copies[0].signed_roster()], open_roster)
    for _ in range(12):
        folder, craft, kind = random.choice(copies), random.randrange(5), random.choice(KEY_KINDS)
        if random.random() < 0.3:
            folder.catch_up([held.signed])
        changes = (
            (folder.retire, craft),
            (folder.shut_out, {craft}),
            (folder.discard, {craft}),
            (folder.add_key, kind),
            (folder.drop_old_keys, kind),
            (folder.name_pattern, "abcd2345", kind),
        )
        change, *arguments = random.choice(changes)
        with suppress(WakemapError):  # Three craft must remain.
            change(*arguments)
        held = rivals.opened([held.signed, folder.signed_roster()], open_roster)
    for folder in copies:
        folder.catch_up([held.signed])
        held = rivals.opened([held.signed, folder.signed_roster()], open_roster)
        assert held.roster == open_roster(folder.signed_roster())


@pytest.mark.long
@pytest.mark.parametrize("case", ["plain", "stolen", "discarded", "old folder", "old release"])
def test_a_retired_craft_hands_over_again_to_a_restored_fleet(make_fleet, tmp_path, case):
    fleet, is_stolen, discarded = make_fleet(4), case == "stolen", case == "discarded"
    unaware = (held := fleet.folder / "fleet.json").read_bytes()
    apis = [f"--api={craft.api}" for craft in fleet.running.craft]
    disks = [craft.data for craft in fleet.running.craft[:3]]
    for craft, disk in enumerate(disks):
        fleet.kill(craft)
        shutil.copytree(disk, tmp_path / str(craft))
        fleet.start(craft)
    staying = Caller(fleet.running, 0)
    staying.status(Caller(fleet.running, 3).save(rows(7))["token"])
    shutil.copytree(fleet.folder / "bundles", tmp_path / "bundles")
    if discarded:
        run("discard", fleet.folder, "craft-000")
    assert "Not handed over" not in run("retire", fleet.folder, "craft-003")
    if case == "old folder":
        held.write_bytes(unaware)
        run("keys", fleet.folder)
    if case == "old release":
        old = json.loads(held.read_text()) | {"format": 1}
        del old["checksum"], old["stolen"], old["presumed"]
        held.write_text(json.dumps(old))
    for craft in range(3):
        fleet.kill(craft)
    if discarded:  # With their old bundles, the others would take its batches by themselves.
        fleet.kill(3)
        shutil.copytree(tmp_path / "bundles", fleet.folder / "bundles", dirs_exist_ok=True)
    for craft, disk in enumerate(disks):
        shutil.rmtree(disk)
        shutil.copytree(tmp_path / str(craft), disk)
        fleet.start(craft)
    if discarded:
        staying.save(rows(5))
        run("keys", fleet.folder, *apis[1:])
        fleet.start(3)
        eventually(lambda: call(apis[-1].removeprefix("--api="), "GET", "/healthz"))
    assert staying.status()["measurements"] == 5 * discarded
    if is_stolen:
        run("retire", fleet.folder, "craft-003", "--stolen", *apis)
    assert ("done so again" in run("retire", fleet.folder, "craft-003", *apis)) != is_stolen
    eventually(lambda: staying.status()["measurements"] == 7 * (not is_stolen) + 5 * discarded)
    assert bool(Authority(fleet.folder).roster().discards) == discarded
