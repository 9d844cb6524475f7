"""Finds the pages and pieces that a comparison or a mend lacks.

It asks neighbours first, and then the whole fleet by its card. Whoever has one shows it on its own
card for as long as it is wanted, with the pages before it. Many have the same page, so each waits a
random time first. A page that no craft shows, though all are heard, is given up. It stays wanted,
since an old disk may bring it back.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain, takewhile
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
_LOOKED_FOR_S = 30.0  # A reader that got 503 has asked again by then.
_ALL_HEARD_FOR_S = 15.0  # For a want to reach every craft, and a page to come back.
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
        for note in card.presence.notes:
            if isinstance(note, Wanted) and card.key != self._members.me:
                self._asked[card.key] = note.names
        self.on_found(card.presence.notes)

    def on_found(self, notes: Iterable[Pinned]) -> None:
        cold, has_pages = self._ledger.cold, False
        found = {note.name: note.data for note in notes if isinstance(note, Found)}
        for name in sorted(found.keys() & self._since.keys() - cold.items.keys()):
            with suppress(ValueError):  # A false page is ignored, since its card stays.
                cold.put(name, found[name])
                has_pages |= is_page(name)
                for earlier in takewhile(found.__contains__, cold.earlier(name)):
                    cold.put(earlier, found[earlier])
        if has_pages:
            self._replica.compare_again()
            self._review_at = self._ask_at = -inf

    def answer(self, wanted: Wanted) -> list[Found]:
        return [*self._found(wanted.names)]

    def _found(self, names: Iterable[bytes]) -> Iterator[Found]:
        room = _MOST_BYTES // (4 if self._reach.short_range else 1)
        for name in names:
            if room > 0 and (data := self._ledger.piece(name)) is not None:
                room -= len(data)
                yield Found(name, data)

    def tick(self) -> None:
        now, members = self._io.now, self._members
        if now < self._review_at:
            return
        self._review_at = now + _REVIEW_EVERY_S
        self._review_wants()
        late = now - self._reach.patience_s
        near = {name for name, at in self._since.items() if is_page(name) and at > late}
        self._ask_a_neighbour(sorted(near))
        shown = [name for name in self._since if name not in near][:_MOST_NAMES_SHOWN]
        asked = (names for craft, names in self._asked.items() if not members.is_silent(craft))
        self._turns = {name: self._turns.get(name) or self._turn(name) for name in chain(*asked)}
        due = [name for name, at in self._turns.items() if at <= now]
        found = self._found(chain(due, *map(self._ledger.cold.earlier, due)))
        members.pin(self, [Wanted(tuple(shown)), *found] if shown else [*found])

    def _review_wants(self) -> None:
        now, cold, missing = self._io.now, self._ledger.cold, self._replica.missing
        pages = self._replica.lost.union(*missing.values())
        if any(name in cold.items for name in pages):
            self._replica.compare_again()
        cold.looked_for = {n: at for n, at in cold.looked_for.items() if now - at < _LOOKED_FOR_S}
        wanted = sorted(chain(cold.looked_for, pages, *self._mending.wanted.values()))
        before = self._since
        self._since = {name: before.get(name, now) for name in wanted if name not in cold.items}
        if self._since.keys() - before.keys():
            for card in [*self._members.cards.values()]:
                self.on_found(card.presence.notes)
        lost_after_s = _ALL_HEARD_FOR_S + _TURN_S * len(self._members.others)
        if self._members.all_heard_s > lost_after_s:
            late = (name for name, at in self._since.items() if now - at > lost_after_s)
            self._replica.give_up(filter(is_page, late))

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
