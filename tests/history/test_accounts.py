"""Tallies that share calls, as two histories of one craft make them."""

from itertools import permutations
from types import SimpleNamespace

from msgspec import msgpack

from wakemap.history import accounts
from wakemap.history.archive import Archive
from wakemap.history.tally import Label, Run, Scope, Tally


def tally(day, positions, calls):
    runs = (tuple(Run(*run) for run in its) for its in (positions, calls))
    return msgpack.encode(Tally(Label(0, 0, Scope(0, 0, 0, 1, 0), *runs, 9, {day: (1, 9)}), ()))


ORIGINAL = tally(1, [(7, 0, 1, 50)], [(7, 1, 1, 50)])
FROM_AN_IMAGE = tally(2, [(7, 0, 1, 20), (8, 0, 1, 5)], [(7, 1, 1, 20), (8, 1, 1, 5)])
REPEAT = tally(3, [(9, 0, 1, 1)], [(7, 1, 50, 50)])
FRESH_GUEST = tally(4, [(9, 0, 2, 2)], [(7, 1, 51, 51)])


def test_the_largest_counts_in_any_order_and_only_what_a_loser_alone_has_is_missing(tmp_path):
    reading = SimpleNamespace(batches=56, repeats=1)
    for number, order in enumerate(permutations([ORIGINAL, FROM_AN_IMAGE, REPEAT, FRESH_GUEST])):
        (folder := tmp_path / str(number)).mkdir()
        archive = Archive(folder)
        for each in order:
            archive.add([each])
            archive.admit(archive.waiting(0))
        own = accounts.account(archive.entries(0), 0)
        archive.close()
        assert sorted(own.counted[:, 0]) == [1, 4]
        assert accounts.missing(own, reading, None, [], range(4)).tolist() == [-1, -1, 9, -1]
