"""Scores a map's answers against a world's truth, through nothing but the public queries.

Fresh vessels are classified as a user would: by weight * N(velocity | mean, cov) over the
candidates, for one row or multiplied along a pass. The same rule, given the true fields, is the
*ideal* beside each figure: where patterns coincide, as on a fork's trunk, it is well below 1.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.special import comb, softmax

from wakemap.area import Floats
from wakemap.lab.accuracy.answers import Answers, Source
from wakemap.lab.accuracy.counts import Counter, Counts
from wakemap.lab.worlds import Passes, World
from wakemap.lab.worlds.flows import Ints
from wakemap.library.likelihood import squared_distance

CHI2_95 = -2 * np.log(0.05)
"""The 95% point of a squared Mahalanobis distance in two dimensions."""
MATCH = 0.8
"""A listed pattern is a true one if they share this much of each other's decidable passes."""
_ABSENT = -20.0
"""The log density that a row gives a pattern which is not offered there, or is far off."""


class Score(msgspec.Struct):
    at_s: float
    true_patterns: int
    listed: int
    matched: int
    exact: bool
    ari_row: float
    ari_row_ideal: float
    ari_pass: float
    ari_pass_ideal: float
    rmse_m_s: float
    coverage: float
    mean_coverage: float
    unanswered: float
    """The share of rows with no candidate. They count in no RMSE or coverage."""
    faults: list[str]
    central_rmse_m_s: float | None = None
    counts: Counts | None = None
    """None where a lane is born, since there is then no steady truth."""


@dataclass(frozen=True)
class _Reading:
    """What a user concludes from some answers. Class 0 is "no pattern"; class i + 1 is ids[i]."""

    candidate: Ints
    """(rows, classes): the index of that candidate, or -1."""
    by_row: Ints
    by_pass: Ints
    confidence: Floats

    @classmethod
    def of(cls, answers: Answers, passes: Passes) -> "_Reading":
        shape = (len(passes.xy), len(answers.ids) + 1)
        cell = (answers.point, answers.pattern + 1)
        candidate, log_density = np.full(shape, -1), np.full(shape, -np.inf)
        candidate[cell] = np.arange(len(answers.point))
        log_density[cell] = answers.log_densities(passes.velocity)
        total = np.zeros((passes.vessel.max() + 1, shape[1]))
        np.add.at(total, passes.vessel, np.maximum(log_density, _ABSENT))
        # A pass's rows share one vessel's own speed, so together they are as sure as one row.
        confidence = softmax(total / np.bincount(passes.vessel)[:, None], axis=1).max(axis=1)
        return cls(candidate, log_density.argmax(axis=1), total.argmax(axis=1), confidence)


class Exam:
    """A set of fresh vessels, and the truth about them."""

    def __init__(self, world: World, at_s: float, passes: Passes | None = None) -> None:
        self.at_s, self.passes = at_s, passes or world.fresh(at_s)
        self._alive = np.unique(self.passes.pattern)
        self._truth = self.passes.pattern[np.unique(self.passes.vessel, return_index=True)[1]]
        self._ideal = _Reading.of(true_answers(world, self.passes), self.passes)
        right = self._ideal.by_pass == self._truth + 1
        self.decidable = right & (self._ideal.confidence > 0.9)
        # A pattern that is never clear, such as a rare one inside a dense one, must still count.
        never_clear = ~np.isin(self._truth, self._truth[self.decidable])
        self.decidable |= never_clear

    def score(self, source: Source) -> Score:
        passes, answers = self.passes, source(self.passes.xy)
        reading = _Reading.of(answers, passes)
        partner, overlap = self._pair(reading)
        # A row is held against its own pattern's partner, or else the candidate that suits it.
        rows = np.arange(len(passes.xy))
        own = np.where(partner > 0, partner, 0)[passes.pattern]
        offered = (own > 0) & (reading.candidate[rows, own] >= 0)
        used = reading.candidate[rows, np.where(offered, own, reading.by_row)]
        answered = used >= 0
        used = used[answered]
        error = passes.mean[answered] - answers.mean[used]
        miss = passes.velocity[answered] - answers.mean[used]
        matched = int((overlap[self._alive] >= MATCH).sum())
        return Score(
            at_s=self.at_s,
            true_patterns=len(self._alive),
            listed=len(answers.ids),
            matched=matched,
            exact=matched == len(self._alive) == len(answers.ids),
            ari_row=adjusted_rand(passes.pattern, reading.by_row),
            ari_row_ideal=adjusted_rand(passes.pattern, self._ideal.by_row),
            ari_pass=adjusted_rand(self._truth, reading.by_pass),
            ari_pass_ideal=adjusted_rand(self._truth, self._ideal.by_pass),
            rmse_m_s=_mean((error**2).sum(axis=1)) ** 0.5,
            coverage=_mean(squared_distance(miss, answers.cov[used]) <= CHI2_95),
            mean_coverage=_mean(squared_distance(error, answers.mean_cov[used]) <= CHI2_95),
            unanswered=1 - _mean(answered),
            faults=self._faults(reading, overlap, answers.ids),
        )

    def lists(self, source: Source, pattern: int) -> bool:
        """Whether one listed pattern is mostly this true one, and covers most of it."""
        return bool(self._pair(_Reading.of(source(self.passes.xy), self.passes))[1][pattern] > 0.5)

    def _table(self, reading: _Reading) -> Ints:
        table = np.zeros((self._ideal.candidate.shape[1] - 1, reading.candidate.shape[1]), int)
        np.add.at(table, (self._truth[self.decidable], reading.by_pass[self.decidable]), 1)
        return table

    def _pair(self, reading: _Reading) -> tuple[Ints, Floats]:
        """Each true pattern's class, one to one, and the lesser of their recall and precision."""
        table = self._table(reading)
        size = np.maximum(table.sum(axis=1)[:, None], table.sum(axis=0))
        shared = (table / np.maximum(size, 1))[:, 1:]
        true, listed = linear_sum_assignment(shared, maximize=True)
        partner, overlap = np.zeros(len(table), np.int64), np.zeros(len(table))
        overlap[true] = shared[true, listed]
        partner[true] = np.where(overlap[true] > 0, listed + 1, 0)
        return partner, overlap

    def _faults(self, reading: _Reading, overlap: Floats, ids: list[str]) -> list[str]:
        table, names, faults = self._table(reading), ["none", *ids], []
        for true in self._alive[overlap[self._alive] < MATCH]:
            parts = [
                f"{table[true, c] / table[true].sum():.0%} in {names[c]}"
                f" ({table[true, c] / table[:, c].sum():.0%} of it)"
                for c in np.argsort(-table[true])[:3]
                if table[true, c] > 0.05 * table[true].sum()
            ]
            faults.append(f"true pattern {true}: {', '.join(parts)}")
        main = set(table.argmax(axis=1)[self._alive].tolist())
        if extra := [name for c, name in enumerate(ids, 1) if c not in main]:
            faults.append(
                f"{len(extra)} listed are the main part of nothing: {' '.join(extra[:6])}"
            )
        return faults


def score_map(world: World, at_s: int, present: Source, long_run: Source) -> Score:
    score = Exam(world, at_s).score(present)
    if world.recipe.birth_s is None:
        score.counts = Counter(world, at_s).score(long_run, present)
    return score


def true_answers(world: World, passes: Passes) -> Answers:
    """The candidates that a map would give if it knew the fields, the spreads and the noise."""
    flows, patterns = world.flows, np.arange(len(world.flows))
    traffic = np.column_stack([flows.density(int(k), passes.xy) for k in patterns])
    traffic *= world.vessel_counts * np.isin(patterns, passes.pattern)
    # Position noise and weaving can put a vessel just outside its lane.
    traffic[np.arange(len(traffic)), passes.pattern] += 1e-12
    point, pattern = np.nonzero(traffic)
    mean = flows.velocity(pattern, passes.xy[point])
    along = mean * flows.spread[pattern, None]
    across = mean[:, ::-1] * (-1, 1) * np.hypot(world.weave, world.sheer)
    cov = along[:, :, None] * along[:, None] + across[:, :, None] * across[:, None]
    cov += (passes.noise_m_s[point, None, None] ** 2 + world.recipe.bias_m_s**2) * np.eye(2)
    weight = traffic[point, pattern] / traffic.sum(axis=1)[point]
    return Answers([str(k) for k in patterns], point, pattern, weight, mean, cov, 1e-9 * cov)


def adjusted_rand(a: Ints, b: Ints) -> float:
    """Hubert and Arabie's index of two labellings by integers from 0."""
    both, in_a, in_b = (
        comb(np.bincount(labels), 2).sum() for labels in (a * (b.max() + 1) + b, a, b)
    )
    chance = in_a * in_b / comb(len(a), 2)
    most = (in_a + in_b) / 2
    return 1.0 if most == chance else float((both - chance) / (most - chance))


def _mean(values: np.ndarray) -> float:
    return float(values.mean()) if len(values) else float("nan")
