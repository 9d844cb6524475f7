"""What waits on a busy radio, where a frame is lost to all at once and saves pause for seconds."""

from dataclasses import replace

import pytest
from replication.script import Script, all_in_range

from wakemap.lab.dst.world import Weather
from wakemap.replication.spread import frames


def keep_saving(s):
    """So no card has a heartbeat, which would show a step that was missed."""
    for sensor in s.sensors:
        sensor.submit()
    s.clock.after(1, lambda: keep_saving(s))


def lose_listings(s):
    """In a large fleet that saves, a card is listed about once a minute."""
    broadcast = s.network.broadcast

    def without_them(craft, source, frame):
        head, parts = frames.decode(frame)
        kept = [its for its in parts if not isinstance(its, frames.Listing) or its.echoes]
        broadcast(craft, source, frames.encode(head, [*map(frames.encode_part, kept)]))

    s.network.broadcast = without_them


@pytest.mark.parametrize("missed", ["an answer", "the call"])
def test_a_roll_call_ends_soon_although_all_copies_of_a_card_s_step_were_lost(missed):
    s = Script(9, lambda a, b: abs(a - b) <= 3)
    keep_saving(s)
    s.wait(5)
    lose_listings(s)
    far = s.hosts[-1]
    s.lose_disks(s.origin)
    assert s.clock.run_until(lambda: s.origin.craft.face.cards.get(0), 10)
    ways = [(far, host) for host in s.hosts]
    s.cut(ways if missed == "an answer" else (way[::-1] for way in ways))
    s.wait(3)
    s.mend()
    assert not s.origin.craft.ready
    assert s.ready(s.origin, 6)


def on_slow_radios(size):
    """A save is followed by a pause of 3.5 s."""
    s = Script(size, all_in_range)
    s.network.set_weather(Weather(kbit=40))
    for host in s.hosts:
        host.settings = replace(host.settings, radio_kbit=40)
        s.restart(host)
    s.settle()
    return s


def test_repeats_that_come_again_together_share_a_save():
    s = on_slow_radios(4)
    for number in range(2, 7):  # A boot's first saves of repeats make no pause.
        assert s.decide(s.feed, number) == "saved"
    s.wait(8)
    for number in range(7, 15):
        s.send(s.feed, number, skips=True)
        s.wait(0.002)
    assert s.clock.run_until(lambda: s.counted(s.origin) > 6, 10)
    assert s.counted(s.origin) == 14
