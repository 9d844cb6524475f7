"""Live AIS sentences whose velocities their positions contradict."""

import time

import numpy as np
import pytest
from readers.sentences import T, tagged, vdm
from readers.spool import Spool

from wakemap.area import KNOT_M_S
from wakemap.feeder import ages
from wakemap.feeder.courier import Tally
from wakemap.feeder.recorder import Recorder
from wakemap.readers import FileOptions, nmea
from wakemap.readers.live import LiveSource

EAST_DEG_S = 7.83e-5
"""At ten knots."""


@pytest.fixture
def heard(monkeypatch):
    """Vessels sail east at ten knots, and each `says` what it will. Gives the rows that are sent,
    their longest wait after the first minute, and the warnings."""

    def hear(says, vessels=6, every_s=5, pace=1, reports=60):
        now_s, rows, waited_s = 0.0, [], 0
        monkeypatch.setattr(time, "monotonic", lambda: now_s)
        monkeypatch.setattr(ages, "uptime_s", lambda: now_s)
        source, spool = LiveSource("udp://:1", FileOptions(), (), False), Spool()
        recorder = Recorder(source, spool, Tally())
        for s in range(0, reports * every_s, every_s):
            now_s = s / pace
            for vessel in range(vessels):
                true = {"lon": -4 + s * EAST_DEG_S, "lat": 53.8 + vessel / 500, "second": s % 60}
                line = vdm(mmsi=367_000_000 + vessel, **true | says(vessel, s))
                source.datagram_received(tagged(line, T + now_s).encode(), ("127.0.0.1", 1))
            recorder.tick()
            for entry in spool.read():
                rows, waited_s = (
                    rows + entry.rows,
                    max(waited_s, (s > 60) * (now_s - entry.heard[1])),
                )
        return nmea.to_reports(rows), waited_s, " ".join(source.skipped.notes.values())

    return hear


def misses(reports):
    return abs((reports.vx + 1j * reports.vy) / (10 * KNOT_M_S) - 1)


@pytest.mark.parametrize("every_s", [3, 5, 10, 30, 60, 180])
@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ({"speed": 19.4}, "speeds are 1.9 times"),
        ({"speed": 19.4, "second": 60}, "speeds are 1.9 times"),
        ({"speed": 5.1}, "speeds are 0.51 times"),
        ({"course": 1.6}, "courses are 88 degrees"),
    ],
)
def test_a_gateway_that_spoils_all_velocities_sends_no_row(heard, fault, cause, every_s):
    reports, _, said = heard(lambda *_: fault, every_s=every_s)
    assert cause in said
    assert not len(reports)


@pytest.mark.parametrize("every_s", [5, 30, 60, 180])
@pytest.mark.parametrize("fault", [{"speed": 19.4}, {"speed": 5.1}, {"course": 1.6}])
def test_nor_does_one_whose_fault_begins_later(heard, fault, every_s):
    reports, _, _ = heard(lambda _, s: fault if s >= 20 * every_s else {}, every_s=every_s)
    assert len(reports) == 20 * 6 and misses(reports).max() < 0.01


def test_a_gateway_that_goes_wrong_and_is_mended_costs_only_the_rows_between(heard):
    reports, _, _ = heard(lambda _, s: {"speed": 19.4} if 100 <= s < 200 else {})
    right = reports[misses(reports) < 0.01]
    assert np.sum(right.t < T + 100) == 20 * 6 and np.sum(right.t >= T + 210) == 18 * 6
    assert len(reports) == len(right)


@pytest.mark.parametrize("pace", [1, 2.5, 0.5])
def test_right_reports_soon_wait_no_more_though_a_recording_is_played_at_another_pace(heard, pace):
    reports, waited_s, _ = heard(lambda *_: {}, pace=pace)
    assert len(reports) == 360 and misses(reports).max() < 0.01 and not waited_s


@pytest.mark.parametrize("vessels", [1, 4])
def test_a_transponder_with_a_stuck_course_goes_by_its_positions(heard, vessels):
    reports, _, _ = heard(lambda vessel, _: {"course": 90 * bool(vessel)}, vessels)
    assert len(reports) == 60 * vessels and misses(reports[reports.t > T + 60]).max() < 0.1
