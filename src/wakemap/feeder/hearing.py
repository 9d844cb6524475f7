"""Which squares of water an AIS receiver hears, and how well. It needs no stated range.

1. A square is *heard* if a report has lately come from it, while the craft was about where it is
   now. Its grade rises with the share of its vessels' reports that arrive, which the gaps between
   them show. It is only assumed again once its last vessel is overdue, or has been gone a while.
2. Any other square within the receiver's reach is *assumed*. The reach on each bearing is how far
   it has followed vessels there. Without the craft's position, it is one square from a heard one.
   So water is watched before a vessel enters it, and not only because one has.
3. A report stands for the time since its vessel's last, wherever that was heard. A vessel's first
   stands for what is usually missed before it, and after its last. Together they never stand for
   more than the time listened, whatever clocks date them.
4. A vessel that is heard in the first six usual intervals, or 30 s, was there from the start. Its
   first report stands for that time. It also stands for the time after its last, which is guessed
   from how long after the first vessel's it came, and mended later.
"""

import math
from dataclasses import dataclass
from statistics import fmean

import numpy as np

from wakemap.area import KNOT_M_S, Area, Floats
from wakemap.batch import SQUARE_M, Batch, Squares
from wakemap.readers.reports import Ids

ASSUMED, HEARD = 1, 2
"""Grades. Those above `HEARD` are for better reception."""
Grades = dict[int, int]

_SHARES = np.array([0.45, 0.7, 0.85])
"""Of the reports that arrive, from which each better grade begins."""
_HYSTERESIS = 0.05
_FADING, _FADING_M = 0.99, 2000.0
"""Of a square's evidence: with each report, and by e as the craft goes so far."""
_PRIOR_REPORTS, _DOUBT = 10, 0.6
"""A square is first taken to be heard as the receiver usually does, and graded for less."""
_HERE_M, _NEAR_M = 300.0, 3000.0
"""From how far off a report shows a square to be heard: beyond the reach, and within it."""
_BEARINGS, _RING_M, _RINGS = 16, 256.0, 240
_FOLLOWED, _WITHIN_REACH, _LEAST_FOLLOWED = 2.5, 0.98, 3
"""A report shows reach if it ends a gap of under so many intervals. This share lies within it."""
_TO_TELL_BEARINGS = 300
"""A receiver has one reach on all bearings, until it has so many of those."""
_BEYOND_AREA_M = 5000.0
_LEAST_S, _USUAL_S, _MOST_S, _LOST_S = 0.02, 10.0, 120.0, 600.0
_START_S, _USUAL_REPORTS = 30.0, 50
_OVERDUE_S, _OVERDUE_INTERVALS, _GONE_S, _AT_REST_S = 30.0, 3.0, 100.0, 200.0
"""A square must stay heard until its owner has vouched for it. A moored vessel reports in 180 s."""
_JITTER_S = 2.0
_MOST_VESSELS, _MOST_FIRSTS = 50_000, 2000
_SIDE = 1 << 16
_AROUND = [_SIDE * column + row for column in (-1, 0, 1) for row in (-1, 0, 1)]


def numbers(column: Floats | Ids, row: Floats | Ids) -> Ids:
    """One for each square."""
    return ((column + _SIDE // 2) * _SIDE + row + _SIDE // 2).astype(np.int64)


def squares_of(rows: Batch) -> Ids:
    return numbers(rows.x // SQUARE_M, rows.y // SQUARE_M)


def water(squares: list[int]) -> Squares:
    column, row = _places(np.array(squares, np.int64)).tolist()
    return Squares(tuple(column), tuple(row))


def _places(squares: Ids) -> Ids:
    return np.array(np.divmod(squares, _SIDE)) - _SIDE // 2


@dataclass(slots=True)
class _Evidence:
    from_xy: complex
    arrived: float = 0.0
    sent: float = 0.0
    grade: int = 0


@dataclass(slots=True)
class _Vessel:
    """Its last report, with its time by the source's clock and by the time listened."""

    t: float = -math.inf
    heard_s: float = -math.inf
    square: int = 0
    interval_s: float = math.inf
    paid_s: float = 0.0
    """Its reports stand for the time until then, and for `guess_s` more."""
    guess_s: float = 0.0


class Hearing:
    def __init__(self, area: Area) -> None:
        self._area = area
        self._at: complex | None = None
        self._squares: dict[int, _Evidence] = {}
        self._vessels: dict[int, _Vessel] = {}
        self._heard: dict[int, tuple[float, _Vessel]] = {}
        """Until when each square counts as heard, and the vessel that last reported from it."""
        self._followed = np.zeros((_BEARINGS, _RINGS))
        self._overall = _Evidence(0)
        self._usual_s = _USUAL_S
        self._firsts_s: list[float] = []
        """When the vessels that were there from the start were first heard."""
        self.grades: Grades = {}

    def hear(
        self, rows: Batch, at: complex | None, listened_s: Floats, began_s: float = 0.0
    ) -> Floats:
        """The seconds that each row stands for, of those listened since `began_s`. `at` is the
        craft's x + iy."""
        if at is not None:
            for evidence in self._squares.values() if self._at is None else ():
                evidence.from_xy = at
            self._at = at
        if len(self._vessels) > _MOST_VESSELS:
            self._vessels = dict(list(self._vessels.items())[-_MOST_VESSELS // 2 :])
        heard_s, rests = began_s + listened_s, np.hypot(rows.vx, rows.vy) < KNOT_M_S
        columns = rows.t, np.asarray(rows.track), squares_of(rows), listened_s, heard_s, rests
        found = map(self._report, *(column.tolist() for column in columns))
        seconds, sent = np.array(list(found)).reshape(-1, 2).T
        if len(rows):
            self._lapse(float(heard_s.max()))
        if self._at is not None:
            away = (rows.x + 1j * rows.y - self._at)[(sent > 0) & (sent < _FOLLOWED)]
            rings = np.minimum(abs(away) // _RING_M, _RINGS - 1).astype(int)
            np.add.at(self._followed, (_bearings(away), rings), 1)
        return seconds.clip(_LEAST_S)

    def _report(
        self, t: float, track: int, square: int, listened_s: float, heard_s: float, rests: bool
    ) -> tuple[float, float]:
        """Its seconds; and how many reports its vessel sent in them, or 0 if that is not known."""
        vessel = self._vessels[track] = self._vessels.pop(track, _Vessel())
        gap_s, sent = math.inf, 0.0
        if abs(heard_s - vessel.heard_s) <= _LOST_S:
            gap_s = t - vessel.t if t >= vessel.t else self._usual_s
            gap_s = gap_s or max(heard_s - vessel.heard_s, 0)  # Its clock may have stopped.
            gap_s = min(gap_s, max(heard_s + _JITTER_S - vessel.paid_s, 0), _LOST_S)
        if 1 <= gap_s <= _LOST_S:
            sent = max(gap_s / vessel.interval_s, 1.0) if vessel.interval_s < math.inf else 0.0
            vessel.interval_s = min(gap_s, 1.05 * vessel.interval_s)
            step_s = min(vessel.interval_s, _MOST_S) - self._usual_s
            self._usual_s += step_s / min(self._overall.arrived + 1, _USUAL_REPORTS)
        evidence, seconds = self._count(square, sent), min(gap_s, listened_s)
        vessel.paid_s += gap_s
        if gap_s > _LOST_S:
            seconds = self._usual_s * (2 / self._share(evidence) - 1)
            vessel.paid_s, vessel.guess_s = heard_s, 0
            if listened_s < min(_START_S, 6 * seconds):
                self._firsts_s = [*self._firsts_s[-_MOST_FIRSTS:], listened_s]
                vessel.guess_s = min(seconds, listened_s - min(self._firsts_s))
                seconds = listened_s + vessel.guess_s
        elif guess_s := vessel.guess_s:
            if not sent and gap_s >= 1:
                spread_s = fmean(self._firsts_s) - min(self._firsts_s)
                after_s = min(self._usual_s / 2, _USUAL_S / 2, spread_s)
                seconds += max(seconds - self._usual_s, 0) + after_s
            seconds, vessel.guess_s = seconds - guess_s, max(guess_s - seconds, 0)
        self._await_next(vessel, square, heard_s, rests)
        vessel.t, is_slow = t, _MOST_S < vessel.interval_s < math.inf
        return min(seconds, vessel.interval_s if is_slow else _MOST_S), sent

    def _count(self, square: int, sent: float) -> _Evidence:
        here = self._at or 0j
        evidence = self._squares.get(square) or self._squares.setdefault(square, _Evidence(here))
        moved = math.exp(-abs(here - evidence.from_xy) / _FADING_M)
        for its, kept in (evidence, _FADING * moved), (self._overall, _FADING**0.1):
            its.arrived, its.sent = kept * its.arrived + bool(sent), kept * its.sent + min(sent, 10)
        evidence.from_xy = here
        if self.grades.get(square, 0) < HEARD:
            self.grades = self.grades | {square: self._grade(evidence)}
        return evidence

    def _await_next(self, vessel: _Vessel, square: int, heard_s: float, rests: bool) -> None:
        if (left := self._heard.get(vessel.square)) and left[1] is vessel:
            self._heard[vessel.square] = vessel.heard_s + _GONE_S, vessel
        interval_s = vessel.interval_s if vessel.interval_s < math.inf else self._usual_s
        interval_s /= self._share(self._squares[square])
        due_s = min(max(_OVERDUE_INTERVALS * interval_s, _OVERDUE_S), _AT_REST_S)
        self._heard[square] = heard_s + (_AT_REST_S if rests else due_s), vessel
        vessel.heard_s, vessel.square = heard_s, square

    def _lapse(self, now_s: float) -> None:
        left_s = ((square, until_s - now_s) for square, (until_s, _) in self._heard.items())
        if lapsed := {square for square, seconds in left_s if not 0 <= seconds <= _LOST_S}:
            self._heard = {key: its for key, its in self._heard.items() if key not in lapsed}
            self.grades = self.grades | dict.fromkeys(lapsed & self.grades.keys(), ASSUMED)

    def revise(self) -> None:
        """Grades all squares anew. Between revisions, only those that are newly heard change."""
        here = self._at or 0j
        near = np.array(self._in_reach(), np.int64)
        outside_m = self._area.distance_m(*(_places(near) + 0.5) * SQUARE_M)
        grades = dict.fromkeys(near[outside_m < _BEYOND_AREA_M].tolist(), ASSUMED)
        for square, evidence in self._squares.items():
            if abs(here - evidence.from_xy) < (_NEAR_M if square in grades else _HERE_M):
                grades[square] = self._grade(evidence) if square in self._heard else ASSUMED
        self.grades = grades

    def _share(self, evidence: _Evidence, doubt: float = 1.0) -> float:
        usual = doubt * (self._overall.arrived + 1) / (self._overall.sent + 1)
        return (evidence.arrived + _PRIOR_REPORTS * usual) / (evidence.sent + _PRIOR_REPORTS)

    def _grade(self, evidence: _Evidence) -> int:
        share = self._share(evidence, _DOUBT)
        low, high = HEARD + _SHARES.searchsorted([share - _HYSTERESIS, share + _HYSTERESIS])
        evidence.grade = int(min(max(evidence.grade, low), high))
        return evidence.grade

    def _in_reach(self) -> list[int]:
        if self._at is None:
            return [square + step for square in self._squares for step in _AROUND]
        within = self._followed.cumsum(axis=1)
        if within[:, -1].sum() < _TO_TELL_BEARINGS:
            within[:] = within.sum(axis=0)
        rings = (within < _WITHIN_REACH * within[:, -1:]).sum(axis=1) + 1
        reach_m = np.where(within[:, -1] >= _LEAST_FOLLOWED, _RING_M * rings, 0)
        steps = np.arange(-(most := int(reach_m.max() // SQUARE_M) + 1), most + 1)
        column, row = np.meshgrid(*(m // SQUARE_M + steps for m in (self._at.real, self._at.imag)))
        away = (column + 0.5 + 1j * (row + 0.5)) * SQUARE_M - self._at
        return list(numbers(column, row)[abs(away) < reach_m[_bearings(away)]].tolist())


def _bearings(away: np.ndarray) -> Ids:
    return (np.angle(away) * _BEARINGS // (2 * np.pi)).astype(np.int64) % _BEARINGS
