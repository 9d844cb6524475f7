"""Real craft follow the present, and agree on it."""

import time
from dataclasses import replace

import numpy as np
import pytest
from calls import Caller, eventually

from wakemap.area import Area
from wakemap.lab.worlds.voyages import HOUR_S, Arc, batches

START_T = 1_767_600_000
LANE = Arc(4000 + 4000j, 0, vessels_an_hour=120)


@pytest.mark.long
def test_a_lane_slows_and_then_reverses_while_a_clock_errs(make_fleet):
    fleet, rng = make_fleet(4, Area(width_m=8000, height_m=8000)), np.random.default_rng(0)
    origin, readers = Caller(fleet.running), [Caller(fleet.running, index) for index in (1, 3)]

    def sail(arc, hour, hours):
        """Returns the last row's time, and the readers' candidates once they have settled."""
        feed = origin.feed()
        every = list(batches([arc], rng, START_T + hour * HOUR_S, hours * HOUR_S, 30))
        for number, batch in enumerate(every, 1):
            rows = {name: getattr(batch, name) for name in ("t", "x", "y", "vx", "vy", "track")}
            rows["t"] = rows["t"] + 365 * 86_400 * (number == len(every) - 1)
            status, saved = origin.put(feed, number, {k: v.tolist() for k, v in rows.items()})
            assert status == 200
        for craft in readers:
            eventually(lambda craft=craft: craft.status(saved["token"])["totals"])
        one, other = (craft.get("/v1/velocity?x=4000&y=4000")[1] for craft in readers)
        assert one["candidates"] == other["candidates"]
        return every[-1].t[-1], one["candidates"]

    name = sail(LANE, 0, 8)[1][0]["pattern"]
    slowed = sail(replace(LANE, speed_m_s=5.1), 8, 2)[1][0]
    assert (slowed["pattern"], slowed["vx"]) == (name, pytest.approx(5.1, rel=0.03))

    last_t, (back, *others) = sail(replace(LANE, course=np.pi), 10, 2)
    assert back["vx"] == pytest.approx(-6, rel=0.03)
    assert sum(other["weight"] for other in others) < 0.05
    listed = readers[0].get("/v1/patterns?period=all")[1]["patterns"]
    assert {p["id"]: p["state"] for p in listed} == {name: "dormant", back["pattern"]: "active"}
    # 120 an hour, each for 4 km at 6 m/s, are 22 at once: for ten hours in twelve, and then none.
    usual = {p["id"]: p["vessels"] for p in listed}
    now = readers[0].get(f"/v1/patterns/{name}")[1]["pattern"]["vessels"]
    assert (usual[name], now) == (pytest.approx(22 * 10 / 12, rel=0.2), 0)
    assert max(p["last_seen"] for p in listed) == int(last_t)


def test_a_live_feed_with_a_wrong_clock_keeps_its_lane(make_fleet):
    fleet, rng = make_fleet(3, Area(width_m=8000, height_m=8000)), np.random.default_rng(0)
    origins = [Caller(fleet.running, index) for index in (0, 1)]
    start_t, feeds = time.time() - 900, [origin.feed() for origin in origins]
    lanes = [arc.voyages(rng, 900, 30) for arc in (LANE, replace(LANE, course=1.5))]
    for number in range(1, 16):
        for origin, feed, lane, off_s in zip(origins, feeds, lanes, (-7200, 0), strict=True):
            t, *columns, track = lane[lane[:, 0] // 60 == number].T
            rows = dict(zip(("x", "y", "vx", "vy"), np.array(columns).tolist(), strict=True))
            rows |= {"t": (start_t + off_s + t).tolist(), "track": track.astype(int).tolist()}
            token = origin.put(feed, number, rows)[1]["token"]
            origins[0].status(token)
    assert len(origins[0].get("/v1/patterns")[1]["patterns"]) == 2
