"""What a real fleet holds of a file's hours and water decides whether, and how, it is fed."""

import shutil
import subprocess
from contextlib import closing
from itertools import pairwise

import numpy as np
import pytest
from calls import Caller
from feeder.feeding import HEADER, ais_rows, finish, write_table
from feeder.test_restores import change_ledger
from readers.eight_rows import WAKEMAP, until

from wakemap.area import Area
from wakemap.feeder import coverage
from wakemap.feeder.ledger import Ledger
from wakemap.feeder.parcel import Parcel
from wakemap.readers import read_file


@pytest.fixture
def fed(feed, make_fleet, tmp_path):
    def run(ledger, table, *options, code=0):
        return finish(
            feed(table, run.fleet.folder, "--state-dir", tmp_path / ledger, *options), code
        )

    run.fleet = make_fleet(3)
    return run


@pytest.mark.long
def test_a_ledger_and_its_copy_refuse_what_the_other_has_fed(fed, tmp_path):
    def table(first, rows=600):
        return write_table(tmp_path / "a.csv", rows, first)

    fed("ann", table(0))
    fed("ann", table(1200))
    shutil.copytree(tmp_path / "ann", tmp_path / "copy")
    for one, other, first, rows in ("copy", "ann", 0, 1800), ("ann", "copy", 1200, 790):
        assert fed(one, table(first, rows))["saved"]
        assert "a copy of this ledger" in fed(other, table(first, rows), code=1)["stderr"]
    assert fed("copy", table(5000))["saved"] == 600


@pytest.mark.long
def test_another_ledgers_scans_are_refused(fed, tmp_path):
    def scan(second):
        (path := tmp_path / "scan.csv").write_text(HEADER + ais_rows([second]))
        return path

    for second in 0, 600:
        fed("ann", scan(second))
        assert "--as-new" in fed("bob", scan(second), code=1)["stderr"]
    assert fed("bob", scan(601))["saved"] == 5


@pytest.mark.long
@pytest.mark.parametrize(
    "change",
    ["", "DELETE FROM generations", "UPDATE batches SET state = 'sent', token = NULL"],
    ids=["saved", "saved by 0.7.0", "interrupted"],
)
def test_a_file_that_is_mended_after_a_discard_states_its_hours_anew(fed, tmp_path, change):
    (table := tmp_path / "a.csv").write_text(HEADER + ais_rows(range(0, 1200, 10), 8))
    fed("ann", table)
    change_ledger(tmp_path, change)
    names = [craft.name for craft in fed.fleet.running.craft]
    subprocess.run([*WAKEMAP, "discard", fed.fleet.folder, *names], check=True)
    table.write_text(table.read_text().replace("0,10,0", "1,10,0").replace(",-", "9,-"))
    assert fed("ann", table)["saved"] == 960 + 960 * ("sent" in change)  # Calls in doubt too.
    subprocess.run([*WAKEMAP, "settle", "--fleet", fed.fleet.folder], check=True)
    caller = Caller(fed.fleet.running)
    until(lambda: caller.status()["measurements"] == 1920)
    patterns = caller.get("/v1/patterns?period=all")[1]["patterns"]
    assert sum(pattern["vessels"] for pattern in patterns) == pytest.approx(8, rel=0.1)


@pytest.mark.parametrize(
    ("rows", "is_own"),
    [
        (ais_rows(range(0, 7200, 10)) + ais_rows([6905]), True),
        (ais_rows([7185]), True),
        (ais_rows(range(20_000, 27_200, 10)), False),
        (ais_rows(range(-7200, 7200, 10)), False),
        (ais_rows(range(0, 7200, 10)).replace(",3670", ",3680"), False),
    ],
    ids=["a late row", "in the next file", "later hours", "earlier hours too", "other vessels"],
)
def test_hours_without_a_source_are_a_ledgers_own_only_where_its_file_goes_on(
    tmp_path, rows, is_own
):
    def read(text):
        (path := tmp_path / "a.csv").write_text(HEADER + text)
        return read_file(path)

    old = read(ais_rows(range(0, 7200, 10)))
    with closing(Ledger(tmp_path, "ours")) as ledger:
        names = (its.tobytes() for its in (old.fingerprints, old.keys))
        ledger.note(Parcel("", {"t": old.reports.t}, *names, 1), "saved")
    with closing(Ledger(tmp_path, "ours")) as ledger:
        past = ledger.history(new := read(rows), new.reports.in_area(Area()), "a.csv", False, False)
    assert past.fresh.any() and past.unsaid[past.fresh].all() == is_own


@pytest.mark.long
def test_a_few_seconds_that_another_ledger_has_fed_refuse_a_long_file(fed, tmp_path):
    """They lie between the rows that a sample of the long one has."""
    sampled = coverage._sample(np.arange(30_000.0))
    first = next(int(at) + 4 for at, after in pairwise(sampled) if after - at > 25)
    fed("ann", write_table(tmp_path / "a.csv", 16, first))
    said = fed("bob", write_table(tmp_path / "b.csv", 30_000), code=1)
    assert "another account" in said["stderr"]
