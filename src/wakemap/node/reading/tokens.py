"""The opaque strings that a craft hands out: read tokens, feed ids and generations.

All carry a checksum keyed to the fleet. One that proves a craft's disk to be old makes it stop
answering, so a mistyped one, or one from another fleet, must not pass.

A token names each craft's last boot with its count, since that covers all that the boot went on
from. A discard changes answers but no count, so a second token after a comma has each discarded
craft's generation.
"""

import base64
import hmac
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate, pairwise

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.node.writing.received import Known
from wakemap.replication import FeedId, joined, migrate, owner, split

_FORMAT = b"\1"
_CHECK_BYTES = 8  # No typing error passes, and no guess.


@lru_cache(4)
def _columns(streams: frozenset[int]) -> tuple[Sequence[int], ...]:
    """The streams in order, the gaps between their craft, and their rounds and serials."""
    rows = sorted((owner(stream), *split(stream), stream) for stream in streams)
    crafts, rounds, serials, ordered = zip(*rows, strict=True) if rows else [()] * 4
    return ordered, [b - a for a, b in pairwise((0, *crafts))], rounds, serials


class Tokens:
    """What cannot be read raises ValueError."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret

    def _check(self, purpose: bytes, content: bytes) -> bytes:
        return hmac.digest(self._secret, purpose + content, "sha256")[:_CHECK_BYTES]

    def _seal(self, purpose: bytes, content: bytes) -> str:
        sealed = _FORMAT + content + self._check(purpose, _FORMAT + content)
        return base64.urlsafe_b64encode(sealed).rstrip(b"=").decode()

    def _open(self, purpose: bytes, text: str) -> bytes:
        sealed = base64.urlsafe_b64decode(text + "==")
        content, check = sealed[:-_CHECK_BYTES], sealed[-_CHECK_BYTES:]
        if content[:1] != _FORMAT or not hmac.compare_digest(check, self._check(purpose, content)):
            raise ValueError("not from this fleet")
        return content[1:]

    def token(self, version: Mapping[int, int], discards: Mapping[int, int] = {}) -> str:
        if discards:
            return f"{self.token(version)},{self._seal(b'discards', msgpack.encode(discards))}"
        if len(version) == 1:
            return self._seal(b"token", rice.pack(version.keys(), version.values()))
        streams, *columns = _columns(frozenset(version))
        return self._seal(b"rounds", rice.pack(*columns, [*map(version.__getitem__, streams)]))

    def version(self, tokens: str) -> dict[int, int]:
        """What all of the comma-separated tokens cover. A generation is under `~craft`, as no
        stream is below 0."""
        version: dict[int, int] = {}
        for token in filter(None, map(str.strip, tokens.split(","))):
            smaller, version = sorted((self._covered(token), version), key=len)
            version |= {s: n for s, n in smaller.items() if n > version.get(s, -1)}
        return version

    def _covered(self, token: str) -> dict[int, int]:
        with suppress(ValueError):
            gaps, rounds, serials, counts = rice.unpack(self._open(b"rounds", token), 4)
            return dict(zip(map(joined, accumulate(gaps), rounds, serials), counts, strict=True))
        with suppress(ValueError):  # The shorter form, for one stream.
            gaps, counts = rice.unpack(self._open(b"token", token), 2)
            return dict(zip(accumulate(gaps), counts, strict=True))
        discards = msgpack.decode(self._open(b"discards", token), type=dict[int, int])
        return {~key: least for key, least in discards.items() if key == owner(key)}

    def generation_text(self, known: Known) -> str:
        """A sensor tells the later of two by the number before the dot."""
        if not known.latest:
            return "0"
        return f"{known.latest}.{self._seal(b'generation', msgpack.encode(known))}"

    def known(self, generation_text: str) -> Known:
        if generation_text == "0":
            return Known()
        sealed = generation_text.partition(".")[2]
        return msgpack.decode(self._open(b"generation", sealed), type=Known)

    def feed_name(self, feed: FeedId, generation: int = 0) -> str:
        """`generation` is its craft's."""
        return self._seal(b"feed", msgpack.encode((*feed, generation) if generation else feed))

    def generation_of(self, feed_name: str) -> int:
        match msgpack.decode(self._open(b"feed", feed_name)):
            case _, _, int(generation):
                return generation
        return 0

    def feed(self, name: str) -> FeedId:
        match msgpack.decode(self._open(b"feed", name)):
            case stream, _, epoch, serial, *_:  # Up to release 0.6.0 it named its keepers too.
                return migrate.feed(stream, epoch, serial)
            case fields:
                return FeedId(*fields[:2])
