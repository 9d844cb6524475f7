"""Waits while retired craft hand over, so that they can be switched off when the command ends.

They do it by themselves, over their links. The command only carries the summaries of one that it
reaches and the fleet does not. So it may die at any step.
"""

import asyncio
import logging
import time
from base64 import b64decode
from collections import Counter
from collections.abc import Collection, Mapping, Sequence, Set
from pathlib import Path
from tempfile import TemporaryDirectory

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply, replies
from wakemap.replication import HEIRS

_LOOK_EVERY_S = 0.25
_CARRY_AFTER_S = 3.0  # Its own link has served by then, as a rule.
_PATIENCE_S = 10.0
_FORGOTTEN = (
    "The craft in reach do not know that %s has handed over. If they were restored, its disk may"
    " have batches that they lack. Start it, and run: wakemap retire %s %s"
)

log = logging.getLogger(__name__)


class Leaving:
    """The retired craft that the command reaches. The new `ca.pem` refuses them, and so would a
    session that could fetch it from another craft."""

    def __init__(self, calls: Calls, apis: Mapping[int, str]) -> None:
        self._calls, self._apis = calls, apis

    def ask(self, crafts: Set[int], **decree: object) -> dict[int, Reply]:
        async def ask_each() -> dict[int, Reply]:
            asked = [craft for craft in self._apis if craft in crafts]
            calls = (self._calls.attempts([self._apis[craft]], **decree) for craft in asked)
            found = zip(asked, map(replies, await asyncio.gather(*calls)), strict=True)
            return {craft: reply for craft, its in found for reply in its.values()}

        return asyncio.run(ask_each())


def await_hand_over(
    authority: Authority, calls: Calls, staying: Sequence[str], leaving: Leaving, hoped: Set[int]
) -> set[int]:
    """Those that have handed over to three craft. It waits only for the `hoped`."""
    began, asked, carried = time.monotonic(), staying[:HEIRS], False
    heirs: set[tuple[int, int]] = set()
    while True:
        told = replies(asyncio.run(calls.attempts(asked))) if asked else leaving.ask(hoped)
        heirs.update(pair for reply in told.values() for pair in reply.heirs)
        counts = Counter(craft for craft, _ in heirs)
        handed, now = {craft for craft in counts if counts[craft] >= HEIRS}, time.monotonic()
        if hoped <= handed or now - began > _PATIENCE_S:
            return handed
        if asked and not carried and now - began > _CARRY_AFTER_S:
            for craft in sorted(hoped - handed):
                _carry(authority, calls, asked, leaving, craft)
            began, carried = began + time.monotonic() - now, True
        time.sleep(_LOOK_EVERY_S)


def _carry(
    authority: Authority, calls: Calls, heirs: Sequence[str], leaving: Leaving, craft: int
) -> bool:
    """An item at a time, for the limit on a body. An heir that misses one gets no more.

    Whether any has it all.
    """
    roster, after = authority.signed_roster(), b""
    while heirs:
        reply = leaving.ask({craft}, roster=roster, hand_over=True, after=after).get(craft)
        if reply is None or reply.bequest is None:
            break
        for item in reply.bequest:
            decree = {"roster": roster, "bequest": authority.sign_bequest(craft, item)}
            heirs = list(replies(asyncio.run(calls.attempts(heirs, **decree))))
        if not (after := reply.after):
            return bool(heirs)
    return False


def warn_of_lost_hand_overs(authority: Authority, reached: Collection[Reply]) -> None:
    rosters = [authority.open_roster(b64decode(each)) for each in {its.roster for its in reached}]
    for craft in filter(authority.has_left_in_good_order, sorted(authority.roster().retired)):
        if rosters and not any(roster.shuts_out(craft) for roster in rosters):
            log.warning(_FORGOTTEN, name := authority.name(craft), authority.folder, name)


def carry_again(authority: Authority, craft: int, given: Sequence[str]) -> bool:
    """From one that has handed over before, for a fleet that was restored. It stays shut out."""
    heirs = [api for api, its in authority.reached.items() if its in authority.crafts()]
    apis, ca = authority.old_address(craft)
    with TemporaryDirectory() as scratch:
        (lenient := Path(scratch) / "ca.pem").write_bytes(ca)
        for api in (api for api in (*given, *apis) if api not in heirs):
            leaving = Leaving(Calls(authority, lenient), {craft: api})
            if any(reply.craft == craft for reply in leaving.ask({craft}).values()):
                return _carry(authority, Calls(authority), heirs[:HEIRS], leaving, craft)
    return False
