"""Times files and the command line, each beside a peer that does the least of the same work.

\b
python benchmarks/interfaces.py --peers PEERS/bin/python
python benchmarks/interfaces.py --peers PEERS/bin/python --venv OLD --venv .venv --runs 3

PEERS is an environment with duckdb, polars and libais, which run in one thread. Several installs
of wakemap take turns. Fleets listen on loopback. The last lines have each figure's runs, and the
median of its ratios to its peer.
"""

import http.client
import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click
import harbour_files
import numpy as np
from harbour_files import KNOT_M_S, LAT, LON

PARTS = "help", "read-csv", "read-nmea", "week", "ten-weeks"
LAUNCH = """
import os, sys, time
began = time.perf_counter()
_, status, used = os.wait4(os.posix_spawn(sys.argv[1], sys.argv[1:], os.environ), 0)
print("\\n", time.perf_counter() - began, used.ru_maxrss / 1024)
sys.exit(bool(status))
"""
READ = f"""
import sys
from wakemap.area import Area
from wakemap.readers import read_file
read_file(sys.argv[1], Area(lon={LON}, lat={LAT}))
"""
LOAD = f"""
import duckdb, sys
db = duckdb.connect(config={{"threads": 1}})
db.sql("set enable_progress_bar = false")
db.execute('''create table r as select MMSI, BaseDateTime, LAT, LON, SOG, COG from read_csv(?)
    where abs(LON - {LON}) < 1.4 and abs(LAT - {LAT}) < 1 order by BaseDateTime''', sys.argv[1:2])
"""
COUNT = f"""{LOAD}
import json, statistics, time
(x0, y0), (x1, y1), (x, y) = json.loads(sys.argv[2])
db.sql('''create table legs as select LON x, LAT y, lag(LON) over w px, lag(LAT) over w py from r
    where SOG >= 1 window w as (partition by MMSI order by BaseDateTime)''')
side = lambda x, y: f"sign(({{x1 - x0}}) * ({{y}} - {{y0}}) - ({{y1 - y0}}) * ({{x}} - {{x0}}))"
end = lambda x, y: f"sign((x - px) * ({{y}} - py) - (y - py) * ({{x}} - px))"
for query in (
    "select floor(x / 0.0024) i, floor(y / 0.0018) j, count(*) from legs group by i, j",
    f"select {{side('x', 'y')}} s, count(*) from legs where s != {{side('px', 'py')}}"
    f" and {{end(x0, y0)}} != {{end(x1, y1)}} group by s",
    f"select count(*) from legs where abs(x - {{x}}) < 0.012 and abs(y - {{y}}) < 0.009",
):
    took = []
    for _ in range(7):
        began = time.perf_counter()
        db.sql(query).fetchall()
        took.append(time.perf_counter() - began)
    print(statistics.median(took))
"""
DECODE = """
import ais, sys
rows = []
for line in open(sys.argv[1]):
    cells = line.split(",")
    if cells[2] == "1":
        m = ais.decode(cells[6], 0)
        rows.append((int(cells[1][2:12]), m["mmsi"], m["x"], m["y"], m["sog"], m["cog"]))
"""
KEEP = "import sys, polars; polars.read_csv(sys.argv[1], infer_schema_length=None).write_ipc(sys.argv[2])"  # noqa: E501
WRITE = "import sys, polars; polars.read_ipc(sys.argv[1]).write_csv(sys.argv[2])"


def run(*words):
    """Seconds, and peak MB. A child of this process would inherit its peak."""
    launch = sys.executable, "-Sc", LAUNCH, *map(str, words)
    done = subprocess.run(launch, capture_output=True, text=True)
    if done.returncode:
        raise click.ClickException(f"{words[:3]} failed: {done.stderr[-900:]}")
    return [float(word) for word in done.stdout.split()[-2:]]


def seconds(*words, times=5):
    return median(run(*words)[0] for _ in range(times))


class Bench:
    def __init__(self, folder, peers, seed, harbours):
        self._folder, self._peers, self._seed, self._harbours = folder, peers, seed, harbours
        self._rows = cache(lambda weeks: harbour_files.harbour(seed, 7 * weeks))
        self._feed_mb = {}

    def _file(self, name, write):
        if not (path := self._folder / f"{self._seed}-{name}").exists():
            write(draft := path.with_suffix(".draft"))
            draft.rename(path)
        return path

    def help(self, venv):
        yield "--help", seconds(venv / "bin/wakemap", "--help"), self._click(venv)

    def _click(self, venv):
        return seconds(venv / "bin/python", "-c", "import click, http.client, json")

    def read_csv(self, venv):
        def write(path):
            harbour_files.write_csv(path, harbour_files.country(self._seed, self._harbours), True)

        path = self._file(f"{self._harbours}-harbours.csv", write)
        own_s, _ = run(venv / "bin/python", "-c", READ, path)
        yield "reading a country's CSV", own_s, seconds(self._peers, "-c", LOAD, path, times=1)

    def read_nmea(self, venv):
        path = self._file("week.nmea", lambda path: harbour_files.write_nmea(path, self._rows(1)))
        own_s, _ = run(venv / "bin/python", "-c", READ, path)
        yield "reading NMEA", own_s, seconds(self._peers, "-c", DECODE, path, times=3)

    def week(self, venv):
        return self._fed(venv, 1, "one week")

    def ten_weeks(self, venv):
        yield from self._fed(venv, 10, "ten weeks")
        if (venv, 1) in self._feed_mb:
            yield "feed's MB, ten weeks over one", self._feed_mb[venv, 10], self._feed_mb[venv, 1]

    def _fed(self, venv, weeks, name):
        rows, wakemap, peers = self._rows(weeks), venv / "bin/wakemap", self._peers
        path = self._file(f"{weeks}.csv", lambda path: harbour_files.write_csv(path, rows))
        with TemporaryDirectory() as scratch, _fleet(wakemap, Path(scratch, "fleet")) as ask:
            fleet = "--fleet", Path(scratch, "fleet")
            own_s, mb = run(wakemap, "feed", path, *fleet, "--state-dir", Path(scratch, "state"))
            self._feed_mb[venv, weeks] = mb
            yield f"feed, {name}", own_s, seconds(peers, "-c", LOAD, path, times=3)
            run(wakemap, "settle", *fleet)
            if (saved := ask("/v1/status")["measurements"]) != (sound := _sound(rows)):
                raise click.ClickException(f"the fleet has {saved:,} rows, not {sound:,}")
            gate, middle = _busiest(rows)
            zone = middle + (0.012, 0.009) * np.array([[-1, -1], [1, -1], [1, 1], [-1, 1]])
            shapes = json.dumps([*gate.tolist(), middle.tolist()])
            counts_s = subprocess.check_output([peers, "-c", COUNT, path, shapes]).split()
            calls = (
                ("/v1/density?columns=200&rows=200", None),
                ("/v1/gate", gate),
                ("/v1/zone", zone),
            )
            for kind, call, peer_s in zip(
                ("density", "gate", "zone"), calls, counts_s, strict=True
            ):
                yield f"{kind}, {name}", _call_s(ask, *call), float(peer_s)
            table, kept, again = (Path(scratch, it) for it in ("map.csv", "map.ipc", "again.csv"))
            own_s = seconds(wakemap, "export", table, *fleet, times=1)
            run(peers, "-c", KEEP, table, kept)
            yield f"CSV export, {name}", own_s, seconds(peers, "-c", WRITE, kept, again, times=3)
            if weeks == 1:
                yield "status", seconds(wakemap, "status", *fleet), self._click(venv)


def _sound(rows):
    """How many rows a fleet should count: those with a velocity, and each once."""
    return len(np.unique(rows[(rows["sog"] < 102) & (rows["cog"] < 360)][["mmsi", "t"]]))


def _busiest(rows):
    """A gate of 1.5 km across the traffic of the busiest square kilometre, and its middle."""
    fast = rows[(rows["sog"] * KNOT_M_S > 2) & (rows["sog"] < 102)]
    squares = np.floor(fast["lon"] / 0.012) + 1j * np.floor(fast["lat"] / 0.009)
    _, square, counts = np.unique(squares, return_inverse=True, return_counts=True)
    there = fast[square == counts.argmax()]
    middle = np.array([np.median(there["lon"]), np.median(there["lat"])])
    course = np.angle(np.exp(2j * np.radians(there["cog"])).sum()) / 2
    return middle + np.outer(
        [-0.75, 0.75], [0.012 * np.cos(course), -0.009 * np.sin(course)]
    ), middle


def _call_s(ask, path, points):
    """At rest, so the first call does not count."""
    body, took = (
        None if points is None else dict(zip(("lon", "lat"), points.T.tolist(), strict=True)),
        [],
    )
    for _ in range(6):
        began = time.perf_counter()
        ask(path, body)
        took.append(time.perf_counter() - began)
    return median(took[1:])


@contextmanager
def _fleet(wakemap, folder):
    """Three craft. It gives a way to ask the first."""

    def ask(path, body=None):
        connection = http.client.HTTPConnection(running["craft"][0]["api"].removeprefix("http://"))
        headers = {"Authorization": f"Bearer {running['operator_key']}"}
        headers["Content-Type"] = "application/json"
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        if (response := connection.getresponse()).status != 200:
            raise click.ClickException(f"{path}: {response.read()[:200]}")
        return json.load(response)

    words = wakemap, "up", folder, "--craft", "3", "--centre", f"{LON},{LAT}"
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
        try:
            up.stdout.readline()
            running = json.loads((folder / "running.json").read_text())
            yield ask
        finally:
            up.terminate()


@click.command(help=__doc__)
@click.option("--peers", type=click.Path(exists=True), required=True, metavar="PYTHON")
@click.option("--venv", "venvs", type=Path, multiple=True, default=[Path(sys.prefix)])
@click.option("--only", type=click.Choice(PARTS), multiple=True, default=PARTS)
@click.option("--runs", default=1)
@click.option("--seed", default=188_500)
@click.option("--harbours", default=46, help="In the country's file, of which one is in the area.")
@click.option("--files", type=Path, help="A folder that keeps the files for later runs.")
def main(peers, venvs, only, runs, seed, harbours, files):
    os.environ |= {"OPENBLAS_NUM_THREADS": "1", "POLARS_MAX_THREADS": "1"}
    figures = defaultdict(list)
    with TemporaryDirectory() as scratch:
        (folder := files or Path(scratch)).mkdir(parents=True, exist_ok=True)
        bench = Bench(folder, peers, seed, harbours)
        for _ in range(runs):
            for part, venv in ((part, venv) for part in only for venv in venvs):
                for name, own, peer in getattr(bench, part.replace("-", "_"))(venv.absolute()):
                    figures[name, venv].append((own, peer))
                    click.echo(f"{name}, {venv}: {own:.3g} beside {peer:.3g}", err=True)
    for (name, venv), pairs in sorted(figures.items()):
        owns, peers = (" ".join(f"{it:.3g}" for it in some) for some in zip(*pairs, strict=True))
        ratio = median(own / peer for own, peer in pairs)
        where = f" ({venv})" * (len(venvs) > 1)
        click.echo(f"{name}{where}: {owns} beside {peers}, ratio {ratio:.3g}")


if __name__ == "__main__":
    main()
