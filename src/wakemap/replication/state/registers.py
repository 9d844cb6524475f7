"""What is replicated: summaries, member cards and the roster.

Each is a register with one writer, a key and a version `(epoch, n)`; the greater version wins, and
one version never has two contents, but that a summary may be *settled* (see `settling`). It travels
whole, or as steps from an earlier version.

    key    nonce << 16 | craft. Nonce 0 is the craft's card, 1 the roster, any other a stream
    epoch  counter << 32 | random bits, so that two boots never pick the same one
           A roster's epoch and n are its rank: see `rivals`
    mark   2 n, and one more once settled, or for a roster once dated
"""

import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Annotated, Any, TypeVar

from msgspec import Meta, Struct, msgpack
from msgspec.structs import replace

from wakemap import rivals
from wakemap.replication.state.discards import Discards
from wakemap.replication.state.streams import (
    COUNTS,
    FIRST_STREAM_KEY,
    LAST_KEY,
    NONE_ABSORBED,
    Absorbed,
    Count,
    Stream,
    owner,
    round_of,
)
from wakemap.roster import CraftId, Roster

_EPOCHS = 1 << 62
Key = Annotated[int, Meta(ge=0, le=LAST_KEY)]
Epoch = Annotated[int, Meta(ge=0, lt=_EPOCHS)]
Serial = Annotated[int, Meta(ge=0, lt=1 << 32)]
Keepers = Annotated[tuple[CraftId, ...], Meta(min_length=2, max_length=3)]
Voters = Annotated[tuple[CraftId, ...], Meta(min_length=2, max_length=64)]
Address = Annotated[str, Meta(pattern=r"^([0-9a-f.:\[\]]{3,47}:[0-9]{1,5})?$")]
Version = tuple[int, int]
EMPTY = 0, 0
"""The version of a new stream."""
Worth = tuple[Epoch, Count, bool]

ROSTER_KEY = 1 << 16
VACANT_KEY = ROSTER_KEY + 1
"""Stands in a version vector where an absorbed stream was. Its epoch there is -1."""
FEED_TABLE_SIZE = 64
_OWN = LAST_KEY + 1
"""A stream's own feeds rank above those that it has absorbed."""

# The first byte of a step. 1 to 64 name an entry of the feed table.
USUAL_STEP = b"\0"
_NEW_FEED = 65
_NEW_TERM = 66
_SETTLE = 67
_NOTES = 69
_ABSORB = 70


def epoch_after(epoch: int, random: Random) -> int | None:
    """None past the last epoch, which only a faulty peer's message leads to."""
    after = ((epoch >> 32) + 1) << 32 | random.getrandbits(32)
    return after if after < _EPOCHS else None


class Feed(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """The feed's batch number `batches` was the stream's batch number `n`."""

    epoch: Epoch
    """Its writer's first."""
    serial: Serial
    batches: Count
    n: Count
    stream: Key = 0
    """If that is one which the table's stream has absorbed."""


class Term(Struct, frozen=True, array_like=True, gc=False):
    """One epoch of a stream: who keeps its batches, and who decides which term follows it."""

    epoch: Epoch
    keepers: Keepers
    voters: Voters

    def fits(self, stream: int) -> bool:
        return all(len({owner(stream), *some}) > len(some) for some in (self.keepers, self.voters))


class _Register(Struct, frozen=True, gc=False):
    key: int
    epoch: int
    n: int

    @property
    def version(self) -> Version:
        return self.epoch, self.n

    @property
    def mark(self) -> int:
        return 2 * self.n


class Summary(_Register, frozen=True, gc=False):
    """The statistics of a stream's first `n` batches."""

    keepers: tuple[int, ...]
    voters: tuple[int, ...]
    since: int
    """The epoch in which its writer began. Feeds of that epoch go on through its later terms."""
    feeds: tuple[Feed, ...] = ()
    """The last entry is the feed that wrote last, as of when it took over. See `table`."""
    body: bytes = b""
    """What gossip carries."""
    fine: bytes | None = None
    """What has every batch in it. Only the origin and the keepers hold it."""
    settled: bool = False
    """`body` is the fine one, and `fine` is None."""
    heir: int = 0
    """If it is *closed*, the stream that is to absorb it. It then never takes another batch."""
    absorbed: Absorbed = NONE_ABSORBED
    """Their statistics are in its bodies too, but their batches not in `n`."""

    @property
    def mark(self) -> int:
        return 2 * self.n + self.settled

    @property
    def term(self) -> Term:
        return Term(self.epoch, self.keepers, self.voters)

    @property
    def all_batches(self) -> int:
        """With those of the streams that it has absorbed."""
        return self.n + self.absorbed.batches + sum(n for _, n in self.absorbed.listed)

    @property
    def first_round(self) -> int:
        """Of the streams whose batches it may hold."""
        streams = self.key, *dict(self.absorbed.listed)
        return 0 if self.absorbed.before else round_of(min(streams))

    @classmethod
    def empty(cls, stream: int, term: Term) -> "Summary":
        return cls(stream, term.epoch, 0, term.keepers, term.voters, term.epoch)

    @property
    def exact(self) -> bytes | None:
        """The fine body, if this copy has it."""
        return self.body if self.settled or not self.n else self.fine

    @property
    def worth(self) -> Worth:
        """Orders copies of one stream: of one version, that with the fine body is better."""
        return self.epoch, self.n, self.exact is not None

    def named(self) -> "Whole":
        """Its version without its data, to ask a keeper whether it holds that."""
        return Whole(self.key, self.epoch, self.n, b"")

    def public(self) -> "Summary":
        return self if self.fine is None else replace(self, fine=None)

    def settle(self) -> "Summary":
        """Without the fine body, which only too many lost disks lead to, the coarse one stays."""
        body = self.body if self.exact is None else self.exact
        return replace(self, body=body, fine=None, settled=True)

    def table(self) -> list[Feed]:
        if not self.feeds or self.feeds[-1].stream:
            return list(self.feeds)
        *earlier, last = self.feeds
        return [*earlier, Feed(last.epoch, last.serial, last.batches + self.n - last.n, self.n)]

    def feed(self, epoch: int, serial: int, stream: int = 0) -> Feed | None:
        """What is counted of a feed; None if it lies below a full table, so that none can tell."""
        table, unused = self.table(), Feed(epoch, serial, 0, 0, stream)
        rank = _rank(unused)
        for feed in reversed(table):
            if _rank(feed) == rank:
                return feed
        if len(table) == FEED_TABLE_SIZE and rank < min(map(_rank, table)):
            return None
        return unused

    def advanced(self, serial: int, body: bytes, fine: bytes | None = None) -> "Summary":
        """The summary after one more batch, from a feed of its writer."""
        feeds = self.feeds
        if not feeds or _rank(feeds[-1]) != (_OWN, self.since, serial):
            before = self.feed(self.since, serial)
            if before is None:
                raise ValueError("the feed has left the table")
            table = [feed for feed in self.table() if feed != before]
            if len(table) == FEED_TABLE_SIZE:
                table.remove(min(table, key=_rank))
            feeds = (*table, Feed(self.since, serial, before.batches + 1, self.n + 1))
        return replace(self, n=self.n + 1, feeds=feeds, body=body, fine=fine, settled=False)

    def absorbing(self, closed: "Summary") -> "Summary":
        """With all of `closed` but its bodies, which the next batch's fold must add."""
        theirs = [replace(feed, stream=feed.stream or closed.key) for feed in closed.table()]
        newest = sorted([*theirs, *self.feeds], key=_rank)[-FEED_TABLE_SIZE:]
        feeds = tuple(feed for feed in (*theirs, *self.feeds) if feed in newest)
        itself = Absorbed(listed=((closed.key, closed.n),))
        return replace(self, feeds=feeds, absorbed=self.absorbed | closed.absorbed | itself)

    def opening(self, term: Term, same_writer: bool) -> "Summary":
        """Of a term that follows the best copy."""
        return (self.settle() if self.exact is None else self).in_term(term, same_writer)

    def in_term(self, term: Term, same_writer: bool) -> "Summary":
        since = self.since if same_writer else term.epoch
        return replace(
            self, epoch=term.epoch, keepers=term.keepers, voters=term.voters, since=since
        )


def _rank(feed: Feed) -> tuple[int, int, int]:
    return feed.stream or _OWN, feed.epoch, feed.serial


class Whole(Struct, frozen=True, array_like=True, omit_defaults=True):
    key: Key
    epoch: Epoch
    n: Count
    data: bytes
    settled: bool = False
    ages_ms: tuple[Count, ...] = ()
    """Of a roster's discards, as this was sent."""

    @property
    def mark(self) -> int:
        return 2 * self.n + self.settled


class _Note(Struct, frozen=True, array_like=True):
    """A question or its reply. It goes directly, or on a card. See `post`."""


class Dismissal(_Note, frozen=True, tag=0):
    """Take nothing more in the terms up to this epoch."""

    stream: Stream
    epoch: Epoch
    has: Worth
    """The asker's best copy."""


class Resignation(_Note, frozen=True, tag=1):
    """This keeper takes nothing more in the terms up to this epoch. That stays true for ever."""

    stream: Stream
    epoch: Epoch
    has: Worth
    better: Whole | None = None
    """Its copy, if that is better than the asker's."""
    written: bool = True
    """False if its disk is stuck, so that a restart would forget this."""
    may_lack: bool = False
    """Its disk was replaced, and the stream's craft has not answered its roll call since."""


class Bid(_Note, frozen=True, tag=2):
    """Record that this term may follow the one of epoch `after`."""

    stream: Stream
    after: Epoch
    term: Term


class Vote(_Note, frozen=True, tag=3):
    stream: Stream
    epoch: Epoch
    rivals: tuple[Term, ...]
    """The other terms after the bid's `after` that this voter knows of."""
    written: bool = True


class Call(_Note, frozen=True, tag=4):
    """What do you keep of my streams?"""

    nonce: Serial


class Holding(Struct, frozen=True, array_like=True):
    """The newest version of a stream that one of its keepers knows of."""

    stream: Stream
    term: Term
    n: Count

    @property
    def version(self) -> Version:
        return self.term.epoch, self.n


class Answer(_Note, frozen=True, tag=5):
    caller: CraftId
    nonce: Serial
    holdings: tuple[Holding, ...]
    absorbed: Absorbed = NONE_ABSORBED
    """What it need keep no longer."""
    published: tuple[tuple[Stream, Epoch, Count], ...] = ()
    """The caller's streams in its replica."""
    round: Count = 0
    """The greatest of any craft's streams that it has known of."""
    in_doubt: bool = False
    """It has yet to hear all answers to a roll call of its own."""
    whole_after: tuple[Key, Epoch] | None = None
    """It has forgotten none of the caller's terms after this stream's. None while in doubt."""
    era: Count = 0
    lives: Count = 0
    """How many of the caller's it knows of."""
    newest: tuple[Key, Epoch] | None = None
    """The greatest stream of its own, and that one's epoch. None while it is in doubt."""


class Life(_Note, frozen=True, tag=22):
    """How many roll calls a craft has ended. See `lives`."""

    count: Count = 0
    ended: Serial = 0
    """The nonce of the last of those. 0 if that is disputed."""
    calls: Annotated[tuple[Serial, ...], Meta(max_length=16)] = ()
    """The last few that it is known to have begun. A card has none."""
    left_out: frozenset[CraftId] = frozenset()
    """Those that were retired when it began an era, while any of them may yet hand over."""
    earlier: Annotated[tuple[Serial, ...], Meta(max_length=16)] = ()
    """`ended` of the last few lives before it, or 0 where its craft did not know."""

    @property
    def is_open(self) -> bool:
        return bool(self.calls) and self.calls[-1] != self.ended

    def follows(self, other: "Life") -> bool:
        """Whether whoever knows this had heard the call that began the other."""
        return not other.ended or other.ended in (self.ended, *self.calls)


class Unsettled(_Note, frozen=True, tag=23):
    on_trial: bool
    """This craft's disk is a copy: see `trial`."""
    of_its_life: bool
    """It may have ended a roll call that it has forgotten."""


class Survey(_Note, frozen=True, tag=24):
    """Which lives do you know of?"""

    nonce: Serial


class Lives(_Note, frozen=True, tag=25):
    caller: CraftId
    nonce: Serial
    lives: tuple[tuple[CraftId, Life], ...] = ()
    sure: bool = False
    """On a card, only that these are not a copy's."""


class Announcement(_Note, frozen=True, tag=26):
    """To a keeper: write down that this version is published."""

    stream: Stream
    epoch: Epoch
    n: Count


class Noted(_Note, frozen=True, tag=27):
    announcement: Announcement
    written: bool = True


class Tail(_Note, frozen=True, tag=7):
    """From one keeper to others out of its range: keep this unpublished summary, then resign."""

    whole: Whole


Question = Dismissal | Bid | Call | Tail | Survey | Announcement
Reply = Resignation | Vote | Answer | Lives | Noted


class Asking(_Note, frozen=True, tag=6):
    question: Question
    whom: tuple[CraftId, ...] | None = None
    """None is every craft."""


class Notice(_Note, frozen=True, tag=8):
    """For all craft to read. It means nothing to replication."""

    data: bytes


class Order(_Note, frozen=True, tag=15):
    """To every craft: settle all streams now."""

    nonce: Serial


class Health(_Note, frozen=True, tag=12):
    """How a craft fares, for operators. Each figure is 0 while all is well."""

    loss_tenths: Annotated[int, Meta(ge=0, le=10)]
    behind_s: Count
    receiver_silent_s: Count | None
    """None without a live feed."""


class Site(_Note, frozen=True, tag=13):
    """Where browsers find a craft: by the host that its certificate names."""

    api: Annotated[str, Meta(pattern=r"^https?://[A-Za-z0-9.:\[\]-]{3,270}$")]


class Fence(_Note, frozen=True, tag=9):
    """This craft knew exactly the streams with this digest, and keeps no new one below them."""

    digest: bytes


class Leaving(_Note, frozen=True, tag=16):
    """Means nothing now. A card in a checkpoint of release 0.5.0 may have it."""

    version: Count = 0
    crafts: frozenset[CraftId] = frozenset()


class HandedOver(_Note, frozen=True, tag=17):
    """This craft's disk has all that these retired craft held. See `estate`."""

    crafts: frozenset[CraftId]


class Discarded(_Note, frozen=True, tag=18):
    """This craft has heard of so many discards of its rows."""

    generation: Count


class Unwritten(_Note, frozen=True, tag=20):
    """This card's epoch is not on the craft's disk, which has only this earlier one."""

    card_epoch: Epoch


class SlowDisk(_Note, frozen=True, tag=21):
    """This craft's disk works, but others would make better keepers."""


Pinned = (
    Health | Site | Fence | Leaving | HandedOver | Discarded | Asking | Reply | Order | Notice
    | Unwritten | SlowDisk | Life | Unsettled
)  # fmt: skip


class Presence(Struct, frozen=True, array_like=True):
    address: Address
    """Empty if it has only a radio."""
    machine: Serial
    listed: Serial = 0
    """How many craft the roster on its disk lists."""
    notes: tuple[Pinned, ...] = ()


class Card(_Register, frozen=True):
    """Where a craft is. A step of `n` alone is a heartbeat."""

    presence: Presence


class SignedRoster(_Register, frozen=True):
    roster: Roster
    signed: bytes
    dated: bool = False
    """It came with the ages of its discards."""

    @property
    def mark(self) -> int:
        return 2 * self.n + self.dated


Register = Summary | Card | SignedRoster
_R = TypeVar("_R", bound=Register)


class Advance(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One batch or one opening, as a keeper needs it: the steps of both bodies."""

    step: bytes
    fine: bytes
    settled: bool
    """Whether `step` starts from the settled summary."""
    follows: Epoch | None = None
    """The epoch of a copy that may be coarse only. `fine` then starts from the new coarse body."""


_Feeds = Annotated[tuple[Feed, ...], Meta(max_length=FEED_TABLE_SIZE)]


class _SummaryData(Struct, array_like=True, omit_defaults=True, gc=False):
    keepers: Keepers
    voters: Voters
    since: Epoch
    feeds: _Feeds
    body: bytes
    fine: bytes | None
    heir: Key = 0
    absorbed: Absorbed = NONE_ABSORBED


_summary_decoder = msgpack.Decoder(_SummaryData)
_term_decoder = msgpack.Decoder(tuple[Epoch, Keepers, Voters | None, bool, Key])
_absorb_decoder = msgpack.Decoder(tuple[Absorbed, _Feeds | None, bytes])
_notes_decoder = msgpack.Decoder(tuple[frozenset[int], tuple[Pinned, ...]])


@dataclass(frozen=True, slots=True)
class Codec:
    """Registers to bytes and back. All that is malformed raises ValueError."""

    diff: Callable[[bytes, bytes], bytes]
    patch: Callable[[bytes, bytes], bytes]
    open_roster: Callable[[bytes], Roster]
    discards: Discards = field(default_factory=Discards)

    def whole(self, register: Register) -> Whole:
        if isinstance(register, Summary):
            body = self.diff(b"", register.body)
            fine = None if register.fine is None else self.diff(register.body, register.fine)
            head = register.keepers, register.voters, register.since, register.feeds
            data = msgpack.encode(_SummaryData(*head, body, fine, register.heir, register.absorbed))
            return Whole(register.key, register.epoch, register.n, data, register.settled)
        if isinstance(register, Card):
            return Whole(
                register.key, register.epoch, register.n, msgpack.encode(register.presence)
            )
        ages_ms = self.discards.ages_ms(register.roster) if register.dated else ()
        return Whole(register.key, *register.version, register.signed, register.dated, ages_ms)

    def read(self, whole: Whole) -> Register:
        if whole.key < ROSTER_KEY:
            return Card(whole.key, whole.epoch, whole.n, msgpack.decode(whole.data, type=Presence))
        if whole.key == ROSTER_KEY:
            return self.read_roster(whole.data, whole.ages_ms)
        return self.read_summary(whole)

    def read_roster(self, signed: bytes, ages_ms: tuple[int, ...] = ()) -> SignedRoster:
        roster, signed, rank = rivals.opened([signed], self.open_roster)
        self.discards.note(roster, ages_ms)
        return SignedRoster(ROSTER_KEY, *rank, roster, signed, bool(ages_ms))

    def joined(self, held: SignedRoster, new: SignedRoster) -> SignedRoster:
        """Neither's changes are lost. See `rivals`."""
        roster, signed, rank = rivals.opened([held.signed, new.signed], self.open_roster)
        self.discards.note(roster)
        dated = all(each.dated for each in (held, new))
        dated |= any(each.dated and each.signed == signed for each in (held, new))
        return SignedRoster(ROSTER_KEY, *rank, roster, signed, dated)

    def read_summary(self, whole: Whole) -> Summary:
        data = _summary_decoder.decode(whole.data)
        body = self.patch(b"", data.body)
        fine = None if data.fine is None else self.patch(body, data.fine)
        head = whole.key, whole.epoch, whole.n, data.keepers, data.voters, data.since, data.feeds
        return _checked(Summary(*head, body, fine, whole.settled, data.heir, data.absorbed))

    def batch_step(self, old: Summary, new: Summary) -> bytes:
        if new.absorbed != old.absorbed:
            inherited = [feed for feed in new.feeds if feed.stream]
            same = set(inherited) <= set(old.feeds)
            feeds = old.feeds if same else (*inherited, *(f for f in old.feeds if not f.stream))
            step = self.batch_step(replace(old, feeds=feeds, absorbed=new.absorbed), new)
            return bytes([_ABSORB]) + msgpack.encode((new.absorbed, None if same else feeds, step))
        ranks, rank = [_rank(feed) for feed in old.feeds], _rank(new.feeds[-1])
        if rank not in ranks:
            head = struct.pack("<BI", _NEW_FEED, rank[2])
        else:
            head = USUAL_STEP if rank == ranks[-1] else bytes([ranks.index(rank) + 1])
        return head + self.diff(old.body, new.body)

    def advance(self, old: Summary, new: Summary) -> Advance:
        if old.exact is None or new.fine is None:
            raise ValueError("a batch without its fine body")
        return Advance(self.batch_step(old, new), self.diff(old.exact, new.fine), old.settled)

    def opening(self, old: Summary, new: Summary) -> Advance | None:
        """A new keeper has only the copy that gossip carries."""
        if old.exact is None or (step := self.step_between(old, new)) is None:
            return None
        needed = new.fine is not None and not set(new.keepers) <= set(old.keepers)
        fine = self.diff(new.body, old.exact) if needed else b""
        return Advance(step, fine, old.settled, old.epoch)

    def advanced(self, old: Summary, advance: Advance) -> Summary | None:
        """None if `old` is not the copy that this follows, nor leads to it."""
        if advance.settled and old.exact is not None:
            old = old.settle()
        if old.settled != advance.settled:
            return None
        new = self.after(old, advance.step)
        if advance.follows is not None:
            if advance.fine and not new.settled:
                new = replace(new, fine=self.patch(new.body, advance.fine))
            return None if new.exact is None else new
        if new.version != (old.epoch, old.n + 1):
            raise ValueError("a step that is neither a batch nor an opening")
        return None if old.exact is None else replace(new, fine=self.patch(old.exact, advance.fine))

    def step_between(self, old: Register, new: Register) -> bytes | None:
        """The one step that leads from `old` to `new`, if there is one."""
        step = USUAL_STEP
        with suppress(ValueError):
            if isinstance(old, Summary) and isinstance(new, Summary):
                if new.epoch != old.epoch:
                    voters = None if new.voters == old.voters else new.voters
                    change = new.epoch, new.keepers, voters, new.since == old.since, new.heir
                    step = bytes([_NEW_TERM]) + msgpack.encode(change)
                elif new.mark == old.mark + 1 and new.settled:
                    step = bytes([_SETTLE]) + self.diff(old.body, new.body)
                elif new.mark == 2 * old.n + 2 and new.feeds:
                    step = self.batch_step(old, new)
                else:
                    return None
            elif isinstance(old, Card) and isinstance(new, Card):
                was, now = old.presence.notes, new.presence.notes
                if was != now:
                    dropped = [i for i, note in enumerate(was) if note not in now]
                    added = now[len(was) - len(dropped) :]
                    step = bytes([_NOTES]) + msgpack.encode((dropped, added))
            if self.after(old, step) == new:
                return step
        return None

    def after(self, old: _R, step: bytes) -> _R:
        new: Any
        if old.n + 1 == COUNTS:
            raise ValueError("a step past the last count")
        if isinstance(old, Summary) and step:
            new = self._summary_after(old, step)
        elif isinstance(old, Card) and step == USUAL_STEP:
            new = Card(old.key, old.epoch, old.n + 1, old.presence)
        elif isinstance(old, Card) and step[:1] == bytes([_NOTES]):
            dropped, added = _notes_decoder.decode(step[1:])
            kept = (note for i, note in enumerate(old.presence.notes) if i not in dropped)
            new = Card(old.key, old.epoch, old.n + 1, replace(old.presence, notes=(*kept, *added)))
        else:
            raise ValueError("a step that fits no register")
        return new

    def _summary_after(self, old: Summary, step: bytes) -> Summary:
        head = step[0]
        if head == _SETTLE and not old.settled:
            body = self.patch(old.body, step[1:])
            return replace(old, body=body, fine=None, settled=True)
        if head == _NEW_TERM:
            epoch, keepers, voters, same_writer, heir = _term_decoder.decode(step[1:])
            if epoch > old.epoch:
                term = Term(epoch, keepers, voters or old.voters)
                return _checked(replace(old.in_term(term, same_writer), heir=heir))
        if head == _ABSORB:
            absorbed, feeds, step = _absorb_decoder.decode(step[1:])
            old = _checked(replace(old, feeds=feeds or old.feeds, absorbed=absorbed))
        if step and not old.heir:
            return self._after_batch(old, step)
        raise ValueError("a malformed step")

    def _after_batch(self, old: Summary, step: bytes) -> Summary:
        head = step[0]
        if head == _NEW_FEED and len(step) >= 5:
            return old.advanced(int.from_bytes(step[1:5], "little"), self.patch(old.body, step[5:]))
        feed = old.feeds[head - 1] if old.feeds and head <= len(old.feeds) else None
        if feed is None or feed.stream or feed.epoch != old.since:
            raise ValueError("a malformed step")
        body = self.patch(old.body, step[1:])
        if head:
            return old.advanced(feed.serial, body)
        return replace(old, n=old.n + 1, body=body, fine=None, settled=False)


def _checked(summary: Summary) -> Summary:
    key, feeds, absorbed = summary.key, summary.feeds, summary.absorbed
    lesser = [stream for stream, _ in absorbed.listed] + [f.stream for f in feeds if f.stream]
    if (
        key < FIRST_STREAM_KEY
        or not summary.term.fits(key)
        or summary.since > summary.epoch
        or (summary.settled and summary.fine is not None)
        or len(set(map(_rank, feeds))) != len(feeds)
        or not all(
            f.stream or (f.epoch <= summary.since and f.batches <= f.n <= summary.n) for f in feeds
        )
        or not all(stream < key and owner(stream) == owner(key) for stream in lesser)
        or (summary.heir and (summary.heir <= key or owner(summary.heir) != owner(key)))
        or key in absorbed
    ):
        raise ValueError("an inconsistent summary")
    return summary
