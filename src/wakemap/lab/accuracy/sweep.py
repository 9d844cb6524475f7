"""Does the same traffic give the same counts, however it was observed?

Each seed draws a harbour and one to three observers, whose craft may restart. Those that stand may
say less than their watch. Zones, gates, points and patterns along its lanes are held against the
truth: of the last half hour, of all the time for which any sensor watched them, and of some hours
of the day. Only those places are *fair* that a central count of the same batches gets within a
tenth. That count knows each sensor's true pace and water.
"""

from collections.abc import Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray

from wakemap import model, questions
from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.lab.accuracy import telling
from wakemap.lab.accuracy.observers import Observer
from wakemap.lab.accuracy.timetables import ASIDE_M, DAY_S, HOUR_S, Harbour, Lane

_TICK_S, _HALF_M, _LEAST_S, _LEAST_VESSELS, _STRETCHES = 10, 400, 900, 5, 40


class Question(NamedTuple):
    when: model.margins.When
    what: str
    places: Floats
    """(n, 2): a zone's corners, a gate's or a lane's ends, or a point."""
    truth: float

    def asked(self, present: model.FleetMap) -> tuple[float, Sequence[float]] | None:
        """The count and its margin. A lane has none unless it is one pattern."""
        its = present.during(self.when) if isinstance(self.when, str) else present.at(self.when)
        if self.what == "zone":
            zone = questions.zone(its, shapely.Polygon(self.places))
            return zone["vessels"], zone["margin"]
        if self.what == "gate":
            gate = questions.gate(its, shapely.LineString(self.places))
            return gate["rightward"], gate["margins"].rightward
        if self.what == "point":
            x, y = self.places.T
            density = its.density(x, y)
            return float(density[0]), its.density_margins(x, y, density).each()[0][:2]
        near = shapely.dwithin(
            shapely.LineString(self.places), shapely.points(its.cells.mean[:, :2]), _HALF_M / 2
        )
        if len(found := set(its.cells.pattern[near].tolist()) - {-1}) != 1:
            return None
        pattern = its.patterns[found.pop()]
        return pattern.vessels, its.margin(pattern.id)[:2]


class Answer(NamedTuple):
    seed: int
    sensors: str
    """The least that any of its harbour's sensors tells."""
    when: str
    what: str
    truth: float
    found: float
    margin: Sequence[float]

    @property
    def is_off(self) -> bool:
        return abs(self.found - self.truth) > self.truth / 4

    @property
    def holds(self) -> bool:
        return self.margin[0] <= self.truth <= self.margin[1]

    @property
    def is_wrong(self) -> bool:
        return self.is_off and not self.holds


class Case:
    def __init__(self, seed: int, ways: Sequence[telling.Way] = telling.WAYS) -> None:
        self.seed, rng = seed, np.random.default_rng(seed)
        self.harbour = harbour = Harbour.drawn(rng)
        self.observers = [
            Observer.drawn(rng, harbour, f"sensor {k}") for k in range(rng.integers(1, 4))
        ]
        sent = [
            (t, each, batch) for each in self.observers for t, batch in each.batches(rng, harbour)
        ]
        self._sent = [pair[1:] for pair in sorted(sent, key=lambda each: each[0])]
        self._restarts = set(rng.integers(len(sent), size=rng.choice([0, 3])).tolist())
        self.ways: dict[Observer, telling.Way] = {
            each: "states" if each.movement == "patrols" else ways[int(rng.integers(len(ways)))]
            for each in self.observers
        }
        self._ticks = np.arange(harbour.start_t + _TICK_S / 2, harbour.end_t, _TICK_S)
        weighed = (
            {name: getattr(batch, name) for name in ("t", "x", "y", "vx", "vy")}
            | {"seconds": np.full(len(batch), each.every_s / each.detects)}
            for each, batch in self._sent
        )
        rows = Batch.joined(list(weighed))
        self._rows = rows[np.hypot(rows.vx, rows.vy) > 2 * KNOT_M_S]

    @property
    def sensors(self) -> str:
        if "shares out" in (ways := set(self.ways.values())):
            return "Some share their vessels out"
        return "All state a watch" if ways == {"states"} else "Some say nothing, or are files"

    def batches(self) -> Iterator[tuple[str, Batch]]:
        """Each with its craft. Files come last."""
        for observer, batch in self._sent:
            yield from telling.live(observer, self.ways[observer], batch)
        for observer in (each for each, way in self.ways.items() if way == "comes as files"):
            own = [batch for each, batch in self._sent if each is observer]
            yield from telling.files(np.random.default_rng([self.seed, len(own)]), observer, own)

    def bodies(self) -> dict[str, bytes]:
        learners: dict[str, model.Learner] = {}
        fine: dict[str, bytes] = {}
        for number, (craft, batch) in enumerate(self.batches()):
            if len(batch) or batch.watch:
                if craft not in learners or number in self._restarts:
                    learners[craft] = model.Learner.resume(fine.get(craft, b""))
                fine[craft] = learners[craft].fold(batch)
        return fine

    def questions(self) -> Iterator[Question]:
        """The fair ones."""
        harbour, ticks = self.harbour, self._ticks
        times: dict[model.margins.When, NDArray[np.bool_]]
        times = {"present": ticks > harbour.end_t - HOUR_S / 2, "all": ticks > 0}
        for lane, (when, held) in product(harbour.lanes, times.items()):
            yield from self._of_lane(when, lane, held)
        for t in np.arange(harbour.start_t, harbour.end_t, HOUR_S)[1:24:5].tolist():
            times[t + HOUR_S / 2] = (ticks - t) % DAY_S < HOUR_S
        for lane, share, (when, held) in product(harbour.lanes, (0.3, 0.5, 0.7), times.items()):
            yield from self._of_place(when, lane, share * lane.length_m, held)

    def _of_lane(
        self, when: model.margins.When, lane: Lane, held: NDArray[np.bool_]
    ) -> Iterator[Question]:
        """Each of its stretches counts over the time for which that was watched."""
        edges_m, ticks = np.linspace(0, lane.length_m, _STRETCHES + 1), self._ticks
        spots = lane.start + lane.way * (edges_m[1:] + edges_m[:-1])[:, None] / 2
        seen = np.any([each.sees(ticks, spots) for each in self.observers], axis=0)
        passed = np.array([np.sort(lane.passing_t(m)).searchsorted(ticks) for m in edges_m])
        watched = (seen & held)[ever := seen.any(axis=1)]
        if ever.any() and _TICK_S * watched.sum(axis=1).min() >= _LEAST_S:
            truth = np.average(-np.diff(passed, axis=0)[ever], axis=1, weights=watched).sum()
            if truth >= 0.5:
                ends = lane.start + lane.way * edges_m[[0, -1]]
                yield Question(when, "pattern", np.column_stack([ends.real, ends.imag]), truth)

    def _of_place(
        self, when: model.margins.When, lane: Lane, along_m: float, held: NDArray[np.bool_]
    ) -> Iterator[Question]:
        """`held` says which ticks the question is about."""
        middle, ticks, rows = lane.start + lane.way * along_m, self._ticks, self._rows
        spots = middle + lane.way * _HALF_M * np.linspace(-0.8, 0.8, 5)[:, None]
        sensors = np.sum([each.sees(ticks, spots) for each in self.observers], axis=0) * held
        watched = sensors[2] > 0

        def tick(t: Floats) -> NDArray[np.intp]:
            return ticks.searchsorted(t - _TICK_S / 2)

        crossed_t = lane.passing_t(along_m)
        crossings = np.append(watched, False)[tick(crossed_t[crossed_t > ticks[0]])].sum()
        if _TICK_S * (sensors > 0).sum(axis=1).min() < _LEAST_S or crossings < _LEAST_VESSELS:
            return
        came, went = (
            np.sort(lane.passing_t(along_m + m)).searchsorted(ticks) for m in (-_HALF_M, _HALF_M)
        )
        vessels, flow = (came - went)[watched].mean(), crossings * HOUR_S / _TICK_S / watched.sum()

        z = (rows.x + 1j * rows.y - middle) / lane.way / _HALF_M
        inside = (abs(z.real) < 1) & (abs(z.imag) < 1) & held[tick(rows.t)]
        rows, spot = rows[inside], (2.5 * (z.real[inside] + 1)).astype(int)
        counted = rows.seconds / (_TICK_S * sensors.sum(axis=1)[spot])
        outline = middle + lane.way * _HALF_M * np.array(
            [0, -1j, 1j, -1 - 1j, 1 - 1j, 1 + 1j, -1 + 1j]
        )
        points = np.column_stack([outline.real, outline.imag])
        if abs(counted.sum() / vessels - 1) < 0.1:
            yield Question(when, "zone", points[3:], vessels)
            peak = 1e6 * vessels / (2 * _HALF_M * ASIDE_M * np.sqrt(2 * np.pi))
            yield Question(when, "point", points[:1], peak)
        if abs(counted @ np.hypot(rows.vx, rows.vy) * HOUR_S / 2 / _HALF_M / flow - 1) < 0.1:
            yield Question(when, "gate", points[1:3], flow)


def answered(
    seed: int, sensors: str, bodies: dict[str, bytes], asked: Sequence[Question]
) -> list[Answer]:
    present = model.Fuser().fuse(bodies)
    return [
        Answer(seed, sensors, when if isinstance(when, str) else "at", what, truth, *found)
        for question in asked
        for when, what, _, truth in [question]
        if (found := question.asked(present))
    ]


def answers(seed: int, ways: Sequence[telling.Way] = telling.WAYS) -> list[Answer]:
    case = Case(seed, ways)
    return answered(seed, case.sensors, case.bodies(), list(case.questions()))


def table(found: Sequence[Answer], by: Sequence[str] = ("sensors", "when")) -> str:
    """In Markdown, with a row for each value of some fields. A width is a share of the truth."""
    heads = "Answers", "Over a quarter off", "Median error", "Margins that hold", "Wrong", "Width"
    lines = [(*map(str.capitalize, by), *heads), ("---",) * (len(by) + len(heads))]
    keys = [tuple(getattr(each, name) for name in by) for each in found]
    for key in sorted(set(keys)):
        own = [each for each, its in zip(found, keys, strict=True) if its == key]
        off, holds, wrong = np.mean([(a.is_off, a.holds, a.is_wrong) for a in own], axis=0)
        error, width = np.median(
            [np.divide((abs(a.found - a.truth), np.ptp(a.margin)), a.truth) for a in own], axis=0
        )
        shares = (f"{share:.1%}" for share in (off, error, holds, wrong))
        lines.append((*key, str(len(own)), *shares, f"{width:.2f}"))
    return "\n".join(f"|{'|'.join(line)}|" for line in lines)
