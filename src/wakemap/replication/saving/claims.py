"""Takes over a stream that an earlier boot, or another copy of this craft, wrote.

Every keeper that is not retired promises to refuse older epochs, and returns what it holds. The
greatest of those summaries is saved again under the new epoch. Only then may the stream go on, and
only then is it certain which of the older feeds' batches count.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.saves import LONGEST_RETRY_S, Saves
from wakemap.replication.state.registers import Summary, epoch_after


@dataclass(slots=True)
class _Claim:
    best: Summary
    epoch: int
    promised_by: set[int] = field(default_factory=set)
    asked_at: dict[int, float] = field(default_factory=dict)
    adopted: bool = False


class Claims(Part):
    def __init__(self, shared: Shared, saves: Saves, on_won: Callable[[Summary], None]) -> None:
        super().__init__(shared)
        self._saves = saves
        self._on_won = on_won
        self._claims: dict[int, _Claim] = {}

    def __contains__(self, stream: int) -> bool:
        return stream in self._claims

    def __len__(self) -> int:
        return len(self._claims)

    def attempt(self, stream: int, above_epoch: int = 0) -> None:
        """Begins a claim if all keepers are there: half a claim would only block the tail."""
        own = self._ledger.own[stream]
        keepers = self._members.serving(own.keepers)
        for keeper in keepers:
            self._peers.watch(keeper)
        if stream not in self._claims and all(map(self._peers.can_keep, keepers)):
            self._begin(own, above_epoch)

    def _begin(self, best: Summary, above_epoch: int) -> None:
        self._claims.pop(best.key, None)
        epoch = epoch_after(max(best.epoch, above_epoch), self._io.random)
        if epoch is not None:
            claim = self._claims[best.key] = _Claim(best, epoch)
            self._advance(claim)

    def on_promise(self, craft: int, promise: wire.Promise) -> None:
        claim = self._claims.get(promise.stream)
        if claim is None or claim.adopted or claim.epoch != promise.claimed:
            return
        best = claim.best
        if craft not in best.keepers:
            raise ValueError("a promise from a craft that does not keep the stream")
        if promise.newer is not None:
            newer = self._codec.read_summary(promise.newer)
            if (newer.key, newer.keepers) != (best.key, best.keepers) or newer.epoch >= claim.epoch:
                raise ValueError("a promise with the wrong summary")
            claim.best = max(best, newer, key=lambda summary: summary.worth)
        claim.promised_by.add(craft)
        self._advance(claim)

    def on_fenced(self, fenced: wire.Fenced) -> None:
        claim = self._claims.get(fenced.stream)
        if claim is not None and fenced.epoch > claim.epoch:
            self._begin(self._ledger.own[fenced.stream], fenced.epoch)

    def tick(self) -> None:
        for claim in list(self._claims.values()):
            self._advance(claim)

    def _advance(self, claim: _Claim) -> None:
        if claim.adopted:
            return
        best, peers = claim.best, self._peers
        missing = [k for k in self._members.serving(best.keepers) if k not in claim.promised_by]
        if not missing:
            self._adopt(claim)
        for keeper in missing:
            peers.watch(keeper)
            waited_s = self._io.now - claim.asked_at.get(keeper, -inf)
            due = waited_s > peers.timeout_s and not peers.busy(keeper)
            if (due or waited_s > LONGEST_RETRY_S) and not peers.cannot_keep(keeper):
                claim.asked_at[keeper] = self._io.now
                exact = best.exact is not None
                peers.ask(keeper, wire.Claim(best.key, *best.version, claim.epoch, exact))

    def _adopt(self, claim: _Claim) -> None:
        own = self._ledger.own[claim.best.key]
        if own.epoch >= claim.epoch:
            self._begin(own, own.epoch)
            return
        claim.adopted = True
        summary = max(claim.best, own, key=lambda s: s.worth)
        published = self._replica.summaries.get(summary.key)
        if published and published.settled and published.version == summary.version:
            summary = published
        summary = (summary.settle() if summary.exact is None else summary).in_epoch(claim.epoch)
        self._ledger.put_own(summary)
        done = partial(self._saved, claim, summary)
        self._io.when_durable(partial(self._saves.start, summary, (), done))

    def _saved(self, claim: _Claim, summary: Summary) -> None:
        if self._claims.get(summary.key) is claim:
            del self._claims[summary.key]
            if self._replica.version(summary.key) == summary.version:
                self._on_won(summary)
