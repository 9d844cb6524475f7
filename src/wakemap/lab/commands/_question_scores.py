"""How `wakemap score` prints the scores of forecasts, oddness, gates and zones."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from wakemap.cli import _ask
from wakemap.lab.accuracy.forecasts import SECONDS, ForecastScore
from wakemap.lab.accuracy.gates import CountScore
from wakemap.lab.accuracy.oddness import OddnessScore

Figures = Iterator[tuple[str, float, str]]
"""Each is a name, a value and its format."""


def print_table(splits: list[dict[str, Any]]) -> None:
    """A column for each split, and one for their mean."""
    rows = []
    for figures in zip(*map(_figures, splits), strict=True):
        (name, *_), values, (form, *_) = zip(*figures, strict=True)
        cells = ("-" if np.isnan(each) else f"{each:{form}}" for each in (*values, np.mean(values)))
        rows.append([name, *cells])
    header = ["Seed", *(str(split["seed"]) for split in splits), "Mean"]
    _ask.print_table(header, rows, "<".ljust(len(header), ">"))


def _figures(split: dict[str, Any]) -> Figures:
    if "forecast" in split:
        yield from _of_forecasts(split["forecast"])
        yield from _of_oddness(split["oddness"])
    if "gates" in split:
        yield from _of_counts("Gates' directions", split["gates"])
        yield from _of_counts("Zones", split["zones"])


def _of_forecasts(score: ForecastScore) -> Figures:
    yield "Forecasts", score.questions, ".0f"
    for at, error_m in enumerate(np.array(score.median_m)):
        yield f"  median error at {SECONDS[at] / 60:g} minutes, m", error_m, ".0f"
        yield "    over dead reckoning's", error_m / score.reckoned_m[at], ".2f"
        yield "    the same, of the means", score.mean_ratio[at], ".2f"
        yield "    over a central search's", error_m / score.central_m[at], ".2f"
    yield "  in the 50% region, at 10 minutes", score.in_50, ".0%"
    yield "  in the 90% region", score.in_90, ".0%"
    yield "  log density per km²", score.nats, ".2f"
    yield "  guesses far from any track", score.off_water, ".0%"
    yield "  seconds for one vessel", score.one_s, ".3f"
    yield "  seconds for 1,000", score.thousand_s, ".2f"


def _of_oddness(score: OddnessScore) -> Figures:
    yield "Voyages", score.voyages, ".0f"
    yield "  with a false alarm", score.false_alarms, ".1%"
    for fault, share in score.found.items():
        yield f"  found of those planted: {fault}", share, ".0%"
    yield "  found with the right reason", score.right_reason, ".0%"


def _of_counts(title: str, score: CountScore) -> Figures:
    yield title, score.answers, ".0f"
    yield "  median error", score.error, ".1%"
    yield "  bias", score.bias, "+.1%"
    yield "  margin, each way", score.margin, ".0%"
    yield "  margins that hold the truth", score.held, ".0%"
