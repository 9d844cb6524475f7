"""What a craft on a radio fetches first after a boot."""

from replication import heads
from replication.script import Script, all_in_range

from wakemap.replication import home
from wakemap.replication.spread.listings import Listings
from wakemap.replication.spread.wants import Wants


def test_a_booting_craft_prefers_the_listing_of_one_that_has_caught_up(monkeypatch):
    """It hears that one only after another booting craft has listed its versions."""
    s = Script(6, all_in_range)
    late, other = s.others
    s.stop(late)
    s.fresh(host=s.keepers[0])
    s.copies()
    s.stop(other)
    s.fresh()
    s.partition([late, other])
    listed, on_listing = [], Listings.on_listing

    def note(self, *args):
        if self._members.me == late.me:  # So the other does not catch up.
            on_listing(self, *args)
            listed.extend(self._targets or ())

    monkeypatch.setattr(Listings, "on_listing", note)
    monkeypatch.setattr(Wants, "ask", lambda *_: None)  # Every ask is lost.
    s.wait(10)
    s.start(late, other)
    assert s.clock.run_to(lambda: listed, 10)
    its = [*other.craft.face.summaries.values(), *other.craft.face.cards.values()]
    s.mend()
    s.wait(3)
    late.step(lambda craft: [*map(craft.replica.offer, its)])
    assert not s.ready(late, 12)
    assert s.counted(late) == 2
    monkeypatch.undo()
    assert s.ready(late, 10)
    assert s.counted(late) == 3


def test_a_craft_fetches_its_own_settling_before_those_of_all_others():
    s = Script(5, all_in_range)
    late, source = s.hosts[-1], s.origin
    unsettled = [heads.first(craft) for craft in (1, 2, 3, late.me)]
    heads.plant(s, source, unsettled)
    s.wait(5)
    late.write_checkpoint()
    s.stop(late)
    heads.plant(s, source, [head.settle() for head in unsettled])
    heads.plant(s, source, [heads.first(craft, 600) for craft in range(100, 250)])
    s.wait(20)
    s.start(late)
    held = late.craft.face.summaries
    assert s.clock.run_to(lambda: held[home(late.me)].settled, 30)
    assert len(held) < 75
