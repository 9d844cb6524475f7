"""Velocities are held against positions: of slow and of many vessels, in parts, and live."""

import time
from types import SimpleNamespace

import pandas as pd
import pytest
from readers.sentences import T
from readers.traffic import as_file, as_pipe, held, lines_of, sailing

from wakemap.feeder import ages
from wakemap.feeder.courier import Tally
from wakemap.feeder.recorder import Recorder
from wakemap.readers import FileOptions, SourceError, nmea
from wakemap.readers.live import LiveSource


def late(frame):
    return frame.time > frame.time.quantile(0.7)


WRONG = {
    "feet": (lambda: sailing().assign(sog=16.88), "--speed-unit ft/s"),
    "a quarter more": (lambda: sailing().assign(sog=12.7), "1.3 times"),
    "thrice, and swapped": (lambda: sailing().assign(sog=30, cog=0), "3 times"),
    "slow": (lambda: sailing(knots=2, every_s=2).assign(cog=0), "swapped"),
    "busy": (lambda: sailing([90] * 70, every_s=0.04, for_s=40).assign(cog=0), "swapped"),
    "no tracks": (lambda: sailing([80] * 6).assign(cog=10).drop(columns="track"), "East and north"),
    "8 degrees": (lambda: sailing().assign(cog=98), "8 degrees"),
    "later": (
        lambda: sailing(for_s=5000).assign(cog=lambda it: it.cog.mask(late(it), 0)),
        "from 2024-01-31T15:0.*swapped",
    ),
    "signed": (
        lambda: sailing([90] * 12 + [-90] * 5, first_id=367000001),
        "near 270.*--negative-course",
    ),
}


@pytest.mark.parametrize(("make", "cause"), WRONG.values(), ids=WRONG)
def test_what_the_positions_steadily_contradict_is_refused(tmp_path, make, cause):
    with pytest.raises(SourceError, match=cause):
        as_file(tmp_path, make())


@pytest.mark.parametrize(
    "spoil",
    [
        lambda it: it.round(3),
        lambda it: it.round(2),
        lambda it: it.drop(columns="track"),
        lambda it: it.drop(columns="track").sample(300, random_state=0),
        lambda it: held(it, 30),
        lambda it: held(it, 180),
        lambda it: it.assign(cog=it.cog.mask(it.track == 1, 200)),
    ],
)
def test_coarse_positions_or_one_bad_vessel_cost_no_row(tmp_path, spoil):
    frame = spoil(sailing(range(20, 360, 40), for_s=1800))
    assert len(as_file(tmp_path, frame).reports) == len(frame)


def test_a_lost_vessel_that_is_listed_on_is_skipped(tmp_path):
    heard = sailing(every_s=60, for_s=600)
    ghosts = [heard[-6:].assign(time=T + s) for s in range(600, 3000, 60)]
    frame = pd.concat([heard, *ghosts])
    for reports in as_file(tmp_path, frame).reports, as_pipe(lines_of(frame), at_once=4):
        assert reports.t.tolist() == heard.time.tolist()


@pytest.mark.parametrize("knots", [0, 3])
def test_a_verdict_lapses_with_the_target_that_caused_it(knots):
    bad = sailing([90], for_s=60, first_id=99).assign(sog=0)
    frame = pd.concat([sailing(knots=knots, for_s=400), bad]).sort_values("time")
    assert (as_pipe(lines_of(frame), at_once=6).t >= T + 320).sum() == 16 * 6


@pytest.mark.parametrize(("blip_s", "longest_s"), [(30, 13), (13, 46)])
def test_a_target_that_stirs_now_and_then_holds_no_row_for_long(monkeypatch, blip_s, longest_s):
    source = LiveSource("udp://:1", FileOptions(), (), False)
    backlog = SimpleNamespace(on_trial={}, unread=0, spool=lambda _: now_s)
    recorder = Recorder(source, backlog, Tally())
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    monkeypatch.setattr(ages, "uptime_s", lambda: now_s)
    for now_s in (s for s in range(200) if s % 13 < 12):
        row = T + now_s, 5, 54, 0.1 + (now_s % blip_s == 0), 0, 1, False
        source.motion.judge(nmea.to_reports([row]))
        recorder._on_rows([row])
        assert now_s - min(backlog.on_trial, default=now_s) < longest_s


def test_times_that_are_cut_to_the_minute_condemn_no_part_of_a_file(tmp_path):
    north = sailing([0] * 6, every_s=72, for_s=1500, first_id=367000001)
    true = pd.concat([north, sailing([90] * 12, every_s=60, for_s=3000, first_id=368000001)])
    cut = true.assign(time=true.time // 60 * 60).sort_values("time")
    assert len(as_file(tmp_path, cut).reports) == len(true)
