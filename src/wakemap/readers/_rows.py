"""A file's lines in blocks of bounded size, and a table's lines as the cells in use."""

import csv
import io
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import compress, repeat
from operator import contains, itemgetter
from typing import IO, Any, TextIO

import numpy as np
from numpy.typing import NDArray

from wakemap.readers._cells import Column
from wakemap.readers._header import Header
from wakemap.readers.reports import Ids, Mask, Skipped, SourceError

WRONG_CELLS = "wrong number of cells"
_BLOCK_CHARACTERS = 1 << 20
_MAX_LINES_IN_ROW = 32
_CELL_BYTES = 40
_SECTOR = 512
_HOLE = re.compile(rb"[\0\xff]{%d,}" % _SECTOR)

Block = tuple[int, list[str]]
"""The number of its first line, and the lines."""
Blocks = Callable[[], Iterator[Block]]
"""Reads the file from its start."""


@dataclass(frozen=True, slots=True)
class Chunk:
    lines: Ids
    """Each row's line in the file."""
    cells: dict[str, Sequence[str]]

    def example(self, name: str) -> Callable[[int], str]:
        return lambda row: f"line {self.lines[row]}, {self.cells[name][row][:40]!r}"


class WithoutHoles(io.RawIOBase):
    """A power cut leaves sectors of 0x00 or 0xFF in a file. Between two lines they are nothing, and
    within one they are a damaged character."""

    def __init__(self, data: IO[bytes]) -> None:
        self._pieces, self._piece = self._written(data), io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not (size := self._piece.readinto(buffer)):
            if (piece := next(self._pieces, None)) is None:
                return 0
            self._piece = io.BytesIO(piece)
        return size

    @staticmethod
    def _written(data: IO[bytes]) -> Iterator[bytes]:
        last, unwritten = b"\n", b""
        while more := data.read(_BLOCK_CHARACTERS):
            block = (whole := unwritten + more).rstrip(b"\0\xff")
            unwritten = whole[len(block) :][:_SECTOR]
            pieces = _HOLE.split(block) if b"\0" in block or b"\xff" in block else [block]
            for at, piece in enumerate(pieces):
                yield b"\0" * (at > 0 and last != b"\n") + piece
                last = piece[-1:] or last
        yield unwritten if len(unwritten) < _SECTOR else b"\0" * (last != b"\n")


def blocks(text: TextIO) -> Iterator[Block]:
    first = 1
    while block := text.read(_BLOCK_CHARACTERS):
        for _ in range(_MAX_LINES_IN_ROW):  # To the end of a line, and of a quoted cell.
            block += (rest := text.readline(_BLOCK_CHARACTERS))
            if len(rest) == _BLOCK_CHARACTERS:
                line = first + block.count("\n")
                raise SourceError(f"line {line} is over 1 MB long: this is no table or NMEA log")
            if block.count('"') % 2 == 0:
                break
        yield first, (lines := block.removesuffix("\n").split("\n"))
        first += len(lines)


def chunks(
    text: Iterable[Block], header: Header, index: Mapping[str, int], skipped: Skipped
) -> Iterator[Chunk]:
    # With a cell too many, the others may have shifted. With too few, the last may be cut short.
    named = max(at for at, name in enumerate(header.cells) if name.strip()) + 1
    least, used = min(max(index.values()) + 2, named), itemgetter(*index.values())
    for first, block in text:
        end = header.line * (first == 1)
        keep, cells = _regular(block, header, index, least)
        keep[:end], others = False, dict[int, Sequence[str]]()
        for at in np.flatnonzero(~keep).tolist():
            if at < end:
                continue
            row, end = _row(block, at, header.delimiter, least)
            keep[at:end] = False
            if not any(map(str.strip, row)):
                continue
            if _is_wordy(row, header) and header.differs(row):
                raise SourceError(
                    f"line {first + at} is the header of another table, with other columns: "
                    "feed each table as a file of its own"
                )
            if least <= len(row) <= header.width:
                keep[at], others[at] = True, used(row)
            else:
                skipped.add(WRONG_CELLS, f"line {first + at}: {len(row)}, not {named}")
        if len(kept := np.flatnonzero(keep)):
            places = kept.searchsorted(list(others)).tolist()
            columns = (
                _column(its[kept], places, [row[k] for row in others.values()])
                for k, its in enumerate(cells.T)
            )
            yield Chunk(first + kept, dict(zip(index, columns, strict=True)))


def _column(raw: NDArray[np.bytes_], at: list[int], others: list[str]) -> Sequence[str]:
    """With those other cells at these places. An array would cut a long cell, or its last NUL."""
    raw[at] = encoded = [cell.encode() for cell in others]
    if raw[at].tolist() == encoded:
        return Column(raw)
    cells = raw.astype(object)
    cells[at] = encoded
    return [cell.decode() for cell in cells]


def _regular(
    block: list[str], header: Header, index: Mapping[str, int], least: int
) -> tuple[Mask, NDArray[np.bytes_]]:
    """The lines that are plainly one row each, which numpy can split as `_row` would, and their
    cells in use. Such a line is ASCII, with no stray quote and no cell that begins with a space.
    Its cells in use are short, and its time begins with a digit."""

    def each(test: Callable[[str, str], int], text: str) -> NDArray[np.int64]:
        return np.fromiter(map(test, block, repeat(text)), int, len(block))

    mark, whole = header.delimiter, "\n".join(block)
    marks = each(str.count, mark)
    regular = (least <= marks + 1) & (marks < header.width)
    odd = [each(contains, text) for text in ('"', f"{mark} ", "\r") if text in whole]
    odd += [each(str.startswith, " ")] if "\n " in whole or whole[:1] == " " else []
    cell = rf'(?! )(?:"[^"\r]{{,999}}"|[^"\r{mark}]{{,999}})'
    line = re.compile(rf"{cell}(?:[{mark}]{cell}){{{least - 1},{header.width - 1}}}")
    for at in np.flatnonzero(sum(odd)).tolist():
        regular[at] = bool(line.fullmatch(block[at]))
    if not whole.isascii() or "\0" in whole:
        regular &= [line.isascii() and "\0" not in line for line in block]
    cells = np.zeros((len(block), len(index)), f"S{_CELL_BYTES}")
    if lines := list(compress(block, regular.tolist())):
        columns = list(index.values())
        cells[regular] = np.loadtxt(lines, cells.dtype, None, mark, usecols=columns, quotechar='"')
    regular &= ~cells.view(np.uint8)[:, _CELL_BYTES - 1 :: _CELL_BYTES].any(axis=1)
    return regular & np.strings.isdigit(cells[:, list(index).index("t")].astype("S1")), cells


def _is_wordy(row: list[str], header: Header) -> bool:
    """A quick look at its time's cell."""
    at = header.index["t"]
    return at >= len(row) or (not row[at][-1:].isdigit() and not row[at][:1].isdigit())


def _row(block: list[str], at: int, delimiter: str, least: int) -> tuple[list[str], int]:
    """With the line after it. A quoted cell may span lines, but a stray quote may not swallow the
    rows after it."""
    lines = map(block.__getitem__, range(at, len(block)))
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    with suppress(csv.Error):
        row = next(reader)
        if reader.line_num == 1 or all(cell.count(delimiter) < least - 1 for cell in row):
            return row, at + reader.line_num
    return block[at].replace('"', "").split(delimiter), at + 1
