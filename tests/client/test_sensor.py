"""The write protocol, row by row of its table, and then all mixed up."""

import asyncio
import random

import pytest
from client.scripted import ScriptedCraft

from wakemap.client import AsyncSensor, session
from wakemap.client._sensor import MAX_IN_DOUBT


def batch(t):
    return {"t": [t], "x": [1.0], "y": [2.0], "vx": [3.0], "vy": [4.0]}


def scenario(craft, play, key="key", **options):
    async def run():
        async with asyncio.timeout(60), craft, session() as http:  # noqa: SIM117
            async with AsyncSensor(http, craft.api, key, **options) as sensor:
                return await play(sensor)

    return asyncio.run(run())


async def states(sensor, count):
    return [r.state for r in await asyncio.gather(*(sensor.submit(batch(t)) for t in range(count)))]


async def until(ready):
    while not ready():
        await asyncio.sleep(0.005)


@pytest.mark.parametrize(
    ("fate", "outcome", "calls"),
    [
        ("saved", "saved", [("f0", 1, 0), ("f0", 2, 1)]),
        ("refused", "saved", [("f0", 1, 0), ("f0", 1, 0), ("f0", 2, 1)]),
        ("absent", "saved", [("f0", 1, 0), ("f1", 1, 0), ("f1", 2, 1)]),
        ("unknown", "unknown", [("f0", 1, 0), ("f1", 1, 1)]),
        ("invalid", "invalid", [("f0", 1, 0), ("f0", 1, 1)]),
    ],
)
def test_each_answer_leads_to_the_calls_that_the_table_asks_for(fate, outcome, calls):
    craft = ScriptedCraft([fate])
    assert scenario(craft, lambda sensor: states(sensor, 2)) == [outcome, "saved"]
    assert craft.calls == calls


@pytest.mark.parametrize("fate", ["stall", "stall-lost"])
def test_fresh_batches_pass_a_pending_one_which_then_counts_once(fate):
    craft = ScriptedCraft([fate])

    async def play(sensor):
        stuck, fresh = sensor.submit(batch(0)), sensor.submit(batch(1))
        assert (await fresh).state == "saved"
        await until(lambda: craft.calls.count(("f0", 1, 0)) > 2)
        assert not stuck.done()
        craft.release()
        return (await stuck).state

    assert scenario(craft, play) == "saved"
    assert craft.rows() == [0, 1]


def test_a_craft_that_is_down_costs_no_feeds():
    craft = ScriptedCraft()

    async def play(sensor):
        await sensor.submit(batch(0))
        await craft.stop()
        receipts = [sensor.submit(batch(t)) for t in range(1, 50)]
        await until(lambda: sensor.replies["unreachable"] > 3)
        await craft.start()
        await asyncio.gather(*receipts)

    scenario(craft, play)
    assert craft.rows() == list(range(50))
    assert len(craft.feeds) <= 2


def test_batches_in_doubt_stay_well_within_what_a_stream_remembers():
    craft = ScriptedCraft(chance=lambda: "stall")

    async def play(sensor):
        receipts = [sensor.submit(batch(t)) for t in range(100)]
        await until(lambda: sensor.replies["pending"] > 4 * MAX_IN_DOUBT)
        await sensor.close()
        return [receipt.result().state for receipt in receipts]

    assert scenario(craft, play) == ["pending"] * MAX_IN_DOUBT + ["refused"] * (100 - MAX_IN_DOUBT)
    assert len(craft.feeds) == MAX_IN_DOUBT


def test_a_full_queue_refuses_submit_and_holds_back_put():
    craft = ScriptedCraft()
    craft.can_save = False

    async def play(sensor):
        receipts = [sensor.submit(batch(t)) for t in range(4)]
        assert [r.done() and r.result().state for r in receipts] == [False] * 3 + ["refused"]
        held = asyncio.create_task(sensor.put(batch(4)))
        await until(lambda: sensor.trouble)
        assert not held.done()
        craft.can_save = True
        await (await held)

    scenario(craft, play, max_queue=3)
    assert craft.rows() == [0, 1, 2, 4]


def test_a_wrong_key_is_not_retried():
    assert scenario(ScriptedCraft(), lambda s: states(s, 2), key="other") == ["denied"] * 2


def test_nothing_is_sent_if_its_call_cannot_be_recorded():
    craft = ScriptedCraft()

    async def fail(*_):
        raise OSError("disk full")

    with pytest.raises(OSError, match="disk full"):
        scenario(craft, lambda sensor: states(sensor, 3), before_send=fail)
    assert craft.calls == []


@pytest.mark.parametrize("seed", range(5))
def test_any_mix_of_faults_counts_each_batch_once(seed):
    rng = random.Random(seed)
    fates = ["saved"] * 12 + ["refused", "absent", "stall", "stall-lost", "cut", "cut-early"]
    craft = ScriptedCraft(chance=lambda: rng.choice(fates))

    async def play(sensor):
        outcome = asyncio.create_task(states(sensor, 150))
        while not (await asyncio.wait([outcome], timeout=0.03))[0]:
            craft.release()
        return outcome.result()

    assert scenario(craft, play) == ["saved"] * 150
    assert craft.rows() == list(range(150))


def test_a_batch_goes_on_a_new_feed_at_a_craft_that_has_taken_over_the_address():
    craft = ScriptedCraft()

    async def play(sensor):
        await sensor.submit(batch(0))
        craft.replace()
        return await states(sensor, 2)

    assert scenario(craft, play) == ["saved"] * 2


def test_a_batch_that_may_be_counted_is_never_called_invalid():
    async def play(sensor):
        return (await sensor.submit(batch(0))).state

    craft = ScriptedCraft(["cut"])
    craft.on_fold = craft.replace
    assert scenario(craft, play) == "pending"


def test_a_craft_that_finds_the_number_free_and_the_rows_wrong_ends_a_doubt():
    assert scenario(ScriptedCraft(["cut-early", "invalid"]), lambda s: states(s, 1)) == ["invalid"]


def test_invalid_batches_leave_the_good_ones_on_one_feed():
    craft = ScriptedCraft()
    craft.chance = lambda: "invalid" if craft.calls[-1][2] % 3 else "saved"
    assert scenario(craft, lambda sensor: states(sensor, 9)) == ["saved", "invalid", "invalid"] * 3
    assert [feed for feed, batches in craft.feeds.items() if batches] == ["f0"]
