"""A radar on a craft that moves and turns, and tells of that rightly or wrongly."""

import cmath
import math
import time

import numpy as np
import pytest
from readers.sentences import T, framed, vdm

from wakemap.area import KNOT_M_S
from wakemap.readers import FileOptions, SourceError, read_file
from wakemap.readers.live import LiveSource
from wakemap.readers.own import GEOD

TARGET_M, TARGET_M_S = 900 + 1200j, 3 - 2j


def course_deg(way):
    return (90 - math.degrees(cmath.phase(way))) % 360


def place(at_m):
    return GEOD.fwd(5, 54, course_deg(at_m), abs(at_m))[:2]


def flight(course=300, turn=0, late_s=0, said=lambda kn, deg: (kn, deg), relative="vectors", **odd):
    """At 15 m/s for a minute. The radar gives its target every 3 s, `late_s` after it saw it."""
    degrees = course + turn * np.arange(62)
    ways = 15j * np.exp(-1j * np.radians(degrees))
    path = np.r_[0, np.cumsum((ways[1:] + ways[:-1]) / 2)]
    lines = []
    for s in range(60):
        lon, lat = place(path[s] + odd.get("jump_m", 0) * (s >= 30))
        fix = f"{int(lat)}{lat % 1 * 60:08.5f},N,{int(lon):03}{lon % 1 * 60:08.5f},E"
        motion = "{:.2f},{:.2f}".format(*said(15 / KNOT_M_S, degrees[s] % 360))
        lines.append(f"GPRMC,{clock(s)},A,{fix},{motion},310124,,,A")
        for part in np.arange(0, 1, 1 / odd.get("hertz", 1)):
            lines.append(odd.get("gyro", "HEHDT,{:.2f},T").format((degrees[s] + turn * part) % 360))
        if (seen := s - late_s) >= 0 and seen % 3 == 0:
            to_m, way = TARGET_M + TARGET_M_S * seen - path[seen], TARGET_M_S
            bearing, vector = f"{course_deg(to_m):.2f},T", "R"
            if relative == "vectors":
                way -= ways[seen]
            else:
                bearing, vector = f"{(course_deg(to_m) - degrees[seen]) % 360:.2f},R", "T"
            motion = f"{abs(way) / KNOT_M_S:.2f},{course_deg(way):.2f},{vector}"
            lines.append(
                f"RATTM,01,{abs(to_m) / 1852:.4f},{bearing},{motion},,,N,,T,,{clock(seen)},A"
            )
    return [framed(line) + "\n" for line in lines]


def clock(s):
    return time.strftime("%H%M%S.00", time.gmtime(T + s))


@pytest.fixture
def read(tmp_path):
    def read(lines):
        (tmp_path / "log").write_text("".join(lines))
        return read_file(tmp_path / "log")

    return read


def heard(lines):
    source = LiveSource("udp://:10110", FileOptions(), (), False)
    for line in lines:
        source.datagram_received(line.encode(), ("127.0.0.1", 1))
    return source


@pytest.mark.parametrize(
    "how",
    [
        {"turn": 6, "late_s": 2, "relative": "bearings"},
        {"turn": -20, "late_s": 4, "relative": "bearings"},
        {"turn": 6, "late_s": 2, "relative": "bearings", "hertz": 10},
        {"turn": 6, "late_s": 3},
        {"relative": "bearings", "gyro": "PASHR,000000.00,{:.2f},T,+1.2,-3.4,+0.0,0,0,0,1,1"},
        {"said": lambda kn, deg: (kn, deg - 360)},
    ],
)
def test_a_target_is_placed_by_the_craft_as_it_was_when_the_radar_saw_it(read, how):
    r = read(lines := flight(**how)).reports
    for rows in np.c_[r.t, r.east, r.north, r.vx, r.vy], np.array(heard(lines).take())[:, :5]:
        assert len(rows) >= 19
        for t, lon, lat, vx, vy in rows:
            assert GEOD.inv(lon, lat, *place(TARGET_M + TARGET_M_S * (t - T)))[2] < 10
            assert abs(complex(vx, vy) - TARGET_M_S) < 0.1


def test_a_heading_that_falls_silent_in_a_turn_is_not_used(read):
    lines = flight(turn=6, relative="bearings")
    reading = read([line for n, line in enumerate(lines) if n < 20 or "HDT" not in line])
    assert reading.reports.t.max() <= T + 9


@pytest.mark.parametrize(
    "said",
    [
        lambda kn, deg: (kn, (90 - deg) % 360),
        lambda kn, deg: (kn, deg + 20),
        lambda kn, deg: (kn, math.radians(deg)),
        lambda kn, deg: (kn * KNOT_M_S, deg),
        lambda kn, deg: (0, 0),
    ],
)
def test_an_own_motion_that_the_positions_contradict_gives_no_target_its_velocity(read, said):
    with pytest.raises(SourceError, match="own course and positions disagree"):
        read(lines := flight(said=said))
    source = heard(lines)
    assert len(source.take()) <= 2 and "GPRMC" in str(source.skipped.notes)
    assert read([*lines, vdm()]).reports.ais.tolist() == [True]
    assert len(read(flight(said=said, relative="bearings")).reports) == 20


def test_one_jump_of_the_fix_is_no_contradiction(read):
    assert len(read(flight(jump_m=80)).reports) == 20


def test_the_crafts_own_positions_are_handed_over_once_a_second(read):
    lines = [line for line in flight(course=90) for _ in range(1 + ("RMC" in line))]
    source = heard(lines)
    for positions in read(lines).positions, np.array(source.take_positions()):
        assert (positions[:, 0] - T).tolist() == list(range(60))
        assert positions[-1, 1:] == pytest.approx(place(59 * 15), abs=1e-6)
    assert source.take_positions() == [] and source.radar_runs
