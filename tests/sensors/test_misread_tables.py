"""Tables and archives that could be misread. Each gives the right rows, or names its cause."""

import bz2
import lzma
import zipfile
from contextlib import suppress
from datetime import UTC, datetime

import pytest
from sensors.sentences import T, vdm

from wakemap.sensors import FileOptions, SourceError, TableOptions, read_file

MIDNIGHT = T - T % 86_400
TIMES = [MIDNIGHT + 600 + 1860 * i for i in range(40)]


def written(form):
    return lambda t: datetime.fromtimestamp(t, UTC).strftime(form)


def without_zeros(form):
    return lambda t: f"{written('%Y%m%d')(t)},{int(written(form)(t))}"


def table(spell, times=TIMES, head="time", more=""):
    rows = [f"{367_000_001 + i},{spell(t)},53.8,-4.0,10,90{more}\n" for i, t in enumerate(times)]
    return [f"mmsi,{head},lat,lon,sog,cog{',nmea' * bool(more)}\n", *rows]


def read(tmp_path, content, name="a.csv", form=None):
    (path := tmp_path / name).write_bytes(
        content if isinstance(content, bytes) else "".join(content).encode()
    )
    return read_file(path, options=FileOptions(TableOptions(time_format=form))).reports.t.tolist()


@pytest.mark.parametrize(
    ("spell", "head"),
    [
        (written("%Y%m%d%H%M"), "time"),
        (written("%Y%m%d%H%M%S"), "time"),
        (written("%d-%m-%y %H:%M"), "time"),
        (written("%d/%m/%y %H:%M"), "time"),
        (lambda t: t, "time"),
        (lambda t: 1000 * t, "time"),
        (written("%Y-%m-%d,%H:%M:%S.000000000"), "date,time"),
        (written("%Y%m%d,%H%M"), "date,time"),
        (written("%d%m%y,%H%M%S"), "date,time"),
        (without_zeros("%H%M%S"), "date,time"),
    ],
)
def test_times_are_read(tmp_path, spell, head):
    assert read(tmp_path, table(spell, head=head)) == TIMES


@pytest.mark.parametrize(
    ("spell", "head", "form", "times"),
    [
        (written("%y-%m-%d %H:%M"), "time", "%y-%m-%d %H:%M", TIMES),
        (written("%y-%m-%d %H:%M"), "time", "%y-%m-%d %H:%M", [t - 16 * 86_400 for t in TIMES]),
        (written("%y%m%d%H%M%S"), "time", "%y%m%d%H%M%S", TIMES),
        (written("%y%m%d%H%M"), "time", "%y%m%d%H%M", TIMES),
        (written("%d%m%Y%H%M%S"), "time", "%d%m%Y%H%M%S", [t + 86_400 for t in TIMES]),
        (without_zeros("%H%M%S"), "date,time", "%Y%m%d %H%M%S", TIMES[:1]),
        (written("%y/%m/%d %H:%M"), "time", "%y/%m/%d %H:%M", [T - 86_400 * d for d in (12, 11)]),
        (written("%y%m%d,%H:%M"), "date,time", "%y%m%d %H:%M", [T - 86_400 * 12]),
        (without_zeros("%H%M"), "date,time", "%Y%m%d %H%M", TIMES),
    ],
)
def test_times_in_doubt_are_refused_and_then_read_as_told(tmp_path, spell, head, form, times):
    with pytest.raises(SourceError, match="--time-format"):
        read(tmp_path, table(spell, times, head))
    assert read(tmp_path, table(spell, times, head), form=form) == times


def test_a_first_row_without_values_is_no_row_of_units(tmp_path):
    head, *rows = table(lambda t: t)
    assert read(tmp_path, [head, f"367000001,{T},NA,NA,NA,NA\n", *rows]) == TIMES


def test_a_table_that_also_has_the_sentences_is_read_by_its_columns(tmp_path):
    stored_later = lambda t: ",".join(map(written("%Y-%m-%d %H:%M:%S"), (t + 5400, t)))  # noqa: E731
    assert read(tmp_path, table(stored_later, head="stored,time", more=f',"{vdm()}"')) == TIMES


@pytest.mark.parametrize(("name", "pack"), [("a.bz2", bz2.compress), ("a.xz", lzma.compress)])
def test_every_stream_of_an_archive_is_read_or_its_damage_is_named(tmp_path, name, pack):
    lines = table(lambda t: t)
    first, second = (pack("".join(part).encode()) for part in (lines[:20], lines[20:]))
    assert read(tmp_path, first + bytes(8) + second + bytes(4), name) == TIMES
    for at in 1, len(second) // 2:
        flipped = second[:at] + bytes([second[at] ^ 16]) + second[at + 1 :]
        with pytest.raises(SourceError, match="damaged"):
            read(tmp_path, first + flipped, name)
    with pytest.raises(SourceError, match="cut short"):
        read(tmp_path, first + second[:-9], name)


@pytest.mark.parametrize(
    ("field", "value", "cause"), [("compress_type", 9, "method"), ("flag_bits", 1, "password")]
)
def test_a_zip_that_cannot_be_opened_says_to_unpack_it(tmp_path, field, value, cause):
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        archive.writestr("a.csv", "".join(table(lambda t: t)))
        setattr(archive.getinfo("a.csv"), field, value)
    with pytest.raises(SourceError, match=f"{cause}.*unpack it"):
        read_file(path)


def test_seconds_since_midnight_are_not_taken_for_hhmmss(tmp_path):
    with pytest.raises(SourceError, match="not hhmmss"):
        read(tmp_path, table(lambda t: f"20240131,{t % 86_400}", head="date,time"))


def test_positions_tell_hhmm_from_hhmmss_without_its_zeros(tmp_path):
    def voyage(step_s):
        rows = (f"1,20240131,{1200 + i},{5 * step_s * i},0,5,0\n" for i in range(30))
        return ["track,date,time,x,y,vx,vy\n", *rows]

    assert read(tmp_path, voyage(60)) == [MIDNIGHT + 12 * 3600 + 60 * i for i in range(30)]
    with pytest.raises(SourceError, match="may be hhmm"):
        read(tmp_path, voyage(1))


@pytest.mark.xfail(reason="one day's 24/01/19 is read with its year last, as is usual")
def test_a_single_date_with_a_short_year_first_is_not_misread(tmp_path):
    times = [T - 12 * 86_400]
    with suppress(SourceError):
        assert read(tmp_path, table(written("%y/%m/%d %H:%M"), times)) == times
