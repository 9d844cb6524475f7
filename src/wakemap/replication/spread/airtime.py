"""How many bytes of steps and repairs a craft may send now. Saves and vectors never wait.

Each craft has a small share of its own. Beyond that, all in range draw on one allowance, which
each tracks by counting what it hears. That misses senders who are hidden from one another, so the
allowance shrinks while any neighbour reports a full channel. And since collisions show as loss,
the whole limit falls while much is lost.

A channel that is both loaded and lossy is *jammed*. Each repair there spoils other frames, which
call for more repairs. So all that can wait then does: see `beat`, `letters`, `wants` and `mirrors`.
"""

from math import exp, inf, sqrt

from numpy import interp

LIMIT_BYTES_S = 450_000 / 8
"""For a channel. A fleet of over 450 craft needs, and takes, more. So does a crowd."""
USUAL_CROWD = 20  # The most senders on a channel of 300 craft at 5 km, which the limit is for.
HEADER_BYTES = 28 + 11  # IP and UDP, and the cipher's.
LOSSES, SHARES = (0.17, 0.27, 0.5), (1, 0.85, 0.4)
"""Of the limit. At 500 kbit/s, hidden senders spoil a sixth of the frames of a steady fleet."""
SHARES_AT_REST = 1, 1, 0.8
"""Once batches have stopped, no save needs the room, and more frames still bring more through."""
LATE_AFTER_S = 20.0
"""A channel is *late* once it has been full for so long, or has heard a boot in that time."""
LATE_SHARE, LATE_SHARE_AT_REST = 1.4, 3.0
"""Of the limit. Once batches have stopped, the 30 s for agreement run, and only loss bounds it."""
HANDSHAKE_BYTES = 1000
"""What each end of a new link sends. None overhears it, but it shows in their lists."""
_LOSS_OVER_FRAMES = 200  # Two seconds of a busy channel, which tell a loss to within 0.03.
_LOSS_OVER_S, _FEWEST_FRAMES = 5.0, 40
"""On a quiet channel. A spell of loss would else slow its saves for half a minute."""
ROOMY_LOAD = 14
"""125 kbit/s. On the slowest channel, a frame that is lost below it has hardly ever collided."""
LOSSY_FROM = 0.08
_JAMMED_LOSS = 0.2  # More than a poor radio loses without collisions.
_JAMMED_LOAD = 18  # 160 kbit/s: over a new fleet's steady load.
_JAM_LASTS_S = 10.0  # What a jam holds back lowers the load, which must not end it at once.
_BUSY_LOAD = 30  # 270 kbit/s: twice a new fleet's steady load, so only a backlog reaches it.
_OWN_SHARE = 0.55  # Of the limit, among the crowd. A new fleet's steady load fits in it.
_BURST_S = 0.3  # Just over a beat, so that no allowance is lost between two.
_OWN_BURST_S = 1.0  # A sensor's period, in which a craft's steps come in one bunch.
_LOAD_OVER_S = 1.5  # Longer than from one beacon to the next, which report it.


class Airtime:
    def __init__(self, now: float) -> None:
        self.share = 1.0
        self.loss = self._missed = self._frames = 0.0
        self.jammed = False
        self._limit = LIMIT_BYTES_S
        self._own_bytes_s = self._own = self._common = self._load_bytes_s = 0.0
        self._scale, self._jammed_at = 0.6, -inf
        self._at = self._heard_at = self._roomy_at = self.newcomer_at = now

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

    @property
    def bursts(self) -> float:
        """How much longer a lossy channel's bursts may be. If they collide, this falls to 1."""
        return max(LOSSES[0] / max(self.loss, LOSSES[0] / 2), 1) ** 2

    def budget(self, now: float) -> float:
        """What is sent may exceed it. The debt then delays what follows."""
        span_s, self._at = now - self._at, now
        common_bytes_s = self._scale * self._limit
        self._own = min(self._own + span_s * self._own_bytes_s, self._own_bytes_s * _OWN_BURST_S)
        self._common = min(self._common + span_s * common_bytes_s, common_bytes_s * _BURST_S)
        self._common = max(self._common, -common_bytes_s)
        self._load_bytes_s *= exp(-span_s / _LOAD_OVER_S)
        return max(self._own, 0) + max(self._common, 0) / 2

    def on_sent(self, size: int) -> None:
        self._count(size := size + HEADER_BYTES)
        self._own = max(self._own - size, -self._own_bytes_s * (self._common <= 0))

    def on_heard(self, size: int, missed: int, now: float) -> None:
        """The sender's frames that were missed took their time on the air too."""
        self._count((size + HEADER_BYTES) * (1 + missed))
        kept = exp(-max((now - self._heard_at) / _LOSS_OVER_S, (1 + missed) / _LOSS_OVER_FRAMES))
        self._missed, self._frames = kept * self._missed + missed, kept * self._frames + 1 + missed
        self.loss = self._missed / max(self._frames, _FEWEST_FRAMES)
        self._heard_at = now

    def on_links(self, count: int) -> None:
        self._count(count * HANDSHAKE_BYTES)

    def _count(self, size: int) -> None:
        self._common -= size
        self._load_bytes_s += size / _LOAD_OVER_S

    def review(self, craft: int, crowd: int, worst_load: int, flowing: bool) -> None:
        """About once a second. `crowd` is the most senders on any channel that this craft loads."""
        if self.loss > _JAMMED_LOSS and max(worst_load, self.load) > _JAMMED_LOAD:
            self._jammed_at = self._at
        self.jammed = self._at - self._jammed_at < _JAM_LASTS_S
        self.share = float(interp(self.loss, LOSSES, SHARES if flowing else SHARES_AT_REST))
        size = sqrt(max(craft / 450, crowd / USUAL_CROWD, 1))
        if max(worst_load, self.load) * self._limit < _BUSY_LOAD * LIMIT_BYTES_S * size:
            self._roomy_at = self._at
        late = (
            self._at - self._roomy_at > LATE_AFTER_S or self._at - self.newcomer_at < LATE_AFTER_S
        )
        if late and self.loss <= LOSSES[0]:
            size = max(size, LATE_SHARE if flowing else LATE_SHARE_AT_REST)
        self._limit = LIMIT_BYTES_S * size * self.share
        self._own_bytes_s = _OWN_SHARE * self._limit / crowd
        excess = max(worst_load, self.load, 40) / 50
        self._scale = min(max(self._scale / excess, 0.1), 0.8)
