"""Keeps every sealed tally on three craft's disks, and seals the drafts that may be left behind.

1. A tally reaches three disks with the save that seals it. Its craft then learns which they are,
   and tells them. Any other new one is *deposited* with this craft's keepers.
2. A craft that calls the roll or is retired may hold nothing any more. Every craft hears of that,
   and deposits anew each tally of which it then knows too few holders.
3. Such a craft, or one with two heads, may have lost its draft or gone on from an old one. So the
   parts of its drafts and spares are sealed. So is this craft's draft, if that was a keeper of it.
4. One tally after another is read again. One that is gone is asked of the fleet: see `fetching`.

    holders/N   the other craft that have tally N, and whether this one is to find more
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache, partial
from itertools import islice
from math import inf
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.fetching import Fetching
from wakemap.replication.saving.placement import Placement
from wakemap.replication.saving.saves import Saves
from wakemap.replication.state.drafts import SHARED_FROM, is_tally, tally_name
from wakemap.replication.state.pages import craft_of
from wakemap.replication.state.registers import RollCall
from wakemap.replication.state.streams import owner

_RECORD = "holders/"
_REVIEW_EVERY_S, _REREAD_EVERY_S = 1.0, 5.0
_NAMES_AT_ONCE = 24
_BYTES_AT_ONCE = 32_000, 2_000  # The second of each pair is for radios.
_SOUGHT_AT_ONCE, _SOUGHT_FOR_S = (16, 1), (5.0, 300.0)
"""All craft get the answers, so a radio takes about a week for a year's tallies."""


class _Holders(NamedTuple):
    others: frozenset[int] = frozenset()
    are_few: bool = True
    """If not, they are enough, or one of them is to find more."""


_shared = lru_cache(256)(_Holders)
"""Most tallies have the same few."""


class Tallies(Part):
    def __init__(
        self,
        shared: Shared,
        placement: Placement,
        saves: Saves,
        fetching: Fetching,
        records: Mapping[str, bytes],
    ) -> None:
        super().__init__(shared)
        self._placement, self._saves, self._fetching = placement, saves, fetching
        self._cold = shared.ledger.cold
        self._holders = {
            bytes.fromhex(key.removeprefix(_RECORD)): _shared(*msgpack.decode(data, type=_Holders))
            for key, data in records.items()
            if key.startswith(_RECORD)
        }
        self._short = {name: None for name, its in self._holders.items() if its.are_few}
        self._lost = {name: None for name in self._holders if name not in self._cold}
        self._untold: dict[bytes, None] = {}
        """Those whose holders do not know each other yet."""
        self._lacked: set[bytes] = set()
        """By a keeper, of the last deposit."""
        self._awaited: dict[int, int | None] = {}
        """The keepers that have yet to answer it, each with its parcel."""
        self._unread: list[bytes] = []
        self._retired = frozenset[int]()
        self._sealed: set[tuple[int, int, int]] = set()
        """The heads whose drafts have been, of those that are held."""
        self._turn: int | None = None
        """Names its deposits since the last doubt of any disk."""
        self._review_at = self._reread_at = self._seek_at = self._retry_at = self._air_at = -inf

    # What is on this disk.

    def short(self) -> int:
        """How many may be on too few disks."""
        self.review()
        return len(self._short.keys() - self._lost.keys())

    def names(self) -> list[bytes]:
        """Of those that have only saved batches."""
        unsaved = {*self._saves.unsaved()}
        return [name for name in self._cold.tallies if name not in unsaved]

    def drafts(self) -> Iterator[tuple[int, bytes]]:
        """Likewise, each with its craft."""
        for stream, held in self._ledger.held.items():
            found = (held.head, held.draft), (held.base, held.base_draft)
            counted = (draft for head, draft in found if head and self._replica.knows(head))
            if draft := next(counted, b""):
                yield owner(stream), draft

    def stays(self, name: bytes) -> bool:
        """Whether that is a tally of which enough other craft that serve have a copy."""
        others = self._members.serving(self._holders.get(name, _Holders()).others)
        return self._placement.are_enough(others, craft_of(name))

    def keep(self, craft: int, tally: bytes) -> None:
        self._cold.put(tally_name(craft, tally), tally)

    def _note(self, name: bytes, others: Iterable[int], are_few: bool) -> None:
        me, others = self._members.me, frozenset(others) - {self._members.me}
        crafts = {me, *others} - self._members.roster.stations
        are_few = are_few and not self._placement.are_enough(crafts, craft_of(name))
        if self._holders.get(name) != (new := _shared(others, are_few)):
            self._holders[name] = new
            self._io.write(_RECORD + name.hex(), msgpack.encode((sorted(others), are_few)))
        if are_few:
            self._short[name] = None
        else:
            self._short.pop(name, None)

    def on_saved(self, names: Iterable[bytes], holders: frozenset[int]) -> None:
        """They have come with another craft's save."""
        for name in filter(is_tally, names):
            if name not in self._holders:
                self._note(name, holders, not holders or craft_of(name) == self._members.me)

    # Disks that may be lost.

    def on_doubt(self, craft: int) -> None:
        """The disk has this before the roll call is answered."""
        self._turn = None
        for name, (others, _) in [*self._holders.items()]:
            if craft in others:
                self._note(name, others - {craft}, True)
        self._doubt(craft)
        if craft in self._ledger.state.keepers:
            self._doubt(self._members.me)

    def _doubt(self, craft: int) -> None:
        ledger, unsaved = self._ledger, {*self._saves.unsaved()}
        streams = {held.head.stream for held in ledger.of(craft) if held.draft}
        if not streams <= ledger.state.doubted:
            ledger.put_state(replace(ledger.state, doubted=ledger.state.doubted | streams))
        for name in self._cold.spares(craft):
            if name not in unsaved and (data := self._cold.get(name)):
                ledger.seal(craft, self._codec.drafts.unpack(data))
                self._cold.drop(name)

    def review(self) -> None:
        members, ledger = self._members, self._ledger
        for craft in sorted(members.roster.retired - self._retired):
            self.on_doubt(craft)
        self._retired = members.roster.retired
        calling = {*dict(members.noted(RollCall)), *[members.me] * (ledger.state.call is not None)}
        crafts = {*map(owner, ledger.held), *self._cold.crafts_with_spares()}
        calling.update(craft for craft in crafts if self._has_forked(craft))
        for craft in sorted(crafts & (calling | self._retired)):
            self._doubt(craft)
        is_alone = members.roster.format < SHARED_FROM
        if ledger.state.keeps_its_draft_alone != is_alone and any(
            its.draft for its in ledger.held.values()
        ):
            ledger.put_state(replace(ledger.state, keeps_its_draft_alone=is_alone))
            if not is_alone:
                self._doubt(members.me)
        self._seal_doubted(calling - self._retired)
        for name in self._cold.take_new_tallies():
            self._lost.pop(name, None)
            self._note(name, *self._holders.get(name, _Holders()))

    def _has_forked(self, craft: int) -> bool:
        """Until its craft has gone on from a mend."""
        found = self._replica.heads(craft)
        return len(found) > 1 or any(head.chain.tips for head in found)

    def _seal_doubted(self, calling: set[int]) -> None:
        """Only once the roll call is over, since a craft saves meanwhile."""
        ledger, left = self._ledger, set[int]()
        self._sealed &= {held.head.name for held in ledger.held.values()}
        for stream in sorted(ledger.state.doubted & ledger.held.keys()):
            held, craft = ledger.held[stream], owner(stream)
            if craft in calling or not self._replica.knows(held.head):
                left.add(stream)
            elif held.draft and held.head.name not in self._sealed:
                ledger.seal(craft, held.draft)
                self._sealed.add(held.head.name)
            if craft in self._retired:
                left.add(stream)
        if left != ledger.state.doubted:
            ledger.put_state(replace(ledger.state, doubted=frozenset(left)))

    def tick(self) -> None:
        if self._io.now >= self._review_at:
            self._review_at = self._io.now + _REVIEW_EVERY_S
            self.review()
            self._reread()
        if self._io.now >= self._retry_at:
            self._deposit()

    def _reread(self) -> None:
        now, on_air = self._io.now, self._reach.short_range
        if now >= self._reread_at and self._holders:
            self._reread_at, self._unread = now + _REREAD_EVERY_S, self._unread or [*self._holders]
            self.read(self._unread.pop())
        sought = self._fetching.for_tallies
        has_come = not (on_air or sought & self._lost.keys())
        if (sought or self._lost) and (now >= self._seek_at or has_come):
            names = dict.fromkeys(islice(self._lost, _SOUGHT_AT_ONCE[on_air]))
            self._fetching.for_tallies, self._seek_at = {*names}, now + _SOUGHT_FOR_S[on_air]
            self._lost = {name: None for name in self._lost if name not in names} | names

    def read(self, name: bytes) -> bytes | None:
        if (data := self._cold.get(name)) is None and name in self._holders:
            self._lost[name] = None
        return data

    # Deposits.

    def _deposit(self) -> None:
        """First only their names, then those that a keeper lacks, and last all their holders."""
        members, now, on_air = self._members, self._io.now, self._reach.short_range
        if not (self._short or self._untold) or members.roster.format < SHARED_FROM:
            return
        self._retry_at = now + _REVIEW_EVERY_S
        if now < self._air_at or self._peers.air_load >= self._limits.full_air:
            return
        keepers, unsaved = {*self._placement.keepers(members.me)}, {*self._saves.unsaved()}
        due = (n for n in self._short if n not in unsaved and keepers - self._holders[n].others)
        names = [*islice((name for name in due if name not in self._lost), _NAMES_AT_ONCE)]
        told = [*islice(self._untold, _NAMES_AT_ONCE)]
        if not (keepers and (names or told)):
            return
        room, items = _BYTES_AT_ONCE[on_air], []
        for name in dict.fromkeys(names + told):
            is_sent = name in self._lacked and name in self._short and room > 0
            room -= len(data := (is_sent and self.read(name)) or b"")
            own = [members.me] * (not members.is_station)
            items.append((name, data, (*sorted(self._holders[name].others), *own)))
            self._untold.pop(name, None)
        relay = not self._placement.are_enough({members.me, *keepers}, members.me)
        self._turn = self._turn or self._io.random.getrandbits(16) + 1
        message = wire.Deposit(self._turn, tuple(items), relay)
        self._lacked = self._lacked.intersection(names)
        self._awaited = {keeper: self._peers.ask(keeper, message) for keeper in sorted(keepers)}
        size = len(wire.encode(message))
        self._air_at = now + size / self._limits.deposit_bytes_s * self._peers.air_slowness * on_air
        self._retry_at = now + max(map(self._peers.timeout_for, keepers)) * (1 + size / 4000)

    def on_deposit(self, address: str, deposit: wire.Deposit) -> None:
        had = []
        for name, data, holders in deposit.tallies:
            if not is_tally(name) or (data and name != tally_name(craft_of(name), data)):
                raise ValueError("a tally does not match its name")
            if data:
                self._cold.put(name, data)
            if self.read(name):
                others, are_few = self._holders.get(name, _Holders(are_few=not holders))
                others = others.union(self._members.serving(holders))
                self._note(name, others, are_few or deposit.relay)
                had.append(name)
        lacked = (name for name, *_ in deposit.tallies if name not in had)
        reply = wire.Deposited(deposit.turn, (*had,), (*lacked,))
        self._io.when_durable(partial(self._peers.parcels.send, address, reply))

    def on_deposited(self, craft: int, reply: wire.Deposited) -> None:
        """One from before a roll call may speak of a disk that is gone."""
        if reply.turn != self._turn:
            return
        for name in filter(self._holders.__contains__, reply.had):
            others, were_few = self._holders[name]
            if craft not in others:
                self._note(name, {craft, *others}, were_few)
                self._untold[name] = None
        self._lacked.update(filter(self._short.__contains__, reply.lacked))
        if self._awaited.keys() == {craft}:
            self._retry_at = -inf
        self._peers.parcels.release(self._peers.address(craft), self._awaited.pop(craft, None))
