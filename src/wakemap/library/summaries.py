"""What a `Map` holds: the newest summary of each stream, of which it writes one.

As among craft, a stream has one writer, and a newer summary replaces an older. So a copy of a map
writes a new stream, as a craft does after each boot.
"""

import os
from collections import Counter
from hashlib import blake2b
from typing import NamedTuple
from uuid import UUID, uuid4

import numpy as np

from wakemap import model
from wakemap.batch import MAX_ROWS, Batch
from wakemap.node.bodies import check


class Summary(NamedTuple):
    name: str
    """A hash of its first rows, so that the same rows always give the same map and ids."""
    updates: int = 0
    body: bytes = b""


class _Writer(NamedTuple):
    stream: UUID
    process: int
    """A forked process has a copy too."""
    state: bytes
    """The learner's."""
    first_t: float
    """Of its last update."""


class Summaries:
    def __init__(self, held: dict[UUID, Summary] | None = None) -> None:
        self._held = dict(held or {})
        self._writer: _Writer | None = None
        self._fuser = model.Fuser()

    def __reduce__(self) -> tuple[type, tuple[dict[UUID, Summary]]]:
        return Summaries, (self._held,)

    @property
    def measurements(self) -> int:
        return sum(model.measurements(its.body) for its in self._held.values())

    def fused(self) -> model.FleetMap:
        bodies = {name: self._held[stream].body for stream, name in self._names().items()}
        return self._fuser.fuse(bodies)

    def _names(self) -> dict[UUID, str]:
        """Streams that began with the same rows are numbered."""
        names, taken = {}, Counter[str]()
        for stream, its in sorted(self._held.items(), key=lambda pair: pair[1]):
            names[stream] = its.name + (f"+{taken[its.name]}" if taken[its.name] else "")
            taken[its.name] += 1
        return names

    def merge(self, other: "Summaries") -> None:
        for stream, its in other._held.items():
            if stream not in self._held or self._held[stream].updates < its.updates:
                self._held[stream] = its

    def fold(self, rows: Batch) -> None:
        """All of them or none, even if it is interrupted."""
        ties = (rows.vy, rows.vx, rows.y, rows.x) + (() if rows.track is None else (rows.track,))
        rows = rows[np.lexsort((*ties, rows.t))]
        first_t = rows.watch.t if rows.watch and not len(rows) else float(rows.t[0])
        adopted: tuple[tuple[int, int], ...] = ()
        if (writer := self._writer) and writer.process == os.getpid():
            stream, learner = writer.stream, model.Learner.restore(writer.state)
            was, name = self._held[stream], self._names()[stream]
            if model.adoption_is_due(name, was.body, writer.first_t, first_t):
                adopted = self.fused().adoptions(name)
        else:
            first = np.array([rows.t, rows.x, rows.y])[:, :MAX_ROWS].tobytes()
            stream, learner = uuid4(), model.Learner()
            was = Summary(blake2b(first, digest_size=4).hexdigest())
        body, others = was.body, [its.body for key, its in self._held.items() if key != stream]
        for start in range(0, max(len(rows), 1), MAX_ROWS):
            hint = model.Hint(model.fleet_stamp([*others, body]), adopted=adopted)
            body, adopted = learner.fold(rows[start : start + MAX_ROWS], hint), ()
        check(was.body, body, model.measurements(was.body) + len(rows))
        writer = _Writer(stream, os.getpid(), learner.state(), first_t)
        self._held[stream], self._writer = Summary(was.name, was.updates + 1, body), writer
