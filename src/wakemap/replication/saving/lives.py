"""Which roll calls the fleet has had, so that a copy can tell whether it has gone on without it.

A craft's history can fork only where its disk was replaced, and it then calls the roll. So each
roll call that ends begins a *life* of that craft, which its card shows.

1. A craft writes down each call and each life that a card shows. No call ends without every
   craft, so a disk that was never replaced has heard all that did. It is *sure*.
2. Any other takes over what one that is sure has heard. If a sure one sees a life whose call it
   never heard, two histories have met, as when copies did not list it. It then vouches for neither.
3. A call that it has heard of may have ended since. Only the caller can say, once it is *settled*:
   it knows its own life. After a replaced disk, that may take the word of every craft.
"""

from functools import cached_property
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.ledger import Memory
from wakemap.replication.state.registers import (
    Asking,
    Call,
    Card,
    Life,
    Lives,
    Pinned,
    Survey,
    Unsettled,
)

FIRST = Life()
_ASK_EVERY_S = 0.2  # Two ticks: a copy's saves wait for the answer.
_ON_CARD_AFTER_S = 1.0  # A neighbour that is sure has answered by then.
_MOST_CALLS = _MOST_LIVES = 8
_count = attrgetter("count")


def _heard(life: Life, *calls: int) -> Life:
    return replace(life, calls=tuple(dict.fromkeys((*life.calls, *calls)))[-_MOST_CALLS:])


def may_follow(copy: Life, fleets: Life) -> bool:
    """Or it is later, and cannot tell that it came of another life. Calls are soon forgotten."""
    ended = dict(enumerate(reversed(copy.earlier), 1)).get(copy.count - fleets.count, 0)
    return copy.follows(fleets) or (copy.count > fleets.count and ended in (0, fleets.ended))


class Lineage(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._memory = shared.ledger.memory
        self._copy: dict[int, Life] | None = None
        """While it is on trial, and so writes nothing: what it had heard of craft that it holds."""
        self._replies: dict[int, Lives] = {}
        self._asked_at, self._shown_at = -inf, inf
        self.wanted: list[int] = []
        """The craft whose word its trial awaits."""
        founders = shared.members.roster.founders or inf
        is_new = not shared.ledger.state.informed and shared.members.me >= founders
        if is_new and self._memory.sure:
            self._put(replace(self._memory, sure=False))
        elif not self._memory.sure:
            self._put(self._memory)
        self._show()

    @cached_property
    def _survey(self) -> Survey:
        return Survey(self._io.random.getrandbits(32))

    @property
    def is_sure(self) -> bool:
        return self._memory.sure

    def of(self, craft: int) -> Life:
        return self._memory.lives.get(craft, FIRST)

    def has_spoken(self, craft: int) -> bool:
        """Whether `of` has its present life, and no later can begin without this craft's card."""
        if craft == self._members.me:
            return self._memory.settled
        return craft in self._replies and self._unsettled(craft) in (None, Unsettled(True, False))

    def _unsettled(self, craft: int) -> Unsettled | None:
        return next((n for n in self._members.notes(craft) if isinstance(n, Unsettled)), None)

    def unheard(self) -> list[int]:
        """Or they know of craft that it does not."""
        members = self._members
        return [
            craft
            for craft in sorted(members.others)
            if craft not in self._replies
            or members.cards[craft].presence.listed > len(members.roster.names)
        ]

    def doubt(self, held: set[int]) -> None:
        self._copy = {craft: life for craft, life in self._memory.lives.items() if craft in held}
        self._put(Memory())

    def believe(self, kept: dict[int, Life]) -> None:
        """With what its copy had heard of the craft that it has not set aside."""
        lives, self._copy = dict(self._memory.lives), None
        for craft, own in kept.items():
            later = max(self.of(craft), own, key=_count)
            lives[craft] = _heard(replace(later, calls=own.calls), *self.of(craft).calls)
        self._put(replace(self._memory, sure=True, lives=lives))

    def end(self, call: int, after: int, left_out: frozenset[int]) -> None:
        """All have answered this craft's roll call, and knew of so many of its lives."""
        own = self.of(me := self._members.me)
        unknown = [0] * min(after - own.count, _MOST_LIVES)
        earlier = (*own.earlier, own.ended, *unknown)[-_MOST_LIVES:] if own.count else ()
        left_out |= own.left_out
        if left_out.isdisjoint(self._members.roster.handing_over):
            left_out = frozenset()
        life = _heard(Life(max(after, own.count) + 1, call, own.calls, left_out, earlier), call)
        self._put(Memory(True, True, self._memory.lives | {me: life}))

    def on_card(self, card: Card) -> None:
        life, notes = self.of(card.key), card.presence.notes
        for shown in (note for note in notes if isinstance(note, Life)):
            if self.is_sure and not life.follows(shown):
                disputed = Life(max(life.count, shown.count), 0, life.calls, shown.left_out)
                life = _heard(disputed, shown.ended)
            elif shown.count > life.count:
                life = _heard(replace(shown, calls=life.calls), shown.ended)
        questions = (note.question for note in notes if isinstance(note, Asking))
        life = _heard(life, *(call.nonce for call in questions if isinstance(call, Call)))
        if life != self.of(card.key):
            self._put(replace(self._memory, lives=self._memory.lives | {card.key: life}))

    def _put(self, memory: Memory) -> None:
        self._memory = memory
        if self._copy is None:
            self._ledger.put_memory(memory)
        self._show()

    def _show(self) -> None:
        life, on_trial = self.of(self._members.me), self._copy is not None
        notes: list[Pinned] = [replace(life, calls=())] if life.count else []
        if on_trial or not self._memory.settled:
            notes.append(Unsettled(on_trial, not self._memory.settled))
        self._members.pin(self, notes)

    def tick(self) -> None:
        members, now = self._members, self._io.now
        if self.is_sure and self._memory.settled and not self.wanted:
            members.pin(Survey, [])
            return
        due = now - self._asked_at > _ASK_EVERY_S + self._peers.timeout_s
        if due and not self.is_sure:
            up = [craft for craft in sorted(self._peers.up) if self._may_be_sure(craft)]
            if up:
                self._asked_at = now
                self._post.ask(self._io.random.choice(up), self._survey)
        if members.me in members.cards:
            self._shown_at = min(self._shown_at, now)
        asks_all = not self._memory.settled and self._is_any_on_trial()
        asks = now - self._shown_at > _ON_CARD_AFTER_S and (asks_all or self.wanted)
        whom = None if asks_all else tuple(self.wanted)
        members.pin(Survey, [Asking(self._survey, whom)] if asks else [])
        for craft in members.others.difference(self._replies) if asks else ():
            for reply in self._post.replies(craft, Lives):
                if (reply.caller, reply.nonce) == (members.me, self._survey.nonce):
                    self._replies[craft] = reply
        if asks_all and not self.unheard():
            self._settle()

    def _may_be_sure(self, craft: int) -> bool:
        return self._unsettled(craft) != Unsettled(True, True)

    def _is_any_on_trial(self) -> bool:
        notes = filter(None, map(self._unsettled, self._members.others))
        return self._copy is not None or any(note.on_trial for note in notes)

    def _settle(self) -> None:
        """On the latest life that the running fleet knows, or on a copy's that follows that."""
        me = self._members.me
        own = Lives(me, 0, ((me, (self._copy or {}).get(me, FIRST)),))
        replies = [reply for _, reply in sorted((self._replies | {me: own}).items())]
        told = [(reply.sure, dict(reply.lives).get(me, FIRST)) for reply in replies]
        running = max([self.of(me), *(its for sure, its in told if sure)], key=_count)
        later = (its for _, its in told if its.follows(running))
        latest = max([running, *later], key=_count)
        life = _heard(latest, *self.of(me).calls)
        self._put(replace(self._memory, settled=True, lives=self._memory.lives | {me: life}))

    def answer(self, craft: int, survey: Survey, in_full: bool) -> Lives:
        """On a card, only what concerns the caller. A copy then says what it had heard itself."""
        if in_full:
            lives = sorted(self._memory.lives.items()) if self.is_sure else []
            return Lives(craft, survey.nonce, tuple(lives), self.is_sure)
        life = self.of(craft) if self._copy is None else self._copy.get(craft, FIRST)
        return Lives(craft, survey.nonce, ((craft, life),) * bool(life.count), self._copy is None)

    def on_lives(self, reply: Lives) -> None:
        if reply.sure and not self.is_sure and reply.nonce == self._survey.nonce:
            lives, me, settled = dict(reply.lives), self._members.me, self._memory.settled
            if settled:
                lives[me] = self.of(me)
            self._put(Memory(True, settled or not lives.get(me, FIRST).is_open, lives))
            for card in self._members.cards.values():
                self.on_card(card)
