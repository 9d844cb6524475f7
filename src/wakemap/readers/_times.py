"""Times as tables and loggers spell them. One without a zone is UTC, whatever this machine's is."""

import math
import re
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from itertools import islice

import numpy as np
from dateutil import parser as dateutil

from wakemap.area import Floats
from wakemap.batch import LATEST_T
from wakemap.readers import _cells
from wakemap.readers.reports import SourceError

SET_AFTER_T = 631_152_000
"""1990. A clock that was never set counts from 1970 or 1980."""
UNIX_UNITS = {"unix": 1, "unix-ms": 1e3, "unix-us": 1e6, "unix-ns": 1e9}
_DAYS_TO_1970 = 25_569
"""As a spreadsheet counts them."""
_LAST_T = 253_402_300_799
_RELEASED_T = 1_798_761_600
"""2027. This machine's clock may be unset."""
_COMPACT = {
    8: ["%Y%m%d"],
    10: ["%Y%m%d%H", "%y%m%d%H%M"],
    12: ["%Y%m%d%H%M", "%y%m%d%H%M%S", "%d%m%y%H%M%S", "%m%d%y%H%M%S", "%d%m%Y%H%M"],
    14: ["%Y%m%d%H%M%S", "%d%m%Y%H%M%S", "%m%d%Y%H%M%S"],
}
"""By their length, the ways to write a date and time in digits alone."""
_YEAR_LAST = re.compile(r"(?<![\d./-])(\d\d?)([./-])(\d\d?)\2(\d{4}|\d\d)(?![\d./-])")
_ZONES = (
    "UTC|GMT|[CE]ES?T|(?:[ACEHMNP]|A[CEKW]|NZ)[SD]T|[BIJK]ST|SAST|[CEW]AT"
    "|ART|BRT|HKT|ICT|MSK|MYT|PHT|SGT|WIB|WITA?"
)
_OFFSET = r"[+-](?:0\d|1[0-4]):?(?:00|30|45)"
_ADDRESS = re.compile(r"(?<![\d.])\d{1,3}(\.\d{1,3}){3}(:\d{3,5})?(?![.:]?\d)")
_OF_DAY = re.compile(
    r"(?<![\d:])\d\d?:\d\d:\d\d(\.\d+|,(?!\d{9}[,.])(\d{3}){1,3}(?!\d))?( ?[APap](\. ?)?[Mm]\b\.?)?"
    rf"( ?[(\[]?({_ZONES})\b| ?(Z|[A-Z]{{1,2}}[ESD]T)\b)?"
    rf"( ?([(\[]|[,;](?=.0|...:))?{_OFFSET}\b(?!\.)"
    r"| ?[+-](0?\d|1[0-4])(:?(00|30|45))?\b(?!\.| dB))?"
)
"""Nine digits in a cell of their own are an MMSI, and no fraction."""
_DATE = re.compile(
    r"\d{1,4}([-/.])(\d\d?|[A-Za-z]{3,9})\1\d{1,4}"
    r"|(\d\d? [A-Za-z]{3,9}|[A-Za-z]{3,9} +\d\d?),? +\d{4}"
)
_NAMED_OFFSET = re.compile(r":[\d.,]+(?: ?[AP]M)? ?([A-Z]{3,5})([+-][\d:]+)$")
_NAMED_MONTH = re.compile(r"(?<![\d:])(\d\d)([-/. ]?)[A-Za-z]{3}\2(\d\d)(?![\d:])")
_PLACEHOLDER = re.compile(
    r"\b(1899|190[04]|1970)[-/.]\d\d?[-/.]|[-/.]\d\d?[-/.](1899|190[04]|1970)"
)
_DIGITS_OF_DAY = re.compile(r"(\d{1,6})(\.\d+)?")
_DIGITS = re.compile(
    rf"(?<![\w.])(?:(20\d{{6}}[T _]?\d{{6}}(?:{_OFFSET})?)|\d{{13}}|\d{{10}}(?:\.\d+)?)Z?(?![\w.])"
)


def numeric_format(name: str, sample: Sequence[str]) -> str | None:
    """The unit of a column of plain numbers."""
    values = _cells.numbers(sample, ",")
    if 2 * np.isfinite(values).sum() <= sum(not _cells.is_empty(cell) for cell in sample):
        return None
    typical, word = np.nanmedian(values), _cells.word(name)
    if forms := _compact_forms(sample, typical):
        if forms[0] in ("%Y%m%d%H%M", "%Y%m%d%H%M%S") and "%y%m%d%H%M%S" not in forms:
            return forms[0]
        raise SourceError(
            f"times like {typical:.15g} in column {name!r} may be dates: give --time-format "
            f"{' or '.join(forms)}, or unix if they are seconds"
        )
    for unit in "unix-ms", "unix-us", "unix-ns":
        if SET_AFTER_T < typical / UNIX_UNITS[unit] < LATEST_T:
            return unit
    maybe_days = 30_000 <= typical < 80_000 and word != "t"
    if maybe_days and re.search("date|stamp", word) and _are_days(values[np.isfinite(values)]):
        return "spreadsheet"
    if maybe_days or typical >= 1e11:
        raise SourceError(
            f"times like {typical:.15g} in column {name!r} are in no certain unit: "
            f"give --time-format {', '.join(UNIX_UNITS)} or spreadsheet"
        )
    if np.nanmax(values) < SET_AFTER_T and word != "t":
        raise SourceError(
            f"times like {typical:.15g} in column {name!r} have no date, and may count from "
            "midnight or a recording's start: write them in UTC, or give --time-format unix or "
            "unix-ms to date them in 1970"
        )
    return "unix"


def _are_days(values: Floats) -> bool:
    """Seconds since midnight are as large as a spreadsheet's days, but move in larger steps."""
    steps = np.diff(np.unique(values))
    is_fine = np.median(steps) < 0.009 if len(steps) else values[0] != values[0].round(3)
    return bool(is_fine) and _is_past((float(np.median(values)) - _DAYS_TO_1970) * 86_400)


def has_zone(cell: str) -> bool:
    return bool(re.search(r":\d\d.*([+-]\d|z$|utc|gmt)|\d{6} ?(z$|[+-]\d)", _cells.plain(cell)))


def _is_past(t: float) -> bool:
    return t < max(time.time(), _RELEASED_T) + 2 * 86_400


def _compact_forms(sample: Sequence[str], typical: float) -> list[str]:
    """Those in which nearly all of these numbers are dates, unless they are Unix times."""
    cells = [cell for cell in map(str.strip, sample[:1000]) if cell.isdecimal()]
    length = max(map(len, cells), default=0)
    if not cells or (length == 10 and _is_past(typical)):
        return []

    def fits(form: str) -> bool:
        times = (_parse_one(cell.zfill(length), form) for cell in cells)
        return sum(t > SET_AFTER_T and _is_past(t) for t in times) > 0.9 * len(cells)

    return list(filter(fits, _COMPACT.get(length, ())))


def digits_of_day(name: str, cells: Iterable[str]) -> tuple[int, str]:
    """6 for a column of hhmmss and 4 for hhmm, whose leading zeros a spreadsheet may have dropped.
    0 if it is not of digits alone. With it, the refusal that is due unless the positions agree."""
    cells = iter(cells)
    first = [cell.strip() for cell in islice(cells, 20) if not _cells.is_empty(cell)]
    if not any(map(_DIGITS_OF_DAY.fullmatch, first)):
        return 0, ""
    found = map(_DIGITS_OF_DAY.fullmatch, {*first, *map(str.strip, cells)})
    times = sorted(digits[1] for digits in found if digits)
    longest = max(times, key=int)
    if 10 * sum(one.zfill(4)[-2] > "5" or one.zfill(4)[-4] > "5" for one in times) > len(times):
        raise SourceError(
            f"times like {longest} in column {name!r} are not hhmmss: write them as hh:mm:ss"
        )
    # Not by one such as 9999, which may stand for no time.
    if 10 * sum(len(one) > 4 or int(one) > 2400 for one in times) > len(times):
        return 6, ""
    if any(len(one) == 4 and one[0] == "0" for one in times):
        return 4, ""
    return 4, (
        f"times like {longest} in column {name!r} may be hhmm, or hhmmss without its zeros: "
        "give the date's pattern and theirs, as --time-format '%Y%m%d %H%M' or '%Y%m%d %H%M%S'"
    )


def with_dashes(day: str) -> str:
    """Six digits leave as much in doubt as three pairs do."""
    return re.sub(r"^\s*(\d\d)(\d\d)(\d\d)\s*$", r"\1-\2-\3", day)


def padded(cell: str, digits: int) -> str:
    found = _DIGITS_OF_DAY.fullmatch(cell.strip())
    return found[1].zfill(digits) + (found[2] or "") if found and digits else cell


def day_order(texts: Iterable[str], are_all: bool = True) -> str:
    """The first date that can be read only one way settles it for all.

    Where every date could begin with a year of two digits, it must be shown to end with one: by
    days of one month, with no dashes, and with no day that comes in two years.
    """
    doubtful = order = year_in_doubt = ""
    may_be_first, dates = True, set[tuple[str, str, str, str]]()
    for text in texts:
        if date := _YEAR_LAST.search(text):
            first, second = int(date[1]), int(date[3])
            if min(first, second) <= 12 < max(first, second) <= 31:
                order = order or ("day-first" if first > 12 else "month-first")
            elif (first != second or not are_all) and date[2] != ".":  # With dots, the day leads.
                doubtful = doubtful or text
            as_first = _parse_one(date[0], date[2].join(("%y", "%m", "%d")))
            may_be_first &= len(date[1]) == len(date[3]) == len(date[4]) == 2 and _is_past(as_first)
            if may_be_first:
                dates.add((date[1], date[2], date[3], date[4]))
                year_in_doubt = year_in_doubt or text * (date[1] != date[4])
            elif order:
                break
    if year_in_doubt and may_be_first and not _end_with_years(dates):
        raise SourceError(
            f"the date {year_in_doubt!r} may have its year first or last: give --time-format "
            "day-first or month-first, or a pattern such as '%y-%m-%d %H:%M:%S'"
        )
    if order:
        return order
    if doubtful:
        raise SourceError(
            f"the date {doubtful!r} may be day first or month first, and no row settles it: "
            "give --time-format day-first or --time-format month-first"
        )
    return "day-first"


def _end_with_years(dates: set[tuple[str, str, str, str]]) -> bool:
    usual = all(
        between != "-" and _is_past(_parse_one(last, "%y")) for _, between, _, last in dates
    )
    return usual and len({date[1:] for date in dates}) < len(dates) == len({d[:3] for d in dates})


def has_named_month(texts: Iterable[str]) -> bool:
    return any(map(_NAMED_MONTH.search, texts))


def check_named_months(texts: Iterable[str]) -> None:
    """A date like 26-Jan-14 begins with its day, unless that gives more years than days."""
    dates = {date[0]: (date[1], date[3]) for date in map(_NAMED_MONTH.search, texts) if date}
    if len({day for day, _ in dates.values()}) < len({year for _, year in dates.values()}):
        raise SourceError(
            f"the date {min(dates)!r} may have its year first: give --time-format day-first, or a "
            "pattern such as '%y-%b-%d %H:%M:%S'"
        )


def has_placeholder(texts: Iterable[str]) -> bool:
    """Programs put such a date before a time of day."""
    return any(map(_PLACEHOLDER.search, texts))


def may_lack_half(texts: Sequence[str]) -> bool:
    """Whether they may be of a clock of twelve hours, and do not say AM or PM."""
    hours = {int(found[1]) for text in texts if (found := re.search(r"(\d\d?):\d\d", text))}
    return {*range(1, 13)} >= hours != set() and not re.search(r"(?i)[ap]\.? ?m\b", " ".join(texts))


def has_year_last(texts: Iterable[str]) -> bool:
    return any(map(_YEAR_LAST.search, texts))


def parse(cells: Sequence[str], form: str, thousands: str = ",") -> Floats:
    """Unix seconds; NaN where a cell is no time."""
    if form in UNIX_UNITS:
        seconds = _cells.numbers(cells, thousands) / UNIX_UNITS[form]
    elif form == "spreadsheet":
        seconds = np.rint((_cells.numbers(cells, thousands) - _DAYS_TO_1970) * 86_400)
    else:
        cells, index = _cells.distinct(cells)
        with suppress(ValueError):  # Ten times as fast, if all are like 2024-01-31T12:00:00.
            if (
                "%" not in form
                and set(map(len, cells)) == {19}
                and "".join(cells)[16::19] == ":" * len(cells)
            ):
                return np.array(cells, "datetime64[s]").astype(float)[index]
        seconds = np.array([_parse_one(cell.strip(), form) for cell in cells], float)[index]
    return np.where(np.abs(seconds) <= _LAST_T, seconds, np.nan)


@lru_cache(maxsize=4096)
def _parse_one(text: str, form: str) -> float:
    try:
        moment = datetime.strptime(text, form) if "%" in form else _written(text, form)
        return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
    except (ValueError, ArithmeticError):
        return math.nan


def _written(text: str, form: str) -> datetime:
    if re.fullmatch(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?Z?", text):
        return datetime.fromisoformat(text)  # Thirty times as fast.
    text = re.sub(r"^(\d{4})_(\d\d)_(\d\d)(?!\d)", r"\1-\2-\3", text)
    text = re.sub(r"(?<=[_ T]\d\d)_(\d\d)_(\d\d)(?!\d)", r":\1:\2", text)
    text = re.sub(r"(?<=\d)_(?=\d)", " ", text, count=1)
    text = re.sub(r"(?<=\d[ T])(\d\d?)\.(\d\d)\.(\d\d)", r"\1:\2:\3", _cells.plain(text).upper())
    text = re.sub(r"([AP])\. ?M\.?", r"\1M", text)
    text = re.sub(r"^(\d{4}-\d\d-\d\d[ T]\d\d)-(\d\d)-(\d\d)", r"\1:\2:\3", text)
    if re.search(r"ETC/GMT[+-]0*[1-9]", text):
        raise ValueError("such a zone has the sign of POSIX")
    text = re.sub(r"(UTC|GMT) ?(?=[+-])", "", text)  # dateutil gives UTC+2 the sign of POSIX.
    if zone := _NAMED_OFFSET.search(text):
        if len(zone[2]) < 5:
            raise ValueError("in CET+1 the sign may be that of POSIX")
        text = text[: zone.start(1)] + zone[2]
    text = re.sub(r"(?<= [+-]\d{4}) \S+$", "", text)  # Go writes the offset, and then its name.
    date = _YEAR_LAST.search(text)
    day_first = bool(date) and form == "day-first"
    moment = dateutil.parse(text[:64], default=datetime.min, dayfirst=day_first, tzinfos=_zone)
    if moment.year == 1 or (date and moment.day != int(date[1 if day_first else 3])):
        raise ValueError("no date, or one in the other order")
    return moment


def _zone(name: str | None, offset_s: int | None) -> int | None:
    if name and offset_s is None:
        raise ValueError("a zone's letters do not settle its offset")
    return offset_s


def find(text: str) -> str:
    """The date and time among other text, such as a logger writes around a sentence."""
    text = " ".join(_ADDRESS.sub("|", text).split())
    if of_day := _OF_DAY.search(text):
        dates, at = [*_DATE.finditer(text.replace(of_day[0], " "))], of_day.start()
        dates = [date for date in dates if re.search(r"\d{4}", date[0])] or dates
        if date := min(dates, key=lambda it: max(at - it.end(), it.start() - at), default=None):
            return f"{date[0]} " + re.sub(r" ?([(\[;]|,(?=[+-]))", " ", of_day[0])
    digits = _DIGITS.search(text)
    return (digits[1] or digits[0].rstrip("Z")) if digits else ""


def parse_within(sides: Sequence[str], form: str | None) -> tuple[float, float]:
    """What `find` finds, or all the text in a `form` of its own; and any second time, in digits."""
    if form and form not in ("day-first", "month-first"):
        return float(parse([" ".join(sides).strip(' \t\r\n,;"')], form)[0]), math.nan
    text = " | ".join(sides)  # A number on the far side of the sentence is no zone.
    found, digits = find(text), find(re.sub(r"(?<![+-]\d\d):", " ", text))
    return _parse_found(found, form), _parse_found(digits * (digits != found), form)


def _parse_found(found: str, form: str | None) -> float:
    """NaN if it is in doubt."""
    if re.fullmatch(r"\d{10}(\.\d+)?|\d{13}", found):
        return float(found) / (1000 if float(found) > 1e11 else 1)
    try:
        return _parse_one(found, form or day_order([found]))
    except SourceError:
        return math.nan
