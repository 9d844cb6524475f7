"""Which direct links a craft depends on, judged by what they have that it lacks.

Every pull shows the asker's versions. If that asker stays ahead, it is pulled from in turn. It is
a *bridge* if no other asker is ahead in any of the same registers. So is each link of a craft that
reaches few. Nothing that a bridge brings comes twice, so it waits for no other link.

A bridge that brings what other links have brought before is *doubted*, and takes turns again.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from math import inf

from wakemap.replication.members.overlay import RINGS, Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import since

LACK_S = 2.0  # Twice what gossip takes, where the links that are pulled suffice.
_SHOWN_FOR_S = 10.0  # Longer than the most cautious craft waits before it adds a link.
_BRIDGE_FOR_S = 30.0  # As long as agreement may take.
_DOUBTED_FOR_S = 5.0  # More than a heartbeat, with which the doubt may be renewed.
Ahead = dict[int, tuple[int, int]]
"""By key, the epoch and mark that an asker had and this craft lacked."""


@dataclass(slots=True)
class _Shown:
    at: float = -inf
    ahead: Ahead = field(default_factory=dict)


class Bridges(Part):
    def __init__(self, shared: Shared, overlay: Overlay) -> None:
        super().__init__(shared)
        self._overlay = overlay
        self._latest: dict[int, _Shown] = {}
        self._awaited: dict[int, _Shown] = {}
        """By asker: what it showed last, and what this craft should have got by now."""
        self._sole_at: dict[int, float] = {}
        self._doubted_at: dict[int, float] = {}
        self._brought_by: dict[int, int] = {}
        self.all: set[int] = set()

    def on_shown(self, craft: int, ahead: Ahead) -> None:
        """No sooner than `LACK_S` after the last time.

        The whole fleet may pull from a craft that has fallen behind, and each is then ahead in
        every register. So the search ends at the first that is alike.
        """

        def is_alike(other: int) -> bool:
            its = self._latest.get(other)
            return its is not None and not its.ahead.keys().isdisjoint(before.ahead.keys())

        before = self._latest.pop(craft, _Shown())
        if self._lacks(before):
            if is_sole := not any(map(is_alike, self._latest)):
                self._sole_at[craft] = self._io.now
            if is_sole or (self.is_hub and not any(map(is_alike, self._overlay.links))):
                self._overlay.invite(craft, at_once=True)
        self._latest[craft] = shown = _Shown(self._io.now, ahead)
        if ahead:
            self._awaited.setdefault(craft, shown)

    @property
    def is_hub(self) -> bool:
        """Far more craft pull from it than the rings would send, among them all its own links."""
        askers = self._latest
        return len(askers) > RINGS + 2 and all(craft in askers for craft in self._overlay.links)

    def _lacks(self, shown: _Shown) -> bool:
        return any(self._replica.lacks(key, *version) for key, version in shown.ahead.items())

    def may_overlap(self, craft: int, other: int) -> bool:
        """Whether the other may have some of what the first has for this craft."""
        its, others = self._latest.get(craft), self._latest.get(other)
        return not (its and others and its.ahead and its.ahead.keys().isdisjoint(others.ahead))

    def on_brought(self, craft: int, keys: Collection[int]) -> None:
        by_others = sum(self._brought_by.get(key, craft) != craft for key in keys)
        if 2 * by_others > len(keys) > 1:
            self._doubted_at[craft] = self._io.now
        self._brought_by |= dict.fromkeys(keys, craft)

    @property
    def are_possible(self) -> bool:
        """Otherwise it need not be told what is brought."""
        return bool(self._sole_at) or self._overlay.reaches_few

    def tick(self) -> None:
        now, peers, overlay = self._io.now, self._peers, self._overlay
        patience, caution = peers.patience, peers.caution
        for craft, shown in list(self._awaited.items()):
            if now - shown.at > LACK_S * (patience if overlay.is_cheap(craft) else caution):
                del self._awaited[craft]
                if self._lacks(shown):
                    overlay.invite(craft)
        self._latest = {c: its for c, its in self._latest.items() if now - its.at < _SHOWN_FOR_S}
        if self.all or self._brought_by or self.are_possible:
            self._choose()

    def _choose(self) -> None:
        now = self._io.now
        self._sole_at = since(self._sole_at, now - _BRIDGE_FOR_S)
        self._doubted_at = since(self._doubted_at, now - _DOUBTED_FOR_S)
        if not self.are_possible or len(self._brought_by) > 2 * len(self._replica.entries):
            self._brought_by = {}
        self.all = {*filter(self._is_bridge, self._overlay.links)}
        self._peers.paths.bridges = {*map(self._peers.address, self.all)}

    def _is_bridge(self, craft: int) -> bool:
        """A few distant links cost more in round trips than in what they bring twice."""
        overlay, peers = self._overlay, self._peers
        if peers.is_down(craft) or not (overlay.reaches_few or craft in self._sole_at):
            return False
        return craft not in self._doubted_at or (overlay.is_sparse and peers.is_distant(craft))
