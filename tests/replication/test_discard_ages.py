"""A discard's time reaches a craft by elapsed time alone."""

import pytest
from msgspec import msgpack, structs

from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import Codec, Discards, Whole
from wakemap.replication.state.replica import Entry
from wakemap.roster import Moment, Roster


def test_the_age_of_a_discard_adds_up_over_hops_whatever_their_clocks_say():
    elapsed_s, signed = 0.0, msgpack.encode(Roster(2, ("a", "b"), discards={"b": 1}))
    first, second, third = (
        Codec(max, max, msgpack.Decoder(Roster).decode, Discards(lambda at=at: at + elapsed_s))
        for at in (5e8, -70.0, 3.0)
    )
    entry = Entry(1, first.read_roster(signed, (1,)), 0)
    for sender, receiver in (first, second), (second, third):
        entry.whole(sender)
        elapsed_s += 100
        sent = msgpack.decode(msgpack.encode(entry.whole(sender)), type=Whole)
        entry = Entry(1, receiver.read(sent), 0)
    assert third.discards.at("b", 1) == pytest.approx(3.059, abs=2e-3)  # 200 ppm a hop.
    third.read_roster(msgpack.encode(Roster(3, ("a", "b"), discards={"a": 1, "b": 1})))
    assert third.discards.at("a", 1) == 203
    assert third.discards.at("b", 1) == pytest.approx(3.059, abs=2e-3)


def test_a_discard_without_a_date_gets_none_from_its_neighbour_in_the_roster():
    roster = Roster(2, ("a", "b"), discards={"a": 1, "b": 1})
    first, second = Discards(lambda: 50.0), Discards()
    first.note(roster, (0, 7000))
    second.note(roster, first.ages_ms(roster))
    assert second.dated == {("b", 1)}


def test_an_age_that_has_lain_on_a_disk_is_passed_on_but_is_no_longer_exact():
    roster = Roster(2, ("a",), discards={"a": 1})
    first, second, third = Discards(), Discards(), Discards()
    first.note(roster, (7001,))
    second.note(roster, first.ages_ms(roster))
    first.on_restored(roster)
    third.note(roster, first.ages_ms(roster))
    assert (second.exact, third.exact) == ({("a", 1)}, set())
    assert third.at("a", 1) == pytest.approx(-7, abs=0.01)


def test_a_fast_clock_does_not_date_a_discard_too_early_after_a_month():
    month_s, roster = 30 * 86_400, Roster(2, ("a",), discards={"a": 1})
    discards = Discards(lambda: month_s)
    discards.note(roster, (round(1000 * month_s * (1 + 100e-6)),))
    assert discards.at("a", 1) >= 0


def test_a_roster_without_ages_is_dated_by_the_moment_that_it_states_if_that_can_be_placed():
    moments = {"a": Moment("here", None, 7.0), "b": Moment("elsewhere", None, 7.0)}
    discards = Discards(lambda: 50.0, lambda at: at.uptime_s if at.boot == "here" else None)
    discards.note(Roster(2, ("a", "b"), discards={"a": 1, "b": 1}, discarded_at=moments))
    assert (discards.at("a", 1), discards.at("b", 1)) == (7, 50)


@pytest.mark.parametrize("in_range", [None, lambda a, b: abs(a - b) < 3], ids=["links", "radios"])
def test_a_craft_that_had_the_roster_without_ages_is_sent_them(in_range):
    fleet = Fleet(7, in_range=in_range)
    fleet.settle()
    signed = toy.sign_roster(structs.replace(fleet.roster, version=2, discards={"craft-000": 1}))
    late, told = fleet.hosts[0], fleet.hosts[-1]
    late.step(lambda craft: craft.offer_roster(signed))
    fleet.clock.run(5)
    assert not told.craft.face.signed_roster.dated
    told.step(lambda craft: craft.offer_roster(signed, (9000,)))
    assert fleet.clock.run_until(lambda: late.craft.face.signed_roster.dated, 5)
