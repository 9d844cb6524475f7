"""Gets summaries onto two keepers' disks, and only then publishes them.

It serves a fresh batch, a term's opening and a tail alike. A tail is a summary that somebody holds
but that nobody is known to have published; it is sent again unchanged, never refolded.

A keeper cannot tell whether its tail was saved, unless another keeper has it too. So a sensor is
told only once any two craft may go off: a third keeper has the batch, or two have *noted* on their
disks that it is published. That second round is made only while the third is missing or late.
But a backlog on a radio waits for no third keeper in reach: it would drain a third more slowly.

Anybody may publish a new stream's empty summary. So its writer goes by acknowledgements alone: they
show that the stream is known, and cannot be left out when its round is finished.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.members.post import LONGEST_RETRY_S
from wakemap.replication.part import Part, Shared
from wakemap.replication.state.registers import (
    EMPTY,
    Advance,
    Announcement,
    Noted,
    Resignation,
    Summary,
    Version,
)

QUORUM = 2  # With the origin's, three disks: any two may be lost.
_TRIES_ON_AIR = 2
"""Before a second round. There a third keeper's silence is a lost frame, as a rule."""
_BACKLOG_S = 0.15  # A batch that comes so soon after a save was waiting for it.


@dataclass(slots=True)
class _Save:
    summary: Summary
    advances: Sequence[Advance]
    """The last few batches that led to it, where they are known."""
    done: Callable[[], None]
    kept_by: set[int]
    is_awaited: bool
    """By a sensor."""
    in_backlog: bool
    """On a radio, and straight after the one before."""
    announced_to: set[int] | None = None
    """None while it hopes for the third keeper."""
    noted_by: set[int] = field(default_factory=set)
    misfits: Counter[int] = field(default_factory=Counter)
    """By keeper. After one it gets what the coarse body lacks: a round trip, for fewer bytes."""
    refused_by: set[int] = field(default_factory=set)
    sent_at: float = 0.0
    tries: int = 0


class Saves(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._saves: dict[int, _Save] = {}
        self._acknowledged: defaultdict[int, dict[int, Version]] = defaultdict(dict)
        """By own stream and keeper. One that missed a few batches is sent those, not the whole."""
        self._parcels: defaultdict[int, dict[int, int | None]] = defaultdict(dict)
        """By stream and keeper: the last message, if it is long, until it is answered."""
        self._done_at = -inf
        shared.ledger.by_stream += self._saves, self._acknowledged, self._parcels

    def refused_by(self, stream: int) -> set[int]:
        """The keepers that have resigned without the summary that is being saved."""
        save = self._saves.get(stream)
        return save.refused_by if save else set()

    def start(
        self,
        summary: Summary,
        advances: Sequence[Advance] = (),
        done: Callable[[], None] = lambda: None,
        is_awaited: bool = False,
    ) -> None:
        """`summary` is on this craft's disk. `done` follows once it is published or superseded.

        It takes the place of an earlier save of the same stream.
        """
        in_backlog = self._post.short_range and self._io.now - self._done_at < _BACKLOG_S
        save = _Save(summary, advances, done, {self._members.me}, is_awaited, in_backlog)
        self._saves[summary.key] = save
        if not self._publish(save):
            self._send(save)

    def drop(self, stream: int) -> None:
        self._saves.pop(stream, None)

    def on_kept(self, craft: int, kept: wire.Kept) -> None:
        self._parcels.get(kept.stream, {}).pop(craft, None)
        if kept.stream in self._ledger.own:
            self._acknowledged[kept.stream][craft] = kept.epoch, kept.n
        if save := self._current(kept):
            save.kept_by.add(craft)
            self._publish(save)

    def on_noted(self, craft: int, noted: Noted) -> None:
        if noted.written and (save := self._current(noted.announcement)):
            save.noted_by.add(craft)
            self._publish(save)

    def on_need_whole(self, craft: int, need: wire.NeedWhole) -> None:
        save = self._current(need)
        if save and save.misfits[craft] < 2 and craft in save.summary.keepers:
            save.misfits[craft] += 1 if self._post.short_range else 2
            self._parcels[need.stream].pop(craft, None)
            self._ask(save, craft)

    def on_resignation(self, craft: int, resignation: Resignation) -> None:
        save = self._saves.get(resignation.stream)
        if save and craft in save.summary.keepers and resignation.epoch >= save.summary.epoch:
            kept = resignation.written and resignation.has[:2] == save.summary.version != EMPTY
            (save.kept_by if kept else save.refused_by).add(craft)

    def tick(self) -> None:
        for save in list(self._saves.values()):
            for keeper in save.summary.keepers:
                self._post.watch(keeper)
                # Keepers that are out of each other's reach finish a tail this way.
                for resignation in self._post.replies(keeper, Resignation):
                    self.on_resignation(keeper, resignation)
            if self._publish(save):
                continue
            timeout_s = sorted(map(self._peers.timeout_for, save.summary.keepers))[QUORUM - 1]
            retry_s = min(timeout_s * (1 + save.tries / 4), LONGEST_RETRY_S)
            if self._io.now - save.sent_at > retry_s:
                self._send(save)
                is_published = self._replica.version(save.summary.key) == save.summary.version
                if is_published and save.tries > _TRIES_ON_AIR * self._post.short_range:
                    save.announced_to = set()
                    self._announce(save)

    def _current(self, reply: wire.Kept | wire.NeedWhole | Announcement) -> _Save | None:
        save = self._saves.get(reply.stream)
        return save if save and save.summary.version == (reply.epoch, reply.n) else None

    def _message(self, save: _Save, keeper: int) -> wire.Message:
        summary = save.summary
        acknowledged = self._acknowledged.get(summary.key, {})
        epoch, n = acknowledged.get(keeper, (summary.epoch, summary.n - 1))
        missed = max(summary.n - n, 1) if epoch == summary.epoch else len(save.advances)
        advances, misfits = list(save.advances[-missed:]), save.misfits[keeper]
        if advances and misfits == 1 and advances[-1].follows is None and summary.fine:
            fine = self._codec.diff(summary.body, summary.fine)
            advances = [replace(advances[-1], fine=fine, follows=summary.epoch)]
        elif self._post.short_range and summary.n and not (misfits or advances):
            return wire.Keep(summary.named())  # It is a tail, which the keeper may well hold.
        elif misfits or not advances:
            return wire.Keep(self._codec.whole(summary))
        return wire.Append(summary.key, *summary.version, advances)

    def _send(self, save: _Save) -> None:
        for keeper in self._members.serving(save.summary.keepers):
            if keeper not in save.kept_by | save.refused_by and self._post.reaches(keeper):
                self._ask(save, keeper)
        save.sent_at = self._io.now
        save.tries += 1

    def _ask(self, save: _Save, keeper: int) -> None:
        """One parcel at a time. Else a keeper that is behind would be sent one with each batch.

        Only a save that has had to try again takes a parcel that stands still for lost.
        """
        peers, parcels = self._peers, self._parcels[save.summary.key]
        is_awaited = peers.parcels.is_going if save.tries else peers.parcels.is_held
        if not is_awaited(peers.address(keeper), parcels.get(keeper)):
            parcels[keeper] = peers.ask(keeper, self._message(save, keeper))

    def _announce(self, save: _Save) -> None:
        """To each keeper that has it, and has not been told since the last try."""
        summary, told = save.summary, save.announced_to or set()
        if self._saves.get(summary.key) is save:
            save.announced_to = told | save.kept_by
            for keeper in self._members.serving(summary.keepers):
                if keeper in save.kept_by - save.noted_by - told:
                    self._post.ask(keeper, Announcement(summary.key, *summary.version))

    def _outlasts_two(self, save: _Save) -> bool:
        keepers = {*self._members.serving(save.summary.keepers)}
        if len(keepers & save.kept_by) > QUORUM or len(keepers & save.noted_by) >= QUORUM:
            return True
        hoped = any(map(self._post.reaches, keepers - save.kept_by - save.refused_by))
        if hoped and save.in_backlog:
            return True
        if save.announced_to is not None or not hoped:
            self._announce(save)
        elif not self._post.short_range:  # There frames are dear, so it waits for the next try.
            self._io.when_durable(partial(self._announce, save))
        return False

    def _tell(self, summary: Summary) -> None:
        for keeper in filter(self._post.reaches, self._members.serving(summary.keepers)):
            self._peers.tell(keeper, wire.Published(summary.key, *summary.version))

    def _publish(self, save: _Save) -> bool:
        summary = save.summary
        if self._replica.version(summary.key) < summary.version or summary.version == EMPTY:
            keepers = self._members.serving(summary.keepers)
            if len(save.kept_by.intersection(keepers)) < QUORUM:
                return False
            self._replica.offer(summary)
            self._tell(summary)
        is_newest = self._replica.version(summary.key) == summary.version
        if save.is_awaited and is_newest and not self._outlasts_two(save):
            return False
        if self._saves.get(summary.key) is save:
            del self._saves[summary.key]
            if save.is_awaited and is_newest and self._post.short_range:
                self._done_at = self._io.now
                self._tell(summary)  # It costs no frame, and `letters` times a backlog from it.
            save.done()
        return True
