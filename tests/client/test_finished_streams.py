import json
from itertools import islice

import pytest
from aiohttp import web
from calls import Caller
from client.scripted import ScriptedCraft, serving
from readers.eight_rows import until

from wakemap import client
from wakemap.client._operator import is_finished


def boot_and_save(fleet, batches):
    """At the first craft. Returns the last receipt."""
    fleet.kill(0)
    fleet.start(0)
    rows = dict.fromkeys(["t", "x", "y", "vx", "vy"], (1,))
    with client.Sensor(fleet.running.craft[0].api, fleet.running.sensor_key) as sensor:
        return [sensor.submit(rows)[0].result() for _ in range(batches)][-1]


@pytest.fixture
def finished(make_fleet):
    fleet = make_fleet(3)
    receipts = [boot_and_save(fleet, batches) for batches in (2, 3, 1, 1)]
    with client.Operator.of_fleet(fleet.folder) as operator:
        operator.include(receipts[-1].token)
        until(lambda: is_finished(operator.status(), receipts[1].stream))
        yield operator, receipts, fleet.running


@pytest.mark.long
def test_watch_announces_the_last_batch_of_a_stream_that_has_finished(finished):
    operator, receipts, _ = finished
    event = next(operator.watch([receipt.stream for receipt in receipts[:2]]))
    assert event == {receipts[0].stream: 2, receipts[1].stream: 3}
    assert operator.status()["measurements"] >= 5


@pytest.mark.long
def test_a_watch_of_all_streams_announces_those_that_have_finished_since_its_token(finished):
    _, receipts, running = finished
    Caller(running, 1).status(receipts[-1].token)
    with client.Operator(
        running.craft[1].api, running.operator_key, token=receipts[0].token
    ) as later:
        event = next(later.watch())
    assert event == {its.stream: n for its, n in zip(receipts[1:], (3, 1, 1), strict=True)}


@pytest.mark.long
def test_a_watch_announces_the_streams_that_began_and_finished_while_it_was_away(make_fleet):
    fleet = make_fleet(4)
    watched = fleet.running.craft[3].api
    with client.Operator(watched, fleet.running.operator_key, patience_s=120) as operator:
        first = boot_and_save(fleet, 1)
        events = operator.watch()
        assert next(events) == {first.stream: 1}
        fleet.kill(3)
        receipts = [boot_and_save(fleet, batches) for batches in (2, 3, 1)]
        fleet.start(3)
        announced = {}
        while receipts[-1].stream not in announced:
            announced |= next(events)
    assert announced == {receipt.stream: receipt.n for receipt in receipts}


class Rebooted(ScriptedCraft):
    """Each connection ends after one event, whose id counts the connections."""

    async def _watch(self, request):
        self.events.append(request.headers["Wakemap-Token"])
        event = json.dumps({"version": {"0-a.1": len(self.events)}})
        return web.Response(text=f"data: {event}\nid: after-{len(self.events)}\n\n")


def test_a_watch_goes_on_from_the_id_of_its_last_event():
    with serving(Rebooted()) as craft, client.Operator(craft.api, "key", token="t") as operator:
        assert [*islice(operator.watch(), 3)] == [{"0-a.1": n} for n in (1, 2, 3)]
        assert craft.events == ["t", "after-1", "after-2"]
