"""The saves that each keeper on a radio has yet to acknowledge.

A save goes again, in a frame that goes anyway, once a keeper has had its turn to answer. That goes
on after the others have made it saved: a keeper that falls behind can only be sent the whole.
One that lacks more saves than fit a frame gets the oldest first.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.spread.neighbours import Neighbour, Neighbours

_TRIES = 4  # Without an answer, and without being posted again.


@dataclass(slots=True)
class _Owed:
    append: wire.Append
    sent: tuple[int, float] | None = None
    """Up to which count, and by when it has left a radio that holds frames back."""
    tries: int = 0
    is_published: bool = False

    def is_due(self, n: int, keeper: Neighbour, now: float) -> bool:
        if not self.sent or self.sent[0] != n:
            return True
        since = self.sent[1]
        return keeper.has_spoken(since) if self.is_published else keeper.had_its_turn(since, now)


def _is_short(append: wire.Append) -> bool:
    return len(wire.encode(append)) <= wire.LONG_BYTES


def _oldest(append: wire.Append) -> wire.Append:
    """As many of its saves as fit a frame, and at least one."""
    while len(append.advances) > 1 and not _is_short(append):
        *earlier, last = append.advances
        append = wire.Append(append.stream, append.epoch, append.n - last.batches, earlier)
    return append


class Appends:
    def __init__(self, neighbours: Neighbours) -> None:
        self._neighbours = neighbours
        self._owed: dict[tuple[int, int], _Owed] = {}
        """By keeper and stream."""

    def post(self, keeper: int, append: wire.Append) -> None:
        before = self._owed.get(key := (keeper, append.stream))
        self._owed[key] = _Owed(append, before.sent if before else None)

    def on_published(self, keeper: int, published: wire.Published) -> None:
        if (owed := self._owed.get((keeper, published.stream))) and owed.append.n == published.n:
            owed.is_published = True

    def on_answer(self, keeper: int, answer: wire.Kept | wire.NeedWhole) -> None:
        if not (owed := self._owed.get(key := (keeper, answer.stream))):
            return
        append, n, lacking = owed.append, owed.append.n, list[wire.Advance]()
        for advance in reversed(append.advances):
            if n > answer.n:
                lacking.insert(0, advance)
            n -= advance.batches
        if isinstance(answer, wire.Kept) and answer.n < append.n:
            owed.append = replace(append, advances=lacking)
        elif isinstance(answer, wire.Kept) or owed.sent:
            del self._owed[key]

    def send(
        self, now: float, leaves_at: float, fits: Callable[[list[int], wire.Append], bool]
    ) -> None:
        """Keepers whose saves end at one count share the longest. What goes in pieces goes once."""
        keepers = {n.craft: n for n in sorted(self._neighbours, key=lambda n: n.heard_at)}
        self._owed = {k: o for k, o in self._owed.items() if k[0] in keepers and o.tries < _TRIES}
        groups = defaultdict(list)
        for (keeper, stream), owed in self._owed.items():
            append = _oldest(owed.append)
            groups[append.n, stream, append.is_afresh, append.relay].append((keeper, owed, append))
        for (n, *_), group in sorted(groups.items(), reverse=True):
            if any(owed.is_due(n, keepers[keeper], now) for keeper, owed, _ in group):
                longest = max((append for *_, append in group), key=lambda a: len(a.advances))
                if fits([keeper for keeper, *_ in group], longest):
                    for _, owed, _ in group:
                        owed.sent = n, leaves_at
                        owed.tries += 1 if _is_short(longest) else _TRIES
