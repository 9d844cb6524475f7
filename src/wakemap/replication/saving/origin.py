"""A craft's own streams: which one takes a new feed, and the verdict on earlier writers' feeds.

For a new feed it tries, in this order: the stream that this boot writes; its greatest, by a claim;
a new one. While it writes a stream, it moves that to better keepers whenever there are any, and
claims every other that is left open. A lesser one is then closed, for `finishing` to absorb.
"""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from wakemap.replication.effects import Fold
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.claims import Claims
from wakemap.replication.saving.finishing import Finishing
from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.saving.placement import Placement
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import QUORUM, Saves
from wakemap.replication.saving.writer import (
    ABSENT,
    MAX_QUEUED,
    PENDING,
    UNKNOWN,
    Outcome,
    Submission,
    Writer,
    saved_at,
)
from wakemap.replication.state.registers import EMPTY, Summary, Term
from wakemap.replication.state.streams import COUNTS, new_stream, owner, round_of

_OPEN_WAIT_S = 2.0  # A call is answered within this, if only by a refusal.
_VERDICT_WAIT_S = 1.0  # A claim among craft in reach is over by then, as a rule.
_OLD_STREAMS_WAIT_S = 0.4  # For a claim to look hopeful: a new stream costs every craft.
_OLD_STREAMS_WAIT_AT_BOOT_S = 1.9  # Its keepers may be booting too. Just within a call.
_BRIEF_S = 0.5  # A longer save is in trouble, and a needless vote would add to it.
_STALLED_AFTER_S = 4.0  # Two calls have been told `pending` by then.
_SLOW_KEEPER_S = 4.0  # Its card gives no figure, and it says by itself when it is stuck.
_CONTESTED_S = 30.0  # Longer than the longest turn of two copies, 16 s.
_REVIEW_EVERY_S = 2.0  # Choosing keepers goes through the whole fleet.
_HAND_OVER_S = 30.0  # A retired craft in reach has handed over by then. Others may be sunk.
_MANY_STREAMS = 6  # Unabsorbed. As a rule only two running copies leave so many.
_MAX_OPENING = 256  # Only a bound on memory: a craft has a few sensors.


@dataclass(frozen=True, slots=True)
class FeedId:
    stream: int
    epoch: int
    """Its writer's first."""
    serial: int
    term: Term
    """The one in which it was opened, so that a craft which lost its disk can still claim it."""


class Origin(Part):
    def __init__(
        self, shared: Shared, placement: Placement, saves: Saves, claims: Claims, roll: Roll
    ) -> None:
        super().__init__(shared)
        self.finishing = Finishing(shared, roll)
        self._me = shared.members.me
        self._placement = placement
        self._saves = saves
        self._claims = claims
        self._roll = roll
        self._new_writer = partial(Writer, shared, saves, self.finishing, self._takes_batches)
        self._booted_at = self._review_at = shared.io.now
        self._made_streams_at: deque[float] = deque(maxlen=4)
        self._started = False
        self._amending: set[int] = set()
        self._looking = False
        """A call for a feed was refused. The search goes on, so that a later one waits less."""
        self._writers: dict[int, Writer] = {}
        self._heir = 0
        """The greatest stream in which this boot has saved an opening."""
        self._opening: list[tuple[float, Callable[[FeedId | None], None]]] = []
        self._wanted = shared.io.now, shared.io.now - _OPEN_WAIT_S
        """Since when, and until when, a stream has been looked for."""
        self._undecided: list[tuple[FeedId, Submission]] = []
        self._contested_until: dict[int, float] = {}
        shared.ledger.by_stream.append(self._contested_until)

    def start(self) -> None:
        """Called once this craft has caught up. Whatever it left unpublished is sent again."""
        self._started = True
        if self._ledger.state.in_doubt and len(self._ledger.own) >= _MANY_STREAMS:
            self._made_streams_at += [self._booted_at] * 3  # A boot renews no copy's allowance.
        for floor in filter(None, list(self._ledger.floors.values())):
            self._replica.offer(floor)
        for summary in list(self._ledger.own.values()):
            if summary.version > EMPTY:
                self._saves.start(summary)
        self._serve()

    def take_over(self, stream: int, term: Term) -> None:
        """Has the stream claimed, unless this boot has written it since that term."""
        writer = self._writers.get(stream)
        if self._started and (writer is None or writer.tip.epoch < term.epoch):
            self._stop(stream)
            self._claims.begin(stream, term)

    def on_foreign(self, summary: Summary) -> None:
        """A published summary of an own stream is newer than the one on this disk."""
        if summary.version == EMPTY:  # A copy has just made it, and copies share one allowance.
            self._made_streams_at.append(self._io.now)
        self._ledger.put_own(summary)
        self._stop(summary.key)

    def on_absorbed(self) -> None:
        for stream in self._writers.keys() - self._ledger.own:
            self._writers.pop(stream).stop()

    def _stop(self, stream: int) -> None:
        if writer := self._writers.pop(stream, None):
            self._contested_until[stream] = self._io.now + _CONTESTED_S
            self._claims.drop(stream)
            writer.stop()

    def on_won(self, best: Summary, term: Term) -> None:
        writer = self._writers.get(best.key)
        heir = self._heir if best.key < self._heir and not self._has_heir(best) else best.heir
        amending = best.key in self._amending
        self._amending.discard(best.key)
        if writer and (writer.tip.version, writer.tip.heir) == (best.version, heir):
            writer.move(term, amending)
        else:
            self._stop(best.key)
            self._open(replace(best.opening(term, same_writer=False), heir=heir), best, amending)

    def _has_heir(self, summary: Summary) -> bool:
        """Not if an era has begun from copies of which none had it. It is then closed again."""
        heir, ledger = summary.heir, self._ledger
        may_exist = ledger.state.in_doubt or round_of(heir) >= ledger.state.era
        return bool(heir) and (may_exist or heir in ledger.own or ledger.absorbed.cover(heir))

    def _open(self, summary: Summary, best: Summary | None = None, amending: bool = False) -> None:
        writer = self._writers[summary.key] = self._new_writer(summary)
        writer.open(best, amending)

    def _in_use(self) -> Writer | None:
        """The greatest that it writes; but none below an empty one, which it could not close.

        An empty stream may never have been kept, and so is claimed only to be closed.
        """
        empty = (stream for stream, own in self._ledger.own.items() if own.version == EMPTY)
        writer = self._writers.get(max([0, *self._writers, *empty]))
        return writer if writer and self._may_go_on(writer.tip) else None

    def _may_go_on(self, summary: Summary) -> bool:
        return not summary.heir and round_of(summary.key) >= self._ledger.state.era

    def open_feed(self, done: Callable[[FeedId | None], None]) -> None:
        if self._members.retired or len(self._opening) >= _MAX_OPENING:
            done(None)
        else:
            self._opening.append((self._io.now, done))
            self._serve()

    def writes(self, feed: FeedId) -> bool:
        writer = self._writers.get(feed.stream)
        return writer is not None and writer.tip.since == feed.epoch

    def submit(self, feed: FeedId, batch: Submission) -> None:
        if self.writes(feed):
            self._writers[feed.stream].submit(batch)
        elif verdict := self.verdict(feed, batch.number):
            batch.done(verdict)
        elif len(self._undecided) >= MAX_QUEUED:
            batch.done(PENDING)
        else:
            self._undecided.append((feed, batch))
            self._serve()

    def amend(self, streams: Iterable[int] | None) -> None:
        self._amending.update(self._ledger.own if streams is None else streams)

    def _claim_to_amend(self) -> None:
        """Other bodies take another version, and so a term, even for a stream that is closed."""
        own = self._ledger.own
        self._amending = {stream for stream in self._amending if stream in own and own[stream].n}
        for stream in sorted(self._amending):
            self._claims.begin(stream)

    def take_fold(self) -> Fold | None:
        return next(filter(None, map(Writer.take_fold, self._writers.values())), None)

    def verdict(self, feed: FeedId, number: int) -> Outcome | None:
        """What published summaries show of a call, on any craft's feed."""
        said = self._verdict(feed, number)
        return None if said is ABSENT and self._may_be_overtaken(feed) else said

    def _may_be_overtaken(self, feed: FeedId) -> bool:
        """By a hand-over, if only to an heir that has yet to hear of the era."""
        stream, roll = feed.stream, self._roll
        finished = self._ledger.absorbed[owner(stream)].before
        is_old = finished <= round_of(stream) < self._ledger.state.era
        is_theirs = stream not in self._ledger.own and roll.heeded.intersection(feed.term.keepers)
        return is_old and bool(is_theirs or (roll.unasked and roll.is_still_answered()))

    def _verdict(self, feed: FeedId, number: int) -> Outcome | None:
        published, history = self._published(feed.stream), self._ledger.history
        absorbed = published is not None and published.key != feed.stream
        if published is None and self._went_with_its_era(feed.stream) and not self._is_barred(feed):
            return ABSENT
        if self._claims.finds_nothing(feed.stream) and not self._ledger.state.in_doubt:
            # Its craft has called the roll since, and a copy that has it would be set aside.
            return ABSENT if owner(feed.stream) == self._me else UNKNOWN
        if published is None or (published.since < feed.epoch and not absorbed):
            return self._if_barred(feed)
        listed = published.feed(feed.epoch, feed.serial, feed.stream if absorbed else 0)
        counted = listed or history.feed(feed.stream, feed.epoch, feed.serial)
        if counted is None:
            return UNKNOWN
        is_last = (number, counted.n) == (counted.batches, published.n) and not absorbed
        if is_last and self._claims.unsaved.get(feed.stream) == published.version:
            return self._if_barred(feed)
        if number <= counted.batches:
            place = history.place(feed.stream, counted, number, published)
            if owner(feed.stream) == self._me:
                n = published.n if absorbed else counted.n
                known = self._ledger.may_say_saved(published.key, n)
            else:  # Its craft's reads must have it. That is sure once another batch has followed.
                followed = absorbed or number < counted.batches or counted.n < published.n
                known = followed or owner(feed.stream) in self._members.roster.retired
            return saved_at(place, counted) if known else None
        goes_on = published.since == feed.epoch and listed and not absorbed
        return self._if_barred(feed) if goes_on else ABSENT

    def _if_barred(self, feed: FeedId) -> Outcome | None:
        """Only retired craft can tell, and a retirement ends every wait."""
        members = self._members
        awaited = members.roster.handing_over and self._io.now - members.retired_at < _HAND_OVER_S
        return UNKNOWN if self._is_barred(feed) and not (awaited or self._roll.is_open) else None

    def _is_barred(self, feed: FeedId) -> bool:
        last = self._replica.summaries.get(feed.stream)
        term = last.term if last and last.epoch > feed.term.epoch else feed.term
        claimable = owner(feed.stream) in (self._me, *self._members.roster.retired)
        return claimable and self._claims.is_barred(feed.stream, term)

    def _went_with_its_era(self, stream: int) -> bool:
        """The fleet began again from copies that were all older than this stream."""
        state, own = self._ledger.state, owner(stream) == self._me
        earlier = own and not state.in_doubt and round_of(stream) < state.era
        return (
            earlier and stream not in self._ledger.own and not self._ledger.absorbed.cover(stream)
        )

    def _published(self, stream: int) -> Summary | None:
        """Or its heir. The floors tell of it even before this craft has caught up."""
        copies = *self._replica.summaries.values(), *filter(None, self._ledger.floors.values())
        kin = (copy for copy in copies if owner(copy.key) == owner(stream))
        holding = (copy for copy in kin if copy.key == stream or stream in copy.absorbed)
        return max(holding, key=lambda copy: (copy.key, copy.version), default=None)

    def tick(self) -> None:
        in_use = self._in_use()
        if self._amending and self._started and not self._members.retired:
            self._claim_to_amend()
        if review := self._io.now >= self._review_at:
            self._review_at = self._io.now + _REVIEW_EVERY_S
        for writer in list(self._writers.values()):
            if writer.busy or writer is in_use:
                self._tend(writer, review)
            writer.tick()
        if in_use and in_use.saved and len(self._ledger.own) > 1 and self._usable(in_use):
            self._claim_others(in_use.saved.key)
        elif in_use and in_use.saved and review and self._usable(in_use):
            self._leave_round(in_use.saved)
        if review and self._started and not self._members.retired:
            self._claim_coarse()
        self._serve()

    def _claim_coarse(self) -> None:
        """No copy may have had the fine body of one from before the era. A claim settles it."""
        for stream, own in list(self._ledger.own.items()):
            entry = self._replica.entries.get(stream)
            is_coarse = entry and own.exact is None and entry.register.exact is None
            if is_coarse and round_of(stream) < self._ledger.state.era:
                self._claims.begin(stream)

    def _claim_others(self, in_use: int) -> None:
        """But for one that another copy of this craft still writes."""
        self._heir = max(self._heir, in_use)
        for stream in list(self._ledger.own):
            writer, entry = self._writers.get(stream), self._replica.entries.get(stream)
            if writer:
                due = stream < self._heir and not self._has_heir(writer.tip)
            else:
                quiet_s = self._io.now - (entry.advanced_at or entry.came_at) if entry else inf
                copies = (entry.register, self._ledger.own[stream]) if entry else ()
                # One whose fine body is lost gets settled by a claim, or is never absorbed.
                is_fine = any(copy.exact is not None for copy in copies)
                closed = entry and is_fine and self._has_heir(entry.register)
                due = not closed and quiet_s > RESIGN_AFTER_S
            if due:
                self._claims.begin(stream)

    def _tend(self, writer: Writer, review: bool) -> None:
        tip = writer.tip
        if self._members.retired or self._io.disk_is_slow:
            return  # No keeper would mend that.
        for keeper in tip.keepers:
            self._post.watch(keeper)
        better = review and writer.stalled_s < _BRIEF_S and self._placement.can_improve(tip.term)
        usable = self._usable(writer)
        if (writer.saved or tip.epoch) and (
            self._resigned(tip) or not usable or (better and self._claims.may_vote(tip.term))
        ):
            self._claims.begin(tip.key)
        if not (usable or self._opening) and writer is self._in_use():
            self._find_writer()  # So that the wait is over when the next feed is asked for.

    def _serve(self) -> None:
        now = self._io.now
        undecided, self._undecided = self._undecided, []
        for feed, batch in undecided:
            verdict = self.verdict(feed, batch.number)
            held = self._ledger.held(feed.stream)  # A retired craft's, which `keeper` finishes.
            finishing = held and held.version > self._replica.version(feed.stream)
            last = self._replica.summaries.get(feed.stream)
            decided = last and last.since > feed.epoch and owner(feed.stream) != self._me
            if not (verdict or finishing or decided):
                self.take_over(feed.stream, feed.term)
            if verdict or now - batch.since > _VERDICT_WAIT_S:
                batch.done(verdict or PENDING)
            else:
                self._undecided.append((feed, batch))
        wanted = self._opening or (self._looking and not self._members.retired)
        writer = self._find_writer() if wanted and self._started else None
        self._looking = bool(wanted) and writer is None
        while self._opening and (writer or now - self._opening[0][0] > _OPEN_WAIT_S):
            _, done = self._opening.pop(0)
            if writer is None or writer.saved is None:
                done(None)
                continue
            saved = writer.saved
            self._ledger.put_last(saved.key)
            done(FeedId(saved.key, saved.since, writer.open_feed(), saved.term))

    def _resigned(self, tip: Summary) -> set[int]:
        """Those that say so on their cards too, so that no batch is folded only to be refused."""
        by_card = (k for k in tip.keepers if self._post.has_resigned(k, tip.key, tip.epoch))
        return self._saves.refused_by(tip.key).union(by_card)

    def _usable(self, writer: Writer) -> bool:
        tip = writer.tip
        keepers = set(filter(self._post.reaches, self._members.serving(tip.keepers)))
        if (resigned := self._resigned(tip)) and not self._claims.may_win_soon(tip.key):
            keepers -= resigned
        return (
            len(keepers) >= QUORUM
            and self._placement.are_safe(tip.keepers)
            and writer.stalled_s < self._stalled_after_s(tip)
            and tip.n + 1 < COUNTS
            and not self._members.retired
        )

    def _stalled_after_s(self, tip: Summary) -> float:
        """A save takes three commits in turn, each of which may wait for another."""
        slow = self._io.commit_s + _SLOW_KEEPER_S * any(map(self._post.is_slow, tip.keepers))
        return _STALLED_AFTER_S + 16 * max(map(self._peers.rtt_to, tip.keepers)) + 8 * slow

    def _takes_batches(self, writer: Writer) -> bool:
        """Below an empty stream that a copy has left, nothing is finished until a new feed."""
        entries, since = self._replica.entries, self._io.now - RESIGN_AFTER_S
        above = (key for key in self._ledger.own if key > max(self._writers, default=0))
        left = (entries[key] for key in above if self._replica.version(key) == EMPTY)
        current = round_of(writer.tip.key) >= self._ledger.state.era
        return current and self._usable(writer) and not any(entry.came_at < since for entry in left)

    def _find_writer(self) -> Writer | None:
        if self._io.disk_is_slow:
            return None
        now, writer = self._io.now, self._in_use()
        usable = writer is not None and self._usable(writer)
        if writer and usable:
            for keeper in writer.tip.keepers:
                self._post.watch(keeper)
            if writer.saved and sum(map(self._peers.can_keep, writer.tip.keepers)) >= QUORUM:
                return writer

        since, until = self._wanted
        self._wanted = now if now - until > _OPEN_WAIT_S / 2 else since, now
        waited_s = now - self._wanted[0]
        keepers = self._placement.keepers((), waited_s)
        if usable:
            return None
        # A copy of a craft leaves a contested stream to the other copy. But a sensor that talks to
        # both contests every stream: so after one more they take turns.
        greatest = max(self._ledger.own, default=0)
        made_lately = sum(now - at < _CONTESTED_S for at in self._made_streams_at)
        contested = self._contested_until.get(greatest, -inf) > now
        take_turns = contested and made_lately > 0
        old = None if contested and not take_turns else self._ledger.own.get(greatest)
        if old and old.version > EMPTY and self._may_go_on(old) and old.n + 1 < COUNTS:
            self._claims.begin(greatest)
        hopes_s = _OLD_STREAMS_WAIT_S * (1 + 8 * self._peers.rtt_s)
        old_stream_may_do = old and (
            (self._may_go_on(old) and (self._claims.may_win_soon(greatest) or waited_s < hopes_s))
            or now - self._booted_at < _OLD_STREAMS_WAIT_AT_BOOT_S
            # Taking turns, or a network that keeps changing, would otherwise cost many.
            or (
                (take_turns or made_lately > 2) and now - self._made_streams_at[-1] < 2**made_lately
            )
        )
        if keepers and self._opening and not old_stream_may_do:
            cut_off = old is not None and not self._claims.may_vote(old.term)
            self._make_stream(keepers, cut_off)
        return None

    def _make_stream(self, keepers: tuple[int, ...], cut_off: bool) -> None:
        if (above := self._roll.least_round()) is not None:
            term = self._placement.first_term(keepers, cut_off)
            above = max(above, self._roll.skip_rounds())
            stream = new_stream(self._me, max(self._ledger.own, default=0), self._io.random, above)
            self._made_streams_at.append(self._io.now)
            self._claims.on_opened(stream, 0)
            self._open(Summary.empty(stream, term))

    def _leave_round(self, tip: Summary) -> None:
        """Only earlier rounds are finished. A lost disk or a copy may have made two of one."""
        twin = any(round_of(stream) == round_of(tip.key) for stream, _ in tip.absorbed.listed)
        calm = all(self._io.now - at > _CONTESTED_S for at in self._made_streams_at)
        if twin and calm and (keepers := self._placement.keepers(tip.keepers, inf)):
            self._make_stream(keepers, cut_off=False)
