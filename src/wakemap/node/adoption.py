"""When a craft fuses the fleet's map for its own learner, which adopts the patterns' ids.

It happens only as a batch is folded, so that replicas come to rest. A fuse from nothing holds up
the craft for about a tenth of a second at 300 craft, so it is rare, and craft take turns.
"""

import logging
import time

from wakemap import model
from wakemap.node import memory
from wakemap.replication import Face, owner, stream_name

_MOST_BUSY = 0.05
"""The share of the craft's time that it may take, whatever the rows' times do."""

log = logging.getLogger(__name__)


class Adoption:
    def __init__(self, craft: Face) -> None:
        self._craft = craft
        self._last_t: float | None = None
        self._rested_at = 0.0

    def news(self, stream: int, body: bytes, t: float) -> tuple[tuple[int, int], ...]:
        """`Hint.adopted` for a batch of time `t` that follows `body`."""
        name, sector = stream_name(stream), model.sector(body)
        if sector is None or time.monotonic() < self._rested_at:
            return ()
        before, self._last_t = sector.last_t if self._last_t is None else self._last_t, t
        streams = sum(bool(summary.body) for summary in self._craft.summaries.values())
        if not model.adoption_is_due(name, body, before, t, streams):
            return ()
        began_s = time.thread_time()
        try:
            return self._fuse().adoptions(name)
        except Exception:  # Ids are no reason to refuse a batch.
            log.exception("could not fuse the map to adopt its ids")
            return ()
        finally:
            memory.give_back()
            self._rested_at = time.monotonic() + (time.thread_time() - began_s) / _MOST_BUSY

    def _fuse(self) -> model.FleetMap:
        summaries, roster = self._craft.summaries, self._craft.roster
        bodies = {stream_name(key): summary.body for key, summary in summaries.items()}
        generations = {stream_name(key): roster.generation(owner(key)) for key in summaries}
        return model.Fuser().fuse(bodies, generations)
