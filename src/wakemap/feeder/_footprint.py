"""The hours, water and vessels of a file's rows: few bytes, which never rule out one of them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.node.fed.marks import MOST_HASHES, Mark, spans_of
from wakemap.readers._mixing import Keys, mix
from wakemap.readers.files import Reading
from wakemap.readers.reports import Mask, Reports
from wakemap.readers.tracks import DEGREE_M

_LEAST_CELL_M = 128
_Hashes = NDArray[np.uint32]


def of(reading: Reading) -> dict[str, Any]:
    """As fields of a `Mark`."""
    rows, cell_m = reading.reports, _LEAST_CELL_M
    _, firsts = np.unique(_cells(rows, cell_m), return_index=True)
    while not (water := _packed(_short(_cells(rows[firsts], cell_m)))):
        cell_m *= 2
    mmsis, at_edge = rows.mmsis(), np.isin(rows.t, rows.t[[0, -1]])
    return {
        "hours": spans_of(rows.t, rows.t),
        "cell_m": cell_m,
        "water": water,
        "vessels": _packed(mmsis) if mmsis.all() else b"",
        "edges": _packed(_short(reading.fingerprints[at_edge])),
    }


def within(reading: Reading, mark: Mark, among: Mask) -> Mask:
    """Those of these rows that the marked file may have had."""
    t, found = reading.reports.t, np.zeros_like(among)
    for first_t, last_t in mark.spans:
        found[np.searchsorted(t, first_t) : np.searchsorted(t, last_t, "right")] = True
    if not len(at := np.flatnonzero(found & among)):
        return found & among
    rows, may = reading.reports[at], np.ones(len(at), bool)
    if mark.water:
        may &= _has(mark.water, _short(_cells(rows, mark.cell_m)))
    if mark.vessels:
        may &= _has(mark.vessels, mmsis := rows.mmsis()) | (mmsis == 0)
    if mark.edges:  # A log is rotated in the middle of a second.
        inside = (mark.first_t < rows.t) & (rows.t < mark.last_t)
        may &= inside | _has(mark.edges, _short(reading.fingerprints[at]))
    found[at] = may
    return found & among


def _cells(rows: Reports, cell_m: int) -> Keys:
    unit_m = DEGREE_M if rows.in_degrees else 1.0
    east, north = (np.floor(its * unit_m / cell_m) + 0.0 for its in (rows.east, rows.north))
    return mix(mix(east.view(np.uint64)) ^ north.view(np.uint64))


def _short(keys: Keys) -> _Hashes:
    return keys.astype(np.uint32)


def _packed(hashes: _Hashes) -> bytes:
    """Nothing if they are too many."""
    distinct = np.unique(hashes).astype("<u4")
    return distinct.tobytes() if len(distinct) <= MOST_HASHES else b""


def _has(packed: bytes, hashes: _Hashes) -> Mask:
    return np.isin(hashes, np.frombuffer(packed, "<u4", len(packed) // 4))
