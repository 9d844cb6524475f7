"""What batches say was watched: by a live source, and by a file."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
import shapely
from client.scripted import ScriptedCraft, serving
from feeder.feeding import finish, write_table
from msgspec import msgpack, structs
from passages import Fleet
from readers.sentences import T

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.feeder import ages, shapes, watches
from wakemap.feeder.backlog import Entry
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.parcel import Parcel, encoded
from wakemap.lab.worlds.estuary import Estuary
from wakemap.model.settings.present import NOISE_M
from wakemap.node.writing import batches
from wakemap.readers import Skipped
from wakemap.readers.sectors import Sectors

AREA = Area()
HERE = -4.0, 53.8


def accepted(body):
    return batches.read(msgpack.decode(encoded(body)), AREA, 200)


def live(seconds, rows, position=lambda s: HERE, range_m=None, silent_s=lambda s: 0.0):
    """The batches of a source whose last second is now, as a craft reads them."""
    lookout, began_s, parcels = (
        Lookout(AREA, "x", range_m, Skipped()),
        ages.uptime_s() - seconds,
        [],
    )
    for s in range(seconds):
        entry = Entry((0, 0, 0), rows(s), position(s), silent_s(s))
        parcels += lookout.take([(began_s + s, entry)], [], False)
    return [accepted(parcel.to_send()) for parcel in parcels]


def ships(t, count=5, is_ais=True, east=0.0):
    return [
        (T + t, -4 + east, 53.8 + v / 500, 1.0, 0.0, 367000000 + v, is_ais) for v in range(count)
    ]


def watched_s(found):
    return sum(batch.watch.seconds for batch in found)


def vessels(found):
    return sum(batch.seconds.sum() for batch in found if len(batch)) / watched_s(found)


def test_a_radar_watches_its_stated_range_about_the_craft_with_no_target():
    found = live(100, lambda s: [], lambda s: (-4 + s * 2e-4, 53.8), range_m=1800)
    assert watched_s(found) == pytest.approx(100, abs=10)
    assert {(len(batch), batch.watch.water.range_m) for batch in found} == {(0, 1800)}
    assert np.diff([batch.watch.water.x for batch in found]) == pytest.approx(131.7, rel=0.01)


def test_a_radar_without_a_range_watches_as_far_as_its_targets_have_shown():
    found = live(200, lambda s: ships(s, 2, False, east=0.03) if s < 50 else [])
    assert watched_s(found) == pytest.approx(200, abs=10)
    assert found[-1].watch.water.range_m == pytest.approx(2000, abs=50)


def test_a_tracker_without_a_position_watches_the_hull_of_its_targets():
    *_, last = live(30, lambda s: ships(s, 5, False, s * 1e-4), lambda s: None)
    water = shapely.Polygon(zip(last.watch.water.x, last.watch.water.y, strict=True))
    assert shapely.contains_xy(water, last.x, last.y).all()
    assert water.area < 2e6


@pytest.mark.parametrize("is_ais", [True, False])
@pytest.mark.parametrize(
    ("count", "silent_s", "seconds"), [(2, 0, 900), (5, 0, 100), (2, 500, 100)]
)
def test_a_silence_is_empty_water_unless_many_vessels_or_all_lines_stop(
    is_ais, count, silent_s, seconds
):
    found = live(
        900,
        lambda s: ships(s, count, is_ais) if s < 100 else [],
        silent_s=lambda s: silent_s * (s >= 100),
    )
    assert watched_s(found) == pytest.approx(seconds, abs=10)


def test_a_radar_and_a_receiver_are_two_sources():
    found = live(20, lambda s: ships(s) + ships(s, 3, False))
    kinds = {(b.watch.source, b.watch.ais, type(b.watch.water) is Disc, len(b)) for b in found}
    assert kinds == {("ais x", True, False, 5), ("guessed radar x", False, True, 3)}


@pytest.mark.parametrize(
    "rows",
    [
        lambda s: ships(s) if s % 60 == 0 else [],
        lambda s: ships(s + 3600 * (s > 300)),
        lambda s: ships(s - 3600 * (s > 300)),
        lambda s: [] if 200 < s < 500 else ships(s),
        lambda s: (
            [row for t in range(201, 261) for row in ships(t)]
            if s == 260
            else []
            if 200 < s < 260
            else ships(s)
        ),
        lambda s: [row for t in range(20 * s, 20 * s + 20, 10) for row in ships(t)],
        lambda s: ships(s - 30 * (s % 2)),
        lambda s: ships(s - 86_400 * (s % 2)),
        lambda s: ships(s + 60 * (s > 300)),
    ],
    ids=[
        "scans",
        "clock on",
        "clock back",
        "outage",
        "stalled link",
        "replay",
        "two clocks",
        "two dates",
        "clock a minute on",
    ],
)
def test_vessel_time_and_watched_time_keep_step(rows):
    assert vessels(live(601, rows)) == pytest.approx(5, rel=0.03)


@pytest.mark.parametrize("every_s", [1, 3, 10])
@pytest.mark.parametrize("tick_s", [0.05, 0.9])
def test_a_short_run_of_vessels_that_report_together_is_right_after_each_batch(every_s, tick_s):
    """It may be killed, or give its water up, after any of them."""
    lookout, found = Lookout(AREA, "x", None, Skipped()), []
    for s in range(0, 4 * every_s, every_s):
        entries = [(s, Entry((0, 0, 0), ships(s, 8))), (s + tick_s, Entry((0, 0, 0)))]
        found += [accepted(parcel.to_send()) for parcel in lookout.take(entries, [], False)]
        assert vessels(found) == pytest.approx(8, rel=0.01)


def test_a_replays_rows_keep_their_own_times():
    found = live(20, lambda s: ships(60 * s))
    assert {(batch.age_s, batch.watch.age_s) for batch in found[1:]} == {(None, None)}


def test_an_autopilots_list_of_old_reports_is_neither_a_replay_nor_watched_time():
    moored = [(T - 170 + 30 * v, -4, 53.79, 0.0, 0.0, 368000000 + v, True) for v in range(6)]
    found = live(60, lambda s: ships(s) if s else moored)
    assert all(batch.watch.age_s is not None for batch in found)
    assert watched_s(found) == pytest.approx(60, abs=1)


def test_rows_that_come_together_after_a_long_pause_are_no_replay():
    def rows(s):
        times = range(51, 201) if s == 200 else [] if 50 < s < 200 else [s]
        return [row for t in times for row in ships(t)]

    found = live(260, rows)
    assert all(batch.watch.age_s is not None for batch in found)
    assert (watched_s(found), vessels(found)) == pytest.approx((260, 5), rel=0.02)


@pytest.mark.parametrize("parts", [1, 7, 100])
@pytest.mark.parametrize(
    ("count", "every_s", "voyage_s", "share_watched"),
    [(2, 60, 3600, 1), (5, 180, 3600, 1), (5, 900, 3600, 1), (1, 10, 400, 1), (5, 30, 1800, 0.5)],
    ids=["steady", "three minutes", "quarter hours", "quiet water", "outages"],
)
def test_a_replay_of_days_watches_as_a_file_does(parts, count, every_s, voyage_s, share_watched):
    t = np.arange(0, 3 * 86_400, every_s)
    times = np.array_split(t[t % 3600 < voyage_s], parts)
    found = live(parts, lambda s: [row for t in times[s].tolist() for row in ships(t, count)])
    assert watched_s(found) == pytest.approx(3 * 86_400 * share_watched, rel=0.02)
    assert vessels(found) == pytest.approx(count * voyage_s / 3600 / share_watched, rel=0.02)
    for batch in found:
        assert batch.watch.t - batch.watch.seconds <= batch.t[0] <= batch.t[-1] <= batch.watch.t


def test_live_reports_of_every_three_minutes_stand_for_all_that_time():
    found = live(3600, lambda s: [ships(s, 6)[s // 30 % 6]] * (s % 30 == 0))
    assert vessels(found) == pytest.approx(6, rel=0.05)


def test_ferries_that_leave_together_end_no_outage_while_moored_vessels_report():
    t = np.arange(0, 36_000, 60)
    rows = table(t, 4)
    rows = replace(rows, vx=rows.vx * (rows.track > 0))
    found = filed(rows[(rows.track == 0) | ((rows.t - T) % 3600 < 900)])
    assert watched_at(found, 3333, 9400) == pytest.approx(36_000, abs=1)


def test_only_a_fresh_batch_owns_water():
    found = live(100, ships)
    assert found[0].watch.water.grades is None
    assert max(found[-1].watch.water.grades) > 1
    assert found[-1].watch.water.listened_s == 100


def test_the_parts_of_a_batch_share_its_watch():
    watch = {"t": 100.0, "seconds": 30.0, "age_s": 1.0}
    parts = Parcel("", {"t": list(range(5)), "watch": watch}).cut(2)
    assert [(len(part), *part.body["watch"].values()) for part in parts] == [
        (2, 80, 10, 21),
        (2, 90, 10, 11),
        (1, 100, 10, 1),
    ]


@pytest.mark.parametrize(
    ("now", "age_s"), [((1, 70, 5), 20), ((2, 30, 1100), 100), ((2, 30, 9), 30), ((2, 30, 2e9), 30)]
)
def test_an_age_is_by_uptime_and_across_a_reboot_by_a_wall_clock_that_can_be_right(now, age_s):
    assert ages.age_s((1, 50, 1000), now) == age_s


def table(times, count=5):
    t, track = np.repeat(times, count) + float(T), np.tile(np.arange(count), len(times))
    return Batch(t, 1000 + t % 5000, 9000.0 + 900 * track, t * 0 + 5, t * 0, track)


def filed(rows, fixes=(), craft=1, range_m=None):
    watched = watches.stretches(rows, np.reshape(fixes, (-1, 3)), range_m, AREA, watches.Stated([]))
    sectors, its = Sectors.balanced(rows, craft), Watch(0, 0, Disc(0, 0, 1))
    made = watches.batches(rows, rows.t > 0, watched, sectors, watches.Stated([]), its)
    return [batch for *_, batch in made]


def watched_at(found, x, y):
    waters = [shapely.Polygon(zip(b.watch.water.x, b.watch.water.y, strict=True)) for b in found]
    return watched_s(b for b, w in zip(found, waters, strict=True) if shapely.contains_xy(w, x, y))


@pytest.mark.parametrize(
    ("count", "gap_s", "seconds"),
    [
        (5, 110, 10_120),
        (2, 200, 10_210),
        (5, 200, 10_020),
        (5, 4000, 10_020),
        (2, 4000, 14_010),
        (2, 50_000, 10_020),
    ],
)
def test_a_file_watches_each_place_of_its_water_once_but_for_its_outages(count, gap_s, seconds):
    rows = table(np.r_[0:5001:10, 5000 + gap_s : 10_001 + gap_s : 10], count)
    found = filed(rows, craft=7)
    assert sorted(np.concatenate([batch.t for batch in found])) == rows.t.tolist()
    assert [watched_at(found, x, 9400) for x in (1111, 3333, 5555, 7777)] == pytest.approx(
        [seconds] * 3 + [0], abs=1
    )


@pytest.mark.parametrize("range_m", [None, 1000])
def test_the_log_of_a_craft_that_moves_watches_each_place_as_it_passes(range_m):
    rows, t = table(np.arange(0, 2000, 5), 2), np.arange(2000.0)
    rows = replace(rows, x=10 * (rows.t - T), y=9000 + 990.0 * rows.track)
    found = filed(rows, np.c_[T + t, 10 * t, 9000 + 0 * t], craft=3, range_m=range_m)
    assert sum(map(len, found)) == len(rows)
    assert [watched_at(found, x, 9001) for x in (3000, 12_345)] == pytest.approx([200] * 2, abs=12)


@pytest.mark.parametrize("fixed", [(300, 2000), (0, 1700)], ids=["late", "lost"])
def test_a_log_whose_craft_sails_without_a_fix_watches_where_its_rows_show_it(fixed):
    rows, t = table(np.arange(0, 2000, 5), 2), np.arange(*fixed, 1.0)
    rows = replace(rows, x=10 * (rows.t - T), y=9000 + 600.0 * (2 * rows.track - 1))
    found = filed(rows, np.c_[T + t, 10 * t, 9000 + 0 * t], range_m=700)
    for batch in found:
        water = shapely.Polygon(zip(batch.watch.water.x, batch.watch.water.y, strict=True))
        assert shapely.dwithin(water, shapely.points(batch.x, batch.y), NOISE_M).all()
    seconds = [watched_at(found, x, 9001) for x in (1500, 3000, 17_000, 18_500)]
    assert seconds == pytest.approx([140] * 4, abs=45)


def test_a_short_sortie_in_a_long_log_watches_its_water_only_while_it_lasts():
    rows, t = table(np.arange(0, 36_000, 10), 2), np.arange(0, 36_000.0, 10)
    x = 1000 + 12_000.0 * ((t >= 9000) & (t < 9600))
    rows = replace(rows, x=x.repeat(2), y=9000 + 990.0 * rows.track)
    found = filed(rows, np.c_[T + t, x, 9000 + 0 * t])
    assert watched_at(found, 13_000, 9001) == pytest.approx(600, abs=12)


@pytest.mark.long
def test_a_file_that_is_fed_again_is_another_source_and_a_grown_one_is_not(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for rows, options in (100, ()), (150, ()), (150, ["--again"]):
            finish(feed(write_table(tmp_path / "a.csv", rows), craft, *options))
    found = [accepted(body) for body in craft.folded]
    first, wider, grown, again = (batch.watch for batch in found)
    assert first.source == wider.source == grown.source != again.source
    assert [batch.watch.seconds for batch in found] == pytest.approx([100, 100, 50, 150], abs=0.1)
    for x, y in zip(found[3].x, found[3].y, strict=True):
        assert watched_at(found[:3], x, y) == pytest.approx(150, abs=0.1)


def test_neither_a_stray_row_nor_a_moored_vessel_makes_an_outage_watched():
    rows = table(np.r_[-36_000, 0:1001:10, 3000, 8000:9001:10])
    rows = replace(rows, vx=np.where(rows.t == T + 3000, 0, rows.vx))[4:]
    assert watched_at(filed(rows), 3333, 9400) == pytest.approx(10 * (1 + 101 + 101), abs=1)


def test_a_file_of_two_places_does_not_watch_the_water_between():
    rows = table(np.arange(0, 5001, 10), 6)
    found = filed(replace(rows, y=rows.y + 25_000 * (rows.track > 2)), craft=3)
    assert sum(map(len, found)) == len(rows)
    seconds = [watched_at(found, 3333, y) for y in (9400, 22_000, 37_400)]
    assert seconds == pytest.approx([5010, 0, 5010], abs=1)


def test_rows_that_a_stalled_link_held_up_are_as_old_as_their_times_say():
    def rows(s):
        return (
            [row for t in range(9, 61) for row in ships(t)]
            if s == 60
            else ships(s)
            if s < 9
            else []
        )

    late = [batch for batch in live(61, rows) if len(batch) > 5]
    assert len(late) == 2
    for batch in late:
        assert batch.t + batch.age_s == pytest.approx(batch.watch.t + batch.watch.age_s, abs=0.5)


@pytest.mark.parametrize("every_s", [180, 360, 900])
def test_the_rows_of_a_thinned_file_stand_for_its_whole_time(every_s):
    rows = table(np.arange(0, 50 * every_s, every_s))
    assert vessels(filed(rows[np.arange(len(rows)) % 17 > 0])) == pytest.approx(5, rel=0.03)


@pytest.mark.parametrize("began_t", range(T, T + 32, 4))
def test_every_published_body_counts_once_what_a_radar_and_a_receiver_both_see(began_t):
    """The first 20 s have waited for the radar's trial, so each sensor's come in long batches."""
    lookout, learner, body = Lookout(AREA, "x", 3000, Skipped()), model.Learner(), b""

    def heard(s):
        rows = [(began_t + s, -4, 53.803 + (30 * v + s) / 22_260, 0, 5, v + 1) for v in range(12)]
        rows = [(*row, False) for row in rows] + [(*row, True) for row in rows if row[5] % 3]
        return s + 0.5, Entry((0, 0, 0), rows, HERE)

    for first, stop in pairwise([0, 21, *range(22, 50, 2)]):
        parcels = lookout.take([heard(s) for s in range(first, stop)], [], False)
        for parcel in sorted(parcels, key=lambda parcel: parcel.hours):
            batch = replace(accepted(parcel.to_send()), arrived_t=0)
            body = model.publish(body, learner.fold(batch))
            patterns = model.Fuser().fuse({"a": body}).during("all").patterns
            assert sum(pattern.vessels for pattern in patterns) == pytest.approx(12, rel=0.1)


def test_water_that_is_new_to_many_earlier_runs_is_stated_in_one_stretch():
    runs = [
        watches.Stretch(t, t + 60, shapely.box(0, 0, 5000 + t / 600, 5000))
        for t in range(0, 6000, 60)
    ]
    parts = watches.Stated(runs).unstated(watches.Stretch(0, 6060, shapely.box(0, 0, 8000, 5000)))
    assert [(*part[:2], round(part.water.area / 1e6)) for part in parts] == [
        (0, 6000, 15),
        (6000, 6060, 40),
    ]


def watches_the_rest(rows):
    """Of its ledger's water."""
    ledger = watches.Stated([watches.Stretch(T - 3600, T, shapely.box(0, 0, 20_000, 20_000))])
    (found,) = watches.stretches(rows, np.zeros((0, 3)), None, AREA, ledger)
    return shapely.contains_xy(found.water, 12_000, 9000)


@pytest.mark.parametrize("count", [8, 2])
def test_a_small_cropped_file_leaves_the_rest_of_its_ledgers_water_unwatched(count):
    rows = table(np.arange(0, 3600, 30), count)
    rows = replace(rows, x=5 * (rows.t - T) - 1500 * rows.track, y=9000.0 + 50 * rows.track)
    assert not watches_the_rest(rows[(rows.x > 0) & (rows.x < 4000)])


def test_so_does_one_whose_vessels_stay_within_it():
    assert not watches_the_rest(table(np.arange(0, 900, 30)))


def test_a_file_of_two_vessels_passes_for_quiet_hours():
    assert watches_the_rest(table(np.arange(0, 900, 30), 2))


def first_of_each_bin(t):
    return np.unique(t // 600, return_index=True)[1]


def last_of_each_bin(t):
    return first_of_each_bin(t) - 1


def after_each_pause(t):
    kept = [0]
    while (following := t.searchsorted(t[kept[-1]] + 600)) < len(t):
        kept.append(following)
    return kept


def own_phase(t):
    """As a transponder that reports every ten minutes, wherever it is."""
    return np.flatnonzero((t + 37 * len(t)) % 600 < 60)


@pytest.mark.parametrize(("seed", "most_off"), [(116, 0.15), (117, 0.2), (118, 0.2)])
@pytest.mark.parametrize("kept", [first_of_each_bin, last_of_each_bin, after_each_pause, own_phase])
def test_ferries_that_are_thinned_to_ten_minutes_do_not_sail_while_at_their_berths(
    kept, seed, most_off
):
    """Their voyages take about two such intervals."""
    rows = Estuary(seed).reports(3)
    tracks = (np.flatnonzero(rows.track == vessel) for vessel in np.unique(rows.track))
    thinned = rows[np.sort(np.concatenate([its[kept(rows.t[its])] for its in tracks]))]
    sailed_s = sum(b.seconds @ (np.hypot(b.vx, b.vy) > 0.5) for b in filed(thinned) if len(b))
    share = sailed_s / (60 * np.sum(np.hypot(rows.vx, rows.vy) > 0.5))
    assert share == pytest.approx(1, rel=most_off)


@pytest.mark.parametrize("span_s", [5, 600, 50_000])
def test_a_file_with_no_vessel_twice_counts_each_once_and_shows_the_hours_of_its_rows(span_s):
    rows = table([0], count=500)
    rows = replace(rows, t=T + np.linspace(0, span_s, 500), x=rows.y % 4001, y=rows.y % 3001 + 900)
    found = filed(rows)
    assert watched_s(found) == pytest.approx(1, abs=0.01)
    learner = model.Learner()
    for batch in found:
        body = learner.fold(replace(batch, watch=structs.replace(batch.watch, source="file x")))
    assert model.Fuser().fuse({"c": body}).during("all").cells.usual.sum() == pytest.approx(
        500, 0.03
    )
    held = {row for _, some in model.filed_in(body, rows.t, rows.x, rows.y) for row in some}
    assert len(held) == 500


def test_a_craft_shows_the_hours_of_a_files_moored_rows_within_an_outage():
    rows, learner = table(np.r_[0:1001:10, 3000:3400:60, 8000:9001:10]), model.Learner()
    rows = replace(rows, vx=np.where(abs(rows.t - T - 3200) < 500, 0, rows.vx))
    for batch in filed(rows):
        body = learner.fold(replace(batch, watch=structs.replace(batch.watch, source="file x")))
    held = {row for _, some in model.filed_in(body, rows.t, rows.x, rows.y) for row in some}
    assert len(held) == len(rows)


def test_and_of_a_lone_row_long_after_all_others():
    rows, learner = table(np.r_[0:1001:10, 90_000]), model.Learner()
    rows = rows[(rows.t < T + 2000) | (rows.track == rows.track[0])]
    rows = replace(rows, vx=np.where(rows.t < T + 2000, rows.vx, 0))
    for batch in filed(rows):
        watch = batch.watch and structs.replace(batch.watch, source="file x")
        body = learner.fold(replace(batch, watch=watch))
    held = {row for _, some in model.filed_in(body, rows.t, rows.x, rows.y) for row in some}
    assert len(held) == len(rows)


@pytest.mark.parametrize("every_s", [0.2, 10, 180])
@pytest.mark.parametrize("gap_s", [400, 5000, 90_000])
@pytest.mark.parametrize("moves", [False, True])
def test_a_files_last_scan_is_watched_though_it_is_one_row_at_rest(every_s, gap_s, moves):
    rows = table(np.r_[every_s * np.arange(30), 30 * every_s + gap_s])[:-4]
    rows = replace(rows, vx=np.r_[rows.vx[:-1], 0])
    fixes = [(T + every_s * scan, 1000 + 300 * scan, 10_000) for scan in range(30 * moves)]
    learner, last = model.Learner(), rows[-1:]
    for batch in filed(rows, fixes):
        body = learner.fold(replace(batch, watch=structs.replace(batch.watch, source="file x")))
    assert batch.t[-1] == last.t[0] and batch.watch.seconds > 0
    assert model.filed_in(body, last.t, last.x, last.y)


@pytest.mark.parametrize(("scans", "every_s"), [(1, 1), (2, 180), (6, 600), (40, 360)])
@pytest.mark.parametrize("apart_s", [0, 7])
def test_a_few_scans_stand_for_as_long_as_they_watched(scans, every_s, apart_s):
    rows = table(every_s * np.arange(scans))
    found = filed(replace(rows, t=rows.t + apart_s * rows.track))
    assert vessels(found) == pytest.approx(5, rel=0.01)


@pytest.mark.parametrize("width_m", [150, 300])
def test_a_resumed_file_has_watched_its_hours_once_in_every_sector(width_m):
    t, x = (
        its.ravel()
        for its in np.meshgrid(np.arange(0, 9000, 10.0), [0, 100, 60_000], indexing="ij")
    )
    rows = Batch(T + t, x + 0.0, t, 0 * t, 1 + 0 * t, x)
    east = Sectors(2, 0, 50 + width_m, (Sectors(1), Sectors(1)))
    sectors, its = Sectors(3, 0, 50, (Sectors(1), east)), Watch(0, 0, Disc(0, 0, 1), "file")
    water = shapely.box(-300, -300, 60_300, 9300)
    saved = zip([9000, 3000, 1000], sectors.boxes(), strict=True)
    earlier = [watches.Stretch(T, T + s, water & shapely.box(*box)) for s, box in saved]
    fleet, fresh = Fleet(), t >= np.select([x == 0, x == 100], [9000, 3000], 1000)
    for sector, (_, until_t, part, *_) in enumerate(earlier):
        watch = Watch(until_t, until_t - T, shapes.polygon(part), "file")
        fleet.add(str(sector), Batch.empty(watch))
    whole, stated = [watches.Stretch(T, T + 9000, water)], watches.Stated(earlier)
    for sector, _, batch in watches.batches(rows, fresh, whole, sectors, stated, its):
        fleet.add(str(sector), batch)
    seconds, _ = fleet.map("all").watched([0, 100, 30_000], [4000] * 3)
    assert seconds == pytest.approx([9000] * 3, rel=0.01)
