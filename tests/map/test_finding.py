"""Searching for patterns, naming them, and keeping them in view, on a fleet with a closed lane."""

import gzip
import itertools
import re
import subprocess
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
from calls import call, eventually
from map_screen import EAST, NORTH, colour_of, legend_row, on_screen, open_map, wakemap
from playwright.sync_api import expect
from secured import caller, secure, trusting
from straight_lanes import AREA, crossing_lanes, send_lane

from wakemap.lab.launcher import LocalFleet

COUNT_ROWS = """
    const pipe = ReadableStream.prototype.pipeThrough;
    let rows = 0;
    ReadableStream.prototype.pipeThrough = function (through) {
        const transform = (chunk, out) => {
            rows += new TextDecoder().decode(chunk).split("\\n").filter((l) => l === "row").length;
            document.documentElement.dataset.rows = rows;
            out.enqueue(chunk);
        };
        return pipe.call(pipe.call(this, through), new TransformStream({ transform }));
    };"""
"""Tells how many rows of a download the page has taken in."""


@pytest.fixture(scope="module")
def lanes(tmp_path_factory):
    with crossing_lanes(tmp_path_factory.mktemp("lanes")) as fleet:
        yield secure(fleet)


@pytest.fixture
def page_of(browser, chromium, tmp_path_factory):
    """Over TLS, with certificates checked. Fails the test if a script throws."""
    errors = []

    def open_page(fleet):
        home = tmp_path_factory.mktemp("home")
        page = stack.enter_context(trusting(fleet.running.ca, home, browser, chromium)).new_page()
        page.on("pageerror", lambda error: errors.append(error))
        stack.callback(page.unroute_all, behavior="ignoreErrors")
        return page

    with ExitStack() as stack:
        yield open_page
    assert not errors


def listed(fleet, period="all"):
    return caller(fleet).get(f"/v1/patterns?period={period}")[1]["patterns"]


@pytest.mark.long
def test_a_dormant_route_is_found_by_any_words_and_wakes_as_no_news(page_of, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        page = page_of(secure(fleet))
        for ago_s in range(14_400, -1, -200):  # The eastward lane closes three hours ago.
            for knots, course in [(10, 90), (6, 0)][ago_s < 10_800 :]:
                send_lane(fleet, 0, (4000, 4000), knots, course, ago_s + 200)
        (closed,) = eventually(lambda: [p["id"] for p in listed(fleet) if p["state"] == "dormant"])
        wakemap("name", fleet.folder, closed, "Færge Åland-Côte Süd")
        open_map(page, fleet)
        expect(page.locator("#legend li")).to_have_count(1)
        for words in "sud aland", "COTE  faerge", "süd FÆRGE":
            page.get_by_label("Search the patterns").fill(words)
            expect(page.locator("#legend .dormant")).to_have_text(re.compile("Côte Süd"))
            expect(page.locator("#legend li")).to_have_count(1)
        page.keyboard.press("Enter")
        expect(page.locator("#picked")).to_contain_text("Only Færge")
        expect(page.get_by_role("button", name="All time")).to_have_attribute(
            "aria-pressed", "true"
        )

        page.goto("about:blank")
        open_map(page, fleet)
        expect(page.locator("#legend li")).to_have_count(1)
        send_lane(fleet, 0, (4000, 4000), 10, 90)
        expect(page.locator("#events")).to_contain_text("Côte Süd runs again")
        expect(page.locator("#events")).not_to_contain_text("New pattern")
        expect(page.locator("#legend .new")).to_have_count(0)


@pytest.mark.long
def test_a_name_needs_a_known_id_and_goes_by_the_id_that_is_shown(tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        for craft in (0, 1):  # Each knows the lane by an id of its own.
            token = send_lane(fleet, craft, (4000, 4000), 10, 90)
        caller(fleet).status(token)
        (pattern,) = eventually(lambda: [p for p in listed(fleet) if p["aliases"]])
        with pytest.raises(subprocess.CalledProcessError):
            wakemap("name", fleet.folder, "abcd2345", "Nowhere")
        assert "No pattern has a name" in wakemap("name", fleet.folder)
        wakemap("name", fleet.folder, pattern["aliases"][0], "Ferry")
        assert [(p["id"], p["name"]) for p in listed(fleet)] == [(pattern["id"], "Ferry")]
        wakemap("name", fleet.folder, pattern["id"], "Old ferry")
        wakemap("name", fleet.folder, pattern["aliases"][0], "New ferry")
        assert listed(fleet)[0]["name"] == "New ferry"
        assert "No pattern has a name" in wakemap("name", fleet.folder, pattern["id"], "--remove")
        assert listed(fleet)[0]["name"] is None


@pytest.mark.long
def test_the_panel_leaves_a_picked_pattern_in_view_and_escape_closes_one_thing(page_of, lanes):
    open_map(page := page_of(lanes), lanes)
    page.mouse.click(*on_screen(page, 7500, 4000))
    legend_row(page, EAST).click()
    panel, picked, menu = map(page.locator, ("#probe", "#picked", "#files"))
    water = page.locator("#map").bounding_box()
    for across in 0.1, 0.9:
        box = panel.bounding_box()
        assert box["x"] + box["width"] <= water["x"]
        page.mouse.click(water["x"] + across * water["width"], water["y"] + water["height"] / 2)
    page.get_by_label("Search the patterns").fill("craft")
    page.keyboard.press("Escape")
    expect(page.get_by_label("Search the patterns")).to_have_value("")
    page.get_by_role("button", name="Files").click()
    for gone, layers in enumerate([[menu, panel, picked]] * 4):
        assert [layer.is_visible() for layer in layers] == [n >= gone for n in range(3)]
        page.keyboard.press("Escape")


def test_flows_that_share_water_and_a_heading_differ_in_colour(page_of, lanes):
    reply, page = caller(lanes).get("/v1/patterns")[1], page_of(lanes)
    one = reply["patterns"][0] | {"name": None}
    reply["patterns"] = [one | {"id": f"p{n * 15}", "course": 60 + 15 * n} for n in range(4)]
    page.route(re.compile("/v1/patterns"), lambda route: route.fulfill(json=reply))
    open_map(page, lanes)
    expect(page.locator("#legend li")).to_have_count(4)
    colours = map(colour_of, page.locator("#legend button").all())
    assert min(np.linalg.norm(a - b) for a, b in itertools.combinations(colours, 2)) > 50


@pytest.mark.long
def test_the_grid_is_compressed(fleet):
    api, key = fleet.running.craft[0].api, fleet.running.operator_key
    plain = call(api, "GET", "/v1/grid.csv", key)[1]
    packed = call(api, "GET", "/v1/grid.csv", key, headers={"Accept-Encoding": "gzip"})[1]
    assert gzip.decompress(packed) == plain
    assert len(packed) < len(plain) / 2


@pytest.mark.long
def test_a_download_that_fails_says_so(page, fleet):
    page.route("**/v1/grid.csv*", lambda route: route.abort())
    open_map(page, fleet)
    page.get_by_role("button", name="Files").click()
    page.get_by_role("button", name="as CSV").click()
    expect(page.locator("#events")).to_contain_text("csv cannot be made")


@pytest.mark.long
def test_a_download_lasts_for_as_long_as_data_arrives(page, fleet):
    more = threading.Semaphore(0)

    class Trickle(BaseHTTPRequestHandler):
        def do_OPTIONS(self):
            self.send_response(200)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.send_header("Access-Control-Allow-Headers", "authorization,wakemap-token")
            self.send_header("Content-Type", "text/csv")
            self.end_headers()

        def do_GET(self):
            self.do_OPTIONS()
            for _ in range(5):
                self.wfile.write(b"row\n" * 1000)
                more.acquire(timeout=30)

    with ThreadingHTTPServer(("127.0.0.1", 0), Trickle) as slow:
        threading.Thread(target=slow.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{slow.server_port}/"
        page.route("**/v1/grid.csv*", lambda route: route.continue_(url=url))
        page.clock.install()
        page.add_init_script(COUNT_ROWS)
        open_map(page, fleet)
        page.get_by_role("button", name="Files").click()
        with page.expect_download() as download:
            page.get_by_role("button", name="as CSV").click()
            for part in range(1, 6):
                expect(page.locator("html")).to_have_attribute("data-rows", str(1000 * part))
                page.clock.fast_forward(60_000)
                more.release()
        slow.shutdown()
    assert download.value.path().read_bytes() == b"row\n" * 5000


@pytest.mark.long
def test_a_map_whose_sensors_are_silent_is_not_live(page_of, tmp_path):
    with LocalFleet(tmp_path, 3, AREA) as fleet:
        open_map(page := page_of(secure(fleet)), fleet)
        token = send_lane(fleet, 0, (4000, 4000), 6, 0, ago_s=800)
        expect(legend_row(page, NORTH)).to_be_visible()
        expect(page.locator("#link")).to_have_text("Live")  # Old rows, but they came just now.
        eventually(lambda: not caller(fleet).status(token)["holding_back"])
    with LocalFleet(tmp_path) as fleet:
        page.goto("about:blank")
        open_map(page, secure(fleet))
        expect(page.locator("#link")).to_have_text("Listening")  # Nobody knows when they came.
        expect(page.locator("#quiet")).to_be_hidden()
        expect(page.locator("#link")).to_have_text("Sensors silent", timeout=150_000)
        expect(page.locator("#quiet")).to_contain_text(
            re.compile(r"heard for (2 min|1\d\d s) or more")
        )
        expect(legend_row(page, NORTH)).to_be_visible()
        send_lane(fleet, 1, (4000, 4000), 10, 90, ago_s=800)
        expect(page.locator("#link")).to_have_text("Live")
        expect(page.locator("#quiet")).to_be_hidden()
        silent_s = lambda: caller(fleet).get("/v1/fleet")[1]["sensors_silent_s"]  # noqa: E731
        before_s = silent_s()
        time.sleep(1)
        assert silent_s() >= before_s + 1
