"""A radio keeps to its share of every hour, whatever becomes of its craft."""

from itertools import accumulate
from random import Random

import numpy as np
import pytest
from replication.test_broadcast import chain, overheard

from wakemap.replication import Effects
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import Airtime, Radio
from wakemap.replication.spread.duty import RECORD, SPENT, Duty

SHARE, FRAME_S, HOUR_S = 0.028, 0.036, 3600


def greedy(lives_s, commit_s=0.01, idle_until=0, imaged_at=None):
    """When a new craft sends a frame, if it does whenever it may. A crash ends each life.

    With `imaged_at`, the next begins from the disk of that time.
    """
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
            if imaged_at is not None and now <= imaged_at:
                image = record
            if not flight:
                flight, lands_at = io.take_commit(), now + commit_s
            now = io.now = now + 2 * FRAME_S
        if flight and random.random() < 0.5:
            record = flight[RECORD]
        if imaged_at is not None:
            record = image
    return np.array(sent)


def busiest_hour_s(sent):
    return (sent.searchsorted(sent + HOUR_S) - np.arange(len(sent))).max(initial=0) * FRAME_S


@pytest.mark.parametrize("idle_until", [0, HOUR_S / 2])
@pytest.mark.parametrize("commit_s", [0.01, 1, np.inf])
@pytest.mark.parametrize("life_s", [0.5, 3, 100, 2 * HOUR_S])
def test_no_hour_has_more_than_its_share(life_s, commit_s, idle_until):
    sent = greedy([life_s] * round(2 * HOUR_S / life_s), commit_s, idle_until)
    assert busiest_hour_s(sent) <= SHARE * HOUR_S
    assert life_s < 100 or busiest_hour_s(sent) > 0.79 * SHARE * HOUR_S


@pytest.mark.parametrize("spent_for_s", [30, HOUR_S / 2, HOUR_S - 30])
def test_an_image_that_leaves_no_trace_gives_no_hour_more_than_its_share(spent_for_s):
    sent = greedy([600 + spent_for_s, HOUR_S], idle_until=600, imaged_at=600)
    assert 0.95 * SHARE * HOUR_S < busiest_hour_s(sent) <= SHARE * HOUR_S


def test_a_second_image_in_one_hour_adds_at_most_the_9_per_cent_that_the_manual_states():
    sent = greedy([800, 200, HOUR_S], idle_until=600, imaged_at=600)
    assert busiest_hour_s(sent) <= 1.09 * SHARE * HOUR_S


def test_what_was_saved_up_outlives_a_boot():
    assert len(greedy([600, 30], idle_until=600)) * FRAME_S > 0.08 * SHARE * HOUR_S


def test_frames_and_other_packets_take_turns_at_a_spent_duty():
    io, sent = Effects(0, Random(1)), ""
    airtime = Airtime(Radio(300, 46), 0, Duty(io, SHARE, FRAME_S, SPENT))
    while (now := io.now) < 30:
        sent += "p" * airtime.take(now, 1000)
        if airtime.free_at(now) <= now:
            airtime.on_sent(now, 1000)
            sent += "f"
        io.now += 0.1
    assert len(sent) > 20 and "pp" not in sent and "ff" not in sent


def test_a_share_of_a_few_frames_an_hour_is_kept_too():
    io, share, sent = Effects(0, Random(1)), 0.0001, []
    duty = Duty(io, share, FRAME_S, None)
    for io.now in range(HOUR_S, 3 * HOUR_S):
        if io.now >= duty.free_at:
            duty.spend(span_s := FRAME_S * io.random.choice([0.1, 1]))
            sent.append((io.now, span_s))
        io.take_commit()
        io.committed()
    hours = [sum(s for at, s in sent if 0 <= at - start < HOUR_S) for start, _ in sent]
    assert 0.7 * share * HOUR_S < max(hours) <= share * HOUR_S


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_an_image_that_proves_old_brings_back_no_airtime(is_rolled_back):
    fleet = chain(4, duty=SHARE)
    image = fleet.backup(host := fleet.hosts[0])
    fleet.save(host)
    host.crash()
    if is_rolled_back:
        fleet.restore(host, image)
    fleet.boot(host)
    fleet.clock.run(8)
    heard = overheard(fleet)
    fleet.clock.run(3)
    says = {frames.decode(frame)[0].on_air == frames.SPENT for craft, frame in heard if not craft}
    assert says == {is_rolled_back}
