"""The map tells water that nobody watched from empty water, and gives stale water's age."""

import numpy as np
import pytest
from calls import eventually
from map_screen import ANSWERING, PHONE, alter, inked, on_screen, open_map, pixels
from playwright.sync_api import expect
from watched_water import BUSY, EMPTY, STALE, UNWATCHED, watched_water


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with watched_water(tmp_path_factory.mktemp("water")) as (fleet, _):
        yield fleet


@pytest.mark.long
def test_unwatched_water_is_hatched_and_stale_water_dotted_with_its_age(page, fleet):
    open_map(page, fleet)
    expect(page.locator("#water-key")).to_have_text("Not watchedNot watched lately")
    busy, empty, stale, unwatched = (
        inked(page, "#water-watched", at) for at in (BUSY, EMPTY, STALE, UNWATCHED)
    )
    assert busy == empty == 0 < stale < unwatched
    said = {UNWATCHED: "Not watched.", STALE: "Last watched 3 h ago", EMPTY: "no moving traffic"}
    for at, text in said.items():
        page.mouse.click(*on_screen(page, *at))
        expect(page.locator("#probe")).to_contain_text(text)
        page.keyboard.press("Escape")


@pytest.mark.long
def test_density_is_shaded_on_demand_and_goes_with_the_address(page, fleet):
    open_map(page, fleet)
    expect(page.locator("#water-key")).to_contain_text("Not watched")
    before = pixels(page, *BUSY).mean()
    page.get_by_role("button", name="Density").click()
    page.reload()
    expect(page.locator("#water-key")).to_contain_text("vessels per km²")
    assert inked(page, "#water-density", BUSY) > 0.5
    assert inked(page, "#water-density", EMPTY) == 0
    assert pixels(page, *BUSY).mean() < before - 10
    with page.expect_response(lambda its: "/density" in its.url and "patterns=" in its.url) as only:
        page.locator("#legend button").first.click()
    assert only.value.ok


def test_water_that_cannot_be_read_is_not_taken_for_watched(page, fleet):
    page.route("**/v1/density*", lambda route: route.abort("connectionreset"))
    page.set_viewport_size(PHONE)
    open_map(page, fleet)
    expect(page.locator("#water-key")).to_have_text("What was watched cannot be read")
    expect(page.locator("#water-key")).to_be_in_viewport()


@pytest.mark.long
def test_a_craft_that_moves_has_no_sector_and_is_named_if_it_says_nothing(page, fleet):
    def moving(reply):
        reply["craft"][0] |= {"moves": True, "watch_unsaid": True}

    alter(page, "fleet", moving)
    open_map(page, fleet, craft=2)
    expect(page.locator("#absent")).to_contain_text("does not say what it watches")
    page.mouse.move(*on_screen(page, *BUSY))
    expect(page.locator("#cursor")).to_contain_text("°")
    expect(page.locator("#cursor")).not_to_contain_text("craft-000")


@pytest.mark.long
def test_water_beyond_the_last_reply_is_not_plain(page, fleet):
    open_map(page, fleet)
    for _ in range(3):
        page.get_by_role("button", name="Zoom in").click()
    with page.expect_response("**/v1/density*"):
        page.reload()
    expect(page.locator("#link")).to_have_text(ANSWERING)
    eventually(lambda: not inked(page, "#water-watched", (4000, 4000)))
    page.route("**/v1/**", lambda route: None)  # Never answered.
    page.get_by_role("button", name="Whole area").click()
    assert inked(page, "#water-watched", UNWATCHED) == 1
    assert inked(page, "#water-watched", (4000, 4000)) == 0
    expect(page.locator("#water-key")).to_contain_text("Not read yet")


@pytest.mark.long
def test_at_night_a_lost_crafts_hatching_differs_from_that_of_unwatched_water(page, fleet):
    def losing(reply):
        lost = {"name": "sunk", "sector": reply["area"], "reachable": False, "confirmed": True}
        reply["craft"].append(reply["craft"][0] | lost | {"moves": False})

    page.emulate_media(color_scheme="dark")
    open_map(page, fleet)
    expect(page.locator("#water-key")).to_contain_text("Not watched")
    assert np.ptp(pixels(page, *UNWATCHED, 24).mean(axis=1)) > 30
    assert (pixels(page, *UNWATCHED, 24) @ (1, 0, -1)).max() <= 0  # No red.
    alter(page, "fleet", losing)
    eventually(lambda: (pixels(page, *UNWATCHED, 24) @ (1, 0, -1)).max() > 15)


@pytest.mark.long
def test_the_last_water_goes_while_the_next_read_hangs(page, fleet):
    page.clock.install()
    open_map(page, fleet)
    expect(page.locator("#water-key")).to_contain_text("Not watched")
    hung = []
    page.route("**/v1/density*", lambda route: hung.append(route))
    page.clock.fast_forward(30_000)
    eventually(lambda: page.evaluate("0") or hung)
    page.clock.fast_forward(20_000)
    expect(page.locator("#water-key")).to_have_text("Not read yet")
