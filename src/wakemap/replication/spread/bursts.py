"""How far a craft may run ahead of the even pace of its duty cycle.

Most radios enforce a duty themselves, by holding packets back. What a craft sends beyond the even
pace then waits in a queue that it cannot see, and so does every save behind it. Other radios send
at once, and there a backlog may use what the craft has saved up.

So a craft runs only a *window* ahead. As that fills, it asks a neighbour to echo a frame. A prompt
echo proves that all up to that frame has left, and allows a *stride* beyond it. That begins short,
since the radio's own credit may just have ended. A late echo shows a queue.
"""

from math import inf
from random import Random

from wakemap.replication.recent import remember

_WINDOW_FRAMES, _STRIDE_FRAMES, _GROWTH = 1.3, (0.2, 8.0), 1.7
"""In full frames. One more can go, since each is paid for afterwards."""
_PROBE_EVERY = 0.4  # Of the window.
_PROMPT_S = 0.5  # Beside the frame's own time. Each end may take a tick to read.
_WIDE_FOR_S, _SHY_FOR_S = 3.0, 60.0
_MOST_PROBES = 32


class Bursts:
    def __init__(self, rate: float, frame_s: float) -> None:
        """`rate` is the even share of the time. Sizes are in the seconds that they take at it."""
        self._rate, self._frame_s, self._prompt_s = rate, frame_s / rate, _PROMPT_S + frame_s
        self._frames, self._widened_at = 0.0, -inf
        self._clear_at = self._shy_until = -inf
        """The first is when a radio at the even pace would have sent all."""
        self._sent_s = self._probed_s = 0.0
        self._probes: dict[int, tuple[float, float]] = {}
        """By stamp: when each went, and how much had been sent with it."""
        self._stamp: int | None = None

    def _stride(self, now: float) -> float:
        return self._frames * (now < self._widened_at + _WIDE_FOR_S)

    def _window_s(self, now: float) -> float:
        return self._frame_s * max(self._stride(now), _WINDOW_FRAMES)

    def leaves_at(self, now: float) -> float:
        """By when a frame that is sent now has left any radio that allows half a frame's burst."""
        return max(self._clear_at - self._frame_s * max(self._stride(now), 0.5), now)

    def free_at(self, now: float) -> float:
        return self._clear_at - self._window_s(now)

    def is_held_back(self, now: float) -> bool:
        """Whether its radio has a queue, and the rest of the window is best left to saves."""
        return now < self._shy_until and self._clear_at - now > self._window_s(now) / 2

    def probe(self, now: float, random: Random) -> int | None:
        """The stamp that the next frame should ask to have echoed, if any."""
        unproved_s = min(self._clear_at - now, self._sent_s - self._probed_s)
        if now >= self._shy_until and unproved_s > _PROBE_EVERY * self._window_s(now):
            self._stamp, self._probed_s = random.getrandbits(32), self._sent_s
        return self._stamp

    def spend(self, now: float, on_air_s: float) -> None:
        self._sent_s += on_air_s / self._rate
        self._clear_at = max(self._clear_at, now) + on_air_s / self._rate
        if self._stamp is not None:
            remember(self._probes, self._stamp, (now, self._sent_s), _MOST_PROBES)
        self._stamp = None

    def on_echo(self, now: float, stamp: int) -> None:
        if stamp not in self._probes:
            return
        sent_at, sent_s = self._probes.pop(stamp)
        clear_at = now + self._sent_s - sent_s
        if now - sent_at <= self._prompt_s:
            self._frames = min(
                max(_GROWTH * self._stride(now), _STRIDE_FRAMES[0]), _STRIDE_FRAMES[1]
            )
            clear_at += self._frame_s * max(_WINDOW_FRAMES - self._frames, 0)
            self._clear_at, self._widened_at = min(self._clear_at, clear_at), now
        else:  # The radio has no room for a window either.
            self._widened_at, self._shy_until = -inf, now + _SHY_FOR_S
            self._clear_at = max(self._clear_at, clear_at + self._window_s(now))
