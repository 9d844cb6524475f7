"""Who counts an AIS report, on the simulated fleet's clock and radio."""

import math
from collections import Counter, defaultdict
from contextlib import closing
from random import Random
from unittest.mock import Mock

import pytest

from wakemap.feeder.backlog import Held
from wakemap.feeder.marker import LastingMarker, Marker
from wakemap.feeder.stalls import Stalls
from wakemap.feeder.verdicts import Verdicts
from wakemap.lab.dst.fleet import Fleet
from wakemap.node import ages
from wakemap.node.api.sharing import DATED_S, SHORT_MARKS, UNIQUE, Sharing
from wakemap.node.api.sides import Hold
from wakemap.node.storage.marks import Marks

VESSELS = 4
RELIEF = "the larger side cannot tell this from the relief of a feed that has sunk"
FIRST = "the smaller side cannot tell this from a new fleet whose other craft are off"


class Harbour(Fleet):
    """A feed is a craft's number and a letter. A report is its second and its vessel."""

    def __init__(self, *feeds, size=6):
        super().__init__(size)
        self.settle()
        self.sharing, self.held, self.stopped = {}, {feed: [] for feed in feeds}, set()
        self.heard, self.counted, self.senders, self.second = set(), Counter(), set(), 0
        self.order, self.disks, self.fed, self.holds = [], defaultdict(list), {}, {}
        self.at_hand, self.late_s = 50_000, Counter()
        """How much younger than it is a feed takes a report for."""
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
                    craft.face,
                    kept[-self.at_hand :],
                    lambda row: disk.append((row[0], self.clock.now - row[1])),
                    self.fed.get(number, ()),
                    lambda fed: self.fed.update({number: fed}),
                    lambda marks: [(mark, self.clock.now - heard_s) for mark, heard_s in disk],
                    self.holds.get(number),
                    lambda hold: self.holds.update({number: hold}),
                )
            call(self.sharing[craft])
            craft.show_notices(self.sharing[craft].notices)
            craft.beat(self.sharing[craft].beat_s)

        if self.hosts[number].craft:
            self.hosts[number].step(step)

    def ask(self, sharing, feed):
        def rows(reports):
            return [
                (self.mark(*r), max(self.second - r[0] - self.late_s[feed, r], 0)) for r in reports
            ]

        for place, by_s in sharing.lateness(rows(self.held[feed])).items():
            self.late_s[feed, self.held[feed][place]] -= by_s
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


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("cut", "counts"), [(3, "1a"), (2, "4a"), (4, "1a")])
def test_one_side_of_a_partition_counts_and_the_other_catches_up_after_it(cut, counts, restarts):
    harbour = Harbour("1a", "4a")
    harbour.mark = under_way_and_moored
    harbour.run(20, {"1a", "4a"})
    harbour.partition(harbour.hosts[:cut], harbour.hosts[cut:])
    harbour.run(30, {"1a", "4a"})
    for host in harbour.hosts * restarts:
        host.crash()
        host.boot()
    for heard_by in {"1a"}, {"4a"}, {"1a", "4a"}:
        harbour.run(20, heard_by)
    assert harbour.senders == {counts}
    harbour.mend()
    harbour.run(40, {"1a", "4a"})
    harbour.run(10, {"1a", "4a"})
    assert harbour.senders == {"1a"}
    assert harbour.doubled_s() <= 3


@pytest.mark.long
@pytest.mark.parametrize("feeds", [("1a", "4a"), ("1a", "4a", "8a")], ids=["all up", "one off"])
@pytest.mark.parametrize("phase", range(0, 12, 2))
def test_a_partition_doubles_at_most_3_s_whenever_it_begins(phase, feeds):
    harbour = Harbour(*feeds, size=9)
    harbour.run(20, feeds)
    harbour.hosts[8].crash()
    harbour.run(12, {"1a", "4a"})
    harbour.clock.after(0.3 * phase, lambda: harbour.partition(harbour.hosts[:3]))
    for seconds in 10, 20:
        harbour.run(seconds, {"1a", "4a"})
    assert harbour.senders == {"4a"}
    harbour.mend()
    harbour.hosts[8].boot()
    harbour.run(20)
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize(("restarts", "after_s"), [(False, 60), (True, 60), (False, 20)])
def test_a_boat_that_crosses_to_the_smaller_side_does_not_release_what_that_holds(
    restarts, after_s
):
    harbour = Harbour("1a", "5a", size=9)
    harbour.run(20, {"1a", "5a"})
    harbour.partition(harbour.hosts[:4], harbour.hosts[4:])
    harbour.run(after_s, {"1a", "5a"})
    harbour.mend()
    harbour.partition([*harbour.hosts[:4], harbour.hosts[8]], harbour.hosts[4:8])
    harbour.run(10, {"1a", "5a"})
    for host in [harbour.hosts[1]] * restarts:
        host.crash()
        host.boot()
    harbour.run(30, {"1a", "5a"})
    harbour.mend()
    harbour.run(20)
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize(("crosses", "restarts"), [(0, False), (1, True), (3, False)])
def test_neither_a_boats_old_news_nor_a_slow_boot_ends_a_long_hold(crosses, restarts, monkeypatch):
    monkeypatch.setattr("wakemap.node.api.sides._HELD_S", 30)
    harbour = Harbour("1a", "5a", size=12)
    harbour.run(20, {"1a", "5a"})
    harbour.partition(harbour.hosts[:4])
    harbour.run(45, {"1a", "5a"})
    side = harbour.hosts[:4] + harbour.hosts[11 - crosses :]
    harbour.partition(side)
    harbour.run(3, {"1a", "5a"})
    if restarts:
        harbour.partition(side, [harbour.hosts[1]])
        harbour.restart(harbour.hosts[1])
        harbour.run(2)
        harbour.partition(side)
    harbour.run(25)
    harbour.mend()
    harbour.run(20)
    assert harbour.doubled_s() <= 3


def test_a_few_craft_go_on_counting_if_all_that_have_had_feeds_are_among_them():
    harbour = Harbour("3a", "4a")
    harbour.run(20, {"3a", "4a"})
    harbour.partition(harbour.hosts[:3], harbour.hosts[3:])
    harbour.run(30, {"3a", "4a"})
    assert harbour.doubled_s() == 0


def dwindled(monkeypatch):
    """Three of six are left for the night, with one of two feeds."""
    monkeypatch.setattr("wakemap.node.api.sides._HELD_S", 60)
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.hosts[0].crash()
    harbour.run(40, {"1a", "4a"})
    for host in harbour.hosts[1:3]:
        host.crash()
    harbour.run(3, {"4a"})
    harbour.run(57, {"4a"})
    assert not harbour.senders
    return harbour


def test_a_few_craft_count_at_last_if_the_others_stay_off(monkeypatch):
    harbour = dwindled(monkeypatch)
    harbour.run(20, {"4a"})
    assert harbour.doubled_s() <= 3


def test_the_last_news_of_craft_that_are_off_is_not_taken_for_a_partition(monkeypatch):
    harbour = dwindled(monkeypatch)
    harbour.restart(harbour.hosts[4])
    harbour.run(80, {"4a"})
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize("way_out", ["return", "retire", "full"])
def test_craft_that_lose_most_others_at_once_wait_for_them_while_they_can(way_out, monkeypatch):
    monkeypatch.setattr("wakemap.node.api.sides._HELD_S", 20)
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    for host in harbour.hosts[:3]:
        host.crash()
    harbour.run(3, {"4a"})
    harbour.run(60, {"4a"})
    assert not harbour.senders
    assert "back or retired" in harbour.sharing[harbour.hosts[4].craft].unable
    for host in harbour.hosts[:3]:
        if way_out == "return":
            host.boot()
        elif way_out == "retire":
            harbour.retire(host.me, harbour.hosts[4], stolen=True)
    harbour.sharing[harbour.hosts[4].craft].backlog_rows = 900_000 * (way_out == "full")
    assert harbour.doubled_s() <= 3


@pytest.mark.xfail(reason="a retirement ends the wait before they can tell", strict=True)
def test_what_a_side_counted_before_it_was_retired_out_of_reach_is_not_counted_again():
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.partition(harbour.hosts[:3])
    harbour.run(30, {"1a", "4a"})
    for number in range(3):
        harbour.retire(number, harbour.hosts[4])
    harbour.run(20)
    harbour.mend()
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize("off_s", [20, 60])
def test_a_heal_ends_a_hold_though_a_feed_and_the_lowest_craft_are_off(off_s):
    harbour = Harbour("0a", "3a", "9a", size=15)
    harbour.run(20, {"3a", "9a"})
    for host in harbour.hosts[:3]:
        host.crash()
    harbour.run(off_s, {"3a", "9a"})
    harbour.partition(few := [harbour.hosts[number] for number in (9, 10, 14)])
    harbour.run(40, {"3a", "9a"})
    harbour.partition([*few, harbour.hosts[3]])
    harbour.run(8)
    harbour.mend()
    harbour.run(10, {"9a"})
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize(
    ("before", "later"),
    [
        ({"1a"}, {"9a"}),
        pytest.param({"9a"}, {"1a"}, marks=pytest.mark.xfail(reason=RELIEF, strict=True)),
        pytest.param((), {"1a", "9a"}, marks=pytest.mark.xfail(reason=FIRST, strict=True)),
    ],
)
def test_a_craft_that_gets_its_first_feed_in_a_partition(before, later):
    harbour = Harbour("1a", "9a", size=12)
    harbour.stopped = later
    harbour.run(20, before)
    harbour.partition(harbour.hosts[:9])
    harbour.run(20, before)
    for host in harbour.hosts[9:]:  # Whatever they noticed as the others fell silent is forgotten.
        if f"{host.me}a" not in before:
            del harbour.sharing[host.craft]
            harbour.fed.pop(host.me, None)
    harbour.stopped = set()
    harbour.run(30, {"1a", "9a"})
    harbour.mend()
    assert harbour.doubled_s() <= 3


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


@pytest.mark.parametrize("feeds", [["1a"], ["1a", "2a"]])
def test_a_report_costs_seven_bytes(feeds):
    harbour = Harbour(*feeds)
    harbour.run(60, feeds)
    logs = [harbour.hosts[5].craft.replica.entries[craft].log for craft in (1, 2)]
    step_bytes = [max(len(step) for *_, step in list(log)[-8:]) - 1 for log in logs]
    assert step_bytes == [7 * VESSELS + 13, 0]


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


def under_way_and_moored(second, vessel):
    return UNIQUE + second * VESSELS + vessel if vessel % 2 else second % 180 * VESSELS + vessel


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("late", ["1a", "4a"])
def test_reports_that_a_stall_held_up_are_known_by_what_they_say_or_their_neighbours(
    late, restarts
):
    harbour = Harbour("1a", "4a")
    harbour.mark = under_way_and_moored
    harbour.run(20, {"1a", "4a"})
    harbour.stopped = {late}
    harbour.run(70, {"1a", "4a"})
    if restarts:
        harbour.hosts[int(late[0])].crash()
        harbour.hosts[int(late[0])].boot()
    for report in harbour.held[late]:
        harbour.late_s[late, report] = harbour.second - report[0]
    harbour.stopped = set()
    assert harbour.doubled_s() == 0


@pytest.mark.parametrize("counter_stays_on", [True, False])
def test_a_backlog_is_offered_though_no_other_feed_runs_now(counter_stays_on):
    harbour = Harbour("3a", "4a")
    harbour.run(20, {"3a", "4a"})
    harbour.hosts[3].crash()
    harbour.run(15, {"3a", "4a"})
    harbour.hosts[4].crash()
    harbour.hosts[4].boot()
    harbour.run(60, {"3a", "4a"})
    harbour.run(15)
    harbour.stopped = {"4a"}
    if not counter_stays_on:
        harbour.hosts[4].crash()
    harbour.run(15)
    harbour.hosts[3].boot()
    assert harbour.doubled_s() <= 3


def test_the_only_feed_that_a_fleet_has_had_sends_its_backlog_at_once():
    harbour = Harbour("4a")
    harbour.stopped = {"4a"}
    harbour.run(200, {"4a"})
    harbour.stopped = set()
    harbour.run(12)
    assert harbour.counted.total() == 200 * VESSELS


def test_the_only_feeds_fresh_reports_do_not_overtake_its_backlog():
    harbour = Harbour("4a")
    harbour.run(20, {"4a"})
    harbour.hosts[4].crash()
    harbour.run(40, {"4a"})
    harbour.hosts[4].boot()
    harbour.run(20, {"4a"})
    assert harbour.order == [second for second in range(1, 81) for _ in range(VESSELS)]


def test_a_report_that_one_feed_holds_twice_is_sent_once():
    harbour, verdicts = Harbour("1a"), []
    harbour.run(20, {"1a"})
    harbour.at(1, lambda sharing: verdicts.extend(sharing.judge("1a", [(9999, 0), (9999, 1)], [])))
    assert verdicts == ["send", "wait"]


def test_a_call_makes_few_notices_whatever_its_ages_and_too_many_calls_are_refused():
    harbour, found = Harbour("1a", "2a"), []
    harbour.run(20)

    def flood(sharing):
        sharing.judge("1a", [], [(len(found) * 10_000 + i, 10.0 * i) for i in range(10_000)])
        found.append((len(sharing.notices), sharing.overloaded))

    for _ in range(2):
        harbour.at(1, flood)
    assert found == [(3, False), (4, True)]


def test_a_mark_that_0_5_0_kept_matches_todays_by_its_age():
    harbour, verdicts = Harbour("1a"), []
    harbour.disks[1].append((77, harbour.clock.now - 100))
    held = [(UNIQUE + 5 * SHORT_MARKS + 77, 100), (5 * SHORT_MARKS + 77, 10)]
    harbour.at(1, lambda sharing: verdicts.extend(sharing.judge("1a", held, [])))
    assert verdicts == ["leave", "wait"]


@pytest.mark.parametrize("old", ["1a", "4a"])
def test_a_feed_of_0_5_0_beside_an_upgraded_one_doubles_nothing_at_upgraded_craft(old):
    harbour = Harbour("1a", "4a")

    def ask(sharing, feed):
        more = 5 * SHORT_MARKS * (feed != old)
        harbour.mark = lambda *its: (
            (under_way_and_moored(*its) + more) % (2 * UNIQUE if more else SHORT_MARKS)
        )
        Harbour.ask(harbour, sharing, feed)

    harbour.ask = ask
    for heard_by in {"1a", "4a"}, {"4a"}, {"1a", "4a"}:
        harbour.run(20, heard_by)
    assert harbour.doubled_s() == 0


def test_reports_whose_marks_only_end_alike_both_count():
    harbour = Harbour("1a", "4a")
    harbour.mark = lambda second, vessel: (1 + vessel) * SHORT_MARKS + second
    harbour.run(20, {"1a"})
    assert harbour.doubled_s() == 0


@pytest.mark.xfail(reason="a mark has fewer bits than a report", strict=True)
def test_two_reports_with_equal_marks_both_count():
    harbour = Harbour("1a")
    harbour.mark = lambda second, vessel: UNIQUE + second % 30 * VESSELS + vessel
    harbour.run(31, {"1a"})
    assert harbour.doubled_s() == 0


@pytest.mark.xfail(reason="it names nothing that an upgraded craft can hear", strict=True)
def test_a_feed_at_a_craft_of_0_5_0_doubles_nothing_that_upgraded_craft_hear(monkeypatch):
    harbour = Harbour("1a", "6a", size=7)
    harbour.run(20, {"1a", "6a"})
    harbour.partition(harbour.hosts[:4])
    old = harbour.sharing[harbour.hosts[6].craft]
    monkeypatch.setattr(old, "_side", Mock(trusted_until_s=math.inf, waits=""))  # It has no hold.
    harbour.run(30, {"1a", "6a"})
    assert harbour.doubled_s() <= 3


def test_a_hold_is_read_back_from_the_ledger():
    Marks(records := {}, records.__setitem__).keep_hold(
        hold := Hold(frozenset([3]), frozenset([4]))
    )
    assert Marks(records, None).hold == hold


def test_undated_repeats_count_once_each_whenever_a_feed_began_to_hear_them():
    harbour, markers = Harbour("1a", "2a"), {"1a": Marker(), "2a": Marker()}
    marks = {}

    def ask(sharing, feed):
        harbour.mark = lambda *report: marks[feed, report]
        Harbour.ask(harbour, sharing, feed)

    harbour.ask = ask
    harbour.run(20)
    for turn in range(20):
        hearers = ["1a", "2a"][: 1 + (turn > 1)]
        for feed in hearers:
            for vessel in range(VESSELS):
                row = 0.0, -4.0, 53.8, 0.0, 0.0, vessel, 1 + vessel
                marks[feed, (harbour.second + 1, vessel)] = markers[feed].marked(row, 10 * turn)[6]
        harbour.run(1, hearers)
        harbour.run(9)
    harbour.run(40)
    assert harbour.counted.total() == 20 * VESSELS


def test_only_the_first_of_a_moving_vessels_equal_reports_is_taken_for_unique():
    marker, row = Marker(), (0.0, -4.0, 53.8, 5.0, 0.0, 7, 99)
    assert [marker.marked(row, s)[6] >= UNIQUE for s in (0, 10, 600)] == [True, False, False]


@pytest.mark.parametrize(
    ("now", "age_s"),
    [((1, 160, 400), 60), ((1, 160, 9000), 60), ((2, 30, 1200), 200), ((2, 30, 1010), None)],
)
def test_an_age_is_by_uptime_and_across_a_reboot_by_a_wall_clock_that_can_be_right(now, age_s):
    assert ages.age_s((1, 100, 1000), now) == age_s


def test_kept_marks_keep_their_ages_when_the_wall_clock_steps(monkeypatch):
    records = {}
    Marks({}, records.__setitem__).keep((7, 50))
    monkeypatch.setattr(ages.time, "time", lambda: 0)
    assert Marks(records, None).newest() == [(7, pytest.approx(50, abs=5))]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_partition_of_any_length_doubles_no_report(restarts, monkeypatch):
    monkeypatch.setattr("wakemap.node.api.sides._HELD_S", 20)
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.partition(harbour.hosts[:3], harbour.hosts[3:])
    harbour.run(15, {"1a", "4a"})
    for host in harbour.hosts * restarts:
        harbour.restart(host)
    harbour.run(45, {"1a", "4a"})
    harbour.mend()
    assert harbour.doubled_s() <= 3


@pytest.mark.xfail(reason="they may be going off for the night, so it counts at last", strict=True)
def test_a_long_partition_that_forms_boat_by_boat_doubles_no_report(monkeypatch):
    monkeypatch.setattr("wakemap.node.api.sides._HELD_S", 20)
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    for gone in 2, 3:
        harbour.partition(harbour.hosts[:gone])
        harbour.run(60, {"1a", "4a"})
    harbour.mend()
    assert harbour.doubled_s() <= 3


@pytest.mark.parametrize(
    "has_times",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(reason="it looks like a repeat", strict=True)),
    ],
)
def test_a_stall_doubles_no_report_where_all_vessels_are_at_rest(has_times):
    harbour, stalls = Harbour("1a", "4a"), Stalls()
    harbour.run(20, {"1a", "4a"})
    stalls.late_s(20, 20)
    harbour.stopped = {"4a"}
    harbour.run(70, {"1a", "4a"})
    for held in harbour.held["4a"]:
        known_s = stalls.late_s(held[0] if has_times else 90, 90)
        harbour.late_s["4a", held] = 90 - held[0] - known_s
    harbour.stopped = set()
    assert harbour.doubled_s() <= 3


@pytest.mark.xfail(reason="nobody knows whether its last call was acted on", strict=True)
def test_a_crash_as_a_backlog_drains_doubles_at_most_3_s():
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.stopped = {"1a", "4a"}
    harbour.run(30, {"1a", "4a"})
    harbour.stopped = {"4a"}
    while harbour.held["1a"]:
        harbour.run(1)
    harbour.hosts[1].crash()
    harbour.stopped = set()
    assert harbour.doubled_s() <= 3


def rebooted(mark):
    """Craft 4 was off for 200 s while its feed listened, alone for the last 20. Then their machine
    lost its clock."""
    harbour = Harbour("1a", "4a")
    harbour.mark = mark
    harbour.run(20, {"1a", "4a"})
    harbour.hosts[4].crash()
    harbour.run(200, {"1a", "4a"})
    harbour.run(20, {"4a"})
    for second, vessel in harbour.held["4a"]:
        held = Held(1, (1, second, 2e9), (0.0, -4.0, 53.8, 0.0, 0.0, vessel, 99))
        _, age_s = Verdicts(None, None, "")._row(held, (2, 30.0, 30.0))
        harbour.late_s["4a", (second, vessel)] = harbour.second - second - age_s
    harbour.hosts[4].boot()
    harbour.run(20)
    return harbour


def test_a_report_at_rest_is_dated_by_its_neighbours_after_a_reboot_that_lost_the_clock():
    assert rebooted(under_way_and_moored).doubled_s() == 0


@pytest.mark.xfail(reason="without an age, such a report looks like its repeat", strict=True)
def test_a_reboot_that_lost_the_clock_doubles_no_report_where_all_vessels_are_at_rest():
    assert rebooted(lambda second, vessel: second % 180 * VESSELS + vessel).doubled_s() <= 3


@pytest.mark.parametrize("boot", [0, 1])
def test_repeats_whose_ages_are_lost_stay_as_far_apart_and_match_no_dated_report(boot):
    row, verdicts = (0.0, -4.0, 53.8, 0.0, 0.0, 7, 99), Verdicts(None, None, "")
    helds = [Held(1, (boot, boot * s, 2e9 + s), row) for s in (100.0, 280.0)]
    (_, first_s), (_, second_s) = (verdicts._row(held, (2, 30.0, 30.0)) for held in helds)
    assert (first_s - second_s, second_s > DATED_S) == (180, True)


def test_a_restarted_feed_does_not_give_a_repeat_the_mark_of_the_one_before(tmp_path):
    marks = set()
    for now_s in 0, 10, 20:
        with closing(LastingMarker(tmp_path / "marks")) as marker:
            marks.add(marker.marked((0.0, -4.0, 53.8, 0.0, 0.0, 7, 99), now_s)[6])
    assert len(marks) == 3


def test_a_repeat_that_a_stall_held_up_keeps_its_mark():
    def marks(*came_s):
        marker, stalls = Marker(), Stalls()
        return [
            marker.marked((t, -4.0, 53.8, 0.0, 0.0, 7, 99), now_s - stalls.late_s(t, now_s))[6]
            for t, now_s in zip((0, 60, 120, 180), came_s, strict=True)
        ]

    assert marks(0, 140, 140, 180) == marks(0, 60, 120, 180)
    assert len(set(marks(0, 1, 2, 3))) == 4  # A log that is replayed fast.


@pytest.mark.parametrize(
    "times", [(0, 100, 101), (0, -3600, -3599), (0, 3600, 3601)], ids=["deaf", "back", "ahead"]
)
def test_lines_are_not_late_after_a_silence_that_their_times_do_not_explain(times):
    assert list(map(Stalls().late_s, times, (0, 100, 101))) == [0, 0, 0]


@pytest.mark.parametrize("counter_stays_on", [True, False])
@pytest.mark.parametrize(
    "kept",
    [1000, pytest.param(200, marks=pytest.mark.xfail(reason="they are forgotten", strict=True))],
)
def test_a_backlog_from_before_all_that_is_at_hand_counts_once(kept, counter_stays_on, monkeypatch):
    monkeypatch.setattr("wakemap.node.api.sharing._REMEMBERED", 200)
    harbour = Harbour("1a", "4a")
    harbour.mark, harbour.at_hand = under_way_and_moored, 100
    harbour.run(20, {"1a", "4a"})
    harbour.hosts[4].crash()
    harbour.run(15, {"1a", "4a"})
    harbour.run(70, {"1a"})
    for disk in harbour.disks.values():
        del disk[:-kept]
    if not counter_stays_on:
        harbour.run(3)
        harbour.hosts[1].crash()
    harbour.hosts[4].boot()
    assert harbour.doubled_s() <= 3


def test_marks_are_recalled_from_the_whole_ring_also_after_a_restart(monkeypatch):
    monkeypatch.setattr("wakemap.node.storage.marks._RECORDS", 8)
    monkeypatch.setattr("wakemap.node.storage.marks._AT_HAND", 2)
    marks = Marks(records := {}, records.__setitem__)
    for mark in range(1, 1051):
        marks.keep((UNIQUE + mark, 2000 - mark))
    for its in marks, Marks(records, None):
        found = dict(its.recall([UNIQUE + 1, UNIQUE + 400, UNIQUE + 1050, 5000]))
        assert found == pytest.approx({UNIQUE + 400: 1600, UNIQUE + 1050: 950}, abs=5)
    assert [mark - UNIQUE for mark, _ in its.newest()] == [*range(901, 1051)]
