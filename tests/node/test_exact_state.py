"""Whatever happens to a craft, the model gets each of its saved batches exactly once."""

import asyncio
import itertools
import random
import shutil
import subprocess
import sys
import threading
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from calls import Caller, eventually

from wakemap import model
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.lab.worlds import make_world
from wakemap.node import learners
from wakemap.node.learners import Learners
from wakemap.node.storage import batch_log
from wakemap.node.storage.batch_log import MOST_BATCHES, BatchLog
from wakemap.node.storage.store import Store
from wakemap.replication import stream_named
from wakemap.roster import Roster

AREA = Area(width_m=4000, height_m=4000)
STREAM, YOUNG = 5 << 16, 6 << 16


def batches(count):
    traffic = make_world("fields4", 3, AREA, 3).traffic([0], 1.7e9)
    return [next(traffic)[0][1] for _ in range(count)]


class Origin:
    """`Learners` on a disk that is a dict."""

    def __init__(self):
        self.disk, self.bodies, self.summaries = {}, (b"", b""), {}
        self.boot()

    def boot(self):
        roster = Roster(1, ("a",))
        craft = SimpleNamespace(me=0, summaries=self.summaries, real_now=0.0, roster=roster)
        alone = SimpleNamespace(news=lambda *_: (), after_save=lambda *_: None)
        self.learners = Learners(craft, dict(self.disk), self.disk.__setitem__, alone)

    def save(self, batch, replies=True):
        self.bodies = self.learners.fold(batch, STREAM, *self.bodies)
        self.summaries[STREAM] = SimpleNamespace(body=self.bodies[0])
        if replies:
            self.learners.after_save(STREAM, batch)


def state(records, stream, fine):
    return BatchLog.found(records, print)[stream].replay(fine).state()


@pytest.mark.long
@pytest.mark.parametrize("replies", [True, False])
def test_restarts_change_nothing_and_the_log_stays_short(replies, monkeypatch):
    for module in batch_log, learners:
        monkeypatch.setattr(module, "MOST_BATCHES", 64)
    steady, crashing, chance = Origin(), Origin(), random.Random(1)
    for batch in batches(2 * 64 + 10):
        steady.save(batch)
        crashing.save(batch, replies)
        if chance.random() < 0.08:
            crashing.boot()
        assert crashing.bodies == steady.bodies
    fine = steady.bodies[1]
    assert state(crashing.disk, STREAM, fine) == state(steady.disk, STREAM, fine)
    assert sum(key.startswith("model/") for key in crashing.disk) <= 64 + 1


@pytest.mark.parametrize("turns", [0, 5, 100])
def test_a_restart_refolds_a_batch_at_a_time_and_a_fold_may_cut_in(turns, monkeypatch):
    steady, crashing, (*earlier, last), folds = Origin(), Origin(), batches(21), []
    for batch, origin in itertools.product(earlier, (steady, crashing)):
        origin.save(batch)
    steady.save(last)
    crashing.boot()
    fold = model.Learner.fold
    monkeypatch.setattr(model.Learner, "fold", lambda *given: folds.append(1) or fold(*given))

    async def scenario():
        restoring = asyncio.create_task(crashing.learners.restore())
        for turn in range(turns):
            await asyncio.sleep(0)
            assert len(folds) <= turn + 1
        folds.clear()
        crashing.save(last)
        assert len(folds) == (1 if turns == 100 else 21)
        await restoring

    asyncio.run(scenario())
    assert crashing.bodies == steady.bodies
    fine = steady.bodies[1]
    assert state(crashing.disk, STREAM, fine) == state(steady.disk, STREAM, fine)


def test_a_stream_keeps_its_learner_through_many_later_ones_until_it_is_absorbed():
    steady, parted, traffic = Origin(), Origin(), batches(27)
    for batch, origin in itertools.product(traffic[:20], (steady, parted)):
        origin.save(batch)
    for number, batch in enumerate(traffic[20:25]):
        body, _ = parted.learners.fold(batch, YOUNG + number, b"", b"")
        parted.summaries[YOUNG + number] = SimpleNamespace(body=body)
    earlier = parted.bodies[1]
    assert state(parted.disk, STREAM, earlier) == state(steady.disk, STREAM, earlier)
    del parted.summaries[STREAM]
    parted.learners.fold(traffic[25], YOUNG + 5, b"", b"")
    assert STREAM not in BatchLog.found(parted.disk, print)


def test_a_batch_that_the_model_fails_on_is_counted_and_the_stream_goes_on(monkeypatch, caplog):
    origin, traffic = Origin(), batches(40)
    for number, batch in enumerate(traffic):
        with monkeypatch.context() as patch:
            if number in (0, 20):
                patch.setattr(model.Learner, "_settle", lambda _: 1 / 0)
            before = origin.bodies
            origin.save(batch)
        for old, new in zip(before, origin.bodies, strict=True):
            assert model.measurements(new) == model.measurements(old) + len(batch)
            assert model.patch(old, model.diff(old, new)) == new
    assert origin.learners.failures == caplog.text.count("counts as `other`") == 2
    fleet_map = model.Fuser().fuse({"a": origin.bodies[1]})
    assert len(traffic[0]) + len(traffic[20]) <= fleet_map.other < sum(map(len, traffic)) / 2


@pytest.mark.parametrize("fate", ["", "boot", "lost disk", "failure"])
def test_a_young_stream_takes_over_a_finished_one(fate, monkeypatch):
    origin, traffic, young = Origin(), batches(34), (b"", b"")
    for batch in traffic[:30]:
        origin.save(batch)
    for batch in traffic[30:32]:
        young = origin.learners.fold(batch, YOUNG, *young)
    if fate == "lost disk":
        origin.disk.clear()
    if fate:
        origin.boot()
    if fate == "failure":
        monkeypatch.setattr(model.Learner, "absorb", lambda *_: 1 / 0)
    both = origin.learners.fold(traffic[32], YOUNG, *young, {STREAM: origin.bodies[1]})
    assert origin.learners.failures == (fate == "failure")
    for body in both:
        assert model.measurements(body) == sum(map(len, traffic[:33]))
        assert len(model.Fuser().fuse({"a": body}).patterns) == 4
    disk, after = dict(origin.disk), origin.learners.fold(traffic[33], YOUNG, *both)
    origin.disk = disk
    origin.boot()
    assert origin.learners.fold(traffic[33], YOUNG, *both) == after


def test_a_batch_that_the_model_fails_on_takes_no_absorbed_stream_with_it(monkeypatch):
    origin, traffic, young = Origin(), batches(61), (b"", b"")
    for batch in traffic[:30]:
        origin.save(batch)
    for batch in traffic[30:60]:
        young = origin.learners.fold(batch, YOUNG, *young)
    monkeypatch.setattr(model.Learner, "_settle", lambda _: monkeypatch.undo() or 1 / 0)
    _, fine = origin.learners.fold(traffic[60], YOUNG, *young, {STREAM: origin.bodies[1]})
    assert (origin.learners.failures, model.measurements(fine)) == (1, sum(map(len, traffic)))
    assert model.Fuser().fuse({"a": fine}).other < 0.2 * model.measurements(fine)


def test_slow_folds_bring_the_checkpoint_forward(monkeypatch):
    slow = SimpleNamespace(thread_time=itertools.count().__next__, time=lambda: 0.0)
    monkeypatch.setattr(learners, "time", slow)
    origin = Origin()
    for batch in batches(20):
        origin.save(batch)
        assert sum(bool(v) for k, v in origin.disk.items() if k.startswith("model/")) <= 1 + 3


def test_a_log_of_another_history_is_not_replayed():
    mine, theirs, (first, second, third, fourth) = Origin(), Origin(), batches(4)
    for origin, its in ((mine, (first, second)), (theirs, (first, third))):
        for batch in its:
            origin.save(batch)
    mine.bodies = theirs.bodies
    mine.save(fourth)
    assert model.measurements(mine.bodies[1]) == len(first) + len(third) + len(fourth)


def columns(batch):
    return {name: getattr(batch, name).tolist() for name in ("t", "x", "y", "vx", "vy", "track")}


def deliver(craft, rows, place):
    """Saves the batch once, on a new feed if need be. Returns the receipt and the next place."""
    while True:
        feed, number = place or (craft.feed(), 1)
        status, reply = craft.put(feed, number, rows)
        if status == 200:
            return reply, (feed, number + 1)
        assert reply["state"] == "absent"
        place = None


def test_kill_9_at_any_moment_leaves_the_state_of_no_crash(make_fleet):
    fleet, steady, chance = make_fleet(4, AREA), Origin(), random.Random(2)
    craft, place, streams = Caller(fleet.running), None, set()

    def crash():
        fleet.kill(0)
        fleet.start(0)

    for number, batch in enumerate(batches(MOST_BATCHES * 7 // 8 + 20)):
        batch.t[:] = 1.7e9 + (batch.t - 1.7e9) / 5  # So that they end before the first adoption.
        batch = replace(batch, watch=None)  # `columns` leaves it out.
        steady.save(batch)
        dies = number % 16 == 15 and not 48 < number < MOST_BATCHES * 7 // 8 - 1
        crashing = threading.Timer(chance.uniform(0, 0.01), crash if dies else int)
        crashing.start()
        receipt, place = deliver(craft, columns(batch), place)
        crashing.join()
        streams.add(receipt["stream"])
    fleet.kill(0)
    bundle = Bundle.load(fleet.folder / "bundles" / "craft-000")
    with Store(Path(fleet.running.craft[0].data), f"{bundle.fleet}/0") as store:
        (stream,), fine = streams, steady.bodies[1]
        assert state(store.records, stream_named(stream), fine) == state(steady.disk, STREAM, fine)


def lane(number, speed):
    """Forty more vessels, each measured five times as it sails east."""
    rng = np.random.default_rng(number)
    second, track = np.mgrid[0:50:10, 0:40].reshape(2, -1)
    vx = speed * np.tile([0.97, 1.03], 20)[track]
    x, y = rng.uniform(1000, 2750, 40)[track] + vx * second, rng.normal(2000, 60, 40)[track]
    rows = {"t": 1.7e9 + 50 * number + second, "x": x, "y": y, "vx": vx, "vy": 0 * vx}
    return {
        name: column.tolist() for name, column in (rows | {"track": track + 40 * number}).items()
    }


@pytest.mark.long
@pytest.mark.parametrize("fate", ["quiet", "crash", "lost disk", "sunk"])
def test_the_last_batches_move_every_map_by_their_share(make_fleet, fate):
    fleet, place = make_fleet(5, AREA), None
    speeds = [5.0] * 36 + [5.5] * 4
    for number, speed in enumerate(speeds):
        receipt, place = deliver(Caller(fleet.running), lane(number, speed), place)
    if fate != "quiet":
        fleet.kill(0)
    if fate in ("lost disk", "sunk"):
        shutil.rmtree(fleet.running.craft[0].data)
    if fate == "sunk":
        api = fleet.running.craft[1].api
        retire = ["retire", fleet.folder, "craft-000", "--api", api]
        subprocess.run([sys.executable, "-m", "wakemap", *retire], check=True)
    elif fate != "quiet":
        fleet.start(0)
    for index in range(fate == "sunk", 5):
        craft = Caller(fleet.running, index)
        eventually(lambda craft=craft: craft.status(receipt["token"])["totals"])
        replies = [
            craft.get(f"/v1/velocity?x={x}&y=2000&period=all") for x in range(1400, 2601, 300)
        ]
        vx = np.mean([reply[1]["candidates"][0]["vx"] for reply in replies])
        assert vx - 5.0 == pytest.approx(np.mean(speeds) - 5.0, rel=0.2)
