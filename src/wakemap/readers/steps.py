"""Holds each live row's velocity against the *step* that its vessel has just made.

A step reaches back until the positions' noise is small beside it. Two things are asked of it:

1. A row is *unproved* if its own velocity is not the step's. Its vessel may have just turned, so it
   waits. This shows a fault in its first row, whether that begins at once or creeps in. A miss
   that has lasted is left to the second question.
2. A step is *off* if the velocities that were said during it do not add up to it. A source is wrong
   while most of its vessels' steps are off alike, or by half. A tide sets each course another way.

Either miss must exceed a share of the step, and what the measured noise explains.
"""

import math
import time
from collections import Counter, OrderedDict, deque
from statistics import median
from typing import NamedTuple

from wakemap.readers.legs import LEG_S, UNDER_WAY_M_S
from wakemap.readers.radar import Row
from wakemap.readers.tracks import DEGREE_M

_STEP_S, _LATELY_S, _SURE_S = (4.0, 40.0), 30.0, 15.0
_IN_NOISE, _NOISE_SHARE, _FIX_M, _NOISES = 2.5, 0.04, 0.1, 60
_GROSS, _STEADY, _MISS, _CLOCK_S = 0.5, 0.3, 0.2, 1.0
_WITNESSES, _MOST, _VESSELS = 3, 0.75, 4096
_PACED_S, _RECALLED = 20.0, 20
_INTERVALS = 2.5
"""A fault shows once each vessel has made a whole step within it, which takes two reports."""
LONGEST_TRIAL_S = _INTERVALS * LEG_S[1]
"""No step is longer than a leg."""


class Tolerance(NamedTuple):
    across: float
    along: float
    """As shares of a step."""
    unknown_m: float
    """The noise, until three fixes have shown it."""
    patience_s: float
    """An unproved row waits so long for another row of a vessel under way."""


class _Fix(NamedTuple):
    t: float
    lon: float
    lat: float
    said: complex
    reckoned: complex
    """The sum of what its vessel has said, in metres."""

    def since(self, other: "_Fix") -> complex:
        east = ((self.lon - other.lon + 180) % 360 - 180) * math.cos(math.radians(self.lat))
        return complex(east, self.lat - other.lat) * DEGREE_M


class _Step(NamedTuple):
    due_t: float
    """Of its vessel's next."""
    ratio: complex
    """What was said, over what was made good."""
    missed_t: float
    """Since when its vessel's rows have missed their steps."""
    is_unproved: bool
    off: str
    """In which way, if any."""


class Seconds:
    """Whether the clock keeps step with the seconds that transponders put into their reports.

    It does not in a recording that is played at another pace, whose speeds then only seem wrong."""

    def __init__(self) -> None:
        self._last: dict[int, tuple[float, int]] = {}
        self._out_of_step = 0

    @property
    def leave_the_clock(self) -> bool:
        return self._out_of_step > 0

    def follow(self, vessel: int, t: float, second: int) -> None:
        if len(self._last) > _VESSELS:
            self._last.clear()
        last_t, last = self._last.get(vessel, (-math.inf, 0))
        self._last[vessel] = t, second
        if 0 <= (took_s := t - last_t) <= _PACED_S and second != last:
            is_off = abs((second - last - took_s + 30) % 60 - 30) > _CLOCK_S + _MISS * took_s
            self._out_of_step = max(-_RECALLED, min(self._out_of_step + 2 * is_off - 1, _RECALLED))


class Steps:
    def __init__(self, tolerance: Tolerance) -> None:
        self._tolerance = tolerance
        self._tracks = OrderedDict[int, deque[_Fix]]()
        self._noises = deque[float](maxlen=_NOISES)
        self._steps = OrderedDict[int, _Step]()
        """The last of each vessel under way."""
        self._unproved, self._off = 0, Counter[str]()
        self._t, self._proved_t, self._off_t = 0.0, -math.inf, math.inf
        """The time of the last row, of the last that was proved, and since when most are off."""
        self._waits_until_s = -math.inf
        self._was_wrong = False
        """And no step has been right since."""
        self.unproved_t = math.inf
        """No row has been proved since this one."""
        self.awaits_second = False
        """Whether an unproved first row has come, and no vessel under way has reported again."""

    @property
    def is_wrong(self) -> bool:
        return self._t - self._off_t >= _SURE_S

    @property
    def is_doubted(self) -> bool:
        """Whether most vessels under way are unproved, and not just one among others."""
        least = max(min(_WITNESSES, len(self._steps)), 1)
        return self._unproved >= max(least, _MOST * len(self._steps))

    @property
    def is_on_trial(self) -> bool:
        is_open = self.unproved_t < math.inf or self.is_doubted or self._off_t < math.inf
        return is_open and not self.is_wrong and time.monotonic() < self._waits_until_s

    @property
    def fault(self) -> str:
        ratios = [step.ratio for step in self._steps.values() if step.off]
        off_deg = median(abs(math.degrees(math.atan2(its.imag, its.real))) for its in ratios)
        if math.radians(off_deg) < self._tolerance.across:
            return f"speeds are {median(map(abs, ratios)):.2g} times what the positions show."
        return f"courses are {off_deg:.0f} degrees from what the positions show."

    def follow(self, row: Row, is_timed: bool, awaits_first: bool = False) -> bool:
        """Returns whether the row misses its step, or is under way and has none.

        Unless it `is_timed`, a step's length shows nothing. If it `awaits_first`, a vessel's first
        row is unproved while no other has lately been proved. That begins a trial only of a source
        that was wrong."""
        t, lon, lat, vx, vy, vessel, _ = row
        fixes = self._tracks[vessel] = self._tracks.pop(vessel, deque())
        if len(self._tracks) > _VESSELS:
            self._tracks.popitem(last=False)
        if fixes and not -_LATELY_S < t - fixes[-1].t <= LEG_S[1]:
            fixes.clear()
        fix, self._t = _Fix(t, lon, lat, complex(vx, vy), 0j), t
        is_under_way, step = abs(fix.said) > UNDER_WAY_M_S[0], None
        if fixes:
            last = fixes[-1]
            self.awaits_second &= not (is_under_way and t - fixes[0].t >= _STEP_S[0])
            if t <= last.t or (lon, lat) == (last.lon, last.lat):  # A fix may be held.
                return is_under_way
            fix = fix._replace(reckoned=last.reckoned + (last.said + fix.said) / 2 * (t - last.t))
        fixes.append(fix)
        if t - fixes[0].t >= _STEP_S[0]:
            is_timed &= bool(t % 60 or fixes[-2].t % 60 or awaits_first)
            step = self._step(vessel, fixes, is_timed)
        elif awaits_first and is_under_way and abs(t - self._proved_t) > LEG_S[1]:
            self.unproved_t, self.awaits_second = min(self.unproved_t, t), True
            if self._was_wrong:
                self._waits_until_s = time.monotonic() + self._tolerance.patience_s
        self._judge()
        is_missed = bool(step.is_unproved or step.off) if step else is_under_way
        self._was_wrong = self.is_wrong or (self._was_wrong and (is_missed or not step))
        return is_missed

    def _noise_m(self, fixes: deque[_Fix]) -> float:
        """How far a fix lies from where its neighbours put it, whatever was said."""
        new, own_m = fixes[-1], 0.0
        if len(fixes) > 2:
            first, middle = fixes[-3], fixes[-2]
            share = (middle.t - first.t) / (new.t - first.t)
            own_m = abs(middle.since(first) - share * new.since(first))
            self._noises.append(own_m)
        usual_m = median(self._noises) if len(self._noises) > 2 else self._tolerance.unknown_m
        units = (it for it in (0.01, 0.001) if abs((new.lat / it + 0.5) % 1 - 0.5) < 1e-6)
        units = (it for it in units if abs((new.lon / it + 0.5) % 1 - 0.5) < 1e-6)
        return max(usual_m, own_m, next(units, 0) * DEGREE_M / 2, _FIX_M)

    def _step(self, vessel: int, fixes: deque[_Fix], is_timed: bool) -> _Step | None:
        new, noise_m = fixes[-1], self._noise_m(fixes)
        needed_s = noise_m / _NOISE_SHARE / max(abs(new.said), UNDER_WAY_M_S[0])
        while len(fixes) > 2 and new.t - fixes[1].t >= min(max(needed_s, _STEP_S[0]), _STEP_S[1]):
            fixes.popleft()
        took_s, made = new.t - fixes[0].t, new.since(fixes[0])
        said = new.reckoned - fixes[0].reckoned
        if not UNDER_WAY_M_S[0] < abs(made) / took_s < UNDER_WAY_M_S[1] or abs(made) < 4 * noise_m:
            return None
        made *= 1 if is_timed or not said else abs(said / made)
        noise = _IN_NOISE * noise_m / abs(made)

        def miss(way: complex, slack: float) -> str:
            ratio, (across, along, *_) = way / made, self._tolerance
            turned = math.atan2(ratio.imag, ratio.real)
            if abs(ratio - 1) > _GROSS * min(abs(ratio), 1) + slack or not ratio:
                return "gross"
            if abs(turned) > across + slack:
                return "left" if turned > 0 else "right"
            if max(abs(ratio), 1 / abs(ratio)) > 1 + along + slack:
                return "fast" if abs(ratio) > 1 else "slow"
            return ""

        every_s, before = new.t - fixes[-2].t, self._forget(vessel)
        change = abs(new.said - fixes[-2].said)
        is_steady = change <= _STEADY * abs(new.said)  # A ferry may dock between two reports.
        off = miss(said, noise + change * every_s / 2 / abs(made)) * is_steady
        missed_t = min(before.missed_t if before else math.inf, new.t)
        missed_t = missed_t if miss(new.said * took_s, noise) else math.inf
        is_unproved = 0 <= new.t - missed_t <= max(_LATELY_S, _INTERVALS * every_s)
        self._steps[vessel] = _Step(new.t + every_s, said / made, missed_t, is_unproved, off)
        self._unproved += is_unproved
        self._off[off] += bool(off)
        if is_unproved or off:
            patience_s = min(_INTERVALS * every_s + 1, self._tolerance.patience_s)
            self._waits_until_s = max(self._waits_until_s, time.monotonic() + patience_s)
        self.unproved_t = min(self.unproved_t, new.t) if is_unproved else math.inf
        self._proved_t = self._proved_t if is_unproved else new.t
        return self._steps[vessel]

    def _forget(self, vessel: int) -> _Step | None:
        if step := self._steps.pop(vessel, None):
            self._unproved -= step.is_unproved
            self._off[step.off] -= bool(step.off)
        return step

    def _judge(self) -> None:
        """A step tells until its vessel's next is overdue."""
        while self._steps:
            vessel, step = next(iter(self._steps.items()))
            if -_LATELY_S < step.due_t - self._t <= LEG_S[1]:
                break
            self._forget(vessel)
        least = _MOST * len(self._steps) if self._off_t == math.inf else len(self._steps) / 2
        alike = max(self._off[way] for way in ("left", "right", "fast", "slow"))
        if self._off["gross"] + alike < max(_WITNESSES, least):
            self._off_t = math.inf
        elif self._t < self._off_t - _SURE_S:
            self._off_t = self._t
