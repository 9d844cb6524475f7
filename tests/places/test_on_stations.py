"""Events, the report and gaps, on real craft."""

import json
import re
import subprocess
import sys
import threading
from dataclasses import replace

import pytest
from admin.commands import run
from calls import Caller, call, eventually
from history.asking import send, station
from history.lanes import AN_HOUR, GATE, GRID, MONDAY, ZONE, scans
from history.test_real_stations import back_up, lose_three_ledgers, restore
from msgspec import structs

from wakemap import places
from wakemap.batch import Disc
from wakemap.client import Sensor, body_of
from wakemap.places import Place

pytestmark = pytest.mark.long
BAR = 'Bar <script>"{0}"'


def name_places(fleet, folder):
    def place(name, kind, x, y):
        return Place(name, kind, *(its.tolist() for its in fleet.running.area.to_lonlat(x, y)))

    far = place("Far", "gate", [30_000] * 2, [30_000, 31_000])
    named = [place(BAR, "gate", **GATE), place("Bay", "zone", **ZONE), far]
    (folder / "places.geojson").write_text(json.dumps(places.geojson(named)))
    assert run("places", fleet.folder, folder / "places.geojson").exit_code == 0


def watch(fleet, craft, day, minutes=60, north_m=0, is_empty=False):
    """From noon."""
    with Sensor.of_fleet(fleet.folder, f"craft-{craft:03d}") as sensor:
        for batch in scans(GRID.start(MONDAY + day) + 12 * 3600, minutes, 60):
            moved = structs.replace(batch.watch, water=Disc(6000, 5000 + north_m, 3200))
            rows = body_of(replace(batch, y=batch.y + north_m, watch=moved))
            its = rows.pop("watch")
            token = sensor.send(None if is_empty else rows, its).token
    assert run("settle", "--fleet", fleet.folder).exit_code == 0
    return token


def test_a_closure_is_logged_once_and_outlasts_a_restart_and_a_restore(make_fleet, tmp_path):
    fleet = make_fleet(3, shore=1)
    name_places(fleet, tmp_path)

    def of_places():
        with station(fleet) as operator:
            return [its for its in operator.events() if its.get("place") == BAR]

    for day in range(3):
        watch(fleet, 0, day)
    watch(fleet, 0, 7, minutes=10, is_empty=True)  # Too short a watch to compare.
    watch(fleet, 0, 8, is_empty=True)
    (stopped,) = eventually(of_places, 120)
    assert (stopped["kind"], stopped["day"]) == ("stopped", "2026-01-13")
    metrics = Caller(fleet.running, 3).get("/metrics")[1].decode()
    assert re.search(r'^wakemap_recent_event{about="Bar.*",kind="stopped"} 1', metrics, re.M)
    assert stopped["text"] in run("events", "--fleet", fleet.folder).output

    command = [sys.executable, "-m", "wakemap", "events", "--fleet", fleet.folder, "--follow"]
    with subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE) as follower:
        (limit := threading.Timer(240, follower.kill)).start()
        try:
            followed = (its for its in map(json.loads, follower.stdout) if its.get("place") == BAR)
            assert next(followed) == stopped
            restore(fleet, 3, back_up(fleet, "shore-000", tmp_path))
            watch(fleet, 0, 9)
            opened = next(followed)
        finally:
            limit.cancel()
            follower.kill()
    assert (opened["kind"], opened["day"]) == ("opened", "2026-01-14")
    fleet.kill(3)
    fleet.start(3)
    assert of_places() == [stopped, opened]
    assert (
        stopped["text"]
        not in run("events", "--fleet", fleet.folder, "--since", stopped["id"]).output
    )

    assert run("report", tmp_path / "r.html", "--fleet", fleet.folder).exit_code == 0
    page = (tmp_path / "r.html").read_text()
    assert "traffic has stopped" in page and "2026-01-12<td>none in 0.17 h" in page


def test_a_silent_sensor_is_logged_and_so_is_its_return(make_fleet):
    fleet = make_fleet(3, shore=1)
    running = fleet.running

    def kinds(silent_s):
        body = {"source": "mast", "silent_s": silent_s}
        assert call(running.craft[1].api, "POST", "/v1/water", running.sensor_key, body)[0] == 200
        return [(its["craft"], its["kind"]) for its in operator.events()]

    with station(fleet) as operator:
        eventually(lambda: kinds(1000) == [("craft-001", "silent")], 120)
        eventually(lambda: kinds(0)[1:] == [("craft-001", "heard")], 120)


def test_a_report_has_each_place_by_day_and_no_unknown_day_as_zero(make_fleet, tmp_path):
    fleet, file = make_fleet(3, shore=1), tmp_path / "report.html"

    def report(*more):
        return run("report", file, "--fleet", fleet.folder, *more)

    assert "no past yet" in report().output
    fleet.kill(3)
    lose_three_ledgers(fleet, send(fleet, 1, day=2))  # That day is missing for good.
    fleet.start(3)
    watch(fleet, 0, 1)
    with station(fleet, token=watch(fleet, 0, 4)) as operator:
        eventually(lambda: operator.past_gate("2026-01-09", "2026-01-09", **GATE)["hours"] == 1, 90)
        eventually(lambda: operator.past_gate("2026-01-10", "2026-01-10", **GATE)["missing"] == [])
    assert "2026-01-06 to 2026-01-09" in (said := report().output)
    assert "Incomplete" in said and "--whole" not in said
    assert "The whole area" in file.read_text()

    name_places(fleet, tmp_path)
    assert report("--from", "2026-01-08", "--to", "2026-01-10").exit_code == 0
    page = file.read_text()
    assert "<script" not in page and "//" not in page and "Bar &lt;script&gt;" in page
    bar, bay, far = (
        dict(re.findall(r"<tr><td>\w+ 2026-01-(\d\d)<td>([^<(]*)", section))
        for section in page.split("<section")[1:]
    )
    assert [float(bar[day]) for day in ("06", "09")] == pytest.approx([AN_HOUR] * 2, rel=0.1)
    assert float(bay["09"]) == pytest.approx(4, rel=0.1)
    assert (bar["07"], bar["10"], far["09"]) == ("missing", "not watched", "not watched")

    for first, why in ("2025-01-01", "past runs from 2026-01-06"), ("1 Jan", "is no date"):
        said = report("--from", first, "--to", "2025-01-02")
        assert (said.exit_code, why in said.output, file.read_text()) == (1, True, page)


def test_gaps_puts_the_lane_first_that_has_gone_longest_without_a_look(make_fleet):
    fleet = make_fleet(3)
    gaps = "gaps", "--fleet", fleet.folder, "--craft", "craft-002"
    assert "No traffic is known" in run(*gaps).output
    assert "make one with" in run("events", "--fleet", fleet.folder).output
    tokens = [watch(fleet, k, day, 30, 10_000 * k) for k, day in enumerate([1, 0, 2])]
    Caller(fleet.running, 2).status(",".join(tokens))

    def lanes():
        """Of the first square of each lane: which that is, and its age in days."""
        squares = [
            its["properties"]
            for its in json.loads(run(*gaps, "--top", 99, "--json").stdout)["features"]
        ]
        y = fleet.running.area.to_xy(*([its[axis] for its in squares] for axis in ("lon", "lat")))[
            1
        ]
        ages = (round(its["unwatched_s"] / 86_400) for its in squares)
        return [*dict.fromkeys(zip((y // 10_000).tolist(), ages, strict=True))]

    eventually(lambda: lanes() == [(1, 2), (0, 1), (2, 0)], 60)
    assert len(run(*gaps, "--top", 2).stdout.splitlines()) == 5
