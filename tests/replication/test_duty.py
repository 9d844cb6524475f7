"""A radio keeps to its share of every hour, whatever becomes of its craft."""

from itertools import accumulate
from random import Random

import numpy as np
import pytest

from wakemap.replication import Effects
from wakemap.replication.spread.duty import RECORD, Duty

SHARE, FRAME_S, HOUR_S = 0.028, 0.036, 3600


def greedy(lives_s, commit_s=0.01, idle_until=0):
    """When a new craft sends a frame, if it does whenever it may. A crash ends each life."""
    random, record, sent, now = Random(1), None, [], 0.0
    for dies_at in accumulate(lives_s):
        io, flight, lands_at = Effects(now, random), None, now
        duty = Duty(io, SHARE, FRAME_S, record)
        while now < dies_at:
            if flight and now >= lands_at:
                record, flight = flight[RECORD], None
                io.committed()
            if now >= max(duty.free_at, idle_until):
                duty.spend(FRAME_S)
                sent.append(now)
            if not flight:
                flight, lands_at = io.take_commit(), now + commit_s
            now = io.now = now + 2 * FRAME_S
        if flight and random.random() < 0.5:
            record = flight[RECORD]
    return np.array(sent)


@pytest.mark.parametrize("idle_until", [0, HOUR_S / 2])
@pytest.mark.parametrize("commit_s", [0.01, 1, np.inf])
@pytest.mark.parametrize("life_s", [0.5, 3, 100, 2 * HOUR_S])
def test_no_hour_has_more_than_its_share(life_s, commit_s, idle_until):
    sent = greedy([life_s] * round(2 * HOUR_S / life_s), commit_s, idle_until)
    in_an_hour = sent.searchsorted(sent + HOUR_S) - np.arange(len(sent))
    assert in_an_hour.max(initial=0) * FRAME_S <= SHARE * HOUR_S
    assert life_s < 100 or in_an_hour.max() * FRAME_S > 0.85 * SHARE * HOUR_S


def test_what_was_saved_up_outlives_a_boot():
    assert len(greedy([600, 30], idle_until=600)) * FRAME_S > 0.08 * SHARE * HOUR_S
