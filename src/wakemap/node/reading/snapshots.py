"""Consistent snapshots of some readings: the counts and the bodies that one reply is made from."""

import zlib
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property, lru_cache
from hashlib import blake2b
from typing import Any, NamedTuple, TypeVar

from msgspec import msgpack

from wakemap import model
from wakemap.node.reading.tokens import Tokens
from wakemap.replication import Reading, craft_name, stream_name
from wakemap.roster import Roster

_TOKENS_REMEMBERED = 16
_T = TypeVar("_T")

name_of = lru_cache(1 << 14)(stream_name)


def _discards_in(roster: Roster) -> dict[int, int]:
    """Generations above 0, by craft."""
    discards = roster.discards or {}
    return {craft: discards[name] for craft, name in enumerate(roster.names) if name in discards}


def finished(reading: Reading) -> dict[str, int] | None:
    """None for a craft in its first round, before which there is nothing."""
    if reading.finished or reading.before > 1:
        return {"before": reading.before, "batches": reading.finished}
    return None


def unsettled_in(reading: Reading) -> int:
    return sum(not head.settled for head in reading.mapped if head.body)


def bodies_of(craft: int, reading: Reading) -> dict[str, bytes]:
    bodies = {name_of(head.stream): head.body for head in reading.mapped if head.body}
    if reading.unmapped_rows:
        bodies[craft_name(craft)] = model.only_counted(b"", reading.unmapped_rows)
    return bodies


class Sources(NamedTuple):
    """What a map is fused from."""

    bodies: dict[str, bytes]
    generations: dict[str, int]
    """Of the streams whose craft were discarded."""

    @classmethod
    def of(cls, readings: Mapping[int, Reading | None], roster: Roster) -> "Sources":
        each = {c: bodies_of(c, its) for c, its in readings.items() if its and its.batches}
        discards = _discards_in(roster)
        return cls(
            {name: body for bodies in each.values() for name, body in bodies.items()},
            {name: discards[craft] for craft in discards.keys() & each for name in each[craft]},
        )


def _hash(content: object) -> int:
    return int.from_bytes(blake2b(msgpack.encode(content, order="sorted"), digest_size=16).digest())


@dataclass(frozen=True, slots=True)
class _Share:
    """What one craft adds to a snapshot."""

    reading: Reading
    version: dict[str, int]
    bodies: dict[str, bytes]
    unsettled: int
    is_coarse: bool
    hash: int

    @classmethod
    def of(cls, craft: int, reading: Reading) -> "_Share":
        version = {name_of(stream): n for stream, n in reading.version.items()}
        bodies, unsettled = bodies_of(craft, reading), unsettled_in(reading)
        sums = {name: zlib.crc32(body) for name, body in bodies.items()}
        counts = version, finished(reading), reading.repeats
        content = counts, sums, unsettled, reading.is_coarse, reading.leaves_out
        return cls(reading, version, bodies, unsettled, reading.is_coarse, _hash(content))


@dataclass(frozen=True)
class Snapshot:
    serial: int
    fields: dict[str, Any]
    """`version`, `finished`, `repeats`, `token` and `digest`, which every read returns; and
    `left_out`, if any batch may be."""
    bodies: dict[str, bytes]
    roster: Roster
    holding_back: int
    """How many streams have yet to be settled."""
    is_whole: bool
    """Whether the bodies have every row that they count in their cells."""
    off_map: dict[int, int]
    """By craft, the rows that are counted but are in no body, for want of a mend."""
    coarse: list[int]
    """The craft of which detail has been given up."""
    changes: int
    """So many of the replica's hold all that this shows."""

    @cached_property
    def totals(self) -> model.Totals | None:
        if not self.is_whole:
            return None
        # In one order at every craft, or the last digits would depend on which body came first.
        return sum(map(model.totals, sorted(self.bodies.values())), model.Totals())

    def batches(self) -> int:
        earlier = (its["batches"] for its in self.fields["finished"].values())
        return int(sum(self.fields["version"].values()) + sum(earlier) - self.fields["repeats"])

    def count(self) -> int:
        return sum(map(model.measurements, self.bodies.values()))


def _remove(entries: dict[_T, Any], keys: Iterable[_T]) -> None:
    for key in keys:
        del entries[key]


class Snapshots:
    """Makes each from the last, and from the craft that have moved since."""

    def __init__(self, tokens: Tokens, release: str) -> None:
        self._tokens, self._release_hash = tokens, _hash(release)
        self._shares: dict[int, _Share] = {}
        self._tips: dict[int, int] = {}
        self._version: dict[str, int] = {}
        self._bodies: dict[str, bytes] = {}
        self._finished: dict[str, dict[str, int]] = {}
        self._own_tokens: deque[str] = deque(maxlen=_TOKENS_REMEMBERED)
        self.last: Snapshot | None = None

    def _take_in(self, craft: int, readings: Mapping[int, Reading]) -> None:
        if old := self._shares.pop(craft, None):
            _remove(self._tips, old.reading.token)
            _remove(self._version, old.version)
            _remove(self._bodies, old.bodies)
            self._finished.pop(craft_name(craft), None)
        if (reading := readings.get(craft)) and reading.batches:
            share = self._shares[craft] = _Share.of(craft, reading)
            self._tips |= reading.token
            self._version |= share.version
            self._bodies |= share.bodies
            if earlier := finished(reading):
                self._finished[craft_name(craft)] = earlier

    def surely_covers(self, token: str) -> bool:
        """True for a token of the last few snapshots, which then need not be decoded."""
        return token in self._own_tokens

    def covers(self, version: Mapping[int, int]) -> bool:
        """Whether the last does. It may say no in doubt."""
        return all(self._tips.get(stream, 0) >= n for stream, n in version.items())

    def advance(
        self, crafts: Iterable[int], readings: Mapping[int, Reading], roster: Roster, changes: int
    ) -> Snapshot:
        for craft in crafts:
            self._take_in(craft, readings)
        shares = self._shares
        digest, discards = sum(share.hash for share in shares.values()), _discards_in(roster)
        self._own_tokens.append(token := self._tokens.token(self._tips, discards))
        if roster.discards or roster.labels:  # All else in a roster leaves answers alone.
            digest += _hash((roster.discards or {}, roster.pattern_names))
        fields = {
            "version": self._version.copy(),
            "finished": self._finished.copy(),
            "repeats": sum(share.reading.repeats for share in shares.values()),
            "token": token,
            "digest": f"{(digest + self._release_hash) % (1 << 128):032x}",
        }
        if left_out := sorted(craft for craft, its in shares.items() if its.reading.leaves_out):
            fields["left_out"] = [*map(roster.name, left_out)]
        self.last = Snapshot(
            serial=self.last.serial + 1 if self.last else 0,
            fields=fields,
            bodies=self._bodies.copy(),
            roster=roster,
            holding_back=sum(its.unsettled for c, its in shares.items() if c not in roster.retired),
            is_whole=not any(its.unsettled or its.reading.unmapped_rows for its in shares.values()),
            off_map={c: n for c, its in shares.items() if (n := its.reading.unmapped_rows)},
            coarse=sorted(craft for craft, its in shares.items() if its.is_coarse),
            changes=changes,
        )
        return self.last
