"""Puts a new craft in the place of a lost one. See journal/lost-cards.md.

The old one gets a moment to hand over, is shut out, and the new one is packed. That takes several
rosters, so the intent is recorded first, and holds from the moment that the new craft is added.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec import Struct

from wakemap.admin import packing
from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.credentials import read_json, write_json
from wakemap.errors import WakemapError
from wakemap.release import Release


class Replacement(Struct):
    old: int
    new: str
    nonce: int
    """The new craft's. If that was never added, a later one may have its name."""
    archive: str


def begin(authority: Authority, old: int, name: str | None, archive: Path) -> None:
    """Or takes up the one that was cut short."""
    if not (intent := next((its for its in unfinished(authority) if its.old == old), None)):
        if authority.is_station(old):
            why = "is a station, which waits for nobody; pack and install it"
            raise WakemapError(f"{authority.name(old)} {why}")
        if old not in authority.serving():
            raise WakemapError(f"{authority.name(old)} is retired; `wakemap add` makes a new craft")
        name = authority.name(new := authority.add(name, authority.host(old)))
        authority.retire(old)
        authority.provision(new)
        intent = Replacement(old, name, (authority.roster().nonces or {})[name], "")
    intent.archive = str(archive.absolute())
    write_json(packing.awaited(authority, intent.new), intent)


def unfinished(authority: Authority) -> list[Replacement]:
    nonces, serving = authority.roster().nonces or {}, authority.serving().values()
    paths = filter(Path.exists, (packing.awaited(authority, name) for name in serving))
    found = (read_json(path, Replacement, "a `replace` under way") for path in paths)
    return [its for its in found if nonces.get(its.new) == its.nonce]


def shut_out_the_old(authority: Authority, new: str) -> None:
    """Before the new one is packed, which ends the record of the intent."""
    old = {its.old for its in unfinished(authority) if its.new == new}
    authority.shut_out(old & authority.roster().handing_over)


def finish(folder: Path, apis: Sequence[str], release: Release) -> Iterator[Replacement]:
    """Each that has been begun."""
    for intent in unfinished(Authority(folder)):
        with changing(folder, apis, release=release) as authority:
            shut_out_the_old(authority, intent.new)
        with Authority.editing(folder, release) as authority:
            if not Path(intent.archive).exists():
                packing.pack(authority, authority.find(intent.new), Path(intent.archive))
            packing.awaited(authority, intent.new).unlink(missing_ok=True)
        yield intent
