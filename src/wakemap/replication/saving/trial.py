"""A copy brings nothing into a fleet that has gone on without it.

Sums cannot be parted, and only the copy knows that it is one. So it is *on trial*: it holds back
all that it has, and neither keeps, votes nor saves, until it knows each craft's life (see `lives`).

1. If a craft has ended a roll call that the copy never heard of, all that the copy has of that
   craft is *set aside*. The fleet took no notice of it then, and may have written over it.
2. If such a call may have ended, the craft itself must say, on a card. It has then seen this
   craft's card without an answer, and so awaits one. Nothing is set aside on a guess.
3. All else is released, and only then does the copy call the roll, or answer one.

`tests/replication/models/trial.pml` checks these rules.
"""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.lives import FIRST, Lineage, may_follow
from wakemap.replication.state.registers import ROSTER_KEY, Card, Summary, Whole
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import owner


class Trial(Part):
    def __init__(
        self, shared: Shared, lineage: Lineage, copied: bool, on_over: Callable[[], None]
    ) -> None:
        super().__init__(shared)
        self._lineage, self._on_over = lineage, on_over
        self.is_open = copied or shared.ledger.state.on_trial
        self.is_written = not self.is_open
        """Its end is on the disk, so no boot will try it again."""
        self.set_aside: frozenset[int] = frozenset()
        """The craft of which this boot has set aside what its copy had."""
        self._own = shared.ledger.memory.lives
        self._held: list[Summary | Card] = []
        self._left_out: frozenset[int] = frozenset()

    def usable(self, checkpoint: Iterable[Whole]) -> list[Whole]:
        """A copy's checkpoint lasts until the next, which has a later card of this craft."""
        wholes, state = [*checkpoint], self._ledger.state
        if not any(w.key == self._members.me and w.epoch > state.copy_epoch for w in wholes):
            self._left_out = state.aside
        return [w for w in wholes if w.key == ROSTER_KEY or owner(w.key) not in self._left_out]

    def hold(self, copy: Replica) -> None:
        """Its cards are of no use, but for their addresses, and those that no craft will renew."""
        ledger, me = self._ledger, self._members.me
        for key, entry in copy.entries.items():
            if key == ROSTER_KEY:
                self._replica.offer(entry.register)
            else:
                self._held.append(entry.register)
                if key < ROSTER_KEY and key in self._members.others:
                    self._peers.locate(key, entry.register.presence.address)
        summaries = (*copy.summaries.values(), *filter(None, ledger.floors.values()))
        self._lineage.doubt({owner(summary.key) for summary in summaries if summary.all_batches})
        epoch = max(ledger.state.card_epoch, copy.version(me)[0])
        ledger.put_state(
            replace(
                ledger.state,
                on_trial=True,
                card_epoch=epoch,
                copy_epoch=epoch,
                aside=self._left_out,
            )
        )

    def awaited(self) -> list[int]:
        if not self.is_open:
            return []
        undecided = {craft for craft in self._members.others if self._fits(craft) is None}
        if self._fits(self._members.me) is None:
            undecided.update(self._lineage.unheard())
        return sorted(undecided)

    def _fits(self, craft: int) -> bool | None:
        """Whether its copy is of that craft's present life. None until somebody can say."""
        own, fleets, lineage = self._own.get(craft, FIRST), self._lineage.of(craft), self._lineage
        if fleets.is_open and lineage.is_sure and fleets.calls[-1] in own.calls:
            return True
        is_present = lineage.is_sure and not fleets.is_open
        if is_present or lineage.has_spoken(craft) or craft in self._members.roster.retired:
            return may_follow(own, fleets)
        return None if own.follows(fleets) or own.count > fleets.count else False

    def tick(self) -> None:
        members, state = self._members, self._ledger.state
        if members.retired:  # Nobody tells it anything, and its heirs take only what they must.
            self._end(frozenset())
            return
        fits = {craft: self._fits(craft) for craft in range(len(members.roster.names))}
        self._lineage.wanted = [craft for craft, its in fits.items() if its is None]
        if not self._lineage.wanted and self._replica.version(members.me)[0] > state.copy_epoch:
            self._end(frozenset(craft for craft, its in fits.items() if not its))

    def _end(self, aside: frozenset[int]) -> None:
        ledger, held, self._held = self._ledger, self._held, []
        self._lineage.wanted = []
        had = {owner(register.key) for register in held if isinstance(register, Summary)}
        self.set_aside = aside & (had | {*map(owner, (*ledger.own, *ledger.kept))})
        ledger.set_aside(aside, self._members.me)
        ledger.put_state(replace(ledger.state, on_trial=False, aside=aside | self._left_out))
        self._lineage.believe({c: life for c, life in self._own.items() if c not in aside})
        retired, heard_at = self._members.roster.retired, self._replica.heard_at[:]
        for register in held:
            is_of_use = isinstance(register, Summary) or register.key in retired
            if is_of_use and owner(register.key) not in aside:
                self._replica.offer(register)
        self._replica.heard_at[: len(heard_at)] = heard_at
        self.is_open = False
        self._on_over()
        self._io.when_durable(partial(setattr, self, "is_written", True))
