"""Puts a file's reports in time order on disk, so that memory does not grow with the file."""

import tempfile
import weakref
from collections.abc import Iterator
from typing import IO

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.readers.reports import Reports

_NUMBERS = [(name, float) for name in ("t", "east", "north", "vx", "vy")]
_ROW = np.dtype([*_NUMBERS, ("track", int), ("place", int), ("ais", bool)])
_PART_ROWS = 1 << 15
"""A part is copied several times, while Python may still hold the memory of a block's cells."""
_SAMPLE_EVERY = 256


def scratch_file(owner: object) -> IO[bytes]:
    file = tempfile.TemporaryFile()  # noqa: SIM115
    weakref.finalize(owner, file.close)
    return file


class SortedReports:
    """Takes reports in any order, and gives them in parts. Reports of one time stay together."""

    def __init__(self) -> None:
        self._file = scratch_file(self)
        self._runs: list[tuple[int, int, Floats]] = []
        """Of each sorted run: its place in the file, its length, and a sample of its times."""

    def add(self, reports: Reports) -> None:
        if len(r := reports[np.argsort(reports.t, kind="stable")]):
            self._tracked, self._in_degrees = r.track is not None, r.in_degrees
            self._runs.append((self._file.tell(), len(r), np.r_[r.t[::_SAMPLE_EVERY], r.t[-1]]))
            track = np.zeros(len(r), int) if r.track is None else r.track
            more = track, np.asarray(r.place), np.asarray(r.ais)
            rows = np.rec.fromarrays([r.t, r.east, r.north, r.vx, r.vy, *more], _ROW)
            self._file.write(rows.tobytes())
            self._file.flush()

    def __bool__(self) -> bool:
        return bool(self._runs)

    def __iter__(self) -> Iterator[Reports]:
        sample = np.sort(np.concatenate([times for *_, times in self._runs]))
        cuts = np.unique(sample[:: _PART_ROWS // _SAMPLE_EVERY].round(3)) - 0.0005
        for low, high in zip([-np.inf, *cuts[1:]], [*cuts[1:], np.inf], strict=True):
            yield self._part(low, high)

    def _part(self, low: float, high: float) -> Reports:
        rows = np.concatenate([*self._slices(low, high)])
        order = np.argsort(rows["t"], kind="stable")
        t, east, north, vx, vy, track, place, ais = (rows[name][order] for name in _ROW.names or ())
        return Reports(
            t, east, north, vx, vy, track if self._tracked else None, self._in_degrees, place, ais
        )

    def _slices(self, low: float, high: float) -> Iterator[NDArray[np.void]]:
        for offset, count, times in self._runs:
            if times[0] < high and times[-1] >= low:
                run = np.memmap(self._file, _ROW, "r", offset, count)
                yield np.array(run[slice(*np.searchsorted(run["t"], [low, high]))])
