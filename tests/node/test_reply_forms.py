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
from wakemap.velocities import Velocities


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


@pytest.mark.long
def test_many_points_are_answered_in_the_order_in_which_they_were_asked(lanes):
    x, y = np.random.default_rng(1).uniform(0, 8000, (2, 1200)).tolist()
    whole = json.loads(fetch(lanes, "/v1/velocity?hold=new", {}, {"x": x, "y": y})[1])
    path, packed = f"/v1/velocity?hold={whole['digest']}", {"Accept": "application/msgpack"}
    thirds = [{"x": x[at : at + 400], "y": y[at : at + 400]} for at in (0, 400, 800)]
    few = Velocities.of((1200,), [json.loads(fetch(lanes, path, {}, its)[1]) for its in thirds])
    _, body = fetch(lanes, f"{path}&shape=columns", packed, {"x": x, "y": y})
    assert len(few.point) > 100
    for many in (
        Velocities.of((1200,), [whole]),
        Velocities.of_columns(msgspec.msgpack.decode(body)),
    ):
        for name, column in many.columns().items():
            if column.dtype == object:
                assert column.tolist() == few.columns()[name].tolist()
            else:
                np.testing.assert_allclose(column, few.columns()[name], atol=2e-7)


def test_the_client_unpacks_the_parts_of_columns():
    numbers = np.arange(21.0).reshape(3, 7) - 5
    reply = dict.fromkeys(("weight", "vx", "vy"), bytes(24)) | {"pattern": ["a", None, "b"]}
    reply |= dict.fromkeys(("densities", "watched_s", "last_watched"), bytes(8))
    reply |= dict.fromkeys(("density_margins", "last_watched_margins"), bytes(16))
    reply |= {"cov": bytes(96), "mean_cov": bytes(96), "point": bytes(12), "margin_causes": [None]}
    reply |= {f"part_{k}": numbers[:, n].tobytes() for n, k in enumerate(("weight", "vx", "vy"))}
    reply |= {"part_cov": numbers[:, 3:].tobytes(), "part_candidate": np.int32([0, 0, 2]).tobytes()}
    each = [
        {"weight": weight, "vx": vx, "vy": vy, "cov": [cov[:2], cov[2:]]}
        for weight, vx, vy, *cov in numbers.tolist()
    ]
    assert Velocities.of_columns(reply).parts.tolist() == [each[:2], None, each[2:]]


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
