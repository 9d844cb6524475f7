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
from wakemap.replication.saving.placement import KEEPERS, QUORUM, Placement
from wakemap.replication.state.registers import ROSTER_KEY, Version

_ASK_EVERY_S = 0.2
_HOP_EVERY_S = 1.0
_KEPT_S = 60.0
"""A repeated call goes on from the answers so far. On a slow radio they outlast one call."""


@dataclass(slots=True)
class _Round:
    version: Version
    began: float
    ask_at: float
    holders: set[int] = field(default_factory=set)
    callers: list[tuple[float, Callable[[bool], None], bool]] = field(default_factory=list)
    """Each with the end of its patience, and whether it is a command."""


class Holders(Part):
    def __init__(self, shared: Shared, placement: Placement) -> None:
        super().__init__(shared)
        self._placement = placement
        self._rounds: dict[int, _Round] = {}

    def wait(
        self, patience_s: float, done: Callable[[bool], None], is_command: bool = False
    ) -> None:
        """`done` is called once, with whether they have. A command's folder is one of the three."""
        version, now = self._replica.version(ROSTER_KEY), self._io.now
        same = (nonce for nonce, its in self._rounds.items() if its.version == version)
        nonce = next(same, self._io.random.getrandbits(32))
        round_ = self._rounds.setdefault(nonce, _Round(version, now, now + _ASK_EVERY_S))
        round_.callers.append((now + patience_s, done, is_command))
        self._io.when_durable(partial(self.on_held, wire.RosterHeld(nonce, self._members.me, ())))

    def tick(self) -> None:
        now, me = self._io.now, self._members.me
        for nonce, round_ in [*self._rounds.items()]:
            while round_.callers and now > round_.callers[0][0]:
                round_.callers.pop(0)[1](False)
            if round_.callers and now >= round_.ask_at:
                round_.ask_at = now + max(_ASK_EVERY_S, self._peers.rtt_s)
                hops = min(int((now - round_.began) / _HOP_EVERY_S), wire.MAX_HOPS)
                question = wire.AskRoster(nonce, *self._replica.version(ROSTER_KEY), (me,), hops)
                self._ask(question, () if hops else round_.holders)
            elif not round_.callers and now > round_.began + _KEPT_S:
                del self._rounds[nonce]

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
        elif round_ := self._rounds.get(held.nonce):
            round_.holders.add(held.craft)
            crafts = round_.holders - members.roster.stations - members.roster.retired
            are_enough = self._placement.are_enough(crafts, members.me)
            met = [
                its for its in round_.callers if are_enough or (its[2] and len(crafts) >= QUORUM)
            ]
            round_.callers = [its for its in round_.callers if its not in met]
            if met and not round_.callers:
                del self._rounds[held.nonce]
            for _, done, _ in met:
                done(True)
