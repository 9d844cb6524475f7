"""Notices a gateway that spoils the velocities of all the AIS that it passes on live.

One that makes sentences from NMEA 2000 or a database may convert their speeds twice. A recording
that is played at another pace looks alike, but its reports' own seconds then leave the clock.
"""

import math
import time
from collections import OrderedDict
from statistics import median

from wakemap.readers.legs import LEG_S, UNDER_WAY_M_S
from wakemap.readers.radar import Row
from wakemap.readers.tracks import DEGREE_M

_STEP_S, _LATELY_S, _SURE_S, _QUIET_S = 4.0, 30.0, 15.0, 12.0
_GROSS, _MISS, _CLOCK_S, _FIX_M = 0.5, 0.2, 1.0, 3.0
"""A step is off if it misses by half, and by a fifth more than a coarse clock and a fix explain."""
_WITNESSES, _MOST, _VESSELS = 3, 0.75, 4096
_PACED_S, _RECALLED = 20.0, 20


class Seconds:
    """Whether the clock keeps step with the seconds that transponders put into their reports."""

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


class Gateway:
    """Suspect while most vessels' last steps miss their velocities, and wrong if that lasts."""

    def __init__(self, seconds: Seconds) -> None:
        self._seconds, self._last = seconds, dict[int, Row]()
        self._steps: OrderedDict[int, tuple[float, complex, bool]] = OrderedDict()
        """By vessel: when its next is due, its velocity over that made good, and if that is off."""
        self._off, self._t = 0, 0.0
        self._suspect_t: float | None = None
        self._heard_s = -math.inf
        self._first_s: float | None = None
        """When the first vessel under way was heard."""
        self._has_passed = False
        """Whether any such has since made a step that is not off."""

    @property
    def is_wrong(self) -> bool:
        return self._suspect_t is not None and self._t - self._suspect_t >= _SURE_S

    @property
    def is_on_trial(self) -> bool:
        """Even a few wrong rows make a pattern, so the first wait for their vessels' next."""
        if self._suspect_t is not None:
            return time.monotonic() - self._heard_s < _QUIET_S and not self.is_wrong
        is_early = self._first_s is not None and time.monotonic() - self._first_s < _QUIET_S
        return is_early and not self._has_passed

    @property
    def fault(self) -> str:
        ratios = [ratio for _, ratio, is_off in self._steps.values() if is_off]
        times = median(map(abs, ratios))
        off_deg = median(abs(math.degrees(math.atan2(its.imag, its.real))) for its in ratios)
        wrong = (
            f"speeds are {times:.2g} times"
            if off_deg < 10
            else f"courses are {off_deg:.0f} degrees from"
        )
        return (
            f"the AIS {wrong} what the positions show. Mend the gateway that makes the sentences."
        )

    def follow(self, row: Row) -> None:
        t, lon, lat, vx, vy, vessel, _ = row
        if len(self._last) > _VESSELS:
            self._last.clear()
        if (moves := math.hypot(vx, vy) > UNDER_WAY_M_S[0]) and self._first_s is None:
            self._first_s = time.monotonic()
        last = self._last.setdefault(vessel, row)
        if abs(took_s := t - last[0]) < _STEP_S:
            return
        self._last[vessel], self._heard_s, self._t = row, time.monotonic(), t
        east = ((lon - last[1] + 180) % 360 - 180) * math.cos(math.radians(lat))
        made = complex(east, lat - last[2]) * DEGREE_M / took_s
        said, before = complex(vx, vy), complex(*last[3:5])
        is_straight = abs(said - before) <= 0.3 * abs(said)
        if (
            is_straight
            and 0 < took_s <= LEG_S[1]
            and UNDER_WAY_M_S[0] < abs(made) < UNDER_WAY_M_S[1]
        ):
            share = max(_GROSS, _MISS + _CLOCK_S / took_s)
            most_m_s = min(abs(made), abs(said)) * share + _FIX_M / took_s
            self._note(vessel, took_s, said / made, abs(said - made) > most_m_s)
        self._has_passed |= moves and not self._steps.get(vessel, (0, 0, False))[2]
        self._judge()

    def _note(self, vessel: int, took_s: float, ratio: complex, is_off: bool) -> None:
        self._off += is_off - self._steps.pop(vessel, (0, 0, False))[2]
        self._steps[vessel] = self._t + took_s, ratio, is_off

    def _judge(self) -> None:
        """A step tells until its vessel's next is overdue."""
        while (
            self._steps
            and not -_LATELY_S < next(iter(self._steps.values()))[0] - self._t <= LEG_S[1]
        ):
            self._off -= self._steps.popitem(last=False)[1][2]
        if self._off < max(_WITNESSES, _MOST * len(self._steps)) or self._seconds.leave_the_clock:
            self._suspect_t = None
        elif self._suspect_t is None or self._t < self._suspect_t - _SURE_S:
            self._suspect_t = self._t
