"""What this craft owes to neighbours that are far behind.

An answer is many steps; else a leap from a landmark; else the whole.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.spread import frames, records, runs
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.frames import Draft
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.spread.pieces import Outbox
from wakemap.replication.spread.records import Record
from wakemap.replication.state import landmarks
from wakemap.replication.state.registers import batches
from wakemap.replication.state.replica import LOGGED_STEPS, Entry

NOWHERE = -1
"""The mark of one that needs the whole."""
WORTH, WORTH_A_LEAP = 0.8, 1.5
"""The least `Neighbours.worth` of those that lack a change. A leap is of use to fewer of them."""
_PUSHED_BYTES = 400  # A longer leap or whole is only named, and goes if it is asked for.
_SHORT_BYTES, _TRAIL_BYTES, _LEAP_BYTES = 200, 48, 150
_FOLLOWING_BYTES = 600
"""Of steps after a leap. Beyond it, one of them is a settling, which a leap spans for less."""
_FLOWING_BEATS = 4
_MOST_CUT = 32


@dataclass(slots=True)
class Debt:
    start: int
    """The mark from which they need it."""
    needy: int
    insists: bool = False
    """On a leap or the whole, if the steps are not here. Another neighbour may have those."""


def steps_from(entry: Entry, start: int) -> Record | None:
    """Marks rise along a log, also from one epoch into the next."""
    epoch = next((epoch for epoch, mark, _ in reversed(entry.log) if mark == start), None)
    if epoch is None or entry.mark - start > 2 * LOGGED_STEPS:  # Its asker expects a leap.
        return None
    return Record(entry.key, epoch, start, entry.steps_from(epoch, start) or ())


class Backlog(Part):
    def __init__(
        self, shared: Shared, neighbours: Neighbours, airtime: Airtime, outbox: Outbox
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime, self._outbox = neighbours, airtime, outbox
        self._news: dict[Entry, Debt] = {}
        self._asked: dict[Entry, Debt] = {}
        self._cut: dict[int, tuple[int, frames.Version, int]] = {}
        """By key, of the last part that went in pieces: its start, its end and its checksum."""
        self.saved_at = -inf
        """When a neighbour last acknowledged a save. Steps may be of a backlog."""

    @property
    def has_more(self) -> bool:
        return bool(self._asked)

    def owe(self, entry: Entry, new: Debt, is_asked: bool) -> None:
        debt = (self._asked if is_asked else self._news).setdefault(entry, new)
        debt.start, debt.needy = min(debt.start, new.start), debt.needy | new.needy
        debt.insists |= new.insists

    def on_copy(self, entry: Entry, start: int, served: int) -> None:
        """These have been sent all that this craft holds of the register, from `start` on."""
        for debts in (self._news, self._asked):
            if (debt := debts.get(entry)) and start <= debt.start:
                debt.needy &= ~served

    def owed_bytes(self) -> int:
        """About so many, once all that is no longer worth sending has been dropped."""
        neighbours, entries = self._neighbours, self._replica.entries
        for debts in (self._news, self._asked):
            for entry, debt in [*debts.items()]:
                needy = debt.needy & neighbours.all
                is_due = debts is self._asked or entry.craft == self._members.me
                if entries.get(entry.key) is not entry or not (
                    needy and (is_due or neighbours.worth(needy) >= WORTH)
                ):
                    del debts[entry]
        return _LEAP_BYTES * (len(self._news) + len(self._asked))

    def fill(self, draft: Draft, show: Callable[[Entry, bool], None]) -> None:
        """Those that serve the most go first, so that the others are served meanwhile."""
        self.owed_bytes()
        worth = self._neighbours.worth
        self._outbox.fill(draft, self._io.now, with_letters=False)
        for debts in (self._asked, self._news):
            for entry, debt in sorted(debts.items(), key=lambda its: -worth(its[1].needy)):
                if draft.room < _LEAP_BYTES:
                    return
                del debts[entry]
                if self._remind(entry, debt.start):
                    self._outbox.fill(draft, self._io.now, with_letters=False)
                    continue
                if not (part := self._long_part(entry, debt, debts is self._asked)):
                    show(entry, True)
                    continue
                self.on_copy(entry, debt.start, self._neighbours.all)
                if not draft.add(part):
                    version = entry.epoch, entry.mark
                    blob = self._outbox.add(part, self._io.now, [], (entry.key, *version))
                    remember(self._cut, entry.key, (debt.start, version, blob), _MOST_CUT)
                    self._outbox.fill(draft, self._io.now, with_letters=False)

    def _remind(self, entry: Entry, start: int) -> bool:
        """Of a part that went in pieces, if steps lead on from it. Its readers have most of it."""
        if not (cut := self._cut.get(entry.key)):
            return False
        its_start, (epoch, mark), blob = cut
        is_of_use = its_start <= start < mark and entry.steps_from(epoch, mark) is not None
        return is_of_use and bool(steps_from(entry, mark)) and self._outbox.remind(blob)

    def _long_part(self, entry: Entry, debt: Debt, is_asked: bool) -> frames.Part | None:
        if record := steps_from(entry, debt.start):
            size = sum(map(len, record.steps))
            is_less = size <= entry.whole_bytes or size <= len(entry.whole(self._codec).data)
            return records.named([record]) if is_less else self._leap(entry, debt.start)
        if debt.insists:
            return self._leap(entry, debt.start)
        if entry.is_stream and (is_asked or self._neighbours.worth(debt.needy) < WORTH_A_LEAP):
            return None
        part = self._leap(entry, debt.start)
        return part if len(frames.encode_part(part)) <= _PUSHED_BYTES else None

    def _leap(self, entry: Entry, start: int) -> frames.Leap | frames.Entire:
        """While batches flow, it ends at the newest landmark, and steps follow. Its readers can
        then serve with steps all that are less far behind, and will need only steps themselves."""
        codec, held = self._codec, entry.landmarks
        if start < entry.mark and (base := held.at(codec, held.before(start >> 1))):
            goal, steps = held.newest, [step for *_, step in entry.since_landmark()]
            do_flow = self._io.now - self.saved_at < _FLOWING_BEATS * self._airtime.beat_s
            are_few = 0 < sum(map(len, steps)) < _FOLLOWING_BYTES
            if not (goal and goal.n > base.n and do_flow and are_few):
                goal, steps = entry.register, []
            data = landmarks.leap(codec, base, goal)
            if steps or len(data) < _SHORT_BYTES or len(data) < len(entry.whole(codec).data):
                rest = runs.pack([(0, steps)])
                return frames.Leap(entry.key, base.n, entry.n - base.n, data, rest)
        return frames.Entire(entry.whole(codec), runs.pack([(0, _trail(entry))]))


def _trail(entry: Entry) -> list[bytes]:
    steps, room = list[bytes](), _TRAIL_BYTES * entry.is_stream
    for epoch, mark, step in reversed(entry.log):
        room -= len(step)
        if room < 0 or (epoch, mark) != (entry.epoch, entry.mark - 2 * batches([*steps, step])):
            break
        steps.append(step)
    return steps[::-1]
