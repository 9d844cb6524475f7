"""The map never shows an older picture, or one of another period, without saying so."""

import re
import shutil
import time

import pytest
from calls import Caller, eventually
from map_screen import ANSWERING, EAST, NORTH, alter, legend_row, open_map
from playwright.sync_api import expect
from straight_lanes import AREA, crossing_lanes, send_lane

from wakemap.lab.launcher import LocalFleet


def refuse(route):
    route.fulfill(status=503, json={"error": "this craft is catching up"})


def open_at(page, name):
    """Its own craft is made to refuse, so that others are offered."""
    page.route(re.compile("/v1/"), refuse)
    with page.expect_popup() as opened:
        page.get_by_role("button", name=f"Open at {name}").click()
    return opened.value


@pytest.mark.long
def test_going_back_to_a_craft_that_is_behind_shows_no_older_picture(page, tmp_path):
    with crossing_lanes(tmp_path, craft=6, cuttable=True) as fleet:
        fleet.partition([[0, 4, 5], [1, 2, 3]])
        for craft, offered in (0, "craft-001"), (1, "craft-000"):
            page.context.route(f"{fleet.running.craft[craft].api}/v1/fleet", listing_only(offered))
        open_map(page, fleet)
        second = open_at(page, "craft-001")
        send_lane(fleet, 1, (4000, 6500), 14, 270)
        expect(second.locator("#legend li")).to_have_count(3)
        third = open_at(second, "craft-000")
        expect(third.locator("#stale")).to_contain_text("lacks data that this screen has already")
        assert "token" not in third.url
        third.get_by_role("button", name="Show its older view").click()
        expect(third.locator("#legend li")).to_have_count(2)
        page.context.unroute_all(behavior="ignoreErrors")


def listing_only(offered):
    """Only three craft are offered, so the others lose their addresses."""

    def handle(route):
        reply = route.fetch()
        listing = reply.json()
        for craft in listing.get("craft", ()):
            craft["api"] = craft["api"] if craft["name"] == offered else None
        route.fulfill(response=reply, json=listing)

    return handle


@pytest.mark.long
def test_a_fleet_that_has_heard_no_sensor_is_not_live(page, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        open_map(page, fleet)
        expect(page.locator("#link")).to_have_text("Listening")
        send_lane(fleet, 1, (4000, 4000), 10, 90)
        expect(page.locator("#link")).to_have_text("Live")


@pytest.mark.long
def test_old_rows_are_no_long_silence_after_a_restart(tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        send_lane(fleet, 0, (4000, 4000), 10, 90, ago_s=10**8)
        fleet.kill(0)
        fleet.start(0)
        fleet.wait_ready([0])
        assert Caller(fleet.running).get("/v1/fleet")[1]["sensors_silent_s"] < 600


@pytest.mark.long
def test_lines_that_cannot_be_read_are_said_to_be_old(page, fleet):
    page.route(re.compile("/v1/flows"), lambda route: route.abort("connectionreset"))
    open_map(page, fleet)
    expect(page.locator("#old-lines")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#old-lines")).to_be_hidden()
    expect(page.locator("#flow-lines")).to_be_visible()


@pytest.mark.long
def test_the_present_is_not_shown_under_all_time(page, fleet):
    open_map(page, fleet)
    expect(page.locator("#flow-lines")).to_be_visible()
    page.route(re.compile("/v1/"), refuse)
    expect(page.locator("#stale")).to_be_visible()
    page.get_by_role("button", name="All time").click()
    expect(page.locator("#legend")).to_be_hidden()
    expect(page.locator("#flow-lines")).to_be_hidden()
    page.get_by_role("button", name="Now").click()
    expect(page.locator("#legend")).to_be_visible()
    expect(page.locator("#flow-lines")).to_be_visible()


@pytest.mark.long
def test_other_craft_are_offered_after_a_reload_at_one_that_refuses(page, fleet):
    open_map(page, fleet)
    page.route(re.compile("/v1/"), refuse)
    page.reload()
    expect(page.get_by_role("button", name="Open at craft-001")).to_be_visible()


def test_a_key_in_the_query_leaves_the_address(page, fleet):
    page.goto(f"{fleet.running.craft[0].api}/?key={fleet.running.operator_key}&from=desk")
    expect(page.locator("#link")).to_have_text(ANSWERING)
    assert fleet.running.operator_key not in page.url
    assert "?from=desk" in page.url


@pytest.mark.long
def test_a_fleet_that_is_restored_from_copies_has_heard_no_sensor(tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        token = send_lane(fleet, 0, (4000, 4000), 10, 90, ago_s=10**6)
        for index in range(3):
            Caller(fleet.running, index).status(token)
        eventually(lambda: not Caller(fleet.running).status()["holding_back"])
    (tmp_path / "data").rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", tmp_path / "data")
    with LocalFleet(tmp_path) as fleet:
        callers = [Caller(fleet.running, index) for index in range(3)]
        for _ in range(20):
            assert not any(craft.get("/v1/fleet")[1].get("sensors_heard") for craft in callers)
            time.sleep(0.2)
        token = send_lane(fleet, 0, (4000, 4000), 6, 0, ago_s=10**6)
        eventually(lambda: callers[0].get("/v1/fleet", token)[1].get("sensors_heard"))


@pytest.mark.long
@pytest.mark.parametrize(("watched", "counts"), [(1, ("9.0", "1.0")), (0, ("?", "1.0"))])
def test_the_lists_vessels_are_those_of_the_chosen_hour(page, fleet, watched, counts):
    def rush(reply):
        for each in reply["patterns"]:
            is_east = abs(each["course"] - 90) < 5
            each |= {"vessels": 9, "watched": watched} if is_east else {"vessels": 1, "watched": 1}
            each["margin_cause"] = None

    alter(page, "patterns.at", rush)
    open_map(page, fleet)
    page.get_by_role("button", name="Hour", exact=True).click()
    for course, count in zip((EAST, NORTH), counts, strict=True):
        expect(legend_row(page, course).locator(".vessels")).to_have_text(count)


@pytest.mark.long
@pytest.mark.parametrize("event", ["has left the list", "merged into"])
def test_no_pattern_leaves_the_list_or_returns_without_an_event(page, fleet, event):
    def drop(reply):
        gone = reply["patterns"].pop()["id"]
        reply["patterns"][0]["aliases"] = [gone] if event == "merged into" else []

    open_map(page, fleet)
    expect(page.locator("#legend li")).to_have_count(2)
    alter(page, "patterns", drop)
    alter(page, "fleet", lambda reply: reply.update(digest="another"))
    expect(page.locator("#events")).to_contain_text(event)
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#events")).to_contain_text("is back in the list")
    expect(page.locator("#events")).not_to_contain_text("New pattern")
