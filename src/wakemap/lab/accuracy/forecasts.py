"""Scores forecasts of unseen vessels, beside dead reckoning and a central search."""

import time
from typing import NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree
from scipy.stats import multivariate_normal

from wakemap.area import Floats
from wakemap.client import Operator
from wakemap.errors import WakemapError
from wakemap.replies import Forecast
from wakemap.tracks import MAX_VESSELS, REST_M_S, Tracks, columns, speeds

SECONDS = np.array([120.0, 300.0, 600.0, 1200.0])
TEN_MINUTES = 2
_SILENCE_S, _OFF_WATER_M, _NEIGHBOURS, _DRAWS = 400, 150, 15, 200


class ForecastScore(msgspec.Struct):
    """A list has an entry for each of SECONDS. All else is of ten minutes."""

    questions: int
    median_m: list[float]
    reckoned_m: list[float]
    """Dead reckoning's median."""
    central_m: list[float]
    """That of a search of all the training rows for the most alike."""
    mean_ratio: list[float]
    """To dead reckoning's."""
    nats: float
    """The mean log density of the true place, per square kilometre."""
    in_50: float
    in_90: float
    """The shares that lie in the smallest regions of that chance."""
    off_water: float
    """The share of best guesses that are far from any track."""
    one_s: float
    thousand_s: float
    """For a call of so many vessels."""


class Trial(NamedTuple):
    reports: Floats
    """As `Tracks.up_to` gives them."""
    moved: Floats
    """(2, times, n): how far each vessel then went, or NaN where that is not known."""

    @classmethod
    def of(cls, tracks: Tracks, most: int, allowed: NDArray[np.bool_] | None = None) -> Self:
        """Of vessels that were seen five minutes later. By default, of any that are under way."""
        moved = moves(tracks)
        allowed = speeds(tracks.table) > 2 * REST_M_S if allowed is None else allowed
        rows = np.flatnonzero(allowed & np.isfinite(moved[0, 1]))
        rows = np.random.default_rng(0).permutation(rows)[:most]
        return cls(tracks.up_to(rows), moved[..., rows])

    @property
    def reckoned(self) -> Floats:
        return self.reports[:, -1, 3:].T[:, None] * SECONDS[:, None]

    def errors_m(self, guess: Floats) -> np.ma.MaskedArray:
        return np.ma.masked_invalid(np.hypot(*(guess - self.moved)))

    def medians_m(self, guess: Floats) -> list[float]:
        return list(np.ma.median(self.errors_m(guess), axis=1).filled(np.nan).tolist())


def moves(tracks: Tracks) -> Floats:
    """As `Trial.moved`, from every row."""
    (t, *place), every = tracks.table.T[:3], np.arange(len(tracks.table))
    before = np.array([tracks.latest(every, later_s) for later_s in SECONDS])
    after = (before + 1).clip(max=len(t) - 1)
    gap_s = t[after] - t[before]
    gap_s[(tracks.vessel[after] != tracks.vessel) | (gap_s <= 0) | (gap_s > _SILENCE_S)] = np.nan
    share = (t + SECONDS[:, None] - t[before]) / gap_s
    return np.array([each[before] + share * (each[after] - each[before]) - each for each in place])


def central(training: Tracks, trial: Trial) -> Floats:
    """What the most alike rows did next, at this vessel's speed. Dead reckoning votes too, and the
    guess with the most votes near it wins."""
    scale, last, found = (1, 1, 200, 200), trial.reports[:, -1], trial.reckoned
    for at, moved in enumerate(moves(training).swapaxes(0, 1)):
        known = np.isfinite(moved[0]) & (speeds(training.table) > REST_M_S)
        if len(rows := training.table[known]) < _NEIGHBOURS:
            continue
        unlike, near = KDTree(rows[:, 1:] * scale).query(last[:, 1:] * scale, _NEIGHBOURS)
        paced = moved[:, known][:, near] * speeds(last)[:, None] / speeds(rows)[near]
        guesses = np.dstack([paced, found[:, at]])
        votes = np.c_[(1 + (unlike / 600) ** 2) ** -2, np.ones(len(last))]
        apart = np.hypot(*(guesses[..., None] - guesses[..., None, :])) / (SECONDS[at] * 4 / 3)
        winner = (votes[:, None] / (1 + apart**2)).sum(axis=2).argmax(axis=1)
        found[:, at] = guesses[:, np.arange(len(last)), winner]
    return found


def density_and_rank(forecast: Forecast, at: int, place: Floats) -> tuple[float, float]:
    """At the time of index `at`: the log density of a place, per square kilometre, and the chance
    of the smallest region that holds it."""
    rng, weights = np.random.default_rng(0), np.array([path.weight for path in forecast.paths])
    paths = [multivariate_normal((its.x[at], its.y[at]), its.cov[at]) for its in forecast.paths]
    places = np.vstack([place, *(path.rvs(_DRAWS, rng) for path in paths)])
    own, *drawn = weights @ [path.pdf(places) for path in paths]
    denser = (np.reshape(drawn, (-1, _DRAWS)) > own).mean(axis=1)
    return np.log(1e6 * own + 1e-30), weights @ denser


def score(operator: Operator, training: Tracks, test: Tracks, most: int = 2000) -> ForecastScore:
    trial = Trial.of(test, most)
    start = trial.reports[:, -1, 1:3].T[:, None]
    known = np.flatnonzero(np.isfinite(trial.moved[0, TEN_MINUTES]))
    if not len(known):
        raise WakemapError("No vessel that is held out has a track of ten minutes.")
    vessels = operator.forecast(columns(trial.reports), SECONDS, "all").vessels
    best = np.transpose([(each.x, each.y) for each in vessels], (1, 2, 0))
    truth = (start + trial.moved)[:, TEN_MINUTES].T
    nats, rank = np.transpose([density_and_rank(vessels[k], TEN_MINUTES, truth[k]) for k in known])
    means_m = [trial.errors_m(each).mean(axis=1) for each in (best - start, trial.reckoned)]
    water = KDTree(np.vstack([training.table, test.table])[:, 1:3])

    def timed_s(some: Floats) -> float:
        began_s = time.perf_counter()
        operator.forecast(columns(some), period="all")
        return time.perf_counter() - began_s

    return ForecastScore(
        questions=len(vessels),
        median_m=trial.medians_m(best - start),
        reckoned_m=trial.medians_m(trial.reckoned),
        central_m=trial.medians_m(central(training, trial)),
        mean_ratio=(means_m[0] / means_m[1]).filled(np.nan).tolist(),
        nats=float(nats.mean()),
        in_50=float((rank < 0.5).mean()),
        in_90=float((rank < 0.9).mean()),
        off_water=float((water.query(best[:, TEN_MINUTES].T)[0] > _OFF_WATER_M).mean()),
        one_s=float(np.median([timed_s(one[None]) for one in trial.reports[:21]])),
        thousand_s=timed_s(trial.reports[np.arange(MAX_VESSELS) % len(vessels)]),
    )
