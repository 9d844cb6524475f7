"""What a caller hands over is what is saved, and its token covers all that it saved or saw."""

import time
from datetime import timedelta

import numpy as np
import pandas as pd
import pytest
from aiohttp import web
from calls import Caller, rows
from client.scripted import ScriptedCraft, reply, serving
from client.test_blocking import frame
from client.test_sensor import batch, scenario, states

from wakemap import Operator, Sensor
from wakemap.client import ClientError, Unavailable

DISC = {"seconds": 1, "x": 0, "y": 0, "range_m": 100}


def hand_over(sensor, way, *given):
    if way == "send":
        return sensor.send(*given)
    return [future.result() for future in sensor.submit(*given)][-1]


def test_arrays_may_be_filled_again_as_soon_as_they_are_submitted():
    craft, scan = ScriptedCraft(), {name: np.zeros(1) for name in (*batch(0), "age_s")}
    scan["watch"] = dict(DISC)

    async def play(sensor):
        for k in range(5):
            scan["t"][:] = scan["watch"]["x"] = k
            sensor.submit(scan)
        await sensor.drain()

    scenario(craft, play)
    assert [(its["t"], its["watch"]["x"]) for its in craft.folded] == [([k], k) for k in range(5)]


def test_so_may_a_blocking_sensors_tracks_and_corners():
    track, corners = np.zeros(1, int), {"x": np.zeros(3), "y": [0, 0, 9]}
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        craft.can_save = False
        for k in range(5):
            track[:] = corners["x"][:] = k
            sensor.submit(batch(k) | {"track": track, "age_s": [0]}, {"polygon": corners})
        craft.can_save = True
    saved = [(its["track"][0], its["watch"]["polygon"]["x"][0]) for its in craft.folded]
    assert saved == [(k, k) for k in range(5)]


@pytest.mark.parametrize("way", ["send", "submit"])
@pytest.mark.parametrize(
    "span",
    [[40], pd.Series([pd.Timedelta("40s")]), [timedelta(seconds=40)], [np.timedelta64(40, "s")]],
)
def test_the_columns_of_time_reach_the_craft_as_seconds(way, span):
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        said = hand_over(sensor, way, batch(1) | {"seconds": span, "age_s": span, "note": ["a"]})
    assert craft.rows("seconds") == [40] and 40 <= craft.rows("age_s")[0] < 100
    assert said.ignored == ("note",)


@pytest.mark.parametrize("span", [pd.Timedelta("40s"), timedelta(seconds=40)])
def test_so_do_the_durations_of_a_watch(span):
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        sensor.send(batch(1), DISC | {"seconds": span, "age_s": span})
    assert craft.folded[0]["watch"]["seconds"] == 40 <= craft.folded[0]["watch"]["age_s"]


def test_an_async_sensor_takes_numpys_times_as_seconds_too():
    times = {"t": np.array([10**9], "M8[ns]"), "seconds": np.array([2 * 10**9], "m8[ns]")}
    scenario(craft := ScriptedCraft(), lambda sensor: sensor.submit(batch(0) | times))
    assert (craft.rows(), craft.rows("seconds")) == ([1], [2])


@pytest.mark.parametrize(
    ("name", "value"),
    [("t", np.timedelta64(1, "ns")), ("age_s", np.datetime64(1, "ns")), ("vx", 1j)],
)
def test_a_column_of_the_wrong_kind_is_refused(name, value):
    with Sensor("http://127.0.0.1:1", "key") as sensor, pytest.raises(ClientError, match=name):
        sensor.submit(batch(1) | {name: [value]})


def test_rows_grow_older_while_they_wait_for_room_in_the_queue():
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key", max_queue=1) as sensor:
        craft.on_fold = lambda: time.sleep(0.1)
        sensor.send(frame(800, age_s=0.0))
    assert all(its["age_s"][0] >= 0.1 * k for k, its in enumerate(craft.folded))


def test_submit_cuts_in_order_of_time_and_each_receipt_names_its_rows():
    times = np.random.default_rng(0).permutation(500)
    with serving(ScriptedCraft(["saved", "invalid"])) as craft, Sensor(craft.api, "key") as sensor:
        receipts = [future.result() for future in sensor.submit(frame(500, t=times))]
    assert [t for its in craft.folded for t in its["t"]] == [*range(200), *range(400, 500)]
    assert receipts[1].state == "invalid"
    assert times[list(receipts[1].rows)].tolist() == [*range(200, 400)]


def test_a_token_covers_the_repeats_whose_place_is_forgotten():
    class Rebooted(ScriptedCraft):
        def _answer(self, state):
            n = len(self.folded)
            return reply(200, state=state, stream="s", n=n if n < 2 else None, token=f"s:{n}")

    with serving(Rebooted()) as craft, Sensor(craft.api, "key") as sensor:
        assert "s:3" in sensor.send(frame(600)).token.split(",")


class Proxied(ScriptedCraft):
    """A proxy answers the next calls itself, with these statuses. None lets one through."""

    def __init__(self, statuses, script=()):
        super().__init__(script)
        self.statuses = iter(statuses)

    async def _through(self, handler, request):
        status = next(self.statuses, None)
        return web.Response(status=status, text="No route") if status else await handler(request)

    async def _open(self, request):
        return await self._through(super()._open, request)

    async def _put(self, request):
        return await self._through(super()._put, request)


@pytest.mark.parametrize("status", [400, 403, 404, 502])
def test_a_patient_sensor_outlasts_a_proxys_own_errors(status):
    craft = Proxied([status] * 2 + [None, status] * 3)
    outcome = scenario(craft, lambda sensor: states(sensor, 4), reread_key=lambda: "key")
    assert outcome == ["saved"] * 4 and craft.rows() == [*range(4)]


def test_a_proxys_413_does_not_call_a_counted_batch_invalid():
    craft = Proxied([None, None, 413], ["cut"])
    assert scenario(craft, lambda sensor: states(sensor, 1)) == ["pending"]
    assert craft.rows() == [0]


@pytest.mark.long
@pytest.mark.parametrize("way", ["file", "event"])
def test_what_an_operator_saw_in_a_file_or_an_event_is_never_taken_back(make_fleet, way):
    fleet = make_fleet(5, cuttable=True)
    apis, key = [fleet.running.craft[i].api for i in (0, 4)], fleet.running.operator_key
    Caller(fleet.running).save(rows())
    for index in 3, 4:
        fleet.kill(index)
    fleet.partition([[0, 1, 2], [3, 4]])
    saved, grid = Caller(fleet.running).save(rows()), "/v1/grid.csv"
    for index in 3, 4:
        fleet.start(index)
    assert Caller(fleet.running, 4).status()["batches"] < 2
    with Operator(apis, key, timeout_s=30, patience_s=0) as operator:
        if way == "file":
            operator.read(grid)
        else:
            next(event for event in operator.watch() if event.get(saved["stream"]) == saved["n"])
        fleet.kill(0)
        with Operator(apis[1], key, token=operator.token, patience_s=0) as resumed:
            for session, path in (operator, grid), (resumed, "/v1/status"):
                with pytest.raises(Unavailable, match="behind"):
                    session.read(path)


def test_a_recorded_call_of_an_invalid_batch_serves_no_other():
    craft, calls = ScriptedCraft(), []
    batches = [{name: column * 300 for name, column in batch(0).items()}, batch(1)]

    async def record(tag, feed, number):
        calls.append((batches[tag], feed, number))

    async def play(sensor):
        for tag, columns in enumerate(batches):
            await sensor.submit(columns, tag)
        return [(await (await sensor.resume(*call))).state for call in calls]

    assert scenario(craft, play, before_send=record) == ["invalid", "saved"]


@pytest.mark.long
@pytest.mark.parametrize("way", ["velocity", "match"])
def test_a_question_of_several_calls_is_answered_from_one_map(make_fleet, way):
    fleet, digests = make_fleet(3), []

    def learn(attempt):
        digests.append(attempt.reply.get("digest"))
        Caller(fleet.running).save(rows())

    with Operator.of_fleet(fleet.folder, "craft-000", on_attempt=learn, timeout_s=60) as operator:
        if way == "velocity":
            operator.velocity(x=np.arange(10_001), y=0)
        else:
            operator.match(rows(1001))
    assert len(digests) == 2 and digests[0] == digests[1]


@pytest.mark.long
def test_such_questions_pass_events_that_come_meanwhile_and_leave_no_map_held(make_fleet):
    fleet, statuses = make_fleet(3), []
    craft = Caller(fleet.running)

    def announce(attempt):
        statuses.append(attempt.status)
        saved = craft.save(rows())
        operator._operator._announced[saved["stream"]] = saved["n"]

    with Operator.of_fleet(
        fleet.folder, "craft-000", on_attempt=announce, timeout_s=60
    ) as operator:
        for _ in range(4):
            operator.match(rows(1001))
    assert statuses == [200] * 8


def test_a_sensor_cuts_its_batches_to_what_its_craft_takes():
    rows = {name: np.arange(400.0) % 50 for name in ("x", "y", "vx", "vy")} | {"t": range(400)}
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        craft.max_rows = 60
        assert sensor.send(rows).measurements == 400
    assert craft.rows() == list(range(400))
