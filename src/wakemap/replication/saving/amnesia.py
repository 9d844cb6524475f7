"""A craft that may have forgotten a discard takes no batch, since its sums could not be parted.

That is one with a bad disk on a machine that has not run it, or was put back too. It goes on once
it knows of every discard that two craft remember, or that one has from a command. To know of none
proves nothing, since a backup from before the first discard is that of a fleet without any.

Its neighbours may be too few, or in doubt themselves. So each passes on the word that it has had of
others, and from the second round on, one that remembers asks its own neighbours too.

A craft's card also says that it has heard of a discard which the roster does not show it to have
confirmed. The heirs of its calls in doubt need that. See journal/a-doubtful-discard-is-refused.md.
"""

from collections.abc import Iterable
from math import inf

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.placement import QUORUM
from wakemap.replication.state.registers import Discarded, Pinned
from wakemap.replication.wire import Forgot, Reminder

_PAUSE_STEP_S, _LONGEST_PAUSE_S = 0.3, 4.0  # A restored fleet may await its command for days.
_ASKED_AT_ONCE = 3
_FRESH_S = 15.0
"""A craft that remembers passes on no older word, which may be from before a discard."""


class Amnesia(Part):
    def __init__(self, shared: Shared, recalled: bool | None) -> None:
        """`recalled` is `may_have_forgotten` as its machine has kept that, if it has."""
        super().__init__(shared)
        in_doubt = shared.ledger.state.call is not None
        self.may_have_forgotten = in_doubt if recalled is None else recalled
        self._has_it_from_a_command = False
        self._reminders: dict[int, Reminder] = {}
        self._reminded_at = -inf
        self._asked_at: dict[int, float] = {}
        self._ask_at, self._pause_s = -inf, 0.0

    def on_command(self) -> None:
        """The administrator's machine has just given it the roster."""
        self.may_have_forgotten, self._has_it_from_a_command = False, True

    def on_forgot(self, craft: int, forgot: Forgot) -> Reminder | None:
        """None if it has no word to give."""
        me, known = self._members.me, self._members.roster.last_generation
        if not self.may_have_forgotten and self._io.now > self._reminded_at + _FRESH_S:
            self._reminders.clear()
        witnesses = self._witnesses() - {craft}
        if not self.may_have_forgotten:
            if forgot.asks_beyond and not witnesses:
                self._ask(self._peers.up.keys() - {craft}, Forgot(False))
            witnesses.add(me)
        if not witnesses:
            return None
        generation = max([known, *(its.generation for its in self._reminders.values())])
        return Reminder(generation, self._has_it_from_a_command, (*sorted(witnesses)[:QUORUM],))

    def on_reminder(self, craft: int, reminder: Reminder) -> None:
        self._reminders[craft], self._reminded_at = reminder, self._io.now
        self._review()

    def _witnesses(self) -> set[int]:
        named = {craft for its in self._reminders.values() for craft in its.witnesses}
        return named - {self._members.me}

    def _review(self) -> None:
        known, reminders = self._members.roster.last_generation, self._reminders.values()
        if self.may_have_forgotten and all(its.generation <= known for its in reminders):
            if any(its.is_from_a_command for its in reminders):
                self.on_command()
            elif len(self._witnesses()) >= QUORUM:
                self.may_have_forgotten = False

    def heard_by(self, craft: int) -> int:
        """The last discard that the roster or its card shows it to have heard of, or 0."""
        notes = (its.generation for its in self._members.notes(craft) if isinstance(its, Discarded))
        return max(self._members.roster.confirmation(craft).generation, *notes, 0)

    def tick(self) -> None:
        members, io = self._members, self._io
        generation = members.roster.generation(members.me)
        is_unconfirmed = generation > members.roster.confirmation(members.me).generation
        notes: list[Pinned] = [Discarded(generation)] if is_unconfirmed else []
        members.pin(self, notes)
        self._review()
        if self.may_have_forgotten and io.now >= self._ask_at and self._peers.up:
            self._ask(self._peers.up, Forgot(asks_beyond=self._pause_s > 0))
            self._pause_s = min(self._pause_s + _PAUSE_STEP_S, _LONGEST_PAUSE_S)
            self._ask_at = io.now + self._pause_s

    def _ask(self, crafts: Iterable[int], forgot: Forgot) -> None:
        in_turn = sorted(crafts, key=lambda its: (self._asked_at.get(its, -inf), its))
        for craft in in_turn[:_ASKED_AT_ONCE]:
            self._asked_at[craft] = self._io.now
            self._peers.tell(craft, forgot)
