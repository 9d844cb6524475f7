"""How a retired craft hands over its own streams, those of other retired craft, and what it keeps.

It begins whenever it hears of its retirement, be that a year late, and goes on through any boots.
It sends each of three *heirs* (see `estate`) the roster, each summary that they lack, and last its
own id. It is told only how many bytes have come, so it sends them a datagram at a time, and at the
end where more heirs are.
"""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.state.registers import ROSTER_KEY, Whole
from wakemap.replication.state.streams import owner

HEIRS = 3  # One more than the bad disks that are survived.
_CHUNK_BYTES = wire.FRAGMENT_BYTES - 64
_RETRY_S = 0.3, 3.0
"""The longest is for an heir whose disk is slow."""
_GIVE_UP_S = 10.0
_SEEK_EVERY_S = 0.5
_SWEEP_S = 10.0  # Every address is tried within this, so a heal is found in time to agree.
_MOST_NEARBY = 64


class Item(NamedTuple):
    whole: Whole
    is_tail: bool = False


@dataclass(slots=True)
class _Heir:
    address: str
    answered_at: float
    advanced_at: float
    sent_at: float = -inf
    has: dict[int, int | None] = field(default_factory=dict)
    """By checksum, its last receipt."""


class Bequeathing(Part):
    def __init__(self, shared: Shared, seeds: Sequence[str]) -> None:
        super().__init__(shared)
        self._seeds = seeds
        self._nearby: dict[str, None] = {}
        """Addresses that it hears on the radio, or that heirs have named."""
        self._heirs: dict[int, _Heir] = {}
        self._items: dict[int, Item] = {}
        """By checksum, in the order of sending."""
        self._listed: object = None
        self._on_disk = False
        """What it keeps is. A tail counts only then, as an acknowledgement does."""
        self._sought, self._sought_at = 0, -inf

    @property
    def heirs(self) -> list[int]:
        """Those that have it all."""
        done = (c for c in self._members.serving(self._heirs) if not self._due(self._heirs[c]))
        return list(done) if self._on_disk else []

    def items(self, carried: bool = False) -> list[Item]:
        """With the fine bodies that it has, since no holder may be left to settle them.

        If the administrator has them `carried`, its reply waits for the disk.
        """
        ledger, replica, roster = self._ledger, self._replica, self._members.roster
        floors = [floor for floor in ledger.floors.values() if floor]
        kept = [held for _, held in ledger.kept.values() if held and held.n]
        for floor in floors:
            self._replica.offer(floor)
        for copy in (*floors, *ledger.own.values(), *kept):
            if copy.exact is not None and copy.version == replica.version(copy.key):
                replica.offer(copy.settle() if copy.n else copy)
        needed = {held.key for held in kept}
        left = (
            s
            for key, s in replica.summaries.items()
            if key in needed or owner(key) in roster.retired
        )
        unpublished = (s for s in kept if s.version > replica.version(s.key))
        tails = (s for s in unpublished if len(roster.retired & {*s.keepers}) >= QUORUM)
        items = [Item(self._codec.whole(summary)) for summary in left if summary.n]
        items += (Item(self._codec.whole(tail.settle()), True) for tail in tails)
        if not (carried or self._on_disk) and any(item.is_tail for item in items):
            return [item for item in items if not item.is_tail]
        return [*items, Item(Whole(self._members.me, 0, 0, b""))]

    def heard(self, source: str) -> None:
        """A neighbour on the radio, whose frames it may no longer read."""
        remember(self._nearby, wire.ON_AIR + source, None, _MOST_NEARBY)

    def tick(self) -> None:
        if self._members.me not in self._members.roster.handing_over:
            return
        self._list()
        now, heirs = self._io.now, self._chosen()
        for heir in heirs:
            retry_s = min(max((now - heir.advanced_at) / 4, _RETRY_S[0]), _RETRY_S[1])
            if now - heir.sent_at > retry_s:
                self._go_on(heir)
        if len(heirs) < HEIRS and now - self._sought_at > _SEEK_EVERY_S:
            self._seek({heir.address for heir in heirs})

    def _list(self) -> None:
        def state() -> object:
            return self._replica.marks.tobytes(), self._replica.epochs.tobytes(), self._on_disk

        if self._listed is None:
            self._io.when_durable(partial(setattr, self, "_on_disk", True))
        if self._listed != state():
            signed = self._replica.entries[ROSTER_KEY].register
            items = Item(Whole(ROSTER_KEY, signed.epoch, signed.n, signed.signed)), *self.items()
            self._items = {zlib.crc32(msgpack.encode(item)): item for item in items}
            self._listed = state()

    def _due(self, heir: _Heir) -> list[int]:
        """Nothing before the roster, and its id only after all else."""
        due = [checksum for checksum in self._items if heir.has.get(checksum, 0) is not None]
        return due[:1] if due[:1] == [*self._items][:1] else due[:-1] or due

    def _chosen(self) -> list[_Heir]:
        since = self._io.now - _GIVE_UP_S
        heirs = (self._heirs[craft] for craft in self._members.serving(sorted(self._heirs)))
        return [heir for heir in heirs if heir.answered_at > since or not self._due(heir)][:HEIRS]

    def _seek(self, known: set[str]) -> None:
        cards = (
            card for c, card in sorted(self._members.cards.items()) if c in self._members.others
        )
        listed = (*self._nearby, *(card.presence.address for card in cards), *self._seeds)
        addresses = [
            address for address in dict.fromkeys(listed) if address and address not in known
        ]
        count = min(max(round(len(addresses) * _SEEK_EVERY_S / _SWEEP_S), HEIRS), len(addresses))
        for place in range(self._sought, self._sought + count):
            self._send(addresses[place % len(addresses)], next(iter(self._items)), 0)
        self._sought, self._sought_at = self._sought + count, self._io.now

    def _go_on(self, heir: _Heir) -> None:
        """At random, so that one which must wait holds up no other."""
        if due := self._due(heir):
            checksum, heir.sent_at = self._io.random.choice(due), self._io.now
            self._send(heir.address, checksum, heir.has.get(checksum))

    def _send(self, address: str, checksum: int, offset: int | None) -> None:
        """Without an offset, it only asks."""
        whole, is_tail = self._items[checksum]
        part = replace(whole, data=b"" if offset is None else whole.data[offset:][:_CHUNK_BYTES])
        bequest = wire.Bequest(checksum, len(whole.data), offset or 0, part, is_tail)
        self._io.datagrams.append((address, wire.encode(bequest)))

    def on_receipt(self, craft: int, address: str, receipt: wire.Receipt) -> None:
        checksum, has, now = receipt.checksum, receipt.has, self._io.now
        if checksum not in self._items or craft in self._members.roster.retired:
            return
        for other in receipt.others:
            remember(self._nearby, other, None, _MOST_NEARBY)
        heir = self._heirs.setdefault(craft, _Heir(address, now, now))
        heir.address, heir.answered_at, before = address, now, heir.has.get(checksum, -1)
        if before is None or before == has:
            return
        heir.has[checksum], heir.advanced_at = has, now
        if heir not in self._chosen():
            return
        if has is None:
            self._go_on(heir)
        else:
            heir.sent_at = now
            self._send(address, checksum, has)
