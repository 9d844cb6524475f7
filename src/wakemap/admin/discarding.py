"""Gives each discard to its own craft first.

Sums cannot be parted afterwards, so a discard takes all that its craft has measured until it hears.
Only the craft's own reply proves that this was now. No folder, bundle or other craft has the
discard before, so a command that dies leaves none waiting. See journal/late-discards.md.
"""

import asyncio
import logging
import time
from base64 import b64decode
from collections.abc import Collection, Mapping, Set
from statistics import median

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply, replies
from wakemap.errors import WakemapError
from wakemap.replication import owner, round_of

_CLOCKS = 3
_UNDONE = (
    "%s was restored from before its discard, and has saved rows since. These cannot be parted"
    " from the discarded rows, so the discard is not sent again, and both are on the map."
    " To take both: wakemap discard %s %s"
)

log = logging.getLogger(__name__)


def reconcile(authority: Authority, reached: Collection[Reply]) -> None:
    """Notes which discards their craft have. One that the fleet has forgotten in a restore would
    be a late one, so it is withdrawn if its craft has saved since."""
    mine = authority.roster()
    opened = {each: authority.open_roster(b64decode(each)) for each in {r.roster for r in reached}}
    spreading = [opened[reply.roster] for reply in reached if not mine.shuts_out(reply.craft)]
    for name, generation in (mine.discards or {}).items() if spreading else ():
        craft = authority.find(name)
        own = next((reply for reply in reached if reply.craft == craft), None)
        newest = max(spreading, key=lambda roster: roster.generation(craft))
        if own and opened[own.roster].generation(craft) >= generation:
            if craft not in mine.retired:
                authority.confirm_discard(craft)
                authority.note_discarded_boots(craft, _boots(own, craft))
        elif newest.generation(craft) < generation and (moment := mine.last_discard(craft)):
            known = authority.discarded_boots(craft)
            seen = (_shows_a_later_boot(its, craft, known, moment.t) for its in reached)
            has_saved = own.has_learned if own else any(seen)
            if moment.confirmed and has_saved:
                authority.withdraw_discard(craft, newest)
                log.warning(_UNDONE, name, authority.folder, name)


def _boots(reply: Reply, craft: int) -> frozenset[int]:
    return frozenset(boot for boot in reply.boots if owner(boot) == craft)


def _shows_a_later_boot(reply: Reply, craft: int, known: Set[int] | None, since_t: float) -> bool:
    """Whether the craft has saved in a boot that it had not had by its discard. Of a boot that is
    older than all the `known` ones, only the time at which its batches came can tell."""
    others = _boots(reply, craft).difference(known or ())
    if known is not None:
        first = min(map(round_of, known), default=0)
        if any(round_of(boot) >= first for boot in others):
            return True
    ages_s = (age_s for c, age_s in reply.batch_ages_s if c == craft)
    return bool(others) and any(time.time() - age_s > since_t for age_s in ages_s)


def out_of_reach(authority: Authority, crafts: Set[int]) -> set[int]:
    """Those that could go on measuring before they hear."""
    return (authority.serving().keys() & crafts) - _apis(authority).keys()


def discard(authority: Authority, crafts: Set[int]) -> None:
    """One by one, each with a roster of its own, lest one hear of its discard from another."""
    calls = Calls(authority)
    apis = {craft: api for craft, api in sorted(_apis(authority).items()) if craft in crafts}
    authority.reserve_discards(apis.keys())
    for craft, api in apis.items():
        try:
            own = calls.ask([api])[api]
            authority.discard({craft}, confirmed=True, craft_t=own.t)
            authority.note_discarded_boots(craft, _boots(own, craft))
            calls.ask([api], roster=authority.signed_roster(), discard=True)
        except WakemapError as error:
            left = [
                authority.roster().name(c) for c in sorted(crafts) if c >= craft or c not in apis
            ]
            raise WakemapError(
                f"{authority.roster().name(craft)} may not be discarded, as {error}."
                f" Discard these again: {', '.join(left)}"
            ) from error
    if rest := crafts - apis.keys():
        fellows = replies(asyncio.run(calls.attempts(list(authority.reached)[:_CLOCKS])))
        times = [its.t for its in fellows.values() if its.t is not None]
        authority.discard(rest, craft_t=median(times) if times else None)


def _apis(authority: Authority) -> Mapping[int, str]:
    serving = authority.serving()
    return {c: api for api, c in authority.reached.items() if c is not None and c in serving}
