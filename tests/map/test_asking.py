"""Gates, zones and vessels that an operator draws, and the hours of the week."""

import re
import time

import numpy as np
import pytest
from calls import Caller
from map_screen import PHONE, alter, ask, cut_off, inked, on_screen, open_map, shows
from playwright.sync_api import expect
from watched_water import BUSY, STALE, UNWATCHED, WATCHED_S, watched_water

INK = np.array([0x16, 0x23, 0x2E])


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    """Its lane has 4 vessels a kilometre, at 5 m/s."""
    with watched_water(tmp_path_factory.mktemp("asking")) as scene:
        yield scene


@pytest.fixture(scope="module")
def fleet(scene):
    return scene[0]


def totals(page):
    """Each column's figure, which stands under its range if its margin is wide."""
    expect(page.locator("#probe tr", has_text="All traffic")).to_be_visible()
    rows = page.locator("#probe tr", has_text=re.compile("All traffic|Best guess"))
    cells = [text.split("\t")[1:-1] for text in rows.all_inner_texts()]
    return [float(column[-1] or column[0]) for column in zip(*cells, strict=True)]


def test_a_gate_counts_each_way_and_goes_with_the_address(page, fleet):
    open_map(page, fleet)
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    assert totals(page) == pytest.approx([0, 72], abs=5)
    turned = page.locator("[title=leftward] .arrow").evaluate("arrow => arrow.style.rotate")
    assert int(turned.removesuffix("deg")) % 360 == 90
    page.reload()
    assert totals(page) == pytest.approx([0, 72], abs=5)
    assert shows(page, (4000, 4700), INK, 12)
    page.keyboard.press("Escape")
    assert "gate" in page.url
    page.locator("#probe-close").click()
    assert "gate" not in page.url and not shows(page, (4000, 4700), INK, 12)
    page.mouse.click(*on_screen(page, *BUSY))
    expect(page.locator("#probe")).to_contain_text("One vessel")


@pytest.mark.long
def test_a_gate_in_stale_water_gives_its_age(page, fleet):
    open_map(page, fleet)
    ask(page, "cross a line", STALE, (STALE[0] + 500, STALE[1]))
    expect(page.locator("#probe")).to_contain_text("last watched 3 h ago")
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    expect(page.locator("#probe [title=leftward]")).to_be_visible()
    expect(page.locator("#probe")).not_to_contain_text("last watched")


def test_a_zone_can_be_mended_and_says_what_was_not_watched(page, fleet):
    open_map(page, fleet)
    ask(page, "in a zone", (2000, 3200), (5000, 3200), (2000, 5000), (5000, 5000))
    expect(page.locator("#probe")).to_contain_text("The zone crosses itself")
    page.get_by_role("button", name="Undo").click()
    assert totals(page) == pytest.approx([4 * 3 * 1000 / 1800], rel=0.1)
    page.mouse.move(*on_screen(page, 2000, 5000))
    page.mouse.down()
    page.mouse.move(*on_screen(page, 2000, 7500), steps=3)
    page.mouse.up()
    expect(page.locator("#probe")).to_contain_text(re.compile(r"Only 8\d% of it was watched"))
    ask(page, "cross a line", UNWATCHED, (7000, 7000))
    expect(page.locator("#probe-body")).to_have_text(re.compile(r"^Not watched\.\D*$"))


def test_a_dropped_vessel_sails_with_the_traffic_until_it_is_told_otherwise(page, fleet):
    open_map(page, fleet)
    ask(page, "Where will a vessel be", BUSY)
    expect(page.get_by_label("Course", exact=True)).to_have_value(re.compile("89|90|91"))
    expect(page.locator("#probe")).to_contain_text("With the traffic")
    assert shows(page, (5000, 4000), INK, 20) and not shows(page, (6000, 4000), INK, 20)
    page.get_by_label("Minutes").fill("30")
    page.keyboard.press("Tab")
    expect(page.locator("#probe")).to_contain_text("1 to 20")
    page.get_by_label("Minutes").fill("15")
    page.keyboard.press("Tab")
    page.reload()
    expect(page.locator("#probe")).to_contain_text("In 15 min")
    assert shows(page, (6500, 4000), INK, 30)


def test_a_dropped_vessel_has_its_pattern_and_is_odd_against_the_traffic(page, fleet):
    open_map(page, fleet)
    ask(page, "is it odd", BUSY)
    expect(page.locator("#probe .who button")).to_have_count(1)
    expect(page.locator("#probe")).to_contain_text("finds nothing odd")
    page.get_by_label("Course", exact=True).fill("270")
    page.keyboard.press("Tab")
    expect(page.locator("#probe")).to_contain_text("Odd. Against the traffic")
    expect(page.locator("#probe .who")).to_have_text("No pattern")


def test_a_vessel_in_unwatched_water_is_not_judged(page, fleet):
    open_map(page, fleet)
    ask(page, "is it odd", UNWATCHED)
    expect(page.locator("#probe")).to_contain_text("too little traffic")


def test_a_long_name_leaves_room_for_a_gates_speeds(page, fleet):
    alter(page, "patterns", lambda reply: reply["patterns"][0].update(name="Northbound" * 6))
    long_margins = dict.fromkeys(("leftward", "rightward"), (0.812, 0.917))
    alter(page, "gate", lambda reply: reply.update(margins=long_margins))
    open_map(page, fleet)
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    expect(page.locator("#probe")).to_contain_text("Northbound")
    assert page.locator("#probe-body").evaluate("body => body.scrollWidth <= body.clientWidth")


def asking(call, hour):
    """Whether a request is for the middle of the latest such hour of the week."""

    def fits(request):
        found = re.search(rf"{call}.*\bat=(\d+)", request.url)
        when = time.gmtime(t := int(found[1]) if found else 0)
        is_then = (24 * when.tm_wday + when.tm_hour, t % 3600) == (hour, 1800)
        return is_then and 0 <= time.time() - t < 8 * 86_400

    return fits


def test_every_read_follows_the_hour_on_a_phone_at_night(page, fleet, scene):
    page.set_viewport_size(PHONE)
    page.emulate_media(color_scheme="dark")
    open_map(page, fleet)
    page.get_by_role("button", name="Hour").click()
    hour = (scene[1] - WATCHED_S // 2) // 3600 % 24  # No other was watched.
    with page.expect_request(asking("density", 24 + hour)):
        page.get_by_label("Hour of the week").fill(str(24 + hour))
    page.reload()
    expect(page.locator("#hour-name")).to_have_text(
        re.compile(f"Tue {hour:02}.({hour + 1:02}|00) UTC")
    )
    expect(page.locator("#water-key")).to_contain_text("vessels per km²")
    ask(page, "cross a line")
    box = page.locator("#map").bounding_box()
    with page.expect_request(asking("gate", 24 + hour)):
        for down in 0.42, 0.58:
            page.mouse.click(box["width"] / 2, box["y"] + box["height"] * down)
    assert totals(page) == pytest.approx([0, 72], abs=10)
    expect(page.locator("#probe table")).to_be_in_viewport(ratio=1)
    assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]


def drag(page, start, by_px, let_go=True):
    page.mouse.move(*start)
    page.mouse.down()
    page.mouse.move(start[0] + by_px, start[1], steps=2)
    if let_go:
        page.mouse.up()


@pytest.mark.long
def test_a_finished_gate_grows_only_when_it_is_extended(page, fleet):
    open_map(page, fleet)
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    pins = page.locator(".pin")
    for by_px in 0, 2, 6, 13:
        box = pins.first.bounding_box()
        drag(page, (box["x"] + 9, box["y"] + 9), by_px)
    page.mouse.click(*on_screen(page, 2000, 5000))
    assert pins.count() == 2
    assert totals(page) == pytest.approx([0, 72], abs=5)
    page.get_by_role("button", name="Extend").click()
    for place in (2000, 5000), (1000, 3200):
        page.mouse.click(*on_screen(page, *place))
    assert pins.count() == 3
    assert totals(page) == pytest.approx([72, 72], abs=8)
    drag(page, on_screen(page, 2000, 5000), 60, let_go=False)
    expect(page.locator("#probe table")).to_be_hidden()


@pytest.mark.long
@pytest.mark.parametrize("off_px", [(3, 4), (-4, 3), (5, 11)])
def test_a_click_on_its_first_corner_closes_a_zone(page, fleet, off_px):
    open_map(page, fleet)
    ask(page, "in a zone", (2000, 3200), (5000, 3200), (5000, 5000), (2000, 5000))
    page.mouse.click(*np.add(on_screen(page, 2000, 3200), off_px))
    page.mouse.click(*on_screen(page, 6000, 4000))
    assert page.locator(".pin").count() == 4
    assert totals(page) == pytest.approx([12], rel=0.1)


@pytest.mark.long
def test_a_dropped_vessel_keeps_what_was_typed(page, fleet):
    open_map(page, fleet)
    ask(page, "Where will a vessel be")
    page.get_by_label("Knots").fill("3")
    page.mouse.click(*on_screen(page, *BUSY))
    expect(page.get_by_label("Course", exact=True)).to_have_value(re.compile("89|90|91"))
    assert page.get_by_label("Knots").input_value() == "3"


@pytest.mark.long
def test_a_second_vessel_changes_no_field_that_shows_a_figure(page, fleet):
    open_map(page, fleet)
    speed, course = page.get_by_label("Knots"), page.get_by_label("Course", exact=True)
    ask(page, "Where will a vessel be", BUSY)
    expect(course).to_have_value(re.compile("89|90|91"))
    speed.fill("3")
    page.locator("#probe-close").click()
    ask(page, "Where will a vessel be")
    assert (speed.input_value(), course.input_value()) == ("3", "")
    page.mouse.click(*on_screen(page, *BUSY))
    expect(course).to_have_value(re.compile("89|90|91"))
    expect(page.locator("#probe")).to_contain_text("In 10 min")
    assert speed.input_value() == "3"


@pytest.mark.long
def test_undo_takes_back_a_drag_and_then_a_click(page, fleet):
    def drawn():
        return page.evaluate("location.hash")

    open_map(page, fleet)
    ask(page, "in a zone", (2000, 3200), (5000, 3200), (5000, 5000))
    triangle = drawn()
    page.mouse.click(*on_screen(page, 2000, 5000))
    square = drawn()
    drag(page, on_screen(page, 5000, 3200), 80)
    assert len({triangle, square, drawn()}) == 3
    for before in square, triangle:
        page.get_by_role("button", name="Undo").click()
        assert drawn() == before


@pytest.mark.long
def test_a_panel_that_covers_the_periods_buttons_names_its_period(page, fleet):
    page.set_viewport_size({"width": 1100, "height": 700})
    open_map(page, fleet)
    page.get_by_role("button", name="All time").click()
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    expect(page.locator("#probe").get_by_text("All time")).to_be_in_viewport(ratio=1)


@pytest.mark.long
def test_no_figure_of_another_hour_stands_beside_the_slider(page, fleet):
    open_map(page, fleet)
    page.get_by_role("button", name="Hour", exact=True).click()
    slider, watched = page.get_by_label("Hour of the week"), watched_hour(fleet)
    slider.fill(str(watched))
    ask(page, "cross a line", (4000, 5000), (4000, 3200))
    assert totals(page)[1] > 0
    expect(page.locator("#water-key")).to_contain_text("vessels per km²")
    assert inked(page, "#water-density", BUSY) > 0.5
    cut_off(page)
    held = """(slider, hour) => {
        slider.value = hour;
        slider.dispatchEvent(new Event("input"));
        const parts = "#probe table, #legend li, #flow-lines, #water-density, #water-key li";
        const shows = (part) => part.checkVisibility({ visibilityProperty: true });
        return [...document.querySelectorAll(parts)].filter(shows).length;
    }"""
    assert slider.evaluate(held, (watched + 50) % 168) == 0
    expect(page.locator("#probe-body")).to_have_text("The craft does not answer.")
    assert inked(page, "#water-density", BUSY) == 0
    expect(page.locator("#water-key")).not_to_contain_text("vessels per km²")
    expect(page.locator("#legend")).to_be_hidden()
    expect(page.locator("#flow-lines")).to_be_hidden()


def watched_hour(fleet):
    last_t = Caller(fleet.running).get("/v1/fleet")[1]["craft"][0]["last_t"]
    middle = time.gmtime(last_t - WATCHED_S / 2)
    return 24 * middle.tm_wday + middle.tm_hour


@pytest.mark.long
def test_the_list_the_lines_and_a_files_name_follow_the_hour_step_by_step(page, fleet):
    open_map(page, fleet)
    page.get_by_role("button", name="Hour", exact=True).click()
    page.get_by_label("Hour of the week").fill("1")
    for call, hour in ("patterns", 0), ("flows", 167):
        with page.expect_request(asking(call, hour)):
            page.get_by_role("button", name="Earlier").click()
    page.get_by_role("button", name="Files").click()
    with page.expect_download() as download:
        page.get_by_role("button", name="as GeoJSON").click()
    assert download.value.suggested_filename == "wakemap-sun-23-24-utc.geojson"
    expect(page.locator("#events")).to_contain_text("geojson is ready")


@pytest.mark.long
@pytest.mark.parametrize(
    ("asked", "words"),
    [
        ("gate=53.8,-4,53.8,-4", "Drag its ends apart"),
        ("gate=53.8,-4,20,-4", "too far from the fleet's area"),
        ("vessel=20,-4&sailing=10,0,10", "too far from the fleet's area"),
    ],
)
def test_a_refusal_is_in_the_pages_own_words(page, fleet, asked, words):
    page.goto(f"{fleet.running.craft[0].api}/#key={fleet.running.operator_key}&{asked}")
    expect(page.locator("#probe-body")).to_contain_text(words)
