"""Brings what earlier releases stored to the present format.

Format 1 (0.1.0 and 0.2.0) had one body for each summary, so each becomes a settled one. Its keepers
were its voters. In format 2 (0.3.0) only cards differ: they had a field for AIS vessels. `whole`
and `records` bring those to format 5.

In format 5 (up to 0.6.0) a boot resumed a stream. `chained` makes each summary a head, with a link
for the stream and for each that it had absorbed. Every craft does so alike, so a version that two
of them hold stays one version.
"""

import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from random import Random

from msgspec import Raw, Struct, msgpack
from msgspec.structs import replace

from wakemap.replication.effects import Effects
from wakemap.replication.saving.ledger import Held, Ledger, OldFeed, Standing
from wakemap.replication.state import heard
from wakemap.replication.state.links import (
    ALL_FEEDS,
    FIRST_OLD_SERIAL,
    LAST_TERM,
    Chain,
    FeedId,
    Link,
)
from wakemap.replication.state.registers import ROSTER_KEY, Codec, Presence, Summary, Whole

_FEED_TABLE_SIZE = 64
_NEW_FEED, _NEW_TERM, _SETTLE, _ABSORB = 65, 66, 67, 70
_LASTING_NOTES = {12, 13, 17}  # A craft's health, its site, and who has handed over to it.
_KINDS = {
    "state", "lives", "last", "own", "floor", "kept", "told", "bids", "heir", "absorbed", "fences",
    "estate", "ended", "runs", "heard",
}  # fmt: skip
"""Of the records that `chained` replaces."""

Redo = Callable[[bytes], bytes]
"""From a stored body of format 1 to a stored body of today."""


def whole(old: Whole, redo: Redo, version: int = 1) -> Whole:
    if old.key < ROSTER_KEY and version == 2:
        fields = msgpack.decode(old.data)
        return Whole(old.key, old.epoch, old.n, msgpack.encode(fields[:3] + fields[4:]))
    if old.key == ROSTER_KEY or version > 1:
        return old
    if old.key < ROSTER_KEY:
        address, machine, _, _, *listed = msgpack.decode(old.data)
        return Whole(old.key, old.epoch, old.n, msgpack.encode(Presence(address, machine, *listed)))
    keepers, feeds, body = msgpack.decode(old.data)
    data = msgpack.encode((keepers, keepers, old.epoch, feeds, redo(body), None))
    return Whole(old.key, old.epoch, old.n, data, True)


def records(old: Mapping[str, bytes], redo: Redo) -> dict[str, bytes]:
    new = dict(old)
    for key, value in old.items():
        kind, _, stream = key.partition("/")
        if kind in ("own", "floor"):
            held = msgpack.decode(value, type=Whole | None)
            new[key] = msgpack.encode(held and whole(held, redo))
            new.setdefault(f"floor/{stream}", msgpack.encode(None))
        elif kind == "kept":
            promised, held = msgpack.decode(value, type=tuple[int, Whole | None])
            new[key] = msgpack.encode((promised, held and whole(held, redo)))
    return new


def feed(stream: int, epoch: int, serial: int) -> FeedId:
    """A feed had its writer's epoch. The new serials keep their order."""
    writer = (epoch >> 32) << 16 | epoch >> 16 & 0xFFFF
    return FeedId(stream, FIRST_OLD_SERIAL | writer << 24 | serial & 0xFFFFFF)


class _Feed(Struct, frozen=True, array_like=True):
    """Its batch number `batches` was the stream's batch number `n`."""

    epoch: int
    serial: int
    batches: int
    n: int
    stream: int = 0
    """If that is one which the table's stream has absorbed."""

    @property
    def rank(self) -> tuple[bool, int, int, int]:
        return not self.stream, self.stream, self.epoch, self.serial


_Absorbed = tuple[int, int, tuple[tuple[int, int], ...]]
"""A round, the batches before it, and the later streams with theirs."""


class _Data(Struct, frozen=True, array_like=True):
    keepers: Raw
    voters: Raw
    since: int
    feeds: tuple[_Feed, ...]
    """The last is as of when it took over."""
    body: bytes
    fine: bytes | None
    heir: int = 0
    absorbed: _Absorbed = (0, 0, ())


class _Old(Struct, frozen=True):
    key: int
    epoch: int
    n: int
    settled: bool
    data: _Data

    @classmethod
    def read(cls, codec: Codec, old: Whole) -> "_Old":
        data = msgpack.decode(old.data, type=_Data)
        body = codec.patch(b"", data.body)
        fine = None if data.fine is None else codec.patch(body, data.fine)
        data = replace(data, body=body, fine=fine)
        return cls(old.key, old.epoch, old.n, old.settled, data)

    @property
    def mark(self) -> tuple[int, int]:
        return self.epoch, 2 * self.n + self.settled

    @property
    def exact(self) -> bytes:
        return self.data.body if self.data.fine is None else self.data.fine

    def table(self) -> list[_Feed]:
        table = [*self.data.feeds]
        if table and not (last := table[-1]).stream:
            table[-1] = replace(last, batches=last.batches + self.n - last.n, n=self.n)
        return table

    def after(self, codec: Codec, step: bytes) -> "_Old":
        kind, rest, data = step[0], step[1:], self.data
        if kind == _SETTLE:
            body = codec.patch(data.body, rest)
            return replace(self, settled=True, data=replace(data, body=body, fine=None))
        if kind == _NEW_TERM:
            epoch, _, _, same_writer, _ = msgpack.decode(rest)
            since = data.since if same_writer else epoch
            return replace(self, epoch=epoch, data=replace(data, since=since))
        if kind == _ABSORB:
            absorbed, feeds, step = msgpack.decode(
                rest, type=tuple[_Absorbed, tuple[_Feed, ...] | None, bytes]
            )
            data = replace(data, absorbed=absorbed, feeds=feeds or data.feeds)
            return replace(self, data=data).after(codec, step)
        if kind == _NEW_FEED:
            data, rest = self._taking_over(int.from_bytes(rest[:4], "little")), rest[4:]
        elif kind:
            data = self._taking_over(data.feeds[kind - 1].serial)
        data = replace(data, body=codec.patch(data.body, rest), fine=None)
        return replace(self, n=self.n + 1, settled=False, data=data)

    def _taking_over(self, serial: int) -> _Data:
        new = _Feed(self.data.since, serial, 1, self.n + 1)
        table = [feed for feed in self.table() if feed.rank != new.rank]
        batches = sum(feed.batches for feed in self.table() if feed.rank == new.rank)
        if len(table) == _FEED_TABLE_SIZE:
            table.remove(min(table, key=lambda feed: feed.rank))
        return replace(self.data, feeds=(*table, replace(new, batches=batches + 1)))

    def advanced(self, codec: Codec, record: bytes) -> "_Old":
        step, fine, settled, *_ = msgpack.decode(record)
        old = replace(self, data=replace(self.data, body=self.exact)) if settled else self
        new = old.after(codec, step)
        return replace(new, data=replace(new.data, fine=codec.patch(self.exact, fine)))

    def head(self, codec: Codec) -> Summary:
        data, table = self.data, self.table()
        before, ended, listed = data.absorbed
        counts = {feed.stream: 0 for feed in table if feed.stream} | dict(listed)
        links = [self._link(stream, n, 0, LAST_TERM, table) for stream, n in sorted(counts.items())]
        links.append(self._link(self.key, self.n, codec.rows(data.body), self.epoch + 1, table))
        batches = ended + sum(link.batches for link in links)
        chain = Chain(self.key, (*links,), self.n, links[-1].rows, batches, before=before)
        chain = replace(chain, tips=(links[-1].tip,), ended=(before, ended))
        return Summary(self.key, self.epoch, self.n, chain, data.body, data.fine, self.settled)

    def _link(self, stream: int, n: int, rows: int, term: int, table: list[_Feed]) -> Link:
        """A full table had dropped the feeds below its least."""
        named = [(feed(f.stream or self.key, f.epoch, f.serial), f.batches) for f in table]
        feeds = tuple((its.serial, batches) for its, batches in named if its.stream == stream)
        least = min(named)[0] if len(table) == _FEED_TABLE_SIZE else FeedId(0, 0)
        is_all = stream > least.stream or (n > 0 and n == sum(batches for _, batches in feeds))
        known_from = 0 if is_all else least.serial if stream == least.stream else ALL_FEEDS
        open_from = feed(stream, self.data.since, 0).serial if stream == self.key else ALL_FEEDS
        return Link(stream, n, rows, feeds, term=term, known_from=known_from, open_from=open_from)


def chained(
    old: Mapping[str, bytes], checkpoint: Iterable[Whole], codec: Codec
) -> dict[str, bytes]:
    """All records of a format-5 ledger. They also hold its checkpoint, until the next one."""
    io = Effects(0.0, Random(0))
    ledger, (held, published) = Ledger({}, io, codec), _held(old, codec)
    if "state" in old:
        state = msgpack.decode(old["state"])
        is_doubted = state.get("in_doubt") or state.get("on_trial")
        call = 1 + zlib.crc32(old["state"]) % 0xFFFFFFFF if is_doubted else None
        ledger.put_state(Standing(state.get("card_epoch", 0), call))
    for its in held:
        ledger.hold(Held(head := its.head(codec), b""))
        if any((other.key, other.mark[0], other.n) == head.name for other in published):
            ledger.put_published(head.public())
    wholes = {its.key: its for its in reversed([*checkpoint])}  # Later ones are its landmarks.
    summaries = [*_heard(old, wholes, codec), *published]
    heads = (codec.whole(its.head(codec).public()) for its in summaries if its.n)
    others = (_card(its) if its.key < ROSTER_KEY else its for its in wholes.values())
    replica = heard.record([*(its for its in others if its.key <= ROSTER_KEY), *heads])
    kept = {key: value for key, value in old.items() if key.partition("/")[0] not in _KINDS}
    if ended := [*_ended(old)]:
        kept["feeds"] = msgpack.encode(ended)
    if tips := {its.head(codec).tips[0] for its in summaries if its.n}:
        kept["tips"] = msgpack.encode(sorted(tips))
    return kept | (io.take_commit() or {}) | replica


def _held(old: Mapping[str, bytes], codec: Codec) -> tuple[list[_Old], list[_Old]]:
    """The best copy of each stream, and those that are known to be published."""
    copies, published = dict[tuple[str, str], _Old](), list[_Old]()
    for key, value in sorted(old.items()):
        match key.split("/"):
            case ["own" | "floor" | "kept" | "heir" | "estate" as kind, stream]:
                found = msgpack.decode(value)
                if found := found[1] if kind == "kept" else found:
                    copies[kind, stream] = _Old.read(codec, Whole(*found[:5]))
            case ["own" | "floor" | "kept" as kind, stream, _]:
                before = copies[kind, stream]
                copies[kind, stream] = before.advanced(codec, value)
                published = [its for its in published if its.key != before.key] + [before]
    for (record, stream), its in copies.items():
        is_told = old.get(f"told/{stream}") == msgpack.encode((its.epoch, its.n))
        if record in ("floor", "heir", "estate") or (record == "kept" and is_told):
            published.append(its)
    ranked = sorted(
        copies.values(), key=lambda o: (o.epoch, o.n, o.settled, o.data.fine is not None)
    )
    return [its for its in {its.key: its for its in ranked}.values() if its.n], published


def _ended(old: Mapping[str, bytes]) -> Iterator[OldFeed]:
    """The feeds that had left their summary's table, as their own craft remembered them."""
    for key, value in sorted(old.items()):
        if key.startswith("ended/"):
            for stream, (epoch, serial, batches, n, *_), until in msgpack.decode(value).values():
                last = min(feed(stream, *until).serial, ALL_FEEDS)
                yield OldFeed(stream, feed(stream, epoch, serial).serial, last, batches, n)


def _heard(old: Mapping[str, bytes], wholes: Mapping[int, Whole], codec: Codec) -> Iterator[_Old]:
    """The checkpoint's summaries, after the steps that were logged since."""
    found = {key: _Old.read(codec, its) for key, its in wholes.items() if key > ROSTER_KEY}
    logs = (value for key, value in old.items() if key.startswith("heard/"))
    for _, steps in sorted(msgpack.decode(zlib.decompress(value)) for value in logs):
        for key, epoch, mark, step in (step for step in steps if step[0] > ROSTER_KEY):
            if epoch < 0:
                new = _Old.read(codec, Whole(*msgpack.decode(step)[:5]))
                found[key] = max(found.get(key, new), new, key=lambda its: its.mark)
            elif key in found and found[key].mark == (epoch, mark):
                found[key] = found[key].after(codec, step)
    yield from found.values()


def _card(old: Whole) -> Whole:
    fields = msgpack.decode(old.data)
    fields[3:] = ([note for note in notes if note[0] in _LASTING_NOTES] for notes in fields[3:4])
    return replace(old, data=msgpack.encode(fields))
