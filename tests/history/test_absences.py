"""Which days a station leaves open for the craft that it does not hear."""

import time
from functools import partial
from types import SimpleNamespace

import pytest
from history.lanes import GRID, MONDAY

from wakemap.history import summaries
from wakemap.history.accounts import Account
from wakemap.node.past.absences import Absences
from wakemap.replication import HandedOver, RollCall

DAY_S = 86_400


class Fleet:
    """What a station's core shows of six craft, on a clock that the test sets."""

    me, is_station = 6, True

    def __init__(self, folder):
        self.now, self.off, self.accounts, self.readings = GRID.start(MONDAY) + 3600, set(), {}, {}
        self.others, self.roster = frozenset(range(6)), SimpleNamespace(names=range(7))
        self.roster.handing_over, self.roster.stations, self.cards = frozenset(), {6}, {}
        self._folder, self._counted_at = folder, {}
        self.boot()

    def boot(self):
        self.absences = Absences(self, GRID, self._folder, partial(summaries.describe, GRID))
        self.absences.keep()

    def silent(self):
        return self.off

    def sure_of(self, *_):
        return True

    def news_at(self):
        return dict.fromkeys(self.others - self.off, self.now)

    def age_s(self, at):
        return self.now - at

    def changed_at(self, key):
        return self._counted_at[key]

    def save(self, craft, day):
        self.accounts[craft], self._counted_at[craft] = Account(last_day=day), self.now
        self.readings[craft] = SimpleNamespace(heads=[SimpleNamespace(key=craft, body=b"")])

    def open_days(self, after_s=0, off=None):
        self.now, self.off = self.now + after_s, self.off if off is None else {*off}
        self.absences.note(self.accounts)
        self.absences.keep()
        return {k: day - MONDAY for k, day in self.absences.first_days(self.accounts).items()}


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path)
    monkeypatch.setattr(time, "time", lambda: fleet.now)
    return fleet


def test_a_day_ends_once_each_shift_has_been_heard_after_it_and_a_restart_knows_that(fleet):
    fleet.save(0, MONDAY)
    assert fleet.open_days() == {}
    assert fleet.open_days(DAY_S, off=[3, 4, 5]) == {3: 0, 4: 0, 5: 0}
    fleet.save(0, MONDAY + 1)
    fleet.open_days(1200, off=[])
    assert fleet.open_days(1200, off=[0, 1, 2]) == {0: 1, 1: 1, 2: 1}
    fleet.boot()
    assert fleet.open_days(3 * DAY_S) == {0: 1, 1: 1, 2: 1}
    fleet.others -= {0, 1, 2}
    assert fleet.open_days() == {}


def test_craft_that_could_go_on_with_a_file_are_awaited_from_its_day(fleet):
    fleet.save(0, MONDAY - 900)
    fleet.save(3, MONDAY - 800)
    fleet.open_days()
    assert fleet.open_days(60, off=[0, 1]) == {0: 0, 1: 0}
    assert fleet.open_days(60, off=[0, 1, 2]) == {0: -900, 1: -800, 2: -800}


def test_retired_craft_are_awaited_only_while_they_may_hold_a_save(fleet):
    fleet.save(0, MONDAY)
    fleet.open_days()
    fleet.others, fleet.roster.handing_over = fleet.others - {0, 1, 2}, frozenset({0, 1, 2})
    assert fleet.open_days(9 * DAY_S) == {0: 0, 1: 0, 2: 0}
    notes = [HandedOver(frozenset({1, 2}))]
    fleet.cards[3] = SimpleNamespace(presence=SimpleNamespace(notes=notes))
    fleet.save(3, MONDAY + 9)
    assert fleet.open_days() == {}
    assert fleet.open_days(off=[4, 5]) == {0: 9, 4: 9, 5: 9}


def test_a_keeper_that_returns_with_a_new_disk_vouches_for_nothing(fleet):
    fleet.save(0, MONDAY - 900)
    fleet.open_days()
    fleet.open_days(60, off=[0, 1, 2])
    fleet.cards[2] = SimpleNamespace(presence=SimpleNamespace(notes=[RollCall(1)]))
    assert fleet.open_days(60, off=[0, 1])[0] == -900


@pytest.mark.parametrize("fault", ["a lost file", "a clock that was ahead"])
def test_a_craft_without_a_sound_record_is_awaited_from_its_last_rows(fleet, tmp_path, fault):
    fleet.save(0, MONDAY)
    ahead_s = 365 * DAY_S * (fault != "a lost file")
    fleet.open_days(ahead_s)
    fleet.now, fleet.off = fleet.now - ahead_s, {0}
    if not ahead_s:
        (tmp_path / "history.heard").unlink(missing_ok=True)
        fleet.boot()
    assert fleet.open_days(3 * DAY_S) == {0: 0}


def test_a_clock_that_is_behind_for_a_moment_closes_no_day(fleet):
    fleet.open_days()
    fleet.open_days(-9 * DAY_S, off=[0])
    assert fleet.open_days(12 * DAY_S)[0] <= 0


def test_a_row_of_next_year_does_not_count_as_news(fleet):
    fleet.save(0, MONDAY + 365)
    fleet.open_days()
    assert fleet.open_days(3 * DAY_S, off=[0]) == {0: 0}


def test_a_spare_or_an_added_craft_leaves_earlier_days_whole(fleet):
    fleet.save(0, MONDAY)
    assert fleet.open_days(off=[5]) == {5: 0}
    assert fleet.open_days(off=[0, 1, 5]) == {0: 0, 1: 0, 5: 0}
    fleet.others, fleet.roster.names = fleet.others | {7, 8, 9}, range(10)
    assert set(fleet.open_days(off=[5, 7, 8, 9]).values()) == {0}
