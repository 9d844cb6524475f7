"""The map follows the present: lanes slow down, close and open, and clocks and sensors go wrong."""

from collections import defaultdict
from copy import deepcopy
from dataclasses import replace
from functools import cache
from itertools import islice

import numpy as np
import pytest
from passages import CALLERS
from sizes import FULL

from wakemap import model
from wakemap.area import Area
from wakemap.batch import MAX_ROWS, Batch
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.scoring import Exam
from wakemap.lab.worlds import make_world
from wakemap.lab.worlds.voyages import HOUR_S, Arc
from wakemap.model.publish import body as bodies

START_T = 1_767_600_000
DAY_S = 24 * HOUR_S
SEEDS = range(12 if FULL else 2)
TIME = np.eye(6)[0]
LANE = Arc(6000 + 6000j, 0.3, vessels_an_hour=120)
CROSSING = Arc(6000 + 6000j, 2.0, speed_m_s=8, vessels_an_hour=120)
TIDE_M_S = 1.5 * 0.119
"""`central_rmse` gives 0.119 for the tide at 600 s, and takes half a minute."""


class Sea:
    """Two craft, west and east of the lanes' middle. Each has a moored boat, and so never rests."""

    def __init__(self, seed=0):
        self.rng, self.now, self.under_way = np.random.default_rng(seed), START_T, np.zeros((0, 6))
        self.learners, self.coarse, self.names = {}, {}, ["west", "east"]
        self.sailing = [self.under_way] * 2
        self.in_real_time = self.live = False
        """Whether the craft's clocks keep the sea's time, and the sensors give ages."""
        self.generation, self.times = 0, defaultdict(model.FleetTime)

    def sail(self, arcs, hours, step_s=120, spoil=lambda rows: rows):
        """A batch every `step_s`. `spoil` is what the western sensor makes of its rows."""
        for arc in arcs:
            rows = arc.voyages(self.rng, hours * HOUR_S, 30) + self.now * TIME
            self.under_way = np.concatenate([self.under_way, rows])
        for _ in range(round(hours * HOUR_S / step_s)):
            self.now += step_s
            due = self.under_way[:, 0] < self.now
            rows, self.under_way = self.under_way[due], self.under_way[~due]
            for side, name in enumerate(self.names):
                boat = [self.now - 1, 4000 + 4000 * side, 9000, 0, 0, 1]
                own = np.vstack([rows[(rows[:, 1] > 6000) == side], boat])
                self.fold(name, own if side else spoil(own))
        return self

    def fold(self, name, rows):
        learner = self.learners.setdefault(name, model.Learner())
        for part in np.array_split(rows[rows[:, 0].argsort()], -(-len(rows) // MAX_ROWS)):
            batch = Batch(*np.ascontiguousarray(part.T[:5]), part[:, 5].astype(np.int64))
            ages_s = rows[:, 0].max() - batch.t if self.live else None
            batch = replace(batch, age_s=ages_s, arrived_t=self.now * self.in_real_time)
            stamp = model.fleet_stamp(self.coarse.values())
            fleet_t = self.times[name].of(self.coarse, name)
            hint = model.Hint(stamp, self.generation, (), fleet_t, 0, self.times[name].outvoted)
            fine = learner.fold(batch, hint)
            self.coarse[name] = model.publish(self.coarse.get(name, b""), fine)

    def age(self, arcs, days):
        """An hour of traffic a day: a sample that keeps long histories quick."""
        for _ in range(days):
            self.sail(arcs, 1, 600)
            self.now, self.under_way = self.now + DAY_S - HOUR_S, self.under_way[:0]
        return self

    def map(self, period="present"):
        return model.Fuser().fuse(self.coarse).during(period)

    def ask(self, arc, along_m=0.0, period="present"):
        """The id, weight, velocity and its variance of the candidate that sails this lane's way."""
        place, ahead = arc.at(np.array([along_m]))
        fleet_map = self.map(period)
        found = fleet_map.velocity(place.real, place.imag)
        velocity = found.mean @ (1, 1j) / ahead
        for k in np.flatnonzero((np.abs(np.angle(velocity)) < 0.2) & (found.pattern >= 0))[:1]:
            name = fleet_map.patterns[found.pattern[k]].id
            return name, found.weight[k], velocity[k].real, np.trace(found.mean_cov[k])
        return None, 0, np.nan, np.nan

    def rows(self):
        return sum(map(model.measurements, self.coarse.values()))

    def states(self):
        return {pattern.id: pattern.state for pattern in self.map("all").patterns}

    def answered(self):
        """How many points of a grid have any candidate."""
        x, y = np.mgrid[-20_000:32_000:500, -20_000:32_000:500].reshape(2, -1)
        return len(np.unique(self.map().velocity(x, y).point))


@pytest.mark.long
@pytest.mark.parametrize("new_streams", [False, True], ids=["same streams", "lost disks"])
def test_a_lane_that_slows_is_followed_within_its_own_margin(new_streams):
    sea = Sea().sail([LANE], 24, 600)
    assert sea.ask(LANE)[2] == pytest.approx(6, rel=0.01)
    if new_streams:
        sea.names = ["west again", "east again"]
    sea.sail([replace(LANE, speed_m_s=5.1)], 2)
    for along_m in (-1200, 0, 1200):
        _, weight, speed, variance = sea.ask(LANE, along_m)
        assert weight > 0.9
        assert abs(speed - 5.1) < min(0.03 * 5.1, 2.45 * np.sqrt(variance))
    assert sea.ask(LANE, period="all")[2] == pytest.approx(5.93, rel=0.01)
    assert [p.speed_m_s for p in sea.map().patterns] == [pytest.approx(5.1, rel=0.03)]


@pytest.mark.parametrize("seed", [0, 2])
def test_a_slowed_lane_stays_slow_when_its_craft_begin_new_streams(seed):
    slow = replace(LANE, speed_m_s=5.1)
    sea = Sea(seed).sail([LANE], 6, 600).sail([slow], 2, 300)
    sea.names = ["west again", "east again"]
    sea.sail([slow], 1 / 12, 60)  # A stream has not ended until it is two of its batches behind.
    for _ in range(8):
        assert sea.sail([slow], 1 / 30, 60).ask(LANE)[2] == pytest.approx(5.1, rel=0.03)


def test_a_lane_that_reverses_goes_dormant_and_reopens_under_its_id():
    sea, back = Sea().sail([LANE], 12, 600), replace(LANE, course=LANE.course + np.pi)
    name = sea.ask(LANE)[0]
    sea.sail([back], 2)
    assert sea.states() == {name: "dormant", sea.ask(back)[0]: "active"}
    assert sea.ask(back)[1] > 0.95
    assert sea.ask(LANE, period="all")[1] == pytest.approx(6 / 7, abs=0.05)
    assert sea.map().resolve(name).state == "dormant"
    sea.sail([LANE, back], 0.5)
    assert sea.ask(LANE)[0] == name
    assert set(sea.states().values()) == {"active"}


def test_a_lane_that_closes_leaves_empty_water():
    odd = replace(LANE, speed_m_s=11, vessels_an_hour=0.4)
    sea = Sea().sail([LANE, odd], 6, 600).sail([], 2)
    assert (sea.map().patterns, sea.answered()) == ([], 0)
    assert sea.map().other == sea.rows()


def test_a_lane_with_pauses_in_its_history_weighs_little_once_it_reverses():
    sea = Sea().sail([LANE], 6, 600).sail([], 3, 600).sail([LANE], 6, 600)
    assert 0 < sea.sail([replace(LANE, course=LANE.course + np.pi)], 2).ask(LANE)[1] < 0.05


@pytest.mark.parametrize("drains", [True, False], ids=["the lane closes", "the sensor fails"])
def test_a_craft_that_falls_silent_still_watches_if_it_saw_its_vessels_leave(drains):
    sea, states = Sea(), []
    for _ in range(2):
        rows = LANE.voyages(sea.rng, 3 * HOUR_S, 30)
        rows = rows[drains | (rows[:, 0] < 3 * HOUR_S)]
        for minute in np.unique(rows[:, 0] // 120):
            sea.fold("lone", rows[rows[:, 0] // 120 == minute] + sea.now * TIME)
        for _ in range(90):
            sea.now += 200
            sea.fold("far", np.array([[sea.now, 30_000, 30_000, 0, 0, 1]]))
        states += sea.states().values()
    # By the second time, such a pause is in its history.
    assert states == ["dormant" if drains else "active", "active"]


def test_a_lane_stays_where_no_craft_watches_any_more():
    sea = Sea().sail([LANE], 3, 600)
    for step in range(100):
        sea.fold("far", np.array([[sea.now + 200 * step, 30_000, 30_000, 0, 0, 1]]))
    assert sea.ask(LANE)[1] > 0.9


@pytest.mark.long
@pytest.mark.parametrize("vessels", [12, 7])
def test_a_ferry_that_runs_one_hour_in_twelve_stays_listed_and_offered(vessels):
    sea, ferry = Sea(), replace(CROSSING, vessels_an_hour=vessels)
    for _ in range(3):
        name = sea.sail([LANE, ferry], 1, 600).ask(ferry)[0]
        assert name
        for hours in (2, 9):
            sea.sail([LANE], hours, 600)
            assert sea.states()[name] == "active"
            assert sea.ask(ferry)[0] == name


def test_a_thin_lane_is_not_dormant_between_its_vessels():
    sea, thin = Sea(), replace(LANE, vessels_an_hour=1)
    sea.sail([thin], 24, 1200)
    for _ in range(24):
        assert sea.sail([thin], 1, 1200).ask(thin)[1] > 0.5


@pytest.mark.long
def test_a_new_lane_in_an_old_map_has_its_share_within_the_hour():
    sea = Sea().age([LANE], 60).sail([LANE], 2).sail([LANE, CROSSING], 1)
    # The faster lane's vessels are there for less time.
    assert sea.ask(CROSSING)[1] == pytest.approx(6 / 14, rel=0.4)
    assert sea.ask(CROSSING, period="all")[1] < 0.03


@pytest.mark.parametrize("batches", [1, 5])
@pytest.mark.parametrize("off_s", [-START_T + 1000, 365 * DAY_S, 3 * HOUR_S])
def test_a_wrong_time_is_harmless(off_s, batches):
    sea = Sea().sail([LANE, CROSSING], 2, 300)
    states, twin = sea.states(), deepcopy(sea)
    for minutes in (batches, 3):
        twin.sail([LANE, CROSSING], minutes / 60, 60)
    sea.sail([LANE, CROSSING], batches / 60, 60, lambda rows: rows + off_s * TIME)
    assert sea.states() == states
    sea.sail([LANE, CROSSING], 0.05, 60)
    assert sea.states() == states
    assert sea.ask(LANE)[1] == pytest.approx(twin.ask(LANE)[1], abs=0.03)
    for pattern in sea.map().patterns:
        assert START_T <= pattern.first_seen < START_T + 900
        assert sea.now - 120 <= pattern.last_seen <= sea.now
    assert not any(bodies.components(body)["silence"].max() > 4 for body in sea.coarse.values())
    assert set(sea.sail([LANE], 2, 300).states().values()) == {"active", "dormant"}


def sail_live(sea, lanes, hours, offs_s):
    """Each craft is fed its own lane, a batch a minute, with its own clock."""
    new = [arc.voyages(sea.rng, hours * HOUR_S, 30) + sea.now * TIME for arc in lanes]
    every = sea.sailing = list(map(np.vstack, zip(sea.sailing, new, strict=True)))
    for _ in range(round(60 * hours)):
        sea.now += 60
        for craft, (rows, off_s) in enumerate(zip(every, offs_s, strict=True)):
            if len(due := rows[(sea.now - 60 <= rows[:, 0]) & (rows[:, 0] < sea.now)]):
                sea.fold(str(craft), due + off_s * TIME)
    return sea


@pytest.mark.long
@pytest.mark.parametrize("off_s", [-2 * HOUR_S, 12 * HOUR_S, -3 * DAY_S, 365 * DAY_S])
@pytest.mark.parametrize("good_hours", [0, 1])
@pytest.mark.parametrize("in_real_time", [True, False])
def test_a_live_feed_with_a_wrong_clock_hides_no_lane(in_real_time, off_s, good_hours):
    right, sea, lanes = Sea(), Sea(), [LANE, CROSSING]
    right.in_real_time = sea.in_real_time = in_real_time
    for hours, wrong_s in [(1, 0)] * good_hours + [(0.5, off_s), (1, off_s), (0.2, 0)]:
        true = [p.vessels for p in sail_live(right, lanes, hours, (0, 0)).map().patterns]
        found = [p.vessels for p in sail_live(sea, lanes, hours, (wrong_s, 0)).map().patterns]
        assert sorted(found) == pytest.approx(sorted(true), rel=0.05)
        assert len(found) == 2


@pytest.mark.parametrize("gap_s", [3 * HOUR_S, 63 * HOUR_S, 2000 * DAY_S])
def test_time_that_nobody_watched_changes_nothing(gap_s):
    ferry, seas = replace(CROSSING, vessels_an_hour=6), [Sea(), Sea()]
    for sea, skipped_s in zip(seas, (0, gap_s), strict=True):
        sea.sail([LANE, ferry], 4, 300)
        sea.now, sea.under_way = sea.now + skipped_s, sea.under_way + skipped_s * TIME
        sea.names = ["west"]  # The other has yet to come back.
        sea.sail([LANE], 1 / 6, 60)
    for period in ("present", "all"):
        steady, resumed = ([p.vessels for p in sea.map(period).patterns] for sea in seas)
        assert len(steady) == 2
        assert resumed == pytest.approx(steady, rel=0.1, abs=0.05)


@pytest.mark.parametrize("off_s", [2 * HOUR_S, -3 * DAY_S])
def test_a_wrong_clock_does_not_age_a_young_map(off_s):
    seas, rows = [Sea(), Sea()], LANE.voyages(np.random.default_rng(0), 1200, 10)
    for sea, wrong_s in zip(seas, (0, off_s), strict=True):
        for step in range(100, 110):
            due = rows[rows[:, 0] // 10 == step] + START_T * TIME
            sea.fold("west", due[due[:, 1] < 6000] + wrong_s * TIME)
            sea.fold("east", due[due[:, 1] >= 6000])
    assert seas[1].answered() == seas[0].answered()
    assert seas[1].ask(LANE)[1:] == pytest.approx(seas[0].ask(LANE)[1:])


def test_an_outage_does_not_age_a_young_map():
    seas, busy = [Sea(), Sea()], replace(LANE, vessels_an_hour=600)
    for sea, skipped_s in zip(seas, (0, 63 * HOUR_S), strict=True):
        sea.sail([busy], 1 / 30, 30)
        sea.now, sea.under_way = sea.now + skipped_s, sea.under_way + skipped_s * TIME
        sea.sail([busy], 1 / 30, 30)
    assert seas[1].answered() == pytest.approx(seas[0].answered(), rel=0.05)


def test_a_map_whose_old_lanes_are_dormant_is_not_young_again():
    sea = Sea().sail([LANE], 1, 300).sail([], 2, 600)
    sea.sail([replace(CROSSING, vessels_an_hour=600)], 1 / 15, 30)
    assert sorted(sea.states().values()) == ["active", "dormant"]
    x, y = np.mgrid[0:12_000:200, 0:12_000:200].reshape(2, -1)
    answered = (x + 1j * y)[sea.map().velocity(x, y).point]
    lane = CROSSING.at(np.linspace(-2000, 2000, 100))[0]
    assert np.abs(answered[:, None] - lane).min(axis=1).max() < 1000


def test_vessels_that_another_craft_takes_over_are_counted_once():
    sea, busy = Sea(), replace(LANE, vessels_an_hour=600)
    rows = busy.voyages(sea.rng, 1000, 2)
    for second in range(900, 990):
        due = rows[rows[:, 0] // 1 == second]
        sea.fold("first" if second < 930 else "second", due + START_T * TIME)
    for period in ("present", "all"):
        vessels = sum(pattern.vessels for pattern in sea.map(period).patterns)
        assert vessels == pytest.approx(np.isin(rows[:, 0] // 1, (988, 989)).sum(), rel=0.2)


@pytest.mark.long
@pytest.mark.parametrize("off_s", [-2 * HOUR_S, -3 * DAY_S, 1000 - START_T])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_new_stream_whose_clock_is_behind_counts_the_vessels_once(caller, off_s):
    seas = [Sea().sail([LANE, CROSSING], 2, 300) for _ in range(2)]
    for sea in seas:
        sea.names[0], sea.in_real_time = "west again", caller != "replays"
        sea.live = caller == "gives ages"
    for hours in (0.2, 1, 2):
        for sea, wrong_s in zip(seas, (0, off_s), strict=True):
            sea.sail([LANE, CROSSING], hours, 120, lambda rows, s=wrong_s: rows + s * TIME)
        for period in ("present", "all"):
            right, found = (sorted(p.vessels for p in sea.map(period).patterns) for sea in seas)
            assert found == pytest.approx(right, rel=0.05)


def test_past_changes_of_speed_are_mostly_taken_out_of_a_vessels_spread():
    sea = Sea()
    for speed_m_s in (6, 4.5, 7.5, 6):
        sea.sail([replace(LANE, speed_m_s=speed_m_s)], 3, 300)
    now, ever = (sea.map(period).velocity([6000], [6000]).cov[0] for period in ("present", "all"))
    assert 0.05 * 6 < np.sqrt(np.trace(now)) < 0.12 * 6 < 0.17 * 6 < np.sqrt(np.trace(ever))


@pytest.mark.parametrize("in_real_time", [True, False])
def test_a_batch_dated_next_year_costs_no_accuracy(in_real_time):
    seas = [Sea().sail([LANE, CROSSING], 1, 300) for _ in range(2)]
    for sea, off_s in zip(seas, (0, 365 * DAY_S), strict=True):
        sea.in_real_time = in_real_time
        sea.sail([LANE, CROSSING], 1 / 60, 60, lambda rows, off_s=off_s: rows + off_s * TIME)
    for _ in range(2):
        good, bad = ([(p.vessels, p.speed_m_s) for p in sea.map().patterns] for sea in seas)
        assert np.allclose(bad, good, rtol=0.02)
        for sea in seas:
            sea.sail([LANE, CROSSING], 1 / 60, 60)


def test_the_vessels_follow_a_harbour_that_breathes_and_its_thin_lanes_last_the_night():
    sea = Sea()
    for _ in range(2):
        for an_hour, hours in ((20, 14), (0, 8)):
            arcs = [replace(arc, vessels_an_hour=an_hour) for arc in (LANE, CROSSING)]
            now = sum(p.vessels for p in sea.sail(arcs, hours, 600).map().patterns)
            # They take 667 and 500 s.
            assert now == pytest.approx(an_hour * 1167 / HOUR_S, rel=0.6, abs=0.5)
    assert list(sea.states().values()) == ["active"] * 2


@pytest.mark.parametrize("seed", SEEDS)
def test_a_few_slow_vessels_are_no_change_of_speed(seed):
    thin = replace(LANE, vessels_an_hour=6)
    sea = Sea(seed).sail([thin], 24, 1200)
    slow = replace(LANE, speed_m_s=5).voyages(sea.rng, 1800, 30) + sea.now * TIME
    sea.under_way = np.vstack([sea.under_way, slow[np.isin(slow[:, 5], np.unique(slow[:, 5])[:3])]])
    sea.sail([], 0.5)
    assert sea.ask(thin)[2] == sea.ask(thin, period="all")[2]


def turned(rows):
    return rows[:, [0, 1, 2, 4, 3, 5]] * (1, 1, 1, 1, -1, 1)


def in_knots(rows):
    return rows * (1, 1, 1, 1.944, 1.944, 1)


def scattered(rows):
    rng = np.random.default_rng(int(rows[0, 0]))
    return rows + rng.normal(0, (0, 6000, 6000, 0, 0, 0), rows.shape)


@pytest.mark.long
@pytest.mark.parametrize(
    ("spoil", "seed"), [(turned, 0), (in_knots, 0), *((scattered, seed) for seed in SEEDS)]
)
def test_ten_minutes_of_a_bad_sensor_leave_no_trace_two_hours_later(spoil, seed):
    busy = replace(LANE, vessels_an_hour=600)
    good, bad = (
        Sea(seed).sail([busy], 2, 300).sail([busy], 1 / 6, 30, fault).sail([busy], 2, 300)
        for fault in (lambda rows: rows, spoil)
    )
    assert [p.id for p in bad.map().patterns] == [p.id for p in good.map().patterns]
    assert bad.answered() <= 1.1 * good.answered()
    _, weight, speed, _ = bad.ask(busy, -1000)
    assert (weight, speed) == (pytest.approx(1, abs=0.01), pytest.approx(6, rel=0.01))


def test_a_discard_empties_the_map_keeps_the_count_and_learning_goes_on():
    sea = Sea().sail([LANE], 1, 300)
    rows, sea.generation, sea.under_way = sea.rows(), 1, sea.under_way[:0]
    assert (sea.sail([], 1 / 12, 300).states(), sea.rows()) == ({}, rows + 2)
    assert sea.sail([CROSSING], 1, 300).ask(CROSSING, period="all")[1] > 0.99


@pytest.mark.long
@pytest.mark.parametrize("seconds", [200, 600])
def test_speeds_are_followed_through_a_tide(seconds):
    now, long_run, settled = tide(seconds)
    # At 200 s the pulses show no change yet, and slopes that take the tide's haste for the field's
    # give 0.29.
    assert now.rmse_m_s < (0.2 if seconds < 600 else TIDE_M_S)
    assert settled.rmse_m_s < TIDE_M_S
    assert seconds < 600 or long_run.rmse_m_s > TIDE_M_S
    assert now.mean_coverage >= 0.93


@pytest.mark.long
def test_what_gossip_holds_back_costs_a_young_tide_under_an_eighth_of_its_error():
    now, _, settled = tide(200)
    assert now.rmse_m_s < 1.125 * settled.rmse_m_s


@cache
def tide(seconds):
    """The scores of the present, of the long run, and of the present once settled."""
    world = make_world(
        "tide", 5, Area(width_m=8000, height_m=8000), 6, fields=0, lanes=2, opposed=0
    )
    learners, coarse, fine = {}, {}, {}
    for scans in islice(world.traffic(range(6), START_T), seconds):
        for sector, batch, _ in scans:
            key = str(sector)
            fine[key] = learners.setdefault(key, model.Learner()).fold(batch)
            coarse[key] = model.publish(coarse.get(key, b""), fine[key])
    exam, fleet_map = Exam(world, seconds), model.Fuser().fuse(coarse)
    maps = fleet_map, fleet_map.during("all"), model.Fuser().fuse(fine)
    return [exam.score(from_map(each)) for each in maps]


def test_a_batch_that_spans_minutes_dates_each_lane_by_its_first_row():
    learner, rng = model.Learner(), np.random.default_rng(0)
    lanes = [replace(arc, vessels_an_hour=30).voyages(rng, 1200, 60) for arc in (LANE, CROSSING)]
    lanes[1] += 900 * TIME
    rows = np.vstack(lanes) + START_T * TIME
    rows = rows[rows[:, 0].argsort()]
    body = learner.fold(Batch(*np.ascontiguousarray(rows.T[:5]), rows[:, 5].astype(np.int64)))
    first_seen = sorted(p.first_seen - START_T for p in model.Fuser().fuse({"a": body}).patterns)
    assert first_seen == pytest.approx([lane[:, 0].min() for lane in lanes], abs=1)
