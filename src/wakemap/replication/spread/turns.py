"""On a slow channel that loses frames, craft take turns, so that hidden senders do not collide.

A turn comes once a cycle, and lasts until the next craft's within two hops begins. Each craft lists
the turns of its neighbours, and moves its own towards the middle of the gap that those lists leave
it. A list is by its sender's clock, and says when it was sent, so no two clocks need agree. A
missed turn costs a lost frame, and nothing else.
"""

from collections import deque
from heapq import nlargest
from itertools import accumulate, pairwise
from math import inf
from random import Random

from wakemap.kernels import rice
from wakemap.replication.spread import frames

CYCLE_S = 0.25
"""An acknowledgement waits for a beat, so a longer one would take saves over 400 ms."""
FRAME_BYTES = 80
"""The air time that a frame takes beyond its own bytes: preamble, MAC, IP, UDP and seal."""
LOSSY = 0.05  # A sound radio loses 2%, and this is four deviations of the estimate above.
_FAST_BYTES_S = 3e6 / 8  # There even a catch-up leaves the channel mostly idle.
_RATES, _FLUKES = 512, 2  # Some seconds of frames, of which a busy kernel may stamp a few at once.
_STEPS = 256  # Of a cycle, in a list. Timers are no finer.
_LISTED_FOR_S = 4.5  # Two lists of a crowd.
_ZEROS, _LONGEST_DELAY_S = (
    6,
    0.05,
)  # In six lists, clocks drift under a step. Beyond it, one booted.
_GUARD_S = 0.0015  # With every turn full, 1 ms loses 14% of the frames, and 2 ms loses 4%.
_LONGEST_S = 0.025  # A full frame at 500 kbit/s. A wider gap may hold craft not yet listed.
_LEAST_BYTES = 300  # A crowd's turns overlap, or they would be all headers.
_WIDER, _CHANCE = 1.15, 0.2
"""A craft goes to a gap so much wider, or out of turn, only now and then, lest all do at once."""


def _apart(at: float, since: float) -> float:
    return (at - since + CYCLE_S / 2) % CYCLE_S - CYCLE_S / 2


class Turns:
    def __init__(self, me: int, now: float, random: Random) -> None:
        self._me, self._random = me, random
        self.kept = False
        self._start = now + random.random() * CYCLE_S
        self._length_s = self._bytes_s = 0.0
        self._heard_at, self._heard_bytes = -inf, 0
        self._rates = deque[float](maxlen=_RATES)
        self._near: dict[int, tuple[float, float]] = {}
        """By neighbour: the start of one of its turns, and when that was told."""
        self._far: dict[int, tuple[float, float]] = {}
        self._zeros: dict[int, deque[float]] = {}
        """By neighbour: when its clock began a cycle, by each of its last lists."""
        self._unlisted = False

    def after(self, at: float) -> float:
        """When its next turn starts."""
        return at + (self._start - at) % CYCLE_S

    def room(self, late_s: float) -> float:
        return max((self._length_s - late_s - _GUARD_S) * self._bytes_s, _LEAST_BYTES)

    def on_heard(self, size: int, at: float) -> None:
        """Two frames cannot end closer together than the second takes on the air."""
        self._rates.append((size + FRAME_BYTES) / max(at - self._heard_at, 1e-6))
        self._heard_at, self._heard_bytes = at, size + FRAME_BYTES

    def on_list(self, craft: int, told: frames.Turns) -> None:
        """From the frame that was heard last. Of a craft's last few, the least delayed counts."""
        at, (gaps, steps, (sent,)) = self._heard_at, rice.unpack(told.data, 3)
        zero = at - self._heard_bytes / (self._bytes_s or inf) - sent / _STEPS * CYCLE_S
        (zeros := self._zeros.setdefault(craft, deque(maxlen=_ZEROS))).append(zero)
        zero += min(d for other in zeros if abs(d := _apart(other, zero)) < _LONGEST_DELAY_S)
        starts = zip(accumulate(gaps), steps, strict=True)
        listed = {other: (zero + step / _STEPS * CYCLE_S, at) for other, step in starts}
        if craft in listed:
            self._near[craft] = listed[craft]
        self._unlisted |= listed.pop(self._me, None) is None
        self._far |= listed

    def listed(self, now: float) -> frames.Turns:
        starts = {craft: start for craft, (start, _) in self._near.items()}
        crafts = sorted(starts := starts | {self._me: self._start})
        times = now, *(starts[craft] for craft in crafts)
        sent, *steps = (round(at / CYCLE_S * _STEPS) % _STEPS for at in times)
        return frames.Turns(rice.pack([b - a for a, b in pairwise((0, *crafts))], steps, [sent]))

    def review(self, now: float, loss: float) -> bool:
        """About once a second. Whether to send a list out of turn: a neighbour's lacks this craft,
        whose turn may collide there every time."""
        self._near, self._far = (
            {craft: its for craft, its in known.items() if now - its[1] < _LISTED_FOR_S}
            for known in (self._near, self._far)
        )
        self._zeros = {craft: its for craft, its in self._zeros.items() if craft in self._near}
        if len(self._rates) >= _RATES / 4:
            # Kept turns leave no frames close together, so only loss lets the rate fall.
            rate = nlargest(1 + _FLUKES, self._rates)[-1]
            self._bytes_s = max(rate, self._bytes_s * (loss < LOSSY))
            self.kept = self._bytes_s < _FAST_BYTES_S and (loss > LOSSY or bool(self._near))
        unlisted, self._unlisted = self._unlisted, False
        if self.kept:
            self._move()
        return self.kept and unlisted and self._random.random() < _CHANCE

    def _move(self) -> None:
        others = (self._far | self._near).values()
        starts = sorted((start - self._start) % CYCLE_S for start, _ in others) or [CYCLE_S / 2]
        before, after = starts[-1] - CYCLE_S, starts[0]
        first, last = max(pairwise(starts), key=lambda gap: gap[1] - gap[0], default=(0, 0))
        if last - first > _WIDER * (after - before) and self._random.random() < _CHANCE:
            shift_s, after = (first + last) / 2, last
        else:
            shift_s = (before + after) / 4  # Halfway, since the others move too.
        self._start, self._length_s = self._start + shift_s, min(after - shift_s, _LONGEST_S)
