"""What a craft must find on its disk after a crash, as records by key.

    state       the epoch of its last card, and whether it doubts its disk
    roster      the newest signed roster
    lives       the roll calls that it has heard of: see `lives`
    last        the stream that it last wrote to
    own/S       the newest summary of its own stream S
    floor/S     the newest published one, which holds every batch of S that it has called saved.
                Empty if an older release left that open
    kept/S      as a keeper of S: the lowest epoch that it takes, the summary that it holds, and a
                leap back to the last one that it knows to be published
    .../S/I     the I-th batch after the summary in one of those three, as an `Advance`
    told/S      the version that it holds, if it was asked to note that as published: see `saves`
    bids/S      as a voter of S: the terms that it knows of
    heir/S      a summary that absorbed streams, which it has forgotten and takes no part in.
                It may be their only copy after a power cut
    absorbed/C  all such streams of craft C, unless one heir names them
    fences      by craft, the stream below which it has resigned from every first term
    estate/S    a summary whose origin or a keeper is retired: see `estate`
    ended/I, runs/I  its old feeds: see `history`
    place       where this ledger lies, to tell it from a copy; opaque here
    heard/I     the replica's steps since the checkpoint: see `heard`
    model/...   the learners' logs and checkpoints, which are opaque here
    retained/.. its latest rows, for a late discard, likewise
    marks/I     the AIS reports that it knows to be counted, likewise

An empty record is deleted. A ledger without `state` is a lost disk. Other craft's summaries are in
the checkpoint instead.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Any

from msgspec import Struct, msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.saving.history import History
from wakemap.replication.state.landmarks import after_leap, leap
from wakemap.replication.state.registers import (
    Advance,
    Codec,
    Life,
    SignedRoster,
    Summary,
    Term,
    Version,
    Whole,
)
from wakemap.replication.state.streams import NONE_ABSORBED, Absorbed, Tombstones, owner

_MOST_ADVANCES = 32
"""Between two whole summaries on disk. A whole is 30 times the bytes, and 3 times the work."""


class Standing(Struct, frozen=True):
    card_epoch: int = 0
    in_doubt: bool = False
    call: int | None = None
    """The nonce of the roll call that will end the doubt."""
    informed: bool = True
    """Unless it has never heard from a craft that knows the fleet's rounds."""
    concluded: int | None = None
    """The last roll call that all answered."""
    round: int = 0
    """The greatest that any craft knew of then."""
    era: int = 0
    """The round with which the fleet began again from copies. See `roll`."""
    whole_after: dict[int, tuple[int, int]] = {}
    """By craft, the last stream and epoch that an earlier disk of this one may have known."""
    on_trial: bool = False
    """It is a copy, and has yet to hear whether the fleet has gone on without it. See `trial`."""
    copy_epoch: int = 0
    """Of the last card before that."""
    aside: frozenset[int] = frozenset()
    """The craft whose registers are of no use in the checkpoint from before that."""
    unasked: frozenset[int] = frozenset()
    """The retired craft that its last roll call skipped, and that had yet to hand over."""
    is_copy: bool = False
    """Its doubt is only that its disk is a copy, of one that was not in doubt."""


class Memory(Struct, frozen=True):
    """See `lives`."""

    sure: bool = False
    settled: bool = False
    lives: dict[int, Life] = {}


class _Kept(Struct, array_like=True):
    lowest: int
    held: Whole | None
    back: bytes = b""


def provisioned() -> dict[str, bytes]:
    """The records of a craft that has never run."""
    return {"state": msgpack.encode(Standing(informed=False))}


def _advance(codec: Codec, old: Summary, new: Summary) -> bytes:
    """Empty unless one batch leads exactly to `new`."""
    with suppress(ValueError):
        if new.feeds and new.version == (old.epoch, old.n + 1):
            advance = codec.advance(old, new)
            return msgpack.encode(advance) if codec.advanced(old, advance) == new else b""
    return b""


class Ledger:
    """The attributes show each write at once; `Effects.when_durable` tells when it is safe."""

    def __init__(self, records: Mapping[str, bytes], io: Effects, codec: Codec) -> None:
        self._io = io
        self._codec = codec
        self.state = Standing(in_doubt=True)
        self.memory = Memory("state" in records, "state" in records)
        self.roster: SignedRoster | None = None
        self.last: int | None = None
        self.own: dict[int, Summary] = {}
        self.floors: dict[int, Summary | None] = {}
        self.kept: dict[int, tuple[int, Summary | None]] = {}
        self.published: dict[int, Summary] = {}
        """Of the streams that it keeps. After a power cut, they are newer than the checkpoint."""
        self.bids: dict[int, tuple[Term, ...]] = {}
        self.absorbed = Tombstones()
        self.heirs: list[Summary] = []
        """As this boot found them, until the replica has taken them."""
        self.fences: dict[int, int] = {}
        self.history = History(io)
        self._told: dict[int, None] = {}
        self._estate: dict[str, bytes] = {}
        self._heard: list[str] = []
        """Both as this boot found them."""
        self._advances = Counter[str]()
        """By a summary's record, how many follow it."""
        self._last: tuple[Summary | None, Summary | None, bytes] = None, None, b""
        for key, value in sorted(records.items()):
            match key.split("/"):
                case ["state"]:
                    self.state = msgpack.decode(value, type=Standing)
                case ["lives"]:
                    self.memory = msgpack.decode(value, type=Memory)
                case ["roster"]:
                    self.roster = codec.read_roster(value)
                case ["last"]:
                    self.last = msgpack.decode(value, type=int | None)
                case ["own", stream]:
                    self.own[int(stream)] = codec.read_summary(msgpack.decode(value, type=Whole))
                case ["floor", stream]:
                    whole = msgpack.decode(value, type=Whole | None)
                    self.floors[int(stream)] = codec.read_summary(whole) if whole else None
                case ["bids", stream]:
                    self.bids[int(stream)] = msgpack.decode(value, type=tuple[Term, ...])
                case ["kept", stream]:
                    self._read_kept(int(stream), msgpack.decode(value, type=_Kept))
                case ["own" | "floor" | "kept" as kind, stream, _]:
                    self._read_advance(kind, int(stream), msgpack.decode(value, type=Advance))
                case ["told", stream]:
                    held, self._told[int(stream)] = self.held(int(stream)), None
                    if held and held.version == msgpack.decode(value, type=Version):
                        self.published[held.key] = held.public()
                case ["absorbed", craft]:
                    self.absorbed[int(craft)] = msgpack.decode(value, type=Absorbed)
                case ["heir", _]:
                    self.heirs.append(codec.read_summary(msgpack.decode(value, type=Whole)))
                case ["ended", _]:
                    self.history.ended.read(value)
                case ["runs", _]:
                    self.history.runs.read(value)
                case ["fences"]:
                    self.fences = msgpack.decode(value, type=dict[int, int])
                case ["estate", *_]:
                    self._estate[key] = value
                case ["heard", *_]:
                    self._heard.append(key)
                case ["model" | "place" | "retained" | "marks", *_]:
                    pass
                case _:
                    raise ValueError(f"an unknown record {key!r}")
        self._synced = {stream: floor.n for stream, floor in self.floors.items() if floor}
        self._heirs = {heir.key: heir.absorbed for heir in self.heirs}
        for heir in self.heirs:
            self.absorbed[owner(heir.key)] |= heir.absorbed
        self.by_stream: list[dict[int, Any]] = [self.own, self.floors, self.kept, self.bids]
        """The tables that `forget` clears. Other parts add theirs."""
        self.by_stream += self.published, self._synced, self._heirs, self._told

    def _read_kept(self, stream: int, kept: _Kept) -> None:
        held = self._codec.read_summary(kept.held) if kept.held else None
        self.kept[stream] = kept.lowest, held
        if held and kept.back and (published := after_leap(self._codec, held.public(), kept.back)):
            self.published[stream] = published

    def _read_advance(self, kind: str, stream: int, advance: Advance) -> None:
        self._advances[f"{kind}/{stream}"] += 1
        if kind == "kept":
            lowest, old = self.kept[stream]
        else:
            old = (self.own if kind == "own" else self.floors)[stream]
        if not (old and (new := self._codec.advanced(old, advance))):
            raise ValueError(f"a batch that does not follow {kind}/{stream}")
        if kind == "kept":
            self.kept[stream], self.published[stream] = (lowest, new), old.public()
        else:
            (self.own if kind == "own" else self.floors)[stream] = new

    def take_estate(self) -> dict[str, bytes]:
        records, self._estate = self._estate, {}
        return records

    def held(self, stream: int) -> Summary | None:
        return self.kept.get(stream, (0, None))[1]

    def put_state(self, state: Standing) -> None:
        self.state = state
        self._io.write("state", msgpack.encode(state))

    def put_memory(self, memory: Memory) -> None:
        self.memory = memory
        self._io.write("lives", msgpack.encode(memory))

    def put_roster(self, roster: SignedRoster) -> None:
        self.roster = roster
        self._io.write("roster", roster.signed)

    def put_last(self, stream: int | None) -> None:
        if stream != self.last:
            self.last = stream
            self._io.write("last", msgpack.encode(stream))

    def _replace(self, key: str, value: bytes) -> None:
        self._io.write(key, value)
        for index in range(self._advances.pop(key, 0)):
            self._io.write(f"{key}/{index:02}", b"")

    def _append(self, key: str, old: Summary | None, new: Summary) -> bool:
        """Writes only the batch between them, if there is one."""
        if not old or self._advances[key] == _MOST_ADVANCES:
            return False
        if self._last[:2] != (old, new):  # An own batch is written twice.
            self._last = old, new, _advance(self._codec, old, new)
        if record := self._last[2]:
            self._io.write(f"{key}/{self._advances[key]:02}", record)
            self._advances[key] += 1
        return bool(record)

    def _put_summary(self, kind: str, old: Summary | None, new: Summary) -> None:
        if not self._append(key := f"{kind}/{new.key}", old, new):
            self._replace(key, msgpack.encode(self._codec.whole(new)))

    def put_own(self, summary: Summary) -> None:
        self._put_summary("own", self.own.get(summary.key), summary)
        self.own[summary.key] = summary

    def put_floor(self, published: Summary) -> None:
        stream = published.key
        own, floor = self.own[stream], self.floors.get(stream)
        if floor is None and stream in self.floors and published.version < own.version:
            return
        if floor is None or floor.version < published.version:
            new = self.floors[stream] = own if own.version == published.version else published
            self._put_summary("floor", floor, new)
            self.history.note(floor, new)
            self._io.when_durable(partial(self._on_synced, new))

    def _on_synced(self, floor: Summary) -> None:
        if floor.key in self.floors:
            self._synced[floor.key] = floor.n

    def may_say_saved(self, stream: int, n: int) -> bool:
        """Whether a boot from this disk would count batch `n` without anybody's help."""
        return self._synced.get(stream, 0) >= n

    def put_published(self, held: Summary) -> None:
        self.published[held.key] = held.public()
        self._told[held.key] = None
        self._io.write(f"told/{held.key}", msgpack.encode(held.version))

    def put_bids(self, stream: int, terms: tuple[Term, ...]) -> None:
        if terms != self.bids.get(stream):
            self.bids[stream] = terms
            self._io.write(f"bids/{stream}", msgpack.encode(terms))

    def raise_fences(self, streams: Mapping[int, int]) -> None:
        higher = {craft: s for craft, s in streams.items() if s > self.fences.get(craft, 0)}
        if higher:
            self.fences |= higher
            self._io.write("fences", msgpack.encode(self.fences))

    def forget(self, heir: Summary) -> None:
        """Replaces all records of the streams that it has absorbed by itself."""
        craft, absorbed = owner(heir.key), heir.absorbed
        had = self._heirs.get(heir.key, NONE_ABSORBED)
        if had | absorbed != had and not self.absorbed.cover(heir.key):
            self._heirs[heir.key] = absorbed
            self._io.write(f"heir/{heir.key}", msgpack.encode(self._codec.whole(heir)))
        if self.absorbed.lack(craft, absorbed):
            self.absorbed[craft] |= absorbed
            self._drop(self.absorbed.cover)
            in_heir = self._heirs.get(heir.key) == self.absorbed[craft]
            tombstone = b"" if in_heir else msgpack.encode(self.absorbed[craft])
            self._io.write(f"absorbed/{craft}", tombstone)

    def _drop(self, is_gone: Callable[[int], bool]) -> None:
        for stream in filter(is_gone, sorted({*chain(*self.by_stream)})):
            for table in self.by_stream:
                table.pop(stream, None)
            for kind in ("own", "floor", "kept", "told", "bids", "heir"):
                self._replace(f"{kind}/{stream}", b"")

    def set_aside(self, crafts: Collection[int], me: int) -> None:
        """Leaves no more of their streams than an empty disk has."""
        if not crafts:
            return
        self._drop(lambda stream: owner(stream) in crafts)
        for craft in sorted(self.absorbed.keys() & {*crafts}):
            del self.absorbed[craft]
            self._io.write(f"absorbed/{craft}", b"")
        self.fences = {craft: its for craft, its in self.fences.items() if craft not in crafts}
        self._io.write("fences", msgpack.encode(self.fences))
        estate = [key for key in self._estate if owner(int(key.split("/")[1])) in crafts]
        for key in (*estate, *self._heard):
            self._estate.pop(key, None)
            self._io.write(key, b"")
        if me in crafts:
            self.history.clear()

    def put_kept(self, stream: int, lowest: int, held: Summary | None) -> None:
        """A term's writer folds a batch only once the one before it is published."""
        was, before = self.kept.get(stream, (0, None))
        if stream in self._told and held is not before:
            del self._told[stream]
            self._io.write(f"told/{stream}", b"")
        if before and held and before.epoch == held.epoch and before.n < held.n:
            self.published[stream] = before.public()
        self.kept[stream], published = (lowest, held), self.published.get(stream)
        if held and was == lowest and self._append(f"kept/{stream}", before, held):
            return
        back = leap(self._codec, held.public(), published) if held and published else b""
        record = _Kept(lowest, self._codec.whole(held) if held else None, back)
        self._replace(f"kept/{stream}", msgpack.encode(record))
