"""A small estuary with straight lanes and one island, for tests of what a user sees."""

import json
import time
from contextlib import contextmanager

import numpy as np

import wakemap
from wakemap.area import KNOT_M_S, Area
from wakemap.lab.launcher import LocalFleet

AREA = Area(width_m=8000, height_m=8000)
ISLAND = (6500, 1200)
OPEN_WATER = (1000, 1200)


def send_lane(fleet, craft, through, knots, course_deg, ago_s=200):
    """Sixty vessels on a lane 6 km long. Returns the token of the save."""
    rng = np.random.default_rng(course_deg)
    ahead = 1j * np.exp(-1j * np.radians(course_deg))
    second, track = np.mgrid[0:200:10, 0:60].reshape(2, -1)
    velocity = ahead * knots * KNOT_M_S * rng.normal(1, 0.05, 60)[track]
    start = ahead * (rng.uniform(-3000, 2000, 60) + 1j * rng.normal(0, 120, 60))
    at = complex(*through) + start[track] + velocity * second
    vx, vy = rng.normal([velocity.real, velocity.imag], 0.15)
    rows = {"t": time.time() - ago_s + second, "x": at.real, "y": at.imag, "vx": vx, "vy": vy}
    running = fleet.running
    with wakemap.Sensor(running.craft[craft].api, running.sensor_key, ca=running.ca) as sensor:
        return sensor.send(
            rows | {"track": track + 1000 * course_deg + 10**6 * (ago_s - 200)}
        ).token


def island(x, y):
    ring = np.column_stack(
        AREA.to_lonlat(
            x + np.array([-5, 5, 5, -5, -5]) * 100, y + np.array([-5, -5, 5, 5, -5]) * 100
        )
    )
    geometry = {"type": "Polygon", "coordinates": [ring.tolist()]}
    feature = {"type": "Feature", "properties": {}, "geometry": geometry}
    return {"type": "FeatureCollection", "features": [feature]}


@contextmanager
def crossing_lanes(folder, craft=3, sensors=1, **options):
    """A fleet that has learned two lanes, which cross at the centre: 10 kn east, 6 kn north. Each
    is sent to so many craft, by `sensors` of their own."""
    coastline = folder / "coastline.geojson"
    coastline.write_text(json.dumps(island(*ISLAND)))
    with LocalFleet(folder / "fleet", craft, AREA, coastline=coastline, **options) as fleet:
        tokens = [
            send_lane(fleet, own + 2 * sensor, (4000, 4000), knots, course_deg)
            for own, knots, course_deg in ((0, 10, 90), (1, 6, 0))
            for sensor in range(sensors)
        ]
        for member in fleet.running.craft:
            with wakemap.Operator(member.api, fleet.running.operator_key) as operator:
                operator.include(*tokens)
                operator.status()
        yield fleet
