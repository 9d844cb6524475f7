import math
from pathlib import Path

import numpy as np
import pyais
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from readers.sentences import T, framed, payload, tagged, vdm

from wakemap.area import KNOT_M_S, Area
from wakemap.readers import FileOptions, Skipped, SourceError, TableOptions, nmea, read_file
from wakemap.readers._clock import Clock
from wakemap.readers.radar import Radar

SHARED = Path(__file__).parents[3] / "shared/ais/formats"
# The craft is at 53.8 N 4 W, and makes 10 knots due north.
RMC = framed("GPRMC,140500.00,A,5348.000,N,00400.000,W,10.0,0.0,310124,,,A")
HDT = framed("HEHDT,30.0,T")
HERE = Area(-4, 53.8, 0, 0)


def decode(*lines, radar_at=None):
    skipped = Skipped()
    decoder = nmea.Decoder(skipped, Clock(), Radar(at=radar_at), nmea.Heard())
    rows = [row[:6] for line in lines for row in decoder.decode(line)]
    decoder.finish()
    return rows, skipped.counts


def ttm(motion="1.0,90.0,T,5.0,180.0,T", units="N", status="T", reference="", at=""):
    return framed(f"RATTM,07,{motion},0.5,3.0,{units},,{status},{reference},{at},A")


def two_parts():
    bits = payload(type=19)
    return [
        framed(f"AIVDM,2,{n},4,B,{part},0", "!") for n, part in ((1, bits[:30]), (2, bits[30:]))
    ]


@pytest.mark.parametrize(
    "lines",
    [
        [tagged(vdm())],
        [tagged(vdm("BSVDM", channel=""))],
        [tagged(vdm(), T * 1000)],
        [f"\\c:{T}*00\\{vdm()}"],
        [tagged(vdm(type=18))],
        [tagged(vdm(type=27))],
        [tagged(two_parts()[0]), two_parts()[1]],
        [framed("PGHP,1,2024,1,31,14,5,0,0,219,,2190047,1,4A"), vdm()],
        [framed("GPZDA,140500.00,31,01,2024,00,00"), vdm()],
        [RMC + vdm()],
        [f"2024-01-31 14:05:00 {vdm()}"],
        [f"2024-01-31,14:05:00,367000001,{vdm()}"],
        [f"2024-01-31,14:05:00,367000001.0,{vdm()}"],
        [f"{vdm()},r003669945,{T}"],
    ],
)
def test_a_report_is_read_with_its_logged_time(lines):
    rows, skipped = decode(*lines)
    np.testing.assert_allclose(rows, [[T, -4, 53.8, 10 * KNOT_M_S, 0, 367000001]], 0, 1e-6)
    assert not skipped


@pytest.mark.parametrize(
    ("line", "reason"),
    [
        (vdm(speed=102.3), "speed not available"),
        (vdm(type=27, speed=63), "speed not available"),
        (vdm(course=360), "course not available"),
        (vdm(lon=181, lat=91), "position not available"),
        (vdm(type=4), "not a vessel"),
        (vdm(type=9), "not a vessel"),
        (vdm(mmsi=970010001), "not a vessel"),
        (vdm("AIVDO"), "the craft's own report"),
        (vdm().replace(",A,", ",B,"), "damaged line"),
        (vdm()[:-3], "damaged line"),
        (framed(f"AIVDM,1,1,,A,{payload()[:21]},0", "!"), "damaged line"),
        (framed(f"AIVDM,1,1,,A,{payload()[:-1]}~,0", "!"), "damaged line"),
        ("\0\ufffd noise", "damaged line"),
        (two_parts()[0], "part of a message"),
        (two_parts()[1], "part of a message"),
        (framed("SDDPT,12.0,0.5"), "not a position report"),
    ],
)
def test_what_is_no_measurement_is_counted_and_the_feed_goes_on(line, reason):
    rows, skipped = decode(tagged(line), tagged(vdm(mmsi=367000002)))
    assert [row[5] for row in rows] == [367000002]
    assert skipped == {reason: 1}


def test_a_sentence_cut_short_does_not_spoil_the_next_on_its_line():
    rows, skipped = decode(RMC, vdm()[:20] + vdm())
    assert (len(rows), skipped) == (1, {"damaged line": 1})


def test_a_shore_radars_log_needs_only_its_place_and_its_day(tmp_path):
    path = tmp_path / "radar.log"
    path.write_text("\n".join(ttm(at=at) for at in ("140500", "235959", "000030")))
    reading = read_file(path, options=FileOptions(start_t=T, radar_at=(-4, 53.8)))
    assert (reading.reports.t - T).tolist() == [0, 35699, 35730]


def test_a_second_copy_counts_once_but_a_moored_vessel_reports_anew():
    copies = [tagged(vdm()), tagged(vdm(channel="B", repeat=1), T + 2), tagged(vdm(), T + 180)]
    rows, skipped = decode(*copies)
    assert [row[0] for row in rows] == [T, T + 180]
    assert skipped == {"repeated report": 1}


def test_a_log_without_times_never_gets_the_wall_clock(tmp_path):
    path = tmp_path / "log.nmea"
    path.write_text("\n".join(vdm(second=second) for second in (10, 35, 34, 59, 5)))
    with pytest.raises(SourceError, match="--start-time"):
        read_file(path)
    reading = read_file(path, options=FileOptions(start_t=T))
    assert (reading.reports.t - T).tolist() == [10, 35, 59, 65]


@pytest.mark.parametrize(
    ("lines", "place_m", "velocity_kn"),
    [
        ([ttm()], (1852, 0), (0, -5)),
        ([ttm("1.852,90.0,T,9.26,180.0,T", "K")], (1852, 0), (0, -5)),
        ([HDT, ttm("1.0,150.0,R,5.0,90.0,T")], (0, -1852), (5, 0)),
        ([framed("HCHDG,35.0,,,5.0,W"), ttm("1.0,60.0,R,5.0,90.0,T")], (1852, 0), (5, 0)),
        ([ttm("1.0,90.0,T,5.0,270.0,R")], (1852, 0), (-5, 10)),
        ([ttm(at="140504.00")], (1852, 40 * KNOT_M_S), (0, -5)),
    ],
)
def test_a_radar_target_is_placed_with_the_crafts_own_motion(lines, place_m, velocity_kn):
    [(_, lon, lat, vx, vy, _)], _ = decode(RMC, *lines)
    np.testing.assert_allclose(HERE.to_xy(lon, lat), place_m, atol=0.1)
    np.testing.assert_allclose(np.array([vx, vy]) / KNOT_M_S, velocity_kn, atol=1e-6)


@pytest.mark.parametrize(
    ("lines", "reason"),
    [
        ([RMC, ttm(status="L")], "not tracked"),
        ([RMC, ttm(status="Q")], "not tracked"),
        ([RMC, ttm(reference="R")], "not a vessel"),
        ([RMC, ttm(units="")], "units"),
        ([RMC, ttm("1.0,90.0,T,,180.0,T")], "speed"),
        ([RMC, ttm("1.x,90.0,T,5.0,180.0,T")], "position not available"),
        ([RMC, ttm("1.0,90.0,R,5.0,180.0,T")], "own heading"),
        ([RMC, HDT, ttm("1.0,90.0,R,5.0,180.0,R")], "from the bow"),
        ([RMC, tagged(ttm(), T + 60)], "own position"),
        ([tagged(framed("GPRMC,140500,A,,,,,,,310124,,")), ttm()], "own position"),
        ([tagged(framed("GPRMC,140500,V,5348.0,N,00400.0,W,1,1,310124,,")), ttm()], "own position"),
        ([tagged(framed("GPGLL,5348.0,N,00400.0,W,140500,A")), ttm("1,9,T,5,9,R")], "own motion"),
    ],
)
def test_a_radar_target_that_cannot_be_placed_is_skipped(lines, reason):
    rows, skipped = decode(*lines)
    assert not rows
    assert [reason in said for said in skipped] == [True]


def test_a_lost_targets_number_starts_a_new_track():
    lines = [ttm(), ttm(), ttm(status="L"), ttm()]
    rows, _ = decode(
        *(tagged(line, T + 3 * i) for i, line in enumerate(lines)), radar_at=(-4, 53.8)
    )
    assert rows[0][5] == rows[1][5] != rows[2][5]


@settings(max_examples=400, derandomize=True, deadline=None)
@given(st.data())
def test_no_field_of_a_well_framed_sentence_can_stop_the_feed(data):
    others = ["GPGGA,140500,5348.0,N,00400.0,W,1,8,1,0,M,0,M,,", "GPVTG,1,T,1,M,1,N,1,K,A"]
    others += [
        "GPZDA,140500,31,01,2024,0,0",
        "HCHDG,1,1,E,1,W",
        "PGHP,1,2024,1,31,14,5,0,0,1,,1,1,4A",
    ]
    bodies = [line[1:-3] for line in (RMC, HDT, ttm(at="140501"), vdm(), *two_parts())] + others
    fields = data.draw(st.sampled_from(bodies)).split(",")
    odd = st.sampled_from(["", "nan", "sNaN", "inf", "-1", "1e999", "9" * 30, "x", "0", "256161"])
    fields[data.draw(st.integers(1, len(fields) - 1))] = data.draw(odd)
    line = framed(",".join(fields[: data.draw(st.integers(2, 30))]))
    rows, _ = decode(RMC, line, ttm(), tagged(vdm(mmsi=367000002)))
    assert rows[-1][5] == 367000002
    assert all(math.isfinite(value) for row in rows for value in row)


@pytest.mark.skipif(not SHARED.exists(), reason="the AIS samples are not here")
@pytest.mark.parametrize(
    ("name", "first_t"),
    [("nmea_tag_blocks.nm4", 1565218798), ("nmea_no_tag_blocks.nmea", 1276256770.856)],
)
def test_real_logs_agree_with_the_stream_reader_of_pyais(name, first_t):
    with pyais.FileReaderStream(str(SHARED / name)) as stream:
        decoded = [message.decode() for message in stream if message.type == "VDM"]
    reports = [m for m in decoded if m.msg_type in (1, 2, 3, 18, 19)]
    expected = [(m.mmsi, m.lon, m.lat) for m in reports if m.lat < 91 and m.course < 360]
    got = read_file(SHARED / name).reports
    assert sorted(zip(got.track, got.east, got.north, strict=True)) == sorted(expected)
    assert got.t[0] == first_t


def rmc(second, talker="GP", date="310124", hour=14):
    return framed(f"{talker}RMC,{hour}05{second:02d},A,5348.000,N,00400.000,W,0,0,{date},,,A")


def zda(second):
    return framed(f"GPZDA,1405{second:02d},31,01,2024,00,00")


def base(second, mmsi=2320001, year=2024, hour=14):
    return vdm(type=4, mmsi=mmsi, year=year, month=1, day=31, hour=hour, minute=5, second=second)


LOGS = {
    "a plotter is heard first": lambda s: [rmc(s, "EC", hour=16), vdm(second=s), rmc(s)],
    "an RMC stands still": lambda s: [rmc(0, hour=11), zda(s), vdm(second=s)],
    "a late base station shows a rollover": lambda s: (
        [rmc(s, date="160604"), vdm(second=s)] + [base(s)] * (s == 30)
    ),
    "the only clock falls silent": lambda s: [rmc(0)] * (s == 0) + [vdm(second=s)],
    "a logger keeps local time": lambda s: [
        f"2024-01-31 15:05:{s:02d} {line}" for line in (vdm(second=s), rmc(s))
    ],
    "day first": lambda s: [f"31/01/2024 2:05:{s:02d} PM {vdm(second=s)}"],
    "a zone by GMT": lambda s: [f"Wed Jan 31 2024 16:05:{s:02d} GMT+0200,{vdm(second=s)}"],
    "a zone after a comma's milliseconds": lambda s: [
        f"2024-01-31 16:05:{s:02d},000 +0200 {vdm(second=s)}"
    ],
    "a station's first date is wrong": lambda s: [
        base(s, year=2024 if s else 2011),
        base(s, 2320002),
        vdm(second=s),
    ],
    "a station's last date is wrong": lambda s: [
        base(s, year=2031 if s == 30 else 2024),
        vdm(second=s),
    ],
    "a station on local time is outvoted": lambda s: [
        base(s, hour=13),
        base(s, 2320002),
        base(s, 2320003),
        vdm(second=s),
    ],
    "the craft is heard before its VDO": lambda s: [
        tagged(vdm(address, mmsi=mmsi, second=s), T + s)
        for address, mmsi in (("AIVDM", 244000001), ("AIVDO", 244000001), ("AIVDM", 367000001))
    ],
    "ctime": lambda s: [f"{vdm(second=s)} Wed Jan 31 14:05:{s:02d} 2024"],
    "compact ISO": lambda s: [f"20240131T1405{s:02d}Z {vdm(second=s)}"],
}


@pytest.mark.parametrize("lines", LOGS.values(), ids=LOGS)
def test_a_log_is_dated_by_its_best_clock_throughout(tmp_path, lines):
    path = tmp_path / "log.nmea"
    path.write_text("\n".join(line for second in (0, 10, 20, 30) for line in lines(second)))
    assert (read_file(path).reports.t - T).tolist() == [0, 10, 20, 30]


def test_a_gap_in_a_log_is_not_taken_for_a_wrong_station(tmp_path):
    lines = [line for h in (2, 14) for s in (0, 10) for line in (base(s, hour=h), vdm(second=s))]
    (path := tmp_path / "log.nmea").write_text("\n".join(lines))
    reading = read_file(path)
    assert (reading.reports.t - T).tolist() == [-43200, -43190, 0, 10]
    assert not reading.skipped.notes


def test_a_loggers_doubtful_date_is_refused(tmp_path):
    (path := tmp_path / "log.nmea").write_text(f"01/02/2024 14:05:00 {vdm()}")
    with pytest.raises(SourceError, match="day first or month first"):
        read_file(path)
    options = FileOptions(TableOptions(time_format="day-first"))
    assert read_file(path, options=options).reports.t == [T + 86400]


def test_a_live_radar_target_is_not_lost_to_a_clock_that_is_ahead():
    skipped = Skipped()
    decoder = nmea.Decoder(skipped, Clock(live=True), Radar(), nmea.Heard())
    lines = [f"{T + 15 + s} {line}" for s in range(3) for line in (rmc(s), ttm(at=f"1405{30 + s}"))]
    assert [row[0] - T for line in lines for row in decoder.decode(line)] == [0, 1, 2]
    assert not skipped.counts


@pytest.mark.parametrize(("bits", "kind", "read"), [(174, 1, 1), (168, 27, 1), (240, 18, 0)])
def test_a_report_may_have_a_few_spare_bits(bits, kind, read):
    body = payload(type=kind).ljust(bits // 6, "0")
    assert len(decode(tagged(framed(f"AIVDM,1,1,,A,{body},0", "!")))[0]) == read


def test_a_vessel_on_ais_and_radar_is_one_track_and_its_neighbours_are_not():
    lon, lat = map(float, HERE.to_lonlat(1852 + 40, 30))
    other = framed("RATTM,08,1.0,90.0,T,5.0,0.0,T,0.5,3.0,N,,T,,,A")
    beside = framed("RATTM,09,1.03,90.0,T,5.0,180.0,T,0.5,3.0,N,,T,,,A")
    lines = [tagged(vdm(lon=lon, lat=lat, speed=5.3, course=183))]
    lines += [tagged(line, T + s) for s in (2, 12) for line in (ttm(), other, beside)]
    tracks = [row[5] for row in decode(*lines, radar_at=(-4, 53.8))[0]]
    assert [track == 367000001 for track in tracks] == [True] + [True, False, False] * 2


@pytest.mark.parametrize(
    "wrong",
    [
        "VWVHW,0.0,T,0.0,M,0.0,N,0.0,K",
        "VWVHW,75.0,T,,M,0.0,N,0.0,K",
        "HCHDG,80.0,,,5.0,W",
        "IIHDT,0.0,T",
    ],
)
def test_a_worse_heading_moves_no_target_even_when_the_gyro_falls_silent(wrong):
    def second(s, *headings):
        return [rmc(s), *headings, ttm("1.0,60.0,R,5.0,90.0,T", at=f"1405{s:02}")]

    lines = [*second(0, HDT, framed(wrong)), *second(3, framed(wrong), HDT)]
    rows, skipped = decode(*lines, *second(30, framed(wrong)))
    places = [HERE.to_xy(row[1], row[2]) for row in rows]
    np.testing.assert_allclose(places, [(1852, 0)] * 2, atol=0.1)
    assert skipped == {"radar target without the craft's own heading": 1}


def test_an_instruments_motion_does_not_overrule_the_gps():
    at_rest = framed("IIVTG,0.0,T,,M,0.0,N,0.0,K,A")
    [(*_, vx, vy, _)], _ = decode(RMC, at_rest, ttm("1.0,90.0,T,5.0,270.0,R"))
    np.testing.assert_allclose(np.array([vx, vy]) / KNOT_M_S, (-5, 10), atol=1e-6)


def test_a_report_whose_second_part_is_empty_is_read():
    parts = (framed(f"AIVDM,2,{n},4,B,{bits},0", "!") for n, bits in ((1, payload()), (2, "")))
    assert len(decode(RMC, *parts)[0]) == 1


def test_a_fix_grows_old_though_no_clock_says_so():
    sweeps = [ttm(f"1.{sweep:02},90.0,T,5.0,180.0,T") for sweep in range(30)]
    rows, skipped = decode(RMC, *sweeps)
    assert (len(rows), skipped) == (4, {"radar target without the craft's own position": 26})


def test_two_senders_with_different_clocks_give_a_report_once():
    heard = nmea.Heard()
    first, second = (nmea.Decoder(Skipped(), Clock(live=True), Radar(), heard) for _ in range(2))
    assert first.decode(tagged(vdm(speed=0), T))
    assert not second.decode(tagged(vdm(speed=0), T - 120))
