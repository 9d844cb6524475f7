import gzip
import zipfile
from pathlib import Path

import numpy as np
import pytest

from wakemap.area import KNOT_M_S, Area
from wakemap.readers import FileOptions, SourceError, TableOptions, read_file

SHARED = Path(__file__).parents[3] / "shared/ais"
HEADER = "MMSI,BaseDateTime,LAT,LON,SOG,COG,Heading,VesselName"
ROW = "367000001,2024-01-31T14:05:09,40.625,-74.05,10.5,90.0,511,ANNA"
CLEAN = f"{HEADER}\n{ROW}\n"
T = 1706709909
EXPECTED = [T, -74.05, 40.625, 10.5 * KNOT_M_S, 0, 367000001]


@pytest.fixture
def read(tmp_path):
    def read_text(text, area=None, **options):
        path = tmp_path / "reports.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return read_file(path, area, FileOptions(TableOptions(**options)))

    return read_text


def rows(reading):
    r = reading.reports
    return np.column_stack([r.t, r.east, r.north, r.vx, r.vy, r.track])


def assert_is_the_row(reading):
    np.testing.assert_allclose(rows(reading), [EXPECTED], rtol=0, atol=1e-6)


def swap(old, new):
    assert old in CLEAN
    return CLEAN.replace(old, new)


SAME = {
    "clean": CLEAN,
    "mark and CRLF": "\ufeff" + swap("\n", "\r\n"),
    "CR": swap("\n", "\r"),
    "tabs": swap(",", "\t"),
    "bars": swap(",", "|"),
    "spaces": swap(",", "   "),
    "decimal commas": swap(",", ";").replace(".", ","),
    "quoted decimal commas": swap("40.625,-74.05,10.5", '"40,625","-74,05","10,5"'),
    "titles and gaps": f"sep=,\nHarbour export, January\n\n{HEADER}\n\n,,,,,,,\n{ROW}\n  \n",
    "header in words": swap(HEADER, "# mmsi ,Base Date Time,Latitude (deg),Long,SOG [kn],Cog,a,b"),
    "units row": f"{HEADER}\n,UTC,deg,deg,knots,deg,deg,\n{ROW}",
    "reversed": "\n".join(",".join(line.split(",")[::-1]) for line in (HEADER, ROW)),
    "trailing separator": swap("ANNA", "ANNA,"),
    "line break in a name": swap("ANNA", '"ANNA,\nII"'),
    "name in Latin-1": swap("ANNA", "ÆRØ").encode("latin-1"),
    "grouped MMSI": swap("367000001", '"367,000,001"'),
    "MMSI with a point": swap("367000001", "367000001.0"),
    "typographic minus": swap("-74", "\u221274"),
    "degrees and minutes": swap("40.625,-74.05", "40°37.5'N,074° 03' W"),
    "east of Greenwich all the way": swap("-74.05", "285.95"),
    "km/h": swap("SOG", "Speed (km/h)").replace("10.5", "19.446"),
    "date and a bare time": swap("BaseDateTime", "Date,Time").replace("T14:05:09", ",140509"),
    "date and a whole time": swap("BaseDateTime", "Date,Time").replace(",2024", ",2024-01-31,2024"),
    "date and time apart": swap("BaseDateTime", "Date,Time").replace("31T", "31,"),
} | {
    spelling: swap("2024-01-31T14:05:09", f'"{spelling}"')
    for spelling in [
        "2024-01-31 15:05:09+01:00",
        "2024-01-31T14:05:09.000Z",
        "2024-01-31 14:05:09 UTC",
        "2024/01/31 14:05:09",
        "31/01/2024 14:05:09",
        "31.01.24 14.05.09",
        "1/31/2024 2:05:09 PM",
        "31-Jan-2024 14:05:09",
        "January 31, 2024, 09:05:09 -0500",
        "2024-01-31 16:05:09 UTC+2",
        "20240131140509",
        "1706709909",
        "1706709909000",
        "45322.5869097",
    ]
}


@pytest.mark.parametrize("text", SAME.values(), ids=SAME)
def test_every_spelling_gives_the_same_measurement(read, text):
    reading = read(text)
    assert_is_the_row(reading)
    assert not reading.skipped.counts
    assert reading.fingerprints == read(CLEAN).fingerprints


@pytest.mark.parametrize(
    ("old", "new", "reason"),
    [
        ("10.5", "102.3", "speed not available"),
        ("10.5", "", "speed not available"),
        ("90.0", "360", "course not available"),
        ("90.0", "-49.6", "course not available"),
        ("90.0", " ", "course not available"),
        ("40.625", "91", "position not available"),
        ("-74.05", "181", "position not available"),
        ("40.625", "41.9", "over 100 km from the area"),
        ("40.625", "inf", "unreadable value in column 'LAT'"),
        ("-74.05", "74.05N", "unreadable value in column 'LON'"),
        ("2024-01-31T", "", "unreadable value in column 'BaseDateTime'"),
        ("14:05:09", "14:05:09 CET", "unreadable value in column 'BaseDateTime'"),
        ("01-31", "02-31", "unreadable value in column 'BaseDateTime'"),
        ("367000001", "", "vessel not identified"),
        ("367000001", "003669702", "not a vessel"),
        ("367000001", "993672001", "not a vessel"),
        ("367000001", "111366501", "not a vessel"),
        ("0.0,511,ANNA", "", "wrong number of cells"),
        ("10.5", "10,5", "wrong number of cells"),
        ("10.5,90.0,511,ANNA", '"10.5,90', "wrong number of cells"),
        ("ANNA", "ANNA II", "repeated report"),
    ],
)
def test_a_row_that_is_no_measurement_is_counted_by_reason(read, old, new, reason):
    reading = read(f"{HEADER}\n{ROW.replace(old, new)}\n{ROW}\n", Area(-74.03, 40.64))
    assert_is_the_row(reading)
    assert reading.skipped.counts == {reason: 1}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "empty"),
        (HEADER, "no rows"),
        (swap("COG", "Bearing"), "no column for the course over ground"),
        (swap("Heading", "LAT"), "could each be lat"),
        (swap("2024-01-31T", "01/02/2024 "), "'01/02/2024 14:05:09'.*day first or month first"),
        (swap("MMSI", "id").replace("SOG,COG", "speed,course"), "--speed-unit"),
        (f"{HEADER}\n,UTC,rad,rad,kn,deg,,\n{ROW}", "is in 'rad'"),
        ("t,x,y,speed_kn,course\n0,900,0,5,-90", "--negative-course"),
        (swap("LAT,LON", "Y,X"), "degrees or metres"),
        ("time,x,y,vx,vy\n45322,0,0,1,1", "--time-format"),
        ("t,x,y,vx,vy\n0,0,0,90,90", "faster than 100 m/s"),
        (CLEAN.encode("utf-16"), "UTF-8"),
    ],
)
def test_what_cannot_be_read_without_a_guess_is_refused_with_its_cause(read, text, cause):
    with pytest.raises(SourceError, match=cause):
        read(text)


def test_a_file_from_elsewhere_names_the_centre_that_fits(read):
    with pytest.raises(SourceError, match=r"--centre -74\.05,40\.62"):
        read(CLEAN, Area())


def test_a_negative_course_is_a_signed_ais_field_unless_told_otherwise(read):
    text = swap("90.0", "-139.6")
    assert read(text).reports.vx == pytest.approx([-10.5 * KNOT_M_S])
    assert read(text, negative_course="signed").reports.vy < -4


def test_one_row_anywhere_settles_the_order_of_day_and_month(read):
    early = ROW.replace("2024-01-31T", "01/02/2024 ")
    reading = read(
        "\n".join([HEADER, *[early] * 20_000, ROW.replace("2024-01-31T", "01/31/2024 ")])
    )
    assert reading.reports.t.tolist() == [T - 29 * 86400, T]


def test_a_danish_file_is_day_first_and_names_what_is_no_vessel(read):
    reading = read(
        "# Timestamp,Type of mobile,MMSI,Latitude,Longitude,SOG,COG\n"
        "01/02/2024 14:05:09,Class B,219000001,55,10,1,1\n"
        "01/02/2024 14:05:09,SAR Airborne,219000002,55,10,90,1\n"
    )
    assert reading.reports.t.tolist() == [T + 86400]
    assert reading.skipped.counts == {"not a vessel": 1}


def test_any_table_can_be_mapped(read):
    names = dict(track="Schiff", t="Zeit", lat="Breite", lon="Länge", speed="Fahrt", course="Kurs")
    text = f"{';'.join(names.values())}\n367000001;14h05m09 31.1.2024;40,625;-74,05;10,5;90"
    assert_is_the_row(read(text, columns=names, speed_unit="kn", time_format="%Hh%Mm%S %d.%m.%Y"))
    with pytest.raises(SourceError, match="no column 'Tempo'"):
        read(text, columns=names | {"speed": "Tempo"})


def test_the_velocities_show_which_mark_groups_digits(read):
    assert read("t;x;y;vx;vy\n5;1.234;31.000,5;4,1;0").reports.east == [1234]
    assert read("t;x;y;vx;vy\n5;1.234;31,000.5;4.1;0").reports.east == [1.234]


def test_a_stray_quote_does_not_swallow_the_rows_after_it(read):
    lines = [ROW.replace("000001", f"{n:06d}") for n in range(5000)]
    lines[7] = lines[7].replace("ANNA", '"ANNA')
    assert len(read("\n".join([HEADER, *lines])).reports) == 5000


def test_archives_are_read_and_a_cut_one_is_refused(tmp_path):
    packed = gzip.compress(CLEAN.encode())
    (tmp_path / "a.CSV.GZ").write_bytes(packed)
    (tmp_path / "cut.gz").write_bytes(packed[:-9])
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.writestr("a.csv", CLEAN)
    assert_is_the_row(read_file(tmp_path / "a.CSV.GZ"))
    assert_is_the_row(read_file(tmp_path / "a.zip"))
    with pytest.raises(SourceError, match="cut short"):
        read_file(tmp_path / "cut.gz")


@pytest.mark.skipif(not SHARED.exists(), reason="the AIS samples are not here")
@pytest.mark.parametrize(
    "name",
    [
        "formats/danish_dma.csv",
        "formats/danish_dma_26_columns.csv",
        "formats/marine_cadastre_new_header.csv",
        "formats/marine_cadastre_old_header.csv",
        "new_york_2020-06-30_first_hour.csv.gz",
    ],
)
def test_real_files_agree_with_a_plain_reading_by_pandas(name):
    import pandas as pd

    frame = pd.read_csv(SHARED / name).rename(columns=lambda c: c.strip("# ").lower())
    total, danish = len(frame), "danish" in name
    names = {"latitude": "lat", "longitude": "lon"}
    frame = frame.rename(columns=names | {c: "t" for c in frame if "time" in c})
    frame["t"] = pd.to_datetime(frame.t, dayfirst=danish).astype("datetime64[s]").astype(int)
    frame["cog"] = frame.cog.where(frame.cog >= 0, (frame.cog + 409.6).round(1))
    if danish:
        frame = frame[frame["type of mobile"].isin(["Class A", "Class B"])]
    frame = frame.query("lat <= 90 and sog < 102.3 and cog < 360")
    frame = frame.drop_duplicates(["mmsi", "t", "lat", "lon"]).sort_values("t", kind="stable")
    velocity = frame.sog * KNOT_M_S * np.exp(1j * np.radians(90 - frame.cog))
    expected = [frame.t, frame.lon, frame.lat, np.real(velocity), np.imag(velocity), frame.mmsi]

    reading = read_file(SHARED / name)
    np.testing.assert_allclose(rows(reading), np.column_stack(expected), rtol=0, atol=1e-9)
    assert len(frame) + reading.skipped.counts.total() == total


def voyage(speed=10.0, course=45.0, time=lambda i: T + 30 * i):
    """It makes 10 knots on 045, whatever it says."""
    run_m = np.arange(12) * 30 * 10 * KNOT_M_S / 2**0.5
    places = np.transpose(Area(10, 55).to_lonlat(run_m, run_m))
    rows = [f"367000001,{time(i)},{a},{b},{speed},{course}" for i, (a, b) in enumerate(places)]
    return "\n".join(["mmsi,t,lon,lat,sog,cog", *rows])


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (voyage(speed=18.5), "--speed-unit km/h"),
        (voyage(speed=11.5), "--speed-unit mph"),
        (voyage(course=225), "180 degrees from what the positions show"),
        (voyage(time=lambda _: T), "clock has stopped"),
    ],
)
def test_what_the_positions_contradict_is_refused(read, text, cause):
    with pytest.raises(SourceError, match=cause):
        read(text)


def test_speeds_that_no_unit_explains_are_refused(read):
    assert not read(voyage()).skipped.notes
    with pytest.raises(SourceError, match="3 times what the positions show"):
        read(voyage(speed=30))


def test_rows_in_any_order_come_out_in_time_order_across_blocks(read):
    seconds = np.random.default_rng(3).permutation(150_000) // 2
    reading = read("\n".join(["t,x,y,vx,vy", *(f"{T + s},1,2,3,4" for s in seconds)]))
    assert reading.reports.t.tolist() == list(range(T, T + 75_000))
    assert reading.skipped.counts == {"repeated report": 75_000}
    assert (reading.fingerprints == reading.reports.fingerprints()).all()


@pytest.mark.parametrize("unix", ["received", "ts", "rx_time"])
@pytest.mark.parametrize("utc", [(7, 27), (140507, 140527)])
def test_a_column_of_the_fixs_second_is_not_taken_for_the_time(tmp_path, unix, utc):
    rows = [
        f"{1706709907 + 20 * i},{s},367000001,-4,{53.8 + i / 1080},10,0" for i, s in enumerate(utc)
    ]
    (path := tmp_path / "a.csv").write_text("\n".join([f"{unix},utc,mmsi,lon,lat,sog,cog", *rows]))
    assert read_file(path).reports.t.tolist() == [1706709907, 1706709927]


def test_a_column_of_the_fixs_second_is_refused_beside_two_that_could_be_the_time(tmp_path):
    (path := tmp_path / "a.csv").write_text(
        "a,b,utc,mmsi,lon,lat,sog,cog\n1706709907,1706709909,7,1,-4,53,1,0"
    )
    with pytest.raises(SourceError, match=r"'utc' holds no dates.*--column t=a"):
        read_file(path)
