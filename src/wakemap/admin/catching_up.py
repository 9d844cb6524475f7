"""Takes into `fleet.json` what other copies of the fleet's folder have changed."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from wakemap import rivals
from wakemap.admin import api_keys
from wakemap.admin.fleet_file import KEY_KINDS, Secrets, is_host
from wakemap.errors import WakemapError
from wakemap.roster import LEAST_DATE, Making, Roster


def take_in_craft(held: Secrets, followed: Roster) -> None:
    """Those of the roster that the fleet follows. Raises if it gave one of this folder's ids."""
    mine = held.roster()
    for craft, name in enumerate(mine.names):
        if mine.disputes(followed, craft):
            raise WakemapError(
                f"two copies of this folder added craft under one id: {name} here, and"
                f" {followed.names[craft]} in the one that the fleet follows. Go on with that"
                f" one, or with a copy from before both, and add {name} again"
            )
    held.added_hosts = (followed.added_hosts or {}) | held.added_hosts
    held.nonces = (followed.nonces or {}) | held.nonces
    held.stations |= followed.stations.difference(range(len(held.names)))
    for name in followed.names[len(held.names) :]:
        held.names.append(name)
        held.hosts.append(host if is_host(host := held.added_hosts.get(name, "")) else None)


def merge(held: Secrets, theirs: Roster, clocks_ahead_s: Sequence[float]) -> None:
    mine = held.roster()
    both = rivals.join(*((mine, theirs) if theirs.version < mine.version else (theirs, mine)))
    held.founders = held.founders or theirs.founders
    held.retired, held.handing_over = sorted(both.retired), both.handing_over
    held.retired_hosts, held.checksum = both.retired_hosts or {}, both.checksum
    held.stolen = both.stolen
    held.discards, held.fleets_format = dict(both.discards or {}), both.format
    held.discarded_at, held.confirmations = both.discarded_at or {}, both.confirmations or {}
    held.version, held.ca = both.version, both.ca or ""
    held.operators = held.operators.union(both.operators or ())
    held.take_labels(both)
    api_keys.take_in(held, both, clocks_ahead_s)


def retired_in_anothers_place(mine: Roster, theirs: Roster, folder: Path) -> Iterator[str]:
    """Certificates have only the id, so no craft could refuse the one and trust the other."""
    for craft in sorted(c for c in theirs.retired - mine.retired if mine.disputes(theirs, c)):
        yield (
            f"{mine.name(craft)} is retired, since another copy of this folder gave its id to"
            f" {theirs.name(craft)} and retired that. Put a new craft in its place: wakemap add"
            f" {folder}"
        )


def only_clocks_tell(held: Secrets, before: Roster, folder: Path) -> Iterator[str]:
    """Of two copies of the folder, the one with the later clock prevails, right or wrong."""
    now = held.roster()
    for name, own in (before.discards or {}).items():
        if held.discards[name] > own:
            yield (
                f"The last discard of {name} is now one that this folder had not recorded."
                " If this folder's came after it, a clock was wrong, and the rows between the"
                f" two are on the map. Then repeat it: wakemap discard {folder} {name}"
            )
    for kind in KEY_KINDS:
        old, new = (getattr(its, f"{kind}_key_hashes")[-1:] for its in (before, now))
        if old != new and (making := held.makings.get(new[0], Making())).ms > LEAST_DATE:
            yield (
                f"The {kind} key that prevails is another copy's, dated"
                f" {_date(making.ms / 1000)}, whose SHA-256 begins {new[0][:8]}. It is now in"
                f" {folder / kind}.key. If that key has leaked, or this folder made its own"
                f" later, run: wakemap keys {folder} --new {kind} --drop-old {kind}"
            )


def _date(t: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(t))
