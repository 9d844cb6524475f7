"""Each operator has a key that is revoked alone, and that names patterns without the folder."""

import shutil
import urllib.request
from functools import partial
from itertools import permutations

import pytest
from admin.commands import run, save_lane
from calls import Caller, call, eventually

from wakemap import naming, rivals
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle, operators_name
from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import Craft
from wakemap.roster import Roster

A, B = "aaaa2222", "bbbb3333"


@pytest.fixture
def folder(tmp_path):
    return Authority.create(tmp_path / "fleet", 4, Area())


@pytest.fixture
def old_folder(folder):
    """Of a fleet that still writes format 8."""
    folder.set_format(8)
    return folder


def own_key(fleet, name):
    assert run("keys", fleet.folder, "--add-operator", name).exit_code == 0
    return (fleet.folder / f"operators/{name}.key").read_text().strip()


def holder(fleet, key):
    bundle = Bundle.load(fleet.bundle_folder(0))
    return operators_name(bundle.authority, bundle.open_roster(bundle.roster), key)


def test_a_key_ends_when_it_is_revoked_or_with_the_fleets_and_no_other_does(folder):
    keys = [own_key(folder, name) for name in ("ann", "bo")]
    assert run("keys", folder.folder, "--revoke", "ann", "--new", "operator").exit_code == 0
    assert [holder(folder, key) for key in keys] == [None, "bo"]
    assert [path.name for path in folder.folder.glob("operators/*")] == ["bo.key"]
    assert run("keys", folder.folder, "--drop-old", "operator").exit_code == 0
    assert [holder(folder, key) for key in (keys[1], own_key(folder, "bo"))] == [None, "bo"]


@pytest.mark.parametrize(
    ("option", "name", "why"),
    [
        *(("--add-operator", name, "no name for") for name in ("", "Ann", "../ann", "a" * 41)),
        ("--add-operator", "gone", "revoked for good"),
        ("--revoke", "anne", "has made no key"),
    ],
)
def test_a_bad_name_changes_nothing(folder, option, name, why):
    own_key(folder, "ann")
    run("keys", folder.folder, "--add-operator", "gone", "--revoke", "gone")
    before = (folder.folder / "fleet.json").read_bytes()
    said = run("keys", folder.folder, option, name)
    assert (said.exit_code, why in said.output) == (1, True)
    assert (folder.folder / "fleet.json").read_bytes() == before


def test_a_restored_folder_can_revoke_a_key_that_it_did_not_make(folder, tmp_path):
    restored = Authority(shutil.copytree(folder.folder, tmp_path / "restored"))
    key = own_key(folder, "ann")
    assert holder(restored, key) == "ann"
    assert run("keys", restored.folder, "--add-operator", "ann", "--revoke", "ann").exit_code == 0
    assert holder(restored, key) is None


def test_a_restored_folder_renews_the_keys_of_operators_that_were_added_since(folder, tmp_path):
    restored = Authority(shutil.copytree(folder.folder, tmp_path / "restored"))
    own_key(folder, "ann")
    restored.catch_up([Authority(folder.folder).signed_roster()])
    said = run("keys", restored.folder, "--new", "operator", "--drop-old", "operator")
    key = (restored.folder / "operators/ann.key").read_text().strip()
    assert "ann" in said.output and holder(restored, key) == "ann"


def renamed(folder, craft, held, pattern, name):
    bundle = Bundle.load(folder.bundle_folder(craft))
    named = naming.named(bundle.open_roster(held), pattern, name)
    return bundle.join_rosters(held, bundle.sign_names(named)).signed


def test_in_format_8_names_join_in_any_order_and_each_join_ranks_higher(old_folder):
    folder = old_folder
    folder.name_pattern(A, "Old")
    bundle, first = Bundle.load(folder.bundle_folder(0)), folder.signed_roster()
    east = renamed(folder, 0, first, B, "East")
    sides = east, renamed(folder, 1, first, A, None), renamed(folder, 2, east, B, "Ferry")
    sides += (renamed(folder, 3, first, B, "West"),)
    found = set()
    for order in permutations(sides):
        held = bundle.join_rosters(first)
        for side in order:
            before, held = held, bundle.join_rosters(held.signed, side)
            assert held.rank > before.rank or held.signed == before.signed
        found.add((held.signed, *held.roster.pattern_names.items()))
    assert [its[1:] for its in found] == [((B, "Ferry"),)]
    folder.catch_up([held.signed])
    assert folder.roster().pattern_names == {B: "Ferry"}
    assert bundle.join_rosters(held.signed, last := folder.signed_roster()).signed == last


def test_in_format_8_many_changes_leave_one_part_and_outlast_a_command(old_folder):
    folder = old_folder
    held = folder.signed_roster()
    for number in range(40):
        held = renamed(folder, number % 4, held, A, f"Ferry {number}")
    assert len(rivals.parts(held)) == 2
    folder.name_pattern(B, "Tugs")
    joined = Bundle.load(folder.bundle_folder(0)).join_rosters(held, folder.signed_roster())
    assert joined.roster.pattern_names == {A: "Ferry 39", B: "Tugs"}


@pytest.mark.parametrize("later_format", [8, 9])
def test_no_name_is_taken_that_a_shut_out_or_foreign_craft_signs(
    old_folder, tmp_path, later_format
):
    folder = old_folder
    bundle, held = Bundle.load(folder.bundle_folder(1)), folder.signed_roster()
    stolen = renamed(folder, 0, held, A, "Stolen")
    folder.set_format(later_format)
    folder.retire(0)
    folder.shut_out({0})
    assert not bundle.join_rosters(stolen, folder.signed_roster()).roster.pattern_names
    folder.catch_up([stolen])
    assert not folder.roster().pattern_names
    other = Bundle.load(Authority.create(tmp_path / "other", 3, Area()).bundle_folder(0))
    with pytest.raises(ValueError, match="not signed for this fleet"):
        bundle.join_rosters(held, other.sign_names(bundle.open_roster(stolen)))


@pytest.mark.parametrize("in_range", [None, lambda *_: True], ids=["direct", "radio"])
def test_in_format_8_names_cross_a_healed_partition_up_to_the_greatest_rank(in_range):
    fleet = Fleet(6, 0, None, in_range, fleets_format=8)
    fleet.settle()
    fleet.partition(fleet.hosts[:3])
    for craft, pattern, count in (0, A, 1), (5, B, rivals.MOST_NAMINGS - 1):
        part = Roster(0, (), labels={pattern: "Ferry"}, namings={pattern: count}, namer=craft)
        fleet.hosts[craft].step(partial(Craft.offer_roster, signed=toy.sign_roster(part)))
    fleet.clock.run(10)
    fleet.mend()
    faces = [host.craft.face for host in fleet.hosts]
    assert fleet.clock.run_until(lambda: all(len(f.roster.pattern_names) == 2 for f in faces), 30)


@pytest.mark.long
def test_an_operator_reads_and_names_until_revoked(make_fleet):
    fleet = make_fleet(3)
    craft, other = Caller(fleet.running, 0), Caller(fleet.running, 1)
    save_lane(craft, 3000.0)
    (found,) = eventually(lambda: craft.get("/v1/patterns?period=all")[1]["patterns"])
    ann, bo = (own_key(fleet, name) for name in ("ann", "bo"))

    def rename(key, *more):
        return run("rename", "--api", craft.api, "--key", key, *more)

    def shown():
        return other.get(f"/v1/patterns/{found['id']}?period=all")[1].get("pattern", {}).get("name")

    assert "own key" in rename(fleet.running.operator_key, found["id"], "Ferry").output
    assert call(craft.api, "POST", "/v1/feeds", ann)[0] == 403
    for bad in (A, "Ferry"), (found["id"], "x" * 61), (found["id"], "--remove"):
        assert rename(ann, *bad).exit_code == 1
    assert rename(ann, found["id"], "Færge <b>").output == f"{found['id']}  Færge <b>\n"
    eventually(lambda: shown() == "Færge <b>")

    events = urllib.request.Request(
        f"{other.api}/v1/watch", headers={"Authorization": f"Bearer {ann}"}
    )
    with urllib.request.urlopen(events, timeout=30) as stream:
        assert run("keys", fleet.folder, "--revoke", "ann").exit_code == 0
        stream.read()
    assert [call(other.api, "GET", "/v1/status", key)[0] for key in (ann, bo)] == [401, 200]
    assert "Færge" in run("name", fleet.folder).output and shown() == "Færge <b>"
    assert rename(bo, found["id"], "--remove").exit_code == 0
    eventually(lambda: shown() is None)
