"""Encrypted, mutually authenticated datagrams between two craft on a direct link. No I/O.

A craft knocks at whoever sends what it cannot open, so a link mends itself after a restart.
"""

from collections.abc import Callable, Set
from dataclasses import dataclass, field
from math import inf

from wakemap.credentials import Bundle
from wakemap.node.links.ciphers import DATA, DATA_BYTES, Session
from wakemap.node.links.handshakes import Handshakes
from wakemap.replication import BECKON

_LOST = 63
"""The kind of datagram that reports a loss, in per cent."""
_REPORTED_LOSS = 0.15
_MAX_LINKS = 1024
_MAX_WAITING = 6
_WAIT_S = 1.5
_LAST_WAIT_S = 10.0  # Two round trips of 2 s, each with a flight lost.
_KNOCK_EVERY_S = 0.09
_SUPERSEDED_S = 10.0
_IDLE_S = 600.0


@dataclass(slots=True)
class _Link:
    heard_at: float
    sessions: list[Session] = field(default_factory=list)
    """The one for sending, then the one before it."""
    waiting: list[tuple[float, bytes]] = field(default_factory=list)
    asked_at: float = -inf

    def expire(self, now: float) -> "_Link":
        self.sessions = [session for session in self.sessions if now < session.ends_at]
        return self

    def may_ask(self, now: float, every_s: float) -> bool:
        if due := now - self.asked_at > every_s:
            self.asked_at = now
        return due


class Sessions:
    def __init__(self, bundle: Bundle, emit: Callable[[str, bytes], None]) -> None:
        self._emit = emit
        self._handshakes = Handshakes(bundle, emit, self._session_with)
        self._links: dict[str, _Link] = {}
        self._retired: Set[int] = frozenset()

    def retire(self, retired: Set[int]) -> None:
        self._retired = retired

    def send(self, address: str, message: bytes, now: float, farewell: bool = False) -> None:
        """A retired craft gets only a `farewell` or a beckon, whoever's address it has taken."""
        self._handshakes.prod(now)
        link = self._links.get(address)
        if link is None or not link.sessions or now > link.sessions[0].renew_at:
            link = self._link(address, now)
            if link.may_ask(now, _WAIT_S if link.sessions else _KNOCK_EVERY_S):
                self._handshakes.seek(address, now)
            if not link.sessions:
                link.waiting = [*link.waiting[1 - _MAX_WAITING :], (now, message)]
                return
        session = link.sessions[0]
        if farewell or session.craft not in self._retired or message == BECKON:
            self._emit(address, session.seal(session.hint, message))
        elif link.may_ask(now, _WAIT_S):  # The address may since have gone to a member.
            self._handshakes.knock(address, now)

    def receive(self, address: str, packet: bytes, now: float) -> tuple[int, bytes] | None:
        """The craft and its message, if this is one. Raises ValueError for bad credentials."""
        if len(packet) >= DATA_BYTES and (packet[0] >= DATA or packet[0] == _LOST):
            return self._on_sealed(address, packet, now)
        if session := self._handshakes.receive(address, packet, now):
            self._adopt(address, session, now)
        return None

    def losses(self, now: float) -> dict[int, float]:
        """By craft: what each busy link loses, in its worse direction. Call it every few seconds.

        Only the receiver sees a loss, so it tells the sender of a heavy one.
        """
        found = {}
        for address, link in self._links.items():
            for session in link.sessions[:1]:
                if (inward := session.losses.review()) is None:
                    continue
                found[session.craft] = max(inward, session.losses.outward(now))
                if inward >= _REPORTED_LOSS and session.craft not in self._retired:
                    self._emit(address, session.seal(_LOST, bytes([round(100 * inward)])))
        return found

    def sweep(self, now: float) -> None:
        links = self._links.items()
        self._links = {a: link.expire(now) for a, link in links if now - link.heard_at < _IDLE_S}
        self._handshakes.sweep(now)

    def trouble(self, address: str, now: float) -> str | None:
        """Why nothing has come from this address lately, if so."""
        link = self._links.get(address)
        if link and link.sessions and now - link.heard_at < _SUPERSEDED_S:
            return None
        if self._handshakes.under_way(address):
            return "it answers, but the handshake does not end; are packets of 750 bytes lost?"
        return "no answer; does a craft of this fleet and release run there, with UDP open?"

    def _session_with(self, address: str) -> Session | None:
        link = self._links.get(address)
        return link.sessions[0] if link and link.sessions else None

    def _link(self, address: str, now: float) -> _Link:
        links = self._links
        if address not in links:
            if len(links) >= _MAX_LINKS:
                del links[min(links, key=lambda a: (bool(links[a].sessions), links[a].heard_at))]
            links[address] = _Link(now)
        return links[address].expire(now)

    def _adopt(self, address: str, session: Session, now: float) -> None:
        link = self._link(address, now)
        for before in link.sessions:
            before.ends_at = min(before.ends_at, now + _SUPERSEDED_S)
        link.sessions, link.heard_at = [session, *link.sessions[:1]], now
        waiting, link.waiting = link.waiting, []
        for since, message in waiting:  # Over a slow link, the handshake outlasts a ping's wait.
            if now - since < (_LAST_WAIT_S if since == waiting[-1][0] else _WAIT_S):
                self.send(address, message, now)

    def _on_sealed(self, address: str, packet: bytes, now: float) -> tuple[int, bytes] | None:
        if link := self._links.get(address):
            for session in link.sessions:
                fits = packet[0] in (session.hint, _LOST) and now < session.ends_at
                if fits and (message := session.open(packet)) is not None:
                    if message:
                        link.heard_at = now
                        if packet[0] != _LOST:
                            return session.craft, message
                        session.losses.reported = min(message[0] / 100, 1.0), now
                    return None
        self._handshakes.knock(address, now)
        return None
