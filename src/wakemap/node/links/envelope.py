"""What surrounds every packet on a radio, in 26 bytes or 21. No I/O.

    craft (2)   counter (8)   AES-256-GCM-SIV text   tag (16)

Craft and counter are the *nonce*. Each boot draws where its counter starts, so no disk can repeat
one. The craft and the counter's high half are the *boot's name*. Most frames are *short*: they have
only the counter's last three bytes, and those who have met the boot know the rest. The cipher still
takes the whole nonce, so a wrong guess opens nothing.

The cipher is that of RFC 8452. A nonce that repeats, as after a snapshot of memory, shows only
whether two packets are the same.

The first 16 bytes are then masked, by all the rest. A packet that is damaged, or of another fleet
or release, thus has a random name, and nobody asks for its key. No secrecy rests on the mask.
"""

from collections.abc import Callable
from hashlib import blake2s

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.ciphers.modes import ECB
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from wakemap.replication import VERSION

NAME_BYTES, NONCE_BYTES, TAG_BYTES = 6, 10, 16
SHORT_NONCE_BYTES, _LOW_BYTES = 5, 3
SHORT_ENVELOPE_BYTES = SHORT_NONCE_BYTES + TAG_BYTES
_BLOCK_BYTES = 16
_PADDING = bytes(12 - NONCE_BYTES)
_MASKED_BITS = 126
"""Not the first two, which are 0 below craft 16,384. Frames of 0.6.0 begin otherwise."""


def _derive(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(SHA256(), 32, None, b"wakemap radio %d %s" % (VERSION, purpose)).derive(secret)


def craft_of(nonce: bytes) -> int:
    return int.from_bytes(nonce[:2])


def shortened(nonce: bytes) -> bytes:
    return nonce[:2] + nonce[-_LOW_BYTES:]


def completed(short: bytes, name: bytes, newest: int) -> bytes:
    """The nearest nonce of that boot, from the low half of its last counter."""
    turn = 1 << 8 * _LOW_BYTES
    number = newest + (int.from_bytes(short[2:]) - newest + turn // 2) % turn - turn // 2
    return name + (number % (1 << 32)).to_bytes(NONCE_BYTES - NAME_BYTES)


class Key:
    """A packet's `kind` is not sent, but it opens only as that kind."""

    def __init__(self, secret: bytes, purpose: bytes) -> None:
        self.secret = secret
        self._cipher = AESGCMSIV(_derive(secret, b"text of " + purpose))

    def seal(self, nonce: bytes, content: bytes, kind: bytes = b"") -> bytes:
        return self._cipher.encrypt(nonce + _PADDING, content, kind)

    def open(self, nonce: bytes, sealed: bytes, kind: bytes = b"") -> bytes | None:
        try:
            return self._cipher.decrypt(nonce + _PADDING, sealed, kind)
        except InvalidTag:
            return None


class Nonces:
    def __init__(self, craft: int, start: int) -> None:
        self._craft, self._start, self.taken = craft.to_bytes(2), start, 0
        self.last = self._craft + start.to_bytes(8)

    def take(self) -> bytes:
        self.taken += 1
        self.last = self._craft + ((self._start + self.taken) % (1 << 64)).to_bytes(8)
        return self.last

    def is_among_last(self, count: int, counter: int, modulus: int) -> bool:
        return (self._start + self.taken - counter) % modulus < min(count, self.taken)


def _quarter(block: bytes) -> bytes:
    return (int.from_bytes(block) >> _MASKED_BITS).to_bytes()


def _walk(permute: Callable[[bytes], bytes], block: bytes) -> bytes:
    """Cycle walking: a permutation of the blocks that begin with the same two bits."""
    quarter = _quarter(block)
    while _quarter(block := permute(block)) != quarter:
        pass
    return block


class Mask:
    def __init__(self, secret: bytes) -> None:
        self._key, block = _derive(secret, b"mask"), Cipher(AES(_derive(secret, b"head")), ECB())
        self._encrypt, self._decrypt = block.encryptor().update, block.decryptor().update

    def _mixed(self, head: bytes, rest: bytes) -> bytes:
        digest = blake2s(_quarter(head) + rest, key=self._key, digest_size=_BLOCK_BYTES).digest()
        mixed = int.from_bytes(head) ^ int.from_bytes(digest) % (1 << _MASKED_BITS)
        return mixed.to_bytes(_BLOCK_BYTES)

    def put_on(self, packet: bytes) -> bytes:
        head, rest = packet[:_BLOCK_BYTES], packet[_BLOCK_BYTES:]
        return _walk(self._encrypt, self._mixed(head, rest)) + rest

    def take_off(self, packet: bytes) -> bytes:
        if len(packet) < SHORT_ENVELOPE_BYTES:
            raise ValueError("it is no craft of this release")
        head, rest = packet[:_BLOCK_BYTES], packet[_BLOCK_BYTES:]
        return self._mixed(_walk(self._decrypt, head), rest) + rest
