"""What a craft that stays does for the streams that retirements have left with too few disks.

1. It writes to its ledger every summary whose origin or a keeper is retired. So every craft that
   stays takes their place, through any number of retirements, and with no new term.
2. It is an *heir*: it takes what a retired craft hands over (see `bequest`), until the roster
   shuts that craft out. The holders that stay may have lost their disks, or lose them next.
3. It takes a tail only from a quorum of its keepers, as any save does.
4. If a keeper's disk is an image, a term may have been opened for a retired craft that went on
   saving out of reach. Such a term never takes a batch, so the longer history goes on in it.
5. If a stream's craft has begun an era (see `roll`) from a copy, without the retired one, it may
   have left that history. It then takes only a stream that those left out alone may have saved.
"""

from collections.abc import Mapping
from functools import partial

from msgspec import msgpack
from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.saving.lives import FIRST
from wakemap.replication.saving.placement import could_go_on
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.state.registers import ROSTER_KEY, HandedOver, Summary, Whole
from wakemap.replication.state.streams import owner, round_of

_RECORD = "estate/"
_REVIEW_EVERY_S = 2.0  # It reads every summary. Meanwhile their holders have them.
_TOLD_OF = 3
_MOST_AT_ONCE = 64  # Only a bound on memory: a bequest that is forgotten starts again.


class Estate(Part):
    def __init__(self, shared: Shared, records: Mapping[str, bytes]) -> None:
        super().__init__(shared)
        found = (its for key, its in records.items() if key.startswith(_RECORD))
        summaries = (self._codec.read_summary(msgpack.decode(its, type=Whole)) for its in found)
        self._written = {summary.key: summary for summary in summaries}
        self._durable = dict(self._written)
        self._review_at = shared.io.now
        self._coming: dict[tuple[int, int], bytes] = {}
        """By craft and checksum, the bytes so far."""
        self._holders: dict[Summary, set[int]] = {}
        """Of each tail, the retired craft that have handed it over."""
        self._finished: set[int] = set()
        shared.replica.longest = self._longest

    def restore(self) -> None:
        for _, summary in sorted(self._written.items()):
            self._merge(summary)

    def tick(self) -> None:
        if self._io.now >= self._review_at:
            self.review()

    def review(self) -> None:
        self._review_at = self._io.now + _REVIEW_EVERY_S
        if not self._members.roster.retired or self._members.retired:
            return
        left = {key: its for key, its in self._replica.summaries.items() if self._is_left(its)}
        for stream in self._written.keys() - left.keys():
            self._io.write(f"{_RECORD}{stream}", b"")
        for stream, summary in left.items():
            if summary != self._written.get(stream):
                self._io.write(f"{_RECORD}{stream}", msgpack.encode(self._codec.whole(summary)))
        self._written = left
        self._io.when_durable(partial(setattr, self, "_durable", left))
        self._io.when_durable(partial(self._show, frozenset(self._finished)))

    def _is_left(self, summary: Summary) -> bool:
        origin, members = owner(summary.key), self._members
        return origin != members.me and not members.roster.retired.isdisjoint(
            (origin, *summary.keepers)
        )

    def _show(self, finished: frozenset[int]) -> None:
        awaited = finished & self._members.roster.handing_over
        self._members.pin(self, [HandedOver(awaited)] if awaited else [])

    def _merge(self, summary: Summary) -> None:
        self._replica.offer(self._longest(summary))

    def _longest(self, summary: Summary) -> Summary:
        held = self._replica.summaries.get(summary.key)
        if held and owner(summary.key) in self._members.roster.retired:
            earlier, later = sorted((held, summary), key=lambda copy: copy.version)
            if earlier.n > later.n:
                return replace(earlier.in_term(later.term, same_writer=False), heir=later.heir)
        return summary

    def take(self, craft: int, whole: Whole, is_tail: bool) -> None:
        """An item of its bequest. Raises ValueError if that is malformed."""
        if craft not in self._members.roster.handing_over or self._knows_no_lives():
            return
        if whole.key == craft:  # The last. This craft's card says so, once its disk has all.
            self._finished.add(craft)
            self.review()
            return
        summary = self._codec.read_summary(whole)
        if craft in self._left_out(summary.key) and not self._may_be_theirs_alone(summary):
            return
        summary = summary if summary.exact is None else summary.settle()
        if is_tail and summary.version != self._replica.version(summary.key):
            holders = self._holders.get(summary, set()) | {craft}
            remember(self._holders, summary, holders, _MOST_AT_ONCE)
            if len(holders.intersection(summary.keepers)) < QUORUM:
                return
        self._merge(summary)
        self.review()

    def _knows_no_lives(self) -> bool:
        """An empty disk has yet to hear who is left out."""
        return self._ledger.state.in_doubt and not self._ledger.memory.sure

    def _left_out(self, stream: int) -> frozenset[int]:
        return self._ledger.memory.lives.get(owner(stream), FIRST).left_out

    def _may_be_theirs_alone(self, summary: Summary) -> bool:
        """Not once the era is finished, nor if it has finished rounds of that, in another."""
        held = self._replica.summaries.get(stream := summary.key)
        terms = (held.term, *self._ledger.bids.get(stream, ())) if held else (summary.term,)
        known = round_of(max(self._replica.summaries, default=0))
        era, finished = self._ledger.state.era or known, self._replica.absorbed[owner(stream)]
        fits = held or max(summary.absorbed.before, finished.before + 1) <= era
        return bool(fits) and any(could_go_on(t, self._left_out(stream)) for t in terms)

    def on_bequest(self, craft: int, bequest: wire.Bequest) -> wire.Receipt | None:
        part, roster = bequest.part, self._members.roster
        is_heir = craft in roster.handing_over and not self._knows_no_lives()
        if self._members.retired or not (is_heir or part.key == ROSTER_KEY):
            return None
        held = self._replica.summaries.get(part.key)
        if part.key == craft:
            self.take(craft, part, False)
            return wire.Receipt(bequest.checksum, None, self._neighbours())
        if self._lacks(craft, bequest):
            return wire.Receipt(bequest.checksum, self._gather(craft, bequest))
        elif held and self._is_left(held) and held != self._durable.get(part.key):
            self.review()
            return wire.Receipt(bequest.checksum, bequest.size)
        return wire.Receipt(bequest.checksum, None)

    def _neighbours(self) -> tuple[str, ...]:
        """A craft that has been away may know the addresses of too few that stay."""
        cards = filter(None, map(self._members.cards.get, sorted(self._peers.up)))
        return tuple(filter(None, (card.presence.address for card in cards)))[:_TOLD_OF]

    def _lacks(self, craft: int, bequest: wire.Bequest) -> bool:
        part, retired = bequest.part, self._members.roster.retired
        held, newer = (
            self._replica.summaries.get(part.key),
            self._replica.lacks(part.key, part.epoch, part.mark),
        )
        if part.key == ROSTER_KEY:
            return craft not in retired
        if bequest.is_tail or craft in self._left_out(part.key):  # It may never be taken.
            return newer and len(self._coming.get((craft, bequest.checksum), b"")) < bequest.size
        return newer or (held is not None and owner(part.key) in retired and part.n > held.n)

    def _gather(self, craft: int, bequest: wire.Bequest) -> int:
        """How many of its bytes have come. It keeps them, as gossip may yet make it needless."""
        data = self._coming.get((craft, bequest.checksum), b"")
        if bequest.offset == len(data) < bequest.size:
            data += bequest.part.data
            remember(self._coming, (craft, bequest.checksum), data, _MOST_AT_ONCE)
        if len(data) >= bequest.size:
            whole = replace(bequest.part, data=data)
            if whole.key == ROSTER_KEY:
                self._replica.offer(self._codec.read(whole))
            else:
                self.take(craft, whole, bequest.is_tail)
        return len(data)
