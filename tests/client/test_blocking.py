import subprocess
import sys
import time
from queue import SimpleQueue

import numpy as np
import pandas as pd
import pytest
from client.scripted import ScriptedCraft, serving

from wakemap import Sensor
from wakemap.client import ClientError, NotSaved, Velocities


def frame(rows, **changes):
    t = pd.date_range("2026-01-01", periods=rows, freq="s", tz="Europe/Oslo")
    columns = {"t": t, "x": 1, "y": 2.0, "vx": 3.0, "vy": 4.0, "track": "ferry", "note": None}
    return pd.DataFrame(columns | changes)


def test_a_craft_does_not_import_the_client():
    code = (
        "import sys, wakemap; sys.exit('wakemap.client' in sys.modules or 'aiohttp' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize("zoned", [True, False])
def test_a_long_frame_goes_in_batches_with_its_times_in_unix_seconds(zoned):
    rows = frame(450)
    if not zoned:
        rows["t"] = rows["t"].dt.tz_convert(None)
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key", max_queue=2) as sensor:
        saved = sensor.send(rows)
    assert (saved.measurements, saved.batches, saved.token) == (450, 3, "s:3")
    assert [len(batch["t"]) for batch in craft.folded] == [200, 200, 50]
    assert craft.rows() == [1767222000.0 + i for i in range(450)]
    assert craft.folded[0]["track"][0] == "ferry"


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        (frame(300, vx=[1.0] * 299 + [np.nan]), "row 299: vx is missing"),
        (frame(2, vy=[1, 500]), "row 1: the speed"),
        (frame(2, track=["a", None]), "row 1: track"),
        (frame(2, x="east"), "column x must hold numbers"),
        (frame(2).drop(columns="vy"), "no column vy"),
        ({"t": [1, 2], "x": [1], "y": [1], "vx": [1], "vy": [1]}, "one length"),
    ],
)
def test_bad_rows_are_named_and_nothing_is_sent(rows, cause):
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:  # noqa: SIM117
        with pytest.raises(ClientError, match=cause):
            sensor.send(rows)
    assert craft.calls == []


def test_giving_up_says_what_became_of_each_row_and_the_sensor_goes_on():
    with serving(ScriptedCraft(["saved", "invalid", "stall"])) as craft:
        craft.on_fold = lambda: setattr(craft, "can_save", len(craft.folded) < 2)
        with Sensor(craft.api, "key", patience_s=4) as sensor:
            with pytest.raises(NotSaved) as caught:
                sensor.send(frame(700))
            craft.can_save = True
            assert sensor.send(frame(1)).measurements == 1
    assert caught.value.states[::200].tolist() == ["saved", "invalid", "pending", "refused"]
    assert len(caught.value.states) == 700


def test_closing_waits_for_what_was_submitted():
    with serving(ScriptedCraft(["refused"] * 3)) as craft, Sensor(craft.api, "key") as sensor:
        receipts = sensor.submit(frame(450))
    assert [receipt.result(0).state for receipt in receipts] == ["saved"] * 3


def test_candidates_become_fields_in_the_shape_of_the_points():
    def candidate(pattern, vx):
        return dict(pattern=pattern, weight=0.5, vx=vx, vy=0, cov=np.eye(2), mean_cov=np.eye(2))

    def reply(points):
        ones = [1] * len(points)
        water = dict.fromkeys(["densities", "watched_s", "last_watched"], ones)
        margins = {"density_margins": [[0, 2]] * len(ones), "margin_causes": [None] * len(ones)}
        return {"points": points, **water, **margins, "last_watched_margins": [[1, 1]] * len(ones)}

    points = [
        [candidate("a", 1), candidate("b", -2)],
        [],
        [candidate(None, 3)],
        [candidate("b", -4)],
    ]
    found = Velocities.of((2, 2), [reply(points[:3]), reply(points[3:])])
    np.testing.assert_array_equal(found.heaviest().vx, [[1, np.nan], [3, -4]])
    np.testing.assert_array_equal(found.of_pattern("b").course_deg, [[270, np.nan], [np.nan, 270]])
    assert found.heaviest().cov.shape == (2, 2, 2, 2)
    assert np.isnan(Velocities.of((), [reply([[]])]).heaviest().vx)
    unwatched = reply(points[:1]) | {"densities": [0], "watched_s": [0]}
    assert Velocities.of((), [unwatched]).to_frame()["density"].isna().all()


@pytest.mark.long
def test_patience_runs_from_the_last_batch_that_was_settled():
    with serving(ScriptedCraft(["saved"], lambda: "refused")) as craft:
        started_s = time.monotonic()
        with Sensor(craft.api, "key", patience_s=8) as sensor, pytest.raises(NotSaved):
            sensor.send(frame(400))
        assert 8 <= time.monotonic() - started_s < 16


def test_rows_go_in_order_of_time_and_keep_their_own_states():
    with serving(ScriptedCraft(["saved", "invalid"])) as craft, Sensor(craft.api, "key") as sensor:  # noqa: SIM117
        with pytest.raises(NotSaved) as caught:
            sensor.send(frame(250, t=np.arange(250.0)[::-1]))
    assert craft.folded[0]["t"] == list(range(200))
    assert caught.value.states.tolist() == ["invalid"] * 50 + ["saved"] * 200


def test_degrees_are_taken_before_x_and_y_and_masked_values_are_refused():
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        sensor.send(frame(1, x=-4, y=53.8, lon=-4, lat=53.8))
        with pytest.raises(ClientError, match="row 1: vx is masked"):
            sensor.send(dict(frame(2)) | {"vx": np.ma.masked_equal([1, -99], -99)})
    assert [batch.keys() & {"x", "lon"} for batch in craft.folded] == [{"lon"}]


def test_a_receipt_cannot_be_cancelled_and_its_callback_may_send():
    with serving(ScriptedCraft()) as craft, Sensor(craft.api, "key") as sensor:
        craft.can_save, sent = False, SimpleQueue()
        (receipt,) = sensor.submit(frame(1))
        assert not receipt.cancel()
        receipt.add_done_callback(lambda _: sent.put(sensor.send(frame(2))))
        craft.can_save = True
        assert sent.get(timeout=30).measurements == 2


def test_a_client_that_crosses_a_fork_says_so():
    code = """if True:
        import os, sys, wakemap
        operator = wakemap.Operator("http://127.0.0.1:1", "key")
        os.wait() if os.fork() else operator.status()"""
    done = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, timeout=60)
    assert "made before a fork" in done.stderr
