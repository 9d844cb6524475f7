"""An autopilot's MAVLink, as a log and live."""

import gzip
import random
import sys
import time

import pytest
from readers.sentences import T, framed, tagged, vdm

from wakemap.readers import FileOptions, SourceError, TableOptions, mavlink, read_file
from wakemap.readers.live import LiveSource

common = pytest.importorskip("pymavlink.dialects.v20.common")


def frame(message, system=1, signed=False, component=1, **options):
    link = common.MAVLink(None, system, component)
    link.signing.secret_key, link.signing.sign_outgoing = bytes(32), signed
    return message.pack(link, **options)


def vessel(mmsi=367000001, north=0, speed=500, age_s=0, flags=7):
    place = 540_000_000 + north, 50_000_000
    return common.MAVLink_ais_vessel_message(
        mmsi, *place, 0, 0, speed, 0, 0, 0, 0, 0, 0, 0, b"", b"", age_s, flags
    )


def own(lat=54.01):
    """Heading east, and flying north at 10 m/s."""
    place = round(lat * 1e7), 50_000_000
    return common.MAVLink_global_position_int_message(0, *place, 0, 0, 1000, 0, 0, 9000)


def clock(s):
    return common.MAVLink_system_time_message((T + s) * 10**6, 0)


MOORED = {"mmsi": 367000002, "speed": 0}
FLIGHT = [
    (0, [own(), vessel(age_s=7), vessel(**MOORED)]),
    (30, [own(), vessel(age_s=37), vessel(**MOORED, age_s=31)]),
    (40, [vessel(north=21_000), vessel(367000003, flags=0), vessel(992351000)]),
    (60, [vessel(north=21_000, age_s=20), vessel(**MOORED, age_s=2)]),
]
ROWS = [(-7, 367000001), (0, 367000002), (40, 367000001), (58, 367000002)]
LIVE_ROWS = ROWS[1:]
"""The first is older than the feed, so an earlier feed may have sent it."""


def log(ahead_s=0, timed=False, **options):
    return b"".join(
        ((T + s + ahead_s) * 10**6).to_bytes(8) + frame(message, **options)
        for s, messages in FLIGHT
        for message in [clock(s)] * timed + messages
    )


def parameters():
    values = (common.MAVLink_param_value_message(b"A", 1, 9, 400, n) for n in range(400))
    return b"".join((T * 10**6).to_bytes(8) + frame(it, force_mavlink1=True) for it in values)


def stream():
    return [frame(message) for s, messages in FLIGHT for message in [clock(s), *messages]]


@pytest.mark.parametrize(
    ("name", "data"),
    [
        ("a.tlog", log()),
        ("signed", log(signed=True)),
        ("a.tlog.gz", gzip.compress(log())),
        ("by the autopilot's clock", log(7200, timed=True)),
        ("cut", log() + log()[:30]),
        ("cut at its start", log()[-21:] + log()),
        ("after the parameters", parameters() + log()),
        ("without stamps", b"".join(stream())),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_log_gives_each_report_once_at_its_own_time(tmp_path, name, data):
    (tmp_path / name).write_bytes(data)
    reading = read_file(tmp_path / name)
    r = reading.reports
    assert list(zip(r.t - T, r.track, strict=True)) == ROWS
    assert r.ais.all() and r.vy == pytest.approx([5, 0, 5, 0]) and r.north[0] == 54
    assert reading.positions.tolist() == [[T, 5, 54.01], [T + 30, 5, 54.01]]


def heard(datagrams, **options):
    source = LiveSource("udp://:14550", FileOptions(**options), (), False)
    for data in datagrams:
        source.datagram_received(data, ("127.0.0.1", 1 + data.startswith(b"$RATTM")))
    return source


@pytest.mark.parametrize("size", [1, 7, 1000])
def test_a_stream_may_be_cut_anywhere_and_hold_damage(size):
    first, *rest = stream()
    data = b"".join(random.Random(0).randbytes(20) + each[:-3] + each for each in rest)
    rows = heard([first, *(data[at : at + size] for at in range(0, len(data), size))]).take()
    assert [(row[0] - T, row[5]) for row in rows] == LIVE_ROWS


@pytest.mark.parametrize("size", [1, 15, 4096])
def test_sentences_and_frames_are_both_read_whatever_binary_data_lies_between(size):
    like_a_header = b"\xb5\x62\x01\x07\xfd\x03\0\0\xc2\x06\0\0\x0c\0\0\0"
    data = b"".join(
        like_a_header + each + f"{tagged(vdm(mmsi=366000000 + n), T)}\r\n".encode()
        for n, each in enumerate(stream())
    )
    source = LiveSource("tcp://receiver:1", FileOptions(), (), False)
    for at in range(0, len(data), size):
        source._receive(data[at : at + size])
    tracks = sorted(row[5] for row in source.take())
    assert tracks == [366000000 + n for n in range(len(stream()))] + sorted(m for _, m in LIVE_ROWS)


def test_frames_are_not_listed_as_damaged_lines():
    assert (
        "damaged line"
        not in heard([frame(vessel(367000000 + n)) for n in range(99)]).skipped.counts
    )


def test_the_autopilot_places_a_radars_targets_and_another_vehicle_does_not():
    target = framed("RATTM,01,1.0,270.0,R,0.0,0.0,T,,,K,,T,,,A").encode()
    link = [frame(clock(0)), frame(own(55), 2), frame(own(), force_mavlink1=True), target]
    for data in link, [frame(vessel(), 2), *link]:
        unnamed = heard(data)
        assert all(row[6] for row in unnamed.take()) and not unnamed.take_positions()
        assert "--mavlink-system" in str(unnamed.skipped.notes)
    source = heard(link, mavlink_system=1)
    assert [row[:3] for row in heard(link[:1] + link[2:]).take()] == [source._rows[0][:3]]
    [(t, lon, lat, *_, is_ais)] = source.take()
    assert (t, lon, lat, is_ais) == (T, pytest.approx(5), pytest.approx(54.01898, abs=1e-5), 0)
    assert source.take_positions() == [(T, 5, 54.01)]


def passing(speed=500, wrong_s=lambda s: 0):
    return [
        (s, frame(message))
        for s in range(0, 200, 4)
        for message in (clock(s + wrong_s(s)), vessel(north=450 * s, speed=speed))
    ]


def as_log(folder, frames, **options):
    data = b"".join(((T + s) * 10**6).to_bytes(8) + each for s, each in frames)
    (folder / "a.tlog").write_bytes(data)
    return read_file(folder / "a.tlog", None, FileOptions(TableOptions(**options))).reports


def test_an_autopilots_tenths_of_a_knot_are_refused_and_then_read_as_told(tmp_path):
    with pytest.raises(SourceError, match="--speed-unit kn/10"):
        as_log(tmp_path, frames := passing(speed=97))
    assert as_log(tmp_path, frames, speed_unit="kn/10").vy == pytest.approx([5] * 50, abs=0.02)
    source = heard(each for _, each in frames[:22])
    assert "--speed-unit kn/10" in str(source.skipped.notes)
    assert not source.motion.upheld(source.take())


def test_a_companions_clock_dates_no_row(tmp_path):
    frames = passing()
    frames += [(s, frame(clock(s + 3600), component=191)) for s in range(0, 200, 4)]
    frames.sort(key=lambda it: (it[0], it[1][7]))
    times = [T + s for s in range(0, 200, 4)]
    assert as_log(tmp_path, frames).t.tolist() == times
    assert [row[0] for row in heard(each for _, each in frames).take()] == times


def test_a_clock_that_is_set_late_gives_way_to_the_logs_stamps(tmp_path):
    frames = passing(wrong_s=lambda s: -200_000 * (s < 80))
    assert as_log(tmp_path, frames).t.tolist() == [T + s for s in range(0, 200, 4)]


def test_heartbeats_are_no_silence(monkeypatch):
    source, later_s = heard([]), time.monotonic() + 60
    monkeypatch.setattr(time, "monotonic", lambda: later_s)
    assert "it is silent" in source.silence
    source._receive(frame(common.MAVLink_heartbeat_message(11, 3, 1, 0, 4, 3)))
    assert "no AIS_VESSEL" in source.silence


def test_without_the_extra_it_is_named(tmp_path, monkeypatch):
    (tmp_path / "a.tlog").write_bytes(log())
    monkeypatch.setitem(sys.modules, "pymavlink.dialects.v20", None)
    mavlink.parser.cache_clear()
    with pytest.raises(SourceError, match="pip install pymavlink"):
        read_file(tmp_path / "a.tlog")
    assert "pip install pymavlink" in str(heard(stream()).skipped.notes)
