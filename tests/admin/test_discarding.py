"""A `discard` that is cut short has reached its craft, or has not happened."""

import resource
import shutil
import signal
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from itertools import count, permutations
from types import SimpleNamespace

import pytest
from admin.test_fleet_life import run, save_lane
from calls import Caller, eventually, rows

from wakemap import rivals
from wakemap.admin import discarding
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.admin.publish import changing
from wakemap.area import Area
from wakemap.credentials import Bundle

SIDES = range(3), range(3, 6)


def generation_at(fleet, holder, craft):
    signed = b64decode(Caller(fleet.running, holder).get("/v1/roster")[1]["roster"])
    return Bundle.load(fleet.folder / "bundles/craft-000").open_roster(signed).generation(craft)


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


def test_a_repeat_outranks_a_discard_that_only_an_absent_craft_holds(tmp_path):
    first = Authority.create(tmp_path, 3, Area())
    first.reserve_discards({0})
    first.discard({0})
    with Authority.editing(tmp_path) as second:
        second.discard({0})
    signed = first.signed_roster(), second.signed_roster()
    held = rivals.opened(signed, Bundle.load(first.bundle_folder(0)).open_roster)
    assert held.roster == second.roster()


@pytest.mark.long
def test_it_says_so_if_its_craft_stops_before_it_confirms(make_fleet, monkeypatch):
    fleet = make_fleet(4)
    before_a_roster_is_sent(monkeypatch, lambda: fleet.kill(1, signal.SIGKILL), nth=1)
    failed = run("discard", fleet.folder, "craft-000", "craft-001", "craft-002")
    assert failed.exit_code == 1
    assert "Discard these again: craft-001, craft-002" in failed.output
    assert run("keys", fleet.folder).exit_code == 0
    assert [generation_at(fleet, 3, craft) for craft in range(3)] == [1, 0, 0]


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


def test_a_discard_that_one_copy_has_seen_confirmed_is_still_one_discard(tmp_path):
    authority = Authority.create(tmp_path, 3, Area())
    authority.discard({0})
    before = authority.roster()
    authority.confirm_discard(0)
    both = rivals.join(before, authority.roster())
    assert (both.generation(0), both.has_confirmed_discard(0)) == (1, True)


def copy_while_off(fleet, source, target, starting=3):
    for each in range(3):
        fleet.kill(each, signal.SIGTERM)
    for part in "data", "bundles":
        shutil.rmtree(target / part, ignore_errors=True)
        shutil.copytree(source / part, target / part)
    for each in range(starting):
        fleet.start(each)
    for each in range(3):
        Caller(fleet.running, each).status()


def lanes(craft, *ys):
    reads = (f"/v1/velocity?x=5400&y={y + 40}&period=all" for y in ys)
    return [bool(craft.get(read)[1].get("candidates")) for read in reads]


@pytest.mark.long
@pytest.mark.parametrize("has_saved", [True, False])
@pytest.mark.parametrize("told", [0, 1])
def test_keys_repeats_a_discard_after_a_restore_and_takes_no_later_row(
    make_fleet, tmp_path, has_saved, told
):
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
    waits = has_saved and told != 0
    assert (done.exit_code, "back on the map" in done.output) == (waits, waits)
    eventually(lambda: lanes(craft, 3000, 9000) == [waits, has_saved], 30)
    assert run("keys", fleet.folder).exit_code == 0
    assert generation_at(fleet, 0, 0) == 1
    eventually(lambda: lanes(craft, 3000, 9000) == [False, has_saved], 30)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    assert generation_at(fleet, 0, 0) == 2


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
        assert run(command, fleet.folder, "craft-003").exit_code == 0

    def save(batch):
        number = next(numbers)
        eventually(lambda: staying.put(feed, number, batch)[0] == 200)

    save_lane(SimpleNamespace(save=save), 9000.0)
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


def test_one_that_is_repeated_after_a_restore_is_not_repeated_again_by_a_spare(tmp_path):
    lost = Authority.create(tmp_path, 3, Area())
    restored = Authority(tmp_path)
    for authority in lost, restored:
        authority.discard({0}, confirmed=True)
    for pair in permutations((lost.roster(), restored.roster())):
        both = rivals.join(*pair)
        assert (both.generation(0), both.last_discard(0)) == (1, restored.roster().last_discard(0))


@pytest.mark.long
@pytest.mark.parametrize("told", [0, 1])
def test_it_is_also_dated_by_the_fleets_clocks(make_fleet, monkeypatch, told):
    fleet, began = make_fleet(3), time.time()
    monkeypatch.setattr("wakemap.admin.authority.time", SimpleNamespace(time=lambda: began + 900))
    api = fleet.running.craft[told].api
    assert run("discard", fleet.folder, "craft-000", "--late", "--api", api).exit_code == 0
    assert began < Authority(fleet.folder).roster().last_discard(0).craft_t < time.time()


@pytest.mark.long
def test_another_crafts_catching_up_is_no_sign_that_a_discard_was_undone(make_fleet):
    fleet = make_fleet(6, cuttable=True)
    token = Caller(fleet.running, 0).save(rows(5))["token"]
    Caller(fleet.running, 4).status(token)
    fleet.partition(SIDES)
    apis = [f"--api={craft.api}" for craft in fleet.running.craft]
    old = (bundle := fleet.folder / "bundles/craft-003/craft.json").read_bytes()
    assert run("discard", fleet.folder, "craft-000", apis[0]).exit_code == 0
    fleet.kill(3)
    shutil.rmtree(fleet.running.craft[3].data)
    bundle.write_bytes(old)
    fleet.start(3)
    far = Caller(fleet.running, 3)
    eventually(lambda: far.get("/v1/roster")[1].get("batch_ages_s"), 30)
    assert run("keys", fleet.folder, apis[3]).exit_code == 0
    assert generation_at(fleet, 3, 0) == 1


@pytest.mark.long
def test_keys_spares_the_later_rows_of_a_restored_craft_that_is_off(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, other = Caller(fleet.running, 0), Caller(fleet.running, 1)
    craft.save(rows(5))
    copy_while_off(fleet, fleet.folder, tmp_path)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder)
    other.status(craft.save(rows(5))["token"])
    for each in range(3):
        fleet.kill(each, signal.SIGTERM)
    fleet.start(1)
    eventually(lambda: other.get("/v1/roster")[0] == 200)
    assert "back on the map" in run("keys", fleet.folder).output
    assert generation_at(fleet, 1, 0) == 0


@pytest.mark.long
def test_keys_spares_them_too_if_the_disk_that_saved_them_is_lost(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft = Caller(fleet.running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    copy_while_off(fleet, tmp_path, fleet.folder)
    token = craft.save(rows(5))["token"]
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.start(0)
    craft.status(token)
    assert "back on the map" in run("keys", fleet.folder).output
    assert run("keys", fleet.folder).exit_code == 0
    assert generation_at(fleet, 0, 0) == 0
