"""A year of 300 patrols at a real station: the size of a day's tally, and the time of an answer.

A few craft's days are recorded from a simulated world, with a scan every `--every` seconds and a
boot for each sortie. The station's archive has copies of those for all craft and days.
"""

import tempfile
import time
from datetime import date
from pathlib import Path

import click
import numpy as np
from draft_cost import Recording, sightings
from msgspec import msgpack, structs

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.client import Operator
from wakemap.history import Grid, tally
from wakemap.history.archive import Archive
from wakemap.history.past import Past
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.worlds import make_world

GRID, FIRST = Grid(Area()), date(2025, 1, 1).toordinal()


def a_day(kind, motion, sectors, every_s):
    """Each craft's tally, and the time that a batch takes."""
    world, crafts = make_world(kind, 185_702, motion=motion), {s: Recording(s) for s in sectors}
    took_s = []
    for sector, seen in sightings(world, sectors, range(every_s, 86_400, every_s), every_s):
        began = time.process_time()
        crafts[sector].add(seen)
        took_s.append(time.process_time() - began)
    return [max(*its.tallies(), b"", key=len) for its in crafts.values()], took_s


def moved(recorded, craft, day):
    its, shift = tally.decode(recorded), (day - FIRST) * 100 << 40
    runs = {
        name: tuple(run._replace(stream=run.stream + shift) for run in getattr(its.label, name))
        for name in ("positions", "calls")
    }
    label = structs.replace(its.label, craft=craft, days={day: (1, its.label.rows)}, **runs)
    return msgpack.encode(
        tally.Tally(label, tuple(structs.replace(r, day=day) for r in its.rasters))
    )


def timed(name, ask):
    took_s = []
    for _ in range(5):
        began = time.monotonic()
        assert ask()["hours"]
        took_s.append(time.monotonic() - began)
    click.echo(
        f"{name:28}first {took_s[0]:.2f} s, then {min(took_s[1:]):.2f} to {max(took_s[1:]):.2f}"
    )


@click.command(help=__doc__)
@click.option("--world", default="lanes")
@click.option("--motion", default="patrol")
@click.option("--recorded", default=12, help="So many craft.")
@click.option("--every", default=20)
@click.option("--days", default=365, help="With 0, it only records.")
def main(world, motion, recorded, every, days):
    tallies, took_s = a_day(world, motion, range(0, 300, 300 // recorded), every)
    sizes = np.quantile([*map(len, tallies)], (0, 0.5, 1)).round().tolist()
    click.echo(
        f"A day's tally: least, median and most {sizes} B. A batch: {np.mean(took_s) * 1e3:.2f} ms"
    )
    if not days:
        return
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "fleet")
        data = Authority.create(folder, 3, GRID.area, shore=1).data_folder(3)
        archive, began, upto = Archive(data), time.monotonic(), 0
        for day in range(FIRST, FIRST + days):
            archive.add(moved(tallies[craft % len(tallies)], craft, day) for craft in range(300))
            archive.admit(waiting := archive.waiting(upto))
            upto = max(waiting)
        admitted, past = time.monotonic(), Past(GRID, archive, data)
        for day, _ in past.unmade({}):
            past.make(day, {})
        archive.close()
        sizes = [
            sum(its.stat().st_size for its in data.glob(f)) >> 20 for f in ("*.db", "*.days/*")
        ]
        click.echo(
            f"Taking them in: {admitted - began:.0f} s."
            f" Tables: {time.monotonic() - admitted:.0f} s. Archive and tables: {sizes} MB"
        )
        with LocalFleet(folder) as fleet, Operator.of_fleet(folder, "shore-000") as operator:
            raster = tally.decode(tallies[len(tallies) // 2]).rasters[0].unpacked()
            y, x = 256 * np.median(np.divmod(raster.squares, GRID.columns), axis=1)
            span = date.fromordinal(FIRST), date.fromordinal(FIRST + days - 1)
            line = {"x": [x - 1500, x + 1500], "y": [y, y]}
            small = {"x": [x, x + 3000, x + 3000, x], "y": [y, y, y + 3000, y + 3000]}
            large = {"x": [0, 4e4, 4e4, 0], "y": [0, 0, 4e4, 4e4]}
            for by in None, "day":
                timed(f"A gate, by {by}", lambda by=by: operator.past_gate(*span, by, **line))
                timed(f"A zone, by {by}", lambda by=by: operator.past_zone(*span, by, **small))
                timed(
                    f"The whole area, by {by}", lambda by=by: operator.past_zone(*span, by, **large)
                )
            for by in None, "month":
                timed(f"All density, by {by}", lambda by=by: operator.past_density(*span, by))
            status = Path(f"/proc/{fleet.pid(3)}/status").read_text()
            click.echo(next(line for line in status.splitlines() if line.startswith("RssAnon")))


if __name__ == "__main__":
    main()
