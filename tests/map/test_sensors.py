"""Quiet water, a dead sensor and no sensor differ, alike on the page, in status and in metrics."""

import re
import time

import pytest
from calls import Caller, eventually, rows
from map_screen import inked, on_screen, open_map, wakemap
from playwright.sync_api import expect
from straight_lanes import AREA, send_lane

from wakemap import Sensor
from wakemap.lab.launcher import LocalFleet

QUIET = 2000, 6500


def watch(fleet, craft, columns=None, at=QUIET, ago_s=0, seconds=1):
    water = {"t": time.time() - ago_s, "seconds": seconds, "x": at[0], "y": at[1], "range_m": 1000}
    with Sensor(fleet.running.craft[craft].api, fleet.running.sensor_key) as sensor:
        sensor.send(columns, water)


def metric(fleet, craft, pattern):
    text = Caller(fleet.running, craft).get("/metrics")[1].decode()
    (found,) = re.findall(f"^wakemap_sensor_{pattern}$", text, re.MULTILINE)
    return found


def state(fleet, craft):
    return metric(fleet, craft, r'state\{state="(\w+)"\} 1.0')


def shown_s(page, part):
    expect(page.locator(part)).to_contain_text(age := re.compile(r"(\d+) s (?:ago|old)"))
    return int(age.search(page.locator(part).inner_text())[1])


@pytest.mark.long
def test_quiet_water_is_live_and_a_dead_sensor_is_named(page, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        send_lane(fleet, 0, (4000, 4000), 10, 90)
        until = time.monotonic() + 125
        while time.monotonic() < until:
            watch(fleet, 1)
            time.sleep(1)
        open_map(page, fleet, craft=2)
        expect(page.locator("#link")).to_have_text("Live")
        expect(page.locator("#quiet")).to_be_hidden()
        expect(page.locator("#absent button")).to_have_text([re.compile("-000.*sensor silent")])
        expect(page.locator("#roster .fresh")).to_have_attribute("title", re.compile("001.*alive"))
        table = wakemap("status", "--fleet", tmp_path)
        assert re.search(r"000 .* silent .*\n.*001 .* no vessels .*\n.*002 .* none ", table)
        assert [state(fleet, craft) for craft in range(3)] == ["silent", "quiet", "none"]
        assert float(metric(fleet, 1, "silent_seconds (.*)")) > 120


@pytest.mark.long
@pytest.mark.parametrize("speed", [0, 4])
def test_a_sensor_is_quiet_once_its_vessels_have_left(tmp_path, speed):
    def vessel(ago_s):
        row = {"t": time.time() - ago_s, "x": QUIET[0], "y": QUIET[1], "vx": speed, "vy": 0}
        return rows(**{name: [value] * 3 for name, value in row.items()})

    with LocalFleet(tmp_path, 3, AREA) as fleet:
        assert state(fleet, 0) == "none"
        watch(fleet, 0, vessel(300), ago_s=300)
        seen_at = time.monotonic()
        eventually(lambda: state(fleet, 0) == "traffic")
        for ago_s in range(290, 0, -10):
            watch(fleet, 0, ago_s=ago_s, seconds=10)
        eventually(lambda: state(fleet, 0) == "quiet")
        assert time.monotonic() - seen_at <= float(metric(fleet, 0, "silent_seconds (.*)"))
        for ago_s in 0, -20, -40:
            watch(fleet, 0, vessel(ago_s), ago_s=ago_s)
        eventually(lambda: state(fleet, 0) == "traffic")


@pytest.mark.long
def test_ages_go_by_the_crafts_clock_and_grow_while_it_does_not_answer(page, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        page.clock.set_system_time(time.time() - 5 * 3600)
        open_map(page, fleet)
        began = time.time()
        watch(fleet, 0, ago_s=10)
        page.mouse.click(*on_screen(page, *QUIET))
        assert 9 <= shown_s(page, "#probe") <= time.time() - began + 12

        send_lane(fleet, 0, (4000, 4000), 10, 90)
        expect(page.locator("#roster i").first).to_have_attribute("title", re.compile("s old"))
        page.mouse.move(*on_screen(page, 3000, 4000))
        shown_s(page, "#cursor")  # The page has heard of the lane's sector.
        page.route(re.compile("/v1/fleet"), lambda route: route.abort("connectionreset"))
        expect(page.locator("#stale")).to_be_visible()
        before = {part: shown_s(page, part) for part in ("#probe", "#cursor")}
        eventually(lambda: all(shown_s(page, part) > was for part, was in before.items()))


@pytest.mark.long
def test_a_watch_without_rows_makes_a_stopped_sensors_water_stale(page, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        stopped = rows(t=[time.time() - 400] * 3, x=[5000] * 3, y=[2000] * 3)
        watch(fleet, 1, stopped, at=(5000, 2000), ago_s=400)
        watch(fleet, 0)
        open_map(page, fleet)
        expect(page.locator("#water-key")).to_contain_text("Not watched lately")
        assert inked(page, "#water-watched", (5000, 2000)) > 0
        assert inked(page, "#water-watched", QUIET) == 0


@pytest.mark.long
@pytest.mark.parametrize("speed", [0, 15], ids=["standing", "on patrol"])
def test_a_lost_craft_that_saw_no_vessel_has_its_water_marked_with_an_age(page, tmp_path, speed):
    with LocalFleet(tmp_path, 4, AREA) as fleet:
        for ago_s in range(200, -1, -10):
            watch(fleet, 1, at=(QUIET[0] + speed * ago_s, QUIET[1]), ago_s=ago_s, seconds=10)
        craft = Caller(fleet.running)
        assert craft.write("POST", "/v1/settle")[0] == 202
        eventually(lambda: craft.status()["batches"] == 21 and not craft.status()["holding_back"])
        assert craft.get("/v1/fleet")[1]["craft"][1]["moves"] == bool(speed)
        open_map(page, fleet)
        beside = QUIET[0], QUIET[1] - 600
        assert inked(page, "#sectors", beside) == 0
        fleet.kill(1)
        expect(page.locator("#absent")).to_contain_text(re.compile(r"reach, data \d+ s old"))
        assert inked(page, "#sectors", beside) > 0.2
        assert inked(page, "#sectors", (4000, 2000)) == 0


@pytest.mark.long
def test_two_sectors_have_their_boxes_and_the_line_between_them_is_watched(page, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        for craft, (west, east) in enumerate([(333, 4000), (4000, 7777)]):
            sector = {"x": [west, east, east, west], "y": [1111, 1111, 7000, 7000]}
            with Sensor(fleet.running.craft[craft].api, fleet.running.sensor_key) as sensor:
                saved = sensor.send(watch={"t": time.time(), "seconds": 60, "polygon": sector})
            member = Caller(fleet.running).get("/v1/fleet", saved.token)[1]["craft"][craft]
            box = [member["last_water"][edge] for edge in ("x0", "y0", "x1", "y1")]
            assert box == pytest.approx([west, 1111, east, 7000], abs=30)
        open_map(page, fleet)
        page.locator("#map").press("Enter")
        expect(page.locator("#probe")).to_contain_text("Last watched")
