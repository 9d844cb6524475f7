"""Wrong answers that real craft give about one straight lane, whose vessels are known."""

import subprocess
import sys

import numpy as np
import pytest
from calls import Caller, eventually

import wakemap
from wakemap.area import Area

pytestmark = pytest.mark.long

START = 1_767_600_000
VESSELS, WEST, LENGTH, MIDDLE, SPEED = 32, 10_000, 16_000, 20_000, 5
HOUR = np.arange(0, 3600, 15)


def lane(times, vessels=VESSELS, north=MIDDLE, first_mmsi=235_000_000):
    """A scan at each of `times`, of vessels that sail east at even distances."""
    random = np.random.default_rng([int(times[0]), north])
    t, vessel = (each.ravel() for each in np.meshgrid(times, np.arange(vessels), indexing="ij"))
    lap, along = np.divmod(vessel * LENGTH / vessels + SPEED * t, LENGTH)
    return {
        "t": START + t,
        "x": WEST + along + random.normal(0, 5, len(t)),
        "y": north + 80 * np.sin(2.4 * vessel) + random.normal(0, 5, len(t)),
        "vx": random.normal(SPEED, 0.2, len(t)),
        "vy": random.normal(0, 0.2, len(t)),
        "track": (first_mmsi + 100 * lap + vessel).astype(int),
    }


def only(rows, which):
    return {name: column[which] for name, column in rows.items()}


def joined(*parts):
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def feed(fleet, name, rows):
    """As an AIS table."""
    path = fleet.folder / f"{name}.csv"
    columns = [rows["t"], *Area().to_lonlat(rows["x"], rows["y"]), rows["vx"], rows["vy"]]
    table, header = np.column_stack([*columns, rows["track"]]), "t,lon,lat,vx,vy,mmsi"
    np.savetxt(path, table, ["%.6f"] * 5 + ["%d"], ",", header=header, comments="")
    options = ["--fleet", fleet.folder, "--state-dir", fleet.folder / "ledger"]
    subprocess.run([sys.executable, "-m", "wakemap", "feed", path, *options], check=True)


def vessels_on_the_lane(fleet, period="present"):
    caller = Caller(fleet.running)
    caller.write("POST", "/v1/settle")
    eventually(lambda: caller.status().get("totals"))
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        operator.include(caller.status()["token"])
        patterns = operator.patterns(period)["patterns"]
    return sum(each["vessels"] for each in patterns if abs(each["centre"]["y"] - MIDDLE) < 1000)


def test_a_drone_whose_camera_sees_a_wedge_counts_the_lane_that_it_patrols(make_fleet):
    fleet = make_fleet(3)
    with wakemap.Sensor.of_fleet(fleet.folder) as sensor:
        for t in HOUR.tolist():
            rows, x = lane([t]), WEST + abs(20 * t % (2 * LENGTH) - LENGTH)
            ahead, aside = rows["x"] - x, np.abs(rows["y"] - MIDDLE)
            wedge = {"x": [x, x + 3000, x + 3000], "y": [MIDDLE, MIDDLE - 1200, MIDDLE + 1200]}
            seen = only(rows, (ahead < 3000) & (aside < 0.4 * ahead))
            sensor.send(seen, watch={"t": START + t, "seconds": 15, "polygon": wedge})
    assert vessels_on_the_lane(fleet) == pytest.approx(VESSELS, rel=0.1)


def test_a_sensor_that_states_its_watch_apart_from_its_rows_counts_its_vessels(make_fleet):
    fleet, disc = make_fleet(3), {"x": WEST + LENGTH / 2, "y": MIDDLE, "range_m": 8500}
    with wakemap.Sensor.of_fleet(fleet.folder) as sensor:
        for t in HOUR[:80].tolist():
            sensor.send(lane([t]))
            sensor.send(watch={"t": START + t, "seconds": 15, **disc})
    assert vessels_on_the_lane(fleet) == pytest.approx(VESSELS, rel=0.1)


def test_a_later_file_from_two_far_receivers_leaves_the_lane_between_them_alone(make_fleet):
    fleet, next_day = make_fleet(3), HOUR[::2] + 86_400
    feed(fleet, "lane", lane(HOUR))
    south, north = lane(next_day, 6, 5000, 236_000_000), lane(next_day, 6, 35_000, 237_000_000)
    feed(fleet, "elsewhere", joined(south, north))
    assert vessels_on_the_lane(fleet) == pytest.approx(VESSELS, rel=0.1)


@pytest.mark.parametrize("minutes", [3, 6])
def test_a_file_with_a_report_every_few_minutes_counts_its_vessels(make_fleet, minutes):
    fleet = make_fleet(3)
    feed(fleet, "thinned", lane(np.arange(0, 14_400, 60 * minutes)))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


@pytest.mark.parametrize("minutes", [1, 3])
def test_a_thinned_file_and_then_the_full_one_count_their_vessels_once(make_fleet, minutes):
    fleet, rows = make_fleet(3), lane(HOUR)
    is_kept = ((rows["t"] - START) % (60 * minutes) == 0) & (rows["t"] < START + 2400)
    feed(fleet, "thinned", only(rows, is_kept))
    feed(fleet, "full", rows)
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)
