"""Whether the New York week gives the same routes from load to load, and the right ones.

    python benchmarks/routes.py new_york_2020-12-01_to_07.csv.gz [--fleet]

A row's pattern is that of its likeliest candidate. The seven waterways are model-labelled: boxes,
courses and speeds that were drawn from a plot of the week.
"""

from pathlib import Path

import click
import numpy as np
from sklearn.metrics import adjusted_rand_score

from wakemap.area import KNOT_M_S, Area, Floats
from wakemap.batch import Batch
from wakemap.lab.accuracy import holdout
from wakemap.lab.accuracy.live import learn_live
from wakemap.lab.accuracy.voyages import Voyages
from wakemap.lab.worlds.flows import Ints

NAMES = (
    "Hudson",
    "East River",
    "Kill Van Kull",
    "Staten Island",
    "Rockaway",
    "Ambrose",
    "Sandy Hook",
)
WAYS = 2 * len(NAMES)


def waterways(voyages: Voyages, area: Area) -> Ints:
    """For each row, 2 k or 2 k + 1 for the two directions of the k-th of NAMES, or else -1."""
    lon, lat = area.to_lonlat(*voyages.xy.T)
    speed, course = np.hypot(*voyages.velocity.T), np.arctan2(*voyages.velocity.T)

    def box(west: float, east: float, south: float, north: float) -> Floats:
        return (west < lon) & (lon < east) & (south < lat) & (lat < north)

    def via(rows: Floats) -> Floats:
        return np.isin(voyages.voyage, voyages.voyage[rows])

    east_side = lon > -74.012 + 0.6 * (lat - 40.705)
    river = east_side & box(-73.998, -73.925, 40.703, 40.785) & ~box(-73.958, -73.9, 40.7, 40.742)
    staten = via(box(-74.075, -74.066, 40.641, 40.648)) & via(box(-74.018, -74.008, 40.696, 40.702))
    rockaway = via(box(-73.96, -73.88, 40.555, 40.58) & (speed > 10)) & (speed > 9)
    ambrose = abs(lat - 40.515 + 0.4 * (lon + 73.985)) < 0.012
    ways = [  # Its rows, its course, and the degrees by which one may be off.
        (~east_side & box(-74.035, -73.9, 40.712, 40.82), 15, 30),
        (river, np.where(lat < 40.711, 70, 20), 60),
        (box(-74.145, -74.085, 40.635, 40.655), 80, 50),
        (staten & box(-74.07, -74.01, 40.65, 40.695) & (speed > 5), 35, 50),
        (rockaway & box(-74.05, -73.86, 40.55, 40.6), np.where(lon < -74.005, 150, 90), 45),
        (ambrose & box(-74.0, -73.85, 40.44, 40.53), 117, 25),
        (box(-74.07, -73.99, 40.44, 40.55) & (speed > 11), 0, 20),
    ]
    found = np.full(len(lon), -1)
    for k, (rows, axis, off) in enumerate(ways):
        along = np.cos(course - np.radians(axis))
        rows = rows & (abs(along) > np.cos(np.radians(off)))
        found[rows] = 2 * k + (along[rows] < 0)
    return found


def shares(ways: Ints, labels: Ints, track_m: Floats) -> Floats:
    """(WAYS, 1 + patterns): how each way's track is shared out. The first column is unlisted."""
    table = np.zeros((WAYS + 1, labels.max() + 2))
    np.add.at(table, (ways, labels + 1), track_m)
    return table[:WAYS] / table[:WAYS].sum(axis=1, keepdims=True)


def not_their_own(table: Floats) -> list[str]:
    """The ways that have under half of their track in one pattern, or share it with another."""
    main = table[:, 1:].argmax(axis=1)
    own = (np.bincount(main)[main] == 1) & (table[:, 1:].max(axis=1) > 0.5)
    return [f"{NAMES[way // 2]} {'ab'[way % 2]}" for way in np.flatnonzero(~own)]


@click.command(help=__doc__)
@click.argument("file", type=Path)
@click.option("--fleet", is_flag=True, help="Real craft, and two more identical loads.")
def main(file: Path, fleet: bool) -> None:
    rows, area = holdout.load(file, 40_000)
    voyages = Voyages(rows)
    ways = waterways(voyages, area)

    def learn(files: list[Batch], craft: int) -> tuple[Ints, list[float]]:
        """Each row's pattern at the end, and for each later file the share that kept its id."""
        kept, before = [], None
        for source in (
            learn_live(files, area, craft) if fleet else holdout.learn_offline(files, craft)
        ):
            labels = voyages.labels(answers := source(voyages.xy))
            ids = np.array([*answers.ids, ""])[labels]
            if before is not None:
                kept.append(round(float((ids == before)[before != ""].mean()), 2))
            before = ids
        return labels, kept

    loads = [("12 craft", [rows], 12)] * (3 if fleet else 1)
    first = None
    for name, files, craft in [
        *loads,
        ("30 craft", [rows], 30),
        ("by days", holdout.days(rows), 12),
    ]:
        labels, kept = learn(files, craft)
        first, score = labels if first is None else first, voyages.score(labels)
        count, index = len(set(labels) - {-1}), adjusted_rand_score(first, labels)
        print(
            f"{name}: {count} patterns, index {index:.2f},"
            f" listed {score.listed:.2f}, stays {score.stays:.2f}, sails {score.sails:.2f},"
            f" apart {score.apart:.3f}, ids kept {kept};"
            f" not their own: {not_their_own(shares(ways, labels, voyages.track_m))}",
            flush=True,
        )

    vessel, early = rows.track & 0xFFFF_FFFF, rows.t < (rows.t.min() // 86_400 + 3) * 86_400
    moving = np.lexsort((rows.t, rows.track))
    moving = moving[np.hypot(rows.vx, rows.vy)[moving] >= KNOT_M_S]
    seen, unseen = early & (vessel % 3 == 0), vessel[moving] % 3 != 0
    labels = learn([rows[seen]], 12)[0]
    count, held = len(set(labels) - {-1}), (labels[unseen] >= 0).mean()
    print(f"thin: {count} patterns hold {held:.2f} of the unseen vessels' rows")
    for way in range(WAYS):
        own = seen[moving] & (ways == way)
        passages, vessels = len(set(voyages.voyage[own])), len(set(vessel[moving][own]))
        if passages >= 10:
            name, listed = f"{NAMES[way // 2]} {'ab'[way % 2]}", (labels[own] >= 0).mean()
            print(f"  {name}: {passages} passages by {vessels} vessels, {listed:.2f} listed")


if __name__ == "__main__":
    main()
