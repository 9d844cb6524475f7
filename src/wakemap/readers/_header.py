"""Finds a table's header among its first lines, and the meaning of each column."""

import csv
import re
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from wakemap.readers._cells import is_empty, plain, word
from wakemap.readers.reports import SourceError

NAMES = {
    "t": "basedatetime timestamp datetime t time unixtime epoch utc",
    "date": "date",
    "lon": "lon longitude lng long",
    "lat": "lat latitude",
    "x": "x",
    "y": "y",
    "speed": "sog speedoverground speed",
    "course": "cog courseoverground course",
    "vx": "vx",
    "vy": "vy",
    "track": "mmsi track trackid vesselid shipid targetid craftid userid vessel",
    "kind": "typeofmobile",
}
"""The column names that each field is known by, best first. A heading is not a course."""

_SPEED_WORDS = {
    **dict.fromkeys(("kn", "kt", "kts", "knot", "knots"), "kn"),
    **dict.fromkeys(("ms", "mps", "ms1"), "m/s"),
    **dict.fromkeys(("kmh", "kph", "kmph"), "km/h"),
    "mph": "mph",
}
_DEGREES = ("deg", "degree", "degrees", "dd", "decimaldegrees", "wgs84")
_UNITS = {
    **dict.fromkeys(("t", "date"), ("utc", "gmt", "z", "s", "unix", "iso8601")),
    "lon": (*_DEGREES, "e", "dege", "degreeseast"),
    "lat": (*_DEGREES, "n", "degn", "degreesnorth"),
    "course": (*_DEGREES, "t", "true", "degt", "degtrue", "degreestrue"),
    **dict.fromkeys(("x", "y"), ("m", "metres", "meters")),
    **dict.fromkeys(("speed", "vx", "vy"), tuple(_SPEED_WORDS)),
}
"""What may follow a name. A column in any other unit is not taken for that field."""
_ZONE = re.compile(
    r"(UTC|GMT) ?[+\-\u2212] ?0*[1-9]|^\W*[+-]0*[1-9]|(?i:local)|\b(LT|[A-Z]{1,2}[ESD]T)\b"
)
_ZONE_COLUMN = re.compile(r"((utc|gmt|tz|time|zone)offset|offset(from|to)?(utc|gmt)|timezone).*|tz")
_UTC = re.compile(r"(etc)?(utc|gmt|z|zulu)?0*")
_WANTED = {"t": "the time", "lon": "the longitude", "lat": "the latitude"}
_WANTED |= {name: f"the {name} over ground" for name in ("speed", "course")}
_WANTED |= {name: name for name in ("x", "y", "vx", "vy")}


@dataclass(frozen=True, slots=True)
class Header:
    line: int
    """How many lines come before the rows."""
    delimiter: str
    cells: list[str]
    width: int
    """How many cells a row has: more than the header, if the rows end with a separator."""
    index: dict[str, int]
    """The column of each field that is used."""
    first_row: list[str]
    units: list[str]
    """The row of units under the header, if there is one."""

    def name(self, field: str) -> str:
        return self.cells[self.index[field]].strip() if field in self.index else ""

    def differs(self, row: Sequence[str]) -> bool:
        """Whether it is another table's header, under which these columns mean something else."""
        if len(match(row, {}).keys() & _WANTED.keys()) < 3:
            return False
        theirs = [word(row[at]) if at < len(row) else "" for at in self.index.values()]
        return theirs != [word(self.cells[at]) for at in self.index.values()]

    def zone(self) -> str:
        """Where the time's name, or another column, tells of a zone that is not UTC."""
        names = self.name("t"), self.name("date")
        for name in names:
            if _ZONE.search(name.replace("_", " ").replace("utc", "UTC")) or re.search(
                r"[+-]0*[1-9]\d?:", name
            ):
                return f"the name {name!r}"
        if re.search("utc|gmt", plain("".join(names))):
            return ""
        for name, cell in zip(self.cells, self.first_row, strict=False):
            is_offset = word(name) in ("offset", "zone") and re.search(r"[+-]\d\d:?\d\d$", cell)
            is_utc = is_empty(cell) or _UTC.fullmatch(word(cell))
            if (is_offset or _ZONE_COLUMN.fullmatch(word(name))) and not is_utc:
                return f"column {name.strip()!r}"
        return ""

    def half_of_day(self) -> str:
        """A column with AM or PM, beside the time or by that name."""
        for at, (name, cell) in enumerate(zip(self.cells, self.first_row, strict=False)):
            is_of_time = abs(at - self.index["t"]) == 1 or re.search("ampm|meridi", word(name))
            if is_of_time and word(cell) in ("am", "pm"):
                return f"column {name.strip()!r}"
        return ""

    def speed_unit(self, field: str) -> str | None:
        """The unit that the table itself gives."""
        name, below = self.name(field), "".join(self.units[self.index[field] :][:1])
        parts = re.findall(r"[^\W_]+", plain(name))
        tails = [word(name).removeprefix(known) for known in NAMES[field].split()]
        tails += ["".join(parts[start:]) for start in range(1, len(parts))]
        return next((_SPEED_WORDS[w] for w in (*tails, word(below)) if w in _SPEED_WORDS), None)


def find(lines: Sequence[str], mapping: Mapping[str, str], positions_only: bool = False) -> Header:
    """The line and separator under which most fields are named."""
    if unknown := set(mapping) - set(NAMES):
        raise SourceError(f"there is no field {min(unknown)!r}; the fields are {', '.join(NAMES)}")
    best: tuple[tuple[int, int], int, str, list[str]] = ((-1, 0), 0, ",", [])
    for number, line in enumerate(lines):
        for delimiter in ",;\t| ":
            cells = _split(line, delimiter)
            named = len(match(cells, mapping))
            # Of lines that name nothing, show the first that looks like a table's.
            score = (named if named > 1 else 0, min(len(cells), 5) * (delimiter != " "))
            if score > best[0]:
                best = (score, number, delimiter, cells)
    _, number, delimiter, cells = best
    index = _complete(match(cells, mapping), cells, mapping, positions_only)
    below = _split(lines[number + 1], delimiter) if number + 1 < len(lines) else []
    measured = [below[i] for f, i in index.items() if f in _WANTED and f != "t" and i < len(below)]
    is_units = not all(map(is_empty, measured)) and not re.search(
        r"\d", "".join(measured).replace("-1", "")
    )
    start = number + 1 + is_units
    rows = [_split(line, delimiter) for line in lines[start:]]
    widths = Counter(len(row) for row in rows if len(row) > 1)
    usual = max(rows, key=lambda row: widths[len(row)], default=cells)
    width = len(cells) if "".join(usual[len(cells) :]).strip() else max(len(cells), len(usual))
    header = Header(start, delimiter, cells, width, index, usual, below if is_units else [])
    for field in (field for field in index if field in _WANTED and field != "t"):
        unit = "".join(header.units[index[field] :][:1])
        if word(unit) not in ("", "unit", "units", *_UNITS[field]):
            raise SourceError(
                f"column {header.name(field)!r} is in {unit.strip()!r}, "
                f"which is not a known unit for {_WANTED[field]}"
            )
    for field in index.keys() & {"t", "date"}:
        if _ZONE.search(unit := "".join(header.units[index[field] :][:1])):
            raise SourceError(
                f"column {header.name(field)!r} is in {unit.strip()!r}: write its times in UTC, "
                "or each with its offset, and take that word out"
            )
    return header


def is_among(lines: Sequence[str]) -> bool:
    """Whether they hold a header that names all that a row needs, whatever else its rows have."""
    try:
        return bool(find(lines, {}).index.keys() & {"speed", "vx"})
    except SourceError:
        return False


def names_fields(line: str, mapping: Mapping[str, str]) -> bool:
    return any(len(match(_split(line, mark), mapping)) > 1 for mark in ",;\t|")


def _split(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])


def match(cells: Sequence[str], mapping: Mapping[str, str]) -> dict[str, list[int]]:
    """For each field, the columns with its best name."""
    words = [word(cell) for cell in cells]
    found = {}
    for field, name in mapping.items():
        exact = [i for i, cell in enumerate(cells) if cell.strip() == name]
        if columns := exact or [i for i, w in enumerate(words) if w and w == word(name)]:
            found[field] = columns
    taken = {i for columns in found.values() for i in columns}
    for field in NAMES.keys() - mapping.keys():
        for name in NAMES[field].split():
            units = ("", *_UNITS.get(field, ()))
            columns = [
                i
                for i, w in enumerate(words)
                if w.startswith(name) and w[len(name) :] in units and i not in taken
            ]
            if columns:
                found[field] = columns
                break
    if "track" not in found and (ids := [i for i, w in enumerate(words) if "mmsi" in w]):
        found["track"] = ids
    return found


def _complete(
    found: dict[str, list[int]],
    cells: Sequence[str],
    mapping: Mapping[str, str],
    positions_only: bool,
) -> dict[str, int]:
    """One column for each field needed, or an error that names what is missing."""
    shown = "its columns are " + ", ".join(repr(cell.strip()[:40]) for cell in cells[:40])
    for field, name in mapping.items():
        if field not in found:
            raise SourceError(f"there is no column {name!r} for {field}; {shown}")
    if "t" not in found and "date" in found:
        found["t"] = found.pop("date")

    def preferred(*pairs: tuple[str, str]) -> tuple[str, str]:
        return max(pairs, key=lambda p: (len(mapping.keys() & p), len(found.keys() & p)))

    moving = preferred(("speed", "course"), ("vx", "vy"))
    by_positions = positions_only or ("track" in found and not found.keys() & moving)
    needed = "t", *preferred(("lon", "lat"), ("x", "y")), *(["track"] if by_positions else moving)
    if missing := [field for field in needed if field not in found]:
        way_out = ""
        if missing[0] in moving:
            way_out = ", or go by the positions with --positions-only"
            way_out += "" if "track" in found else " --column track=NAME"
        what = " or ".join(
            f"{_WANTED.get(f, 'the vessel')} ({NAMES[f].split()[0]})" for f in missing
        )
        raise SourceError(
            f"no column for {what}; {shown}. Name one with --column {missing[0]}=NAME{way_out}"
        )
    used = [field for field in (*needed, "date", "track", "kind") if field in found]
    for field in used:
        if len(found[field]) > 1:
            names = " and ".join(repr(cells[i].strip()) for i in found[field])
            raise SourceError(
                f"columns {names} could each be {field}: rename one, or give --column {field}=NAME"
            )
    return {field: found[field][0] for field in used}
