"""Scores the present by how well it predicts what comes next (Dawid's prequential score).

A file is fed in steps. After each, the maps of both periods are held against the next half hour.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from wakemap.area import KNOT_M_S, Area, Floats
from wakemap.batch import Batch
from wakemap.errors import WakemapError
from wakemap.lab.accuracy.answers import Answers, Source
from wakemap.model import Period
from wakemap.model.learn.weights import Weigher

PERIODS: tuple[Period, Period] = "present", "all"
AHEAD_S = 1800
STEP_S = 3 * 3600
WORSE_M_S = 2.0
_FEWEST_STEPS = 8
_GRID_M, _GOLDEN = 200.0, (5**0.5 - 1) / 2
_REACH_M = 1000.0
"""Density is summed this far around all of the file's traffic."""
_SAME_WAY = np.pi / 4
_FLOOR = 0.01
"""The share of a flat guess in every answer, so that no one row decides a score."""
_FLAT_VELOCITY = 1 / (np.pi * 15**2)


class Forecast(msgspec.Struct):
    """One period's. Nats and errors are means over the rows that follow."""

    patterns: int
    vessels: float
    """`density`, summed over the water."""
    place_nats: float
    """The log of a square kilometre's share of that, where the rows are."""
    velocity_nats: float
    speed_error_m_s: float
    """Of the heaviest candidate on a row's course, over the rows that have one in both periods."""


class StepScore(msgspec.Struct):
    t: float
    rows: int
    """Those that move, in the next half hour."""
    vessels: float
    """Under way then, on average."""
    present: Forecast
    long_run: Forecast
    worse: int
    """Rows whose speed the present misses by WORSE_M_S more than the long run does."""
    lost: int
    """Rows whose flow only the long run offers."""


class Summary(msgspec.Struct):
    """Over all steps. A pair is the present's, and the long run's."""

    vessels_error: tuple[float, float]
    """The root mean square over the steps."""
    place_nats: tuple[float, float]
    velocity_nats: tuple[float, float]
    speed_error_m_s: tuple[float, float]
    worse: float
    lost: float


@dataclass(frozen=True)
class Trial:
    files: list[Batch]
    ends_t: list[float]
    moving: Batch
    seconds: Floats
    """The vessel time that each moving row stands for."""
    water: Floats
    """(n, 2): a point in each square of _GRID_M. They are staggered, lest a lane pass between."""

    @classmethod
    def of(cls, rows: Batch, area: Area, step_s: float | None = None) -> "Trial":
        """`rows` are in time order. The default step is shorter for a short file."""
        if rows.track is None:
            raise WakemapError("The file has no vessel ids, so its vessels cannot be counted.")
        last_t = rows.t[-1] - AHEAD_S
        step_s = step_s or min(STEP_S, max((last_t - rows.t[0]) / _FEWEST_STEPS, 1))
        ends_t = (np.unique(rows.t // step_s) + 1) * step_s
        ends_t = ends_t[ends_t <= last_t]
        moves = (np.hypot(rows.vx, rows.vy) >= KNOT_M_S) & (area.distance_m(rows.x, rows.y) == 0)
        if not len(ends_t) or not moves[rows.t >= ends_t[0]].any():
            raise WakemapError(
                "No half hour of moving traffic follows a step of this file."
                " Give a longer file, a shorter --step-minutes, or another --centre."
            )
        files = [rows[(end_t - step_s <= rows.t) & (rows.t < end_t)] for end_t in ends_t]
        seconds = Weigher().weigh(rows)[moves]
        moving = rows[moves]
        return cls(files, ends_t.tolist(), moving, seconds, _water(moving, area))

    def scores(self, sources: Iterator[Source]) -> Iterator[StepScore]:
        """`sources` has the map of each of PERIODS after each of `files`."""
        for *pair, end_t in zip(sources, sources, self.ends_t, strict=True):
            yield self.score(end_t, pair)

    def score(self, t: float, sources: Sequence[Source]) -> StepScore:
        due = (t <= self.moving.t) & (self.moving.t < t + AHEAD_S)
        rows = self.moving[due]
        xy, velocity = np.column_stack([rows.x, rows.y]), np.column_stack([rows.vx, rows.vy])
        answers = [source(xy) for source in sources]
        now, usual = errors = [_speed_errors(found, velocity) for found in answers]
        both, forecasts = np.isfinite(now + usual), []
        for source, found, error in zip(sources, answers, errors, strict=True):
            vessels = float(source(self.water).density.sum()) * (_GRID_M / 1000) ** 2
            flat = 1e6 / (len(self.water) * _GRID_M**2)
            likely = np.bincount(found.point, np.exp(found.log_densities(velocity)), len(xy))
            forecasts.append(
                Forecast(
                    len(found.ids),
                    vessels,
                    _nats(found.density / (vessels or 1), flat),
                    _nats(likely.astype(float), _FLAT_VELOCITY),
                    _mean(error[both]),
                )
            )
        worse, lost = now > usual + WORSE_M_S, np.isnan(now) & np.isfinite(usual)
        vessels = float(self.seconds[due].sum()) / AHEAD_S
        return StepScore(
            t, len(xy), vessels, forecasts[0], forecasts[1], int(worse.sum()), int(lost.sum())
        )


def summary(steps: Sequence[StepScore]) -> Summary:
    rows, true = np.transpose([(step.rows, step.vessels) for step in steps])
    periods = [step.present for step in steps], [step.long_run for step in steps]

    def by_rows(name: str) -> tuple[float, float]:
        now, usual = ([getattr(forecast, name) for forecast in own] for own in periods)
        return float(rows @ now / total), float(rows @ usual / total)

    total = max(rows.sum(), 1)
    now, usual = (_mean(([f.vessels for f in own] - true) ** 2) ** 0.5 for own in periods)
    return Summary(
        (now, usual),
        by_rows("place_nats"),
        by_rows("velocity_nats"),
        by_rows("speed_error_m_s"),
        float(sum(step.worse for step in steps) / total),
        float(sum(step.lost for step in steps) / total),
    )


def _water(moving: Batch, area: Area) -> Floats:
    blocks = np.unique((moving.x // _REACH_M) + 1j * (moving.y // _REACH_M))
    around = np.arange(-1, 2) + 1j * np.arange(-1, 2)[:, None]
    inside = np.arange(_GRID_M / 2, _REACH_M, _GRID_M)
    corners = _REACH_M * np.unique(blocks[:, None, None] + around)
    middles = (corners[:, None, None] + inside + 1j * inside[:, None]).ravel()
    column, row = np.array([middles.real, middles.imag]) // _GRID_M
    middles += _GRID_M * (row * _GOLDEN % 1 - 0.5 + 1j * (column * _GOLDEN % 1 - 0.5))
    middles = middles[area.distance_m(middles.real, middles.imag) == 0]
    return np.column_stack([middles.real, middles.imag])


def _speed_errors(answers: Answers, velocity: Floats) -> Floats:
    """For each row, that of the heaviest candidate on its course, or NaN if there is none."""
    offered, true = answers.mean @ (1, 1j), velocity[answers.point] @ (1, 1j)
    alike = np.flatnonzero(np.abs(np.angle(offered * true.conj())) < _SAME_WAY)
    points, first = np.unique(answers.point[alike], return_index=True)
    errors = np.full(len(velocity), np.nan)
    errors[points] = np.abs(np.abs(offered) - np.abs(true))[alike[first]]
    return errors


def _nats(density: Floats, flat: float) -> float:
    return _mean(np.log((1 - _FLOOR) * density + _FLOOR * flat))


def _mean(values: Floats) -> float:
    return float(values.sum() / max(len(values), 1))
