"""The roll call, by which a craft whose disk is in doubt learns all that it has saved.

Any two craft may have been its keepers. So every craft that is not retired, the caller too, must
name what it has of the caller's heads, and all that must be published. The call is on the caller's
disk and card, and the answers are on cards, so they outlast all boots. Only reads wait for it.

Beside a running copy of the caller no roll call could end, and each new one would change every
card. So both copies then show the same call, whose answers count for nothing.
"""

from itertools import filterfalse

from msgspec.structs import replace

from wakemap.replication.part import Part, Shared
from wakemap.replication.state.links import Tip
from wakemap.replication.state.registers import Answer, Pinned, RollCall


class Roll(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self.absent: list[int] = []
        """Those that have not answered, or whose heads have not come."""
        self._answers: dict[tuple[int, RollCall], Answer] = {}

    @property
    def is_open(self) -> bool:
        return self._ledger.state.call is not None

    def call(self) -> None:
        self.absent = sorted(self._members.others)
        self._ledger.put_state(replace(self._ledger.state, call=self._io.random.getrandbits(32)))

    def answer(self, craft: int, call: RollCall) -> Answer:
        heads = *self._replica.heads(craft), *(held.head for held in self._ledger.of(craft))
        heads += tuple(self._replica.aside.get(craft, ()))
        tips = {tip.stream: tip for tip in sorted(tip for head in heads for tip in head.tips)}
        return Answer(craft, call.nonce, (*tips.values(),))

    def tick(self, is_beside_a_copy: bool) -> None:
        members, state = self._members, self._ledger.state
        calls = (its for its in members.noted(RollCall) if its[0] not in members.roster.retired)
        self._answers = {call: self._answers.get(call) or self.answer(*call) for call in calls}
        notes: list[Pinned] = [replace(a, tips=self._countable(a)) for a in self._answers.values()]
        if state.call is not None:
            notes.insert(0, RollCall(0 if is_beside_a_copy else state.call))
            self.absent = sorted(filterfalse(self._is_heard, (*members.others, members.me)))
        members.pin(self, notes)

    def end_if_all_are_heard(self) -> None:
        if self.is_open and not self.absent:
            self._ledger.put_state(replace(self._ledger.state, call=None, is_blank=False))

    def _countable(self, answer: Answer) -> tuple[Tip, ...]:
        return tuple(filterfalse(self._replica.is_given_up, answer.tips))

    def _is_heard(self, craft: int) -> bool:
        members, call = self._members, (self._members.me, self._ledger.state.call)
        card = members.cards.get(craft)
        if card is None or card.presence.listed > len(members.roster.names):
            return False  # It knows of craft that are not on this roll yet.
        answers = (note for note in card.presence.notes if isinstance(note, Answer))
        its = (answer for answer in answers if (answer.caller, answer.nonce) == call)
        return any(all(map(self._replica.reflects, self._countable(answer))) for answer in its)
