"""`wakemap retire` on real craft: when it ends, all that it did not name may be switched off."""

import json
import shutil
from contextlib import contextmanager
from random import Random

import pytest
from calls import Caller, eventually, rows
from click.testing import CliRunner
from machines import Machines

from wakemap.admin import publish
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.admin.folder import seeds_of
from wakemap.cli import _wakemap
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.storage.store import CHECKPOINTED, Store
from wakemap.replication import Effects
from wakemap.replication.state.cold import Cold
from wakemap.replication.state.links import WINDOW, name_of

pytestmark = pytest.mark.long
ISLAND = "craft-000", "craft-001", "craft-002"


def run(*arguments):
    return CliRunner().invoke(_wakemap, list(map(str, arguments)))


@pytest.fixture
def split(make_fleet):
    """The first three craft of six are an island, and have saved five rows there."""
    fleet = make_fleet(6, cuttable=True)
    fleet.partition([range(3), range(3, 6)])
    eventually(lambda: len(Caller(fleet.running).status()["unreachable"]) == 3)
    Caller(fleet.running).save(rows(5))
    return fleet


def staying(fleet):
    return "--api", fleet.running.craft[5].api


def counts_without_the_island(fleet):
    """After a power cut that comes before any checkpoint."""
    name = Bundle.load(fleet.folder / "bundles/craft-000").fleet
    for craft in range(6):
        fleet.kill(craft)
    for craft in range(3, 6):
        data = fleet.folder / f"data/craft-00{craft}"
        (data / "checkpoint").unlink(missing_ok=True)
        with Store(data, f"{name}/{craft}") as disk:
            disk.commit({CHECKPOINTED: b""})
        fleet.start(craft)
    eventually(lambda: Caller(fleet.running, 5).status()["measurements"] == 5)
    return eventually(lambda: Caller(fleet.running, 5).status()["totals"], 10)["cells"][0] > 0


def test_the_command_carries_what_craft_in_its_reach_cannot_send(split):
    assert "Not handed over" not in run("retire", split.folder, *ISLAND).output
    assert not Authority(split.folder).roster().handing_over
    assert counts_without_the_island(split)


def test_the_command_carries_a_month_of_pieces_in_small_replies(split, monkeypatch):
    """Two for each of 18 boots a day, of this craft and two that it keeps for."""
    fleet = Bundle.load(split.folder / "bundles/craft-000").fleet
    random = Random(0)
    pieces = {name_of(b"o", 0, n.to_bytes(2)): random.randbytes(7000) for n in range(3240)}

    @contextmanager
    def cold_of(craft):
        split.kill(craft)
        with Store(split.folder / f"data/craft-00{craft}", f"{fleet}/{craft}") as disk:
            yield Cold(disk.records, io := Effects(0.0, random, disk.shelf), WINDOW)
            disk.commit(io.take_commit() or {})

    with cold_of(0) as cold:
        for name, piece in pieces.items():
            cold.put(name, piece)
    split.start(0)
    Caller(split.running).status()
    attempts, sizes = Calls.attempts, []

    async def measured(*arguments, **decree):
        found = await attempts(*arguments, **decree)
        sizes.extend(sum(map(len, its.reply.get("bequest") or ())) for its in found)
        return found

    monkeypatch.setattr(Calls, "attempts", measured)
    assert "Not handed over" not in run("retire", split.folder, *ISLAND[:2]).output
    assert 0 < max(sizes) < 200_000
    for heir in range(2, 5):
        with cold_of(heir) as cold:
            assert dict(cold.named(pieces)) == pieces


def test_one_heir_on_the_island_is_not_enough(split):
    assert "Not handed over" not in run("retire", split.folder, *ISLAND[1:]).output
    assert counts_without_the_island(split)


def test_craft_out_of_reach_are_named_and_hand_over_when_they_return(split):
    result = run("retire", split.folder, *ISLAND, *staying(split))
    assert result.exit_code == 0
    assert f"Not handed over yet: {', '.join(ISLAND)}" in result.output
    split.heal()
    eventually(lambda: "Not" not in run("retire", split.folder, *ISLAND, *staying(split)).output)
    assert counts_without_the_island(split)


def test_a_command_that_is_cut_short_is_finished_by_keys(split, monkeypatch):
    def lose_the_fleet(*_):
        raise WakemapError("the link is down")

    with monkeypatch.context() as patch:
        patch.setattr(publish, "_spread", lose_the_fleet)
        assert "recorded" in run("retire", split.folder, *ISLAND).output
    split.heal()
    assert run("keys", split.folder).exit_code == 0
    eventually(
        lambda: run("keys", split.folder) and not Authority(split.folder).roster().handing_over
    )
    assert counts_without_the_island(split)


@pytest.mark.parametrize("calls", [1, 4, 7])
def test_a_power_cut_at_any_call_of_the_command_loses_nothing(split, monkeypatch, calls):
    attempts, left = Calls.attempts, [calls]

    async def until_the_power_goes(self, *arguments, **decree):
        replies = await attempts(self, *arguments, **decree)
        left[0] -= bool(decree) or left[0] < calls
        if not left[0]:
            for craft in range(6):
                split.kill(craft)
            raise WakemapError("the power is cut")
        return replies

    with monkeypatch.context() as patch:
        patch.setattr(Calls, "attempts", until_the_power_goes)
        assert "the power is cut" in run("retire", split.folder, *ISLAND).output
    split.heal()
    for craft in range(6):
        split.start(craft)
    eventually(
        lambda: run("keys", split.folder) and not Authority(split.folder).roster().handing_over,
        within_s=40,
    )
    assert counts_without_the_island(split)


def test_stolen_craft_are_shut_out_at_once(split):
    result = run("retire", split.folder, *ISLAND, "--stolen")
    assert "only retired craft hold is lost" in result.output
    split.heal()
    eventually(lambda: "retired" in Caller(split.running).get("/v1/status")[1].get("error", ""))
    assert Caller(split.running, 5).status()["measurements"] == 0


def test_the_leaving_craft_alone_passes_the_roster_on_unless_it_is_stolen(make_fleet):
    fleet = make_fleet(4)
    command = "retire", fleet.folder, "craft-000", "--api", fleet.running.craft[0].api
    assert "give another" in run(*command, "--stolen").output
    assert not Authority(fleet.folder).roster().retired
    assert run(*command).exit_code == 0
    eventually(lambda: Caller(fleet.running, 3).status()["retired"] == ["craft-000"])


def test_any_three_craft_find_each_other(tmp_path):
    with Machines(tmp_path) as lan:
        hosts = [f"10.7.0.{100 + craft}" for craft in range(20)]
        lan.init(",".join(hosts))
        for machine, craft in enumerate(strangers := (4, 11, 17)):
            assert not {*seeds_of(craft, [*range(20)])} & {*strangers}
            lan.address(machine, hosts[craft])
            for kind in ("bundles", "data"):
                shutil.rmtree(place := lan.fleet / kind / f"craft-00{machine}")
                (lan.fleet / kind / f"craft-{craft:03}").rename(place)
        lan.start(0, 1, 2)
        assert lan.joins(*(hosts[craft] for craft in strangers)) == 15


def test_an_added_craft_joins_though_all_its_seeds_have_left(tmp_path):
    with Machines(tmp_path) as lan:
        hosts = "10.7.0.1", "10.7.0.2", "10.7.0.3"
        for machine, host in enumerate(hosts):
            lan.address(machine, host)
        lan.init(",".join([*hosts[:2], "10.7.0.9"]))
        with Authority.editing(lan.fleet) as authority:
            authority.provision(added := authority.add(None, hosts[2]))
            authority.retire(2)
            authority.save()
        for kind in ("bundles", "data"):  # The third machine runs the added craft.
            shutil.rmtree(lan.fleet / kind / "craft-002")
            (lan.fleet / kind / f"craft-00{added}").rename(lan.fleet / kind / "craft-002")
        for craft in range(3):
            bundle = json.loads(
                (path := lan.fleet / f"bundles/craft-00{craft}/craft.json").read_text()
            )
            seeds = ["10.7.0.9:7403", *[f"{hosts[0]}:7403"] * (craft == 1)]
            path.write_text(json.dumps(bundle | {"seeds": seeds, "packed_hosts": ""}))
        lan.start(0, 1, 2)
        assert lan.joins(*hosts) == 15
