"""The tables are a cache: checked, bounded, and no larger than what they hold."""

from random import Random
from types import SimpleNamespace

import numpy as np
from history.lanes import GRID, MONDAY

from wakemap.history.archive import Archive
from wakemap.history.past import Past
from wakemap.history.table_files import TableFiles
from wakemap.history.tables import COLUMNS

EVERY = np.arange(GRID.size)


def table(squares):
    random, found = np.random.default_rng(squares), np.zeros((GRID.size, COLUMNS), np.float32)
    found[random.choice(GRID.size, squares, replace=False)] = random.random((squares, COLUMNS))
    return found


def sizes(folder):
    return {int(its.name.split("-")[0]): its.stat().st_size for its in folder.glob("*.days/*")}


def test_a_table_costs_what_it_holds_and_any_squares_read_back(tmp_path):
    files = TableFiles(GRID, tmp_path, least_free_bytes=0)
    for squares in 0, 1, 5000:
        files.write(squares, 1, table(squares))
        for some in EVERY, EVERY[:0], EVERY[4000:9000:7], EVERY[-1:]:
            assert np.array_equal(files.read(squares, 1, some), table(squares)[some])
    assert sizes(tmp_path)[1] < 2000
    assert files.read(1, 2, EVERY) is None


def test_no_damage_is_served(tmp_path):
    files, random = TableFiles(GRID, tmp_path, least_free_bytes=0), Random(260_002)
    files.write(1, 1, table(300))
    (path,) = tmp_path.glob("*.days/*")
    sound = path.read_bytes()
    spoilt = [sound[:cut] for cut in (0, 100, len(sound) - 1)]
    spoilt += [sound[:at] + bytes(4096) + sound[at + 4096 :] for at in range(0, len(sound), 4096)]
    for at in random.sample(range(len(sound)), 100):
        spoilt.append(sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :])
    for data in spoilt:
        path.write_bytes(data)
        assert files.read(1, 1, EVERY) is None


def test_the_newest_days_stay_within_the_bound_and_another_releases_tables_go(tmp_path):
    files, full = TableFiles(GRID, tmp_path, 40 << 20, 0), table(GRID.size)
    for day in range(1, 41):
        files.write(day, 1, full)
        assert sum(sizes(tmp_path).values()) <= 40 << 20
    (tmp_path / "history.days/99-1.4").write_bytes(b"of release 0.9.0")
    newest = max(sizes(tmp_path).keys() - {99})
    files.make_room()
    assert (max(held := sizes(tmp_path)), sum(held.values()) <= 8 << 20) == (newest, True)
    assert min(files.unmade(dict.fromkeys(range(1, 41), 1))) == (newest + 1, 1)


def test_the_tables_give_way_on_a_disk_that_is_nearly_full(tmp_path):
    TableFiles(GRID, tmp_path, least_free_bytes=0).write(1, 1, table(9))
    cramped = TableFiles(GRID, tmp_path, least_free_bytes=1 << 60)
    cramped.write(2, 1, table(9))
    assert [*sizes(tmp_path)] == [1]
    cramped.make_room()
    assert (sizes(tmp_path), cramped.unmade({1: 1, 2: 1})) == ({}, [])


def test_empty_periods_are_worked_out_once_and_each_day_lets_another_question_in(tmp_path):
    totals = []
    place = SimpleNamespace(squares=EVERY[:9], figures=lambda total: totals.append(total) or {})
    periods = [range(day, day + 1) for day in range(MONDAY, MONDAY + 3660)]
    *turns, told = Past(GRID, Archive(tmp_path), tmp_path).asking(place, periods)
    assert (len(totals), len(turns), len(told.periods)) == (2, 3660, 3660)
