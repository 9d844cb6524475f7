import shlex
import signal
import time
from pathlib import Path

import click

from wakemap.admin.authority import Authority
from wakemap.admin.coastline import read as read_coastline
from wakemap.admin.fleet_file import FLEET_FILE
from wakemap.area import Area
from wakemap.cli import _fleet, _options
from wakemap.errors import WakemapError
from wakemap.lab.launcher import LocalFleet

_NEXT = """The fleet holds no traffic yet. In another terminal, send it some:
  A table, or a log of AIS or radar:  wakemap feed FILE --fleet {0}
  A receiver on this machine:         wakemap feed udp://:10110 --fleet {0}
  Simulated vessels, which stay:      wakemap sim --fleet {0}"""


@click.command("up")
@_fleet.folder
@click.option("--craft", type=int, help="How many craft, if DIR holds no fleet yet.")
@_fleet.stations
@_fleet.area_options
@_fleet.coastline
@_fleet.time_zone
@_options.radio_kbit("the craft's own")
def command(
    folder: Path,
    craft: int | None,
    shore: int | None,
    size_km: str | None,
    centre: str | None,
    coastline: Path | None,
    time_zone: str | None,
    radio_kbit: float | None,
) -> None:
    """Run a whole fleet on this machine, until stopped."""
    for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # As by nohup.
            signal.signal(number, _stop)
    area = _fleet.area(size_km, centre)
    try:
        if craft and not (folder / FLEET_FILE).exists():
            made = area or Area()
            land = read_coastline(coastline, made) or (_fleet.shoreline(area) if area else None)
            Authority.create(folder, craft, made, (), land, shore=shore or 0, time_zone=time_zone)
        elif time_zone and (folder / FLEET_FILE).exists():
            _require_zone(Authority(folder), time_zone)
        with LocalFleet(
            folder, craft, area, coastline=coastline, radio_kbit=radio_kbit, shore=shore
        ) as fleet:
            first = (fleet.running.shore or fleet.running.craft)[0]
            click.echo(
                f"{len(fleet.running.craft)} craft are running; see {folder / 'running.json'}.\n"
                f"The map is at {first.api}/ and its key in {folder}/operator.key."
            )
            if fleet.is_empty():
                click.echo(_NEXT.format(shlex.quote(str(folder))))
            ended: set[str] = set()
            while True:
                time.sleep(0.2)
                for name, status in fleet.reap().items():
                    if name not in ended:
                        ended.add(name)
                        how = f"by signal {-status}" if status < 0 else f"with status {status}"
                        click.echo(f"{name} has ended {how}.", err=True)
    except KeyboardInterrupt:
        pass


def _require_zone(fleet: Authority, time_zone: str) -> None:
    if fleet.time_zone != time_zone:
        raise WakemapError(f"this fleet's days are those of {fleet.time_zone}, which cannot change")


def _stop(*_: object) -> None:
    for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
        signal.signal(number, signal.SIG_IGN)  # A second signal must not leave craft behind.
    raise KeyboardInterrupt
