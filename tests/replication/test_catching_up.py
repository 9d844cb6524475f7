"""Radios that are far behind their neighbours."""

from random import Random
from types import SimpleNamespace

import pytest
from replication.script import Script, all_in_range

from wakemap.replication import home, joined
from wakemap.replication.spread import versions
from wakemap.replication.state.registers import ROSTER_KEY, Whole


@pytest.mark.parametrize("seed", range(3))
def test_steps_from_a_rival_head_of_the_same_count_lead_to_asking_for_the_whole(seed):
    fleet = Script(5, all_in_range, seed=seed)
    origin, left, right = fleet.origin, fleet.hosts[1:3], fleet.hosts[3:]
    image = fleet.copies()[origin]
    for side, flights in (left, [1, 1]), (right, [2, 1, 1]):
        fleet.partition([origin, *side])
        fleet.put_back({origin: image}, as_images=True)
        for batches in flights:
            fleet.restart(origin)
            fleet.fresh(batches)
            fleet.wait(20)
        fleet.stop(origin)
    fleet.end(7)


ROWS = [
    (home(3), 5 << 32 | 77, 1000),
    (home(299), 1 << 32 | 1, 1 << 40),
    (7, 9 << 32 | 1 << 31, 2),
    (ROSTER_KEY, 12345 << 20, 6),
    (joined(3, 4, 5), 4 << 32 | 5, 8),
]


def holding(rows):
    return {key: SimpleNamespace(epoch=epoch) for key, epoch, _ in rows}


def test_a_list_gives_exact_versions_but_for_the_random_part_of_a_new_epoch():
    data = versions.pack(ROWS, Random(1))
    assert [*versions.read(data, holding(ROWS))] == ROWS
    counters = [(key, epoch >> 32 << 32, mark) for key, epoch, mark in ROWS[:3]]
    assert [*versions.read(data, {})] == counters + ROWS[3:]


@pytest.mark.parametrize("bit", range(32))
def test_a_rival_epoch_shows_in_most_lists(bit):
    (key, epoch, mark), random = ROWS[0], Random(bit)
    lists = (versions.pack([(key, epoch ^ 1 << bit, mark)], random) for _ in range(200))
    shown = sum(next(versions.read(data, holding(ROWS)))[1] == versions.RIVAL for data in lists)
    assert shown > 110


def test_damaged_cards_raise_only_value_errors():
    cards, random = [Whole(c, 3 << 32 | c, c, b"https://craft-%d" % c) for c in range(9)], Random(1)
    part = versions.wholes(cards, random)
    assert versions.read_wholes(part) == cards
    refused = 0
    for _ in range(300):
        both = [bytearray(part.versions), bytearray(part.deflated)]
        (data := random.choice(both))[random.randrange(len(part.versions) // 2)] ^= 255
        del data[random.choice([len(data), len(data) - 1]) :]
        try:
            versions.read_wholes(type(part)(*map(bytes, both)))
        except ValueError:
            refused += 1
    assert refused
