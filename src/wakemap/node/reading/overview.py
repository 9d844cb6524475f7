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

from wakemap import model
from wakemap.area import Area
from wakemap.node import shapes
from wakemap.node.links import addresses
from wakemap.node.reading import answers, sensing
from wakemap.replication import Face, Health, Site, owner

_STALE_S = 8.0  # Two heartbeats have been missed.
_LAST_WATER_S = 300.0  # For so long, the map shows watched water as fresh.
_MOST_BUSY = 0.02
"""The share of the craft's processor time that descriptions of one snapshot take."""
_LONGEST_SHARED_S = 2.0


class Overview:
    """Among 300 craft a description takes as long as a save, so the callers that share a
    snapshot share it for a moment."""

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
        self._shared_until = -inf
        self._serial = -1

    def described(self, serial: int) -> dict[str, Any]:
        """No older than the snapshot with this serial, which is the latest."""
        if self._clock() >= self._shared_until or serial != self._serial:
            before_s = self._processor_s()
            self._last, self._serial = self._describe(), serial
            shared_s = (self._processor_s() - before_s) / _MOST_BUSY
            self._shared_until = self._clock() + min(shared_s, _LONGEST_SHARED_S)
        return self._last | {"now_t": time.time()}


class _Watch:
    """What a body's stays say. It holds for as long as the shape does."""

    def __init__(self, body: bytes) -> None:
        self.body = body
        self.moves, self.is_unsaid = model.moves(body), model.is_assumed_to_move(body)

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
    """`watches` keeps each craft's from call to call."""
    watches = {} if watches is None else watches
    sectors, age_s = defaultdict(list), craft.age_s
    saved_at: dict[int, float] = {}
    newest = defaultdict[int, tuple[int, bytes]](lambda: (0, b""))
    news_at, silences = craft.news_at(), sensors.silences()
    for stream, summary in craft.summaries.items():
        at, (its_t, _) = craft.advanced_at(stream), model.progress([summary.body])
        newest[owner(stream)] = max(newest[owner(stream)], (its_t, summary.body))
        if sector := model.sector(summary.body):
            sectors[owner(stream)].append(
                (sector.x0, sector.y0, sector.x1, sector.y1, sector.last_t)
            )
        if at is not None:
            saved_at[owner(stream)] = max(at, saved_at.get(owner(stream), at))
    silent, retired, listed = set(craft.silent()), craft.roster.retired, []
    for one in sorted({craft.me, *craft.everyone, *retired}):
        reachable, card = one not in silent and one not in retired, craft.cards.get(one)
        address = card and card.presence.address  # Empty for a craft with only a radio.
        watched_t, body = newest[one]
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
            member.last_t, member.data_age_s = max(last_t), time.time() - max(last_t)
            member.saved_s_ago = age_s(saved_at[one]) if one in saved_at else None
        if watched_t:
            if one not in watches or model.shape(watches[one].body) != model.shape(body):
                watches[one] = _Watch(body)
            watch = watches[one]
            watch.body, member.moves, member.watch_unsaid = body, watch.moves, watch.is_unsaid
            if not (reachable and member.sector):
                member.last_water = answers.box(area, *watch.water) if watch.water else None
        listed.append(member)
    since_boot = sensing.Silence(age_s(craft.booted_at), False)
    silence = sensing.shortest(chain.from_iterable(silences.values()), since_boot)
    whole = msgspec.structs.asdict(area) | answers.box(area, 0, 0, area.width_m, area.height_m)
    return {
        "craft": listed,
        "area": whole,
        "served_by": craft.roster.name(craft.me),
        "sensors_silent_s": silence.seconds,
        "sensors_heard": silence.known,
    }


def _read_notes(member: shapes.Member, notes: Iterable[object]) -> None:
    for note in notes:
        if isinstance(note, Site):
            member.api = note.api
        elif isinstance(note, Health):
            member.link_loss, member.behind_s = note.loss_tenths / 10, note.behind_s
            member.receiver_silent_s = note.receiver_silent_s
