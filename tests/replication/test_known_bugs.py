"""What the retirement of stolen craft and the radios' duty still get wrong."""

from random import Random

from open_bugs import known, require
from replication.script import Script
from replication.test_duty import FRAME_S, HOUR_S, SHARE

from wakemap.replication import Effects
from wakemap.replication.spread.duty import RECORD, Duty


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
    assert s.clock.run_until(lambda: s.counted(honest) > before, 60)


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
    assert not s.clock.run_until(lambda: s.counted(told) > before, 60)


def commit(io, disk):
    if records := io.take_commit():
        disk.update(records)
        io.committed()


@known("an image with no save since leaves no sign that its account is old")
def test_images_of_a_full_account_give_no_hour_more_than_its_share():
    def airtime_s(disk, booted_s, from_s, to_s):
        io, spent_s = Effects(booted_s, Random(1)), 0.0
        duty = Duty(io, SHARE, FRAME_S, disk.get(RECORD))
        io.now = from_s
        while io.now < to_s:
            if io.now >= duty.free_at:
                duty.spend(FRAME_S)
                spent_s += FRAME_S
            commit(io, disk)
            io.now += 2 * FRAME_S
        return spent_s

    def an_hour(disks):
        starts_s = HOUR_S, 1.5 * HOUR_S
        lives = zip(disks, starts_s, strict=True)
        return sum(airtime_s(disk, at, at, at + HOUR_S / 2) for disk, at in lives) / HOUR_S

    airtime_s(image := {}, 0, HOUR_S - 1, HOUR_S)
    require(an_hour([dict(image)] * 2) <= SHARE)
    assert an_hour([dict(image), dict(image)]) <= SHARE
