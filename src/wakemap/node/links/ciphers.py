"""Seals and opens datagrams, under keys that a handshake gave or a neighbour handed over.

    pairwise    kind, 16 low bits of a counter, AES-256-GCM text, 16-byte tag             19 B
    broadcast   kind + n, the same, AES-128-CCM text, 8-byte tag, n pairwise tags   11 + 6n B

The whole counter is the nonce, and the first byte is authenticated. Every neighbour holds a
sender's key, and so could forge its frames, but not a pairwise tag: that is keyed BLAKE2 over the
sealed frame, under a key that the sender hands to one craft alone.

A reader that has missed 32,768 datagrams can no longer tell the counter from its low bits. So a
session is renewed before it has sent that many, and a sender key is handed over with its counter.
"""

import secrets
from collections.abc import Collection
from hashlib import blake2s
from math import inf

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM

from wakemap.node.links.losses import LONGEST_GAP, Losses

FRAME, DATA = 64, 128
TAG_BYTES, DATA_BYTES = 6, 19
MOST_AUDIENCE = DATA - FRAME - 1
SECRET_BYTES = 67
KEY_LIFE_S = 3600.0
_KEY_BYTES = 16
_RENEW_AT_SENT = 30_000  # In an hour, that is twice what a link carries as a rule.
_WINDOW = 128
_ALL_SEEN = (1 << _WINDOW) - 1


def tag(key: bytes, content: bytes) -> bytes:
    return blake2s(content, key=key, digest_size=TAG_BYTES).digest()


class Sealer:
    __slots__ = ("_cipher", "sent")

    def __init__(self, cipher: AESGCM | AESCCM, sent: int = 0) -> None:
        self._cipher, self.sent = cipher, sent

    def seal(self, kind: int, message: bytes) -> bytes:
        self.sent += 1
        nonce, head = self.sent.to_bytes(12), kind.to_bytes()
        return head + nonce[10:] + self._cipher.encrypt(nonce, message, head)


class Opener:
    """Takes each datagram once, and none that is numbered `newest` or lower."""

    __slots__ = ("_cipher", "_newest", "_seen", "losses")

    def __init__(self, cipher: AESGCM | AESCCM, newest: int = 0) -> None:
        self._cipher, self._newest, self._seen = cipher, newest, _ALL_SEEN
        self.losses = Losses()

    def skip_to(self, sent: int) -> None:
        """The sender has come so far. It never goes back, or replays would open."""
        if sent > self._newest + _WINDOW:
            self._newest, self._seen = sent, _ALL_SEEN

    def open(self, packet: bytes) -> bytes | None:
        """None for a forgery, and nothing for a replay."""
        ahead = (int.from_bytes(packet[1:3]) - self._newest + 0x8000 & 0xFFFF) - 0x8000
        try:
            nonce = (self._newest + ahead).to_bytes(12)
            message = self._cipher.decrypt(nonce, packet[3:], packet[:1])
        except (InvalidTag, OverflowError):
            return None
        if ahead > 0:
            self._newest += ahead
            self._seen = (self._seen << ahead | 1) & _ALL_SEEN
        elif -ahead >= _WINDOW or self._seen >> -ahead & 1:
            return b""
        else:
            self._seen |= 1 << -ahead
        self.losses.taken += 1
        if ahead <= LONGEST_GAP:
            self.losses.missed += max(ahead, 0) - 1
        return message


class Session:
    """What one handshake gave: a key for each direction, and a mark by which both ends know it."""

    __slots__ = (
        "_sealer", "craft", "ends_at", "held", "hint", "losses", "mark", "open", "renew_at",
    )  # fmt: skip

    def __init__(self, craft: int, secret: bytes, client: bool, now: float) -> None:
        first, second = AESGCM(secret[:32]), AESGCM(secret[32:64])
        self._sealer = Sealer(first if client else second)
        opener = Opener(second if client else first)
        self.open, self.losses = opener.open, opener.losses
        self.craft, self.mark, self.hint = craft, secret[64:], DATA | secret[64]
        self.ends_at = now + KEY_LIFE_S
        self.renew_at = now + KEY_LIFE_S * (0.7 + secret[65] / 1000)  # Not all links at once.
        self.held: HeldKey | None = None

    def seal(self, kind: int, message: bytes) -> bytes:
        if self._sealer.sent == _RENEW_AT_SENT:
            self.renew_at = -inf
        return self._sealer.seal(kind, message)


class SenderKey:
    """This craft's key for broadcast. The counter runs on from the key `before`."""

    def __init__(self, before: "SenderKey | None") -> None:
        self._key, self._secret = secrets.token_bytes(_KEY_BYTES), secrets.token_bytes(32)
        self._sealer: Sealer = Sealer(AESCCM(self._key, 8), before._sealer.sent if before else 0)

    def _pair_key(self, craft: int) -> bytes:
        return blake2s(craft.to_bytes(2), key=self._secret, digest_size=_KEY_BYTES).digest()

    def handed_to(self, craft: int) -> bytes:
        return self._key + self._pair_key(craft) + self._sealer.sent.to_bytes(4)

    def seal(self, frame: bytes, audience: Collection[int]) -> bytes:
        if len(audience) > MOST_AUDIENCE:
            raise ValueError(f"a frame has tags for at most {MOST_AUDIENCE} craft")
        sealed = self._sealer.seal(FRAME + len(audience), frame)
        return sealed + b"".join(tag(self._pair_key(craft), sealed) for craft in audience)


class HeldKey:
    """A neighbour's sender key. It opens only the frames that follow its handing over."""

    __slots__ = ("_opener", "_pair_key", "key", "losses", "since", "skip_to")

    def __init__(self, handed: bytes) -> None:
        self.key, self._pair_key = handed[:_KEY_BYTES], handed[_KEY_BYTES : 2 * _KEY_BYTES]
        self.since = int.from_bytes(handed[2 * _KEY_BYTES :])
        self._opener = Opener(AESCCM(self.key, 8), self.since)
        self.losses, self.skip_to = self._opener.losses, self._opener.skip_to

    def open(self, packet: bytes) -> tuple[bytes, bool] | None:
        """The frame, empty for a replay, and whether it has a tag for this craft."""
        end = max(len(packet) - (packet[0] - FRAME) * TAG_BYTES, 0)
        if (frame := self._opener.open(packet[:end])) is None:
            return None
        if end == len(packet):
            return frame, False
        mine, starts = tag(self._pair_key, packet[:end]), range(end, len(packet), TAG_BYTES)
        return frame, any(secrets.compare_digest(mine, packet[i : i + TAG_BYTES]) for i in starts)
