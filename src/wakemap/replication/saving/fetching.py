"""Finds the pages and pieces that a comparison or a mend lacks.

It asks neighbours first, and then the whole fleet by its card. Whoever has one shows it on its own
card for as long as it is wanted. Many have the same page, so each waits a random time first.
"""

from collections.abc import Iterable, Iterator
from itertools import chain
from math import inf

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.mending import Mending
from wakemap.replication.state.cold import craft_of, is_page
from wakemap.replication.state.registers import Card, Found, Pinned, Wanted

_REVIEW_EVERY_S = 0.3
_MOST_NAMES = 32  # Of one question to a neighbour.
_MOST_NAMES_SHOWN = 512
_MOST_BYTES = 16_000  # Of one reply, or one card. The first always goes.
_TURN_S = 0.05  # For each craft of the fleet.


class Fetching(Part):
    def __init__(self, shared: Shared, mending: Mending) -> None:
        super().__init__(shared)
        self._mending = mending
        self._since: dict[bytes, float] = {}
        """What this craft wants."""
        self._asked: dict[int, tuple[bytes, ...]] = {}
        """By craft, what its card wants."""
        self._turns: dict[bytes, float] = {}
        self._review_at = self._ask_at = -inf

    def on_card(self, card: Card) -> None:
        self._asked.pop(card.key, None)
        for note in card.presence.notes if card.key != self._members.me else ():
            if isinstance(note, Wanted):
                self._asked[card.key] = note.names
        self.on_found(card.presence.notes)

    def on_found(self, notes: Iterable[Pinned]) -> None:
        found = [note for note in notes if isinstance(note, Found) and note.name in self._since]
        for note in found:
            self._ledger.cold.put(note.name, note.data)
        if any(is_page(note.name) for note in found):
            self._replica.compare_again()
            self._review_at = self._ask_at = -inf

    def answer(self, wanted: Wanted) -> list[Found]:
        return [*self._found(wanted.names)]

    def _found(self, names: Iterable[bytes]) -> Iterator[Found]:
        room = _MOST_BYTES // (4 if self._reach.short_range else 1)
        for name in names:
            if room > 0 and (data := self._ledger.piece(name)):
                room -= len(data)
                yield Found(name, data)

    def tick(self) -> None:
        now, members, items = self._io.now, self._members, self._ledger.cold.items
        if now < self._review_at:
            return
        self._review_at = now + _REVIEW_EVERY_S
        if any(name in items for names in self._replica.missing.values() for name in names):
            self._replica.compare_again()
        wanted = chain(*self._replica.missing.values(), *self._mending.wanted.values())
        before, self._since = self._since, {}
        self._since = {name: before.get(name, now) for name in sorted(wanted) if name not in items}
        if self._since.keys() - before.keys():
            for card in [*members.cards.values()]:
                self.on_found(card.presence.notes)
        old = [name for name, at in self._since.items() if now - at > self._reach.patience_s]
        self._ask_a_neighbour([name for name in self._since if is_page(name) and name not in old])
        shown = [name for name, at in self._since.items() if name in old or not is_page(name)]
        notes: list[Pinned] = [Wanted(tuple(shown[:_MOST_NAMES_SHOWN]))] if shown else []
        asked = (names for craft, names in self._asked.items() if not members.is_silent(craft))
        self._turns = {name: self._turns.get(name) or self._turn(name) for name in chain(*asked)}
        members.pin(self, [*notes, *self._found(n for n, at in self._turns.items() if at <= now)])

    def _turn(self, name: bytes) -> float:
        is_rare = not is_page(name) or craft_of(name) == self._members.me
        spread_s = 0.0 if is_rare else _TURN_S * len(self._members.others)
        return self._io.now + spread_s * self._io.random.random()

    def _ask_a_neighbour(self, names: list[bytes]) -> None:
        peers, random = self._peers, self._io.random
        if names and peers.up and self._io.now >= self._ask_at:
            craft = random.choice(sorted(peers.up))
            self._ask_at = self._io.now + peers.timeout_for(craft)
            some = random.sample(names, min(len(names), _MOST_NAMES))
            peers.tell(craft, wire.Notes((Wanted(tuple(some)),)))
