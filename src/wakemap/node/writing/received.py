"""A batch while it waits to be folded, with all that dates its rows against a discard."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from math import inf
from typing import NamedTuple

import numpy as np
from msgspec import structs

from wakemap.batch import ONLY_COUNTED, UNTRACKED, Batch


class Known(NamedTuple):
    """What a craft knew of discards when it replied. A sensor states it with its later rows."""

    latest: int = 0
    """The greatest generation of any craft."""
    craft: int = 0
    generation: int = 0
    """Of the `craft` that replied."""

    def generation_of(self, craft: int) -> int:
        return self.generation if craft == self.craft else 0

    def follows(self, craft: int, generation: int) -> bool:
        """Whether that discard had been given. Generations rise across the whole fleet."""
        return (self.generation if craft == self.craft else self.latest) >= generation


@dataclass(frozen=True, slots=True)
class Received:
    batch: Batch
    uptime_s: float
    """Of this machine. The batch's ages count back from then."""
    known: Known | None = None
    waited_s: float = 0.0
    """The least age of all its rows."""
    feeds_generation: int = 0
    """Its craft's, when that opened the feed."""
    call: tuple[int, int, int] = 0, 0, 0
    """Its feed's stream and serial, and its number."""
    measured_for: Known | None = None
    """The craft that its sensor was feeding then, with the last that it has heard from that."""

    key_works: Callable[[], bool] = lambda: True
    """That of its call, which may be revoked while it waits."""

    @property
    def clocks(self) -> tuple[float, float]:
        """The craft's and the sensor's."""
        batch = self.batch
        sensor_t = -inf if batch.age_s is None else (batch.t + batch.age_s).max(initial=-inf)
        return batch.arrived_t, float(sensor_t)

    @property
    def has_ages(self) -> bool:
        return bool(self.waited_s) or self.batch.age_s is not None

    def has_age_within(self, least_s: float, most_s: float) -> bool:
        """Whether some row is older than the one, and no older than the other."""
        age_s = self.batch.age_s
        ages_s = np.maximum(self.waited_s, np.zeros(1) if age_s is None else age_s)
        return bool(((ages_s > least_s) & (ages_s <= most_s)).any())

    def since(self, discard_age_s: float) -> Batch:
        """Rows from before a discard are only counted, and that time was not watched."""
        if discard_age_s == inf:
            return self.batch
        batch, came_first = self.batch, discard_age_s < self.waited_s
        early = np.full(len(batch), came_first)
        if batch.age_s is not None:
            early |= batch.age_s > discard_age_s
        if early.any():
            later = UNTRACKED if batch.track is None else batch.track
            batch = replace(batch, track=np.where(early, ONLY_COUNTED, later))
        if (watch := batch.watch) and (watch.age_s is not None or came_first):
            left_s = discard_age_s - max(watch.age_s or 0, self.waited_s)
            seconds = min(watch.seconds, max(left_s, 0))
            batch = replace(batch, watch=structs.replace(watch, seconds=seconds))
        return batch
