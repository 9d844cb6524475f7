"""When a craft that has just booted may vote, and when it may answer reads.

It votes (keeps, promises, writes) after one full pull from a craft that has itself caught up, or
from any craft once it is clear that the whole neighbourhood has just booted.

It answers reads once it has pulled all that was in transit when it went down, and has asked its
*witnesses* in reach what they hold: the keepers of its last stream, and every craft whose news does
not come by gossip. An intact disk needs no more, since its floors have every batch that it called
saved. A sensor that is ahead of the disk may only have miscounted, so that stream is claimed first.

If its disk is missing or a copy, or a peer, a feed or a token has shown it to be old, it also calls
the `roll`: every craft that is not retired must say what it has, and all that must be published.
The call is on disk and on its card, and the answers are on theirs, so they outlast all boots.
"""

from collections import deque
from collections.abc import Iterable
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.members.members import HEARTBEAT_S
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.origin import FeedId, Origin
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.saving.trial import Trial
from wakemap.replication.state.registers import (
    EMPTY,
    Answer,
    Asking,
    Call,
    Card,
    Holding,
    Presence,
    Summary,
    Unwritten,
    Version,
    epoch_after,
)
from wakemap.replication.state.streams import Absorbed, owner, stream_name

_IN_TRANSIT_S = 0.9  # The time in which gossip reaches every craft: see `pace`.
_ALL_NEWCOMERS_S = 1.3  # Longer than gossip takes, so no neighbour still has more to send.
_KEEPERS_WAIT_S = 1.2  # A keeper that is up has answered several questions by then.
_KEEPERS_WAIT_AFTER_POWER_CUT_S = 8.0
"""While the neighbours have just booted too, a keeper that seems off may only be slower."""
_ASKED_AT_ONCE = 32
"""Each question may cost a handshake, so more craft than this first get time to send news."""
_ASK_EVERY_S = 0.2  # Two ticks: reads wait for these answers.
_CLAIM_TAIL_AFTER_S = 3.0  # Its keepers get time to publish it themselves.
_NEW_CARD_EVERY_S = 2.0  # Two copies of a craft would otherwise outbid each other at once.
_RIVALS_WITHIN_S = 20.0


class Recovery(Part):
    def __init__(
        self,
        shared: Shared,
        presence: Presence,
        overlay: Overlay,
        origin: Origin,
        roll: Roll,
        trial: Trial,
        copied: bool,
    ) -> None:
        super().__init__(shared)
        io, ledger = shared.io, shared.ledger
        self._presence = presence
        self._overlay = overlay
        self._origin = origin
        self._roll = roll
        self._trial = trial
        self._booted_at = self._partial_pull_at = self._introduced_at = io.now
        self.has_pulled = False
        self.caught_up = False
        """It has pulled, and is not on trial."""
        self.ready = False
        self._pulled_at = inf
        """When it had pulled all that was in transit."""
        self._card_due = True
        self._card_at = -inf
        self._rivals = deque[tuple[float, str]](maxlen=3)
        """When other cards of this craft came, and from where. An old disk meets one or two."""
        self._written_epoch = ledger.state.card_epoch
        self._inquiry = Call(io.random.getrandbits(32))
        self._keepers = ledger.own[ledger.last].keepers if ledger.last in ledger.own else ()
        self._keepers_wait_s = _KEEPERS_WAIT_S
        self._testified: set[int] = set()
        self._witnesses: list[int] = []
        """Those that it still awaits."""
        self._asked_at: dict[int, float] = {}
        self._inquired = False
        self._ahead: dict[FeedId, tuple[int, int]] = {}
        """Feeds whose sensors are ahead of this disk, with their batches here and by the sensor."""
        self._called = False
        """Whether a roll call began in this boot."""
        self._awaited: list[int] = []
        """Streams of which an answer names a published summary that is not here yet."""
        self._needed: dict[Holding, float] = {}
        """Each with the time since when."""
        if copied and not ledger.state.in_doubt:
            ledger.put_state(replace(ledger.state, is_copy=True))
        if copied or (ledger.state.in_doubt and ledger.state.call is None):
            self._call_roll()

    def on_pulled(self, extent: wire.Extent, asked_at: float) -> None:
        if self._pulled_at < inf or extent == wire.Extent.NEARLY_ALL:
            return
        if extent == wire.Extent.ALL_OF_A_NEWCOMER:
            self._keepers_wait_s = _KEEPERS_WAIT_AFTER_POWER_CUT_S
        if extent == wire.Extent.PART:
            self._partial_pull_at = self._io.now
        elif extent == wire.Extent.ALL or asked_at - self._partial_pull_at > _ALL_NEWCOMERS_S:
            if asked_at - self._booted_at > _IN_TRANSIT_S:
                self._pulled_at = self._io.now
            self.has_pulled = True
            self.start()

    def start(self) -> None:
        if self.has_pulled and not (self.caught_up or self._trial.is_open):
            self.caught_up = True
            self._origin.start()

    # Signs that the disk is old.

    def on_own_card(self, card: Card) -> None:
        unwritten = (n.card_epoch for n in card.presence.notes if isinstance(n, Unwritten))
        if next(unwritten, card.epoch) > self._ledger.state.card_epoch:
            self._call_roll()
            self._rivals.append((self._io.now, card.presence.address))

    def on_own_summary(self, summary: Summary) -> None:
        if self._ledger.absorbed.cover(summary.key):  # From a checkpoint that is older.
            return
        if self._beyond_disk(summary.key, summary.version):
            self._doubt(summary.key)
            self._origin.on_foreign(summary)
        self._ledger.put_floor(summary)

    def on_feed(self, feed: FeedId, number: int) -> None:
        """A sensor sends a batch only after the one before it was saved."""
        own = self._ledger.own.get(feed.stream)
        if self._beyond_disk(feed.stream, (feed.term.epoch, 0)):
            self._doubt_once(feed.stream)
        elif own and feed.epoch == own.since and not self._origin.writes(feed):
            counted = own.feed(feed.epoch, feed.serial)
            if counted is not None and number > counted.batches + 1:
                self._ahead[feed], self.ready = (counted.batches, number - 1), False

    def _check_feeds(self) -> None:
        for feed, (batches, said) in list(self._ahead.items()):
            published = self._replica.summaries.get(feed.stream)
            counted = published.feed(feed.epoch, feed.serial) if published else None
            gossiped = self._called and counted and counted.batches >= said
            if gossiped or self._ledger.absorbed.cover(feed.stream):  # Either has shown the disk.
                del self._ahead[feed]
            elif published is None or published.since <= feed.epoch:
                self._origin.take_over(feed.stream, feed.term)
            else:
                del self._ahead[feed]
                if counted is None or counted.batches > batches:
                    self._doubt_once(feed.stream)

    def on_token(self, stream: int, n: int) -> None:
        own = self._ledger.own.get(stream)
        if n > own.n if own else not self._ledger.absorbed.cover(stream):
            self._doubt_once(stream)

    def on_answer(self, craft: int, answer: Answer) -> None:
        if answer.nonce == self._inquiry.nonce and craft not in self._testified:
            self._testified.add(craft)
            for holding in self._own(answer.holdings):
                if self._beyond_disk(holding.stream, holding.version):
                    self._doubt_once(holding.stream)
            for stream, epoch, n in answer.published:
                if owner(stream) == self._members.me and self._beyond_disk(stream, (epoch, n)):
                    self._doubt_once(stream)
            self._check_absorbed(answer.absorbed)

    def _check_absorbed(self, forgotten: Absorbed) -> None:
        """A witness that has forgotten a stream holds none of it, and may have lost the heir."""
        own = self._ledger.own
        known = [self._ledger.absorbed[self._members.me], *(s.absorbed for s in own.values())]
        for stream in (*own, *dict(forgotten.listed)):
            if stream in forgotten and not any(stream in absorbed for absorbed in known):
                self._doubt_once(stream)

    def _own(self, holdings: Iterable[Holding]) -> list[Holding]:
        own = (h for h in holdings if owner(h.stream) == self._members.me)
        return [
            h for h in own if h.term.fits(h.stream) and not self._ledger.absorbed.cover(h.stream)
        ]

    def _beyond_disk(self, stream: int, version: Version) -> bool:
        own = self._ledger.own.get(stream)
        return version > own.version if own else not self._ledger.absorbed.cover(stream)

    def _doubt_once(self, stream: int) -> None:
        """A roll call that began in this boot answers this doubt too."""
        if not self._called:
            self._doubt(stream)

    def _doubt(self, stream: int) -> None:
        """A roll call goes on, unless the disk is behind on what it wrote since that began."""
        if not self._ledger.state.in_doubt or stream == self._ledger.last:
            self._call_roll()

    def _call_roll(self) -> None:
        self.ready, self._called = False, True
        nonce = self._io.random.getrandbits(32)
        self._ledger.put_state(replace(self._ledger.state, in_doubt=True, call=nonce))
        self._ledger.put_last(None)

    def tick(self) -> None:
        state, now = self._ledger.state, self._io.now
        call = state.call if self._trial.is_written else None
        self._members.pin(self, [] if call is None else [Asking(Call(call))])
        overtaken = self._replica.version(self._members.me)[0] > state.card_epoch
        if (self._card_due or overtaken) and now - self._card_at > _NEW_CARD_EVERY_S:
            self._new_card()
        self._show_unwritten()
        if now - self._introduced_at > _NEW_CARD_EVERY_S:
            self._introduce(filter(self._members.may_not_know_me, self._overlay.links))
        if self.ready or not self.caught_up:
            return
        if not self._inquired:
            self._inquire()
        self._check_feeds()
        self._take_stock()
        self.ready = not (self._roll.is_open or self._awaits())
        if self.ready and state.in_doubt:
            sure = replace(self._ledger.state, in_doubt=False, call=None, is_copy=False)
            self._ledger.put_state(sure)

    def _new_card(self) -> None:
        state = self._ledger.state
        seen = max(state.card_epoch, self._replica.version(self._members.me)[0])
        epoch = epoch_after(seen, self._io.random)
        self._card_due, self._card_at = False, self._io.now
        if epoch is not None:
            self._ledger.put_state(replace(state, card_epoch=epoch))
            self._io.when_durable(partial(self._on_written, epoch))

    def _on_written(self, epoch: int) -> None:
        self._written_epoch = epoch
        self._members.pin(Unwritten, [])
        self._show_card(epoch)

    def _show_unwritten(self) -> None:
        """Without a card, a craft that boots on a full disk would seem to be out of reach."""
        epoch = self._ledger.state.card_epoch
        unshown = epoch > max(self._written_epoch, self._replica.version(self._members.me)[0])
        if unshown and self._io.disk_is_slow:
            self._members.pin(Unwritten, [Unwritten(self._written_epoch)])
            self._show_card(epoch)

    def _show_card(self, epoch: int) -> None:
        if self._members.show(epoch, self._presence):
            self._introduce(self._overlay.links)

    def _introduce(self, crafts: Iterable[int]) -> None:
        """Nobody pulls from a craft before they know of it, and where it is."""
        self._introduced_at = self._io.now
        if card := self._members.cards.get(self._members.me):
            for craft in crafts:
                self._peers.tell(craft, wire.Push(self._codec.whole(card)))

    def _take_stock(self) -> None:
        """Which own summaries have yet to be published, or to come."""
        ledger, now, version = self._ledger, self._io.now, self._replica.version
        unsure = (own for own in ledger.own.values() if ledger.floors.get(own.key, own) is None)
        held = [*(Holding(own.key, own.term, own.n) for own in unsure), *self._roll.holdings()]
        self._needed = {
            holding: self._needed.get(holding, now)
            for holding in held
            if holding.version > max(version(holding.stream), EMPTY)
        }
        self._awaited = [s for s, named in self._roll.published().items() if named > version(s)]
        for holding, since in self._needed.items():
            if now - since > _CLAIM_TAIL_AFTER_S:
                self._origin.take_over(holding.stream, holding.term)

    def _inquire(self) -> None:
        now, keepers, others = self._io.now, self._unheard_keepers(), self._unheard_others()
        early = len(others) > _ASKED_AT_ONCE and now - self._pulled_at < HEARTBEAT_S + _IN_TRANSIT_S
        self._witnesses = [*keepers, *others]
        self._inquired = self._pulled_at < inf and not self._witnesses
        for craft in keepers if early and not self._post.short_range else self._witnesses:
            if now - self._asked_at.get(craft, -inf) > _ASK_EVERY_S + self._peers.timeout_for(
                craft
            ):
                self._asked_at[craft] = now
                self._post.ask(craft, self._inquiry)

    def _unheard_keepers(self) -> list[int]:
        """Any two know every saved batch. Until two have spoken, the others get time to boot."""
        unheard = [k for k in self._members.serving(self._keepers) if k not in self._testified]
        waited = self._io.now - self._booted_at > self._keepers_wait_s
        enough = len(self._testified.intersection(self._keepers)) >= QUORUM
        return list(filter(self._in_reach, unheard)) if waited or enough else unheard

    def _unheard_others(self) -> list[int]:
        """A disk that is old does not know its last keepers. Pulls bring all that a craft has
        published along with its news; a radio's frames do not."""
        silent_s, since_s = self._members.silent_s, self._io.now - self._pulled_at
        return [
            craft
            for craft in self._members.others - self._testified
            if self._in_reach(craft)
            and (silent_s(craft) >= since_s or not self._peers.is_linked(craft))
        ]

    def _in_reach(self, craft: int) -> bool:
        return craft in self._peers.up or self._post.reaches(craft)

    def waiting_for(self) -> list[str]:
        """What stands between this craft and its first answer, in words."""
        if self.ready:
            return []
        recent = [at for since, at in self._rivals if self._io.now - since < _RIVALS_WITHIN_S]
        if len(recent) == self._rivals.maxlen:
            return [f"a second copy of this craft, at {recent[-1] or 'a radio'}, to be stopped"]
        return self._awaits()

    def saves_await(self) -> list[int]:
        """The craft that it must hear from before it can make a stream."""
        if self._trial.is_open:
            return self._trial.awaited()
        return self._roll.absent if self._roll.least_round() is None else []

    def _awaits(self) -> list[str]:
        if self._pulled_at == inf:
            return ["a full exchange with another craft"]
        name = self._members.roster.name
        if self._trial.is_open:
            return [*map(name, self._trial.awaited())]
        streams = {holding.stream: holding.term.keepers for holding in self._needed}
        streams |= {feed.stream: feed.term.keepers for feed in self._ahead}
        return (
            [name(craft) for craft in sorted({*self._roll.absent, *self._witnesses})]
            + [
                f"the keepers of stream {stream_name(stream)} ({', '.join(map(name, keepers))})"
                for stream, keepers in streams.items()
            ]
            + [
                f"any craft that has the rest of stream {stream_name(stream)}"
                for stream in self._awaited
                if stream not in streams
            ]
        )
