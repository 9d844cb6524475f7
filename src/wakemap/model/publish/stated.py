"""The stays of the sensors that say what they watched.

A source's second counts once, however often it is stated. Each square of AIS has stays of its own.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import SQUARE_M, Batch, Disc, Polygon, Squares, Watch, Water
from wakemap.model.publish import merging, stays
from wakemap.model.publish.spans import Spans
from wakemap.model.publish.stays import BOX, DISC, POLYGON, Stays, Table
from wakemap.model.settings import present as settings

_MOST_SOURCES, _MOST_TILES, _RINGS, _MOST_LISTENED_S = 64, 16, 100, 255


class _Source(msgspec.Struct):
    spans: Spans = msgspec.field(default_factory=Spans)
    last: Watch | None = None
    rings: Floats = msgspec.field(default_factory=lambda: np.zeros((8, _RINGS + 1)))
    """Its rows, by their bearing and by their distance as a share of the stated range."""
    graded_t: float = 0.0
    tiles: list[tuple[Water, Spans]] = []
    """Of files, which may cover the same hours in other water. The latest come first."""

    def spans_of(self, water: Water) -> Spans:
        spans = next((spans for known, spans in self.tiles if known == water), Spans())
        others = [tile for tile in self.tiles if tile[1] is not spans]
        self.tiles = [(water, spans), *others[:_MOST_TILES]]
        return spans


class Stated(msgspec.Struct):
    kept: merging.Kept = msgspec.field(default_factory=merging.Kept)
    sources: dict[int, _Source] = {}
    """In the order of their latest watches."""

    def add(self, watch: Watch, batch: Batch) -> tuple[NDArray[np.bool_], Floats]:
        """Returns which rows lie in its water, and (2, n) the unbroken watch around each."""
        number, water = stays.source_number(watch.source), watch.water
        own = self.sources[number] = self.sources.pop(number, _Source())
        if len(self.sources) > _MOST_SOURCES:
            del self.sources[next(iter(self.sources))]
        span, sensor = (watch.t - watch.seconds, watch.t), stays.AIS if watch.ais else stays.RADAR
        spans = own.spans_of(water) if stays.is_file(number) else own.spans
        new = spans.add(*span, settings.JITTER_S) if watch.seconds else []
        if isinstance(water, Squares):
            centres = _centres(np.array(water.column), np.array(water.row))
            inside = np.isin(_centres(batch.x // SQUARE_M, batch.y // SQUARE_M), centres)
            self._add_squares(stays.one(*span, sensor=sensor, source=number), centres, water)
            own.graded_t = own.graded_t if water.grades is None else watch.t
        else:
            inside, moved = _within(own, watch, water, batch), self.is_moving(watch)
            if moved and watch.seconds > settings.STEP_S:  # No sensor moves in such strides.
                new, moved = [span], False
            for part in new:
                self._add_shape(stays.one(*part, sensor=sensor, source=number), water, moved)
        if watch.t > own.graded_t + settings.OWNED_S:
            self.kept.table["mark"][self._squares_of(number)] = 0
        own.last = watch
        return inside, spans.around(batch.t)

    def in_sight_s(self, watch: Watch, batch: Batch) -> Floats:
        """The most that each row stands for: its share of this watch, if a polygon has just come
        over it."""
        own = self.sources.get(stays.source_number(watch.source), _Source())
        if not (own.last and isinstance(own.last.water, Polygon) and self.is_moving(watch)):
            return np.full(len(batch), np.inf)
        before = _within(own, own.last, own.last.water, batch)
        ids = np.arange(len(batch)) if batch.track is None else batch.track
        _, track, rows = np.unique(ids, return_inverse=True, return_counts=True)
        return np.where(before, np.inf, watch.seconds / rows[track])

    def is_moving(self, watch: Watch) -> bool:
        """Whether this watch is of other water than its source's last, and of no file."""
        own = self.sources.get(number := stays.source_number(watch.source))
        return bool(
            own and own.last and own.last.water != watch.water and not stays.is_file(number)
        )

    def published(self) -> Stays:
        """With each source's range cut to where its rows end, if they do so short of it."""
        every = self.kept.stays()
        for number, own in self.sources.items():
            if (share := _reach(own.rings)) < 1:
                discs = (every.table["source"] == number) & (every.table["shape"] == DISC)
                every.table["rx"][discs] *= share
        return every

    def _add_shape(self, stay: Table, water: Disc | Polygon, moved: bool) -> None:
        if isinstance(water, Disc):
            stay[["x", "y", "rx", "ry"]] = water.x, water.y, water.range_m, water.range_m
        elif moved and water not in self.kept.polygons.values():
            merging.as_disc(stay, water)
        else:
            (x0, x1), (y0, y1) = ((min(each), max(each)) for each in (water.x, water.y))
            stay[["x", "y"]] = (x0 + x1) / 2, (y0 + y1) / 2
            stay[["rx", "ry"]] = (x1 - x0) / 2 + 16, (y1 - y0) / 2 + 16
            stay[["shape", "mark"]] = POLYGON, self.kept.number(water)
        self.kept.extend(stay)

    def _squares_of(self, source: float) -> NDArray[np.intp]:
        table = self.kept.table
        return np.flatnonzero((table["shape"] == BOX) & (table["source"] == source))

    def _add_squares(self, like: Table, centres: NDArray[np.complex128], water: Squares) -> None:
        """`like` has the watch's source and time."""
        table, (start, end, source) = self.kept.table, like[["start", "end", "source"]].item()
        (centres, first), mine = np.unique(centres, return_index=True), self._squares_of(source)
        if water.grades is not None:
            table["mark"][mine] = 0
        places = table["x"][mine] + 1j * table["y"][mine]
        named = np.isin(places, centres)
        mine, square = mine[named], centres.searchsorted(places[named])
        old = table[mine]
        known_s = old["seconds"] * (stays.share_since(old, start) - stays.share_since(old, end))

        at = np.full(len(centres), -1)  # The stay of each square that this watch goes into.
        open_ = np.flatnonzero(merging.continues(old, start, end))
        open_ = open_[old["end"][open_].argsort(kind="stable")]
        at[square[open_]] = mine[open_]
        new = like.repeat(np.count_nonzero(fresh := at < 0))
        new[["shape", "seconds", "rx", "ry"]] = BOX, 0, SQUARE_M / 2, SQUARE_M / 2
        new["x"], new["y"] = centres[fresh].real, centres[fresh].imag
        at[fresh] = len(table) + np.arange(len(new))
        table = self.kept.table = np.concatenate([table, new])

        gap_s = start - table["end"][at]
        table["seconds"][at] += (end - start - np.bincount(square, known_s, len(at))).clip(0)
        table["seconds"][at] += np.where(gap_s < settings.JITTER_S, gap_s.clip(0), 0)
        table["start"][at] = np.minimum(table["start"][at], start)
        table["end"][at] = np.maximum(table["end"][at], end)
        if water.grades is not None:
            table["mark"][at], since_t = np.array(water.grades)[first], end - water.listened_s
            broke = table["listening_t"][at] < since_t - settings.SLACK_S
            table["listening_t"][at[fresh | broke & (water.listened_s < _MOST_LISTENED_S)]] = (
                since_t
            )
        if fresh.any():
            crowded = np.bincount(square, minlength=len(at)) >= merging.STAYS_OF_A_SQUARE
            self.kept.bound(table[at[fresh & crowded]])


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
    follows = last and 0 < watch.t - last.t < watch.seconds + settings.JITTER_S
    if last and follows and isinstance(last.water, Disc):
        back = ((watch.t - batch.t) / (watch.t - last.t)).clip(0, 1)
        then = centre + back * (complex(last.water.x, last.water.y) - centre)
        distance_m = np.minimum(distance_m, np.abs(z - then))
    ring = (_RINGS * distance_m / max(water.range_m, 1)).astype(np.int64)
    bearing = np.floor(np.angle(z - centre) * 4 / np.pi).astype(np.int64) % 8
    np.add.at(own.rings, (bearing, ring.clip(max=_RINGS)), 1)
    return distance_m <= water.range_m + settings.NOISE_M


def _reach(by_bearing: Floats) -> float:
    """The share of a stated range within which its rows lie, if they end well short of it. They
    must do so on two sides, since a lane may end by itself."""
    least, rings = int(settings.LEAST_REACH * _RINGS), by_bearing[:, :_RINGS].sum(axis=0)
    if rings[-3:].sum() >= settings.EDGE_ROWS:
        return 1
    beyond = rings[::-1].cumsum()[::-1]
    edge = int(np.count_nonzero(beyond >= settings.EDGE_ROWS))
    while edge > least and 2 * rings[edge - 1] < rings[edge - 6 : edge - 1].mean():
        edge -= 1
    sides = by_bearing[:, edge - 2 : edge].any(axis=1)
    apart = any((sides & np.roll(sides, by)).any() for by in (2, 3, 4))
    return edge / _RINGS if edge > least and apart and rings[edge - 10 : edge].all() else 1


def _centres(column: Floats, row: Floats) -> NDArray[np.complex128]:
    return np.asarray(column + 0.5 + 1j * (row + 0.5), complex) * SQUARE_M
