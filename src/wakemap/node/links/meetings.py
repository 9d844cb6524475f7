"""Which boots on a radio have shown that they run now, and whose they are. No I/O.

A frame under the fleet key may be a recording, or any member's. So a boot's frames count only once
it has *echoed* the counter of a recent frame: this craft's, or any that has counted here. And what
must be its own word bears a mark, under a secret that follows from the two craft's certificates.

Both ride in a *greeting*, which begins a frame when either end needs one:

    count, and whether a certificate follows (1)   echoes (6 each)   certificate (98)

An echo's last two bits ask that frame's sender for an echo, and for its certificate.
"""

from dataclasses import dataclass
from hashlib import sha256, sha512
from math import inf
from random import Random

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from wakemap.credentials import Bundle
from wakemap.node.links.ciphers import Window, tag
from wakemap.node.links.envelope import NAME_BYTES, NONCE_BYTES, Nonces, completed, craft_of
from wakemap.replication import remember

MOST_BOOTS = 16_384  # Three days of a fleet in which a craft lands every 15 s.
MOST_IN_RANGE = 256
_ECHO_BYTES, _MOST_ECHOES = 6, 24
_ECHOED = 1 << 8 * _ECHO_BYTES - 2
_FOR_ECHO, _FOR_CERTIFICATE = 1, 2
_RECENT_FRAMES = 1024  # A backlog has so many within the beat of the tightest duty.
_MOST_COPIES = 3  # Of one craft, in range at once.
_FORGET_AFTER_S = 600.0
_IN_RANGE_S = 60.0
_PRIME = 2**255 - 19


@dataclass(slots=True)
class _Boot:
    heard_at: float
    window: Window | None = None
    secret: bytes | None = None
    was_shown: bool = False
    needs_marks: bool = False
    """Until the next greeting, which then shows this craft's certificate."""


def _shared_secret(private_key: bytes, public_key: bytes) -> bytes:
    """X25519 between two Ed25519 keys, by the map of RFC 7748, section 4.1."""
    y = int.from_bytes(public_key, "little") % 2**255
    point = ((1 + y) * pow(1 - y, -1, _PRIME) % _PRIME).to_bytes(32, "little")
    mine = X25519PrivateKey.from_private_bytes(sha512(private_key).digest()[:32])
    shared = mine.exchange(X25519PublicKey.from_public_bytes(point))
    return sha256(b"wakemap marks" + shared).digest()


class Meetings:
    def __init__(self, bundle: Bundle, frames: Nonces, random: Random) -> None:
        self._bundle, self._frames, self._random = bundle, frames, random
        self._boots: dict[bytes, _Boot] = {}
        """By name, the last heard last."""
        self._of_craft: dict[int, dict[bytes, _Boot]] = {}
        """The same, of each craft's last few."""
        self._to_echo: dict[bytes, bytes] = {}
        """By name, a nonce."""
        self._counted: dict[int, float] = {}
        """The counters of the last frames, with their times."""

    def __contains__(self, name: bytes) -> bool:
        return name in self._boots

    def in_range(self, now: float) -> dict[bytes, Window | None]:
        last = list(self._boots.items())[-MOST_IN_RANGE:]
        return {name: boot.window for name, boot in last if now - boot.heard_at < _IN_RANGE_S}

    def knows(self, craft: int) -> bool:
        return craft in self._of_craft

    def nonces(self, short: bytes) -> list[bytes]:
        """Those that a short frame may have, the likeliest first."""
        boots = reversed(self._of_craft.get(craft_of(short), {}).items())
        return [completed(short, name, boot.window.newest) for name, boot in boots if boot.window]

    def forget_counters(self) -> None:
        for boot in self._boots.values():
            boot.window = None

    def attest(self, name: bytes, content: bytes) -> bytes | None:
        """The first call, and any that finds no secret, has the two exchange certificates."""
        if not (boot := self._boots.get(name)):
            return None
        if boot.window and not (boot.secret and boot.was_shown):
            boot.needs_marks = True
            self._echo(name + boot.window.newest.to_bytes(NONCE_BYTES - NAME_BYTES))
        return tag(boot.secret, content) if boot.secret else None

    def _live(self, name: bytes, now: float) -> _Boot | None:
        boot = self._boots.get(name)
        return boot if boot and now - boot.heard_at < _FORGET_AFTER_S else None

    def greeting(self, now: float) -> bytes:
        """For the next frame, and empty as a rule. Recordings must not crowd out the same boots."""
        if not self._to_echo:
            return b""
        names = self._random.sample([*self._to_echo], len(self._to_echo))
        names.sort(key=lambda name: not (name in self._boots and self._boots[name].needs_marks))
        echoes, shows = [], False
        for name in names[:_MOST_ECHOES]:
            nonce, boot = self._to_echo.pop(name), self._live(name, now)
            asks = 0 if boot else _FOR_ECHO
            if boot and boot.needs_marks:
                asks = 0 if boot.secret else _FOR_CERTIFICATE
                shows, boot.was_shown, boot.needs_marks = True, True, False
            echoes.append((int.from_bytes(nonce) % _ECHOED << 2 | asks).to_bytes(_ECHO_BYTES))
        self._to_echo.clear()
        head = bytes([len(echoes) << 1 | shows])
        return head + b"".join(echoes) + self._bundle.certificate * shows

    def admit(
        self, nonce: bytes, text: bytes, greets: bool, now: float
    ) -> tuple[bytes, Window] | None:
        """If the frame is new and its boot runs: what follows any greeting, and its window."""
        name, number = nonce[:NAME_BYTES], int.from_bytes(nonce[NAME_BYTES:])
        echoes, certificate, rest = self._read(text) if greets else ([], b"", text)
        mine = [e for e in echoes if self._frames.is_among_last(_RECENT_FRAMES, e >> 2, _ECHOED)]
        is_recent = any(now - self._counted.get(e >> 2, -inf) < _IN_RANGE_S for e in echoes)
        if not (mine or is_recent or self._live(name, now)):
            self._echo(nonce)
            return None
        remember(self._boots, name, boot := self._boots.get(name) or _Boot(now), MOST_BOOTS)
        boot.window = boot.window or Window(number - 1)
        if not boot.window.take(number):
            return None
        boot.heard_at = now
        remember(self._of_craft.setdefault(craft_of(name), {}), name, boot, _MOST_COPIES)
        remember(self._counted, int.from_bytes(nonce) % _ECHOED, now, _RECENT_FRAMES)
        if certificate and not boot.secret:
            signer, public_key = self._bundle.open_certificate(certificate)
            if signer != craft_of(nonce):
                raise ValueError("it shows another craft's certificate")
            boot.secret = _shared_secret(self._bundle.private_key, public_key)
        boot.needs_marks |= any(echo & _FOR_CERTIFICATE for echo in mine)
        if boot.needs_marks or any(echo & _FOR_ECHO for echo in mine):
            self._echo(nonce)
        return rest, boot.window

    def _echo(self, nonce: bytes) -> None:
        latest = max(nonce, self._to_echo.get(name := nonce[:NAME_BYTES], b""))
        remember(self._to_echo, name, latest, MOST_IN_RANGE)

    def _read(self, text: bytes) -> tuple[list[int], bytes, bytes]:
        count, shows = divmod(int.from_bytes(text[:1]), 2)
        starts = range(1, middle := 1 + count * _ECHO_BYTES, _ECHO_BYTES)
        echoes = [int.from_bytes(text[at : at + _ECHO_BYTES]) for at in starts]
        end = middle + len(self._bundle.certificate) * shows
        return echoes, text[middle:end], text[end:]
