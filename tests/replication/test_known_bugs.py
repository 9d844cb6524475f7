"""What the retirement of stolen craft still gets wrong."""

from open_bugs import known, require
from replication.script import Script


@known("a craft that is retired as stolen hands nothing over")
def test_a_batch_is_counted_although_all_its_copies_were_retired_as_stolen():
    s = Script(6)
    stolen, honest = s.hosts[:3], s.hosts[3]
    s.partition(stolen)
    before = s.counted(honest)
    s.save(stolen[0], within_s=30)
    for host in stolen:
        s.retire(host.me, honest, stolen=True)
    s.clock.run_until(lambda: False, 10)
    s.mend()
    s.clock.run_until(lambda: s.counted(honest) > before, 60)
    require(s.counted(honest) >= before)
    assert s.counted(honest) > before


@known("summaries are not signed, so a craft that has not heard passes them on")
def test_what_a_stolen_craft_says_after_its_retirement_reaches_no_craft_that_has_heard():
    s = Script(6)
    stolen, told = s.hosts[0], s.hosts[3]
    s.partition(s.hosts[:3])
    s.retire(stolen.me, told, stolen=True)
    before = s.counted(told)
    s.save(stolen, within_s=30)
    s.clock.run_until(lambda: False, 10)
    s.mend()
    s.wait(60)
    require(before <= s.counted(told) <= before + 1)
    assert s.counted(told) == before
