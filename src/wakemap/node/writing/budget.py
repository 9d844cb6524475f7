"""The budget of detail: how many bytes of reviews a craft on a radio may publish.

Every craft relays every review, so the fleet shares one rate, which falls on a crowded channel.
A craft out of debt publishes its most urgent cells, and pays for them afterwards. In debt it
publishes only its exact counts. A boot's first review also waits for a random part of its price,
so that craft which start together take turns.
"""

from random import Random

import numpy as np

from wakemap import model

FLEET_BYTES_PER_KBIT = 1.5
"""A second. The busiest channel carries nine copies of each review, which then fill a tenth."""
_LOADS, _PACES = (0.4, 0.5), (1, 0.1)
_SAVED_S = 240.0  # Of credit, so that a quiet stream can tell of a new lane in several reviews.
_CELLS_PER_BYTE_S, _LEAST_CELLS = 16, 24
"""Of a review. The least make about 230 bytes, of which the rest of the shape is a quarter."""
_AMPLE_BYTES_S, _MOST_SLACK = 6.0, 4.0
"""With less, cells go again less readily. A heal must carry each cell that has changed, once, and
so no rate bounds it."""


class Budget:
    def __init__(self, bytes_s: float, now: float, random: Random) -> None:
        self._bytes_s, self._at, self._deposit = bytes_s, now, random.random()
        self._credit, self._slack = 0.0, min(max(_AMPLE_BYTES_S / bytes_s, 1), _MOST_SLACK)

    def publish(self, coarse: bytes, fine: bytes, now: float, load: float = 0) -> bytes:
        """`load` is the share of the time for which the fullest channel nearby is in use."""
        earned = (now - self._at) * self._bytes_s * float(np.interp(load, _LOADS, _PACES))
        self._credit, self._at = min(self._credit + earned, _SAVED_S * self._bytes_s), now
        counted = model.publish(coarse, fine, 0)
        if self._credit < 0:
            return counted
        most_cells = max(_CELLS_PER_BYTE_S * self._bytes_s, _LEAST_CELLS)
        body = model.publish(coarse, fine, most_cells, self._slack)
        if body == counted:
            return counted
        cost = len(model.diff(counted, body, 0))
        self._credit, self._deposit = self._credit - self._deposit * cost, 0
        if self._credit < 0:
            return counted
        self._credit -= cost
        return body
