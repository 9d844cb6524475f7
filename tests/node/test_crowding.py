"""A craft that waits long for a processor gives way, and still lets fresh batches in."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from wakemap.node.api import writes
from wakemap.node.host import crowding
from wakemap.node.writing.received import Received
from wakemap.replication import Outcome, State, joined


@pytest.fixture
def live(monkeypatch):
    """Runs seconds with these shares of running and of waiting. Returns how far it gives way."""
    kernel = SimpleNamespace(now=0.0, ran=0.0, waited=0.0, craft=50)
    monkeypatch.setattr(crowding, "time", SimpleNamespace(monotonic=lambda: kernel.now))
    monkeypatch.setattr(crowding, "_ran_and_waited_s", lambda: (kernel.ran, kernel.waited))
    monkeypatch.setattr(crowding, "os", SimpleNamespace(sched_getaffinity=lambda _: {0}))
    craft = crowding.Crowding(lambda: kernel.craft)

    def run(seconds, running, waiting, offered=True, craft_here=50):
        kernel.craft = craft_here
        for _ in range(seconds * 4):
            kernel.now += 0.25
            kernel.ran += running / 4
            kernel.waited += waiting / 4
            if offered:
                craft.on_offer()
            craft.on_tick(kernel.now)
        return craft.gives_way

    return run


def test_it_gives_way_while_it_mostly_waits_and_no_longer(live):
    assert live(10, 0.02, 0.9) > 10
    assert live(10, 0.02, 0.02) == 1


@pytest.mark.parametrize(("running", "waiting"), [(0.9, 0.1), (0.3, 0.7), (0.1, 0.9), (0.005, 0.1)])
def test_a_craft_that_is_only_busy_or_seldom_waits_does_not(live, running, waiting):
    assert live(60, running, waiting) == 1


def test_it_does_not_give_way_to_other_programs(live):
    assert live(60, 0.02, 0.9, craft_here=3) == 1


def test_it_stops_once_no_sensor_asks(live):
    assert live(10, 0.02, 0.9) > 10
    assert live(6, 0.02, 0.9, offered=False) == 1


def test_a_repeat_does_not_take_the_turn_of_a_fresh_batch(monkeypatch):
    now = SimpleNamespace(s=0.0)
    monkeypatch.setattr(writes, "time", SimpleNamespace(monotonic=lambda: now.s))
    monkeypatch.setattr(writes, "read_body", AsyncMock())
    batches = MagicMock(receive=lambda *_: Received(MagicMock(), 0.0), remarks=lambda *_: {})
    monkeypatch.setattr(writes, "batches", batches)
    monkeypatch.setattr(writes, "reply", lambda _, fields: fields["state"])
    counted, saved = set(), Outcome(State.SAVED)
    driver, tokens = MagicMock(), MagicMock()
    driver.clock.on_offer.return_value, driver.craft.me = 10.0, 0
    driver.craft.is_station = False
    tokens.feed.return_value.stream = joined(0, 1, 1 << 16)
    core = driver.__enter__.return_value
    core.verdict = lambda feed, number: saved if number in counted else None
    core.submit = lambda feed, number, batch, done, skips: (counted.add(number), done(saved))

    async def scenario():
        monitor, learners = SimpleNamespace(trouble=""), MagicMock(restore=AsyncMock())
        others = learners, MagicMock(), MagicMock()
        api = writes.Writes(MagicMock(), driver, monitor, tokens, *others, 200)

        async def put(at_s, number):
            now.s = at_s
            try:
                return await api.put_batch(MagicMock(match_info={"feed": "", "number": number}))
            except writes.Refusal as refusal:
                return refusal.fields["state"]

        calls = (0, "1"), (9, "2"), (11, "1"), (12, "2"), (13, "3")
        return [await put(*call) for call in calls]

    assert asyncio.run(scenario()) == ["saved", "refused", "saved", "saved", "refused"]
