"""Boots, retirements and hand-overs under a duty of 1%."""

from statistics import mean

import pytest
from node.radio_line import Line
from node.test_group import seed_secrets
from open_bugs import known, require

from wakemap.lab.dst import toy


@pytest.fixture
def lines(tmp_path, monkeypatch):
    seed_secrets(monkeypatch)

    def make(size, kbit=64, **more):
        for seed in range(4):
            line = Line(tmp_path / str(seed), size, seed, kbit, 0.01, **more)
            line.seconds_to_save(line.boats[0])
            line.clock.run(40)
            yield line

    return make


def save_after_boot(line, records=None):
    boat = line.boats[0]
    boat.records = boat.records if records is None else records
    boat.boot()
    return line.seconds_to_save(boat)


@pytest.mark.parametrize(("size", "reach", "within_s"), [(4, 3, 4), (3, 1, 15)])
def test_greetings_do_not_delay_the_first_save(lines, size, reach, within_s):
    assert mean(map(save_after_boot, lines(size, reach=reach))) < within_s


@known("a boot without savings is silent until it has earned a full frame")
def test_a_craft_with_a_lost_disk_saves_within_ten_seconds(lines):
    took_s = mean(save_after_boot(line, {}) for line in lines(4, reach=3))
    require(took_s < 30)
    assert took_s < 10


def agree_after_retirement(line):
    *members, last = line.boats
    line.retire(last.me, members[0])
    took_s = line.seconds_until(lambda: line.agrees(members)) + line.seconds_to_save(members[-1])
    return took_s + line.seconds_until(lambda: line.agrees(members))


@known("each hop takes a question, a roster and an answer, and a save then takes beats")
def test_a_line_saves_and_agrees_five_seconds_after_a_retirement(lines):
    took_s = mean(map(agree_after_retirement, lines(7)))
    require(took_s < 20)
    assert took_s < 5


def hand_over(line):
    for boat in line.boats[1:] * 10:
        line.seconds_to_save(boat)
    line.clock.run(100)
    line.retire(3, line.boats[0], stolen=False)
    return line.seconds_until(lambda: len(line.boats[3].craft.bequeathing.heirs) == 3)


@pytest.mark.parametrize(("delay_s", "within_s"), [(0, 18), (0.5, 70)])
def test_a_hand_over_is_not_held_to_the_even_pace(lines, delay_s, within_s):
    """Its 55 kB would take 160 s. With the delay, no receipt comes at once."""
    line = next(lines(4, 300, reach=3, codec=toy.bulky(2000)))
    line.delay_s = delay_s
    assert hand_over(line) < within_s
