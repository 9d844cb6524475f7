"""The commands that change a fleet's folder, and tell the running craft."""

import shlex
import sys
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

import click

from wakemap.admin import discarding, packing, replacing, retiring, upgrading
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.admin.fleet_file import KEY_KINDS
from wakemap.admin.publish import changing
from wakemap.cli import _fleet, rename, replace
from wakemap.cli._options import Command
from wakemap.errors import WakemapError
from wakemap.lab.launcher import command_to_join
from wakemap.release import Release

_NOT_AGAIN = "but could not do so now. If the fleet was restored, keep its disk and repeat this"
_LATE = "all that {} measures until it hears of this is discarded too, good or bad"
_NEW_HOST = "To reach it, browsers need the new browser.pem, Java java.p12, and others ca.pem."
_craft_names = click.argument("names", metavar="NAME...", nargs=-1, required=True)


def _release() -> Release:
    return click.get_current_context().ensure_object(Release)


def _changing(
    folder: Path, apis: tuple[str, ...], offline: bool = False
) -> AbstractContextManager[Authority]:
    return changing(folder, apis, offline, _release())


def _change(function: Command) -> click.Command:
    """A command that takes DIR first, and `--api`."""
    return _fleet.apis(click.command()(_fleet.folder(function)))


@_change
@click.option("--name", help="The new craft's name.  [default: the next craft-NNN]")
@click.option("--host", help="Its host name or IP address, if it runs on another machine.")
@click.option(
    "--shore", is_flag=True, help="Make a station, which answers reads and takes no batch."
)
def add(
    folder: Path, name: str | None, host: str | None, shore: bool, apis: tuple[str, ...]
) -> None:
    """Add a craft or a shore station to a fleet, with no restart of the others."""
    with _changing(folder, apis) as authority:
        craft = authority.add(name, host, shore)
        authority.provision(craft)
    bundle = authority.bundle_folder(craft)
    click.echo(f"Added {authority.serving()[craft]}, with its bundle in {bundle}.")
    if host is None and (start := command_to_join(authority, craft)):
        click.echo(f"Start it with:\n{shlex.join(start)}")
    else:
        added = authority.name(craft)
        click.echo(f"Pack it for the craft: wakemap pack {folder} {added} {added}.tar")
        click.echo(f"Then run `wakemap install {added}.tar` there. {_NEW_HOST}")


@_change
@click.argument("name")
@click.argument("archive", metavar="FILE.tar", type=click.Path(dir_okay=False, path_type=Path))
def pack(folder: Path, name: str, archive: Path, apis: tuple[str, ...]) -> None:
    """Write a craft's bundle and data folder to an archive, to install on that craft.

    It empties the data folder in DIR, since a craft must get its first one only once.
    """
    with _changing(folder, apis, offline=True) as authority:  # An old bundle takes revoked keys.
        replacing.shut_out_the_old(authority, name)
    with Authority.editing(folder, _release()) as authority:
        has_data = packing.pack(authority, authority.find(name), archive)
    click.echo(f"Wrote {archive}. Move it to {name} by a private route, and keep no copy.")
    click.echo(f"There, run as root: wakemap install {archive.name}")
    if not has_data:
        click.echo(
            "Its first data was packed before, so on a new card it starts as after a lost disk."
        )
    elif authority.has_copied_data(authority.find(name)):
        click.echo(f"{folder} is a copy, so on a new card it starts as after a restore.")


def _hand_over_again(authority: Authority, craft: int, apis: tuple[str, ...]) -> str:
    if authority.is_known_as_stolen(craft):
        return "counts as stolen, so nothing is taken from it"
    has_come = retiring.carry_again(authority, craft, apis)
    return f"had handed over before, {'and has done so again' if has_come else _NOT_AGAIN}"


@_change
@_craft_names
@click.option("--stolen", is_flag=True, help="Shut them out at once, and take nothing from them.")
def retire(folder: Path, names: tuple[str, ...], stolen: bool, apis: tuple[str, ...]) -> None:
    """Take craft out of a fleet for good. Their batches stay counted.

    One that is out of reach hands over its last batches whenever it returns.
    """
    with _changing(folder, apis) as authority:
        crafts = {authority.find(name): name for name in names}
        authority.refuse_trial("retire")
        upgrading.check_hands_over(authority, () if stolen else crafts)
        for craft in crafts:
            authority.retire(craft)
        if stolen:
            authority.shut_out(crafts.keys())
    click.echo(f"Retired {', '.join(names)}. The fleet has {len(authority.crafts())} craft.")
    if not stolen:
        for craft in filter(authority.roster().shuts_out, crafts.keys() - authority.handed_over):
            if not authority.is_station(craft):
                click.echo(f"{crafts[craft]} {_hand_over_again(authority, craft, apis)}.")
    awaited = authority.roster().handing_over - authority.handed_over
    click.echo(
        "Hand out the new ca.pem, browser.pem and java.p12. A client with an old one may still"
        " trust a retired craft, and so does Java if it is given ca.pem in place of java.p12."
    )
    if authority.has_other_authorities():
        click.echo(
            "If one ran with --tls, have that certificate revoked. Wakemap's own clients refuse"
            " it, unless a serving craft has the same host. Other programs cannot tell."
        )
    if stolen:
        click.echo("A batch that only retired craft hold is lost. That takes three of them.")
        click.echo(
            "Craft that are cut off, or are put back from an older image of their whole machine,"
            " trust it until they hear of this. Run `wakemap keys` in reach of them."
        )
        click.echo(
            "The sensor key in its bundle no longer writes. If it also carried the fleet's own"
            " sensor.key or operator.key, those still work. Replace them:"
            f" wakemap keys {folder} --new sensor, give each craft the new sensor.key in its"
            " bundle, and then --drop-old sensor. Do the same for operator."
        )
    elif late := [name for craft, name in crafts.items() if craft in awaited]:
        click.echo(
            f"Not handed over yet: {', '.join(late)}. A batch that only retired craft hold counts"
            " once one of them runs this release in reach of the fleet, so keep their disks."
            " Once it has been up, run `wakemap keys` to shut it out."
            " If one is in other hands or gone for good, repeat this with --stolen:"
            " until then, a craft with a lost or restored disk answers no read."
        )


@_change
@_craft_names
@click.option("--late", is_flag=True, help="If out of reach, also take all until they hear.")
@click.option("--yes", is_flag=True, help="Do not ask first. Without a terminal it never asks.")
def discard(
    folder: Path, names: tuple[str, ...], late: bool, yes: bool, apis: tuple[str, ...]
) -> None:
    """Take all that these craft have measured so far out of the map, for good.

    It stays counted, in `other`. They go on learning afresh, so first mend the sensor.
    """
    with _changing(folder, apis) as authority:
        crafts = {authority.find(name): name for name in names}
        authority.refuse_trial("discard")
        for station in filter(authority.is_station, crafts):
            raise WakemapError(
                f"nothing is discarded: {crafts[station]} is a station, with no rows"
            )
        away = ", ".join(
            crafts[c] for c in sorted(discarding.out_of_reach(authority, crafts.keys()))
        )
        if away and not late:
            again = ["wakemap", "discard", str(folder), *names, *(f"--api={api}" for api in apis)]
            raise WakemapError(
                f"nothing is discarded: {away} did not answer. Wait until it is back, give its own"
                " --api too, or retire it if it is gone. With --late,"
                f" {_LATE.format('it')}: {shlex.join(again)} --late"
            )
        if away:
            click.echo(f"Out of reach: {away}. So {_LATE.format('each')}.")
        for craft, name in crafts.items():
            counted = f"{authority.measurements.get(craft, 0):,} measurements"
            click.echo(
                f"{name}: {counted if authority.reached else 'all its measurements'} so far."
            )
        if not yes and sys.stdin and sys.stdin.isatty():
            click.confirm("Take these out of the map, for good?", abort=True)
        lanes = discarding.named_lanes(authority)
        discarding.discard(authority, crafts.keys())
    click.echo(f"Discarded what {', '.join(names)} measured so far. It now counts as `other`.")
    try:
        if lanes:
            with _changing(folder, apis) as authority:
                discarding.keep_names(authority, lanes)
    except WakemapError as error:  # To fail now would invite a second discard.
        click.echo(discarding.NAMES_UNCHECKED % error, err=True)


@_change
@click.option("--new", type=click.Choice(KEY_KINDS), help="Make a key. Older ones still work.")
@click.option("--drop-old", type=click.Choice(KEY_KINDS), help="Revoke all but the newest key.")
@click.option("--add-operator", metavar="NAME", help="Make a key for this operator alone.")
@click.option("--revoke", metavar="NAME", help="Revoke that operator's key, for good.")
def keys(
    folder: Path,
    new: str | None,
    drop_old: str | None,
    add_operator: str | None,
    revoke: str | None,
    apis: tuple[str, ...],
) -> None:
    """Change the API keys, without restarting a craft.

    With no option, it brings DIR and the fleet up to date with each other.
    """
    with _changing(folder, apis) as authority:
        if new:
            authority.add_key(new)
        if drop_old:
            authority.drop_old_keys(drop_old)
        if add_operator is not None:
            authority.add_operator(add_operator)
        if revoke is not None:
            authority.revoke_operator(revoke)
    for kind in KEY_KINDS:
        count = authority.count_keys(kind)
        click.echo(f"{kind} keys that work: {count}; the newest is in {folder / kind}.key")
    if operators := authority.operators():
        click.echo(f"Operators' own keys are in {folder}/operators: {', '.join(operators)}")
    if new == "sensor":
        click.echo(f"Each craft's own new key is {folder}/bundles/NAME/sensor.key.")
    for craft in sorted(authority.unaware.intersection(authority.serving())):
        click.echo(
            f"No craft in reach knows that {authority.name(craft)} has heard of its discard."
        )
    for finished in replacing.finish(folder, apis, _release()):
        click.echo(replace.advice(authority, finished))
    if held_back := authority.held_back():
        names = ", ".join(held_back)
        raise WakemapError(f"all else is done, but the discarded rows of {names} are on the map")


@_change
def upgrade(folder: Path, apis: tuple[str, ...]) -> None:
    """Have the fleet write the next format, once every craft has a release that reads it.

    No craft can go back to an earlier release afterwards.
    """
    with _changing(folder, apis) as authority:
        has_risen = upgrading.upgrade(authority)
    now = authority.roster().format
    if has_risen:
        click.echo(f"The fleet now writes format {now}. Craft that are off learn that on return.")
    else:
        click.echo(f"The fleet already writes format {now}, the newest that this release knows.")


@_change
@click.argument("name")
@click.argument("host")
def move(folder: Path, name: str, host: str, apis: tuple[str, ...]) -> None:
    """Write a craft's bundle anew, with an API certificate for another host."""
    with _changing(folder, apis, offline=True) as authority:
        craft = authority.find(name)
        if craft not in authority.serving():
            raise WakemapError(f"{name} is retired; `wakemap add` makes a new craft")
        authority.move(craft, host)
        authority.write_bundle(craft)
    click.echo(f"Wrote {authority.bundle_folder(craft)} anew. Pack it, and install that on {host}.")
    click.echo(_NEW_HOST)


@_change
@click.argument("pattern", metavar="[ID]", required=False)
@click.argument("name", required=False)
@click.option("--remove", is_flag=True, help="Take the pattern's name away.")
def name(
    folder: Path, pattern: str | None, name: str | None, remove: bool, apis: tuple[str, ...]
) -> None:
    """Name a pattern for the whole fleet, and list the names. `wakemap patterns` has the ids."""
    if (name is not None) + remove != (pattern is not None):
        raise click.UsageError("give ID and NAME, or ID and --remove, or neither to list the names")
    with _changing(folder, apis) as authority:
        if pattern is not None:
            resolve = partial(Calls(authority).resolve, [*authority.reached])
            for each in rename.meant(resolve, [*authority.roster().pattern_names], pattern, remove):
                authority.name_pattern(each, name)
    click.echo(rename.listed(authority.roster().pattern_names))
