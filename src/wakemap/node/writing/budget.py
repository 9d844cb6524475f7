"""The budget of detail: how many bytes of reviews a craft on a radio may publish.

Every craft relays every review, so the fleet shares one rate. A craft out of debt publishes a
review whatever its size, and pays for it afterwards. In debt it publishes only its exact counts.
Each boot begins with a random debt, so that craft which start together take turns.
"""

from random import Random

from wakemap import model

FLEET_BYTES_PER_KBIT = 3.0
"""A second. With four relays in range, reviews then take a tenth of the busiest channel."""
_FIRST_DEBT_BYTES = 150
_SAVED_S = 120.0  # Of credit, so that a quiet stream can tell of a new lane in several reviews.


class Budget:
    def __init__(self, bytes_s: float, now: float, random: Random) -> None:
        self._bytes_s = bytes_s
        self._paid_at = now + random.uniform(0, _FIRST_DEBT_BYTES) / bytes_s

    def publish(self, coarse: bytes, fine: bytes, now: float) -> bytes:
        counted = model.publish(coarse, fine, 0)
        if now < self._paid_at:
            return counted
        if (body := model.publish(coarse, fine)) != counted:
            cost_s = len(model.diff(coarse, body)) / self._bytes_s
            self._paid_at = max(self._paid_at, now - _SAVED_S) + cost_s
        return body
