"""Each craft lists all its versions in turn, one *block* of craft at a time.

That finds whatever relaying has missed, so news crosses any two-way link in bounded time. It also
tells a craft when it is level: once it holds, for each block, all that some neighbour has listed.
Until its first answer, it takes only listings that echo its own nonce. Others may be recordings.
"""

from collections import defaultdict
from dataclasses import dataclass

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.spread import OnExchanged, frames, records
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.records import Record
from wakemap.replication.spread.wants import MOST_FAR, Wants
from wakemap.replication.state.replica import Entry

_BLOCK = 32
_LEAST_BYTES, _USUAL_BYTES, _MOST_BYTES = 8, 60, 150
"""For each beat. The least is while batches flow, unless it is a lone bridge. The most is for a
newcomer, and after a backlog."""
_STOPPED_BEATS, _JUST_LEAPT_BEATS, _BACKLOG_BEATS = 4, 3, 16
_SPARE_LOAD = 0.3
_NEAR_MARKS = 16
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
        self._hails: dict[int, int] = {}
        """By nonce, since its last listing."""
        self._targets: dict[int, _Target] = {}
        self._blocks = 1

    def on_hail(self, hail: frames.Hail) -> None:
        remember(self._hails, hail.nonce, int.from_bytes(hail.listed), _MOST_ECHOES)

    def due(self, airtime: Airtime) -> list[frames.Hail | frames.Listing]:
        """On each beat."""
        parts: list[frames.Hail | frames.Listing] = []
        now = self._io.now
        if self._neighbours.all:
            self._credit = min(self._credit, 0) + self._bytes_a_beat(airtime)
            while self._credit > 0 and len(parts) < self._blocks:
                parts.append(listing := self._next(now - _JUST_LEAPT_BEATS * airtime.beat_s))
                self._credit -= len(frames.encode_part(listing.records))
        is_busy = len(self._wants.lacks) > 2 * MOST_FAR
        if self.nonce is not None and len(self._targets) < self._blocks and not is_busy:
            listed = sum(1 << block for block in self._targets)
            parts.append(frames.Hail(self.nonce, listed.to_bytes((listed.bit_length() + 7) // 8)))
        return parts

    def _bytes_a_beat(self, airtime: Airtime) -> float:
        now, replica = self._io.now, self._replica
        have_stopped = now - replica.stepped_at > _STOPPED_BEATS * airtime.beat_s
        has_room = airtime.load(now) < _SPARE_LOAD
        if self._hails:
            return _MOST_BYTES if has_room else _USUAL_BYTES
        is_spare = have_stopped and has_room
        if is_spare and now - replica.leapt_at < _BACKLOG_BEATS * airtime.beat_s:
            return _MOST_BYTES
        ways = 1 if is_spare else self._neighbours.fewest_ways
        return max(_USUAL_BYTES / ways**2, _LEAST_BYTES)

    def _next(self, lately: float) -> frames.Listing:
        entries, hails, self._hails = self._replica.entries.values(), self._hails, {}
        blocks = 1 + max(entry.craft for entry in entries) // _BLOCK
        turns = [(self._turn + later) % blocks for later in range(1, blocks + 1)]
        needed = (turn for turn in turns if any(~listed >> turn & 1 for listed in hails.values()))
        self._turn = next(needed, turns[0])
        forms = defaultdict(list)
        for entry in entries:
            if entry.craft // _BLOCK == self._turn:
                record = Record(entry.key, entry.epoch, entry.mark)
                forms[record.may_be_brief and self._is_expected(entry, lately)].append(record)
        parts = [(records.brief if its else records.named)(forms[its]) for its in sorted(forms)]
        return frames.Listing(self._turn, blocks - 1, parts, [*hails])

    def _is_expected(self, entry: Entry, lately: float) -> bool:
        """Whether its neighbours will look for it near this version."""
        epoch, mark = self._wants.known(entry.key)
        has_leapt = not entry.log and self._wants.moved_at.get(entry.key, lately) > lately
        return epoch == entry.epoch and mark - entry.mark <= _NEAR_MARKS and not has_leapt

    def on_listing(self, sender: Neighbour, listing: frames.Listing, listed: list[Record]) -> None:
        now, is_a_veteran = self._io.now, sender.head.caught_up
        if self.nonce is not None and self.nonce not in listing.echoes:
            return
        if not is_a_veteran and (
            now - self._booted_at < _NEWCOMERS_WAIT_BEATS * sender.head.beat_s
            or any(
                n.head.caught_up and not n.is_deaf_to(self._members.me) for n in self._neighbours
            )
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
