"""What a craft's disk, radio keys and discards still get wrong."""

import shutil

from node.test_group import BEAT_S, Air
from node.test_last_discard import Machine
from node.test_store import RECORDS
from open_bugs import known, require

from wakemap.node.links.group import Group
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


@known("all frames are sealed with one key of the fleet")
def test_a_frame_under_another_members_name_is_refused(tmp_path):
    air = Air(tmp_path / "fleet", 3)
    sender, named, hearer = (end.group for end in air.ends)
    sender._frames = named._frames  # Its nonces, which are no secret among members.
    sender.broadcast(b"kept", air.now)
    _, packet = air.flying.pop()
    heard = hearer.receive(packet, air.now)
    assert not heard or heard[0] != 1


@known("a first frame has no proof of freshness")
def test_a_craft_that_has_booted_takes_no_recording_of_an_ended_boot(tmp_path):
    air = Air(tmp_path / "fleet", 3)
    air.run(14)
    recorded = [sent for sent in air.sent if sent[0] is air.ends[0]]
    for end in air.ends:
        end.boot()
    air.run(3)
    heard, _ = air.replay(recorded)
    require(air.replay(recorded)[0] == [])
    assert heard == []


@known("a late discard is dated as it is heard")
def test_a_late_discard_spares_rows_from_after_it_was_given(monkeypatch):
    machine = Machine(monkeypatch)
    machine.hear(moment=Moment("id", machine.t - 60, 0, confirmed=False))
    before, between = machine.taken(90, 30)
    require(before)
    assert not between


@known("they await the key for longer on a slow radio, though its holder has left")
def test_craft_that_overhear_a_retirement_hear_each_other_within_30_s(tmp_path):
    air = Air(tmp_path / "fleet", 6)
    air.ends.pop()
    for end in air.ends:
        end.group = Group(end.bundle, end.group._core, end.records, end.emit, 64, air.random)
    teller, _, *three = air.ends
    air.run(3)
    air.in_range = lambda one, other: one is teller or (one in three) == (other in three)
    air.retire(5, teller)
    for _ in range(60):
        air.run(BEAT_S)
        if three[0].roster.roster.retired:
            break
    require(three[0].roster.roster.retired)
    air.ends = three
    air.run(30)
    heard = air.shout(three[0])
    air.run(30)
    require(air.shout(three[0]) == [3, 4])
    assert heard == [3, 4]
