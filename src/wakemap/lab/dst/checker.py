"""Holds everything that is published, stored or answered against the promises.

A *call* is one attempt to save a batch; its *place* is the feed and number that it names. Bodies
list calls, so every check is by identity, not by totals.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import chain

from wakemap.lab.dst import toy
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication.craft import Craft
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.origin import FeedId
from wakemap.replication.saving.writer import Outcome, State
from wakemap.replication.state.registers import FEED_TABLE_SIZE, Summary, Term
from wakemap.replication.state.streams import (
    NONE_ABSORBED,
    Absorbed,
    Tombstones,
    joined,
    owner,
    round_of,
    stream_name,
)

Place = tuple[FeedId, int]
_IN_REACH_BEFORE_BOOT_S = 2.0


class Violation(Exception):
    """A promise was broken."""


@dataclass(slots=True)
class Call:
    id: int
    batch: int
    place: Place
    taken: tuple[Craft, float] | None = None
    """By which process, and when."""
    folded: bool = False
    outcome: Outcome | None = None

    def __repr__(self) -> str:
        feed, number = self.place
        where = f"{stream_name(feed.stream)} epoch {feed.epoch >> 32} feed {feed.serial} #{number}"
        return f"batch {self.batch} ({where})"


@dataclass(slots=True)
class _Saved:
    call: Call
    position: int
    first_said_at: float
    said_on: set[Disk] = field(default_factory=set)


@dataclass(slots=True)
class _Stream:
    terms: dict[int, Term] = field(default_factory=dict)
    contents: dict[tuple[int, int], int] = field(default_factory=dict)
    """The hash of each version."""
    published: dict[int, tuple[int, int]] = field(default_factory=dict)
    """The least and the greatest count published in each epoch."""
    history: bytes = b""
    """The longest body published. All others must be its beginnings."""
    held_by: defaultdict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    """The calls that each craft's ledger has ever held."""
    last_held: dict[int, bytes] = field(default_factory=dict)
    absorbed: Absorbed = NONE_ABSORBED
    """As of `history`."""
    taken_by: int | None = None
    """The stream that absorbed it first."""


class Checker:
    def __init__(self, clock: Clock, network: Network, hosts: list[Host]) -> None:
        self._clock = clock
        self._network = network
        self._hosts = hosts
        self.retired: set[int] = set()
        self.calls: list[Call] = []
        self.streams: dict[int, _Stream] = {}
        self.counted: dict[int, tuple[Call, int]] = {}
        """For each published batch: the call that was folded, and its position in its stream."""
        self.excused_reads = 0
        self._last_published: dict[int, Summary] = {}
        self._absent: set[Place] = set()
        self.absorbed = Tombstones()
        self._saved: dict[tuple[int, int], _Saved] = {}
        """By stream and position."""
        self._greatest_saved: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self._seen: dict[Host, tuple[Craft, dict[int, list[tuple[int, float]]]]] = {}
        """For each running process and stream: the counts that it has shown, and since when."""

    def new_call(self, batch: int, place: Place) -> Call:
        self.calls.append(Call(len(self.calls), batch, place))
        return self.calls[-1]

    def _stream(self, summary: Summary) -> _Stream:
        stream = self.streams.get(summary.key) or self.streams.setdefault(summary.key, _Stream())
        if summary.epoch not in stream.terms:
            self._clock.log(f"{_name(summary)} has keepers {summary.keepers} of {summary.voters}")
            stream.terms[summary.epoch] = summary.term
        public = hash(summary.public())
        if stream.contents.setdefault((summary.epoch, summary.mark), public) != public:
            raise Violation(f"two contents: {_name(summary)}")
        if summary.exact not in (None, toy.smoothed(summary.body)):
            raise Violation(f"lost: the fine body of {_name(summary)} is not whole")
        return stream

    def on_durable(self, host: Host, ledger: Ledger) -> None:
        for summary in (*ledger.own.values(), *(held for _, held in ledger.kept.values() if held)):
            stream, body = self._stream(summary), summary.exact or b""
            stream.held_by[host.me].update(
                toy.calls(body.removeprefix(stream.last_held.get(host.me, b"")))
            )
            stream.last_held[host.me] = body

    def on_step(self, host: Host, craft: Craft) -> None:
        self._read_replica(host, craft)
        if craft.ready:
            self._check_own_batches(host, craft)

    def _read_replica(self, host: Host, craft: Craft) -> None:
        if host not in self._seen or self._seen[host][0] is not craft:
            self._seen[host] = craft, defaultdict(list)
        replica = craft.replica
        for key in sorted(filter(replica.summaries.__contains__, replica.advanced)):
            summary, shown = replica.summaries[key], self._seen[host][1][key]
            if shown and summary.n < shown[-1][0]:
                raise Violation(f"backwards: {host} went from {shown[-1][0]} to {_name(summary)}")
            shown.append((summary.n, self._clock.now))
            self._on_published(summary)
        replica.advanced.clear()

    def _on_published(self, summary: Summary) -> None:
        if self._last_published.get(summary.key) == summary:  # As most craft come to hold it.
            return
        self._last_published[summary.key] = summary
        stream, (epoch, n) = self._stream(summary), summary.version
        least, most = stream.published.get(epoch, (n, n))
        stream.published[epoch] = min(least, n), max(most, n)
        for other, (least, most) in stream.published.items():
            if (other < epoch and most > n) or (other > epoch and least < n):
                raise Violation(f"backwards: {_name(summary)} against epoch {other >> 32}")
        body = toy.smoothed(summary.body)
        if stream.history.startswith(body):
            return
        if not body.startswith(stream.history):
            raise Violation(f"lost: {_name(summary)} lacks a batch that was published")
        if self.absorbed.cover(summary.key):
            raise Violation(f"lost: {_name(summary)} has a batch that its heir lacks")
        if summary.absorbed != stream.absorbed:
            self._on_absorbed(summary)
        ids, known = toy.calls(summary.body), len(toy.calls(stream.history))
        if len(ids) != n:
            raise Violation(f"miscounted: {_name(summary)} holds {len(ids)} batches")
        stream.history = body
        for position, call in enumerate((self.calls[i] for i in ids[known:]), known + 1):
            if call.batch in self.counted:
                raise Violation(f"doubled: {call} and {self.counted[call.batch][0]}")
            if call.place in self._absent:
                raise Violation(f"absent, yet counted: {call}")
            self.counted[call.batch] = call, position

    def _on_absorbed(self, heir: Summary) -> None:
        """It must hold exactly the batches of the streams that it names, and no rival may."""
        craft, stream, absorbed = owner(heir.key), self.streams[heir.key], heir.absorbed
        taken = {k: s for k, s in self.streams.items() if owner(k) == craft and k in absorbed}
        calls = {key: toy.calls(its.history) for key, its in taken.items()}
        if sorted(toy.calls(heir.body, absorbed=True)) != sorted(chain(*calls.values())):
            raise Violation(f"lost or doubled: {_name(heir)} does not hold what it has absorbed")
        finished = sum(len(its) for key, its in calls.items() if round_of(key) < absorbed.before)
        listed = {key: len(its) for key, its in calls.items() if round_of(key) >= absorbed.before}
        if (finished, listed) != (absorbed.batches, dict(absorbed.listed)):
            raise Violation(f"miscounted: {_name(heir)} has absorbed {absorbed}")
        for key, its in taken.items():
            its.taken_by = its.taken_by or heir.key
            if calls[key] and its.taken_by not in (heir.key, *taken):
                raise Violation(f"doubled: {stream_name(key)} is absorbed twice")
        if absorbed | stream.absorbed != absorbed:
            raise Violation(f"backwards: {_name(heir)} has absorbed less than before")
        stream.absorbed = absorbed
        self.absorbed[craft] |= absorbed

    def on_taken(self, call: Call, craft: Craft) -> None:
        call.taken = craft, self._clock.now

    def check_all_answered(self, craft: Craft, made_before: float) -> None:
        for call in self.calls:
            taker, taken_at = call.taken or (None, 0.0)
            if taker is craft and taken_at < made_before and not call.outcome:
                raise Violation(f"never answered: {call}")

    def on_fold(self, call: Call) -> None:
        if call.folded or call.outcome:
            raise Violation(f"folded twice, or after its answer: {call}")
        call.folded = True

    def on_outcome(self, host: Host, call: Call, outcome: Outcome) -> None:
        if host.craft:
            self._read_replica(host, host.craft)
        self._clock.log(f"{call} is {outcome.state}")
        if call.outcome:
            raise Violation(f"answered twice: {call}")
        call.outcome = outcome
        counted, position = self.counted.get(call.batch, (None, 0))
        if counted and counted.place != call.place:
            counted = None
        if call.folded and outcome.state not in (State.SAVED, State.PENDING):
            raise Violation(f"{outcome.state}, yet folded: {call}")
        if outcome.state == State.SAVED:
            if counted is None or position > outcome.n:
                raise Violation(f"saved, yet not counted by n = {outcome.n}: {call}")
            if outcome.placed and position != outcome.n:
                raise Violation(f"saved as {position}, yet told {outcome.n}: {call}")
            self._on_saved(host, counted, position)
        elif outcome.state == State.ABSENT:
            if counted:
                raise Violation(f"absent, yet counted: {call}")
            self._absent.add(call.place)
        elif outcome.state == State.UNKNOWN:
            self._check_unknown(call)
        elif outcome.state == State.INVALID:
            if counted:
                raise Violation(f"invalid, yet counted: {call}")
            feed, number = call.place
            if number == 1 or any(s.call.place == (feed, number - 1) for s in self._saved.values()):
                raise Violation(f"invalid, yet in its turn: {call}")

    def _on_saved(self, host: Host, call: Call, position: int) -> None:
        key = call.place[0].stream
        stream, origin = self.streams[key], owner(key)
        disks = {craft for craft, held in stream.held_by.items() if call.id in held}
        if origin not in disks or len(disks) < 3:
            raise Violation(f"saved on too few disks, {sorted(disks)}: {call}")
        saved = self._saved.setdefault((key, position), _Saved(call, position, self._clock.now))
        saved.said_on.add(host.disk)
        greatest = self._greatest_saved[origin]
        greatest[key] = max(position, greatest.get(key, 0))

    def _check_unknown(self, call: Call) -> None:
        feed = call.place[0]
        later = {
            other
            for other in (counted.place[0] for counted, _ in self.counted.values())
            if owner(other.stream) == owner(feed.stream)
            and (other.stream == feed.stream or self.absorbed.cover(feed.stream))
            and (other.stream, other.epoch, other.serial) > (feed.stream, feed.epoch, feed.serial)
        }
        if len(later) < FEED_TABLE_SIZE:
            raise Violation(f"unknown, with only {len(later)} later feeds: {call}")

    def _check_own_batches(self, host: Host, craft: Craft) -> None:
        finished = joined(host.me, craft.replica.absorbed[host.me].before, 0)
        for key, greatest in self._greatest_saved[host.me].items():
            if key < finished or craft.replica.absorbed.cover(key):
                continue
            n = craft.replica.version(key)[1]
            for position in range(n + 1, greatest + 1):
                if saved := self._saved.get((key, position)):
                    if not self._unsolvable(host, saved):
                        raise Violation(f"a read lacks an own saved batch: {host}, {saved.call}")
                    self.excused_reads += 1

    def _unsolvable(self, host: Host, saved: _Saved) -> bool:
        """An old disk that looks intact, while everyone who knows better is out of reach."""
        if host.disk in saved.said_on or host.disk.doubted_at > saved.first_said_at:
            return False
        since, key = host.booted_at - _IN_REACH_BEFORE_BOOT_S, saved.call.place[0].stream
        for other in self._hosts:
            if other.craft is None or other.me == host.me or other.me in self.retired:
                continue
            craft, shown = self._seen.get(other, (None, {}))
            knew = craft is other.craft and any(
                n >= saved.position and at <= since for n, at in shown.get(key, ())
            )
            clear_since = self._network.clear_since(host.address, other.address)
            if knew and clear_since is not None and max(clear_since, other.paused_until) <= since:
                return False
        return True

    def missing(self, craft: Craft, finely: bool = False) -> list[str]:
        """The streams of which this craft lacks a batch that was ever published."""
        summaries, seen = craft.replica.summaries, bytes if finely else toy.smoothed
        return [
            stream_name(key)
            for key, stream in self.streams.items()
            if stream.history != (seen(summaries[key].body) if key in summaries else b"")
            and not craft.replica.absorbed.cover(key)
        ]


def _name(summary: Summary) -> str:
    return f"{stream_name(summary.key)} at epoch {summary.epoch >> 32}, n = {summary.n}"
