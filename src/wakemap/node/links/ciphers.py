"""Seals and opens the datagrams of a direct link, under keys that a handshake gave.

    kind, 16 low bits of a counter, AES-256-GCM-SIV text, 16-byte tag         19 B

The whole counter is the nonce, and the first byte is authenticated. A reader that has missed 32,768
datagrams can no longer tell the counter from its low bits, so a session is renewed before that.
"""

from hashlib import blake2s
from math import inf

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from wakemap.node.links.losses import LONGEST_GAP, Losses

DATA = 128
TAG_BYTES, DATA_BYTES = 6, 19
SECRET_BYTES = 67
KEY_LIFE_S = 3600.0
_RENEW_AT_SENT = 30_000  # In an hour, that is twice what a link carries as a rule.
_WINDOW = 128
_ALL_SEEN = (1 << _WINDOW) - 1


def tag(key: bytes, content: bytes) -> bytes:
    return blake2s(content, key=key, digest_size=TAG_BYTES).digest()


class Window:
    """Takes each number once, and none that is `newest` or lower at the start."""

    __slots__ = ("_seen", "losses", "newest")

    def __init__(self, newest: int = 0) -> None:
        self.newest, self._seen, self.losses = newest, _ALL_SEEN, Losses()

    def take(self, number: int) -> bool:
        if (ahead := number - self.newest) > 0:
            self.newest = number
            self._seen = (self._seen << min(ahead, _WINDOW) | 1) & _ALL_SEEN
        elif -ahead >= _WINDOW or self._seen >> -ahead & 1:
            return False
        else:
            self._seen |= 1 << -ahead
        self.losses.taken += 1
        if ahead <= LONGEST_GAP:
            self.losses.missed += max(ahead, 0) - 1
        return True


class Session:
    """What one handshake gave: a key for each direction, and a mark by which both ends know it."""

    __slots__ = (
        "_inward", "_outward", "_sent", "_window", "craft", "ends_at", "hint", "losses", "mark",
        "renew_at",
    )  # fmt: skip

    def __init__(self, craft: int, secret: bytes, client: bool, now: float) -> None:
        first, second = AESGCMSIV(secret[:32]), AESGCMSIV(secret[32:64])
        self._outward, self._inward = (first, second) if client else (second, first)
        self._sent, self._window = 0, Window()
        self.losses = self._window.losses
        self.craft, self.mark, self.hint = craft, secret[64:], DATA | secret[64]
        self.ends_at = now + KEY_LIFE_S
        self.renew_at = now + KEY_LIFE_S * (0.7 + secret[65] / 1000)  # Not all links at once.

    def seal(self, kind: int, message: bytes) -> bytes:
        if self._sent == _RENEW_AT_SENT:
            self.renew_at = -inf
        self._sent += 1
        nonce, head = self._sent.to_bytes(12), kind.to_bytes()
        return head + nonce[10:] + self._outward.encrypt(nonce, message, head)

    def open(self, packet: bytes) -> bytes | None:
        """None for a forgery, and nothing for a replay."""
        newest = self._window.newest
        number = newest + (int.from_bytes(packet[1:3]) - newest + 0x8000 & 0xFFFF) - 0x8000
        try:
            message = self._inward.decrypt(number.to_bytes(12), packet[3:], packet[:1])
        except (InvalidTag, OverflowError):
            return None
        return message if self._window.take(number) else b""
