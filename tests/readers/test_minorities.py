"""Files in which only some rows are wrong, or that are too small for a median."""

import numpy as np
import pandas as pd
import pytest
from readers.sentences import T
from readers.traffic import as_file, sailing

from wakemap.readers import SourceError
from wakemap.readers.tracks import DEGREE_M


def between_reports(course, wraps_at, vessels=6):
    """Each row's course lies between those of two reports, taken as plain numbers."""
    rng, frame = np.random.default_rng(0), sailing([course] * vessels, every_s=60, for_s=6000)
    ends = (course + rng.normal(0, 2, (2, len(frame))) - wraps_at) % 360 + wraps_at
    return frame.assign(cog=(ends[0] + rng.random(len(frame)) * (ends[1] - ends[0])) % 360)


@pytest.mark.parametrize("vessels", [1, 6])
@pytest.mark.parametrize(("course", "wraps_at", "way"), [(0, 0, "north"), (180, -180, "south")])
def test_courses_that_were_interpolated_the_long_way_are_refused(
    tmp_path, course, wraps_at, way, vessels
):
    others = sailing(range(30, 150, 2), every_s=60, for_s=6000, first_id=100)[
        : 6000 * (vessels > 1)
    ]
    frame = pd.concat([between_reports(course, wraps_at, vessels), others])
    with pytest.raises(SourceError, match=f"sail {way}.*interpolated.*--positions-only"):
        as_file(tmp_path, frame)
    short_way = between_reports(course, wraps_at + 90, vessels)
    assert len(as_file(tmp_path, short_way).reports) == len(short_way)


def test_a_course_of_0_for_none_in_a_sixth_of_the_rows_is_refused(tmp_path):
    frame = sailing(range(80, 290, 30), every_s=60, for_s=3000)
    with pytest.raises(SourceError, match="of the rows, the course is over 45 degrees"):
        as_file(tmp_path, frame.assign(cog=frame.cog.mask(frame.index % 6 == 0, 0)))


def small(rows=6, every_s=30):
    return sailing([70] * 3, every_s=every_s, for_s=rows * every_s).eval("time = time + track")


SMALL = {
    "each speed in its own way": small().eval("sog = 10 + 10 * track"),
    "two speeds of three": small().eval("sog = 10 * track"),
    "one speed of three": small().eval("sog = 10 + 20 * (track == 2)"),
    "two rows each": small(2, 90).eval("sog = 10 + 10 * track"),
    "courses": small().eval("cog = 70 + 60 * track"),
    "times that run slow": small(every_s=300).eval(f"time = {T} + (time - {T}) / 10"),
    "brief tracks": sailing([70] * 40, every_s=2, for_s=10).assign(cog=250),
}


@pytest.mark.parametrize("frame", SMALL.values(), ids=SMALL)
def test_a_small_file_that_its_positions_contradict_is_refused(tmp_path, frame):
    with pytest.raises(SourceError, match="positions"):
        as_file(tmp_path, frame)


def test_a_noisy_radar_whose_courses_are_far_off_is_refused(tmp_path):
    frame = sailing().assign(cog=180)
    frame[["lon", "lat"]] += np.random.default_rng(0).normal(0, 15, (len(frame), 2)) / DEGREE_M
    with pytest.raises(SourceError, match="courses"):
        as_file(tmp_path, frame)


@pytest.mark.parametrize("noise_m", [0, 10, 30])
@pytest.mark.parametrize("every_s", [2, 10, 60])
def test_noise_refuses_no_small_file(tmp_path, noise_m, every_s):
    rng = np.random.default_rng(every_s + noise_m)
    for rows in 2, 3, 4, 6, 12:
        frame = sailing(rng.uniform(0, 360, 4), rng.uniform(2, 20), every_s, rows * every_s)
        frame[["lon", "lat"]] += rng.normal(0, noise_m, (len(frame), 2)) / DEGREE_M
        assert len(as_file(tmp_path, frame).reports) == len(frame)
