"""A ledger states each water and hour once, though a later file's rows may go to another craft."""

import pytest
from model.test_repeats import sensed
from open_bugs import known, require
from passages import Fleet, batch_of
from regular_traffic import vessels

from wakemap import model
from wakemap.lab.accuracy.shares import share_out


@known("the watch of the second file's rows was discarded with the first file")
def test_a_second_ais_file_keeps_its_vessels_once_only_the_first_ones_craft_is_discarded():
    rows, fleet, ledger = sensed((0, 1), every_s=60, an_hour=60), Fleet(), []
    rows[:, 5] += 367_000_000
    for half in 0, 1:
        (batches,) = share_out(batch_of(rows[rows[:, 5] % 2 == half]), 1, ledger=ledger)
        for batch in batches:
            fleet.add(str(half), batch)
    require(vessels(fleet.map("all")) == pytest.approx(20, rel=0.1))
    fleet.fine["0"] = fleet.learners["0"].absorb(b"", model.Hint(generation=1))
    require(9 < (found := vessels(fleet.map("all"))) < 11 * 3600)  # Its hour passes for a second.
    assert found < 11
