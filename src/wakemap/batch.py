"""One batch of measurements, as the model takes it."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats

MAX_ROWS = 200
LATEST_T = 4_133_980_800
"""The end of the year 2100."""
ONLY_COUNTED = -(1 << 63)
"""The track of a row that is not learned from, since another craft follows its vessel."""


@dataclass(frozen=True, slots=True)
class Batch:
    """Columns of one length: Unix seconds, metres in the area, and metres a second."""

    t: Floats
    x: Floats
    y: Floats
    vx: Floats
    vy: Floats
    track: NDArray[np.int64] | None = None

    def __len__(self) -> int:
        return len(self.t)

    def __getitem__(self, rows: Any) -> "Batch":
        track = None if self.track is None else self.track[rows]
        return Batch(self.t[rows], self.x[rows], self.y[rows], self.vx[rows], self.vy[rows], track)
