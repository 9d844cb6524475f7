from collections import deque
from contextlib import suppress
from random import Random

import msgspec
import pytest

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.node.links.sessions import Sessions
from wakemap.replication import wire


@pytest.fixture(scope="module")
def bundles(tmp_path_factory):
    fleets = [Authority.create(tmp_path_factory.mktemp("f"), 3, Area()) for _ in range(2)]
    return [Bundle.load(fleet.bundle_folder(craft)) for fleet in fleets for craft in range(3)]


class Air:
    def __init__(self, **bundles):
        self.now, self.flying, self.seen, self.ends = 100.0, deque(), [], {}
        for address, bundle in bundles.items():
            self.boot(address, bundle)

    def boot(self, source, bundle):
        self.ends[source] = Sessions(
            bundle, lambda to, data: self.flying.append((source, to, data))
        )

    def say(self, source, to, message, lose=lambda: False):
        self.now += 0.1
        self.ends[source].send(to, message, self.now)
        return self.settle(lose)

    def replay(self, packets):
        self.flying.extend(packets)
        return self.settle()

    def hellos(self):
        return sum(data[:1] == bytes([10]) for *_, data in self.seen)

    def settle(self, lose=lambda: False):
        heard = []
        while self.flying:
            self.seen.append(packet := self.flying.popleft())
            source, to, data = packet
            if to in self.ends and not lose():
                with suppress(ValueError):
                    if opened := self.ends[to].receive(source, data, self.now):
                        heard.append(opened)
        return heard


def test_both_sides_learn_who_speaks_and_nobody_else_can_read(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    assert air.say("a", "b", b"secret") == [(0, b"secret")]
    assert air.say("b", "a", b"secret too") == [(1, b"secret too")]
    assert not any(b"secret" in data for *_, data in air.seen)


def test_a_craft_of_another_fleet_or_with_a_stolen_certificate_gets_nothing_through(bundles):
    foreign = msgspec.structs.replace(bundles[3], token_secret=bundles[0].token_secret)
    trusting = msgspec.structs.replace(foreign, authority=bundles[0].authority)
    thief = msgspec.structs.replace(bundles[0], private_key=bundles[3].private_key)
    for stranger in (bundles[3], foreign, trusting, thief):
        air = Air(a=stranger, b=bundles[1])
        for _ in range(3):
            assert air.say("a", "b", b"let me in") == air.say("b", "a", b"the map") == []


def test_replayed_and_damaged_packets_deliver_nothing_and_break_nothing(bundles):
    air, random = Air(a=bundles[0], b=bundles[1]), Random(1)
    air.say("a", "b", b"one")
    air.say("b", "a", b"two")
    recorded = air.seen.copy()
    for _ in range(2000):
        source, to, data = random.choice(recorded)
        data = bytearray(data[: random.choice([len(data), random.randrange(len(data))])])
        if data and random.random() < 0.7:
            data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        air.now += 0.01
        air.flying.append((source, to, bytes(data)))
        assert air.settle() == []
    assert air.say("a", "b", b"three") == [(0, b"three")]


def test_a_link_mends_itself_after_restarts_despite_loss(bundles):
    air, random = Air(a=bundles[0], b=bundles[1]), Random(2)
    for _ in range(40):
        side = random.choice("ab")
        air.boot(side, bundles["ab".index(side)])
        for _ in range(random.randrange(6)):
            air.say(*random.choice(["ab", "ba"]), b"maybe", lambda: random.random() < 0.4)
        air.say("a", "b", b"perhaps lost")
        assert (0, b"sure") in air.say("a", "b", b"sure")
        assert (1, b"sure") in air.say("b", "a", b"sure")


def test_the_counter_outlives_its_sixteen_bits(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.say("a", "b", b"first")
    for _ in range(70_000):
        air.ends["a"].send("b", b"more", air.now)
    assert len(air.settle()) == 70_000


def test_overheads_and_one_small_handshake_for_a_pair_that_starts_at_once(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.ends["b"].send("a", b"first", air.now)
    assert sorted(air.say("a", "b", b"first")) == [(0, b"first"), (1, b"first")]
    assert sum(data[0] == 11 for *_, data in air.seen) == 1
    assert sum(len(data) for *_, data in air.seen) < 1700
    air.say("a", "b", b"12345")
    assert len(air.seen[-1][2]) == 5 + 19


def test_a_replayed_handshake_starts_no_tls_now_later_or_from_elsewhere(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.say("a", "b", b"one")
    recorded = air.seen.copy()
    for wait_s, restart in ((0, False), (1, False), (327.68 - 1, False), (0, True)):
        air.now += wait_s
        if restart:
            air.boot("b", bundles[1])
        hello = next(data for *_, data in recorded if data[0] == 10)
        air.seen.clear()
        assert air.replay([("a", "b", hello), ("elsewhere", "b", hello)]) == []
        assert len(air.seen) == 2


def test_a_delayed_hello_expires(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.say("a", "b", b"one", lambda: air.seen[-1][2][0] == 10)
    air.now += 5.1
    assert air.replay(air.seen[-1:]) == []
    assert air.seen[-1][2][0] == 10


def test_unauthenticated_bytes_cost_no_handshake_and_are_not_amplified(bundles):
    air, random = Air(a=bundles[0], b=bundles[1], c=bundles[2]), Random(3)
    air.say("a", "b", b"one")
    air.seen.clear()
    for count in range(5000):
        junk = random.randbytes(random.randrange(1, 300))
        air.replay([packet := (random.choice(["a", f"stranger:{count}"]), "b", junk)])
        air.seen.remove(packet)
    assert air.hellos() == 0
    assert all(len(data) <= 16 for source, to, data in air.seen if to.startswith("stranger"))
    assert air.say("c", "b", b"still welcome") == [(2, b"still welcome")]


def test_one_host_cannot_spend_the_whole_budget(bundles):
    air = Air(b=bundles[1], c=bundles[2])
    for port in range(250):
        air.boot(f"greedy:{port}", bundles[0])
        air.ends[f"greedy:{port}"].send("b", b"me", air.now)
    assert len(air.settle()) == 40
    assert air.say("c", "b", b"me too") == [(2, b"me too")]


def test_handshakes_go_on_when_more_are_asked_for_than_the_budget_allows(bundles):
    air, begun = Air(b=bundles[1]), 0
    for count in range(1200):  # 400 a second, each from another host.
        air.boot(f"peer-{count}:1", bundles[0])
        air.ends[f"peer-{count}:1"].send("b", b"me", air.now)
        begun += len(air.settle())
        air.now += 1 / 400
    assert 700 < begun <= 800  # A burst of 200, and 200 a second.


def test_keys_are_renewed_without_loss_and_old_ones_refused(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.say("a", "b", b"one")
    air.say("a", "b", b"held back", lambda: True)
    held_back = air.seen[-1:]
    for _ in range(3500):
        air.now += 0.9
        assert air.say("a", "b", b"more") == [(0, b"more")]
    assert air.hellos() == 2
    air.say("a", "b", b"late", lambda: True)
    air.now += 3600  # Renewal was blocked.
    assert air.replay([*held_back, air.seen[-1]]) == []
    assert air.say("a", "b", b"anew") == [(0, b"anew")]


def test_a_retired_craft_gets_only_its_farewell_at_any_address(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.ends["a"].retire({1})
    assert air.say("a", "b", b"the map") == air.say("a", "b", b"the map") == []
    air.ends["a"].send("b", b"the roster", air.now, farewell=True)
    assert air.settle() == [(0, b"the roster")]
    assert air.say("a", "b", wire.BECKON) == [(0, wire.BECKON)]
    air.boot("b", bundles[2])
    air.now += 2
    air.say("a", "b", b"lost")
    assert air.say("a", "b", b"the map") == [(0, b"the map")]


def test_a_craft_says_why_it_refuses_a_knock(bundles, monkeypatch):
    air = Air(a=bundles[3], b=bundles[1], c=bundles[2])
    air.ends["a"].send("b", b"", air.now)
    with monkeypatch.context() as patch:
        patch.setattr("wakemap.node.links.handshakes.VERSION", 99)
        air.ends["c"].send("b", b"", air.now)
    knocks = [data for *_, data in air.flying] + [b"\x01abcdef"]
    for knock, cause in zip(knocks, ("another fleet", "another release", "0.2.0"), strict=True):
        with pytest.raises(ValueError, match=cause):
            air.ends["b"].receive("a", knock, air.now)


def test_a_craft_that_has_missed_any_number_of_datagrams_hears_again(bundles):
    air = Air(a=bundles[0], b=bundles[1])
    air.say("a", "b", b"here")
    for _ in range(33_000):
        air.ends["a"].send("b", b"unheard", air.now)
    air.flying.clear()
    air.now += 2
    air.say("a", "b", b"perhaps lost")
    assert air.say("a", "b", b"back") == [(0, b"back")]


@pytest.mark.parametrize(("rtt_s", "lost"), [(2.0, None), (0.01, 2), (0.01, 3), (1.0, 3)])
def test_one_ping_outlasts_a_slow_handshake_or_a_lost_flight(bundles, rtt_s, lost):
    air, heard = Air(a=bundles[0], b=bundles[1]), []
    air.ends["a"].send("b", b"ping", air.now)
    for _ in range(int(20 / rtt_s)):
        air.now += rtt_s / 2
        for end in air.ends.values():
            end.send("elsewhere", b"other traffic", air.now)
        flight, air.flying = [packet for packet in air.flying if packet[1] in air.ends], deque()
        for source, to, data in flight:
            if len(air.seen) != lost:
                heard.append(air.ends[to].receive(source, data, air.now))
            air.seen.append(data)
    assert (0, b"ping") in heard
