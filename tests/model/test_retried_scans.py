"""Retries leave a sensor's scans out of order, or at several craft, or at copies of one."""

from collections import defaultdict
from dataclasses import replace
from itertools import chain, product

import numpy as np
import pytest
from msgspec import structs
from passages import START_T, batch_of
from regular_traffic import holds

from wakemap import model
from wakemap.batch import Disc, Watch
from wakemap.model.publish import body as bodies
from wakemap.node.bodies import add

VESSELS, WATER = 12, Disc(10_000, 9000, 4000)


def scan(second, apart_m=150):
    ids = np.arange(VESSELS)
    speed = 6 + ids % 5 / 5
    columns = START_T + second, 8000 + apart_m * ids + speed * second, 9000 + 40 * (ids % 3)
    rows = np.transpose(np.broadcast_arrays(*columns, speed, 0, ids))
    return rows + np.random.default_rng(round(second * (1 if second % 1 == 0 else 1000))).normal(
        0, (0, 2, 2, 0.1, 0.1, 0), rows.shape
    )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("late_s", [3, 12])
def test_late_scans_without_ids_or_a_watch_pay_for_no_second_twice(late_s, seed):
    seconds, learner = np.arange(120), model.Learner()
    delays_s = np.random.default_rng(seed).uniform(0, late_s, len(seconds)) * (seconds > 20)
    for second in (seconds + delays_s).argsort().tolist():
        fine = learner.fold(batch_of(scan(second), ids=False))
    assert model.totals(fine).cells[0] == pytest.approx(VESSELS * len(seconds), rel=0.03)


def scattered(batches, saved, knowing, feed=()):
    """A craft saves some, and is retired. The rest go to five others, of which so many have its
    body. Returns that body, their heads, and each one's pieces."""
    *_, base = map(model.Learner().fold, batches[:saved])
    learners = [model.Learner.resume(base if k < knowing else b"") for k in range(5)]
    heads, pieces = {}, defaultdict(list)
    takers = np.random.default_rng(0).integers(5, size=len(batches) - saved).tolist()
    for number, (taker, batch) in enumerate(zip(takers, batches[saved:], strict=True)):
        heads[taker] = learners[taker].fold(
            batch, model.Hint(scattered=True, call=feed and (*feed, number))
        )
        pieces[taker].append(learners[taker].piece())
    return base, heads, pieces


MERGES = {
    "pieces": (5, lambda base, heads, pieces: [base, *chain(*pieces.values())]),
    "a head and sums of pieces": (
        5,
        lambda _, heads, its: [heads[0], *(add(its[k]) for k in range(1, 5))],
    ),
    "heads that began with nothing": (0, lambda base, heads, _: [base, *heads.values()]),
}


def repeated(batches, saved, merge="pieces", feed=()):
    knowing, parts = MERGES[merge]
    merged = add(parts(*scattered(batches, saved, knowing, feed)))
    assert model.measurements(merged) == sum(map(len, batches))
    return merged


def scans(count, every_s=1, parts=1, stated=True, ids=True, before_s=0, false=0):
    for second in every_s * np.arange(count):
        rng = np.random.default_rng(round(10 * second))
        echoes = rng.normal(
            (START_T + second, 9000, 9000, 0, 0, 1e9), (0, 400, 400, 4, 4, 1e8), (false, 6)
        )
        watch = Watch(START_T + second + before_s, every_s, WATER) if stated else None
        for rows in np.array_split(np.r_[scan(second), echoes], parts):
            yield replace(batch_of(rows, ids), watch=watch)


def listed(fine):
    its = model.Fuser().fuse({"craft": fine})
    return [sum(p.vessels for p in its.during(period).patterns) for period in ("all", "present")]


WAYS = {
    "whole scans": {},
    "parts of scans": {"parts": 3},
    "slow scans that precede their watch's end": {"every_s": 5, "before_s": 2},
    "five scans a second": {"every_s": 0.2},
    "no ids": {"ids": False},
    "parts without ids": {"parts": 3, "ids": False},
}


UNKNOWN_PACE = [
    (way, False, "heads that began with nothing") for way in WAYS if "every_s" in WAYS[way]
]


@pytest.mark.parametrize(
    ("way", "stated", "merge"),
    [its for its in product(WAYS, (True, False), MERGES) if its not in UNKNOWN_PACE],
)
def test_a_retired_crafts_scans_are_on_the_map_and_count_once(way, stated, merge):
    batches = list(scans(120 if "five" in way else 45, stated=stated, **WAYS[way]))
    merged = repeated(batches, 2 * len(batches) // 3, merge)
    records = model.components(merged)
    assert records["count"][records["id"] <= bodies.REST].sum() < VESSELS
    assert listed(merged) == pytest.approx([VESSELS] * 2, rel=0.05)


@pytest.mark.parametrize(("way", "stated", "merge"), UNKNOWN_PACE)
def test_with_neither_a_watch_nor_a_history_each_row_stands_for_a_second(way, stated, merge):
    """Every fifth scan of a fast sensor looks like each scan of a slow one."""
    merged = repeated(list(scans(210, stated=stated, **WAYS[way])), 180, merge)
    true_s = VESSELS * (180 * WAYS[way]["every_s"] + 30)
    assert model.totals(merged).cells[0] == pytest.approx(true_s, rel=0.05)
    assert holds(model.Fuser().fuse({"craft": merged}).during("all"), VESSELS)


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize("has_history", [True, False])
def test_calls_that_one_craft_gets_in_order_keep_their_own_pace(has_history, stated):
    *_, base = map(model.Learner().fold, scans(30, stated=stated))
    learner = model.Learner.resume(base * has_history)
    for number, batch in enumerate([*scans(36, 10, stated=stated)][4:]):
        fine = learner.fold(batch, model.Hint(scattered=True, call=(1, 1, number)))
    true_s = VESSELS * (30 * has_history + 320)
    assert model.totals(fine).cells[0] == pytest.approx(true_s, rel=0.05)


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_scattered_calls_of_which_some_follow_each_other_count_once(way, stated):
    batches = list(scans(120 if "five" in way else 45, stated=stated, **WAYS[way]))
    merged = repeated(batches, 2 * len(batches) // 3, feed=(1, 1))
    assert listed(merged) == pytest.approx([VESSELS] * 2, rel=0.05)


def test_their_false_returns_are_no_vessels():
    merged = repeated(list(scans(60, false=12)), 45)
    its = model.Fuser().fuse({"craft": merged}).during("all")
    assert its.cells.vessels.sum() == pytest.approx(VESSELS, rel=0.05)


def test_a_watch_that_several_craft_have_saved_counts_once():
    merged = repeated(list(scans(60, parts=3)), 150)
    assert bodies.watched(merged).table["seconds"].sum() == pytest.approx(60, abs=1)


def test_a_young_crafts_range_is_not_cut_to_where_its_vessels_have_come_so_far():
    """They sail outward on two sides, and only the repeated scans have them near the rim."""
    batches, way = [], np.resize([1, -1], VESSELS)
    for second in range(40):
        x = 9000 + way * (1150 - 60 * (np.arange(VESSELS) // 2) + 10 * second)
        rows = np.transpose(
            np.broadcast_arrays(START_T + second, x, 9030, 10 * way, 0, range(VESSELS))
        )
        batches.append(
            replace(batch_of(rows), watch=Watch(START_T + second, 1, Disc(9000, 9000, 1600)))
        )
    assert bodies.watched(repeated(batches, 30)).table["rx"].tolist() == [1600]


def test_until_the_merge_it_counts_at_each_head_and_the_margin_holds():
    base, heads, _ = scattered(list(scans(60, parts=3)), 150, knowing=0)
    its = model.Fuser().fuse({str(k): body for k, body in enumerate([base, *heads.values()])})
    assert holds(its, VESSELS) and holds(its.during("all"), VESSELS)
    assert its.during("all").cells.vessels.sum() > 0.75 * VESSELS


def copies(turns, **way):
    """Ten scans go to a craft, and each later one to that of its copies whose turn it is."""
    batches, learners, fine = list(scans(10 + len(turns), **way)), {}, {}
    for turn, batch in zip([-1] * 10 + list(turns), batches, strict=True):
        fine[turn] = learners.setdefault(turn, model.Learner()).fold(batch)
    return add(list(fine.values()))


@pytest.mark.parametrize(
    "way", [{"stated": False}, {"stated": False, "ids": False}, {}, {"every_s": 0.5}], ids=str
)
@pytest.mark.parametrize(("count", "at_a_time"), [(2, 1), (2, 5), (2, 30), (2, 60), (3, 2)])
def test_copies_of_a_craft_that_get_its_scans_in_turn_count_each_vessel_once(count, at_a_time, way):
    merged = copies(np.arange(120) // at_a_time % count, **way)
    assert listed(merged) == pytest.approx([VESSELS] * 2, rel=0.06)


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize("count", [2, 3])
def test_the_margin_allows_that_each_copy_got_the_same_part_of_every_scan(count, stated):
    """Their bodies are those of copies whose own sensors each see all of a thinner lane."""
    fine, every, ids = [], 160, np.arange(160)
    for part in range(count):
        learner, own = model.Learner(), ids[part::count]
        for second in range(30):
            columns = (
                START_T + second,
                8000 + 20 * own + 6 * second,
                9000 + 50 * (own % 7),
                6,
                0,
                own,
            )
            watch = Watch(START_T + second, 1, WATER) if stated else None
            body = learner.fold(
                replace(batch_of(np.transpose(np.broadcast_arrays(*columns))), watch=watch)
            )
        fine.append(body)
    merged = add(fine)
    for body in merged, model.Learner.resume(merged).absorb(b""):
        its = model.Fuser().fuse({"craft": body})
        assert holds(its, every) and holds(its.during("all"), every)
        assert holds(its.during("all"), every / count, 4 * count) and its.margin().cause


def test_so_they_do_after_a_restart_and_more_scans():
    learner = model.Learner.resume(copies(np.arange(120) % 2, stated=False))
    *_, fine = map(learner.fold, list(scans(200, stated=False))[130:])
    assert listed(fine) == pytest.approx([VESSELS] * 2, rel=0.06)


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize(("north_m", "lanes"), [(0, 1), (10_000, 2)])
def test_copies_with_sensors_of_their_own_read_as_two_craft_would(north_m, lanes, stated):
    bodies = []
    for k in 0, 1:
        water = structs.replace(WATER, y=WATER.y + k * north_m)
        *_, fine = map(
            model.Learner().fold,
            (
                replace(
                    its,
                    y=its.y + k * north_m,
                    watch=its.watch and structs.replace(its.watch, water=water),
                )
                for its in scans(60, stated=stated)
            ),
        )
        bodies.append(fine)
    assert listed(add(bodies)) == pytest.approx([lanes * VESSELS] * 2, rel=0.06)
