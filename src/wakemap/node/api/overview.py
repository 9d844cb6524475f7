"""What one craft can say about the whole fleet: the body of `GET /v1/fleet`.

A sector and its age come from the replicated bodies, never from when they arrived. So they are the
same at every craft, and right after a restart.
"""

import time
from collections import defaultdict
from typing import Any

import msgspec

from wakemap import model
from wakemap.area import Area
from wakemap.node.api import answers, shapes
from wakemap.node.links import addresses
from wakemap.replication import Face, owner


def describe(area: Area, craft: Face) -> dict[str, Any]:
    sectors = defaultdict(list)
    for stream, summary in craft.summaries.items():
        if sector := model.sector(summary.body):
            sectors[owner(stream)].append(
                (sector.x0, sector.y0, sector.x1, sector.y1, sector.last_t)
            )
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
        if one in sectors:
            x0, y0, x1, y1, last_t = zip(*sectors[one], strict=True)
            member.sector = answers.box(area, min(x0), min(y0), max(x1), max(y1))
            member.last_t, member.data_age_s = max(last_t), time.time() - max(last_t)
        listed.append(member)
    whole = msgspec.structs.asdict(area) | answers.box(area, 0, 0, area.width_m, area.height_m)
    return {"craft": listed, "area": whole, "served_by": craft.roster.name(craft.me)}
