"""When packets go without IP and UDP. No sockets."""

from collections import Counter

from wakemap.node.links.raw import Way, Ways


def line(kinds, seconds=120, passes_raw=True):
    """Each craft hears the next. Returns, for the second half, how each one's packets went."""
    craft = [Ways(1) if kind == "raw" else None for kind in kinds]
    sent = [Counter() for _ in craft]
    for now in range(seconds):
        for at, ways in enumerate(craft):
            way, shows_raw = ways.choose(100, now) if ways else (Way.IP_IN_NEED, False)
            sent[at][way] += 2 * now >= seconds
            for other in filter(None, craft[max(at - 1, 0) : at] + craft[at + 1 : at + 2]):
                if passes_raw and (way is Way.RAW or shows_raw):
                    other.raw_heard_at = now
                if way is Way.IP_IN_NEED:
                    other.need_heard_at = now
    return [+its for its in sent]


def test_only_the_neighbours_of_a_craft_that_needs_ip_keep_to_it():
    _, beside, *beyond = line(["ip", "raw", "raw", "raw"])
    assert beside == {Way.IP_FOR_OTHERS: 60}
    assert beyond == [{Way.RAW: 54, Way.IP_FOR_OTHERS: 6}] * 2


def test_all_keep_to_ip_on_radios_that_pass_nothing_else():
    assert line(["raw"] * 3, passes_raw=False) == [{Way.IP_IN_NEED: 60}] * 3


def test_a_packet_that_a_radio_may_not_carry_whole_goes_by_ip():
    (ways := Ways(1)).raw_heard_at = 0
    found = [ways.choose(size, 0)[0] for size in (100, 1279, 1280)]
    assert found[1:] == [Way.RAW, Way.IP_FOR_OTHERS]
