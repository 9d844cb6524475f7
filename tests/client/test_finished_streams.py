import json
from itertools import islice

import pytest
from aiohttp import web
from client.scripted import ScriptedCraft, serving
from open_bugs import known
from readers.eight_rows import until

from wakemap import client
from wakemap.client._operator import is_finished


@pytest.fixture
def finished(make_fleet):
    fleet, receipts = make_fleet(3), []
    rows = dict.fromkeys(["t", "x", "y", "vx", "vy"], (1,))
    for batches in 2, 3, 1, 1:
        with client.Sensor(fleet.running.craft[0].api, fleet.running.sensor_key) as sensor:
            receipts.append([sensor.submit(rows)[0].result() for _ in range(batches)][-1])
        fleet.kill(0)
        fleet.start(0)
        fleet.wait_ready()
    with client.Operator.of_fleet(fleet.folder) as operator:
        until(lambda: is_finished(operator.status(), receipts[1].stream))
        yield operator, receipts


@pytest.mark.long
def test_watch_announces_the_last_batch_of_a_stream_that_has_finished(finished):
    operator, receipts = finished
    event = next(operator.watch([receipt.stream for receipt in receipts[:2]]))
    assert event == {receipts[0].stream: 2, receipts[1].stream: 3}
    assert operator.status()["measurements"] >= 5


class Rebooted(ScriptedCraft):
    """Its stream gets two more batches, and finishes, between a watch's connections."""

    async def _watch(self, request):
        event = {"version": {"0-b.2": 1}, "finished": {"0": {"before": 2, "batches": 3}}}
        if not self.events:
            event = {"version": {"0-a.1": 1}}
        elif request.query.get("stream") == "0-a.1":
            event["version"] = {"0-a.1": 3}
        elif len(self.events) > 2:
            event["version"] = {"0-b.2": 2}
        self.events.append(event)
        return web.Response(text=f"data: {json.dumps(event)}\n\n")


def test_a_watch_of_all_streams_announces_one_that_finished_while_it_was_away():
    with serving(Rebooted()) as craft, client.Operator(craft.api, "key") as operator:
        assert [*islice(operator.watch(), 3)] == [{"0-a.1": 1}, {"0-b.2": 1}, {"0-a.1": 3}]


@pytest.mark.long
@known("an event names no stream that has finished")
def test_a_watch_of_all_streams_announces_one_that_it_never_saw(finished):
    operator, receipts = finished
    assert receipts[1].stream in next(operator.watch())
