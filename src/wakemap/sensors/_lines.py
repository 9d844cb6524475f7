"""Knows a file's rows by the text that leads up to them, however that text is understood.

A row's *place* is its line, and its turn among that line's rows. Its *key* is a hash of the place
and of all lines up to its own. So rows keep their keys as a log grows, even if later lines date
them anew. Only the last row's line may have been caught half written: see `Ending`.
"""

import zlib
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wakemap.sensors._mixing import Keys, mix
from wakemap.sensors._rows import Block, Blocks
from wakemap.sensors._sorted import scratch_file
from wakemap.sensors.reports import ROWS_IN_LINE, Ids, Mask, SourceError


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

    def blocks(self) -> Iterator[Block]:
        """The last pass that reaches the end counts, since a log may grow from one to the next."""
        file = scratch_file(self)
        for first, lines in self._blocks():
            # A cut may fall within a character.
            data = [line.rstrip("\ufffd").encode() for line in lines]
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
        return np.isin(np.array(digests, np.uint64), self._chain[1:] >> np.uint64(1))

    def ending(self, line: int) -> Ending:
        return Ending(line, self.digest(line - 1), int(self._hashes[line]))

    def begins_with(self, ending: Ending) -> bool:
        line, size = ending.line, ending.last >> 32
        if not 0 < line < len(self._hashes) or self.digest(line - 1) != ending.before:
            return False
        if size >= (own := int(self._hashes[line])) >> 32:
            return own == ending.last
        found = (its[line - at] for at, its in self._blocks() if line < at + len(its))
        data = next(found, "").encode()[: own >> 32]
        if zlib.crc32(data) != own % (1 << 32):
            raise SourceError("the file was rewritten while it was read: run it again")
        return zlib.crc32(data[:size]) == ending.last % (1 << 32)

    def keys(self, places: Ids, ending: Ending | None = None) -> Keys:
        """With an `ending`, those that the rows of its line had in that version."""
        line, turn = np.divmod(places, ROWS_IN_LINE)
        own = self._hashes[line] if ending is None else np.full(len(line), ending.last, np.uint64)
        return mix(self._chain[line - 1] + _terms(own, line) + turn.astype(np.uint64))


def _terms(hashes: Keys, lines: Ids) -> Keys:
    return mix(hashes ^ mix(lines.astype(np.uint64)))
