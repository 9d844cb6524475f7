"""Nothing covers, moves or forgets what the user is working on."""

import re

import pytest
from map_screen import NORTH, PHONE, alter, ask, inked, legend_row, on_screen, open_map
from playwright.sync_api import expect

pytestmark = pytest.mark.long
ACROSS = (4000, 5000), (4000, 3200)


def test_the_period_can_be_changed_beside_a_gates_panel(page, fleet):
    page.set_viewport_size({"width": 1100, "height": 700})
    open_map(page, fleet)
    ask(page, "cross a line", *ACROSS)
    page.get_by_role("button", name="All time").click()
    expect(page.locator("#probe-when")).to_have_text("All time")
    expect(page.locator(".pin")).to_have_count(2)


def test_back_from_a_pick_keeps_the_page_and_a_gate_drawn_since(page, fleet):
    open_map(page, fleet)
    page.evaluate("window.isTheSame = true")
    legend_row(page, NORTH).click()
    ask(page, "cross a line", *ACROSS)
    page.go_back()
    expect(page.locator("#picked")).to_be_hidden()
    expect(page).to_have_url(re.compile("gate="))
    expect(page.locator(".pin")).to_have_count(2)
    assert page.evaluate("window.isTheSame")


def test_the_list_is_sorted_by_its_vessels_but_not_under_the_pointer(page, fleet):
    def counted(reply):
        for pattern in reply["patterns"]:
            pattern.update(vessels=vessels[45 < pattern["course"] < 135], margin_cause=None)

    vessels, cells = [5, 3], page.locator("#legend .vessels")
    alter(page, "patterns", counted)
    open_map(page, fleet)
    expect(cells).to_have_text(["5.0", "3.0"])
    page.locator("#legend").hover()
    page.wait_for_function("document.querySelector('#legend:hover')")
    vessels[1] = 8
    expect(cells).to_have_text(["5.0", "8.0"])
    page.locator("#map").hover()
    expect(cells).to_have_text(["8.0", "5.0"])


@pytest.mark.parametrize("apart_px", [5, 13])
def test_a_gate_may_be_narrower_than_its_pins(page, fleet, apart_px):
    open_map(page, fleet)
    ask(page, "cross a line", (3000, 4000))
    x, y = on_screen(page, 3000, 4000)
    page.mouse.click(x, y + apart_px)
    expect(page.locator("#probe")).to_contain_text("All traffic")


def test_a_second_press_makes_no_second_download(page, fleet):
    held = []
    page.route("**/v1/grid.csv*", lambda route: held.append(route))
    open_map(page, fleet)
    legend_row(page, NORTH).click()
    for _ in range(2):
        page.get_by_role("button", name="Files").click()
        expect(page.get_by_text("Both hold all patterns")).to_be_visible()
        page.get_by_role("button", name="as CSV").click()
    with page.expect_response("**/v1/fleet"):
        expect(page.locator("#events li", has_text="Preparing")).to_have_count(2)
    (only,) = held
    with page.expect_download():
        only.fulfill(body="a,b")


def test_a_crafts_box_is_drawn_on_demand_and_goes_with_the_address(page, fleet):
    def boxed(reply):
        reply["craft"][0].update(sector=reply["area"], moves=False)

    def is_drawn():
        expect(page.locator("#reachable")).to_have_text("3 of 3 within reach")
        return inked(page, "#sectors", (4000, 8000)) > 0

    alter(page, "fleet", boxed)
    open_map(page, fleet)
    assert not is_drawn()
    page.get_by_role("button", name="Boxes").click()
    page.reload()
    assert is_drawn()


def test_a_phone_shows_one_alarm_at_a_time(page, fleet):
    def troubled(reply):
        reply["craft"].append(reply["craft"][0] | {"name": "sunk", "reachable": False})
        reply["sensors_silent_s"] = 1000

    alter(page, "fleet", troubled)
    page.set_viewport_size(PHONE)
    open_map(page, fleet)
    expect(page.locator("#split")).to_be_visible()
    expect(page.locator("#quiet")).to_be_hidden()
    page.locator("#split .close").click()
    expect(page.locator("#quiet")).to_be_visible()
