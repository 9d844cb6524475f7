"""Makes one head of a craft's several, which a bad disk or a second copy leaves.

1. A mend adds parts that share no call and make the whole: heads whose fine bodies are at hand, and
   pieces. It tries each head as the start, also the last of an earlier boot, and then pieces
   alone. It opens pages until one of these could do. Else it waits, perhaps for ever.
2. It is saved like any head, under a new name.
3. Anybody may mend, and rivals are harmless. To spare the work, the craft itself does, and then
   the next two that are heard. Slow disks come last. It waits for all other writers to be quiet.
4. A coarse body takes the place of a fine one only if that is lost: see `fetching`. If the whole
   cannot be made, or another head is still being written, such a head is mended alone.
   Its craft goes on asking for the fine head, and mends again if a backup brings that.
5. Of a head that reads leave out, it adds what is sure: see `remnant`.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from math import inf

from msgspec import msgpack, structs

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.adding import Adder
from wakemap.replication.saving.fetching import Fetching
from wakemap.replication.saving.guests import cover
from wakemap.replication.saving.ledger import Held, unpacked
from wakemap.replication.saving.saves import Saves
from wakemap.replication.state import heads
from wakemap.replication.state.cold import fine_name, head_name, own_name
from wakemap.replication.state.links import REPEAT, Call, Calls, Chain, Tip, depth_of, union
from wakemap.replication.state.pages import Missing
from wakemap.replication.state.registers import Summary, Whole
from wakemap.replication.state.remnant import Remnant
from wakemap.replication.state.streams import epoch_of, home

_QUIET_S = 2.0
_TRY_EVERY_S = 1.0
_MENDERS = 3
_MOST_LINKS = 256  # Of those before a fork. No disk has kept the pieces of more.
_TURN_S = 12.0  # For a head to settle, pieces to come, and the mend to spread.


@dataclass(slots=True)
class _Sum:
    """Parts that share no call."""

    calls: list[Calls] = field(default_factory=list)
    bodies: list[bytes] = field(default_factory=list)
    lacking: set[bytes] = field(default_factory=set)
    """The names of pieces that it needs."""
    blocks: set[bytes] = field(default_factory=set)
    """Those that could stand for several of them."""
    coarse: set[Tip] = field(default_factory=set)

    def has(self, guest: Call, rows: int) -> bool:
        """One that counts is in no link's own feeds, though a part may have forgotten that."""
        return any(guest in its.guests if rows > REPEAT else its.has(guest) for its in self.calls)

    def fits(self, part: Calls) -> bool:
        return not any(map(part.overlaps, self.calls))


@dataclass
class _Start:
    head: Summary
    calls: Calls
    whole: Calls

    @cached_property
    def is_within(self) -> bool:
        whole, part = self.whole, self.calls
        return union([whole, part]).places == whole.places and whole.keeps_all_of(part)


def _settled(head: Summary) -> Summary:
    coarse = head.chain.coarse + head.tips[-1:] * (head.exact is None)
    return structs.replace(head.settle(), chain=structs.replace(head.chain, coarse=coarse))


class Mending(Part):
    def __init__(
        self, shared: Shared, saves: Saves, fetching: Fetching, new_stream: Callable[[int], int]
    ) -> None:
        super().__init__(shared)
        self._saves, self._fetching, self._new_stream = saves, fetching, new_stream
        self.wanted: dict[int, set[bytes]] = {}
        """By craft, the pieces and pages that might make the whole."""
        self._tried: dict[int, tuple[float, object]] = {}
        """By craft: when, and with what."""
        self._adders: dict[int, Adder] = {}
        self._tick_at = -inf

    def tick(self) -> None:
        for adder in self._adders.values():
            adder.go_on()
        if self._io.now < self._tick_at:
            return
        self._tick_at = self._io.now + _TRY_EVERY_S / 2
        due = filter(self._is_due, self._replica.head_keys)
        mine = {craft for craft in due if self._is_its_turn(craft)}
        self.wanted = {craft: names for craft, names in self.wanted.items() if craft in mine}
        self._tried = {craft: its for craft, its in self._tried.items() if craft in mine}
        self._adders = {c: its for c, its in self._adders.items() if self._is_due(c)}
        fine = set[bytes]()
        for craft in sorted(mine):
            self.try_for(craft)
            for head in self._replica.shown(craft):
                if self._with_fine(head).exact is None and self._quiet_s(head) > _QUIET_S:
                    fine.add(fine_name(head.tips[-1]))
        for craft in (self._members.me, *self._members.roster.retired):
            fine.update(
                head_name(tip) for head in self._replica.shown(craft) for tip in head.chain.coarse
            )
        self._fetching.for_mends = fine.union(*self.wanted.values())

    def _is_due(self, craft: int) -> bool:
        """Another craft that serves may hold back a head for as long as it likes."""
        replica, keys = self._replica, self._replica.head_keys.get(craft, ())
        if len(keys) == 1 and craft in self._members.others:
            return False
        found = replica.shown(craft)
        if not found or any(self._ledger.cold.pages.awaited(head.chain) for head in found):
            return False
        is_alone = craft not in self._members.others and self._with_fine(found[0]).exact is None
        return (
            len(found) > 1 or is_alone or self._may_refine(found[0]) or bool(self._remnant(craft))
        )

    def _may_refine(self, head: Summary) -> bool:
        return any(head_name(tip) in self._ledger.cold for tip in head.chain.coarse)

    def _remnant(self, craft: int) -> Remnant | None:
        remnant = self._replica.remnants.get(craft)
        return remnant if remnant and remnant.uncounted else None

    def _is_its_turn(self, craft: int) -> bool:
        """One that is heard may yet be unable to save. Streams of format 5 share no call, so
        they can wait for a writer."""
        members, found = self._members, self._replica.shown(craft)
        if len(found) > 1 and all(head.is_of_format_5 for head in found):
            return False
        heard = (other for other in members.others if not members.is_silent(other))
        order = sorted((members.me, *heard), key=lambda other: (other < craft, other))
        order.sort(key=self._reach.is_slow)
        turn, quiet_s = order.index(members.me), min(map(self._quiet_s, found))
        return turn < _MENDERS and quiet_s >= turn * _TURN_S

    def try_for(self, craft: int) -> None:
        found, now = self._replica.shown(craft), self._io.now
        tried_at, tried = self._tried.get(craft, (-inf, None))
        if not self._is_due(craft) or now - tried_at < _TRY_EVERY_S or self._saves.is_busy(craft):
            return
        if (adder := self._adders.get(craft)) and adder.is_busy:
            return
        usable = [head for head in map(self._with_fine, found) if self._is_usable(head)]
        if len(self._replica.heads(craft)) == 1 and not usable:
            return
        coarse = [h for h in usable if h.exact is None and self._quiet_s(h) >= _QUIET_S]
        are_quiet = min(map(self._quiet_s, found)) >= _QUIET_S
        if not (are_quiet or coarse):
            return
        state = (
            [head.rank for head in (*self._replica.heads(craft), *usable)],
            self._ledger.cold.serial + self._ledger.cold.pages.added,
            self._has_waited(found),
            are_quiet,
            adder.rounds if adder else 0,
        )
        if state == tried:
            return
        self._tried[craft], self.wanted[craft] = (now, state), set()
        with suppress(ValueError, Missing):  # Either may have rotted since it was last read.
            remnant = self._remnant(craft)
            depth = remnant.depth if remnant else inf
            if are_quiet and self._mend(craft, found, usable, remnant, depth):
                return
            for head in coarse:
                self._mend(craft, (head,), [head])

    def _quiet_s(self, head: Summary) -> float:
        """For ever, if it was made here: this craft would be busy otherwise."""
        held, entry = self._ledger.held.get(head.stream), self._replica.entries[head.key]
        if held and held.head.name == head.name and held.head.fine and not held.holders:
            return inf
        return self._io.now - (entry.advanced_at or entry.came_at)

    def _with_fine(self, head: Summary) -> Summary:
        held = self._ledger.held.get(head.stream)
        if held and held.head.name == head.name and not head.settled:
            return structs.replace(held.head, key=head.key)
        return head

    def _is_usable(self, head: Summary) -> bool:
        return head.exact is not None or self._fetching.is_lost(fine_name(head.tips[-1]))

    def _mend(
        self,
        craft: int,
        found: tuple[Summary, ...],
        usable: list[Summary],
        remnant: Remnant | None = None,
        depth: float = inf,
    ) -> bool:
        """False if it must wait. What it waits for is then `wanted`."""
        cold, chains = self._ledger.cold, [*map(self._codec.chain, found)]
        whole = union(parts := heads.opened(cold, chains, depth))
        coarse = {tip for chain in chains for tip in chain.coarse}
        tips = *(link.tip for link in whole.links.values()), *sorted(coarse)
        earlier = {name: self._ledger.piece(name) for name in map(head_name, tips)}
        only_refines = len(found) == 1 and not remnant and all(h.exact is not None for h in usable)
        wholes = (msgpack.decode(data, type=Whole) for data in earlier.values() if data)
        starts = [*map(_settled, usable), *map(self._codec.read_summary, wholes)]
        starts.sort(key=lambda head: -head.counts.batches)
        wanted = set[bytes]()
        for total in filter(None, self._sums(chains, starts, remnant, depth, wanted)):
            if only_refines and not total.coarse < coarse:
                continue
            if not total.lacking:
                adder = self._adders.setdefault(
                    craft, Adder(self._codec, self._limits.bodies_at_once)
                )
                if (body := adder.total(total.bodies)) is not None:
                    self._save(craft, found, parts, remnant, body, total.coarse)
                return True
            wanted |= total.lacking | total.blocks
        self.wanted[craft] |= wanted
        has_waited = self._has_waited(found)
        if has_waited or not wanted:  # These are large, and seldom needed.
            self.wanted[craft] |= {name for name, data in earlier.items() if not data}
        if wanted or not (has_waited and whole.page) or len(whole.links) > _MOST_LINKS:
            return False
        self.wanted[craft].add(whole.page.name)
        depth = depth_of(whole.page) - 1
        return whole.page.name in cold and self._mend(craft, found, usable, remnant, depth)

    def _has_waited(self, found: tuple[Summary, ...]) -> bool:
        return min(map(self._quiet_s, found)) > _TURN_S

    def _sums(
        self,
        chains: list[Chain],
        starts: list[Summary],
        remnant: Remnant | None,
        depth: float,
        wanted: set[bytes],
    ) -> Iterator[_Sum | None]:
        """From each of those heads on, and then from pieces alone. A start that cannot be compared
        with the greater ones is left aside, and its page is wanted."""
        cold = self._ledger.cold
        while True:
            try:
                parts = heads.opened(cold, [*chains, *map(self._codec.chain, starts)], depth)
                break
            except Missing as page:
                if not starts:
                    raise
                wanted.add(page.name)
                starts = starts[:-1]
        whole = union(parts[: len(chains)])
        whole = remnant.added_to(whole) if remnant else whole
        usable = [_Start(*its, whole) for its in zip(starts, parts[len(chains) :], strict=True)]
        for start in usable:
            yield self._sum(whole, [start, *usable])
        yield self._sum(whole, [])

    def _sum(self, whole: Calls, usable: list[_Start]) -> _Sum | None:
        """From the first head on. None if no piece could make it whole."""
        total = _Sum()
        for start in usable:
            head, part = start.head, start.calls
            is_complete = all(
                link.own in (0, whole.links.get(stream, link).own)
                for stream, link in part.links.items()
            )
            if (is_complete or not total.calls) and total.fits(part) and start.is_within:
                total.calls.append(part)
                total.bodies.append(head.body)
                total.coarse.update(head.chain.coarse)
        for link in whole.links.values():
            part = Calls({link.stream: structs.replace(link, batches=link.own, guests=())})
            if link.own and not link.term and total.fits(part):
                total.calls.append(part)
                self._add_piece(total, own_name(link))
        guests = {call for call, rows in whole.guests.items() if not total.has(call, rows)}
        for name, is_needed in cover(guests, self._ledger.piece):
            if is_needed:
                self._add_piece(total, name)
            else:
                total.blocks.add(name)
        has_page = not whole.page or any(part.page for part in total.calls)
        is_all = len(guests) + sum(part.batches for part in total.calls) == whole.batches
        return total if has_page and is_all else None

    def _add_piece(self, total: _Sum, name: bytes) -> None:
        if body := unpacked(self._codec, self._ledger.piece(name)):
            total.bodies.append(body)
        else:
            total.lacking.add(name)

    def _save(
        self,
        craft: int,
        found: tuple[Summary, ...],
        parts: list[Calls],
        remnant: Remnant | None,
        body: bytes,
        coarse: set[Tip],
    ) -> None:
        codec, n, whole = self._codec, found[0].n, union(parts)
        tips = {tip.stream: tip for tip in sorted(tip for head in found for tip in head.tips)}
        if remnant and (remnant := replace(remnant, counted=whole)).uncounted:
            link = remnant.link(self._new_stream(craft))
            whole, tips[link.stream] = (
                union([whole, Calls({link.stream: link}, None, whole.ended)]),
                link.tip,
            )
        counts = heads.totals([*map(codec.chain, found)], parts, whole)
        before, stream = max(head.chain.before for head in found), self._new_stream(craft)
        chain = Chain(stream, (*whole.links.values(),), n, codec.rows(body), *counts, before)
        chain = structs.replace(chain, page=whole.page, tips=(*tips.values(),), ended=whole.ended)
        sealed = {
            its for head in found for its in head.chain.unfinished if its[0] not in whole.links
        }
        beside = {tip for head in found for tip in head.chain.beside} - {*tips.values()}
        chain = structs.replace(chain, unfinished=tuple(sorted(sealed)), coarse=(*sorted(coarse),))
        chain, pages = chain.finished(before, beside).sealed(codec.window)
        for name, data in pages.items():
            self._ledger.cold.put(name, data)
        head = Summary(home(craft), epoch_of(stream), n, chain, body, settled=True)
        self._ledger.hold(held := Held(head, b"", (*pages,)))
        self._saves.start(held)
