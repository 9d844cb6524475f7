"""What this craft owes to neighbours that are behind, and in which form that goes.

An answer is steps; else a leap from a landmark; else the whole. A neighbour's asks stand until it
asks again. Whoever is heard sending the same has served the neighbours in its reach.

Unasked, only its own card and short parts go, and leaps only while they are few. Otherwise a craft
that has leapt *offers* its new version, and the neighbours that lack it choose whom to ask.
"""

from dataclasses import dataclass
from enum import IntEnum
from math import inf
from typing import NamedTuple

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember, since
from wakemap.replication.spread import frames, records, runs, versions
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.frames import Draft
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.pieces import Outbox
from wakemap.replication.spread.records import Record
from wakemap.replication.state import landmarks
from wakemap.replication.state.entry import Entry
from wakemap.replication.state.landmarks import EVERY
from wakemap.replication.state.registers import ROSTER_KEY, Whole, batches
from wakemap.replication.state.streams import home

NOWHERE = -1
"""The mark of one that needs the whole."""
_PUSHED_BYTES, _PUSHED_LEAPS = 400, 3
_SHORT_BYTES, _TRAIL_BYTES, _LEAP_TRAIL_BYTES = 200, 48, 7
_BRIEF_BYTES, _NAME_BYTES, _LEAP_BYTES = 3, 14, 100
_UNCUT_BYTES = 1100  # A shorter part waits for a frame that has room for all of it.
_FOLLOWING_BYTES = 600  # Of steps after a leap.
_LEAPT_BEATS = 6
_CROSSING_BEATS = 0.4  # An ask that comes so soon after its answer was made before that arrived.
OFFERS, _MOST_OFFERS = 2, 64
_SPARED_BYTES = 550  # Of a frame, among other tutors and saves. Shorter frames collide less.
_DEFLATED = 1.2  # Short wholes shrink by more than this.
_MOST_CUT, _MOST_ANSWERED = 32, 64
_FEW_CRAFT = 48  # Their streams fit one ask.


class Urge(IntEnum):
    FIRST = 0
    AGAIN = 1
    """It may have been unable to read a brief answer."""
    INSISTS = 2
    """On a long leap or the whole, if the steps are not here. Another neighbour may have those."""
    NO_STEPS = 3


class Ask(NamedTuple):
    epoch: int
    mark: int
    base: int
    """The count of the asker's last landmark; 0 if only the whole will do."""
    urge: Urge

    def numbers(self) -> tuple[int, int, int]:
        """The usual base, the last that it can have, takes the least bits."""
        back = -((self.base - _last_base(self.mark)) // EVERY)
        return self.epoch, self.mark, (2 * back if self.base else 1) * len(Urge) + self.urge

    @staticmethod
    def of_numbers(epoch: int, mark: int, rest: int) -> "Ask":
        (back, has_none), base = divmod(rest // len(Urge), 2), _last_base(mark)
        if back:
            base = (-(-base // EVERY) - back) * EVERY
        return Ask(epoch, mark, 0 if has_none else base, Urge(rest % len(Urge)))


class Presumed(Ask):
    """One that its craft has not made: see `passing`."""

    @staticmethod
    def like(entry: Entry | None) -> "Presumed":
        """For a craft that holds the same."""
        held = (entry.epoch, entry.mark, entry.base()) if entry else (0, 0, 0)
        return Presumed(*held, Urge.INSISTS)


def _last_base(mark: int) -> int:
    return mark // 2 if mark & 1 else mark // 2 // EVERY * EVERY


@dataclass(slots=True)
class Debt:
    start: int
    """The mark from which they need it."""
    needy: int


def steps_from(entry: Entry, start: int) -> Record | None:
    """Marks rise along a log, also from one epoch into the next."""
    epoch = next((epoch for epoch, mark, _ in reversed(entry.log) if mark == start), None)
    if epoch is None:
        return None
    return Record(entry.key, epoch, start, entry.steps_from(epoch, start) or ())


def turn(tutor: int, key: int, fleet: int) -> int:
    """Each tutor has its own order. Else all links over a border would bring the same leaps."""
    return hash((tutor, key)) % 1009 if fleet > _FEW_CRAFT else 0


class Backlog(Part):
    def __init__(
        self, shared: Shared, neighbours: Neighbours, airtime: Airtime, outbox: Outbox
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime, self._outbox = neighbours, airtime, outbox
        self._news: dict[Entry, Debt] = {}
        self._asked: dict[Entry, dict[Neighbour, Ask]] = {}
        self._last_asker: tuple[Neighbour, int] | None = None
        self._offers: dict[int, int] = {}
        """By key: how often its version is yet to go."""
        self._put_off: Entry | None = None
        """For want of room. It opens the next frame."""
        self._rivalled: set[int] = set()
        self._leapt_at: dict[Entry, float] = {}
        self._answered: dict[Entry, tuple[float, int, int, int]] = {}
        """Of the last long answers: when each went, its base, its mark, and who heard it."""
        self._cut: dict[int, tuple[int, frames.Version, int]] = {}
        """By key, of the last part that went in pieces: its base, its end and its checksum."""

    @property
    def has_more(self) -> bool:
        """Without duty to spare, it lets its askers turn to others."""
        return bool(self._asked) and self._airtime.has_spare_duty

    def is_worth_a_frame(self) -> bool:
        """Whether it owes more than the few steps that can wait for a beat."""
        size = 0
        for entry, asks in self._asked.items():
            record = self._steps(entry, [*asks.values()])
            rest = _LEAP_BYTES if entry.is_stream else _NAME_BYTES
            size += _BRIEF_BYTES + _size(record) if record else rest
            if size >= _SHORT_BYTES:
                return True
        return self._put_off in self._asked

    def has_leapt(self, entry: Entry) -> bool:
        """Lately, so that some neighbours may still be far behind on it."""
        return entry in self._leapt_at

    def on_leapt(self, entry: Entry, is_offered: bool) -> None:
        if entry.is_stream:
            self._leapt_at[entry] = self._io.now
        if is_offered:
            self._offers[entry.key] = OFFERS if entry.is_stream else 1

    def offer(self, key: int) -> None:
        self._offers.setdefault(key, 1)

    def on_rival(self, entry: Entry) -> None:
        self.offer(entry.key)
        self._rivalled.add(entry.key)

    def greet(self, newcomer: int) -> None:
        """It should know before its first save that its head has been settled."""
        if (head := self._replica.summaries.get(home(newcomer))) and head.settled:
            self.offer(head.key)

    def owe(self, entry: Entry, new: Debt) -> None:
        """A change that a few steps cannot tell."""
        debt = self._news.setdefault(entry, new)
        debt.start, debt.needy = min(debt.start, new.start), debt.needy | new.needy

    def on_wants(self, asker: Neighbour, wants: frames.Wants) -> None:
        entries = self._replica.entries
        if self._last_asker != (asker, asker.head.serial):
            self._last_asker = asker, asker.head.serial
            for its in [entry for entry, asks in self._asked.items() if asker in asks]:
                self._forget(its, [asker])
        if wants.craft == self._members.me:
            for key, epoch, mark, rest in versions.read(wants.data, entries, 1):
                entry, ask = entries.get(key), Ask.of_numbers(epoch, mark, rest)
                if entry and epoch == versions.RIVAL:
                    self.on_rival(entry)
                if entry and (epoch, mark) < (entry.epoch, entry.mark):
                    if not self._has_crossed(entry, asker, ask):
                        self._asked.setdefault(entry, {})[asker] = ask
                elif ask.urge:  # The asker takes this craft to have more than it does.
                    self.offer(key)

    def on_answer(self, entry: Entry, base: int, served: int) -> None:
        """A leap from that count, or the whole, has gone to these from any craft."""
        if entry.is_stream:
            answer = self._io.now, base, entry.mark, served
            remember(self._answered, entry, answer, _MOST_ANSWERED)

    def _has_crossed(self, entry: Entry, asker: Neighbour, ask: Ask) -> bool:
        at, base, mark, served = self._answered.get(entry, (-inf, 0, 0, 0))
        fits = base <= ask.base and ask.mark < mark and ask.urge != Urge.NO_STEPS
        is_recent = self._io.now - at < _CROSSING_BEATS * self._airtime.usual_beat_s
        return fits and is_recent and bool(asker.bit & served)

    def presume(self, pupil: Neighbour, key: int, ask: Presumed) -> None:
        """Unless it has asked for that itself."""
        entry = self._replica.entries.get(key)
        is_behind = entry and ask[:2] < (entry.epoch, entry.mark)
        if entry and is_behind and not self._has_crossed(entry, pupil, ask):
            self._asked.setdefault(entry, {}).setdefault(pupil, ask)

    def presume_nothing(self, pupil: Neighbour) -> None:
        for entry, asks in [*self._asked.items()]:
            if isinstance(asks.get(pupil), Presumed):
                self._forget(entry, [pupil])

    def _forget(self, entry: Entry, askers: list[Neighbour]) -> None:
        asks = self._asked[entry]
        for asker in askers:
            del asks[asker]
        if not asks:
            del self._asked[entry]

    def on_copy(self, entry: Entry, start: int, served: int) -> None:
        """These have been sent all that this craft holds of the register, from `start` on."""
        if (debt := self._news.get(entry)) and start <= debt.start:
            debt.needy &= ~served
        if asks := self._asked.get(entry):
            self._forget(
                entry, [n for n, ask in asks.items() if n.bit & served and start <= ask.mark]
            )

    def fill_short(self, draft: Draft, may_offer: bool, leaving: int) -> None:
        """With offers, and the answers that are a few steps."""
        now, entries = self._io.now, self._replica.entries
        self._leapt_at = since(self._leapt_at, now - _LEAPT_BEATS * self._airtime.beat_s)
        for owed in (self._asked, self._news):
            for entry in [entry for entry in owed if entries.get(entry.key) is not entry]:
                del owed[entry]
        self._offer(draft, may_offer, leaving)
        chosen: dict[bool, list[Record]] = {True: [], False: []}
        room = 0.8 * (draft.room - leaving)
        for entry, asks in [*self._asked.items()]:
            if room > 0 and (record := self._steps(entry, [*asks.values()])):
                is_usual = record.epoch == entry.epoch and record.may_be_brief
                in_full = not is_usual or any(ask.urge for ask in asks.values())
                size = _size(record) + (_NAME_BYTES if in_full else _BRIEF_BYTES)
                if size <= min(room, _SHORT_BYTES):
                    chosen[in_full].append(record)
                    room -= size
                    del self._asked[entry]
        for in_full, its in chosen.items():
            if its:
                draft.add((records.named if in_full else records.brief)(its))

    def _fill_wholes(self, draft: Draft) -> None:
        """With new cards, and the first heads of a new fleet."""
        starts = [(e, debt.start == NOWHERE) for e, debt in self._news.items() if debt.needy]
        starts += ((e, not min(asks.values()).epoch) for e, asks in self._asked.items())
        short, room = dict[Entry, Whole](), _DEFLATED * draft.room
        for entry, is_new in starts:
            if entry.key < ROSTER_KEY or (is_new and entry.is_stream and entry.n < EVERY):
                size = _NAME_BYTES + len((whole := entry.whole(self._codec)).data)
                if size < min(_SHORT_BYTES, room):
                    short[entry], room = whole, room - size
        if len(short) > 1 and draft.add(versions.wholes([*short.values()], self._io.random)):
            for entry in short:
                self.on_copy(entry, NOWHERE, self._neighbours.all)

    def _offer(self, draft: Draft, may_offer: bool, leaving: int) -> None:
        offered = [*self._offers][:_MOST_OFFERS]
        if offered and may_offer:
            held = ((key, self._replica.entries.get(key)) for key in offered)
            rows = [(key, its.epoch, its.mark) if its else (key, 0, 0) for key, its in held]
            data = versions.pack(rows, self._io.random, self._rivalled)
            for key in offered if draft.add(frames.Offer(data), leaving) else ():
                self._rivalled.discard(key)
                if left := self._offers.pop(key) - 1:
                    self._offers[key] = left

    def fill_news(self, draft: Draft) -> None:
        self._fill_wholes(draft)
        for entry, debt in [*self._news.items()]:
            if draft.room < _LEAP_BYTES:
                return
            del self._news[entry]
            if part := debt.needy and self._unasked(entry, debt):
                self._send(draft, entry, part, debt.start // 2)

    def fill_long(self, draft: Draft) -> list[int]:
        """What most have asked for goes first, so that the others are served meanwhile.

        Returns the keys that it has answered.
        """
        self._outbox.fill(draft, self._io.now, with_letters=False)
        may_wait = self._airtime.may_borrow(self._io.now)
        is_spared = self._airtime.other_tutors and not self._airtime.is_resting(self._io.now)
        least = _SPARED_BYTES if is_spared else _LEAP_BYTES
        me, fleet, answered = self._members.me, len(self._members.others), list[int]()
        asked = sorted(self._asked.items(), key=lambda its: turn(me, its[0].key, fleet))
        for entry, asks in sorted(asked, key=lambda its: -len(its[1])):
            if draft.room < least:
                break
            base = min(ask.base for ask in asks.values())
            if self._remind(entry, base, max(ask.mark for ask in asks.values())):
                self._outbox.fill(draft, self._io.now, with_letters=False)
            elif part := self._answer(entry, [*asks.values()], base):
                is_uncut = draft.room < len(frames.encode_part(part)) <= _UNCUT_BYTES
                if is_uncut and may_wait and entry is not self._put_off:
                    self._put_off = entry
                    break
                self._send(draft, entry, part, base)
                self.on_answer(entry, base, self._neighbours.all)
                answered.append(entry.key)
            else:
                self.offer(entry.key)
            del self._asked[entry]
            self._put_off = None
        return answered

    def _send(self, draft: Draft, entry: Entry, part: frames.Part, base: int) -> None:
        if not draft.add(part):
            version = entry.epoch, entry.mark
            blob = self._outbox.add(part, self._io.now, [], (entry.key, *version))
            if not isinstance(part, frames.Named):
                base *= isinstance(part, frames.Leap)
                remember(self._cut, entry.key, (base, version, blob), _MOST_CUT)
            self._outbox.fill(draft, self._io.now, with_letters=False)

    def _remind(self, entry: Entry, base: int, held_mark: int) -> bool:
        """Of a part that went in pieces, if steps lead on from it. Its readers have most of it."""
        if not (cut := self._cut.get(entry.key)):
            return False
        its_base, (epoch, mark), blob = cut
        is_of_use = its_base <= base and held_mark < mark and entry.steps_from(epoch, mark)
        return bool(is_of_use) and self._outbox.remind(blob)

    def _steps(self, entry: Entry, asks: list[Ask]) -> Record | None:
        """If they will do for all of these. Of an earlier epoch, an ask gives only the counter."""
        if any(ask.urge == Urge.NO_STEPS for ask in asks):
            return None
        record = steps_from(entry, (first := min(asks)).mark)
        return record if record and record.epoch >> 32 == first.epoch >> 32 else None

    def _is_less_than_whole(self, entry: Entry, size: int) -> bool:
        return size <= max(entry.whole_bytes, _SHORT_BYTES) or size <= len(
            entry.whole(self._codec).data
        )

    def _unasked(self, entry: Entry, debt: Debt) -> frames.Part | None:
        record = steps_from(entry, debt.start)
        if record and self._is_less_than_whole(entry, _size(record)):
            return records.named([record])
        if not entry.is_stream or len(self._leapt_at) + len(self._news) <= _PUSHED_LEAPS:
            part = self._leap(entry, debt.start // 2)
            if entry.key == self._members.me or len(frames.encode_part(part)) <= _PUSHED_BYTES:
                return part
        if entry not in self._leapt_at:
            self._offers[entry.key] = OFFERS
        return None

    def _answer(self, entry: Entry, asks: list[Ask], base: int) -> frames.Part | None:
        parts: list[frames.Part] = []
        if record := self._steps(entry, asks):
            parts.append(records.named([record]))
        is_near = record and entry.mark - record.mark <= 2 * EVERY
        if not (record and is_near and self._is_less_than_whole(entry, _size(record))):
            parts.append(self._leap(entry, base))
        part = min(parts, key=lambda its: len(frames.encode_part(its)))
        insists = record or any(ask.urge >= Urge.INSISTS for ask in asks)
        return part if insists or len(frames.encode_part(part)) <= _PUSHED_BYTES else None

    def _leap(self, entry: Entry, base_n: int) -> frames.Leap | frames.Entire:
        codec, held = self._codec, entry.landmarks
        if base := held.at(codec, held.before(base_n)):
            data, mark = landmarks.leap(codec, base, entry.register), entry.mark
            trail, steps = _trail(entry, _LEAP_TRAIL_BYTES), list[bytes]()
            if len(data) > _PUSHED_BYTES and held.newest and held.newest.n > base.n:
                steps, mark = _following(entry, len(data))
                if steps:
                    data, trail = landmarks.leap(codec, base, held.newest), []
            if self._is_less_than_whole(entry, len(data)):
                (number, beyond), rest = divmod(base.n, EVERY), runs.pack([(0, trail), (1, steps)])
                place = records.place(entry.key)
                return frames.Leap(place, number, mark - 2 * base.n, data, rest, beyond)
        return frames.Entire(entry.whole(codec), runs.pack([(0, _trail(entry, _TRAIL_BYTES))]))


def _following(entry: Entry, leap_bytes: int) -> tuple[list[bytes], int]:
    """A long leap ends at the newest landmark, and these steps follow, up to that mark.

    Its readers can then serve all that are less far behind with steps, or with a short leap. A long
    settling is left for later, since no read waits for it.
    """
    steps, mark = [step for *_, step in entry.since_landmark()], entry.mark
    if mark & 1 and steps and len(steps[-1]) > _PUSHED_BYTES:
        steps, mark = steps[:-1], mark - 1
    are_few = 0 < sum(map(len, steps)) < min(_FOLLOWING_BYTES, leap_bytes // 4)
    return (steps, mark) if are_few else ([], entry.mark)


def _size(record: Record) -> int:
    return sum(map(len, record.steps))


def _trail(entry: Entry, room: int) -> list[bytes]:
    steps = list[bytes]()
    for epoch, mark, step in reversed(entry.log) if entry.is_stream else ():
        room -= len(step)
        if room < 0 or (epoch, mark) != (entry.epoch, entry.mark - 2 * batches([*steps, step])):
            break
        steps.append(step)
    return steps[::-1]
