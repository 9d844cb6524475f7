"""Rows cannot be taken out of a sum, so a doubtful write or start is refused, with its cause."""

import os
import subprocess
import sys

import pytest
from admin.commands import run
from calls import Caller, call, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.batch import ONLY_COUNTED
from wakemap.client import ClientError, NotSaved, Sensor
from wakemap.client._arrays import Table
from wakemap.node.refusal import Refusal
from wakemap.node.storage.place import PlacedStore
from wakemap.node.writing import batches

DISC = {"x": 1200.0, "y": 31000.0, "range_m": 1000, "seconds": 1}
FAULTY_MODEL = """
import sys
from wakemap import cli, model

fold, failures = model.Learner.fold, iter(range(1))

def faulty(learner, batch, *more):
    fine = fold(learner, batch, *more)
    is_passing = 55 in batch.vx and next(failures, None) is not None
    if 77 in batch.vx or is_passing or (66 in batch.vx and model.measurements(fine) > len(batch)):
        raise ArithmeticError
    return fine

model.Learner.fold = faulty
cli.main()
"""


@pytest.mark.parametrize(
    ("given", "meant"),
    [
        *(({name: [1] * 3}, "track") for name in ("tracks", "Track", "trak", "track_id")),
        *(({name: DISC}, "watch") for name in ("wach", "WATCH", "watched")),
        ({"age": [0] * 3}, "age_s"),
    ],
)
def test_a_near_miss_of_a_field_is_refused_by_the_craft_and_by_the_client(given, meant):
    with pytest.raises(Refusal) as refused:
        batches.read(rows(**given), Area(), 200)
    assert f"`{meant}` is missing" in refused.value.fields["error"]
    with pytest.raises(ClientError, match=f"`{meant}` is missing"):
        Table.of(rows(**given))


@pytest.mark.parametrize(
    "given",
    [
        {name: [1] * 3 for name in ("mmsi", "name", "speed", "heading", "range", "type", "id")},
        {"batch": [7] * 3, "match": [0] * 3, "sensor": [1] * 3, "status": [0] * 3},
        {"hour": [12] * 3, "minute": [30] * 3, "second": [1] * 3},
        {"track": [1] * 3, "track_id": [2] * 3},
    ],
)
def test_other_columns_are_only_ignored(given):
    assert len(batches.read(rows(**given), Area(), 200)) == 3
    assert {*Table.of(rows(**given)).ignored} == given.keys() - {"track"}


def test_a_reply_counts_the_rows_outside_the_watch_and_a_batch_of_far_ones_is_refused(fleet):
    craft = Caller(fleet.running)
    feed, far = craft.feed(), rows(x=[9000.0] * 3, watch=DISC)
    for body in far, rows(watch=DISC | {"x": 1500.0, "range_m": 1.8}):
        status, reply = craft.put(feed, 1, body)
        assert (status, reply["state"], "far outside" in reply["error"]) == (422, "invalid", True)
    ordinary = [
        (rows(watch=DISC), None),
        (rows(x=[1200.0, 9000.0, 9000.0], watch=DISC), 2),
        (rows(x=[2900.0] * 3, watch=DISC), 3),
        (rows(x=[-9000.0] * 3, watch=DISC), 3),
        (far | {"track": [ONLY_COUNTED] * 3}, 3),
    ]
    for number, (body, outside) in enumerate(ordinary, 1):
        status, reply = craft.put(feed, number, body)
        assert (status, reply.get("outside")) == (200, outside)
    assert craft.put(feed, 1, far)[1]["state"] == "saved"
    with Sensor.of_fleet(fleet.folder) as sensor, pytest.raises(NotSaved, match="far outside"):
        sensor.send(far)
    with Sensor.of_fleet(fleet.folder, outside=True) as sensor:
        assert sensor.send(far).outside == 3


@pytest.mark.long
def test_a_batch_that_the_model_fails_on_is_not_called_saved(make_fleet):
    fleet = make_fleet(3)
    fleet.kill(0)
    command = fleet.running.craft[0].command
    command[1 : command.index("node")] = "-c", FAULTY_MODEL
    fleet.start(0)
    craft = Caller(fleet.running)
    feed = craft.feed()
    assert craft.put(feed, 1, rows())[0] == 200
    status, reply = craft.put(feed, 2, rows(vx=[77.0] * 3))
    assert (status, reply["state"], "cannot learn" in reply["error"]) == (422, "invalid", True)
    path, once = f"/v1/feeds/{feed}/batches/2", rows(vx=[55.0] * 3)
    reply = call(craft.api, "PUT", path, fleet.running.sensor_key, once)[1]
    assert (reply["state"], "the model failed" in reply["error"]) == ("refused", True)
    token = craft.put(feed, 2, once)[1]["token"]
    assert eventually(lambda: craft.status(token))["measurements"] == 6
    path, lasting = f"/v1/feeds/{feed}/batches/3", rows(vx=[66.0] * 3)  # It fails on this body.
    for _ in range(2):
        reply = call(craft.api, "PUT", path, fleet.running.sensor_key, lasting)[1]
        assert (reply["state"], "the model failed" in reply["error"]) == ("refused", True)
    token = Caller(fleet.running, 1).save(lasting)["token"]
    assert craft.status(token)["measurements"] == 9


@pytest.mark.parametrize("more", [(), ("--radio", "lo"), ("--radio-kbit", 64)])
def test_a_duty_needs_the_radio_and_its_rate(tmp_path, more):
    refused = run("node", tmp_path, "--data", tmp_path, "--duty", 1, *more)
    assert (refused.exit_code, "needs --radio and --radio-kbit" in refused.output) == (2, True)


@pytest.mark.long
def test_a_craft_that_cannot_remember_revocations_does_not_start(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area())
    node = "-m", "wakemap", "node", fleet.bundle_folder(0), "--data", fleet.data_folder(0)
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path / "fleet.json")}
    command = sys.executable, *node, "--api", "127.0.0.1:17400", "--peer", "127.0.0.1:17403"
    ended = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
    assert (ended.returncode, "Set XDG_STATE_HOME" in ended.stderr) == (1, True)


def test_a_folder_that_is_marked_as_restored_counts_as_a_copy(tmp_path):
    for is_marked in False, False, True:
        if is_marked:
            assert run("restored", tmp_path / "data").exit_code == 0
        with PlacedStore(tmp_path / "data", "fleet/0") as store:
            assert store.is_copy == is_marked
            store.commit({"a": b"1"})
    assert "holds no craft's data" in run("restored", tmp_path).output
