"""A `discard` that is cut short has reached its craft, or has not happened."""

import resource
import shutil
import signal
from base64 import b64decode
from itertools import count

import pytest
from admin.test_fleet_life import run, save_lane
from calls import Caller, eventually, rows

from wakemap import rivals
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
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
