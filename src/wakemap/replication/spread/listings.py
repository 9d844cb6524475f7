"""Each craft lists all its versions in turn, one *block* of craft at a time.

That finds whatever relaying has missed, so news crosses any two-way link in bounded time. It also
tells a craft when it is level: once it holds, for each block, all that some neighbour has listed.
Until its first answer, it takes only listings that echo its own nonce. Any other may be a recording.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.spread import OnExchanged, frames, records
from wakemap.replication.spread.frames import Draft
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.pieces import Outbox
from wakemap.replication.spread.records import Record
from wakemap.replication.spread.wants import Wants
from wakemap.replication.state.replica import Entry

_BLOCK = 32
_LEAST_BYTES, _MOST_BYTES = 10, 60
"""For each beat. The most is for a newcomer, a lone bridge, or a fleet whose batches have stopped."""
_STOPPED_BEATS = 4
_MOST_ECHOES = 24
_NEWCOMERS_WAIT_BEATS = 6  # To hear whether any neighbour has caught up.


@dataclass(slots=True)
class _Target:
    since: float
    is_a_veterans: bool
    lacking: list[Record]


class Listings(Part):
    def __init__(
        self, shared: Shared, neighbours: Neighbours, wants: Wants, on_exchanged: OnExchanged
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._wants, self._on_exchanged = neighbours, wants, on_exchanged
        self._booted_at = shared.io.now
        self.nonce: int | None = shared.io.random.getrandbits(32)
        self._turn, self._credit = self.nonce, 0.0
        self._echoes: dict[int, None] = {}
        self._targets: dict[int, _Target] = {}
        self._blocks = 1

    def on_hail(self, hail: frames.Hail) -> None:
        remember(self._echoes, hail.nonce, None, _MOST_ECHOES)

    def fill(
        self, draft: Draft, outbox: Outbox, beat_s: float, in_full: Callable[[Entry], bool]
    ) -> None:
        """On each beat."""
        if self.nonce is not None and len(self._targets) < self._blocks:
            draft.add(frames.Hail(self.nonce))
        if not self._neighbours.all:
            return
        have_stopped = self._io.now - self._replica.stepped_at > _STOPPED_BEATS * beat_s
        ways = min(neighbour.reach.bit_count() for neighbour in self._neighbours)
        need = 1 if self._echoes or have_stopped else 1 / ways**2
        self._credit = min(self._credit, 0) + max(_MOST_BYTES * need, _LEAST_BYTES)
        if self._credit > 0:
            listing = self._next(in_full)
            self._credit -= len(frames.encode_part(listing.records))
            if not draft.add(listing, frames.ROOM_BYTES // 3):
                outbox.add(listing, self._io.now, [n.craft for n in self._neighbours])

    def _next(self, in_full: Callable[[Entry], bool]) -> frames.Listing:
        entries = self._replica.entries.values()
        last = max(entry.craft for entry in entries) // _BLOCK
        self._turn = block = (self._turn + 1) % (last + 1)
        forms = defaultdict(list)
        for entry in entries:
            if entry.craft // _BLOCK == block:
                record = Record(entry.key, entry.epoch, entry.mark)
                epoch, mark = self._wants.known(entry.key)
                is_far = epoch != entry.epoch or mark - entry.mark > 2 * records.MOST_BRIEF_STEPS
                forms[is_far or in_full(entry)].append(record)
        parts = [(records.named if full else records.brief)(its) for full, its in forms.items()]
        echoes, self._echoes = [*self._echoes], {}
        return frames.Listing(block, last, parts, echoes)

    def on_listing(self, sender: Neighbour, listing: frames.Listing, listed: list[Record]) -> None:
        now, is_a_veteran = self._io.now, sender.head.caught_up
        if self.nonce is not None and self.nonce not in listing.echoes:
            return
        if not is_a_veteran and (
            now - self._booted_at < _NEWCOMERS_WAIT_BEATS * sender.head.beat_s
            or any(n.head.caught_up and not n.is_deaf_to(self._members.me) for n in self._neighbours)
        ):
            return
        self._blocks = listing.last + 1
        self._targets.setdefault(listing.block, _Target(now, is_a_veteran, listed))

    def review(self) -> None:
        """A target ends if no neighbour has what it awaits: its own may have restarted without."""
        for block, target in [*self._targets.items()]:
            target.lacking = [its for its in target.lacking if self._replica.lacks(*its[:3])]
            is_lost = any(self._wants.known(its.key) < its.end for its in target.lacking)
            if is_lost or block >= self._blocks:
                del self._targets[block]
        targets = self._targets.values()
        if len(targets) == self._blocks and not any(target.lacking for target in targets):
            are_veterans = all(target.is_a_veterans for target in targets)
            extent = wire.Extent.ALL if are_veterans else wire.Extent.ALL_OF_A_NEWCOMER
            self._on_exchanged(extent, min(target.since for target in targets))
            self._targets = {}
