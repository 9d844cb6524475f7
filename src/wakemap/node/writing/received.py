"""A batch while it waits to be folded, with the clocks' readings when it came."""

from dataclasses import dataclass, replace
from math import inf

import numpy as np
from msgspec import structs

from wakemap.batch import ONLY_COUNTED, UNTRACKED, Batch


@dataclass(frozen=True, slots=True)
class Received:
    batch: Batch
    uptime_s: float
    """Of this machine. The batch's ages count back from then."""
    sensor_uptime: tuple[int, float] | None = None
    """The boot in which the sensor's machine watched, and that boot's age then."""
    waited_s: float = 0.0
    """The age of what has none of its own."""
    feeds_generation: int = 0
    """Its craft's, when that opened the feed."""

    @property
    def clocks(self) -> tuple[float, float]:
        """The craft's and the sensor's."""
        batch = self.batch
        sensor_t = -inf if batch.age_s is None else (batch.t + batch.age_s).max(initial=-inf)
        return batch.arrived_t, float(sensor_t)

    def since(self, discard_age_s: float) -> Batch:
        """Rows from before a discard are only counted, and that time was not watched."""
        batch, came_first = self.batch, discard_age_s < self.waited_s
        early = np.full(len(batch), came_first)
        if batch.age_s is not None:
            early = batch.age_s > discard_age_s
        if early.any():
            later = UNTRACKED if batch.track is None else batch.track
            batch = replace(batch, track=np.where(early, ONLY_COUNTED, later))
        if (watch := batch.watch) and (watch.age_s is not None or came_first):
            age_s = self.waited_s if watch.age_s is None else watch.age_s
            seconds = min(watch.seconds, max(discard_age_s - age_s, 0))
            batch = replace(batch, watch=structs.replace(watch, seconds=seconds))
        return batch
