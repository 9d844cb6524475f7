"""What the tests of `wakemap feed` share."""

import json
import socket
import sqlite3
import time
from collections import Counter
from contextlib import closing, suppress
from itertools import count

import numpy as np
import pytest
import shapely
from msgspec import msgpack
from readers.sentences import T, framed, tagged, vdm

from wakemap import model
from wakemap.area import Area
from wakemap.feeder.parcel import encoded, unpacked
from wakemap.node.writing import batches

HEADER = "BaseDateTime,LAT,LON,SOG,COG,MMSI\n"


def ais_rows(seconds, vessels=5, first_s=0):
    return "".join(
        f"{np.datetime64(T + s, 's')},{53.7 + (s - first_s) * 4.626e-5:.6f},"
        f"{-4 + v / 500},10,0,36700000{v}\n"
        for s in seconds
        for v in range(vessels)
    )


def write_table(path, rows, first=0):
    """Vessels that sail east at 5 m/s. Row i has the time T + i."""
    lines = [
        f"{T + i},{1000 + 5 * (i % 2000)},{9000 + i % 7 * 20},5,0,{i // 2000}-{i % 7}"
        for i in range(first, first + rows)
    ]
    path.write_text("\n".join(["t,x,y,vx,vy,track", *lines]))
    return path


def boat_log(seconds, first_s=0, fix_at_s=100):
    """Two vessels a second, and one at rest. The logger is 15 s ahead of a GPS that starts late."""
    lines = []
    for s in range(seconds):
        t = T + first_s + s
        rmc = time.strftime("GPRMC,%H%M%S.00,A,5348.0,N,00400.0,W,0,0,%d%m%y,,,A", time.gmtime(t))
        heard = [
            vdm(mmsi=367000000 + v, lon=-4 + s * 7.8e-5, lat=53.8 + v / 100, second=t % 60)
            for v in range(2)
        ]
        heard += [vdm(mmsi=367000009, speed=0, second=t % 60)]
        logged = time.strftime("%Y-%m-%dT%H:%M:%SZ ", time.gmtime(t + 15))
        lines += [f"{logged}{line}\n" for line in [framed(rmc)] * (s >= fix_at_s) + heard]
    return "".join(lines)


def finish(process, code=0):
    out, err = process.communicate(timeout=60)
    assert process.returncode == code, err
    return json.loads(out or "{}") | {"stderr": err}


def report(i, **fields):
    """Of a vessel at rest, since the first of one under way would wait for its next."""
    return tagged(vdm(mmsi=367000000 + i, **{"speed": 0} | fields), T + i).encode()


def listening(feed, where, *options, address=None):
    """A live feed, and its address."""
    if address is None:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            address = probe.getsockname()
    process = feed("udp://{}:{}".format(*address), where, *options)
    assert "Reading" in process.stderr.readline()
    return process, address


def accepted(body):
    """As a craft reads it."""
    return batches.read(msgpack.decode(encoded(body)), Area(), 200)


def owner_of_all(craft):
    """Another feed that runs, and hears the water of `report` well."""
    numbers, water = count(), {"column": [19], "row": [19], "grades": [7], "tag": 1}
    said = {"name": "1 1", "stream": "s", "listened_s": 255, "is_alone": True} | water
    craft.owners = lambda: [said | {"batches": next(numbers), "until_t": int(time.time())}]


def change_ledger(tmp_path, statement):
    with closing(sqlite3.connect(next(tmp_path.rglob("feed-*.sqlite")))) as db, db:
        db.execute(statement)


def says(process, text):
    return next(line for line in process.stderr if text in line)


def broadcast(lines, *addresses):
    datagram = b"\n".join(lines)
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        for address in addresses:
            air.sendto(datagram, address)


def spooled(folder):
    """The rows that live feeds have written."""
    rows = 0
    for path in folder.glob("wakemap/live-*.sqlite"):
        with closing(sqlite3.connect(path)) as db, suppress(sqlite3.OperationalError):
            rows += sum(len(unpacked(e)[1]) for _, e in db.execute("SELECT * FROM spool"))
    return rows


def watches_over_rows(craft, points=None):
    """How many rows, or else `points`, lie in no watch, in one, and in more."""
    t, x, y = (np.concatenate([batch[name] for batch in craft.folded]) for name in "txy")
    t, x, y = (t, x, y) if points is None else points
    covers = np.zeros(len(t), int)
    for watch in (batch["watch"] for batch in craft.folded):
        if squares := watch.get("squares"):
            listed = np.array(squares["column"]) + 1j * np.array(squares["row"])
            there = np.isin(x // 1024 + 1j * (y // 1024), listed)
        else:
            there = shapely.contains_xy(
                shapely.Polygon(np.transpose([*watch["polygon"].values()])), x, y
            )
        covers += there & (watch["t"] - watch["seconds"] < t - 0.5) & (t - 0.5 <= watch["t"])
    return Counter(covers.tolist())


def vessels_at(*craft):
    """On the map of all time that their batches make."""
    bodies = {}
    for name, its in zip("ab", craft, strict=False):
        learner = model.Learner()
        for batch in its.folded:
            bodies[name] = learner.fold(accepted(batch))
    found = sum(its.vessels for its in model.Fuser().fuse(bodies).during("all").patterns)
    return pytest.approx(found, rel=0.05)
