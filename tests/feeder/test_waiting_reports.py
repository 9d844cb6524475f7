"""Reports of vessels under way wait for their check, and outlast their feeder meanwhile."""

import signal

import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report
from readers.eight_rows import until
from readers.sentences import T


@pytest.mark.long
@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=lambda its: its.name)
def test_they_count_once_beside_a_vessel_at_rest_that_has_passed_them(feed, ending):
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        broadcast([*(report(i, speed=10) for i in range(4)), report(4)], address)
        until(lambda: T + 4 in craft.rows())
        process.send_signal(ending)
        process.communicate(timeout=60)
        process, address = listening(feed, craft, address=address)
        broadcast([report(5)], address)
        until(lambda: len(craft.rows()) >= 6)
        process.terminate()
        finish(process)
    assert sorted(craft.rows()) == list(range(T, T + 6))
