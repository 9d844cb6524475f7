"""One craft's replication, as its driver sees it.

The driver sets `io.now`, calls a method, and then drains `io` (see `effects`). It calls `tick`
at `tick_at`. The node and the deterministic simulation are two such drivers. All else in the node
sees only `face`.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce
from typing import TypeVar

from wakemap.replication import wire
from wakemap.replication.effects import Effects, Fold
from wakemap.replication.face import Face
from wakemap.replication.members.members import Members
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.members.peers import Peers
from wakemap.replication.members.post import Post
from wakemap.replication.part import Shared
from wakemap.replication.saving.bequest import Bequeathing
from wakemap.replication.saving.claims import Claims
from wakemap.replication.saving.estate import Estate
from wakemap.replication.saving.keeper import Keeper
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.lives import Lineage
from wakemap.replication.saving.origin import FeedId, Origin
from wakemap.replication.saving.placement import Placement
from wakemap.replication.saving.recovery import Recovery
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import Saves
from wakemap.replication.saving.settling import Settling
from wakemap.replication.saving.speed import Speed
from wakemap.replication.saving.trial import Trial
from wakemap.replication.saving.writer import PENDING, Outcome, Submission
from wakemap.replication.spread import Spread
from wakemap.replication.spread.broadcast import Broadcasting
from wakemap.replication.spread.pace import TICK_S
from wakemap.replication.spread.pull import Pulling
from wakemap.replication.state.heard import Heard
from wakemap.replication.state.registers import (
    ROSTER_KEY,
    Answer,
    Call,
    Card,
    Codec,
    Health,
    Lives,
    Noted,
    Notice,
    Presence,
    Question,
    Register,
    Reply,
    Resignation,
    SignedRoster,
    Site,
    Summary,
    Survey,
    Term,
    Whole,
)
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import owner

_CHORES_APART_S = 0.75 * TICK_S
"""Chores ride on the ticks that spreading needs, which come at least every few tenths."""
_CALM_CHORES_APART_S = 0.4
"""While nobody waits for this craft, nor it for anybody, every timeout that runs takes seconds."""
_CALM_AFTER_S = 2.0  # A claim is over by then, as a rule.
_ROUTINE = {wire.Pull, wire.News, wire.Append, wire.Kept, wire.Published, wire.Ping, wire.Pong}
_T = TypeVar("_T")


@dataclass(frozen=True, slots=True)
class Settings:
    me: int
    address: str
    machine: int
    signed_roster: bytes
    seeds: Sequence[str] = ()
    short_range: bool = False
    """It has a radio. Most craft are out of its reach, so only those that it hears are tried."""
    direct: bool = True
    """It has a link at `address`, on which any craft may be sought."""
    confined: bool = False
    """Its link reaches no other machine, so the whole fleet is on this one."""
    kernel: int | None = None
    """Of the machine's present boot, unless a person has named the machine."""
    copied: bool = False
    """Its disk is a copy, or has lost a part, and so may be old."""


class Craft:
    def __init__(
        self,
        settings: Settings,
        io: Effects,
        codec: Codec,
        records: Mapping[str, bytes],
        checkpoint: Iterable[Whole] = (),
    ) -> None:
        self.me = me = settings.me
        self.io = io
        self._codec = codec
        self._ledger = ledger = Ledger(records, io, codec)
        rosters = filter(None, (codec.read_roster(settings.signed_roster), ledger.roster))
        roster = ledger.roster = reduce(codec.joined, rosters)
        self.replica = replica = Replica(me, io, codec, settings.short_range)
        self.peers = peers = Peers(io, settings.direct)
        self.members = members = Members(
            me, settings.machine, settings.confined, roster, io, replica, peers
        )
        members.my_kernel = settings.kernel
        self._post = post = Post(io, members, peers, settings.short_range)
        shared = Shared(io, codec, ledger, replica, members, peers, post)
        self.overlay = overlay = Overlay(shared, settings.seeds)
        self._saves = saves = Saves(shared)
        placement = Placement(shared)
        self._lineage = lineage = Lineage(shared)
        self._trial = trial = Trial(shared, lineage, settings.copied, self._on_tried)
        self._roll = roll = Roll(shared, lineage)
        self._claims = claims = Claims(shared, placement, roll, self._on_won)
        self._keeper = Keeper(shared, saves, claims)
        post.answer, post.on_reply = self._answer, self._on_reply
        self._settling, self._speed = Settling(shared), Speed(shared)
        self._shared = shared
        self.estate = Estate(shared, {} if trial.is_open else ledger.take_estate())
        self.bequeathing = Bequeathing(shared, settings.seeds)
        self._origin = origin = Origin(shared, placement, saves, claims, roll)
        presence = Presence(settings.address if settings.direct else "", settings.machine)
        self._recovery = Recovery(shared, presence, overlay, origin, roll, trial, settings.copied)
        self.face = Face(shared, overlay, self._recovery)
        self._spreads: list[Spread] = []
        on_exchanged, self._direct = self._on_exchanged, settings.direct
        if settings.direct:
            self._pulling = Pulling(shared, overlay, on_exchanged)
            self._spreads.append(self._pulling)
        if settings.short_range:
            self._radio = Broadcasting(shared, on_exchanged, self._on_letter, self._able)
            self._spreads.append(self._radio)
        replica.offer(roster)
        replica.on_change, replica.on_absorbed = self._on_change, self._on_absorbed
        self.heard = heard = Heard(io, replica, codec)
        found = Replica(me, io, codec) if trial.is_open else replica
        found.restore(trial.usable(checkpoint), heard.read(records), [*ledger.published.values()])
        while ledger.heirs:
            found.offer(ledger.heirs.pop())
        if trial.is_open:
            trial.hold(found)
        self.estate.restore()
        codec.discards.on_restored(members.roster)
        io.before_commit = heard.ride
        self._chores_at = self._calm_chores_at = self._stirred_at = io.now
        self._callers = 0
        """Those that wait for an answer."""

    @property
    def ready(self) -> bool:
        return self.face.ready

    @property
    def is_on_trial(self) -> bool:
        """Its replica then lacks what its disk has, so no checkpoint may be written."""
        return self._trial.is_open

    @property
    def set_aside(self) -> frozenset[int]:
        """The craft that had gone on without this one's copy, if this boot has found any."""
        return self._trial.set_aside

    @property
    def tick_at(self) -> float:
        """When `tick` is next needed. Any call may move it, and a tick before then does no harm."""
        if self.face.retired:
            return self._chores_at
        return min(self._spreads[0].due_at, self._spreads[-1].due_at)

    def checkpoint(self) -> Callable[[], list[Whole]]:
        return self.replica.checkpoint()

    def open_feed(self, done: Callable[[FeedId | None], None]) -> None:
        """`done` gets None if the craft cannot save at present."""
        self._origin.open_feed(self._waiting(done))

    def submit(
        self,
        feed: FeedId,
        number: int,
        rows: object,
        done: Callable[[Outcome], None],
        instead: Outcome | None = None,
    ) -> None:
        """`feed` is this craft's, of any boot, or a retired craft's. `done` is called once.

        With `instead`, it folds nothing, and answers that if the number is still free.
        """
        batch = Submission(feed.serial, number, rows, self._waiting(done), self.io.now, instead)
        if self._trial.is_open:
            batch.done(PENDING)
            return
        if owner(feed.stream) == self.me:
            self._recovery.on_feed(feed, number)
        self._origin.submit(feed, batch)

    def verdict(self, feed: FeedId, number: int) -> Outcome | None:
        """What is known of a call without asking anybody, on any craft's feed."""
        return None if self._trial.is_open else self._origin.verdict(feed, number)

    def _waiting(self, done: Callable[[_T], None]) -> Callable[[_T], None]:
        def answer(result: _T) -> None:
            self._callers -= 1
            done(result)

        self._callers += 1
        return answer

    def amend(self, streams: Iterable[int] | None = None) -> None:
        """Asks for a fold without rows of these own streams, or of all.

        It may change their bodies, but not what they count.
        """
        self._origin.amend(streams)

    def take_fold(self) -> Fold | None:
        return self._origin.take_fold()

    def take_advanced(self) -> set[int]:
        """The streams whose summaries were replaced since the last call."""
        advanced, self.replica.advanced = self.replica.advanced, set()
        return advanced

    def lacks(self, token: Mapping[int, int]) -> dict[int, int]:
        """The entries of a reader's version vector that this craft is behind."""
        summaries, absorbed = self.replica.summaries, self.replica.absorbed.cover
        lacking = {
            s: n
            for s, n in token.items()
            if (summaries[s].n < n if s in summaries else not absorbed(s))
        }
        for stream, n in lacking.items():
            if owner(stream) == self.me:
                self._recovery.on_token(stream, n)
        return lacking

    def offer_roster(self, signed: bytes, ages_ms: tuple[int, ...] = ()) -> None:
        self.replica.offer(self._codec.read_roster(signed, ages_ms))

    def show_notices(self, notices: list[Notice], topic: object = Notice) -> None:
        """Replaces those of that topic on its card."""
        self.members.pin(topic, [*notices])

    def beat(self, after_s: float) -> None:
        """Shows that it lives, if nothing has for so long."""
        self.members.beat(after_s)

    def settle(self) -> None:
        """Has the whole fleet settle all its streams now."""
        self._settling.order()

    def show_health(self, site: Site, health: Health) -> None:
        self.members.pin(Health, [site, health])

    def tick(self) -> None:
        now, recovery = self.io.now, self._recovery
        if now >= self._chores_at:
            self._chores_at = now + _CHORES_APART_S
            if now >= self._calm_chores_at or not self._is_calm():
                self._calm_chores_at = now + _CALM_CHORES_APART_S
                self._do_chores()
        for spread in () if self.face.retired else self._spreads:
            if now >= spread.due_at:
                spread.tick(recovery.caught_up, recovery.ready)

    def _is_calm(self) -> bool:
        waiting = self._callers or self.peers.waiting or self.members.notes_changed
        return (
            not waiting and self._recovery.ready and self.io.now > self._stirred_at + _CALM_AFTER_S
        )

    def _do_chores(self) -> None:
        if self._trial.is_open:
            self._trial.tick()
        if self.face.retired:
            self._origin.tick()
            self.bequeathing.tick()
            return
        self.peers.tick()
        self._lineage.tick()
        if not self._trial.is_open:
            self.estate.tick()
        self.heard.tick()
        if self._direct:
            self.overlay.tick()
        if self._recovery.caught_up:
            self._post.tick()
            self._keeper.tick()
            self._roll.tick()
            self._recovery.tick()
            self._settling.tick()
            self._speed.tick()
            self._claims.tick()
            self._origin.finishing.tick()
            self.members.tick()
        elif self._recovery.has_pulled:
            self._post.tick()
            self._recovery.tick()
            self.members.tick()
        self._saves.tick()
        self._origin.tick()

    def receive(self, craft: int, address: str, datagram: bytes) -> None:
        """Takes a datagram from an authenticated craft. Raises ValueError if it is malformed."""
        if craft == self.me:
            return
        message = wire.decode(datagram)
        if craft in self.members.roster.retired or isinstance(message, wire.Bequest | wire.Receipt):
            self._on_parting(craft, address, message)
            return
        self.peers.heard(craft, address)
        if isinstance(message, wire.Fragment):
            whole = self.peers.on_fragment(craft, address, message)
            if whole is None:
                return
            message = wire.decode(whole)
        self._dispatch(craft, address, message)

    def receive_aside(self, craft: int, source: str, datagram: bytes) -> None:
        """Takes a unicast on the radio, which only a retired craft sends or gets."""
        message = wire.decode(datagram)
        if isinstance(message, wire.Push):
            self.offer_roster(message.whole.data)
        elif craft != self.me:
            self._on_parting(craft, wire.ON_AIR + source, message)

    def farewell(self) -> bytes:
        """What tells a craft on the radio that it is retired."""
        return wire.encode(wire.Push(self.replica.entries[ROSTER_KEY].whole(self._codec)))

    def _on_parting(self, craft: int, address: str, message: wire.Message) -> None:
        """All that passes between a retired craft and one that stays."""
        if isinstance(message, wire.Receipt):
            self.bequeathing.on_receipt(craft, address, message)
        elif isinstance(message, wire.Bequest) and not self.members.roster.shuts_out(craft):
            if not self._trial.is_open and (receipt := self.estate.on_bequest(craft, message)):
                self.io.datagrams.append((address, wire.encode(receipt)))
        elif isinstance(message, wire.Ping | wire.Bequest):
            if address.startswith(wire.ON_AIR):
                self.io.datagrams.append((address, self.farewell()))
            else:
                roster = self.replica.entries[ROSTER_KEY].whole(self._codec)
                self.peers.parcels.send(address, wire.Push(roster))

    def receive_frame(self, craft: int, source: str, frame: bytes, vouched: bool) -> None:
        """Takes a broadcast of an authenticated craft. `vouched`: it has a tag for this one."""
        if craft != self.me and not self.members.roster.retired & {craft, self.me}:
            self._radio.on_frame(craft, wire.ON_AIR + source, frame, vouched)

    def _on_exchanged(self, extent: wire.Extent, asked_at: float) -> None:
        if extent != wire.Extent.PART:
            self.face.level_at = max(self.face.level_at, asked_at)
        self._recovery.on_pulled(extent, asked_at)

    def _on_letter(self, craft: int, address: str, message: wire.Message) -> None:
        self.peers.heard(craft, address)
        self._dispatch(craft, address, message)

    def _able(self) -> bool:
        return self._recovery.caught_up and not self.io.disk_is_slow and not self.face.retired

    def _dispatch(self, craft: int, address: str, message: wire.Message) -> None:
        reply = self.peers.parcels.send
        if type(message) not in _ROUTINE:
            self._stirred_at = self.io.now
        if isinstance(message, wire.Published | wire.Push):
            self.peers.pushed(craft)
        match message:
            case wire.Pull() if self._direct:
                self._pulling.replies.on_pull(address, message, self._recovery.caught_up)
            case wire.News() if self._direct:
                self._pulling.on_news(craft, message)
            case wire.Forgotten() if self._direct:
                self._pulling.on_forgotten(craft, message)
            case wire.Note(note) if isinstance(note, Reply):
                self.peers.answered(craft)
                self._on_reply(craft, note)
            case wire.Note(note) if isinstance(note, Survey):
                reply(address, wire.Note(self._lineage.answer(craft, note, in_full=True)))
            case wire.Note(note) if isinstance(note, Call) and self._trial.is_open:
                reply(address, wire.Note(Answer(craft, note.nonce, (), in_doubt=True)))
            case wire.Note(note) if isinstance(note, Call):
                self._post.on_question(craft, address, note)
            case wire.Append() | wire.Keep() | wire.Note() if not self._able():
                reply(address, wire.Pong(None, False))
            case wire.Append():
                self._keeper.on_append(craft, address, message)
            case wire.Published():
                self._keeper.on_published(craft, message)
            case wire.Keep():
                self._keeper.on_keep(craft, address, message)
            case wire.Note(note) if isinstance(note, Question):
                self._post.on_question(craft, address, note)
            case wire.Ping():
                here = self.members.my_machine, self.members.my_kernel
                reply(address, wire.Pong(message.stamp_ms, self._able(), *here))
            case wire.Pong():
                self.peers.on_pong(craft, message)
                self.members.on_pong(craft, message)
            case wire.Fetch():
                self.peers.parcels.on_fetch(address, message)
            case wire.Push():
                if message.whole.key not in (craft, ROSTER_KEY):
                    raise ValueError("a push of another craft's register")
                self.replica.offer_whole(message.whole)
            case wire.Kept():
                self.peers.answered(craft)
                self._saves.on_kept(craft, message)
            case wire.NeedWhole():
                self.peers.answered(craft)
                self._saves.on_need_whole(craft, message)

    def _answer(self, craft: int, question: Question) -> Reply | None:
        if isinstance(question, Survey):
            return self._lineage.answer(craft, question, in_full=False)
        if self._trial.is_open:
            return None
        if isinstance(question, Call):
            return self._roll.answer(craft, question)
        return self._keeper.answer(craft, question)

    def _on_reply(self, craft: int, reply: Reply) -> None:
        if isinstance(reply, Lives):
            self._lineage.on_lives(reply)
            return
        if isinstance(reply, Noted):
            self._saves.on_noted(craft, reply)
            return
        if isinstance(reply, Answer):
            self._roll.on_answer(craft, reply)
            self._recovery.on_answer(craft, reply)
            return
        if isinstance(reply, Resignation):
            self._saves.on_resignation(craft, reply)
        self._claims.on_reply(craft, reply)

    def _on_won(self, best: Summary, term: Term) -> None:
        if owner(best.key) == self.me:
            self._origin.on_won(best, term)
        else:
            self._keeper.inherit(best.opening(term, same_writer=False))

    def _on_absorbed(self, heir: Summary) -> None:
        if not self._trial.is_open:
            self._ledger.forget(heir)
            self._origin.on_absorbed()

    def _on_tried(self) -> None:
        """Only now does its ledger hear of what has come since the boot."""
        for _, summary in sorted(self.replica.summaries.items()):
            if owner(summary.key) == self.me:
                self._recovery.on_own_summary(summary)
            self._on_absorbed(summary)
        self.estate = Estate(self._shared, self._ledger.take_estate())
        self.estate.restore()
        self._recovery.start()

    def _on_change(self, register: Register) -> None:
        if isinstance(register, SignedRoster):
            self._ledger.put_roster(register)
            self.members.on_roster(register)
            if not self._trial.is_open:
                self.estate.review()
        elif isinstance(register, Card):
            self._stirred_at = self.io.now
            self.members.on_card(register)
            self._lineage.on_card(register)
            self._post.on_card(register)
            self._settling.on_card(register)
            if register.key == self.me:
                self._recovery.on_own_card(register)
        elif not self._trial.is_open:
            self._recovery.on_own_summary(register)
