"""Two losses in mending. Each scenario fails outright if anything but its own loss goes wrong."""

import pytest
from replication.script import Script, all_in_range
from replication.test_links import forked_for_good

from wakemap.lab.dst.answers import pieces_in
from wakemap.lab.dst.checker import Violation


class Loss(Exception):
    """The one that a scenario is about."""


def settle_without(s, loss):
    try:
        s.settle(finely=True)
    except Violation as violation:
        if str(violation).startswith(f"no progress in 30 s: {loss}"):
            raise Loss(violation) from violation
        raise


@pytest.mark.xfail(reason="a mender gives the fine body up after 20 s", raises=Loss, strict=True)
@pytest.mark.parametrize("disk", ["lost", "image"])
def test_a_mend_waits_for_the_fine_body_of_keepers_that_are_heard_but_cannot_publish(disk):
    """Their receivers are jammed, so they never learn that three disks have the batch."""
    s = Script(6, all_in_range)
    image, keepers = s.backup(s.origin), s.keepers[:2]
    rest = [host for host in s.hosts[1:] if host not in keepers]
    s.partition([s.origin, *keepers])
    call = s.send(s.feed, 2)
    assert s.clock.run_to(lambda: len(s.checker.holders(call.batch)) == 3, 5)
    jam = [(host, keeper) for keeper in keepers for host in s.hosts if host is not keeper]
    s.cut([*jam, *((s.origin, host) for host in rest)])
    assert s.clock.run_to(lambda: call.outcome, 5)
    assert call.outcome.state == "saved"
    s.cut(jam)
    assert s.clock.run_until(lambda: all(s.counted(host) == 2 for host in rest), 5)
    s.put_back({s.origin: image}, as_images=True) if disk == "image" else s.lose_disks(s.origin)
    s.fresh()
    s.wait(60)
    assert not s.origin.craft.face.silent()
    s.end(batches=3)
    settle_without(s, "coarse")


@pytest.mark.xfail(reason="a mender stores pieces without their head", raises=Loss, strict=True)
def test_a_batch_whose_piece_a_mender_has_fetched_is_counted_after_all_other_disks_are_lost():
    forked_for_good(s := Script(6))
    s.sink(s.origin)
    s.retire_all([s.origin], stolen=True)
    mender, *rest = s.hosts
    mender.checkpoint_every_s = 1000.0
    s.lose_disks(mender)
    assert s.clock.run_until(lambda: pieces_in(mender.disk.records), 60)
    s.stop(*s.hosts)
    s.lose_disks(*rest)
    s.start(mender)
    settle_without(s, "lost")
