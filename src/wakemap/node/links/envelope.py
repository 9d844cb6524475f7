"""What surrounds every packet on a radio, in 18 bytes. No I/O.

    craft (2)   counter (8)   AES-256-CCM text   tag (8)

Craft and counter are the nonce, as address and packet number are in Wi-Fi's CCMP. Each boot draws
where its counter starts, so no disk can repeat one. The craft and the counter's high half are the
*boot's name*.

The craft is masked by a keyed hash of the counter. So a packet of another fleet or release seems to
come from a craft that does not exist, and nobody asks for its key.
"""

from contextlib import suppress
from hashlib import blake2s

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from wakemap.replication import VERSION

NAME_BYTES, NONCE_BYTES, TAG_BYTES = 6, 10, 8
ENVELOPE_BYTES = NONCE_BYTES + TAG_BYTES


def _derive(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(SHA256(), 32, None, b"wakemap radio %d %s" % (VERSION, purpose)).derive(secret)


def craft_of(nonce: bytes) -> int:
    return int.from_bytes(nonce[:2])


class Key:
    def __init__(self, secret: bytes, purpose: bytes) -> None:
        self.secret = secret
        self._cipher = AESCCM(_derive(secret, purpose), TAG_BYTES)

    def seal(self, nonce: bytes, content: bytes) -> bytes:
        return self._cipher.encrypt(nonce, content, None)

    def open(self, nonce: bytes, sealed: bytes) -> bytes | None:
        with suppress(InvalidTag):
            return self._cipher.decrypt(nonce, sealed, None)
        return None


class Nonces:
    def __init__(self, craft: int, start: int) -> None:
        self._craft, self._counter = craft.to_bytes(2), start
        self.last = self._craft + start.to_bytes(8)

    def take(self) -> bytes:
        self._counter = (self._counter + 1) % (1 << 64)
        self.last = self._craft + self._counter.to_bytes(8)
        return self.last


class Mask:
    def __init__(self, secret: bytes) -> None:
        self._key = _derive(secret, b"mask")

    def flip(self, packet: bytes) -> bytes:
        """Puts it on, or takes it off."""
        mask = blake2s(packet[2:NONCE_BYTES], key=self._key, digest_size=2).digest()
        return (craft_of(packet) ^ int.from_bytes(mask)).to_bytes(2) + packet[2:]
