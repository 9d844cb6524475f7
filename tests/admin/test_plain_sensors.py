"""Discards and sensors that state no generation, as those that were written for release 0.8.0."""

import json
import shutil
import signal
import time

import pytest
from admin.commands import copy_while_off, generation_at, lane, lanes, run, save_lane
from calls import Caller, call, eventually, rows
from open_bugs import require

from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long
BAD, GOOD, MARK = 3000.0, 9000.0, 15000.0


@pytest.fixture(autouse=True)
def state(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(folder := tmp_path_factory.mktemp("state")))
    return folder


def discard(fleet, *options):
    require(run("discard", fleet.folder, "craft-000", *options).exit_code == 0)
    time.sleep(1)  # A generation gives only the command's second.


def put_lane(craft, feed, y, since_s=None, first=1):
    for number, batch in enumerate(lane(y), first):
        waited = {"waited_s": time.monotonic() - since_s} if since_s else {}
        require(craft.put(feed, number, batch | waited)[0] == 200)


def mapped(craft, y):
    """Once a later lane has reached the map."""
    save_lane(craft, MARK)
    craft.write("POST", "/v1/settle")
    eventually(lambda: not craft.status()["holding_back"] and lanes(craft, MARK)[0], 30)
    return lanes(craft, y)[0]


def bring_back(fleet):
    require(generation_at(fleet, 0, 0) == 0)
    require(run("keys", fleet.folder).exit_code == 0)
    eventually(lambda: generation_at(fleet, 0, 0))


def test_a_good_backlog_stays_when_keys_brings_a_discard_back(make_fleet, tmp_path, state):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    bad = craft.feed(), BAD, time.monotonic()
    discard(fleet)
    good = craft.feed(), GOOD, time.monotonic()
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    bring_back(fleet)
    for backlog in bad, good:
        put_lane(craft, *backlog)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


def refusal(fleet, method, path, body=None):
    status, reply, _ = call(
        fleet.running.craft[0].api, method, path, fleet.running.sensor_key, body
    )
    return status, reply.get("state"), "wakemap keys" in reply.get("error", "")


def test_status_and_healthz_show_that_a_craft_refuses_batches_until_it_is_reminded(
    make_fleet, tmp_path, state
):
    craft = Caller((fleet := make_fleet(3)).running, 0)

    def causes():
        replies = (craft.get(path)[1] for path in ("/healthz", "/v1/status"))
        return [reply.get("refuses_batches", "") for reply in replies]

    def status(*options):
        return run("status", "--fleet", fleet.folder, *options).output

    craft.status()
    assert causes() == ["", ""] and "Not saving" not in status()
    copy_while_off(fleet, fleet.folder, tmp_path)
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    craft.status()
    assert all("forgotten a discard" in its and "wakemap keys" in its for its in causes())
    assert f"Not saving    craft-000, craft-001, craft-002: {causes()[0]}" in status()
    assert json.loads(status("--json"))["not_saving"]["craft-002"] == causes()[0]
    for its in range(3):
        fleet.kill(its, signal.SIGTERM)
    fleet.start(0)
    eventually(lambda: craft.get("/healthz")[0] == 503)  # Alone, it answers no read either.
    assert "wakemap keys" in causes()[0] and "Not saving    craft-000: " in status()
    assert run("keys", fleet.folder).exit_code == 0
    assert causes() == ["", ""] and "Not saving" not in status()


@pytest.mark.parametrize("returns_by", ["command", "gossip"])
def test_a_fleet_that_may_have_forgotten_a_discard_takes_no_batch_until_a_command(
    make_fleet, tmp_path, state, returns_by
):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    put_lane(craft, feed := craft.feed(), BAD)
    copy_while_off(fleet, fleet.folder, tmp_path)
    discard(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    for _ in range(2):  # A restart does not end the doubt.
        assert refusal(fleet, "POST", "/v1/feeds") == (503, "refused", True)
        fresh = refusal(fleet, "PUT", f"/v1/feeds/{feed}/batches/6", rows())
        assert fresh == (429, "refused", True)
        assert craft.put(feed, 5, rows())[1]["state"] == "saved"
        fleet.kill(0, signal.SIGTERM)
        fleet.start(0)
        craft.status()
    told = fleet.running.craft[returns_by == "gossip"].api
    assert run("keys", fleet.folder, "--api", told).exit_code == 0
    save_lane(craft, GOOD)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


def put_images_back(fleet, copies, state, is_marked):
    """They are from before a discard, and have the machines' state too."""

    def keep():
        shutil.copytree(state, copies / "state")

    def back():
        shutil.rmtree(state)
        shutil.copytree(copies / "state", state)
        for craft in fleet.running.craft if is_marked else ():
            assert run("restored", craft.data).exit_code == 0

    copy_while_off(fleet, fleet.folder, copies, meanwhile=keep)
    discard(fleet)
    copy_while_off(fleet, copies, fleet.folder, meanwhile=back)


def test_so_do_images_of_whole_machines_that_are_marked(make_fleet, tmp_path, state, caplog):
    save_lane(craft := Caller((fleet := make_fleet(3)).running, 0), BAD)
    put_images_back(fleet, tmp_path, state, is_marked=True)
    for _ in range(2):
        assert refusal(fleet, "POST", "/v1/feeds") == (503, "refused", True)
        fleet.kill(0)
        fleet.start(0)
        craft.status()
    log = fleet.folder / "logs/craft-000.log"
    assert "run `wakemap keys" in log.read_text()
    assert run("keys", fleet.folder).exit_code == 0 and "forgotten" not in caplog.text
    save_lane(craft, GOOD)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)
    fleet.kill(0, signal.SIGTERM)
    fleet.start(0)
    craft.status()
    assert "wakemap keys" not in log.read_text().rpartition("serving http")[2]


def test_unmarked_ones_cannot_notice_so_the_command_says_it(make_fleet, tmp_path, state, caplog):
    save_lane(craft := Caller((fleet := make_fleet(3)).running, 0), BAD)
    put_images_back(fleet, tmp_path, state, is_marked=False)
    craft.save(rows())
    for _ in range(2):
        assert run("keys", fleet.folder).exit_code == 0
    assert caplog.text.count("craft-000 had forgotten its discard") == 1


def test_one_craft_on_a_new_machine_needs_no_command(make_fleet, tmp_path, state):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    save_lane(craft, BAD)
    shutil.copytree(bundle := fleet.folder / "bundles/craft-000", tmp_path / "old")
    discard(fleet)
    fleet.kill(0)
    for lost in bundle, fleet.running.craft[0].data, state:
        shutil.rmtree(lost)
    shutil.copytree(tmp_path / "old", bundle)
    fleet.start(0)
    save_lane(craft, GOOD)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


def test_nor_does_a_copy_of_the_whole_folder_that_up_runs(tmp_path, state):
    with LocalFleet(tmp_path / "first", 3) as fleet:
        save_lane(Caller(fleet.running, 0), BAD)
        discard(fleet)
    shutil.rmtree(state)
    assert run("restored", fleet.running.craft[0].data).exit_code == 0
    with LocalFleet(shutil.copytree(fleet.folder, tmp_path / "copy")) as fleet:
        save_lane(craft := Caller(fleet.running, 0), GOOD)
        assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


def test_a_backlog_that_the_clocks_disagree_on_is_refused_and_an_assumed_date_is_named(make_fleet):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    assert "dating" not in craft.save(rows())
    discard(fleet)
    assert craft.save(rows())["dating"] == "assumed"
    assert "dating" not in craft.save(rows(age_s=[0] * 3))
    fleet.kill(0, signal.SIGTERM)
    fleet.start(0)
    feed, backlog = craft.feed(), rows(t=[time.time() + 3000] * 3, age_s=[600] * 3)
    status, reply = craft.put(feed, 1, backlog)
    assert (status, reply["state"], "`generation`" in reply["error"]) == (422, "invalid", True)
    assert craft.put(feed, 1, backlog | {"generation": "0"})[0] == 200


def test_a_forgotten_discard_returns_with_the_next_command(make_fleet, tmp_path, state):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    save_lane(craft, BAD)
    copy_while_off(fleet, fleet.folder, tmp_path)
    craft.save(rows(5))
    discard(fleet)
    copy_while_off(fleet, tmp_path, fleet.folder, meanwhile=lambda: shutil.rmtree(state))
    bring_back(fleet)
    assert not mapped(craft, BAD)


def test_discarded_calls_without_ages_stay_so_when_repeated_after_a_restore(make_fleet, tmp_path):
    craft = Caller((fleet := make_fleet(3)).running, 0)
    copy_while_off(fleet, fleet.folder, tmp_path)
    put_lane(craft, feed := craft.feed(), BAD)
    discard(fleet)
    put_lane(craft, feed, GOOD, first=6)
    copy_while_off(fleet, tmp_path, fleet.folder)
    put_lane(craft, feed, BAD)
    put_lane(craft, feed, GOOD, first=6)
    assert (mapped(craft, GOOD), *lanes(craft, BAD)) == (True, False)


@pytest.mark.parametrize("is_late", [False, True])
def test_good_calls_in_doubt_stay_if_their_craft_retires_without_a_save(make_fleet, is_late):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    staying.status(leaving.save(rows(5))["token"])
    feed = leaving.feed()
    discard(fleet, *(("--late", "--api", fleet.running.craft[1].api) if is_late else ()))
    keys = "keys", fleet.folder, "--api", fleet.running.craft[1].api
    eventually(lambda: "heard of its discard" not in run(*keys).output)
    fleet.kill(0)
    require(run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0)
    put_lane(staying, feed, GOOD)
    assert mapped(staying, GOOD)


def test_if_it_retires_unheard_its_calls_are_taken_and_the_replies_say_so(make_fleet):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    staying.status(leaving.save(rows(5))["token"])
    feed = leaving.feed()
    fleet.kill(0)
    discard(fleet, "--late")
    assert "craft-000 has heard of its discard" in run("keys", fleet.folder).output
    require(run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0)
    replies = [staying.put(feed, *each)[1] for each in enumerate(lane(BAD), 1)]
    assert {reply["dating"] for reply in replies} == {"assumed"}
    assert not mapped(staying, BAD)
