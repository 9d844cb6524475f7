from typing import Any

import click

from wakemap.batch import MAX_ROWS
from wakemap.cli import _options
from wakemap.cli._options import FILE, FOLDER, count
from wakemap.node.links import addresses
from wakemap.node.links.group import USUAL_KBIT
from wakemap.node.run import Options, run
from wakemap.release import Release


def check(
    radio: tuple[str, ...], radio_kbit: float | None, duty: float | None, **options: Any
) -> None:
    for address in (*map(options.get, ("api", "peer", "advertise")), *options["seeds"]):
        if address is not None:
            addresses.split(address)
    if radio[1:]:
        why = "a craft has one radio; to join two channels, link two craft directly with --seed"
        raise click.BadParameter(why, param_hint="--radio")
    if duty and not (radio and radio_kbit):
        raise click.UsageError(
            "--duty needs --radio and --radio-kbit, since time on the air is reckoned from the"
            " radio's broadcast rate. Give the true rate, or a lower one"
        )


@click.command("node")
@click.argument("bundle", type=FOLDER)
@click.option("--data", type=FOLDER, required=True, help="The folder that this craft writes to.")
@click.option("--api", metavar="HOST:PORT", help="Where to serve HTTP.  [default: port 7400]")
@click.option(
    "--peer", metavar="HOST:PORT", help="Where to hear craft.  [default: the fleet's port]"
)
@click.option("--advertise", metavar="HOST:PORT", help="Where others reach it, if not at --peer.")
@click.option("--seed", "seeds", metavar="HOST:PORT", multiple=True, help="Any other craft.")
@click.option(
    "--radio",
    metavar="INTERFACE",
    multiple=True,
    help="A radio of short range that relays nothing. It is the only link, unless --advertise or"
    " --seed is given.",
)
@_options.radio(str(USUAL_KBIT))
@_options.raw_frames
@click.option("--machine", help="Craft on one machine share this name.  [default: the host name]")
@click.option(
    "--tls",
    type=FILE,
    help="A PEM file with the API's key and certificate.  [default: the bundle's]",
)
@click.option(
    "--coastline",
    type=FILE,
    help="GeoJSON that this craft's map draws. No answer changes.  [default: the fleet's]",
)
@count("--max-rows", 1, 2000, "The most rows in one batch.", default=MAX_ROWS)
@click.option(
    "--pattern-metrics",
    is_flag=True,
    help="Give each pattern's vessels in /metrics. Each scrape then costs as much as a read.",
)
def command(radio: tuple[str, ...], radio_kbit: float | None, **options: Any) -> None:
    """Run one craft from its bundle.

    It listens on all interfaces if the bundle names a host, and on loopback if not. Beyond loopback
    the API uses TLS.
    """
    check(radio, radio_kbit, **options)
    if radio_kbit and not radio:
        click.echo("Warning: without --radio, --radio-kbit limits nothing.", err=True)
    options["release"] = click.get_current_context().ensure_object(Release)
    run(Options(radio=radio[0] if radio else None, radio_kbit=radio_kbit or USUAL_KBIT, **options))
