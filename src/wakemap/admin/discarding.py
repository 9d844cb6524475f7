"""Makes sure that a craft hears of its discard before it can save much more.

Only a craft's own disk can part its rows at the command, and that may be lost, overrun or unable to
date them before it hears. No design escapes that: see journal/late-discards.md.
"""

import asyncio
import time
from collections.abc import Callable, Iterable, Set

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply, replies
from wakemap.replication import QUORUM
from wakemap.roster import Roster

_LOOK_EVERY_S = 0.5
PATIENCE_S = 10.0  # Three heartbeats.
ON_THE_WAY_S = 1.5  # News that comes sooner may be from before the command.


def may_save_unheard(roster: Roster, crafts: Set[int], in_reach: Set[int]) -> set[int]:
    """A save takes two keepers, and any that is in reach would pass the roster on."""
    absent = {c for c in range(len(roster.names)) if not roster.shuts_out(c)} - in_reach
    return (absent & crafts) - roster.retired if len(absent) > QUORUM else set()


class Discarding:
    def __init__(self, authority: Authority, crafts: Set[int]) -> None:
        self._authority, self._crafts = authority, set(crafts)
        self._calls = Calls(authority.own_key(), authority.ca)
        self._answered = {craft for craft in authority.reached.values() if craft is not None}
        everybody = range(len(authority.roster().names) if authority.reached else 0)
        self._not_silent = set(everybody) - authority.silent | self._answered
        self._in_reach = set(self._not_silent)

    def out_of_reach(self) -> set[int]:
        """Those that may be saving beyond a cut. A silence takes seconds to show, so a craft is in
        reach only if it has answered, or has sent news since the command began."""
        roster, began = self._authority.roster(), time.monotonic()

        def in_doubt(told: Iterable[Reply], asked_at: float) -> set[int]:
            fresh_s = asked_at - began - ON_THE_WAY_S
            self._in_reach.update(c for its in told for c, age_s in its.news if age_s < fresh_s)
            return may_save_unheard(roster, self._crafts, self._in_reach)

        if not self._authority.reached:
            return set()
        if silent := in_doubt((), began):
            return silent
        self._in_reach = set(self._answered)
        return self._await(in_doubt)

    def unheard(self) -> set[int]:
        """After the command: those that have not confirmed it, and may be saving.

        It also waits for one whose news has merely not come yet, lest a cut follow at once.
        """
        roster, heard = self._authority.roster(), set[int]()

        def in_doubt(told: Iterable[Reply], _: float) -> set[int]:
            heard.update(c for its in told for c, n in its.discarded if n >= roster.generation(c))
            return (self._crafts & self._not_silent) - roster.retired - heard

        lost = self._await(in_doubt) & self._in_reach
        return lost | may_save_unheard(roster, self._crafts, self._in_reach) - heard

    def _await(self, in_doubt: Callable[[Iterable[Reply], float], set[int]]) -> set[int]:
        until, left = time.monotonic() + PATIENCE_S, in_doubt((), 0.0)
        while left and (asked_at := time.monotonic()) < until:
            told = replies(asyncio.run(self._calls.attempts(list(self._authority.reached))))
            if left := in_doubt(told.values(), asked_at):
                time.sleep(_LOOK_EVERY_S)
        return left
