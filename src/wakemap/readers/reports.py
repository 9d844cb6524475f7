"""What every reader produces: vessels' reports as columns, and a tally of what it skipped."""

import hashlib
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap import gis
from wakemap.area import MARGIN_M, MAX_SPEED_M_S, Area, Floats
from wakemap.batch import LATEST_T, Batch
from wakemap.errors import WakemapError
from wakemap.readers._mixing import Keys, mix, unmix

Mask = NDArray[np.bool_]
Ids = NDArray[np.int64]

TOO_FAR = f"over {MARGIN_M / 1000:g} km from the area"
REPEATED = "repeated report"
NOT_A_VESSEL = "not a vessel"
UNREADABLE = "unreadable value"
NO_DATE = "before 1970 or past 2100"
TOO_FAST = f"faster than {MAX_SPEED_M_S:g} m/s"
ROWS_IN_LINE = 1 << 16
"""More than the longest line holds."""
NAMED_TRACKS = 1 << 48
"""From here on, a track's number is the hash of its name."""


class SourceError(WakemapError):
    """A source that cannot be read, or not without guessing."""


class Skip(Exception):
    """This sentence gives no measurement, for the reason that it carries. A warning may follow."""


@dataclass(slots=True)
class Skipped:
    """Rows that gave no measurement. Each is counted once, under the first reason that applies."""

    counts: Counter[str] = field(default_factory=Counter)
    examples: dict[str, str] = field(default_factory=dict)
    notes: dict[str, str] = field(default_factory=dict)
    """Warnings about the rows that were read, by their subject."""
    harmless: Counter[str] = field(default_factory=Counter)
    """Of the `counts`, those that cannot have been of a vessel under way."""

    def add(self, reason: str, example: str = "", count: int = 1) -> None:
        self.counts[reason] += count
        if example:
            self.examples.setdefault(reason, example)

    def sift(
        self, keep: Mask, bad: Mask, reason: str, example: Callable[[int], str] | None = None
    ) -> None:
        """Takes the `bad` rows out of `keep`, in place."""
        if (fresh := keep & bad).any():
            self.add(reason, example(int(fresh.argmax())) if example else "", int(fresh.sum()))
            keep &= ~bad

    def lines(self) -> list[str]:
        return [
            f"{count:>12,}  {reason}"
            + (f" (first: {self.examples[reason]})" if reason in self.examples else "")
            for reason, count in self.counts.most_common()
        ]


@dataclass(frozen=True, slots=True)
class Reports:
    """`east` and `north` are longitude and latitude, or else the area's `x` and `y`."""

    t: Floats
    east: Floats
    north: Floats
    vx: Floats
    vy: Floats
    track: Ids | None
    in_degrees: bool = True
    place: Ids | None = None
    """In a file: its line times `ROWS_IN_LINE`, plus its turn among the rows of that line."""
    ais: Mask | None = None
    """In a file or a live source: whether the vessel said it, or else a radar or a tracker."""

    def __len__(self) -> int:
        return len(self.t)

    def __getitem__(self, rows: Any) -> "Reports":
        track = None if self.track is None else self.track[rows]
        t, east, north, vx, vy = (column[rows] for column in self._numbers)
        place = None if self.place is None else self.place[rows]
        ais = None if self.ais is None else self.ais[rows]
        return Reports(t, east, north, vx, vy, track, self.in_degrees, place, ais)

    @property
    def _numbers(self) -> tuple[Floats, ...]:
        return self.t, self.east, self.north, self.vx, self.vy

    @staticmethod
    def join(parts: Sequence["Reports"]) -> "Reports":
        t, east, north, vx, vy = map(np.concatenate, zip(*(p._numbers for p in parts), strict=True))
        tracks = [part.track for part in parts if part.track is not None]
        track = np.concatenate(tracks) if tracks else None
        places = [part.place for part in parts if part.place is not None]
        place = np.concatenate(places) if places else None
        kinds = [part.ais for part in parts if part.ais is not None]
        ais = np.concatenate(kinds) if kinds else None
        return Reports(t, east, north, vx, vy, track, parts[0].in_degrees, place, ais)

    def in_area(self, area: Area) -> Batch:
        x, y = area.to_xy(self.east, self.north) if self.in_degrees else (self.east, self.north)
        return Batch(self.t, x, y, self.vx, self.vy, self.track)

    def acceptable(self, area: Area | None, skipped: Skipped) -> "Reports":
        """Without the rows that would make a batch invalid."""
        keep = np.ones(len(self), bool)
        if area is not None:
            far, unsure = np.ones((2, len(self)), bool)
            if self.in_degrees:  # Projecting is slow, and half a degree each way is under 80 km.
                far = (abs(self.east - area.lon) > 0.5) | (abs(self.north - area.lat) > 0.5)
                west, south, east, north = gis.surroundings(area)
                unsure = far & (south <= self.north) & (self.north <= north)
                unsure &= (self.east - west) % 360 <= east - west
            placed = self[unsure].in_area(area)
            far[unsure] = ~(area.distance_m(placed.x, placed.y) <= MARGIN_M)
            skipped.sift(keep, far, TOO_FAR)
        skipped.sift(keep, ~((self.t >= 0) & (self.t <= LATEST_T)), NO_DATE)
        skipped.sift(keep, np.hypot(self.vx, self.vy) > MAX_SPEED_M_S, TOO_FAST)
        return self[keep]

    def mmsis(self) -> NDArray[np.uint32]:
        """0 for any other id, since only an MMSI names a vessel alike in every file and excerpt."""
        if (track := self.track) is None:
            return np.zeros(len(self), np.uint32)
        unbroken = np.where((track >= 0) & (track < NAMED_TRACKS), track % (1 << 32), 0)
        return np.where((unbroken >= 10**8) & (unbroken < 10**9), unbroken, 0).astype(np.uint32)

    def fingerprints(self, later_ms: float = 0) -> Keys:
        """Equal for one vessel's report of one time and place, however a file spells it.

        Ledgers and craft hold these, so they may not change.
        """
        mixed = mix((np.rint(self.t * 1e3) + (later_ms + 0.0)).view(np.uint64))
        for word in self._words():
            mixed = mix(mixed ^ word)
        return mixed

    def shifts_ms(self, fingerprint: int) -> Floats:
        """How much later each row would have this fingerprint. NaN if at no time."""
        mixed = np.full(1, fingerprint, np.uint64)
        for word in reversed(self._words()):
            mixed = unmix(mixed) ^ word
        t_ms = unmix(mixed).view(float)
        with np.errstate(invalid="ignore"):
            is_time = (t_ms == np.rint(t_ms)) & (t_ms >= 0) & (t_ms <= LATEST_T * 1e3)
            return np.where(is_time, t_ms - np.rint(self.t * 1e3), np.nan)

    def _words(self) -> list[Keys]:
        per_unit = 1e7 if self.in_degrees else 1e3
        fields = [self.east * per_unit, self.north * per_unit]
        fields += [self.vx * 1e3, self.vy * 1e3] if self.track is None else []
        words = [(np.rint(values) + 0.0).view(np.uint64) for values in fields]
        return words if self.track is None else [*words, self.track.view(np.uint64)]


def velocity(speed_m_s: Any, course_deg: Any) -> tuple[Any, Any]:
    """East and north, from a course towards, clockwise from true north."""
    course = np.radians(course_deg)
    return speed_m_s * np.sin(course), speed_m_s * np.cos(course)


def track_number(name: str) -> int:
    """The same on every run, and well above any MMSI."""
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=6).digest()) | NAMED_TRACKS
