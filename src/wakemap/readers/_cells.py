"""Numbers and names in a table's cells, as people and spreadsheets write them."""

import math
import re
import unicodedata
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, lru_cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.readers.reports import Ids, track_number

NO_TRACK = np.iinfo(np.int64).min
_IDS = 1 << 15
"""So many are remembered, since every block of a file has the same vessels."""
_EMPTY = {"", "-", "na", "n/a", "#n/a", "nan", "nat", "null", "none", "unknown", "\\n"}
_GROUPED = re.compile(r"[+-]?[1-9]\d{0,2}([ ,.'])\d{3}(\1\d{3})*")
_ROUNDED = re.compile(r"\d(?:[.,](\d{1,5}))?e\+(\d+)")
_NO_TRACK_YET = re.compile(r"-1(\.0+(e\+0+)?)?")
_ANGLE = re.compile(
    r"([nsew]?) ?(-?)([\d.]+) ?"
    r"(?:[°o ] ?(?:([\d.]+) ?['\u2032 ]? ?(?:([\d.]+) ?[\"'\u2032]*)?)?)? ?([nsew]?)"
)


class Column(Sequence[str]):
    """Cells as an array of UTF-8, since a string for each would cost more than reading them."""

    def __init__(self, raw: NDArray[np.bytes_]) -> None:
        self.raw = raw.astype(f"S{np.strings.str_len(raw).max(initial=1)}")

    def __len__(self) -> int:
        return len(self.raw)

    def __getitem__(self, at: Any) -> Any:
        return list(Column(self.raw[at])) if isinstance(at, slice) else self.raw[at].decode()

    def __iter__(self) -> Iterator[str]:
        return map(bytes.decode, self.raw.tolist())

    @cached_property
    def distinct(self) -> tuple[list[str], Ids]:
        raw, index = np.unique(self.raw, return_inverse=True)
        return list(Column(raw)), index


def distinct(cells: Sequence[str]) -> tuple[list[str], Ids]:
    """With the index of each cell among them."""
    if isinstance(cells, Column):
        return cells.distinct
    index = {cell: at for at, cell in enumerate(dict.fromkeys(cells))}
    return list(index), np.fromiter(map(index.__getitem__, cells), int, len(cells))


def plain(cell: str) -> str:
    return unicodedata.normalize("NFKC", cell).replace("\u2212", "-").strip().casefold()


def word(cell: str) -> str:
    """Only the letters and digits, so that `Base Date-Time` is `basedatetime`."""
    return re.sub(r"[\W_]", "", plain(cell))


def is_empty(cell: str) -> bool:
    return plain(cell) in _EMPTY


def each(cells: Sequence[str], parse: Callable[[str], Any], dtype: Any = float) -> NDArray[Any]:
    """`parse` of every cell, called once for each distinct one."""
    some, index = distinct(cells)
    return np.fromiter(map(parse, some), dtype, len(some))[index]


def numbers(cells: Sequence[str], thousands: str = "", hemispheres: str = "") -> Floats:
    """NaN where a cell holds no finite number.

    `thousands` is the mark that groups digits in this column, if its values can be so large. Any
    other comma or point is the decimal mark. With `hemispheres` as "ns" or "ew", a cell may also
    be an angle such as `40°38.5'N`.
    """
    values = None
    if isinstance(cells, Column) and thousands != "." and b"_" not in cells.raw.tobytes():
        with suppress(ValueError):
            values = np.where(cells.raw == b"", b"nan", cells.raw).astype(float)
    if values is None:
        values = each(cells, lambda cell: _number(cell, thousands, hemispheres))
    values[np.isinf(values)] = np.nan
    return values


def _number(cell: str, thousands: str, hemispheres: str) -> float:
    if "_" in cell:  # Python alone takes it for a mark between digits.
        return math.nan
    if thousands != ".":
        try:
            return float(cell.replace(",", ".") if not thousands else cell)
        except ValueError:
            pass
    text = plain(cell)
    if signed := re.fullmatch(r"\((.+)\)|(.+)-", text):
        text = "-" + (signed[1] or signed[2])
    if thousands:
        whole, _, fraction = text.partition("," if thousands == "." else ".")
        if grouped := _GROUPED.fullmatch(whole):
            text = f"{whole.replace(grouped[1], '')}.{fraction}"
    text = text.replace(",", ".")
    try:
        return float(text.removesuffix("°"))
    except ValueError:
        return _angle(text, hemispheres) if hemispheres else math.nan


def _angle(text: str, hemispheres: str) -> float:
    match = _ANGLE.fullmatch(text)
    if not match:
        return math.nan
    before, minus, *parts, after = match.groups()
    side = before + after
    try:
        degrees, minutes, seconds = (float(part or 0) for part in parts)
    except ValueError:
        return math.nan
    if side not in ("", *hemispheres) or (side and minus) or max(minutes, seconds) >= 60:
        return math.nan
    sign = -1 if minus or side == hemispheres[1] else 1
    return sign * (degrees + minutes / 60 + seconds / 3600)


@lru_cache(_IDS)
def is_rounded(cell: str) -> bool:
    """Whether it is a whole number that lacks its last digits, as 3.16E+08 does."""
    found = _ROUNDED.fullmatch(plain(cell))
    return bool(found and len(found[1] or "") < int(found[2]))


def tracks(cells: Sequence[str], numeric: bool) -> Ids:
    """Whole numbers stand for themselves and names are hashed; `NO_TRACK` where there is neither.

    Digits may be grouped in a `numeric` column, such as an MMSI, and in any number of millions.
    Elsewhere 367000001.00 is a name, since ledgers hold fingerprints of it as one.
    """
    return each(cells, partial(_track, numeric), np.int64)


@lru_cache(_IDS)
def _track(numeric: bool, cell: str) -> int:
    text = plain(cell)
    if text in _EMPTY or _NO_TRACK_YET.fullmatch(text):
        return NO_TRACK
    if whole := re.fullmatch(r"(-?\d{1,18})([.,]0)?", text):
        return int(whole[1])
    if numeric or (len(text) > 8 and _GROUPED.fullmatch(text)):
        value = _number(text, "." if text.count(".") > 1 else ",", "")
        if abs(value) < 1e15 and value.is_integer():
            return int(value)
    return track_number(text)
