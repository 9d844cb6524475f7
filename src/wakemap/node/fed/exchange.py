"""Every craft keeps every mark, and its card shows their digest.

1. A new mark is shown on one card for a while, and all who see it keep it.
2. Where digests still differ, the first craft with each shows the names of its marks to one with
   another. That one shows those that are missing, as fast as they arrive, and all keep them.
3. A set is *agreed* once most craft show its digest, from their disks. Any two such majorities
   share a craft. Only one that is *whole* counts as that craft.
4. A craft is whole once it has had the digest of a whole one; or, while no card shows such a one,
   that of most craft and of all in reach. It is not while its disk may be an old one.
5. If the whole craft were retired before that, a fold of all their days stands for their marks.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import Annotated, NamedTuple, TypeVar

from msgspec import DecodeError, Meta, msgpack

from wakemap.batch import LATEST_T
from wakemap.node.fed.marks import Mark, joined, name
from wakemap.replication import Face, Notice

_DIGEST, _WANT, _GIFT = b"d", b"w", b"g"
"""A notice's first byte."""
_LEAST_KEEPERS = 3
_SHOWN_S, _AWAITED_S, _AGAIN_S = 8.0, 20.0, 30.0
_QUIET_TICKS = 6
"""Until then, a digest may differ only because a new mark is on its way."""
_MOST_WANTS = 2
_BYTES_A_SECOND, _AT_ONCE_S = 600_000, 4.0
"""Times the craft, since a card reaches all. On 300 radios, 100 kbit/s of the busiest channel."""
_LEAST_PART, _MOST_PART, _QUICK_S, _PART_AWAITED_S = 2000, 32_000, 1.5, 6.0
"""In bytes. A part is twice the last if that arrived quickly, and else half."""
_GOLDEN = 0x9E3779B97F4A7C15
_DAY_S = 86_400
_Day = Annotated[int, Meta(ge=0, le=int(LATEST_T) // _DAY_S + 1)]
_T = TypeVar("_T")


class Vote(NamedTuple):
    digest: int
    stored: bool
    whole: bool
    days: tuple[_Day, _Day]
    """The first of its marks, and the one after their last."""


class _Want(NamedTuple):
    whom: int
    salt: int
    has: frozenset[int]


class Exchange:
    """Without I/O. Call it as the craft itself is called, with its clock set."""

    def __init__(self, craft: Face) -> None:
        self._craft = craft
        self.marks: list[Mark] = []
        self.digest = 0
        self.stored = 0
        """The digest of what is on this disk."""
        self.caught_up = False
        """It has been whole. That belongs on the disk too."""
        self._changed_s, self._days = -math.inf, (0, 0)
        self._missed: Vote | None = None
        """The last that it saw of a whole craft's, before it had caught up."""
        self._read: dict[int, Sequence[object]] = {}
        """The notes of each living craft, when last read."""
        self._votes: dict[int, tuple[Vote, float]] = {}
        """With when it came."""
        self._wants: dict[int, _Want] = {}
        self._owed: dict[int, list[Mark]] = {}
        """By the craft whose want is for this one."""
        self._gifts: deque[tuple[float, Notice]] = deque()
        self._busy_until_s, self._part_bytes = -math.inf, _LEAST_PART
        self._part: tuple[float, Notice] | None = None
        """The last of what is owed, with when it was first shown."""
        self._want: Notice | None = None
        self._wanted_of, self._want_until_s = 0, -math.inf
        self._tried_s: dict[int, float] = {}
        """By the other digest."""

    @property
    def tick_s(self) -> float:
        """Each tick looks at every card."""
        return min(max(len(self._craft.others) / 300, 0.25), 1.0)

    @property
    def notices(self) -> list[Notice]:
        vote = [_notice(_DIGEST, self._vote)] if self.marks else []
        gifts = [notice for _, notice in filter(None, [*self._gifts, self._part])]
        return [*vote, *filter(None, [self._want]), *gifts]

    @property
    def _vote(self) -> Vote:
        whole = self.caught_up and self._craft.ready
        return Vote(self.digest, self.stored == self.digest, whole, self._days)

    @property
    def living(self) -> list[int]:
        """This craft too."""
        craft = self._craft
        return [craft.me, *craft.others.difference(craft.silent()).intersection(craft.cards)]

    @property
    def majority(self) -> int:
        return max((len(self._craft.others) + 1) // 2 + 1, _LEAST_KEEPERS)

    def votes(self, digests: set[int]) -> dict[int, Vote]:
        """Of the living craft that have one of these sets on their disks."""
        votes = {self._craft.me: self._vote} | {c: vote for c, (vote, _) in self._votes.items()}
        return {c: vote for c, vote in votes.items() if vote.stored and vote.digest in digests}

    def are_enough(self, votes: dict[int, Vote]) -> bool:
        unheard = len(self._craft.others) + 1 - sum(vote.whole for vote in votes.values())
        return len(votes) >= self.majority > unheard

    def leave(self, mark: Mark) -> None:
        before = self.digest
        self.add([mark])
        if self.digest != before and mark.claim:  # A feed of 0.5.0 tells every craft itself.
            self._gifts.append((self._craft.now, _notice(_GIFT, [mark])))

    def tick(self, urgent: bool = False) -> None:
        """`urgent` while a caller waits here."""
        now, me, living = self._craft.now, self._craft.me, self.living[1:]
        before, self._read = self._read, {c: self._craft.cards[c].presence.notes for c in living}
        for other in before.keys() | self._read.keys():
            if (notes := self._read.get(other, ())) is not before.get(other):
                self._hear(other, notes, before.get(other, ()))
        while self._gifts and now - self._gifts[0][0] > _SHOWN_S:
            self._gifts.popleft()
        self._give()
        if not self.caught_up:
            self._catch_up()
        theirs = self._votes.get(self._wanted_of)
        if now > self._want_until_s or not theirs or theirs[0].digest == self.digest:
            self._want = None
        if not self._want and (self.marks or self._votes):
            digests = {c: self._votes[c][0].digest if c in self._votes else 0 for c in living}
            firsts = {digest: c for c, digest in sorted(digests.items(), reverse=True)}
            if urgent or firsts.get(self.digest, math.inf) > me:
                self._ask(firsts, 0 if urgent else sum(c < me for c in firsts.values()))

    def add(self, marks: Iterable[Mark]) -> None:
        self.marks = joined([*self.marks, *marks])
        if (digest := sum(map(name, self.marks)) % (1 << 63)) != self.digest:
            self.digest, self._changed_s = digest, self._craft.now
            first_t, last_t = min(m.first_t for m in self.marks), max(m.last_t for m in self.marks)
            self._days = int(first_t // _DAY_S), int(last_t // _DAY_S) + 1

    def _catch_up(self) -> None:
        votes = [vote for vote, _ in self._votes.values()]
        self.caught_up = any(vote.whole and vote.digest == self.digest for vote in votes)
        alike = all(vote.digest == self.digest for vote in votes)
        few = len(votes) + 1 < self.majority and not self._missed
        if self.caught_up or few or not alike:
            return
        cards = (card for c, card in self._craft.cards.items() if c in self._craft.others)
        shown = (notice for card in cards for notice in _notices(card.presence.notes))
        if any(vote.whole for it in shown if (vote := _decoded(it, _DIGEST, Vote))):
            return
        if self._missed and self._missed.digest != self.digest:
            first_t, last_t = (min(float(day * _DAY_S), LATEST_T) for day in self._missed.days)
            self.add([Mark(0, first_t, last_t, 1, "that retired craft knew", folded=True)])
        self.caught_up, self._missed = not self._missed, None

    def _hear(self, other: int, notes: Sequence[object], before: Sequence[object]) -> None:
        now, known = self._craft.now, set(_notices(before))
        kinds = {notice.data[:1] for notice in _notices(notes)}
        if _DIGEST not in kinds:
            self._votes.pop(other, None)
        if _WANT not in kinds:
            self._wants.pop(other, None)
            self._owed.pop(other, None)
        gifts: list[Mark] = []
        for notice in (notice for notice in _notices(notes) if notice not in known):
            gifts += _decoded(notice, _GIFT, list[Mark]) or []
            if vote := _decoded(notice, _DIGEST, Vote):
                self._votes[other] = vote, now
                self._missed = vote if vote.whole else self._missed
            elif want := _decoded(notice, _WANT, _Want):
                self._wants[other] = want
                if want.whom == self._craft.me:
                    lacks = (m for m in self.marks if _short(m, want.salt) not in want.has)
                    self._owed[other] = list(lacks)
        if gifts:
            self.add(gifts)
            if other == self._wanted_of:
                self._want_until_s = now + _AWAITED_S

    def _give(self) -> None:
        now = self._craft.now
        whom = next((craft for craft, owed in self._owed.items() if owed), None)
        if self._part:
            waited_s = now - self._part[0]
            arrived = whom in self._votes and self._votes[whom][1] > self._part[0]
            if not (arrived or waited_s > _PART_AWAITED_S):
                return
            size = self._part_bytes * 2 if waited_s < _QUICK_S else self._part_bytes // 2
            self._part, self._part_bytes = None, min(max(size, _LEAST_PART), _MOST_PART)
        self._busy_until_s = max(self._busy_until_s, now - _AT_ONCE_S)
        if whom is not None and self._busy_until_s < now:
            owed, part, size = self._owed[whom], [], 0
            while owed and size < self._part_bytes:
                part.append(owed.pop())
                size += len(msgpack.encode(part[-1]))
            self._part = now, _notice(_GIFT, part)
            self._busy_until_s += size * (len(self._craft.others) + 1) / _BYTES_A_SECOND

    def _ask(self, firsts: dict[int, int], turn: int) -> None:
        """`firsts` has the first other craft with each digest."""
        now = self._craft.now
        self._tried_s = {d: at_s for d, at_s in self._tried_s.items() if now - at_s < _AGAIN_S}
        if len(self._wants) >= _MOST_WANTS:
            return
        for digest, other in firsts.items():
            if digest in (0, self.digest) or digest in self._tried_s:
                continue
            quiet_s = now - max(self._changed_s, self._votes[other][1])
            if quiet_s >= (_QUIET_TICKS + 2 * turn) * self.tick_s:
                salt = (self.digest + round(now)) * _GOLDEN % (1 << 64) | 1
                has = frozenset(_short(mark, salt) for mark in self.marks)
                self._want = _notice(_WANT, _Want(other, salt, has))
                self._wanted_of, self._want_until_s = other, now + _SHOWN_S
                self._tried_s[digest] = now
                return


def _short(mark: Mark, salt: int) -> int:
    """Names that are alike under one salt are not under the next."""
    return name(mark) * salt % (1 << 64) >> 32


def _notices(notes: Sequence[object]) -> list[Notice]:
    kinds = _DIGEST, _WANT, _GIFT
    return [note for note in notes if isinstance(note, Notice) and note.data[:1] in kinds]


def _notice(kind: bytes, content: object) -> Notice:
    return Notice(kind + msgpack.encode(content))


def _decoded(notice: Notice, kind: bytes, shape: type[_T]) -> _T | None:
    with suppress(DecodeError):
        return msgpack.decode(notice.data[1:], type=shape) if notice.data[:1] == kind else None
    return None
