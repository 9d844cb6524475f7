"""What a craft writes to its disk for each full batch, by the kernel's count.

Four real craft are fed as fast as they save. A large fleet's checkpoints come on top.
"""

import tempfile
from pathlib import Path

import click
import psutil

from wakemap.area import Area
from wakemap.client import Sensor
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.worlds import make_world
from wakemap.node.storage.batch_log import MOST_BATCHES

CRAFT, AREA = 4, Area(width_m=4600, height_m=4600)
COLUMNS = "t", "x", "y", "vx", "vy", "track"
ROUND = MOST_BATCHES * 7 // 8
"""From one checkpoint of a learner to the next."""


@click.command(context_settings={"show_default": True})
@click.option("--rounds", default=6)
@click.option("--seed", default=1)
def main(rounds, seed):
    traffic = make_world("fields12", seed, AREA, CRAFT).traffic(range(CRAFT), 1.7e9)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalFleet(Path(folder) / "fleet", CRAFT, AREA) as fleet,
    ):
        running, processes = fleet.running, list(map(psutil.Process, fleet.pids().values()))
        sensors = [Sensor(craft.api, running.sensor_key, ca=running.ca) for craft in running.craft]
        for done in range(1, rounds + 1):
            before = sum(process.io_counters().write_bytes for process in processes)
            for _ in range(ROUND):
                for sensor, (_, batch, _) in zip(sensors, next(traffic), strict=True):
                    sensor.send({name: getattr(batch, name) for name in COLUMNS})
            written = sum(process.io_counters().write_bytes for process in processes) - before
            gb_a_day = written / CRAFT / ROUND * 86_400 / 1e9
            print(f"{done * ROUND / 60:.0f} minutes old: {gb_a_day:.2f} GB a day", flush=True)


if __name__ == "__main__":
    main()
