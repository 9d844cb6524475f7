"""A stream watches the water that its traffic has sailed in, and a far row changes none of that."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from regular_traffic import holds, is_useful
from sizes import FULL

from wakemap import model

SEEDS = range(8 if FULL else 2)
HERE, THERE = 8000 + 10_000j, 30_000 + 30_000j


def minutes(rng, middle, hours):
    velocity = 6 * np.exp(2j * np.pi * rng.random())
    rows = in_order(lane(rng, middle, velocity, (-0.2, hours), 30, an_hour=120, length_m=4000))
    return cut(rows[(rows[:, 0] > START_T) & (rows[:, 0] < START_T + hours * HOUR_S)], 120)


def far_row(rng, batch, around):
    """Moored or under way, at a place or well to the south-west of it."""
    at = around - complex(*rng.uniform(0.5, 1, 2)) * rng.choice([300, 7000])
    return np.array([[batch[-1, 0], at.real, at.imag, rng.choice([0, 6]), 0, 7]])


def vessels(fleet):
    return [sum(p.vessels for p in fleet.map(period).patterns) for period in ("present", "all")]


def margins_hold(fleet, right, least=0.2, most=2.5):
    """Whether its margins hold the vessels of the `right` fleet in both periods, and lie within
    these shares of them."""
    low, high, _ = zip(fleet.map().margin(), fleet.map("all").margin(), strict=True)
    low, high = np.divide([low, high], vessels(right))
    return ((least <= low) & (low <= 1) & (high >= 1) & (high <= most)).all()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_relief_counts_the_lane_once_whichever_craft_had_a_far_row(seed):
    rng, alone, relieved = np.random.default_rng(seed), Fleet(), Fleet()
    for number, batch in enumerate(minutes(rng, HERE, 2)):
        stream = "first" if number < 30 else "second"
        alone.fold("first", batch)
        relieved.fold(stream, batch)
        if number == (10, 40)[seed % 2]:
            relieved.fold(stream, far_row(rng, batch, THERE))
    assert vessels(relieved) == pytest.approx(vessels(alone), rel=0.15)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_relief_counts_the_lane_once_whatever_far_rows_both_craft_had(seed):
    rng, alone, relieved = np.random.default_rng(seed), Fleet(), Fleet()
    for number, batch in enumerate(minutes(rng, HERE, 2)):
        stream = "first" if number < 30 else "second"
        alone.fold("first", batch)
        relieved.fold(stream, batch)
        if number in (10, 40):
            at = THERE + complex(*rng.uniform(-1, 1, 2)) * rng.choice([300, 7000])
            row = [batch[-1, 0], at.real, at.imag, rng.choice([0, 6]), 0, 7]
            relieved.fold(stream, np.array([row]))
    assert vessels(relieved) == pytest.approx(vessels(alone), rel=0.15)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_far_row_does_not_watch_the_lane_of_a_sensor_that_failed(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    fleet.fold("failed", *minutes(rng, HERE, 1))
    before = fleet.map().patterns
    for number, batch in enumerate(minutes(rng, THERE, 3)):
        fleet.fold("other", batch, *[far_row(rng, batch, HERE)] * (number == 10))
    (after,) = (p for p in fleet.map().patterns if p.streams == ("failed",))
    assert after.vessels == pytest.approx(before[0].vessels, rel=0.1)


@pytest.mark.parametrize("off_s", [HOUR_S, 365 * 24 * HOUR_S])
def test_a_silent_stream_that_is_dated_ahead_sets_nobodys_time(off_s):
    rng, fleets = np.random.default_rng(0), (Fleet(), Fleet())
    closing = cut(in_order(lane(rng, THERE, 6, (0, 1), 30, an_hour=120)), 120)
    for number, batch in enumerate(minutes(rng, HERE, 3)):
        for fleet, wrong_s in zip(fleets, (0, off_s), strict=True):
            if number in (5, 6):
                fleet.fold("wrong", np.array([[batch[-1, 0] + wrong_s, 39_000, 1000, 0, 0, 1]]))
            fleet.fold("first" if number < 30 else "second", batch)
            fleet.fold("closing", *closing[number : number + 1])
    assert sorted(p.state for p in fleets[1].map("all").patterns) == ["active", "dormant"]
    assert vessels(fleets[1]) == pytest.approx(vessels(fleets[0]), rel=0.05)


def minutes_of(rows, hours):
    return cut(rows[(rows[:, 0] > START_T) & (rows[:, 0] < START_T + hours * HOUR_S)], 120)


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize("shift_s", [600, 1800, HOUR_S])
def test_craft_that_take_turns_count_the_lane_once(shift_s, seed):
    alone, turns = Fleet(), Fleet()
    for batch in minutes(np.random.default_rng(seed), HERE, 4.3):
        alone.fold("first", batch)
        turns.fold(("first", "relief")[int(batch[0, 0] - START_T) // shift_s % 2], batch)
    assert vessels(turns) == pytest.approx(vessels(alone), rel=0.1)


@pytest.mark.long
def test_the_margin_is_useful_for_craft_that_share_a_lane_and_their_nights_off():
    alone, shared = Fleet(), Fleet()
    for day in range(12):
        for batch in minutes(np.random.default_rng(day), HERE, 0.4):
            alone.fold("first", batch := batch + day * 24 * HOUR_S * np.eye(6)[0])
            for half in 0, 1:
                shared.fold(str(half), batch[batch[:, 5] % 2 == half])
    assert margins_hold(shared, alone)


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:3])
def test_the_margin_is_useful_for_new_lanes_that_four_craft_share(seed):
    alone, shared = Fleet(), Fleet()
    for day in range(5):
        for batch in minutes(np.random.default_rng([seed, day]), HERE, 0.4):
            alone.fold("first", batch := batch + day * 24 * HOUR_S * np.eye(6)[0])
            for craft in np.unique(batch[:, 5] % 4):
                shared.fold(str(craft), batch[batch[:, 5] % 4 == craft])
    assert margins_hold(shared, alone, least=0.08, most=3)


@pytest.mark.parametrize("boats_m", [(-2000, 2000), (100,)], ids=["around it", "within it"])
def test_a_relief_that_sees_only_empty_water_on_a_lane_puts_it_to_sleep(boats_m):
    rows = in_order(lane(np.random.default_rng(0), HERE, 6, (0, 2), an_hour=120))
    fleet = Fleet().fold("first", *minutes_of(rows, 2))
    for t in START_T + np.arange(2 * HOUR_S, 5 * HOUR_S, 120):
        boats = [[t, HERE.real + side, HERE.imag + side, 0, 0, 3000 + side] for side in boats_m]
        fleet.fold("relief", np.array(boats, float))
    assert [p.state for p in fleet.map("all").patterns] == ["dormant"]


def test_a_neighbour_that_never_saw_a_lane_does_not_watch_it_whatever_lies_around_it():
    rng, fleet = np.random.default_rng(0), Fleet()
    fleet.fold("failed", *minutes(rng, HERE, 1))
    for t in START_T + np.arange(0, 3 * HOUR_S, 120):
        boats = [
            [t, HERE.real + side, HERE.imag + side, 0, 0, 3000 + side] for side in (-3000, 3000)
        ]
        fleet.fold("neighbour", np.array(boats, float))
    assert [p.state for p in fleet.map("all").patterns] == ["active"]


def test_the_margins_hold_for_lanes_that_a_relief_on_another_may_also_have_watched():
    rng, alone, relieved = np.random.default_rng(0), Fleet(), Fleet()
    lanes = [
        lane(rng, HERE + north, 6, hours, 30, an_hour=120)
        for north, hours in ((0, (-0.2, 3)), (6000j, (-0.2, 0.8)), (-6000j, (2, 3)))
    ]
    for number, batch in enumerate(minutes_of(in_order(*lanes), 3)):
        alone.fold("first", batch)
        relieved.fold("first" if number < 36 else "relief", batch)
    right, found = (
        sorted(f.map("all").patterns, key=lambda p: p.extent[1]) for f in (alone, relieved)
    )
    for true, own in zip(right, found, strict=True):
        assert is_useful(relieved.map("all").margin(own.id), true.vessels, most=8)
    assert right[2].state == "dormant" and relieved.map().margin(found[2].id).low == 0


def test_the_margin_holds_if_a_crafts_sector_is_narrowed():
    rng, alone, parted = np.random.default_rng(0), Fleet(), Fleet()
    rows = in_order(lane(rng, HERE, 6, (-0.6, 4), 60, an_hour=60, length_m=12_000))
    for batch in minutes_of(rows, 4):
        alone.fold("0", batch)
        thirds = (batch[:, 1] - HERE.real + 6000).clip(0, 11_999) // 4000
        thirds *= batch[0, 0] > START_T + 2 * HOUR_S
        for third in np.unique(thirds):
            parted.fold(f"{third:.0f}", batch[thirds == third])
    assert margins_hold(parted, alone)


@pytest.mark.long
@pytest.mark.parametrize("days_alone", [3, 7, 10])
def test_the_margin_is_useful_if_craft_that_shared_a_lane_are_laid_up(days_alone):
    alone, shared = Fleet(), Fleet()
    for day in range(12 + days_alone):
        for batch in minutes(np.random.default_rng(day), HERE, 0.2):
            alone.fold("0", batch := batch + day * 24 * HOUR_S * np.eye(6)[0])
            craft = batch[:, 5] % 2 * (day < 12)
            for each in np.unique(craft):
                shared.fold(f"{each:.0f}", batch[craft == each])
    assert margins_hold(shared, alone)


@pytest.mark.long
def test_the_last_pulses_of_a_lane_that_has_since_closed_go_to_no_other():
    rng, fleets = np.random.default_rng(0), (Fleet(), Fleet())
    closing = lane(rng, HERE, 6, (-0.6, 1.2), 60, an_hour=120, length_m=12_000)
    steady = minutes(rng, THERE, 3)
    for fleet, craft in zip(fleets, (1, 3), strict=True):
        thirds = (closing[:, 1] - HERE.real + 6000).clip(0, 11_999) // 4000 % craft
        for third in range(craft):
            own = minutes_of(in_order(closing[thirds == third]), 1 if third else 3)
            fleet.fold(str(third), *own)
        fleet.fold("other", *steady)
    assert vessels(fleets[1])[0] == pytest.approx(vessels(fleets[0])[0], rel=0.1)


def by_day(seed, days, craft_of):
    """Twelve minutes of a lane each day: at one craft, and at those that `craft_of` gives."""
    alone, several = Fleet(), Fleet()
    for day in range(days):
        for batch in minutes(np.random.default_rng([seed, 0]), HERE, 0.2):
            alone.fold("0", batch := batch + (24 * HOUR_S * day + 5000 * seed) * np.eye(6)[0])
            craft = craft_of(day, batch[:, 5])
            for each in np.unique(craft):
                several.fold(f"{each:.0f}", batch[craft == each])
        if day == days - 9:
            several.learners["0"] = model.Learner.resume(several.fine["0"])
    return several.map("all"), vessels(alone)[1]


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize("shared_first", [True, False])
def test_the_margin_holds_if_craft_change_between_sharing_and_turns(shared_first, seed):
    def craft_of(day, tracks):
        return (tracks if (day < 20) == shared_first else day + 0 * tracks) % 2

    assert holds(*by_day(seed, 40, craft_of))


def days_at(fleet, craft, middle, days):
    for day in days:
        rows = minutes(np.random.default_rng(int(middle.real)), middle, 1.5)
        fleet.fold(craft, *(batch + day * 24 * HOUR_S * np.eye(6)[0] for batch in rows))
    return fleet


@pytest.mark.parametrize("days", [1, 4])
@pytest.mark.long
def test_a_craft_that_has_moved_to_other_water_no_longer_watches_the_first(days):
    right, moved = (
        days_at(days_at(Fleet(), "first", HERE, [0]), craft, THERE, range(1, days + 1))
        for craft in ("second", "first")
    )
    for period in "present", "all":
        true, found = ([p.vessels for p in fleet.map(period).patterns] for fleet in (right, moved))
        assert found == pytest.approx(true, rel=0.15)
    true, found = (fleet.map().velocity([HERE.real], [HERE.imag]) for fleet in (right, moved))
    assert found.mean[0] == pytest.approx(true.mean[0], abs=0.1)
    for t in START_T + days * 24 * HOUR_S + np.arange(1.5 * HOUR_S, 3 * HOUR_S, 120):
        moved.fold("first", np.array([[t, THERE.real, THERE.imag, 0, 0, 1]]))
    assert [p.state for p in moved.map("all").patterns] == ["active", "dormant"]


def posted(posts):
    """Each post is a craft, its water, its day, and which halves of the vessels it counts."""
    fleet = Fleet()
    for craft, middle, day, halves in posts:
        for batch in minutes(np.random.default_rng(int(middle.real)), middle, 1.5):
            batch = batch[np.isin(batch[:, 5] % 2, halves)] + day * 24 * HOUR_S * np.eye(6)[0]
            fleet.fold(craft, batch)
    return fleet


BOTH = 0, 1
POSTS = {
    "is relieved": [("a", HERE, 0, BOTH), ("b", HERE, 1, BOTH), ("a", THERE, 2, BOTH)],
    "with another": [
        (k, at, day, [half]) for day, at in enumerate((HERE, THERE)) for half, k in enumerate("ab")
    ],
    "one after another": [
        (k, at, 2 * n + day, BOTH)
        for n, at in enumerate((HERE, THERE))
        for day, k in enumerate("ab")
    ],
    "and back": [("a", HERE, 0, BOTH), ("a", THERE, 1, BOTH), ("a", HERE, 2, BOTH)],
}


@pytest.mark.long
@pytest.mark.parametrize("how", POSTS)
def test_a_craft_that_moves_counts_as_a_new_craft_in_its_new_water(how):
    moved, right = (
        posted(POSTS[how]),
        posted([(f"{k}{at}", at, *rest) for k, at, *rest in POSTS[how]]),
    )
    for period in "present", "all":
        true, found = ([p.vessels for p in fleet.map(period).patterns] for fleet in (right, moved))
        assert found == pytest.approx(true, rel=0.15)


@pytest.mark.long
def test_craft_that_swap_their_water_count_each_lane_once():
    right, swapped = Fleet(), Fleet()
    for day in 0, 1:
        for craft, middle in enumerate((HERE, THERE)):
            days_at(right, str(craft), middle, [day])
            days_at(swapped, str((craft + day) % 2), middle, [day])
    assert vessels(swapped) == pytest.approx(vessels(right), rel=0.1)


@pytest.mark.parametrize("wide", [True, False], ids=["another lane goes on", "it emptied first"])
def test_a_far_lane_that_has_closed_is_dormant_though_its_craft_was_off(wide):
    rng, end_t = np.random.default_rng(0), START_T + HOUR_S * (1 if wide else 9)
    first = in_order(*(lane(rng, at, 6, (0, 1), 30, an_hour=120) for at in [HERE] + [THERE] * wide))
    fleet = Fleet().fold("craft", *cut(first[first[:, 0] < end_t], 120))
    fleet.fold("craft", *cut(in_order(lane(rng, THERE, 6, (8, 10), 30, an_hour=120)), 120))
    assert [p.state for p in fleet.map("all").patterns if p.extent[0] < HERE.real] == ["dormant"]


def thinly_shared(rows, craft):
    fleet, sector = Fleet(), (rows[:, 1] - HERE.real + 1500).clip(0, 2999) * craft // 3000
    for each in range(craft):
        fleet.fold(str(each), *cut(rows[sector == each]))
    return fleet


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:4])
@pytest.mark.parametrize("since_h", [0.2, 1])
@pytest.mark.parametrize("every_s", [10, 20])
def test_an_outage_of_all_craft_is_not_watched_however_few_vessels_each_had(every_s, since_h, seed):
    rng = np.random.default_rng(seed)
    rows = in_order(lane(rng, HERE, 6, (-0.2, 14), every_s, an_hour=120, length_m=3000))
    hours = (rows[:, 0] - START_T) / HOUR_S
    rows = rows[(hours > 0) & (hours % 6 < 1) & (hours < 12 + since_h)]
    unbroken = rows - np.outer((rows[:, 0] - START_T) // (6 * HOUR_S) * 5 * HOUR_S, np.eye(6)[0])
    right, found = (vessels(thinly_shared(each, 12)) for each in (unbroken, rows))
    assert found == pytest.approx(right, rel=0.15)


@pytest.mark.parametrize("craft", [6, 12, 20])
@pytest.mark.parametrize("headway_s", [60, 120])
def test_a_lane_that_empties_is_watched_however_few_vessels_each_craft_had(headway_s, craft):
    starts_s = np.r_[0:HOUR_S:headway_s, 6 * HOUR_S : 7 * HOUR_S : headway_s]
    vessel, age_s = np.mgrid[: len(starts_s), 0:500:10].reshape(2, -1)
    t, x = START_T + starts_s[vessel] + age_s, HERE.real - 1500 + 6 * age_s
    rows = np.column_stack(np.broadcast_arrays(t, x, HERE.imag, 6, 0, vessel))
    rows = in_order(rows + np.random.default_rng(0).normal(0, (0, 5, 30, 0.1, 0.1, 0), rows.shape))
    assert vessels(thinly_shared(rows, craft))[1] == pytest.approx(10 * len(t) / np.ptp(t), rel=0.1)


@pytest.mark.parametrize("seed", SEEDS[:3])
def test_a_lane_that_opens_while_craft_take_turns_has_its_recent_vessels(seed):
    rng, alone, turns = np.random.default_rng(seed), Fleet(), Fleet()
    lanes = (lane(rng, HERE + k * 5000j, 6, (1.5 * k - 0.2, 2.5), 30, an_hour=60) for k in (0, 1))
    for batch in minutes_of(in_order(*lanes), 2.5):
        alone.fold("first", batch)
        turns.fold(("first", "relief")[int(1 < (batch[0, 0] - START_T) / HOUR_S < 2.1)], batch)
    true, found = (fleet.map().patterns[-1].vessels for fleet in (alone, turns))
    assert found == pytest.approx(true, rel=0.05)


@pytest.mark.long
def test_sixteen_outages_of_all_thin_craft_are_not_watched():
    rng, hours = np.random.default_rng(0), np.arange(0, 96, 6)
    rows = in_order(
        *(lane(rng, HERE, 6, (h - 0.2, h + 0.5), an_hour=120, length_m=3000) for h in hours)
    )
    rows = rows[(rows[:, 0] - START_T) / HOUR_S % 6 < 0.5]
    assert vessels(thinly_shared(rows, 12))[1] == pytest.approx(120 * 500 / HOUR_S, rel=0.2)
