"""Gives each discard to its own craft first.

Sums cannot be parted afterwards, so a discard takes all that its craft has measured until it hears.
Only the craft's own reply proves that this was now. No folder, bundle or other craft has the
discard before, so a command that dies leaves none waiting. See journal/late-discards.md.
"""

import logging
import time
from base64 import b64decode
from collections.abc import Collection, Mapping, Set

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply
from wakemap.errors import WakemapError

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
    for name, generation in (mine.discards or {}).items() if reached else ():
        craft = authority.find(name)
        own = next((reply for reply in reached if reply.craft == craft), None)
        newest = max(opened.values(), key=lambda roster: roster.generation(craft))
        if own and opened[own.roster].generation(craft) >= generation:
            if craft not in mine.retired:
                authority.confirm_discard(craft)
        elif newest.generation(craft) < generation and (moment := mine.last_discard(craft)):
            seen = (age_s for its in reached for c, age_s in its.batch_ages_s if c == craft)
            has_saved = own.has_learned if own else any(time.time() - s > moment.t for s in seen)
            if moment.confirmed and has_saved:
                authority.withdraw_discard(craft, newest)
                log.warning(_UNDONE, name, authority.folder, name)


def out_of_reach(authority: Authority, crafts: Set[int]) -> set[int]:
    """Those that could go on measuring before they hear."""
    return (authority.serving().keys() & crafts) - _apis(authority).keys()


def discard(authority: Authority, crafts: Set[int]) -> None:
    """One by one, each with a roster of its own, lest one hear of its discard from another."""
    calls = Calls(authority)
    apis = {craft: api for craft, api in sorted(_apis(authority).items()) if craft in crafts}
    authority.reserve_discards(apis.keys())
    for craft, api in apis.items():
        authority.discard({craft}, confirmed=True)
        try:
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
        authority.discard(rest)


def _apis(authority: Authority) -> Mapping[int, str]:
    serving = authority.serving()
    return {c: api for api, c in authority.reached.items() if c is not None and c in serving}
