"""Keeps a bounded table of stays.

A watch goes into the stay that it continues, and else begins one. When there are too many, the two
merge whose merging changes the exposure least: in all, recently and now. Squares of AIS are bounded
one by one. Only if there are too many with one stay each do the oldest become discs, the
outermost first.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import SQUARE_M
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import hours, stays
from wakemap.model.publish.stays import BOX, DISC, POLYGON, STAY, Places, Stays, Table
from wakemap.model.settings import present as settings

STAYS_OF_A_SQUARE = 4
_MOST_SQUARES, _ROUNDED = 3800, 1 / 32
_AT_REST, _FEW_WATCHES, _WANDER = settings.STATION / settings.MOVED, 4, 3
_MOST_OUTLINES = stays.LIMITS["mark"][1] // len(stays.TURNS)
_POOL_M = 16 * SQUARE_M
_KIND = ["sensor", "shape", "source", "mark"]
_SPREAD = "xx", "xy", "yy"
_SQUARE = list(map(list(stays.LIMITS).index, ["shape", "source", "x", "y"]))


class Kept(msgspec.Struct):
    table: Table = msgspec.field(default_factory=lambda: np.zeros(0, STAY))
    outlines: dict[int, Places] = {}
    slots: Floats = msgspec.field(default_factory=lambda: np.zeros((0, hours.SLOTS)))
    """Of the first stays: their seconds by hour and by day. Zeros for one that has never merged."""

    def stays(self) -> Stays:
        corners = [(k, z.real, z.imag) for k in sorted(self.outlines) for z in self.outlines[k]]
        return Stays(self.table.copy(), np.reshape(corners, (-1, 3)))

    def timetables(self, published: int) -> Ints:
        """Of those whose gaps a body could not place. They are the last of so many in it."""
        table = self.table[: len(self.slots)]
        if not len(at := np.flatnonzero(has_gaps(table) & self.slots.any(axis=1))):
            return np.zeros((0, len(hours.LIMITS)), np.int64)
        at = at[(-table["seconds"][at]).argsort(kind="stable")]
        return hours.rows_of_stays(
            published - len(self.table) + at, self.slots[at], settings.TIMED_STAYS
        )

    def extend(
        self,
        stay: Table,
        outline: Places | None = None,
        moves: bool = False,
        slots: Floats | None = None,
        rests: bool = False,
        overlaps: bool = False,
    ) -> None:
        """Adds one disc, or polygon, to the latest stay that it continues if there is one. Only a
        polygon that `moves` may differ from that by more than a body's rounding.

        A stay dates all its water alike. So a sensor begins another when it leaves the place where
        it has long been, and when it `rests` at a new one.

        One that `overlaps` may have seconds that the other has too. Which they are is not known,
        but together they have no more than their span."""
        leeway = (_AT_REST if rests else 1.0) if moves or outline is None else _ROUNDED
        if outline is not None:
            stay[["shape", "mark"]] = POLYGON, self._mark(outline, leeway * settings.TURNED)
            if stays.outlines_of(stay)[0] >= _MOST_OUTLINES:  # A body has no room for its corners.
                self._reshape(stay[0], DISC, 0)
                del self.outlines[_MOST_OUTLINES]
        table, (new,) = self.table, stay
        near = (table[_KIND] == new[_KIND]) & continues(table, new["start"], new["end"])
        old = table["seconds"] > max(settings.STATION_S, _FEW_WATCHES * new["seconds"])
        strictly = np.where(old, min(leeway, _AT_REST), leeway)
        near &= np.abs(table["rx"] - new["rx"]) <= strictly * settings.RANGE_CHANGE * new["rx"]
        reach_m = leeway * settings.MOVED * np.sqrt(new["rx"] ** 2 + new["xx"] + new["yy"])
        usual_m = reach_m * strictly / leeway + _WANDER * np.sqrt(table["xx"] + table["yy"])
        near &= np.hypot(table["x"] - new["x"], table["y"] - new["y"]) <= usual_m.clip(max=reach_m)
        near &= np.abs([table[k] - new[k] for k in _SPREAD]).max(axis=0) <= 2 * reach_m**2
        if near.any() and slots is None:
            at = np.flatnonzero(near)[table["end"][near].argmax()]
            if overlaps:
                new["seconds"] -= _twice_s(table[at], new)
            table[at] = _merged(table[at].item(), new.item())
            self.gain(np.array([at]), new["start"], new["end"], stay["seconds"])
        else:
            self._append(stay, slots)
            self.bound()

    def absorb(self, its: Stays, timetables: Floats | float = 0, is_history: bool = False) -> None:
        """Adds the stays of other batches. Those of another *history* of the craft add up, as
        `Watching.absorb` explains, but for a file's."""
        slots, drawn = timetables * its.table["seconds"][:, None], its.table["shape"] != BOX
        squares, had_any = its.table[~drawn], len(self.table) > 0
        for stay, own in zip(its.table[drawn].reshape(-1, 1), slots[drawn], strict=True):
            number, turn = stays.outlines_of(stay)
            x, y = its.corners[its.corners[:, 0] == number, 1:].T
            outline = (x + 1j * y) * turn if stay["shape"] == POLYGON else None
            overlaps = not is_history or stays.is_file(int(stay["source"][0]))
            self.extend(stay, outline, slots=own if own.any() else None, overlaps=overlaps)
        self._append(squares, slots[~drawn] if slots[~drawn].any() else None)
        self.bound(squares if had_any else None)

    def _append(self, more: Table, slots: Floats | None) -> None:
        self.table = np.r_[self.table, more]
        if slots is not None:
            self._all_slots()[-len(more) :] = slots

    def _all_slots(self) -> Floats:
        if lacking := len(self.table) - len(self.slots):
            self.slots = np.pad(self.slots, ((0, lacking), (0, 0)))
        return self.slots

    def _slots_now(self, at: int) -> Floats:
        slots, (start, end, seconds) = self._all_slots()[at], self.table[at].item()[3:6]
        return slots if slots.any() else seconds * _evenly(start, end)

    def gain(self, at: NDArray[np.intp], start: float, end: float, seconds: Floats) -> None:
        """Takes note that some stays have gained so many seconds within a span."""
        own = np.flatnonzero(at < len(self.slots))
        if len(own := own[self.slots[at[own]].any(axis=1)]):
            self.slots[at[own]] += np.outer(seconds[own], _evenly(start, end))

    def _mark(self, outline: Places, leeway: float) -> int:
        """That of a known outline, if one can be turned so as to fit."""
        for number, known in self.outlines.items():
            if len(known) == len(outline):
                misfit = np.abs(np.outer(stays.TURNS, known) - outline).max(axis=1)
                if misfit.min() <= leeway:
                    return number * len(stays.TURNS) + int(misfit.argmin())
        number = min(set(range(len(self.outlines) + 1)) - self.outlines.keys())
        self.outlines[number] = outline
        return number * len(stays.TURNS)

    def bound(self, crowded: Table | None = None) -> None:
        """`crowded` are squares that may have too many stays."""
        for square in () if crowded is None else stays.columns(crowded)[:, _SQUARE]:
            while len(at := self._stays_of(square)) > STAYS_OF_A_SQUARE:
                self._merge_cheapest(at)
        self._thin_squares()
        table, radius = self.table, SQUARE_M / np.sqrt(np.pi)
        squares = np.flatnonzero(table["shape"] == BOX)
        z = table["x"][squares] + 1j * table["y"][squares]
        nearness = -abs(z - z.sum() / max(len(z), 1))
        oldest = squares[np.lexsort((nearness, table["end"][squares]))][:-_MOST_SQUARES]
        table[["shape", "mark", "rx", "ry"]][oldest] = DISC, 0, radius, radius
        if len(oldest) > settings.MOST_STAYS:
            self.slots = np.delete(self._all_slots(), oldest, axis=0)
            self.table = np.r_[np.delete(table, oldest), _pooled(table[oldest])]
        while len(at := self._crowded()):
            self._merge_cheapest(at[: 2 * settings.MOST_STAYS])
        used = stays.outlines_of(self.table[self.table["shape"] == POLYGON])[0]
        self.outlines = {number: own for number, own in self.outlines.items() if number in used}

    def _thin_squares(self) -> None:
        """Merges the stays of those that have most, while there are too many in all."""
        while (excess := np.count_nonzero(boxes := self.table["shape"] == BOX) - _MOST_SQUARES) > 0:
            places = stays.columns(self.table)[boxes][:, _SQUARE]
            squares, counts = np.unique(places, return_counts=True, axis=0)
            at = (-counts).argsort(kind="stable")[: min(excess, np.count_nonzero(counts > 1))]
            if not len(at):
                break
            for square in squares[at]:
                self._merge_cheapest(self._stays_of(square))

    def _stays_of(self, square: Floats) -> NDArray[np.intp]:
        at = np.flatnonzero(self.table["y"] == square[-1])
        return at[(stays.columns(self.table)[at][:, _SQUARE] == square).all(axis=1)]

    def _crowded(self) -> NDArray[np.intp]:
        """The discs and polygons, if there are too many. The sources with most come first."""
        at = np.flatnonzero(self.table["shape"] != BOX)
        _, source, counts = np.unique(
            self.table["source"][at], return_inverse=True, return_counts=True
        )
        room = _MOST_SQUARES - (len(self.table) - len(at))  # What the squares leave of a body.
        if len(at) < settings.MOST_STAYS + min(len(counts), settings.MOST_SOURCES, room + 1):
            return at[:0]
        return at[(-counts[source]).argsort(kind="stable")]

    def _merge_cheapest(self, among: NDArray[np.intp]) -> None:
        """The last stay takes the place that this frees, so that all others keep theirs."""
        table, own = self.table, self.table[among]
        costs = _costs(own)
        a, b = among[list(np.unravel_index(costs.argmin(), costs.shape))]
        a, b = sorted((a, b), key=lambda k: table["seconds"][k], reverse=True)
        number, turns = stays.outlines_of(both := table[[a, b]])
        if (both["shape"] == POLYGON).all() and number[0] == number[1]:  # It takes their mean turn.
            turn = np.abs(stays.TURNS - both["seconds"] @ turns).argmin()
            table["mark"][a] = number[0] * len(stays.TURNS) + turn
        self._reshape(table[b], table["shape"][a], table["mark"][a])
        slots = self._slots_now(a) + self._slots_now(b)
        table[a], self.slots[a] = _merged(table[a].item(), table[b].item()), slots
        if table["shape"][a] == POLYGON and stays.is_blurred(table[a : a + 1]):
            self._reshape(table[a], DISC, 0)
        table[b], self.table = table[-1], table[:-1]
        self.slots[b], self.slots = self.slots[-1], self.slots[:-1]

    def _reshape(self, stay: np.void, shape: float, mark: float) -> None:
        """Gives it another outline, and keeps its area."""
        if shape != BOX:
            stay["rx"] *= np.sqrt(self._area(stay["shape"], stay["mark"]) / self._area(shape, mark))
            stay["shape"], stay["mark"], stay["ry"] = shape, mark, stay["rx"]

    def _area(self, shape: float, mark: float) -> float:
        if shape == DISC:
            return np.pi
        outline = self.outlines[int(mark) // len(stays.TURNS)]
        return float(abs((outline.conj() @ np.roll(outline, 1)).imag)) / 2 + 1e-9


def has_gaps(table: Table) -> NDArray[np.bool_]:
    """Whether each stay's hours cannot be told from its span."""
    span_s = table["end"] - table["start"]
    return (span_s > settings.TIMED_SPAN_S) & (table["seconds"] < settings.UNBROKEN * span_s)


def continues(table: Table, start: float, end: float) -> NDArray[np.bool_]:
    """Whether a span follows or precedes each stay with no more than a pause."""
    return (table["end"] + settings.PAUSE_S >= start) & (table["start"] - settings.PAUSE_S <= end)


def _twice_s(a: np.void, b: np.void) -> float:
    """The fewest seconds that two stays of one source have in common."""
    (first, began), (ended, last) = (sorted([a[edge], b[edge]]) for edge in ("start", "end"))
    excess_s = a["seconds"] + b["seconds"] - (last - first)
    return float(max(min(excess_s, ended - began, b["seconds"]), 0))


def _evenly(start: float, end: float) -> Floats:
    """(SLOTS,): the shares of a span."""
    return hours.shares(hours.spread(start, end)) @ hours.IN_SLOTS


def _pooled(table: Table) -> Table:
    """One stay for each source and large tile. Choosing among thousands would take seconds. Two
    watches' pools must fit the table, or those of different places would be merged."""
    pools: dict[tuple[float, ...], tuple[float, ...]] = {}
    for side_m in _POOL_M * 2.0 ** np.arange(6):
        tiles = stays.tiles_of(table["x"], table["y"], side_m)
        if 2 * len(np.unique(tiles)) <= settings.MOST_STAYS:
            break
    for tile, stay in zip(tiles.tolist(), table.tolist(), strict=True):
        key = tile, *stay[:3]
        pools[key] = _merged(pools[key], stay) if key in pools else stay
    table = np.array(list(pools.values()), STAY)
    # Squares that were watched at the same time make a wider disc, and not a longer watch.
    wider = (table["seconds"] / (table["end"] - table["start"] + 1e-9)).clip(1)
    for name in "xx", "yy":
        table[name] = (table[name] - (wider - 1) * table["rx"] ** 2 / 4).clip(abs(table["xy"]))
    table["seconds"] /= wider
    table["rx"] = table["ry"] = table["rx"] * np.sqrt(wider)
    return table


def _merged(a: tuple[float, ...], b: tuple[float, ...]) -> tuple[float, ...]:
    """Of two stays with one shape. It keeps the product of their area and their seconds."""
    sensor, shape, source, start, end, seconds, x, y, rx, ry, xx, xy, yy, *marks = a
    times = min(start, b[3]), max(end, b[4]), seconds + b[5]
    if shape == BOX:
        return sensor, shape, source, *times, *(a if end >= b[4] else b)[6:]
    own, other = seconds * rx * rx + 1e-9, b[5] * b[8] * b[8] + 1e-9
    p, dx, dy = other / (own + other), b[6] - x, b[7] - y
    rx = ry = ((own + other) / (times[2] + 1e-9)) ** 0.5
    pairs = zip((xx, xy, yy), b[10:13], (dx * dx, dx * dy, dy * dy), strict=True)
    spread = (old + p * (new - old) + p * (1 - p) * apart for old, new, apart in pairs)
    return sensor, shape, source, *times, x + p * dx, y + p * dy, rx, ry, *spread, *marks


def _costs(table: Table) -> Floats:
    """(n, n): about what share of the exposure a merging would put in the wrong place or time."""

    def apart(name: str) -> Floats:
        return np.subtract.outer(table[name], table[name])

    start, end, seconds = table["start"], table["end"], table["seconds"] + 1e-6
    size2 = np.add.outer(area := table["rx"] * table["ry"] + 1e4, area) / 2
    away = (apart("x") ** 2 + apart("y") ** 2 + 4 * apart("rx") ** 2) / size2
    number, turn = stays.outlines_of(table)
    unlike = np.not_equal.outer(number, number) + 4 * abs(turn[:, None] - turn) ** 2
    away += np.where(apart("shape") != 0, 1, unlike * (table["shape"] == POLYGON))
    first, last = np.minimum.outer(start, start), np.maximum.outer(end, end)
    now = np.median(end) if end.max() - np.sort(end)[-2] > settings.QUIET_S else end.max()
    ages = np.log1p(np.abs(now - np.array([start, end])) / settings.MEMORY_S[0])
    older = sum(np.subtract.outer(age, age) ** 2 for age in ages)
    costs = (away + older / 500) / np.add.outer(1 / seconds, 1 / seconds) / seconds.sum()
    for memory_s in settings.MEMORY_S:
        faded = seconds * stays.share_faded(start, end, now, memory_s) + 1e-9
        both = np.add.outer(seconds, seconds) * stays.share_faded(first, last, now, memory_s)
        misdated = np.abs(both - np.add.outer(faded, faded))
        costs += (away / np.add.outer(1 / faded, 1 / faded) + misdated) / faded.sum()
    latest = ~((apart("source") == 0) & (apart("end") < 0)).any(axis=1)
    costs += 1e3 * np.logical_or.outer(latest, latest) + 1e6 * (apart("source") != 0)
    return np.where((apart("sensor") != 0) | np.eye(len(table), dtype=bool), np.inf, costs)
