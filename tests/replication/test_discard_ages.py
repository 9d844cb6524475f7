"""A discard's time reaches a craft by elapsed time alone."""

import pytest
from msgspec import msgpack

from wakemap.replication import Codec, Discards, Whole
from wakemap.replication.state.replica import Entry
from wakemap.roster import Roster


def test_the_age_of_a_discard_adds_up_over_hops_whatever_their_clocks_say():
    elapsed_s, signed = 0.0, msgpack.encode(Roster(2, ("a", "b"), discards={"b": 1}))
    first, second, third = (
        Codec(max, max, msgpack.Decoder(Roster).decode, Discards(lambda at=at: at + elapsed_s))
        for at in (5e8, -70.0, 3.0)
    )
    entry = Entry(1, first.read_roster(signed), 0)
    for sender, receiver in (first, second), (second, third):
        entry.whole(sender)
        elapsed_s += 100
        sent = msgpack.decode(msgpack.encode(entry.whole(sender)), type=Whole)
        entry = Entry(1, receiver.read(sent), 0)
    assert third.discards.at("b", 1) == pytest.approx(3.0)
    third.read_roster(msgpack.encode(Roster(3, ("a", "b"), discards={"a": 1, "b": 1})))
    assert (third.discards.at("a", 1), third.discards.at("b", 1)) == pytest.approx((203, 3))
