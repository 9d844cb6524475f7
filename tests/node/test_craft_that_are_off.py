"""Real craft that stop and return. `wakemap chaos quarter-off` has the same under load."""

import shutil
from pathlib import Path

import pytest
from calls import Caller, eventually, rows

from wakemap.client import reflects
from wakemap.lab.launcher import LocalFleet


class Harbour:
    def __init__(self, fleet):
        self.fleet, self.off = fleet, set()
        self.everyone = range(len(fleet.running.craft))

    def at(self, craft):
        return Caller(self.fleet.running, craft)

    def keepers(self, craft):
        return self.at(craft).get("/v1/roster")[1]["keepers"]

    def save(self, craft):
        feed = self.at(craft).feed()
        status, reply = self.at(craft).put(feed, 1, rows())
        assert status == 200
        return feed, reply

    def stop(self, *crafts):
        for craft in crafts:
            self.fleet.kill(craft)
            self.off.add(craft)

    def start(self, *crafts):
        for craft in crafts:
            self.fleet.start(craft)
            self.off.remove(craft)

    def waits_for(self, craft):
        return self.at(craft).get("/v1/status")[1].get("waiting_for")


@pytest.fixture(scope="module")
def sixteen(tmp_path_factory):
    with LocalFleet(tmp_path_factory.mktemp("fleet"), 16) as fleet:
        yield Harbour(fleet)


@pytest.fixture
def h(sixteen):
    sixteen.start(*sorted(sixteen.off))
    for craft in sixteen.everyone:
        sixteen.at(craft).status()
    return sixteen


def test_a_craft_answers_with_all_its_keepers_off(h):
    _, saved = h.save(0)
    h.stop(0, *h.keepers(0))
    h.start(0)
    assert reflects(h.at(0).status(), saved["stream"], saved["n"])


@pytest.mark.long
def test_an_old_feed_is_settled_with_none_of_its_keepers(h):
    feed, _ = h.save(1)
    h.stop(1, *h.keepers(1))
    h.start(1)
    before = h.at(1).status()["batches"]
    for number in 1, 2, 2:
        assert h.at(1).put(feed, number, rows())[0] == 200
    assert h.at(1).status()["batches"] == before + 1


@pytest.mark.long
def test_a_feed_goes_on_while_its_keepers_go_off(h):
    feed, saved = h.save(2)
    for number in 2, 3, 4:
        h.stop(next(keeper for keeper in h.keepers(2) if keeper not in h.off))
        assert h.at(2).put(feed, number, rows())[1]["n"] == saved["n"] + number - 1


@pytest.mark.long
def test_a_roll_call_ends_although_two_craft_are_never_up_together(h):
    _, saved = h.save(3)
    h.stop(3, 4)
    shutil.rmtree(Path(h.fleet.running.craft[3].data))
    h.start(3)
    eventually(lambda: h.waits_for(3) == ["craft-004"])
    h.stop(3, 5)
    h.start(4, 3)
    assert reflects(h.at(3).status(), saved["stream"], saved["n"])


@pytest.mark.long
def test_a_batch_saved_just_before_a_power_cut_is_counted_without_two_keepers(h):
    _, saved = h.save(6)
    keepers = h.keepers(6)
    h.stop(6, *keepers, *(c for c in h.everyone if c != 6 and c not in keepers))
    h.start(*(craft for craft in h.everyone if craft not in keepers[:2]))
    for craft in set(h.everyone) - h.off:
        assert reflects(h.at(craft).status(saved["token"]), saved["stream"], saved["n"])


@pytest.mark.long
def test_no_quorum_lies_on_one_machine_when_a_fleet_starts_on_several(h):
    h.stop(*h.everyone)
    for craft in h.everyone:
        h.fleet.running.craft[craft].command.extend(["--machine", f"hull-{craft // 8}"])
    h.start(*h.everyone)
    for craft in range(7, 16):  # These have no stream yet.
        h.save(craft)
        assert any(keeper // 8 != craft // 8 for keeper in h.keepers(craft))
