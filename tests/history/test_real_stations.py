"""Past days on real craft and stations, through faults, the client and the commands."""

import csv
import json
import shutil
import signal
import sqlite3
from contextlib import closing
from datetime import date, timedelta
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from admin.commands import run
from calls import Caller, eventually
from history.asking import FIRST, LAST, as_sent, send, station, whole
from history.lanes import GATE, GRID, IN_ZONE, MONDAY, ZONE
from released.test_released import HERE, unpacked, write_off_the_sunk_craft

from wakemap.client import ClientError, Operator, Unavailable
from wakemap.history.archive import Archive
from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long


def restore(fleet, index, file):
    member = fleet.running.members[index]
    fleet.kill(index)
    shutil.rmtree(member.data)
    if file:
        bundle = fleet.folder / "bundles" / member.name
        assert run("restore", file, "--bundle", bundle, "--data", member.data).exit_code == 0
    fleet.start(index)


def back_up(fleet, name, folder):
    assert run("backup", folder / name, "--fleet", fleet.folder, "--craft", name).exit_code == 0
    return folder / name


def test_two_stations_agree_after_a_partition_restores_and_lost_disks(make_fleet, tmp_path):
    fleet = make_fleet(4, shore=2, cuttable=True)
    token = send(fleet, 0, day=1)
    assert as_sent(whole(fleet, 1, token), 0, 0.25, 0, 0)
    of_craft, of_station = (back_up(fleet, name, tmp_path) for name in ("craft-000", "shore-001"))
    fleet.partition([[0, 1, 2, 3, 4], [5]])
    send(fleet, 0, day=1, after_s=900)
    fleet.kill(0)  # Its open tally goes on from the learner's log.
    fleet.start(0)
    token = send(fleet, 0, day=0) + "," + send(fleet, 1, day=2)
    assert as_sent(whole(fleet, 0, token), 0.25, 0.5, 0.25, 0)

    restore(fleet, 0, of_craft)
    restore(fleet, 1, None)
    restore(fleet, 5, of_station)
    fleet.heal()
    token += "," + send(fleet, 0, day=3) + "," + send(fleet, 1, day=2, after_s=900)

    def agreed():
        """Either may begin with a keeper's rough draft."""
        days = whole(fleet, 0, token), whole(fleet, 1, token)
        assert all(as_sent(its, 0.25, 0.5, 0.5, 0.25) for its in days)
        return days[0] == days[1]

    eventually(agreed, 90)
    restore(fleet, 4, None)  # It fetches from the other station, and from keepers.
    eventually(agreed, 90)

    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    for number in 0, 1:
        eventually(lambda number=number: as_sent(whole(fleet, number), 0, 0, 0.5, 0))


def lose_three_ledgers(fleet, token):
    for craft in range(3):
        eventually(lambda: not Caller(fleet.running, craft).status(token)["holding_back"])  # noqa: B023
        fleet.kill(craft, signal.SIGTERM)
    for craft in range(3):
        for path in Path(fleet.running.members[craft].data).glob("ledger.*"):
            path.unlink()  # The checkpoint still has the map.
        fleet.start(craft)


def test_a_day_that_went_with_three_disks_is_missing_and_later_days_are_whole(make_fleet):
    fleet = make_fleet(3, shore=1)
    fleet.kill(3, signal.SIGTERM)
    token = send(fleet, 0, day=1)
    lose_three_ledgers(fleet, token)
    fleet.start(3)
    Caller(fleet.running).status()
    assert run("settle", "--fleet", fleet.folder).exit_code == 0
    with station(fleet, token=send(fleet, 0, day=3)) as operator:
        assert operator.past_zone(LAST, LAST, whole=True, **ZONE)["hours"] == 0.25
        lacked = [{"craft": "craft-000", "day": "2026-01-06", "rows": 360}]
        eventually(lambda: operator.past_zone(FIRST, LAST, **ZONE)["missing"] == lacked)
        assert "lacks" in operator.past_zone(FIRST, "2026-01-07", **ZONE)["note"]
    status, reply, _ = Caller(fleet.running, 3).get(
        f"/v1/density?from={FIRST}&to={LAST}&whole=true"
    )
    assert (status, reply["waiting_for"]) == (503, ["craft-000"])


def test_sealed_and_open_days_outlast_two_disks_at_a_time_and_a_retirement(make_fleet):
    fleet = make_fleet(6, shore=1)
    fleet.kill(6, signal.SIGTERM)
    token = ",".join(send(fleet, craft, day) for craft, day in [(0, 0), (0, 1), (1, 2), (1, 3)])
    restore(fleet, 0, None)
    restore(fleet, 2, None)
    Caller(fleet.running, 0).status(token)
    assert run("retire", fleet.folder, "craft-001").exit_code == 0
    fleet.kill(1)
    fleet.start(6)
    assert as_sent(whole(fleet, token=token), 0.25, 0.25, 0.25, 0.25)


def test_earlier_days_are_whole_while_batches_flow_but_a_late_one_shows_at_once(make_fleet):
    fleet = make_fleet(3, shore=1)
    assert as_sent(whole(fleet, token=send(fleet, 0, day=0)), 0.25, 0, 0, 0)
    with station(fleet) as operator:
        for step, day in enumerate([3, 3, 3, 1]):
            operator.include(send(fleet, 0, day, count=2, after_s=60 * step))
            reply = operator.past_gate(FIRST, "2026-01-07", "day", **GATE)
            late = reply["periods"][1]
            assert bool(late["hours"] or late["missing"]) == (day == 1)
            assert reply["missing"] == late["missing"]


def test_the_rows_of_release_0_8_are_missing_on_their_days_until_a_discard(tmp_path):
    folder = unpacked(HERE / "0.8.0.tar.xz", tmp_path / "old")
    write_off_the_sunk_craft(folder)
    assert run("add", folder, "--shore").exit_code == 0
    with LocalFleet(folder) as fleet, station(fleet) as operator:
        run("settle", "--fleet", folder)
        patterns = operator.patterns("all")["patterns"]
        day = date.fromordinal(GRID.day(patterns[0]["last_seen"]))
        eventually(lambda: "unheard" not in str(operator.past_density(day, day, columns=1, rows=1)))
        missing = operator.past_density(day, day, columns=1, rows=1)["missing"]
        assert {its["craft"] for its in missing} >= set(patterns[0]["craft"])
        operator.include(send(fleet, 0, day=-2000))
        before = date.fromordinal(MONDAY - 2000)
        assert operator.past_density(before, before, whole=True, columns=1, rows=1)["hours"]
        assert operator.past_density(day, day, columns=1, rows=1)["missing"] == missing
        assert run("discard", folder, *{its["craft"] for its in missing}).exit_code == 0
        assert not operator.past_density(day, day, whole=True, columns=1, rows=1)["missing"]


@pytest.fixture(scope="module")
def harbour(tmp_path_factory):
    folder = tmp_path_factory.mktemp("harbour")
    assert run("init", folder, "--shore", 1, "--time-zone", "pacific/auckland").exit_code == 0
    with LocalFleet(folder) as fleet:
        whole(fleet, token=send(fleet, 0, day=0) + "," + send(fleet, 1, day=1))
        yield fleet


def in_degrees(place):
    return [f"{lon},{lat}" for lon, lat in zip(*GRID.area.to_lonlat(**place), strict=True)]


def test_the_client_and_the_commands_find_the_station_and_keep_the_fleets_days(harbour):
    with Operator.of_fleet(harbour.folder) as operator:
        reply = operator.past_zone(date(2026, 1, 1), date(2026, 2, 3), "week", **ZONE)
    assert [(its["from"], its["to"], its["hours"]) for its in reply["periods"][:2]] == [
        ("2026-01-01", "2026-01-04", 0),
        ("2026-01-05", "2026-01-11", 0.5),
    ]
    assert reply["vessels"] == pytest.approx(IN_ZONE, rel=0.1)
    days = "--from", FIRST, "--to", LAST, "--fleet", harbour.folder
    lines = run("gate", *in_degrees(GATE), *days, "--by", "day").stdout.splitlines()
    assert "Pacific/Auckland" in lines[0]
    assert ["not watched" in line for line in lines[1:6]] == [True, False, False, True, False]
    said = json.loads(run("zone", *in_degrees(ZONE), *days, "--json", "--whole").stdout)
    assert said["vessels"] == pytest.approx(reply["vessels"], rel=0.01)
    assert "cannot change" in run("up", harbour.folder, "--time-zone", "UTC").output


def test_each_export_has_the_density_of_each_period(harbour, tmp_path):
    days = "--from", "2026-01-06", "--to", LAST, "--by", "day", "--fleet", harbour.folder
    for suffix in "csv", "geojson", "nc", "png":
        assert "Wrote" in run("export", tmp_path / f"days.{suffix}", *days).output
    with open(tmp_path / "days.csv") as file:
        cells = [*csv.DictReader(file)]
    assert {its["from"] for its in cells} == {"2026-01-06", "2026-01-07"}
    assert sum(float(its["density"]) for its in cells) / 16 == pytest.approx(24, rel=0.1)
    assert len(json.loads((tmp_path / "days.geojson").read_text())["features"]) == len(cells)
    with netCDF4.Dataset(tmp_path / "days.nc") as file:
        assert file["density"][:].count(axis=(1, 2)).tolist() == [len(cells) // 2] * 2 + [0]
        assert "WGS 84" in file[file["density"].grid_mapping].crs_wkt
        causes = np.array(file["margin_cause"].flag_meanings.split())[file["margin_cause"][:]]
        assert causes[~file["density"][:].mask].tolist() == [its["margin_cause"] for its in cells]


def test_a_bad_question_is_told_its_cause(harbour):
    causes = {
        "from=1/5/2026&to=2026-01-08": "`from` is '1/5/2026', which is no date",
        "from=2026-01-05&to=2026-02-30": "day is out of range",
        "from=2026-01-05": "`to` is missing",
        "by=day": "`from` is missing",
        "from=2026-01-08&to=2026-01-05": "before `from`",
        "from=2000-01-01&to=2026-01-05": "3,660 at most",
        "from=2026-01-05&to=2026-01-08&period=all": "`period` is not for past days",
        "from=2026-01-05&to=2026-01-08&by=hour": "'hour'",
        "from=2026-01-05&to=2026-12-08&by=day": "cells in all periods",
        "from=2026-01-05&to=2026-01-08&form=x": "unknown query parameter `form`",
    }
    for query, cause in causes.items():
        status, reply, _ = Caller(harbour.running, 3).get(f"/v1/density?{query}")
        assert status == 400
        assert cause in reply["error"]


def test_days_without_data_and_a_craft_say_why(harbour, tmp_path):
    for first in "0001-01-01", "9999-12-31":
        days = "--from", first, "--to", first, "--fleet", harbour.folder
        for command in ("zone", *in_degrees(ZONE)), ("export", tmp_path / "none.csv"):
            assert "runs from 2026-01-06 to 2026-01-07" in run(*command, *days).output
    with station(harbour) as operator:
        assert "this water" in operator.past_gate(FIRST, LAST, x=[3e4, 3e4], y=[0, 900])["note"]
    with (
        Operator.of_fleet(harbour.folder, "craft-000") as operator,
        pytest.raises(ClientError, match="ask shore-000") as refusal,
    ):
        operator.past_gate(FIRST, LAST, **GATE)
    assert not isinstance(refusal.value, Unavailable)
    assert "Europe/Oslo" in run("init", tmp_path, "--time-zone", "Oslo").output


def test_days_that_craft_save_beyond_a_broken_link_are_not_whole(make_fleet):
    fleet = make_fleet(4, shore=1, cuttable=True)
    assert whole(fleet, token=send(fleet, 0, day=0) + "," + send(fleet, 0, day=1))
    fleet.partition([[0, 1, 2], [3, 4]])
    with station(fleet) as operator:
        eventually(lambda: len(operator.status()["unreachable"]) == 3)
        token = send(fleet, 0, day=2)
        periods = operator.past_gate(FIRST, LAST, "day", **GATE)["periods"]
    assert [len(its["missing"]) for its in periods] == [0, 3, 3, 3]
    assert periods[2]["margins"]["rightward"][1] > 0
    days = "--from", FIRST, "--to", LAST, "--fleet", fleet.folder
    assert "Out of reach: craft-000" in run("gate", *in_degrees(GATE), *days).output
    fleet.heal()
    assert as_sent(whole(fleet, token=token), 0.25, 0.25, 0.25, 0)


def test_a_backup_has_a_day_whose_tally_was_damaged_behind_its_table(make_fleet, tmp_path):
    fleet = make_fleet(3, shore=1)
    days = whole(fleet, token=send(fleet, 0, day=0) + "," + send(fleet, 0, day=1))
    data = Path(fleet.running.shore[0].data)
    with closing(sqlite3.connect(data / "history.db", 60)) as db, db:
        db.execute("update tallies set data = cast(data || 'x' as blob)")
    file = back_up(fleet, "shore-000", tmp_path)
    for craft in range(3):
        fleet.kill(craft)
    restore(fleet, 3, file)
    assert len([its for some in Archive(data).contents() for its in some]) >= 2
    assert as_sent(days, 0.25, 0.25, 0, 0)


def test_a_batch_of_next_year_is_not_the_last_day_that_was_measured(make_fleet):
    fleet, later = make_fleet(3, shore=1), date.today() + timedelta(365)
    token = send(fleet, 0, day=1) + "," + send(fleet, 1, later.toordinal() - MONDAY)
    with station(fleet, token=token) as operator:
        reply = operator.past_gate(FIRST, later, whole=True, **GATE)
    assert reply["measured"][0] == "2026-01-06" and reply["measured"][1] < str(later)
