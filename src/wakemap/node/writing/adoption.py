"""When a craft fuses the fleet's map for its own learner, which adopts the patterns' ids.

The fuse follows a save, in the thread that fuses for readers, and the first batch after it carries
the ids. So no save waits for it, and replicas still come to rest. A fuse from nothing takes about
a tenth of a second at 300 craft, so it is rare, and craft take turns.
"""

import asyncio
import logging
import time
from typing import cast

from wakemap import model
from wakemap.node.reading.snapshots import Sources
from wakemap.node.reading.views import Views
from wakemap.replication import Face, home, stream_name

_MOST_BUSY = 0.05
"""The share of the craft's time that it may take, whatever the rows' times do."""
_Ids = tuple[tuple[int, int], ...]

log = logging.getLogger(__name__)


def _pieces(body: bytes) -> set[tuple[int, int]]:
    """A component's number may have gone to a new piece since the fuse. Its first time tells."""
    return set(model.components(body)[["id", "first_t"]].tolist())


class Adoption:
    def __init__(self, craft: Face, views: Views) -> None:
        self._craft, self._views = craft, views
        self._last_t: float | None = None
        self._rested_at = 0.0
        self._fusing: asyncio.Task[None] | None = None
        self._found: tuple[bytes, _Ids] | None = None
        """The body that was fused, and the ids for its components."""

    def news(self, body: bytes) -> _Ids:
        """`Hint.adopted` for the batch that follows `body`."""
        if self._last_t is None and (sector := model.sector(body)):
            self._last_t = sector.last_t
        if self._found is None:
            return ()
        (fused, ids), self._found = self._found, None
        same = dict(_pieces(fused) & _pieces(body))
        return tuple(pair for pair in ids if pair[0] in same)

    def with_ids(self, fine: bytes, body: bytes | None = None) -> bytes:
        """For a fold or a mend that goes on from a head of release 0.2.0, and waits for this fuse.
        Its ids follow from its stream's name, and would end with that. `body` is the head's."""
        heads = (head for head in self._craft.summaries.values() if head.body == (body or fine))
        name = next((n for head in heads if "." not in (n := stream_name(head.stream))), None)
        if not (fine and name):
            return fine
        records = model.components(cast(bytes, adopted := bytearray(fine)))
        for component, id_ in model.Fuser().fuse(*self._views.newest()).adoptions(name):
            records["adopted"][records["id"] == component] = id_
        return bytes(adopted)

    def after_save(self, t: float) -> None:
        heads = self._craft.summaries
        head = heads.get(home(self._craft.me))
        if (
            self._last_t is None
            or head is None
            or self._fusing
            or time.monotonic() < self._rested_at
        ):
            return
        before, self._last_t, name = self._last_t, t, stream_name(head.stream)
        if model.adoption_is_due(name, head.body, before, t, len(heads)):
            self._fusing = asyncio.create_task(self._find(name))

    async def _find(self, name: str) -> None:
        began = time.monotonic()

        def find(fused: Sources, fleet_map: model.FleetMap) -> None:
            self._found = fused.bodies.get(name, b""), fleet_map.adoptions(name)

        try:
            await self._views.with_newest_map(find)
        except Exception:
            log.exception("could not fuse the map to adopt its ids")
        self._rested_at = began + (time.monotonic() - began) / _MOST_BUSY
        self._fusing = None
