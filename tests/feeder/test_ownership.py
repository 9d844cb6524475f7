"""The rules by which feeds share AIS out by water, with no network."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from feeder.receivers import Feed, Receivers, Totals, lanes, run

from wakemap.feeder.hearing import squares_of

ROWS = lanes(0, 900)


def together(hearers, off=lambda feed, now_s: False, apart=False):
    """Feeds that each hear the rows that a function picks. Gives what each sent."""
    names = [f"feed {k}" for k in range(len(hearers))]
    feeds, sent = [None] * len(names), [[] for _ in names]
    for now_s in range(5, 1200, 5):
        rows = ROWS[(now_s - 5 <= ROWS.t) & (now_s > ROWS.t)]
        for k, hears in enumerate(hearers):
            if off(k, now_s):
                feeds[k] = None
                continue
            feeds[k] = feeds[k] or Feed(names[k], len(names), now_s - 5)
            for other in filter(None, [] if apart else feeds[:k] + feeds[k + 1 :]):
                feeds[k].learn_of(other)
            sent[k] += feeds[k].step(now_s, rows[hears(rows)], None)
    return sent


def times(spans):
    return [t for span in spans for t in span.rows.t.tolist()]


def everything(rows):
    return np.ones(len(rows), bool)


def late(seconds):
    return lambda feed, now_s: feed == 1 and now_s < seconds


def vessels(*sent):
    totals = Totals()
    for span in (span for spans in sent for span in spans if span.until_s <= 900):
        totals.add(span)
    return sum(totals.vessels().values()) / (len(ROWS) * 10 / 900)


def test_a_feed_that_is_alone_sends_each_report_at_once():
    [sent] = together([everything])
    assert times(sent) == ROWS.t.tolist()
    assert all((span.until_s - span.rows.t <= 5).all() for span in sent)


def test_a_feed_that_hears_no_better_than_the_owner_sends_next_to_nothing():
    first, second = together([everything] * 2, late(200))
    assert len(times(first)) + len(times(second)) < 1.05 * len(ROWS)
    assert sorted({*times(first), *times(second)}) == ROWS.t.tolist()


def test_the_water_passes_to_a_receiver_that_hears_it_better():
    rng = np.random.default_rng(0)
    poor, good = together([lambda rows: rng.random(len(rows)) < 0.3, everything], late(200))
    later = [np.count_nonzero(np.array(t) > 400) for t in (times(poor), times(good), ROWS.t)]
    assert later[0] < 0.01 * later[2] and later[1] > 0.99 * later[2]
    assert vessels(poor, good) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("off_s", [5, 25, 50, 100, 1000])
def test_an_owner_that_is_off_for_any_time_leaves_no_hole(off_s):
    def off(feed, now_s):
        return now_s < 100 if feed else 400 < now_s <= 400 + off_s

    sent = together([everything] * 3, off)
    assert sorted({t for spans in sent for t in times(spans)}) == ROWS.t.tolist()
    assert vessels(*sent) == pytest.approx(1, abs=0.05)


def test_a_report_from_a_square_that_its_owner_has_never_heard_is_never_skipped():
    """The owner hears every other column of squares, and assumes those between."""

    def in_stripes(rows):
        return rows.x // 1024 % 2 == 0

    _, second = together([in_stripes, everything], late(200))
    unheard = ROWS[~in_stripes(ROWS) & (ROWS.t >= 195)]
    assert len(set(squares_of(unheard))) > 20
    assert set(unheard.t.tolist()) <= set(times(second))


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize("lane", range(3))
def test_the_reports_of_a_lane_that_its_owner_no_longer_hears_are_sent(lane, way):
    """The owner goes on hearing the other lanes."""
    squares = squares_of(ROWS[ROWS.track // 10_000 % 10 == lane])

    def is_lost(rows):
        return np.isin(squares_of(rows), squares) & (rows.t > 400)

    sent = together(
        [everything, lambda rows: ~is_lost(rows)][::way], lambda k, s: k == (way < 0) and s < 200
    )
    second = sent[way < 0]
    lost = ROWS.t[is_lost(ROWS)]
    missing = np.setdiff1d(lost, times(second))
    assert len(missing) < 0.05 * len(lost) and missing.max(initial=0) < 460


@pytest.mark.parametrize("neighbours", [1, pytest.param(8, marks=pytest.mark.long)])
def test_a_lane_keeps_its_vessels_while_its_owner_goes_deaf_to_it(neighbours):
    assert lane_of_a_half_deaf_owner(neighbours) == pytest.approx(1, rel=0.05)


def lane_of_a_half_deaf_owner(neighbours, since_s=400):
    """Its vessels, over the truth."""
    lane = squares_of(ROWS[ROWS.track // 10_000 % 10 == 0])

    def half_deaf(rows):
        return ~(np.isin(squares_of(rows), lane) & (rows.t > since_s))

    totals = Totals()
    for spans in together([half_deaf] + [everything] * neighbours, lambda k, s: k and s < 200):
        for span in (span for span in spans if 380 < span.until_s <= 525):
            totals.add(span)
    reports = np.isin(squares_of(ROWS), lane) & (ROWS.t >= 380) & (ROWS.t < 525)
    found = sum(count for square, count in totals.vessels().items() if square in lane)
    return found / (reports.sum() * 10 / 145)


def test_a_square_that_changes_hands_doubles_a_few_reports_and_no_vessel():
    sent = together([everything] * 2, lambda feed, now_s: now_s < 100 if feed else now_s > 400)
    assert len(ROWS) <= sum(len(times(spans)) for spans in sent) <= 1.15 * len(ROWS)
    assert vessels(*sent) == pytest.approx(1, abs=0.05)


def test_reports_that_only_a_neighbour_heard_take_no_vessel_with_them():
    rng = np.random.default_rng(0)
    first, second = together([lambda rows: rng.random(len(rows)) < 0.9, everything], late(200))
    assert np.isin(ROWS.t[ROWS.t > 200], times(first) + times(second)).mean() >= 0.9
    assert vessels(first, second) == pytest.approx(1, abs=0.05)


def test_a_partition_doubles_the_rows_and_not_the_vessels():
    sent = together([everything] * 2, apart=True)
    assert sum(len(times(spans)) for spans in sent) == 2 * len(ROWS)
    assert vessels(*sent) == pytest.approx(1, abs=0.05)


def test_of_many_that_hear_a_silent_owners_water_few_take_it():
    rows, feeds = ROWS[ROWS.track // 10_000 % 10 == 0], [Feed(f"{k} 7", 100) for k in range(100)]
    takers = set()
    for now_s in range(10, 400, 10):
        living = feeds[:1] if now_s < 40 else feeds[now_s > 150 :]
        owners = [feed for feed in living if any(news.grades for news in feed.news)]
        for feed in living:
            for owner in (owner for owner in owners if owner is not feed):
                feed.learn_of(owner)
            feed.began_s = -300
            sent = feed.step(
                now_s, replace(rows[rows.t // 10 == 0], t=rows.t[rows.t < 10] + now_s), None
            )
            takers |= {feed.name for span in sent if len(span.rows) and now_s > 150}
    assert 1 <= len(takers) <= 8


@pytest.mark.parametrize(("motion", "faults"), [("stand", True), ("roam", False), ("roam", True)])
def test_receivers_with_shadows_and_unknown_ranges_give_the_right_vessels(motion, faults):
    sent = run(ROWS, Receivers(0, 6, motion=motion), faults=faults)
    assert vessels([span for _, spans, _ in sent for _, span in spans]) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("every_s", [2, 10])
def test_receivers_that_start_together_give_the_right_vessels_at_once(every_s):
    rows = lanes(7, 75, an_hour=(60, 90, 120), every_s=every_s)
    sent = run(rows, Receivers(7, 24, motion="roam", ranges=(0.3, 0.6)), step_s=5)
    assert vessels_of(sent) == pytest.approx(len(rows) * every_s / 75, rel=0.1)


@pytest.mark.parametrize("seed", [0, 116105])
def test_receivers_that_start_in_sparse_traffic_err_by_less_than_any_margin_after_ten_minutes(seed):
    """At first each watches only squares with vessels. No margin is under a fifth."""
    rows = lanes(seed, 600, an_hour=(4, 6, 8), every_s=5)
    sent = run(rows, Receivers(seed, 12, motion="roam", ranges=(0.3, 0.6)), step_s=5)
    assert 0.9 <= vessels_of(sent) / (len(rows) * 5 / 600) < 1.2


@pytest.mark.parametrize("off_s", [250, 280, 320, 2000])
def test_the_time_before_a_relief_is_sent_again_only_if_the_old_owner_falls_silent(off_s):
    def off(feed, now_s):
        return now_s < 200 if feed else now_s > off_s

    poor, good = together([lambda rows: rows.t * 1000 % 1 < 0.3, everything], off)
    lane = ROWS[ROWS.track // 10_000 % 10 == 0]
    squares, rows = np.unique(squares_of(lane), return_counts=True)
    watches = Counter(
        (square, span.until_s)
        for span in poor + good
        for square in span.squares.intersection(squares[rows > np.median(rows)].tolist())
        if 200 < span.until_s <= 800
    )
    assert len(watches) == 120 * np.count_nonzero(rows > np.median(rows))
    assert off_s < 900 or watches.total() < 1.06 * len(watches)


def vessels_of(steps):
    totals = Totals()
    for span in (span for _, spans, _ in steps for _, span in spans):
        totals.add(span)
    return sum(totals.vessels().values())


def test_a_lane_errs_by_less_than_any_margin_if_its_half_deaf_owner_is_seldom_reviewed(monkeypatch):
    """A neighbour cannot tell when, between two reviews, its owner went deaf."""

    def learn_of(feed, other):
        reviews.setdefault((other.name, other.now_s), other.news[-1] if other.news else None)
        if news := reviews.get((other.name, (other.now_s - 5) // 15 * 15)):
            feed.known[other.name] = news._replace(until_s=other.now_s)

    reviews = {}
    monkeypatch.setattr(Feed, "learn_of", learn_of)
    assert 0.95 < lane_of_a_half_deaf_owner(1, since_s=406) < 1.15
