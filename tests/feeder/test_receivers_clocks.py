"""Several receivers send one lane's AIS to one feeder, and their clocks disagree."""

import time
from dataclasses import replace

import numpy as np
import pytest
from feeder.feeding import accepted
from readers.sentences import T, tagged, vdm
from readers.spool import Spool

from wakemap import model
from wakemap.area import Area
from wakemap.feeder.courier import Tally
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.recorder import Recorder
from wakemap.readers import FileOptions
from wakemap.readers.live import LiveSource

VESSELS, APART_M, EVERY_S = 20, 200, 10


def report(vessel, second):
    lap, north_m = divmod(vessel * APART_M + 5.144 * second, VESSELS * APART_M)
    mmsi, lat = 367000000 + vessel + 100 * int(lap), 53.8 + north_m / 111_300
    return vdm(mmsi=mmsi, lon=-4, lat=lat, speed=10, course=0, second=(T + second) % 60)


@pytest.mark.parametrize("hosts", [3, 1])
@pytest.mark.parametrize("ahead_s", [(0, 25, -40), (0, 45, 90)])
def test_a_lane_has_its_vessels_and_each_report_counts_once(monkeypatch, hosts, ahead_s):
    rng, second, heard, bodies = np.random.default_rng(0), 0, 0, []
    for clock in "monotonic", "clock_gettime", "time":
        monkeypatch.setattr(time, clock, lambda *_: T + second)
    source, spool, learner = (
        LiveSource("udp://:1", FileOptions(), (), False),
        Spool(),
        model.Learner(),
    )
    recorder, lookout = Recorder(source, spool, Tally()), Lookout(Area(), "x", None, source.skipped)
    for second in range(150):
        for vessel in range(-second % EVERY_S, VESSELS, EVERY_S):
            receivers = [its for its in rng.permutation(3).tolist() if rng.random() < 0.8]
            heard += bool(receivers)
            for its in receivers:
                line = tagged(report(vessel, second), T + second + ahead_s[its])
                source.datagram_received(line.encode(), (f"127.0.0.{1 + its % hosts}", its))
        recorder.tick()
        for parcel in lookout.take([(its.heard[1], its) for its in spool.read()], [], False):
            bodies.append(parcel.to_send())
            summary = learner.fold(replace(accepted(bodies[-1]), arrived_t=T + second))
    patterns = model.Fuser().fuse({"a": summary}).during("present").patterns
    assert sum(its.vessels for its in patterns) == pytest.approx(VESSELS, rel=0.1)
    assert sum(len(body["t"]) for body in bodies) == heard


def test_a_fast_replay_of_such_receivers_keeps_its_hours():
    source = LiveSource("udp://:1", FileOptions(), (), False)
    for second in range(0, 3600, 10):
        for its in range(2):
            line = tagged(report(0, second), T + second + 20 * its)
            source.datagram_received(line.encode(), ("127.0.0.1", its))
    assert [row[0] - T for row in source.take()] == pytest.approx([*range(0, 3600, 10)], abs=40)
