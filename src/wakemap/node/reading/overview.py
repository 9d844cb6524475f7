"""What one craft can say about the whole fleet: the body of `GET /v1/fleet`.

A sector and its age come from the replicated bodies, never from when they arrived. So they are the
same at every craft, and right after a restart.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property, partial
from itertools import chain
from math import inf
from typing import Any

import msgspec

from wakemap import model, places
from wakemap.area import Area
from wakemap.node import shapes
from wakemap.node.links import addresses
from wakemap.node.reading import answers, sensing
from wakemap.node.reading.snapshots import Snapshot
from wakemap.replication import Face, Health, Site, owner

_STALE_S = 8.0  # Two heartbeats have been missed.
_LAST_WATER_S = 300.0  # For so long, the map shows watched water as fresh.
_MOST_BUSY = 0.02
"""The share of the craft's processor time that descriptions of one snapshot take."""
_LONGEST_SHARED_S = 2.0
_Encode = Callable[[object], bytes]


class Overview:
    """Among 300 craft a description takes as long as a save, so the callers that share a
    snapshot share a reply for a moment."""

    def __init__(
        self,
        area: Area,
        craft: Face,
        loss_with: Callable[[int], float],
        sensors: sensing.Sensing,
        clock: Callable[[], float] = time.monotonic,
        processor_s: Callable[[], float] = time.thread_time,
    ) -> None:
        self._describe = partial(describe, area, craft, loss_with, sensors, {})
        self._clock, self._processor_s = clock, processor_s
        self._last: dict[str, Any] = {}
        self._encoded: dict[_Encode, bytes] = {}
        self._shared_until = -inf
        self._serial = -1

    def encoded(self, snapshot: Snapshot, encode: _Encode) -> bytes:
        """No older than this snapshot, which is the latest."""
        if self._clock() >= self._shared_until or snapshot.serial != self._serial:
            before_s = self._processor_s()
            self._last = snapshot.fields | self._describe()
            self._serial, self._encoded = snapshot.serial, {}
            shared_s = (self._processor_s() - before_s) / _MOST_BUSY
            self._shared_until = self._clock() + min(shared_s, _LONGEST_SHARED_S)
        if encode not in self._encoded:
            self._encoded[encode] = encode(self._last)
        return self._encoded[encode]


class _Watch:
    """What a body's shape says."""

    def __init__(self, body: bytes) -> None:
        self.body, self.sector = body, model.sector(body) if body else None

    @cached_property
    def moves(self) -> tuple[bool, bool]:
        """And whether its batches leave that unsaid."""
        return model.moves(self.body), model.is_assumed_to_move(self.body)

    @cached_property
    def water(self) -> tuple[float, float, float, float] | None:
        return model.last_water(self.body, _LAST_WATER_S)


def describe(
    area: Area,
    craft: Face,
    loss_with: Callable[[int], float],
    sensors: sensing.Sensing,
    watches: dict[int, _Watch] | None = None,
) -> dict[str, Any]:
    """`watches` keeps each stream's from call to call."""
    watches = {} if watches is None else watches
    sectors, age_s = defaultdict(list), craft.age_s
    saved_at: dict[int, float] = {}
    newest: dict[int, tuple[int, bytes, int]] = {}
    news_at, silences, now_t = craft.news_at(), sensors.silences(), time.time()
    for stream in watches.keys() - craft.summaries.keys():
        del watches[stream]
    for stream, summary in craft.summaries.items():
        at, (its_t, _) = craft.advanced_at(stream), model.progress([summary.body])
        one, its = owner(stream), (its_t, summary.body, stream)
        newest[one] = max(newest.get(one, its), its)
        watch = watches.get(stream)
        if not watch or model.shape(summary.body) != model.shape(watch.body):
            watch = watches[stream] = _Watch(summary.body)
        watch.body = summary.body
        if sector := watch.sector:
            sectors[one].append((sector.x0, sector.y0, sector.x1, sector.y1, float(its_t)))
        if at is not None:
            saved_at[one] = max(at, saved_at.get(one, at))
    silent, retired, listed = set(craft.silent()), craft.roster.retired, []
    for one in sorted({craft.me, *craft.everyone, *retired}):
        reachable, card = one not in silent and one not in retired, craft.cards.get(one)
        address = card and card.presence.address  # Empty for a craft with only a radio.
        watched_t, _, stream = newest.get(one, (0, b"", 0))
        member = shapes.Member(
            name=craft.roster.name(one),
            host=addresses.split(address)[0] if address else None,
            reachable=reachable,
            confirmed=one == craft.me or one in retired or craft.sure_of(one, not reachable),
            retired=one in retired,
            station=one in craft.roster.stations,
            sensor=sensing.state(silences.get(one, []), reachable),
            last_watched=watched_t or None,
        )
        if card:
            member.news_age_s = age_s(news_at[one])
            _read_notes(member, card.presence.notes)
        if one in news_at and age_s(news_at[one]) > _STALE_S:  # Its packets may still come.
            member.link_loss = loss_with(one) or None
        if one in sectors:
            x0, y0, x1, y1, last_t = zip(*sectors[one], strict=True)
            member.sector = answers.box(area, min(x0), min(y0), max(x1), max(y1))
            member.last_t, member.data_age_s = max(last_t), now_t - max(last_t)
            member.saved_s_ago = age_s(saved_at[one]) if one in saved_at else None
        if watched_t:
            member.moves, member.watch_unsaid = (watch := watches[stream]).moves
            if not (reachable and member.sector):
                member.last_water = answers.box(area, *watch.water) if watch.water else None
        listed.append(member)
    since_boot = sensing.Silence(age_s(craft.booted_at), False)
    silence = sensing.shortest(chain.from_iterable(silences.values()), since_boot)
    whole = msgspec.structs.asdict(area) | answers.box(area, 0, 0, area.width_m, area.height_m)
    return {
        "craft": listed,
        "area": whole,
        "now_t": now_t,
        "served_by": craft.roster.name(craft.me),
        "sensors_silent_s": silence.seconds,
        "sensors_heard": silence.known,
        "time_zone": craft.roster.time_zone or "UTC",
        "places_digest": places.digest(craft.roster),
    }


def _read_notes(member: shapes.Member, notes: Iterable[object]) -> None:
    for note in notes:
        if isinstance(note, Site):
            member.api = note.api
        elif isinstance(note, Health):
            member.link_loss, member.behind_s = note.loss_tenths / 10, note.behind_s
            member.receiver_silent_s = note.receiver_silent_s
