"""Bounds a craft's streams: a later one absorbs them, and a roll of the cards finishes them.

1. A stream that its craft has left is *closed*, by a term that names its heir (see `origin`).
2. The heir *absorbs* it with its next batch, or else whichever stream has absorbed the heir. That
   stream lists it, and every craft then forgets it.
3. A lost disk may have left streams that their craft does not know. So each craft shows a digest of
   the streams that it knows, and from then on keeps no new stream below a craft's greatest.
4. Once every card has shown streams that the heir has all absorbed, no other can appear below them.
   Its next batch turns the list into one number: those rounds are *finished*.
   A retired craft shows no card. Until it is shut out, the `roll` limits what is finished.
5. Streams from before an era (see `roll`) are finished at once, by an heir that holds them all.
   That waits for retired craft only if they may be all who have some such stream.

Nothing waits for 3 and 4, and a craft that is off only lets the list grow.
`tests/replication/models/rounds.pml` checks these rules.
"""

from array import array
from functools import partial
from hashlib import blake2b

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.state.registers import Fence, Summary
from wakemap.replication.state.streams import owner, round_of

_REVIEW_EVERY_S = 1.0  # A digest that lasts this long has reached the other craft too.
_FENCES_PER_S, _FENCES_PER_S_ON_AIR = 20, 2
"""In the whole fleet, while its streams keep changing. Each costs every craft about 20 bytes."""
_ABSORPTIONS_PER_S_ON_AIR = 1
"""If every craft had one due. Each costs as much as a whole summary, and a heal needs the air."""
_DIGESTS = 64
"""A card that shows an older one is counted when it next changes."""


class Finishing(Part):
    def __init__(self, shared: Shared, roll: Roll) -> None:
        super().__init__(shared)
        self._roll = roll
        self._review_at = self._show_at = self._absorb_at = shared.io.now
        self._shown = b""
        self._rounds: dict[bytes, int] = {}
        """By each digest that this craft has had lately, its own greatest round then."""
        self._fenced: dict[int, int] = {}
        """By craft, the round below which it keeps no stream that is unknown here."""
        self._shown_with = self._shut_out()

    def absorb(self, summary: Summary) -> tuple[Summary, dict[int, bytes]]:
        """The summary that the next batch follows, and the fine bodies that its fold must add."""
        own = self._ledger.own
        state, finished = self._ledger.state, self._ledger.absorbed[owner(summary.key)].before
        era = state.era if finished < state.era <= round_of(summary.key) else 0
        streams = sorted(own, reverse=True) if self._io.now >= self._absorb_at else []
        if era:
            heir, fines = self._absorbing(summary, streams)
            rest = (own[stream] for stream in own.keys() - fines.keys() - {summary.key})
            may_be_more = state.in_doubt or self._roll.heeded or len(self._roll.unasked) >= QUORUM
            if not (may_be_more or any(other.first_round < era for other in rest)):
                return replace(heir, absorbed=heir.absorbed.finished(era)), fines
            # One that is barred may never be closed.
            return self._absorbing(summary, [s for s in streams if round_of(s) >= era])
        summary, fines = self._absorbing(summary, streams)
        if summary.absorbed.listed and own.keys() - fines.keys() == {summary.key}:
            absorbed = summary.absorbed.finished(self._before())
            if absorbed.listed != summary.absorbed.listed:
                summary = replace(summary, absorbed=absorbed)
        return summary, fines

    def _absorbing(self, summary: Summary, streams: list[int]) -> tuple[Summary, dict[int, bytes]]:
        own, fines = self._ledger.own, {}
        for stream in streams:
            closed = self._replica.summaries.get(stream)
            if closed and closed.heir in (summary.key, *dict(summary.absorbed.listed)):
                copies = (c.exact for c in (closed, own[stream]) if c.version == closed.version)
                if (fine := next((fine for fine in copies if fine is not None), None)) is not None:
                    summary, fines[stream] = summary.absorbing(closed), fine
        return summary, fines

    def _before(self) -> int:
        if self._shown_with != self._shut_out():
            return 0
        fenced = (self._fenced.get(craft, 0) for craft in self._members.others)
        return self._roll.finishable(min(fenced, default=0))

    def _shut_out(self) -> list[int]:
        """A digest has them, since one from before a hand-over may lack what that brought."""
        return sorted(self._members.roster.retired - self._members.roster.handing_over)

    def tick(self) -> None:
        if self._io.now < self._review_at:
            return
        self._review_at = self._io.now + _REVIEW_EVERY_S
        if (shut_out := self._shut_out()) != self._shown_with:
            self._shown_with, self._rounds, self._fenced = shut_out, {}, {}
        summaries, own = self._replica.summaries, self._ledger.own.values()
        if self._post.short_range and not any(summary.heir for summary in own):
            turns_s = len(self._members.others) / _ABSORPTIONS_PER_S_ON_AIR
            self._absorb_at = self._io.now + turns_s * self._io.random.random()
        lists = ((key, s.absorbed.listed) for key, s in summaries.items() if s.absorbed.listed)
        if any(round_of(listed[0][0]) < round_of(key) for key, listed in lists):
            held = (stream for stream, (_, copy) in self._ledger.kept.items() if copy)
            streams = sorted({*summaries, *held})
            digest = blake2b(array("q", streams + shut_out), digest_size=8).digest()
            greatest = {owner(stream): stream for stream in streams}
            if digest in self._rounds:  # Others may never have one that lasts only a moment.
                self._show(digest, greatest)
            self._read_cards(digest, round_of(greatest.get(self._members.me, 0)))

    def _show(self, digest: bytes, greatest: dict[int, int]) -> None:
        if digest != self._shown and self._io.now >= self._show_at:
            self._shown = digest
            per_s = _FENCES_PER_S_ON_AIR if self._post.short_range else _FENCES_PER_S
            self._show_at = self._io.now + len(self._members.others) / per_s
            self._ledger.raise_fences(greatest)
            self._io.when_durable(partial(self._members.pin, self, [Fence(digest)]))

    def _read_cards(self, digest: bytes, own_round: int) -> None:
        rounds, members = self._rounds, self._members
        remember(rounds, digest, own_round, _DIGESTS)
        for craft, card in members.cards.items():
            if card.presence.listed <= len(members.roster.names):  # Or the roll lacks some craft.
                shown = (
                    rounds.get(n.digest, 0) for n in card.presence.notes if isinstance(n, Fence)
                )
                self._fenced[craft] = max([self._fenced.get(craft, 0), *shown])
