"""Large questions get their time, and their answers take little memory."""

import asyncio
import tracemalloc

import numpy as np
import pytest
from aiohttp import web
from client.scripted import ScriptedCraft, serving
from msgspec import msgpack

from wakemap import Operator
from wakemap.client import Unavailable, _blocking

pytestmark = pytest.mark.long
PART = {"weight": 0.125, "vx": 1.5, "vy": 2.5, "cov": [[1.5, 0.5], [0.5, 1.5]]}
CANDIDATE = PART | {"pattern": "a", "mean_cov": PART["cov"], "parts": [PART] * 8}


def solving(points, meanwhile=lambda: asyncio.sleep(0)):
    async def velocity(_):
        await meanwhile()
        names = "weight", "vx", "vy", "cov"
        numbers = dict.fromkeys(["densities", "watched_s", "last_watched"], 1)
        numbers |= {"density_margins": [0, 2], "last_watched_margins": [1, 1]}
        numbers |= {name: CANDIDATE[name] for name in (*names, "mean_cov")}
        numbers |= {f"part_{name}": [PART[name]] * 8 for name in names}
        columns = {name: np.array([its] * points, "<f8").tobytes() for name, its in numbers.items()}
        index = np.arange(points, dtype="<i4")
        columns |= {"point": index.tobytes(), "part_candidate": index.repeat(8).tobytes()}
        texts = {"pattern": ["a"] * points, "margin_causes": [None] * points}
        body = msgpack.encode({"digest": "d", **texts, **columns})
        return web.Response(body=body, content_type="application/msgpack")

    craft = ScriptedCraft()
    craft.more_routes = [web.post("/v1/velocity", velocity)]
    return craft


def test_a_craft_that_is_alive_may_solve_for_longer_than_the_timeout():
    slow = solving(1000, lambda: asyncio.sleep(5))
    with serving(slow), Operator(slow.api, "key", timeout_s=3, patience_s=0) as operator:
        assert len(operator.velocity(x=np.arange(1000), y=0).vx) == 1000


def test_one_that_falls_silent_meanwhile_is_given_up():
    async def freeze():
        frozen.awake.clear()
        await asyncio.sleep(60)

    frozen = solving(1000, freeze)
    with (
        serving(frozen),
        Operator(frozen.api, "key", timeout_s=1, patience_s=0) as operator,
        pytest.raises(Unavailable, match="no reply within 1 s"),
    ):
        operator.velocity(x=np.arange(1000), y=0)


def test_a_grid_of_many_calls_keeps_no_decoded_reply(monkeypatch):
    monkeypatch.setattr(_blocking, "MAX_POINTS", 100)
    with serving(solving(100)) as craft, Operator(craft.api, "key") as operator:
        tracemalloc.start()
        found = operator.velocity(x=np.arange(100), y=np.c_[:80])
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert peak < 2000 * 8000  # A decoded candidate takes over 5,000 bytes.
    assert found.point.tolist() == list(range(8000))
    assert found.heaviest().parts[79, 99] == CANDIDATE["parts"]
