"""What a craft's disk, radio keys and discards still get wrong."""

import shutil

from node.test_last_discard import Machine
from node.test_store import RECORDS
from open_bugs import known, require

from wakemap.node.storage.store import Store
from wakemap.roster import Moment


def damage(path, record):
    data = bytearray(path.read_bytes())
    data[data.index(record[:100]) + 50] ^= 1
    path.write_bytes(data)


@known("a database that a boot finds damaged is a lost disk")
def test_one_damaged_record_of_the_database_costs_no_other(tmp_path):
    with Store(folder := tmp_path / "data", "me") as store:
        store.commit(RECORDS)
    damage(folder / "ledger.db", RECORDS["kept/3"])
    with Store(folder, "me") as store:
        require(store.records.items() <= RECORDS.items())
        assert store.records.keys() >= RECORDS.keys() - {"kept/3"}


@known("a journal is read only up to its damage")
def test_commits_behind_a_damaged_one_are_kept(tmp_path):
    with Store(tmp_path / "data", "me") as store:
        for key, record in RECORDS.items():
            store.commit({key: record})
        crashed = shutil.copytree(tmp_path / "data", tmp_path / "crashed")
    damage(crashed / "ledger.recent", RECORDS["kept/3"])
    with Store(crashed, "me") as store:
        require(store.records.keys() >= {"kept/0", "kept/1", "kept/2"})
        assert store.records.keys() >= {"kept/4", "kept/5"}


@known("a late discard is dated as it is heard")
def test_a_late_discard_spares_rows_from_after_it_was_given(monkeypatch):
    machine = Machine(monkeypatch)
    machine.hear(moment=Moment("id", machine.t - 60, 0, confirmed=False))
    before, between = machine.taken(90, 30)
    require(before)
    assert not between
