"""`wakemap bench` and `wakemap sim` against real craft."""

import json
import subprocess
import sys

import pytest
from calls import Caller, eventually, rows

PROGRAM = "-m", "wakemap"
SHORT_SORTIES = """
from dataclasses import replace
from wakemap import cli
from wakemap.lab.worlds import KINDS
KINDS["patrol"] = replace(KINDS["patrol"], cycle_s=70)
cli.main()
"""
SHORT = ("--size-km", "5", "--world", "fields4", "--operators", "2")


def wakemap(*arguments, input=""):
    command = [sys.executable, *PROGRAM, *map(str, arguments)]
    return subprocess.run(command, input=input, capture_output=True, text=True, timeout=300)


def report_of(*arguments):
    done = wakemap("bench", *arguments, "--json")
    if "private network:" in done.stderr or "rivals need" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout), done.stderr


@pytest.mark.long
def test_measures_a_fleet_and_its_rivals_on_the_same_traffic():
    report, text = report_of(*SHORT, "--craft", 4, "--seconds", 3, "--sample", 2, "--rivals")
    for run in (report["wakemap"], *report["rivals"].values()):
        assert run["batches"] == {"saved": 12}
        assert run["measurements"] == 2400
        assert run["phases"]["warm"]["freshness"]["count"] == 4
        assert run["phases"]["warm"]["freshness"]["misses"] == 0
        assert run["phases"]["warm"]["radio"]["source"] == "kernel"
    assert report["radio_ratios"]["gossip"] > report["radio_ratios"]["nats"] > 0
    assert report["wakemap"]["accuracy"]["true_patterns"] == 4
    assert len(text[text.rindex("\n\n") :]) < 1800


@pytest.mark.long
def test_on_radios_the_load_is_the_channel_and_rivals_get_the_same_radios():
    report, _ = report_of(*SHORT, "--craft", 6, "--seconds", 3, "--range-km", 5, "--rivals")
    assert list(report["rivals"]) == ["flooding", "pull"]
    for run in (report["wakemap"], *report["rivals"].values()):
        radio = run["phases"]["warm"]["radio"]
        assert run["batches"] == {"saved": 18} and radio["source"] == "air"
        assert radio["received"]["busiest_kbit_s"] > radio["sent"]["busiest_kbit_s"] > 0


@pytest.mark.long
def test_a_cold_start_of_moving_craft_of_which_one_is_always_off():
    events = "--cold-start", "--speed", 10, "--off", 0.15, "--warm-up", 10, "--seconds", 21
    run = report_of(*SHORT, "--craft", 6, "--range-km", 8, "--loss", 0.02, *events)[0]["wakemap"]
    assert (run["returns"]["count"], run["verdict"]["craft"]) == (1, 5)
    assert run["phases"]["warm"]["freshness"]["misses"] == 0


@pytest.mark.long
def test_a_craft_is_off_at_its_dock_and_is_timed_from_its_take_off(monkeypatch):
    monkeypatch.setitem(globals(), "PROGRAM", ("-c", SHORT_SORTIES))
    events = "--world", "patrol", "--range-km", 8, "--seconds", 19
    report, text = report_of(*SHORT, "--craft", 7, *events)
    run, docked = report["wakemap"], len(report["plan"]["docked"])
    assert docked >= 2 and run["verdict"]["craft"] == 7 - docked - 1  # Two land, and one takes off.
    assert run["current"]["take-off"]["count"] == run["returns"]["count"] == 1
    assert 0 < run["current"]["take-off"]["max_ms"] < 30_000 and "take-off   current" in text
    assert run["phases"]["warm"]["freshness"]["misses"] == 0 and run["batches"]["saved"] > 60


@pytest.mark.long
def test_an_old_fleet_goes_on_from_its_bodies_and_ends_with_a_power_cut(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    events = "--age", 0.1, "--seconds", 3, "--ending", "power-cut"
    run = report_of(*SHORT, "--craft", 4, *events)[0]["wakemap"]
    assert run["batches"] == {"saved": 32} and run["ended_s"] < 30
    assert len([*tmp_path.glob("wakemap/aged-*")]) == 1


@pytest.mark.parametrize(
    ("options", "why"),
    [
        (["--loss", 0.1], "add --range-km"),
        (["--duty", 2.8], "add --range-km"),
        (["--range-km", 5, "--world", "patrol", "--off", 0.2], "land by themselves"),
        (["--speed", 10], "add --range-km"),
        (["--range-km", 0.5], "Give a longer range"),
    ],
)
def test_radios_that_could_not_work_are_refused(options, why):
    done = wakemap("bench", *options)
    assert done.returncode and (why in done.stderr or "private network:" in done.stderr)


@pytest.mark.long
def test_counts_stay_exact_through_a_kill_and_a_restart():
    kill = ("--kill", 0.2, "--restart-after", 0.5)
    run = report_of(*SHORT, "--craft", 5, "--seconds", 4, *kill)[0]["wakemap"]
    assert run["batches"] == {"saved": 20}
    assert (run["watched_craft"], run["verdict"]["craft"]) == (4, 5)


@pytest.mark.long
def test_a_ramp_spares_the_warm_phase_nothing():
    ramp = ("--seconds", 5, "--warm-up", 3, "--ramp", 3)
    phases = report_of(*SHORT, "--craft", 4, *ramp)[0]["wakemap"]["phases"]
    assert 0 < phases["cold"]["save"]["count"] < 12
    assert phases["warm"]["save"]["count"] == 8


@pytest.mark.long
def test_sim_then_bench_on_a_running_fleet(make_fleet):
    folder = make_fleet(3).folder
    sent = wakemap("sim", "--fleet", folder, "--seconds", 5, "--fast", "--check")
    assert sent.returncode == 0, sent.stderr
    assert "3,000 measurements; batches: 15 saved" in sent.stdout

    run = report_of("--fleet", folder, "--seconds", 3, "--operators", 1)[0]["wakemap"]
    warm = run["phases"]["warm"]
    assert run["measurements"] == 1800
    assert (warm["radio"]["source"], warm["usage"]["source"]) == ("metrics", "metrics")
    assert warm["radio"]["sent"]["busiest_kbit_s"] > 0
    assert warm["freshness"]["misses"] == 0
    assert run["accuracy"] is None


@pytest.mark.long
def test_simulated_traffic_is_sent_to_a_fleet_with_real_data_only_on_a_yes(make_fleet):
    fleet = make_fleet(3)
    sim = ["sim", "--fleet", str(fleet.folder), "--seconds", "1", "--fast"]
    token = Caller(fleet.running, 1).save(rows(5))["token"]
    craft = Caller(fleet.running)
    craft.status(token)
    bench, chaos = ["bench", *sim[1:3]], ["chaos", *sim[1:5]]
    for command, answer in (sim, ""), (sim, "n\n"), (bench, "\n"), (chaos, ""):
        refused = wakemap(*command, input=answer)
        assert refused.returncode == 1
        assert "holds 5 real measurements" in refused.stderr and "--yes" in refused.stderr
    assert craft.status()["measurements"] == 5
    assert wakemap(*sim, input="y\n").returncode == wakemap(*sim, "--yes").returncode == 0
    eventually(lambda: craft.status()["measurements"] == 1205)


@pytest.mark.long
def test_a_trial_fleet_takes_one_fault_run_after_another_unasked(make_fleet, tmp_path):
    fleet = make_fleet(3)
    for out in "first", "second":
        chaos = ["chaos", "--fleet", str(fleet.folder), "--seconds", "2", "--out", tmp_path / out]
        assert (done := wakemap(*chaos, input="")).returncode == 0, done.stdout + done.stderr


def test_options_that_need_a_new_fleet_are_refused_with_a_running_one(tmp_path):
    done = wakemap("bench", "--fleet", tmp_path, "--kill", 0.1)
    assert done.returncode == 2
    assert "need a new fleet" in done.stderr


@pytest.mark.long
def test_a_craft_that_is_held_to_part_of_a_core_still_answers_and_is_let_go():
    options = "--craft", 3, "--seconds", 8, "--warm-up", 0, "--operators", 1, "--core-share", 0.5
    report, _ = report_of(*options, "--world", "lanes")
    queries = report["wakemap"]["phases"]["warm"]["queries"]
    assert [queries[kind]["count"] for kind in ("point", "large", "decoded")] == [20, 1, 1]
    assert not any(kind["misses"] for kind in queries.values())
