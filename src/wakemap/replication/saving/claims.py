"""Opens a stream's next term: to take it over from an earlier boot, or to change its keepers.

A claim starts from the best copy of the stream that it has, and must get past that copy's term and
every later one that it hears of. For each of them:

1. The term has ended: this process wrote it, or all its keepers have resigned. The best copy that
   any of them held becomes the claim's.
2. A quorum of its voters have recorded the claim's bid, and told it of all other bids.

Of two claims, one thus hears of the other. If that has a later epoch, it bids again; otherwise it
must get past it too. The best copy is then saved again as the new term's opening. No step needs
two craft to be up at once. This is Matchmaker Paxos (Whittaker and others, 2020), with quorums that
outlast a bad disk; `tests/replication/models/terms.pml` checks it.

A craft that doubts its disk must also heed its `roll` call. One that does not may take the word of
one craft whose disk is stuck: if that restarts before it can write, it is a bad disk.

A claim skips retired craft. If those alone could have taken a term further, and no disk of the
origin would show it, the term is *barred*. The claim then publishes its best copy as it is, if
a keeper has it, and opens no term, so that what they hand over can still follow. Until a retired
origin has, a keeper whose disk was replaced is as good as skipped. See `models/hand_over.pml`.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from math import inf

from wakemap.replication.members.post import LONGEST_RETRY_S
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.placement import Placement, could_go_on, is_quorum
from wakemap.replication.saving.roll import Roll
from wakemap.replication.state.registers import (
    EMPTY,
    Asking,
    Bid,
    Dismissal,
    Pinned,
    Question,
    Resignation,
    Summary,
    Term,
    Version,
    Vote,
    epoch_after,
)
from wakemap.replication.state.streams import owner

NOTHING = 0, 0, False
"""The worth of no copy at all."""
_PATIENCE_S = 2.0  # One call for a feed. After it, a new stream is made.
_SHORT_RANGE_PATIENCE_S = 12.0  # There a question and its reply may cross the fleet on cards.
_ON_CARD_AFTER_S = 0.5  # Several direct tries come first.
_SHORT_RANGE_ON_CARD_AFTER_S = 3.0
"""Each change of a card costs the whole fleet, and after a power cut neighbours boot late."""
_PROBE_FOR_S = 2.0  # About as long as a restart takes.
_PROBE_EVERY_S = 0.15  # At every other tick, so that a restarted keeper is found at once.
_IN_TRANSIT_S = 1.0  # News that comes sooner may be from before the claim.
_YIELD_S = 1.0  # At most, and at random, so that two rivals do not bid in step.


@dataclass(slots=True)
class _Claim:
    stream: int
    began: float
    hopeless_at: float
    best: Summary | None = None
    terms: dict[int, Term] = field(default_factory=dict)
    resigned: dict[int, int] = field(default_factory=dict)
    """By keeper, the last epoch that it has resigned from with nothing better than `best`."""
    kept: Version = EMPTY
    """The newest that any of them has."""
    may_lack: set[int] = field(default_factory=set)
    """Those of them that may have lost what only the stream's craft can hand over."""
    bid: Bid | None = None
    bid_after: float = -inf
    votes: set[int] = field(default_factory=set)
    heard: set[int] = field(default_factory=set)
    """The voters that have been up since it began."""
    unwritten: int | None = None
    """The one craft whose replies it takes before they are on disk."""
    lost: set[int] = field(default_factory=set)
    """The epochs of its earlier bids, in which nothing can ever be written."""
    asked_at: dict[tuple[int, Question], float] = field(default_factory=dict)
    asked_since: dict[Question, float] = field(default_factory=dict)
    on_card: dict[Question, tuple[int, ...]] = field(default_factory=dict)


class Claims(Part):
    def __init__(
        self,
        shared: Shared,
        placement: Placement,
        roll: Roll,
        on_won: Callable[[Summary, Term], None],
    ) -> None:
        super().__init__(shared)
        self._placement = placement
        self._roll = roll
        self._on_won = on_won
        self._claims: dict[int, _Claim] = {}
        self._written: dict[int, int] = {}
        """By stream, the epoch of the last term that this process opened."""
        self.unsaved: dict[int, Version] = {}
        """By stream, the tail that a barred claim has published. It may be on too few disks."""
        shared.ledger.by_stream += self._claims, self._written, self.unsaved

    def on_opened(self, stream: int, epoch: int) -> None:
        self._written[stream] = epoch

    def begin(self, stream: int, term: Term | None = None) -> None:
        """It goes on until it wins. `term` is one that the stream is known to have had."""
        if self._ledger.absorbed.cover(stream):
            return
        known = stream in self._claims
        claim = self._claims.setdefault(stream, _Claim(stream, self._io.now, self._io.now))
        if term:
            claim.terms.setdefault(term.epoch, term)
            if not term.epoch:
                self._consider(claim, Summary.empty(stream, term))
        if not known:
            self._advance(claim)

    def drop(self, stream: int) -> None:
        self._claims.pop(stream, None)

    def may_win_soon(self, stream: int) -> bool:
        claim = self._claims.get(stream)
        patience_s = _SHORT_RANGE_PATIENCE_S if self._post.short_range else _PATIENCE_S
        patience_s += 8 * self._io.commit_s
        return (
            claim is not None
            and self._io.now - claim.hopeless_at < patience_s * (1 + 8 * self._peers.rtt_s)
            and self._hopeful(claim)
        )

    def finds_nothing(self, stream: int) -> bool:
        """Every keeper has resigned without a copy, which takes more than two bad disks."""
        claim = self._claims.get(stream)
        return bool(claim and claim.terms and not (claim.best or self._unresigned(claim)))

    def is_barred(self, stream: int, *terms: Term) -> bool:
        """Whether one of these is, or any that its claim must get past."""
        claim, own = self._claims.get(stream), owner(stream) == self._members.me
        retired = self._members.roster.retired
        if claim and owner(stream) in self._members.roster.handing_over:
            retired |= claim.may_lack
        awaited = self._roll.unasked if own else retired
        return any(
            term.epoch != self._written.get(stream)
            and could_go_on(term, retired)
            and not awaited.isdisjoint((*term.keepers, *term.voters))
            for term in (*terms, *(self._ahead(claim) if claim else ()))
        )

    def may_vote(self, term: Term, voted: Iterable[int] = ()) -> bool:
        for voter in term.voters:
            self._post.watch(voter)
        return self._carries(term, {*voted, *filter(self._post.may_reply, term.voters)})

    def on_reply(self, craft: int, reply: Resignation | Vote) -> None:
        if claim := self._claims.get(reply.stream):
            self._take(claim, craft, reply)
            self._advance(claim)

    def tick(self) -> None:
        for claim in list(self._claims.values()):
            self._advance(claim)
            if not self._hopeful(claim):
                claim.hopeless_at = self._io.now
        asking = (claim.on_card.items() for claim in self._claims.values())
        notes: list[Pinned] = [Asking(*item) for items in asking for item in items]
        self._members.pin(self, notes)

    def _consider(self, claim: _Claim, copy: Summary | None) -> None:
        if copy and (claim.best is None or copy.worth >= claim.best.worth):
            claim.best, claim.terms[copy.epoch] = copy, copy.term

    def _takes_its_word(self, claim: _Claim, craft: int) -> bool:
        """Not where another disk of the stream is known to be bad."""
        keepers = {keeper for term in self._ahead(claim) for keeper in term.keepers}
        bad = self._members.roster.retired & {owner(claim.stream), *keepers}
        if claim.unwritten is None and not (bad or self._ledger.state.in_doubt):
            claim.unwritten = craft
        return claim.unwritten == craft

    def _take(self, claim: _Claim, craft: int, reply: Resignation | Vote) -> None:
        terms = claim.terms.values()
        if not (reply.written or self._takes_its_word(claim, craft)):
            return
        if isinstance(reply, Vote):
            ours = claim.bid is not None and reply.epoch == claim.bid.term.epoch
            if ours and any(craft in term.voters for term in terms):
                claim.votes.add(craft)
                claim.terms |= {t.epoch: t for t in reply.rivals if t.fits(claim.stream)}
        elif any(craft in term.keepers for term in terms):
            if reply.better and reply.better.key == claim.stream and reply.has > self._has(claim):
                self._consider(claim, self._codec.read_summary(reply.better))
            claim.kept = max(claim.kept, reply.has[:2])
            (claim.may_lack.add if reply.may_lack else claim.may_lack.discard)(craft)
            if reply.has <= self._has(claim):
                claim.resigned[craft] = max(reply.epoch, claim.resigned.get(craft, 0))

    def _has(self, claim: _Claim) -> tuple[int, int, bool]:
        return claim.best.worth if claim.best else NOTHING

    def _ahead(self, claim: _Claim) -> list[Term]:
        """The terms that it must get past."""
        first = self._has(claim)[0]
        return [t for e, t in claim.terms.items() if e >= first and e not in claim.lost]

    def _unresigned(self, claim: _Claim) -> dict[int, int]:
        """By keeper, the last epoch that it has yet to resign from."""
        return {
            keeper: term.epoch
            for term in sorted(self._ahead(claim), key=lambda term: term.epoch)
            if term.epoch != self._written.get(claim.stream)
            for keeper in self._members.serving(term.keepers)
            if claim.resigned.get(keeper, -1) < term.epoch
        }

    def _carries(self, term: Term, votes: Collection[int]) -> bool:
        serving = self._members.serving(term.voters)
        return is_quorum(term, {*votes}.intersection(serving)) or {*votes}.issuperset(serving)

    def _is_past(self, claim: _Claim, term: Term) -> bool:
        """Whether it has heard of all that followed this term, and will of its last batch."""
        if not self._roll.is_open or term.epoch == self._written.get(claim.stream):
            return self._carries(term, claim.votes)
        keepers = self._roll.trusted(term.keepers, claim.stream, term.epoch)
        voters = self._roll.trusted(term.voters, claim.stream, term.epoch)
        return (
            self._carries(term, claim.votes)
            and len(keepers) + 1 >= len(term.keepers)
            and not is_quorum(term, {*term.voters} - voters.intersection(claim.votes))
        )

    def _is_newest(self, claim: _Claim) -> bool:
        """Whether no answer to a roll call names a published summary beyond its best."""
        named = self._roll.published().get(claim.stream, EMPTY)
        return self._has(claim)[:2] >= named and not self._roll.is_absorbed(claim.stream)

    def _may_bid(self, claim: _Claim, keepers: Iterable[int]) -> bool:
        """Later claims must await the keepers of any bid, even one that a cut made hopeless.

        So it names new ones only once it has heard from enough voters since it began.
        """
        ahead, waited_s = self._ahead(claim), self._io.now - claim.began
        if {keeper for term in ahead for keeper in term.keepers}.issuperset(keepers):
            return True
        voters = {voter for term in ahead for voter in term.voters}
        for voter in sorted(voters - claim.heard):
            peer = self._peers.up.get(voter)
            answered = peer and peer.answered_at > claim.began
            relayed = self._members.silent_s(voter) < waited_s - _IN_TRANSIT_S
            if answered or relayed or voter == self._members.me:
                claim.heard.add(voter)
            elif not self._post.short_range:
                self._peers.probe(voter, _PROBE_EVERY_S + self._peers.rtt_s + waited_s / 10)
        return all(self._carries(term, claim.heard) for term in ahead)

    def _hopeful(self, claim: _Claim) -> bool:
        return (
            not self.is_barred(claim.stream)
            and all(map(self._post.may_reply, self._unresigned(claim)))
            and all(self.may_vote(term, claim.votes) for term in self._ahead(claim))
        )

    def _writes_again(self, craft: int, stream: int) -> bool:
        notes = (n for n in self._members.notes(craft) if isinstance(n, Resignation | Vote))
        return {note.written for note in notes if note.stream == stream} == {True}

    def _gather(self, claim: _Claim) -> None:
        stream = claim.stream
        held = self._ledger.own.get(stream) or self._ledger.held(stream)
        for copy in (held, self._replica.summaries.get(stream)):
            self._consider(claim, copy)
        for holding in self._roll.holdings():
            if holding.stream == stream:
                claim.terms.setdefault(holding.term.epoch, holding.term)
        if claim.unwritten is not None and self._writes_again(claim.unwritten, stream):
            claim.resigned.pop(claim.unwritten, None)  # It is heard anew, and another may be stuck.
            claim.votes.discard(claim.unwritten)
            claim.unwritten = None
        for keeper in self._unresigned(claim):
            for resignation in self._post.replies(keeper, Resignation):
                if resignation.stream == stream:
                    self._take(claim, keeper, resignation)
        for voter in claim.on_card.get(claim.bid, ()) if claim.bid else ():
            for vote in self._post.replies(voter, Vote):
                if vote.stream == stream:
                    self._take(claim, voter, vote)

    def _advance(self, claim: _Claim) -> None:
        self._gather(claim)
        ahead, unresigned = self._ahead(claim), self._unresigned(claim)
        last = max([*claim.terms, *claim.resigned.values()], default=0)
        if claim.bid and last >= claim.bid.term.epoch:
            claim.lost.add(claim.bid.term.epoch)
            claim.bid, claim.votes = None, set()
            claim.bid_after = self._io.now + _YIELD_S * self._io.random.random()
        # A bid that is left unfinished is one more term for the next claim, so it comes last.
        if claim.best and not (claim.bid or unresigned) and self._io.now >= claim.bid_after:
            claim.bid = self._bid(claim, claim.best, max([last, *claim.lost]))
        unvoted = [term for term in ahead if not self._is_past(claim, term)]
        if claim.best and claim.bid and not (unresigned or unvoted) and self._is_newest(claim):
            if self.is_barred(claim.stream):
                claim.on_card = {}
                if claim.kept >= claim.best.version:
                    if claim.best.version > self._replica.version(claim.stream):
                        self.unsaved[claim.stream] = claim.best.version
                    self._replica.offer(claim.best)
                return
            del self._claims[claim.stream]
            self.on_opened(claim.stream, claim.bid.term.epoch)
            self._on_won(claim.best, claim.bid.term)
            return
        questions = defaultdict[Question, list[int]](list)
        for keeper, epoch in unresigned.items():
            questions[Dismissal(claim.stream, epoch, self._has(claim))].append(keeper)
        if claim.bid:
            voters = {voter for term in unvoted for voter in term.voters}
            questions[claim.bid] = self._members.serving(sorted(voters - claim.votes))
        self._ask(claim, questions)

    def _bid(self, claim: _Claim, best: Summary, last: int) -> Bid | None:
        keepers = self._placement.keepers(best.keepers, self._io.now - claim.began)
        epoch = epoch_after(last, self._io.random)
        if keepers is None:  # A new stream would have to wait for them too.
            claim.hopeless_at = self._io.now
        if keepers is None or epoch is None or not self._may_bid(claim, keepers):
            return None
        voters = self._placement.voters(best.term, keepers)
        return Bid(claim.stream, best.epoch, Term(epoch, keepers, voters))

    def _ask(self, claim: _Claim, questions: dict[Question, list[int]]) -> None:
        now, peers, post = self._io.now, self._peers, self._post
        claim.asked_at = {key: at for key, at in claim.asked_at.items() if key[1] in questions}
        claim.on_card = {q: whom for q, whom in claim.on_card.items() if q in questions}
        claim.asked_since = {q: at for q, at in claim.asked_since.items() if q in questions}
        direct_s = _SHORT_RANGE_ON_CARD_AFTER_S if post.short_range else _ON_CARD_AFTER_S
        for question, crafts in questions.items():
            waited_s = now - claim.asked_since.setdefault(question, now)
            if crafts and waited_s > direct_s + 4 * peers.rtt_s:  # Those that reply stay listed.
                claim.on_card[question] = tuple(sorted({*claim.on_card.get(question, ()), *crafts}))
            for craft in crafts:
                if (
                    now - claim.began < _PROBE_FOR_S
                    and peers.is_down(craft)
                    and not post.short_range
                ):
                    peers.probe(craft, _PROBE_EVERY_S + peers.rtt_s)  # It may only be restarting.
                waited_s = now - claim.asked_at.get((craft, question), -inf)
                due = waited_s > peers.timeout_for(craft) and not peers.busy(craft)
                if due or waited_s > LONGEST_RETRY_S:
                    claim.asked_at[craft, question] = now
                    post.ask(craft, question)
