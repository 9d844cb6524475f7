import pytest
from readers.eight_rows import until

from wakemap import client
from wakemap.client._operator import is_finished


@pytest.mark.long
def test_watch_announces_the_last_batch_of_a_stream_that_has_finished(make_fleet):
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
        event = next(operator.watch([receipt.stream for receipt in receipts[:2]]))
        assert event == {receipts[0].stream: 2, receipts[1].stream: 3}
        assert operator.status()["measurements"] >= 5
