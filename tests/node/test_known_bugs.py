"""What a craft's disk, radio keys and discards still get wrong."""

from node.test_last_discard import Machine
from open_bugs import known, require

from wakemap.roster import Moment


@known("a late discard is dated as it is heard")
def test_a_late_discard_spares_rows_from_after_it_was_given(monkeypatch):
    machine = Machine(monkeypatch)
    machine.hear(moment=Moment("id", machine.t - 60, 0, confirmed=False))
    before, between = machine.taken(90, 30)
    require(before)
    assert not between
