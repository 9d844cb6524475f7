"""When a craft that has just booted may vote, and when it may answer reads.

It votes (keeps, promises, writes) after one full pull from a craft that has itself caught up, or
from any craft once it is clear that the whole neighbourhood has just booted.

It answers reads once it has pulled all that was in transit when it went down, all that it knows of
its own streams is published (but for a tail above a floor; see `ledger`), and:

- its disk looks intact: the keepers of the stream it last wrote have said what they hold;
- its disk is missing, or a peer, a sensor or a token has shown it to be old: every craft that is
  not retired has answered its roll call. This doubt is on disk until the roll call ends.
"""

from collections.abc import Iterable
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.origin import FeedId, Origin
from wakemap.replication.state.registers import (
    Card,
    Holding,
    Presence,
    Summary,
    Version,
    epoch_after,
    owner,
    stream_name,
)

_IN_TRANSIT_S = 0.9
_ALL_NEWCOMERS_S = 1.3
_ONE_KEEPER_WILL_DO_S = 1.8
_CLAIM_TAIL_AFTER_S = 3.0
_NEW_CARD_EVERY_S = 2.0


class Recovery(Part):
    def __init__(
        self, shared: Shared, presence: Presence, overlay: Overlay, origin: Origin
    ) -> None:
        super().__init__(shared)
        io, ledger = shared.io, shared.ledger
        self._presence = presence
        self._overlay = overlay
        self._origin = origin
        self._booted_at = self._partial_pull_at = self._needed_since = io.now
        self.caught_up = False
        self.ready = False
        self._settled = False
        self._nonce = io.random.getrandbits(32)
        self._keepers = ledger.own[ledger.last].keepers if ledger.last in ledger.own else ()
        self._keepers_heard: set[int] = set()
        self._needed: dict[int, Version] = {
            stream: own.version
            for stream, own in ledger.own.items()
            if own.version > (0, 0) and stream not in ledger.floors
        }
        self._card_due = True
        self._card_at = -inf
        self._introduced_at = io.now
        self._roll_heard: set[int] = set()
        self._roll_called = False

    def on_pulled(self, extent: wire.Extent, asked_at: float) -> None:
        if self._settled or extent == wire.Extent.NEARLY_ALL:
            return
        if extent == wire.Extent.PART:
            self._partial_pull_at = self._io.now
        elif extent == wire.Extent.ALL or asked_at - self._partial_pull_at > _ALL_NEWCOMERS_S:
            self._settled = asked_at - self._booted_at > _IN_TRANSIT_S
            if not self.caught_up:
                self.caught_up = True
                self._origin.start()

    # Signs that the disk is old.

    def on_own_card(self, card: Card) -> None:
        if card.epoch > self._ledger.state.card_epoch:
            self._doubt()

    def on_own_summary(self, summary: Summary) -> None:
        if self._beyond_disk(summary.key, summary.version):
            self._doubt()
            self._origin.on_foreign(summary)

    def on_feed(self, feed: FeedId, number: int) -> None:
        """A sensor sends a batch only after the one before it was saved."""
        own = self._ledger.own.get(feed.stream)
        if own is None or feed.epoch > own.epoch:
            self._doubt_once()
        elif feed.epoch == own.epoch and not self._origin.writes(feed):
            counted = own.feed(feed.epoch, feed.serial)
            if counted is not None and number > counted.batches + 1:
                self._doubt_once()

    def on_token(self, stream: int, n: int) -> None:
        own = self._ledger.own.get(stream)
        if own is None or n > own.n:
            self._doubt_once()

    def on_holdings(self, craft: int, reply: wire.Holdings) -> None:
        if reply.nonce == self._nonce and craft not in self._keepers_heard:
            self._keepers_heard.add(craft)
            if any(self._beyond_disk(h.stream, (h.epoch, h.n)) for h in self._own(reply.holdings)):
                self._doubt_once()
            self._need(h for h in reply.holdings if h.stream not in self._ledger.floors)

    def _own(self, holdings: Iterable[Holding]) -> list[Holding]:
        me = self._members.me
        return [
            h
            for h in holdings
            if owner(h.stream) == me and len({me, *h.keepers}) == len(h.keepers) + 1
        ]

    def _beyond_disk(self, stream: int, version: Version) -> bool:
        own = self._ledger.own.get(stream)
        return own is None or version > own.version

    def _need(self, holdings: Iterable[Holding]) -> None:
        for holding in self._own(holdings):
            version = holding.epoch, holding.n
            if version > max(self._replica.version(holding.stream), (0, 0)):
                self._origin.learn_of(holding.stream, holding.keepers)
                self._needed[holding.stream] = max(
                    version, self._needed.get(holding.stream, version)
                )
                self._needed_since, self.ready = self._io.now, False

    def _doubt_once(self) -> None:
        """A roll call that ended in this boot has already answered this doubt."""
        if not self._roll_called:
            self._doubt()

    def _doubt(self) -> None:
        self.ready = False
        if not self._ledger.state.in_doubt:
            self._ledger.put_state(replace(self._ledger.state, in_doubt=True))
            self._card_due = True

    def tick(self) -> None:
        if not self.caught_up:
            return
        overtaken = self._replica.version(self._members.me)[0] > self._ledger.state.card_epoch
        if (self._card_due or overtaken) and self._io.now - self._card_at > _NEW_CARD_EVERY_S:
            self._new_card()
        if self._io.now - self._introduced_at > _NEW_CARD_EVERY_S:
            self._introduce(filter(self._members.may_not_know_me, self._overlay.links))
        if self.ready:
            return
        if self._ledger.state.in_doubt:
            self._hear_roll()
        else:
            for keeper in self._unheard_keepers():
                self._peers.watch(keeper)
                if not self._peers.cannot_keep(keeper):
                    self._peers.ask(keeper, wire.Inquiry(self._nonce))
        self._needed = {s: v for s, v in self._needed.items() if self._replica.version(s) < v}
        if self._io.now - self._needed_since > _CLAIM_TAIL_AFTER_S:
            for stream, (epoch, _) in self._needed.items():
                self._origin.settle(stream, epoch)
        self.ready = not self.waiting_for()
        if self.ready and self._ledger.state.in_doubt:
            self._roll_called = True
            for stream in self._ledger.floors:  # They speak for this disk's past alone.
                self._ledger.lift_floor(stream)
            self._ledger.put_state(replace(self._ledger.state, in_doubt=False))
            self._members.end_call()

    def _new_card(self) -> None:
        state = self._ledger.state
        seen = max(state.card_epoch, self._replica.version(self._members.me)[0])
        epoch = epoch_after(seen, self._io.random)
        self._card_due, self._card_at = False, self._io.now
        self._roll_heard.clear()
        if epoch is not None:
            self._ledger.put_state(replace(state, card_epoch=epoch))
            self._io.when_durable(partial(self._show_card, epoch))

    def _show_card(self, epoch: int) -> None:
        presence = replace(self._presence, calling=self._ledger.state.in_doubt)
        if self._members.show(epoch, presence):
            self._introduce(self._overlay.links)

    def _introduce(self, crafts: Iterable[int]) -> None:
        """Nobody pulls from a craft before they know of it, and where it is."""
        self._introduced_at = self._io.now
        if card := self._members.cards.get(self._members.me):
            for craft in crafts:
                self._peers.tell(craft, wire.Notice(self._codec.whole(card)))

    def _hear_roll(self) -> None:
        if self._card_due:
            self._roll_heard.clear()
            return
        for craft in self._members.others - self._roll_heard:
            card = self._members.cards.get(craft)
            if card is None or card.presence.listed > len(self._members.roster.names):
                continue  # It knows of craft that are not on this roll yet.
            answer = card.presence.answers.get(self._members.me)
            if answer and answer[0] == self._ledger.state.card_epoch:
                self._roll_heard.add(craft)
                self._need(answer[1])

    def _unheard_keepers(self) -> list[int]:
        """Any two keepers know every saved batch. One will do if no more can be reached."""
        unheard = [k for k in self._members.serving(self._keepers) if k not in self._keepers_heard]
        heard = len(self._keepers_heard.intersection(self._keepers))
        out_of_reach = all(map(self._peers.is_down, unheard))
        waited = self._io.now - self._booted_at > _ONE_KEEPER_WILL_DO_S
        return [] if heard >= 2 or (heard and out_of_reach and waited) else unheard

    def waiting_for(self) -> list[str]:
        """What stands between this craft and its first answer, in words."""
        if self.ready:
            return []
        if not self._settled:
            return ["a full exchange with another craft"]
        name = self._members.roster.name
        if self._ledger.state.in_doubt:
            absent = [name(c) for c in sorted(self._members.others - self._roll_heard)]
        else:
            absent = [name(keeper) for keeper in self._unheard_keepers()]
        return absent + [
            f"the keepers of stream {stream_name(stream)}"
            f" ({', '.join(map(name, self._ledger.own[stream].keepers))})"
            for stream in self._needed
        ]
