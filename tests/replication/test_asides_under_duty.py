"""Keys and hand-overs under a duty cycle, while no frame can prove what the radio allows."""

from random import Random

from replication.test_duty import FRAME_S, HOUR_S, SHARE

from wakemap.replication import Effects
from wakemap.replication.spread.airtime import Airtime, Radio
from wakemap.replication.spread.duty import SPENT, Duty


def kilobytes_sent(for_s, share=SHARE, record=None, is_urgent=False, echo_after_s=None):
    io, sent_at = Effects(0, Random(1)), []
    airtime = Airtime(Radio(300, 46), 0, Duty(io, share, FRAME_S, record))
    began = io.now = 0 if record else HOUR_S
    while io.now < began + for_s:
        for stamp, at in enumerate(sent_at):
            if echo_after_s and io.now >= at + echo_after_s:
                airtime.on_echo(io.now, stamp)
        stamp = None if is_urgent else len(sent_at)
        sent_at += [io.now] * airtime.take(io.now, 1000, is_urgent, stamp)
        if io.take_commit():
            io.committed()
        io.now += 0.05
    return len(sent_at)


def test_a_hand_over_uses_saved_airtime():
    assert kilobytes_sent(30, echo_after_s=0.2) >= 55


def test_letters_that_nobody_answers_do_not_fill_the_radios_queue():
    assert kilobytes_sent(30) < 55


def test_a_roster_and_a_few_keys_need_no_echo():
    assert kilobytes_sent(2, 0.001) == 2
    assert kilobytes_sent(2, 0.001, is_urgent=True) in range(5, 8)


def test_they_do_not_borrow_from_the_duty():
    assert kilobytes_sent(20, 0.001, SPENT, is_urgent=True) == 0
