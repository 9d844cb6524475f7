"""The page shows a wide margin as a range, names closed stretches, and tells of losses."""

import shutil

import pytest
from calls import Caller, eventually
from map_screen import EAST, NORTH, alter, ask, ink, legend_row, on_screen, open_map, wakemap
from playwright.sync_api import expect
from straight_lanes import AREA, OPEN_WATER, crossing_lanes, send_lane

from wakemap import ranges
from wakemap.node.reading.answers import box
from wakemap.replies import REMEDIES

pytestmark = pytest.mark.long


def shown(margin):
    return ranges.span(margin).replace(" to ", "\u2013")


def test_a_list_of_wide_margins_has_ranges_and_one_remedy(page, fleet):
    def widen(reply):
        for each in reply["patterns"]:
            each |= {"vessels_margin": [12.6, 70.2], "margin_cause": "guessed_watch"}

    alter(page, "patterns", widen)
    open_map(page, fleet)
    expect(page.locator("#legend .vessels")).to_have_text(["12\u201371"] * 2)
    assert page.locator("aside").inner_text().count("does not say what it watched") == 1


def test_a_narrow_margin_leaves_a_figure_and_no_remedy(page, fleet):
    def narrow(reply):
        for each in reply["patterns"]:
            each |= {"vessels": 3.14, "margin_cause": None}

    alter(page, "patterns", narrow)
    open_map(page, fleet)
    expect(page.locator("#legend .vessels")).to_have_text(["3.1"] * 2)
    expect(page.locator("#remedy")).to_be_empty()


def test_the_page_rounds_a_range_as_the_commands_do(page, fleet):
    margins = [[0, 0.001], [0.016, 0.856], [0.07, 0.29], [0.3, 1.1], [2.69, 9.99], [12.6, 70.2]]
    open_map(page, fleet)
    worded = "async (margins) => margins.map((await import('./static/units.js')).span)"
    assert page.evaluate(worded, margins) == list(map(shown, margins))
    assert shown(margins[1]) == "0\u20130.9" and shown(margins[2]) == "0.07\u20130.29"


def test_a_point_and_a_zone_have_their_ranges(page, fleet):
    wide = {"margin_cause": "changing"}
    alter(page, "velocity", lambda reply: reply.update(wide, density_margin=[2.26, 8.01]))
    alter(page, "zone", lambda reply: reply.update(wide, margin=[11, 44], vessels=21))
    open_map(page, fleet)
    page.mouse.click(*on_screen(page, 4000, 4000))
    expect(page.locator("#probe")).to_contain_text("2.2\u20138.1 moving vessels per km²")
    expect(page.locator("#probe")).to_contain_text(REMEDIES["changing"])
    ask(page, "in a zone", (2000, 3200), (5000, 3200), (5000, 5000))
    expect(page.locator("#probe tr", has_text="All traffic")).to_contain_text("11\u201344")
    expect(page.locator("#probe tr", has_text="Best guess")).to_contain_text("21")
    expect(page.locator("#probe")).to_contain_text(REMEDIES["changing"])


def test_a_closed_stretch_is_drawn_named_and_logged(page, fleet):
    def close(reply):
        for each in reply["patterns"]:
            if abs(each["course"] - 90) < 5:
                each |= {"name": "Kill", "closed": box(AREA, *OPEN_WATER, 2500, 2500)}

    open_map(page, fleet)
    expect(page.locator("#flow-lines")).to_be_visible()
    assert ink(page, "#flow-labels", OPEN_WATER) == ink(page, "#flow-labels", (1750, 2600)) == 0
    alter(page, "patterns", close)
    expect(page.locator("#events")).to_contain_text("Kill is closed in part")
    expect(legend_row(page, EAST)).to_have_class("part-closed")
    expect(legend_row(page, NORTH)).not_to_have_class("part-closed")
    eventually(lambda: ink(page, "#flow-labels", OPEN_WATER) > 0)
    assert ink(page, "#flow-labels", (1750, 2600)) > 3 * ink(page, "#flow-labels", (1750, 1200))


def test_what_bad_disks_have_cost_is_said(page, fleet):
    losses = {"off_map": {"craft-001": 1200}, "coarse": ["craft-002"], "left_out": ["craft-000"]}
    alter(page, "status", lambda reply: reply.update(losses))
    open_map(page, fleet)
    sentences = "1,200 rows of craft-001", "detail of craft-002", "of craft-000 may be missing"
    expect(page.locator("#losses p")).to_contain_text(sentences)
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#losses")).to_be_hidden()


def test_the_page_goes_on_when_its_tokens_batches_are_lost(page, tmp_path):
    with crossing_lanes(tmp_path, craft=6, cuttable=True) as fleet:
        running, survivor = fleet.running, Caller(fleet.running)
        fleet.partition([range(3), range(3, 6)])
        eventually(lambda: len(survivor.status()["unreachable"]) == 3)
        token = send_lane(fleet, 3, (4000, 6500), 14, 270)
        for index in range(3, 6):
            fleet.kill(index)
            shutil.rmtree(running.craft[index].data)
        fleet.heal()
        page.goto(f"{running.craft[0].api}/#key={running.operator_key}&token={token}")
        expect(page.locator("#stale")).to_contain_text("lacks data")
        wakemap("retire", fleet.folder, *(craft.name for craft in running.craft[3:]), "--stolen")
        expect(page.locator("#legend li")).to_have_count(2)
        expect(page.locator("#events li", has_text="are lost")).to_have_count(1)
        expect(page.locator("#stale")).to_be_hidden()


@pytest.fixture
def seen_twice(tmp_path):
    """Two sensors that state no watch see each lane."""
    with crossing_lanes(tmp_path, craft=4, sensors=2) as fleet:
        yield fleet


def test_the_page_and_the_command_show_plain_sensors_lanes_alike(page, seen_twice):
    fleet = seen_twice
    listed = Caller(fleet.running).get("/v1/patterns?period=all")[1]["patterns"]
    assert [each["margin_cause"] for each in listed] == ["guessed_watch"] * 2
    table = wakemap("patterns", "--period", "all", "--fleet", fleet.folder, "--craft", "craft-000")
    assert table.count(REMEDIES["guessed_watch"]) == 1
    open_map(page, fleet)
    page.get_by_role("button", name="All time").click()
    for each in listed:
        assert f"  {ranges.span(each['vessels_margin'])}  " in table
        expect(legend_row(page, each["id"])).to_contain_text(shown(each["vessels_margin"]))
