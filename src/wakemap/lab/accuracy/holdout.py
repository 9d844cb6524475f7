"""Scores the map on real traffic: the log predictive density of vessels that it never saw.

Both the map and the per-cell mixtures are given the same *background*, one mixture fitted to all
moving training rows. It stands in wherever either has no answer, and takes a share `floor` of
every other answer.
"""

import itertools
import multiprocessing
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from wakemap import model
from wakemap.area import KNOT_M_S, Area, Floats
from wakemap.batch import Batch
from wakemap.errors import WakemapError
from wakemap.feeder.watches import Stretch
from wakemap.lab.accuracy import cells
from wakemap.lab.accuracy.answers import Answers, Source, from_map
from wakemap.lab.accuracy.offline import OfflineFleet
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.accuracy.voyages import Passage, Voyages, VoyageScore
from wakemap.library.likelihood import by_point
from wakemap.readers import read_file

FLOORS = (0.01, 0.0, 0.1)
"""The first is the headline. Without a floor, a few wild rows can decide the result."""
_TRAINING_SHARE = 0.7
_LEAST_ROWS = 100
_VESSEL_BITS = 0xFFFF_FFFF
"""The reader breaks a track at a jump by changing only the higher bits of its id."""


class HoldoutScore(msgspec.Struct):
    seed: int
    rows: int
    patterns: int
    unanswered: float
    nats: list[float]
    """The mean log density of velocity in m/s, for each of FLOORS."""
    cell_nats: list[float] | None = None
    voyages: VoyageScore | None = None
    """Of the training vessels."""
    ids_kept: list[float] = []
    """For each later day, the share of those vessels' rows that kept the id that they had."""
    passages: list[Passage] = []


@dataclass(frozen=True)
class Split:
    seed: int
    training: Batch
    """Every row of the training vessels, at rest or moving."""
    test: Floats
    """x, y, vx, vy of the other vessels, where they move inside the area."""
    background: Floats

    @classmethod
    def of(cls, rows: Batch, area: Area, seed: int) -> "Split":
        if rows.track is None:
            raise WakemapError("The file has no vessel ids, so it cannot be split by vessel.")
        ids, vessel = np.unique(rows.track & _VESSEL_BITS, return_inverse=True)
        rank = np.random.default_rng(seed).permutation(len(ids))
        trains = rank[vessel] < round(_TRAINING_SHARE * len(ids))
        training, test = rows[trains], _moving(rows[~trains])
        test, seen = test[area.distance_m(test[:, 0], test[:, 1]) == 0], _moving(training)
        if min(len(seen), len(test)) < _LEAST_ROWS:
            raise WakemapError(
                f"Split {seed} has {len(seen)} moving rows to train on and {len(test)} in the area"
                f" to test on. Each needs {_LEAST_ROWS}: give a longer file, or another --centre."
            )
        background = cells.fit_mixture(seen[:, 2:], 16, 0.1)
        return cls(seed, training, test, background.score_samples(test[:, 2:]))

    def log_densities(self, answers: Answers) -> Floats:
        """Of each test row, or NaN where the map has no answer."""
        return by_point(answers.log_densities(self.test[:, 2:]), answers.point, len(self.test))

    def score(self, source: Source) -> HoldoutScore:
        answers = source(self.test[:, :2])
        own, patterns = self.log_densities(answers), len(answers.ids)
        return HoldoutScore(
            self.seed, len(own), patterns, np.isnan(own).mean().item(), self.nats(own)
        )

    def nats(self, log_density: Floats) -> list[float]:
        own = np.where(np.isnan(log_density), self.background, log_density)
        with np.errstate(divide="ignore"):
            mixed = [np.logaddexp(own + np.log1p(-f), self.background + np.log(f)) for f in FLOORS]
        return [float(values.mean()) for values in mixed]


def load(
    path: Path, size_m: float, centre: tuple[float, float] | None = None
) -> tuple[Batch, Area]:
    """The file's rows, in a square that is by default centred on the moving traffic."""
    if centre is None:
        reports = read_file(path).reports
        moving = reports[np.hypot(reports.vx, reports.vy) >= KNOT_M_S]
        if not len(moving):
            raise WakemapError(f"{path}: no vessel in it moves at a knot or more.")
        middle = np.quantile([moving.east, moving.north], (0.02, 0.98), axis=1).mean(axis=0)
        centre = tuple(middle.tolist()) if reports.in_degrees else (Area().lon, Area().lat)
    area = Area(*centre, size_m, size_m)
    return read_file(path, area).reports.in_area(area), area


def days(rows: Batch) -> list[Batch]:
    day = rows.t // 86_400
    return [rows[day == each] for each in np.unique(day)]


def learn_offline(
    files: Sequence[Batch],
    craft: int,
    processes: int = 1,
    periods: Sequence[model.Period] = ("all",),
) -> Iterator[Source]:
    """The map of each period after each file, which is shared out as `wakemap feed` does."""
    ledger: list[Stretch] = []
    shares = [share_out(rows, craft, ledger=ledger) for rows in files]

    def traffic(indices: Sequence[int]) -> Iterator[list[tuple[int, Batch]]]:
        for share in shares:
            for step in range(max(map(len, share))):
                yield [(index, share[index][step]) for index in indices if step < len(share[index])]

    with OfflineFleet(craft, traffic, processes) as fleet:
        for share in shares:
            for _ in range(max(map(len, share))):
                fleet.step()
            fleet.settle()
            fleet_map = model.Fuser().fuse(fleet.bodies)
            yield from (from_map(fleet_map.during(period)) for period in periods)


def score_split(
    split: Split, sources: Iterator[Source], waterways: Mapping[str, Floats]
) -> HoldoutScore:
    """`sources` are the maps after each part of the training rows. The last is the one scored."""
    voyages, kept, before = Voyages(split.training), [], np.zeros(0, str)
    for source in sources:
        answers, score = source(voyages.xy), split.score(source)
        labels = voyages.labels(answers)
        ids = np.array([*answers.ids, ""])[labels]
        if (before != "").any():
            kept.append(float((ids == before)[before != ""].mean()))
        before = ids
    score.voyages, score.ids_kept = voyages.score(labels), kept
    for name, at in waterways.items():
        score.passages += voyages.passages(labels, answers.ids, name, at)
    return score


def best_cells(splits: Sequence[Split], processes: int = 1) -> tuple[list[cells.Setting], Floats]:
    """For each floor, the best setting on the test rows, and its nats: (splits, floors)."""
    jobs = list(itertools.product(splits, cells.CELLS_M, cells.REGULARISERS))
    nats: dict[cells.Setting, list[list[float]]] = {}
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        for result in pool.map(_cell_nats, *zip(*jobs, strict=True)):
            for setting, values in result.items():
                nats.setdefault(setting, []).append(values)
    table = np.array(list(nats.values()))
    best = table.mean(axis=1).argmax(axis=0)
    return [list(nats)[i] for i in best], table[best, :, np.arange(len(FLOORS))].T


def _cell_nats(split: Split, cell_m: int, regulariser: float) -> dict[cells.Setting, list[float]]:
    found = cells.cell_log_densities(_moving(split.training), split.test, cell_m, regulariser)
    return {setting: split.nats(log_density) for setting, log_density in found.items()}


def _moving(rows: Batch) -> Floats:
    table = np.column_stack([rows.x, rows.y, rows.vx, rows.vy])
    # A report of exactly one knot counts, however its two components were rounded.
    return table[np.hypot(rows.vx, rows.vy) >= KNOT_M_S - 1e-9]
