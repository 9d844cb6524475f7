"""What one craft can say about the whole fleet: the body of `GET /v1/fleet`."""

import time
from typing import Any

import msgspec

from wakemap import model
from wakemap.area import Area
from wakemap.node import answers
from wakemap.replication.craft import Craft
from wakemap.replication.state.registers import owner


def describe(area: Area, craft: Craft) -> dict[str, Any]:
    members, replica = craft.members, craft.replica
    newest: dict[int, tuple[float, model.Sector]] = {}
    for stream, summary in replica.summaries.items():
        if sector := model.sector(summary.body):
            advanced_at = replica.entries[stream].advanced_at
            if advanced_at is None:
                age_s = max(time.time() - sector.last_t, 0.0)
            else:
                age_s = time.monotonic() - advanced_at
            if owner(stream) not in newest or age_s < newest[owner(stream)][0]:
                newest[owner(stream)] = age_s, sector
    silent, retired, listed = set(members.silent()), members.roster.retired, []
    for one in sorted({members.me, *members.others, *retired}):
        age, seen = newest.get(one, (None, None))
        listed.append(
            {
                "name": members.roster.name(one),
                "reachable": one not in silent and one not in retired,
                "retired": one in retired,
                "data_age_s": age,
                "sector": seen and answers.box(area, seen.x0, seen.y0, seen.x1, seen.y1),
            }
        )
    whole = msgspec.structs.asdict(area) | answers.box(area, 0, 0, area.width_m, area.height_m)
    return {"craft": listed, "area": whole}
