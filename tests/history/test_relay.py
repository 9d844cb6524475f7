"""Tallies across radios: the rules on lossy links in simulated time, and then real craft."""

import subprocess
import sys
from collections import Counter
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

import numpy as np
import pytest
from history.asking import FIRST, LAST, as_sent, send, station, whole
from history.lanes import AN_HOUR, GATE

from wakemap.history import relay
from wakemap.lab.air import Air
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork

ACROSS, NOT_PERMITTED = 7, 77


class Square:
    """Members stand on a grid, and each hears the eight around it. The station is in a corner."""

    def __init__(self, seed, loss):
        self.random, self.loss, self.off = Random(seed), loss, set()
        self.places = [complex(*divmod(member, ACROSS)) for member in range(ACROSS**2)]
        self.told, self.sent = [[] for _ in self.places], Counter()
        self.relays = [relay.Relay(k, partial(self.tell, k), self.random) for k in range(ACROSS**2)]
        self.calling = relay.Calling(self.relays[0], 0, 300)

    def near(self, member):
        apart = (abs(place - self.places[member]) for place in self.places)
        return [other for other, its in enumerate(apart) if 0 < its < 1.5 and other not in self.off]

    def tell(self, sender, readers, data):
        self.sent[sender] += len(data) * bool(readers)
        for reader in readers:
            if self.random.random() > self.loss:
                self.told[reader].append((sender, data))

    def run(self, seconds, size):
        """Yields each craft whose reply has come whole."""
        for now in seconds:
            if not now % 60:
                self.off = {*self.random.sample(range(1, ACROSS**2), 4)}
            for member in self.random.sample(range(ACROSS**2), ACROSS**2):
                own, told, self.told[member] = self.relays[member], self.told[member], []
                if member not in self.off and (told or own.is_busy):
                    own.tick(now, told, self.near(member))
                while own.requests:
                    trip, request = own.requests.pop()
                    own.answer(trip, Random(request).randbytes(size))
            for craft, reply in self.calling.replies(now):
                assert reply == Random(bytes([craft])).randbytes(size)
                yield craft
            if self.calling.is_due(now):
                self.calling.call({k: bytes([k]) for k in range(1, ACROSS**2)}, self.near(0))


@pytest.mark.long
@pytest.mark.parametrize("size", [2500, 20_000])
def test_replies_cross_six_lossy_hops_whole_and_no_place_hears_a_kilobit_a_second(size):
    square = Square(227_801, loss=0.2)
    seconds = round(3 * ACROSS**2 * (size + 800) / relay.BYTES_S)
    answered = Counter(square.run(range(seconds), size))
    assert answered.keys() == {*range(1, ACROSS**2)}
    square.off = set()
    heard = [sum(square.sent[its] for its in (k, *square.near(k))) for k in range(ACROSS**2)]
    assert 8 * max(heard) / seconds < 1000


def first_reply_s(lost):
    """Five members stand in a line. `lost` says which of the station's messages nobody hears."""
    told, sent = [[] for _ in range(5)], count()

    def tell(sender, readers, data):
        if sender or next(sent) not in lost:
            for reader in readers:
                told[reader].append((sender, data))

    relays = [relay.Relay(k, partial(tell, k), Random(k)) for k in range(5)]
    calling = relay.Calling(relays[0], 0, len(relays))
    for now in range(200):
        for member, own in enumerate(relays):
            heard, told[member] = told[member], []
            own.tick(now, heard, {member - 1, member + 1} & {*range(5)})
            while own.requests:
                own.answer(own.requests.pop()[0], b"days")
        if calling.replies(now):
            return now
        if calling.is_due(now):
            calling.call({4: b""}, [1])


@pytest.mark.parametrize(("lost", "most_s"), [({0}, 1), ({0, 1}, 20)])
def test_a_lost_call_does_not_hold_a_small_fleet_up_for_a_minute(lost, most_s):
    assert first_reply_s(lost) <= first_reply_s(set()) + most_s


def test_a_call_to_anyone_brings_one_answer_from_beyond_members_that_have_none():
    square = Square(260_003, loss=0.1)
    square.calling.call({relay.ANYONE: b""}, square.near(0))
    holders, found = {30, 40, 48}, []
    for now in range(60):
        for member, own in enumerate(square.relays):
            told, square.told[member] = square.told[member], []
            own.tick(now, told, square.near(member))
            while own.requests:
                trip, _ = own.requests.pop()
                if member in holders:
                    own.answer(trip, bytes([member]))
        found += square.calling.replies(now)
    assert [(craft, reply[0] in holders) for craft, reply in found] == [(relay.ANYONE, True)]


def ashore(fleet):
    """The station hears only the last two craft. So the first two are two hops from it."""
    with station(fleet, token=send(fleet, 0, day=1)) as operator:
        at_first = operator.past_gate(FIRST, LAST, **GATE)
    assert at_first["hours"] == 0.25 or "2026-01-06" in [its["day"] for its in at_first["missing"]]
    assert as_sent(whole(fleet, token=send(fleet, 1, day=2)), 0, 0.25, 0.25, 0)
    with station(fleet, token=send(fleet, 0, day=3)) as operator:
        missing = operator.past_gate(FIRST, LAST, **GATE)["missing"]
    assert {its["day"] for its in missing if "unheard" not in its} <= {LAST}
    fleet.kill(4)
    token = send(fleet, 1, day=0)
    fleet.kill(1)  # Only its keepers can now give that day.
    fleet.start(4)
    (hours, rate), *later = whole(fleet, token=token)
    assert (hours, rate) == (pytest.approx(0.25, abs=0.01), pytest.approx(AN_HOUR, rel=0.15))
    assert [hours for hours, _ in later] == pytest.approx([0.25] * 3, abs=0.01)


@pytest.mark.long
def test_a_station_with_only_a_radio_gets_the_days_of_craft_beyond_its_range(tmp_path):
    path = {"PYTHONPATH": str(Path(__file__).parents[1])}
    done = subprocess.run([sys.executable, __file__, tmp_path], env=path, timeout=280)
    if done.returncode == NOT_PERMITTED:
        pytest.skip("needs nftables, iproute2, and root or user namespaces")
    assert done.returncode == 0


if __name__ == "__main__":  # There is no way back out of the private network.
    if (network := PrivateNetwork.enter()) is None:
        sys.exit(NOT_PERMITTED)
    air = Air(network, np.array([[0, 0], [0, 1], [9, 0], [9, 1], [18, 0]]), 10, 0.1)
    with LocalFleet(sys.argv[1], 4, air=air, shore=1) as started:
        ashore(started)
