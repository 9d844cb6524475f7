"""What the map says about the fleet, and about its own link to a craft."""

import os
import re
import signal
import time

import numpy as np
import pytest
from map_screen import (
    ANSWERING,
    alter,
    await_water,
    on_screen,
    open_map,
    pixels,
    wakemap,
)
from map_screen import wakemap as run_command
from playwright.sync_api import expect
from straight_lanes import AREA, OPEN_WATER, crossing_lanes, send_lane

from wakemap import Operator, Sensor
from wakemap.lab.launcher import LocalFleet


@pytest.mark.long
def test_a_craft_that_stops_answering_makes_the_picture_stale(page, fleet):
    open_map(page, fleet, craft=2)
    os.kill(fleet.pid(2), signal.SIGSTOP)
    try:
        expect(page.locator("#link")).to_contain_text(re.compile(r"Stale for (9|\d\d) s"))
        expect(page.locator("#stale")).to_contain_text("not live")
        expect(page.locator("#legend li")).to_have_count(2)
        assert np.ptp(pixels(page, 4000, 4000), axis=1).max() < 12  # Grey.
        expect(page.get_by_role("button", name="Open at craft-000")).to_be_visible()
    finally:
        os.kill(fleet.pid(2), signal.SIGCONT)
    expect(page.locator("#link")).to_have_text(ANSWERING)
    expect(page.locator("#stale")).to_be_hidden()
    expect(page.locator("#reachable")).to_have_text("3 of 3 within reach")
    expect(page.locator("#events")).not_to_contain_text("out of reach")


@pytest.mark.long
def test_a_partition_a_new_lane_and_a_screen_that_never_goes_backwards(page, tmp_path):
    with crossing_lanes(tmp_path, craft=6, cuttable=True) as fleet:
        open_map(page, fleet)
        expect(page.locator("#reachable")).to_have_text("6 of 6 within reach")
        fleet.partition([[0, 2, 3], [1, 4, 5]])
        expect(page.locator("#split")).to_contain_text("3 of 6 craft out of reach")
        expect(page.locator("#roster .lost").first).to_have_attribute(
            "title", re.compile(r"craft-001: out of reach, data \d+ (s|min) old")
        )

        send_lane(fleet, 0, (4000, 6500), 14, 270)
        expect(page.locator("#events")).to_contain_text(re.compile(r"New pattern .*2(69|70|71)°T"))
        expect(page.locator("#legend .new")).to_have_count(1)

        # The same address now leads to a craft on the other side, which lacks the new lane.
        near, far = (fleet.running.craft[i].api for i in (0, 1))
        page.route(
            re.compile("/v1/"),
            lambda route: route.fulfill(
                response=route.fetch(url=route.request.url.replace(near, far))
            ),
        )
        expect(page.locator("#stale")).to_contain_text("lacks data that this screen has already")
        expect(page.locator("#legend li")).to_have_count(3)
        page.reload()
        expect(page.locator("#stale")).to_contain_text("lacks data that this screen has already")
        expect(page.locator("#legend li")).to_have_count(0)

        fleet.heal()
        expect(page.locator("#legend li")).to_have_count(3)
        expect(page.locator("#reachable")).to_have_text("6 of 6 within reach")
        expect(page.locator("#split")).to_be_hidden()
        page.unroute_all(behavior="ignoreErrors")


def members(fleet, craft):
    with Operator(fleet.running.craft[craft].api, fleet.running.operator_key) as operator:
        return operator.read("/v1/fleet")["craft"]


@pytest.mark.long
def test_dead_craft_are_never_shown_alive_and_ages_agree(page, tmp_path):
    with LocalFleet(tmp_path, 5, AREA) as fleet:
        open_map(page, fleet)
        expect(page.locator("#empty")).to_contain_text("wakemap feed")
        expect(page.locator("#reachable")).to_have_text("5 of 5 within reach")

        # Craft 0 misses the last batch of craft 4, and catches up on it after that craft's death.
        fleet.kill(0)
        old = {"t": [1_607_000_000], "x": [1000], "y": [1000], "vx": [1], "vy": [1]}
        with Sensor(fleet.running.craft[3].api, fleet.running.sensor_key) as sensor:
            sensor.send(old)
        token = send_lane(fleet, 4, (4000, 4000), 10, 90)
        with Operator(fleet.running.craft[1].api, fleet.running.operator_key) as operator:
            operator.include(token)
        fleet.kill(4)
        with page.expect_popup() as opened:
            page.get_by_role("button", name="Open at craft-001").click()
        with opened.value as tab:
            expect(tab.locator("#source")).to_have_text("as seen by craft-001")
            expect(tab.locator("#link")).to_have_text("Live")
            expect(tab.locator("#empty")).to_be_hidden()
            assert fleet.running.operator_key not in tab.url
        page.goto("about:blank")

        fleet.start(0)
        fleet.wait_ready([0])
        fleet.kill(2)
        fleet.kill(3)
        page.goto(fleet.running.craft[0].api)
        while not (dead := members(fleet, 0)[4])["confirmed"]:
            assert page.locator("#roster i").nth(4).get_attribute("class") in ("checking", "lost")
            page.wait_for_timeout(200)
        assert not dead["reachable"]
        here, there = (members(fleet, craft)[3:] for craft in (0, 1))
        assert [c["last_t"] for c in here] == pytest.approx([c["last_t"] for c in there], abs=30)
        assert here[0]["data_age_s"] == pytest.approx(time.time() - old["t"][0], abs=60)
        expect(page.locator("#reachable")).to_have_text("2 of 5 within reach")
        expect(page.locator("#link")).to_have_text("Cannot save")
        expect(page.locator("#split")).to_contain_text("Nothing can be saved")
        expect(page.locator("#absent")).to_contain_text("craft-004: out of reach, data")
        expect(page.locator("#events")).to_contain_text("craft-004: out of reach")

        wakemap("retire", fleet.folder, "craft-004")
        expect(page.locator("#absent")).to_contain_text("craft-004: retired")
        expect(page.locator("#events")).to_contain_text("craft-004: retired")
        expect(page.locator("#events")).not_to_contain_text("craft-004: within reach")


@pytest.mark.long
def test_a_sector_covers_all_of_a_crafts_streams(tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        row, streams = {"t": [time.time()], "vx": [1], "vy": [1]}, set()
        for at in 1000, 4000, 7000:
            if streams:  # Each boot has a stream of its own.
                fleet.kill(0)
                fleet.start(0)
                fleet.wait_ready([0])
            with Sensor(fleet.running.craft[0].api, fleet.running.sensor_key) as sensor:
                (receipt,) = sensor.submit(row | {"x": [at], "y": [at]})
                streams.add(receipt.result().stream)
        assert len(streams) == 3
        sector = members(fleet, 0)[0]["sector"]
        assert sector["x0"] <= 1000 < 7000 <= sector["x1"]


@pytest.mark.long
@pytest.mark.parametrize("gone", [{}, {"retired": True}], ids=["lost", "retired"])
def test_the_water_of_an_absent_craft_is_hatched(page, fleet, gone):
    def absent(reply):
        whole = {"sector": reply["area"], "data_age_s": 500, "reachable": False, "confirmed": True}
        reply["craft"].append(reply["craft"][0] | whole | {"name": "sunk"} | gone)

    open_map(page, fleet)
    await_water(page)
    plain = pixels(page, *OPEN_WATER).mean()
    alter(page, "fleet", absent)
    expect(page.locator("#absent").get_by_role("button")).to_have_text([re.compile("sunk")])
    assert pixels(page, *OPEN_WATER).mean() < plain - 2


@pytest.mark.long
def test_a_changed_key_is_no_outage(page, fleet):
    open_map(page, fleet)
    page.clock.install()
    page.route("**/v1/fleet", lambda route: route.fulfill(status=401, json={}), times=1)
    expect(page.locator("#unlock-why")).to_contain_text("key has changed")
    page.clock.fast_forward(60_000)
    expect(page.locator("#link")).to_have_text("Key needed")
    expect(page.locator("#stale")).to_be_hidden()
    page.get_by_label("Operator key").fill(fleet.running.operator_key)
    page.keyboard.press("Enter")
    expect(page.locator("#link")).to_have_text(ANSWERING)
    expect(page.locator("#events")).not_to_contain_text("not live")


@pytest.mark.long
def test_a_slow_link_is_no_outage(page, fleet):
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    slow = {"offline": False, "latency": 1400, "downloadThroughput": -1, "uploadThroughput": -1}
    page.context.new_cdp_session(page).send("Network.emulateNetworkConditions", slow)
    page.get_by_role("button", name="All time").click()  # A round with every read in it.
    for _ in range(2):
        with page.expect_response(re.compile("/v1/velocity.*period=all")):
            pass
    expect(page.locator("#events")).not_to_contain_text("not live")


@pytest.mark.long
def test_clicks_do_not_wait_for_the_lines(page, fleet):
    page.route(re.compile("/v1/flows"), lambda route: None)  # Never answered.
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    expect(page.locator("#probe table")).to_be_visible()


def test_three_hundred_craft_are_listed_and_the_page_still_answers(page, fleet):
    def many(reply):
        area, me = reply["area"], reply["craft"][0]
        lon, lat = (
            np.linspace(area["west"], area["east"], 21),
            np.linspace(area["south"], area["north"], 16),
        )
        reply["craft"] = [
            me
            | {"name": f"craft-{n:03d}", "reachable": n < 150, "confirmed": True}
            | {
                "sector": {
                    "west": lon[n // 15],
                    "east": lon[n // 15 + 1],
                    "south": lat[n % 15],
                    "north": lat[n % 15 + 1],
                }
            }
            for n in range(300)
        ]

    replies = alter(page, "fleet", many)
    open_map(page, fleet)
    expect(page.locator("#split")).to_contain_text("150 of 300 craft out of reach")
    expect(page.locator("#absent button")).to_have_count(150)
    last = page.get_by_role("button", name="craft-299: out of reach")
    last.focus()
    seen = len(replies)
    while len(replies) < seen + 2:
        page.wait_for_timeout(100)
    expect(last).to_be_focused()
    page.keyboard.press("Enter")
    expect(page).to_have_url(re.compile("view="))


@pytest.mark.long
def test_an_open_page_asks_for_the_new_key_once_the_old_one_is_dropped(page, tmp_path):
    with crossing_lanes(tmp_path) as fleet:
        open_map(page, fleet)
        for change in "--new", "--drop-old":
            run_command("keys", fleet.folder, change, "operator")
        expect(page.locator("#unlock-why")).to_contain_text("key has changed")
        page.get_by_label("Operator key").fill((fleet.folder / "operator.key").read_text().strip())
        page.keyboard.press("Enter")
        send_lane(fleet, 1, (4000, 6500), 14, 270)
        expect(page.locator("#legend li")).to_have_count(3)


@pytest.mark.long
def test_a_station_is_not_one_of_the_three_craft_that_a_save_takes(page, make_fleet):
    open_map(page, fleet := make_fleet(3, shore=1))
    fleet.kill(2)
    expect(page.locator("#link")).to_have_text("Cannot save", timeout=90_000)
    expect(page.locator("#split")).to_contain_text("Nothing can be saved")
