"""What a craft does for each step and each waking, counted in calls of Python functions."""

import sys
from collections import Counter
from contextlib import contextmanager
from random import Random

import pytest
from replication import heads
from replication.script import Script

from wakemap.lab.dst.toy import CODEC
from wakemap.replication.effects import Effects
from wakemap.replication.state.cold import Cold
from wakemap.replication.state.heads import reading
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import owner

FIRST = heads.first(9)


@contextmanager
def counting():
    calls = Counter()

    def count(frame, event, _):
        if event == "call" and "wakemap/replication/" in frame.f_code.co_filename:
            calls[frame.f_code.co_qualname] += 1

    sys.setprofile(count)
    try:
        yield calls
    finally:
        sys.setprofile(None)


@pytest.fixture
def replica():
    io = Effects(0.0, Random(0))
    replica = Replica(0, io, CODEC, Cold({}, io, CODEC.window), on_air=False)
    replica.offer(FIRST)
    return replica


def take(replica, step):
    entry = replica.entries[FIRST.key]
    assert replica.offer_steps(entry, entry.epoch, entry.mark, [step])


def test_a_usual_step_and_its_reading_take_few_calls(replica):
    replica.reading(craft := owner(FIRST.key))
    step = heads.step(FIRST, 1, 1)
    with counting() as applying:
        take(replica, step)
    with counting() as reading_:
        replica.reading(craft)
    assert applying.total() <= 9
    assert reading_.total() <= 4


@pytest.mark.parametrize("seed", range(5))
def test_a_reading_that_is_counted_on_is_that_of_its_head(replica, seed):
    random, craft, serial = Random(seed), owner(FIRST.key), 1
    for batch in range(1, 300):
        serial = random.randint(1, 4) if random.random() < 0.1 else serial
        head = replica.summaries[FIRST.key]
        take(replica, heads.step(head, batch, serial, boots=random.random() < 0.05))
        if random.random() < 0.5:
            assert replica.reading(craft) == reading(replica.cold, replica.heads(craft), CODEC.rows)


def test_a_calm_craft_looks_for_no_fold_and_seldom_reviews_its_links():
    fleet = Script(8)
    fleet.wait(5)
    with counting() as calls:
        fleet.wait(3)
    assert not calls["Writer.take_fold"]
    assert 0 < 3 * calls["Bridges.tick"] < calls["Vector.pull_to"]
