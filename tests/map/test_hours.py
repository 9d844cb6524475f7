"""An hour's lines, states, counts and files are that hour's."""

import json
import re

import pandas
import pytest
import xarray
from ferries import SATURDAY_NOON, WEDNESDAY_NOON, WEEKDAY, WEEKEND, ferries, middle_t
from map_screen import EAST, ask, ink, legend_row, open_map, wakemap
from playwright.sync_api import expect

pytestmark = pytest.mark.long
WEST = "2(69|70|71)°T"
ACROSS_WEEKDAY = (4000, 2400), (4000, 3600)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with ferries(tmp_path_factory.mktemp("ferries")) as fleet:
        yield fleet


def choose(page, hour):
    page.get_by_role("button", name="Hour", exact=True).click()
    page.get_by_label("Hour of the week").fill(str(hour))
    expect(page.locator("#flow-lines")).to_be_visible()
    expect(page.locator("#legend")).to_be_visible()


def download(page, ending):
    page.get_by_role("button", name="Files").click()
    with page.expect_download(timeout=120_000) as coming:
        page.get_by_role("button", name=f"as {ending}").click()
    return coming.value.path()


def eastward_range(page):
    cell = page.locator("#probe tr", has_text="All traffic").locator("td").nth(1)
    expect(cell).to_have_text(re.compile("^[\\d.]+\u2013[\\d.]+$"))
    return tuple(map(float, cell.inner_text().split("\u2013")))


def test_a_route_is_faint_and_dormant_at_the_hours_at_which_it_rests(page, fleet):
    open_map(page, fleet)
    inks = []
    for hour, resting in (WEDNESDAY_NOON, [WEST]), (SATURDAY_NOON, [EAST]), (51, [EAST, WEST]):
        choose(page, hour)
        expect(page.locator("#legend .dormant")).to_have_count(len(resting))
        for course in resting:
            expect(legend_row(page, course)).to_have_class("dormant")
        inks.append([ink(page, "#flow-lines", at, 200) for at in (WEEKDAY, WEEKEND)])
    wednesday, saturday, night = inks
    assert wednesday[0] > 4 * max(saturday[0], night[0]) > 0
    assert saturday[1] > 4 * max(wednesday[1], night[1]) > 0


def test_a_resting_ferrys_gate_has_a_range_from_nought(page, fleet):
    open_map(page, fleet)
    choose(page, SATURDAY_NOON)
    ask(page, "cross a line", *ACROSS_WEEKDAY)
    low, high = eastward_range(page)
    assert low == 0 < high < 2
    expect(legend_row(page, EAST).locator(".vessels")).to_have_text(re.compile("^0\u2013"))


def test_a_weekend_that_was_never_watched_is_said_to_be_a_guess(page, tmp_path):
    with ferries(tmp_path, days=3) as fleet:
        open_map(page, fleet)
        choose(page, SATURDAY_NOON)
        expect(page.locator("#remedy")).to_contain_text("other days stand in")
        ask(page, "cross a line", *ACROSS_WEEKDAY)
        low, high = eastward_range(page)
        assert low == 0 and high > 2
        expect(page.locator("#probe")).to_contain_text("other days stand in")


def test_the_lines_of_two_hours_have_each_ones_vessels_and_states(page, fleet):
    open_map(page, fleet)
    for hour, sailing, vessels in (WEDNESDAY_NOON, 90, 0.37), (SATURDAY_NOON, 270, 0.74):
        choose(page, hour)
        features = json.loads(download(page, "geojson").read_text())["features"]
        assert len(features) == 2
        for its in (feature["properties"] for feature in features):
            sails = abs(its["course_deg"] - sailing) < 5
            assert its["state"] == ("active" if sails else "dormant")
            assert its["vessels"] == pytest.approx(vessels * sails, abs=0.1, rel=0.3)
            assert its["vessels_low"] <= vessels * sails <= its["vessels_high"]


def test_an_hours_download_is_what_export_writes(page, fleet, tmp_path):
    open_map(page, fleet)
    choose(page, WEDNESDAY_NOON)
    wakemap("export", tmp_path / "a.csv", "--at", "Wednesday 12:30", "--fleet", fleet.folder)
    frame = pandas.read_csv(download(page, "csv"), dtype={"pattern": str})
    assert frame.density.max() > 0
    exported = pandas.read_csv(tmp_path / "a.csv", dtype={"pattern": str})
    pandas.testing.assert_frame_equal(frame, exported, atol=1e-4)


def test_a_grids_patterns_have_the_states_of_its_hour(fleet, tmp_path):
    for hour, sailing in (WEDNESDAY_NOON, 1), (SATURDAY_NOON, -1):
        options = "--at", middle_t(hour), "--step-m", 200, "--fleet", fleet.folder
        wakemap("export", tmp_path / "a.nc", *options)
        grid = xarray.load_dataset(tmp_path / "a.nc").drop_sel(pattern="none", errors="ignore")
        sails = (sailing * grid.pattern_u.mean(["lon", "lat"]) > 0).values
        assert sorted(sails) == [False, True]
        assert ((grid.pattern_state == "active").values == sails).all()
