from array import array
from random import Random

import pytest

from wakemap.replication import wire
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.registers import ROSTER_KEY, VACANT_KEY, epoch_after
from wakemap.replication.state.streams import joined, new_stream


def any_register(random):
    craft, epoch = random.randrange(1000), epoch_after(random.randrange(9) << 32, random)
    return random.choice(
        [
            (craft, epoch, 6),
            (ROSTER_KEY, random.randrange(99), 0),
            (VACANT_KEY, -1, 0),
            (new_stream(craft, 0, random), random.choice([0, epoch]), 170_000),
            (joined(craft, 0, random.getrandbits(39) + 2), random.choice([0, 7, epoch]), 3),
        ]
    )


def columns(registers):
    return [array("q", column) for column in zip((-1, -1, 0), *registers, strict=True)]


@pytest.mark.parametrize("seed", range(20))
def test_both_ends_hold_the_same_vector_through_every_kind_of_name(seed):
    random, registers = Random(seed), []
    sent = received = Vector.empty(-1)
    for _ in range(12):
        for slot, (key, epoch, mark) in enumerate(registers):
            later = key, epoch_after(max(epoch, 0), random), random.choice([0, mark, mark + 4])
            choices = [registers[slot], any_register(random), *[later] * (key != VACANT_KEY)]
            registers[slot] = random.choice(choices)
        registers += [any_register(random) for _ in range(3)]
        pull, sent = sent.pull_to(*columns(registers))
        received = received.after(pull)
        assert [received.keys, received.epochs, received.marks] == columns(registers)


def test_a_new_term_costs_under_six_bytes():
    random = Random(0)
    before = [(new_stream(craft, 0, random), 0, 170_000) for craft in range(300)]
    after = [(key, epoch_after(epoch, random), mark) for key, epoch, mark in before]
    _, vector = Vector.empty(-1).pull_to(*columns(before))
    assert len(wire.encode(vector.pull_to(*columns(after))[0])) < 6 * 300
