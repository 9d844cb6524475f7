"""A craft's duty as keeper of other craft's streams.

1. It says nothing before it has caught up, and nothing before its disk has what it says.
2. It always acknowledges exactly the version that it holds.
3. It takes a newer version, unless it has promised or seen a later epoch.
4. It promises only to the stream's own craft, and returns the newest summary that it knows.
5. If what it holds stays unpublished, it finishes the save itself.
"""

from functools import partial

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.saves import QUORUM, Saves
from wakemap.replication.state.registers import Holding, Summary, owner

_TAIL_AFTER_S = 1.0
_MAX_STREAMS = 4096


class Keeper(Part):
    def __init__(self, shared: Shared, saves: Saves) -> None:
        super().__init__(shared)
        self._saves = saves
        self._unpublished: dict[int, tuple[Summary, float]] = {
            stream: (held, shared.io.now)
            for stream, (_, held) in shared.ledger.kept.items()
            if held
        }

    def _held(self, stream: int) -> Summary | None:
        return self._ledger.kept.get(stream, (0, None))[1]

    def _copies(self, stream: int) -> list[Summary]:
        return [s for s in (self._held(stream), self._replica.summaries.get(stream)) if s]

    def _newest(self, stream: int) -> Summary | None:
        return max(self._copies(stream), key=lambda summary: summary.worth, default=None)

    def _lowest_epoch(self, stream: int) -> int:
        promised = self._ledger.kept.get(stream, (0, None))[0]
        if owner(stream) in self._members.roster.retired:
            promised = 0  # Its claim can never finish, and must not block a saved tail for ever.
        return max([promised, *(summary.epoch for summary in self._copies(stream))])

    def _reply(self, address: str, message: wire.Message) -> None:
        self._io.when_durable(partial(self._peers.parcels.send, address, message))

    def _write(self, stream: int, promised: int, held: Summary | None) -> None:
        if stream not in self._ledger.kept and len(self._ledger.kept) >= _MAX_STREAMS:
            raise ValueError("too many streams to keep")
        self._ledger.put_kept(stream, promised, held)

    def on_append(self, craft: int, address: str, append: wire.Append) -> None:
        stream, epoch, n = append.stream, append.epoch, append.n
        if craft != owner(stream):
            raise ValueError("a batch for another craft's stream")
        if not self._is_new(address, stream, epoch, n):
            return
        for base in self._copies(stream):
            if base.epoch == epoch and 0 < n - base.n <= len(append.advances):
                summary: Summary | None = base
                for advance in append.advances[base.n - n :]:
                    summary = summary and self._codec.advanced(summary, advance)
                if summary:
                    self._keep(craft, address, summary)
                    return
        self._reply(address, wire.NeedWhole(stream, epoch, n))

    def on_keep(self, craft: int, address: str, keep: wire.Keep) -> None:
        summary = self._codec.read_summary(keep.whole)
        if self._is_new(address, summary.key, *summary.version):
            self._keep(craft, address, summary)

    def _is_new(self, address: str, stream: int, epoch: int, n: int) -> bool:
        """Whether to take this version. If not, the sender has been told what it needs to know."""
        held, newest = self._held(stream), self._newest(stream)
        if held and held.version == (epoch, n):
            self._reply(address, wire.Kept(stream, epoch, n))
            return False
        if epoch < self._lowest_epoch(stream):
            self._reply(address, wire.Fenced(stream, self._lowest_epoch(stream)))
            return False
        return newest is None or (epoch, n) >= newest.version

    def _keep(self, craft: int, address: str, summary: Summary) -> None:
        stream = summary.key
        if any(copy.keepers != summary.keepers for copy in self._copies(stream)):
            raise ValueError("a summary that changes its stream's keepers")
        entitled = self._members.me in summary.keepers and craft in (
            owner(stream),
            *summary.keepers,
        )
        stands_in = len(self._members.serving(summary.keepers)) < QUORUM
        if not (entitled or stands_in) or self._members.me == owner(stream):
            return  # No error: the sender may know of a retirement that this craft does not.
        self._write(stream, summary.epoch, summary)
        self._unpublished[stream] = summary, self._io.now
        self._reply(address, wire.Kept(stream, *summary.version))

    def on_published(self, craft: int, published: wire.Published) -> None:
        if published.stream not in self._unpublished:
            return
        summary, _ = self._unpublished[published.stream]
        if summary.version == (published.epoch, published.n) and (
            craft == owner(summary.key) or craft in summary.keepers
        ):
            self._replica.offer(summary)

    def on_claim(self, craft: int, address: str, claim: wire.Claim) -> None:
        stream = claim.stream
        if craft != owner(stream):
            raise ValueError("a claim to another craft's stream")
        if claim.claimed < self._lowest_epoch(stream):
            self._reply(address, wire.Fenced(stream, self._lowest_epoch(stream)))
            return
        self._write(stream, claim.claimed, self._held(stream))
        newest = self._newest(stream)
        newer = None
        if newest and newest.worth > (claim.epoch, claim.n, claim.exact):
            newer = self._codec.whole(newest)
        self._reply(address, wire.Promise(stream, claim.claimed, newer))

    def holdings(self, craft: int) -> tuple[Holding, ...]:
        """The newest version known here of each stream that this craft keeps for `craft`."""
        streams = {*self._ledger.kept, *self._replica.summaries}
        newest = (self._newest(stream) for stream in sorted(streams) if owner(stream) == craft)
        return tuple(
            Holding(summary.key, summary.keepers, *summary.version)
            for summary in newest
            if summary and self._members.me in summary.keepers
        )

    def tick(self) -> None:
        patience_s = _TAIL_AFTER_S + 4 * self._peers.rtt_s
        for stream, (summary, since) in list(self._unpublished.items()):
            if self._replica.version(stream) >= summary.version:
                del self._unpublished[stream]
            elif self._io.now - since > patience_s:
                self._unpublished[stream] = summary, float("inf")
                self._io.when_durable(partial(self._saves.start, summary))
