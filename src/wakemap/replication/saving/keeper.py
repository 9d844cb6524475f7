"""A craft's duties for other craft's streams, as a keeper and as a voter.

1. It says nothing before it has caught up, and nothing before its disk has what it says, unless
   that is stuck and it says so too: see `post`.
2. It always acknowledges exactly the version that it holds.
3. It takes a newer version, unless it has resigned from that term or seen a later one.
4. It resigns when the stream's craft asks, or has fallen silent. Its card then says so, with what
   it held, so that the craft can come back while this keeper is off or out of reach.
5. It records every bid, and tells each bidder of the others, until a later term is published.
6. If what it holds stays unpublished, it finishes the save itself, by its card if the others
   are out of range. If that fails and the stream's craft is retired, it claims the stream.
7. It takes no part in a stream that it has forgotten, nor in a first term below its fence.
"""

from contextlib import suppress
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.claims import NOTHING, Claims
from wakemap.replication.saving.saves import Saves
from wakemap.replication.state.registers import (
    EMPTY,
    Announcement,
    Asking,
    Bid,
    Dismissal,
    Noted,
    Pinned,
    Reply,
    Resignation,
    Summary,
    Tail,
    Vote,
    Whole,
)
from wakemap.replication.state.streams import owner

RESIGN_AFTER_S = 15.0  # Longer than a restart, so that only a real absence costs cards.
_TAIL_AFTER_S = 1.0  # By then a living origin has published it.
_ON_AIR_SLACK_S = 3.0
"""On a full channel the news of a save is slow, and finishing it again would fill it more."""
_NAMED_FOR_S = 5.0
"""A keeper that holds the tail has said so by then. One that lacks it has not yet resigned."""
_INHERIT_AFTER_S = 3.0  # By then sending it again has failed.
_REVIEW_EVERY_S = 2.0  # It reads every summary, and is little beside RESIGN_AFTER_S.
_CLAIM_S = 8.0
"""A claim is over by then as a rule, so its resignations need never go on a card."""


class Keeper(Part):
    def __init__(self, shared: Shared, saves: Saves, claims: Claims) -> None:
        super().__init__(shared)
        self._saves = saves
        self._claims, self._held = claims, shared.ledger.held
        self._review_at = shared.io.now
        self._unpublished: dict[int, float] = dict.fromkeys(shared.ledger.kept, shared.io.now)
        self._held_at: dict[int, float] = {}
        self._dismissed_at: dict[int, float] = {}
        self._resent: dict[int, Summary] = {}
        self._named_at: dict[int, float] = {}
        """Since when its card has asked after each tail."""
        shared.ledger.by_stream += self._held_at, self._dismissed_at

    def _copies(self, stream: int) -> list[Summary]:
        return [s for s in (self._held(stream), self._replica.summaries.get(stream)) if s]

    def _newest(self, stream: int) -> Summary | None:
        return max(self._copies(stream), key=lambda summary: summary.worth, default=None)

    def _lowest_epoch(self, stream: int) -> int:
        lowest = self._ledger.kept.get(stream, (0, None))[0]
        fenced = stream < self._ledger.fences.get(owner(stream), 0)
        return max([lowest, int(fenced), *(summary.epoch for summary in self._copies(stream))])

    def _speaks_for(self, craft: int, stream: int) -> bool:
        entitled = craft == owner(stream) or owner(stream) in self._members.roster.retired
        return entitled and not self._ledger.absorbed.cover(stream)

    def _reply(self, address: str | None, message: wire.Message) -> None:
        if address:
            self._io.when_durable(partial(self._peers.parcels.send, address, message))

    def on_append(self, craft: int, address: str, append: wire.Append) -> None:
        stream, epoch, n = append.stream, append.epoch, append.n
        if craft != owner(stream):
            raise ValueError("a batch for another craft's stream")
        if not self._is_new(address, stream, epoch, n):
            return
        advances, follows = append.advances, append.advances[0].follows
        for base in self._copies(stream):
            if follows is None:
                fits = base.epoch == epoch and 0 < n - base.n <= len(advances)
            else:
                fits = base.version == (follows, n - (follows == epoch))
            summary = base if fits else None
            for advance in advances[base.n - n :]:
                summary = summary and self._codec.advanced(summary, advance)
            if follows == epoch and base.version == (epoch, n) and base.exact is None:
                # The others have published it meanwhile, so only its fine body is lacking.
                summary = replace(base, fine=self._codec.patch(base.body, advances[-1].fine))
            if summary and summary.version == (epoch, n):
                self._keep(craft, address, summary)
                return
        self._reply(address, wire.NeedWhole(stream, epoch, n))

    def on_keep(self, craft: int, address: str | None, keep: wire.Keep) -> None:
        version = keep.whole.key, keep.whole.epoch, keep.whole.n
        if not keep.whole.data:
            if self._is_new(address, *version):
                self._reply(address, wire.NeedWhole(*version))
            return
        summary = self._codec.read_summary(keep.whole)
        if self._is_new(address, *version):
            self._keep(craft, address, summary)

    def _is_new(self, address: str | None, stream: int, epoch: int, n: int) -> bool:
        """Whether to take this version. If not, the sender has been told what it needs to know."""
        held, newest = self._held(stream), self._newest(stream)
        if self._ledger.absorbed.cover(stream):
            return False
        if held and held.version == (epoch, n):
            self._reply(address, wire.Kept(stream, epoch, n))
            return False
        if epoch < (lowest := self._lowest_epoch(stream)):
            self._reply(address, wire.Note(self._resignation(stream, lowest, newest)))
            return False
        return newest is None or (epoch, n) >= newest.version

    def _keep(self, craft: int, address: str | None, summary: Summary) -> None:
        stream, copies = summary.key, self._copies(summary.key)
        terms = [copy.term for copy in copies if copy.epoch == summary.epoch]
        if any(term != summary.term for term in terms):
            raise ValueError("a summary that changes its term")
        # A fellow keeper may finish a tail, but cannot open a term.
        fellow = craft in summary.keepers and (terms or not copies)
        if self._members.me in summary.keepers and (fellow or self._speaks_for(craft, stream)):
            self._hold(summary)
            self._reply(address, wire.Kept(stream, *summary.version))

    def _hold(self, summary: Summary) -> None:
        self._ledger.put_kept(summary.key, summary.epoch, summary)
        if self._resent.pop(summary.key, None):
            self._saves.drop(summary.key)
        self._unpublished[summary.key] = self._held_at[summary.key] = self._io.now

    def inherit(self, summary: Summary) -> None:
        """Takes the opening of a term that this craft has won for a retired one."""
        if summary.epoch >= self._lowest_epoch(summary.key):
            self._hold(summary)
            self._finish(summary)  # At once, or its next claim may overtake it time and again.

    def _finish(self, held: Summary) -> None:
        self._resent[held.key], self._review_at = held, self._io.now
        self._io.when_durable(partial(self._saves.start, held))

    def on_published(self, craft: int, published: wire.Published) -> None:
        held = self._held(published.stream)
        if (
            held
            and held.version == (published.epoch, published.n)
            and (craft == owner(held.key) or craft in held.keepers)
        ):
            self._replica.offer(held)

    def answer(self, craft: int, question: Dismissal | Bid | Tail | Announcement) -> Reply | None:
        """None for now, if the asker may know of a retirement that this craft does not."""
        if isinstance(question, Tail):
            return self._take_tail(craft, question)
        if not self._speaks_for(craft, question.stream):
            return None
        if isinstance(question, Announcement):
            return self._note(question)
        return self._vote(question) if isinstance(question, Bid) else self._resign(question)

    def _note(self, told: Announcement) -> Noted | None:
        held = self._held(told.stream)
        if held is None or held.version != (told.epoch, told.n):
            return None
        self._ledger.put_published(held)
        self._replica.offer(held)
        return Noted(told)

    def _take_tail(self, craft: int, tail: Tail) -> Resignation | None:
        """As if it had been sent directly. On a card, only a resignation can acknowledge it."""
        with suppress(ValueError):
            self.on_keep(craft, None, wire.Keep(tail.whole))
        held = self._held(tail.whole.key)
        if held and held.version == (tail.whole.epoch, tail.whole.n) and craft in held.keepers:
            return self._resign(Dismissal(held.key, held.epoch, held.worth))
        return None

    def _resign(self, dismissal: Dismissal) -> Resignation:
        stream, lowest = dismissal.stream, self._lowest_epoch(dismissal.stream)
        if lowest <= dismissal.epoch:
            self._ledger.put_kept(stream, lowest := dismissal.epoch + 1, self._held(stream))
            self._dismissed_at[stream] = self._io.now
        newest = self._newest(stream)
        if newest is None:
            return self._resignation(stream, lowest, None)
        # A later term reaches the asker by gossip. On a card, the copy would go to every craft.
        needed = (
            newest.worth > dismissal.has and self._replica.version(stream)[0] <= dismissal.epoch
        )
        better = self._codec.whole(newest) if needed else None
        return self._resignation(stream, lowest, newest, better)

    def _resignation(
        self, stream: int, lowest: int, newest: Summary | None, better: Whole | None = None
    ) -> Resignation:
        state, has = self._ledger.state, newest.worth if newest else NOTHING
        may_lack = state.in_doubt or owner(stream) in state.unasked
        return Resignation(stream, lowest - 1, has, better, may_lack=may_lack)

    def _vote(self, bid: Bid) -> Vote | None:
        stream, bids = bid.stream, self._ledger.bids
        terms = {term.epoch: term for term in (bid.term, *bids.get(stream, ()))}
        if published := self._replica.summaries.get(stream):  # It has all that came before it.
            terms = {epoch: term for epoch, term in terms.items() if epoch > published.epoch}
            terms[published.epoch] = published.term
        self._ledger.put_bids(stream, tuple(terms[epoch] for epoch in sorted(terms)))
        rivals = (t for t in bids[stream] if t.epoch > bid.after and t.epoch != bid.term.epoch)
        return Vote(stream, bid.term.epoch, tuple(rivals))

    def tick(self) -> None:
        now = self._io.now
        slack_s = 4 * self._peers.rtt_s + _ON_AIR_SLACK_S * self._post.short_range
        for stream, since in list(self._unpublished.items()):
            held, waited_s = self._held(stream), now - since - slack_s
            if held is None or self._replica.version(stream) >= held.version:
                self._unpublished.pop(stream, None)
                self._resent.pop(stream, None)
                self._claims.drop(stream)
            elif held.version == EMPTY:
                self._replica.offer(held)
            elif waited_s > _TAIL_AFTER_S and self._resent.get(stream) is not held:
                self._finish(held)
            elif waited_s > _INHERIT_AFTER_S and owner(stream) in self._members.roster.retired:
                self._claims.begin(stream)
        if now >= self._review_at:
            self._review_at = now + _REVIEW_EVERY_S
            notes = self._resignations() + self._tails()
            self._io.when_durable(partial(self._members.pin, self, notes))

    def _tails(self) -> list[Pinned]:
        """A whole summary costs the fleet much, so only where nothing else can finish a save.

        After a power cut the others hold the tail too, as a rule. So at first it is only named.
        """
        members, post, notes, now = self._members, self._post, list[Pinned](), self._io.now
        named_at, self._named_at = self._named_at, {}
        for stream, held in self._resent.items() if post.short_range else ():
            others = [keeper for keeper in members.serving(held.keepers) if keeper != members.me]
            if owner(stream) not in self._peers.up and any(
                post.may_reply(keeper)
                and not post.reaches(keeper)
                and not post.has_resigned(keeper, stream, held.epoch)
                for keeper in others
            ):
                since = self._named_at[stream] = named_at.get(stream, now)
                whole = self._codec.whole(held) if now - since > _NAMED_FOR_S else held.named()
                notes.append(Asking(Tail(whole), tuple(others)))
        return notes

    def _is_left(self, stream: int) -> bool:
        """Nothing has come for a while, and its craft is silent."""
        held_s = self._io.now - self._held_at.setdefault(stream, self._io.now)
        return min(held_s, self._members.silent_s(owner(stream))) > RESIGN_AFTER_S

    def _resignations(self) -> list[Pinned]:
        """From the terms that nothing has followed yet."""
        me, kept, notes = self._members.me, self._ledger.kept, list[Pinned]()
        named = (key for key, summary in self._replica.summaries.items() if me in summary.keepers)
        for stream in sorted({*kept, *named}):  # Also those that went with a lost disk.
            newest, lowest = self._newest(stream), self._lowest_epoch(stream)
            closed = newest and newest.heir and stream not in self._unpublished
            claimed = self._io.now - self._dismissed_at.get(stream, -inf) < _CLAIM_S
            if closed or claimed or self._ledger.absorbed.cover(stream):
                continue
            if newest and lowest == newest.epoch and me in newest.keepers and self._is_left(stream):
                self._ledger.put_kept(stream, lowest := lowest + 1, self._held(stream))
            retired = owner(stream) in self._members.roster.retired
            if lowest > (newest.epoch if newest else 0) and (
                not retired or stream in self._unpublished
            ):
                notes.append(self._resignation(stream, lowest, newest))
        return notes
