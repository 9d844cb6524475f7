"""What a station asks of an archive and what it is told.

A bundle holds no API key and no authority for TLS. So over HTTP each message is signed by the
member that wrote it, and encrypted under a secret of the fleet's bundles.
"""

import hmac
import os
from typing import NamedTuple, TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec import Struct, msgpack

from wakemap.credentials import Bundle, sign, verify
from wakemap.history.tally import Label, Position, Span

PATH, MEDIA_TYPE = "/v1/tallies", "application/octet-stream"
_NONCE_BYTES = 12
_T = TypeVar("_T", "TallyRequest", "TallyReply")


class Cursor(NamedTuple):
    """A member of release 0.9.0 reads no spans, and writes none. It pages by this instead."""

    archive: bytes = b""
    serial: int = 0
    name: bytes = b""

    @classmethod
    def at(cls, position: Position) -> "Cursor":
        return cls(b"stream", position[1], position[0].to_bytes(8))

    @property
    def position(self) -> Position | None:
        return (int.from_bytes(self.name), self.serial) if self.archive == b"stream" else None


class TallyRequest(Struct, array_like=True, tag=0):
    to: int
    nonce: bytes
    after: Cursor
    only_labels: bool = False
    with_drafts: bool = False
    """Only release 0.9.0 heeds it."""
    wanted: list[Span] | None = None


class TallyReply(Struct, array_like=True, tag=1):
    nonce: bytes
    cursor: Cursor
    has_more: bool
    tallies: list[bytes]
    labels: list[Label]
    is_short_of_room: bool
    rest: list[Span] = []
    """What is left of the spans, if it `has_more`."""
    holder: int = 0


def _cipher(bundle: Bundle) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(hmac.digest(bundle.token_secret, b"wakemap tallies", "sha256"))


def sealed(bundle: Bundle, message: TallyRequest | TallyReply) -> bytes:
    signed = bundle.certificate, sign(bundle.private_key, b"message", msgpack.encode(message))
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + _cipher(bundle).encrypt(nonce, msgpack.encode(signed), None)


def opened(bundle: Bundle, data: bytes, kind: type[_T]) -> tuple[int, _T]:
    """With the member that wrote it. Raises ValueError unless it is one of this fleet."""
    try:
        plain = _cipher(bundle).decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], None)
    except InvalidTag:
        raise ValueError("it is not of this fleet") from None
    certificate, signed = msgpack.decode(plain, type=tuple[bytes, bytes])
    member, key = bundle.open_certificate(certificate)
    return member, msgpack.decode(verify(key, b"message", signed), type=kind)
