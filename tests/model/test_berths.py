"""Cells name the places where voyages end and others begin, and no others."""

import numpy as np
import pytest
from passages import Fleet, batch_of, cut, in_order, lane

from wakemap import model
from wakemap.batch import Disc
from wakemap.model.publish import body as bodies

MIDDLE = 9000 + 9000j


def traffic(seed):
    return lane(np.random.default_rng(seed), MIDDLE, 6, (0, 3), length_m=6000)


def between_berths(gap_m):
    west, east = traffic(0), traffic(1)
    return in_order(west[west[:, 1] < MIDDLE.real], east[east[:, 1] > MIDDLE.real + gap_m])


def named(body):
    cells = bodies.read(body).cells
    return cells.mean[cells.ninths > 0, 0]


@pytest.mark.parametrize("gap_m", [0, 100])
def test_only_the_cells_at_berths_name_them_also_in_a_coarse_body_and_a_resumed_one(gap_m):
    fleet = Fleet().fold("craft", *cut(between_berths(gap_m), 300))
    resumed = model.Learner.resume(fleet.fine["craft"]).fold(batch_of(traffic(2)[:5]))
    for body in fleet.fine["craft"], fleet.coarse["craft"], resumed:
        assert len(x := named(body)) and abs(x - MIDDLE.real).max() < 1024
        assert model.patch(b"", model.diff(b"", body)) == body
        assert not bodies.read(body).cells.dormant.any()


def test_a_radar_that_changes_ids_in_a_fairway_names_none():
    rows = in_order(traffic(0))
    rows[:, 5] += rows[:, 1] // 1500
    assert not len(named(Fleet().fold("craft", *cut(rows)).fine["craft"]))


def test_nor_does_one_whose_positions_scatter_by_more_than_a_scan_shows():
    rng = np.random.default_rng(0)
    rows = lane(rng, MIDDLE, 6, (0, 0.3), every_s=1, an_hour=100)
    rows[:, 1:3] += rng.normal(0, 25, (len(rows), 2))
    assert not len(named(Fleet().fold("craft", *cut(in_order(rows))).fine["craft"]))


def test_nor_does_a_patrol_whose_vessels_come_into_sight_and_leave_it():
    rows, fleet = in_order(traffic(0)), Fleet()
    for t in np.arange(rows[0, 0], rows[-1, 0], 20):
        at = MIDDLE + 2500 * np.sin(t / 200)
        seen = rows[(t <= rows[:, 0]) & (rows[:, 0] < t + 20)]
        seen = seen[abs(seen[:, 1] + 1j * seen[:, 2] - at) < 800]
        fleet.watch("craft", seen, t + 20, 20, Disc(at.real, at.imag, 800))
    assert not len(named(fleet.fine["craft"]))
