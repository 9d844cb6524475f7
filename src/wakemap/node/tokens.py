"""The two opaque strings that a craft hands out: read tokens and feed ids.

Both carry a checksum keyed to the fleet. One that proves a craft's disk to be old makes it stop
answering, so a mistyped one, or one from another fleet, must not pass.
"""

import base64
import hmac
from collections.abc import Mapping
from itertools import accumulate, pairwise

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.replication import FeedId, Term

_FORMAT = b"\1"
_CHECK_BYTES = 8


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

    def token(self, version: Mapping[int, int]) -> str:
        streams = sorted(version)
        gaps = [b - a for a, b in pairwise((0, *streams))]
        return self._seal(b"token", rice.pack(gaps, [version[s] for s in streams]))

    def version(self, tokens: str) -> dict[int, int]:
        """What all of the comma-separated tokens cover."""
        version: dict[int, int] = {}
        for token in filter(None, map(str.strip, tokens.split(","))):
            stream_gaps, counts = rice.unpack(self._open(b"token", token), 2)
            covered = dict(zip(accumulate(stream_gaps), counts, strict=True))
            smaller, version = sorted((covered, version), key=len)
            version |= {s: n for s, n in smaller.items() if n > version.get(s, 0)}
        return version

    def feed_name(self, feed: FeedId) -> str:
        term = feed.term
        content = msgpack.encode(
            (feed.stream, term.keepers, feed.epoch, feed.serial, term.epoch, term.voters)
        )
        return self._seal(b"feed", content)

    def feed(self, name: str) -> FeedId:
        stream, keepers, epoch, serial, *rest = msgpack.decode(self._open(b"feed", name))
        opened_in, voters = rest or (epoch, keepers)  # Releases 0.1.0 and 0.2.0 had no terms.
        return FeedId(stream, epoch, serial, Term(opened_in, tuple(keepers), tuple(voters)))
