"""Simulated craft on real stores, whose databases are all damaged beyond mending."""

import shutil

import pytest
from replication.script import Script

from wakemap.lab.dst.hosts import Disk, Host
from wakemap.node.storage.store import Store


@pytest.fixture
def stores(tmp_path, monkeypatch):
    stores, land = (
        [Store(tmp_path / str(craft), f"fleet/{craft}") for craft in range(3)],
        Host._land,
    )

    def land_twice(host, records):
        stores[host.me].commit(records)
        land(host, records)

    monkeypatch.setattr(Host, "_land", land_twice)
    yield stores
    for store in stores:
        store._close()


def after_damage(folder, holder, junk=b"?" * 20_000):
    """The records that a boot finds in a copy of that folder."""
    copy = shutil.copytree(folder, folder.with_suffix(".damaged"))
    for name in "ledger.db", "ledger.parity":
        (copy / name).write_bytes(junk)
    with Store(copy, holder) as store:
        return store.records


@pytest.mark.parametrize("batches", [1, 33, 34, 70])
def test_the_journals_still_have_every_batch_since_the_checkpoint(stores, tmp_path, batches):
    s = Script(3)
    old = s.copies()
    for host, store in zip(s.hosts, stores, strict=True):
        store.write_checkpoint(old[host].checkpoint)
    s.fly(2, batches)
    s.stop(*s.hosts)
    for host in s.hosts:
        records = after_damage(tmp_path / str(host.me), f"fleet/{host.me}")
        assert "state" not in records
        s.restore(host, Disk(records, old[host].checkpoint))
    s.start(*s.hosts)
    s.end(batches=1 + 2 * batches)


def test_an_empty_database_takes_no_journal_along_either(stores, tmp_path):
    s = Script(3)
    stores[0].write_checkpoint(s.copies()[s.origin].checkpoint)
    found = after_damage(tmp_path / "0", "fleet/0", junk=b"")
    assert found and found.items() <= s.origin.disk.records.items()


def test_nothing_is_taken_from_another_fleet_s_folder(stores, tmp_path):
    s = Script(3)
    stores[0].write_checkpoint(s.copies()[s.origin].checkpoint)
    assert not after_damage(tmp_path / "0", "another/0")


@pytest.mark.parametrize("saves", range(3))
def test_the_journals_have_every_batch_just_after_a_transaction(stores, tmp_path, saves):
    s = Script(3)
    old = s.copies()
    assert s.put(s.feed, 2) == "saved"
    for host, store in zip(s.hosts, stores, strict=True):
        store.write_checkpoint(old[host].checkpoint)
        store.commit({"large": bytes(300_000)})
        store.commit({"large": b""})
    for number in range(3, 3 + saves):
        assert s.put(s.feed, number) == "saved"
    s.stop(*s.hosts)
    for host in s.hosts:
        records = after_damage(tmp_path / str(host.me), f"fleet/{host.me}")
        s.restore(host, Disk(records, old[host].checkpoint))
    s.start(*s.hosts)
    s.end(batches=2 + saves)
