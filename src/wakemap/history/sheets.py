"""A *sheet*: a craft's open tallies, rounded so that a batch changes only a few of its bytes.

Each sum takes a byte. Its code is a function of that sum alone, so no error builds up. Each
raster also has the factors that give its traffic and its watch their true totals.
"""

import math
from collections.abc import Iterator, Mapping
from functools import cache
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct, msgpack, structs
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.history.rasters import LAYERS, REACH, SECONDS, TOUCHED, WATCHED, Kind, Raster, Sums
from wakemap.history.tally import Label, Tally, count, without

WIDTH = LAYERS + 8
"""The bytes of a square: its layers, its hours and its busy hours."""
_SQUARE_BITS = 16
_TOTALS = slice(SECONDS), slice(SECONDS, WATCHED), slice(WATCHED, TOUCHED)
_RIM_STEPS = 4, 16
Codes = NDArray[np.uint8]


class _Grain(NamedTuple):
    steps: int
    """To a doubling, beyond the unit."""
    units: tuple[float, float, float]
    """Of the metres sailed, the seconds of vessels, and the seconds watched."""
    total_steps: int
    tick_s: float


_GRAINS = _Grain(8, (128, 16, 32), 1024, 1 / 16), _Grain(4, (256, 32, 96), 32, 30)
"""The second is for radios. Its first step is a fifth of one vessel's way through a square."""


class _Heading(Struct, frozen=True, array_like=True):
    is_guests: bool
    day: int
    kind: Kind
    ticks: tuple[int, int] | None
    factors: tuple[int, int, int]
    leeway: tuple[int, int, int]


class _Header(Struct, frozen=True, array_like=True):
    grain: Literal[0, 1]
    labels: dict[bool, Label]
    """By whether it is of guests. See `_stilled`."""
    headings: list[_Heading]


class Sheet(Struct, frozen=True, array_like=True):
    header: bytes = b""
    keys: bytes = b""
    """In order: the number of each square's raster, and that square."""
    codes: bytes = b""

    @property
    def squares(self) -> NDArray[np.uint32]:
        return np.frombuffer(self.keys, "<u4")

    @property
    def columns(self) -> Codes:
        return np.frombuffer(self.codes, np.uint8).reshape(WIDTH, len(self.keys) // 4)

    def labels(self) -> dict[bool, Label]:
        """Raises ValueError if it is malformed."""
        found = _header(self.header).labels if self.header else {}
        return {key: _stilled(label, 1) for key, label in found.items()}


_header = msgpack.Decoder(_Header).decode


def _stilled(label: Label, sign: int) -> Label:
    """Less, or again with, what its calls and days tell. Then a batch changes two numbers."""
    if not label.positions:
        raise ValueError("a tally of no batch")
    more, days = sign * count(label.calls), dict(label.days)
    if days:
        days[max(days)] = days[max(days)][0] + more, days[max(days)][1]
    *earlier, last = label.positions
    positions = *earlier, last._replace(last=last.last + more)
    rows = label.rows + sign * sum(rows for _, rows in days.values())
    return structs.replace(label, positions=positions, rows=rows, days=days)


@cache
def _scales(grain: _Grain) -> tuple[NDArray[np.float32], Floats]:
    """The unit of each layer up to `WATCHED`, and the units for which each code stands."""
    units = np.repeat(grain.units, (SECONDS, 1, 1))[:, None].astype(np.float32)
    return units, np.exp2(np.arange(256) / grain.steps) - 1


def _totals(sums: Floats) -> list[float]:
    return [float(sums[layers].sum()) for layers in _TOTALS]


def _plain(grain: _Grain, codes: Codes) -> Floats:
    units, values = _scales(grain)
    return values.take(codes[:TOUCHED]) * units


class Rounded(NamedTuple):
    heading: _Heading
    squares: NDArray[np.uint32]
    codes: Codes


def rounded(is_guests: bool, sums: Sums, is_coarse: bool) -> Rounded:
    grain, (squares, exact, hours, busy) = _GRAINS[is_coarse], sums.raster
    layers, units = np.ascontiguousarray(exact.T, np.float32).clip(0), _scales(grain)[0]
    levels = np.empty_like(layers)
    levels[:TOUCHED] = grain.steps * np.log2(1 + layers[:TOUCHED] / units)
    is_rim = levels[WATCHED] > 0.5  # The edge of a moving watch has passed a square by then.
    longer = (layers[TOUCHED] + units[WATCHED]) / (layers[WATCHED] + units[WATCHED])
    levels[TOUCHED] = _RIM_STEPS[0] * np.log2(longer)
    levels[REACH] = -_RIM_STEPS[1] * np.log2(layers[REACH].clip(1e-9)) * is_rim
    levels[SECONDS:TOUCHED] = np.maximum(levels[SECONDS:TOUCHED], layers[SECONDS:TOUCHED] > 0)
    marks = np.array([hours, busy], "<u4").view(np.uint8).reshape(2, -1, 4).swapaxes(1, 2)
    codes = np.vstack([np.rint(levels).clip(0, 255).astype(np.uint8), *marks])

    def level(ratio: float) -> int:
        return round(grain.total_steps * math.log2(ratio))

    totals = zip(_totals(layers), _totals(_plain(grain, codes)), strict=True)
    first, second, third = (level(true / its) if its else 0 for true, its in totals)
    weighed, least, most = (level(1 + seconds) for seconds in sums.leeway)
    ticks = None
    if sums.first_s < sums.last_s:
        ticks = math.floor(sums.first_s / grain.tick_s), math.ceil(sums.last_s / grain.tick_s)
    rest = ticks, (first, second, third), (weighed, least, most)
    return Rounded(_Heading(is_guests, sums.day, sums.kind, *rest), squares.astype("<u4"), codes)


def sheet(labels: Mapping[bool, Label], rasters: list[Rounded], is_coarse: bool) -> Sheet:
    stilled = {key: _stilled(label, -1) for key, label in sorted(labels.items())}
    header = _Header(1 if is_coarse else 0, stilled, [its.heading for its in rasters])
    keys = b"".join((its.squares | n << _SQUARE_BITS).tobytes() for n, its in enumerate(rasters))
    codes = np.hstack([its.codes for its in rasters]).tobytes() if rasters else b""
    return Sheet(msgpack.encode(header), keys, codes)


class _Read(NamedTuple):
    sums: Sums
    plain: Floats
    """Its layers up to `WATCHED`, without the factors."""


def _rasters(of: Sheet) -> Iterator[tuple[tuple[bool, int, Kind], _Read]]:
    header = _header(of.header)
    grain, (numbers, squares) = _GRAINS[header.grain], divmod(of.squares, 1 << _SQUARE_BITS)
    for number, its in enumerate(header.headings):
        codes, unit_s = of.columns[:, numbers == number], grain.units[-1]
        layers = np.empty((LAYERS, codes.shape[1]))
        layers[:TOUCHED] = plain = _plain(grain, codes)
        for some, factor in zip(_TOTALS, its.factors, strict=True):
            layers[some] *= 2 ** (factor / grain.total_steps)
        longer = np.exp2(codes[TOUCHED] / _RIM_STEPS[0])
        layers[TOUCHED] = (layers[WATCHED] + unit_s) * longer - unit_s
        layers[REACH] = np.exp2(codes[REACH] / -_RIM_STEPS[1]) * (layers[WATCHED] > 0)
        hours, busy = codes[LAYERS:].T.copy().view("<u4").T
        raster = Raster(squares[numbers == number].astype(np.int64), layers.T, hours, busy)
        first_s, last_s = (grain.tick_s * tick for tick in its.ticks or (math.inf, -math.inf))
        leeway = np.exp2(np.divide(its.leeway, grain.total_steps)) - 1
        sums = Sums(its.day, its.kind, first_s, last_s, leeway, raster)
        yield (its.is_guests, its.day, its.kind), _Read(sums, plain)


def tallies(of: Sheet) -> list[Tally]:
    found = dict(_rasters(of)) if of.header else {}
    return [
        Tally(label, tuple(its.sums.packed() for key, its in found.items() if key[0] == k), True)
        for k, label in of.labels().items()
    ]


def since(start: Sheet, end: Sheet) -> list[Tally]:
    """What a boot's own feeds have added to the tally that it went on with, if both have some."""
    before, now = start.labels().get(False), end.labels().get(False)
    if not (before and now and before.first == now.first and before != now):
        return []
    earlier = dict(_rasters(start))
    added = ((day, np.subtract(its, before.days.get(day, 0))) for day, its in now.days.items())
    days = {day: (int(batches), int(rows)) for day, (batches, rows) in added if batches}
    found = ((key, its) for key, its in _rasters(end) if not key[0] and key[1] in days)
    rasters = (_less(its, earlier[key]) if key in earlier else its.sums for key, its in found)
    runs = without(now.positions, before.positions), without(now.calls, before.calls)
    label = Label(now.craft, now.generation, now.before, *runs, now.rows - before.rows, days)
    return [Tally(label, tuple(its.packed() for its in rasters), True)]


def _less(end: _Read, start: _Read) -> Sums:
    """The totals are subtracted, and spread over the squares whose codes have risen."""
    raster, earlier = end.sums.raster, start.sums.raster
    risen, layers = end.plain.copy(), raster.sums.T.copy()
    risen[:, np.searchsorted(raster.squares, earlier.squares)] -= start.plain
    totals = np.subtract(_totals(layers), _totals(earlier.sums.T)).clip(0)
    longer = layers[TOUCHED] / layers[WATCHED].clip(1e-9)
    for some, total in zip(_TOTALS, totals, strict=True):
        shape = risen[some].clip(0) if (risen[some] > 0).any() else end.plain[some]
        layers[some] = shape * total / max(shape.sum(), 1e-9)
    layers[TOUCHED] = layers[WATCHED] * longer
    leeway = (end.sums.leeway - start.sums.leeway).clip(0)
    return end.sums._replace(leeway=leeway, raster=raster._replace(sums=layers.T))
