"""When a craft fuses the fleet's map for its own learner, which adopts the patterns' ids.

The fuse follows a save, in the thread that fuses for readers, and the first batch after it carries
the ids. So no save waits for it, and replicas still come to rest. A fuse from nothing takes about
a tenth of a second at 300 craft, so it is rare, and craft take turns.
"""

import asyncio
import logging
import time

from wakemap import model
from wakemap.node.api.views import Snapshot, Views
from wakemap.replication import Face, stream_name

_MOST_BUSY = 0.05
"""The share of the craft's time that it may take, whatever the rows' times do."""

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
        self._found: dict[int, tuple[bytes, tuple[tuple[int, int], ...]]] = {}
        """By stream: the body that was fused, and the ids for its components."""

    def news(self, stream: int, body: bytes) -> tuple[tuple[int, int], ...]:
        """`Hint.adopted` for the batch that follows `body`."""
        if self._last_t is None and (sector := model.sector(body)):
            self._last_t = sector.last_t
        if stream not in self._found:
            return ()
        fused, ids = self._found.pop(stream)
        same = dict(_pieces(fused) & _pieces(body))
        return tuple(pair for pair in ids if pair[0] in same)

    def after_save(self, stream: int, t: float) -> None:
        summaries = self._craft.summaries
        resting = self._fusing or time.monotonic() < self._rested_at
        if self._last_t is None or resting or stream not in summaries:  # Or it is absorbed.
            return
        before, self._last_t = self._last_t, t
        streams = sum(bool(summary.body) for summary in summaries.values())
        if model.adoption_is_due(stream_name(stream), summaries[stream].body, before, t, streams):
            self._fusing = asyncio.create_task(self._find(stream))

    async def _find(self, stream: int) -> None:
        name, began = stream_name(stream), time.monotonic()

        def find(fused: Snapshot, fleet_map: model.FleetMap) -> None:
            self._found = {stream: (fused.bodies.get(name, b""), fleet_map.adoptions(name))}

        try:
            await self._views.with_map(find)
        except Exception:
            log.exception("could not fuse the map to adopt its ids")
        self._rested_at = began + (time.monotonic() - began) / _MOST_BUSY
        self._fusing = None
