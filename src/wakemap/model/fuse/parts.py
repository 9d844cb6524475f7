"""The components of all streams as flat arrays, decoding only the bodies whose cells changed."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse import join, listing, pieces
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies

_BATCH_BYTES = 200_000
"""Of bodies decoded together: enough to spread numpy's overhead, with little scratch memory."""


class Parts(NamedTuple):
    """Streams are in the order of their keys. A *piece* is a flow's component that has cells."""

    keys: Sequence[str]
    records: NDArray[np.void]
    """Every component."""
    starts: Ints
    """Each stream's first component, and then their number."""
    at: Ints
    """Each piece's component. The rest have a row for each piece."""
    stream: Ints
    moments: Floats
    """Weighted by the piece's vessels."""
    boxes: Floats
    traits: Floats


class _Decoded(NamedTuple):
    """What follows from a body's cells and vessels. Arrays are bytes, which join fastest."""

    outline: bytes = b""
    cell_bytes: bytes = b""
    is_piece: bytes = b""
    moments: bytes = b""
    boxes: bytes = b""
    traits: bytes = b""


class Decoder:
    """`parts` is a pure function of the bodies."""

    def __init__(self) -> None:
        self._streams: dict[str, tuple[bytes, bytes, _Decoded]] = {}

    def parts(self, replica: Mapping[str, bytes]) -> Parts:
        if replica.keys() != self._streams.keys():
            blank = b"", b"", _Decoded()
            self._streams = {key: self._streams.get(key, blank) for key in sorted(replica)}
        for batch in self._changed(replica):
            decoded = _decode(list(batch.values()))
            for (key, summary), fresh in zip(batch.items(), decoded, strict=True):
                self._streams[key] = replica[key], summary.components.tobytes(), fresh
        return self._gather()

    def _changed(self, replica: Mapping[str, bytes]) -> Iterator[dict[str, bodies.Summary]]:
        """Takes in the bodies of which only counts, times or tags changed. Yields the others."""
        batch, size = dict[str, bodies.Summary](), 0
        for key in [key for key, was in self._streams.items() if was[0] is not replica[key]]:
            body, decoded = replica[key], self._streams[key][2]
            summary = bodies.read(body)
            if summary.cell_bytes == decoded.cell_bytes and _outline(summary) == decoded.outline:
                self._streams[key] = body, summary.components.tobytes(), decoded
                continue
            batch[key], size = summary, size + len(body)
            if size >= _BATCH_BYTES:
                yield batch
                batch, size = {}, 0
        if batch:
            yield batch

    def _gather(self) -> Parts:
        _, records, decoded = zip(*self._streams.values(), (b"", b"", _Decoded()), strict=True)
        _, _, is_piece, *tables = zip(*decoded, strict=True)
        sizes = np.fromiter(map(len, is_piece), np.int64, len(is_piece))
        at = np.frombuffer(b"".join(is_piece), bool).nonzero()[0]
        return Parts(
            list(self._streams),
            np.frombuffer(b"".join(records), bodies.COMPONENT),
            sizes.cumsum() - sizes,
            at,
            np.arange(len(sizes)).repeat(sizes)[at],
            *(
                np.frombuffer(b"".join(table)).reshape(-1, width)
                for table, width in zip(tables, (moments.SUMS, 4, listing.TRAITS), strict=True)
            ),
        )


def _outline(summary: bodies.Summary) -> bytes:
    return summary.components["id"].tobytes() + summary.components["vessels"].tobytes()


def _decode(summaries: list[bodies.Summary]) -> Iterator[_Decoded]:
    """No stream's result depends on the others in the batch."""
    records = np.frombuffer(b"".join([s.components.tobytes() for s in summaries]), bodies.COMPONENT)
    cells = bodies.Summary(records, b"".join([s.cell_bytes for s in summaries])).cells
    sizes, streams = [len(s.components) for s in summaries], np.arange(len(summaries))
    stream, ids, vessels = streams.repeat(sizes), records["id"], records["vessels"]
    cell_counts = [len(s.rows) for s in summaries]
    wanted = streams.repeat(cell_counts) << 16 | cells.component
    shapes, boxes = pieces.shapes(cells, (stream << 16 | ids).searchsorted(wanted), len(ids))

    has_cells = shapes[:, 0] > 0
    is_piece, is_stray = has_cells & (ids >= pieces.FIRST_PIECE), has_cells & (ids == bodies.STRAY)
    strays = np.zeros((len(summaries), moments.SUMS))
    strays[stream[is_stray]] = shapes[is_stray]
    shapes, stream, vessels = shapes[is_piece], stream[is_piece], vessels[is_piece]
    tables = (
        shapes * vessels.clip(1, join.MAX_VESSELS)[:, None],
        boxes[is_piece].round(),
        listing.traits(shapes, vessels, stream, strays[stream]),
    )
    bounds, first = stream.searchsorted(np.arange(len(summaries) + 1)).tolist(), 0
    for index, summary in enumerate(summaries):
        own, last = slice(bounds[index], bounds[index + 1]), first + sizes[index]
        arrays = is_piece[first:last], *(table[own] for table in tables)
        known = _outline(summary), summary.cell_bytes
        yield _Decoded(*known, *map(np.ndarray.tobytes, arrays))
        first = last
