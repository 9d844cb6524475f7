"""Shows this craft's card, under an epoch that is new with each boot and is on its disk first.

So a later card than the disk knows of is a *rival*: the disk is old, or a second copy is running.
The craft outbids it. The card also says when the disk is slow, so that others prefer other keepers.

After a power cut, the fleet's new cards would crowd its batches off the radios. So one that would
say nothing new waits for a calm channel, or until the time for agreement is over.
"""

from collections import deque
from collections.abc import Iterable
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.state.registers import Card, Presence, SlowDisk, Unwritten, epoch_after

_NEW_CARD_EVERY_S = 2.0  # Two copies of a craft would otherwise outbid each other at once.
_RIVALS_WITHIN_S, _COPY_GONE_S = 20.0, 5.0
_BUSY_LOAD, _CALM_S, _LONGEST_WAIT_S = 0.25, 10.0, 40.0
_SLOW_FROM_S, _SLOW_UNTIL_S = 0.3, 0.15  # Apart, since each change costs the whole fleet.
_TRY_DISK_EVERY_S = 5.0  # A craft that keeps for nobody may make no other commit.


class OwnCard(Part):
    def __init__(self, shared: Shared, presence: Presence, overlay: Overlay) -> None:
        super().__init__(shared)
        self._presence, self._overlay = presence, overlay
        self._booted_at = self._introduced_at = self._try_disk_at = shared.io.now
        self._card_at = self._busy_at = -inf
        self._rivals = deque[tuple[float, str]](maxlen=3)
        """When other cards of this craft came, and from where. An old disk meets one or two."""
        self._written_epoch = shared.ledger.state.card_epoch
        self._is_slow = False

    def is_rival(self, card: Card) -> bool:
        """Of any card of this craft. It takes note of one that is."""
        unwritten = (n.card_epoch for n in card.presence.notes if isinstance(n, Unwritten))
        if is_rival := next(unwritten, card.epoch) > self._ledger.state.card_epoch:
            self._rivals.append((self._io.now, card.presence.address))
        return is_rival

    @property
    def copy_at(self) -> str | None:
        """Where a second copy of this craft has run lately."""
        recent = [at for since, at in self._rivals if self._io.now - since < _RIVALS_WITHIN_S]
        return recent[-1] or "a radio" if len(recent) == self._rivals.maxlen else None

    @property
    def is_beside_a_copy(self) -> bool:
        return bool(self.copy_at) and self._io.now - self._rivals[-1][0] < _COPY_GONE_S

    def tick(self) -> None:
        state, now = self._ledger.state, self._io.now
        overtaken = self._replica.version(self._members.me)[0] > state.card_epoch
        is_due = self._card_at == -inf and not self._may_wait()
        if is_due or (overtaken and now - self._card_at > _NEW_CARD_EVERY_S):
            self._new_card()
        self._show_unwritten()
        if now - self._introduced_at > _NEW_CARD_EVERY_S:
            self._introduce(filter(self._members.may_not_know_me, self._overlay.links))
        self._show_speed()

    def _may_wait(self) -> bool:
        now = self._io.now
        if self._peers.air_load > _BUSY_LOAD:
            self._busy_at = now
        until = min(self._busy_at + _CALM_S, self._booted_at + _LONGEST_WAIT_S)
        return now < until and self._members.is_shown(self._presence)

    def _new_card(self) -> None:
        state = self._ledger.state
        seen = max(state.card_epoch, self._replica.version(self._members.me)[0])
        epoch = epoch_after(seen, self._io.random)
        self._card_at = self._io.now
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

    def _show_speed(self) -> None:
        self._is_slow = self._io.commit_s > (_SLOW_UNTIL_S if self._is_slow else _SLOW_FROM_S)
        self._is_slow |= self._io.overdue_s > _TRY_DISK_EVERY_S
        self._members.pin(SlowDisk, [SlowDisk()] * self._is_slow)
        if self._is_slow and self._io.now >= self._try_disk_at:
            self._try_disk_at = self._io.now + _TRY_DISK_EVERY_S
            self._ledger.put_state(self._ledger.state)
