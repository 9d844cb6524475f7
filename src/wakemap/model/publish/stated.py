"""The stays of the sensors that say what they watched.

A source's second counts once, however often it is stated. A watch goes into the stay that it
continues, and else begins one. When there are too many, the two merge whose merging changes the
exposure least: in all, recently and now.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import SQUARE_M, Batch, Disc, Polygon, Squares, Watch
from wakemap.model.publish import stays
from wakemap.model.publish.spans import Spans
from wakemap.model.publish.stays import BOX, DISC, POLYGON, STAY, Stays, Table
from wakemap.model.settings import present as settings

_MOST_SOURCES, _MOST_SQUARES, _STAYS_OF_A_SQUARE = 64, 3800, 4
_RINGS = 100


class _Source(msgspec.Struct):
    spans: Spans = msgspec.field(default_factory=Spans)
    last: Watch | None = None
    rings: Floats = msgspec.field(default_factory=lambda: np.zeros(_RINGS))
    """Its rows, by their distance as a share of the stated range."""
    graded_t: float = 0.0


class Stated(msgspec.Struct):
    table: Table = msgspec.field(default_factory=lambda: np.zeros(0, STAY))
    polygons: dict[int, Polygon] = {}
    sources: dict[int, _Source] = {}
    """In the order of their latest watches."""

    def add(self, watch: Watch, batch: Batch) -> tuple[NDArray[np.bool_], Floats]:
        """Returns which rows lie in its water, and when the unbroken watch around each began."""
        number = stays.source_number(watch.source)
        own = self.sources[number] = self.sources.pop(number, _Source())
        if len(self.sources) > _MOST_SOURCES:
            del self.sources[next(iter(self.sources))]
        stay, water, start = np.zeros(1, STAY), watch.water, watch.t - watch.seconds
        stay["sensor"], stay["source"] = stays.AIS if watch.ais else stays.RADAR, number
        new = own.spans.add(start, watch.t, settings.JITTER_S) if watch.seconds else []
        if isinstance(water, Squares):
            inside = self._add_squares(stay, own, watch, water, batch)
        else:
            inside = _within(own, watch, water, batch)
            for span in new:
                stay[["start", "end", "seconds"]] = *span, span[1] - span[0]
                self._add_shape(stay.copy(), water, own.last)
        if watch.t > own.graded_t + settings.OWNED_S:
            self.table["mark"][(self.table["source"] == number) & (self.table["shape"] == BOX)] = 0
        own.last = watch
        return inside, own.spans.began(batch.t)

    def is_moving(self, watch: Watch) -> bool:
        """Whether this watch is of other water than its source's last."""
        own = self.sources.get(stays.source_number(watch.source))
        return bool(own and own.last and own.last.water != watch.water)

    def extend(self, stay: Table) -> None:
        """Adds one DISC or POLYGON, to the latest stay that it continues if there is one."""
        table, (new,) = self.table, stay
        near = (
            table[["sensor", "shape", "source", "mark"]]
            == new[["sensor", "shape", "source", "mark"]]
        )
        near &= table["end"] + settings.PAUSE_S >= new["start"]
        near &= table["start"] - settings.PAUSE_S <= new["end"]
        near &= np.abs(table["rx"] - new["rx"]) <= settings.RANGE_CHANGE * new["rx"]
        near &= np.hypot(table["x"] - new["x"], table["y"] - new["y"]) <= settings.MOVED * new["rx"]
        if near.any():
            at = np.flatnonzero(near)[table["end"][near].argmax()]
            table[at] = _merged(table[at].item(), new.item())
        else:
            self.table = np.r_[table, stay]
            self._bound()

    def absorb(self, its: Stays) -> None:
        """Adds the stays of other batches."""
        boxes = its.table["shape"] == BOX
        for k in np.flatnonzero(~boxes):
            stay = its.table[k : k + 1].copy()
            if stay["shape"] == POLYGON:
                x, y = its.corners[its.corners[:, 0] == stay["mark"], 1:].T.tolist()
                stay["mark"] = self._number(Polygon(tuple(x), tuple(y)))
            self.extend(stay)
        self.table = np.r_[self.table, its.table[boxes]]
        for square in its.table[boxes] if len(self.table) > len(its.table) else ():
            self._thin(square)
        self._bound()

    def published(self) -> Stays:
        """With each source's range cut to where its rows end, if they do so short of it."""
        table = self.table.copy()
        for number, own in self.sources.items():
            if (share := _reach(own.rings)) < 1:
                at = (table["source"] == number) & (table["shape"] == DISC)
                table["rx"][at] *= share
                table["ry"][at] *= share
        corners = [(k, *xy) for k, p in self.polygons.items() for xy in zip(p.x, p.y, strict=True)]
        return Stays(table, np.reshape(corners, (-1, 3)))

    def _add_shape(self, stay: Table, water: Disc | Polygon, last: Watch | None) -> None:
        """A polygon that moves is kept as a disc of its area and its spread."""
        if isinstance(water, Disc):
            stay[["x", "y", "rx", "ry"]] = water.x, water.y, water.range_m, water.range_m
        elif last and last.water != water and water not in self.polygons.values():
            _as_disc(stay[0], water)
        else:
            (x0, x1), (y0, y1) = ((min(each), max(each)) for each in (water.x, water.y))
            stay[["x", "y"]] = (x0 + x1) / 2, (y0 + y1) / 2
            stay[["rx", "ry"]] = (x1 - x0) / 2 + 16, (y1 - y0) / 2 + 16
            stay[["shape", "mark"]] = POLYGON, self._number(water)
        self.extend(stay)

    def _number(self, polygon: Polygon) -> int:
        """Corners that differ only by a body's rounding are the same."""
        for number, known in self.polygons.items():
            same = known == polygon or len(known.x) == len(polygon.x)
            if same and (
                known == polygon
                or np.ptp(np.subtract(known.x + known.y, polygon.x + polygon.y)) <= 8
            ):
                return number
        number = min(set(range(len(self.polygons) + 1)) - self.polygons.keys())
        self.polygons[number] = polygon
        return number

    def _add_squares(
        self, like: Table, own: _Source, watch: Watch, water: Squares, batch: Batch
    ) -> NDArray[np.bool_]:
        """Each square has stays of its own."""
        start, end = watch.t - watch.seconds, watch.t
        centres, first = np.unique(_centres(np.array(water.column), np.array(water.row)), True)
        table = self.table
        mine = np.flatnonzero((table["shape"] == BOX) & (table["source"] == like["source"]))
        keys = table["x"][mine] + 1j * table["y"][mine]
        square = centres.searchsorted(keys).clip(max=len(centres) - 1)
        if water.grades is not None:
            own.graded_t, table["mark"][mine] = end, 0
        held = centres[square] == keys if len(centres) else square > 0
        mine, square = mine[held], square[held]

        old = table[mine]
        known_s = old["seconds"] * (stays.share_since(old, start) - stays.share_since(old, end))
        near = (old["end"] + settings.PAUSE_S >= start) & (old["start"] - settings.PAUSE_S <= end)
        order = np.flatnonzero(near)[old["end"][near].argsort(kind="stable")]
        (at := np.full(len(centres), -1))[square[order]] = mine[order]
        if (fresh := at < 0).any():
            new = like.repeat(fresh.sum())
            new[["shape", "start", "end", "rx", "ry"]] = BOX, start, end, SQUARE_M / 2, SQUARE_M / 2
            new["x"], new["y"] = centres[fresh].real, centres[fresh].imag
            at[fresh], table = len(table) + np.arange(len(new)), np.r_[table, new]
        gap_s = start - table["end"][at]
        added_s = watch.seconds - np.bincount(square, known_s, len(at))
        table["seconds"][at] += added_s.clip(0) + gap_s * (
            (gap_s > 0) & (gap_s < settings.JITTER_S)
        )
        table["start"][at], table["end"][at] = (
            table["start"][at].clip(max=start),
            table["end"][at].clip(end),
        )
        if water.grades is not None:
            table["mark"][at], listening_t = np.array(water.grades)[first], end - water.listened_s
            broke = (listening_t > table["listening_t"][at] + settings.SLACK_S) & (
                water.listened_s < 255
            )
            table["listening_t"][at[broke | fresh]] = listening_t
        self.table = table
        for crowded in table[
            at[fresh & (np.bincount(square, minlength=len(at)) >= _STAYS_OF_A_SQUARE)]
        ]:
            self._thin(crowded)
        if fresh.any():
            self._bound()
        return np.isin(_centres(batch.x // SQUARE_M, batch.y // SQUARE_M), centres)

    def _thin(self, square: np.void) -> None:
        names = ["shape", "source", "x", "y"]
        while len(at := np.flatnonzero(self.table[names] == square[names])) > _STAYS_OF_A_SQUARE:
            self._merge_cheapest(at)

    def _bound(self) -> None:
        table = self.table
        boxes = np.flatnonzero(table["shape"] == BOX)
        for k in boxes[table["end"][boxes].argsort(kind="stable")][:-_MOST_SQUARES]:
            table["shape"][k], table["mark"][k] = DISC, 0
            table["rx"][k] = table["ry"][k] = SQUARE_M / np.sqrt(np.pi)
        while len(at := np.flatnonzero(self.table["shape"] != BOX)) > settings.MOST_STAYS:
            self._merge_cheapest(at[: 2 * settings.MOST_STAYS])
        used = self.table["mark"][self.table["shape"] == POLYGON]
        self.polygons = {number: own for number, own in self.polygons.items() if number in used}

    def _merge_cheapest(self, among: NDArray[np.intp]) -> None:
        """The last stay takes the place that this frees, so that all others keep theirs."""
        table, own = self.table, self.table[among]
        costs = _costs(own)
        a, b = among[list(np.unravel_index(costs.argmin(), costs.shape))]
        if table[a][["shape", "mark"]] != table[b][["shape", "mark"]]:
            for k in a, b:
                if table["shape"][k] == POLYGON:
                    _as_disc(table[k], self.polygons[int(table["mark"][k])])
        a, b = sorted((a, b), key=lambda k: table["end"][k], reverse=True)
        table[a] = _merged(table[a].item(), table[b].item())
        table[b], self.table = table[-1], table[:-1]


def _within(own: _Source, watch: Watch, water: Disc | Polygon, batch: Batch) -> NDArray[np.bool_]:
    """Noise may take a row a little outside. A disc that moves had its earlier rows in sight on
    its way."""
    z = batch.x + 1j * batch.y
    if isinstance(water, Polygon):
        corners = np.column_stack([np.zeros(len(water.x)), water.x, water.y])
        inside = stays.in_polygons(corners, np.zeros(len(z)), batch.x, batch.y)
        if not inside.all():
            ends = corners[:, 1] + 1j * corners[:, 2]
            sides, off = np.roll(ends, 1) - ends + 1e-6, z[~inside, None] - ends
            off -= sides * (off / sides).real.clip(0, 1)
            inside[~inside] = np.abs(off).min(axis=1) <= settings.NOISE_M
        return inside
    centre, last = complex(water.x, water.y), own.last
    distance_m = np.abs(z - centre)
    if (
        last
        and isinstance(last.water, Disc)
        and 0 < watch.t - last.t < watch.seconds + settings.JITTER_S
    ):
        back = ((watch.t - batch.t) / (watch.t - last.t)).clip(0, 1)
        then = centre + back * (complex(last.water.x, last.water.y) - centre)
        distance_m = np.minimum(distance_m, np.abs(z - then))
    ring = (_RINGS * distance_m / max(water.range_m, 1)).astype(np.int64)
    own.rings += np.bincount(ring.clip(max=_RINGS), minlength=_RINGS + 1)[:_RINGS]
    return distance_m <= water.range_m + settings.NOISE_M


def _reach(rings: Floats) -> float:
    """The share of a stated range within which its rows lie, if they end well short of it."""
    least = int(settings.LEAST_REACH * _RINGS)
    if rings[-3:].sum() >= settings.EDGE_ROWS:
        return 1
    beyond = rings[::-1].cumsum()[::-1]
    edge = int(np.count_nonzero(beyond >= settings.EDGE_ROWS))
    while edge > least and 2 * rings[edge - 1] < rings[edge - 6 : edge - 1].mean():
        edge -= 1
    return edge / _RINGS if edge > least and rings[edge - 10 : edge].all() else 1


def _as_disc(stay: np.void, polygon: Polygon) -> None:
    first = np.array([polygon.x[0], polygon.y[0]])
    a = np.array([polygon.x, polygon.y]) - first[:, None]
    b = np.roll(a, -1, axis=1)
    twice = a[0] * b[1] - a[1] * b[0]
    area = twice.sum() / 2 or 1e-9
    mean = (a + b) @ twice / 6 / area
    second = ((a + b) * twice @ (a + b).T + a * twice @ a.T + b * twice @ b.T) / 24 / area
    values, vectors = np.linalg.eigh(second - np.outer(mean, mean))
    (xx, xy), (_, yy) = vectors * (values - abs(area) / 4 / np.pi).clip(0) @ vectors.T
    radius = np.sqrt(abs(area) / np.pi)
    names = "shape", "mark", "x", "y", "rx", "ry", "xx", "xy", "yy"
    for name, value in zip(
        names, (DISC, 0, *(mean + first), radius, radius, xx, xy, yy), strict=True
    ):
        stay[name] = value


def _merged(a: tuple[float, ...], b: tuple[float, ...]) -> tuple[float, ...]:
    """Of two stays with one shape. It keeps the product of their area and their seconds."""
    sensor, shape, source, start, end, seconds, x, y, rx, ry, xx, xy, yy, *marks = a
    times = min(start, b[3]), max(end, b[4]), seconds + b[5]
    if shape != DISC:
        return sensor, shape, source, *times, *a[6:]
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
    away += (apart("shape") != 0) | (table["shape"] == POLYGON) & (apart("mark") != 0)
    first, last = np.minimum.outer(start, start), np.maximum.outer(end, end)
    now = np.median(end) if end.max() - np.sort(end)[-2] > settings.QUIET_S else end.max()
    ages = np.log1p(np.abs(now - np.array([start, end])) / settings.MEMORY_S[0])
    older = sum(np.subtract.outer(age, age) ** 2 for age in ages)
    costs = (away + older / 20) / np.add.outer(1 / seconds, 1 / seconds) / seconds.sum()
    for memory_s in settings.MEMORY_S:
        faded = seconds * stays.share_faded(start, end, now, memory_s) + 1e-9
        both = np.add.outer(seconds, seconds) * stays.share_faded(first, last, now, memory_s)
        misdated = np.abs(both - np.add.outer(faded, faded))
        costs += (away / np.add.outer(1 / faded, 1 / faded) + misdated) / faded.sum()
    latest = ~((apart("source") == 0) & (apart("end") < 0)).any(axis=1)
    costs += 1e3 * np.logical_or.outer(latest, latest) + 1e6 * (apart("source") != 0)
    return np.where((apart("sensor") != 0) | np.eye(len(table), dtype=bool), np.inf, costs)


def _centres(column: Floats, row: Floats) -> NDArray[np.complex128]:
    return np.asarray(column + 0.5 + 1j * (row + 0.5), complex) * SQUARE_M
