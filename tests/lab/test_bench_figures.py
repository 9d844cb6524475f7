import math

import pytest
from msgspec.structs import astuple

from wakemap.errors import WakemapError
from wakemap.lab.bench import Plan, operators
from wakemap.lab.bench.figures import Latency
from wakemap.lab.bench.freshness import Arrivals
from wakemap.lab.bench.itemised import Itemised
from wakemap.lab.bench.meters import Series


def test_misses_count_towards_the_percentiles():
    one_miss = Latency.of([0.001 * i for i in range(1, 100)] + [math.inf])
    assert (one_miss.p50_ms, one_miss.p99_ms) == pytest.approx((50, 99))
    assert (one_miss.misses, one_miss.max_ms) == (1, math.inf)
    assert Latency.of([0.001] * 98 + [math.inf] * 2).p99_ms == math.inf
    assert math.isnan(Latency.of([]).p99_ms)


def test_a_batch_is_fresh_when_the_last_craft_has_it():
    arrivals = Arrivals(3, {"a": 10})
    arrivals.advance(0, {"a": 11}, 1.0)
    arrivals.advance(0, {"a": 13, "b": 1}, 2.0)
    arrivals.advance(1, {"a": 13}, 3.0)
    arrivals.advance(1, {"a": 11}, 3.5)  # From an overlapping watch.
    arrivals.advance(1, {"a": 13, "b": 1}, 4.0)
    assert not arrivals.at_all_s
    arrivals.advance(2, {"a": 12}, 5.0)
    assert arrivals.at_all_s == {("a", 11): 5.0, ("a", 12): 5.0}


def test_rates_of_a_burst_and_of_a_restarted_counter():
    series = Series()
    for second in range(61):
        series.add("burst", second, 10 * second + 90 * min(max(second - 23, 0), 10))
        series.add("restarted", second, 30 * (second if second <= 40 else second - 40))
    assert series.rates(0, 60) == pytest.approx([25, 30])
    assert series.worst_rate(0, 60) == pytest.approx(100)
    assert series.worst_rate(40, 45) == pytest.approx(30)
    assert series.peak(0, 20) == 600


def test_only_survivors_are_sampled():
    plan = Plan(craft=300, seconds=60, warm_up_s=20, kill=0.1)
    assert len(plan.victims) == 30
    assert sorted(plan.victims + plan.survivors) == list(range(300))
    assert len(plan.sampled) == 100 and not set(plan.sampled) & set(plan.victims)


@pytest.mark.parametrize(
    "options",
    [
        {"warm_up_s": 60},
        {"ramp_s": 21},
        {"kill": 0.01},
        {"kill": 0.8},
        {"reach_km": math.nan},
        {"restart_after_s": 1},
        {"kill": 0.1, "restart_after_s": 30},
    ],
)
def test_a_plan_that_would_measure_nothing_is_refused(options):
    with pytest.raises(WakemapError):
        Plan(**{"craft": 10, "seconds": 60, "warm_up_s": 20} | options)


def test_a_batch_is_read_by_all_once_the_operators_of_every_process_have_had_it():
    assert sorted(number for share in operators.shares(12) for number in share) == [*range(12)]
    each = [{("a", 1): 2.0, ("a", 2): 3.0}, {("a", 1): 2.5}]
    assert operators.read_by_all(each) == {("a", 1): 2.5}


def test_a_channel_has_the_parts_of_those_in_range_at_each_time_and_of_all_their_boots():
    itemised = Itemised()
    for second in range(11):
        reach = {"a": ["b"], "b": ["a"], "c": ["b"] * (second < 5)}
        itemised.on_reach(second, reach)
        itemised.on_sent("a", second, {"names": 125 * second})
        itemised.on_sent("c", second, {"leaps": 1000 * (second if second <= 2 else second - 2)})
    itemised.on_sent("b", 8, {})
    itemised.on_sent("b", 9, {"names": 5000})
    shares = itemised.shares(0, 10)
    assert astuple(shares["names"]) == pytest.approx((5, 10 / 3, 0))
    assert astuple(shares["leaps"]) == pytest.approx((4, 4, 8))
