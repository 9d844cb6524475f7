"""Requests that no client library would make. Each gets a short refusal that says what to do."""

import gzip
import json
import socket
import time
from http.client import HTTPResponse

import pytest
from calls import Caller, rows
from yarl import URL

POINT = b'{"x":[1],"y":[1]}'


def exchange(fleet, *parts):
    """The status and the decoded reply."""
    api = URL(fleet.running.craft[0].api)
    with socket.create_connection((api.host, api.port), timeout=60) as connection:
        for part in parts:
            connection.sendall(part)
            time.sleep(0.2)
        reply = HTTPResponse(connection)
        reply.begin()
        return reply.status, json.loads(reply.read())


def head(fleet, line, *headers):
    key = f"Authorization: Bearer {fleet.running.operator_key}"
    return "\r\n".join([f"{line} HTTP/1.1", "Host: craft", key, *headers, "", ""]).encode("latin-1")


@pytest.mark.parametrize(
    ("line", "headers", "status", "cause"),
    [
        ("GET /healthz?" + "a" * 70_000, [], 400, "URL exceeds"),
        ("GET /" + "a" * 60_000, [], 404, "/openapi.json"),
        ("GET /v1/status?" + "a" * 60_000, [], 400, "unknown query parameter"),
        ("GET /static/" + "a" * 300, [], 404, "Not Found"),
        ("GET /static/%00", [], 404, "Not Found"),
        ("GET /static/leaflet", [], 404, "Not Found"),
        ("GET /static/..%2Frun.py", [], 404, "Not Found"),
        ("GET /healthz", ["Expect: \xff"], 400, "not HTTP"),
        ("GET /healthz", ["no colon"], 400, "not HTTP"),
        ("GET /", [f"X-{n}: {'a' * 1000}" for n in range(40)], 431, "headers exceed"),
        ("POST /v1/velocity", ["Content-Type: a/b" + ";c=d" * 20_000], 431, "headers exceed"),
        ("GET /v1/status", ["Wakemap-Token: " + "," * 1_500_000] * 2, 431, "tokens exceed"),
        ("GET /v1/status", ["Wakemap-Token: " + "a" * 2_100_000], 431, "headers exceed"),
        ("GET /healthz", [f"X-{n}: a" for n in range(130)], 431, "headers exceed"),
    ],
    ids=lambda value: str(value)[:24],
)
def test_it_is_refused_in_few_words(fleet, line, headers, status, cause):
    found, reply = exchange(fleet, head(fleet, line, *headers))
    assert found == status
    assert cause in reply["error"]
    assert len(reply["error"]) < 300


PLAINLY_PACKED = gzip.compress(POINT, compresslevel=0, mtime=0)


@pytest.mark.parametrize(
    ("body", "status"),
    [
        (gzip.compress(POINT[:5]) + gzip.compress(POINT[5:]), 200),
        (PLAINLY_PACKED + bytes(9), 200),
        (PLAINLY_PACKED[:-8], 400),
        (PLAINLY_PACKED[:-1], 400),
        (PLAINLY_PACKED.replace(b"[1]", b"[2]"), 400),
        (PLAINLY_PACKED + PLAINLY_PACKED[:12], 400),
        (PLAINLY_PACKED + gzip.compress(b"") * 40_000, 400),
        (PLAINLY_PACKED + gzip.compress(b" " * 600_000) * 2, 413),
    ],
    ids=["two", "padded", "no trailer", "cut", "changed", "second cut", "endless", "large"],
)
def test_a_gzip_body_counts_only_if_every_member_is_whole(fleet, body, status):
    packed = "Content-Encoding: gzip", f"Content-Length: {len(body)}"
    assert exchange(fleet, head(fleet, "POST /v1/velocity", *packed) + body)[0] == status


@pytest.mark.parametrize(("length", "status"), [(len(POINT), 200), (len(POINT) - 1, 400)])
def test_a_chunk_of_the_wrong_length_is_refused_though_its_call_has_begun(fleet, length, status):
    begun = head(fleet, "POST /v1/velocity", "Transfer-Encoding: chunked")
    assert exchange(fleet, begun, b"%x\r\n%b\r\n0\r\n\r\n" % (length, POINT))[0] == status


def test_thousands_of_joined_tokens_are_still_reflected(fleet):
    saved = Caller(fleet.running, 1).save(rows())
    status = Caller(fleet.running).status(",".join([saved["token"]] * 20_000))
    assert status["version"][saved["stream"]] >= saved["n"]
