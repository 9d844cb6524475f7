"""Only the discards of the craft for which a row was measured can take it."""

import asyncio
import time
from contextlib import ExitStack

import pytest
from admin.commands import lane, run
from admin.test_plain_sensors import BAD, GOOD, mapped
from calls import Caller, rows
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report, spooled
from readers.eight_rows import until
from readers.sentences import T

from wakemap import client

pytestmark = pytest.mark.long


@pytest.mark.parametrize(("discarded", "stays"), [("craft-000", False), ("craft-001", True)])
def test_a_backlog_at_a_stand_in_is_judged_by_its_own_craft(
    make_fleet, tmp_path, monkeypatch, discarded, stays
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    fleet = make_fleet(3)
    own, stand_in = (Caller(fleet.running, number) for number in (0, 1))
    opened = own.write("POST", "/v1/feeds")[1]
    stated = {name: opened[name] for name in ("generation", "measured_for")}
    since_s, y = time.monotonic(), GOOD if stays else BAD
    assert run("discard", fleet.folder, discarded).exit_code == 0
    feed = stand_in.feed()
    for number, batch in enumerate(lane(y), 1):
        waited = {"waited_s": time.monotonic() - since_s + 1}
        status, reply = stand_in.put(feed, number, batch | stated | waited)[:2]
        assert status == 200 and "ignored" not in reply
    assert mapped(stand_in, y) == stays
    foreign = {"measured_for": {"craft": 0, "generation": "7.ofanotherfleet"}}
    reply = stand_in.put(stand_in.feed(), 1, rows(1) | foreign)[1]
    assert reply["ignored"] == ["measured_for"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_feeders_backlog_names_its_own_craft_and_that_crafts_discard(
    feed, tmp_path, is_restarted
):
    with ExitStack() as stack:
        own, other = (stack.enter_context(serving(ScriptedCraft())) for _ in range(2))
        own.number, other.number, other.prefix = 4, 5, "g"
        process, address = listening(feed, own, "--api", other.api)
        broadcast([report(0)], address)
        until(own.rows)
        own.can_save, other.can_save, own.chance = False, False, lambda: "absent"
        broadcast([report(1)], address)
        until(lambda: own.news["backlog"] or spooled(tmp_path))
        own.generation = "9.sealed"
        for _ in range(2):
            own.news = {}
            until(lambda: own.news)
        other.can_save = True
        if is_restarted:
            process.kill()
            process.wait()
            process, _ = listening(feed, other, "--api", own.api, address=address)
        until(lambda: T + 1 in other.rows())
        process.terminate()
        finish(process)
    [batch] = (its for its in other.folded if its["t"])
    assert batch["measured_for"] == {"craft": 4, "generation": "9.sealed"}


def test_a_sensors_queue_stays_that_of_the_craft_that_was_replaced():
    async def send():
        async with ScriptedCraft() as craft, client.session() as http:
            sensor = client.AsyncSensor(http, craft.api, "key")
            await sensor.submit(rows(1))
            craft.replace()
            craft.number = 7
            await sensor.submit(rows(1))
            await sensor.submit(rows(1))
            await sensor.close()
        return [batch["measured_for"]["craft"] for batch in craft.folded[1:]]

    assert asyncio.run(send()) == [0, 7]
