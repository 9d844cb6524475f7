"""Whether the batches of a craft that state no watch come from one sensor.

Nothing in a batch names its sensor, and two that see the same vessels count them twice. But one
sensor's batch goes on from the last: its rows are newer than all others, and their vessels were in
that batch. Where two sensors call, the batches of at least one of them do not.

Those of one sensor need not either, if it reports its vessels in turn or its calls overtake each
other. It is then taken for two, which only widens the margins.
"""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.settings import present as settings

_JITTER = 0.1
"""As a share of the time for which a row stands."""
_MEMORY_S = np.array([np.inf, settings.MEMORY_S[1]])


class Callers(msgspec.Struct):
    batches: int = 0
    began_t: float = -np.inf
    """That of the last batch's first row."""
    newest_t: float = -np.inf
    seconds: Floats = msgspec.field(default_factory=lambda: np.zeros((2, 2)))
    """Of all batches, and of those that did not go on from the last. Each in all, and recently."""

    @property
    def is_alone(self) -> bool:
        return bool((self.seconds[1] <= settings.STRAY_BATCHES * self.seconds[0]).all())

    def follow(self, t: Floats, seconds: Floats) -> None:
        """Each row stands for its `seconds`, which are mostly those since its vessel's last."""
        first_t, last_t, latest_t = float(t.min()), float(t.max()), t + _JITTER * seconds
        goes_on = (latest_t >= self.newest_t) & (latest_t - seconds >= self.began_t)
        span_s = last_t - first_t + float(seconds.mean())
        self.seconds = self.seconds * np.exp(-span_s / _MEMORY_S)
        # The second batch also makes up for the first, which was weighed before any gap was known.
        strays = self.batches > 1 and 2 * np.count_nonzero(goes_on) <= len(t)
        self.seconds[: 1 + strays] += span_s
        self.batches += 1
        self.began_t, self.newest_t = first_t, max(self.newest_t, last_t)

    def absorb(self, seconds: float, is_alone: bool) -> None:
        """Adds the watch of a body."""
        self.seconds[: 2 - is_alone, 0] += seconds
