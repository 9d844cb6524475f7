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
_SPARING_S, _ASK_EVERY_S = 10.0, 0.1
_WITHHELD = (
    "%s was restored from before its discard, and has saved rows since. Only the disk that saved"
    " them can part them from the discarded rows, so the discard waits, and both are on the map."
    " Run `wakemap keys` when it is back. If that disk is lost, take both: wakemap discard %s %s"
)
_STRANDED = (
    "%s was retired while its discard waited, so the discarded rows are on the map with its later"
    " ones. To take both: wakemap discard %s %s"
)

log = logging.getLogger(__name__)


def reconcile(authority: Authority, reached: Mapping[str, Reply]) -> None:
    """Notes which discards their craft have. One that the fleet has forgotten in a restore goes to
    its craft again, which keeps what it has saved since. It waits while that could not."""
    replied = reached.values()
    boots = sorted({boot for reply in replied for boot in reply.boots}, key=round_of)
    authority.seen_boots = {owner(boot): boot for boot in boots}
    opened = {each: authority.open_roster(b64decode(each)) for each in {r.roster for r in replied}}
    serving = authority.serving()
    present = {its.craft: its for its in replied if its.craft in serving}
    for craft, known in authority.withheld_discards.items():
        if craft in present and _can_spare_all(present[craft], craft, known):
            authority.resume_discard(craft)
        elif reached and authority.still_withholds(craft):
            name = authority.name(craft)
            log.warning(_WITHHELD if craft in serving else _STRANDED, name, authority.folder, name)
            if craft in serving and craft not in present:
                authority.undone.append(name)
    mine, lacking = authority.roster(), set[int]()
    spreading = [opened[reply.roster] for reply in replied if not mine.shuts_out(reply.craft)]
    for name, generation in (mine.discards or {}).items() if spreading else ():
        own = present.get(craft := authority.find(name))
        if own and opened[own.roster].generation(craft) >= generation:
            authority.confirm_discard(craft)
            authority.note_discarded_boots(craft, _boots(own, craft))
            continue
        newest = max(spreading, key=lambda roster: roster.generation(craft))
        if newest.generation(craft) < generation and _would_take_more(authority, craft, replied):
            authority.withhold_discard(craft, newest)
            log.warning(_WITHHELD, name, authority.folder, name)
        elif own:
            lacking.add(craft)
    if apis := [api for api, its in reached.items() if its.craft in lacking]:
        _remind(authority, apis)


def _remind(authority: Authority, apis: list[str]) -> None:
    """Before the command's own change, since a craft that is retired can put nothing back."""
    authority.save()
    calls, until = Calls(authority), time.monotonic() + _SPARING_S
    apis = [*replies(asyncio.run(calls.attempts(apis, roster=authority.signed_roster())))]
    while apis and time.monotonic() < until:
        time.sleep(_ASK_EVERY_S)
        asked = replies(asyncio.run(calls.attempts(apis)))
        apis = [api for api, its in asked.items() if its.is_sparing]


def _would_take_more(authority: Authority, craft: int, replied: Collection[Reply]) -> bool:
    """Whether the craft has saved rows since it forgot its discard, and may never put them back."""
    moment, known = authority.roster().last_discard(craft), authority.discarded_boots(craft)
    if not (moment and moment.confirmed):
        return False
    own = next((reply for reply in replied if reply.craft == craft), None)
    if own and craft in authority.serving():
        return not _can_spare_all(own, craft, known)
    return any(_shows_a_later_boot(its, craft, known, moment.t) for its in replied)


def _can_spare_all(own: Reply, craft: int, known: Set[int] | None) -> bool:
    return not _has_later(_boots(own, craft) - own.can_spare, known)


def _has_later(boots: Set[int], known: Set[int] | None) -> bool:
    first = min(map(round_of, known or ()), default=0)
    return known is not None and any(round_of(boot) >= first for boot in boots - known)


def _boots(reply: Reply, craft: int) -> frozenset[int]:
    return frozenset(boot for boot in reply.boots if owner(boot) == craft)


def _shows_a_later_boot(reply: Reply, craft: int, known: Set[int] | None, since_t: float) -> bool:
    """Whether the craft has saved in a boot that it had not had by its discard. Of a boot that is
    older than all the `known` ones, only the time at which its batches came can tell."""
    others = _boots(reply, craft).difference(known or ())
    if _has_later(others, known):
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
            last = max(map(round_of, _boots(own, craft) | own.can_spare), default=0)
            has_ended = last not in map(round_of, own.can_spare)
            boots = {"round": last, "feeds": own.feeds, "has_ended": has_ended}
            authority.discard({craft}, confirmed=True, craft_t=own.t, **boots)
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
