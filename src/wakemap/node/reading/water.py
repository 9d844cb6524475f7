"""What a feed is told of the water that other feeds watch. It is all read from the bodies."""

import math
import time
import zlib
from collections.abc import Iterator
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct, msgpack, structs

from wakemap import model
from wakemap.batch import Squares
from wakemap.node.reading.views import Views
from wakemap.node.refusal import Refusal
from wakemap.replication import Face, owner, stream_name

_GONE_S = 20.0
_DEAF_S = 60.0  # Until then, a receiver that has yet to give a line is neither live nor silent.
_MOST_FEEDS = 1000
_Seconds = Annotated[float, Meta(ge=0, le=1e10)]
_Source = Annotated[str, Meta(max_length=64, pattern=r"^[ -~]*$")]
_Column = Annotated[list[Annotated[float, Meta(ge=-1e10, le=1e10)]], Meta(max_length=10_000)]


class Listener(Struct):
    """A live feed, and how it fares. `known` are the tags of water that it need not be told again.
    `silent_s` is since its receiver gave any line, or else since its start, and `report_s` since it
    gave a report. For `stalled_s`, rows of its `backlog` have waited and none was settled."""

    source: _Source
    known: Annotated[set[int], Meta(max_length=10_000)] = set()
    backlog: Annotated[int, Meta(ge=0, lt=1 << 48)] = 0
    silent_s: _Seconds = 0.0
    has_heard: bool = True
    report_s: _Seconds | None = None
    stalled_s: _Seconds = 0.0


class Owner(Struct, omit_defaults=True):
    """Another feed's water, as its batches last stated it, in a watch up to `until_t` of its
    craft's clock. `batches` are its stream's, and so its own only if it `is_alone` there."""

    name: str
    stream: str
    batches: int
    listened_s: int
    until_t: int
    is_alone: bool
    tag: int
    column: tuple[int, ...] = ()
    row: tuple[int, ...] = ()
    grades: tuple[int, ...] = ()


class Owners(Struct):
    """With the caller's own `name`, and the number of `craft` in the fleet."""

    name: str
    craft: int
    owners: list[Owner]


class Sample(Struct):
    """Some rows of a file. The files of `sources` are the caller's own, and so, if `own_past`, may
    be those that were fed before batches named a source."""

    t: _Column
    x: _Column
    y: _Column
    sources: Annotated[list[_Source], Meta(max_length=1000)]
    own_past: bool = False


class Covered(Struct):
    """The rows that lie in the hours and the water of another's file."""

    rows: list[int]


class Listeners:
    def __init__(self, craft: Face, views: Views) -> None:
        self._craft, self._views = craft, views
        self._feeds: dict[str, tuple[float, Listener]] = {}
        """When each last called, and how it fared."""
        self._owned: dict[int, tuple[bytes, dict[int, tuple[Squares, int, bool]]]] = {}
        """By stream, with the shape that it was read from."""
        self._heard_s: float | None = None
        self.reported_at = -math.inf
        """When a feed last heard a vessel's report, whoever sends it."""

    @property
    def receiver_silent_s(self) -> float | None:
        """Since any feed's receiver gave a line. None until one has, or is overdue."""
        return None if self._heard_s is None else max(time.monotonic() - self._heard_s, 0)

    @property
    def feeds(self) -> list[Listener]:
        since_s = time.monotonic() - _GONE_S
        self._feeds = {name: feed for name, feed in self._feeds.items() if feed[0] > since_s}
        return [feed for _, feed in self._feeds.values()]

    def owners(self, asked: Listener) -> Owners:
        """Notes how that feed fares, too."""
        now, craft = time.monotonic(), self._craft
        if len(self.feeds) < _MOST_FEEDS or asked.source in self._feeds:
            self._feeds[asked.source] = now, structs.replace(asked, known=set())
        if asked.has_heard or asked.silent_s >= _DEAF_S:
            self._heard_s = max(self._heard_s or -math.inf, now - asked.silent_s)
        if asked.report_s is not None:
            self.reported_at = max(self.reported_at, now - asked.report_s)
        name = f"{craft.me} {model.source_number(asked.source)}"
        others = [other for other in self._owners(asked.known) if other.name != name]
        return Owners(name, len(craft.others) + 1, others)

    def _owners(self, known: set[int]) -> Iterator[Owner]:
        before, self._owned, away = self._owned, {}, set(self._craft.silent())
        for stream, summary in self._craft.summaries.items():
            if owner(stream) in away:
                continue
            shape, waters = before.get(stream, (None, {}))
            if shape != (shape := model.shape(summary.body)):
                owned = model.owned_water(summary.body).items()
                waters = {key: (its, *model.owned_until(summary.body, key)) for key, its in owned}
            self._owned[stream] = shape, waters
            for source, (its, until_t, is_alone) in waters.items():
                tag = zlib.crc32(msgpack.encode(water := (its.column, its.row, its.grades or ())))
                said = f"{owner(stream)} {source}", stream_name(stream), summary.n, its.listened_s
                yield Owner(*said, until_t, is_alone, tag, *(() if tag in known else water))

    async def covered(self, asked: Sample) -> Covered:
        if not len(asked.t) == len(asked.x) == len(asked.y):
            raise Refusal(422, "`t`, `x` and `y` must have one length")
        if not self._craft.ready:
            raise Refusal(503, "this craft is catching up, or retired; use another")
        bodies = [summary.fine or summary.body for summary in self._craft.summaries.values()]
        return await self._views.in_worker(lambda: _covered(bodies, asked))


def _covered(bodies: list[bytes], asked: Sample) -> Covered:
    own = set(map(model.source_number, asked.sources))
    if asked.own_past:
        own.add(model.MIGRATED)
    t, x, y = (np.array(column, float) for column in (asked.t, asked.x, asked.y))
    found = np.zeros(len(t), bool)
    for body in bodies:
        for source, rows in model.watched_by(body, t, x, y).items():
            if model.is_file(source) and source not in own:
                found |= rows
    return Covered(np.flatnonzero(found).tolist())
