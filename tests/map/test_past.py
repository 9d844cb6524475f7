"""The page at a shore station: dates, local time, named places and the lasting log."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from calls import eventually
from history.asking import station
from history.lanes import AN_HOUR, IN_ZONE
from map_screen import ANSWERING, PHONE, alter, wakemap
from places.test_on_stations import BAR, name_places, watch
from playwright.sync_api import expect

from wakemap import places
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long
DAYS = "period=dates&density=on&from=2026-01-05&to=2026-01-13"


def aside(call, *arguments, **options):
    """The commands start an event loop, and Playwright has one running in this thread."""
    with ThreadPoolExecutor() as threads:
        return threads.submit(call, *arguments, **options).result()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """An hour from 07:00 EST on 5, 6 and 7 January, and an hour without traffic on the 13th."""
    folder = tmp_path_factory.mktemp("past")
    Authority.create(folder / "fleet", 3, Area(), (), None, shore=1, time_zone="America/New_York")
    with LocalFleet(folder / "fleet") as fleet:
        aside(name_places, fleet, folder)
        for day in 0, 1, 2, 8:
            token = aside(watch, fleet, 0, day, is_empty=day == 8)
        with station(fleet, token=token) as operator:
            operator.past_density("2026-01-05", "2026-01-13", whole=True)
        yield fleet


def visit(page, fleet, address="", member=-1):
    page.goto(f"{fleet.running.members[member].api}/#key={fleet.running.operator_key}&{address}")
    expect(page.locator("#link")).to_have_text(ANSWERING)


def place(page, name):
    return page.locator("#named").get_by_role("button", name=name)


def day_cell(page, day):
    return page.locator("#probe tr", has_text=day).locator("td").nth(1)


def holds(cell, truth):
    """A figure is within a tenth, and a range has the truth inside."""
    low, *high = map(float, cell.inner_text().split("\u2013"))
    return low <= truth <= high[0] if high else low == pytest.approx(truth, rel=0.1)


def await_polls(page, count):
    """Each is over ten seconds after the last, by the page's clock."""
    for _ in range(count):
        with page.expect_response("**/v1/status"):
            page.clock.fast_forward(11_000)


@pytest.mark.parametrize("size", [{"width": 1280, "height": 800}, PHONE], ids=["desktop", "phone"])
def test_a_place_has_a_chart_in_which_no_unknown_day_is_zero(page, fleet, size):
    page.set_viewport_size(size)
    visit(page, fleet)
    if size == PHONE:
        page.get_by_role("button", name="Places").click()
    place(page, BAR).click()
    expect(page.locator("#probe-at")).to_have_text(BAR)
    page.get_by_role("button", name="By day").click()
    expect(page.get_by_label("Last day")).to_have_value("2026-01-13")
    expect(page.get_by_label("First day")).to_have_value("2026-01-07")
    page.get_by_label("First day").fill("2026-01-05")
    expect(page.locator(".days li")).to_have_class(["part"] * 3 + ["unwatched"] * 6)
    expect(page.locator(".days")).to_be_in_viewport(ratio=1)
    assert holds(day_cell(page, "Tue 2026-01-06"), AN_HOUR)
    expect(day_cell(page, "2026-01-09")).to_have_text("not watched")
    expect(day_cell(page, "2026-01-13")).to_have_text("none seen")
    assert page.evaluate("document.documentElement.scrollWidth") == size["width"]
    page.reload()
    expect(page.locator("#probe-at")).to_have_text(BAR)
    expect(page.locator(".days li")).to_have_count(9)


def test_missing_days_are_marked_and_wide_margins_are_ranges(page, fleet):
    def lacking(reply):
        first, second, _, fourth, *_ = reply["periods"]
        first.update(margin=[1.2, 8.7], margin_cause="few_vessels")
        for day in second, fourth:
            day["missing"] = [{"craft": "craft-001", "day": day["from"], "rows": 5}]
        reply["missing"] = second["missing"] + fourth["missing"]

    alter(page, "zone", lacking)
    visit(page, fleet, DAYS)
    place(page, "Bay").click()
    expect(day_cell(page, "2026-01-05")).to_have_text("1.2\u20138.7")
    expect(day_cell(page, "2026-01-06")).to_contain_text("incomplete")
    assert holds(day_cell(page, "2026-01-07"), IN_ZONE)
    expect(day_cell(page, "2026-01-08")).to_have_text("missing")
    expect(page.locator(".days .incomplete")).to_have_count(2)
    expect(page.locator("#probe")).to_contain_text("rows of 2 of these days, from craft-001")


def test_dates_show_nothing_of_the_present_and_are_not_polled(page, fleet):
    page.clock.install()
    visit(page, fleet, "period=all")
    expect(page.locator("#legend button").first).to_be_visible()
    expect(page.locator("#flow-lines")).to_be_visible()
    page.get_by_role("button", name="Dates").click()
    expect(page.locator("#water-key")).to_contain_text("vessels per km²")
    for part in "#legend", "#flow-lines", "#flow-dashes", "#flow-labels", "#other":
        expect(page.locator(part)).to_be_hidden()
    expect(page.locator("#water-key")).not_to_contain_text("lately")
    page.locator("#map").press("Enter")
    expect(page.locator("#probe")).to_contain_text("not kept by day")

    page.goto("about:blank")
    calls = []
    page.on("request", lambda request: calls.extend(re.findall(r"/v1/(\w+)", request.url)))
    visit(page, fleet, f"{DAYS}&gate=53.65,-4.21,53.68,-4.21")
    expect(page.locator(".days li")).to_have_count(9)
    expect(page.locator("#dates-note")).to_contain_text("in 9 days of America/New_York")
    expect(place(page, "Bay")).to_be_visible()
    await_polls(page, 4)
    assert [calls.count(call) for call in ("density", "gate", "places")] == [1, 1, 1]
    assert not {"patterns", "flows", "velocity"} & {*calls}


@pytest.mark.parametrize(
    ("days", "cause"),
    [
        ("from=yesterday&to=2026-01-06", "The first day, “yesterday”, is no date"),
        ("from=2026-01-05&to=2026-02-30", "The last day, “2026-02-30”, is no date"),
        ("from=2026-01-05", "The last day is incomplete"),
        ("from=2026-01-07&to=2026-01-05", "The last day is before the first"),
        ("from=1026-01-05&to=2026-01-05", "ask for 3,660 at most"),
        ("from=2025-03-01&to=2025-03-09", "the fleet's past runs from 2026-01-05 to 2026-01-13"),
    ],
)
def test_days_without_an_answer_are_told_why(page, fleet, days, cause):
    visit(page, fleet, f"period=dates&density=on&{days}")
    place(page, "Bay").click()
    for part in "#dates-note", "#probe-body":
        expect(page.locator(part)).to_contain_text(cause)
    expect(page.locator("#probe table")).to_have_count(0)
    expect(page.locator("#water-key")).not_to_contain_text("vessels per km²")


def test_days_that_failed_can_be_asked_for_again(page, fleet):
    page.route("**/v1/density*", lambda route: route.abort())
    visit(page, fleet, DAYS)
    expect(page.locator("#dates-note")).to_contain_text("These days cannot be read")
    page.unroute("**/v1/density*")
    page.get_by_role("button", name="Ask again").click()
    expect(page.locator("#water-key")).to_contain_text("vessels per km²")


def test_a_craft_sends_its_dates_and_its_place_on_to_a_station(page, fleet):
    calls = []
    page.on("request", lambda request: calls.append(request.url))
    visit(page, fleet, DAYS, member=0)
    place(page, "Bay").click()
    expect(page.locator("#probe-body")).to_contain_text("answers for past days. Ask shore-000.")
    expect(page.locator("#log-note")).to_contain_text("keeps a lasting log. Ask shore-000.")
    assert not [url for url in calls if re.search(r"/v1/(events|.*from=)", url)]
    with page.expect_popup() as opened:
        page.locator("#dates").get_by_role("button", name="Open at shore-000").click()
    expect(opened.value.locator("#probe-at")).to_have_text("Bay")
    expect(opened.value.locator(".days li")).to_have_count(9)


def test_times_and_hours_are_those_of_the_fleets_zone(page, fleet):
    visit(page, fleet)
    expect(page.locator("#newest")).to_have_text("The newest is of 2026-01-13 08:00:00 EST.")
    page.goto("about:blank")
    with page.expect_request(re.compile(r"patterns\?at=")) as asked:
        visit(page, fleet, f"hour={24 + 21}")
    expect(page.locator("#hour-name")).to_have_text("Tue 21\u201322 EST")
    then = time.gmtime(int(asked.value.url.split("=")[-1]))
    assert time.strftime("%a %H:%M", then) == "Wed 02:30"


def test_a_station_is_not_marked_for_having_no_data(page, fleet):
    visit(page, fleet)
    expect(page.get_by_title("shore-000: a shore station")).to_have_class("fresh")


def test_the_stations_events_outlast_a_reload(page, fleet):
    with station(fleet) as operator:
        (event,) = eventually(lambda: [e for e in operator.events() if e.get("place") == BAR], 120)
    visit(page, fleet)
    for _ in range(2):
        expect(page.locator("#logged li", has_text=event["text"])).to_have_count(1)
        page.reload()
    assert "<script>" in event["text"]


def test_a_drawn_zone_is_saved_with_an_own_key_and_drops_no_other_place(page, make_fleet, tmp_path):
    def save(name):
        page.get_by_label("The place's name").fill(name)
        page.get_by_role("button", name="Save").click()

    def named():
        with station(fleet) as operator:
            return [its.name for its in operator.places()]

    fleet = make_fleet(3, shore=1)
    wakemap("keys", fleet.folder, "--add-operator", "ann")
    alter(page, "fleet", lambda reply: reply.update(places_digest=0))  # It hears of no other place.
    visit(page, fleet, "zone=53.8,-4,53.81,-4,53.81,-3.98")
    aside(name_places, fleet, tmp_path)
    eventually(lambda: named() == [BAR, "Bay", "Far"])
    save("<b>Roads</b>")
    expect(page.locator("#naming")).to_contain_text("an operator's own key")
    page.get_by_label("Your own key").fill((fleet.folder / "operators/ann.key").read_text())
    save("BAY")
    expect(page.locator("#naming")).to_contain_text("A place has that name already")
    save("<b>Roads</b>")
    expect(page.locator("#probe-at")).to_have_text("<b>Roads</b>")
    assert named() == [BAR, "Bay", "Far", "<b>Roads</b>"]

    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Remove").click()
    expect(page.locator("#probe-at")).to_have_text("Zone")
    assert named() == [BAR, "Bay", "Far"]


def test_a_place_that_too_few_disks_have_is_not_shown_as_saved(page, make_fleet):
    fleet = make_fleet(3)
    wakemap("keys", fleet.folder, "--add-operator", "ann")
    visit(page, fleet, "zone=53.8,-4,53.81,-4,53.81,-3.98", member=0)
    page.get_by_label("The place's name").fill("Roads")
    page.get_by_role("button", name="Save").click()
    page.get_by_label("Your own key").fill((fleet.folder / "operators/ann.key").read_text())
    fleet.kill(2)
    page.get_by_role("button", name="Save").click()
    expect(page.locator("#naming")).to_contain_text("three disks are not in reach")
    expect(place(page, "Roads")).to_be_hidden()


def test_an_open_page_gets_new_places_and_a_click_on_a_name_opens_it(page, make_fleet, tmp_path):
    fleet, file = make_fleet(3), tmp_path / "places.geojson"
    visit(page, fleet, "period=dates", member=0)
    expect(page.locator("#dates-note")).to_contain_text("This fleet has none")
    middle = places.Place("Middle", "gate", [-4.01, -3.99], [53.8, 53.8])
    file.write_text(json.dumps(places.geojson([middle])))
    wakemap("places", fleet.folder, file)
    expect(place(page, "Middle")).to_be_visible()
    box = page.locator("#map").bounding_box()
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2 - 18)
    expect(page.locator("#probe-at")).to_have_text("Middle")
