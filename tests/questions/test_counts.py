from dataclasses import replace

import numpy as np
import pytest
from ordered_traffic import EAST, SPAN_S, START_T, WEST, watched_batches
from shapely import LineString, Polygon, box

from wakemap import model
from wakemap.questions import gate, gate_in_steps, zone

X, Y, TRACK = np.hstack([(batch.x, batch.y, batch.track) for batch in watched_batches()])
ACROSS_BOTH = [(5100, 4000), (5100, 1000)]
"""Southwards, so eastbound vessels cross it to the left."""


def crossings_an_hour(arc):
    own = abs(Y - arc.middle.imag) < 500
    return len(set(TRACK[own & (X < 5100)]) & set(TRACK[own & (X > 5100)])) * 3600 / SPAN_S


def test_a_gate_counts_each_direction_and_each_pattern(lanes):
    found = gate(lanes, LineString(ACROSS_BOTH))
    for side, arc, own in zip(
        ("leftward", "rightward"), (EAST, WEST), found["patterns"], strict=False
    ):
        (low, high), truth = getattr(found["margins"], side), crossings_an_hour(arc)
        assert found[side] == pytest.approx(truth, rel=0.05)
        assert 0.6 * truth < low < truth < high < 1.5 * truth
        assert found[side] == pytest.approx(sum(getattr(p, side) for p in found["patterns"]), 1e-4)
        assert own.speed == pytest.approx(arc.speed_m_s, rel=0.03)
    assert found["watched"] == 1


@pytest.mark.parametrize("every_s", [100, 200])
def test_a_gate_counts_vessels_that_seldom_report(every_s):
    *_, body = map(model.Learner().fold, watched_batches(0, [EAST], every_s))
    found = gate(model.Fuser().fuse({"craft-0000": body}).during("all"), LineString(ACROSS_BOTH))
    assert found["leftward"] == pytest.approx(crossings_an_hour(EAST), rel=0.12)


def test_no_vessel_crosses_a_gate_beyond_its_berth(lanes):
    found = gate(lanes, LineString([(9060, 2500), (9060, 1500)]))
    assert found["margins"].leftward[0] == 0
    assert found["leftward"] < 0.05 * crossings_an_hour(EAST)


def between_berths(gap_m, every_s, brakes=False, x=5000, course=0, an_hour=60, through=0):
    """The margins of a gate between two halves of a lane, and of one that is 1 km from them."""
    way, middle = np.exp(1j * course), x + 6000j
    halves = [
        replace(EAST, middle=middle + side * way * (2000 + gap_m / 2), length_m=4000, course=course)
        for side in (-1, 1)
    ]
    halves = [replace(each, vessels_an_hour=an_hour) for each in halves]
    halves += [replace(EAST, middle=middle, course=course, vessels_an_hour=through)] * (through > 0)

    def braking(batch):
        """Evenly, over the last 300 m before a berth and the first after one."""
        z = (batch.x + 1j * batch.y - middle) / way
        share = ((from_berth_m := abs(z.real) - gap_m / 2) / 600).clip(0, 1)
        z = middle + way * (z - np.sign(z.real) * 300 * share * (2 - share) * (from_berth_m > 0))
        return replace(batch, x=z.real, y=z.imag, vx=batch.vx * share, vy=batch.vy * share)

    batches = watched_batches(0, halves, every_s)
    *_, body = map(model.Learner().fold, map(braking, batches) if brakes else batches)
    fleet_map = model.Fuser().fuse({"craft-0000": body}).during("all")
    ends = middle + way * np.add.outer([0, 1000], [500j, -500j])
    return [gate(fleet_map, LineString(np.c_[z.real, z.imag]))["margins"].leftward for z in ends]


@pytest.mark.parametrize(
    "case",
    [
        {"gap_m": 200, "every_s": 20},
        {"gap_m": 100, "every_s": 20},
        {"gap_m": 100, "every_s": 20, "x": 5120},
        {"gap_m": 100, "every_s": 20, "course": 0.8},
        {"gap_m": 400, "every_s": 60},
        {"gap_m": 20, "every_s": 20, "brakes": True},
    ],
    ids=str,
)
def test_the_margin_holds_none_at_a_gate_between_two_berths_and_is_narrow_beyond_them(case):
    (none, _), (low, high) = between_berths(**case)
    assert none == 0
    assert 0.6 < low / EAST.vessels_an_hour < 1 < high / EAST.vessels_an_hour < 1.5


@pytest.mark.parametrize(("an_hour", "through"), [(10, 0), (60, 60)])
def test_so_it_does_if_few_vessels_use_the_berths_or_as_many_pass_them(an_hour, through):
    (low, high), (low_beyond, _) = between_berths(100, 60, an_hour=an_hour, through=through)
    assert low <= through < high
    assert low_beyond > 0.35 * (an_hour + through)


@pytest.mark.parametrize("share", [0.4, 1.6])
def test_the_margin_for_another_day_holds_a_share_of_the_usual_traffic(lanes, share):
    low, high = gate(lanes.at(START_T + 25 * 3600), LineString(ACROSS_BOTH))["margins"].leftward
    assert low < share * crossings_an_hour(EAST) < high


def test_a_gate_pauses_after_each_of_its_legs(lanes):
    plain = gate(lanes, LineString(ACROSS_BOTH))
    *pauses, fields = gate_in_steps(lanes, LineString(np.linspace(*ACROSS_BOTH, 32)), 0)
    assert len(pauses) >= 31
    assert not any(pauses)
    assert fields["rightward"] == pytest.approx(plain["rightward"], rel=0.06)


def test_a_gate_has_the_same_traffic_if_it_is_bent_and_the_reverse_if_it_is_turned(lanes):
    plain, turned = (gate(lanes, LineString(line)) for line in (ACROSS_BOTH, ACROSS_BOTH[::-1]))
    bent = gate(lanes, LineString([(5100, 4000), (5900, 3000), (5900, 3000), (4300, 1000)]))
    for side, other in ("rightward", "leftward"), ("leftward", "rightward"):
        assert turned[other] == pytest.approx(plain[side], rel=1e-4)
        assert bent[side] == pytest.approx(plain[side], rel=0.06)


@pytest.mark.parametrize(("west", "east", "error"), [(2300, 7700, 0.02), (4950, 5250, 0.1)])
def test_a_zone_has_the_vessels_that_were_in_it(lanes, west, east, error):
    truth = np.sum((west < X) & (east > X) & (Y < 2500)) * 20 / SPAN_S
    found = zone(lanes, box(west, 1000, east, 2500))
    assert found["vessels"] == pytest.approx(truth, rel=error)
    assert found["margin"][0] < truth < found["margin"][1] < 1.4 * truth
    assert found["patterns"][0].speed == pytest.approx(EAST.speed_m_s, rel=0.03)


def test_the_parts_of_the_area_add_up_to_the_patterns_vessels(lanes):
    whole = box(0, 0, 10_000, 12_000)
    bite = Polygon([(0, 0), (7000, 2000), (2000, 3000), (6000, 7000), (0, 12_000)])
    listed = {pattern.id: pytest.approx(pattern.vessels, abs=1e-3) for pattern in lanes.patterns}
    found = zone(lanes, whole)
    assert {each.pattern: each.vessels for each in found["patterns"] if each.pattern} == listed
    parts = zone(lanes, bite)["vessels"] + zone(lanes, whole - bite)["vessels"]
    assert parts == pytest.approx(found["vessels"], rel=0.005)


def test_a_little_watched_water_is_not_lost_in_a_vast_question(lanes):
    vast, snug = (zone(lanes, box(-m, -m, m + 12e3, m + 12e3)) for m in (400e3, 0))
    assert vast["vessels"] == snug["vessels"] > 0 and 0 < vast["watched"] < 0.005
    long, short = (gate(lanes, LineString([(5100, 4000), (5100, y)])) for y in (-4e6, 1000))
    assert long["leftward"] == short["leftward"] > 0 and 0 < long["watched"] < 0.005


def test_water_that_was_not_watched_is_not_taken_for_empty(lanes, empty):
    quiet, half, unseen = (box(x, 10_500, x + 2000, 11_500) for x in (4000, 9000, 20_000))
    found = [zone(lanes, each) for each in (quiet, half, unseen)] + [zone(empty, quiet)]
    assert [each["watched"] for each in found] == pytest.approx([1, 0.5, 0, 0], abs=0.05)
    assert [each["vessels"] for each in found] == [0] * 4
    highs = [each["margin"][1] for each in found]
    assert highs[0] < 0.5 < highs[1] < 100 < highs[2] == highs[3]
    found = gate(lanes, LineString([(10_100, 1000), (10_100, 4000)]))
    assert (found["watched"], found["rightward"], found["patterns"]) == (0, 0, [])
    assert found["margins"].rightward[1] > 1000
