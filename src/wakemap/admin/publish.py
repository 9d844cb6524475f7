"""Changes a fleet's roster, and hands it to running craft. Gossip does the rest."""

import asyncio
import logging
import shutil
import time
from base64 import b64decode
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from wakemap import labels
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply, Unreached, replies
from wakemap.admin.retiring import Leaving, await_hand_over, warn_of_lost_hand_overs
from wakemap.errors import WakemapError
from wakemap.naming import TRIES
from wakemap.release import Release
from wakemap.replication import QUORUM
from wakemap.rivals import without_labels

_NOBODY_TOLD = "No craft is known to run. If some do, tell one: wakemap keys %s --api URL"
_NOT_CAUGHT_UP = "If %s is a restored copy, run `wakemap keys` before you hand out its files: %s"
_HELD_BACK = (
    "A discard of %s is held back, since a restore forgot it and the craft has saved rows since."
    " They cannot be parted, so both are on the map. To take both: wakemap discard %s %s"
)
_FORGOTTEN = (
    "%s had forgotten its discard and could not notice, as in an image that was not marked with"
    " `wakemap restored`. So the discard also takes all that it has measured since."
)
_ONLY_A_TRIAL = (
    "{}. To tell the craft that `wakemap up` runs here now, and those at the hosts by a later"
    " command, give --api {}"
)

log = logging.getLogger(__name__)


@contextmanager
def changing(
    folder: Path, apis: Sequence[str], offline: bool = False, release: Release | None = None
) -> Iterator[Authority]:
    """First catches up with the fleet. Nothing changes if that runs, but is out of reach.

    An `offline` change goes on even so, since it may be what brings the fleet into reach.
    """
    with Authority.editing(folder, release) as authority, TemporaryDirectory() as scratch:
        calls, reached = Calls(authority), dict[str, Reply]()
        given, apis = apis, apis or _listed(authority)
        trial = [] if given else list(authority.stand_ins())
        if apis:
            try:
                reached = calls.ask(apis)
            except Unreached as error:
                if trial and not offline:
                    raise Unreached(_ONLY_A_TRIAL.format(error, trial[0])) from error
                if not offline:
                    raise
                log.warning(_NOT_CAUGHT_UP, folder, error)
            _catch_up(authority, list(reached.values()))
            if not given and (added := [api for api in _listed(authority) if api not in apis]):
                reached |= replies(asyncio.run(calls.attempts(added)))
                _catch_up(authority, list(reached.values()))
        for name in authority.held_back():
            log.warning(_HELD_BACK, name, folder, name)
        _warn_of_forgotten_discards(authority, list(reached.values()))
        warn_of_lost_hand_overs(authority, reached.values())
        authority.renew_roster()
        if reached:
            authority.revoke_unnamed_keys()
        authority.has_public_certificates = bool(calls.public)
        earlier = Calls(authority, Path(shutil.copy(authority.ca, scratch)))
        authority.reached = {api: reply.craft for api, reply in reached.items()}
        yield authority
        roster = authority.roster()
        if reached and all(roster.shuts_out(its.craft) for its in reached.values()):
            raise WakemapError("only craft that are shut out answered; give another as --api")
        authority.save()
        if not (apis or offline):
            log.warning(_NOBODY_TOLD, folder)
        if trial:
            asyncio.run(calls.attempts(trial, roster=authority.signed_roster()))
        try:
            if reached:
                _spread(authority, calls, earlier, reached)
        except WakemapError as error:
            raise WakemapError(
                f"the change is recorded in {folder}, but {error}; `wakemap keys` sends it again"
            ) from error


def _listed(authority: Authority) -> list[str]:
    real = authority.stand_ins()
    return [real.get(craft.api, craft.api) for craft in authority.listed_craft()]


def _catch_up(authority: Authority, reached: Sequence[Reply]) -> None:
    apis = dict(pair for reply in reached for pair in reply.apis)
    authority.clocks_ahead_s = [its.t - time.time() for its in reached if its.t is not None]
    counts = (pair for reply in reached for pair in reply.measurements)
    authority.measurements = dict(sorted(counts))
    cards = sorted(card for reply in reached for card in reply.formats)
    authority.newest_formats = {craft: newest for craft, _, newest in cards}
    shuts_out = authority.roster().shuts_out
    rosters = ((b64decode(reply.roster), shuts_out(reply.craft)) for reply in reached)
    authority.catch_up((without_labels(its) if out else its for its, out in rosters), apis)
    if reached:
        authority.unaware = frozenset.intersection(*(reply.unaware for reply in reached))
        authority.note_silent(frozenset.intersection(*(reply.silent for reply in reached)))


def _warn_of_forgotten_discards(authority: Authority, reached: Sequence[Reply]) -> None:
    roster = authority.roster()
    for craft, generation in ((its.craft, its.generation) for its in reached):
        if craft is None or generation is None:
            continue
        if generation < roster.confirmation(craft).generation:
            log.warning(_FORGOTTEN, authority.name(craft))


def _spread(authority: Authority, calls: Calls, earlier: Calls, reached: dict[str, Reply]) -> None:
    """A craft that has handed over is then shut out, by one more roster."""
    roster = authority.roster()
    staying = [api for api, reply in reached.items() if reply.craft not in roster.retired]
    apis = {its.craft: api for api, its in reached.items() if its.craft in roster.handing_over}
    leaving = Leaving(earlier, {craft: api for craft, api in apis.items() if craft is not None})
    told = leaving.ask(roster.handing_over, roster=authority.signed_roster())
    staying = list(calls.ask(staying, roster=authority.signed_roster())) if staying else []
    if staying and authority.has_named and roster.format >= labels.FORMAT:
        _await_disks(authority, calls, {api: reached[api] for api in staying})
    hoped = roster.handing_over - authority.silent | told.keys()
    if not roster.handing_over:
        return
    heirs = [api for api in staying if not authority.is_station(reached[api].craft)]
    handed = (
        await_hand_over(authority, calls, heirs or staying, leaving, hoped) & roster.handing_over
    )
    if not (staying or handed):
        raise WakemapError("it has reached only retired craft, and they have not handed over")
    authority.handed_over = handed
    if staying and handed:
        authority.shut_out(handed, have_handed_over=True)
        authority.save()
        calls.ask(staying, roster=authority.signed_roster())


def _await_disks(authority: Authority, calls: Calls, told: dict[str, Reply]) -> None:
    """The folder's is one of the three."""
    if len({its.craft for its in told.values()} - authority.roster().stations) >= QUORUM:
        return
    decree = {"roster": authority.signed_roster(), "awaits_disks": True}
    if not any(replies(asyncio.run(calls.attempts([*told], **decree))) for _ in range(TRIES)):
        raise WakemapError("three disks are not known to have it, as too few craft are in reach")
