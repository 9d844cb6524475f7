"""The OpenAPI 3.1 document. Its schemas come from the types that the handlers read and write."""

import re
from collections.abc import Mapping
from functools import cache
from typing import Any, NamedTuple

import msgspec

from wakemap.node.api import files, inputs, shapes, vessels
from wakemap.node.api.http import OPERATOR, SENSOR

_REF = "#/components/schemas/{name}"
_ENCODINGS = "application/json", "application/msgpack"
_TEXT = {"type": "string"}
_TOKEN = "Tokens of earlier replies, joined by commas. The answer reflects at least these."

Replies = Mapping[int, tuple[str, type | str | None]]
"""By status: what it means, and the body's type or media type."""


class Call(NamedTuple):
    name: str
    summary: str
    keys: tuple[str, ...]
    replies: Replies
    body: type | None = None
    query: type[msgspec.Struct] | None = None
    """Only reads have one. They also take a token."""


def _with_body(error: type) -> Replies:
    return {
        400: ("The request cannot be read.", error),
        413: ("The body exceeds 1 MiB, or has too many rows.", error),
        422: ("The error names the row or field, and the cause.", error),
    }


def _read(
    name: str,
    summary: str,
    answer: type | str,
    query: type[msgspec.Struct] = inputs.Query,
    more: Replies | None = None,
    body: type | None = None,
) -> Call:
    replies: Replies = {
        200: ("The answer.", answer),
        400: ("A parameter is unknown or wrong, or the token is not of this fleet.", shapes.Error),
        429: ("Too many reads are waiting.", shapes.Error),
        503: ("The craft is catching up, retired, or behind the token.", shapes.Behind),
    }
    return Call(name, summary, (OPERATOR,), {**(more or {}), **replies}, body, query)


CALLS = {
    "POST /v1/feeds": Call(
        "openFeed",
        "Open a feed",
        (SENSOR,),
        {201: ("A new feed.", shapes.Feed), 503: ("The craft cannot save now.", shapes.Unsaved)},
    ),
    "POST /v1/settle": Call(
        "settle",
        "Have the whole fleet publish all that its quiet streams hold back",
        (SENSOR,),
        {202: ("The order is on its way.", dict), 503: ("The craft is not ready.", shapes.Error)},
    ),
    "GET /v1/settle": Call(
        "holdingBack",
        "How many streams are not settled",
        (SENSOR, OPERATOR),
        {200: ("The answer.", shapes.HeldBack), 503: ("The craft is catching up.", shapes.Behind)},
    ),
    "PUT /v1/feeds/{feed}/batches/{number}": Call(
        "putBatch",
        "Save a feed's batch 1, 2, 3 and so on. Repeating a call counts nothing twice",
        (SENSOR,),
        {
            200: ("On three disks. Send the next number.", shapes.Saved),
            **_with_body(shapes.Unsaved),
            409: ("`absent`: the feed has ended. Send the batch on a new one.", shapes.Unsaved),
            410: ("`unknown`: the feed is too old to tell. Never send it again.", shapes.Unsaved),
            429: ("`refused`: nothing changed. Retry the same call later.", shapes.Unsaved),
            503: ("`refused`, or `pending`: it may still be counted. Retry.", shapes.Unsaved),
        },
        inputs.Rows,
    ),
    "POST /v1/vessels": Call(
        "judgeVessels",
        "Ask, once a second, which AIS reports to send, and which to leave to another craft",
        (SENSOR,),
        {200: ("A verdict for each.", vessels.Verdicts), **_with_body(shapes.Error)},
        vessels.Heard,
    ),
    "POST /v1/files": Call(
        "markFile",
        "Note that a file is being fed, or has been",
        (SENSOR,),
        {200: ("The files noted within its hours.", files.Marks), **_with_body(shapes.Error)},
        files.Mark,
    ),
    "GET /v1/area": Call(
        "getArea", "The fleet's area", (SENSOR, OPERATOR), {200: ("The answer.", shapes.Place)}
    ),
    "GET /v1/status": _read("getStatus", "Exact counts, and who is out of reach", shapes.Status),
    "GET /v1/fleet": _read("getFleet", "Each craft's reach, sector and data", shapes.Fleet),
    "GET /v1/patterns": _read("getPatterns", "The patterns", shapes.Patterns, inputs.MapQuery),
    "GET /v1/patterns/{id}": _read(
        "getPattern",
        "One pattern, also by an id that was merged into it",
        shapes.OnePattern,
        inputs.MapQuery,
        {404: ("No pattern has, or had, this id.", shapes.Error)},
    ),
    "GET /v1/velocity": _read(
        "getVelocity",
        "The traffic at x and y, or at lon and lat",
        shapes.Point,
        inputs.PointQuery,
        {422: ("The position is incomplete or invalid.", shapes.Error)},
    ),
    "POST /v1/velocity": _read(
        "getVelocities",
        "The traffic at up to 10,000 points",
        shapes.Points,
        inputs.MapQuery,
        _with_body(shapes.Error),
        inputs.Positions,
    ),
    "GET /v1/flows": _read(
        "getFlows",
        "Each pattern's flow lines; a bare file with `Accept: application/geo+json`",
        shapes.Flows,
        inputs.MapQuery,
    ),
    "GET /v1/grid.csv": _read("getGrid", "The velocity grid", "text/csv", inputs.MapQuery),
    "GET /v1/watch": _read(
        "watch", "Server-sent events as streams advance", "text/event-stream", inputs.WatchQuery
    ),
    "GET /v1/coastline": Call(
        "getCoastline",
        "The coastline",
        (OPERATOR,),
        {200: ("GeoJSON.", "application/geo+json"), 404: ("There is none.", shapes.Error)},
    ),
    "GET /v1/roster": Call(
        "getRoster", "The signed roster", (OPERATOR,), {200: ("In base 64.", inputs.SignedRoster)}
    ),
    "GET /ca.pem": Call(
        "getCa",
        "The authority's newest certificate, which excludes the retired craft",
        (),
        {200: ("PEM, or nothing while no craft is retired.", "text/plain")},
    ),
    "PUT /v1/roster": Call(
        "putRoster",
        "Hand the fleet a newer signed roster",
        (OPERATOR,),
        {
            200: ("The craft holds it durably, and spreads it.", shapes.RosterHeld),
            **_with_body(shapes.Error),
            409: ("The fleet has a newer roster.", shapes.Error),
        },
        inputs.Decree,
    ),
    "GET /metrics": Call(
        "getMetrics", "Metrics", (OPERATOR,), {200: ("Prometheus.", "text/plain")}
    ),
    "GET /openapi.json": Call(
        "getOpenApi", "This document", (SENSOR, OPERATOR), {200: ("OpenAPI.", "application/json")}
    ),
    "GET /healthz": Call(
        "getHealth",
        "Whether the craft answers reads",
        (),
        {200: ("It does.", shapes.Health), 503: ("/v1/status says why not.", shapes.Error)},
    ),
    "GET /": Call("getMap", "The map", (), {200: ("The page.", "text/html")}),
    "GET /static/{file}": Call(
        "getStatic", "The map's files", (), {200: ("The file.", "*/*"), 404: ("None such.", None)}
    ),
}


@cache
def document() -> bytes:
    schemas: dict[str, Any] = {}

    def schema(kind: Any) -> dict[str, Any]:
        (found,), named = msgspec.json.schema_components([kind], ref_template=_REF)
        schemas.update(named)
        return found

    def content(kind: type | str) -> dict[str, Any]:
        if not isinstance(kind, str):
            return {encoding: {"schema": schema(kind)} for encoding in _ENCODINGS}
        media = {"schema": {"type": "object", "additionalProperties": True}}
        if "event-stream" in kind:
            return {kind: {"schema": _TEXT, "x-event-data": schema(shapes.Event)}}
        return {kind: media if "json" in kind else {"schema": _TEXT}}

    def response(status: int, meaning: str, kind: type | str | None) -> dict[str, Any]:
        wait = {"Retry-After": {"required": True, "schema": {"type": "integer"}}}
        headers = {"headers": wait} if status in (429, 503) else {}
        return {"description": meaning} | ({"content": content(kind)} if kind else {}) | headers

    def operation(path: str, call: Call) -> dict[str, Any]:
        replies = dict(call.replies)
        if call.keys:
            replies[401] = "No valid key.", shapes.Error
        if len(call.keys) == 1:
            replies[403] = "The other kind of key.", shapes.Error
        parameters = [
            {"name": name, "in": "path", "required": True, "schema": _TEXT}
            for name in re.findall("{(.*?)}", path)
        ]
        if call.query:
            token = {"name": "Wakemap-Token", "in": "header", "description": _TOKEN}
            parameters += [token | {"schema": _TEXT}] + [
                {"name": field.name, "in": "query", "schema": schema(field.type)}
                for field in msgspec.structs.fields(call.query)
            ]
        return {
            "operationId": call.name,
            "summary": call.summary,
            "security": [{f"{kind}Key": []} for kind in call.keys],
            "parameters": parameters,
            "responses": {str(code): response(code, *replies[code]) for code in sorted(replies)},
        } | (
            {"requestBody": {"required": True, "content": content(call.body)}} if call.body else {}
        )

    paths: dict[str, Any] = {}
    for line, call in CALLS.items():
        method, path = line.split()
        paths.setdefault(path, {})[method.lower()] = operation(path, call)
    about = "One craft's API. Units are SI and WGS 84. Replies may gain fields."
    keys = {f"{kind}Key": {"type": "http", "scheme": "bearer"} for kind in (SENSOR, OPERATOR)}
    return msgspec.json.encode(
        {
            "openapi": "3.1.0",
            "info": {"title": "wakemap", "version": "1", "description": about},
            "servers": [{"url": "/"}],
            "paths": paths,
            "components": {"schemas": schemas, "securitySchemes": keys},
        }
    )
