"""Who counts a vessel, on the simulated fleet's clock and radio."""

from collections import Counter

from wakemap.lab.dst.fleet import Fleet
from wakemap.node.api.vessels import QUIET_S, Claims, Heard

VESSEL = 367000001


class Harbour(Fleet):
    """Each feed is a craft's number and a letter, and holds the second of each report it heard."""

    def __init__(self, *feeds):
        super().__init__(6)
        self.settle()
        self.claims = [Claims(host.craft.face, host.craft.show_vessels) for host in self.hosts]
        self.held = {feed: [] for feed in feeds}
        self.counted, self.senders, self.second = Counter(), set(), 0

    def run(self, seconds, heard_by):
        self.senders.clear()
        for _ in range(seconds):
            self.clock.run(1)
            self.second += 1
            for feed, held in self.held.items():
                held += [self.second] * (feed in heard_by)
                self.hosts[int(feed[0])].step(lambda _, feed=feed: self.ask(feed))

    def ask(self, feed):
        held = self.held[feed]
        heard = [(VESSEL, self.second - held[-1])] if held else []
        for verdict in self.claims[int(feed[0])].judge(Heard(feed, 0, heard)):
            if verdict.by:
                held[:] = [at for at in held if self.second - at < verdict.counted_until_s_ago]
            if verdict.verdict == "send":
                self.counted.update(held)
                self.senders.add(feed)
                held.clear()

    def miscounted(self, seconds):
        return sum(abs(self.counted[second] - 1) for second in range(1, seconds + 1))


def test_a_vessel_that_leaves_one_crafts_range_goes_on_at_the_next():
    harbour = Harbour("1a", "2a", "4a")
    harbour.run(30, {"1a", "2a", "4a"})
    assert (harbour.senders, harbour.miscounted(30)) == ({"1a"}, 0)
    harbour.run(int(QUIET_S) + 20, {"4a"})
    assert harbour.senders == {"4a"}
    assert harbour.miscounted(harbour.second) <= 3


def test_two_receivers_on_one_craft_count_once():
    harbour = Harbour("1a", "1b")
    harbour.run(20, {"1a", "1b"})
    assert (harbour.senders, harbour.miscounted(20)) == ({"1a"}, 0)


def test_a_feed_that_stops_is_taken_over_within_30_s():
    harbour = Harbour("1a", "2a")
    harbour.run(20, {"1a", "2a"})
    del harbour.held["1a"]
    for _ in range(20):
        harbour.run(1, {"2a"})
        harbour.hosts[1].step(lambda _: harbour.claims[1].expire())
    assert min(harbour.counted[second] for second in range(1, 41)) == 1
    assert harbour.miscounted(40) <= 3


def test_after_a_partition_one_side_yields():
    harbour = Harbour("1a", "4a")
    harbour.run(20, {"1a", "4a"})
    harbour.partition(harbour.hosts[:3], harbour.hosts[3:])
    harbour.run(30, {"1a", "4a"})
    assert harbour.senders == {"1a", "4a"}
    harbour.mend()
    harbour.run(15, {"1a", "4a"})
    harbour.run(10, {"1a", "4a"})
    assert harbour.senders == {"1a"}


def test_a_change_of_the_card_costs_four_bytes_a_vessel():
    harbour = Harbour()
    for vessels in range(200), range(1, 202):
        harbour.hosts[1].step(lambda craft, v=vessels: craft.members.show_vessels(frozenset(v)))
        harbour.clock.run(2)
    far = harbour.hosts[5].craft
    assert far.members.cards[1].presence.vessels == set(range(1, 202))
    sizes = [len(step) for *_, step in far.replica.entries[1].log if len(step) > 1]
    assert sizes == [1 + 4 * 200, 1 + 4 * 3]


def test_a_craft_knows_how_long_its_liveliest_receiver_has_been_silent():
    harbour = Harbour()
    claims = harbour.claims[1]
    assert claims.receiver_silent_s is None
    for listener, silent_s in ("a", 900), ("b", 300), ("a", 901):
        harbour.hosts[1].step(lambda _, h=Heard(listener, 0, [], silent_s): claims.judge(h))  # noqa: B008
    assert 300 <= claims.receiver_silent_s < 400
