"""One craft's replication, as its driver sees it.

The driver sets `io.now`, calls a method, and then drains `io` (see `effects`). It calls `tick`
every `tick_s`. The node and the deterministic simulation are two such drivers.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from math import log

from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.gossip import Gossip
from wakemap.replication.keeper import Keeper
from wakemap.replication.ledger import Ledger
from wakemap.replication.members import Members
from wakemap.replication.origin import FeedId, Origin
from wakemap.replication.overlay import Overlay
from wakemap.replication.part import Shared
from wakemap.replication.peers import Peers
from wakemap.replication.recovery import Recovery
from wakemap.replication.registers import (
    ROSTER_KEY,
    Card,
    Codec,
    Presence,
    Register,
    SignedRoster,
    Whole,
    owner,
)
from wakemap.replication.replica import Replica
from wakemap.replication.saves import Saves
from wakemap.replication.writer import Outcome, Submission

TICK_S = 0.1
_FRESH_WITHIN_S = 0.9
_LARGE_FLEET = 400


def _calm_tick_s(craft: int) -> float:
    """Nearly every step reaches all within ln(craft) + 2.3 ticks.

    A large fleet gives up freshness for CPU, up to 1.6 s.
    """
    fresh_s = _FRESH_WITHIN_S * min(max(craft / _LARGE_FLEET, 1), 1.8)
    return min(fresh_s / (max(log(craft), 4) + 2.3), 0.18)


@dataclass(frozen=True, slots=True)
class Settings:
    me: int
    address: str
    machine: int
    signed_roster: bytes
    seeds: Sequence[str] = ()
    position_m: tuple[float, float] = (0.0, 0.0)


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
        roster = ledger.roster = max(rosters, key=lambda roster: roster.version)
        self.replica = replica = Replica(me, io, codec)
        self.peers = peers = Peers(io)
        self.members = members = Members(me, roster, io, replica, peers)
        shared = Shared(io, codec, ledger, replica, members, peers)
        self.overlay = overlay = Overlay(shared, settings.seeds, settings.position_m)
        self._saves = saves = Saves(shared)
        self._keeper = Keeper(shared, saves)
        self._origin = origin = Origin(shared, overlay, saves)
        presence = Presence(settings.address, settings.machine, position_m=settings.position_m)
        self._recovery = Recovery(shared, presence, overlay, origin)
        self._gossip = Gossip(shared, overlay, self._recovery.on_pulled)
        replica.offer(roster)
        replica.on_change = self._on_change
        for whole in checkpoint:
            replica.offer_whole(whole)
        replica.heard_at.clear()

    @property
    def retired(self) -> bool:
        return self.me in self.members.roster.retired

    @property
    def ready(self) -> bool:
        """Whether `replica.summaries` may be read."""
        return self._recovery.ready and not self.retired

    @property
    def tick_s(self) -> float:
        """As seldom as freshness allows, unless a reply is overdue or the links are slow."""
        if self.peers.worried or not self.ready or self.peers.rtt_s > TICK_S / 2:
            return TICK_S
        return _calm_tick_s(len(self.members.others) + 1)

    def waiting_for(self) -> list[str]:
        return self._recovery.waiting_for()

    def checkpoint(self) -> list[Register]:
        return [entry.register for entry in self.replica.entries.values()]

    def open_feed(self, done: Callable[[FeedId | None], None]) -> None:
        """`done` gets None if the craft cannot save at present."""
        if self.retired:
            done(None)
        else:
            self._origin.open_feed(done)

    def submit(
        self,
        feed: FeedId,
        number: int,
        fold: Callable[[int, bytes], bytes | None],
        done: Callable[[Outcome], None],
    ) -> None:
        """`feed` is one that this craft handed out, in any boot. `done` is called once."""
        self._recovery.on_feed(feed, number)
        self._origin.submit(feed, Submission(feed.serial, number, fold, done, self.io.now))

    def lacks(self, token: Mapping[int, int]) -> dict[int, int]:
        """The entries of a reader's version vector that this craft is behind."""
        summaries = self.replica.summaries
        lacking = {s: n for s, n in token.items() if s not in summaries or summaries[s].n < n}
        for stream, n in lacking.items():
            if owner(stream) == self.me:
                self._recovery.on_token(stream, n)
        return lacking

    def offer_roster(self, signed: bytes) -> None:
        self.replica.offer(self._codec.read_roster(signed))

    def tick(self) -> None:
        if self.retired:
            self._origin.tick()
            return
        self.peers.tick()
        self.overlay.tick()
        self._recovery.tick()
        if self._recovery.caught_up:
            self._keeper.tick()
            self.members.tick(self._keeper.holdings)
        self._saves.tick()
        self._origin.tick()
        self._gossip.tick()

    def receive(self, craft: int, address: str, datagram: bytes) -> None:
        """Takes a datagram from an authenticated craft. Raises ValueError if it is malformed."""
        if craft == self.me:
            return
        message = wire.decode(datagram)
        if craft in self.members.roster.retired:
            if isinstance(message, wire.Ping):
                roster = self.replica.entries[ROSTER_KEY].whole(self._codec)
                self.peers.parcels.send(address, wire.Notice(roster))
            return
        self.peers.heard(craft, address)
        if isinstance(message, wire.Fragment):
            whole = self.peers.parcels.on_fragment(address, message)
            if whole is None:
                return
            message = wire.decode(whole)
        self._dispatch(craft, address, message)

    def _dispatch(self, craft: int, address: str, message: wire.Message) -> None:
        able = self._recovery.caught_up and not self.io.disk_is_slow and not self.retired
        reply = self.peers.parcels.send
        match message:
            case wire.Pull():
                self._gossip.on_pull(address, message, self._recovery.caught_up)
            case wire.News():
                self._gossip.on_news(craft, message)
            case wire.Append() | wire.Keep() | wire.Claim() if not able:
                reply(address, wire.Pong(None, able))
            case wire.Append():
                self._keeper.on_append(craft, address, message)
            case wire.Published():
                self._keeper.on_published(craft, message)
            case wire.Keep():
                self._keeper.on_keep(craft, address, message)
            case wire.Claim():
                self._keeper.on_claim(craft, address, message)
            case wire.Ping():
                reply(address, wire.Pong(message.stamp_ms, able))
            case wire.Pong():
                self.peers.on_pong(craft, message)
            case wire.Fetch():
                self.peers.parcels.on_fetch(address, message)
            case wire.Forgotten():
                self._gossip.on_forgotten(craft, message)
            case wire.Notice():
                if message.whole.key not in (craft, ROSTER_KEY):
                    raise ValueError("a notice of another craft's register")
                self.replica.offer_whole(message.whole)
            case wire.Inquiry():
                if self._recovery.caught_up:
                    reply(address, wire.Holdings(message.nonce, self._keeper.holdings(craft)))
            case _:
                self.peers.answered(craft)
                self._on_keepers_reply(craft, message)

    def _on_keepers_reply(self, craft: int, message: wire.Message) -> None:
        match message:
            case wire.Kept():
                self._saves.on_kept(craft, message)
            case wire.NeedWhole():
                self._saves.on_need_whole(craft, message)
            case wire.Promise():
                self._origin.claims.on_promise(craft, message)
            case wire.Fenced():
                self._origin.on_fenced(craft, message)
            case wire.Holdings():
                self._recovery.on_holdings(craft, message)

    def _on_change(self, register: Register) -> None:
        if isinstance(register, SignedRoster):
            self._ledger.put_roster(register)
            self.members.on_roster(register)
        elif isinstance(register, Card):
            self.members.on_card(register)
            if register.key == self.me:
                self._recovery.on_own_card(register)
        else:
            self._recovery.on_own_summary(register)
