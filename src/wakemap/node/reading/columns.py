"""Many points' candidates as JSON, in a third of the time that an object for each number takes.

Each candidate or part is a row of four-byte words, and a number is three of them, from tables.
Words are padded with zero bytes, which are then taken out. The tables are of a number's sign and
whole part, its first three decimals, and its last four.
"""

from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.node.reading import answers

Words = NDArray[np.uint32]


def _words(*texts: bytes) -> Words:
    """A row for each."""
    width = -(-max(map(len, texts)) // 4)
    return np.array(texts, f"S{4 * width}").view("<u4").reshape(-1, width)


_WHOLES = _words(*(sign + b"%d" % n for sign in (b"", b"-") for n in range(1000)))[:, 0]
_FIRST = _words(*(b".%03d" % n for n in range(1000)))[:, 0]
_LAST = _words(*((b"%04d" % n).rstrip(b"0") for n in range(10_000)))[:, 0]
_GAUSSIAN = b'"weight":', b',"vx":', b',"vy":', b',"cov":[[', b",", b"],[", b","
_BEFORE = [_words(text) for text in (*_GAUSSIAN, b']],"mean_cov":[[', b",", b"],[", b",")]
_COLUMNS = [1, 2, 3, 4, 5, 5, 6, 7, 8, 8, 9]
_CANDIDATE_ENDS, _PART_ENDS = _words(b"]]},", b']],"parts":['), _words(b"]]},", b"]]}]},")


def _rows(heads: Words, table: answers.Ints, ends: Words, numbers: int) -> Words:
    steps = table.take(_COLUMNS[:numbers], axis=1).T
    first = (size := np.abs(steps)) // 10_000
    whole = first // 1000
    digits = (
        _WHOLES.take(whole + 1000 * (steps < 0)),
        _FIRST.take(first - 1000 * whole),
        _LAST.take(size - 10_000 * first),
    )
    columns = [*heads.T]
    for before, *number in zip(_BEFORE, *digits, strict=False):
        columns += [*before.T, *number]
    rows = np.empty((len(columns) + ends.shape[1], len(table)), "<u4")
    for row, column in zip(rows, (*columns, *ends.T), strict=True):
        row[:] = column
    return rows.T


def json_lists(found: answers.Rounded) -> bytes:
    """The lists of `answers.candidates`, joined by commas."""
    candidates, parts, owners = found.candidates, found.parts, found.parts[:, 0]
    if np.int64 in (candidates.dtype, parts.dtype):  # A number is too large for the tables.
        return msgspec.json.encode(answers.candidates(found))[1:-1]
    heads = _words(*(b'{"pattern":%b,' % msgspec.json.encode(name) for name in found.ids))
    counts = np.bincount(owners, minlength=len(candidates))
    rows = _rows(heads[candidates[:, 0]], candidates, _CANDIDATE_ENDS[np.sign(counts)], 11)
    firsts = np.r_[0, (counts + 1).cumsum()]
    every = np.zeros((firsts[-1], rows.shape[1]), "<u4")
    every[firsts[:-1]] = rows
    if len(parts):
        rows = _rows(
            _words(b"{"), parts, _PART_ENDS[np.diff(owners, append=-1).astype(bool) * 1], 7
        )
        every[owners + np.arange(len(parts)) + 1, : rows.shape[1]] = rows
    spans = pairwise(firsts[found.bounds].tolist())
    lists = (every[start:stop].tobytes().translate(None, b"\0")[:-1] for start, stop in spans)
    return b"[%b]" % b"],[".join(lists)
