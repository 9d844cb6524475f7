"""Holds the OpenAPI document against a running fleet.

Every reply must have a documented status, type and shape, with no undocumented field. Every
documented status of every route must be seen.
"""

import asyncio
import base64
import json
import resource
import shutil
import signal
import sys
from pathlib import Path
from unittest.mock import MagicMock

import msgspec
import numpy as np
import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate
from released.test_released import HERE, unpacked
from straight_lanes import crossing_lanes

from wakemap import places
from wakemap.admin.authority import Authority
from wakemap.client import session
from wakemap.credentials import Bundle
from wakemap.lab.launcher import LocalFleet
from wakemap.node.api.openapi import document
from wakemap.node.past import messages
from wakemap.node.reading.tokens import Tokens
from wakemap.node.run import assemble
from wakemap.release import Release
from wakemap.replication import joined


async def unserved():
    options = MagicMock(bundle=Path("no bundle"), duty_share=None, radio=None, release=Release())
    return assemble(
        options,
        MagicMock(),
        MagicMock(take_records=dict),
        MagicMock(),
        MagicMock(),
        asyncio.Event(),
        MagicMock(),
    )


APP = asyncio.run(unserved())
SPEC = json.loads(document(APP))
OPERATIONS = {
    (method.upper(), path): operation
    for path, methods in SPEC["paths"].items()
    for method, operation in methods.items()
}
READS = [key for key, operation in OPERATIONS.items() if "Token" in str(operation)]
PUT_BATCH = "PUT", "/v1/feeds/{feed}/batches/{number}"
BATCH = {"t": [1767600000.25], "x": [1200], "y": [31000.5], "vx": [4], "vy": [-0.7], "track": [17]}
POINTS = {"x": [4000, 100], "y": [4000, 7900]}
QUESTIONS = {
    "/v1/velocity": POINTS,
    "/v1/forecast": BATCH | {"x": [3000], "y": [4000]},
    "/v1/match": BATCH | {"x": [3000], "y": [4000]},
    "/v1/gate": POINTS,
    "/v1/zone": {"x": [3000, 5000, 4000], "y": [3000, 3000, 5000]},
}
NAMING = {"pattern": "wxyz2345", "name": "Tugs"}
NO_PLACES = {"type": "FeatureCollection", "features": []}
MSGPACK = "application/msgpack"


def resolved(node, closed=False):
    """Follows each $ref, and forbids the fields that a schema does not name."""
    if isinstance(node, list):
        return [resolved(item) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, _, kind, name = node["$ref"].split("/")
        return resolved(SPEC["components"][kind][name], closed)
    result = {
        key: {name: resolved(field, True) for name, field in value.items()}
        if key == "properties"
        else resolved(value, key in ("schema", "items", "x-event-data"))
        for key, value in node.items()
    }
    return result | {"unevaluatedProperties": False} if closed else result


class Caller:
    def __init__(self, http, fleet):
        self.http, self.fleet, self.seen = http, fleet, set()
        running = fleet.running
        self.keys = {"sensorKey": running.sensor_key, "operatorKey": running.operator_key}
        self.names = {"feed": "x", "number": 1, "id": "x", "file": "app.js"}

    async def __call__(self, method, route, body=None, craft=0, key=None, headers=(), **names):
        """The status and the decoded reply, once both are known to be documented."""
        operation = resolved(OPERATIONS[method, route])
        if key is None:
            key = next((self.keys[kind] for kinds in operation["security"] for kind in kinds), "")
        url = self.fleet.running.members[craft].api + route.format(**self.names | names)
        headers = {"Authorization": f"Bearer {key}", **dict(headers)}
        if method == "POST":
            body = body or QUESTIONS.get(route)
        url += "?" + names.get("query", "x=4000&y=4000" * (route == "/v1/velocity" and not body))
        encode = msgspec.msgpack.encode if MSGPACK in headers.values() else json.dumps
        data = body if isinstance(body, bytes | None) else encode(body)
        async with self.http.request(method, url, data=data, headers=headers) as response:
            documented = operation["responses"].get(str(response.status))
            assert documented, f"{method} {route}: {response.status} {await response.text()}"
            assert all(header in response.headers for header in documented.get("headers", ()))
            reply = await self._checked(response, documented.get("content"))
        if not isinstance(body, bytes | None) and response.status == 200:
            schema = operation["requestBody"]["content"]["application/json"]["schema"]
            Draft202012Validator(schema).validate(body)
        self.seen.add((method, route, response.status))
        return response.status, reply

    async def _checked(self, response, content):
        if content is None or "*/*" in content:
            return None
        media = content[response.content_type]
        if response.content_type == "text/event-stream":
            reply = json.loads((await response.content.readline()).removeprefix(b"data:"))
        elif response.content_type == MSGPACK:
            reply = msgspec.msgpack.decode(await response.read())
        elif "json" in response.content_type:
            reply = json.loads(await response.read())
        else:
            reply = await (response.text if "text" in response.content_type else response.read)()
        form = "x-past-days" if "from" in response.url.query else "x-event-data"
        Draft202012Validator(media.get(form, media["schema"])).validate(reply)
        return reply

    async def expect(self, status, *call, **options):
        found, reply = await self(*call, **options)
        assert found == status, (call, reply)
        return reply

    async def eventually(self, status, *call, **options):
        async with asyncio.timeout(60):
            while (found := await self(*call, **options))[0] != status:
                await asyncio.sleep(0.1)
        return found[1]

    async def feed(self, craft=0):
        return (await self.eventually(201, "POST", "/v1/feeds", craft=craft))["feed"]


async def good_calls(call):
    call.names["id"] = (await call.expect(200, "GET", "/v1/patterns"))["patterns"][0]["id"]
    for headers in {}, {"Accept": MSGPACK, "Content-Type": MSGPACK}:
        await call.expect(200, *PUT_BATCH, BATCH, feed=await call.feed(), headers=headers)
        for method, route in OPERATIONS:
            if (method == "GET" and route != "/v1/events") or (method, route) in READS:
                await call.expect(200, method, route, headers=headers)
    for key in READS:
        if "period" in str(OPERATIONS[key]["parameters"]) and "csv" not in key[1]:
            query = "period=all" + "&x=1&y=1" * (key == ("GET", "/v1/velocity"))
            assert (await call.expect(200, *key, query=query))["period"] == "all"
    for headers in {}, {"Accept": MSGPACK, "Content-Type": MSGPACK}:
        for count in 0, 600:
            points = {"x": [4000] * count, "y": [4000] * count}
            found = await call.expect(200, "POST", "/v1/velocity", points, headers=headers)
            assert len(found["points"]) == len(found["densities"]) == count
    assert (await call.expect(200, "POST", "/v1/water", {"source": "mast"}))["owners"] == []
    sample = {"t": [0], "x": [0], "y": [0], "sources": []}
    assert (await call.expect(200, "POST", "/v1/covered", sample))["rows"] == []
    assert (await call.expect(200, "POST", "/v1/counted", {"tokens": []}))["lacking"] == []
    await call.expect(400, "POST", "/v1/counted", {"tokens": ["mistyped"]})
    assert await call.expect(200, "GET", "/openapi.json") == SPEC
    assert (await call.expect(200, "GET", "/v1/velocity", query="lon=-4&lat=53.8"))["candidates"]


async def bad_calls(call):
    for key, operation in OPERATIONS.items():
        if allowed := {kind for kinds in operation["security"] for kind in kinds}:
            await call.expect(401, *key, key="")
            for other in call.keys.keys() - allowed:
                await call.expect(403, *key, key=call.keys[other])
    for key in READS:
        await call.expect(400, *key, headers={"Wakemap-Token": "nonsense"})
        assert "`perod`" in (await call.expect(400, *key, query="perod=all"))["error"]
    for key in OPERATIONS.keys() - READS:
        if key[0] == "GET" and key[1].startswith("/v1/"):
            assert "`perod`" in (await call.expect(400, *key, query="perod=all"))["error"]
    for key in READS:
        if "hold" in str(OPERATIONS[key]["parameters"]):
            point = "&x=1&y=1" * (key == ("GET", "/v1/velocity"))
            await call.expect(410, *key, query="hold=0" + point)
    await call.expect(400, "GET", "/v1/patterns", query="period=past")
    await call.expect(404, "GET", "/v1/patterns/{id}", id="never")
    await call.expect(404, "GET", "/static/{file}", file="never.js")
    await call.expect(422, "GET", "/v1/velocity", query="x=1")
    feed = await call.feed()
    posts = [("POST", f"/v1/{name}") for name in ("velocity", "water", "covered", "counted")]
    posts += [("POST", route) for route in QUESTIONS.keys() - {"/v1/velocity"}]
    for key in PUT_BATCH, *posts, ("PUT", "/v1/roster"):
        for status, body in (400, b"{"), (413, b" " * 2**20 + b"{}"), (422, {"x": "west"}):
            await call.expect(status, *key, body, feed=feed)
    await call.expect(413, *PUT_BATCH, {k: v * 201 for k, v in BATCH.items()}, feed=feed)
    await call.expect(422, *PUT_BATCH, BATCH | {"vx": [np.nan]}, feed=feed)


async def settling(call):
    await call.expect(202, "POST", "/v1/settle")


async def rosters(call):
    authority = Authority(call.fleet.folder)
    old = authority.signed_roster()
    authority.set_format(authority.roster().format)  # Only its version rises.
    for status, roster in (200, authority.signed_roster()), (409, old), (422, b"unsigned"):
        await call.expect(
            status, "PUT", "/v1/roster", {"roster": base64.b64encode(roster).decode()}
        )


async def names(call):
    (authority := Authority(call.fleet.folder)).add_operator("ann")
    authority.save()
    put, key = ("PUT", "/v1/names"), (call.fleet.folder / "operators/ann.key").read_text().strip()
    await call.expect(403, *put, NAMING)
    for status, body in (400, b"{"), (413, b" " * 2**20 + b"{}"), (422, NAMING | {"name": ""}):
        await call.expect(status, *put, body, key=key)
    assert (await call.expect(200, *put, NAMING, key=key))["names"]["wxyz2345"] == "Tugs"
    await call.expect(403, "POST", "/v1/places", NO_PLACES)
    for status, body in (400, b"{"), (413, b" " * 2**20 + b"{}"), (422, NAMING), (200, NO_PLACES):
        await call.expect(status, "POST", "/v1/places", body, key=key)
    await call.expect(409, *put, NAMING | {"name": "Late", "if_edits": {}}, key=key)
    gate = places.geojson([places.Place("Bar", "gate", [-4.0, -4.0], [53.8, 53.81])])
    await call.expect(409, "POST", "/v1/places", gate | {"if_edits": {"places/bar": 1}}, key=key)


async def a_full_disk(call):
    authority, pid = Authority(call.fleet.folder), call.fleet.pid(0)
    for _ in range(2):
        authority.add_key("sensor")
    before = resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    body = {"roster": base64.b64encode(authority.signed_roster()).decode()}
    async with asyncio.timeout(30):
        await call.expect(503, "PUT", "/v1/roster", body)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, before)
    await call.expect(200, "PUT", "/v1/roster", body)


async def a_forgotten_feed(call):
    """In an earlier release, only its craft's disk remembered a feed beyond the newest 64."""
    feed = json.loads((call.fleet.folder / "said.json").read_text())["feeds"][0]
    await call.eventually(410, *PUT_BATCH, BATCH, 4, feed=feed)


async def a_lost_batch(call):
    """The token names a stream that no craft has, of a craft that is shut out."""
    folder = call.fleet.folder
    secret = Bundle.load(Authority(folder).bundle_folder(0)).token_secret
    retire = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "wakemap", "retire", folder, "craft-001", "--stolen"
    )
    assert await retire.wait() == 0
    lost = {"Wakemap-Token": Tokens(secret).token({joined(1, 10**6, 1): 1})}
    await call.eventually(410, "GET", "/v1/status", headers=lost)
    await asyncio.gather(*(call.expect(410, *key, headers=lost) for key in READS))


async def another_crafts_feed(call):
    reply = await call.expect(503, *PUT_BATCH, BATCH, 1, feed=await call.feed(0))
    assert reply["state"] == "pending"


async def a_craft_alone(call):
    """A crowd of batches finds no room. One is left pending, if it comes before the cut shows."""
    feeds = [await call.feed() for _ in range(150)]
    call.fleet.partition([[0], [1, 2, 3]])
    call.fleet.kill(1, signal.SIGSTOP)
    call.fleet.kill(2, signal.SIGSTOP)
    await asyncio.gather(*(call(*PUT_BATCH, BATCH, feed=feed) for feed in feeds))
    call.fleet.kill(1, signal.SIGCONT)
    call.fleet.kill(2, signal.SIGCONT)
    await call.eventually(503, "POST", "/v1/feeds")

    async with asyncio.timeout(60):
        while "token" not in (
            saved := (await call(*PUT_BATCH, BATCH, 3, feed=await call.feed(3)))[1]
        ):
            await asyncio.sleep(0.1)
    ahead = {"Wakemap-Token": saved["token"]}
    await asyncio.gather(*(call.expect(503, *key, headers=ahead) for key in READS))

    url = call.fleet.running.craft[0].api + "/v1/watch"
    headers = {"Authorization": f"Bearer {call.keys['operatorKey']}"}
    watchers = [await call.http.get(url, headers=headers) for _ in range(512)]
    for key in READS:
        await call.expect(429, *key, headers=ahead)
    for watcher in watchers:
        watcher.close()


async def a_lost_disk_and_no_coastline(call):
    craft = call.fleet.running.craft[0]
    token = (await call.expect(200, "GET", "/v1/status"))["token"]
    key = (call.fleet.folder / "operators/ann.key").read_text().strip()
    call.fleet.kill(0)
    shutil.rmtree(craft.data)
    bundle = call.fleet.folder / "bundles" / craft.name / "craft.json"
    bundle.write_text(json.dumps(json.loads(bundle.read_text()) | {"packed_coastline": ""}))
    call.fleet.start(0)
    async with asyncio.timeout(60):
        while True:
            try:
                await call.expect(503, "GET", "/healthz")
                break
            except OSError:
                await asyncio.sleep(0.1)
    assert (await call.expect(503, "GET", "/v1/status"))["waiting_for"]
    await call.expect(404, "GET", "/v1/coastline")
    for path in "/v1/names", "/v1/places":
        await call.expect(503, "GET", path)
    await call.expect(503, "PUT", "/v1/names", NAMING, key=key)
    await call.expect(503, "POST", "/v1/places", NO_PLACES, key=key)
    await call.expect(503, "GET", "/v1/backup")
    for method in ("GET", "POST"):
        await call.expect(503, method, "/v1/settle")
    await call.expect(503, "POST", "/v1/covered", {"t": [], "x": [], "y": [], "sources": []})
    await call.expect(503, "POST", "/v1/counted", {"tokens": [token]})


async def a_station(call):
    assert (await call.expect(400, "POST", "/v1/feeds", craft=3))["state"] == "refused"
    call.names["feed"] = (await call.expect(201, "POST", "/v1/feeds"))["feed"]
    await call.expect(200, *PUT_BATCH, BATCH)
    for read in ("POST", "/v1/gate"), ("POST", "/v1/zone"), ("GET", "/v1/density"):
        days = "from=2026-01-04&to=2026-01-05&by=day&whole=true"
        async with asyncio.timeout(60):
            while (await call(*read, craft=3, query=days))[0] != 200:
                await asyncio.sleep(0.2)
        assert "ask shore-000" in (await call.expect(400, *read, query=days))["error"]
    await call.expect(200, "GET", "/v1/events", craft=3, query="since=7")
    assert "ask shore-000" in (await call.expect(400, "GET", "/v1/events"))["error"]
    bundle = Bundle.load(call.fleet.folder / "bundles/shore-000")
    asked, tallies = (
        messages.sealed(bundle, messages.TallyRequest(0, b"", messages.Cursor())),
        "/v1/tallies",
    )
    await call.expect(200, "POST", tallies, asked)
    await call.expect(401, "POST", tallies, asked, craft=1)
    call.fleet.kill(3)
    Path(call.fleet.running.shore[0].data, "events.jsonl").mkdir()
    (archive := Path(call.fleet.running.shore[0].data, "history.db")).unlink(missing_ok=True)
    archive.symlink_to("nowhere/history.db")
    call.fleet.start(3)
    await asyncio.to_thread(call.fleet.wait_ready, [3])
    await call.expect(503, "GET", "/v1/events", craft=3)
    asked = messages.sealed(bundle, messages.TallyRequest(3, b"", messages.Cursor()))
    await call.expect(503, "POST", tallies, asked, craft=3)


def test_the_document_is_valid_and_has_exactly_the_servers_routes():
    validate(SPEC)
    served = {
        (route.method, route.resource.canonical)
        for route in APP.router.routes()
        if route.method != "HEAD"
    }
    assert served == OPERATIONS.keys()


@pytest.mark.long
def test_the_server_gives_every_documented_reply_and_no_other(tmp_path):
    async def tour(fleet, *parts):
        async with session() as http:
            call = Caller(http, fleet)
            for part in parts:
                await part(call)
        return call.seen

    parts = good_calls, bad_calls, another_crafts_feed, settling, rosters, names, a_full_disk
    with crossing_lanes(tmp_path, craft=4, cuttable=True) as fleet:
        seen = asyncio.run(tour(fleet, *parts, a_craft_alone, a_lost_disk_and_no_coastline))
    old = unpacked(HERE / "doubts/0.6.0.tar.xz", tmp_path / "old")
    shutil.rmtree(old / "data/craft-004")
    with LocalFleet(old) as fleet:
        seen |= asyncio.run(tour(fleet, a_forgotten_feed, a_lost_batch))
    with LocalFleet(tmp_path / "ashore", 3, shore=1) as fleet:
        seen |= asyncio.run(tour(fleet, a_station))
    assert seen == {
        (*key, int(status))
        for key, operation in OPERATIONS.items()
        for status in operation["responses"]
    }
