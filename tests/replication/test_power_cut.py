"""What a boot puts on the radios, which after a power cut is done by every craft at once."""

from dataclasses import replace

import pytest
from replication.test_broadcast import chain

from wakemap.lab.dst import toy
from wakemap.lab.dst.tangles import Tangle
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.state.links import Call
from wakemap.replication.state.streams import home, new_stream, round_of


def test_the_calls_that_a_boot_left_in_doubt_are_named_in_one_byte_each():
    fleet, codec = Tangle("rrr"), toy.CODEC
    fleet.save(fleet.hosts[0])
    old = fleet.hosts[0].craft.replica.summaries[home(0)]
    serial, reached = old.counts.links[-1].feeds[-1]
    first, second, _, fourth = (Call(old.stream, serial, reached + n) for n in range(1, 5))
    stream = new_stream(0, round_of(old.stream), fleet.clock.random)
    links = [codec.link_step(old, stream, (), call, old.body) for call in (first, second)]
    assert len(links[0]) < len(links[1]) - 10
    head, change = codec.after(old, links[0]), codec.diff(old.body, old.body)
    for call in second, fourth:
        step = codec.batch_step(head, call, head.body)
        assert (len(step) == 1 + len(change)) == (call is second)
        head = codec.after(head, step)
    guests = [call for run in head.chain.links[-1].guests for call, _ in run.calls()]
    assert guests == [first, second, fourth]


@pytest.mark.parametrize(
    ("load", "has_news", "least_s", "most_s"),
    [(0.1, False, 0, 5), (0.3, True, 0, 5), (0.3, False, 30, 45)],
)
def test_on_a_busy_channel_only_a_card_with_nothing_new_waits(
    monkeypatch, load, has_news, least_s, most_s
):
    fleet = Tangle("rrr")
    host, cards = fleet.hosts[0], fleet.hosts[1].craft.members.cards
    monkeypatch.setattr(Airtime, "worst_load", lambda *_: load)
    epoch, began = cards[0].epoch, fleet.clock.now
    host.crash()
    fleet.boot(host)
    if has_news:
        host.craft.settle()
    assert fleet.clock.run_until(lambda: cards[0].epoch > epoch, most_s)
    assert fleet.clock.now - began >= least_s


@pytest.mark.long
def test_a_restored_crowd_of_slow_radios_answers_in_30_s():
    fleet = chain(42, reach=42)
    for host in fleet.hosts:
        host.write_checkpoint()
        host.settings = replace(host.settings, radio_kbit=64)
        fleet.move_folder(host)
    for host in fleet.hosts:
        fleet.boot(host)
    assert fleet.clock.run_until(lambda: all(host.craft.ready for host in fleet.hosts), 30)
