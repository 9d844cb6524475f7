"""Calls to many craft over one link, whose time is divided among the calls in flight."""

import asyncio
import socket

import pytest

from wakemap.client import Attempt
from wakemap.client._window import Window


@pytest.fixture
def api():
    with socket.create_server(("127.0.0.1", 0), backlog=512) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def answer(api):
    return Attempt(api, "GET", "", 0, 0, 200, {})


@pytest.mark.long
def test_a_narrow_link_gets_few_calls_at_once(api):
    in_flight, counts = set(), []

    async def call(api, _):
        in_flight.add(api)
        counts.append(len(in_flight))
        left = 1.0
        while left > 0:
            await asyncio.sleep(0.04)
            left -= 1 / len(in_flight) / 2
        in_flight.remove(api)
        return answer(api)

    attempts = asyncio.run(Window(600).each([f"{api}/{k}" for k in range(60)], call))
    assert [its.api for its in attempts] == [f"{api}/{k}" for k in range(60)]
    assert max(counts) < 30


@pytest.mark.long
def test_craft_that_hang_hold_up_no_other_and_are_given_up_once_one_answers(api):
    silences = []

    async def call(its, silence_s):
        silences.append(silence_s)
        if len(silences) < 6:
            await asyncio.Event().wait()
        return answer(its)

    window = Window(2, patience_s=600)
    attempts = asyncio.run(window.each([api] * 6, call))
    assert sorted(its.status for its in attempts) == [0] * 5 + [200] and silences == [600] * 6
