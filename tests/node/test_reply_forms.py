"""A reply comes in the shape and the encoding that were asked for."""

import asyncio
import http.client
import json
from contextlib import closing

import msgspec
import numpy as np
import pytest
from calls import Caller
from straight_lanes import crossing_lanes

from wakemap.node.api import columnar
from wakemap.node.reading.answers import STEPS, Rounded
from wakemap.node.reading.downloads import Downloads


@pytest.fixture(scope="module")
def lanes(tmp_path_factory):
    with crossing_lanes(tmp_path_factory.mktemp("forms")) as fleet:
        yield fleet.running


def fetch(lanes, path, headers, body=None):
    headers = headers | {"Authorization": f"Bearer {lanes.operator_key}"}
    with closing(http.client.HTTPConnection(lanes.craft[0].api.partition("//")[2])) as link:
        link.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        reply = link.getresponse()
        return reply, reply.read()


@pytest.mark.long
@pytest.mark.parametrize("count", [0, 1, 3000])
def test_columns_hold_what_the_lists_do(lanes, count):
    x, y = np.random.default_rng(0).uniform(0, 8000, (2, count)).tolist()
    points = {"x": x, "y": y}
    lists = json.loads(fetch(lanes, "/v1/velocity?hold=new", {}, points)[1])
    candidates = [one | {"point": n} for n, own in enumerate(lists.pop("points")) for one in own]
    parts = [p | {"candidate": n} for n, one in enumerate(candidates) for p in one.get("parts", ())]
    assert count < 1000 or len(candidates) > 300
    water = "densities", "density_margins", "margin_causes", "watched_s", "last_watched"
    arrays = {name: lists[name] for name in (*water, "last_watched_margins")}
    for name in "point", "pattern", "weight", "vx", "vy", "cov", "mean_cov":
        arrays[name] = [one[name] for one in candidates]
    for name in "candidate", "weight", "vx", "vy", "cov":
        arrays[f"part_{name}"] = [one[name] for one in parts]

    path = f"/v1/velocity?shape=columns&hold={lists['digest']}"
    assert json.loads(fetch(lanes, path, {}, points)[1]) == lists | arrays
    schemas = Caller(lanes).get("/openapi.json")[1]["components"]["schemas"]
    assert arrays.keys() <= schemas["Columns"]["properties"].keys()
    _, body = fetch(lanes, path, {"Accept": "application/msgpack"}, points)
    packed = msgspec.msgpack.decode(body)
    for name in "pattern", "margin_causes":
        assert packed[name] == arrays.pop(name)
    for name, values in arrays.items():
        found = np.frombuffer(packed[name], "<i4" if name in ("point", "part_candidate") else "<f8")
        np.testing.assert_array_equal(found, np.array(values, float).ravel())


@pytest.mark.parametrize(
    ("weight", "is_wanted"), [(";q=0", False), ("; Q=0.0", False), (";q=0.05", True)]
)
def test_an_encoding_that_is_ruled_out_is_not_used(lanes, weight, is_wanted):
    headers = {"Accept": f"application/msgpack{weight}", "Accept-Encoding": f"gzip{weight}, br"}
    reply, _ = fetch(lanes, "/v1/patterns", headers)
    assert ("msgpack" in reply.headers["Content-Type"]) == is_wanted
    assert (reply.headers["Content-Encoding"] == "gzip") == is_wanted


def test_another_sites_page_can_read_the_parsers_refusals(lanes):
    reply, _ = fetch(lanes, "/v1/status", {f"X-{n}": "1" for n in range(200)})
    assert (reply.status, reply.headers["Access-Control-Allow-Origin"]) == (431, "*")


def test_parts_name_their_candidate_across_portions_which_count_until_all_is_sent():
    part = np.array([[1, *(STEPS * np.array([0.5, 1, 2, 3, 4, 5]))]], int)
    portion = Rounded(["a", None], [0.0, 1.0], np.array([0, 0, 2]), np.zeros((2, 10), int), part)

    async def solve(portions):
        portions += [portion] * 3

    async def send():
        async with Downloads().solved(solve, lambda _: 1, True) as (_, portions):
            body = b"".join(columnar._json({"digest": ""}, {}, portions))
            return json.loads(body), portions.bytes()

    reply, counted = asyncio.run(send())
    assert (reply["point"], reply["part_candidate"], counted) == ([1, 1, 3, 3, 5, 5], [1, 3, 5], 3)
    last = [reply[f"part_{name}"][-1] for name in ("weight", "vx", "vy", "cov")]
    assert last == [0.5, 1, 2, [[3, 4], [4, 5]]]
