"""The two opaque strings that a craft hands out: read tokens and feed ids.

Both carry a checksum keyed to the fleet. One that proves a craft's disk to be old makes it stop
answering, so a mistyped one, or one from another fleet, must not pass.

A token names each craft's last boot with its count, since that covers all that the boot went on
from. A discard changes answers but no count, so a second token after a comma has each discarded
craft's generation.

Release 0.3.0 gave each stream a short name: its craft, and 16 of its 40 random bits. A checksum of
the full names tells whether the reader has the very same ones, until some of them are finished.
"""

import base64
import hmac
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from itertools import accumulate, chain, combinations, groupby, islice, pairwise, product

from msgspec import msgpack

from wakemap.kernels import rice
from wakemap.replication import FeedId, joined, migrate, owner, split

_FORMAT = b"\1"
_CHECK_BYTES = 8  # No typing error passes, and no guess.
_MOST_READINGS = 64  # Enough for six short names that are each shared by two streams.
_NOBODYS_STREAM = (1 << 56) - 1


def _short(stream: int) -> int:
    return owner(stream) << 16 | stream >> 16 & 0xFFFF


def _readings(names: list[int], named: Mapping[int, list[int]]) -> Iterator[list[int]]:
    yield [named[name][0] for name in names]  # The only one, unless streams share a name.
    choices = (combinations(named[name], len([*run])) for name, run in groupby(names))
    yield from ([*chain.from_iterable(reading)] for reading in product(*choices))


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
        rows = sorted((owner(stream), *split(stream), n) for stream, n in version.items())
        crafts, *columns = zip(*rows, strict=True) if rows else [()] * 4
        gaps = [b - a for a, b in pairwise((0, *crafts))]
        return self._seal(b"rounds", rice.pack(gaps, *columns))

    def version(self, tokens: str, known: Collection[int]) -> dict[int, int]:
        """What all of the comma-separated tokens cover. `known` is the reader's streams.

        A generation is under `~craft`, as no stream is below 0. For a stream that is not among
        them, the result may hold a made-up one of the same craft.
        """
        version: dict[int, int] = {}
        for token in filter(None, map(str.strip, tokens.split(","))):
            smaller, version = sorted((self._covered(token, known), version), key=len)
            version |= {s: n for s, n in smaller.items() if n > version.get(s, -1)}
        return version

    def _covered(self, token: str, known: Collection[int]) -> dict[int, int]:
        with suppress(ValueError):
            gaps, rounds, serials, counts = rice.unpack(self._open(b"rounds", token), 4)
            return dict(zip(map(joined, accumulate(gaps), rounds, serials), counts, strict=True))
        with suppress(ValueError):  # Of one stream, or of releases 0.1.0 and 0.2.0.
            gaps, counts = rice.unpack(self._open(b"token", token), 2)
            return dict(zip(accumulate(gaps), counts, strict=True))
        with suppress(ValueError):
            discards = msgpack.decode(self._open(b"discards", token), type=dict[int, int])
            return {~key: least for key, least in discards.items() if key == owner(key)}
        return self._by_short_names(self._open(b"short", token), known)

    def _by_short_names(self, content: bytes, known: Collection[int]) -> dict[int, int]:
        gaps, counts = rice.unpack(content[_CHECK_BYTES:], 2)
        names, named = list(accumulate(gaps)), dict[int, list[int]]()
        for stream in sorted(stream for stream in known if not split(stream)[0]):
            named.setdefault(_short(stream), []).append(stream)
        if not named.keys() >= set(names):
            made_up = ([joined(name >> 16, 0, 1 << 16 | name & 0xFFFF)] for name in names)
            streams = [found[0] for found in map(named.get, names, made_up)]
            return dict(zip(streams, counts, strict=True))
        for streams in islice(_readings(names, named), _MOST_READINGS):
            if self._check(b"names", msgpack.encode(streams)) == content[:_CHECK_BYTES]:
                return dict(zip(streams, counts, strict=True))
        return {_NOBODYS_STREAM: 1}

    def feed_name(self, feed: FeedId) -> str:
        return self._seal(b"feed", msgpack.encode(feed))

    def feed(self, name: str) -> FeedId:
        match msgpack.decode(self._open(b"feed", name)):
            case stream, _, epoch, serial, *_:  # Up to release 0.6.0 it named its keepers too.
                return migrate.feed(stream, epoch, serial)
            case fields:
                return FeedId(*fields)
