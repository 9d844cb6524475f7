"""`wakemap replace`, and what `status` says of lost cards and sunk craft."""

import shutil
import subprocess

import pytest
from admin.commands import run
from calls import Caller, eventually, rows
from machines import Machines

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.cli._health import remedies


@pytest.mark.long
@pytest.mark.parametrize("runs", [True, False], ids=["on its new card", "off"])
def test_a_craft_that_lost_its_card_answers_again_while_its_keepers_are_laid_up(
    make_fleet, tmp_path, runs
):
    fleet = make_fleet(6)
    lost, other, before = Caller(fleet.running), Caller(fleet.running, 3), fleet.running.craft[0]
    for each in 3, 4, 5:
        fleet.kill(each)
    feed = lost.feed()
    token = lost.put(feed, 1, rows(5))[1]["token"]
    for each in 0, 1, 2:
        fleet.kill(each)
    for each in 3, 4, 5:
        fleet.start(each)
    fleet.wait_ready([3, 4, 5])
    shutil.rmtree(before.data)
    if runs:
        fleet.start(0)
        lost.save(rows(2))
        advice = "wakemap replace DIR craft-000 FILE.tar"
        eventually(lambda: advice in run("status", "--fleet", fleet.folder).output)

    done = run("replace", fleet.folder, "craft-000", archive := tmp_path / "new.tar")
    assert "craft-006 replaces craft-000" in done.output
    roster = Authority(fleet.folder).roster()
    assert roster.shuts_out(0) and (0 in roster.stolen) != runs
    fleet.kill(0)
    subprocess.run(["tar", "-C", tmp_path, "-xf", archive], check=True)
    own, at = before.command[:], before.command.index("--data")
    own[at - 1 : at + 2] = tmp_path / "bundles/craft-006", "--data", tmp_path / "data/craft-006"
    with subprocess.Popen(own) as process:
        try:
            assert lost.status()["craft"] == "craft-006"
            assert lost.get("/v1/status", token)[0] == 503
            assert lost.put(feed, 1, rows(5))[1]["state"] == "saved"
            fresh = lost.save(rows(1))["token"]
            for each in 1, 2:
                fleet.start(each)
            for craft in lost, other:
                assert craft.status(f"{token},{fresh}")["measurements"] == 6 + 2 * runs
        finally:
            process.terminate()


@pytest.mark.long
def test_the_new_craft_has_the_old_ones_host_even_in_a_fleet_of_three(tmp_path):
    hosts = "10.7.0.1", "10.7.0.2", "10.7.0.3"
    with Machines(tmp_path) as lan:
        lan.init(",".join(hosts))
        for machine, host in enumerate(hosts):
            lan.address(machine, host)
        lan.start(0, 1, 2)
        assert lan.joins(*hosts) == 15
        lan.craft[1].kill()
        assert lan.wakemap("replace", lan.fleet, "craft-001", "new.tar").returncode == 0
        lan.sh(1, "tar -xf new.tar")
        for kind in "bundles", "data":  # Where that machine looks for them.
            shutil.rmtree(place := lan.fleet / kind / "craft-001")
            (tmp_path / kind / "craft-003").rename(place)
        lan.start(1)
        assert lan.joins(*hosts) == 30
        assert (
            "craft-003"
            in lan.wakemap("status", "--fleet", lan.fleet, "--craft", "craft-003").stdout
        )


def test_bad_input_changes_nothing(tmp_path):
    Authority.create(folder := tmp_path / "fleet", 4, Area(), shore=1)
    run("retire", folder, "craft-003")
    before, archive = (folder / "fleet.json").read_bytes(), tmp_path / "new.tar"
    for arguments, cause in [
        (["craft-009", archive], "has no craft named"),
        (["craft-003", archive], "is retired"),
        (["shore-000", archive], "is a station"),
        (["craft-000", archive, "--name", "craft-001"], "already has"),
        (["craft-000", folder / "ca.pem"], "exists"),
        (["craft-000", tmp_path / "nowhere/new.tar"], "cannot be written"),
    ]:
        assert cause in run("replace", folder, *arguments).output
    assert (folder / "fleet.json").read_bytes() == before and not archive.exists()


def test_status_names_only_a_craft_that_has_been_gone_for_weeks():
    def member(name, days_ago, reachable=False, retired=False):
        last = days_ago is not None and 1.7e9 - days_ago * 86_400
        return {"name": name, "reachable": reachable, "retired": retired, "last_watched": last}

    members = [member("flying", 0, True), member("idle", 40, True), member("charging", 1)]
    members += [member("new", None), member("sold", 40, retired=True)]
    assert not [*remedies(members, {})]
    (advice,) = remedies([*members, member("sunk", 40)], {})
    assert ": sunk." in advice and "--stolen" in advice


@pytest.mark.parametrize("is_repeated", [False, True], ids=["keys", "replace"])
def test_one_that_was_cut_short_is_finished(tmp_path, monkeypatch, is_repeated):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    Authority.create(folder := tmp_path / "fleet", 4, Area())
    command = "replace", folder, "craft-003", (archive := tmp_path / "new.tar")
    with monkeypatch.context() as patch:
        patch.setattr(Authority, "shut_out", interrupt)
        assert run(*command).exit_code == 1
    assert (
        "craft-004 replaces craft-003" in run(*command if is_repeated else ("keys", folder)).output
    )
    assert Authority(folder).roster().shuts_out(3) and archive.exists()
    archive.unlink()
    assert run("keys", folder).exit_code == 0 and not archive.exists()


def test_packing_the_new_craft_finishes_one_that_was_cut_short(tmp_path, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    Authority.create(folder := tmp_path / "fleet", 4, Area())
    with monkeypatch.context() as patch:
        patch.setattr(Authority, "shut_out", interrupt)
        assert run("replace", folder, "craft-003", tmp_path / "new.tar").exit_code == 1
    assert run("pack", folder, "craft-004", tmp_path / "new.tar").exit_code == 0
    assert Authority(folder).roster().shuts_out(3)
