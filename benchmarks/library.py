"""Scores `wakemap.Map` beside three real craft that are fed the same file, and times it.

    unshare -n sh -c 'ip link set lo up; python benchmarks/library.py WEEK.csv.gz'

The file has Marine Cadastre's columns, and is of New York. Needs pandas.
"""

import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

import wakemap
from wakemap.area import KNOT_M_S, Area
from wakemap.lab.accuracy.answers import from_operator
from wakemap.lab.launcher import LocalFleet
from wakemap.library.likelihood import by_point

CENTRE, TEST_ROWS = (-74.03, 40.64), 8000
NAMES = {"BaseDateTime": "t", "LON": "lon", "LAT": "lat", "SOG": "sog", "COG": "cog"}


def timed(call, *arguments, **more):
    began_s = time.process_time()
    return call(*arguments, **more), time.process_time() - began_s


def for_library(raw):
    """A vessel that did not move has no course."""
    rows = raw.rename(columns=NAMES | {"MMSI": "track"}).query("sog < 60")
    return rows.assign(cog=rows.cog.fillna(0) % 360)


def report(name, patterns, logs, velocity, moving):
    """A hundredth of each density is a wide Gaussian's, so that no wild row decides."""
    vague = -(velocity**2).sum(axis=1) / 72 - np.log(72 * np.pi)
    nats = np.logaddexp(np.where(np.isnan(logs), vague, logs) + np.log(0.99), vague + np.log(0.01))
    listed, vessels = (sum(its[key] for its in patterns) for key in ("measurements", "vessels"))
    print(
        f"  {name}: {nats.mean():.3f} nats a row, {len(patterns)} patterns with"
        f" {listed / moving:.1%} of the moving rows and {vessels:.1f} vessels",
        flush=True,
    )


def compare(train, test):
    test = for_library(test).query("sog >= 1").sample(TEST_ROWS, random_state=0)
    course, moving = np.radians(test.cog.to_numpy()), (train.SOG >= 1).sum()
    velocity = test.sog.to_numpy()[:, None] * KNOT_M_S * np.c_[np.sin(course), np.cos(course)]
    with tempfile.TemporaryDirectory() as folder:
        file, fleet = Path(folder, "train.csv"), Path(folder, "fleet")
        train.to_csv(file, index=False)
        with LocalFleet(fleet, 3, Area(*CENTRE)), wakemap.Operator.of_fleet(fleet) as operator:
            for command in ["feed", file], ["settle"]:
                line = [sys.executable, "-m", "wakemap", *command, "--fleet", fleet]
                subprocess.run(line, check=True, capture_output=True)
            xy = np.transpose(Area(*CENTRE).to_xy(test.lon, test.lat))
            found = from_operator(operator, "all")(xy)
            logs = by_point(found.log_densities(velocity), found.point, len(xy))
            report("three craft", operator.patterns("all")["patterns"], logs, velocity, moving)
    rows = for_library(train)
    whole, daily, stored = (wakemap.Map(CENTRE) for _ in range(3))
    whole.update(rows)
    for _, day in rows.groupby(rows.t.dt.date):
        daily.update(day)
        stored = pickle.loads(pickle.dumps(stored.update(day)))
    for name, traffic in {"one update": whole, "daily": daily, "daily, pickled": stored}.items():
        report(name, traffic.patterns(), traffic.log_density(test), velocity, moving)


def costs(rows):
    wakemap.Map(CENTRE).update(rows.head(10))  # Imports.
    for count in 10, 1000, len(rows):
        traffic, learn_s = timed(wakemap.Map(CENTRE).update, rows.head(count))
        print(f"{count} rows: update {learn_s:.3f} s, patterns {timed(traffic.patterns)[1]:.3f} s")
    for count in 1, 1, 10_000:
        some = rows.query("sog >= 1").sample(count, random_state=0)
        asked_s = timed(traffic.velocity, lon=some.lon, lat=some.lat)[1]
        scored_s = timed(traffic.log_density, some)[1]
        print(f"{count} points: velocity {asked_s:.3f} s, log_density {scored_s:.3f} s")
    more = rows.tail(10).assign(t=rows.t.max() + pd.Timedelta(minutes=1))
    print(f"10 more rows: {timed(traffic.update, more)[1]:.3f} s")
    print(f"pickled: {len(pickle.dumps(traffic))} bytes")


if __name__ == "__main__":
    week = pd.read_csv(sys.argv[1], parse_dates=["BaseDateTime"])
    vessels = np.random.default_rng(188_000).permutation(week.MMSI.unique())
    for split, trains in {
        "The last two days": week.BaseDateTime < week.BaseDateTime.min() + pd.Timedelta(days=5),
        "Three vessels in ten": week.MMSI.isin(vessels[: len(vessels) * 7 // 10]),
    }.items():
        print(f"{split} held out:")
        compare(week[trains], week[~trains])
    costs(for_library(week))
