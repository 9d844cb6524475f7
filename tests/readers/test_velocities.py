"""Velocities that a tracker writes wrongly, or not at all."""

import numpy as np
import pytest
from readers.sentences import T

from wakemap.readers import FileOptions, Skipped, SourceError, TableOptions, read_file
from wakemap.readers.live_table import LiveTable
from wakemap.readers.tracks import DEGREE_M
from wakemap.readers.velocities import TOO_SHORT

WAYS = np.array([2 + 3.5j, -1.4 - 3j, 6 - 1j])


def table(said=None, times=range(0, 100, 2), noise_m=0, lon=5, moved=lambda t, track: 0):
    rng = np.random.default_rng(0)
    lines = ["time,track,lon,lat" + ",vx,vy" * bool(said)]
    for t in times:
        for track, way in enumerate(WAYS):
            at = (way * t + noise_m * complex(*rng.normal(size=2)) + moved(t, track)) / DEGREE_M
            lines.append(f"{T + t},{track},{(lon + at.real + 180) % 360 - 180:.7f},{at.imag:.7f}")
            lines[-1] += f",{said(way).real:.3f},{said(way).imag:.3f}" if said else ""
    return lines


@pytest.fixture
def read(tmp_path):
    def read(lines, **options):
        (tmp_path / "a.csv").write_text("\n".join(lines))
        return read_file(tmp_path / "a.csv", None, FileOptions(TableOptions(**options)))

    return read


def piped(lines, skipped):
    """Rows wait for the end of a trial, as they do in a feed's backlog."""
    live, waiting, rows = LiveTable(TableOptions(), skipped), [], []
    for line in lines:
        waiting += live.rows([line])
        if not live.motion.trial_s:
            rows, waiting = rows + live.motion.upheld(waiting), []
    return np.array(rows)


def misses(reports):
    return abs(reports.vx + 1j * reports.vy - WAYS[reports.track])


@pytest.mark.parametrize(
    ("said", "cause"),
    [
        (lambda v: 1j * v.conj(), "East and north are swapped"),
        (lambda v: v.conj(), "North and south are swapped"),
        (lambda v: -v.conj(), "East and west are swapped"),
        (
            lambda v: abs(v) * 1j * np.exp(-1j * np.radians(np.angle(1j / v) % (2 * np.pi))),
            "radians",
        ),
        (lambda v: v * np.exp(0.21j), "12 degrees from"),
        (lambda v: abs(v) * 1j, "degrees from"),
        (lambda v: 0j, "speeds are 0"),
        (lambda v: v * (v.real < 5), "speeds are 0"),
    ],
)
def test_what_the_positions_contradict_is_refused_with_a_way_out(read, said, cause):
    with pytest.raises(SourceError, match=f"{cause}.*--positions-only"):
        read(lines := table(said))
    assert misses(read(lines, positions_only=True).reports).max() < 0.02
    assert not len(piped(lines, skipped := Skipped()))
    assert cause in str(skipped.notes)


def test_right_velocities_pass_beside_noisy_positions(read):
    assert len(read(lines := table(lambda v: v, noise_m=15)).reports) == 150
    assert len(piped(lines, Skipped())) == 150


@pytest.mark.parametrize(
    "how",
    [{}, {"times": range(0, 900, 180)}, {"lon": 179.999}, {"moved": lambda t, _: 300 * (t > 50)}],
)
def test_positions_alone_give_velocities(read, how):
    reports = read(lines := table(**how)).reports
    assert len(reports) == len(lines) - 1
    assert abs(reports.vx + 1j * reports.vy - WAYS[reports.track % 4]).max() < 0.02


def test_a_cameras_noise_is_averaged_out_over_the_parts_of_a_long_file(read):
    reading = read(table(times=np.arange(0, 1200, 0.1), noise_m=5))
    assert len(reading.reports) == 36_000 and len(list(reading.parts())) > 1
    assert misses(reading.reports).max() < 4 and np.median(misses(reading.reports)) < 0.15


def test_a_live_track_gives_velocities_once_it_is_long_enough():
    rows = piped(table(times=range(30)), skipped := Skipped())
    assert skipped.counts == {TOO_SHORT: 12} and len(rows) == 78
    assert abs(rows[:, 3] + 1j * rows[:, 4] - WAYS[rows[:, 5].astype(int)]).max() < 0.02


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        (table(times=[0]), TOO_SHORT),
        (["time,lon,lat", f"{T},5,54"], "--positions-only --column track=NAME"),
        (["time,track,x,y", f"{T},1,640,480"], "pixels"),
        (["time,track,lon,lat", f"{T},1,50225300,540023400"], "1e-7 degree"),
    ],
)
def test_positions_that_cannot_give_velocities_are_refused(read, lines, cause):
    with pytest.raises(SourceError, match=cause):
        read(lines)
