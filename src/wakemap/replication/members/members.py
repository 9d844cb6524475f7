"""Who is in the fleet, who has been heard from, and this craft's own card.

A craft that lost its disk can call the roll only of craft that it hears of. So an added craft is
*admitted* as a keeper only once three admitted craft have a roster on disk that lists it: with two
bad disks, one of them still tells the caller.
"""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from wakemap.replication.effects import Effects
from wakemap.replication.members.peers import Peers
from wakemap.replication.state.registers import Card, Holding, Presence, SignedRoster
from wakemap.replication.state.replica import Replica

HEARTBEAT_S = 3.0
SILENT_AFTER_S = 8.0
_ANSWER_EVERY_S = 0.5
_WITNESSES = 3
_BACKLOG_S = 1.5


class Members:
    def __init__(
        self, me: int, roster: SignedRoster, io: Effects, replica: Replica, peers: Peers
    ) -> None:
        self.me = me
        self._io = io
        self._replica = replica
        self._peers = peers
        self._card: Card | None = None
        self._card_changed_at = io.now
        self._callers: dict[int, int] = {}
        self._listed = 0
        self._back_at: dict[int, float] = {}
        """For each craft that is not silent, when its silence was seen to end."""
        self._looked_at = io.now
        self._admitted: frozenset[int] | None = None
        self.cards: dict[int, Card] = {}
        """As of each one's last change other than a heartbeat, but for this craft's own."""
        self.others: frozenset[int] = frozenset()
        """Every other craft that is not retired. A new object after each change."""
        self.on_roster(roster)

    def on_roster(self, signed: SignedRoster) -> None:
        """Called after the ledger has been told of it."""
        self.roster, self._admitted = signed.roster, None
        self._io.when_durable(partial(setattr, self, "_listed", len(self.roster.names)))
        self._list_others()
        for craft in self.roster.retired:
            self._peers.forget(craft)
            self._callers.pop(craft, None)

    def on_card(self, card: Card) -> None:
        craft = card.key
        before, self.cards[craft] = self.cards.get(craft), card
        self._replica.heard_at[craft] = self._io.now
        if before is None or before.presence.listed != card.presence.listed:
            self._admitted = None
        if craft == self.me or craft in self.roster.retired:
            return
        if craft not in self.others:  # Added by a roster that has not come yet.
            self._list_others()
        if before is None or before.epoch != card.epoch:
            self._peers.locate(craft, card.presence.address)
        if card.presence.calling:
            self._callers[craft] = card.epoch
        else:
            self._callers.pop(craft, None)

    def _list_others(self) -> None:
        listed = frozenset(range(len(self.roster.names))).union(self.cards)
        self.others = listed - self.roster.retired - {self.me}

    @property
    def admitted(self) -> frozenset[int]:
        """The other craft that may become keepers."""
        if self._admitted is None:
            self._admitted = self.others.intersection(range(self._first_unadmitted()))
        return self._admitted

    def _first_unadmitted(self) -> int:
        roster, cards = self.roster, self.cards
        serving = self.serving(range(len(roster.names)))
        # A roster that lacks one of the three oldest relies on a craft that has since been retired.
        known = max([roster.founders or len(roster.names), *(c + 1 for c in serving[:_WITNESSES])])
        while True:
            listed = [cards[c].presence.listed for c in serving if c < known and c in cards]
            vouched = sorted([0] * _WITNESSES + listed)[-_WITNESSES]
            if vouched <= known:
                return known
            known = vouched

    def serving(self, crafts: Iterable[int]) -> list[int]:
        return [craft for craft in crafts if craft not in self.roster.retired]

    def may_not_know_me(self, craft: int) -> bool:
        card = self.cards.get(craft)
        return card is not None and card.presence.listed <= self.me

    def machine(self, craft: int) -> int | None:
        card = self.cards.get(craft)
        return card.presence.machine if card else None

    def silent(self) -> list[int]:
        """Craft of which nothing new has come lately, directly or by relay."""
        since, heard_at = self._io.now - SILENT_AFTER_S, self._replica.heard_at
        known = len(heard_at)
        return [craft for craft in self.others if craft >= known or heard_at[craft] <= since]

    def surely_alive(self, craft: int) -> bool:
        """News that ends a silence may be a dead craft's last. Only later news shows life."""
        back_at = self._back_at.get(craft)
        return back_at is not None and self._replica.heard_at[craft] > back_at + _BACKLOG_S

    def _note_returns(self, now: float) -> None:
        # After a pause of this craft, what it hears of any other may be old.
        before = self._back_at if now - self._looked_at < SILENT_AFTER_S else {}
        self._back_at = {c: before.get(c, now) for c in self.others.difference(self.silent())}
        self._looked_at = now

    def show(self, epoch: int, presence: Presence) -> Card | None:
        """Publishes this craft's card, unless another copy of the craft has gone past it."""
        if self._replica.version(self.me)[0] > epoch:
            return None
        own, presence = self._card, replace(presence, listed=self._listed)
        self._card = Card(self.me, epoch, own.n + 1 if own and own.epoch == epoch else 0, presence)
        self._card_changed_at = self._io.now
        self._replica.offer(self._card)
        return self._card

    def end_call(self) -> None:
        if self._card:
            self.show(self._card.epoch, replace(self._card.presence, calling=False))

    def tick(self, holdings: Callable[[int], tuple[Holding, ...]]) -> None:
        """Answers roll calls, and beats when no batch has shown that this craft lives."""
        card, now = self._card, self._io.now
        if now - self._looked_at >= 1:
            self._note_returns(now)
        if card is None or card is not self.cards.get(self.me):
            return
        answers = card.presence.answers
        unanswered = {
            craft: epoch
            for craft, epoch in self._callers.items()
            if craft not in answers or answers[craft][0] != epoch
        }
        if unanswered and now - self._card_changed_at > _ANSWER_EVERY_S:
            answers = {craft: answer for craft, answer in answers.items() if craft in self._callers}
            answers |= {craft: (epoch, holdings(craft)) for craft, epoch in unanswered.items()}
            self.show(card.epoch, replace(card.presence, answers=answers))
        elif card.presence.listed != self._listed:
            self.show(card.epoch, card.presence)
        elif now - self._replica.heard_at[self.me] > HEARTBEAT_S:
            self._card = replace(card, n=card.n + 1)
            self._replica.offer(self._card)
