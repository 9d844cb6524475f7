"""What the sensors see. `second()` gives each craft's next batch, as columns."""

import math
from functools import reduce
from operator import xor

import numpy as np
from pyais import encode_dict

START_T = 1_767_600_000
_SPACING_M = 2300
_STRETCH_M = 900


class Lanes:
    """Each craft has a stretch of an eastward lane. A batch holds whole tracks with rows 1 s apart,
    so every row weighs 1 s, in any order and after any lost disk."""

    weighed = True

    def __init__(self, craft, seed):
        self._random = np.random.default_rng(seed)
        columns = math.ceil(math.sqrt(craft))
        row, column = np.divmod(np.arange(craft), columns)
        self.places = (np.column_stack([column, row]) + 0.5) * _SPACING_M
        self.speeds = 3.0 + row % 6
        self.side_m = columns * _SPACING_M
        self.t, self._track = START_T, 0

    def second(self):
        self.t += 1
        return {craft: self._batch(craft) for craft in range(len(self.places))}

    def _batch(self, craft):
        tracks, length = self._random.integers(1, 41), self._random.integers(2, 6)
        which, step = np.tile(np.arange(tracks), length), np.repeat(np.arange(length), tracks)
        (x, y), speed = self.places[craft], self.speeds[craft]
        self._track += 40

        def noise(spread, size=tracks * length):
            return self._random.normal(0, spread, size)

        along = self._random.uniform(-_STRETCH_M, _STRETCH_M, tracks)
        return {
            "t": self.t - length + step + 0.0,
            "x": x + along[which] + speed * step,
            "y": y + noise(60, tracks)[which] + noise(2),
            "vx": speed + noise(0.1),
            "vy": noise(0.1),
            "track": self._track + which,
        }


class Simulated:
    """A world of the lab's at full traffic. Some rows are left out, so that batches differ."""

    weighed = False

    def __init__(self, world, places, age_s):
        self.places, self.side_m, self.t = places, world.area.width_m, START_T + age_s
        self._seconds = world.traffic(range(len(places)), self.t)
        self._random = np.random.default_rng(world.seed)

    def second(self):
        self.t += 1
        batches = {}
        for craft, batch, _ in next(self._seconds):
            kept = batch[: max(len(batch) - self._random.integers(20), 1)]
            columns = {name: getattr(kept, name) for name in ("t", "x", "y", "vx", "vy", "track")}
            batches[craft] = {name: its for name, its in columns.items() if its is not None}
        return batches


def reversed_by_a_wrong_sensor(columns):
    """The same tracks, run the other way."""
    return columns | {"x": 2 * columns["x"].mean() - columns["x"], "vx": -columns["vx"]}


def ais_sentence(vessel, t, elapsed_s):
    """Of a vessel that heads north from the area's centre. Its speed tells it from the others."""
    knots = 10 + vessel
    report = {"type": 1, "mmsi": 367_000_000 + vessel, "speed": knots, "course": 0}
    report |= {"lon": -4 + vessel * 0.002, "lat": 53.79 + elapsed_s * knots * 4.626e-6}
    sentence = encode_dict(report | {"second": t % 60}, sentence_type="VDM")[0]
    tag = f"c:{t}"
    return f"\\{tag}*{reduce(xor, tag.encode()):02X}\\{sentence}\r\n".encode()


def ais_reports(columns):
    """The [vessel, t] of each row that a feed made of those sentences."""
    rows = zip(columns["vx"], columns["vy"], columns["t"], strict=True)
    return [[round(math.hypot(vx, vy) * 3600 / 1852) - 10, round(t)] for vx, vy, t in rows]
