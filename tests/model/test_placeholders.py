"""A tracker may give one id to all the plots that it has put on no track."""

from dataclasses import replace

import numpy as np
import pytest
from passages import START_T, Fleet, batch_of, cut, in_order, lane
from regular_traffic import vessels

from wakemap import model
from wakemap.batch import Disc, Watch
from wakemap.lab.sums import RowSums

HERE, PLACEHOLDER = 9000 + 9000j, 9999


def plots(every_s, in_scans=True, breadth=1, length_m=2600, scans=150):
    rng, seconds = np.random.default_rng(every_s), scans * every_s
    hours, an_hour = (-0.2, seconds / 3600), 130_000 / length_m
    rows = in_order(lane(rng, HERE, 6, hours, every_s, an_hour=an_hour, length_m=length_m))
    rows[:, 2] = HERE.imag + breadth * (rows[:, 2] - HERE.imag)
    if in_scans:
        rows[:, 1] -= 6 * (rows[:, 0] % every_s)
        rows[:, 0] -= rows[:, 0] % every_s
    return rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + seconds)]


def untracked(rows, share=0.3):
    chosen = np.random.default_rng(0).random(len(rows)) < share
    return np.c_[rows[:, :5], np.where(chosen, PLACEHOLDER, rows[:, 5])]


def read(batches, every_s=0):
    """With `every_s`, each batch is a scan that states its watch."""
    fleet = Fleet()
    for rows in batches:
        watch = Watch(rows[-1, 0], every_s, Disc(HERE.real, HERE.imag, 2000)) if every_s else None
        fleet.add("craft", replace(batch_of(rows), watch=watch))
    return vessels(fleet.map("all"))


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize(("every_s", "share"), [(1, 0.3), (12, 0.3), (2, 0.8), (2, 1)])
def test_plots_with_a_placeholder_add_no_vessels(every_s, share, stated):
    rows = plots(every_s)
    found = read(cut(untracked(rows, share), every_s), every_s * stated)
    assert found == pytest.approx(len(rows) / 150, rel=0.04)


def test_a_rare_placeholder_in_thin_traffic_shows_itself_within_fifty_scans():
    rows = plots(3)
    excess_s = [
        model.totals(marked).cells[0] - model.totals(plain).cells[0]
        for marked, plain in zip(
            *(
                map(model.Learner().fold, map(batch_of, cut(own, 3)))
                for own in (untracked(rows, 0.1), rows)
            ),
            strict=True,
        )
    ]
    assert excess_s[-1] == pytest.approx(excess_s[50], abs=20)


@pytest.mark.parametrize(
    ("shape", "span_s"),
    [
        ({"in_scans": False}, 2),
        ({"in_scans": False}, 0.2),
        ({"in_scans": False}, 60),
        ({"breadth": 0}, 2),
        ({"breadth": 0.5, "length_m": 300}, 2),
    ],
    ids=["own times", "plot by plot", "long batches", "on one line", "in a small water"],
)
def test_nor_do_they_however_they_come(shape, span_s):
    rows = plots(2, **shape)
    assert read(cut(untracked(rows), span_s)) == pytest.approx(read(cut(rows, span_s)), rel=0.05)


def test_false_returns_with_a_placeholder_are_no_vessels():
    rows, rng = plots(2), np.random.default_rng(0)
    false = rows[rng.random(len(rows)) < 0.43]
    false[:, 1:5] = rng.normal((9000, 9000, 0, 0), (500, 500, 4, 4), (len(false), 4))
    found = read(cut(in_order(rows, untracked(false, 1)), 2), 2)
    assert found == pytest.approx(len(rows) / 150, rel=0.04)


def test_many_of_them_in_a_scan_that_comes_in_parts_stop_no_clock():
    learner, ids = model.Learner(), np.arange(80)
    for second in range(20):
        columns = START_T + second, 8000 + 6 * second, 5000 + 100 * ids, 6, 0, ids
        for part in np.split(untracked(np.transpose(np.broadcast_arrays(*columns)), 0.6), 2):
            fine = learner.fold(batch_of(part))
    assert model.sector(fine).last_t == START_T + 19


def test_a_vessel_keeps_its_id_through_a_glitch_and_a_turn_within_a_coarse_time():
    t = np.arange(0, 1200, 10.0)
    place, velocity = HERE + 500 * np.exp(t / 80 * 1j), 6.25j * np.exp(t / 80 * 1j)
    place[t == 600] += 5000
    columns = START_T + t - t % 60 * (t > 700), place.real, place.imag, velocity.real, velocity.imag
    learner, sums = model.Learner(), RowSums()
    for n, rows in enumerate(cut(np.transpose([*columns, 0 * t + 7]), 60), 1):
        sums.add("craft", n, batch_of(rows))
        fine = learner.fold(batch_of(rows))
    assert sums.expected().problems(model.totals(fine)) == []
