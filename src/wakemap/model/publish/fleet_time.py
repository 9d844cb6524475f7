"""The fleet's time: the median of the streams that are going on. A silent one sets nobody's."""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from wakemap.model.publish import body as bodies
from wakemap.model.publish import watched

_PATIENCE = 64
"""Another stream has fallen silent once its time has stood for so many of this one's batches."""


class FleetTime:
    """A craft keeps one, and asks it once before each of its batches."""

    def __init__(self) -> None:
        self._seen: dict[Hashable, tuple[int, int]] = {}
        """Each stream's time, and for how many more batches it counts."""

    def of(self, replica: Mapping[Any, bytes], own: Hashable) -> int:
        """Zero unless a stream other than the batch's `own` is going on."""
        before, self._seen = self._seen, {}
        for stream, body in replica.items():
            t = bodies.position(body)[2]
            was, left = before.get(stream, (t, 0))
            self._seen[stream] = t, _PATIENCE if 0 < was < t else (left - 1) * (stream != own)
        going = [stream for stream, (_, left) in self._seen.items() if left > 0]
        if going in ([], [own]):
            return 0
        going.sort(key=self._seen.__getitem__)
        low, high = going[(len(going) - 1) // 2], going[len(going) // 2]
        return self._seen[high if _is_surer(replica[high], replica[low]) else low][0]


def _is_surer(body: bytes, other: bytes) -> bool:
    """Of two clocks: the one that states no lag, or else has run for far longer without a leap."""
    (lags, run_s), (other_lags, other_s) = _standing(body), _standing(other)
    return other_lags if lags != other_lags else run_s > 2 * other_s


def _standing(body: bytes) -> tuple[bool, int]:
    records, head = bodies.components(body), bodies.header(body)
    resumed_t, _, lag_s = watched.told(records, np.zeros(len(records), int), 1)[:, 0].tolist()
    return lag_s != 0, int(head["last_t"]) - max(resumed_t, int(head["since_t"]))
