"""Carries TLS handshakes over datagrams that may be lost, replayed or forged. No I/O.

    knock     version, cookie                  "Are you there?"
    answer    that cookie, a cookie, and marks of my handshake and my session with you
    hello     that cookie, TLS ClientHello
    welcome   TLS ServerHello to Finished
    finish    TLS Certificate to Finished

Each ends in a tag under the fleet's secret. A cookie, as in DTLS, is good for one address, for five
seconds, and until the next session with that address. So a craft keeps no state and starts no TLS
for a stranger, a false address or a replay.

Traffic that finds a handshake stuck causes a knock, and a craft that is knocked at sends its last
flight again. Where one ping was all the traffic, `prod` does the same.
"""

import secrets
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import sha256
from math import inf

from wakemap.credentials import Bundle
from wakemap.node.links import tls
from wakemap.node.links.ciphers import TAG_BYTES, Session, tag
from wakemap.node.links.pace import Pace
from wakemap.replication import VERSION

_OLD_KNOCK, _KNOCK, _ANSWER, _HELLO, _WELCOME, _FINISH = 1, 8, 9, 10, 11, 12
_COOKIE_BYTES = 2 + TAG_BYTES
_COOKIE_LIFE_S = 5.0
_MOST_UNDER_WAY = 400
_PROD_EVERY_S = 0.5  # Several times in a handshake's life.
# Each is a number a second, and a burst.
_IN_ALL = 200.0, 200
_WITH_ONE_HOST = 40.0, 40


@dataclass(slots=True)
class _Shake:
    steps: tls.Handshake | None
    """None at a client that has finished, and keeps only its last packet."""
    hello: bytes
    sent: bytes
    began_at: float
    rtt_s: float
    repeated_at: float = -inf
    prodded_at: float = -inf

    @property
    def mark(self) -> bytes:
        return sha256(self.hello).digest()[:2]

    def lasts(self, now: float) -> bool:
        return now < self.began_at + _COOKIE_LIFE_S + 2 * self.rtt_s


class Handshakes:
    def __init__(
        self,
        bundle: Bundle,
        emit: Callable[[str, bytes], None],
        session_with: Callable[[str], Session | None],
    ) -> None:
        self._bundle, self._emit, self._session_with = bundle, emit, session_with
        self._tls = tls.context(bundle)
        self._fleet_key = sha256(b"links" + bundle.token_secret).digest()
        self._cookie_key = secrets.token_bytes(32)
        self._shakes: dict[str, _Shake] = {}
        self._pace, self._prods = Pace(*_IN_ALL), Pace(1 / _PROD_EVERY_S, 1)
        self._host_paces = defaultdict[str, Pace](lambda: Pace(*_WITH_ONE_HOST))

    def knock(self, address: str, now: float) -> None:
        """The answer begins a handshake, unless both ends hold one sound session."""
        cookie = self._cookie(address, int(now * 100))
        self._emit(address, self._tagged(_KNOCK, VERSION.to_bytes() + cookie))

    def seek(self, address: str, now: float) -> None:
        """Begins a handshake, or prods one."""
        shake = self._shake(address, now)
        if shake and shake.steps:
            if now - max(shake.began_at, shake.prodded_at) > 0.06 + 2 * shake.rtt_s:
                shake.prodded_at = now
                self.knock(address, now)
        else:
            self.knock(address, now)

    def prod(self, now: float) -> None:
        """Knocks wherever a handshake has stood still. Call it often."""
        for address, shake in self._shakes.items() if self._prods.take(now) else ():
            if shake.steps and shake.lasts(now) and now - shake.began_at > _PROD_EVERY_S:
                self.seek(address, now)

    def under_way(self, address: str) -> bool:
        return address in self._shakes

    def sweep(self, now: float) -> None:
        self._shakes = {a: shake for a, shake in self._shakes.items() if shake.lasts(now)}
        self._host_paces.clear()

    def receive(self, address: str, packet: bytes, now: float) -> Session | None:
        """The session that this completes. Raises ValueError for what a user should mend."""
        if len(packet) == 7 and packet[0] == _OLD_KNOCK:
            raise ValueError("it runs wakemap 0.2.0 or older; upgrade it")
        if len(packet) <= TAG_BYTES or not _KNOCK <= (kind := packet[0]) <= _FINISH:
            return None
        content, shake = packet[1:-TAG_BYTES], self._shake(address, now)
        hello = shake.hello if shake and kind >= _WELCOME else b""
        if not secrets.compare_digest(packet, self._tagged(kind, content, hello)):
            if kind == _KNOCK:
                raise ValueError("it belongs to another fleet; are the bundles from one `init`?")
        elif kind == _KNOCK:
            self._on_knock(address, content, shake, now)
        elif kind >= _WELCOME:
            if shake and shake.steps and kind == shake.sent[0] + 1:
                return self._finish(address, shake, shake.steps, content, now)
        elif (rtt_s := self._age_s(address, content[:_COOKIE_BYTES], now)) is not None:
            on_it = self._on_answer if kind == _ANSWER else self._on_hello
            on_it(address, content, shake, rtt_s, now)
        return None

    def _shake(self, address: str, now: float) -> _Shake | None:
        shake = self._shakes.get(address)
        return shake if shake and shake.lasts(now) else None

    def _tagged(self, kind: int, content: bytes, hello: bytes = b"") -> bytes:
        packet = kind.to_bytes() + content
        return packet + tag(self._fleet_key, packet + hello)

    def _mark(self, address: str) -> bytes:
        return session.mark if (session := self._session_with(address)) else b""

    def _cookie(self, address: str, stamp: int) -> bytes:
        """The stamp is the time in hundredths of a second."""
        bound = b"%d %s %s" % (stamp, address.encode(), self._mark(address))
        return (stamp & 0xFFFF).to_bytes(2) + tag(self._cookie_key, bound)

    def _age_s(self, address: str, cookie: bytes, now: float) -> float | None:
        """None unless this craft made the cookie, and it is still good."""
        latest = int(now * 100)
        age = latest - int.from_bytes(cookie[:2]) & 0xFFFF
        made_here = secrets.compare_digest(cookie, self._cookie(address, latest - age))
        return age / 100 if made_here and age / 100 < _COOKIE_LIFE_S else None

    def _repeat(self, address: str, shake: _Shake, now: float) -> None:
        if now - max(shake.began_at, shake.repeated_at + 0.05) >= shake.rtt_s / 2:
            shake.repeated_at = now
            self._emit(address, shake.sent)

    def _on_knock(self, address: str, knock: bytes, shake: _Shake | None, now: float) -> None:
        if knock[:1] != VERSION.to_bytes():
            raise ValueError("it runs another release of wakemap; upgrade the older one")
        if self._age_s(address, knock[1:], now) is not None:
            return  # This craft is its own seed.
        if shake:
            self._repeat(address, shake, now)
        mine = self._cookie(address, int(now * 100)) + (shake.mark if shake else bytes(2))
        self._emit(address, self._tagged(_ANSWER, knock[1:] + mine + self._mark(address)))

    def _on_answer(
        self, address: str, answer: bytes, shake: _Shake | None, rtt_s: float, now: float
    ) -> None:
        cookie = answer[_COOKIE_BYTES : 2 * _COOKIE_BYTES]
        shaking, mark = answer[2 * _COOKIE_BYTES :][:2], answer[2 * _COOKIE_BYTES + 2 :]
        held = self._session_with(address)
        if held and held.mark == mark and now < held.renew_at:
            return
        if shake and shake.mark == shaking and not shake.steps:
            self._repeat(address, shake, now)
        if shake and (shake.mark == shaking or now - rtt_s < shake.began_at + 0.02):
            return  # It is under way at both ends, or began after the knock.
        if self._may_begin(address, now):
            steps = tls.Handshake(self._bundle, self._tls, client=True)
            hello = cookie + steps.step(b"")
            self._send(address, _Shake(steps, hello, self._tagged(_HELLO, hello), now, rtt_s))

    def _on_hello(
        self, address: str, hello: bytes, shake: _Shake | None, rtt_s: float, now: float
    ) -> None:
        if shake and (hello <= shake.hello if shake.sent[0] == _HELLO else hello == shake.hello):
            return  # When both say hello at once, the greater one goes on.
        if self._may_begin(address, now):
            steps = tls.Handshake(self._bundle, self._tls, client=False)
            welcome = self._tagged(_WELCOME, steps.step(hello[_COOKIE_BYTES:]), hello)
            self._send(address, _Shake(steps, hello, welcome, now, rtt_s))

    def _may_begin(self, address: str, now: float) -> bool:
        return self._host_paces[address.rpartition(":")[0]].take(now) and self._pace.take(now)

    def _send(self, address: str, shake: _Shake) -> None:
        self._shakes.pop(address, None)
        self._shakes[address] = shake
        if len(self._shakes) > _MOST_UNDER_WAY:
            del self._shakes[next(iter(self._shakes))]
        self._emit(address, shake.sent)

    def _finish(
        self, address: str, shake: _Shake, steps: tls.Handshake, flight: bytes, now: float
    ) -> Session:
        del self._shakes[address]
        reply = steps.step(flight)
        if steps.outcome is None:
            raise ValueError("its TLS handshake takes too many steps")
        if client := shake.sent[0] == _HELLO:
            finish = self._tagged(_FINISH, reply, shake.hello)
            self._send(address, _Shake(None, shake.hello, finish, now, shake.rtt_s))
        return Session(*steps.outcome, client, now)
