"""How a craft on a radio catches up, and helps its neighbours to.

`listings` show what it lacks, `wants` asks for that, and a neighbour's `backlog` answers.
"""

from collections.abc import Callable
from typing import NamedTuple

from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import OnExchanged, frames, records, runs, trails
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.backlog import NOWHERE, Backlog
from wakemap.replication.spread.listings import Listings
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.pieces import Inbox, Outbox
from wakemap.replication.spread.relay import Relay
from wakemap.replication.spread.wants import Wants
from wakemap.replication.state import landmarks
from wakemap.replication.state.registers import batches
from wakemap.replication.state.replica import Entry

_BACKLOG_BYTES = 400  # These are worth a frame of their own.


class Parts(NamedTuple):
    """Those that it shares with the spreading of news."""

    neighbours: Neighbours
    airtime: Airtime
    relay: Relay
    backlog: Backlog
    outbox: Outbox
    inbox: Inbox


class Repair(Part):
    def __init__(
        self,
        shared: Shared,
        parts: Parts,
        on_exchanged: OnExchanged,
        on_records: Callable[[Neighbour, frames.Brief | frames.Named], list[records.Record]],
        look_soon: Callable[[bool], None],
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime, self._relay, self._backlog = parts[:4]
        self._outbox, self._inbox = parts.outbox, parts.inbox
        self._on_records, self._look_soon = on_records, look_soon
        self.wants = Wants(shared, parts.neighbours, parts.airtime)
        self._listings = Listings(shared, parts.neighbours, self.wants, on_exchanged)

    def tick(self, caught_up: bool, ready: bool) -> None:
        self.wants.caught_up = caught_up
        if ready:
            self._listings.nonce = None

    def review(self) -> None:
        self._listings.review()

    def is_worth_a_frame(self) -> bool:
        return self.wants.is_hungry() or self._backlog.owed_bytes() >= _BACKLOG_BYTES

    def ask(self, draft: frames.Draft, is_beat: bool, leaving: int) -> None:
        self.wants.ask(draft, self._inbox.coming())
        for part in self._listings.due(self._airtime) if is_beat else ():
            if not draft.add(part, leaving):
                self._outbox.add(part, self._io.now, [its.craft for its in self._neighbours])

    def answer(self, draft: frames.Draft) -> None:
        self._backlog.fill(draft, self._relay.show)

    def on_part(self, sender: Neighbour, part: frames.Part) -> None:
        me, replica = self._members.me, self._replica
        match part:
            case frames.Wants() if part.craft == me:
                for entry, start, insists in self.wants.read(part):
                    self._relay.on_asked(entry, start, sender.bit, insists)
                self._look_soon(True)
            case frames.Wants():
                self.wants.on_overheard(part)
            case frames.Listing():
                groups = [self._on_records(sender, group) for group in part.records]
                if all(groups):
                    self._listings.on_listing(sender, part, [r for its in groups for r in its])
            case frames.Hail():
                self._listings.on_hail(part)
                self._neighbours.changed |= not sender.head.caught_up  # It knows no list yet.
            case frames.Which() if part.craft == me:
                for (place,) in records.unpack_rows(part.data, 1):
                    if known := replica.entries.get(records.place(place)):
                        self._relay.show(known, in_full=True)
                self._look_soon(True)
            case frames.Entire():
                self._on_entire(sender, part)
            case frames.Leap() if (known := replica.entries.get(part.key)) and known.is_stream:
                self._on_leap(sender, known, part)

    def _on_entire(self, sender: Neighbour, entire: frames.Entire) -> None:
        whole = entire.whole
        was_lacked = self._replica.lacks(whole.key, whole.epoch, whole.mark)
        self._replica.offer_whole(whole)
        entry = self._replica.entries.get(whole.key)
        if entry and (entry.epoch, entry.mark) == (whole.epoch, whole.mark):
            self._relay.on_copy(entry, NOWHERE, sender.reach)
            for _, steps in runs.unpack(entire.trail, 1):
                start = whole.mark - 2 * batches(steps)
                trails.extend_log(entry, whole, [(whole.epoch, start, steps)])
        if entry and was_lacked:
            self.wants.take_early(entry)

    def _on_leap(self, sender: Neighbour, entry: Entry, leap: frames.Leap) -> None:
        n = leap.base + leap.rise
        if n > entry.n or (n == entry.n and entry.key in self.wants.lacks):
            base = entry.landmarks.at(self._codec, leap.base)
            if not (goal := base and landmarks.after_leap(self._codec, base, leap.data)):
                if leap.base <= entry.n:
                    self.wants.on_misfit(sender, entry, leap.base)
                return
            steps = [step for _, run in runs.unpack(leap.steps, 1) for step in run]
            self._replica.offer_chain(goal, steps)
            self.wants.take_early(entry)
        if n == entry.n:
            self._relay.on_copy(entry, 2 * leap.base, sender.reach)
