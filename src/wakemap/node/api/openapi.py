"""The OpenAPI 3.1 document. It comes from the table of calls, their handlers' docstrings, and the
types that those read and write."""

import re
from collections.abc import Mapping
from functools import cache
from typing import Any, NamedTuple

import msgspec
from aiohttp import web

from wakemap.node.api.http import OPERATOR, SENSOR, Handler
from wakemap.node.api.past import DaysQuery
from wakemap.node.shapes import (
    Behind,
    Cells,
    Columns,
    Error,
    Event,
    Feed,
    Gone,
    Points,
    Saved,
    Unready,
    Unsaved,
)
from wakemap.past_replies import Misdirected, PastCells, PastGate, PastZone
from wakemap.replies import Gate, Zone

_REF = "#/components/schemas/{name}"
_ENCODINGS = "application/json", "application/msgpack"
_TEXT = {"type": "string"}
_TOKEN = "Tokens of earlier replies, joined by commas. The answer reflects at least these."

Replies = Mapping[int, tuple[str, type | str | None]]
"""By status: what it means, and the body's type or media type."""

_OF_NAMING: Replies = {
    403: ("It takes an operator's own key, and no key of the whole fleet.", Error),
    409: ("`if_edits` is out of date, or another change has overtaken this one.", Error),
    503: ("The craft cannot take it now, or three disks are not known to have it. Retry.", Error),
}
_PARTICULAR: dict[str, Replies] = {
    "openFeed": {
        201: ("A new feed.", Feed),
        400: ("This is a shore station. The error names craft to use.", Unsaved),
        503: ("The craft cannot save now.", Unsaved),
    },
    "putBatch": {
        200: ("On three disks. Send the next number.", Saved),
        410: ("`unknown`: the feed is too old to tell. Never send it again.", Unsaved),
        429: ("`refused`: nothing changed. Retry the same call later.", Unsaved),
        503: ("`refused`, or `pending`: it may still be counted. Retry.", Unsaved),
    },
    "settle": {202: ("The order is on its way.", dict), 503: ("The craft is not ready.", Error)},
    "holdingBack": {503: ("The craft is catching up.", Behind)},
    "getCovered": {503: ("The craft is not ready.", Error)},
    "getLacking": {503: ("The craft cannot tell yet. Retry.", Error)},
    "getPattern": {404: ("No pattern has this id, or remembers it.", Error)},
    "getVelocity": {422: ("The position is incomplete or invalid.", Error)},
    "getCoastline": {404: ("There is none.", Error)},
    "putRoster": {
        409: ("The fleet has a newer roster.", Error),
        503: ("The craft follows and spreads it, but its disk does not have it.", Error),
    },
    "getBackup": {503: ("The craft is catching up, or its disk is slow or full.", Behind)},
    "getTallies": {
        401: ("The body is not a station's.", Error),
        503: ("The craft cannot read its disk.", Error),
    },
    "getEvents": {
        400: ("A parameter is unknown or wrong. Or it takes a station.", Misdirected),
        503: ("The station cannot read its disk.", Error),
    },
    "getNames": {503: ("The craft is not ready.", Error)},
    "getPlaces": {503: ("The craft is not ready.", Error)},
    "putName": _OF_NAMING,
    "setPlaces": _OF_NAMING,
    "getHealth": {503: ("/v1/status says why not.", Unready)},
    "getStatic": {404: ("None such.", Error)},
}
"""By the call's name: the replies that follow from no rule of `Call.replies`."""
_OF_PAST_DAYS: dict[object, type] = {Gate: PastGate, Zone: PastZone, Cells: PastCells}
"""By a call's usual answer, that to `from` and `to`."""
_OF_READS: Replies = {
    400: ("A parameter is unknown or wrong, or the token is not of this fleet.", Error),
    410: ("The token's batches are lost, or the map that `hold` names is not held.", Gone),
    429: ("Too many reads are waiting.", Error),
    503: ("The craft is catching up, retired, or behind the token.", Behind),
}
_OF_BODIES = {
    400: "The request cannot be read.",
    413: "The body exceeds 1 MiB, or has too many rows.",
    422: "The error names the row or field, and the cause.",
}


class Call(NamedTuple):
    line: str
    """The method and the path."""
    name: str
    handler: Handler
    keys: tuple[str, ...]
    answer: type | str | None = None
    """The type or media type of a 200."""
    query: type[msgspec.Struct] | None = None
    """Only reads have one. They also take a token."""
    body: type | None = None
    own: type[msgspec.Struct] | None = None
    """The parameters of a call that is no read of the map."""

    @property
    def takes_no_parameters(self) -> bool:
        """It refuses any, as the reads refuse those that they do not know."""
        return self.line.startswith("GET /v1/") and not (self.query or self.own)

    def replies(self) -> Replies:
        replies: dict[int, tuple[str, type | str | None]] = {}
        if self.answer:
            replies[200] = "The answer.", self.answer
        if self.body:
            error = Unsaved if self.answer is Saved else Error
            replies |= {status: (why, error) for status, why in _OF_BODIES.items()}
        if self.query:
            replies |= _OF_READS
        if self.answer in _OF_PAST_DAYS:
            replies[400] = _OF_READS[400][0] + " Or it takes a station.", Misdirected
        if self.takes_no_parameters:
            replies[400] = "A parameter was given.", Error
        if self.keys:
            replies[401] = "No valid key.", Error
        if len(self.keys) == 1:
            replies[403] = "The other kind of key.", Error
        return replies | dict(_PARTICULAR.get(self.name, {}))


CALLS = web.AppKey("calls", list[Call])


async def serve(request: web.Request) -> web.Response:
    """This document."""
    return web.Response(body=document(request.app), content_type="application/json")


@cache
def document(app: web.Application) -> bytes:
    schemas: dict[str, Any] = {}

    def schema(kind: Any) -> dict[str, Any]:
        (found,), named = msgspec.json.schema_components([kind], ref_template=_REF)
        schemas.update(named)
        return found

    def content(kind: type | str) -> dict[str, Any]:
        if not isinstance(kind, str):
            # As an extension, so that a client which is made from this keeps one type of reply.
            other = {"x-shape-columns": schema(Columns)} if kind is Points else {}
            if kind in _OF_PAST_DAYS:
                other = {"x-past-days": schema(_OF_PAST_DAYS[kind])}
            return {encoding: {"schema": schema(kind)} | other for encoding in _ENCODINGS}
        media = {"schema": {"type": "object", "additionalProperties": True}}
        if "octet-stream" in kind:
            return {kind: {"schema": {}}}
        if "event-stream" in kind:
            return {kind: {"schema": _TEXT, "x-event-data": schema(Event)}}
        return {kind: media if "json" in kind else {"schema": _TEXT}}

    def response(status: int, meaning: str, kind: type | str | None) -> dict[str, Any]:
        wait = {"Retry-After": {"required": True, "schema": {"type": "integer"}}}
        headers = {"headers": wait} if status in (429, 503) else {}
        return {"description": meaning} | ({"content": content(kind)} if kind else {}) | headers

    def operation(path: str, call: Call) -> dict[str, Any]:
        replies = call.replies()
        parameters = [
            {"name": name, "in": "path", "required": True, "schema": _TEXT}
            for name in re.findall("{(.*?)}", path)
        ]
        if call.query:
            token = {"name": "Wakemap-Token", "in": "header", "description": _TOKEN}
            parameters.append(token | {"schema": _TEXT})
        queries: list[Any] = [call.query, call.own, call.answer in _OF_PAST_DAYS and DaysQuery]
        parameters += [
            {"name": field.encode_name, "in": "query", "schema": schema(field.type)}
            for query in filter(None, queries)
            for field in msgspec.structs.fields(query)
        ]
        return {
            "operationId": call.name,
            "summary": call.handler.__doc__,
            "security": [{f"{kind}Key": []} for kind in call.keys],
            "parameters": parameters,
            "responses": {str(code): response(code, *replies[code]) for code in sorted(replies)},
        } | (
            {"requestBody": {"required": True, "content": content(call.body)}} if call.body else {}
        )

    paths: dict[str, Any] = {}
    for call in app[CALLS]:
        method, path = call.line.split()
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
