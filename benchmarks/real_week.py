"""The present on the New York week, through real craft: after a load, a weekend, and going live.

python benchmarks/real_week.py new_york_2020-12-01_to_07.csv.gz
"""

import time
from dataclasses import replace
from pathlib import Path

import click
import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.lab.accuracy import ahead, holdout
from wakemap.lab.accuracy.live import learn_live

HOUR_S, TUESDAY_T = 3600, 1_606_780_800
FRIDAY_T, MONDAY_T = TUESDAY_T + 94 * HOUR_S, TUESDAY_T + 157 * HOUR_S
RUSH_T = TUESDAY_T + 37 * HOUR_S
FERRY = -73.97, 40.566
EAST_RIVER = [
    (-73.9985, 40.7045),
    (-73.9800, 40.7075),
    (-73.9700, 40.7170),
    (-73.9665, 40.7330),
    (-73.9640, 40.7430),
]


def river(source, area):
    """At each place, the speed in knots of the heaviest pattern upriver and down, or 0."""
    found = source(np.column_stack(area.to_xy(*np.transpose(EAST_RIVER))))
    velocity, knots = found.mean @ (1, 1j), np.zeros((2, len(EAST_RIVER)), int)
    for k in np.flatnonzero(found.pattern >= 0)[::-1]:
        down = (velocity[k] * (1 - 1j)).real < 0
        knots[int(down), found.point[k]] = round(abs(velocity[k]) / KNOT_M_S)
    return knots.tolist()


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@click.option("--loads", default=3)
def main(path, loads):
    rows, area = holdout.load(path, 40_000, (-74.033, 40.64))
    trial = ahead.Trial.of(rows, area)

    def between(start_t, stop_t, later_s=0):
        some = rows[(start_t <= rows.t) & (rows.t < stop_t)]
        return replace(some, t=some.t + later_s)

    later_s = time.time() - RUSH_T - HOUR_S
    live = [between(t, t + 120, later_s) for t in range(RUSH_T, RUSH_T + 600, 120)]
    runs = [("load", [rows], None)] * loads + [
        ("weekend", [between(0, FRIDAY_T), between(MONDAY_T, MONDAY_T + 1800)], MONDAY_T + 1800),
        ("live", [rows, *live], RUSH_T + 600),
    ]
    for name, files, next_t in runs:
        maps = learn_live(files, area, 12, ahead.PERIODS)
        for _ in files:
            sources = next(maps), next(maps)
        click.echo(name)
        for period, source in zip(ahead.PERIODS, sources, strict=True):
            found = source(np.column_stack(area.to_xy(*FERRY)))
            ferries = np.hypot(*found.mean[found.pattern >= 0][:2].T) / KNOT_M_S
            said = f"{len(found.ids)} patterns, ferries {ferries.round()}"
            click.echo(f"  {period:8}{said}, East River {river(source, area)}")
        if next_t:
            s = trial.score(next_t, sources)
            vessels = f"{s.present.vessels:.1f} vessels for {s.vessels:.1f}"
            click.echo(f"  {vessels}; of {s.rows} rows, {s.worse} worse and {s.lost} lost")
        maps.close()


if __name__ == "__main__":
    main()
