"""Tables and archives that could be misread. Each gives the right rows, or names its cause."""

import bz2
import lzma
import zipfile
from contextlib import nullcontext, suppress
from datetime import UTC, datetime
from itertools import product

import pytest
from readers.sentences import T, framed, vdm

from wakemap.readers import FileOptions, SourceError, TableOptions, read_file
from wakemap.readers.reports import track_number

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
        (lambda t: written("%Y-%m-%d %H:%M:%S EST-0500")(t - 18_000), "time"),
        (lambda t: written("%d-%b-%Y %I:%M %p CET+01:00")(t + 3600), "time"),
        (written("%H:%M:%S %d-%b-%Y"), "time"),
        (written("%d-%b-%y %H:%M"), "time"),
        (written("%Y-%m-%dT%H-%M-%S"), "time"),
        (written("%Y-%m-%d,%H:%M,%p"), "date,time,shift"),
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
        (written("%y-%b-%d %H:%M"), "time", "%y-%b-%d %H:%M", [T - 86_400 * d for d in (12, 11)]),
    ],
)
def test_times_in_doubt_are_refused_and_then_read_as_told(tmp_path, spell, head, form, times):
    with pytest.raises(SourceError, match="--time-format"):
        read(tmp_path, table(spell, times, head))
    assert read(tmp_path, table(spell, times, head), form=form) == times


@pytest.mark.parametrize(
    ("form", "head", "cause"),
    [
        ("%Y-%m-%d,1970-01-01 %H:%M:%S", "date,time", "placeholder"),
        ("%Y-%m-%d %I:%M:%S,%p", "time,half", "AM or PM"),
        ("%Y-%m-%d %H:%M:%S CET+1", "time", "unreadable"),
        ("%Y-%m-%d %H:%M:%S Etc/GMT-1", "time", "unreadable"),
    ],
)
def test_times_that_lack_a_part_are_refused(tmp_path, form, head, cause):
    with pytest.raises(SourceError, match=cause):
        read(tmp_path, table(written(form), head=head))


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("hour", ["%H", "%I"])
def test_a_clock_of_twelve_hours_is_refused_where_a_vessel_shows_it(tmp_path, hour, order):
    times, spell = range(MIDNIGHT + 45_000, MIDNIGHT + 48_000, 60), written(f"%F {hour}:%M:%S")
    rows = [f"367000001,{spell(t)},{53.8 + (t - times[0]) * 4.62e-5},-4,10,0\n" for t in times]
    with pytest.raises(SourceError, match="AM or PM") if hour == "%I" else nullcontext():
        assert read(tmp_path, [table(str)[0], *rows[::order]]) == [*times]


@pytest.mark.parametrize("form", ["{:.2f}", "{:.6f}", "{:.18e}"])
def test_ids_that_are_written_as_floats_show_ais_and_keep_their_fingerprints(tmp_path, form):
    rows = [f"{form.format(track)},{T},53.8,-4,10,90\n" for track in (367_000_001, -1)]
    (path := tmp_path / "a.csv").write_text("".join(["track,time,lat,lon,sog,cog\n", *rows]))
    reports = read_file(path).reports
    assert reports.ais.tolist() == [True]
    assert reports.track.tolist() == [track_number(form.format(367_000_001))]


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


@pytest.mark.parametrize("between", "/.")
@pytest.mark.parametrize("days", [[12], [12, 42], [12, 400]])
def test_dates_that_may_begin_or_end_with_their_year_are_refused(tmp_path, between, days):
    times = sorted(T - 86_400 * day for day in days)
    for order, told in ("ymd", None), ("dmy", "day-first"):
        form = between.join(f"%{part}" for part in order) + " %H:%M"
        with suppress(SourceError):
            assert read(tmp_path, table(written(form), times)) == times
        assert read(tmp_path, table(written(form), times), form=told or form) == times


@pytest.mark.parametrize("days", [[0], [7], [13, 12]], ids=["31", "24", "18 and 19"])
def test_short_years_are_read_last_where_nothing_else_is_likely(tmp_path, days):
    times = [T - 86_400 * day for day in days]
    assert read(tmp_path, table(written("%d/%m/%y %H:%M"), times)) == times


@pytest.mark.parametrize("has_gps", [True, False])
def test_a_loggers_date_is_in_doubt_only_if_no_better_clock_dates_the_log(tmp_path, has_gps):
    times = [T - 12 * 86_400 + s for s in range(9)]
    rmc = written("GPRMC,%H%M%S.00,A,5348.0,N,00400.0,W,0,0,%d%m%y,,,A")
    lines = [
        f"{written('%y/%m/%d %H:%M:%S')(t)} {line}\n"
        for t in times
        for line in [vdm(second=t % 60), *[framed(rmc(t))] * (has_gps and t > times[3])]
    ]
    with nullcontext() if has_gps else pytest.raises(SourceError, match="first or last"):
        assert read(tmp_path, lines, "a.log") == times


@pytest.mark.parametrize(
    "head",
    ["mmsi,time,lat,lon,cog,sog", "time,mmsi,lat,lon,sog,cog", "mmsi,time,lat,lon,sog_kmh,cog"],
)
def test_joined_tables_are_read_only_if_their_headers_agree(tmp_path, head):
    first, *rows = table(lambda t: t)
    assert read(tmp_path, [first, *rows[:9], first.upper(), *rows[9:]]) == TIMES
    with pytest.raises(SourceError, match="line 11 is the header of another table"):
        read(tmp_path, [first, *rows[:9], head + "\n", *rows[9:]])


@pytest.mark.parametrize("zone", ["UTC+2", "GMT-05:00", "local time", "CEST", "+0100"])
def test_a_zone_in_the_row_of_units_is_not_ignored(tmp_path, zone):
    head, *rows = table(written("%Y-%m-%d %H:%M"))
    for utc in "UTC", "UTC+0", "YYYY-MM-DD hh:mm":
        assert read(tmp_path, [head, f",{utc},deg,deg,kn,deg\n", *rows]) == TIMES
    with pytest.raises(SourceError, match="in UTC"):
        read(tmp_path, [head, f",{zone},deg,deg,kn,deg\n", *rows])


def test_one_time_that_is_none_does_not_turn_hhmm_into_hhmmss(tmp_path):
    lines = table(written("%Y%m%d,%H%M"), head="date,time")
    assert read(tmp_path, [*lines, "367000001,20240131,9999,53.8,-4.0,10,90\n"]) == TIMES


def test_the_jitter_of_a_vessel_at_rest_does_not_make_seconds_minutes(tmp_path):
    rows = (f"1,20240131,{1200 + i},{i % 2 * 40},{i % 3 * 30},0.2,0\n" for i in range(30))
    with pytest.raises(SourceError, match="may be hhmm"):
        read(tmp_path, ["track,date,time,x,y,vx,vy\n", *rows])


@pytest.mark.parametrize("kind", ["table", "log", "log with GPS", "table with offsets"])
@pytest.mark.parametrize("hours", [(1, 2), (2, 1)], ids=["spring", "autumn"])
def test_daylight_saving_is_overruled_by_a_better_clock_or_else_refused(tmp_path, hours, kind):
    times, lines = range(T, T + 9000, 10), ["mmsi,time,lat,lon,sog,cog\n"] * ("table" in kind)
    rmc = written("GPRMC,%H%M%S.00,A,5348.0,N,00400.0,W,0,0,%d%m%y,,,A")
    for t in times:
        ahead, lon = hours[t > T + 4500], -4 + (t - T) * 2.35e-5
        local = written("%Y-%m-%d %H:%M:%S")(t + 3600 * ahead) + f"+0{ahead}:00" * ("offs" in kind)
        lines += [f"{local} {framed(rmc(t))}\n"] * ("GPS" in kind and (t - T) % 600 == 0)
        row, sentence = (
            f"367000001,{local},53.8,{lon:.6f},3,90",
            vdm(lon=lon, speed=3, second=t % 60),
        )
        lines.append(f"{row}\n" if "table" in kind else f"{local} {sentence}\n")
    if "with" in kind:
        assert read(tmp_path, lines) == list(times)
        assert "summer" not in read_file(tmp_path / "a.csv").skipped.notes
    else:
        with pytest.raises(SourceError, match="daylight saving"):
            read(tmp_path, lines)


@pytest.mark.parametrize("kind", ["table", "log"])
@pytest.mark.parametrize("hours", [(1, 2), (2, 1)], ids=["spring", "autumn"])
def test_a_leap_of_an_hour_that_several_vessels_show_is_refused(tmp_path, hours, kind):
    lines = ["mmsi,time,lat,lon,sog,cog\n"] * (kind == "table")
    for s, vessel in product(range(0, 7200, 10), range(3)):
        local = written("%Y-%m-%d %H:%M:%S")(T - T % 3600 + s + 3600 * hours[s >= 3600])
        mmsi, lon, lat = 367000001 + vessel, -4 + s * 2.35e-5, 53.8 + vessel / 100
        sentence = vdm(mmsi=mmsi, lon=lon, lat=lat, speed=3, second=s % 60)
        row = f"{mmsi},{local},{lat},{lon:.6f},3,90"
        lines.append(f"{row}\n" if kind == "table" else f"{local} {sentence}\n")
    with pytest.raises(SourceError, match="daylight saving"):
        read(tmp_path, lines)


def test_ferries_that_are_logged_once_in_each_hourly_round_are_not_refused(tmp_path):
    rows = [f"{v},{T + 3600 * hour},{900 * v},0,5,0\n" for hour in range(9) for v in range(4)]
    assert len(read(tmp_path, ["track,t,x,y,vx,vy\n", *rows])) == len(rows)


@pytest.mark.parametrize(
    ("name", "seconds", "are_one"),
    [(7, 2000, False), ("Ada", 2000, False), (7, 60, True), (367000001, 2000, True)],
)
def test_long_tables_share_only_mmsis(tmp_path, name, seconds, are_one):
    def tracks(y, seconds):
        rows = (f"{name},{T + s},{5 * s},{y},5,0\n" for s in range(0, seconds, 10))
        (path := tmp_path / "a.csv").write_text("".join(["track,t,x,y,vx,vy\n", *rows]))
        return set(read_file(path).with_own_targets().track.tolist())

    assert (tracks(0, seconds) == tracks(900, seconds)) == are_one
    assert tracks(0, seconds) == tracks(0, 2 * seconds)


@pytest.mark.parametrize("unwritten", [b"\0", b"\xff"])
def test_sectors_that_were_never_written_cost_no_sound_row(tmp_path, unwritten):
    log = [f"{t} {vdm(mmsi=367000001 + i)}\n" for i, t in enumerate(TIMES)]
    for lines in table(lambda t: t), log:
        first, second = ("".join(part).encode() for part in (lines[:20], lines[20:]))
        assert read(tmp_path, first + unwritten * 4096 + second + unwritten * 3_000_000) == TIMES


@pytest.mark.parametrize(
    ("content", "cause"), [(bz2.compress(b"t"), "is packed"), (b"\xa3\x95\x80\x80YFMT", "tlog")]
)
def test_a_binary_file_is_named_for_what_it_is(tmp_path, content, cause):
    with pytest.raises(SourceError, match=cause):
        read(tmp_path, content)
