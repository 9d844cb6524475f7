"""Who counts an AIS report, on the simulated fleet's clock and radio."""

from collections import Counter, defaultdict
from random import Random

import pytest

from wakemap.lab.dst.fleet import Fleet
from wakemap.node.api.sharing import Sharing

VESSELS = 4


class Harbour(Fleet):
    """A feed is a craft's number and a letter. A report is its second and its vessel."""

    def __init__(self, *feeds):
        super().__init__(6)
        self.settle()
        self.sharing, self.held, self.stopped = {}, {feed: [] for feed in feeds}, set()
        self.heard, self.counted, self.senders, self.second = set(), Counter(), set(), 0
        self.order, self.disks = [], defaultdict(list)
        self.mark = lambda second, vessel: second * VESSELS + vessel

    def run(self, seconds, heard_by=(), chance=lambda: True):
        self.senders.clear()
        for _ in range(seconds):
            self.second += 1
            for feed in heard_by:
                self.held[feed] += [(self.second, v) for v in range(VESSELS) if chance()]
                self.heard.update(self.held[feed])
            for _ in range(2):
                self.clock.run(0.5)
                for number in range(len(self.hosts)):
                    self.at(number, Sharing.tick)
            for feed in sorted(self.held.keys() - self.stopped):
                self.at(int(feed[0]), lambda sharing, feed=feed: self.ask(sharing, feed))

    def at(self, number, call):
        def step(craft):
            if craft not in self.sharing:
                disk = self.disks[number]
                kept = [(mark, self.clock.now - heard_s) for mark, heard_s in disk]
                self.sharing[craft] = Sharing(
                    craft.face, kept, lambda row: disk.append((row[0], self.clock.now - row[1]))
                )
            call(self.sharing[craft])
            craft.show_notices(self.sharing[craft].notices)

        if self.hosts[number].craft:
            self.hosts[number].step(step)

    def ask(self, sharing, feed):
        def rows(reports):
            return [(self.mark(*report), self.second - report[0]) for report in reports]

        verdicts = dict(
            zip(self.held[feed], sharing.judge(feed, rows(self.held[feed]), []), strict=True)
        )
        self.held[feed] = [report for report, verdict in verdicts.items() if verdict == "wait"]
        if sent := [report for report, verdict in verdicts.items() if verdict == "send"]:
            sharing.judge(feed, [], rows(sent))
            self.counted.update(sent)
            self.order += [second for second, _ in sent]
            self.senders.add(feed)

    def doubled_s(self):
        """Once all has settled, with nothing lost."""
        self.run(40)
        assert self.counted.keys() == self.heard
        return (self.counted.total() - len(self.heard)) / VESSELS


def test_the_first_craft_counts_what_all_hear_at_once():
    harbour = Harbour("1a", "2a", "4a")
    harbour.run(30, {"1a", "2a", "4a"})
    assert (harbour.senders, harbour.held["1a"]) == ({"1a"}, [])
    assert harbour.order == sorted(harbour.order)
    assert harbour.doubled_s() == 0


@pytest.mark.parametrize("deaf_s", [1, 5, 30, 90])
def test_what_a_deaf_receiver_misses_is_counted_by_the_next(deaf_s):
    harbour = Harbour("1a", "2a", "4a")
    for seconds, heard_by in (20, {"1a"}), (deaf_s, set()), (20, {"1a"}):
        harbour.run(seconds, heard_by | {"2a", "4a"})
    assert harbour.doubled_s() == 0


@pytest.mark.parametrize("feeds", [("0a", "2a", "3a", "5a"), ("1a", "1b"), ("1a", "4a", "4b")])
def test_receivers_that_each_miss_reports_count_them_all_once(feeds):
    harbour, random = Harbour(*feeds), Random(1)
    harbour.run(60, feeds, lambda: random.random() < 0.6)
    assert harbour.doubled_s() == 0


@pytest.mark.parametrize("away_s", [2, 7, 40])
@pytest.mark.parametrize("feed", ["1a", "2a"])
def test_a_feed_that_restarts(feed, away_s):
    harbour = Harbour("1a", "2a")
    harbour.run(20, {"1a", "2a"})
    harbour.stopped = {feed}
    harbour.run(away_s, {"1a", "2a"} - {feed})
    harbour.stopped = set()
    harbour.run(20, {"1a", "2a"})
    assert harbour.doubled_s() == 0


@pytest.mark.long
@pytest.mark.parametrize("away_s", [2, 10, 100])
@pytest.mark.parametrize("turns", [[[1]], [[2]], [range(6)], [[1], [2]], [[n] for n in range(6)]])
def test_craft_that_restart_one_after_another_while_their_feeds_listen(turns, away_s):
    harbour = Harbour("1a", "2a")
    harbour.run(20, {"1a", "2a"})
    for turn in turns:
        for number in turn:
            harbour.hosts[number].crash()
        harbour.run(away_s, {"1a", "2a"})
        harbour.run(1, {"1a"})
        harbour.run(1, {"2a"})
        for number in turn:
            harbour.hosts[number].boot()
        harbour.run(2, {"1a", "2a"})
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize("stay_off", [[], [1], [0, 1], [1, 2]])
def test_a_backlog_is_not_doubled_by_a_power_cut_while_one_who_knew_returns(stay_off):
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.hosts[4].crash()
    harbour.run(40, {"1a", "4a"})
    for host in harbour.hosts[:4] + harbour.hosts[5:]:
        host.crash()
    harbour.held["1a"].clear()
    harbour.run(5)
    for number in set(range(6)).difference(stay_off):
        harbour.hosts[number].boot()
    harbour.run(20, {"4a"})
    assert harbour.doubled_s() <= 3


def test_a_feed_that_stops_for_good_is_taken_over_within_20_s():
    harbour = Harbour("1a", "2a")
    harbour.run(20, {"1a", "2a"})
    harbour.stopped = {"1a"}
    harbour.run(20, {"2a"})
    assert harbour.counted.keys() == harbour.heard
    assert harbour.doubled_s() <= 3


def test_a_craft_that_dies_for_good_is_taken_over_within_30_s():
    harbour = Harbour("1a", "2a")
    harbour.run(20, {"1a", "2a"})
    harbour.hosts[1].crash()
    harbour.run(30, {"2a"})
    assert harbour.counted.keys() == harbour.heard
    assert harbour.order == sorted(harbour.order)
    assert harbour.doubled_s() <= 3


def test_both_sides_of_a_partition_count_and_then_one_yields():
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.partition(harbour.hosts[:3], harbour.hosts[3:])
    harbour.run(30, {"1a", "4a"})
    assert harbour.senders == {"1a", "4a"}
    harbour.mend()
    harbour.run(15, {"1a", "4a"})
    harbour.run(10, {"1a", "4a"})
    assert harbour.senders == {"1a"}
    assert harbour.doubled_s() <= 45


def test_a_source_that_is_faster_than_ais_is_kept_up_with(monkeypatch):
    monkeypatch.setitem(globals(), "VESSELS", 250)
    harbour = Harbour("1a", "2a")
    harbour.run(60, {"2a"})
    assert len(harbour.held["2a"]) < 15 * VESSELS
    assert harbour.doubled_s() == 0


def test_a_moored_vessel_that_says_the_same_a_minute_later_is_counted_again():
    harbour = Harbour("1a", "2a")
    harbour.mark = lambda second, vessel: second % 60 * VESSELS + vessel
    harbour.run(70, {"1a", "2a"})
    harbour.run(70, {"2a"})
    assert harbour.doubled_s() == 0


@pytest.mark.parametrize(("feeds", "step_bytes"), [(["1a"], 0), (["1a", "2a"], 5 * VESSELS + 13)])
def test_a_report_costs_five_bytes_and_nothing_at_the_only_feed(feeds, step_bytes):
    harbour = Harbour(*feeds)
    harbour.run(60, feeds)
    logs = [harbour.hosts[5].craft.replica.entries[craft].log for craft in (1, 2)]
    assert [max(len(step) for *_, step in list(log)[-8:]) - 1 for log in logs] == [step_bytes, 0]


@pytest.mark.parametrize("slowness", [3, 8])
def test_craft_that_are_all_starved_count_each_report_once(slowness):
    harbour = Harbour("1a", "2a")
    for host in harbour.hosts:
        host.crash()
        host._rate = 1 / slowness
        host.boot()
        host.craft.io.real_clock = lambda: harbour.clock.now
    harbour.run(15 * slowness)
    harbour.run(20, {"1a", "2a"})
    harbour.run(20, {"2a"})
    harbour.run(15 * slowness)
    assert harbour.doubled_s() == 0
