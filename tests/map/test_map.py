"""Reading and sharing the map in a browser, against a running fleet."""

import io
import json
import re

import numpy as np
import pandas
import pytest
from calls import eventually
from map_screen import (
    ANSWERING,
    EAST,
    NORTH,
    PHONE,
    alter,
    await_water,
    colour_of,
    is_land,
    legend_row,
    on_screen,
    open_map,
    pixels,
    shows,
    wakemap,
)
from matplotlib.image import imread
from playwright.sync_api import expect
from straight_lanes import ISLAND, OPEN_WATER, island

from wakemap.cli import velocity

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.mark.long
def test_each_pattern_is_drawn_where_it_runs_in_its_legend_colour_and_moves(page, fleet):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    with page.expect_response(re.compile("/v1/flows")):
        open_map(page, fleet)
    expect(page.locator("#legend li")).to_have_count(2)
    east, north = legend_row(page, EAST), legend_row(page, NORTH)
    expect(east).to_contain_text(re.compile(r"(9\.[7-9]|10\.[0-3]) kn"))
    west_arm, south_arm = (2500, 4000), (4000, 2500)
    for row, own, other in (east, west_arm, south_arm), (north, south_arm, west_arm):
        colour = colour_of(row)
        eventually(lambda: shows(page, own, colour))  # noqa: B023
        assert not shows(page, other, colour)
        assert not shows(page, OPEN_WATER, colour)
    first = pixels(page, *west_arm, size=120)
    assert any((pixels(page, *west_arm, size=120) != first).any() for _ in range(20))

    east.click()
    expect(east).to_have_attribute("aria-pressed", "true")
    page.get_by_role("button", name="Whole area").click()
    eventually(lambda: shows(page, west_arm, colour_of(east)))
    eventually(lambda: not any(shows(page, south_arm, colour_of(north)) for _ in range(3)))
    assert not any(shows(page, south_arm, colour_of(north)) for _ in range(10))
    assert all(url.startswith(fleet.running.craft[0].api) for url in asked)


@pytest.mark.long
def test_a_click_gives_speed_course_share_and_margins(page, fleet):
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    expect(page.locator("#probe-at")).to_have_text(re.compile(r"53°4[78]\.\d\d.N 00[34]°"))
    east = page.locator("#probe tbody", has_text=re.compile(r"0(8[7-9]|9[0-3])°T"))
    expect(east).to_have_count(1)
    share, knots, vessel_kn, vessel_deg, mean_kn, _ = map(
        float, re.findall(r"([\d.]+)(?:%| kn|°(?!T))", east.inner_text())
    )
    assert 20 < share < 80
    assert knots == pytest.approx(10, abs=0.5)
    assert vessel_kn == pytest.approx(1.96 * np.hypot(0.5, 0.3), rel=0.5)
    assert 2 <= vessel_deg < 15
    assert mean_kn < vessel_kn
    expect(page.locator("#probe tbody", has_text=re.compile(r"(35\d|00\d)°T"))).to_have_count(1)

    page.mouse.click(*on_screen(page, *OPEN_WATER))
    expect(page.locator("#probe")).to_contain_text("Not watched")
    page.keyboard.press("Escape")
    expect(page.locator("#probe")).to_be_hidden()


@pytest.mark.long
def test_the_scale_and_the_coordinates_are_true(page, fleet):
    open_map(page, fleet)
    scale = page.locator(".scale")
    mile_px = on_screen(page, 1852, 0)[0] - on_screen(page, 0, 0)[0]
    miles = float(scale.inner_text().removesuffix(" NM"))
    assert scale.bounding_box()["width"] == pytest.approx(miles * mile_px, rel=0.02)
    page.mouse.move(*on_screen(page, 4000 - 1098 * 3, 4000 + 1855))  # 3' west and 1' north.
    expect(page.locator("#cursor")).to_have_text(
        re.compile(r"53°(48\.9[7-9]|49\.0[0-2]).N 004°(02\.9[7-9]|03\.0[0-3]).W")
    )


@pytest.mark.long
def test_it_asks_for_a_key_until_one_works_and_keeps_it_out_of_the_address(page, fleet):
    page.goto(fleet.running.craft[0].api)
    for key, reply in (
        ("wröng", "does not accept"),
        (fleet.running.sensor_key, "That is a sensor key"),
    ):
        page.get_by_label("Operator key").fill(key)
        page.keyboard.press("Enter")
        expect(page.locator("#unlock-why")).to_contain_text(reply)
    page.get_by_label("Operator key").fill(f" {fleet.running.operator_key} ")
    page.keyboard.press("Enter")
    expect(page.locator("#link")).to_have_text(ANSWERING)
    page.reload()
    expect(page.locator("#link")).to_have_text(ANSWERING)

    page.goto(f"{fleet.running.craft[1].api}/#{fleet.running.operator_key}")
    expect(page.locator("#link")).to_have_text(ANSWERING)
    assert fleet.running.operator_key not in page.url


@pytest.mark.long
def test_the_night_palette_is_dark_and_remembered(page, fleet):
    open_map(page, fleet)
    await_water(page)
    assert imread(io.BytesIO(page.screenshot()))[..., :3].mean() > 0.85
    page.get_by_role("button", name="Night").click()
    page.reload()
    expect(page.locator("#link")).to_have_text(ANSWERING)
    await_water(page)
    night = imread(io.BytesIO(page.screenshot()))[..., :3]
    assert night.mean() < 0.08
    assert night.mean(axis=2).max() < 0.7


@pytest.mark.long
def test_a_coastline_comes_from_the_craft_or_from_a_file(page, fleet):
    def choose(name, text):
        file = {"name": name, "mimeType": "application/geo+json", "buffer": text.encode()}
        page.locator("#coast-file").set_input_files(file)
        expect(page.locator("#events")).to_contain_text(name)
        return page.locator("#events li", has_text=name).first.inner_text()

    open_map(page, fleet)
    eventually(lambda: is_land(page, ISLAND))
    in_metres = {"type": "LineString", "coordinates": [[430_000, 5_961_000], [431_000, 5_962_000]]}
    swapped = {"type": "LineString", "coordinates": [[53.8, -4.0], [53.9, -4.1]]}
    assert "WGS 84" in choose("utm.geojson", json.dumps(in_metres))
    assert "longitude must come" in choose("swapped.geojson", json.dumps(swapped))
    assert "cannot be drawn" in choose("chart.kml", "<kml></kml>")
    assert is_land(page, ISLAND)
    choose("saved by notepad.geojson", "\ufeff" + json.dumps(island(*OPEN_WATER)))
    eventually(lambda: is_land(page, OPEN_WATER))
    assert not is_land(page, ISLAND)


@pytest.mark.parametrize("field", ["id", "name"])
def test_names_and_messages_stay_text(page, fleet, field):
    def with_markup(route):
        reply = route.fetch().json()
        if "fleet" in route.request.url:
            lost = {"name": MARKUP, "reachable": False, "confirmed": True}
            reply["craft"].append(reply["craft"][0] | lost)
        else:
            reply["patterns"][0][field] = MARKUP
        route.fulfill(json=reply)

    page.route(re.compile("/v1/(fleet|patterns)"), with_markup)
    page.route("**/v1/velocity*", lambda route: route.fulfill(status=422, json={"error": MARKUP}))
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    page.locator("#coast-file").set_input_files({"name": MARKUP, "mimeType": "", "buffer": b""})
    for part in "#legend", "#split", "#absent", "#probe", "#events":
        expect(page.locator(part)).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(1)  # The logo.


@pytest.mark.long
def test_a_merged_pattern_stays_picked_and_is_not_announced_as_new(page, fleet):
    open_map(page, fleet)
    east = legend_row(page, EAST)
    east.click()
    before = east.locator(".name").inner_text()

    def merged(reply):
        for pattern in reply["patterns"]:
            if pattern["id"] == before:
                pattern |= {"id": "elder", "aliases": [before]}

    alter(page, "patterns", merged)
    expect(page.locator("#events")).to_contain_text(f"{before} merged into elder")
    expect(page.locator("#events")).not_to_contain_text("New pattern")
    expect(page.locator("#picked")).to_contain_text("Only elder")


@pytest.mark.long
def test_the_command_takes_the_printed_position_and_prints_the_same_figures(page, fleet):
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4030, 3980))
    expect(page.locator("#probe tbody").nth(1)).to_be_visible()
    figures = re.compile(r"±?[\d.]+(?:%| kn|°T?)|unknown")
    position = page.locator("#probe-at").inner_text()
    for words in [position], position.split(), [position.replace("\u2032", "'")]:
        table = wakemap("velocity", *words, "--fleet", fleet.folder, "--craft", "craft-000")
        candidates = table.partition("\n")[2].partition("\n\n")[0]
        printed = figures.findall(candidates.partition("more)")[0])
        assert printed == figures.findall(page.locator("#probe table").inner_text())


@pytest.mark.parametrize("speed", [0.2, 3], ids=["any course", "either way"])
def test_a_course_that_is_not_known_is_not_given(page, fleet, speed):
    vague = {"pattern": None, "weight": 1, "vx": speed, "vy": 0.1, "cov": [[4, 0], [0, 4]]}
    vague["mean_cov"] = vague["cov"]
    alter(page, "velocity", lambda reply: reply.update(candidates=[vague]))
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    expect(page.locator("#probe table")).to_contain_text("unknown")
    expect(page.locator("#probe table")).not_to_contain_text("°")
    (row,) = velocity._rows("", [vague], {})
    most = {0.2: "8.1 kn", 3: "13.5 kn"}[speed]  # No margin reaches under 0.
    assert row[4:] == ["unknown", f"0 to {most}", f"0 to {most}"]
    expect(page.locator("#probe td", has_text=f"0\u2013{most}")).to_have_count(2)


@pytest.mark.long
def test_an_address_gives_a_colleague_the_same_picture_and_never_the_key(page, fleet, browser):
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    page.get_by_role("button", name="All time").click()
    legend_row(page, NORTH).click()
    page.get_by_role("button", name="Zoom in").click()
    assert fleet.running.operator_key not in page.url

    with browser.new_page(viewport=page.viewport_size) as other:
        asked = []
        other.on("request", lambda request: asked.append(request.url))
        other.goto(page.url.replace(*(craft.api for craft in fleet.running.craft[:2])))
        other.get_by_label("Operator key").fill(fleet.running.operator_key)
        other.keyboard.press("Enter")
        expect(legend_row(other, NORTH)).to_have_attribute("aria-pressed", "true")
        expect(other.locator("#probe table")).to_be_visible()
        expect(other.locator("#probe-at")).to_have_text(page.locator("#probe-at").inner_text())
        for part in ".pin", ".scale":
            box = page.locator(part).bounding_box()
            assert other.locator(part).bounding_box() == pytest.approx(box, abs=2)
        for course in EAST, NORTH:
            assert (
                colour_of(legend_row(page, course)) == colour_of(legend_row(other, course))
            ).all()
        reads = [url for url in asked if re.search("/v1/(patterns|flows|velocity)", url)]
        assert len(reads) >= 3
        assert all("period=all" in url for url in reads)

    for fragment in "top", "key=wrong", "view=nonsense&at=1&pattern=gone":
        page.goto("about:blank")
        page.goto(f"{fleet.running.craft[0].api}/#{fragment}")
        expect(page.locator("#link")).to_have_text(ANSWERING)
    expect(page.locator("#picked")).to_contain_text("gone is not a pattern")


@pytest.mark.long
@pytest.mark.parametrize("ending", ["geojson", "csv"])
def test_a_download_is_what_export_writes(page, fleet, tmp_path, ending):
    open_map(page, fleet)
    page.get_by_role("button", name="Files").click()
    with page.expect_download() as download:
        page.get_by_role("button", name=f"as {ending}").click()
    assert download.value.suggested_filename == f"wakemap-present.{ending}"
    exported = tmp_path / f"map.{ending}"
    wakemap("export", exported, "--fleet", fleet.folder, "--craft", "craft-000")
    if ending == "geojson":
        assert download.value.path().read_bytes() == exported.read_bytes()
    else:
        frame = pandas.read_csv(download.value.path())
        assert len(frame) > 1000
        pandas.testing.assert_frame_equal(frame, pandas.read_csv(exported), atol=1e-4)


def a_hundred(reply):
    """Fifty opposed pairs, of which every tenth is dormant."""
    model, pairs = reply["patterns"][0], range(100)
    made = [
        model
        | {"id": f"p{n:03d}", "course": (n // 2 * 7.3 + n % 2 * 175) % 360, "name": None}
        | {"state": "active" if n % 10 else "dormant"}
        for n in pairs
    ]
    reply["patterns"] = [p for p in made if reply["period"] == "all" or p["state"] == "active"]


@pytest.mark.long
def test_opposed_flows_differ_and_dormant_ones_show_for_all_time(page, fleet):
    alter(page, "patterns", a_hundred)
    open_map(page, fleet)
    expect(page.locator("#legend li")).to_have_count(90)
    before = colour_of(legend_row(page, "p001"))
    page.get_by_role("button", name="All time").click()
    expect(page.locator("#legend .dormant")).to_have_count(10)
    expect(page.locator("#events")).not_to_contain_text("new pattern", ignore_case=True)
    colours = np.array([colour_of(row) for row in page.locator("#legend button").all()])
    assert (colours[1] == before).all()
    assert np.linalg.norm(colours[::2] - colours[1::2], axis=1).min() > 75


@pytest.mark.long
def test_a_named_pattern_is_found_picked_and_left(page, fleet):
    open_map(page, fleet)
    pattern = legend_row(page, NORTH).get_attribute("value")
    wakemap("name", fleet.folder, pattern, "Ferry north")
    try:
        expect(legend_row(page, NORTH)).to_contain_text("Ferry north")
        page.get_by_label("Search the patterns").fill("ferry")
        expect(page.locator("#legend li")).to_have_count(1)
        page.mouse.click(*on_screen(page, 4000, 4000))
        page.locator("#probe").get_by_role("button", name="Ferry north").click()
        expect(page.locator("#picked")).to_contain_text("Only Ferry north")
        page.get_by_role("button", name="Show all").click()
        assert "Ferry north" in wakemap(
            "velocity", "--x", 4000, "--y", 4000, "--fleet", fleet.folder, "--craft", "craft-000"
        )
    finally:
        wakemap("name", fleet.folder, pattern, "--remove")

    # From a close view of water that has none of its lines.
    page.goto("about:blank")
    with page.expect_response(re.compile("/v1/flows")):
        page.goto(f"{fleet.running.craft[0].api}/#view=53.8100,-3.9962,53.8102,-3.9958")
    scale = page.locator(".scale").inner_text()
    legend_row(page, NORTH).click()
    assert any(
        shows(page, (4000, 4000), colour_of(legend_row(page, NORTH)), 300) for _ in range(20)
    )
    page.keyboard.press("Escape")
    expect(page.locator("#picked")).to_be_hidden()
    expect(page.locator(".scale")).to_have_text(scale)


@pytest.mark.long
@pytest.mark.parametrize("size", [{"width": 1200, "height": 760}, PHONE], ids=["desktop", "phone"])
def test_the_panel_keeps_clear_of_its_point_and_keeps_a_selection(page, fleet, size):
    def changing(reply):
        unit = [[1, 0], [0, 1]]
        one = {"pattern": None, "weight": 0.05, "vx": len(replies), "vy": 5}
        reply["candidates"] = [one | {"cov": unit, "mean_cov": unit}] * 20

    replies = alter(page, "velocity", changing)
    # Or a notice of silent sensors would come, whose close button lies under the first click.
    alter(page, "fleet", lambda reply: reply.update(sensors_silent_s=0))
    page.set_viewport_size(size)
    open_map(page, fleet)
    water = page.locator("#map").bounding_box()
    for across, down in (0.9, 0.1), (0.1, 0.7), (0.5, 0.8), (0.6, 0.3):
        x, y = water["x"] + across * water["width"], water["y"] + down * water["height"]
        page.keyboard.press("Escape")
        page.mouse.click(x, y)
        expect(page.locator("#probe-more")).to_be_visible()
        assert page.evaluate("at => document.elementFromPoint(...at).closest('#map')", [x, y])

    page.locator("#probe tbody").first.select_text()
    selected = page.evaluate("String(getSelection())")
    expect(page.locator("#probe-held")).to_be_visible()
    assert "kn" in selected
    assert page.evaluate("String(getSelection())") == selected


def test_a_phone_has_large_rows_and_the_fleet_one_tap_away(page, fleet):
    alter(page, "patterns", a_hundred)
    page.set_viewport_size(PHONE)
    open_map(page, fleet)
    assert legend_row(page, "p001").bounding_box()["height"] >= 44
    assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]
    legend_row(page, "p099").scroll_into_view_if_needed()
    for tab, part in ("Fleet", "#roster"), ("Events", "#log"):
        expect(page.get_by_role("button", name=tab)).to_be_in_viewport()
        page.get_by_role("button", name=tab).click()
        expect(page.locator(part)).to_be_in_viewport()
