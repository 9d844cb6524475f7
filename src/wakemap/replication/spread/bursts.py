"""How far a craft may run ahead of the even pace of its duty cycle.

Most radios enforce a duty themselves, by holding packets back. What a craft sends beyond the even
pace then waits in a queue that it cannot see, and so does every save behind it. Other radios send
at once, and there a backlog may use what the craft has saved up.

So a craft asks neighbours to echo its frames. A prompt echo proves that all up to that frame has
left, and so that the radio allows the *lead* which the craft then had. It goes only a little beyond
the greatest such lead, and never has much that is unproved. A late echo shows a queue.

That would be slow to learn for each craft in each sortie. So once a radio has let a long burst
through, its craft *trusts* it with any lead, and says so. Craft that hear that do the same, unless
their own radio has shown a queue.

While craft change their key, none can echo. So a few packets for that are *excused* from the lead.
"""

from math import inf
from random import Random
from typing import NamedTuple

from wakemap.replication.recent import remember

_LEAST_LEAD, _MOST_UNPROVED = 1.3, 8.0
"""In full frames. One more can go, since each is paid for afterwards."""
_GROWTH, _STEP = 1.1, 0.4  # Beyond a proved lead: a factor, and frames.
_LONG_BURST, _BRISK = 3.5, 2  # Frames beyond so many times the pace, which is only roughly known.
_PROBE_EVERY = 0.3  # Of what it may send without an echo.
_LEAST_APART = 0.3  # Frames. Echoes cost the neighbours' duties.
_PROMPT_S = 0.5  # Beside the frame's own time. Each end may take a tick to read.
_SHY_FOR_S = 60.0
_MOST_PROBES = 32
_MOST_EXCUSED, _EXCUSED_SHARE = 4.0, 0.1
"""In full frames, which hold a roster and several keys; and of the even pace."""


class _Probe(NamedTuple):
    at: float
    sent_s: float
    lead_s: float
    burst_s: float


class Bursts:
    def __init__(self, rate: float, frame_s: float) -> None:
        """`rate` is the even share of the time. Sizes are in the seconds that they take at it."""
        self._rate, self._frame_s, self._prompt_s = rate, frame_s / rate, _PROMPT_S + frame_s
        self._even_at = self._clear_at = self._shy_until = -inf
        """When the even pace would have sent all, and all that no echo has proved to have left."""
        self._proved_s = self._sent_s = self._probed_s = 0.0
        self._brisk_at = -inf
        self.trusts = False
        self._probes: dict[int, _Probe] = {}
        self._stamp: int | None = None
        self._excused_until, self._is_excused = -inf, False

    @property
    def _most_lead_s(self) -> float:
        beyond_s = _GROWTH * self._proved_s + _STEP * self._frame_s
        return inf if self.trusts else max(beyond_s, _LEAST_LEAD * self._frame_s)

    def on_trusting_neighbour(self) -> None:
        self.trusts |= self._shy_until == -inf

    @property
    def free_at(self) -> float:
        unproved_s = _MOST_UNPROVED * self._frame_s
        return max(self._even_at - self._most_lead_s, self._clear_at - unproved_s)

    def leaves_at(self, now: float) -> float:
        """By when a frame that is sent now has left, if the radio has half the lead's credit."""
        return max(min(self._even_at - self._most_lead_s / 2, self._clear_at), now)

    def is_held_back(self, now: float) -> bool:
        """Whether its radio has a queue, and the rest of its lead is best left to saves."""
        return now < self._shy_until and self.leaves_at(now) > now

    def probe(self, now: float, random: Random) -> int | None:
        """The stamp that the next frame should ask to have echoed, if any."""
        room_s = min(self._most_lead_s, _MOST_UNPROVED * self._frame_s)
        is_near = now - self.free_at < (1 - _PROBE_EVERY) * room_s
        apart_s = max(_PROBE_EVERY * (now - self.free_at), _LEAST_APART * self._frame_s)
        is_due = self._sent_s - self._probed_s > apart_s
        if now >= self._shy_until and is_near and is_due:
            self._stamp, self._probed_s = random.getrandbits(32), self._sent_s
        return self._stamp

    def may_excuse(self, now: float) -> bool:
        has_room = _EXCUSED_SHARE * (self._excused_until - now) < _MOST_EXCUSED * self._frame_s
        return has_room and now >= self._shy_until

    def describe_next(self, is_excused: bool, stamp: int | None) -> None:
        self._is_excused, self._stamp = is_excused, stamp

    def spend(self, now: float, on_air_s: float) -> None:
        size_s = on_air_s / self._rate
        if self._is_excused:
            self._excused_until = max(self._excused_until, now) + size_s / _EXCUSED_SHARE
            self._is_excused = False
            return
        self._sent_s += size_s
        self._even_at = max(self._even_at, now) + size_s
        self._clear_at = max(self._clear_at, now) + size_s
        self._brisk_at = max(self._brisk_at, now) + size_s / _BRISK
        if self._stamp is not None:
            probe = _Probe(now, self._sent_s, self._even_at - now, _BRISK * (self._brisk_at - now))
            remember(self._probes, self._stamp, probe, _MOST_PROBES)
        self._stamp = None

    def on_echo(self, now: float, stamp: int) -> None:
        if not (probe := self._probes.pop(stamp, None)):
            return
        clear_at, took_s = now + self._sent_s - probe.sent_s, now - probe.at
        if took_s <= self._prompt_s:
            self._clear_at = min(self._clear_at, clear_at)
            self._proved_s = max(self._proved_s, probe.lead_s - took_s)
            self.trusts |= probe.burst_s - _BRISK * took_s > _LONG_BURST * self._frame_s
        else:
            self.trusts, self._proved_s, self._shy_until = False, 0.0, now + _SHY_FOR_S
            self._even_at = self._clear_at = clear_at + self._most_lead_s
