"""How a craft on a radio catches up, and helps its neighbours to.

`listings` show what it lacks, `wants` asks for that, and a neighbour's `backlog` answers.
Where many lack the same, `passing` takes the place of the asks.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import OnExchanged, frames, records, runs, trails, versions
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.answers import Answers
from wakemap.replication.spread.backlog import NOWHERE, Backlog, Presumed
from wakemap.replication.spread.frames import Version
from wakemap.replication.spread.listings import Listings
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.passing import Passing
from wakemap.replication.spread.pieces import Inbox, Outbox
from wakemap.replication.spread.probing import Probing
from wakemap.replication.spread.relay import Relay
from wakemap.replication.spread.wants import FAR_MARKS, Wants
from wakemap.replication.state import landmarks
from wakemap.replication.state.entry import Entry
from wakemap.replication.state.registers import ROSTER_KEY, Summary, Whole, batches

_WAIT_BEATS = 4
_HURRIED_LEAPS, _ROOMY_LOAD = 2, 0.35
_ONE_SAVE = 8  # Batches, at most.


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
        look_soon: Callable[[bool], None],
        emit: Callable[[frames.Draft, bool], None],
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._airtime, self._relay, self._backlog = parts[:4]
        self._outbox, self._inbox, self._look_soon = parts.outbox, parts.inbox, look_soon
        self.wants = wants = Wants(shared, parts.neighbours, parts.airtime)
        self._listings = Listings(shared, parts.neighbours, parts.airtime, wants, on_exchanged)
        self._answers = Answers(shared, parts.neighbours, wants, parts.backlog)
        self._passing = Passing(shared, parts.airtime, parts.backlog)
        self._probing, self._emit = Probing(shared, parts.airtime), emit
        self._pupil: Neighbour | None = None
        """The last that took this craft as its tutor, until nothing is owed."""
        self._untold = 0
        """The leaps that it has yet to offer, or to ask for."""
        self._ready, self._answered_at = False, shared.io.now

    def tick(self, caught_up: bool, ready: bool) -> None:
        if caught_up and not self.wants.caught_up:
            self.wants.caught_up, self.wants.caught_up_at = True, self._io.now
        self._ready = ready

    def review(self) -> None:
        self._passing.review()
        self._listings.review(self._ready)

    def is_worth_a_frame(self) -> bool:
        return bool(self._listings.owed) or self._backlog.is_worth_a_frame() or self._hurries()

    def _hurries(self) -> bool:
        """Else a long chain passes a backlog on at two beats a hop."""
        has_room = self._airtime.worst_load(self._io.now) < _ROOMY_LOAD
        return has_room and self._untold >= _HURRIED_LEAPS

    def ask(self, draft: frames.Draft, is_beat: bool, leaving: int) -> None:
        """Adds all that is short. On a channel in use, hurried asks would only collide."""
        if is_beat and self.wants.caught_up:
            self._answers.on_beat()
        coming = self._inbox.coming(self._io.now)
        if is_due := is_beat or self._airtime.is_quiet(self._io.now) or self._hurries():
            self._untold = 0
            self.wants.ask(draft, coming, self._passing.offers())
            if hail := self._listings.hail():
                draft.add(hail)
        if leapt := self._passing.part(self.wants.tutor, coming):
            draft.add(leapt)
        if is_beat:
            self._listings.on_beat()
        self._list(draft, is_beat, leaving * is_beat)
        self._backlog.fill_short(draft, is_due, leaving)

    def _list(self, draft: frames.Draft, is_beat: bool, leaving: int) -> None:
        while listing := self._listings.due(is_beat):
            if len(listing.data) > frames.ROOM_BYTES // 2:
                self._outbox.add(listing, self._io.now, [its.craft for its in self._neighbours])
            elif not draft.add(listing, leaving):
                return
            self._listings.on_sent(listing)

    def answer(self, draft: frames.Draft) -> None:
        """A backlog waits while the channel is full, so that saves keep the craft's own share."""
        now, airtime = self._io.now, self._airtime
        self._backlog.fill_news(draft)
        may_go = airtime.has_turn(now) and airtime.may_borrow(now)
        if not may_go and now < self._answered_at + _WAIT_BEATS * airtime.beat_s:
            return
        self._answered_at = now
        probe = self._pupil and self._probing.probe(self._pupil)
        is_probed = probe and draft.add(probe)
        for key in self._backlog.fill_long(draft):
            self._passing.spare(key)
        if is_probed:
            self._probing.frame_bytes = frames.ROOM_BYTES - draft.room
        if not (self._backlog.has_more or self._outbox.has_more):
            self._pupil = None

    def on_part(self, sender: Neighbour, part: frames.Part) -> None:
        me = self._members.me
        match part:
            case frames.Wants():
                self._backlog.on_wants(sender, part)
                if part.is_tutor:
                    self.wants.on_tutor(sender, part.craft)
                if part.craft == me:
                    self._pupil = sender if part.is_tutor else self._pupil
                    self._look_soon(True)
            case frames.Leapt() if self.wants.caught_up:
                self._passing.on_told(sender, part)
                if part.tutor is not None:
                    self.wants.on_tutor(sender, part.tutor)
                if part.tutor == me:
                    self._look_soon(False)
            case frames.Probe():
                self._airtime.on_proved(self._io.now, part.kbit)
                if part.craft == me and self._airtime.has_duty(self._io.now):
                    (draft := frames.Draft()).add(frames.Echo(part.stamp))
                    self._emit(draft, self.wants.caught_up)
            case frames.Echo():
                self._probing.on_echo(part)
                if self._airtime.bursts:
                    self._airtime.bursts.on_echo(self._io.now, part.stamp)
            case frames.Hail():
                self._listings.on_hail(sender, part)
                if part.craft == sender.craft:  # It knows no list yet.
                    self._neighbours.changed = True
                    self._backlog.greet(sender.craft)
                else:
                    self.wants.on_tutor(sender, part.craft)
                if part.craft == me:
                    self._look_soon(True)
            case frames.Listing():
                lacking = self._on_versions(sender, part.data)
                if lacking is not None:
                    self._listings.on_listing(sender, part, lacking)
            case frames.Offer():
                self._on_versions(sender, part.data)
            case frames.Entire():
                self._on_entire(sender, part)
            case frames.Wholes():
                for whole in versions.read_wholes(part):
                    self._on_entire(sender, frames.Entire(whole))
            case frames.Leap():
                entry = self._replica.entries.get(records.place(part.place))
                if entry and entry.is_stream:
                    self._on_leap(sender, entry, part)

    def _on_versions(self, sender: Neighbour, data: bytes) -> dict[int, Version] | None:
        """Those that it lacks. None if a rival leaves that open."""
        entries, wants = self._replica.entries, self.wants
        lacking, is_open = {}, False
        for key, epoch, mark in versions.read(data, entries):
            entry = entries.get(key)
            if entry and entry.mark - mark > FAR_MARKS and entry.epoch >= epoch:
                self._passing.spare(key)
            if entry and entry.epoch == epoch and entry.mark >= mark and key not in wants.lacks:
                continue
            if entry and (
                epoch == versions.RIVAL or entry.epoch & ~versions.RANDOM <= epoch < entry.epoch
            ):
                self._backlog.on_rival(entry)
            if epoch == versions.RIVAL:
                is_open = True
            elif lack := wants.on_version(sender, key, (epoch, mark)):
                lacking[key] = epoch, mark
                if not lack.tries and lack.due_at <= self._io.now:
                    self._untold += len(lack.holders) == 1 and key > ROSTER_KEY
                    self._look_soon(True)
        return None if is_open else lacking

    def _on_entire(self, sender: Neighbour, entire: frames.Entire) -> None:
        whole = entire.whole
        was_lacked = self._replica.lacks(whole.key, whole.epoch, whole.mark)
        before = Presumed.like(self._replica.entries.get(whole.key))
        self._replica.offer_whole(whole)
        entry = self._replica.entries.get(whole.key)
        self._passing.spare(whole.key)
        if entry and (entry.epoch, entry.mark) == (whole.epoch, whole.mark):
            self._relay.on_copy(entry, NOWHERE, sender.reach)
            self._backlog.on_answer(entry, 0, sender.reach)
            if was_lacked:
                trail = dict(runs.unpack(entire.trail, 1)).get(0, [])
                self._on_leapt(entry, before, whole, trail)

    def _on_leap(self, sender: Neighbour, entry: Entry, leap: frames.Leap) -> None:
        base_n = leap.landmark * landmarks.EVERY + leap.beyond
        mark = 2 * base_n + leap.rise
        self._passing.spare(entry.key)
        if mark > entry.mark or self.wants.known(entry.key)[0] > entry.epoch:
            is_own = leap.beyond and base_n == entry.n
            base = entry.register if is_own else entry.landmarks.at(self._codec, base_n)
            if not (goal := base and landmarks.after_leap(self._codec, base, leap.data)):
                if base_n <= entry.n:
                    self.wants.on_misfit(sender, entry.key, base_n)
                if self._members.me in sender.hears:
                    self.wants.doubt(entry.key, sender)
                return
            held, steps = entry.register, dict(runs.unpack(leap.steps, 2))
            before = Presumed.like(entry)
            self._replica.offer_chain(goal, steps.get(1, []))
            if entry.register is not held:
                trail = steps.get(0) or self._as_steps(held, goal)
                self._on_leapt(entry, before, goal, trail)
        if mark == entry.mark:
            self._relay.on_copy(entry, 2 * base_n, sender.reach)
            self._backlog.on_answer(entry, base_n, sender.reach)

    def _as_steps(self, held: Summary, goal: Summary) -> list[bytes]:
        """A power cut takes a stream's last step, but not its head. Others can be sent it anew."""
        count = goal.n - held.n
        is_usual = goal == replace(held, n=goal.n, body=goal.body) and not goal.settled
        fits = 1 < count <= min(_ONE_SAVE, landmarks.EVERY - held.n % landmarks.EVERY)
        return [self._codec.usual_step(held, count, goal.body)] if is_usual and fits else []

    def _on_leapt(
        self, entry: Entry, before: Presumed, goal: Whole | Summary, trail: list[bytes]
    ) -> None:
        trails.extend_log(entry, goal, [(goal.epoch, goal.mark - 2 * batches(trail), trail)])
        self._untold += entry.is_stream
        self._relay.on_leapt(entry)
        is_offered = self.wants.caught_up and not self._passing.on_leapt(entry, before)
        self._backlog.on_leapt(entry, is_offered)
