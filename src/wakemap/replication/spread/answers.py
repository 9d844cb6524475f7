"""Fetches the answers to a roll call that relaying has missed.

An answer is one step of a card. It may be sent only once, and a busy craft's card has no next step
to show that it was missed. But every craft knows which answers are due: those of all that it has
news of. So it asks a neighbour for such a card, on each beat until it has come. A neighbour that
has not answered may have missed the call, and is offered that.
"""

from wakemap.replication.part import Part, Shared
from wakemap.replication.spread.backlog import Backlog
from wakemap.replication.spread.neighbours import Neighbours
from wakemap.replication.spread.wants import Wants
from wakemap.replication.state.registers import Answer, RollCall

_DUE_BEATS = 6  # By then relaying has brought most of them.
_MOST_ASKED = 8


class Answers(Part):
    def __init__(
        self, shared: Shared, neighbours: Neighbours, wants: Wants, backlog: Backlog
    ) -> None:
        super().__init__(shared)
        self._neighbours, self._wants, self._backlog = neighbours, wants, backlog
        self._calls: dict[tuple[int, int], int] = {}
        """By caller and nonce: for how many beats it has known of each."""

    def on_beat(self) -> None:
        members, random = self._members, self._io.random
        calls = (
            (c, call.nonce)
            for c, call in members.noted(RollCall)
            if c not in members.roster.retired
        )
        self._calls = {call: self._calls.get(call, 0) + 1 for call in calls}
        if not (due := [call for call, beats in self._calls.items() if beats > _DUE_BEATS]):
            return
        call, now = random.choice(due), self._io.now
        answered = (c for c, its in members.noted(Answer) if (its.caller, its.nonce) == call)
        awaited = sorted(members.others.difference(answered, members.silent()))
        near = {
            n.craft: n for n in self._neighbours if members.me in n.hears and not n.is_quiet(now)
        }
        if not (awaited and near):
            return
        anyone = random.choice([*near.values()])
        for craft in random.sample(awaited, min(len(awaited), _MOST_ASKED)):
            self._wants.doubt(craft, near.get(craft, anyone))
        if not near.keys().isdisjoint(awaited):
            self._backlog.offer(call[0])
