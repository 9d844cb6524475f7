"""`history.days/`: a cache of the days' tables. One that is gone or fails its check is made again.

A file is named for its day, the tallies in it, and the release that made it. It has only the
squares that hold anything, in order. Its header gives the length and the checksum of all that
precedes each row of the grid, so that a small place is read and checked without the rest.
"""

import logging
import os
import shutil
import zlib
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path

import numpy as np

from wakemap.damage import Damaged, sealed, unchecked
from wakemap.history.grid import Grid, Ints
from wakemap.history.tables import COLUMNS, Table
from wakemap.release import Release

MOST_BYTES = 2 << 30
LEAST_FREE_BYTES = 320 << 20
"""So the tables never make their disk short of room."""
_SLACK_BYTES = 32 << 20
"""For the tables that questions make until room is next made."""
_BLOCK_BYTES = 4096
_ROW = np.dtype([("square", "<i4"), ("sums", "<f4", COLUMNS)])

log = logging.getLogger(__name__)


class TableFiles:
    def __init__(
        self,
        grid: Grid,
        folder: Path,
        most_bytes: int = MOST_BYTES,
        least_free_bytes: int = LEAST_FREE_BYTES,
    ) -> None:
        self._grid, self._folder, self._maker = grid, folder / "history.days", Release().name
        self._most_bytes, self._least_free_bytes = most_bytes, least_free_bytes
        self._used_bytes = self._last_removed = 0

    def _path(self, day: int, key: int) -> Path:
        return self._folder / f"{day}-{key:x}-{self._maker}"

    def _room(self) -> int:
        free = shutil.disk_usage(self._folder.parent).free
        return min(self._most_bytes - self._used_bytes, free - self._least_free_bytes)

    def read(self, day: int, key: int, squares: Ints) -> Table | None:
        """A row for each of these squares, which are in order."""
        path, header_bytes = self._path(day, key), 4 + 8 * (self._grid.rows + 1)
        ends = squares[[0, -1]] // self._grid.columns + (0, 1) if len(squares) else [0, 0]
        try:
            with open(path, "rb", buffering=0) as file:
                header = unchecked(file.read(header_bytes), path.name.encode())
                marks = np.frombuffer(header, "<u4").reshape(-1, 2)[ends].tolist()
                (start, before), (end, after) = marks
                data = os.pread(file.fileno(), end - start, header_bytes + start)
            if zlib.crc32(data, before) != after:
                raise Damaged("a checksum does not match")
        except FileNotFoundError:
            return None
        except (OSError, Damaged) as error:
            log.warning("the table %s is damaged (%s); making it again", path.name, error)
            return None
        rows = np.frombuffer(data, _ROW)
        if not len(rows):
            return np.zeros((len(squares), COLUMNS), np.float32)
        at = np.searchsorted(held := rows["square"].copy(), squares).clip(max=len(rows) - 1)
        found: Table = rows["sums"][at]
        found[held[at] != squares] = 0
        return found

    def write(self, day: int, key: int, table: Table) -> None:
        """If there is room. Otherwise answers are only slower."""
        rows = np.empty(len(squares := np.flatnonzero(table.any(axis=1))), _ROW)
        rows["square"], rows["sums"] = squares, table[squares]
        ends = np.searchsorted(squares, np.arange(self._grid.rows + 1) * self._grid.columns)
        parts = (rows[a:b].tobytes() for a, b in pairwise(ends))
        checks = accumulate(parts, lambda check, part: zlib.crc32(part, check), initial=0)
        path, marks = self._path(day, key), np.c_[ends * _ROW.itemsize, [*checks]].astype("<u4")
        data = sealed(marks.tobytes(), path.name.encode()) + rows.tobytes()
        with suppress(OSError):
            path.unlink(missing_ok=True)
            if len(data) + _BLOCK_BYTES <= self._room():
                self._used_bytes += len(data) + _BLOCK_BYTES
                self._folder.mkdir(0o700, exist_ok=True)
                with open(path, "wb", opener=partial(os.open, mode=0o600)) as file:
                    file.write(data)

    def make_room(self) -> None:
        """Removes another release's tables, and then the oldest days' while room is short."""
        held = list[tuple[int, int, Path]]()
        for path in self._folder.glob("*"):
            day, _, rest = path.name.partition("-")
            if day.isdecimal() and rest.partition("-")[2] == self._maker:
                held.append((int(day), path.stat().st_size + _BLOCK_BYTES, path))
            else:
                path.unlink()
        self._used_bytes = sum(size for _, size, _ in held)
        for its_day, size, path in sorted(held):
            if self._room() >= _SLACK_BYTES:
                break
            path.unlink()
            self._used_bytes -= size
            self._last_removed = max(self._last_removed, its_day)

    def unmade(self, keys: Mapping[int, int]) -> list[tuple[int, int]]:
        """The days that have no table, with their keys, as far as there is room for them. It
        removes the tables of other keys."""
        wanted = {self._path(day, key).name: (day, key) for day, key in keys.items()}
        for path in self._folder.glob("*"):
            if not wanted.pop(path.name, None):
                path.unlink()
        has_room = self._room() >= _SLACK_BYTES
        return [its for its in wanted.values() if has_room and its[0] > self._last_removed]
