"""Each craft lists all its versions in turn, one *block* of craft at a time.

That finds whatever relaying has missed, so news crosses any two-way link in bounded time. A craft
that has booted, or has had to leap, *hails* one neighbour, which then lists all at once. It has
caught up once it holds all that was listed, settled or not, or lacks only its pages. Until its
first answer, it takes only listings that echo its own nonce. Others may be recordings.

A step that is missed shows with the next. Once batches have stopped there is no next, so listings
are more frequent.
"""

from dataclasses import dataclass

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import OnExchanged, frames, versions
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.frames import Version
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.wants import Wants

_BLOCK = 64
FLOWING_SHARE, STOPPED_SHARE = 0.003, 0.02
"""Of the channel, for the listings of all on it: while batches flow, and once they have stopped."""
_MOST_KBIT = 300  # A faster radio has no more to list.
_MOST_BYTES = 120  # For each beat.
_DUTY_SHARE = 0.1
_HAIL_EVERY_BEATS, _ACQUAINTED_BEATS = 10, 8
_CALM_LOAD = 0.25
_MOST_ECHOES = 48
_IN_TRANSIT_S = 1.0  # After a boot, `recovery` takes no earlier listing for complete.
_NEWCOMERS_WAIT_BEATS = 3  # To hear whether any neighbour has caught up.


@dataclass(slots=True)
class _Target:
    since: float
    is_a_veterans: bool
    lacking: dict[int, Version]


class Listings(Part):
    def __init__(
        self,
        shared: Shared,
        neighbours: Neighbours,
        airtime: Airtime,
        wants: Wants,
        on_exchanged: OnExchanged,
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime = neighbours, airtime
        self._wants, self._on_exchanged = wants, on_exchanged
        self._booted_at = self._listed_at = shared.io.now
        self.nonce: int | None = shared.io.random.getrandbits(32)
        self._turn, self._credit = self.nonce, -_MOST_BYTES * shared.io.random.random()
        self._hails: dict[Neighbour, tuple[frames.Hail, float]] = {}
        self._hailed_for = self._sent = 0
        """These have a bit for each block."""
        self._targets: dict[int, _Target] | None = {}
        """By block, while it is catching up."""
        self._blocks = 1

    @property
    def _own_blocks(self) -> int:
        return 1 + (len(self._replica.heard_at) - 1) // _BLOCK

    # Listing.

    def on_hail(self, sender: Neighbour, hail: frames.Hail) -> None:
        self._hails[sender] = hail, self._io.now
        if hail.craft == self._members.me:
            self._hailed_for |= ~int.from_bytes(hail.listed) & (1 << self._own_blocks) - 1

    @property
    def owed(self) -> int:
        """A block goes once in a beat, however many hail for it."""
        return self._hailed_for & ~self._sent

    def due(self, is_beat: bool) -> frames.Listing | None:
        """The next that is owed, or else that of its turn."""
        blocks = self._own_blocks
        turns = [(self._turn + later) % blocks for later in range(1, blocks + 1)]
        if self.owed:
            return self._listing(next(turn for turn in turns if self.owed >> turn & 1))
        return self._listing(turns[0]) if is_beat and self._credit > 0 else None

    def on_sent(self, listing: frames.Listing) -> None:
        self._turn, self._credit = listing.block, -len(listing.data)
        self._hailed_for &= ~(1 << listing.block)
        self._sent |= 1 << listing.block

    def on_beat(self) -> None:
        """It lists for the neighbour that fewest others can list the same for."""
        now, airtime, self._sent = self._io.now, self._airtime, 0
        self._hails = {n: its for n, its in self._hails.items() if now - its[1] < 2 * n.head.beat_s}
        if self._neighbours.all:
            has_no_next = self._wants.have_batches_stopped()
            share = STOPPED_SHARE if has_no_next and airtime.has_room(now) else FLOWING_SHARE
            all_bytes = share * 125 * min(airtime.radio.kbit, _MOST_KBIT) * airtime.usual_beat_s
            senders = min(self._neighbours.fewest_ways**2, self._neighbours.all.bit_count())
            duty_bytes = _DUTY_SHARE * airtime.duty_bytes_s * airtime.usual_beat_s
            self._credit += min(all_bytes / senders, duty_bytes, _MOST_BYTES)

    def _listing(self, block: int) -> frames.Listing:
        entries = self._replica.entries.values()
        rows = [(its.key, its.epoch, its.mark) for its in entries if its.craft // _BLOCK == block]
        echoes = [
            hail.nonce
            for hail, _ in sorted(
                self._hails.values(), key=lambda its: its[0].craft != self._members.me
            )
            if hail.nonce is not None and ~int.from_bytes(hail.listed) >> block & 1
        ]
        data = versions.pack(rows, self._io.random)
        return frames.Listing(block, self._own_blocks - 1, data, echoes[:_MOST_ECHOES])

    # Catching up.

    def _may_list(self) -> list[Neighbour]:
        """Those that have caught up; or any, once it is clear that there are none."""
        now, me = self._io.now, self._members.me
        near = [its for its in self._neighbours if not its.is_deaf_to(me)]
        veterans = [its for its in near if its.head.caught_up]
        beats = 0 if veterans else _NEWCOMERS_WAIT_BEATS
        has_waited = now - self._booted_at > _IN_TRANSIT_S + beats * self._airtime.usual_beat_s
        strange = self._wants.strangers if self._wants.caught_up else ()
        strangers = [its for its in veterans if its.craft in strange and not its.is_quiet(now)]
        return (strangers or veterans or near) if has_waited else []

    def hail(self) -> frames.Hail | None:
        """It names this craft itself while it knows of no neighbour to ask."""
        if self._targets is None or len(self._targets) >= self._blocks:
            return None
        draw = self._io.random.random  # So that no deaf one is asked for ever.
        best = self._wants.best((its, draw()) for its in self._may_list())
        listed = sum(1 << block for block in self._targets)
        bits = listed.to_bytes((listed.bit_length() + 7) // 8)
        return frames.Hail(best.craft if best else self._members.me, bits, self.nonce)

    def on_listing(
        self, sender: Neighbour, listing: frames.Listing, lacking: dict[int, Version]
    ) -> None:
        is_fresh = self.nonce is None or self.nonce in listing.echoes
        if self._targets is not None and is_fresh and sender in self._may_list():
            self._blocks = listing.last + 1
            target = _Target(self._io.now, sender.head.caught_up, lacking)
            self._targets.setdefault(listing.block, target)

    def review(self, ready: bool) -> None:
        now, beat_s, lacks = self._io.now, self._airtime.beat_s, self._wants.lacks.values()
        if ready:
            self.nonce = None
        if self._targets is not None:
            self._review_targets(self._targets)
            return
        is_calm = not lacks and self._airtime.worst_load(now) < _CALM_LOAD
        has_leapt = is_calm and self._replica.leapt_at > self._listed_at
        if (
            has_leapt or self._wants.strangers
        ) and now - self._listed_at > _HAIL_EVERY_BEATS * beat_s:
            self._targets = {}
        elif any(
            now - its.met_at > _ACQUAINTED_BEATS * beat_s and not its.is_quiet(now, beats=2)
            for its in self._may_list()
        ):
            self._on_exchanged(wire.Extent.ALL, min((its.since for its in lacks), default=now))

    def _review_targets(self, targets: dict[int, _Target]) -> None:
        """A target ends if no neighbour has what it awaits: its own may have restarted without.

        A newcomer's also ends once a veteran is heard.
        """
        wants, lacks = self._wants, self._replica.lacks
        has_veteran = any(its.head.caught_up for its in self._may_list())
        for block, target in [*targets.items()]:
            due = (its for its in target.lacking.items() if its[0] not in self._replica.early.keys)
            found = ((key, wants.completed(key, its)) for key, its in due)
            target.lacking = {key: its for key, its in found if lacks(key, its[0], its[1] & ~1)}
            is_lost = block >= self._blocks or not target.lacking.keys() <= wants.lacks.keys()
            if is_lost or (has_veteran and not target.is_a_veterans):
                del targets[block]
        if len(targets) == self._blocks and not any(its.lacking for its in targets.values()):
            are_veterans = all(target.is_a_veterans for target in targets.values())
            extent = wire.Extent.ALL if are_veterans else wire.Extent.ALL_OF_A_NEWCOMER
            self._on_exchanged(extent, min(target.since for target in targets.values()))
            self._targets, self._listed_at = None, self._io.now
            wants.strangers.clear()
