"""Does the same traffic give the same counts, however it was observed?

Each seed draws a harbour and one to three observers, whose craft may restart. Zones and gates along
its lanes are held against the truth: of the last half hour, of all the time for which any sensor
watched them, and of some hours of the day. Only those are *fair* that a central count of the same
batches gets within a tenth. That count knows each sensor's true pace and water.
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
from wakemap.lab.accuracy.observers import Observer
from wakemap.lab.accuracy.timetables import DAY_S, HOUR_S, Harbour, Lane

_TICK_S, _HALF_M, _LEAST_S, _LEAST_VESSELS = 10, 400, 900, 5


class Answer(NamedTuple):
    seed: int
    when: str
    what: str
    truth: float
    found: float
    margin: tuple[float, float]
    stands: bool
    """Whether no sensor of its harbour moves."""

    @property
    def is_off(self) -> bool:
        return abs(self.found - self.truth) > self.truth / 4

    @property
    def holds(self) -> bool:
        return self.margin[0] <= self.truth <= self.margin[1]


class Case:
    def __init__(self, seed: int) -> None:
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
        self._ticks = np.arange(harbour.start_t + _TICK_S / 2, harbour.end_t, _TICK_S)
        weighed = (
            {name: getattr(batch, name) for name in ("t", "x", "y", "vx", "vy")}
            | {"seconds": np.full(len(batch), each.every_s / each.detects)}
            for each, batch in self._sent
        )
        rows = Batch.joined(list(weighed))
        self._rows = rows[np.hypot(rows.vx, rows.vy) > 2 * KNOT_M_S]

    def learned(self) -> model.FleetMap:
        learners: dict[str, model.Learner] = {}
        fine: dict[str, bytes] = {}
        for number, (observer, batch) in enumerate(self._sent):
            if (craft := observer.craft) not in learners or number in self._restarts:
                learners[craft] = model.Learner.resume(fine.get(craft, b""))
            fine[craft] = learners[craft].fold(batch)
        return model.Fuser().fuse(fine)

    def answers(self) -> list[Answer]:
        """The fair ones."""
        present, harbour, ticks = self.learned(), self.harbour, self._ticks
        stands = all(each.movement in ("stands", "drifts") for each in self.observers)
        times = [
            ("present", present, ticks > harbour.end_t - HOUR_S / 2),
            ("all", present.during("all"), ticks > 0),
        ]
        for t in np.arange(harbour.start_t, harbour.end_t, HOUR_S)[1:24:5].tolist():
            times.append(("at", present.at(t + HOUR_S / 2), (ticks - t) % DAY_S < HOUR_S))
        return [
            Answer(self.seed, when, *found, stands)
            for lane, share, (when, its, held) in product(harbour.lanes, (0.3, 0.5, 0.7), times)
            for found in self._asked(its, lane, share * lane.length_m, held)
        ]

    def _asked(
        self, its: model.FleetMap, lane: Lane, along_m: float, held: NDArray[np.bool_]
    ) -> Iterator[tuple[str, float, float, tuple[float, float]]]:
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
            [-1j, 1j, -1 - 1j, 1 - 1j, 1 + 1j, -1 + 1j]
        )
        points = np.column_stack([outline.real, outline.imag])
        if abs(counted.sum() / vessels - 1) < 0.1:
            zone = questions.zone(its, shapely.Polygon(points[2:]))
            yield "zone", vessels, zone["vessels"], zone["margin"]
        if abs(counted @ np.hypot(rows.vx, rows.vy) * HOUR_S / 2 / _HALF_M / flow - 1) < 0.1:
            gate = questions.gate(its, shapely.LineString(points[:2]))
            yield "gate", flow, gate["rightward"], gate["margins"].rightward


def answers(seed: int) -> list[Answer]:
    return Case(seed).answers()


def table(found: Sequence[Answer]) -> str:
    """In Markdown. A margin's width is a share of the truth."""
    lines = [
        "|When|Fair answers|Over a quarter off|Median error|Margins that hold|Width|If all stand|",
        "|---" * 7 + "|",
    ]
    for when in dict.fromkeys(each.when for each in found):
        own = [each for each in found if each.when == when]
        off, holds = np.mean([(each.is_off, each.holds) for each in own], axis=0)
        error = np.median([abs(each.found / each.truth - 1) for each in own])
        width, standing = (
            np.median([np.ptp(each.margin) / each.truth for each in some] or [np.nan])
            for some in (own, [each for each in own if each.stands])
        )
        cells = f"{off:.1%}|{error:.1%}|{holds:.1%}|{width:.2f}|{standing:.2f}"
        lines.append(f"|{when}|{len(own)}|{cells}|")
    return "\n".join(lines)
