"""Makes sure that a craft hears of its discard before it can save much more.

Only a craft's own disk can part its rows at the command, and that may be lost, overrun or unable to
date them before it hears. So each discard is first given to a *messenger*: its craft, or else one
that is in touch with it. No folder, bundle or other craft has it before, so a command that dies
leaves none waiting. See journal/late-discards.md.
"""

import asyncio
import time
from base64 import b64decode
from collections.abc import Callable, Mapping, Set

from wakemap import rivals
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls, Reply, replies
from wakemap.admin.publish import decree
from wakemap.errors import WakemapError
from wakemap.replication import QUORUM
from wakemap.roster import Roster

_LOOK_EVERY_S = 0.5
PATIENCE_S = 10.0  # Three heartbeats.
ON_THE_WAY_S = 1.5  # News that comes sooner may be from before the command.


def may_save_unheard(
    roster: Roster, crafts: Set[int], in_reach: Set[int], stopped: Set[int] = frozenset()
) -> set[int]:
    """A save takes two keepers, and any that is in reach would pass the roster on. A retired craft
    goes on keeping until it hears of that, as the `stopped` have."""
    absent = set(range(len(roster.names))) - stopped - in_reach
    return (absent & crafts) - roster.retired if len(absent) > QUORUM else set()


class Discarding:
    def __init__(self, authority: Authority, crafts: Set[int]) -> None:
        self._authority, self._crafts = authority, set(crafts)
        self._calls = Calls(authority.own_key(), authority.ca)
        roster, reached = authority.roster(), authority.reached
        self._serving = self._crafts - roster.retired
        answered = {craft for craft in reached.values() if craft is not None}
        everybody = range(len(roster.names) if reached else 0)
        self._not_silent = set(everybody) - authority.silent | answered
        self._in_reach = set(self._not_silent)
        self._in_touch = {
            api: {craft}
            for api, craft in reached.items()
            if craft is not None and craft not in roster.retired
        }
        """By API: its craft, and those whose news has come there since the command began."""

    def out_of_reach(self) -> set[int]:
        """Those that may be saving beyond a cut, and so have no messenger. A silence takes seconds
        to show, so only news from after the command began counts."""
        began = time.monotonic()

        def in_doubt(told: Mapping[str, Reply], asked_at: float) -> set[int]:
            fresh_s = asked_at - began - ON_THE_WAY_S
            for api in told.keys() & self._in_touch.keys():
                self._in_touch[api].update(c for c, age_s in told[api].news if age_s < fresh_s)
            return {craft for craft in self._serving if not self._messenger(craft)}

        if not self._authority.reached:
            return set()
        if silent := self._may_save_unheard(self._not_silent):
            return silent
        left = self._await(in_doubt)
        self._in_reach = set().union(*self._in_touch.values())
        return left

    def send(self) -> None:
        """One by one, as their messengers may be in different partitions. For one that has none,
        any craft will do."""
        authority, anyone = self._authority, next(iter(self._in_touch), None)
        found = ((craft, self._messenger(craft) or anyone) for craft in sorted(self._serving))
        messengers = {craft: api for craft, api in found if api}
        authority.reserve_discards(messengers.keys())
        for craft, api in messengers.items():
            authority.discard({craft})
            try:
                self._calls.ask([api], **decree(authority))
            except WakemapError as error:
                if not self._is_taken():  # With a full disk, it passes it on and gives no reply.
                    left = [authority.serving()[c] for c in messengers if c >= craft]
                    raise WakemapError(
                        f"{left[0]} may not be discarded, as {error}."
                        f" Discard these again: {', '.join(left)}"
                    ) from error
        if rest := self._crafts - messengers.keys():
            authority.discard(rest)

    def unheard(self) -> set[int]:
        """After the command: those that have not confirmed it, and may be saving.

        It also waits for one whose news has merely not come yet, lest a cut follow at once.
        """
        roster, heard = self._authority.roster(), set[int]()

        def in_doubt(told: Mapping[str, Reply], _: float) -> set[int]:
            for its in told.values():
                heard.update(c for c, n in its.discarded if n >= roster.generation(c))
            return (self._serving & self._not_silent) - heard

        lost = self._await(in_doubt) & self._in_reach
        return lost | self._may_save_unheard(self._in_reach) - heard

    def _may_save_unheard(self, in_reach: Set[int]) -> set[int]:
        authority = self._authority
        return may_save_unheard(authority.roster(), self._crafts, in_reach, authority.stopped)

    def _messenger(self, craft: int) -> str | None:
        """Itself, or one that has news of it, or of all but one of those that could keep for it."""
        reached, in_touch = self._authority.reached, self._in_touch
        nearest = sorted(in_touch, key=lambda a: (reached[a] != craft, craft not in in_touch[a]))
        return next((a for a in nearest if craft not in self._may_save_unheard(in_touch[a])), None)

    def _is_taken(self) -> bool:
        signed = self._authority.signed_roster()
        return any(signed in rivals.parts(b64decode(its.roster)) for its in self._ask().values())

    def _ask(self) -> dict[str, Reply]:
        return replies(asyncio.run(self._calls.attempts(list(self._authority.reached))))

    def _await(self, in_doubt: Callable[[Mapping[str, Reply], float], set[int]]) -> set[int]:
        until, left = time.monotonic() + PATIENCE_S, in_doubt({}, 0.0)
        while left and (asked_at := time.monotonic()) < until:
            if left := in_doubt(self._ask(), asked_at):
                time.sleep(_LOOK_EVERY_S)
        return left
