"""Craft agree on the files that were fed, on the simulated fleet's clock and links."""

import random
from collections import defaultdict

import pytest
from msgspec import msgpack, structs

from wakemap.lab.dst.fleet import Fleet
from wakemap.node.fed.disk import Disk
from wakemap.node.fed.exchange import Exchange
from wakemap.node.fed.marks import Mark, joined


def mark(n, **fields):
    return Mark(n, 1000.0 * n, 1000.0 * n, 1, "ann", **{"claim": n, "serial": n} | fields)


class Harbour(Fleet):
    def __init__(self, size):
        super().__init__(size)
        self.settle()
        self.exchanges, self.disks, self.caught_up = {}, defaultdict(list), defaultdict(bool)

    def at(self, number, call):
        found = []

        def step(craft):
            if craft not in self.exchanges:
                self.exchanges[craft] = Exchange(craft.face)
                self.exchanges[craft].add(self.disks[number])
                self.exchanges[craft].caught_up = self.caught_up[number]
            found.append(call(exchange := self.exchanges[craft]))
            self.disks[number], exchange.stored = exchange.marks, exchange.digest
            self.caught_up[number] = exchange.caught_up
            craft.show_notices(exchange.notices)

        if self.hosts[number].craft:
            self.hosts[number].step(step)
        return found[0] if found else None

    def run(self, seconds):
        for _ in range(round(4 * seconds)):
            self.clock.run(0.25)
            for number in range(len(self.hosts)):
                self.at(number, Exchange.tick)

    def claim(self, number, n, seconds=12):
        """The claims that the craft then knows of, or None without a majority."""
        self.at(number, lambda exchange: exchange.leave(mark(n)))
        for _ in range(seconds):
            self.run(1)
            if self.at(number, lambda its: its.are_enough(its.votes({its.digest}))):
                return {its.claim for its in self.disks[number]}
        return None


def test_only_the_side_with_most_craft_agrees_and_the_other_learns_at_the_heal():
    harbour = Harbour(7)
    harbour.partition(harbour.hosts[:3], harbour.hosts[3:])
    assert (harbour.claim(0, 1), harbour.claim(6, 2)) == (None, {2})
    harbour.mend()
    assert harbour.claim(1, 3, 30) == {1, 2, 3}


def test_a_craft_that_has_lost_its_disk_does_not_link_two_majorities():
    harbour = Harbour(5)
    for number in 3, 4:
        harbour.hosts[number].crash()
    assert harbour.claim(0, 1) == {1}
    for number in 0, 1, 2:
        harbour.hosts[number].crash()
    harbour.wipe(harbour.hosts[2])
    harbour.disks[2], harbour.caught_up[2] = [], False
    for number in 2, 3, 4:
        harbour.hosts[number].boot()
    assert harbour.claim(4, 2, 40) is None
    harbour.hosts[0].boot()
    assert harbour.claim(4, 2, 30) == {1, 2}


def test_a_craft_that_was_away_for_many_runs_catches_up_and_then_all_are_quiet():
    harbour = Harbour(5)
    for number in range(4):
        harbour.disks[number] = joined(mark(n, saved=True) for n in range(1, 2300))
    harbour.disks[4] = [mark(n) for n in range(1, 2200)]
    harbour.run(45)
    assert harbour.disks[4] == harbour.disks[0]
    assert [len(exchange.notices) for exchange in harbour.exchanges.values()] == [1] * 5


@pytest.mark.parametrize("first_stay_on", [True, False])
def test_added_craft_that_are_still_catching_up_outvote_no_mark(first_stay_on):
    harbour, old = Harbour(3), set(range(1, 900))
    for number in range(3):
        harbour.disks[number] = [mark(n, saved=True, water=bytes(1024)) for n in old]
    harbour.run(3)
    for _ in range(4):
        harbour.add()
    harbour.announce_roster(harbour.hosts[0])
    while not harbour.disks[6]:
        harbour.run(0.25)
    for host in harbour.hosts[:3] * (not first_stay_on):
        host.crash()
    assert harbour.claim(6, 999, 60) == ({*old, 999} if first_stay_on else None)


@pytest.mark.xfail(reason="majorities of two rosters need not share a craft", strict=True)
def test_craft_that_are_added_while_all_who_know_a_mark_are_off_do_not_outvote_it():
    harbour = Harbour(5)
    harbour.claim(0, 1)
    harbour.run(5)
    for number in 0, 1:
        harbour.hosts[number].crash()
    harbour.claim(2, 2)
    for number in 2, 3, 4:
        harbour.hosts[number].crash()
    for number in 0, 1:
        harbour.hosts[number].boot()
    for _ in range(4):
        harbour.add()
    harbour.announce_roster(harbour.hosts[0])
    assert harbour.claim(0, 3, 60) in (None, {1, 2, 3})


def test_marks_whose_craft_are_retired_too_early_still_refuse_their_hours():
    harbour = Harbour(3)
    for number in range(3):
        harbour.disks[number] = [mark(n, saved=True, water=bytes(1024)) for n in range(1, 900)]
    harbour.run(3)
    for _ in range(3):
        harbour.add()
    harbour.announce_roster(harbour.hosts[0])
    while not harbour.disks[5]:
        harbour.run(0.25)
    for number in range(3):
        harbour.retire(number, harbour.hosts[4])
        harbour.hosts[number].crash()
    assert len(harbour.claim(5, 999, 60)) < 900
    assert any(
        its.folded and its.first_t <= 1000 < 899_000 <= its.last_t for its in harbour.disks[5]
    )


@pytest.mark.parametrize("seed", range(4))
def test_of_two_agreed_claims_the_later_knows_the_earlier(seed):
    rng, harbour, agreed = random.Random(seed), Harbour(6), set()
    for n in range(1, 13):
        hosts = rng.sample(harbour.hosts, 6)
        harbour.mend()
        harbour.partition(hosts[: (few := rng.randrange(1, 4))], hosts[few:])
        (victim := rng.choice(hosts)).crash()
        victim.boot()
        if known := harbour.claim(rng.randrange(6), n, 20):
            assert known >= agreed
            agreed.add(n)
    harbour.mend()
    harbour.run(45)
    assert agreed
    assert all(len(disk) == 12 for disk in harbour.disks.values())


def test_marks_are_joined_alike_in_any_order_and_keep_their_hours(monkeypatch):
    monkeypatch.setattr("wakemap.node.fed.marks._REMEMBERED", 10)
    rng = random.Random(1)
    marks = [mark(n, ledger=n % 30, saved=bool(end)) for n in range(1, 90) for end in (0, 1)]
    a, b = (joined(rng.sample(marks, 120)) for _ in range(2))
    both = joined(a + b)
    assert both == joined(b + a) == joined(both + a)
    spans = [span for its in both for span in its.spans]
    for first_t, last_t in (span for its in a + b for span in its.spans):
        assert any(start <= first_t and last_t <= end for start, end in spans)


def test_the_marks_of_0_5_0_are_taken_over_and_a_damaged_file_is_replaced(tmp_path):
    old = Mark(7, 0.0, 9.0, 2, "ann", True)
    fields = dict(zip(Mark.__struct_fields__, structs.astuple(old)[:6], strict=False))
    (tmp_path / "files.msgpack").write_bytes(msgpack.encode([fields]))
    disk = Disk(tmp_path)
    for more in [mark(1)], [mark(2)]:
        assert old in disk.read()[0]
        assert disk.write([old, *more], True)
        found, whole = Disk(tmp_path).read()
        assert (set(found), whole) == ({old, *more}, True)
    (tmp_path / "files.db").write_bytes(b"damage" * 999)
    assert (disk := Disk(tmp_path)).read() == ([], False)
    assert [disk.write([old], False) for _ in range(2)] == [False, True]
    assert disk.read() == ([old], False)


def test_a_trial_is_remembered_until_marks_are_written_after_it(tmp_path):
    assert [Disk(tmp_path).note_trial(on) for on in (False, True, True, False)] == [0, 0, 0, 1]
    Disk(tmp_path).write([mark(1)], True)
    assert not Disk(tmp_path).note_trial(False)
