"""Tells when three disks have the roster, and so every name and place that this craft holds.

Gossip carries it. This craft only asks others whether their disks have the version that it has.
Any version since the call will do, as each contains the one before. If too few answer, the
question goes on through them, and the answers come back by the same path.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.placement import KEEPERS, Placement
from wakemap.replication.state.registers import ROSTER_KEY

_ASK_EVERY_S = 0.2
_HOP_EVERY_S = 1.0


@dataclass(slots=True)
class _Wait:
    done: Callable[[bool], None]
    began: float
    patience_s: float
    ask_at: float
    holders: set[int] = field(default_factory=set)


class Holders(Part):
    def __init__(self, shared: Shared, placement: Placement) -> None:
        super().__init__(shared)
        self._placement = placement
        self._waits: dict[int, _Wait] = {}

    def wait(self, patience_s: float, done: Callable[[bool], None]) -> None:
        """`done` is called once, with whether they have."""
        nonce, now = self._io.random.getrandbits(32), self._io.now
        self._waits[nonce] = _Wait(done, now, patience_s, now + _ASK_EVERY_S)
        self._io.when_durable(partial(self.on_held, wire.RosterHeld(nonce, self._members.me, ())))

    def tick(self) -> None:
        now, me = self._io.now, self._members.me
        for nonce, wait in [*self._waits.items()]:
            if now > wait.began + wait.patience_s:
                self._waits.pop(nonce).done(False)
            elif now >= wait.ask_at:
                wait.ask_at = now + max(_ASK_EVERY_S, self._peers.rtt_s)
                hops = min(int((now - wait.began) / _HOP_EVERY_S), wire.MAX_HOPS)
                question = wire.AskRoster(nonce, *self._replica.version(ROSTER_KEY), (me,), hops)
                self._ask(question, () if hops else wait.holders)

    def _ask(self, question: wire.AskRoster, but: Iterable[int]) -> None:
        near = sorted(self._peers.up.keys() - {*but})
        for craft in self._io.random.sample(near, min(len(near), KEEPERS)):
            self._peers.tell(craft, question)

    def on_asked(self, asked: wire.AskRoster) -> None:
        me, version, path = self._members.me, (asked.epoch, asked.n), asked.path
        if version != self._replica.version(ROSTER_KEY):
            return
        self._io.when_durable(partial(self.on_held, wire.RosterHeld(asked.nonce, me, path)))
        if asked.hops:
            self._ask(wire.AskRoster(asked.nonce, *version, (*path, me), asked.hops - 1), path)

    def on_held(self, held: wire.RosterHeld) -> None:
        members = self._members
        if held.path:
            self._peers.tell(held.path[-1], wire.RosterHeld(held.nonce, held.craft, held.path[:-1]))
        elif wait := self._waits.get(held.nonce):
            wait.holders.add(held.craft)
            crafts = wait.holders - members.roster.stations - members.roster.retired
            if self._placement.are_enough(crafts, members.me):
                self._waits.pop(held.nonce).done(True)
