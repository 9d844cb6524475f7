"""How often a craft pulls: as seldom as freshness allows.

On slow or lossy links it pulls once a tick, and is answered at once. On fast ones it leaves its
pull with the neighbour, who holds it until a reply of its own comes in. So one reply sets off the
next, and a step travels many hops in one round: a *wave*. A pull that no wave reaches is answered
when its hold ends, which starts one.

The faster replies travel, the fewer rounds a step needs, and the longer the asker allows. The
holder uses a random share of it, mostly near all, so that few waves start and each runs far. The
craft that starts one has little to send, so those that have sent more than they got start most.

A craft that is short of processor time sees slow replies too. Pulling more often would then feed
the shortage, so it pulls less often instead.
"""

from math import inf, log, sqrt

from wakemap.replication.part import Part, Shared

TICK_S = 0.1
_FRESH_WITHIN_S = 0.9
_LARGE_FLEET = 400
_FAST_HOP_S = 0.012
_WARY_S = 3.0
_MOST_LOSS = 0.004
_LONGEST_HOLD_PERIODS = 3.5
_RIPE_PERIODS = 0.55
_TICK_PER_STRAIN = 10
_LONGEST_TICK_S = 0.5


class Pace(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._hop_s = 2 * _FAST_HOP_S
        self._loss = self._surplus_bytes = self._reply_bytes = 0.0
        self._trouble_at = -inf

    def tick_s(self, ready: bool) -> float:
        """Without jitter, the same craft would always be early, and do most of the relaying."""
        calm = self._calm(ready) and self._peers.rtt_s <= TICK_S / 2
        strained_s = min(_TICK_PER_STRAIN * self._io.strain_s, _LONGEST_TICK_S)
        tick_s = max(self._period_s() if calm else TICK_S, strained_s)
        return tick_s * self._io.random.uniform(0.8, 1.2)

    def hold_s(self, ready: bool) -> float:
        """For how long the next pull may be held."""
        wary = self._io.now - self._trouble_at < _WARY_S or self._loss > _MOST_LOSS
        if wary or self._hop_s > _FAST_HOP_S or not self._calm(ready):
            return 0.0
        period_s = self._period_s()
        hops = sqrt(period_s / self._hop_s)  # A wave's length is in proportion to this.
        return period_s * min(0.9 + 0.37 * hops, _LONGEST_HOLD_PERIODS)

    def ripe_s(self) -> float:
        """A pull that has been held for less belongs to the next round, and lets a wave go by."""
        return self._period_s() * _RIPE_PERIODS

    def share_of_hold(self) -> float:
        surplus_replies = min(max(self._surplus_bytes / (self._reply_bytes + 1), -3), 3)
        return (1 + self._io.random.random() ** (0.3 * 2**surplus_replies)) / 2

    def on_sent(self, size: int) -> None:
        self._surplus_bytes += size

    def on_received(self, size: int, took_s: float) -> None:
        self._hop_s += (min(max(took_s, 0.0005), 2 * _FAST_HOP_S) - self._hop_s) * 0.05
        self._surplus_bytes = 0.98 * self._surplus_bytes - size
        self._reply_bytes += (size - self._reply_bytes) * 0.05

    def on_pull(self, lost_the_last: bool) -> None:
        """A loss costs a whole hold, and the craft that waits longest decides freshness."""
        self._loss = min(self._loss + (lost_the_last - self._loss) * 0.005, 5 * _MOST_LOSS)

    def on_trouble(self) -> None:
        """A reply was late, cut short, or not held."""
        self._trouble_at = self._io.now

    def _calm(self, ready: bool) -> bool:
        return ready and not self._peers.worried

    def _period_s(self) -> float:
        """Without waves, nearly every step reaches all within ln(craft) + 2.3 pulls.

        A large fleet gives up freshness for CPU, up to 1.6 s.
        """
        craft = len(self._members.others) + 1
        fresh_s = _FRESH_WITHIN_S * min(max(craft / _LARGE_FLEET, 1), 1.8)
        return min(fresh_s / (max(log(craft), 4) + 2.3), 0.18)
