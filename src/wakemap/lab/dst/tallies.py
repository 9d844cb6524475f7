"""For fleets that live too long to list their batches: a body is their count and their sum.

So bodies keep one size, as the model's do. A loss or a double shows once the fleet is at rest.
"""

import struct
from collections.abc import Collection
from dataclasses import replace

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import Answer
from wakemap.lab.dst.checker import Call, Checker
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication import LIMITS, Craft, Fold, Folded, Limits, Outcome, State

_TALLY = struct.Struct("<QQ184x")


def _total(bodies: list[bytes]) -> tuple[int, int]:
    tallies = [_TALLY.unpack(body) for body in bodies if body]
    return sum(count for count, _ in tallies), sum(total for _, total in tallies)


def _add(bodies: list[bytes]) -> bytes:
    return _TALLY.pack(*_total(bodies))


_CODEC = replace(
    toy.CODEC,
    diff=lambda old, new, *_: new[:16] if old and new else new,
    patch=lambda _, delta, *__: delta and delta.ljust(_TALLY.size, b"\0"),
    rows=lambda body: _total([body])[0],
    add=_add,
)


class _Host(Host):
    def _fold(self, fold: Fold) -> Folded:
        one = _TALLY.pack(1, fold.rows)
        return Folded(fine := _add([fold.fine, one]), fine, _add([fold.piece or b"", one]))


class _Checker(Checker):
    def __init__(self, clock: Clock, network: Network, hosts: list[Host]) -> None:
        super().__init__(clock, network, hosts)
        self._saved: set[int] = set()

    def on_call(self, call: Call) -> None:
        """Nothing is kept for each call."""

    def on_step(self, host: Host, craft: Craft) -> None:
        """Nor is anything seen on the way."""

    def on_outcome(self, host: Host, call: Call, outcome: Outcome) -> None:
        call.outcome = outcome
        if outcome.state == State.SAVED:
            self._saved.add(call.batch)

    def shortfall(self, read: Answer, back: Collection[Host], finely: bool) -> str:
        found = read.batches, *_total(read.mapped)
        due = len(self._saved), len(self._saved), sum(self._saved)
        return "" if found == due else f"lost or doubled: {found} in place of {due}"


def tallying(
    size: int, seed: int = 0, window: int = _CODEC.window, limits: Limits = LIMITS
) -> Fleet:
    return Fleet(
        size,
        seed,
        checker=_Checker,
        kind=_Host,
        codec=replace(_CODEC, window=window),
        limits=limits,
    )
