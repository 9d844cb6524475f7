"""Nothing on the map is a dead end: views come back, notices close, and a failure has a reason."""

import io
import re

import numpy as np
import pytest
from map_screen import NORTH, PHONE, alter, colour_of, legend_row, open_map
from matplotlib.image import imread
from playwright.sync_api import expect


def many(count, name=None):
    def change(reply):
        model = reply["patterns"][0]
        made = ({"id": f"p{n}", "course": n * 47 % 360, "name": name} for n in range(count))
        reply["patterns"] = [model | own for own in made]

    return change


def go_stale(page, **reply):
    reply = {"error": "this craft is catching up"} | reply
    page.route(re.compile("/v1/|/healthz"), lambda route: route.fulfill(status=503, json=reply))
    expect(page.locator("#stale")).to_be_visible()


@pytest.mark.long
def test_back_and_show_all_return_to_the_view_before_a_pick(page, fleet):
    open_map(page, fleet)
    for _ in range(4):
        page.get_by_role("button", name="Zoom in").click()
    scale = page.locator(".scale").inner_text()

    def show_all_after_a_reload():
        page.reload()
        page.get_by_role("button", name="Show all").click()

    for leave in page.go_back, show_all_after_a_reload:
        legend_row(page, NORTH).click()
        page.get_by_role("button", name="All time").click()
        expect(page.locator(".scale")).not_to_have_text(scale)
        leave()
        expect(page.locator(".scale")).to_have_text(scale)
        expect(page.locator("#picked")).to_be_hidden()
        expect(page.get_by_role("button", name="Now")).to_have_attribute("aria-pressed", "true")


@pytest.mark.long
def test_a_stale_map_claims_nothing_of_the_fleet_and_gives_reasons(page, fleet):
    open_map(page, fleet)
    expect(page.locator("#reachable")).to_have_text("3 of 3 within reach")
    go_stale(page, error="catching up; UDP port 7403 is silent", waiting_for=["craft-002"])
    expect(page.locator("#reachable")).to_have_text("reach not known")
    expect(page.locator("#stale")).to_contain_text("waits for craft-002")
    expect(page.locator("#stale")).not_to_contain_text("UDP")
    page.get_by_role("button", name="All time").click()
    expect(page.locator("#unread")).to_be_visible()
    page.route(re.compile("/v1/grid"), lambda route: route.abort("connectionreset"))
    page.get_by_role("button", name="Files").click()
    page.get_by_role("button", name="CSV").click()
    expect(page.locator("#events")).to_contain_text("cannot be made. The craft does not answer")


@pytest.mark.long
def test_night_goes_along_to_another_craft(page, fleet):
    open_map(page, fleet)
    page.get_by_role("button", name="Night").click()
    page.route(re.compile("/v1/"), lambda route: route.abort("connectionreset"))
    with page.expect_popup() as opened:
        page.get_by_role("button", name="Open at craft-001").click()
    expect(opened.value.locator("html")).to_have_class("night")
    assert imread(io.BytesIO(opened.value.screenshot()))[..., :3].mean() < 0.15


@pytest.mark.long
def test_every_colour_can_be_read_at_night(page, fleet):
    alter(page, "patterns", many(100))
    open_map(page, fleet)
    page.get_by_role("button", name="Night").click()
    expect(page.locator("#legend li")).to_have_count(100)
    colours = np.array([colour_of(row) for row in page.locator("#legend button").all()]) / 255
    luminance = ((colours + 0.055) / 1.055) ** 2.4 @ (0.2126, 0.7152, 0.0722)
    assert ((luminance + 0.05) / (0.003 + 0.05)).min() >= 4.5  # WCAG's, against the water.
    assert colours.mean(axis=1).max() < 0.7  # None dazzles.


def test_a_phone_hints_at_more_rows_and_closes_a_notice(page, fleet):
    alter(page, "patterns", many(7, "Staten Island ferry"))
    alter(page, "fleet", lambda reply: reply.update(sensors_silent_s=500))
    page.set_viewport_size(PHONE)
    open_map(page, fleet)
    expect(page.locator("#below")).to_have_text(re.compile(r"▾ [23] more"))
    expect(page.locator("#below")).to_be_in_viewport()
    page.get_by_label("Search the patterns").fill("Staten-Island")
    expect(page.locator("#legend li")).to_have_count(7)
    page.locator("#quiet").get_by_role("button", name="Close").click()
    expect(page.locator("#quiet")).to_be_hidden()
    expect(page.locator("#link")).to_have_text("Sensors silent")


@pytest.mark.long
def test_a_closed_notice_returns_when_more_craft_are_lost(page, fleet):
    def losing(reply):
        gone = reply["craft"][0] | {"reachable": False, "confirmed": True}
        reply["craft"] += [gone | {"name": name} for name in lost]

    lost = ["one"]
    replies = alter(page, "fleet", losing)
    open_map(page, fleet)
    page.locator("#split").get_by_role("button", name="Close").click()
    seen = len(replies)
    while len(replies) < seen + 2:
        page.wait_for_timeout(100)
    expect(page.locator("#split")).to_be_hidden()
    lost += "two", "three"
    expect(page.locator("#split")).to_be_visible()


@pytest.mark.long
def test_the_hour_comes_back_after_a_pick(page, fleet):
    def listing(route):
        route.fulfill(response=route.fetch(url=route.request.url.partition("?")[0]))

    page.route(re.compile("/v1/patterns"), listing)  # Whether or not that hour was watched.
    open_map(page, fleet)
    page.get_by_role("button", name="Hour", exact=True).click()
    page.get_by_label("Hour of the week").fill("38")
    legend_row(page, NORTH).click()
    page.get_by_role("button", name="All time").click()
    page.reload()
    page.get_by_role("button", name="Show all").click()
    expect(page).to_have_url(re.compile("hour=38"))


@pytest.mark.long
def test_a_huge_key_is_asked_for_again(page, fleet):
    page.goto(fleet.running.craft[0].api)
    page.get_by_label("Operator key").fill("k" * 40_000)
    page.keyboard.press("Enter")
    expect(page.get_by_text("does not accept that key")).to_be_visible()


@pytest.mark.long
def test_a_low_window_shows_a_pattern_and_an_unfed_fleet_no_alarm(page, fleet):
    def unfed(reply):
        reply["sensors_silent_s"] = 500
        for craft in reply["craft"]:
            craft["sensor"] = "none"

    alter(page, "fleet", unfed)
    page.set_viewport_size({"width": 720, "height": 340})
    open_map(page, fleet)
    expect(page.locator("#legend li").first).to_be_in_viewport(ratio=1)
    expect(page.locator("#link:not(.alarm)")).to_have_text("No sensor yet")
