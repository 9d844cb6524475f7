"""Carries questions and their replies, directly to a craft in reach, and on cards to any other.

A card is replicated, so it crosses any number of hops, and can be read while its craft is off. A
craft shows its reply for as long as the asker's card shows the question. No reply leaves before
the disk has what it says, with two exceptions, so that a full disk holds up nobody. The answer to
a `Call` or a `Survey` promises nothing. And while the disk is stuck, the card shows the others as
not `written`.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.members.members import Members
from wakemap.replication.members.peers import Peers
from wakemap.replication.state.registers import (
    Answer,
    Asking,
    Call,
    Card,
    Lives,
    Pinned,
    Question,
    Reply,
    Resignation,
    SlowDisk,
    Survey,
)

LONGEST_RETRY_S = 2.0  # A reply that a heal allows then comes within a call's wait.
_STUCK_AFTER_S = 5.0  # A disk that has only stumbled has gone on by then.
_R = TypeVar("_R", bound=Reply)


class Post:
    def __init__(self, io: Effects, members: Members, peers: Peers, short_range: bool) -> None:
        self._io = io
        self._members = members
        self._peers = peers
        self.short_range = short_range
        self.answer: Callable[[int, Question], Reply | None] = lambda craft, question: None
        self.on_reply: Callable[[int, Reply], None] = lambda craft, reply: None
        self._asked: dict[int, dict[Question, Reply | None]] = {}
        """By craft: what its card asks of this one, and the reply."""
        self._own: list[Reply] = []
        """To its own questions, as it claims a retired craft's stream."""
        self._due = False
        self._replies: list[Reply] = []
        self._written: set[Reply] = set()

    def reaches(self, craft: int) -> bool:
        """Whether it is worth sending to directly."""
        in_range = not self.short_range or craft in self._peers.up
        return in_range and not self._peers.cannot_keep(craft)

    def may_reply(self, craft: int) -> bool:
        """Whether a reply can be hoped for within seconds."""
        if self.short_range and not self._members.is_silent(craft):
            return True
        return craft == self._members.me or self.reaches(craft)

    def watch(self, craft: int) -> None:
        if not self.short_range or craft in self._peers.up:
            self._peers.watch(craft)

    def ask(self, craft: int, question: Question) -> None:
        """Directly, if it can."""
        if craft == self._members.me:
            if reply := self.answer(craft, question):
                self._own.append(reply)
        elif self.reaches(craft) or (
            isinstance(question, Call | Survey) and craft in self._peers.up
        ):
            self._peers.ask(craft, wire.Note(question))
        else:
            self.watch(craft)

    def on_question(self, craft: int, address: str, question: Question) -> None:
        if reply := self.answer(craft, question):
            send = partial(self._peers.parcels.send, address, wire.Note(reply))
            if isinstance(question, Call):
                send()
            else:
                self._io.when_durable(send)

    def replies(self, craft: int, kind: type[_R]) -> Iterator[_R]:
        """Those on its card, to anybody."""
        return (note for note in self._members.notes(craft) if isinstance(note, kind))

    def is_slow(self, craft: int) -> bool:
        """Whether its card says so of its disk."""
        return SlowDisk() in self._members.notes(craft)

    def has_resigned(self, keeper: int, stream: int, epoch: int) -> bool:
        """By its card."""
        notes = self.replies(keeper, Resignation)
        return any(note.stream == stream and note.epoch >= epoch for note in notes)

    def on_card(self, card: Card) -> None:
        me, before = self._members.me, self._asked.pop(card.key, {})
        asked = {
            note.question: before.get(note.question)
            for note in card.presence.notes
            if isinstance(note, Asking) and (note.whom is None or me in note.whom)
        }
        if asked and card.key != me:
            self._asked[card.key] = asked
        self._due = self._due or bool(asked or before)

    def tick(self) -> None:
        own, self._own = self._own, []
        for reply in own:
            self._io.when_durable(partial(self.on_reply, self._members.me, reply))
        retired = self._members.roster.retired.intersection(self._asked)
        if self._due or retired:
            self._reply_to_cards(retired)
        shown = list[Pinned]()
        for reply in self._replies:
            if isinstance(reply, Answer | Lives) or reply in self._written:
                shown.append(reply)
            elif self._io.overdue_s > _STUCK_AFTER_S:
                shown.append(replace(reply, written=False))
        self._members.pin(self, shown)

    def _reply_to_cards(self, retired: frozenset[int]) -> None:
        self._asked = {craft: asked for craft, asked in self._asked.items() if craft not in retired}
        for craft, asked in self._asked.items():
            asked |= {q: self.answer(craft, q) for q, reply in asked.items() if reply is None}
        replies = [reply for asked in self._asked.values() for reply in asked.values()]
        self._due = None in replies
        self._replies = [reply for reply in replies if reply]
        self._io.when_durable(partial(setattr, self, "_written", {*self._replies}))
