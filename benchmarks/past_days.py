"""New York's days through real craft and two stations, scored against its vessels' own tracks.

python benchmarks/past_days.py new_york_2020-12-01_to_07.csv.gz --order 3,0,6,1,7,5,2,4

Each day is a file of its own, which `wakemap feed` sends. The truth joins a vessel's reports that
are up to ten minutes apart. Errors are of days with ten passages, or one vessel-hour.
"""

import subprocess
import sys
import tempfile
import time
from datetime import date
from pathlib import Path

import click
import numpy as np

from wakemap import gis
from wakemap.admin.authority import Authority
from wakemap.area import KNOT_M_S, Area
from wakemap.client import Operator
from wakemap.history import Grid
from wakemap.lab.accuracy.gates import CountScore
from wakemap.lab.launcher import LocalFleet
from wakemap.readers import read_file

GRID = Grid(Area(-74.03, 40.64), "America/New_York")
FIRST, LAST, DAYS = date(2020, 12, 1), date(2020, 12, 6), 6
EDGES = [GRID.start(FIRST.toordinal() + day) for day in range(-1, DAYS + 2)]
PARTS = (np.arange(8)[:, None] + 0.5) / 8


class Truth:
    def __init__(self, rows):
        rows = rows[np.lexsort((rows.t, rows.track))]
        place, gap_s = rows.x + 1j * rows.y, np.diff(rows.t)
        joined = (np.diff(rows.track) == 0) & (gap_s > 0) & (gap_s <= 600)
        at = np.flatnonzero(joined & (abs(np.diff(place)) >= KNOT_M_S * gap_s))
        self.start, self.end, self.hours = place[at], place[at + 1], gap_s[at] / 3600
        self.day = np.searchsorted(EDGES, rows.t[at + 1], "right") - 1

    def by_day(self, weights):
        return np.bincount(self.day, weights, DAYS + 2)[1:-1]

    def places(self, rng, count, least_m):
        """A middle on the traffic, and the way from there to one end, roughly across it."""
        way = self.end - self.start
        inner = np.maximum(*abs(np.array([self.end.real, self.end.imag]) - 20_000)) < 17_500
        for at in rng.choice(np.flatnonzero(inner & (abs(way) > 7200 * self.hours)), count):
            turn = np.exp(1j * (np.angle(way[at]) + rng.normal(np.pi / 2, 0.3)))
            half = least_m * 6 ** rng.random() * turn
            yield self.end[at] + half * rng.uniform(-0.5, 0.5), half

    def passages(self, middle, half):
        a, b = (self.start - middle) / half, (self.end - middle) / half
        with np.errstate(all="ignore"):
            through = abs(a + (b - a) * a.imag / (a.imag - b.imag)) < 1
        sides = (a.imag > 0) & (b.imag <= 0), (a.imag <= 0) & (b.imag > 0)
        return [self.by_day(through & side) for side in sides]

    def vessel_hours(self, middle, half):
        z = (self.start + PARTS * (self.end - self.start) - middle) / half
        return self.by_day((abs(z.real) + abs(z.imag) < 1).mean(axis=0) * self.hours)

    def cells(self, across):
        """Vessel-hours in each cell of the area's grid, over its square kilometres."""
        z = (self.start + PARTS * (self.end - self.start)).ravel()
        west, south, east, north = gis.bounds(GRID.area)
        lon, lat = GRID.area.to_lonlat(z.real, z.imag)
        bins, box = (DAYS + 2, across, across), ((0, DAYS + 2), (south, north), (west, east))
        where, hours = (np.tile(self.day, 8), lat, lon), np.tile(self.hours, 8) / 8
        return np.histogramdd(where, bins, box, weights=hours)[0][1:-1] / (40 / across) ** 2


def report(name, rows, least):
    """Each row is a truth, an answer and its margin."""
    rows = np.array(rows)
    large, held = CountScore.of(rows[rows[:, 0] >= least].tolist()), rows[:, :1] - rows[:, 2:]
    worst = np.quantile(abs(rows[:, 1] / rows[:, 0].clip(1e-9) - 1)[rows[:, 0] >= least], 0.9)
    click.echo(
        f"{name:18}{large.answers:5} answers: error {large.error:.1%}, p90 {worst:.0%},"
        f" bias {large.bias:+.1%}, margin {large.margin:.0%}, held {large.held:.1%};"
        f" of all {len(rows)}, held {np.mean((held[:, 0] >= 0) & (held[:, 1] <= 0)):.1%}"
    )


def score(ask, truth, seed, count):
    """`ask` takes a call's name and its place. Rates are taken to hold for whole days."""
    rng, found = np.random.default_rng(seed), {"gate": [], "zone": []}

    def note(kind, true, reply, pick):
        days = [
            (its, *np.multiply(24, pick(p))) for its, p in zip(true, reply["periods"], strict=True)
        ]
        found[kind].append([*days, (sum(true), *np.multiply(24 * DAYS, pick(reply)))])

    for middle, half in truth.places(rng, count, 250):
        line = middle + half * np.array([-1, 1])
        reply = ask("gate", x=line.real, y=line.imag)
        for side, true in zip(("rightward", "leftward"), truth.passages(middle, half), strict=True):
            note("gate", true, reply, lambda its, side=side: (its[side], *its["margins"][side]))
    for middle, half in truth.places(rng, count, 400):
        corners = middle + half * 1j ** np.arange(4)
        reply = ask("zone", x=corners.real, y=corners.imag)
        true = truth.vessel_hours(middle, half)
        note("zone", true, reply, lambda its: (its["vessels"], *its["margin"]))
    for kind, least in ("gate", 10), ("zone", 1):
        report(f"A {kind}'s day", np.array(found[kind])[:, :-1].reshape(-1, 4), least)
        report(f"A {kind}'s six days", np.array(found[kind])[:, -1], DAYS * least)
    for across in 40, 160:
        periods = ask("density", columns=across, rows=across)["periods"]
        rows = 24 * np.vstack([np.c_[p["densities"], p["density_margins"]] for p in periods])
        rows = np.c_[truth.cells(across).ravel(), rows]
        report(f"A cell of {40_000 // across} m", rows[rows[:, :2].any(axis=1)], 1)


def feed(rows, path, folder):
    columns = np.c_[rows.t, rows.x, rows.y, rows.vx, rows.vy, rows.track % 10**9]
    np.savetxt(path, columns, ["%.3f"] * 5 + ["%d"], ",", header="t,x,y,vx,vy,mmsi", comments="")
    command = [sys.executable, "-m", "wakemap", "feed", path, "--fleet", folder]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@click.option("--order", default="", help="Of the eight days. By default, the week is one file.")
@click.option("--craft", default=9)
@click.option("--places", default=150)
@click.option("--seed", default=0)
def main(path, order, craft, places, seed):
    rows = read_file(path, GRID.area).reports.in_area(GRID.area)
    day = np.searchsorted(EDGES, rows.t, "right") - 1
    files = [rows[day == int(its)] for its in order.split(",")] if order else [rows]
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "fleet")
        Authority.create(folder, craft, GRID.area, shore=2, time_zone=GRID.time_zone)
        with LocalFleet(folder) as fleet:
            for number, some in enumerate(files):
                feed(some, Path(scratch, f"{number}.csv"), folder)
            fed_at, key = time.monotonic(), fleet.running.operator_key
            one, other = (Operator(its.api, key, patience_s=60) for its in fleet.running.shore)
            for station in one, other:
                station.past_density("2020-11-30", "2020-12-07", whole=True, columns=1, rows=1)
            click.echo(
                f"Both stations were whole {time.monotonic() - fed_at:.1f} s after the feed."
            )

            def ask(call, **place):
                spans = [(FIRST, LAST)] if call != "density" else [(its, its) for its in dates]
                replies = [
                    [
                        getattr(its, f"past_{call}")(*span, "day", whole=True, **place)
                        for span in spans
                    ]
                    for its in (one, other)
                ]
                if replies[0] != replies[1]:
                    raise click.ClickException("the stations' answers differ")
                return replies[0][0] | {"periods": [p for r in replies[0] for p in r["periods"]]}

            dates = [date.fromordinal(FIRST.toordinal() + day) for day in range(DAYS)]
            score(ask, Truth(rows), seed, places)
            sizes = [Path(its.data, "history.db").stat().st_size for its in fleet.running.shore]
            click.echo(f"The stations' archives take {sizes} bytes.")


if __name__ == "__main__":
    main()
