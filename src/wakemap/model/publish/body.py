"""A stream's published statistics: the layout of a body, and how to read and write one.

A body is a header, its components in order of id, then its cells in order of address. It is plain
little-endian records, so that patching is a copy and reading is a view. Only differences, which
`_codec` makes, go on the wire.
"""

import struct
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import _codec
from wakemap.model._codec import diff, patch
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import rounding

__all__ = ["diff", "patch"]

STRAY = 0
"""The component of moving traffic that is in no pattern."""
REST = 1
"""The component of rows that are only counted."""

# format, components, cells, measurements, publications, last_t, the sector's box in leaves, and
# the codec's guess at the next count
_HEADER = struct.Struct("<HHIqqq4h8x")
_COUNT = struct.Struct("<8xq")
_COMPONENT = struct.Struct(f"<qqqi8xhh{_codec.MAX_TAG_BYTES}s")
COMPONENT = np.dtype(
    [
        *((name, "<i8") for name in ("count", "first_t", "last_t")),
        *((name, "<i4") for name in ("vessels", "rate", "jitter")),
        ("id", "<i2"),
        ("tag_bytes", "<i2"),
        ("tag", f"V{_codec.MAX_TAG_BYTES}"),
    ]
)


@dataclass(slots=True)
class Component:
    """One pattern's piece in a sector. Times are whole Unix seconds."""

    count: int = 0
    first_t: int = 0
    last_t: int = 0
    vessels: int = 0
    tag: bytes = b""

    @classmethod
    def of(cls, record: np.void) -> "Component":
        count, first_t, last_t, vessels = record[["count", "first_t", "last_t", "vessels"]].item()
        return cls(count, first_t, last_t, vessels, tag(record))


class Sector(NamedTuple):
    """The box around all that a stream has measured, in metres, and its latest time."""

    x0: float
    y0: float
    x1: float
    y1: float
    last_t: float


@dataclass(frozen=True, eq=False)
class Cells:
    """Weighted Gaussians over (x, y, vx, vy), sorted by component. The same on every machine."""

    component: Ints  # (n,)
    size_m: Floats  # (n,)
    seconds: Floats  # (n,)
    mean: Floats  # (n, 4)
    root: Floats  # (n, 4, 4), the lower Cholesky factor of the covariance
    runs: Floats  # (n, 2), the information on speed's slope along tracks, and that times the slope

    @classmethod
    def of(cls, rows: rounding.Rows) -> "Cells":
        component = rows[:, rounding.COMPONENT].astype(np.int64)
        return cls(
            component, rounding.size_m(rows), *rounding.restore(rows), rounding.restore_runs(rows)
        )

    def __len__(self) -> int:
        return len(self.component)

    @property
    def cov(self) -> Floats:
        # Not a matrix product, whose rounding depends on the processor.
        terms = self.root[:, :, None, :] * self.root[:, None, :, :]
        return terms[..., 0] + terms[..., 1] + terms[..., 2] + terms[..., 3]

    @property
    def passes(self) -> Floats:
        return moments.passes(self.seconds, self.mean, self.size_m)


@dataclass(frozen=True)
class Summary:
    components: NDArray[np.void]
    cell_bytes: bytes

    @property
    def rows(self) -> rounding.Rows:
        return np.frombuffer(self.cell_bytes, "<i2").reshape(-1, rounding.COLUMNS)

    @cached_property
    def cells(self) -> Cells:
        return Cells.of(self.rows)


def measurements(body: bytes) -> int:
    """The exact number of rows that the stream has counted."""
    return _COUNT.unpack_from(body)[0] if body else 0


class Totals(msgspec.Struct, frozen=True):
    """The vessel time in some bodies' cells, and that times vx and vy. Totals add up.

    `untracked` is the same three for the rows without a track id, summed as they were weighed.
    """

    cells: tuple[float, float, float] = (0, 0, 0)
    untracked: tuple[float, float, float] = (0, 0, 0)

    def __add__(self, other: "Totals") -> "Totals":
        both = np.add((self.cells, self.untracked), (other.cells, other.untracked))
        return Totals(*map(tuple, both.tolist()))


def totals(body: bytes) -> Totals:
    cells = read(body).cells
    east, north = (cells.seconds @ cells.mean[:, 2:]).tolist()
    return Totals((float(cells.seconds.sum()), east, north))


def sector(body: bytes) -> Sector | None:
    if not body:
        return None
    *_, last_t, x0, y0, x1, y1 = _HEADER.unpack_from(body)
    edges = (moments.ORIGIN_M + moments.LEAF_M * leaf for leaf in (x0, y0, x1 + 1, y1 + 1))
    return Sector._make([*edges, float(last_t)])


def progress(held: Iterable[bytes]) -> tuple[int, int]:
    """The latest time in some bodies, or zero if that is later, and all their measurements."""
    headers = [_HEADER.unpack_from(body) for body in held if body]
    return max([0, *(header[5] for header in headers)]), sum(header[3] for header in headers)


def components(body: bytes) -> NDArray[np.void]:
    """A view of the body's COMPONENT records."""
    if not body:
        return np.empty(0, COMPONENT)
    return np.frombuffer(body, COMPONENT, _HEADER.unpack_from(body)[1], _HEADER.size)


def tag(record: np.void) -> bytes:
    return record["tag"].tobytes()[: record["tag_bytes"]]


def read(body: bytes) -> Summary:
    records = components(body)
    return Summary(records, body[_HEADER.size + records.nbytes :])


def write(
    previous: bytes, covered: Sector, parts: Mapping[int, Component], rows: rounding.Rows
) -> bytes:
    """The body that follows `previous`. Raises ValueError if it would pass a limit."""
    x0, y0, x1, y1, last_t = covered
    box = _leaf(x0), _leaf(y0), _leaf(x1 - 1), _leaf(y1 - 1)
    draft = [_HEADER.pack(_codec.FORMAT, len(parts), len(rows), 0, 0, _whole(last_t), *box)]
    for key, p in sorted(parts.items()):
        if len(p.tag) > _codec.MAX_TAG_BYTES:
            raise ValueError(f"a component's tag is longer than {_codec.MAX_TAG_BYTES} bytes")
        times = _whole(p.first_t), _whole(p.last_t)
        draft.append(_COMPONENT.pack(p.count, *times, p.vessels, key, len(p.tag), p.tag))
    draft.append(np.asarray(rows, "<i2").tobytes())
    return _codec.follow(previous, b"".join(draft))


def _leaf(position_m: float) -> int:
    return int(max(0, min((position_m - moments.ORIGIN_M) / moments.LEAF_M, 2**moments.DEPTH - 1)))


def _whole(t: float) -> int:
    return int(max(-_codec.MAX_TIME_S, min(t, _codec.MAX_TIME_S)))
