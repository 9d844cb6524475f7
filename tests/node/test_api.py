import gzip
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from random import Random
from urllib.request import Request, urlopen

import msgspec
import pytest
from calls import Caller, call, rows


@pytest.fixture(scope="module")
def craft(fleet):
    return Caller(fleet.running)


def test_a_repeated_batch_is_saved_again_and_counted_once(fleet, craft):
    feed, before = craft.feed(), craft.status()
    first = craft.put(feed, 1, rows(7))
    assert first[0] == 200
    assert craft.put(feed, 1, rows(7)) == first
    after = Caller(fleet.running, 3).status(f"{before['token']},{first[1]['token']}")
    assert after["version"][first[1]["stream"]] == first[1]["n"]
    assert after["measurements"] == before["measurements"] + 7


@pytest.mark.parametrize(
    ("body", "status", "cause"),
    [
        (rows(vx=[1, float("nan"), 1]), 422, "row 1 has a `vx` that is not finite"),
        (rows(vx=[1, 1, 101]), 422, "row 2 moves faster"),
        (rows(vx=[1e308] * 3, vy=[1e308] * 3), 422, "row 0 moves faster"),
        (rows(x=[0, 0, -100_001]), 422, "row 2 lies over 100 km"),
        (rows(x=None, y=None, lon=[0] * 3, lat=[91] * 3), 422, "row 0 has a `lat`"),
        (rows(x=None, y=None, lon=[176] * 3, lat=[-53.8] * 3), 422, "row 0 lies over"),
        (rows(lon=[0] * 3), 422, "either"),
        (rows(vy=[1]), 422, "one length"),
        (rows(track=[1]), 422, "one length"),
        (rows(t=None), 422, "`t`"),
        (rows(t=[1, -1, 1]), 422, "row 1 has a `t` below 0"),
        (rows(t=[1, 1, 1.7676e12]), 422, "Unix seconds, not milliseconds"),
        (rows(x=[1, "2", 3]), 422, "x[1]"),
        (rows(x=[1, 10**400, 3]), 422, "x[1]"),
        (rows(0), 422, "at least one row"),
        (rows(201), 413, "at most 200"),
        (b"{", 400, "cannot be read"),
        (b"[" * 100_000, 400, "cannot be read"),
        (b" " * 2_000_000, 413, "exceeds"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_an_invalid_batch_names_the_cause_and_leaves_its_number_free(craft, body, status, cause):
    feed, before = craft.feed(), craft.status()["measurements"]
    got, reply = craft.put(feed, 1, body)
    assert (got, reply["state"]) == (status, "invalid")
    assert cause in reply["error"]
    assert craft.put(feed, 1, rows(2))[0] == 200
    assert craft.status()["measurements"] == before + 2


def test_a_batch_with_no_number_or_on_a_strange_feed_is_invalid(craft):
    feed = craft.feed()
    for target, name, number in [
        (craft, feed, 0),
        (craft, feed, "one"),
        (craft, feed[:-2], 1),
    ]:
        assert target.put(name, number, rows())[1]["state"] == "invalid"


def test_degrees_text_tracks_and_far_rows_are_counted(craft):
    before = craft.status()["measurements"]
    craft.save(rows(x=None, y=None, lon=[-4] * 3, lat=[53.8] * 3, track=["é", 2**70, -1]))
    craft.save(rows(x=[-99_000] * 3, t=[0, 5, 4e9]))
    assert craft.status()["measurements"] == before + 6


def test_messagepack_works_both_ways(craft):
    both = dict.fromkeys(["Content-Type", "Accept"], "application/msgpack")
    path, body = f"/v1/feeds/{craft.feed()}/batches/1", msgspec.msgpack.encode(rows())
    status, reply, _ = craft.write("PUT", path, body, both)
    assert (status, msgspec.msgpack.decode(reply)["state"]) == (200, "saved")


def test_keys_are_checked(fleet, craft):
    sensor, operator = fleet.running.sensor_key, fleet.running.operator_key
    for method, path, key, status in [
        ("GET", "/v1/status", None, 401),
        ("GET", "/v1/status", "wrong", 401),
        ("GET", "/v1/status", sensor, 403),
        ("GET", "/metrics", None, 401),
        ("POST", "/v1/feeds", None, 401),
        ("POST", "/v1/feeds", operator, 403),
        ("GET", "/healthz", None, 200),
        ("GET", "/", None, 200),
    ]:
        assert call(craft.api, method, path, key)[0] == status, (path, key)


def test_a_mistyped_token_is_refused_and_harms_nothing(craft):
    token = craft.save(rows())["token"]
    assert craft.get("/v1/status", token[:5] + token[5:].swapcase())[0] == 400
    assert craft.get("/v1/status", ",".join([token] * 5000))[0] == 200


def test_secrets_are_private_and_never_logged(fleet):
    keys = fleet.running.sensor_key.encode(), fleet.running.operator_key.encode()
    for path in filter(lambda path: path.is_file(), fleet.folder.rglob("*")):
        if path.parent.name == "logs":
            assert not any(key in path.read_bytes() for key in keys)
        elif path.name not in ("ca.pem", "browser.pem", "java.p12") and path.suffix != ".new":
            assert path.stat().st_mode & 0o077 == 0, path


@pytest.mark.parametrize("count", [0, 1, 2500])
def test_many_points_get_the_answers_of_single_ones_in_both_encodings(fleet, craft, count):
    token = craft.save(rows(40, x=[9000 + 20 * i for i in range(40)], track=list(range(40))))[
        "token"
    ]
    points = {"x": [9400.0 if i % 2 else -1e300 for i in range(count)], "y": [31000.0] * count}
    key, path = fleet.running.operator_key, "/v1/velocity"
    many = call(craft.api, "POST", path, key, points, {"Wakemap-Token": token})[1]
    packed = call(craft.api, "POST", path, key, points, {"Accept": "application/msgpack"})[1]
    assert msgspec.msgpack.decode(packed)["points"] == many["points"]
    one = craft.get(f"{path}?x=9400&y=31000")[1]["candidates"]
    assert one[0]["vx"] == pytest.approx(4, abs=0.5)
    assert [[c["vx"] for c in point] for point in many["points"]] == [
        pytest.approx([c["vx"] for c in one]) if i % 2 else [] for i in range(count)
    ]


@pytest.mark.long
def test_scattered_points_keep_their_order_however_many_ask_at_once(fleet, craft):
    for lane in range(4):
        x, y = [20_000 + 20 * i for i in range(40)], [3000 + 4000 * lane] * 40
        craft.save(rows(40, x=x, y=y, vx=[2 + 2 * lane] * 40, track=list(range(100, 140))))
    lanes = Random(1).choices(range(4), k=5001)
    points = {"x": [20_400] * len(lanes), "y": [3000 + 4000 * lane for lane in lanes]}
    ask = partial(call, craft.api, "POST", "/v1/velocity", fleet.running.operator_key)
    each = [craft.get(f"/v1/velocity?x=20400&y={3000 + 4000 * i}")[1] for i in range(4)]
    expected = [reply["candidates"][0]["vx"] for reply in each]
    assert len({round(vx) for vx in expected}) == 4
    with ThreadPoolExecutor(4) as pool:
        for _, reply, _ in pool.map(ask, [points] * 4):
            got = [point[0]["vx"] for point in reply["points"]]
            assert got == pytest.approx([expected[lane] for lane in lanes])


def test_a_compressed_body_is_read_within_the_same_limit(craft):
    path, zipped = f"/v1/feeds/{craft.feed()}/batches/1", {"Content-Encoding": "gzip"}
    for body, status, state in [
        (b"not gzip at all", 400, "invalid"),
        (gzip.compress(b" " * 20_000_000), 413, "invalid"),
        (gzip.compress(msgspec.json.encode(rows())), 200, "saved"),
    ]:
        got, reply, _ = craft.write("PUT", path, body, zipped)
        assert (got, reply["state"]) == (status, state)


def test_a_half_sent_batch_counts_for_nothing(fleet, craft):
    feed, before = craft.feed(), craft.status()["measurements"]
    with closing(HTTPConnection(craft.api.removeprefix("http://"))) as connection:
        headers = {"Authorization": f"Bearer {fleet.running.sensor_key}", "Content-Length": "999"}
        connection.request("PUT", f"/v1/feeds/{feed}/batches/1", json.dumps(rows(5)), headers)
    assert craft.put(feed, 1, rows(2))[0] == 200
    assert craft.status()["measurements"] == before + 2


def test_the_pattern_list_adds_up(craft):
    craft.save(rows())
    listed = craft.get("/v1/patterns")[1]
    counts = [pattern["measurements"] for pattern in listed["patterns"]]
    assert sum(counts) + listed["other"] == listed["measurements"] > 0


def test_health_answers_head_and_a_wrong_method_is_told_the_right_one(craft):
    assert call(craft.api, "HEAD", "/healthz", headers={"Accept": "application/msgpack"})[0] == 200
    status, reply, headers = craft.get("/v1/feeds")
    assert (status, headers["Allow"], list(reply)) == (405, "POST", ["error"])


def test_each_watch_event_is_reflected_by_the_next_read(fleet, craft):
    other = Caller(fleet.running, 2)
    feed, key = other.feed(), {"Authorization": f"Bearer {fleet.running.operator_key}"}
    with urlopen(Request(f"{craft.api}/v1/watch", headers=key), timeout=30) as events:
        for number in range(1, 9):
            saved, seen = other.put(feed, number, rows())[1], {}
            while seen.get(saved["stream"], 0) < saved["n"]:
                if (line := events.readline()).startswith(b"data: "):
                    seen = json.loads(line[6:])["version"]
                    version = craft.get("/v1/patterns")[1]["version"]
                    assert all(version[stream] >= n for stream, n in seen.items())
