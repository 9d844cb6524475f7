"""The four calls on real craft: over HTTP, from Python and from a terminal."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
from calls import Caller, call, eventually
from click.testing import CliRunner
from ordered_traffic import BEND, EAST, START_T, WEST, reports, watched_batches

import wakemap
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.client import AsyncOperator, body_of, session
from wakemap.lab.launcher import LocalFleet
from wakemap.tracks import columns

AREA = Area(width_m=12_000, height_m=12_000)
ROWS = pd.DataFrame(
    columns(np.vstack([reports(BEND, -2000), reports(EAST, 0, -1), reports(WEST, 0)]))
)
VESSELS = ROWS.to_dict("list")
LINE, SQUARE = (
    {"x": [5100, 5100], "y": [4000, 1000]},
    {"x": [0, 6e3, 6e3, 0], "y": [0, 0, 6e3, 6e3]},
)
BODIES = {"forecast": VESSELS, "match": VESSELS, "gate": LINE, "zone": SQUARE}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with LocalFleet(tmp_path_factory.mktemp("questions"), 3, AREA) as fleet:
        with wakemap.Sensor.of_fleet(fleet.folder) as sensor:
            receipts = [sensor.submit(body_of(batch))[0] for batch in watched_batches()]
        assert {each.result().state for each in receipts} == {"saved"}
        token = max((each.result() for each in receipts), key=lambda each: each.n).token
        Caller(fleet.running).write("POST", "/v1/settle")
        for craft in (Caller(fleet.running, index) for index in range(3)):
            eventually(lambda: not craft.status(token)["holding_back"])  # noqa: B023
        yield fleet


@pytest.fixture
def operator(fleet):
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        yield operator


def post(fleet, path, body, craft=0):
    running = fleet.running
    return call(running.craft[craft].api, "POST", f"/v1/{path}", running.operator_key, body)[:2]


def run(fleet, *words, status=0):
    result = CliRunner().invoke(_wakemap, [*map(str, words), "--fleet", str(fleet.folder)])
    assert result.exit_code == status, result.output
    return result.output if status else result.stdout


def degrees(x, y):
    return [f"{lon},{lat}" for lon, lat in np.transpose(AREA.to_lonlat(x, y))]


@pytest.mark.parametrize("query", ["", "?period=all", f"?at={START_T}", "?hold=new"])
def test_craft_with_one_digest_give_the_same_answers(fleet, query):
    for name, body in BODIES.items():
        first, *others = (post(fleet, name + query, body, craft) for craft in range(3))
        assert first[0] == 200 and first[1]["digest"] and others == [first, first]


@pytest.mark.parametrize(
    ("name", "change", "status", "cause"),
    [
        ("forecast", {"vx": [0, 0, 150] * 5}, 400, "row 2 moves faster"),
        ("match", {"x": [0, np.nan, 0] * 5}, 400, "row 1 has a `x` that is not finite"),
        ("match", {"t": None}, 400, "need a `t`"),
        ("match", {"track": [1]}, 400, "one length"),
        *(("forecast", {"seconds": s}, 400, "rising") for s in ([], [0], [9, 8], [1201], [np.nan])),
        ("match", dict.fromkeys(VESSELS, [0] * 1001) | {"track": None}, 413, "1,001 vessels"),
        ("gate", {"x": [1], "y": [1]}, 400, "2 to 32 points"),
        ("gate", {"x": [1, 1], "y": [1, 1]}, 400, "points that differ"),
        ("gate", {"x": [1, 1e300]}, 400, "row 1 lies over 100 km"),
        ("zone", {"x": [0, 6e3, 0, 6e3]}, 400, "crosses itself"),
        ("zone", {"x": [], "y": []}, 400, "3 to 256"),
    ],
)
def test_a_wrong_question_is_refused_with_its_cause(fleet, name, change, status, cause):
    found, reply = post(fleet, name, BODIES[name] | change)
    assert found == status and cause in reply["error"]


def test_tracks_keep_their_names_and_order_and_rows_may_come_in_any(fleet, operator):
    rows = ROWS.assign(track=ROWS.track.map({0: "<b>é", 1: 2**62 + 1, 2: "1"})).iloc[::-1]
    found, plain = operator.forecast(rows), post(fleet, "forecast", VESSELS)[1]
    assert [each.track for each in found.vessels] == ["1", 2**62 + 1, "<b>é"]
    assert [each.x for each in found.vessels[::-1]] == [each["x"] for each in plain["vessels"]]
    assert found.to_frame().seconds.tolist() == [120, 300, 600] * 3
    weights = found.paths().groupby(["track", "seconds"], sort=False).weight.sum()
    assert weights.tolist() == pytest.approx([1] * 9)
    assert operator.match(rows).to_frame().reason.fillna("").tolist() == ["", "wrong_way", ""]


def test_any_number_of_vessels_may_be_asked_about_without_times(operator):
    for count in 0, 1001:
        rows = pd.DataFrame({"x": np.full(count, 3000), "y": 2000, "speed_kn": 10, "course": 90})
        found = operator.forecast(rows, 60).to_frame()
        assert found.track.tolist() == list(range(count)) and found.x.between(3280, 3330).all()


def test_the_asynchronous_client_has_the_same_typed_replies(fleet, operator):
    async def ask():
        async with session() as http:
            own = AsyncOperator(http, fleet.running.craft[1].api, fleet.running.operator_key)
            calls = own.forecast(ROWS), own.match(ROWS), own.gate(**LINE), own.zone(**SQUARE)
            return await asyncio.gather(*calls)

    forecasts, matches, gate, zone = asyncio.run(ask())
    assert (forecasts, matches) == (operator.forecast(ROWS), operator.match(ROWS))
    assert (gate, zone) == (operator.gate(**LINE), operator.zone(**SQUARE))
    assert gate.margins.leftward[0] < EAST.vessels_an_hour < gate.margins.leftward[1]


def test_the_commands(fleet, operator, tmp_path):
    ROWS.assign(track=ROWS.track + 299_000_000).to_csv(file := tmp_path / "rows.csv", index=False)
    one = "forecast", *degrees([3000], [2000]), "--knots", 10
    assert "with the traffic" in run(fleet, *one, "--course", 90)
    assert "--course" in run(fleet, *one, status=2)
    found = json.loads(run(fleet, "forecast", "--file", file, "--minutes", 5, "--json"))["vessels"]
    assert [each["x"] for each in found] == [
        each.x for each in operator.forecast(ROWS, 300).vessels
    ]
    odd = json.loads(run(fleet, "match", file, "--json"))
    assert odd["version"] == operator.status()["version"] and odd["token"] and odd["digest"]
    listed = run(fleet, "match", file)
    assert "299000001" in listed and "Against the traffic" in listed and "1 of 3 voy" in listed
    assert f"{operator.gate(**LINE).leftward:.3g}" in run(fleet, "gate", *degrees(**LINE))
    assert f"{operator.zone(**SQUARE).vessels:.3g}" in run(fleet, "zone", *degrees(**SQUARE))
    assert "Only 50% of it was watched" in run(fleet, "gate", *degrees([9e3, 11e3], [5e3, 5e3]))
    assert "not known" in run(fleet, "gate", *degrees([11e3, 11e3], [0, 5e3]))


def test_a_long_forecast_lets_saves_and_other_reads_through(fleet):
    """It adds batches, so it is this fleet's last test."""
    craft, done = Caller(fleet.running), 0
    many = {name: column[:1] * 1000 for name, column in VESSELS.items() if name != "track"}
    with ThreadPoolExecutor(1) as pool:
        long = pool.submit(post, fleet, "forecast", many | {"seconds": list(range(60, 1201, 60))})
        while not long.done():
            craft.save({"watch": {"t": START_T, "seconds": 0, "x": 0, "y": 0, "range_m": 9}})
            done += craft.get("/v1/patterns")[0] == 200
    assert len(long.result()[1]["vessels"]) == 1000 and done > 3


@pytest.mark.long
def test_the_scores_of_a_file(tmp_path):
    rows = pd.concat(pd.DataFrame(batch.columns()) for batch in watched_batches(0, [BEND] * 3))
    rows.assign(track=rows.track % 10**6).to_csv(file := tmp_path / "bend.csv", index=False)
    words = "score", "--file", file, "--forecast", "--gates", "--craft", 3, "--seed", 0
    result = CliRunner().invoke(_wakemap, list(map(str, words)))
    assert result.exit_code == 0, result.output
    figures = {}
    for name, value, _ in (line.rsplit(None, 2) for line in result.stdout.splitlines()[1:]):
        figures.setdefault(name.strip(), []).append(float(value.rstrip("%")))
    assert max(figures["over dead reckoning's"]) < 0.6
    assert (
        figures["with a false alarm"][0] <= 3 < 90 < figures["found of those planted: wrong_way"][0]
    )
    assert max(figures["median error"]) < 6 and min(figures["margins that hold the truth"]) > 90
