"""No allowed read, and no crowd of slow readers, takes a craft past a cap on its memory."""

import resource
import socket
from contextlib import ExitStack

import numpy as np
import psutil
import pytest
from calls import Caller, eventually
from yarl import URL

import wakemap
from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long
START_T, ROOM_BYTES = 1_767_600_000, 150 << 20


def star(corners, middle, radius_m):
    turn = np.arange(corners)
    z = middle + radius_m * (1 - turn % 2 / 3) * np.exp(2j * np.pi * turn / corners)
    return {"x": z.real, "y": z.imag}


def vessels(rng, count, middle, within_m):
    """Of four flows, which share all the water."""
    x, y = rng.uniform(-within_m, within_m, (2, count))
    velocity = 5 * 1j ** (np.arange(count) % 4) + rng.normal(0, 0.2, (count, 2)) @ (1, 1j)
    return {"x": middle.real + x, "y": middle.imag + y, "vx": velocity.real, "vy": velocity.imag}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Three patrols state the largest outlines. The first craft dies, or fails, past its cap."""
    rng, tokens = np.random.default_rng(0), []
    with LocalFleet(tmp_path_factory.mktemp("limits"), 3) as fleet:
        for k, craft in enumerate(fleet.running.craft):
            with wakemap.Sensor.of_fleet(fleet.folder, craft.name) as sensor:
                for minute in range(60):
                    middle = 20_000 + 20_000j + 5000 * np.exp(1j * (2 * k + minute / 9))
                    rows = vessels(rng, 200, middle, 2000)
                    rows["t"] = np.full(200, START_T + 60 * minute)
                    saved = sensor.send(rows, {"seconds": 60, "polygon": star(32, middle, 4500)})
            tokens.append(saved.token)
        eventually(lambda: not Caller(fleet.running).status(",".join(tokens))["holding_back"])
        with operator_of(fleet) as operator:
            operator.velocity(lon=-4.07, lat=53.8)  # It loads its libraries.
        cap = psutil.Process(fleet.pid(0)).memory_info().data + ROOM_BYTES
        resource.prlimit(fleet.pid(0), resource.RLIMIT_DATA, (cap, cap))
        yield fleet


def operator_of(fleet, **options):
    return wakemap.Operator.of_fleet(fleet.folder, "craft-000", timeout_s=300, **options)


@pytest.mark.parametrize("when", ["period=present", "period=all", f"at={START_T + 1800}"])
def test_every_read_is_answered_at_its_limit(fleet, when):
    rows = vessels(np.random.default_rng(1), 10_000, middle := 20_000 + 20_000j, 7000)
    points = {"x": rows["x"], "y": rows["y"]}
    rows |= {"t": np.arange(10_000) // 1000 * 30, "track": np.arange(10_000) % 1000}
    reads = {
        "patterns?": None,
        "flows?": None,
        "grid.csv?": None,
        "density?columns=200&rows=200&": None,
        "velocity?": points,
        "velocity?shape=columns&": points,
        "forecast?": rows | {"seconds": np.arange(60, 1201, 60)},
        "match?": rows,
        "gate?": star(32, middle, 6000),
        "zone?": star(256, middle, 6000),
    }
    attempts = []
    with operator_of(fleet, on_attempt=lambda its: attempts.append(its.status)) as operator:
        for path, body in reads.items():
            operator.read(f"/v1/{path}{when}", body)
    assert attempts.count(200) == len(reads) and set(attempts) <= {200, 503}


def test_callers_that_do_not_take_their_grids_hold_little(make_fleet):
    running = (fleet := make_fleet(3)).running
    api, craft = URL(running.craft[0].api), psutil.Process(fleet.pid(0))
    path = "/v1/density?columns=200&rows=200"
    ask = f"GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {running.operator_key}\r\n\r\n"
    eventually(lambda: Caller(running).get(path)[0] == 200)
    before = craft.memory_info().rss
    with ExitStack() as stack:
        for _ in range(300):
            caller = stack.enter_context(socket.socket())
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1200)
            caller.settimeout(120)
            caller.connect((api.host, api.port))
            caller.sendall(ask.encode())
            assert caller.recv(12) in (b"HTTP/1.1 200", b"HTTP/1.1 429")
        assert craft.memory_info().rss < before + 90e6
        eventually(lambda: Caller(running).get("/v1/flows")[0] == 200)
