"""What a feed is told of the water that other feeds watch. It is all read from the bodies."""

import math
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, Struct, msgpack, structs

from wakemap import model
from wakemap.area import Floats
from wakemap.batch import Squares
from wakemap.node.reading.tokens import Tokens
from wakemap.node.reading.turns import Turn, Turns
from wakemap.node.reading.views import Views
from wakemap.node.refusal import Refusal
from wakemap.replication import Face, owner, stream_name
from wakemap.roster import LEAST_DATE

_GONE_S = 20.0
_DEAF_S = 60.0  # Until then, a receiver that has yet to give a line is neither live nor silent.
_MOST_FEEDS = 1000
_UNREVIEWED_S = 30.0
_ITS_OWN = 0.9
"""A radar's water holds at least this share of its own rows."""
_Seconds = Annotated[float, Meta(ge=0, le=1e10)]
_Held = list[tuple[np.void, list[int]]]
_Source = Annotated[str, Meta(max_length=64, pattern=r"^[ -~]*$")]
_Token = Annotated[str, Meta(max_length=200)]
_Column = Annotated[list[Annotated[float, Meta(ge=-1e10, le=1e10)]], Meta(max_length=10_000)]


class Listener(Struct):
    """A live feed, and how it fares. `known` are the tags of water that it need not be told again.
    `silent_s` is since its receiver gave any line, or else since its start, and `report_s` since it
    gave a report. For `stalled_s`, rows of its `backlog` have waited and none was settled.
    It also sends the backlogs of the `inherited` sources."""

    source: _Source
    known: Annotated[set[int], Meta(max_length=10_000)] = set()
    backlog: Annotated[int, Meta(ge=0, lt=1 << 48)] = 0
    silent_s: _Seconds = 0.0
    has_heard: bool = True
    report_s: _Seconds | None = None
    stalled_s: _Seconds = 0.0
    inherited: Annotated[list[_Source], Meta(max_length=1000)] = []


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
    """With the caller's own `name`, and the number of `craft` in the fleet. An owner's name ends in
    its source's number, and `numbers` are those of the inherited sources. `generation` is as in a
    `saved` reply."""

    name: str
    craft: int
    owners: list[Owner]
    numbers: dict[str, int]
    generation: str = ""


class Discard(NamedTuple):
    """As ledgers keep it. Only release 0.8.0 gave an `ms`."""

    generation: int = 0
    ms: int = 0


class Sample(Struct):
    """Some rows of a file. The files of `sources` are the caller's own, and so, if `own_past`, may
    be those that were fed before batches named a source. `watches` are sent batches of
    those sources: each one's token or feed, its first and last time, and its place in
    `generations`, which are those that earlier replies gave before it was sent. A call with a
    `turn` asks only for that.

    `ais` gives each row's kind. A caller that `is_live` asks only about files of that kind, and
    with `or_later` also about the live sensors that have watched at any time since."""

    t: _Column
    x: _Column
    y: _Column
    sources: Annotated[list[_Source], Meta(max_length=1000)]
    own_past: bool = False
    watches: Annotated[list[tuple[_Token, _Seconds, _Seconds, int]], Meta(max_length=2000)] = []
    generations: list[list[tuple[int, Discard]]] = []
    turn: Turn | None = None
    ais: Annotated[list[bool], Meta(max_length=10_000)] = []
    is_live: bool = False
    or_later: bool = False


class Stay(Struct):
    """A watch of one of the caller's sources, with the `rows` that lie in it. All its waters came
    within `reach_m` of `x` and `y`. It lasted at least `seconds`, between `start` and `end`."""

    start: float
    end: float
    x: float
    y: float
    reach_m: float
    seconds: float
    rows: list[int]


class Covered(Struct):
    """The rows that lie in the hours and the water of another's file; the caller's `own` watches
    that hold any; and which of its `watches` were `discarded`. `generations` has each craft that
    was ever discarded, with the last time. It is `busy` if another feeder has the `turn`.
    Otherwise a batch that gives the `ticket` in `Wakemap-Turn` is refused once another has had it.
    The rows in `live` may be a live sensor's. So many serving craft are `unheard`, and may hold
    files that this one does not know of. A live caller is told when all files begin and end."""

    rows: list[int]
    own: list[Stay]
    discarded: list[int]
    generations: list[tuple[int, Discard]]
    busy: bool = False
    live: list[int] = []
    unheard: int = 0
    filed_t: tuple[float, ...] = ()
    ticket: str = ""


class Listeners:
    def __init__(self, craft: Face, views: Views, tokens: Tokens) -> None:
        self._craft, self._views, self._tokens = craft, views, tokens
        self._feeds: dict[str, tuple[float, Listener]] = {}
        """When each last called, and how it fared."""
        self._owned: dict[int, tuple[bytes, dict[int, tuple[Squares, int, bool]]]] = {}
        """By stream, with the shape that it was read from."""
        self.turns = Turns()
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
            self._feeds[asked.source] = now, structs.replace(asked, known=set(), inherited=[])
        if asked.has_heard or asked.silent_s >= _DEAF_S:
            self._heard_s = max(self._heard_s or -math.inf, now - asked.silent_s)
        if asked.report_s is not None:
            self.reported_at = max(self.reported_at, now - asked.report_s)
        name = f"{craft.me} {model.source_number(asked.source)}"
        others = [other for other in self._owners(asked.known) if other.name != name]
        numbers = {source: model.source_number(source) for source in asked.inherited}
        return Owners(name, len(craft.others) + 1, others, numbers)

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
        if not len(asked.t) == len(asked.x) == len(asked.y) == len(asked.ais or asked.t):
            raise Refusal(422, "`t`, `x`, `y` and `ais` must have one length")
        if asked.turn:
            ticket = self.turns.take(asked.turn)
            return Covered([], [], [], [], busy=not ticket, ticket=ticket)
        craft = self._craft
        # Craft that are off hold up its reads, but it knows as much as one side of a partition.
        if not craft.ready and (craft.retired or not craft.awaited()):
            raise Refusal(503, "this craft is catching up, or retired; use another")
        bodies: dict[int, list[bytes]] = defaultdict(list)
        for stream, summary in craft.summaries.items():
            if model.generation(summary.body) >= craft.roster.generation(owner(stream)):
                bodies[owner(stream)].append(summary.fine or summary.body)
        now, doubted = craft.roster.generations(), defaultdict[int, list[int]](list)
        known = dict(enumerate(map(dict, asked.generations)))
        last = [(each, Discard(now[each])) for each in now]
        reply = Covered([], [], [], last, unheard=len(craft.others.intersection(craft.silent())))
        for index, (token, *_, then) in enumerate(asked.watches):
            for origin in now.keys() & map(owner, self._streams(token)):
                if then not in known:
                    if now[origin] > LEAST_DATE or not self._is_lost(token):
                        doubted[origin].append(index)
                elif now[origin] > known[then].get(origin, Discard()).generation:
                    reply.discarded.append(index)
        return await self._views.in_worker(lambda: _covered(reply, bodies, asked, doubted))

    def _is_lost(self, token_or_feed: str) -> bool:
        """In a restore. If an earlier release both fed and discarded, nothing then tells which came
        first. So it is learned, which a second discard can mend."""
        with suppress(ValueError):
            return not self._craft.reflects(self._tokens.version(token_or_feed))
        return False

    def _streams(self, token_or_feed: str) -> list[int]:
        with suppress(ValueError):
            return [self._tokens.feed(token_or_feed).stream]
        with suppress(ValueError):
            return list(self._tokens.version(token_or_feed))
        return []


def _covered(
    reply: Covered, bodies: dict[int, list[bytes]], asked: Sample, doubted: dict[int, list[int]]
) -> Covered:
    """Both by craft: the `bodies` that are on the map, and the watches that may be from before a
    discard. Those are, if their hours are no longer watched."""
    own = set(map(model.source_number, asked.sources))
    t, x, y = (np.array(column, float) for column in (asked.t, asked.x, asked.y))
    found, stays, discarded = set[int](), reply.own, reply.discarded
    is_ais, sensors = asked.ais or [True] * len(t), defaultdict[int, _Held](list)
    after_s = _UNREVIEWED_S * asked.or_later
    or_live = asked.or_later or not asked.is_live
    for body in chain.from_iterable(bodies.values()) if len(t) else ():
        for stay, rows in model.filed_in(body, t, x, y, or_live, after_s):
            source = int(stay["source"])
            alike = [row for row in rows if is_ais[row] == (stay["sensor"] == model.AIS)]
            if not model.is_file(source):
                sensors[source] += [(stay, alike)] * (source not in own)
            elif source in own:
                stays.append(_stay(stay, rows))
            elif source != model.MIGRATED:
                found.update(alike if asked.is_live else rows)
            elif not asked.own_past:
                found.update(rows)
    live = {row for held in sensors.values() for row in _may_be_its(held, t, is_ais, after_s)}
    if asked.is_live:
        hours = [model.watched_hours(body) for body in chain.from_iterable(bodies.values())]
        ends = np.concatenate([np.zeros((0, 2)), *hours]).ravel().tolist()
        reply.filed_t = (min(ends), max(ends)) if ends else ()
    for craft, indices in doubted.items():
        spans = (model.watched_hours(body, {*own, model.MIGRATED}) for body in bodies[craft])
        start, end = np.concatenate([np.zeros((0, 2)), *spans]).T
        for index in indices:
            _, first_t, last_t, _ = asked.watches[index]
            if not all(((start <= at) & (at < end + 1)).any() for at in (first_t, last_t)):
                discarded.append(index)
    return structs.replace(reply, rows=sorted(found), live=sorted(live))


def _may_be_its(held: _Held, t: Floats, is_ais: list[bool], after_s: float) -> set[int]:
    """Of the rows in one live sensor's stays. All receivers hear the same AIS. But a radar that has
    rows beyond this one's water, while this one watched, is another."""
    rows = {row for _, some in held for row in some}
    if not rows or is_ais[min(rows)]:
        return rows
    start = -math.inf if after_s else min(stay["start"] for stay, _ in held) + 1
    during = (start <= t) & (t < max(stay["end"] for stay, _ in held) + 1 + after_s)
    return rows if len(rows) >= _ITS_OWN * np.sum(during & ~np.array(is_ais)) else set()


def _stay(stay: np.void, rows: list[int]) -> Stay:
    """One that is merged of several waters has the seconds of all."""
    spread_m = math.sqrt(stay["xx"] + stay["yy"])
    reach_m, seconds = (3 * spread_m + stay["rx"], 0) if spread_m else (0, stay["seconds"])
    start, end, x, y = stay[["start", "end", "x", "y"]].item()
    return Stay(start, end, x, y, float(reach_m), float(min(seconds, end - start)), rows)
