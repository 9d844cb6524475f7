"""The two opaque strings that a craft hands out: read tokens and feed ids.

Both carry a checksum keyed to the fleet. One that proves a craft's disk to be old makes it stop
answering, so a mistyped one, or one from another fleet, must not pass.

A token of several streams must fit a header, so it gives each a short name: its craft, and 16 of
its 40 random bits. A checksum of the full names tells the reader whether it has the very same ones.
"""

import base64
import hmac
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, chain, combinations, groupby, islice, pairwise, product

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.replication import FeedId, Term, owner

_FORMAT = b"\1"
_CHECK_BYTES = 8
_MOST_READINGS = 64
_NOBODYS_STREAM = (1 << 56) - 1


def _short(stream: int) -> int:
    return owner(stream) << 16 | stream >> 16 & 0xFFFF


def _pack(names: Sequence[int], counts: Sequence[int]) -> bytes:
    return rice.pack([b - a for a, b in pairwise((0, *names))], counts)


def _readings(names: list[int], named: Mapping[int, list[int]]) -> Iterator[list[int]]:
    yield [named[name][0] for name in names]  # The only one, unless streams share a name.
    choices = (combinations(named[name], len([*run])) for name, run in groupby(names))
    yield from ([*chain.from_iterable(reading)] for reading in product(*choices))


class Tokens:
    """What cannot be read raises ValueError."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._named = 0, dict[int, list[int]]()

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
        if len(version) <= 1:
            return self._seal(b"token", _pack([*version], [*version.values()]))
        named = sorted((_short(stream), stream) for stream in version)
        packed = _pack([name for name, _ in named], [version[stream] for _, stream in named])
        return self._seal(b"short", self._names_check(s for _, s in named) + packed)

    def version(self, tokens: str, known: Collection[int]) -> dict[int, int]:
        """What all of the comma-separated tokens cover. `known` is the reader's streams.

        For a stream that is not among them, the result may hold a made-up one of the same craft.
        """
        version: dict[int, int] = {}
        for token in filter(None, map(str.strip, tokens.split(","))):
            smaller, version = sorted((self._covered(token, known), version), key=len)
            version |= {s: n for s, n in smaller.items() if n > version.get(s, -1)}
        return version

    def _names_check(self, streams: Iterable[int]) -> bytes:
        return self._check(b"names", msgpack.encode(list(streams)))

    def _covered(self, token: str, known: Collection[int]) -> dict[int, int]:
        try:
            content = self._open(b"short", token)
        except ValueError:
            gaps, counts = rice.unpack(self._open(b"token", token), 2)
            return dict(zip(accumulate(gaps), counts, strict=True))
        gaps, counts = rice.unpack(content[_CHECK_BYTES:], 2)
        names, named = list(accumulate(gaps)), self._by_short_name(known)
        if unknown := [name for name in names if name not in named]:
            return {name << 16 & 0xFFFF0000 | name >> 16: 1 for name in unknown}
        for streams in islice(_readings(names, named), _MOST_READINGS):
            if self._names_check(streams) == content[:_CHECK_BYTES]:
                return dict(zip(streams, counts, strict=True))
        return {_NOBODYS_STREAM: 1}

    def _by_short_name(self, known: Collection[int]) -> dict[int, list[int]]:
        if self._named[0] != len(known):  # A craft never forgets a stream.
            named = defaultdict(list)
            for stream in sorted(known):
                named[_short(stream)].append(stream)
            self._named = len(known), dict(named)
        return self._named[1]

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
