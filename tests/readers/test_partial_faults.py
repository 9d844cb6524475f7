"""Faults of one vessel, of some hours, or that only the rows' places can show."""

import time

import numpy as np
import pandas as pd
import pytest
from passages import Fleet
from readers.sentences import T, framed, tagged, vdm
from readers.spool import Spool
from readers.test_coarse_tracks import bare, misses
from readers.traffic import as_file, as_pipe, lines_of, sailing

from wakemap.area import KNOT_M_S, Area
from wakemap.feeder import ages
from wakemap.feeder.courier import Tally
from wakemap.feeder.recorder import Recorder
from wakemap.readers import FileOptions, SourceError, nmea, read_file
from wakemap.readers.live import LiveSource
from wakemap.readers.stopped import STOPPED
from wakemap.readers.tracks import DEGREE_M


@pytest.mark.parametrize("since_s", [0, 300])
@pytest.mark.parametrize(("column", "value"), [("cog", 270), ("cog", 130), ("sog", 0), ("sog", 19)])
def test_one_wrong_vessel_goes_by_its_positions(tmp_path, column, value, since_s):
    frame = sailing([90] * 12, for_s=600)
    frame.loc[(frame.track == 1) & (frame.time >= T + since_s), column] = value
    reports = as_file(tmp_path, frame).reports
    assert len(reports) == len(frame) and misses(reports, 90).max() < 0.1


@pytest.mark.parametrize(("knots", "unit"), [(18.52, "km/h"), (5.14, "m/s"), (100, "kn/10")])
def test_speeds_in_another_unit_are_refused_without_tracks(tmp_path, knots, unit):
    frame = sailing(range(0, 360, 50)).drop(columns="track").assign(sog=knots)
    with pytest.raises(SourceError, match=f"--speed-unit {unit}"):
        as_file(tmp_path, frame)
    assert len(as_file(tmp_path, frame, speed_unit=unit).reports) == len(frame)


def test_two_vessels_leap_to_summer_time_is_refused_unless_others_sail_on(tmp_path):
    frame = sailing([90] * 2, for_s=600)
    frame.loc[frame.time >= T + 300, "time"] += 3600
    with pytest.raises(SourceError, match="daylight saving"):
        as_file(tmp_path, frame)
    frame = pd.concat([frame, sailing(for_s=4200, first_id=9)]).sort_values("time")
    assert len(as_file(tmp_path, frame).reports) == len(frame)


@pytest.mark.parametrize("form", [lambda it: it, bare])
@pytest.mark.parametrize("until_s", [450, 600])
def test_rows_of_a_stopped_clock_are_skipped(tmp_path, form, until_s):
    true = sailing(for_s=600)
    late = true.time.between(T + 301, T + until_s)
    reading = as_file(tmp_path, form(true.assign(time=true.time.mask(late, T + 300))))
    assert reading.reports.t.tolist() == true.time[~late].tolist()
    assert reading.reports.east == pytest.approx(true.lon[~late].to_numpy(), abs=1e-7)
    assert reading.skipped.counts == {STOPPED: late.sum()}


def test_a_coarse_clock_has_not_stopped(tmp_path):
    frame = sailing(every_s=2, for_s=900).eval("time = time // 60 * 60")
    assert len(as_file(tmp_path, frame).reports) == len(frame)


def test_milliseconds_from_zero_are_not_taken_for_seconds(tmp_path):
    frame = bare(sailing([90], every_s=0.5, for_s=100))
    frame = frame.assign(t=1000 * (frame.time - T)).drop(columns="time")
    with pytest.raises(SourceError, match="unix-ms"):
        as_file(tmp_path, frame)
    assert misses(as_file(tmp_path, frame, time_format="unix-ms").reports, 90).max() < 0.1


def test_a_log_whose_stations_steadily_disagree_is_refused(tmp_path):
    lines = [
        "\\{}\\{}\n".format(
            framed(f"s:{station},c:{T + s + ahead_s}", ""), vdm(lon=-4 + s * 7.8e-5, second=s % 60)
        )
        for s in range(0, 300, 10)
        for station, ahead_s in (("mast", 0), ("pier", 7200))
    ]
    (path := tmp_path / "log").write_text("".join(lines))
    with pytest.raises(SourceError, match="stations mast and pier"):
        read_file(path)


def test_a_pipe_may_give_sentences_and_a_table_in_any_order():
    lines, source = lines_of(sailing()), LiveSource("-", FileOptions(), (), False)
    source._receive("\n".join([vdm(), *lines, vdm(mmsi=367000002), ""]).encode())
    assert len(source.take()) == len(as_pipe(lines)) + 2 == len(lines) + 1


def test_the_crafts_position_is_that_of_the_host_with_the_sensor_whoever_spoke_first():
    source = LiveSource("udp://:1", FileOptions(), (), False)

    def latitudes(*more):
        for host, degrees, lines in ("127.0.0.2", 54, ()), ("127.0.0.3", 53, more):
            for line in framed(f"GPGLL,{degrees}00.0,N,00400.0,W,,A"), *lines:
                source.datagram_received(line.encode(), (host, 1))
        return {lat for *_, lat in source.take_positions()}

    assert latitudes(framed("RATTM,01,1.0,10.0,T,10.0,90.0,T,,,N,,T,,,A")) == {53}
    source = LiveSource("udp://:1", FileOptions(), (), False)
    assert latitudes() == set()


@pytest.fixture
def recorded(monkeypatch):
    """The rows that a tracker's feeder releases in real time, and how long each one waited."""

    def record(frame):
        source, spool, rows = LiveSource("-", FileOptions(), (), False), Spool(), []
        recorder = Recorder(source, spool, Tally())
        monkeypatch.setattr(time, "monotonic", lambda: now_s)
        monkeypatch.setattr(ages, "uptime_s", lambda: now_s)
        for now_s, scan in frame.groupby("time"):
            source._receive(scan.to_csv(index=False, header=now_s == T).encode())
            recorder.tick()
            rows += [(row, now_s - row[0]) for entry in spool.read() for row in entry.rows]
        return nmea.to_reports([row for row, _ in rows]), np.array([s for _, s in rows])

    return record


@pytest.mark.parametrize(("column", "value"), [("cog", 0), ("cog", 110), ("sog", 18.52)])
def test_a_live_fault_that_begins_later_sends_no_row(recorded, column, value):
    frame = sailing(for_s=400)
    frame.loc[frame.time >= T + 200, column] = value
    reports, _ = recorded(frame)
    assert sorted(reports.t) == frame.time[frame.time < T + 200].tolist()


def test_vessels_that_turn_together_lose_no_row_and_wait_only_then(recorded):
    east = sailing(for_s=205)
    north = sailing([0] * 6, for_s=200, lon=east.lon.max()).eval("time = time + 200")
    reports, waits_s = recorded(frame := pd.concat([east[:-6], north]))
    assert len(reports) == len(frame) and waits_s.max() <= 45
    assert not waits_s[(reports.t - T) % 200 > 50].any()


def test_one_wrong_target_of_a_live_source_goes_by_its_positions(recorded):
    frame = sailing([90] * 12)
    frame.loc[frame.track == 1, "cog"] = 270
    reports, _ = recorded(frame)
    assert len(reports) == len(frame) and misses(reports, 90).max() < 0.1


@pytest.mark.parametrize("seed", range(4))
def test_noise_makes_no_live_vessel_seem_wrong(seed):
    frame = sailing([90] * 15, every_s=10, for_s=600)
    frame[["lon", "lat"]] += np.random.default_rng(seed).normal(0, 30, (900, 2)) / DEGREE_M
    reports = as_pipe(lines_of(frame), at_once=15)
    assert len(reports) == len(frame) and misses(reports, 90).max() < 0.01


@pytest.mark.parametrize("course", [270, 130])
def test_the_first_rows_of_a_wrong_target_that_appears_later_change_no_pattern(recorded, course):
    """They are sent before its positions can show anything."""
    late = sailing([90], first_id=99).assign(cog=course).eval("time = time + 100")
    reports, _ = recorded(pd.concat([sailing([90] * 12, for_s=400), late]))
    assert np.sum(misses(reports, 90) > 0.1) <= 10
    fleet, rows = Fleet(), reports.in_area(Area(120, 0))
    for t in np.unique(rows.t):
        fleet.add("craft", rows[rows.t == t])
    (lane,) = fleet.map("all").patterns
    assert (lane.speed_m_s, lane.course_deg) == pytest.approx((10 * KNOT_M_S, 90), rel=0.01)
    low, high, _ = fleet.map("all").margin(lane.id)
    assert low < 12.75 < high


@pytest.mark.parametrize(("column", "a_second"), [("cog", 1), ("cog", 3), ("sog", 0.05)])
def test_a_live_fault_that_creeps_in_sends_no_wrong_row(recorded, column, a_second):
    frame = sailing(for_s=400)
    frame[column] += (a_second * (frame.time - T - 200)).clip(0, 90)
    reports, _ = recorded(frame)
    assert np.sum(reports.t < T + 200) == 6 * 40 and misses(reports, 90).max() < 0.2


@pytest.mark.parametrize("a_second", [0.05, 0.2])
def test_nor_does_a_slow_one_among_exact_positions(recorded, a_second):
    frame = sailing(for_s=600)
    frame["cog"] += (a_second * (frame.time - T - 200)).clip(0, 10)
    reports, _ = recorded(frame)
    assert np.sum(reports.t < T + 200) == 6 * 40 and misses(reports, 90).max() < 0.1


def test_wrong_targets_that_vanish_during_their_trial_send_no_wrong_row(recorded):
    moored = sailing([90], first_id=99, for_s=200).assign(sog=0, lon=-4.0, lat=53.8)
    brief = sailing([90] * 3, every_s=2, for_s=8)
    assert not np.any(recorded(pd.concat([brief.assign(cog=270), moored]))[0].vx)
    assert np.sum(recorded(pd.concat([brief, moored]))[0].vx > 0) == len(brief)


@pytest.mark.parametrize("seed", range(6))
def test_noisy_vessels_that_turn_as_they_please_lose_no_live_row(recorded, seed):
    rng, s, frames = np.random.default_rng(seed), np.arange(0, 300, 5), []
    for vessel in range(rng.choice([3, 6, 15])):
        turns = (rng.normal(0, 5, 3) * (rng.random(3) < 0.4)).repeat(20)
        course, knots = rng.uniform(0, 360) + turns.cumsum(), rng.uniform(3, 20)
        at = np.cumsum(5 * knots * KNOT_M_S * np.exp(1j * np.radians(90 - course + turns / 2)))
        lon, lat = (np.array([at.real, at.imag]) + rng.normal(0, 8 * seed, (2, 60))) / DEGREE_M
        said = {"sog": knots, "cog": (course + rng.normal(0, 2 * seed, 60)) % 360}
        frames.append(pd.DataFrame({"time": T + s, "track": vessel, "lon": lon, "lat": lat} | said))
    reports, _ = recorded(pd.concat(frames))
    assert np.sum(reports.t < T + 250) == 50 * len(frames)


def test_vessels_that_are_silent_for_an_hour_at_their_berths_show_no_leap_of_the_clock(tmp_path):
    frame = sailing(every_s=60, for_s=1800)
    berths = frame[frame.time == frame.time.min()].assign(sog=0.0)
    later = frame[frame.time > frame.time.min()].assign(time=lambda its: its.time + 3660)
    reading = as_file(tmp_path, pd.concat([berths, later]))
    assert (len(reading.reports), reading.skipped.notes) == (len(frame), {})


def test_times_that_lie_a_thousand_times_too_close_are_refused(tmp_path):
    frame = sailing([90, 180, 300], for_s=1200)
    with pytest.raises(SourceError, match="too close together"):
        as_file(tmp_path, frame.assign(time=T + (frame.time - T) / 1000))


@pytest.mark.parametrize("turn", [0, 180])
def test_one_ferrys_hour_at_a_pier_is_no_daylight_saving(tmp_path, turn):
    frame = sailing([90], for_s=600)
    late = frame.time >= T + 300
    frame.loc[late, "time"] += 3600
    if turn:  # It leaves as it came, and the times name no zone.
        frame.loc[late, "lon"] = 2 * frame.lon[~late].iloc[-1] - frame.lon[late]
        frame.loc[late, ["cog", "sog"]] = 270, frame.sog.iloc[0] / 3
        frame.loc[late, "lon"] = (frame.lon[late] + 2 * frame.lon[~late].iloc[-1]) / 3
        frame["time"] = pd.to_datetime(frame.time, unit="s")
    assert len((reading := as_file(tmp_path, frame)).reports) == len(frame)
    assert turn or "summer" in reading.skipped.notes


def test_ferries_that_are_unheard_at_their_top_speed_are_not_refused(tmp_path):
    lines = ["track,t,x,y,vx,vy"]
    for ferry in range(4):
        fixes = [(0, 0, 5), (65, 680, 5)]
        for hop in range(1000, 9000, 1000):  # Here it is heard while it gathers speed.
            fixes += [(hop, hop, 4), (hop + 65, hop + 455, 10)]
        lines += [f"{ferry},{T + 50 * ferry + s},{x},{900 * ferry},{v},0" for s, x, v in fixes]
    (path := tmp_path / "a.csv").write_text("\n".join(lines))
    assert len(read_file(path).reports) == len(lines) - 1


def test_sentences_without_a_payload_are_no_damage(tmp_path):
    reports = (tagged(vdm(mmsi=367000001 + at, speed=0), T + at) for at in range(30))
    empty = framed("AIVDM,1,1,,B,,0").replace("$", "!")
    (path := tmp_path / "a.nmea").write_text("".join(f"{its}\n{empty}\n" for its in reports))
    assert len(read_file(path).reports) == 30
