"""A fork of which one side is still being written."""

from replication.script import LINKS, Script


@LINKS
def test_a_head_whose_fine_body_is_lost_settles_while_batches_flow(in_range):
    s = Script(7, in_range)
    holders, (witness, *_, writer) = s.hosts[1:3], s.hosts[3:]
    s.on_island(holders)
    s.stop(s.origin)
    s.partition([*holders, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.sink(s.origin, *holders)
    s.retire_all([s.origin, *holders], told=writer, stolen=True)
    assert s.decide(s.feed, 2, writer) == "saved"
    (coarse,) = witness.craft.replica.heads(0)
    assert not coarse.settled
    for number in range(3, 33):
        s.send(s.feed, number, writer, skips=True)
        s.wait(1)
        s.mend()
    assert s.counted(witness) > 25
    assert coarse.name not in [head.name for head in witness.craft.replica.heads(0)]
