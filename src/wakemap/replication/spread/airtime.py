"""How many bytes of steps and repairs a craft may send now. Saves and vectors never wait.

Each craft has a small share of its own. Beyond that, all in range draw on one allowance, which
each tracks by counting what it hears. That misses senders who are hidden from one another, so the
allowance shrinks while any neighbour reports a full channel. And since collisions show as loss,
the whole limit falls while much is lost.
"""

from math import exp, sqrt

LIMIT_BYTES_S = 450_000 / 8
"""For a channel. A fleet of over 450 craft needs, and takes, more. So does a crowd."""
USUAL_CROWD = 20
HEADER_BYTES = 28 + 11
MOST_LOSS = 0.24
LEAST_SHARE = 0.2
_FADING = 0.8
_LOSS_OVER_FRAMES = 200
_BUSY_LOAD = 30
_OWN_SHARE = 0.55
_BURST_S = 0.3
_OWN_BURST_S = 1.0
_LOAD_OVER_S = 1.5


class Airtime:
    def __init__(self, now: float) -> None:
        self._heard = self._missed = 0.0
        self.share = 1.0
        self.loss = 0.0
        """Of the last few hundred frames."""
        self._limit = LIMIT_BYTES_S
        self._own_bytes_s = self._own = self._common = self._load_bytes_s = 0.0
        self._scale = 0.6
        self._at = now

    @property
    def load(self) -> int:
        """In 50ths of the limit."""
        return min(round(50 * self._load_bytes_s / self._limit), 127)

    @property
    def busy(self) -> bool:
        return self.load > _BUSY_LOAD

    @property
    def spare(self) -> bool:
        return self._common > 0

    def budget(self, now: float) -> float:
        """What is sent may exceed it. The debt then delays what follows."""
        span_s, self._at = now - self._at, now
        common_bytes_s = self._scale * self._limit
        self._own = min(self._own + span_s * self._own_bytes_s, self._own_bytes_s * _OWN_BURST_S)
        self._common = min(self._common + span_s * common_bytes_s, common_bytes_s * _BURST_S)
        self._common = max(self._common, -common_bytes_s)
        self._load_bytes_s *= exp(-span_s / _LOAD_OVER_S)
        return max(self._own, 0) + max(self._common, 0) / 2

    def on_frame(self, size: int, own: bool = False) -> None:
        size += HEADER_BYTES
        self._common -= size
        self._load_bytes_s += size / _LOAD_OVER_S
        if own:
            self._own = max(self._own - size, -self._own_bytes_s * (self._common <= 0))

    def on_heard(self, missed: int) -> None:
        self._heard += 1
        self._missed += missed
        self.loss += (missed - self.loss * (1 + missed)) / _LOSS_OVER_FRAMES

    def review(self, craft: int, crowd: int, worst_load: int) -> None:
        """About once a second. `crowd` is the most senders on any channel that this craft loads."""
        # A quiet channel gives few samples, but must not stay slow for that.
        clear = self._heard >= 6 and self._missed <= MOST_LOSS / 3 * self._heard
        lossy = self._missed > MOST_LOSS * (self._heard + self._missed)
        if self._heard > 80 or (self.share < 1 and (clear or (self._heard > 20 and not lossy))):
            factor = 1.6 if clear else 0.7 if lossy else 1.1
            self.share = min(max(self.share * factor, LEAST_SHARE), 1)
            self._heard = self._missed = 0
        else:
            self._heard, self._missed = self._heard * _FADING, self._missed * _FADING
        self._limit = LIMIT_BYTES_S * sqrt(max(craft / 450, crowd / USUAL_CROWD, 1)) * self.share
        self._own_bytes_s = _OWN_SHARE * self._limit / crowd
        excess = max(worst_load, self.load, 40) / 50
        self._scale = min(max(self._scale / excess, 0.1), 0.8)
