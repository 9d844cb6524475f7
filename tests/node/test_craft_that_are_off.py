"""Real craft that stop and return. `wakemap chaos quarter-off` has the same under load."""

import shutil
from pathlib import Path

import pytest
from calls import Caller, eventually, rows

from wakemap.credentials import Bundle
from wakemap.lab.launcher import LocalFleet
from wakemap.node.api.tokens import Tokens


class Harbour:
    def __init__(self, fleet):
        self.fleet, self.off = fleet, set()
        self.everyone = range(len(fleet.running.craft))
        self._tokens = Tokens(Bundle.load(fleet.folder / "bundles" / "craft-000").token_secret)

    def at(self, craft):
        return Caller(self.fleet.running, craft)

    def keepers(self, feed):
        return self._tokens.feed(feed).term.keepers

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
    feed, saved = h.save(0)
    h.stop(0, *h.keepers(feed))
    h.start(0)
    assert h.at(0).status()["version"][saved["stream"]] == saved["n"]


@pytest.mark.long
def test_an_old_feed_is_settled_without_all_keepers_at_once(h):
    feed, _ = h.save(1)
    first, *others = h.keepers(feed)
    h.stop(1, first)
    h.start(1)
    h.at(1).status()
    for _ in range(3):
        assert h.at(1).write("PUT", f"/v1/feeds/{feed}/batches/2", rows())[1]["state"] == "pending"
    h.stop(*others)
    h.start(first)
    assert h.at(1).put(feed, 2, rows())[1]["state"] == "absent"


@pytest.mark.long
def test_a_feed_goes_on_while_its_keepers_go_off(h):
    feed, saved = h.save(2)
    for number, keeper in enumerate(h.keepers(feed), 2):
        h.stop(keeper)
        eventually(lambda keeper=keeper: keeper not in h.keepers(h.at(2).feed()))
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
    assert h.at(3).status()["version"][saved["stream"]] == saved["n"]


@pytest.mark.long
def test_a_batch_saved_just_before_a_power_cut_is_counted_without_two_keepers(h):
    feed, saved = h.save(6)
    h.stop(6, *h.keepers(feed), *(c for c in h.everyone if c != 6 and c not in h.keepers(feed)))
    h.start(*(craft for craft in h.everyone if craft not in h.keepers(feed)[:2]))
    for craft in set(h.everyone) - h.off:
        assert h.at(craft).status(saved["token"])["version"][saved["stream"]] == saved["n"]


@pytest.mark.long
def test_no_quorum_lies_on_one_machine_when_a_fleet_starts_on_several(h):
    h.stop(*h.everyone)
    for craft in h.everyone:
        h.fleet.running.craft[craft].command.extend(["--machine", f"hull-{craft // 8}"])
    h.start(*h.everyone)
    for craft in range(7, 16):  # These have no stream yet.
        feed, _ = h.save(craft)
        assert sum(keeper // 8 == craft // 8 for keeper in h.keepers(feed)) < 2
