"""A retired craft finds the heirs that can take its disk, whatever has become of the others."""

from functools import partial

import pytest
from replication.script import LINKS, Script, all_in_range
from replication.test_links import await_no_piece

from wakemap.replication import wire
from wakemap.replication.saving.bequest import LAST
from wakemap.replication.state.cold import Cold, head_name
from wakemap.replication.state.links import Tip


@LINKS
def test_an_heir_whose_disk_is_full_gives_up_its_place(in_range):
    s = Script(6, in_range)
    s.stop(s.origin)
    s.retire_all([s.origin])
    s.wait(3)
    s.hosts[1].disk_full = True
    s.cut((s.origin, host) for host in s.hosts[4:])
    s.start(s.origin)
    assert s.clock.run_until(lambda: {*s.origin.craft.bequeathing.heirs} == {2, 3}, 20)
    s.mend()
    assert s.clock.run_until(lambda: s.heirs(s.origin) >= 3, 20)


def test_craft_that_have_left_are_sent_no_item():
    s, written = Script(5, all_in_range), []
    s.retire_all([s.origin])
    s.wait(5)
    s.stop(*s.hosts[1:])
    s.wait(30)
    s.network.drops = lambda _, __, message: written.append(message.data)
    s.wait(10)
    assert not any(written)


def test_an_heir_that_has_booted_is_not_sent_its_pieces_again(monkeypatch):
    s, sent, lost = Script(5), [], {LAST}
    heir, boot = s.others[0], s.feed[0]
    for n in range(2, 34):
        put = partial(Cold.put, name=head_name(Tip(boot, 0, n)), data=bytes(4000))
        s.origin.step(lambda craft, put=put: put(craft._ledger.cold))
    s.wait(1)
    s.cut((s.origin, host) for host in s.hosts if host is not heir)

    def drops(_, __, message):
        sent.append(message.data if isinstance(message, wire.Bequest) else b"")
        return sent[-1] in lost

    s.network.drops = drops
    s.retire_all([s.origin], told=heir)
    assert s.clock.run_until(lambda: LAST in sent, 20)
    assert sum(map(len, sent)) > 32 * 4000
    s.wait(1)
    sent.clear()
    await_no_piece(monkeypatch)
    s.limit(pieces=0)
    s.restart(heir)
    s.wait(10)
    lost.clear()
    assert s.clock.run_until(lambda: s.heirs(s.origin), 10)
    assert sum(map(len, sent)) < 16 * 4000  # It may have trimmed the last few.


def test_a_radio_that_has_left_is_no_longer_written_to():
    s, written = Script(5, all_in_range), []
    s.retire_all([s.origin])
    s.wait(5)
    s.partition([s.origin])
    s.wait(30)
    s.network.drops = lambda _, __, message: written.append(type(message))
    s.wait(10)
    assert wire.Bequest not in written


@pytest.mark.parametrize("is_aware", [False, True])
def test_a_retired_craft_hands_over_although_all_others_have_moved(is_aware):
    s = Script(5)
    s.partition([s.origin])
    assert s.put(s.feed, 2) == "pending"
    s.retire_all([s.origin])
    if is_aware:
        s.announce_roster(s.origin)
    s.wait(3)
    s.origin.paused_until = s.clock.now + 20
    for host in s.serving:
        host.write_checkpoint()
        s.move(host)
    s.start(*s.serving)
    s.mend()
    assert s.clock.run_until(lambda: s.heirs(s.origin) >= 3, 50)
    s.end(batches=2)
