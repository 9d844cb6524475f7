"""A station's events, across wrong clocks, other stations and craft that recharge."""

import asyncio
import inspect
import json
import time
from contextlib import nullcontext, suppress
from types import SimpleNamespace

from wakemap.cli import events as command
from wakemap.node.api.events import EventCalls
from wakemap.node.past.event_log import EventLog
from wakemap.node.past.noticing import Noticing
from wakemap.node.reading.sensing import Silence

DAY_S = 86_400


def logged(folder, *subjects):
    folder.mkdir(exist_ok=True)
    log = EventLog(folder)

    async def add():
        kinds = {"East": "stopped", "West": "stopped", "craft-000": "silent"}
        of = (
            {"craft": its} if "-" in its else {"place": its, "day": "2026-01-05"}
            for its in subjects
        )
        events = ({"kind": kinds[k], "text": k} | its for k, its in zip(subjects, of, strict=True))
        await asyncio.gather(*map(log.add, events))

    asyncio.run(add())
    return log


def test_events_that_are_logged_at_once_get_rising_ids(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 1000.0)
    log = logged(tmp_path, "East", "West", "craft-000")
    assert [its["id"] - 10**6 for its in log.all()] == [0, 1, 2]


def test_a_clock_that_was_ahead_keeps_no_alert_on_and_hides_no_event(tmp_path, monkeypatch):
    def alerts():
        return [
            its.labels["about"] for its in EventCalls(None, log, None).metric().samples if its.value
        ]

    now = 1_800_000_000 + 365 * DAY_S
    monkeypatch.setattr(time, "time", lambda: now)
    logged(tmp_path, "East")
    now -= 365 * DAY_S
    log = logged(tmp_path, "West")
    assert alerts() == ["West"]
    now += 2 * DAY_S
    assert alerts() == []
    assert len(logged(tmp_path / "new disk", "East", "West").since(log.all()[-1]["id"], 9)) == 2


def test_a_follower_prints_each_event_once_whichever_station_answers(tmp_path, monkeypatch, capsys):
    second = logged(tmp_path / "second", "East", "craft-000", "West")
    first = logged(tmp_path / "first", "craft-000", "West")
    turns = [first, second, first, second]

    def events(since=0):
        if not turns:
            raise KeyboardInterrupt
        return turns.pop(0).since(since, 9)

    target = SimpleNamespace(
        stations=[], operator=lambda: nullcontext(SimpleNamespace(events=events))
    )
    monkeypatch.setattr(time, "sleep", lambda _: None)
    with suppress(KeyboardInterrupt):
        inspect.unwrap(command.command.callback)(target, 0, follow=True, as_json=True)
    printed = [json.loads(line)["text"] for line in capsys.readouterr().out.splitlines()]
    assert printed == ["craft-000", "West", "East"]


def test_the_time_that_a_craft_was_off_is_no_silence_of_its_sensors(tmp_path):
    roster = SimpleNamespace(retired=(), name="craft-{:03d}".format)
    craft = SimpleNamespace(roster=roster, readings={0: None}, age_s=lambda at: craft.now - at)
    sensors = SimpleNamespace(silences=lambda: {0: [Silence(craft.now, True)]})
    noticing = Noticing(craft, None, sensors, log := EventLog(tmp_path))

    def kinds(now, off=()):
        craft.now, craft.silent = now, lambda: off
        asyncio.run(noticing.look_at_sensors())
        return [its["kind"] for its in log.all()]

    assert kinds(1200, off=[0]) == kinds(1212) == kinds(1490) == []
    assert kinds(1510) == ["silent"]
