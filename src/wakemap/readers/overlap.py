"""How much of a new text is known to be an older one's, as when `tail` is started again.

A header, or a receiver's unchanging status line, is the same in many texts. So the new text is
placed by its first row, anywhere in the old. From there on its bytes are compared with those that
the old spool has kept, and before those with the hashes of its blocks. Only a part of a block, at
either end, goes unproved, and what is proved must hold a row that was not refused.
"""

import mmap
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import islice
from typing import NamedTuple

import numpy as np

from wakemap.readers import piped
from wakemap.readers._mixing import Keys
from wakemap.readers.options import FileOptions
from wakemap.readers.reports import REPEATED, Skipped, SourceError
from wakemap.readers.spool import BLOCK_BYTES, Spool, hashed

_LEAST_BYTES, _MOST_PLACES, _MOST_BYTES, _MOST_ROWS = 16, 64, 1 << 22, 300


class Overlap(NamedTuple):
    length: int = 0
    """So many of the new text's first bytes are the old one's."""
    is_whole: bool = False
    """They are its last."""
    is_open: bool = False
    """They are all that the new text has so far, and the old one goes on."""


class NewText:
    def __init__(self, spool: Spool, options: FileOptions) -> None:
        self._new, self._size, self._options = spool, spool.size, options
        self._first_row, self._hashes = cache(self._row_from), cache(self._hashes_from)

    def overlap(self, old: Spool, is_all: bool) -> Overlap:
        """The longest. But one that is still open goes first, unless the new text `is_all`."""
        head, record = piped.head_of(old), (old, old.read(0, old.size), old.hashes())
        if (at := self._first_row(b"", 0, self._size)) == self._size:  # It may lack its header.
            at = self._first_row(head, 0, self._size)
        lost, places = _lost_bytes(old, record[2]), [(0, 0)] * bool(old.size and self._size)
        places += [(at, it) for it in {*self._starts(*record, at)}] if at < self._size else []
        found = [(self._compare(*record, *place), *place) for place in places]
        found.sort(key=lambda it: (it[0].is_open and not is_all, it[0]), reverse=True)
        for its, first, start in found:
            shift, blocks = first - start, range(len(old.state.opening), old.base)
            if (end := its.length - shift) <= lost:
                continue
            start += -start % BLOCK_BYTES * (start in blocks)
            end -= end % BLOCK_BYTES * (its.is_open and end in blocks)
            if not (its.is_whole and shift == old.state.before):  # Or its length tells.
                start = max(start, lost)
            proved = max(at, max(start, old.state.refused or start) + shift), end + shift
            if (its.is_open and not is_all) or self._first_row(head, *proved) < proved[1]:
                return its
        return Overlap()

    def _row_from(self, head: bytes, start: int, end: int) -> int:
        """The offset of the first line between these that gives a row, or else the end."""
        streams = piped.resumed("", self._options, skipped := Skipped(), head)
        tried = 0
        with suppress(SourceError):
            parts = self._new.parts(start, min(end, start + _MOST_BYTES))
            for line in (line for part in parts for line in part.splitlines(keepends=True)):
                streams.rows("", None, line)
                if streams.times or streams.take_positions() or skipped.counts[REPEATED]:
                    return start
                if (tried := tried + streams.is_table) > _MOST_ROWS:  # Each is slow to read.
                    break
                start += len(line)
        return end

    def _starts(self, old: Spool, kept: bytes, hashes: Keys, at: int) -> Iterator[int]:
        """The offsets in the old text that this one's byte `at` may have."""
        opening, tail = self._new.read(at, at + BLOCK_BYTES), kept[-BLOCK_BYTES:]
        for known, base in (kept, old.base), (old.state.opening, 0):
            yield from (base + its for its in _places(known, opening, 0, len(known)))
        for line in 0, *(its.end() for its in re.finditer(rb"[\r\n]", tail[:-_LEAST_BYTES])):
            if opening.startswith(tail[line:]):
                yield old.size - len(tail) + line
        for first in {at, max(self._size - 2 * BLOCK_BYTES, at)} if len(hashes) else ():
            ours, offsets, counts = np.unique(self._hashes(first), True, return_counts=True)
            lone = counts == 1  # A run of one line fits anywhere.
            _, blocks, among = np.intersect1d(hashes, ours[lone], return_indices=True)
            starts = blocks * BLOCK_BYTES - (offsets[lone][among] + first - at)
            yield from starts[starts >= 0][:_MOST_PLACES].tolist()
        if old.state.before or old.base:
            tail, length = kept[-piped.HEAD_BYTES :], old.state.before + old.size
            with mmap.mmap(self._new.fileno(), 0, prot=mmap.PROT_READ) as text:
                ends = [*_places(text, tail, at, at + length)]
            yield from (old.size - len(tail) - end + at for end in ends)

    def _hashes_from(self, first: int) -> Keys:
        """Of a block from each of the next bytes on. One of those begins a block of the old."""
        text = self._new.read(first, first + 2 * BLOCK_BYTES)
        blocks = (text[k : k + BLOCK_BYTES] for k in range(len(text) - BLOCK_BYTES + 1))
        return np.frombuffer(b"".join(map(hashed, blocks)), "<u8")

    def _compare(self, old: Spool, kept: bytes, hashes: Keys, at: int, start: int) -> Overlap:
        new, shift = self._new, at - start
        end = min(old.size, self._size - shift)

        def agreed(text: bytes, base: int) -> int:
            """The old text's first offset among these bytes at which they differ, or the end."""
            first, last = max(start, base), min(end, base + len(text))
            for k in range(first, last, BLOCK_BYTES):
                ours = np.frombuffer(new.read(k + shift, min(k + BLOCK_BYTES, last) + shift), "u1")
                if (differs := ours != np.frombuffer(text, "u1", len(ours), k - base)).any():
                    return k + int(differs.argmax())
            return end

        def hashes_agreed() -> int:
            for block in range(-(-max(start, 0) // BLOCK_BYTES), min(old.base, end) // BLOCK_BYTES):
                k, its = block * BLOCK_BYTES, hashes[block : block + 1].tobytes()
                if any(its) and its != hashed(new.read(k + shift, k + shift + BLOCK_BYTES)):
                    return k
            return end

        until = agreed(old.state.opening, 0)
        until = until if until < end else hashes_agreed()
        until = until if until < end else agreed(kept, old.base)
        if until < end:
            return Overlap(new.line_start(until + shift))
        return Overlap(end + shift, end == old.size, end < old.size)


def _lost_bytes(old: Spool, hashes: Keys) -> int:
    """Release 0.9.0 let go of a text's start, and kept no hashes."""
    hashed_from = np.flatnonzero(hashes)[:1] * BLOCK_BYTES
    return 0 if old.state.opening else int(hashed_from.min(initial=old.base))


def _places(text: bytes | mmap.mmap, part: bytes, start: int, end: int) -> Iterator[int]:
    """The first few and the last few."""

    def forwards(at: int) -> Iterator[int]:
        while (at := text.find(part, at + 1, end)) >= 0:
            yield at

    def backwards(at: int) -> Iterator[int]:
        while (at := text.rfind(part, start, min(at + len(part) - 1, end))) >= 0:
            yield at

    for found in forwards(start - 1), backwards(end):
        yield from islice(found, _MOST_PLACES)
