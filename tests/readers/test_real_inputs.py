"""Inputs in the forms that receivers, loggers and providers write. All hold the same eight rows."""

import io
import json
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pyproj
import pytest
from click.testing import CliRunner
from readers.eight_rows import INPUTS, WAKEMAP, assert_the_eight_rows, until

from wakemap.area import Area
from wakemap.cli import _wakemap

pytestmark = pytest.mark.skipif(not INPUTS.exists(), reason="the sample inputs are not here")


def dry_run(command):
    name, *options = command.split()
    return CliRunner().invoke(_wakemap, ["feed", str(INPUTS / name), "--dry-run", *options])


READ = {
    "ais.nmea": "",
    "radar.nmea": "",
    "expected.csv": "",
    "speed-in-tenths.csv --speed-unit kn/10": "",
    "speed-in-m-s.csv --speed-unit m/s": "",
    "raw-ais-units.csv --raw-ais": "",
    "second-as-timestamp.csv --column t=time_utc": "",
    "week-rollover.nmea": "GPRMC.*rollover",
    "unset-zda.nmea": "",
    "plotter-clock.nmea": "ECRMC is about (2:00:00|1:59:40) ahead of GPRMC",
    "fixed-gga.nmea": "disagree: GNGGA.*GPZDA",
    "fix-lost.nmea": "",
    "base-station-time.nmea": "",
    "base-station-time.nmea --start-time 2024-05-14T09:30:00Z": "",
    "rollover-beside-tag-blocks.nmea": "GPRMC.*rollover",
    "logger-15-s-ahead.log": "logger is about 0:00:15 ahead of GPRMC",
    "spaced-offset.log": "",
    "compact-time.log": "",
    "date-and-time-cells.csv": "",
    "craft-id.csv --speed-unit kn": "",
    "sourcemmsi.csv --speed-unit kn": "",
    "over-long.nmea": "1  wrong length",
    "two-own-positions.nmea": "own positions disagree: IIGLL is 1,7.. m from GPRMC",
    "rmc-navigational-status.nmea": "",
    "gns-position.nmea": "",
    "ths-heading.nmea": "",
    "variation-in-rmc.nmea": "",
    "osd-motion.nmea": "",
    "ttm-no-bearing-reference.nmea --radar-reference true": "",
    "table.csv.zst": "",
    "table.csv.bz2": "",
    "table.parquet": "",
    "second-as-timestamp.csv": "t='time_utc'",
    "more/station-400-days-behind.nmea --start-time 2024-05-14T09:30:00Z": "2023-04-10.*--start",
    "more/station-one-bad-date.nmea": "2044.*not used",
    "more/station-outvoted.nmea": "002990009 is about 4748 days",
    "more/station-outvoted.nmea --start-time 2024-05-14T09:30:00Z": "002990009",
    "more/station-year-4161.nmea": "",
    "more/local-time-before-json.log": "logger is about (2:00:00|1:59:40) ahead of the receiver",
    "more/two-stations-tags.nmea": "north and south.*12:00:00 apart",
    "more/own-as-vdm.nmea": "8  the craft's own",
    "more/wrapped.jsonl": "",
    "more/nanoseconds.csv": "",
    "more/offset-and-zone.csv": "",
    "moving/camera.csv": "from the tracks' positions",
    "moving/north-east.csv --column vx=vy --column vy=vx": "",
    "moving/camera-zeros.csv --positions-only": "",
    "moving/turning.nmea": "",
    "moving/pashr-heading.nmea": "",
    "moving/negative-vtg.nmea": "",
}
REFUSED = {
    "speed-in-tenths.csv": "ten times what the positions show.*--speed-unit kn/10",
    "speed-in-m-s.csv": "--speed-unit m/s",
    "speed-in-m-s.csv --speed-unit kn": "--speed-unit m/s",
    "raw-ais-units.csv": "raw units.*600,000.*tenths",
    "more/ttd.nmea": "TTD is not read.*TTM",
    "ttm-no-bearing-reference.nmea": "without a reference.*--radar-reference true",
    "tll-alone.nmea": "TLL has no speed or course.*TTM",
    "more/decoded.jsonl": "this is JSON",
    "moving/north-east.csv": "swapped",
    "moving/camera-zeros.csv": "speeds are 0 while the vessels move",
    "moving/autopilot-course.nmea": "own course and positions disagree",
    "moving/ais-vessel.csv": "MAVLink.*1e-7 degree.*tlog",
    "moving/signalk.log": "Signal K",
    "moving/gpsd.jsonl": "gpsd.*gpspipe -r",
    "moving/nmea2000.log": "canboat",
}


@pytest.mark.parametrize(("command", "said"), READ.items(), ids=READ)
def test_it_gives_the_eight_rows(command, said):
    result = dry_run(command)
    assert result.exit_code == 0, result.output
    assert_the_eight_rows(result.stdout, Path(command.split()[0]).parent)
    assert re.search(said, result.stderr)
    assert said or "disagree" not in result.stderr


@pytest.mark.parametrize(("command", "cause"), REFUSED.items(), ids=REFUSED)
def test_it_is_refused_with_the_cause_and_the_cure(command, cause):
    result = dry_run(command)
    assert (result.exit_code, result.stdout) == (1, "")
    assert re.search(cause, result.stderr)


@pytest.mark.parametrize(("name", "tool"), [("signalk.log", "jq"), ("nmea2000.log", "analyzerjs")])
def test_the_command_in_a_refusal_works(tmp_path, name, tool):
    if not shutil.which(tool):
        pytest.skip(f"needs {tool}")
    command = dry_run(f"moving/{name}").stderr.splitlines()[-1].partition(" && ")[0]
    command = command.replace("FILE", str(INPUTS / "moving" / name))
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert_the_eight_rows(dry_run(str(tmp_path / "ais.csv")).stdout, "moving")


def test_a_radars_course_of_360_is_north():
    [row] = pd.read_csv(io.StringIO(dry_run("ttm-course-360.nmea").stdout)).itertuples()
    assert row.time.startswith("2024-05-14T09:30:00")
    assert (row.lon, row.lat, row.sog_kn, row.cog_deg) == pytest.approx(
        (5.02824, 54, 7, 0), abs=1e-4
    )


def test_a_table_without_an_id_says_so(tmp_path):
    text = (INPUTS / "craft-id.csv").read_text().replace("CRAFT_ID", "Schiff")
    (tmp_path / "a.csv").write_text(text)
    assert "--column track=NAME" in dry_run(f"{tmp_path / 'a.csv'} --speed-unit kn").stderr


def fed(make_fleet, name, area):
    """What `feed`, `patterns` and `export` print, and the exported lines."""
    folder = str(make_fleet(3, area).folder)

    def run(*arguments):
        result = subprocess.run([*WAKEMAP, *arguments, "--fleet", folder], capture_output=True)
        assert result.returncode == 0, result.stderr
        return result.stdout.decode()

    summary = run("feed", INPUTS / name, "--state-dir", folder)
    rows = int(re.search(r"Saved ([\d,]+)", summary)[1].replace(",", ""))
    until(lambda: json.loads(run("status", "--json"))["measurements"] == rows)
    features = json.loads(run("export"))["features"]
    lines = [np.array(line) for one in features for line in one["geometry"]["coordinates"]]
    return summary, run("patterns"), lines


@pytest.mark.long
def test_a_lane_across_the_date_line_is_whole(make_fleet):
    summary, patterns, lines = fed(make_fleet, "date-line.csv", Area(180, -16.5))
    assert "Broke" not in summary
    [(lon, lat)] = re.findall(r"(-?\d+\.\d{4}),(-?\d+\.\d{4})", patterns)
    assert (abs(float(lon)), float(lat)) == pytest.approx((180, -16.5), abs=0.01)
    assert lines
    assert all(
        abs(line[:, 0]).max() <= 180 and abs(np.diff(line[:, 0])).max() < 1 for line in lines
    )


@pytest.mark.long
def test_a_lane_far_from_the_centre_runs_true_north(make_fleet):
    *_, lines = fed(make_fleet, "far-north.csv", Area(15, 78, 400_000, 60_000))
    longest = max(lines, key=len)
    assert abs(pyproj.Geod(ellps="WGS84").inv(*longest[0], *longest[-1])[0]) < 1
