"""Which roll calls the fleet has had, so that a copy can tell whether it has gone on without it.

A craft's history can fork only where its disk was replaced, and it then calls the roll. So each
roll call that ends begins a *life* of that craft, which its card shows.

1. A craft writes down each call and each life that a card shows. No call ends without every
   craft, so any disk that was never replaced has heard of them all. It is *sure*.
2. Any other asks one that is sure. If none is, the copy that has heard of the most lives is
   taken to be.
"""

from functools import cached_property
from hashlib import blake2b
from math import inf

from msgspec import msgpack
from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.ledger import Memory
from wakemap.replication.state.registers import Asking, Call, Card, Life, Lives, Survey, Unsure

FIRST = Life()
UNKNOWN = -1
"""As a life's `ended`: the copy that the fleet goes by had nothing of that craft."""
_ASK_EVERY_S = 0.2  # Two ticks: a copy's saves wait for the answer.
_NO_COPY = 0, b""


class Lineage(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._memory = shared.ledger.memory
        self._own: dict[int, Life] | None = None
        """A copy's own word, while it is on trial. It then writes nothing."""
        self._asked_at = -inf
        if not self._memory.sure or self._is_added():
            self._put(Memory(lives=self._memory.lives))
        self._show()

    def _is_added(self) -> bool:
        """And has yet to hear of the roll calls that ended without it."""
        founders = self._members.roster.founders or inf
        return not self._ledger.state.informed and self._members.me >= founders

    @cached_property
    def survey(self) -> Survey:
        return Survey(self._io.random.getrandbits(32))

    @property
    def is_sure(self) -> bool:
        return self._memory.sure

    def of(self, craft: int) -> Life:
        return self._memory.lives.get(craft, FIRST)

    def doubt(self, held: set[int]) -> None:
        """For a copy, which holds batches of those craft."""
        self._own = {
            craft: replace(life, call=life.ended) if craft in held else Life(life.count, UNKNOWN)
            for craft, life in sorted(self._memory.lives.items())
            if life.count
        }
        self._put(Memory())

    def believe(self) -> None:
        self._own = None
        self._put(self._memory)

    def end(self, call: int, after: int) -> None:
        """All have answered this craft's roll call, and knew of so many of its lives."""
        count = max(after, self.of(self._members.me).count) + 1
        self._note(self._members.me, Life(count, call, call))

    def on_card(self, card: Card) -> None:
        life, notes = self.of(card.key), card.presence.notes
        for shown in (note for note in notes if isinstance(note, Life)):
            if (shown.count, shown.ended) > (life.count, life.ended):
                life = shown
        for asking in (note for note in notes if isinstance(note, Asking)):
            if isinstance(asking.question, Call) and asking.question.nonce != life.ended:
                life = replace(life, call=asking.question.nonce)
        self._note(card.key, life)

    def _note(self, craft: int, life: Life) -> None:
        if life != self.of(craft):
            self._put(Memory(self.is_sure, self._memory.lives | {craft: life}))

    def _put(self, memory: Memory) -> None:
        self._memory = memory
        if self._own is None:
            self._ledger.put_memory(memory)
        self._show()

    def _show(self) -> None:
        life, on_trial = self.of(self._members.me), self._own is not None
        notes: list[Life | Unsure] = []
        if on_trial or not self.is_sure:
            notes.append(Unsure(None if self.is_sure else self._rank(), on_trial))
        if life.count and life.ended != UNKNOWN:
            notes.append(replace(life, call=life.ended))
        self._members.pin(self, [*notes])

    def _rank(self) -> tuple[int, bytes]:
        if self._own is None:
            return _NO_COPY
        lives = {craft: life for craft, life in self._own.items() if life.ended != UNKNOWN}
        digest = blake2b(msgpack.encode(lives), digest_size=8).digest()
        return sum(life.count for life in lives.values()), digest

    def unsure(self, craft: int) -> Unsure | None:
        return next((n for n in self._members.notes(craft) if isinstance(n, Unsure)), None)

    def _rank_of(self, craft: int) -> tuple[int, bytes] | None:
        note = self.unsure(craft)
        return note.rank if note else None

    def unheard(self) -> list[int]:
        """The craft that may be sure, or have a later copy, or know of a craft that does."""
        members, own = self._members, self._rank()
        return [
            craft
            for craft in sorted(members.others)
            if (rank := self._rank_of(craft)) is None
            or rank > own
            or members.cards[craft].presence.listed > len(members.roster.names)
        ]

    def tick(self) -> None:
        if self.is_sure:
            return
        if not self.unheard():
            self._adopt(self._own or {})
        elif self._io.now - self._asked_at > _ASK_EVERY_S + self._peers.timeout_s:
            up = [craft for craft in sorted(self._peers.up) if self._rank_of(craft) is None]
            if up:
                self._asked_at = self._io.now
                self._post.ask(self._io.random.choice(up), self.survey)

    def answer(self, craft: int, survey: Survey) -> Lives:
        known = tuple(sorted(self._memory.lives.items())) if self.is_sure else None
        return Lives(craft, survey.nonce, known)

    def on_lives(self, reply: Lives) -> None:
        if reply.nonce == self.survey.nonce and reply.lives is not None and not self.is_sure:
            self._adopt(dict(reply.lives))

    def _adopt(self, lives: dict[int, Life]) -> None:
        self._put(Memory(True, lives))
        for card in self._members.cards.values():
            self.on_card(card)
