"""Chooses a term's keepers and voters.

Keepers are craft in reach, off this craft's machine and off each other's where possible. Those of
the term before stay if they can, and slow disks come last. One rule is for safety: a quorum of them
lies on this machine only if the whole fleet does.

Voters are many, so that enough of them are up whenever the craft returns. They are drawn from the
whole fleet, or on radios from the neighbours, whose votes cost nobody else anything. If a third of
them are silent, only those that are heard stay.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Set
from itertools import filterfalse
from math import inf

from wakemap.replication.members.members import SILENT_AFTER_S
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.state.registers import Term

KEEPERS = 3  # One more than a quorum, so that no save waits for the slowest.
VOTERS = 21
"""With a quarter of the fleet off, too few of them are up once in 50 times."""
_RING = 5
"""One that gossip does not use. In a ring, each craft keeps for as many as keep for it."""


def votes_needed(voters: int) -> int:
    """Any two such sets share two voters or more, so that one of them may have a bad disk."""
    return (voters + 3) // 2


def is_quorum(term: Term, votes: Collection[int]) -> bool:
    return sum(voter in votes for voter in term.voters) >= votes_needed(len(term.voters))


def could_go_on(term: Term, crafts: Set[int]) -> bool:
    """Whether these alone could have saved a batch of the term, or elected the next."""
    return len(crafts & {*term.keepers}) >= QUORUM or is_quorum(term, crafts)


class Placement(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._silent = shared.members.is_silent
        self._unsure_at = shared.io.now
        """For a while after a boot or a cut, craft that are out of touch are not yet silent."""

    def first_term(self, keepers: tuple[int, ...], cut_off: bool) -> Term:
        if cut_off:
            self._unsure_at = self._io.now
        return Term(0, keepers, keepers if cut_off else self._choose_voters([], keepers))

    def keepers(self, present: Collection[int], waited_s: float) -> tuple[int, ...] | None:
        """None for now. It settles for less as time passes."""
        peers, members = self._peers, self._members
        eligible = members.admitted
        order = [c for c in dict.fromkeys([*present, *members.ring(_RING)]) if c in eligible]
        order.sort(key=self._post.is_slow)
        hoped = self._spread(filter(self._post.reaches, order))
        in_reach = self._spread(filter(peers.up.__contains__, order))
        for craft in (*self._spread(filterfalse(self._silent, order)), *hoped, *in_reach):
            self._post.watch(craft)
        chosen = self._spread(filter(peers.can_keep, order))
        if len(chosen) < KEEPERS:
            peers.watch_a_few()
        if not self._may_share_machine(present):
            chosen, hoped = self._uncrowded(chosen), self._uncrowded(hoped)
        wait_s = 0.0 if {*chosen} == {*hoped} else 0.3 + 4 * peers.rtt_s
        if len(chosen) < min(KEEPERS, len(order)):
            wait_s = max(wait_s, 1.0, 0.3 + 8 * peers.rtt_s)
        return tuple(sorted(chosen)) if len(chosen) >= QUORUM and waited_s >= wait_s else None

    def voters(self, before: Term, keepers: tuple[int, ...]) -> tuple[int, ...]:
        stay = self._members.serving(before.voters)
        if self._io.now - self._unsure_at > SILENT_AFTER_S + 1:
            return self._choose_voters(stay, keepers)
        return tuple(stay) if len(stay) > KEEPERS else keepers

    def _choose_voters(self, stay: list[int], keepers: tuple[int, ...]) -> tuple[int, ...]:
        fresh = sorted(self._members.admitted.difference(stay))
        if self._post.short_range:
            stay = [craft for craft in stay if craft in self._peers.up or self._silent(craft)]
            fresh = [craft for craft in fresh if craft in self._peers.up]
        self._io.random.shuffle(fresh)
        wide = [*stay, *fresh][:VOTERS]
        heard = len(wide) - sum(map(self._silent, wide))
        if heard < max(votes_needed(len(wide)), len(wide) * 2 / 3):
            wide = [c for c in (*stay, *fresh) if c in keepers or not self._silent(c)][:VOTERS]
        return tuple(sorted(wide))

    def can_improve(self, term: Term) -> bool:
        """Voters that seem silent are no reason: a backlog makes them so, and votes deepen it."""
        keepers = self.keepers(term.keepers, inf)
        if keepers is None or {*keepers} != {*term.keepers}:
            return keepers is not None
        voters = len(self.voters(term, keepers))
        return len(term.voters) <= max(KEEPERS, voters // 2) < voters

    def _is_here(self, craft: int) -> bool:
        """A craft whose card has not come yet may be."""
        return self._members.machine(craft) in (None, self._members.my_machine)

    def are_safe(self, keepers: Collection[int]) -> bool:
        """A term's keepers cease to be when a card shows that the fleet has another machine."""
        return not (self._members.spans_machines and self._crowded(keepers))

    def _crowded(self, keepers: Iterable[int]) -> bool:
        """Whether a batch could be saved on this machine alone."""
        members = self._members
        return sum(members.machine(craft) == members.my_machine for craft in keepers) >= QUORUM

    def _may_share_machine(self, present: Collection[int]) -> bool:
        """A craft that was never heard may be elsewhere. That stops no stream that is here."""
        members = self._members
        return not members.spans_machines and (not members.unplaced() or self._crowded(present))

    def _uncrowded(self, keepers: tuple[int, ...]) -> tuple[int, ...]:
        here = [craft for craft in keepers if self._is_here(craft)]
        return tuple(craft for craft in keepers if craft not in here[QUORUM - 1 :])

    def _spread(self, crafts: Iterable[int]) -> tuple[int, ...]:
        """The first few, but off this craft's machine and off each other's where possible."""
        machine, chosen = self._members.machine, list[int]()
        shortlist, listed_on = [], Counter[int | None]()
        machines = KEEPERS + 2 if self._members.away() else 1
        for craft in crafts:
            if listed_on[on := machine(craft)] < KEEPERS:
                listed_on[on] += 1
                shortlist.append(craft)
                if len(listed_on) >= machines and len(shortlist) >= KEEPERS:
                    break
        for _ in range(min(KEEPERS, len(shortlist))):
            used = [machine(craft) for craft in chosen]
            rest = (craft for craft in shortlist if craft not in chosen)
            chosen.append(min(rest, key=lambda c: (self._is_here(c), used.count(machine(c)))))
        return tuple(chosen)
