"""Several calls in flight on one feed, at real craft."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from calls import Caller, rows

from wakemap.client import NotSaved, Sensor


def put(craft, feed, number, body=None):
    return craft.write("PUT", f"/v1/feeds/{feed}/batches/{number}", body or rows(number))[:2]


def test_calls_are_folded_in_order_of_their_numbers_however_they_come(fleet):
    craft = Caller(fleet.running, 1)
    feed, numbers = craft.feed(), random.Random(1).sample(range(1, 33), 32)
    with ThreadPoolExecutor(32) as callers:
        replies = callers.map(lambda number: craft.put(feed, number, rows(number))[1], numbers)
        places = [reply["n"] for _, reply in sorted(zip(numbers, replies, strict=True))]
    assert places == [*range(places[0], places[0] + 32)]


def test_a_call_whose_predecessor_never_comes_is_refused_and_changes_nothing(fleet):
    craft = Caller(fleet.running, 2)
    feed, began_s = craft.feed(), time.monotonic()
    status, reply = put(craft, feed, 2)
    assert (status, reply["state"]) == (429, "refused")
    assert time.monotonic() - began_s > 1.5
    assert craft.write("PUT", f"/v1/feeds/{feed}/batches/2", {})[0] == 422
    first, second = (craft.put(feed, number, rows())[1] for number in (1, 2))
    assert second["n"] == first["n"] + 1


@pytest.mark.long
def test_a_call_that_skips_a_gap_counts_once_even_if_the_gap_is_filled_later(make_fleet):
    craft = Caller(make_fleet(3).running)
    feed = craft.feed()
    for number, size in ("2?skip=true", 2), (3, 3), (1, 1), (2, 2), (4, 4):
        token = craft.put(feed, number, rows(size))[1]["token"]
    status = craft.status(token)
    assert (status["batches"], status["repeats"], status["measurements"]) == (4, 0, 10)


@pytest.mark.long
def test_the_client_saves_all_around_an_invalid_batch(make_fleet):
    fleet = make_fleet(3)
    columns = {name: np.array(column) for name, column in rows(200 * 50).items()}
    columns["t"] += np.arange(200 * 50) / 200
    columns["x"][200 * 7] = 5e6
    with Sensor.of_fleet(fleet.folder) as sensor, pytest.raises(NotSaved) as raised:
        sensor.send(columns)
    assert raised.value.states[::200].tolist() == ["saved"] * 7 + ["invalid"] + ["saved"] * 42
    assert Caller(fleet.running).status()["measurements"] == 200 * 49


@pytest.mark.long
def test_a_window_that_a_crash_leaves_in_doubt_counts_once(make_fleet):
    fleet = make_fleet(3)
    with Sensor.of_fleet(fleet.folder) as sensor:
        sensor.send(rows(1))
        fleet.kill(1, signal.SIGSTOP)
        receipts = [receipt for size in range(2, 42) for receipt in sensor.submit(rows(size))]
        time.sleep(0.5)
        fleet.kill(0)
        fleet.kill(1, signal.SIGCONT)
        fleet.start(0)
        saved = [receipt.result(60) for receipt in receipts]
    assert {receipt.state for receipt in saved} == {"saved"}
    status = Caller(fleet.running, 2).status(",".join(receipt.token for receipt in saved))
    assert (status["batches"], status["repeats"], status["measurements"]) == (41, 0, sum(range(42)))
