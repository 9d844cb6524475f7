"""Tables that are still misread. Where they cannot be read rightly, a refusal would do."""

from contextlib import suppress

import numpy as np
from open_bugs import known, require
from readers.sentences import T, vdm
from readers.test_coarse_tracks import bare, misses
from readers.traffic import as_file, as_pipe, held, lines_of, sailing

from wakemap.readers import SourceError
from wakemap.readers.tracks import DEGREE_M


@known("a pipe's rows are known by their places, so they are not moved")
def test_a_live_tables_held_rows_are_carried_on():
    true = sailing([90], every_s=10, for_s=900)
    r = as_pipe(lines_of(bare(held(true, 40))))
    r = r[r.t > T + 120]
    behind_m = abs(np.interp(r.t, true.time, true.lon) - r.east).max() * DEGREE_M
    require(behind_m < 160)
    assert behind_m < 20


@known("velocities are checked for the table as a whole")
def test_one_vessel_with_a_reversed_course_among_right_ones_is_not_taken(tmp_path):
    frame = sailing([90] * 12)
    frame.loc[frame.track == 1, "cog"] = 270
    with suppress(SourceError):
        assert misses(as_file(tmp_path, frame).reports, 90).max() < 0.1


@known("speeds are checked only along tracks")
def test_speeds_in_another_unit_are_not_taken_from_a_table_without_tracks(tmp_path):
    frame = sailing([90]).drop(columns="track").assign(sog=18.52)
    with suppress(SourceError):
        assert misses(as_file(tmp_path, frame).reports, 90).max() < 0.1


@known("a leap of so few vessels only draws a warning")
def test_two_vessels_leap_to_summer_time_is_not_taken(tmp_path):
    frame = sailing([90] * 2, for_s=600)
    frame.loc[frame.time >= T + 300, "time"] += 3600
    with suppress(SourceError):
        assert np.ptp(as_file(tmp_path, frame).reports.t) < 600


@known("a clock that stops for a while only draws a warning")
def test_rows_of_a_stopped_clock_are_not_taken_at_its_time(tmp_path):
    true = sailing(for_s=600)
    with suppress(SourceError):
        r = as_file(tmp_path, true.assign(time=true.time.clip(upper=T + 450))).reports
        assert abs(np.interp(r.east, true.lon, true.time) - r.t).max() < 10


@known("a pipe's first sentence settles its kind for good")
def test_a_pipes_table_is_read_after_a_stray_sentence():
    lines = lines_of(sailing())
    require(rows := len(as_pipe(lines)))
    with suppress(SourceError):
        assert len(as_pipe([vdm(), *lines])) == rows


@known("small numbers in a column named t pass for seconds")
def test_milliseconds_from_zero_are_not_taken_for_seconds(tmp_path):
    frame = bare(sailing([90], every_s=0.5, for_s=100))
    frame = frame.assign(t=1000 * (frame.time - T)).drop(columns="time")
    with suppress(SourceError):
        assert misses(as_file(tmp_path, frame).reports, 90).max() < 0.1
