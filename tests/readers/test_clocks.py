"""Made-up voyages with a right GPS, and every kind of trouble in the clocks beside it."""

import json
import time
from datetime import UTC, datetime
from random import Random

import numpy as np
import pytest
from readers.sentences import T, framed, vdm
from sizes import FULL

from wakemap.readers import Skipped, SourceError, nmea, read_file
from wakemap.readers._clock import Clock
from wakemap.readers.radar import Radar

PLACE = "5348.000,N,00400.000,W"
OFFSETS_S = 0, 0, 17, -40, 3600, -10_800, 19_800, 50_000, -400 * 86_400
FIRMWARE_T = 315_964_782, 1_136_073_600, 946_684_800, 3_471_292_790


def at(t, form):
    return datetime.fromtimestamp(t, UTC).strftime(form)


def gps(t, fixed=True):
    of_day, place = at(t, "%H%M%S"), PLACE if fixed else ",,,"
    rmc = f"GPRMC,{of_day},{'A' if fixed else 'V'},{place},0,0,{at(t, '%d%m%y')},,,{'NA'[fixed]}"
    return [framed(rmc), framed(f"GPGGA,{of_day},{place},{fixed:d},8,1,0,M,0,M,,")]


def voyage(random, live=False):
    """Each second's true time and lines. A vessel's id tells when it reported.

    A log has several days. Each may begin without a fix, and the GPS may restart at any time.
    """
    t, order = T + random.randrange(86_400), random.choice((1, -1))
    logged, plotted = random.random() < 0.5, random.random() < 0.5
    for day in range(1 if live else 3):
        t += day and random.choice((600, 10 * 3600, 14 * 3600, 30 * 3600, 9 * 86_400))
        logger_s, plotter_s = random.choices(OFFSETS_S, k=2)
        void_until = t + random.choice((0, 0, 70)) * (not live)
        gps_s = random.choice((t, *FIRMWARE_T)) - t
        for second in range(240):
            t += 1
            if 80 < second < 150 and t > void_until + 5 and random.random() < 0.02:
                void_until, gps_s = t + random.choice((3, 80)), random.choice((t, *FIRMWARE_T)) - t
            if t > void_until + 5 and random.random() < 0.02:
                logger_s, plotter_s = random.choices(OFFSETS_S, k=2)
            lines = (gps(t + gps_s, False) if t < void_until else gps(t))[::order]
            lines += [framed(f"IIZDA,{at(t + plotter_s, '%H%M%S,%d,%m,%Y')},00,00")] * plotted
            if second % 3 == 1:
                report = vdm(mmsi=200_000_000 + t - T, second=t % 60)
                lines.insert(random.randint(1, len(lines)), report)
            stamp = at(t + logger_s, "%Y-%m-%dT%H:%M:%S ") * logged
            yield t, [stamp + line for line in lines]


def assert_timely(t, track):
    """While the GPS has no fix, another clock's step of under a minute looks like time passing."""
    errors_s = np.abs(np.asarray(t) - (np.asarray(track) - 200_000_000 + T))
    assert errors_s.max() <= 60


@pytest.mark.parametrize("seed", range(100 if FULL else 10))
def test_every_row_of_a_log_has_its_time(tmp_path, seed):
    lines = [line for _, its in voyage(Random(seed)) for line in its]
    (path := tmp_path / "boat.log").write_text("\n".join(lines))
    reports = read_file(path).reports
    assert len(reports) == 240
    assert_timely(reports.t, reports.track)


@pytest.mark.parametrize("seed", range(100 if FULL else 10))
def test_every_live_row_has_its_time(seed, monkeypatch):
    decoder, rows = nmea.Decoder(Skipped(), Clock(live=True), Radar(), nmea.Heard()), []
    for t, lines in voyage(Random(seed), live=True):
        monkeypatch.setattr(time, "monotonic", lambda t=t: t)
        monkeypatch.setattr(time, "time", lambda: 10.0)  # It has no battery.
        rows += [row for line in lines for row in decoder.decode(line)]
    assert len(rows) == 80
    assert_timely([row[0] for row in rows], [row[5] for row in rows])


def times_in(tmp_path, lines):
    (path := tmp_path / "boat.log").write_text("\n".join(lines))
    return (read_file(path).reports.t - T).tolist()


@pytest.mark.parametrize("days", [-1, 1])
def test_one_fix_with_another_days_date_dates_no_row(tmp_path, days):
    seconds = [
        (gps(T + s + 86_400 * days * (s == 2))[0], vdm(mmsi=367_000_000 + s)) for s in range(5)
    ]
    assert times_in(tmp_path, np.ravel(seconds)) == pytest.approx(range(5), abs=1)


def test_a_base_stations_decoded_time_is_not_the_receivers(tmp_path):
    def wrapped(sentence, s, key, **more):
        return json.dumps({key: at(T + s, "%Y%m%d%H%M%S"), "nmea": [sentence], **more})

    for key in "rxtime", "received":
        lines = []
        for s in range(0, 40, 10):
            told = dict(year=2024, month=1, day=31, hour=13, minute=5, second=s)
            decoded = at(T + s - 3600, "%Y-%m-%dT%H:%M:%SZ")
            lines += [wrapped(vdm(type=4, mmsi=2320001, **told), s, key, timestamp=decoded)]
            lines += [wrapped(vdm(second=s), s, key)]
        assert times_in(tmp_path, lines) == [0, 10, 20, 30]


@pytest.mark.parametrize(
    "form",
    [
        "%d/%m/%Y %I:%M:%S pm {}",
        "%d/%m/%Y %I:%M:%S p.m. {}",
        "%d/%m/%Y %I:%M:%S\u202fp. m. {}",
        "%Y-%m-%d %H:%M:%S {} -85",
        "%Y-%m-%d %H:%M:%S {} +3",
        "%Y-%m-%d %H:%M:%S -101 {}",
        "%Y-%m-%d %H:%M:%S.000000000 {}",
        "%Y-%m-%d %H:%M:%S -12 dBm {}",
        "10.1.1.20 %Y-%m-%d %H:%M:%S {}",
        "%H:%M:%S 10.1.1.20:10110 %Y-%m-%d {}",
        "%Y-%m-%d %H:%M:%S [EAST] {}",
        "%Y-%m-%d %H:%M:%S (MAST) {}",
        "%Y-%m-%d %H:%M:%S PKT {}",
        "%Y-%m-%d,%H:%M:%S,-1000,{}",
        "%Y-%m-%d - %H:%M:%S 1.2.13 {}",
        "logger 1.2.13 %Y-%m-%d %H:%M:%S {}",
    ],
)
def test_a_loggers_time_is_read_whatever_stands_beside_it(tmp_path, form):
    lines = [at(T + s, form).format(vdm(second=s)) for s in (0, 10)]
    assert times_in(tmp_path, lines) == [0, 10]


@pytest.mark.parametrize(
    "form",
    [
        "%Y%m%dT%H%M%S-0500",
        "%Y%m%dT%H%M%S-05:00",
        "%F %T EST-0500",
        "%F %T (UTC-5)",
        "%F %T [-0500]",
        "%F,%T,-05:00,",
    ],
)
def test_a_loggers_offset_is_read(tmp_path, form):
    lines = [f"{at(T + s - 18_000, form)} {vdm(second=s)}" for s in (0, 10)]
    assert times_in(tmp_path, lines) == [0, 10]


@pytest.mark.parametrize("zone", ["MSK", "HKT", "(CET)", "(AEST)", "(NZDT)", "[HST]", "(AKST)"])
def test_a_zones_letters_do_not_pass_for_utc(tmp_path, zone):
    with pytest.raises(SourceError, match="time"):
        times_in(tmp_path, [f"{at(T + s, '%F %T')} {zone} {vdm(second=s)}" for s in (0, 10)])


def test_every_sentence_is_read_where_line_ends_were_lost(tmp_path):
    line = "".join(gps(T + s)[0] + vdm(second=s % 60, mmsi=367_000_000 + s) for s in range(200))
    assert times_in(tmp_path, [line]) == [*range(200)]


def base_station(t):
    told = datetime.fromtimestamp(t, UTC)
    fields = "year", "month", "day", "hour", "minute", "second"
    return [vdm(type=4, mmsi=2320001, **{name: getattr(told, name) for name in fields})]


RIGHT_CLOCKS = {
    "a fix only after the night": lambda s, t: gps(t, s >= 200),
    "a fix only before it": lambda s, t: gps(t, s < 200)[::-1],
    "a fix once a minute, late": lambda s, t: (
        gps(t, s >= 100)[:1] * (s % 50 == 0) + [framed(f"GPZDA,{at(t, '%H%M%S,%d,%m,%Y')},00,00")]
    ),
    "a base station until the GPS starts": lambda s, t: base_station(t) + gps(t) * (s >= 100),
}


@pytest.mark.parametrize("clocks", RIGHT_CLOCKS.values(), ids=RIGHT_CLOCKS)
def test_clocks_that_are_right_date_every_row_before_and_after_a_night(tmp_path, clocks):
    times = [s + 8 * 3600 * (s >= 200) for s in range(400)]
    lines = [
        line for s, t in enumerate(times) for line in (*clocks(s, T + t), vdm(mmsi=367_000_000 + s))
    ]
    assert times_in(tmp_path, lines) == times
