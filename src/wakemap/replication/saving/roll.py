"""The roll call of a craft whose disk is in doubt, and what it may do before all have answered.

Every disk of the fleet may be a copy, each of another age. Sums cannot be parted, so a craft must
never write after a history that some other disk has gone beyond.

1. An answer names all that its craft has of the caller's streams. No claim ends below that.
2. Until all have answered, a claim leans only on disks that were not replaced since its term began.
   And on none until most have: a few may be retired unawares, and later terms have passed them by.
3. A new stream is of a round above all that a craft which is not in doubt knows of. No round is
   finished without every craft that serves, so no older copy can have finished that one. But that
   craft may be retired unawares, so many rounds are skipped: more than are finished until it is
   shut out. An added craft first asks one itself.
4. If most were in doubt, a newer disk may yet turn up that escapes the `trial` of copies. So an
   *era* begins, far above every round so far. Streams from before it take no batch, and are
   finished as they are absorbed: the history that the fleet has left is then ignored.

`tests/replication/models/restores.pml` checks these rules.
"""

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.lives import Lineage
from wakemap.replication.state.registers import Answer, Call, Holding, Version
from wakemap.replication.state.streams import joined, owner, round_of

_ERA_ROUNDS = 1 << 14
"""More than a craft makes between two copies of a fleet. About 250 eras fit."""
_UNHEARD_ROUNDS = 1 << 10
"""A craft makes so many in months. One that loses or moves its disk 4,000 times has used all."""
_UNHEARD_ERAS = 32
"""Where only retired craft know the fleet's rounds: as far as fifteen restores would have gone."""
_ASK_EVERY_S = 0.2  # Two ticks: saves wait for these answers.
_WITNESSES_AT_ONCE = 3


class Roll(Part):
    def __init__(self, shared: Shared, lineage: Lineage) -> None:
        super().__init__(shared)
        self._lineage = lineage
        self.absent: list[int] = []
        self._call: int | None = None
        """The one that `absent` and the answers are of."""
        self._answers: dict[int, Answer] = {}
        self._direct: dict[int, Answer] = {}
        """They come sooner than cards, but do not say whom their craft knows."""
        self._asked_at: dict[int, float] = {}
        self._has_skipped = False

    def answer(self, craft: int, call: Call) -> Answer:
        ledger, summaries, me = self._ledger, self._replica.summaries, self._members.me
        kept = [held for _, held in ledger.kept.values() if held]
        holdings = {
            copy.key: Holding(copy.key, copy.term, copy.n)
            for copy in sorted((*summaries.values(), *kept), key=lambda c: (c.key, c.version))
            if owner(copy.key) == craft
            and (me in copy.keepers or copy.key in ledger.kept)
            and copy.version >= self._replica.version(copy.key)
        }
        streams = (*summaries, *ledger.kept, *ledger.own, *ledger.fences.values())
        finished = (absorbed.before for absorbed in ledger.absorbed.values())
        state, terms = ledger.state, ((key, own.epoch) for key, own in ledger.own.items())
        return Answer(
            craft,
            call.nonce,
            tuple(holdings.values()),
            ledger.absorbed[craft],
            tuple((key, *summaries[key].version) for key in summaries if owner(key) == craft),
            max([state.round, *map(round_of, streams), *finished]),
            (state.in_doubt and state.concluded != state.call) or self._is_new,
            None if state.in_doubt else state.whole_after.get(craft, (0, 0)),
            state.era,
            self._lineage.of(craft).count,
            None if state.in_doubt else max(terms, default=(0, 0)),
        )

    def on_answer(self, craft: int, answer: Answer) -> None:
        if answer.nonce == self._call:
            self._direct[craft] = answer
        if self._is_new and not answer.in_doubt:
            state = self._ledger.state
            self._ledger.put_state(
                replace(state, informed=True, round=max(state.round, answer.round))
            )

    @property
    def _is_new(self) -> bool:
        """It was added, so rounds were finished without it, and it has yet to hear of them."""
        founders = self._members.roster.founders or inf
        return not self._ledger.state.informed and self._members.me >= founders

    def tick(self) -> None:
        state = self._ledger.state
        if state.call != self._call:
            self._call, self._direct = state.call, {}
        others = sorted(self._members.others) if state.in_doubt else []
        self._answers = {craft: its for craft in others if (its := self._on_card(craft))}
        self.absent = [craft for craft in others if craft not in self._answers]
        if self._is_new and not state.in_doubt:
            for craft in self._io.random.sample(sorted(self._peers.up), bool(self._peers.up)):
                self._ask(craft)
        elif self.absent and self.least_round() is None:
            up = (craft for craft in self._peers.up if craft not in self._heard)
            for craft in sorted(up)[:_WITNESSES_AT_ONCE]:
                self._ask(craft)
        elif state.in_doubt and not self.absent:
            self._conclude(self._answers.values())

    def _on_card(self, craft: int) -> Answer | None:
        members, call = self._members, (self._members.me, self._ledger.state.call)
        card = members.cards.get(craft)
        if card is None or card.presence.listed > len(members.roster.names):
            return None  # It knows of craft that are not on this roll yet.
        answers = self._post.replies(craft, Answer)
        return next((a for a in answers if (a.caller, a.nonce) == call), None)

    def _conclude(self, answers: Iterable[Answer]) -> None:
        state, answers = self._ledger.state, [*answers]
        greatest = max([0, *(answer.round for answer in answers)])
        era = max([state.era, *(answer.era for answer in answers)])
        doubting = sum(answer.in_doubt for answer in answers)
        begun = self._call == state.concluded or any(
            not a.in_doubt and a.era > state.era for a in answers
        )
        if doubting > max(len(answers) / 2, 1) and not begun:
            eras = _UNHEARD_ERAS if self.unasked and not greatest else 2
            era = (max(greatest, state.round) // _ERA_ROUNDS + eras) * _ERA_ROUNDS
        last = max(state.round, greatest, era)
        newest = {
            craft: answer.newest or (joined(craft, last + 1, 0) - 1, 0)
            for craft, answer in self._answers.items()
        }
        after = replace(
            state,
            whole_after=state.whole_after if self._call == state.concluded else newest,
            round=last,
            era=era,
            concluded=self._call,
            informed=True,
            unasked=self.unasked,
        )
        if self._call is not None and self._call != state.concluded:
            # A moved disk has all that its craft saved, and a restored one is meant to lack some.
            goes_back = state.is_copy and era > state.era and self._members.me not in state.aside
            left_out = self._members.roster.retired - state.unasked if goes_back else frozenset()
            self._lineage.end(self._call, max([0, *(a.lives for a in answers)]), left_out)
        if after != state:
            self._ledger.put_state(after)

    def _ask(self, craft: int) -> None:
        due = self._io.now - self._asked_at.get(craft, -inf) > _ASK_EVERY_S + self._peers.timeout_s
        if due and craft != self._members.me:
            self._asked_at[craft] = self._io.now
            self._post.ask(craft, Call(self._call or 0))

    @property
    def _heard(self) -> dict[int, Answer]:
        return self._direct | self._answers if self._call == self._ledger.state.call else {}

    @property
    def is_open(self) -> bool:
        state = self._ledger.state
        return state.in_doubt and (self._call != state.call or bool(self.absent))

    @property
    def unasked(self) -> frozenset[int]:
        """The retired craft that may yet hand over what this craft's disk has lost."""
        state, awaited = self._ledger.state, self._members.roster.handing_over
        return awaited if state.in_doubt else awaited & state.unasked

    @property
    def heeded(self) -> frozenset[int]:
        """Those of them whose hand-over follows even an era, as it may make up for a lost disk."""
        return self.unasked - self._lineage.of(self._members.me).left_out

    def is_still_answered(self) -> bool:
        """Whether a card shows that its craft has yet to hear how the last roll call ended."""
        call = self._members.me, self._ledger.state.concluded
        answers = (a for craft in self._members.others for a in self._post.replies(craft, Answer))
        return any((answer.caller, answer.nonce) == call for answer in answers)

    def least_round(self) -> int | None:
        """What a new stream's must exceed, beside those of its own. None if nobody can say yet.

        No craft makes one below an era that it has heard of: a copy of it might finish that.
        """
        state, answers = self._ledger.state, self._heard.values()
        if self.is_open and all(answer.in_doubt for answer in answers):
            return None
        era = round_of(max(self._replica.summaries, default=0)) // _ERA_ROUNDS * _ERA_ROUNDS
        return max([state.round, era, *(answer.round for answer in answers)])

    def skip_rounds(self) -> int:
        """Another round for a new stream to exceed. Lest all be used up, it counts from this
        craft's own, not the fleet's, and only once in a boot."""
        if self._has_skipped or not self.is_open:
            return 0
        self._has_skipped = True
        named = (stream for answer in self._heard.values() for stream, _, _ in answer.published)
        return round_of(max([0, *named, *self._ledger.own])) + _UNHEARD_ROUNDS

    def finishable(self, before: int) -> int:
        """Of the rounds below that, those in which no retired craft can have kept a new stream.

        One that this disk's roll call skipped may have any. Beside the others, a later disk skips.
        """
        if self.unasked:
            return 0
        finished, block = self._ledger.absorbed[self._members.me].before, max(_UNHEARD_ROUNDS, 1)
        last = finished // block * block + block - 1
        return min(before, last) if self._members.roster.handing_over else before

    def trusted(self, crafts: Iterable[int], stream: int, epoch: int) -> set[int]:
        """Those that cannot have forgotten what followed that term. All, once the roll is over."""
        if not self.is_open:
            return {*crafts}
        heard, serving = self._heard, self._members.serving(crafts)
        for craft in serving:
            if craft not in heard:
                self._ask(craft)
        if 2 * len(heard) <= len(self._members.others):
            return set()
        since = ((craft, heard[craft].whole_after) for craft in serving if craft in heard)
        return {craft for craft, after in since if after and after < (stream, epoch)}

    def holdings(self) -> list[Holding]:
        held = (holding for answer in self._answers.values() for holding in answer.holdings)
        return [h for h in held if h.term.fits(h.stream) and self._is_own(h.stream)]

    def published(self) -> dict[int, Version]:
        """The newest that any answer names, by stream."""
        named = sorted(each for answer in self._answers.values() for each in answer.published)
        return {stream: (epoch, n) for stream, epoch, n in named if self._is_own(stream)}

    def is_absorbed(self, stream: int) -> bool:
        own = owner(stream) == self._members.me
        return own and any(stream in answer.absorbed for answer in self._answers.values())

    def _is_own(self, stream: int) -> bool:
        return owner(stream) == self._members.me and not self._ledger.absorbed.cover(stream)
