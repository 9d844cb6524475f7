"""Pattern ids that last.

A new pattern is named by a hash of the oldest stamp among its pieces (see `learn.stamps`). Now and
then each origin *adopts* the ids that the fleet's map gives its pieces, and publishes them. From
then on a pattern is named by the vote of its traffic, so no single piece can carry its id away.

A harbour's routes merge and part again, as traffic turns their near ties. So a piece in disorder
keeps an id that has become its pattern's alias, and a route that parts again has its old id back.
"""

import base64
import hashlib
from collections.abc import Iterator
from functools import lru_cache
from itertools import islice

import numpy as np

from wakemap.model.fuse.census import Census
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn import stamps
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.settings import join as settings

MAX_ALIASES = 8
ADOPT_EVERY_S, _YOUNG_S, _EARLY_S = 600, 120, 6
_FEW_STREAMS = 48
_ID_BYTES = 5


class Names:
    """Numbers the listed groups, oldest first, and names them. Here an id is a 40-bit integer."""

    def __init__(self, census: Census, pieces: Pieces, groups: Ints) -> None:
        """`groups` is each piece's listed group, or -1."""
        self._parts = census
        listed = np.flatnonzero(groups >= 0)
        records = census.records[["tag", "tag_bytes"]]
        high, low = np.ascontiguousarray(records["tag"]).view(">u8").reshape(-1, 8).T[:2]
        at = pieces.at[listed]
        listed = listed[np.lexsort((low[at], high[at], records["tag_bytes"][at] == 0))]
        found, oldest = np.unique(groups[listed], return_index=True)
        index = np.full(len(groups) + 1, -1)
        index[found[np.argsort(oldest)]] = np.arange(len(found))
        self.labels = index[groups]
        """Each piece's pattern, or -1."""
        by_age = listed[np.argsort(self.labels[listed], kind="stable")]
        bounds = np.bincount(self.labels[by_age]).cumsum()
        self.members = np.split(by_age, bounds)[:-1]
        """Each pattern's pieces, oldest first."""
        self._components = [pieces.at[own] for own in self.members]

        adopted, votes = pieces.adopted[by_age], census.records["count"][pieces.at[by_age]] + 1.0
        own = np.array([next(self._given(k)) for k in range(len(found))], np.int64)
        choice = np.where(adopted > 0, adopted, own[self.labels[by_age]])
        # Until its first batch since 0.2.0, a piece follows the oldest, whose stream is renamed.
        is_renamed = np.array([*map(_has_round, census.keys)], bool)[pieces.stream]
        led = (pieces.adopted * is_renamed)[[its[0] for its in self.members]][self.labels[by_age]]
        choice = np.where(~is_renamed[by_age] & (adopted == 0) & (led > 0), led, choice)
        votes = np.where(adopted > 0, votes, settings.NEWCOMERS * votes)
        ballots, ballot = np.unique(np.c_[self.labels[by_age], choice], axis=0, return_inverse=True)
        self._keeps = pieces.disorder >= 0.5
        is_senior = (choice == own[self.labels[by_age]]) & ~self._keeps[by_age]
        weighted = np.bincount(ballot.ravel(), votes * np.where(is_senior, settings.SENIORITY, 1))
        votes = np.bincount(ballot.ravel(), votes)
        self._holders: dict[int, int] = {}
        """Each id that was voted for, and the pattern that voted for it most."""
        for pattern, name in ballots[np.argsort(-votes, kind="stable")].tolist():
            self._holders.setdefault(name, pattern)
        self.ids = [0] * len(found)
        for pattern, name in ballots[np.argsort(-weighted, kind="stable")].tolist():
            if self._holders[name] == pattern and not self.ids[pattern]:
                self.ids[pattern] = name
        for pattern in [k for k, name in enumerate(self.ids) if not name]:  # The lesser of a split.
            self.ids[pattern] = next(n for n in self._given(pattern) if n not in self._holders)
            self._holders[self.ids[pattern]] = pattern

    def aliases(self, pattern: int) -> list[int]:
        """Some of the other ids that resolve to it: those that were adopted, then the oldest."""
        adopted = [name for name, k in self._holders.items() if k == pattern]
        stamped = islice(self._stamped(pattern), MAX_ALIASES + 1)
        every = adopted + [name for name in stamped if name not in self._holders]
        return [name for name in every if name != self.ids[pattern]][:MAX_ALIASES]

    def holder(self, name: int) -> int | None:
        """The pattern that has this id, or voted for it most."""
        return self._holders.get(name)

    def to_adopt(self, piece: int, adopted: int) -> int:
        """The id that a piece should carry, given the one that it does."""
        pattern = self.labels[piece]
        stays = pattern < 0 or (self._keeps[piece] and self.holder(adopted) == pattern)
        return adopted if stays else self.ids[pattern]

    def _stamped(self, pattern: int) -> Iterator[int]:
        for at in self._components[pattern]:
            yield from _stamps(self._parts, at)

    def _given(self, pattern: int) -> Iterator[int]:
        """Ids that a pattern may take, without end. A lone ferry's pieces have no stamp."""
        yield from self._stamped(pattern)
        yield from _unstamped(self._parts, self._components[pattern][0])


def carriers(census: Census, pieces: Pieces) -> dict[int, int]:
    """Every id that a piece could have given a pattern or has adopted, with the largest such."""
    found: dict[int, int] = {}
    for piece in np.argsort(census.records["count"][pieces.at], kind="stable").tolist():
        at, adopted = pieces.at[piece], int(pieces.adopted[piece])
        own = *_stamps(census, at), *islice(_unstamped(census, at), 2), adopted
        found |= dict.fromkeys(filter(None, own), piece)
    return found


def _stamps(census: Census, at: int) -> Iterator[int]:
    for stamp in stamps.split(bodies.tag(census.records[at])):
        yield _hashed(stamp, census.keys[census.stream[at]])


def _unstamped(census: Census, at: int) -> Iterator[int]:
    name = int(census.records["id"][at])
    while True:
        yield (name := _hashed(name.to_bytes(_ID_BYTES), census.keys[census.stream[at]]))


def adoption_is_due(stream: str, body: bytes, before_t: float, t: float, streams: int = 1) -> bool:
    """Whether a batch of time `t`, after one of `before_t`, should carry `FleetMap.adoptions`.

    By the rows' time, so that a file's next day begins with one however fast it is fed, and each
    stream has its own phase. A young map of large sectors has near ties that would flicker, so
    where there are few `streams`, and a fuse is cheap, the first two minutes have many.
    """
    phase, since_t = _hashed(b"", stream), int(bodies.header(body)["since_t"])
    ages_s = np.abs([before_t - since_t, t - since_t])
    turns = (ages_s - _YOUNG_S - phase % (ADOPT_EVERY_S - _YOUNG_S)) // ADOPT_EVERY_S
    early = (ages_s.clip(max=_YOUNG_S) - phase % _EARLY_S).clip(0) // _EARLY_S
    return bool(turns[0] != turns[1] or (1 < streams <= _FEW_STREAMS and early[0] != early[1]))


def _has_round(stream: str) -> bool:
    return "." in stream.rpartition("-")[2]


@lru_cache(maxsize=4096)
def _hashed(stamp: bytes, stream: str) -> int:
    """A stream with a round hands its pieces on to the next, so only its craft's name counts."""
    stream = stream.rpartition("-")[0] if _has_round(stream) else stream
    return int.from_bytes(hashlib.blake2s(stamp + stream.encode(), digest_size=_ID_BYTES).digest())


@lru_cache(maxsize=4096)
def text(name: int) -> str:
    return base64.b32encode(name.to_bytes(_ID_BYTES)).decode().lower()


def number(pattern_id: str) -> int:
    """The inverse of `text`. What is no id gives -1."""
    try:
        name = int.from_bytes(base64.b32decode(pattern_id.upper()))
    except ValueError:
        return -1
    return name if name < 1 << 8 * _ID_BYTES and text(name) == pattern_id else -1
