"""The modelled channel, held against the theory of 802.11's contention and of hidden senders."""

import math

import pytest

from wakemap.lab.channel import HALOW, Channel
from wakemap.lab.dst.world import Clock

KBIT = 300
CHAIN = [[1], [0, 2], [1]]


def lasts_s(ip_bytes):
    return HALOW.lasts_s(ip_bytes + HALOW.header_bytes, KBIT)


def readers_of(channel, clock, senders, apart_s=0.004):
    got = {}
    for sender in senders:
        channel.send(sender, 500, lambda readers, sender=sender: got.update({sender: readers}))
        clock.run(apart_s)
    clock.run(1)
    return got


def test_hidden_senders_collide_and_those_in_range_wait():
    channel = Channel(clock := Clock(1), CHAIN, KBIT, 0)
    assert readers_of(channel, clock, (0, 2)) == {0: [], 2: []}
    assert readers_of(channel, clock, (0, 1)) == {0: [1], 1: [0, 2]}
    assert channel.stations[2].on_air_s == pytest.approx(0.01496)  # 360 symbols and the preamble.


def test_a_sender_beyond_range_spoils_what_it_overlaps():
    channel = Channel(clock := Clock(1), [[1], [0], [3], [2]], KBIT, 0)
    assert readers_of(channel, clock, (0, 3)) == {0: [1], 3: [2]}
    channel.disturbed = [[], [], [], [1]]
    assert readers_of(channel, clock, (0, 3)) == {0: [], 3: [2]}


def test_a_full_queue_drops_frames():
    channel, got = Channel(clock := Clock(1), CHAIN, KBIT, 0), []
    for _ in range(100):
        channel.send(0, 100, got.append)
    clock.run(5)
    assert (got.count([1]), got.count([]), channel.stations[0].dropped) == (64, 36, 36)


def test_a_unicast_is_tried_until_it_is_acknowledged_and_arrives_once():
    channel, got = Channel(clock := Clock(1), CHAIN, KBIT, 0.3), []
    for _ in range(2000):
        channel.send(0, 100, got.append, to=1)
        clock.run(0.2)
    assert len(got) == 2000 and got.count([1]) >= 1995
    tries = channel.stations[0].sent_bytes / 100 / 2000
    assert tries == pytest.approx((1 - 0.51**7) / 0.49, rel=0.05)

    channel.send(2, 100, got.append, to=0)
    clock.run(1)
    assert (got[2000:], channel.stations[2].sent_bytes) == ([[]], 700)


def bianchi(senders, ip_bytes, unicast):
    """Frames a second, by the fixed point of Bianchi 2000, with a limit on tries."""
    windows = [HALOW.window << tried for tried in range(HALOW.tries if unicast else 1)]
    collides = 0.0
    for _ in range(500):
        shares = [collides**tried for tried in range(len(windows))]
        slots = sum(share * (window + 1) / 2 for share, window in zip(shares, windows, strict=True))
        sends = sum(shares) / slots
        collides += 0.2 * (1 - (1 - sends) ** (senders - 1) - collides)
    silent = (1 - sends) ** senders
    busy_s = lasts_s(ip_bytes) + HALOW.gap_s + unicast * (HALOW.before_ack_s + 0.001)
    return senders * sends * (1 - collides) / (silent * HALOW.slot_s + (1 - silent) * busy_s)


@pytest.mark.parametrize("unicast", [False, True])
@pytest.mark.parametrize("senders", [1, 5, 20])
def test_saturated_senders_get_bianchis_throughput(senders, unicast):
    everyone = range(senders + 1)
    channel, heard = Channel(clock := Clock(1), [everyone] * len(everyone), KBIT, 0), []

    def offer(sender):
        def sent(readers):
            heard.append(0 in readers)
            offer(sender)

        channel.send(sender, 100, sent, to=0 if unicast else None)

    for sender in everyone[1:]:
        offer(sender)
    clock.run(20)
    assert sum(heard) / 20 == pytest.approx(bianchi(senders, 100, unicast), rel=0.04)


@pytest.mark.parametrize("load", [0.05, 0.2])
def test_hidden_senders_lose_as_aloha_with_queues_does(load):
    channel, heard = Channel(clock := Clock(1), CHAIN, KBIT, 0), []
    for _ in range(6000):
        clock.run(clock.random.expovariate(2 * load / lasts_s(1200)))
        channel.send(clock.random.choice((0, 2)), 1200, lambda readers: heard.append(len(readers)))
    assert sum(heard) / len(heard) == pytest.approx((1 - load) * math.exp(-load), abs=0.025)
