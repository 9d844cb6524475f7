"""Turns what a live source gave into batches that say what was watched.

AIS watches the squares that its feed owns. A radar or a camera watches a disc about the craft, of
the stated range or else as far as its targets show; without a position, the hull of its targets.
Each host that sends targets is a radar of its own.

No sentence tells a radar in standby from one that sees empty water. So its watch ends if three
vessels vanish in plain sight. Its source is named `guessed`, which puts any other standby into the
margins.

No other feed hears a recording, so that neither owns water nor leaves any of its rows to an owner.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import groupby

import numpy as np
import shapely
from msgspec import structs

from wakemap.area import KNOT_M_S, MARGIN_M, Area, Floats
from wakemap.batch import MAX_ROWS, Batch, Disc, Watch, Water
from wakemap.client import body_of
from wakemap.feeder import hearing, shapes
from wakemap.feeder.ages import stamp, uptime_s
from wakemap.feeder.backlog import Entry
from wakemap.feeder.ownership import Owner, Ownership, Span
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.vigil import Step, Vigil
from wakemap.feeder.watches import BUSY_VESSELS, WELL_WITHIN
from wakemap.readers import Skipped, nmea
from wakemap.readers.tracks import Tracker

_STEP_S = 10.0
"""The most time that one position of the craft stands for, and that a watch goes unsaid."""
_REVISE_S = 30.0
_DOUBTED_S = 35.0
"""A receiver that has heard no vessel for so long may be dead, so it only assumes its water."""
_HISTORY_S = 900.0
"""A pipe whose rows are dated so far from now is a recording, however slowly they come."""
_MOST_SQUARES, _MOST_LISTENED_S, _LONGEST_S = 16_384, 255, 86_400.0
_RING_M = 50.0


class _Radar:
    def __init__(self, area: Area, range_m: float | None) -> None:
        self._area, self._range_m, self._vigil = area, range_m, Vigil()
        self._has_been_placed = False
        self._rings: Counter[int] = Counter()
        self._hull = shapely.Polygon()
        self._in_sight_s: dict[int, float] = {}
        """When it saw the vessels of its last sweep that were under way well within its range."""

    def look(
        self, rows: Batch, heard_s: Floats, step: Step, runs: bool | None
    ) -> Iterator[tuple[Span, Water]]:
        self._has_been_placed |= step.at is not None
        is_early = step.until_s - self._vigil.until_s < _STEP_S
        is_lost = step.at is None and self._has_been_placed
        if not len(rows) and (is_early or is_lost or runs is None):
            return
        is_stated = self._range_m is not None and self._vigil.row_s == -np.inf
        runs = runs and len(self._in_sight_s) < BUSY_VESSELS  # Or it has gone to standby.
        for span in self._vigil.watch(rows, heard_s, step, runs or is_stated):
            if water := self._water(span.rows, step.at):
                self._note_sight(span.rows, water)
                yield span, water

    def _note_sight(self, rows: Batch, water: Water) -> None:
        if len(rows) and isinstance(water, Disc):
            is_near = np.hypot(rows.x - water.x, rows.y - water.y) < WELL_WITHIN * water.range_m
            is_near &= np.hypot(rows.vx, rows.vy) >= KNOT_M_S
            now_s = self._vigil.row_s
            seen_s = np.where(is_near, now_s - (rows.t.max() - rows.t), -np.inf).tolist()
            known = self._in_sight_s | dict(
                zip(np.asarray(rows.track).tolist(), seen_s, strict=True)
            )
            self._in_sight_s = {key: s for key, s in known.items() if now_s - s < _STEP_S}

    def _water(self, rows: Batch, at: complex | None) -> Water | None:
        if at is None:
            known = shapely.Polygon() if self._has_been_placed else self._hull
            self._hull = shapes.hull(rows.x, rows.y, known)
            return shapes.polygon(shapes.around(self._hull, self._area))
        away_m = abs(rows.x + 1j * rows.y - at)
        self._rings.update((away_m // _RING_M + 1).tolist())
        rings, counts = np.array([(0, 0), *sorted(self._rings.items())]).T
        usual_m = _RING_M * rings[counts.cumsum().searchsorted(shapes.IN_RANGE * counts.sum())]
        range_m = self._range_m or float(max(usual_m, away_m.max(initial=0)))
        return Disc(at.real, at.imag, min(range_m, MARGIN_M)) if range_m else None


class Lookout:
    def __init__(
        self,
        area: Area,
        source: str,
        range_m: float | None,
        skipped: Skipped,
        is_pipe: bool = False,
    ) -> None:
        self._is_pipe, self._is_history = is_pipe, False
        self._area, self._source, self._range_m, self._skipped = area, source, range_m, skipped
        self.tracker, self.ownership = Tracker(), Ownership()
        self.rejected = 0
        """Rows that no craft would take."""
        self._hearing, self._ais = hearing.Hearing(area), Vigil()
        self._radars = defaultdict[int, _Radar](lambda: _Radar(area, range_m))
        self._revised_s = -np.inf
        self._unsent: list[Span] = []

    @property
    def kept_rows(self) -> int:
        return sum(len(span.rows) for span in self.ownership.kept)

    def take(
        self, entries: Sequence[tuple[float, Entry]], owners: Sequence[Owner], is_ending: bool
    ) -> list[Parcel]:
        """The entries go on from the last ones, each with its uptime."""
        parcels = []
        for _, step in groupby(entries, lambda entry: entry[0] // _STEP_S):
            parcels += self._step(list(step))
        if self._is_recording:  # Its first rows may have passed for live ones.
            self._unsent += self.ownership.stop([])
        else:
            self._unsent += self.ownership.step(uptime_s(), self._grades(), owners)
        if is_ending:
            self._unsent += self.ownership.stop(owners)
        return parcels + self._due()

    def _step(self, entries: list[tuple[float, Entry]]) -> list[Parcel]:
        heard = [(at_s, row, entry.radar) for at_s, entry in entries for row in entry.rows]
        heard.sort(key=lambda one: one[1][0])
        reports = replace(
            nmea.to_reports([row for _, row, _ in heard]), place=np.arange(len(heard))
        )
        reports = self.tracker.follow(reports.acceptable(self._area, self._skipped))
        self.rejected += len(heard) - len(reports)
        rows, is_ais = reports.in_area(self._area), np.asarray(reports.ais, bool)
        heard_s, radar = (np.array([its[k] for its in heard])[reports.place] for k in (0, 2))
        last = entries[-1][1]
        if self._is_pipe and len(rows):
            self._is_history = bool(abs(rows.t.max() - last.heard[2]) > _HISTORY_S)
        at = self._place(last.position)
        step = Step(entries[0][0], entries[-1][0], last.silent_s, at, self._is_history)
        parcels = self._hear(rows[is_ais], heard_s[is_ais], step)
        for number, (position, silent_s) in enumerate(last.radars or [(last.position, 0.0)]):
            its = ~is_ais & (radar == number)
            then = step._replace(silent_s=max(silent_s, step.silent_s), at=self._place(position))
            runs = last.radar_runs and silent_s < _STEP_S
            for span, water in self._radars[number].look(rows[its], heard_s[its], then, runs):
                parcels += self._parcels(span, water, f"guessed radar{number or ''}")
        return parcels

    def _place(self, position: tuple[float, float] | None) -> complex | None:
        if position is None:
            return None
        x, y = self._area.to_xy(*position)
        return complex(x, y) if self._area.distance_m(x, y) < MARGIN_M else None

    @property
    def _is_recording(self) -> bool:
        return self._is_history or self._ais.pace.is_replay

    def _hear(self, rows: Batch, heard_s: Floats, step: Step) -> list[Parcel]:
        vigil, parcels = self._ais, []
        for span in vigil.watch(rows, heard_s, step, runs=False):
            if (age_s := span.rows.age_s) is None:
                self._hearing.hear(span.rows, step.at, span.rows.t)
            else:
                listened_s = (vigil.until_s - vigil.began_s - age_s).clip(0)
                began_s = vigil.began_s + vigil.gained_s
                seconds = self._hearing.hear(span.rows, step.at, listened_s, began_s)
                span.rows = replace(span.rows, seconds=seconds)
            if age_s is None or vigil.until_s - self._revised_s >= _REVISE_S:
                self._hearing.revise()
                self._revised_s = vigil.until_s
            span.squares = set(self._hearing.grades)
            if self._is_recording:
                water = hearing.water(sorted(span.squares)[:_MOST_SQUARES])
                parcels += self._parcels(span, water, "ais")
            else:
                self.ownership.kept.append(span)
        return parcels

    def _grades(self) -> hearing.Grades:
        if self._ais.until_s - self._ais.row_s > _DOUBTED_S:
            return dict.fromkeys(self._hearing.grades, hearing.ASSUMED)
        return self._hearing.grades

    def _due(self) -> list[Parcel]:
        spans, self._unsent = list(joined(self._unsent)), []
        if spans and not len(spans[-1].rows) and spans[-1].seconds < _STEP_S:
            self._unsent.append(spans.pop())
        parcels, owned = [], self.ownership.owned
        for span in spans:
            squares = sorted(span.squares)[:_MOST_SQUARES]
            water = hearing.water(squares)
            if span.until_s == self._ais.until_s and span.squares == owned.keys():
                listened_s = min(int(span.until_s - self._ais.unbroken_s), _MOST_LISTENED_S)
                grades = tuple(owned[square] for square in squares)
                water = structs.replace(water, grades=grades, listened_s=listened_s)
            parcels += self._parcels(span, water, "ais")
        return parcels

    def _parcels(self, span: Span, water: Water, sensor: str) -> list[Parcel]:
        age_s = None if span.rows.age_s is None else 0.0
        source, is_ais = f"{sensor} {self._source}", sensor == "ais"
        watch = Watch(span.t, min(span.seconds, _LONGEST_S), water, source, is_ais, age_s)
        body = body_of(replace(span.rows, watch=watch))
        return Parcel("", body | {"heard": stamp(uptime_s() - span.until_s)}).cut(MAX_ROWS)


def joined(spans: list[Span]) -> Iterator[Span]:
    """In order of time. Those of one water that follow each other become one."""
    runs: dict[tuple[object, float], list[Span]] = {}
    for span in sorted(spans, key=lambda span: span.until_s):
        kind = frozenset(span.squares), span.rows.age_s is None
        before = runs.pop((kind, span.from_s), [])
        runs.setdefault((kind, span.until_s), []).extend([*before, span])
    for run in runs.values():
        last, parts = run[-1], [span.rows.columns() for span in run]
        for span, part in zip(run, parts, strict=True):
            if "age_s" in part:
                part["age_s"] = part["age_s"] + last.until_s - span.until_s
        seconds = sum(span.seconds for span in run)
        yield replace(last, from_s=run[0].from_s, rows=Batch.joined(parts), seconds=seconds)
