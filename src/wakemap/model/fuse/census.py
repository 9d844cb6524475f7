"""The components of all streams as flat arrays, decoding only the bodies whose cells changed."""

from collections.abc import Mapping, Sequence
from functools import partial, reduce
from itertools import chain, pairwise
from operator import add
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import migrate
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.watches import Watch, Watches
from wakemap.model.learn.moments import LOWER, SUMS, Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding
from wakemap.model.publish.hours import SLOTS

_TOGETHER = 32
"""Bodies decoded at once: enough to spread numpy's overhead, with little scratch memory."""
_WIDTH = 2 * SUMS + 4


class Census(NamedTuple):
    """Streams are in the order of their names. The arrays have a row for each of c components."""

    keys: Sequence[str]
    starts: Ints  # (streams + 1,) each one's first component, and then c
    records: NDArray[np.void]  # (c,)
    stream: Ints  # (c,)
    sums: Floats  # (c, 15) of its cells, so weighted by seconds
    boxes: Floats  # (c, 4) around its traffic: west, south, east, north
    noise_m_s: Floats  # (c,) of its sensor's velocities
    shapes: Floats  # (c, 15) as `sums`, but each cell has one more pass of a vessel
    # A young cell's published weight may lag twentyfold, and would pull its piece out of shape.
    ago_s: (
        Ints  # (2, c) how long its stream has watched its water since it was first, and last, seen
    )
    watches: Watches
    cells: Sequence[bytes] = ()  # (2 c,) for the posterior: each one's awake and its dormant cells

    def slots(self, seconds: Floats) -> Floats:
        """(c, SLOTS): the components' vessel time, by the hour of the day and by the day."""
        pairs = zip(self.watches.each, np.split(seconds, self.starts[1:]), strict=False)
        each = (watch.kept("slots", partial(watch.timetables.slots, s), s) for watch, s in pairs)
        return np.vstack([np.zeros((0, SLOTS)), *each])


class _Decoded(NamedTuple):
    """Arrays are kept as bytes, which join fastest."""

    body: bytes
    records: bytes
    watch: Watch
    noise_m_s: float
    table: bytes = b""
    cells: Sequence[bytes] = ()


class Decoder:
    """`census` is a pure function of the bodies' shapes."""

    def __init__(self) -> None:
        self._streams: dict[str, _Decoded] = {}
        self._last: Census | None = None

    def census(self, replica: Mapping[str, bytes]) -> Census:
        """The same object as before, if no shape has changed."""
        streams, stale = {}, []
        same = replica.keys() == self._streams.keys()
        for key, body in sorted(replica.items()):
            was = self._streams.get(key)
            if was and (was.body is body or bodies.shape(was.body) == bodies.shape(body)):
                streams[key] = was if was.body is body else was._replace(body=body)
                continue
            same = False
            contents = bodies.read(current := migrate.current(body))
            watch = Watch(current, was.watch if was else None)
            own = contents.components.tobytes(), watch, bodies.noise_m_s(body)
            if was and _outline(migrate.current(was.body)) == _outline(current):
                streams[key] = _Decoded(body, *own, was.table, was.cells)
            else:
                streams[key] = _Decoded(body, *own)
                stale.append((key, contents))
        for first in range(0, len(stale), _TOGETHER):
            keys, several = zip(*stale[first : first + _TOGETHER], strict=True)
            for key, table, cells in zip(keys, *_decoded(several), strict=True):
                streams[key] = streams[key]._replace(table=table.tobytes(), cells=cells)
        self._streams = streams
        if not (same and self._last):
            self._last = self._joined()
        return self._last

    def _joined(self) -> Census:
        streams, every = self._streams, self._streams.values()
        sizes = [len(own.records) // bodies.COMPONENT.itemsize for own in every]
        table = np.frombuffer(b"".join([own.table for own in every])).reshape(-1, _WIDTH)
        return Census(
            list(streams),
            np.cumsum([0, *sizes]),
            np.frombuffer(b"".join([own.records for own in every]), bodies.COMPONENT),
            np.arange(len(streams)).repeat(sizes),
            table[:, :SUMS],
            table[:, -4:],
            np.array([own.noise_m_s for own in every]).repeat(sizes),
            table[:, SUMS:-4],
            np.hstack([np.zeros((2, 0)), *(own.watch.ago_s for own in every)]).astype(np.int64),
            Watches([own.watch for own in every]),
            list(chain.from_iterable(own.cells for own in every)),
        )


def _outline(body: bytes) -> tuple[bytes, bytes]:
    """All that its `table` and `cells` depend on."""
    return bodies.components(body)["id"].tobytes(), bodies.rows(body).tobytes()


def _decoded(several: Sequence[bodies.Contents]) -> tuple[list[Floats], list[list[bytes]]]:
    """For each body, its components' sums, shapes and boxes, and their cells. None depends on the
    other bodies."""
    starts = np.cumsum([0, *(len(contents.components) for contents in several)])
    cells = bodies.Cells.of(np.concatenate([contents.rows for contents in several]))
    owners = np.concatenate(
        [
            start + contents.components["id"].searchsorted(contents.rows[:, rounding.COMPONENT])
            for start, contents in zip(starts, several, strict=False)
        ]
    )
    # By columns, and with no matrix product, whose rounding depends on the processor.
    mean, root = np.ascontiguousarray(cells.mean.T), np.ascontiguousarray(cells.root.T)
    lower = np.transpose(LOWER).tolist()
    cov = [reduce(add, root[: j + 1, i] * root[: j + 1, j]) for i, j in lower]
    second = [c + mean[i] * mean[j] for c, (i, j) in zip(cov, lower, strict=True)]
    padded_s = cells.seconds + cells.size_m / np.sqrt(mean[2] ** 2 + mean[3] ** 2 + 1)
    table = np.full((_WIDTH, starts[-1]), np.inf)
    for row, column in enumerate((np.ones(len(cells)), *mean, *second)):
        table[row] = np.bincount(owners, cells.seconds * column, starts[-1])
        table[SUMS + row] = np.bincount(owners, padded_s * column, starts[-1])
    half = np.sqrt(3 * np.array([cov[0], cov[2]]))
    for least, column in zip(table[-4:], (*(mean[:2] - half), *(-mean[:2] - half)), strict=True):
        np.minimum.at(least, owners, column)
    table[-2:] *= -1

    keys = 2 * owners + cells.dormant
    data = stored.records(cells).take(keys.argsort(kind="stable")).tobytes()
    ends = np.bincount(keys, minlength=2 * starts[-1]).cumsum() * stored.STORED.itemsize
    each = [data[start:stop] for start, stop in pairwise([0, *ends.tolist()])]
    return np.split(table.T, starts[1:-1]), [each[a:b] for a, b in pairwise(2 * starts)]
