"""Consistent snapshots of some readings: the counts and the bodies that one reply is made from."""

import zlib
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property, lru_cache
from hashlib import blake2b
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct, msgpack

from wakemap import model
from wakemap.node.reading.tokens import Tokens
from wakemap.replication import Reading, craft_name, stream_name
from wakemap.roster import Roster

_TOKENS_REMEMBERED = 16
_T = TypeVar("_T")

name_of = lru_cache(1 << 14)(stream_name)
_craft_name = lru_cache(1 << 14)(craft_name)
_encode = msgpack.Encoder(order="sorted").encode


def _discards_in(roster: Roster) -> dict[int, int]:
    """Generations above 0, by craft."""
    if not (discards := roster.discards):
        return {}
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
    return int.from_bytes(blake2b(_encode(content), digest_size=16).digest())


class _Share(Struct, gc=False):
    """What one craft adds to a snapshot."""

    reading: Reading
    version: dict[str, int]
    bodies: dict[str, bytes]
    unsettled: int
    rows: int
    hash: int

    @classmethod
    def of(cls, craft: int, reading: Reading) -> "_Share":
        version = {name_of(stream): n for stream, n in reading.version.items()}
        bodies, unsettled = bodies_of(craft, reading), unsettled_in(reading)
        sums = {name: zlib.crc32(body) for name, body in bodies.items()}
        counts = version, finished(reading), reading.repeats
        content = counts, sums, unsettled, reading.is_coarse, reading.leaves_out
        rows = sum(map(model.measurements, bodies.values()))
        return cls(reading, version, bodies, unsettled, rows, _hash(content))


@dataclass(frozen=True)
class Snapshot:
    serial: int
    fields: dict[str, Any]
    """`version`, `finished`, `repeats`, `token` and `digest`, which every read returns; and
    `left_out`, if any batch may be."""
    bodies: dict[str, bytes]
    roster: Roster
    rows: int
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


def _remove(entries: dict[_T, Any], keys: Iterable[_T]) -> None:
    for key in keys:
        del entries[key]


class Snapshots:
    """Makes each from the last. Its work is by the craft that have moved since."""

    def __init__(self, tokens: Tokens, release: str) -> None:
        self._tokens, self._digest = tokens, _hash(release)
        self._shares: dict[int, _Share] = {}
        self._rows = self._unsettled = 0
        self._flawed: dict[int, Reading] = {}
        """The few that have repeats, or have lost something."""
        self._tips: dict[int, int] = {}
        self._version: dict[str, int] = {}
        self._bodies: dict[str, bytes] = {}
        self._finished: dict[str, dict[str, int]] = {}
        self._own_tokens: deque[str] = deque(maxlen=_TOKENS_REMEMBERED)
        self.last: Snapshot | None = None

    def _add(self, share: _Share, sign: int) -> None:
        self._digest += sign * share.hash
        self._rows += sign * share.rows
        self._unsettled += sign * share.unsettled

    def _take_in(self, craft: int, readings: Mapping[int, Reading]) -> None:
        if old := self._shares.pop(craft, None):
            self._add(old, -1)
            _remove(self._tips, old.reading.token)
            _remove(self._version, old.version)
            _remove(self._bodies, old.bodies)
            self._finished.pop(_craft_name(craft), None)
            self._flawed.pop(craft, None)
        if (reading := readings.get(craft)) and reading.batches:
            share = self._shares[craft] = _Share.of(craft, reading)
            self._add(share, 1)
            self._tips |= reading.token
            self._version |= share.version
            self._bodies |= share.bodies
            if earlier := finished(reading):
                self._finished[_craft_name(craft)] = earlier
            if reading.repeats or reading.unmapped_rows or reading.is_coarse or reading.leaves_out:
                self._flawed[craft] = reading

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
        digest, flawed = self._digest, sorted(self._flawed.items())
        self._own_tokens.append(token := self._tokens.token(self._tips, _discards_in(roster)))
        if roster.discards or roster.pattern_names:  # All else in it leaves answers alone.
            digest += _hash((roster.discards or {}, roster.pattern_names))
        fields = {
            "version": self._version.copy(),
            "finished": self._finished.copy(),
            "repeats": sum(its.repeats for _, its in flawed),
            "token": token,
            "digest": f"{digest % (1 << 128):032x}",
        }
        if left_out := [roster.name(craft) for craft, its in flawed if its.leaves_out]:
            fields["left_out"] = left_out
        off_map = {craft: its.unmapped_rows for craft, its in flawed if its.unmapped_rows}
        retired = (self._shares[craft] for craft in roster.retired if craft in self._shares)
        self.last = Snapshot(
            serial=self.last.serial + 1 if self.last else 0,
            fields=fields,
            bodies=self._bodies.copy(),
            roster=roster,
            rows=self._rows,
            holding_back=self._unsettled - sum(its.unsettled for its in retired),
            is_whole=not (self._unsettled or off_map),
            off_map=off_map,
            coarse=[craft for craft, its in flawed if its.is_coarse],
            changes=changes,
        )
        return self.last
