"""Reads the whole summaries that releases 0.1.0 and 0.2.0 stored, as range-coded differences."""

import functools
from collections import defaultdict

import numpy as np

from wakemap.kernels import codec
from wakemap.model.migrate import format3
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, rounding

_ONE, _LENGTHS, _VALUES = 4096, 16, 17
_HALF_DAY_S = 43_200
_GRAINS = 1, 2, 2, 3, 3, 2, 2, 2, 3, 3, 2, 3, 3, 2, 1, 0, 0
_INHERITED = 3, 4, 10, 13, 14
# For each number, the bit length to expect, and how fast others grow rarer.
_EXPECTED = dict(
    version=(0, 0.002), step=(0, 0.005), time=(0, 0.04), box=(0, 0.005), gone=(0, 0.005),
    born=(0, 0.01), id=(0, 0.6), rate=(9, 0.6), jitter=(4, 0.5), any=(5, 0.75), grain=(1.5, 0.25),
    age=(0, 0.2), vessels=(1.5, 0.5), tag=(0, 0.4), edits=(0, 0.16), added=(0, 0.06),
    owner=(0, 0.6), level=(0, 0.05), place=(0.5, 0.08),
)  # fmt: skip
_EXPECTED |= {f"first{k}": pair for k, pair in enumerate([
    (0, 0.5), *[(3, 0.35)] * 2, *[(6, 0.35)] * 2, *[(0, 0.3)] * 3, *[(0, 0.38)] * 2, (1, 0.4),
    *[(0, 0.38)] * 2, (0.5, 0.3), (1, 0.5), (0, 0.08), (0, 0.08),
])} | {f"next{k}": pair for k, pair in enumerate([
    (0.5, 0.6), *[(3, 0.4)] * 2, *[(1.5, 0.45)] * 2, *[(0, 0.3)] * 3, *[(0, 0.32)] * 2, (0.5, 0.3),
    *[(0, 0.32)] * 2, (0.5, 0.3), (1.5, 0.4), (0, 0.1), (0, 0.08),
])}  # fmt: skip


@functools.cache
def _prior(length: float, decay: float) -> list[int]:
    tail, chances = 0.0, list[int]()
    for k in range(_LENGTHS + 8, -1, -1):
        chance, away = 1.0, abs(k - length)
        while away >= 1:
            chance, away = chance * decay, away - 1
        chance = chance * (1 - away + away * decay) + 1e-4
        tail += chance
        chances.insert(0, int(min(max(_ONE * chance / tail, 16), _ONE - 16)))
    return chances


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at, self._range = data + bytes(4), 4, 0xFFFFFFFF
        self._low = int.from_bytes(self._data[:4])
        self._models = defaultdict(lambda: [_ONE // 2], byte=[_ONE * 3 // 4] * _LENGTHS)
        self._models.update({name: _prior(*pair).copy() for name, pair in _EXPECTED.items()})

    def split(self, bound: int) -> bool:
        value = self._low >= bound
        self._low -= bound * value
        self._range = self._range - bound if value else bound
        while not self._range >> 24:
            if self._at == len(self._data):
                raise ValueError("a summary of format 1 is cut short")
            self._low = (self._low & 0xFFFFFF) << 8 | self._data[self._at]
            self._range, self._at = self._range << 8, self._at + 1
        return value

    def bit(self, name: str, slot: int = 0) -> bool:
        model, slot = self._models[name], min(slot, _LENGTHS - 1)
        value = self.split(self._range // _ONE * model[slot])
        model[slot] += -(model[slot] >> 4) if value else _ONE - model[slot] >> 4
        return value

    def raw(self, bits: int) -> int:
        return sum(self.split(self._range >> 1) << k for k in reversed(range(bits)))

    def natural(self, name: str) -> int:
        length = 0
        while length < 60 and self.bit(name, length):
            length += 1
        return length and 1 << length - 1 | self.raw(length - 1)

    def near(self, name: str, guess: int) -> int:
        distance = self.natural(name)
        return guess - distance if distance and self.raw(1) else guess + distance

    def count(self) -> int:
        count = self.natural("any")
        if count:
            self.split(self._range // 32 * 16)
        return count

    def skip_pace(self) -> None:
        if self.bit("pace"):
            self.natural("rate")
            self.natural("jitter")


def read(whole: bytes) -> bytes:
    """As a body of format 3."""
    if not whole:
        return b""
    wire = _Reader(whole)
    if wire.natural("version"):
        raise ValueError("not a summary of format 1")
    step = wire.near("step", 1)
    last_t, total, box = wire.near("time", step), wire.count(), [0, 0, 0, 0]
    wire.skip_pace()
    for k in range(4 * wire.bit("box")):
        box[k] = wire.near("any", 1024 if k < 2 else box[k - 2])
    records = _components(wire, last_t)
    rows = _cells(wire, records["id"].tolist(), box)

    # Times were not checked then. The present starts out as the long run.
    last_t = min(max(last_t, 0), bodies.MAX_TIME_S)
    for name in ("first_t", "last_t"):
        records[name] = records[name].clip(0, last_t)
    since_t = int(records["first_t"].min(initial=last_t))
    owners = records["id"].searchsorted(rows[:, rounding.COMPONENT])
    seconds = rounding.restore(format3.upgraded_cells(rows))[0]
    usual = np.bincount(owners, seconds, len(records)) / (last_t - since_t + 1)
    records["usual"] = 8 * np.log2(np.maximum(usual / pulses.LEAST_VESSELS, 1))
    records["now"] = np.minimum(np.ceil(3 * np.sqrt(usual)), 255) * (records["last_t"] == last_t)
    # Nor were silences noted, so whatever has lived for long may have a timetable.
    silence_s = np.minimum((records["last_t"] - records["first_t"]).clip(0) / 2, _HALF_DAY_S)
    records["silence"] = 2 * np.log2(1 + silence_s / pulses.SILENCE_S)
    extras = dict(zip(("x0", "y0", "x1", "y1"), box, strict=True), since_t=since_t)
    return bodies.write(
        codec.counted(b"", total, step, last_t), records, rows, None, format=3, **extras
    )


def _components(wire: _Reader, now: int) -> np.ndarray:
    records = np.zeros(min(wire.natural("born"), bodies.MAX_COMPONENTS), bodies.COMPONENT)
    wire.bit("gone")
    key, like = -1, b""
    for record in records:
        key += 1 + wire.natural("id")
        record["id"], record["count"], tag = key, wire.count(), b""
        record["first_t"] = record["last_t"] = now
        if wire.bit("odd"):
            wire.skip_pace()
            record["first_t"], record["last_t"] = wire.near("age", now), wire.near("age", now)
            record["vessels"] = wire.near("vessels", 0)
            size = wire.near("tag", len(like)) if wire.bit("tagged") else 0
            like = like.ljust(bodies.MAX_TAG_BYTES, b"\0")[:size]
            tag = bytes(wire.raw(8) if wire.bit("byte", k) else old for k, old in enumerate(like))
        record["tag_bytes"], record["tag"], like = len(tag), tag, tag
    return records


def _cells(wire: _Reader, ids: list[int], box: list[int]) -> rounding.Rows:
    wire.natural("edits")
    cells: list[list[int]] = []
    owner, level = 0, 3
    for _ in range(min(wire.natural("added"), bodies.MAX_CELLS) if ids else 0):
        owner = min(owner + wire.natural("owner"), len(ids) - 1)
        level = wire.near("level", level)
        place = [wire.near("place", box[k] + box[k + 2] >> level + 1) for k in (0, 1)]
        x, y = (2 * edge + 1 << level for edge in place)
        like = min(
            (cell for cell in cells[-24:] if cell[3] == ids[owner]),
            key=lambda c: ((2 * c[0] + 1 << c[2]) - x) ** 2 + ((2 * c[1] + 1 << c[2]) - y) ** 2,
            default=None,
        )
        cell, grain = [*place, level, ids[owner]], 3 - wire.natural("grain")
        for k in range(_VALUES):
            guess = 16 if k == 0 else like[4 + k] if like and k in _INHERITED else 0
            shift = min(grain, _GRAINS[k])
            guess = guess + (1 << shift >> 1) >> shift
            cell.append(wire.near(f"{'next' if like else 'first'}{k}", guess) << shift)
        cells.append(cell)
    rows = np.zeros((len(cells), rounding.COLUMNS), np.int64)
    rows[:, : rounding.DORMANT] = np.reshape(cells, (-1, 4 + _VALUES))
    # Weights were quarter octaves from 1/16 s, and velocities in 1/32 m/s.
    rows[:, rounding.WEIGHT] = 8 * rows[:, rounding.WEIGHT] + 64
    rows[:, [7, 8]] *= 4
    rows[:, rounding.VALUES] = rows[:, rounding.VALUES].clip(rounding.LEAST, rounding.MOST)
    return rows.astype(np.int16)
