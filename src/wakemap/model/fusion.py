"""The reader's side of the model: from the newest body of each stream to one map."""

import math
from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from wakemap.area import Floats
from wakemap.model import body as bodies
from wakemap.model import join, listing, names, pieces
from wakemap.model.moments import Ints
from wakemap.model.pieces import Parts
from wakemap.model.posterior import Candidates, Observer, Posterior, Solved

MAX_ALIASES = 8


class Pattern(msgspec.Struct, frozen=True):
    """One connected flow. `aliases` are the oldest few of the other ids that resolve to it."""

    id: str
    measurements: int
    aliases: tuple[str, ...]
    extent: tuple[float, float, float, float]
    speed_m_s: float
    course_deg: float
    first_seen: float
    last_seen: float


class _Stream(NamedTuple):
    """A decoded body. `shapes` and `boxes` have a row for each component in `records`."""

    body: bytes
    records: bytes
    outline: tuple[bytes, bytes]
    """Equal for two bodies that have the same components and cells."""
    cells: bodies.Cells
    owners: Ints
    """Each cell's place in `records`."""
    shapes: Floats
    boxes: Floats

    @classmethod
    def of(cls, body: bytes, earlier: "_Stream | None") -> "_Stream":
        if earlier is not None and earlier.body == body:
            return earlier
        summary = bodies.read(body)
        records, ids = summary.components.tobytes(), summary.components["id"]
        outline = ids.tobytes(), summary.cell_bytes
        if earlier is not None and earlier.outline == outline:
            return earlier._replace(body=body, records=records)
        cells = summary.cells
        owners = np.searchsorted(ids, cells.component)
        return cls(body, records, outline, cells, owners, *pieces.shapes(cells, owners, len(ids)))


def _gather(streams: list[_Stream]) -> Parts:
    streams = streams or [_Stream.of(b"", None)]
    return Parts(
        np.repeat(np.arange(len(streams)), [len(stream.shapes) for stream in streams]),
        np.frombuffer(b"".join([stream.records for stream in streams]), bodies.COMPONENT),
        np.concatenate([stream.shapes for stream in streams]),
        np.concatenate([stream.boxes for stream in streams]),
    )


class Fuser:
    """`fuse` is a pure function of the bodies. This class only remembers work that it has done."""

    def __init__(self) -> None:
        self._streams: dict[str, _Stream] = {}
        self._joined: tuple[tuple[np.ndarray, ...], Ints] | None = None
        self._observer = Observer()

    def fuse(self, bodies: Mapping[str, bytes]) -> "FleetMap":
        self._streams = {
            key: _Stream.of(bodies[key], self._streams.get(key)) for key in sorted(bodies)
        }
        parts = _gather(list(self._streams.values()))
        return FleetMap(self._streams, parts, self._groups(parts), self._observer)

    def _groups(self, parts: Parts) -> Ints:
        """The listed group that each component belongs to, or -1."""
        at = np.flatnonzero((parts.records["id"] >= pieces.FIRST_PIECE) & (parts.shapes[:, 0] > 0))
        inputs = parts.shapes[at], parts.records["vessels"][at].astype(np.int64)
        if not self._joined or not all(map(np.array_equal, inputs, self._joined[0])):
            self._joined = inputs, join.join(*inputs)
        groups, found = np.full(len(parts.records), -1), self._joined[1]
        groups[at] = np.where(listing.is_pattern(parts, at, found), found, -1)
        return groups


class FleetMap:
    """The patterns, oldest first. Their measurements and `other` add up to all measurements."""

    def __init__(
        self, streams: dict[str, _Stream], parts: Parts, groups: Ints, observer: Observer
    ) -> None:
        self._observer = observer
        self._streams, self._parts, self._keys = streams, parts, list(streams)
        records = parts.records
        stamped = np.flatnonzero((groups >= 0) & (records["tag_bytes"] >= names.STAMP_BYTES))
        self._by_age = stamped[names.order(records["tag"][stamped])]
        _, oldest = np.unique(groups[self._by_age], return_index=True)
        index = np.full(2 * len(records) + 1, -1)
        index[groups[self._by_age[np.sort(oldest)]]] = np.arange(len(oldest))
        self._labels = index[groups]
        self.other = sum(records["count"][self._labels < 0].tolist())
        self.patterns = self._describe(len(oldest)) if len(oldest) else []

    def resolve(self, pattern_id: str) -> Pattern | None:
        """The pattern with this id, or the one that it has been merged into."""
        listed = next((pattern for pattern in self.patterns if pattern.id == pattern_id), None)
        return listed or self._by_name.get(pattern_id)

    def support(self, pattern_index: int) -> tuple[Floats, Floats, Floats, Floats]:
        """Where a pattern has data: x, y, size in metres and weight."""
        return self._posterior.support(pattern_index)

    def solve(self, x: ArrayLike, y: ArrayLike) -> Solved:
        return self._posterior.solve(x, y)

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        return self._posterior.velocity(np.asarray(x, float), np.asarray(y, float))

    def component_patterns(self, stream: str) -> dict[int, int]:
        """The pattern index of each of a stream's components, or -1."""
        own = self._parts.stream == self._keys.index(stream)
        ids = self._parts.records["id"][own]
        return dict(zip(ids.tolist(), self._labels[own].tolist(), strict=True))

    def _describe(self, count: int) -> list[Pattern]:
        records, labels = self._parts.records, self._labels
        at = np.argsort(labels, kind="stable")[np.count_nonzero(labels < 0) :]
        starts = np.searchsorted(labels[at], np.arange(count))
        counts, boxes = records["count"][at], self._parts.boxes[at].round()
        east, north = self._parts.shapes[at, 3:5].T
        total, east, north, speed = (
            np.bincount(labels[at], (counts + 1.0) * column).tolist()
            for column in (1, east, north, np.sqrt(east * east + north * north))
        )
        rows = np.split(counts, starts[1:])
        extents = np.hstack(
            [np.minimum.reduceat(boxes[:, :2], starts), np.maximum.reduceat(boxes[:, 2:], starts)]
        ).tolist()
        first_t = np.minimum.reduceat(records["first_t"][at], starts).tolist()
        last_t = np.maximum.reduceat(records["last_t"][at], starts).tolist()
        ids = [self._names(index, MAX_ALIASES + 1) for index in range(count)]
        return [
            Pattern(
                id=ids[index][0],
                measurements=sum(rows[index].tolist()),
                aliases=tuple(ids[index][1:]),
                extent=tuple(extents[index]),
                speed_m_s=round(speed[index] / total[index], 2),
                course_deg=round(math.degrees(math.atan2(east[index], north[index])) % 360, 1)
                % 360,
                first_seen=float(first_t[index]),
                last_seen=float(last_t[index]),
            )
            for index in range(count)
        ]

    def _names(self, index: int, limit: int | None = None) -> list[str]:
        """The ids that a pattern's components carry, oldest first."""
        at = self._by_age[self._labels[self._by_age] == index][:limit]
        tags = self._parts.records[["tag", "tag_bytes"]][at].tolist()
        dated = sorted(
            (stamp, stream)
            for (tag, size), stream in zip(tags, self._parts.stream[at].tolist(), strict=True)
            for stamp in names.stamps(tag[:size])
        )
        return [names.name(self._keys[stream], stamp) for stamp, stream in dated[:limit]]

    @cached_property
    def _by_name(self) -> dict[str, Pattern]:
        return {name: p for index, p in enumerate(self.patterns) for name in self._names(index)}

    @cached_property
    def _posterior(self) -> Posterior:
        starts = np.searchsorted(self._parts.stream, np.arange(len(self._streams)))
        ages_s = np.array([pattern.last_seen - pattern.first_seen for pattern in self.patterns])
        cell_bytes = [stream.outline[1] for stream in self._streams.values()]
        ids = self._parts.records["id"]
        return self._observer.posterior(cell_bytes, starts, ids, self._labels, ages_s)
