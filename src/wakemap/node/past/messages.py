"""What a station asks of an archive and what it is told.

A bundle holds no API key and no authority for TLS. So over HTTP each message is signed by the
member that wrote it, and encrypted under a secret of the fleet's bundles. A stolen craft has that,
so from format 9 a reply is also encrypted for the station that asked.
"""

import hmac
import os
from typing import NamedTuple, TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec import Struct, msgpack

from wakemap.credentials import Bundle, shared_secret, sign, verify
from wakemap.history.tally import Label, Position, Span

PATH, MEDIA_TYPE = "/v1/tallies", "application/octet-stream"
PRIVATE_FROM = 9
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


class _Envelope(Struct, array_like=True):
    certificate: bytes
    signed: bytes
    is_private: bool = False
    """Release 0.9.0 reads none that has this field."""


def _cipher(secret: bytes) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(hmac.digest(secret, b"wakemap tallies", "sha256"))


def _encrypted(secret: bytes, plain: bytes) -> bytes:
    return (nonce := os.urandom(_NONCE_BYTES)) + _cipher(secret).encrypt(nonce, plain, None)


def _decrypted(secret: bytes, data: bytes) -> bytes:
    try:
        return _cipher(secret).decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], None)
    except InvalidTag:
        raise ValueError("it is not of this fleet, or not for this member") from None


def _envelope(bundle: Bundle, data: bytes) -> _Envelope:
    return msgpack.decode(_decrypted(bundle.token_secret, data), type=_Envelope)


def sealed(bundle: Bundle, message: TallyRequest | TallyReply, answering: bytes = b"") -> bytes:
    """With the sealed request that it is `answering`, only the writer of that can open it."""
    signed = sign(bundle.private_key, b"message", msgpack.encode(message))
    if answering:
        _, key = bundle.open_certificate(_envelope(bundle, answering).certificate)
        signed = _encrypted(shared_secret(bundle.private_key, key), signed)
    envelope = bundle.certificate, signed, *[True] * bool(answering)
    return _encrypted(bundle.token_secret, msgpack.encode(envelope))


def opened(bundle: Bundle, data: bytes, kind: type[_T]) -> tuple[int, _T]:
    """With the member that wrote it. Raises ValueError unless it is one of this fleet."""
    envelope = _envelope(bundle, data)
    (member, key), signed = bundle.open_certificate(envelope.certificate), envelope.signed
    if envelope.is_private:
        signed = _decrypted(shared_secret(bundle.private_key, key), signed)
    return member, msgpack.decode(verify(key, b"message", signed), type=kind)
