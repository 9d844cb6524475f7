"""The packets on a radio that are no frames, and their signatures. See `group`. No I/O."""

from typing import Annotated

from msgspec import Meta, Struct, msgpack

from wakemap import credentials
from wakemap.credentials import SIGNATURE_BYTES, Bundle
from wakemap.node.links.envelope import craft_of


class Hello(Struct, array_like=True, tag=0):
    """It asks one boot for the fleet key, or answers with that, sealed for the pair."""

    to: bytes
    """A boot's name, or the whole nonce of its frame that drew this question. Empty for all."""
    public: bytes
    """This boot's X25519 key."""
    scope: bytes
    mark: bytes
    answer: bytes | None
    """Empty for a retired craft."""


class Page(Struct, array_like=True, tag=1):
    """A part of the roster, for all in range that lack a retirement."""

    checksum: int
    number: Annotated[int, Meta(ge=0, lt=256)]
    count: int
    data: bytes


class Signed(Struct, array_like=True, tag=0):
    certificate: bytes
    signature: bytes
    content: bytes

    @classmethod
    def by(cls, bundle: Bundle, nonce: bytes, said: Hello | Page) -> "Signed":
        content = msgpack.encode(said)
        signed = credentials.sign(bundle.private_key, b"aside", nonce + content)
        return cls(bundle.certificate, signed[:SIGNATURE_BYTES], content)

    def check(self, bundle: Bundle, nonce: bytes) -> None:
        signer, public = bundle.open_certificate(self.certificate)
        if signer != craft_of(nonce) or len(self.signature) != SIGNATURE_BYTES:
            raise ValueError("it signs for another craft")
        credentials.verify(public, b"aside", self.signature + nonce + self.content)


class Letter(Struct, array_like=True, tag=1):
    """What a retired craft hands over, or its receipt."""

    sealed: bytes
    """For a pair. It begins with the stamp of the letter that it answers at once, or zeros."""


decode = msgpack.Decoder(Signed | Letter).decode
decode_content = msgpack.Decoder(Hello | Page).decode
