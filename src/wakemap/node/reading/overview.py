"""What one craft can say about the whole fleet: the body of `GET /v1/fleet`.

A sector and its age come from the replicated bodies, never from when they arrived. So they are the
same at every craft, and right after a restart.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import msgspec

from wakemap import model
from wakemap.area import Area
from wakemap.node import shapes
from wakemap.node.links import addresses
from wakemap.node.reading import answers
from wakemap.replication import Face, Health, Site, owner

_STALE_S = 8.0  # Two heartbeats have been missed.
_SILENT_S = 120.0  # As on the map.


class _Silence(NamedTuple):
    seconds: float
    known: bool
    """Otherwise it may have lasted longer."""


Progress = dict[int, tuple[int, float]]
"""By craft: its measurements, and the newest one's time."""


def progress(craft: Face) -> Progress:
    found: Progress = {}
    for stream, summary in craft.summaries.items():
        if sector := model.sector(summary.body):
            rows, last_t = found.get(owner(stream), (0, 0.0))
            found[owner(stream)] = (
                rows + model.measurements(summary.body),
                max(last_t, sector.last_t),
            )
    return found


def _silence(craft: Face, stream: int, last_t: float, is_live: bool) -> _Silence:
    """A batch from a backlog or an earlier boot may be of any age. Rows may have any date, so
    theirs counts only where it agrees with when they came."""
    least_s = craft.age_s(craft.changed_at(stream))
    agrees = abs(time.time() - last_t - least_s) < _SILENT_S / 2
    return _Silence(least_s, agrees or is_live)


def describe(
    area: Area, craft: Face, loss_with: Callable[[int], float], before: Progress
) -> dict[str, Any]:
    """`before` is from any earlier time at which this craft answered reads. A recovery advances
    streams too, so only what has been measured since then shows that a sensor is live."""
    heard = {one for one, now in progress(craft).items() if now > before.get(one, (0, 0.0))}
    sectors, age_s = defaultdict(list), craft.age_s
    saved_at: dict[int, float] = {}
    newest: dict[int, tuple[float, bytes]] = {}
    news_at, silences = craft.news_at(), list[_Silence]()
    for stream, summary in craft.summaries.items():
        at = craft.advanced_at(stream)
        if sector := model.sector(summary.body):
            sectors[owner(stream)].append(
                (sector.x0, sector.y0, sector.x1, sector.y1, sector.last_t)
            )
            own = sector.last_t, summary.body
            newest[owner(stream)] = max(own, newest.get(owner(stream), own))
            is_live = at is not None and owner(stream) in heard
            silences.append(_silence(craft, stream, sector.last_t, is_live))
        if at is not None:
            saved_at[owner(stream)] = max(at, saved_at.get(owner(stream), at))
    silent, retired, listed = set(craft.silent()), craft.roster.retired, []
    for one in sorted({craft.me, *craft.others, *retired}):
        reachable, card = one not in silent and one not in retired, craft.cards.get(one)
        address = card and card.presence.address  # Empty for a craft with only a radio.
        member = shapes.Member(
            name=craft.roster.name(one),
            host=addresses.split(address)[0] if address else None,
            reachable=reachable,
            confirmed=one == craft.me or one in retired or craft.sure_of(one, not reachable),
            retired=one in retired,
        )
        if card:
            member.news_age_s = age_s(news_at[one])
            _read_notes(member, card.presence.notes)
        if one in news_at and age_s(news_at[one]) > _STALE_S:  # Its packets may still come.
            member.link_loss = loss_with(one) or None
        if reachable and member.receiver_silent_s is not None:
            # Any other figure is rounded down, and may count from the start of its feed.
            silences.append(_Silence(member.receiver_silent_s, not member.receiver_silent_s))
        if one in sectors:
            x0, y0, x1, y1, last_t = zip(*sectors[one], strict=True)
            member.sector = answers.box(area, min(x0), min(y0), max(x1), max(y1))
            member.last_t, member.data_age_s = max(last_t), time.time() - max(last_t)
            _, body = newest[one]
            member.moves, member.watch_unsaid = model.moves(body), model.is_assumed_to_move(body)
            member.saved_s_ago = age_s(saved_at[one]) if one in saved_at else None
        listed.append(member)
    recent = [one for one in silences if one.known and one.seconds < _SILENT_S]
    silence = min(recent or silences, default=_Silence(age_s(craft.booted_at), False))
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
