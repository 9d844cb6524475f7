"""What a `Map` holds: the newest summary of each stream, of which it writes a few.

As among craft, a stream has one writer, and a newer summary replaces an older. So a copy of a map
writes new streams, as a craft does after each boot.

One summary has too little room for a whole harbour. So once a map's first is full, it shares rows
out among sectors, as `wakemap feed` does among craft. See journal/the-library.md.
"""

import os
from collections import Counter
from hashlib import blake2b
from typing import Any, NamedTuple
from uuid import UUID, uuid4

import numpy as np

from wakemap import model
from wakemap.batch import MAX_ROWS, Batch
from wakemap.node.bodies import check
from wakemap.readers import Sectors

_FULL, _SECTORS = 180, 8
"""With so many components, a learner begins to give some up. Its rows then go to so many."""
_WHOLE = -1
"""In place of a sector. Rows with a watch stay together, or each sector would count that watch."""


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
    def __init__(self, held: dict[UUID, Summary], sectors: Sectors | None = None) -> None:
        self._held, self._sectors = held, sectors
        self._writers: dict[int, _Writer] = {}
        self._fuser = model.Fuser()

    def __reduce__(self) -> tuple[Any, ...]:
        return Summaries, (self._held, self._sectors)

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
        held, writers, sectors = dict(self._held), dict(self._writers), self._sectors
        if rows.watch or not sectors:
            writer, summary, left = self._learn(_WHOLE, rows)
            held[writer.stream], writers[_WHOLE] = summary, writer
            if not rows.watch and _is_full(summary.body):
                cells = model.Fuser().fuse({summary.name: summary.body}).cells.mean
                sectors = Sectors.balanced(Batch(np.zeros(len(cells)), *cells.T), _SECTORS)
                del writers[_WHOLE]
                if summary.updates == 1:  # Nobody has seen it, so the sectors can have its rows.
                    del held[writer.stream]
                    left = rows
            rows = left
        for sector, its in enumerate(sectors.share(rows.x, rows.y) if sectors else ()):
            if len(its):
                writers[sector], summary, _ = self._learn(sector, rows[its])
                held[writers[sector].stream] = summary
        self._held, self._writers, self._sectors = held, writers, sectors

    def _learn(self, sector: int, rows: Batch) -> tuple[_Writer, Summary, Batch]:
        """That sector's next writer and summary, and the rows that are left for smaller ones."""
        first_t = rows.watch.t if rows.watch and not len(rows) else float(rows.t[0])
        adopted: tuple[tuple[int, int], ...] = ()
        if (writer := self._writers.get(sector)) and writer.process == os.getpid():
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
            body, adopted = learner.fold(rows[start : (stop := start + MAX_ROWS)], hint), ()
            if sector == _WHOLE and not rows.watch and _is_full(body):
                break
        check(was.body, body, model.measurements(was.body) + len(rows[:stop]))
        writer = _Writer(stream, os.getpid(), learner.state(), first_t)
        return writer, Summary(was.name, was.updates + 1, body), rows[stop:]


def _is_full(body: bytes) -> bool:
    return len(model.components(body)) >= _FULL
