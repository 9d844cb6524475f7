"""A steady lane reads the same, however its sensor truthfully describes it."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs
from passages import START_T, Fleet

from wakemap.batch import Batch, Disc, Squares, Watch

VESSELS, SPEED, MIDDLE = 20, 5.0, 20_000 + 20_000j


def scans(count, every_s, length_m=2850, seed=260_430, middle=MIDDLE):
    rng, water = np.random.default_rng(seed), Disc(middle.real, middle.imag, length_m / 2 + 100)
    for t in START_T + 1.0 * every_s * np.arange(count):
        laps, along = np.divmod(length_m * np.arange(VESSELS) / VESSELS + SPEED * t, length_m)
        track = (np.arange(VESSELS) + VESSELS * laps).astype(np.int64)
        z, v = (rng.normal(size=(2, VESSELS, 2)) @ (1, 1j)) * [[3], [0.1]]
        z, v = z + middle + along - length_m / 2 + 40j * np.sin(2.4 * track), v + SPEED
        watch = Watch(float(t), every_s, water)
        yield Batch(np.full(VESSELS, t), z.real, z.imag, v.real, v.imag, track, watch)


def said(batch, **watch):
    return replace(batch, watch=structs.replace(batch.watch, **watch))


def dated(batch, t):
    return said(replace(batch, t=np.full(len(batch), t)), t=float(t))


def patterns(*streams):
    fleet = Fleet()
    for name, batches in enumerate(streams):
        for batch in batches:
            fleet.add(str(name), batch)
    return fleet.map("all").patterns


def vessels(*streams):
    return sum(its.vessels for its in patterns(*streams))


@pytest.mark.long
@pytest.mark.parametrize("ids", [False, True])
@pytest.mark.parametrize(("every_s", "tick_s"), [(5, 10), (5, 60), (5, 128), (3, 10)])
def test_times_that_are_coarser_than_scans(every_s, tick_s, ids):
    batches = (dated(its, its.t[0] // tick_s * tick_s) for its in scans(180, every_s))
    found = vessels(its if ids else replace(its, track=None) for its in batches)
    assert found == pytest.approx(VESSELS, rel=0.12)


def test_the_parts_of_a_scan_keep_its_time_after_as_many_lost_scans():
    fleet = Fleet()
    for number, scan in enumerate(scans(12, 1)):
        for part in range(3) if number not in (4, 5) else ():
            fleet.add("craft", scan[part::3])
    assert fleet.learners["craft"].seen.batch.watch == scan.watch


@pytest.mark.parametrize("cut", [6, 11])
def test_a_watch_in_two_parts_does_not_fill_a_pause_as_long_as_itself(cut):
    fleet, every = Fleet(), [*scans(96, 5)]
    for minute in (every[first : first + 12] for first in range(0, 96, 24)):
        watch = structs.replace(minute[-1].watch, seconds=60)
        for part in minute[:cut], minute[cut:]:
            fleet.add("craft", replace(Batch.joined([its.columns() for its in part]), watch=watch))
            assert fleet.learners["craft"].seen.batch.watch == watch


@pytest.mark.parametrize("radars", [0, 1])
def test_pictures_of_no_seconds(radars):
    camera = (said(its, seconds=0) for its in scans(60, 5, seed=260_431))
    assert vessels(camera, *[scans(60, 5)] * radars) == pytest.approx(VESSELS, rel=0.1)


def test_rows_that_stand_for_six_hours():
    batches = (replace(its, seconds=np.full(VESSELS, 21_600.0)) for its in scans(20, 21_600))
    assert vessels(batches) == pytest.approx(VESSELS, rel=0.1)


def reports(every_s, hours):
    """Each vessel has its own phase, and a batch has ten minutes."""
    rows = [*scans(hours * 3600 * 10 // every_s, every_s // 10, 20_000)]
    rows = Batch.joined([its[its.track % 10 == n % 10].columns() for n, its in enumerate(rows)])
    for t in START_T + 600 * np.arange(1.0, 6 * hours + 1):
        watch = Watch(float(t), 600, Disc(20_000, 20_000, 10_100), ais=True)
        yield replace(rows[(t - 600 <= rows.t) & (rows.t < t)], watch=watch)


@pytest.mark.parametrize("every_s", [900, 1500])
def test_reports_that_are_too_far_apart_for_a_track(every_s):
    assert vessels(reports(every_s, 10)) == pytest.approx(VESSELS, rel=0.15)


def test_a_vessel_that_comes_by_now_and_then_does_not_stand_for_its_absence():
    fleet = Fleet()
    for batch in reports(900, 2):
        fleet.add("craft", replace(batch, x=20_000 + batch.x % 300))
    assert fleet.learners["craft"].seen.batch.seconds.max() < 120


@pytest.mark.long
def test_the_most_squares_that_a_watch_may_have():
    water = Squares(*map(tuple, (np.mgrid[:128, :128].reshape(2, -1) - 45).tolist()))
    batches = (said(its, water=water, ais=True) for its in scans(10, 30))
    assert vessels(batches) == pytest.approx(VESSELS, rel=0.1)


@pytest.mark.parametrize("ahead_s", [86_400, 3600, 30 - START_T])
@pytest.mark.parametrize("has_watch", [False, True])
def test_a_first_scan_on_a_wrong_clock_does_not_date_the_rest(ahead_s, has_watch):
    first, *rest = (replace(its, arrived_t=its.t[0] + 0.1) for its in scans(40, 1))
    batches = dated(first, first.t[0] + ahead_s), *rest
    (lane,) = patterns(its if has_watch else replace(its, watch=None) for its in batches)
    assert lane.last_seen == pytest.approx(START_T + 39, abs=60)


def test_empty_pictures_watch_too():
    batches = (said(its, seconds=0) for its in scans(80, 5))
    found = vessels(its if n < 40 else Batch.empty(its.watch) for n, its in enumerate(batches))
    assert found == pytest.approx(VESSELS / 2, rel=0.1)


def test_vessels_that_cross_a_small_water_in_one_or_two_scans_are_no_false_plots():
    fleet, water, every = Fleet(), Disc(20_000, 20_000, 250), [*scans(120, 60, 3011)]
    for pair in zip(every[::2], every[1::2], strict=True):
        rows = Batch.joined([its[abs(its.x - 20_000) < 240].columns() for its in pair])
        fleet.add("craft", replace(rows, watch=Watch(pair[1].watch.t, 120, water)))
        assert fleet.learners["craft"].seen.is_traffic.all()
