"""A table whose rows come down a pipe as a tracker makes them."""

from collections.abc import Iterator

import numpy as np

from wakemap.readers import _header, forms, mavlink, nmea, velocities
from wakemap.readers._rows import Block
from wakemap.readers.motion import LiveMotion
from wakemap.readers.radar import Row
from wakemap.readers.reports import NAMED_TRACKS, Reports, Skipped, SourceError
from wakemap.readers.table import Table, TableOptions


class LiveTable:
    """Its first rows settle how it is written."""

    def __init__(self, options: TableOptions, skipped: Skipped) -> None:
        self._options, self._skipped = options, skipped
        self._block: Block = (1, [])
        self._table: Table | None = None
        self._recent = velocities.Recent()
        self.motion = LiveMotion(skipped)
        self._is_table: bool | None = None

    @property
    def is_ais(self) -> bool:
        return not self._table or self._table.is_ais

    def claims(self, lines: list[str]) -> bool:
        """Whether the pipe holds a table: a header comes before any sentence or frame."""
        for line in lines:
            if self._is_table is not None:
                break
            if nmea.SENTENCE.search(line) or mavlink.is_line(line):
                self._is_table = False
            elif advice := forms.advice(line):
                raise SourceError(advice)
            elif _header.names_fields(line, self._options.columns):
                self._is_table = True
        return bool(self._is_table)

    def rows(self, lines: list[str]) -> list[Row]:
        first, before = self._block
        self._block = (first + len(before), lines) if self._table else (1, before + lines)
        if not (table := self._table or self._settle()):
            return []
        if not (parts := [part for part in table.read(self._skipped) if len(part)]):
            return []
        r = Reports.join(parts)
        if r.track is None or not r.in_degrees:
            raise SourceError("a live table needs a track, a longitude and a latitude")
        r = r[np.argsort(r.t, kind="stable")]
        if table.positions_only:
            r = velocities.derived(r, self._recent.swap(r), self._skipped)
        else:
            self.motion.judge(r)
        track = np.asarray(r.track) % (2 * NAMED_TRACKS)
        columns = r.t, r.east, r.north, r.vx, r.vy, track, np.asarray(r.ais)
        return self.motion.upheld(list(zip(*(column.tolist() for column in columns), strict=True)))

    def _blocks(self) -> Iterator[Block]:
        yield self._block

    def _settle(self) -> Table | None:
        table = Table(self._blocks, self._block[1], self._options, is_live=True)
        if table.doubt:
            raise SourceError(table.doubt)
        if table.has_rows:
            self._table, self.motion.unit = table, table.speed_unit
        return self._table
