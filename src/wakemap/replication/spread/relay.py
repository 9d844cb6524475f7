"""What this craft owes its neighbours of its replica, and in which form that goes.

A change waits for the next frame. Whoever is heard sending it meanwhile has served the neighbours
in its reach, but for loss, and it goes only if those that are left are worth it. The few that
nobody serves notice, and say so. What a few steps cannot tell is left to the `backlog`.
"""

from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import frames, records
from wakemap.replication.spread.backlog import Backlog, Debt, steps_from
from wakemap.replication.spread.frames import Draft
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.spread.records import Record
from wakemap.replication.state.replica import Entry

WORTH = 1.3
"""The least `Neighbours.worth` of those that lack a change."""
LOSS = 0.25  # So likely is it that a neighbour which was sent one copy has none.
_SHORT_BYTES = 200
_SLIGHT_BYTES = 80  # These cost less than asking for them would.
REPEATED_BYTES = 24  # Of more, a repeat against loss is only the name.
_GROUP = 40  # Of brief records. One that its reader cannot place spoils them all.
_BRIEF_BYTES, _NAME_BYTES, _LEAP_BYTES = 2, 12, 150


class Relay(Part):
    def __init__(self, shared: Shared, neighbours: Neighbours, backlog: Backlog) -> None:
        super().__init__(shared)
        self._neighbours, self._backlog = neighbours, backlog
        self._news: dict[Entry, Debt] = {}
        self._doubtful: dict[Entry, tuple[int, int]] = {}
        """For each of those, the neighbours that were sent one copy, and those sent two."""
        self._asked: dict[Entry, Debt] = {}
        self._shown: dict[Entry, bool] = {}
        """The registers whose version alone is to go, and whether by its full name."""

    @property
    def has_more(self) -> bool:
        return bool(self._asked) or any(self._shown.values())

    def on_change(self, entry: Entry, start: int, needy: int) -> None:
        debt = self._news.setdefault(entry, Debt(start, 0))
        debt.start, debt.needy = debt.start if debt.needy else start, debt.needy | needy
        self._doubtful[entry] = self._neighbours.all & ~debt.needy, 0

    def on_behind(self, entry: Entry, epoch: int, mark: int, neighbour: int) -> None:
        steps = entry.steps_from(epoch, mark)
        if steps and sum(map(len, steps)) <= _SLIGHT_BYTES:
            debt = self._asked.setdefault(entry, Debt(mark, 0))
            debt.start, debt.needy = min(debt.start, mark), debt.needy | neighbour

    def on_copy(self, entry: Entry, start: int, served: int, sender: int = 0) -> None:
        """These have been sent all that this craft holds of the register, from `start` on."""
        for debts in (self._news, self._asked):
            if (debt := debts.get(entry)) and start <= debt.start:
                if debts is self._news:
                    (once, twice), told = self._doubtful[entry], served & ~sender
                    twice = twice & ~served | once & told
                    self._doubtful[entry] = once & ~served | debt.needy & told, twice
                debt.needy &= ~served
        self._backlog.on_copy(entry, start, served)

    def show(self, entry: Entry, in_full: bool) -> None:
        self._shown[entry] = in_full or self._shown.get(entry, False)

    def owed_bytes(self) -> int:
        """About so many, once all that is no longer worth sending has been dropped."""
        neighbours, entries, size = self._neighbours, self._replica.entries, 0
        for debts in (self._news, self._asked):
            for entry, debt in [*debts.items()]:
                is_due = self._is_needed(entry, debt)
                if not is_due and debts is self._news:
                    none, once, twice = map(neighbours.worth, (debt.needy, *self._doubtful[entry]))
                    is_due = none + LOSS * (once + LOSS * twice) >= WORTH
                if entries.get(entry.key) is not entry or not is_due:
                    del debts[entry]
                elif entry.log and entry.log[0][1] <= debt.start:
                    size += _BRIEF_BYTES + len(entry.log[-1][2])
                else:
                    size += _LEAP_BYTES
        return size + _NAME_BYTES * sum(self._shown.values())

    def _is_needed(self, entry: Entry, debt: Debt) -> bool:
        """Even if no copy has been lost."""
        if debt is self._asked.get(entry) or entry.craft == self._members.me:
            return bool(debt.needy & self._neighbours.all)
        return self._neighbours.worth(debt.needy) >= WORTH

    def fill_short(self, draft: Draft, leaving: int) -> None:
        self.owed_bytes()
        chosen: dict[Entry, tuple[Record, bool]] = {}
        room = 0.8 * (draft.room - leaving)
        for debts in (self._asked, self._news):
            for entry, debt in [*debts.items()]:
                if entry in chosen and chosen[entry][0].mark <= debt.start:
                    continue
                if not (_is_slight(entry, debt.start) or self._is_needed(entry, debt)):
                    del debts[entry]
                    if entry.log:
                        self.show(entry, in_full=False)
                elif record := steps_from(entry, debt.start):
                    is_usual = record.epoch == entry.epoch and record.may_be_brief
                    in_full = (
                        self._shown.get(entry) or not is_usual or self._backlog.has_leapt(entry)
                    )
                    size = sum(map(len, record.steps)) + (_NAME_BYTES if in_full else _BRIEF_BYTES)
                    if size <= min(room, _SHORT_BYTES):
                        chosen[entry], room = (record, in_full), room - size
                        self.on_copy(entry, debt.start, self._neighbours.all)
                    elif size > _SHORT_BYTES:
                        self._backlog.owe(entry, debts.pop(entry))
                else:
                    self._backlog.owe(entry, debts.pop(entry))
        self.owed_bytes()
        self._doubtful = {entry: self._doubtful[entry] for entry in self._news}
        for entry in [*self._shown]:
            if room > 0:
                record = Record(entry.key, entry.epoch, entry.mark)
                in_full = self._shown.pop(entry) or not record.may_be_brief
                if self._replica.entries.get(entry.key) is entry:
                    chosen.setdefault(entry, (record, in_full))
                room -= _NAME_BYTES if in_full else _BRIEF_BYTES
        brief = [record for record, in_full in chosen.values() if not in_full]
        parts: list[frames.Part] = [
            records.brief(brief[first : first + _GROUP]) for first in range(0, len(brief), _GROUP)
        ]
        if len(brief) < len(chosen):  # These go first, since they may make the others readable.
            parts.insert(0, records.named(record for record, full in chosen.values() if full))
        for part in parts:
            draft.add(part)


def _is_slight(entry: Entry, start: int) -> bool:
    record = steps_from(entry, start)
    return record is not None and sum(map(len, record.steps)) <= REPEATED_BYTES
