"""A `discard` that is cut short has reached its craft, or has not happened."""

import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from types import SimpleNamespace

import pytest
from admin.commands import copy_while_off, generation_at, lanes, run, save_lane
from calls import Caller, eventually, rows

from wakemap.admin import discarding
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.admin.publish import changing
from wakemap.area import Area

SIDES = range(3), range(3, 6)


def before_a_roster_is_sent(patch, act, nth=0):
    """The command makes one call to each craft, in the order of its arguments."""
    attempts, sent = Calls.attempts, count()

    async def one_by_one(calls, apis, **decree):
        made = []
        for api in apis:
            if decree and next(sent) == nth:
                act()
            made += await attempts(calls, [api], **decree)
        return made

    patch.setattr(Calls, "attempts", one_by_one)


def die():
    raise KeyboardInterrupt


@pytest.mark.parametrize("late", [(), ("--late",)])
@pytest.mark.long
def test_wherever_it_dies_no_discard_is_left_to_reach_its_craft_later(make_fleet, late):
    fleet = make_fleet(6, cuttable=True)
    fleet.partition(SIDES)
    apis = [f"--api={fleet.running.craft[craft].api}" for craft in (5, 0, 4)]
    heard = []
    for nth in range(4):
        with pytest.MonkeyPatch.context() as patch:
            before_a_roster_is_sent(patch, die, nth)
            assert run("discard", fleet.folder, "craft-000", "craft-004", *apis, *late).exit_code
        heard.append([generation_at(fleet, craft, craft) for craft in (0, 4)])
        assert run("keys", fleet.folder).exit_code == 0
        assert [generation_at(fleet, craft, craft) for craft in (0, 4)] == heard[-1]
    assert heard[0] == [0, 0] and all(heard[-1])


@pytest.mark.long
def test_it_shows_what_will_go_and_asks_only_at_a_terminal(make_fleet):
    fleet = make_fleet(3)
    Caller(fleet.running, 0).save(rows(7))
    command = sys.executable, "-m", "wakemap", "discard", fleet.folder, "craft-000"

    def typing(answer, *more):
        keyboard, terminal = os.openpty()
        with open(keyboard, "wb", buffering=0) as keys, open(terminal) as stdin:
            keys.write(answer)
            done = subprocess.run([*command, *more], stdin=stdin, capture_output=True, timeout=60)
        assert b"craft-000: 7 measurements" in done.stdout
        return done.returncode, generation_at(fleet, 0, 0)

    assert typing(b"\n") == (1, 0)
    (first, earlier), (second, later) = typing(b"y\n"), typing(b"", "--yes")
    assert first == second == 0 < earlier < later
    subprocess.run(command, stdin=subprocess.DEVNULL, check=True)
    assert generation_at(fleet, 0, 0) > later


@pytest.mark.long
def test_it_says_so_if_its_craft_stops_before_it_confirms(make_fleet, monkeypatch):
    fleet = make_fleet(4)
    before_a_roster_is_sent(monkeypatch, lambda: fleet.kill(1, signal.SIGKILL), nth=1)
    failed = run("discard", fleet.folder, "craft-000", "craft-001", "craft-002")
    assert failed.exit_code == 1
    assert "Discard these again: craft-001, craft-002" in failed.output
    assert run("keys", fleet.folder).exit_code == 0
    assert [generation_at(fleet, 3, craft) > 0 for craft in range(3)] == [True, False, False]


@pytest.mark.long
def test_a_craft_whose_disk_cannot_record_it_is_named(make_fleet):
    fleet = make_fleet(4)
    resource.prlimit(fleet.pid(0), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    assert "craft-000 may not be discarded" in run("discard", fleet.folder, "craft-000").output


@pytest.mark.long
def test_later_rows_outlast_a_cut_as_the_discard_is_sent_and_then_a_lost_disk(
    make_fleet, monkeypatch
):
    fleet = make_fleet(6, cuttable=True)
    craft, far = Caller(fleet.running, 0), Caller(fleet.running, 5)
    before_a_roster_is_sent(monkeypatch, lambda: fleet.partition(SIDES) or craft.save(rows()))
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    save_lane(craft, 9000.0)
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.heal()
    fleet.start(0)
    craft.status()
    eventually(lambda: far.get("/v1/velocity?x=5400&y=9040&period=all")[1]["candidates"], 15)


def test_it_is_refused_if_the_folder_knows_of_no_craft_to_ask(tmp_path):
    Authority.create(tmp_path, 3, Area())
    refused = run("discard", tmp_path, "craft-000")
    assert (refused.exit_code, "--api" in refused.output) == (1, True)
    assert not Authority(tmp_path).roster().discards


@pytest.mark.long
@pytest.mark.parametrize("has_saved", [True, False])
@pytest.mark.parametrize("told", [0, 1])
def test_a_discard_outlasts_a_restore_and_takes_no_later_row(make_fleet, tmp_path, has_saved, told):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    save_lane(craft, 3000.0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder)
    if has_saved:
        save_lane(craft, 9000.0)
        eventually(lambda: Caller(fleet.running, 1).status()["measurements"] == 2000)
    done = run("keys", fleet.folder, "--new", "sensor", "--api", fleet.running.craft[told].api)
    assert done.exit_code == 0
    eventually(lambda: lanes(craft, 3000, 9000) == [False, has_saved], 30)
    earlier = generation_at(fleet, 0, 0)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    assert generation_at(fleet, 0, 0) > earlier > 0


@pytest.mark.long
@pytest.mark.parametrize("commands", [("discard", "retire"), ("retire", "discard")])
def test_calls_that_another_saves_for_a_retired_craft_are_taken_only_by_a_later_discard(
    make_fleet, commands
):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 3), Caller(fleet.running, 0)
    staying.status(leaving.save(rows(5))["token"])
    feed, numbers = leaving.feed(), count(1)
    for command in commands:
        if command == "retire":
            stated = leaving.write("POST", "/v1/feeds")[1]["generation"]
        assert run(command, fleet.folder, "craft-003").exit_code == 0

    def save(batch):
        number = next(numbers)
        eventually(lambda: staying.put(feed, number, batch)[0] == 200)

    save_lane(SimpleNamespace(save=save), 9000.0, generation=stated)
    eventually(lambda: staying.status()["measurements"] == 1005)
    if commands[0] == "discard":
        eventually(lambda: lanes(staying, 9000) == [True], 30)
    else:
        staying.write("POST", "/v1/settle")
        time.sleep(3)
        assert staying.get("/v1/patterns?period=all")[1]["other"] == 1005


@pytest.mark.long
def test_each_row_in_flight_is_judged_against_the_command(make_fleet):
    """Calls 2 to 6 wait in the craft for call 1 while the discard comes."""
    fleet = make_fleet(3)
    craft, calls = Caller(fleet.running, 0), []
    feed, numbers = craft.feed(), count(2)
    with ThreadPoolExecutor(10) as pool, changing(fleet.folder, ()) as authority:
        sender = SimpleNamespace(
            save=lambda batch: (
                calls.append((n := next(numbers), batch)) or pool.submit(craft.put, feed, n, batch)
            )
        )
        save_lane(sender, 3000.0, age_s=[600] * 200)
        time.sleep(0.5)
        discarding.discard(authority, {0})
        craft.put(feed, 1, rows(5))
    for number, batch in calls:
        eventually(lambda n=number, its=batch: craft.put(feed, n, its)[0] == 200)
    save_lane(craft, 9000.0, age_s=[0] * 200)
    eventually(lambda: not craft.status()["holding_back"], 30)
    assert lanes(craft, 3000, 9000) == [False, True]
