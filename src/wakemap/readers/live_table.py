"""A table whose rows come down a pipe as a tracker makes them."""

import re
from collections import OrderedDict
from collections.abc import Iterator

import numpy as np

from wakemap.readers import _header, forms, mavlink, nmea, velocities
from wakemap.readers._rows import Block
from wakemap.readers.live_motion import LiveMotion
from wakemap.readers.options import TableOptions
from wakemap.readers.radar import Row
from wakemap.readers.reports import NAMED_TRACKS, REPEATED, Reports, Skipped, SourceError
from wakemap.readers.stale import Stale
from wakemap.readers.table import Table, Unsettled

_HEAD_LINES = 100
_ROW = re.compile(r"([,;\t|][ \"]*-?\d[^,;\t|]*){3}")
_BARE_SENTENCE = re.compile(rf"(\\.*\\)?{nmea.SENTENCE.pattern}\s*")
_MOST_HEADLESS = 20


class LiveTable:
    """Its first rows with a time settle how it is written."""

    def __init__(self, options: TableOptions, skipped: Skipped) -> None:
        self._options, self._skipped = options, skipped
        self.times: list[float] = []
        """Of the rows in the last lines, whether or not they were given."""
        self._block: Block = (1, [])
        self._table: Table | None = None
        self._recent, self._stale = velocities.Recent(), Stale()
        self._seen: OrderedDict[int, None] = OrderedDict()
        self.motion = LiveMotion(skipped)
        self.has_header = self._has_sentences = False
        self.is_ais = True
        """Whether every row so far was."""
        self._headless = 0

    def claims(self, line: str) -> bool:
        """Whether it is a table's. A sentence or a frame by itself is none. Any other line is,
        from a header on."""
        if _BARE_SENTENCE.fullmatch(line) or mavlink.is_line(line):
            self._has_sentences = True
            return False
        if self.has_header:
            return True
        if nmea.SENTENCE.search(line):
            self._has_sentences = True
        elif not self._has_sentences and (advice := forms.advice(line)):
            raise SourceError(advice)
        elif self._is_header(line):
            self.has_header = True
        elif not self._has_sentences and _ROW.search(line) and not {*"!${"} & {*line}:
            self._headless += 1
            if self._headless > _MOST_HEADLESS:
                raise SourceError(
                    "the pipe gives a table's rows, but no header that names their columns: start "
                    "its writer again, or name them with --column"
                )
        return self.has_header

    def _is_header(self, line: str) -> bool:
        """Among sentences it must be complete, since an error would end the feed."""
        if not _header.names_fields(line, self._options.columns):
            return False
        try:
            return bool(_header.find([line], self._options.columns, self._options.positions_only))
        except SourceError:
            return not self._has_sentences

    def rows(self, lines: list[str]) -> list[Row]:
        (first, before), self.times = self._block, []
        self._block = (first + len(before), lines) if self._table else (1, before + lines)
        if not (table := self._table or self._settle()):
            return []
        if not (parts := [part for part in table.read(self._skipped) if len(part)]):
            return []
        r = Reports.join(parts)
        if r.track is None or not r.in_degrees:
            raise SourceError("a live table needs a track, a longitude and a latitude")
        self.times = r.t.tolist()
        self.is_ais &= bool(np.all(r.ais))
        if not (r := self._without_repeats(r[np.argsort(r.t, kind="stable")])):
            return []
        if table.positions_only:
            _, r = velocities.derived(r, self._recent.swap(r), self._skipped, is_live=True)
        else:
            r = self._stale.without(r, self._skipped)
            self.motion.judge(r, table.speed_unit, is_table=True)
        track = np.asarray(r.track) % (2 * NAMED_TRACKS)
        columns = r.t, r.east, r.north, r.vx, r.vy, track, np.asarray(r.ais)
        return self.motion.upheld(list(zip(*(column.tolist() for column in columns), strict=True)))

    def _blocks(self) -> Iterator[Block]:
        yield self._block

    def _without_repeats(self, reports: Reports) -> Reports:
        keep, repeats = np.ones(len(reports), bool), []
        for fingerprint in reports.fingerprints().tolist():
            repeats.append(fingerprint in self._seen)
            self._seen[fingerprint] = None
            self._seen.move_to_end(fingerprint)
        while len(self._seen) > nmea.Heard.LIMIT:
            self._seen.popitem(last=False)
        self._skipped.sift(keep, np.array(repeats), REPEATED)
        return reports[keep]

    def _settle(self) -> Table | None:
        lines = self._block[1]
        try:
            table = Table(self._blocks, lines, self._options, is_live=True)
        except Unsettled as unsettled:
            header_lines, rows = unsettled.args
            self._block = (1, lines[:header_lines])
            if rows:
                self._skipped.add(
                    "no readable time (see --time-format)", repr(lines[-1][:40]), rows
                )
            return None
        if table.doubt:
            raise SourceError(table.doubt)
        self._table = table
        return table
