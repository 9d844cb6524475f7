"""Knows a file's rows by the text that leads up to them, however that text is understood.

A row's *place* is its line, and its turn among that line's rows. Its *key* is a hash of the place
and of all lines up to its own. So rows keep their keys as a log grows, even if later lines date
them anew. Only the last row's line may have been caught half written: see `Ending`.
"""

import zlib
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import repeat
from typing import NamedTuple

import numpy as np

from wakemap.readers._mixing import Keys, mix
from wakemap.readers._rows import Block, Blocks
from wakemap.readers._sorted import scratch_file
from wakemap.readers.reports import ROWS_IN_LINE, Ids, Mask, SourceError


class Ending(NamedTuple):
    """A version of a file, as far as its last row."""

    line: int
    before: int
    """The hash of all earlier lines."""
    last: int
    """That line's length in bytes, and its CRC."""


class Lines:
    def __init__(self, blocks: Blocks) -> None:
        self._blocks, self._file = blocks, scratch_file(self)
        self._texts: dict[int, bytes] = {}

    def blocks(self) -> Iterator[Block]:
        """The last pass that reaches the end counts, since a log may grow from one to the next."""
        file = scratch_file(self)
        for first, lines in self._blocks():
            # A cut may fall within a character.
            data = list(map(str.encode, map(str.rstrip, lines, repeat("\ufffd"))))
            sizes, crcs = (np.fromiter(map(f, data), np.uint64) for f in (len, zlib.crc32))
            file.write((sizes << np.uint64(32) | crcs).tobytes())
            yield first, lines
        self._file.close()
        self._file = file

    @cached_property
    def _hashes(self) -> Keys:
        """By line, from 1."""
        self._file.seek(0)
        return np.frombuffer(bytes(8) + self._file.read(), np.uint64)

    @cached_property
    def _chain(self) -> Keys:
        """Of all lines up to each."""
        return np.cumsum(_terms(self._hashes, np.arange(len(self._hashes))), dtype=np.uint64)

    def digest(self, line: int) -> int:
        return int(self._chain[line]) >> 1

    def has_digests(self, digests: list[int]) -> Mask:
        """For each, whether this file begins with such lines."""
        own, wanted = self._chain[1:] >> np.uint64(1), np.array(digests, np.uint64)
        own.sort()  # In place: `isin` would take several copies, and seconds.
        return np.asarray(own[own.searchsorted(wanted) % len(own)] == wanted)

    def ending(self, line: int) -> Ending:
        return Ending(line, self.digest(line - 1), int(self._hashes[line]))

    def held(self, endings: Iterable[Ending]) -> set[Ending]:
        """Those versions that this file begins with."""
        count = len(self._hashes)
        near = {e for e in endings if 0 < e.line < count and self.digest(e.line - 1) == e.before}
        cut = {e for e in near if e.last >> 32 < int(self._hashes[e.line]) >> 32}
        self._fetch({ending.line for ending in cut})
        return {e for e in near if e == self.ending(e.line)} | {
            e for e in cut if zlib.crc32(self._texts[e.line][: e.last >> 32]) == e.last % (1 << 32)
        }

    def keys(self, places: Ids) -> Keys:
        return self._keys(places, self._hashes[places // ROWS_IN_LINE])

    def keys_when_cut(self, places: Ids, endings: Iterable[Ending]) -> tuple[Ids, Keys]:
        """The rows whose line those versions had in part, and the keys that they had then."""
        cut = {ending for ending in endings if ending != self.ending(ending.line)}
        lines = places // ROWS_IN_LINE
        rows = np.flatnonzero(np.isin(lines, [ending.line for ending in cut]))
        pairs = [(row, e.last) for e in cut for row in rows[lines[rows] == e.line]]
        rows = np.array([row for row, _ in pairs], np.int64)
        return rows, self._keys(places[rows], np.array([last for _, last in pairs], np.uint64))

    def _keys(self, places: Ids, hashes: Keys) -> Keys:
        line, turn = np.divmod(places, ROWS_IN_LINE)
        return mix(self._chain[line - 1] + _terms(hashes, line) + turn.astype(np.uint64))

    def _fetch(self, wanted: set[int]) -> None:
        if wanted := wanted - self._texts.keys():
            for first, lines in self._blocks():
                for line in wanted.intersection(range(first, first + len(lines))):
                    self._texts[line] = lines[line - first].encode()
        for line in wanted:
            size, crc = divmod(int(self._hashes[line]), 1 << 32)
            if zlib.crc32(self._texts.get(line, b"")[:size]) != crc:
                raise SourceError("the file was rewritten while it was read: run it again")


def _terms(hashes: Keys, lines: Ids) -> Keys:
    return mix(hashes ^ mix(lines.astype(np.uint64)))
