"""Real craft whose receivers move and overlap, through a partition, reboots and clock steps.

    PYTHONPATH=tests python benchmarks/shared_ais.py --receivers 24 [--phase 150] [--motion stand]

After each phase it prints the fleet's `vessels` over the truth, for all time and now, and what the
craft that only answers has received. It needs `faketime`.
"""

import tempfile
from pathlib import Path

import click
from feeder.harbour import OFF_S, Harbour

from wakemap.area import Area
from wakemap.lab.launcher import LocalFleet


def received_bytes(harbour):
    text = harbour.caller.get("/metrics")[1]
    return float(text.split(b'wakemap_radio_bytes_total{direction="received"}')[1].split()[0])


@click.command()
@click.option("--receivers", default=24)
@click.option("--phase", "phase_s", default=150, help="Seconds.")
@click.option("--motion", type=click.Choice(["stand", "patrol", "roam"]), default="roam")
@click.option("--seed", default=0)
def main(receivers, phase_s, motion, seed):
    area, seconds = Area(width_m=20_000, height_m=20_000), 4 * phase_s + 2 * OFF_S
    with (
        tempfile.TemporaryDirectory() as temp,
        LocalFleet(Path(temp, "fleet"), receivers + 1, area, cuttable=True) as fleet,
    ):
        with Harbour(fleet, Path(temp), seconds, seed, motion) as harbour:
            for phase, (ever, now) in harbour.go_through_faults(phase_s):
                rows = harbour.caller.status()["measurements"] / harbour.heard
                rate = received_bytes(harbour) / len(harbour.vessels)
                figures = f"rows {rows:.2f} of those heard, {rate:.0f} B/s received"
                print(f"{phase:12} all {ever:.2f}, now {now:.2f}; {figures}", flush=True)
        print("saved by each feed:", *(summary.get("saved") for summary in harbour.summaries))


if __name__ == "__main__":
    main()
