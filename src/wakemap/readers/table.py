"""Tables of reports: Marine Cadastre and Danish CSV, and any other by its column names."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import chain

import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.readers import _cells, _header, _times, ais
from wakemap.readers._rows import Blocks, Chunk, chunks
from wakemap.readers.motion import SPEED_UNITS_M_S
from wakemap.readers.options import TableOptions
from wakemap.readers.reports import (
    NAMED_TRACKS,
    NOT_A_VESSEL,
    ROWS_IN_LINE,
    UNREADABLE,
    Mask,
    Reports,
    Skipped,
    SourceError,
    velocity,
)

FIELDS = tuple(_header.NAMES)
TIME_FORMATS = ("day-first", "month-first", *_times.UNIX_UNITS, "spreadsheet")
"""Besides any `strptime` pattern."""
NEGATIVE_COURSES = ("ais", "signed", "skip")
_LABELS = {"t": "time", "lon": "position", "lat": "position", "x": "position", "y": "position"}
_LABELS |= {"speed": "speed", "course": "course", "vx": "velocity", "vy": "velocity"}

_WITH_DATE = re.compile(r"(?<![.,\d])\d{8}|\d[/.-]\w+[/.-]\d+[ T]| \d{4}")
_DANISH = re.compile(r"\s*\d\d/(0\d|1[012])/\d{4} ")
_NO_TIME, _UNSET_TIME = re.compile(r"\D*"), re.compile(r"\D*|\s*(0|-1)([.,]0*)?\s*")
_RAW_DEGREE = 600_000
_MOST_MIXED, _LIVE_ROWS_TO_MIX = 0.1, 100


class Unsettled(Exception):
    """No row of a live table has had a time yet. It carries the header's lines, and the rows."""


class Table:
    """Settles how the table is written from its first rows, and then reads all of it that way."""

    def __init__(
        self, blocks: Blocks, head: Sequence[str], options: TableOptions, is_live: bool = False
    ) -> None:
        self._blocks = blocks
        self._options, self._is_live = options, is_live
        self._header = header = _header.find(head, options.columns, options.positions_only)
        self._index, self._digits_of_day = header.index, 0
        first = next(
            self._chunks(Skipped()), Chunk(np.zeros(0, int), dict.fromkeys(self._index, ()))
        )
        unset = _NO_TIME if header.name("t") == "t" else _UNSET_TIME
        if is_live and all(map(unset.fullmatch, first.cells["t"])):
            raise Unsettled(header.line, len(first.lines))
        if not (options.time_format or "t" in options.columns) and self._choose_time(first):
            first = next(self._chunks(Skipped()))
        sample, self.header_lines = first.cells, header.line
        if "date" in sample and any(map(_WITH_DATE.search, sample["t"][:20])):
            if _times.has_placeholder(sample["t"][:20]) > _times.has_placeholder(sample["date"]):
                raise SourceError(
                    f"the date in {sample['t'][0]!r} may be a placeholder: keep only the time of "
                    f"day in column {header.name('t')!r}, or take out {header.name('date')!r}"
                )
            del self._index["date"]  # The time column has the date too.
        if (half := header.half_of_day()) and _times.may_lack_half(sample["t"]):
            raise SourceError(
                f"{half} says AM or PM, but the times do not: write it in their cells. If they "
                "have 24 hours, take out that column"
            )
        self.doubt = ""
        """Why it is refused, unless its vessels' positions bear out its times."""
        if "date" in self._index:
            self._digits_of_day, self.doubt = self._find_digits_of_day()
        ids = (cell for chunk in self._chunks(Skipped()) for cell in chunk.cells["track"])
        if (
            len(first.lines)
            and "track" in sample
            and not is_live
            and all(map(_cells.is_empty, chain(sample["track"], ids)))
        ):
            del self._index["track"]
        self.positions_only = not self._index.keys() & {"speed", "vx"}
        """If so, the velocities that it reads are NaN."""
        if self.positions_only and "track" not in self._index:
            raise SourceError("no row has a velocity, nor a track whose positions would show one")
        if "x" in sample and "vx" not in sample and "x" not in options.columns:
            _refuse_if_degrees(sample["x"], sample["y"], header.name("x"), header.name("y"))
            if self.positions_only and _cells.word(header.name("x")) == "x":
                raise SourceError(
                    "x and y may be pixels, or metres from the craft. If they are the area's "
                    f"metres, give --column x={header.name('x')}"
                )

        names = {name: _cells.word(header.name(name)) for name in ("track", "speed", "course")}
        self._has_mmsi = "mmsi" in names["track"]
        self._in_knots = (
            self._has_mmsi or "sog" in names["speed"][:3] or "cog" in names["course"][:3]
        )
        self._is_ais = options.ais
        """Of every row. None while each row's id tells."""
        if options.ais is None and (self._has_mmsi or options.raw_ais or "kind" in self._index):
            self._is_ais = True
        self._rounded, self._kinds = Counter[bool](), Counter[bool]()
        speeds = sorted(self._index.keys() & {"speed", "vx", "vy"})
        self._units = {name: self._speed_unit(name) for name in speeds}
        self.speed_unit = self._units[speeds[0]] if speeds else "m/s"
        small = sample.keys() - {"t", "date", "x", "y", "track", "kind"}
        text = "".join("".join(sample[name]) for name in small)
        self._thousands = "." if text.count(",") > text.count(".") else ","
        self._time_format = options.time_format or self._find_time_format(self._times(first))
        if is_live and np.isnan(_times.parse(self._times(first), self._time_format)).all():
            raise Unsettled(header.line, len(first.lines))
        self.is_utc = self._time_format in _times.UNIX_UNITS or any(
            map(_times.has_zone, sample["t"])
        )
        if (zone := header.zone()) and not self.is_utc:
            raise SourceError(
                f"{zone} tells of a time zone, but the times have no offset: write each with its "
                "offset, as 2024-01-31T12:00:00-07:00. If they are in UTC, name their column `utc`"
            )
        lat = np.abs(_cells.numbers(sample.get("lat", ())))
        if 2 * np.sum((lat > 91 * _RAW_DEGREE) & (lat <= 90e7)) > len(lat):
            raise SourceError(
                f"latitudes like {sample['lat'][0]} are in 1e-7 degree, as MAVLink has them. "
                "Feed the .tlog itself, or write them in degrees"
            )
        if not options.raw_ais and 2 * np.sum((lat > 1e5) & (lat <= 91 * _RAW_DEGREE)) > len(lat):
            raise SourceError(
                f"latitudes like {sample['lat'][0]} are not degrees. For AIS's raw units "
                "(1/600,000 degree, and tenths of a knot and of a degree) give --raw-ais"
            )

    def _choose_time(self, first: Chunk) -> bool:
        """By the values too: a column with a time's name may hold only the second of the fix."""
        name, cells = self._header.name("t"), self._header.cells
        values = _cells.numbers(self._times(first), ",")
        latest = values[np.isfinite(values)].max(initial=-1)
        if 2 * np.isfinite(values).sum() <= len(values) or latest >= _times.SET_AFTER_T:
            return False
        real = [
            at
            for at, cell in enumerate(self._header.first_row[: len(cells)])
            if at not in self._index.values() and _times.find(cell)
        ]
        of_fix = "utc" in name.lower() or (latest < 64 and name.lower() != "t")
        named = [at for at in real if re.search("time|date|utc", cells[at].lower())]
        if of_fix and len(named or real) == 1:
            self._index["t"] = (named or real)[0]
            return True
        if named or (latest < 64 and re.search("stamp|utc", name.lower())):
            other = cells[(named or real)[0]] if real else "NAME"
            raise SourceError(
                f"column {name!r} holds no dates, only numbers up to {latest:g}: give --column "
                f"t={other}, or --time-format unix if they are the times"
            )
        return False

    def _find_digits_of_day(self) -> tuple[int, str]:
        if "%" in (form := self._options.time_format or ""):
            return 6 if "%H%M%S" in form else 4 * form.endswith("%H%M"), ""
        cells = (t for chunk in self._chunks(Skipped()) for t in chunk.cells["t"])
        return _times.digits_of_day(self._header.name("t"), cells)

    def _find_time_format(self, sample: Sequence[str]) -> str:
        form = _times.numeric_format(self._header.name("t"), sample)
        danish = "kind" in self._index and all(
            _DANISH.match(t) for t in sample if re.search(r"\d", t)
        )
        times = (t for chunk in self._chunks(Skipped()) for t in self._times(chunk))
        if form or danish or not _times.has_year_last(sample):
            if _times.has_named_month(sample[:20]):
                _times.check_named_months(times)
            return form or "day-first"
        return _times.day_order(times, are_all=not self._is_live)

    def __str__(self) -> str:
        used = ", ".join(f"{name}={self._header.name(name)!r}" for name in self._index)
        return f"table ({used})"

    def read(self, skipped: Skipped) -> Iterator[Reports]:
        if "track" not in self._index:
            skipped.notes["track"] = (
                "No column names the vessel, so the rows form no tracks, and their velocities are "
                "only roughly checked. Name one with --column track=NAME."
            )
        if self.positions_only:
            skipped.notes["velocity"] = "The velocities are worked out from the tracks' positions."
        for chunk in self._chunks(skipped):
            yield self._reports(chunk, skipped)
        self._check_kinds()

    def names(self) -> dict[int, str]:
        """The tracks that are names, by their numbers. It reads the table again."""
        found: dict[int, str] = {}
        for chunk in self._chunks(Skipped()) if "track" in self._index else ():
            cells = list(dict.fromkeys(chunk.cells["track"]))
            for number, cell in zip(
                _cells.tracks(cells, self._has_mmsi).tolist(), cells, strict=True
            ):
                if number >= NAMED_TRACKS and not cell.strip().isdecimal():
                    found.setdefault(number, cell.strip())
        return found

    def _speed_unit(self, name: str) -> str:
        unit = "kn/10" if self._options.raw_ais else self._options.speed_unit
        unit = unit or self._header.speed_unit(name)
        if unit is None and name == "speed" and not (self._in_knots or self._is_ais):
            raise SourceError(
                f"column {self._header.name(name)!r} does not say its unit: "
                f"give --speed-unit {' or '.join(SPEED_UNITS_M_S)}"
            )
        return unit or ("kn" if name == "speed" else "m/s")

    def _chunks(self, skipped: Skipped) -> Iterator[Chunk]:
        return chunks(self._blocks(), self._header, self._index, skipped)

    def _times(self, chunk: Chunk) -> Sequence[str]:
        if "date" not in self._index:
            return chunk.cells["t"]
        days = chunk.cells["date"]
        if "%" not in (self._options.time_format or ""):
            days = _cells.each(days, _times.with_dashes, object).tolist()
        both = zip(days, chunk.cells["t"], strict=True)
        return [f"{day} {_times.padded(of_day, self._digits_of_day)}" for day, of_day in both]

    def _reports(self, chunk: Chunk, skipped: Skipped) -> Reports:
        cells = chunk.cells
        keep = np.ones(len(chunk.lines), bool)

        def checked(name: str, values: Floats) -> Floats:
            unread = keep & np.isnan(values)
            empty = np.zeros_like(keep)
            rows = np.flatnonzero(unread).tolist()
            empty[rows] = _cells.each([cells[name][row] for row in rows], _cells.is_empty, bool)
            skipped.sift(keep, empty, f"{_LABELS[name]} {ais.NOT_AVAILABLE}", chunk.example(name))
            reason = f"{UNREADABLE} in column {self._header.name(name)!r}"
            skipped.sift(keep, unread, reason, chunk.example(name))
            return values

        def number(name: str, thousands: str = "", hemispheres: str = "") -> Floats:
            return checked(name, _cells.numbers(cells[name], thousands, hemispheres))

        t = checked("t", _times.parse(self._times(chunk), self._time_format, self._thousands))
        if "kind" in cells:
            other = _cells.each(cells["kind"], _is_other_station, bool)
            skipped.sift(keep, other, NOT_A_VESSEL, chunk.example("kind"))
        track = _cells.tracks(cells["track"], self._has_mmsi) if "track" in cells else None
        by_ais = self._by_ais(cells.get("track"), len(t))
        if track is not None:
            self._check_ids(chunk)
            example = chunk.example("track")
            skipped.sift(keep, track == _cells.NO_TRACK, "vessel not identified", example)
            if self._has_mmsi:
                skipped.sift(keep, ais.is_other_station(track), NOT_A_VESSEL, example)

        if "lon" in cells:
            east, north = number("lon", hemispheres="ew"), number("lat", hemispheres="ns")
            if self._options.raw_ais:
                east, north = east / _RAW_DEGREE, north / _RAW_DEGREE
            east = np.where(
                (east > 180) & (east <= 360) & (east != ais.NO_LONGITUDE), east - 360, east
            )
            skipped.sift(keep, ~ais.is_position(0, north), ais.NO_POSITION, chunk.example("lat"))
            skipped.sift(keep, ~ais.is_position(east, 0), ais.NO_POSITION, chunk.example("lon"))
        else:
            east, north = number("x", self._thousands), number("y", self._thousands)

        if "speed" in cells:
            speed_m_s = number("speed") * SPEED_UNITS_M_S[self.speed_unit]
            bad = ~ais.is_speed(speed_m_s / KNOT_M_S) if "kn" in self.speed_unit else speed_m_s < 0
            skipped.sift(keep, bad, ais.NO_SPEED, chunk.example("speed"))
            rests = speed_m_s < self._options.rest_m_s
            course = _cells.numbers(cells["course"]) / 10**self._options.raw_ais
            is_slow = keep & (speed_m_s < KNOT_M_S)
            course = checked("course", np.where(rests & np.isnan(course), np.inf, course))
            course = self._courses(np.where(keep, course, np.nan), by_ais, chunk, skipped)
            rests &= ~ais.is_course(course)
            speed_m_s[rests] = course[rests] = 0
            skipped.sift(keep, ~ais.is_course(course), ais.NO_COURSE, chunk.example("course"))
            skipped.harmless[ais.NO_COURSE] += int(np.sum(is_slow & ~keep))
            vx, vy = velocity(speed_m_s, course)
        elif self.positions_only:
            vx = vy = np.full(len(t), np.nan)
        else:
            vx, vy = (number(name) * SPEED_UNITS_M_S[self._units[name]] for name in ("vx", "vy"))
        place = chunk.lines * ROWS_IN_LINE
        if self._is_ais is None and track is not None:
            under_way = keep & ~(np.hypot(vx, vy) < KNOT_M_S) & ~ais.is_other_station(track)
            self._kinds.update(
                {kind: int(np.sum(by_ais[under_way] == kind)) for kind in (False, True)}
            )
        return Reports(t, east, north, vx, vy, track, "lon" in cells, place, by_ais)[keep]

    def _check_kinds(self) -> None:
        """One tracker that knows some MMSIs has the same ids as a receiver and a radar together."""
        fewer, total = min(self._kinds[False], self._kinds[True]), self._kinds.total()
        is_shown = not self._is_live or fewer >= _LIVE_ROWS_TO_MIX
        if (
            self._is_ais is None
            and self._options.is_counted
            and is_shown
            and fewer > _MOST_MIXED * total
        ):
            name, share = self._header.name("track"), self._kinds[True] / total
            raise SourceError(
                f"column {name!r} has an MMSI in {share:.0%} of the rows under way. Give --no-ais "
                "if a tracker lists each vessel once, or --ais if all are AIS reports. If AIS and "
                "a radar list the same vessels, feed each as a table of its own"
            )

    def _by_ais(self, ids: Sequence[str] | None, count: int) -> Mask:
        """Radars too name their columns SOG and COG, so only an MMSI tells."""
        if self._is_ais is None and ids is not None:
            track = _cells.tracks(ids, numeric=True)
            if not ((track >> ais.MMSI_BITS > 0) & (track < NAMED_TRACKS)).any():
                return ais.is_ship(track)
            self._is_ais = False  # Of such long numbers, some are like an MMSI by chance.
        return np.full(count, bool(self._is_ais))

    def _check_ids(self, chunk: Chunk) -> None:
        rounded = _cells.each(chunk.cells["track"], _cells.is_rounded, bool)
        self._rounded.update({True: int(rounded.sum()), False: int((~rounded).sum())})
        if self._rounded[True] > self._rounded[False]:
            raise SourceError(
                f"the ids have lost digits ({chunk.example('track')(int(rounded.argmax()))}), so "
                "many vessels share one. Save the table again with that column as text"
            )

    def _courses(self, course: Floats, by_ais: Mask, chunk: Chunk, skipped: Skipped) -> Floats:
        """Only in AIS does 360 stand for none."""
        meaning = self._options.negative_course
        if meaning is None and (negative := ~by_ais & (course < 0)).any():
            doubt = (
                f"a course is negative ({chunk.example('course')(int(negative.argmax()))}): give "
                "--negative-course signed (add 360), ais (add 409.6, as in older Marine Cadastre "
                "files) or skip"
            )
            if not self._is_live:
                raise SourceError(doubt)
            skipped.notes.setdefault("negative", f"Rows are skipped: {doubt}.")
        course = np.where(~by_ais & (course == 360), 0, course)
        if meaning == "signed":
            return np.where(course < 0, course + 360, course)
        return np.where(
            meaning == "ais" if meaning else by_ais, ais.unsigned_course(course), course
        )


def _refuse_if_degrees(x: Sequence[str], y: Sequence[str], x_name: str, y_name: str) -> None:
    """Mapping programs export longitude and latitude as X and Y."""
    if len(x) and ais.is_position(_cells.numbers(x), _cells.numbers(y)).mean() > 0.5:
        raise SourceError(
            f"columns {x_name!r} and {y_name!r} may be degrees or metres: give --column "
            f"lon={x_name} --column lat={y_name}, or for metres --column x={x_name}"
        )


def _is_other_station(kind: str) -> bool:
    return not (_cells.is_empty(kind) or _cells.word(kind).startswith("class"))
