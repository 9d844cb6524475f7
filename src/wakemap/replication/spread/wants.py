"""Notes what the neighbours have and this craft lacks, and asks one of them for it.

A craft follows where a register is even while it is far behind on it. It can then read brief
records, and keeps their steps until its leap comes. Where it cannot read them, it asks for the full
names of those that it doubts. Steps and leaps are shortcuts: where they do not fit, it asks for
the whole.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember, since
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.backlog import NOWHERE
from wakemap.replication.spread.frames import Draft, Version
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.records import Record, pack_rows, place, unpack_rows
from wakemap.replication.state.replica import LOGGED_STEPS, Entry

_UNKNOWN = (0, 0)
_MOST_NEAR, _MOST_DOUBTS = 48, 96  # In one frame.
MOST_FAR = 32  # Leaps and wholes that are awaited at once.
_TRIES = 8  # Of one neighbour. It may have lost what it had; if not, it will list that again.
_QUEUED_SHARE = 0.75
_STEPS_TRIES = 2  # Then a leap will do.
_MISFITS = 2  # The first may have been an answer to another craft.
_EARLY_RUNS = 32
_SURE_BEATS = 8  # For so long after it has moved, a register is where this craft thinks.
_ALL_DOUBTED_BEATS = 12


@dataclass(slots=True)
class _Lack:
    due_at: float
    goal: Version = _UNKNOWN
    holders: dict[Neighbour, Version] = field(default_factory=dict)
    tries: dict[Neighbour, float] = field(default_factory=dict)
    asked: tuple[Neighbour, float] | None = None
    has_overheard: bool = False
    """Since it last asked."""
    misfits: int = 0
    ceiling: float = inf
    """The last count that a leap may start from."""
    early: dict[Version, Sequence[bytes]] = field(default_factory=dict)
    """Steps that came before those that they follow."""


class Wants(Part):
    def __init__(self, shared: Shared, neighbours: Neighbours, airtime: Airtime) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime = neighbours, airtime
        self.lacks: dict[int, _Lack] = {}
        self.moved_at: dict[int, float] = {}
        """When a register last moved, here or at a neighbour. These two are by key."""
        self._doubts: dict[int, Neighbour] = {}
        self._all_doubted_at = -inf
        self.caught_up = False
        self._tutor: Neighbour | None = None
        """A newcomer's backlog comes from its nearest veteran alone, so that it seldom collides."""

    def known(self, key: int) -> Version:
        """The newest version that it has heard of."""
        entry, lack = self._replica.entries.get(key), self.lacks.get(key)
        held = (entry.epoch, entry.mark) if entry else _UNKNOWN
        return max(held, lack.goal) if lack else held

    def near_holders(self, key: int) -> int:
        """The neighbours that have what it lacked, or can ask the same craft for it."""
        served = 0
        for holder in lack.holders if (lack := self.lacks.get(key)) else ():
            served |= holder.reach
        return served

    def on_version(self, sender: Neighbour, key: int, version: Version) -> _Lack | None:
        """The sender holds that."""
        now, lack = self._io.now, self.lacks.get(key)
        if not self._replica.lacks(key, *version) or sender.is_deaf_to(self._members.me):
            if lack:
                lack.holders.pop(sender, None)
            return None
        if lack is None:  # What has just moved may still be on its way.
            lack = self.lacks[key] = _Lack(now + self._airtime.beat_s * self._is_sure(key))
        if version > lack.goal:
            lack.goal, self.moved_at[key] = version, now
        lack.holders[sender] = version
        return lack

    def on_early(self, sender: Neighbour, record: Record) -> None:
        """Steps that do not start from what it holds. They may lead further than it can tell."""
        is_new = self._replica.lacks(record.key, *record.end)
        if is_new and (lack := self.on_version(sender, record.key, record.end)):
            remember(lack.early, (record.epoch, record.mark), record.steps, _EARLY_RUNS)
            lack.due_at = self._io.now
        if (entry := self._replica.entries.get(record.key)) and record.mark <= entry.mark:
            self.on_misfit(sender, entry, entry.n + 1)

    def take_early(self, entry: Entry) -> None:
        if lack := self.lacks.get(entry.key):
            for start in sorted(lack.early):
                if start <= (entry.epoch, entry.mark):
                    self._replica.offer_steps(entry, *start, lack.early.pop(start))
            lack.tries, lack.asked, lack.misfits, lack.ceiling = {}, None, 0, inf

    def on_misfit(self, sender: Neighbour, entry: Entry, base: int) -> None:
        """What starts from that count is of no use here."""
        lack = self.lacks.get(entry.key)
        if lack and lack.asked and lack.asked[0] is sender:
            lack.asked, lack.misfits = None, lack.misfits + 1
            lack.ceiling = min(lack.ceiling, base - 1)

    def _is_sure(self, key: int) -> bool:
        return self._io.now - self.moved_at.get(key, -inf) < _SURE_BEATS * self._airtime.beat_s

    def on_unread(self, sender: Neighbour, seeming: list[Record]) -> None:
        """Some of these are not what they seem."""
        now = self._io.now
        if self._members.me not in sender.hears:
            return
        keys = [
            key
            for key, epoch, mark, steps in seeming
            if not self._is_sure(key)
            and (steps or (key not in self.lacks and (epoch, mark) != self.known(key)))
        ]
        beats = _ALL_DOUBTED_BEATS if self.lacks else _ALL_DOUBTED_BEATS / 3
        is_due = now - self._all_doubted_at > beats * self._airtime.beat_s
        if is_due and not keys and not any(record.key in self.lacks for record in seeming):
            keys, self._all_doubted_at = [record.key for record in seeming], now
            for key in keys:
                self.moved_at.pop(key, None)
        self._doubts |= dict.fromkeys(keys, sender)

    def on_overheard(self, wants: frames.Wants) -> None:
        """The answer to a neighbour's ask may do for this craft too."""
        helper = next((n for n in self._neighbours if n.craft == wants.craft), None)
        for its, *_ in unpack_rows(wants.data, 3) if self.lacks else ():
            lack = self.lacks.get(place(its))
            if helper and lack and not (lack.asked or lack.has_overheard):
                lack.asked, lack.has_overheard = (helper, self._io.now), True

    def is_hungry(self) -> bool:
        """Whether it has much to ask for, and awaits little."""
        awaited = sum(lack.asked is not None for lack in self.lacks.values())
        return awaited <= MOST_FAR // 2 <= len(self.lacks) + len(self._doubts) - awaited

    def ask(self, draft: Draft, coming: set[int]) -> None:
        """But not for what is `coming` in pieces."""
        doubts: defaultdict[int, list[tuple[int]]] = defaultdict(list)
        for key in [key for key in self._doubts if not self._is_sure(key)][:_MOST_DOUBTS]:
            doubts[self._doubts[key].craft].append((place(key),))
        self._doubts = {}
        if len(self.moved_at) > 2 * len(self._replica.entries) + len(self.lacks):
            self.moved_at = since(self.moved_at, self._io.now - _SURE_BEATS * self._airtime.beat_s)
        for craft, rows in doubts.items():
            draft.add(frames.Which(craft, pack_rows(sorted(rows))))
        for craft, wanted in self._wanted(coming).items():
            draft.add(frames.Wants(craft, pack_rows(sorted(wanted))))

    def _wanted(self, coming: set[int]) -> dict[int, list[tuple[int, int, int]]]:
        now, due, room = self._io.now, [], {False: _MOST_NEAR, True: MOST_FAR}
        for key, lack in [*self.lacks.items()]:
            if not self._review(key, lack):
                del self.lacks[key]
            elif key in coming or lack.asked:
                room[self._is_far(key, lack)] -= 1
            elif now >= lack.due_at:
                due.append((key, lack))
        wanted, me = defaultdict(list), self._members.me
        near = (n for n in self._neighbours if me in n.hears and not n.is_quiet(now))
        veterans = (n for n in near if n.head.caught_up and len(self.lacks) > MOST_FAR)
        self._tutor = max(
            veterans, key=lambda n: 2 * n.reach.bit_count() - len(n.hears), default=None
        )
        for key, lack in due:
            is_far = self._is_far(key, lack)
            if room[is_far] > 0 and (helper := self._helper(lack, is_far)):
                insists = is_far or sum(lack.tries.values()) >= _STEPS_TRIES
                start = self._start(key, lack, is_far)
                wanted[helper.craft].append((place(key), start - NOWHERE, int(insists)))
                lack.asked, lack.tries[helper] = (helper, now), lack.tries.get(helper, 0) + 1
                lack.has_overheard = False
                room[is_far] -= 1
        return wanted

    def _review(self, key: int, lack: _Lack) -> bool:
        """Whether any neighbour is still taken to have more."""
        if lack.asked and lack.asked[0].has_failed(lack.asked[1], self._io.now):
            (helper, _), lack.asked = lack.asked, None
            if helper.head.has_more and helper in lack.tries:  # The answer may be in its queue.
                lack.tries[helper] -= _QUEUED_SHARE
        lack.holders = {
            holder: version
            for holder, version in lack.holders.items()
            if holder in self._neighbours
            and self._replica.lacks(key, *version)
            and not holder.is_deaf_to(self._members.me)
            and (lack.asked or lack.tries.get(holder, 0) < _TRIES)
        }
        lack.goal = max(lack.holders.values(), default=_UNKNOWN)
        return bool(lack.holders)

    def _helper(self, lack: _Lack, is_far: bool) -> Neighbour | None:
        """All prefer the same, so that one answer serves several. A second may repeat a leap."""
        now, turn = self._io.now, 3 if is_far else 1
        if is_far and not self.caught_up and sum(lack.tries.values()) < turn and self._tutor:
            return self._tutor
        return min(
            (holder for holder in lack.holders if self._members.me in holder.hears),
            key=lambda n: (n.is_quiet(now), lack.tries.get(n, 0) // turn, -len(n.hears), n.craft),
            default=None,
        )

    def _is_far(self, key: int, lack: _Lack) -> bool:
        entry = self._replica.entries.get(key)
        return (
            not entry or lack.misfits > 0 or not 0 < lack.goal[1] - entry.mark <= 2 * LOGGED_STEPS
        )

    def _start(self, key: int, lack: _Lack, is_far: bool) -> int:
        entry = self._replica.entries.get(key)
        if not entry or lack.misfits > _MISFITS or lack.goal[1] <= entry.mark:
            return NOWHERE
        if not is_far:
            return entry.mark if entry.is_stream or entry.epoch == lack.goal[0] else NOWHERE
        return 2 * entry.landmarks.before(int(min(entry.n, lack.ceiling))) or NOWHERE

    def read(self, wants: frames.Wants) -> list[tuple[Entry, int, bool]]:
        """What is asked of this craft, from which mark, and whether the asker insists."""
        entries, rows = self._replica.entries, unpack_rows(wants.data, 3)
        return [
            (entry, start + NOWHERE, bool(insists))
            for its, start, insists in rows
            if (entry := entries.get(place(its)))
        ]
