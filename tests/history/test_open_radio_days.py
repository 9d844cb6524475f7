"""What a station says that it lacks of a craft which only a radio reaches."""

from functools import partial
from types import SimpleNamespace

from history.lanes import GRID, MONDAY, scans
from history.test_days import NOON, Craft
from msgspec import msgpack
from open_bugs import known, require

from wakemap.history import accounts, summaries
from wakemap.history.archive import Archive
from wakemap.history.tally import Tally
from wakemap.replication import Reading, joined

DAY_S = 24 * 3600


@known("only the craft's labels can date its newest batches, and a radio is not asked for those")
def test_a_batch_of_today_that_is_not_fetched_yet_leaves_the_earlier_days_whole(tmp_path):
    craft, archive, days = Craft(), Archive(tmp_path), range(MONDAY, MONDAY + 3)
    for day in range(3):
        craft.fold(scans(NOON + day * DAY_S, 10))
    archive.add(craft.tallies())
    archive.admit(archive.waiting(0))
    fetched = accounts.account(archive.entries(0), 0)
    archive.close()

    craft.fold(scans(NOON + 2 * DAY_S + 100, 1))
    version = {(stream := joined(0, 1, 1)): craft.batches}
    heads = (SimpleNamespace(stream=stream, body=craft.sums[0], settled=False),)
    flowing = Reading(version, 0, 0, craft.batches, 0, heads, heads, 0, version)
    missing = partial(accounts.missing, fetched, flowing, partial(summaries.describe, GRID))
    labels = [msgpack.decode(its, type=Tally).label for its in craft.tallies()]
    require((missing(labels, days) >= 0).tolist() == [False, False, True])
    require(missing([], days)[-1] >= 0)
    assert (missing([], days) >= 0).tolist() == [False, False, True]
