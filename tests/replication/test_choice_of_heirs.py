"""A retired craft finds the heirs that can take its disk, whatever has become of the others."""

from replication.script import LINKS, Script, all_in_range

from wakemap.replication import wire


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


def test_a_radio_that_has_left_is_no_longer_written_to():
    s, written = Script(5, all_in_range), []
    s.retire_all([s.origin])
    s.wait(5)
    s.partition([s.origin])
    s.wait(30)
    s.network.drops = lambda _, __, message: written.append(type(message))
    s.wait(10)
    assert wire.Bequest not in written
