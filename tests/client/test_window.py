"""Several calls in flight on a feed."""

import asyncio
import random
from contextlib import suppress

import msgspec
import pytest
from aiohttp import web
from client.scripted import ScriptedCraft, reply
from client.test_sensor import batch, scenario, states, until


class OrderingCraft(ScriptedCraft):
    """It folds a feed's calls in order, and replies once `saving` is set.

    That holds for a call that is out of turn too, so no pause of the test's process refuses one.
    """

    def __init__(self, invalid=(), chance=lambda: "saved"):
        super().__init__(chance=chance)
        self.invalid, self.earlier = invalid, set()
        self.saving, self._folding = asyncio.Event(), asyncio.Condition()
        self.saving.set()
        self.held = set()

    def reboot(self):
        self.earlier |= self.feeds.keys()

    async def _open(self, _):
        self.feeds[feed := f"f{len(self.feeds)}"] = 0
        return reply(201, feed=feed, window=32)

    async def _put(self, request):
        call = feed, number = request.match_info["feed"], int(request.match_info["number"])
        rows, fate = msgspec.msgpack.decode(await request.read()), self.chance()
        self.calls.append((*call, rows["t"][0]))
        if fate == "reboot":
            self.reboot()
        if call not in self.held and fate != "cut-early":
            if rows["t"][0] in self.invalid or fate == "refused":
                return self._answer("refused" if fate == "refused" else "invalid")
            if not ("skip" in request.query or await self._has_turn(feed, number)):
                return reply(429, state="refused", error="out of turn")
            if call not in self.held:
                await self._fold(call, rows)
                fate = "pending" if feed in self.earlier else fate
        if fate.startswith("cut"):
            request.transport.abort()
            return web.Response()
        await self.saving.wait()
        return self._answer("pending" if fate == "pending" else "saved")

    async def _has_turn(self, feed, number):
        while True:
            may_reply = self.saving.is_set()
            with suppress(TimeoutError):
                async with asyncio.timeout(0.1), self._folding:
                    return await self._folding.wait_for(
                        lambda: feed in self.earlier or number <= self.feeds[feed] + 1
                    )
            if may_reply:
                return False

    async def _fold(self, call, rows):
        self.held.add(call)
        self.folded.append(rows)
        self.feeds[call[0]] = call[1]
        async with self._folding:
            self._folding.notify_all()

    def order(self):
        return [rows["t"][0] for rows in self.folded]


@pytest.mark.parametrize("late_s", [0, 0.3])
def test_one_slow_save_covers_a_window_of_batches_in_their_order(late_s):
    craft, recording = OrderingCraft(), []
    craft.saving.clear()

    async def record(tag, feed, number):
        recording.append(number)
        await until(lambda: len(recording) >= 32)
        await asyncio.sleep(random.uniform(0, 0.01) + late_s * (number == 5))

    async def play(sensor):
        outcome = asyncio.create_task(states(sensor, 100))
        await until(lambda: len(craft.folded) == 32)
        await asyncio.sleep(0.1)
        assert len(recording) == 32
        craft.saving.set()
        return await outcome

    assert scenario(craft, play, before_send=record) == ["saved"] * 100
    assert craft.order() == [*range(100)]
    assert recording == [*range(1, 101)]


def test_calls_that_were_refused_as_out_of_turn_are_saved_in_their_order():
    craft, attempts = OrderingCraft(), []

    async def record(tag, feed, number):
        await until(lambda: number != 5 or any(attempt.status == 429 for attempt in attempts))

    hooks = {"before_send": record, "on_attempt": attempts.append}
    assert scenario(craft, lambda sensor: states(sensor, 100), **hooks) == ["saved"] * 100
    assert craft.order() == [*range(100)]


@pytest.mark.parametrize("invalid", [{0}, {5, 6}, {3, 40, 59}])
def test_the_batches_behind_an_invalid_one_are_saved_in_their_order(invalid):
    craft = OrderingCraft(invalid)
    outcome = scenario(craft, lambda sensor: states(sensor, 60))
    assert outcome == ["invalid" if t in invalid else "saved" for t in range(60)]
    assert craft.order() == [t for t in range(60) if t not in invalid]


def test_calls_in_doubt_behind_a_gap_are_saved_also_in_another_process():
    craft = OrderingCraft({0})

    async def play(sensor):
        craft.feeds["old"] = 0
        receipts = [await sensor.resume(batch(t), "old", t + 1) for t in range(4)]
        return [receipt.state for receipt in await asyncio.gather(*receipts)]

    assert scenario(craft, play) == ["invalid", "saved", "saved", "saved"]
    assert craft.rows() == [1, 2, 3]


def test_only_one_call_tries_a_craft_that_is_down_and_later_batches_take_a_new_feed():
    craft = OrderingCraft()

    async def play(sensor):
        await sensor.submit(batch(0))
        await craft.stop()
        craft.reboot()
        receipts = [sensor.submit(batch(t)) for t in (1, 2, 3)]
        await until(lambda: sensor.replies["unreachable"] > 5)
        receipts += [sensor.submit(batch(t)) for t in range(4, 50)]
        await asyncio.sleep(1)
        assert sensor.replies.total() < 20
        await craft.start()
        await asyncio.gather(*receipts)

    scenario(craft, play)
    assert craft.rows() == [*range(50)]
    assert sum(feed == "f0" for feed, _ in craft.held) == 4


@pytest.mark.parametrize("seed", range(5))
def test_any_mix_of_faults_counts_each_batch_once(seed):
    rng = random.Random(seed)
    fates = ["saved"] * 30 + ["refused", "pending", "cut", "cut-early"] * 2 + ["reboot"]
    craft = OrderingCraft(invalid := {*rng.sample(range(150), 8)}, lambda: rng.choice(fates))
    outcome = scenario(craft, lambda sensor: states(sensor, 150))
    assert outcome == ["invalid" if t in invalid else "saved" for t in range(150)]
    assert craft.rows() == [t for t in range(150) if t not in invalid]
    calls = {(feed, number, t) for feed, number, t in craft.calls if t not in invalid}
    assert len(calls) == 150 - 8  # So no late duplicate can count one twice.


@pytest.mark.parametrize("is_thin", [False, True])
def test_a_paced_sensor_widens_its_window_for_slow_saves_and_not_on_a_thin_link(is_thin):
    async def play(sensor):
        for _ in range(60):
            in_flight = min(sensor._paced_window, 32)
            sensor._pace(in_flight * 0.9 if is_thin else 10, in_flight)
        return sensor._paced_window

    window = scenario(OrderingCraft(), play, paced=True)
    assert window <= 6 if is_thin else window >= 32


def test_calls_that_are_in_flight_when_the_sensor_closes_are_seen_as_attempts():
    craft, attempts = OrderingCraft(), []
    craft.saving.clear()

    async def play(sensor):
        for t in range(3):
            sensor.submit(batch(t), t)
        await until(lambda: len(craft.folded) == 3)
        await sensor.close()
        craft.saving.set()

    scenario(craft, play, on_attempt=attempts.append)
    assert sorted((a.tag, a.status) for a in attempts[1:]) == [(0, 0), (1, 0), (2, 0)]
