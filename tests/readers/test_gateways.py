"""Live AIS sentences whose velocities their positions contradict."""

import time

import numpy as np
import pytest
from readers.sentences import T, tagged, vdm
from readers.spool import Spool

from wakemap.area import KNOT_M_S, Area
from wakemap.batch import Batch
from wakemap.feeder.courier import Tally
from wakemap.feeder.doubted import Doubted
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.recorder import Recorder
from wakemap.readers import FileOptions
from wakemap.readers.live import LiveSource

EAST_DEG_S = 7.83e-5
"""At ten knots."""
FIRST_S = 12


class Feeder:
    """From datagrams to the batches that would be sent, on a clock that the test sets."""

    def __init__(self, monkeypatch):
        self.now_s, self._sent, self._spool = 0.0, [], Spool()
        for clock in "monotonic", "clock_gettime", "time":
            monkeypatch.setattr(time, clock, lambda *_: T + self.now_s)
        self._source = source = LiveSource("udp://:1", FileOptions(), (), False)
        self._recorder, self._doubted = Recorder(source, self._spool, Tally()), Doubted(source)
        self._lookout = Lookout(Area(), "x", None, source.skipped)

    def hear(self, vessel, s, tag_t=None, **fields):
        """It sails east at ten knots, unless it says otherwise."""
        true = {"lon": -4 + s * EAST_DEG_S, "lat": 53.8 + vessel / 500, "second": s % 60}
        line = tagged(vdm(mmsi=367_000_000 + vessel, **true | fields), tag_t or T + self.now_s)
        self._source.datagram_received(line.encode(), ("127.0.0.1", 1))

    def tick(self, is_ending=False):
        self._recorder.tick()
        entries = [(entry.heard[1], entry) for entry in self._spool.read()]
        parcels = self._doubted.parted(self._lookout.take(entries, [], is_ending))
        for body in (its.body for its in self._doubted.settled(parcels, is_ending)[0]):
            columns = {name: body[name] for name in ("t", "x", "y", "vx", "vy")}
            self._sent.append(columns | {"age_s": T + self.now_s - body["t"]})

    @property
    def sent(self):
        """`age_s` is how long each row waited."""
        return Batch.joined(self._sent)

    @property
    def said(self):
        return " ".join(self._source.skipped.notes.values())


@pytest.fixture
def feeder(monkeypatch):
    return Feeder(monkeypatch)


@pytest.fixture
def heard(feeder):
    """Each vessel `says` what it will. Gives the rows that are sent, their longest wait after the
    first minute, and the warnings."""

    def hear(says, vessels=6, every_s=5, pace=1, reports=60):
        for s in range(0, reports * every_s, every_s):
            feeder.now_s = s / pace
            for vessel in range(vessels):
                feeder.hear(vessel, s, **says(vessel, s))
            feeder.tick()
            if every_s > FIRST_S:
                feeder.now_s += FIRST_S
                feeder.tick()
        sent = feeder.sent
        return sent, sent.age_s[sent.t > T + 60].max(initial=0), feeder.said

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
def test_a_gateway_that_spoils_all_velocities_sends_only_first_reports_before_a_silence(
    heard, fault, cause, every_s
):
    reports, _, said = heard(lambda *_: fault, every_s=every_s, reports=20)
    assert cause in said
    assert reports.t.tolist() == [T] * 6 * (every_s > FIRST_S)
    assert ("first reports were sent" in said) == (every_s > FIRST_S)


@pytest.mark.parametrize("every_s", [30, 60, 180, 300, 420, 600])
@pytest.mark.parametrize("fault", [{"speed": 19.4}, {"speed": 5.1}, {"course": 1.6}])
def test_one_that_is_never_silent_sends_none_however_seldom_vessels_report(feeder, fault, every_s):
    for s in range(0, 4 * every_s, 10):
        feeder.now_s = s
        for vessel in range(6):
            if s % every_s == vessel * every_s // 60 * 10:
                feeder.hear(vessel, s, **fault)
        feeder.hear(9, 0, speed=0, second=s % 60)
        feeder.tick()
    assert "Mend the gateway" in feeder.said and "first reports" not in feeder.said
    assert len(sent := feeder.sent) and not np.hypot(sent.vx, sent.vy).any()


@pytest.mark.parametrize("every_s", [60, 300, 360, 480, 600])
@pytest.mark.parametrize("vessels", [3, 6])
@pytest.mark.parametrize("fault", [{"speed": 19.4}, {"speed": 5.1}, {"course": 1.6}])
def test_nor_does_one_that_is_never_silent_and_goes_wrong_later(feeder, fault, vessels, every_s):
    for s in range(0, 8 * every_s, 10):
        feeder.now_s = s
        for vessel in range(vessels):
            if s % every_s == vessel * every_s // vessels // 10 * 10:
                feeder.hear(vessel, s, **fault if s >= 4 * every_s else {})
        feeder.hear(9, 0, speed=0, second=s % 60)
        feeder.tick()
    sailing = misses(feeder.sent[np.hypot(feeder.sent.vx, feeder.sent.vy) > 0])
    assert len(sailing) == 4 * vessels and sailing.max() < 0.01


@pytest.mark.parametrize("talks_s", [0, 20])
def test_a_lone_first_report_waits_for_a_silence_and_holds_up_no_vessel_at_rest(feeder, talks_s):
    feeder.hear(0, 0)
    for feeder.now_s in range(40):
        if feeder.now_s <= talks_s:
            feeder.hear(1 + feeder.now_s, 0, speed=0)
        feeder.tick()
    sent = feeder.sent
    assert sent.age_s[sent.vx > 0].tolist() == [talks_s + FIRST_S]
    assert sent.age_s[sent.vx == 0].tolist() == [0] * (talks_s + 1)


def test_sentences_that_are_replayed_one_by_one_keep_the_times_of_their_tags(feeder):
    for line in range(100):
        feeder.now_s, s = line / 5, line // 10 * 2
        feeder.hear(line % 10, s, tag_t=T + s)
        feeder.tick()
    assert sorted(feeder.sent.t - T) == [line // 10 * 2 for line in range(100)]


def test_first_reports_go_as_soon_as_any_vessels_step_is_right(feeder):
    for s, vessels in (0, range(3)), (5, [0]), (6, [3]):
        feeder.now_s = s
        for vessel in vessels:
            feeder.hear(vessel, s)
        feeder.tick()
    assert feeder.sent.age_s.tolist() == [5, 5, 5, 0, 0]


def test_a_vessel_that_has_turned_waits_alone_until_another_is_right(feeder):
    for feeder.now_s in range(0, 400, 10):
        if (s := feeder.now_s) % 60 == 0:
            feeder.hear(0, s, course=180 if s == 240 else 90)
        if s % 60 == 50:
            feeder.hear(1, s)
        feeder.hear(2, 0, speed=0, second=s % 60)
        feeder.tick()
    sent = feeder.sent[feeder.sent.t > T + 60]
    assert {t - T: s for t, s in zip(sent.t, sent.age_s, strict=True) if s} == {240: 50}


def test_the_first_reports_of_a_source_that_was_wrong_wait_for_their_next(feeder):
    for vessels, from_s in (range(6), 0), (range(6, 12), 3000):
        for s in range(0, 600, 20):
            feeder.now_s = from_s + s
            for vessel in vessels if s % 60 == 0 else ():
                feeder.hear(vessel, s, speed=19.4)
            feeder.tick()
    assert feeder.sent.t.tolist() == [T] * 6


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
