"""Sends to other craft, and judges which of them answer.

Only a reply counts as a sign of life, so a link that works one way is down. On a radio nobody is
pinged, since a neighbour's frames say whether it hears this craft. No rule of safety depends on
these judgements: a wrong one costs time.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from statistics import median_low

from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.members.parcels import Parcels
from wakemap.replication.members.paths import DISTANT_S, NARROW_RTT_S, Paths, Times
from wakemap.replication.recent import remember

_UP_FOR_S = 6.0  # Two checks.
_CHECK_EVERY_S = 3.0  # Only for a craft that is watched, and has answered nothing else.
_DOWN_AFTER_S = 0.7  # Short, so that a keeper is replaced within a save's 2 s.
_DOWN_AFTER_MISSES = 6  # With a tenth lost each way, seven in a row are 1 in 100,000.
_NARROW_PATIENCE = 4.0
_CAUTIOUS_RTT_S = 0.05
_LEAST_LASTS_S = 15.0  # Routes change. A queue seldom stands for so long.
_ALARM_AT_MISSES = 3  # Halfway to down.
_MOST_FORMER = 8


@dataclass(slots=True)
class _Peer:
    address: str
    answered_at: float = -inf
    pinged_at: float = -inf
    ponged_at: float = -inf
    wanted_at: float = -inf
    asked_at: float = 0.0
    misses: int = 0
    down: bool = False
    heard_elsewhere: str | None = None
    """Another address, from which its last message came. That says nothing about this one."""
    able: bool | None = None
    machine: int | None = None
    rtt_s: float = 0.0
    samples_s: list[float] = field(default_factory=list)
    least: tuple[float, float] = 0.0, -inf
    """Its least round trip of late, and when that was timed."""


class Peers:
    def __init__(self, io: Effects, direct: bool = True) -> None:
        """Without a `direct` link, it reaches only those that it hears."""
        self._io = io
        self._direct = direct
        self._peers: dict[int, _Peer] = {}
        self._awaited: dict[int, _Peer] = {}
        self._listed: dict[int, str] = {}
        self.craft_at: dict[str | None, int] = {}
        """By the address that is in use."""
        self.former: dict[str, None] = {}
        """The last that cards have left. A craft is still there if the later card was a copy's."""
        self.pushed_at: dict[int, float] = {}
        self._alarmed_at = -inf
        self.up: dict[int, _Peer] = {}
        """Those that answered lately."""
        self.changes = 0
        """Rises whenever a craft comes up or goes down."""
        self.rtt_s = 0.0
        """The typical round trip, which one slow craft does not move."""
        self.least_timeout_s = 0.06
        """On radios, a reply may wait for a frame that goes anyway."""
        self.air_slowness = 1.0
        """How many times longer than usual its duty cycle makes all take that can wait."""
        self.air_bytes_s = inf
        """What that lets it send."""
        self.air_load = 0.0
        """The share of the time for which the busiest channel in its range is in use."""
        self.attest: Callable[[str, bytes], bytes | None] = lambda address, checksum: checksum
        """A radio puts it under the secret of this craft and that neighbour, once it has that."""
        self._long_rtt_s = self._queue_s = 0.0
        """The second is what long messages add on a narrow radio, before any reply can show it."""
        self._sampled = False
        self.paths = Paths(self._times)
        self.parcels = Parcels(io, self.paths)

    @property
    def timeout_s(self) -> float:
        """Of a typical link."""
        return self.least_timeout_s + self.rtt_s / 2 + max(self._long_rtt_s, self._queue_s)

    @property
    def narrow(self) -> bool:
        """Whether this craft's own radio is, for what it carries."""
        return self.rtt_s > NARROW_RTT_S and self.paths.are_crowded(self._io.now)

    @property
    def patience(self) -> float:
        """By this much, all that only makes sure of a link is rarer. A narrow radio is soon full,
        and whatever is added to it then delays the rest."""
        return _NARROW_PATIENCE if self.narrow else 1.0

    @property
    def caution(self) -> float:
        """The same before a link is added, which costs a handshake and a whole vector. Long round
        trips may be the first sign of a narrow radio."""
        return min(self.patience + self.rtt_s / _CAUTIOUS_RTT_S, _NARROW_PATIENCE)

    def rtt_to(self, craft: int) -> float:
        """No less than the typical one. A lone sample may have waited for a handshake."""
        peer = self._peers.get(craft)
        return max(self.rtt_s, peer.rtt_s if peer and peer.samples_s[1:] else 0.0)

    def timeout_for(self, craft: int) -> float:
        """By its second longest round trip of the last few, which jitter raises."""
        samples_s = self._samples_s(craft)
        long_s = sorted(samples_s)[-2] if samples_s[1:] else 0.0
        return max(self.timeout_s, self.least_timeout_s + 1.25 * max(self.rtt_s, long_s))

    def retry_s(self, craft: int) -> float:
        """The same, but a near craft among distant ones goes by its own round trips alone, and a
        distant one by its very first."""
        if not (samples_s := self._samples_s(craft)):
            return self.timeout_for(craft)
        own_s = self.least_timeout_s + max(1.5 * self.patience * max(samples_s), self._queue_s)
        return (min if samples_s[1:] else max)(self.timeout_for(craft), own_s)

    def _samples_s(self, craft: int) -> list[float]:
        peer = self._peers.get(craft)
        return peer.samples_s if peer else []

    def _least_s(self, craft: int) -> float:
        peer = self._peers.get(craft)
        return peer.least[0] if peer else 0.0

    def is_distant(self, craft: int) -> bool:
        """Whether its round trip is long even without a queue."""
        return self._least_s(craft) > DISTANT_S

    def _times(self, address: str | None) -> Times:
        craft = self.craft_at.get(address, -1)
        return Times(self._least_s(craft), self.retry_s(craft))

    @property
    def worried(self) -> bool:
        awaited = self._awaited
        return len(self.up) < 3 or (bool(awaited) and any(p.misses for p in awaited.values()))

    @property
    def waiting(self) -> bool:
        """For a reply, the rest of a message, or enough craft to save with."""
        return bool(self._awaited or self.parcels.incoming) or len(self.up) < 3

    def address(self, craft: int) -> str | None:
        peer = self._peers.get(craft)
        return peer.address if peer else None

    def is_linked(self, craft: int) -> bool:
        """Whether it has an address on a direct link."""
        return not (self.address(craft) or wire.ON_AIR).startswith(wire.ON_AIR)

    def locate(self, craft: int, address: str) -> None:
        """The address on the craft's card, which is gone back to when any other fails."""
        if address and self._direct:
            if (before := self._listed.get(craft, address)) != address:
                remember(self.former, before, None, _MOST_FORMER)
            self._listed[craft] = address
            if self.is_linked(craft) or craft not in self.up:
                self._use(craft, address)

    def _use(self, craft: int, address: str) -> None:
        peer = self._peers.get(craft)
        if peer is None or peer.address != address:
            self.forget(craft)
            self._peers[craft], self.craft_at[address] = _Peer(address), craft

    def forget(self, craft: int) -> None:
        if self.craft_at.get(self.address(craft)) == craft:
            del self.craft_at[self.address(craft)]
        for table in (self._peers, self._awaited, self.up):
            table.pop(craft, None)
        self.changes += 1

    def tell(self, craft: int, message: wire.Message) -> None:
        if peer := self._peers.get(craft):
            self.parcels.send(peer.address, message)

    def ask(self, craft: int, message: wire.Message) -> int | None:
        """Sends a message that calls for a reply. If none comes, pings decide.

        Returns the number of its parcel, if it needs one.
        """
        if not (peer := self._peers.get(craft)):
            return None
        peer.wanted_at = self._io.now
        return self._ask(craft, peer, message)

    def _ask(self, craft: int, peer: _Peer, message: wire.Message) -> int | None:
        if not peer.down and craft not in self._awaited and self.is_linked(craft):
            peer.asked_at, peer.misses = self._io.now, 0
            self._awaited[craft] = peer
        return self.parcels.send_numbered(peer.address, message)

    def busy(self, craft: int) -> bool:
        return self.parcels.busy(self.address(craft))

    def ping(self) -> wire.Ping:
        return wire.Ping(int(self._io.now * 1000) & 0xFFFF)

    def probe(self, craft: int, every_s: float) -> bool:
        """Pings once, unless it did so lately."""
        peer = self._peers.get(craft)
        if peer is None or self._io.now - peer.pinged_at < every_s or not self.is_linked(craft):
            return False
        peer.pinged_at = self._io.now
        self.parcels.send(peer.address, self.ping())
        return True

    def time(self, craft: int) -> None:
        """Until its round trip is known. Long replies do not show it, and most need it."""
        if not self._samples_s(craft)[1:]:
            self.probe(craft, self.timeout_for(craft))

    def seek(self, craft: int, every_s: float) -> None:
        """Pings it on a direct link: where it was last heard, and where its card says."""
        if self.is_linked(craft):
            self.probe(craft, every_s)
        self._ping_listed(craft)

    def _ping_listed(self, craft: int) -> None:
        if (listed := self._listed.get(craft)) and listed != self.address(craft):
            self.parcels.send(listed, self.ping())

    def pushed(self, craft: int) -> None:
        """News of it has come that was not pulled."""
        self.pushed_at[craft] = self._io.now

    def watch(self, craft: int) -> None:
        """Keeps the judgement of a craft current, for as long as this is called."""
        peer = self._peers.get(craft)
        if peer is None or craft in self._awaited or not self.is_linked(craft):
            return
        peer.wanted_at = self._io.now
        check_s = _CHECK_EVERY_S * self.patience
        if peer.down:
            self.probe(craft, 1 + 4 * self.rtt_s)
        elif self._io.now - peer.answered_at > check_s or (
            not peer.able and self._io.now - peer.ponged_at > 0.15 + 4 * self.rtt_to(craft)
        ):
            self.ask(craft, self.ping())

    def heard(self, craft: int, address: str) -> None:
        """Any message. Its address is used if the known one does not work."""
        peer = self._peers.get(craft)
        if peer is None or (
            peer.address != address and (craft not in self.up or self._left(craft))
        ):
            self._use(craft, address)
            return
        peer.heard_elsewhere = address if peer.address != address else None
        if peer.down:
            self.probe(craft, 0.3 + 2 * self.rtt_s)

    def _left(self, craft: int) -> bool:
        """On the air, a neighbour's frames keep coming for as long as it has that address. A direct
        one that has never been timed may be up only on the word of a straggler."""
        peer = self._peers[craft]
        quiet_s = self._io.now - peer.answered_at
        if self.is_linked(craft):
            return not peer.samples_s and craft in self._awaited and quiet_s > _DOWN_AFTER_S
        return quiet_s > _CHECK_EVERY_S

    def answered(self, craft: int, rtt_s: float | None = None) -> None:
        """A reply from the address on its card has that one used."""
        if elsewhere := self._peers[craft].heard_elsewhere:
            if elsewhere != self._listed.get(craft):
                return
            self._use(craft, elsewhere)
        peer = self._peers[craft]
        peer.answered_at, peer.down, peer.misses = self._io.now, False, 0
        self._awaited.pop(craft, None)
        if rtt_s is not None:
            # A low quantile: a standing queue raises it, and a straggler does not.
            self._sampled = True
            peer.samples_s = [*peer.samples_s[-4:], min(rtt_s, 4.0)]
            peer.rtt_s = sorted(peer.samples_s)[(len(peer.samples_s) - 1) // 3]
            # The very least is luck on a link with jitter. Among queues, it shows the way.
            low_s = min(peer.samples_s) if self.narrow else peer.rtt_s
            lasts_s = _LEAST_LASTS_S * self.patience
            if low_s <= peer.least[0] or peer.least[1] == -inf:
                peer.least = low_s, self._io.now
            elif self._io.now - peer.least[1] > lasts_s:
                queue_s = self.paths.queue_s(peer.address) * self.busy(craft)
                peer.least = max(peer.least[0], low_s - queue_s), self._io.now
        if craft not in self.up:
            self.up[craft] = peer
            self.changes += 1

    def on_air(self, craft: int, address: str, able: bool) -> None:
        """A frame of a neighbour that hears this craft."""
        self.heard(craft, address)
        self.on_pong(craft, wire.Pong(None, able))

    def off_air(self, craft: int, address: str) -> None:
        """That neighbour has fallen quiet, or does not hear this craft."""
        if (peer := self.up.get(craft)) and peer.address == address:
            self._put_down(craft, peer)

    def on_fragment(self, craft: int, address: str, fragment: wire.Fragment) -> bytes | None:
        """The whole message, once this completes it."""
        if fragment.index >= fragment.unasked:
            self.answered(craft)
        return self.parcels.on_fragment(address, fragment)

    def on_pong(self, craft: int, pong: wire.Pong) -> None:
        sent_ms = pong.stamp_ms
        rtt_s = None if sent_ms is None else ((self.ping().stamp_ms - sent_ms) & 0xFFFF) / 1000
        self.answered(craft, rtt_s)
        peer = self._peers[craft]
        peer.able, peer.ponged_at = pong.able, self._io.now
        if pong.machine is not None:
            peer.machine = pong.machine

    def machine(self, craft: int) -> int | None:
        peer = self._peers.get(craft)
        return peer.machine if peer else None

    def watch_a_few(self) -> None:
        """Enough of those that are up to choose keepers from."""
        for craft in list(islice(self.up, 6)):
            self.watch(craft)

    def is_down(self, craft: int) -> bool:
        peer = self._peers.get(craft)
        return peer is None or peer.down

    def cannot_keep(self, craft: int) -> bool:
        return self.is_down(craft) or self._peers[craft].able is False

    def can_keep(self, craft: int) -> bool:
        """Stricter than not `cannot_keep`: it said so, and no reply is long overdue."""
        peer = self.up.get(craft)
        return peer is not None and peer.able is True and peer.misses < _ALARM_AT_MISSES

    def tick(self) -> None:
        now = self._io.now
        self.parcels.tick()
        is_busy = self.parcels.incoming or now < self.paths.booked_until
        self._queue_s = self.paths.own_queue_s if is_busy and self.narrow else 0.0
        up_for_s = _UP_FOR_S * self.patience
        quiet = (c for c, peer in self.up.items() if now - peer.answered_at > up_for_s)
        for craft in [
            c
            for c in quiet
            if self.is_linked(c)
            and now - self.up[c].answered_at > up_for_s + 4 * (self.rtt_s + self.rtt_to(c))
        ]:
            del self.up[craft]
            self.changes += 1
        lately = (peer for peer in self.up.values() if now - peer.answered_at < _UP_FOR_S)
        if self._sampled and (timed := [peer for peer in lately if peer.samples_s]):
            self._sampled = False
            self.rtt_s = median_low([peer.rtt_s for peer in timed])
            self._long_rtt_s = min(median_low([max(peer.samples_s) for peer in timed]), 2.0)
        for craft, peer in list(self._awaited.items()):
            apart_s = max(self._long_rtt_s, peer.rtt_s, self._queue_s)
            if now - peer.asked_at > self.timeout_for(craft) + peer.misses * apart_s:
                self._miss(craft, peer)

    def _put_down(self, craft: int, peer: _Peer) -> None:
        peer.down, peer.samples_s, peer.least = True, [], (0.0, -inf)
        self._awaited.pop(craft, None)
        self.up.pop(craft, None)
        self.changes += 1
        self._use(craft, self._listed.get(craft, peer.address))

    def _miss(self, craft: int, peer: _Peer) -> None:
        # Misses count ticks, so a pause of this craft condemns nobody.
        now = self._io.now
        peer.misses += 1
        if peer.misses > _DOWN_AFTER_MISSES and now - peer.asked_at > _DOWN_AFTER_S * self.patience:
            self._put_down(craft, peer)
            return
        self.probe(craft, 0.0)
        self._ping_listed(craft)
        calm = now - self._alarmed_at > 1 + 8 * self.rtt_s
        if peer.misses == _ALARM_AT_MISSES and craft in self.up and calm:
            self._alarmed_at = now  # This may be a partition: find out about the others at once.
            for other, its in self.up.items():
                if other not in self._awaited and now - its.wanted_at < 2:
                    self._ask(other, its, self.ping())
