"""Whatever happens to a craft, the model gets each of its saved batches exactly once."""

import asyncio
import itertools
import random
import shutil
import subprocess
import sys
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import scenes
from calls import Caller, eventually
from numpy.random import default_rng

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.credentials import Bundle
from wakemap.lab.worlds import make_world
from wakemap.node import learners, moments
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

    def boot(self, discards=None):
        self.craft = craft = SimpleNamespace(
            me=0, summaries=self.summaries, real_now=0.0, silent=list, ready=True
        )
        craft.roster, craft.discarded_at = Roster(1, ("a",), discards=discards or {}), 1e9
        alone = SimpleNamespace(news=lambda *_: (), after_save=lambda *_: None)
        self.learners = Learners(craft, dict(self.disk), self.disk.__setitem__, alone)

    def save(self, batch, replies=True):
        for _ in range(5):  # The ticks between two batches.
            self.learners.relearn()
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


@pytest.mark.parametrize("before", [0, 30])
def test_a_late_discard_takes_the_rows_from_before_the_command_and_no_others(before):
    origin, bad, good = Origin(), scenes.lane((1, 3), (19, 3)), scenes.lane((1, 9), (19, 9))
    origin.craft.silent = lambda: [1]
    for second in range(before + 102):
        if second == before + 100:
            origin.craft.roster = Roster(2, ("a",), discards={"a": 1})
            origin.craft.discarded_at = before - 0.5
        z, origin.craft.real_now = (
            (bad if second < before else good)(default_rng(1), second),
            second,
        )
        origin.save(
            Batch(np.full(60, 1.7e9 + second), *z.T, np.arange(60) + 60 * (second < before))
        )
    for body in origin.bodies:
        (pattern,) = model.Fuser().fuse({"a": body}, {"a": 1}).patterns
        assert pattern.extent[1] > 8000
        assert pattern.measurements == pytest.approx(60 * 102, rel=0.03)
        assert model.measurements(body) == 60 * (before + 102)
    assert model.totals(body).cells[0] == pytest.approx(model.measurements(body), rel=0.011)
    assert BatchLog.found(origin.disk, print)[STREAM].replay(body)


def test_an_idle_craft_gets_the_rows_back_without_a_batch():
    origin, lane = Origin(), scenes.lane((1, 9), (19, 9))
    origin.craft.silent = lambda: [1]
    for second in range(40):
        origin.craft.real_now = second
        origin.save(
            Batch(np.full(60, 1.7e9 + second), *lane(default_rng(1), second).T, np.arange(60))
        )
    origin.craft.roster, origin.craft.discarded_at = Roster(2, ("a",), discards={"a": 1}), -1
    assert [origin.learners.relearn() for _ in range(4)] == [False, False, True, False]
    for body in origin.learners.fold(None, STREAM, *origin.bodies):
        (pattern,) = model.Fuser().fuse({"a": body}, {"a": 1}).patterns
        assert pattern.measurements == pytest.approx(60 * 40, rel=0.03)
        assert model.measurements(body) == 60 * 40
    assert BatchLog.found(origin.disk, print)[STREAM].replay(body)


def cut_off_across_a_discard():
    """It has saved 20 batches of a bad lane before the command, and 40 of a good one after it."""
    origin, bad, good = Origin(), scenes.lane((1, 3), (19, 3)), scenes.lane((1, 9), (19, 9))
    origin.craft.silent = lambda: [1]
    for second in range(60):
        origin.craft.real_now, z = second, (bad if second < 20 else good)(default_rng(1), second)
        origin.save(Batch(np.full(60, 1.7e9 + second), *z.T, np.arange(60) + 60 * (second < 20)))
    return origin


def hear_discard(origin, at):
    origin.craft.roster, origin.craft.discarded_at = Roster(2, ("a",), discards={"a": 1}), at
    origin.learners.relearn()


def rows_on_the_map(origin):
    for _ in range(5):
        origin.learners.relearn()
    origin.bodies = origin.learners.fold(None, STREAM, *origin.bodies)
    patterns = model.Fuser().fuse({"a": origin.bodies[1]}, {"a": 1}).patterns
    assert all(pattern.extent[1] > 8000 for pattern in patterns)
    return sum(pattern.measurements for pattern in patterns)


@pytest.mark.parametrize("restart", ["before it hears", "as it relearns", "afterwards"])
def test_the_rows_after_a_late_discard_outlast_a_restart(restart):
    origin = cut_off_across_a_discard()
    if restart == "before it hears":
        origin.boot()
    hear_discard(origin, 19.5)
    if restart == "afterwards":
        rows_on_the_map(origin)
    if restart != "before it hears":
        origin.boot({"a": 1})
    assert rows_on_the_map(origin) == pytest.approx(60 * 40, rel=0.03)


def test_the_batch_that_was_in_flight_as_the_discard_came_is_given_back_too():
    origin = cut_off_across_a_discard()
    published, z = origin.summaries[STREAM], scenes.lane((1, 9), (19, 9))(default_rng(1), 60)
    origin.save(Batch(np.full(60, 1.7e9 + 60), *z.T, np.arange(60)))
    origin.summaries[STREAM], in_flight = published, origin.summaries[STREAM]
    hear_discard(origin, 19.5)
    assert any(origin.learners.relearn() for _ in range(5))
    origin.summaries[STREAM] = in_flight
    assert rows_on_the_map(origin) == pytest.approx(60 * 41, abs=20)


def test_rows_that_are_owed_to_an_older_stream_are_kept_until_it_is_absorbed():
    origin, lane = cut_off_across_a_discard(), scenes.lane((1, 9), (19, 9))
    young = b"", b""
    for second in 1000, 1001:
        origin.boot({"a": 1})
        hear_discard(origin, 19.5)
        origin.craft.real_now = second
        batch = Batch(np.full(60, 1.7e9 + second), *lane(default_rng(1), second).T, np.arange(60))
        for _ in range(5):
            origin.learners.relearn()
        absorbed = {STREAM: origin.bodies[1]} if second == 1001 else {}
        young = origin.learners.fold(batch, YOUNG, *young, absorbed)
    (pattern,) = model.Fuser().fuse({"a": young[1]}, {"a": 1}).patterns
    assert pattern.measurements == pytest.approx(60 * 42, rel=0.03)


def test_of_rows_on_two_streams_the_last_ones_come_back_without_a_batch():
    origin, lane, young = cut_off_across_a_discard(), scenes.lane((1, 9), (19, 9)), (b"", b"")

    def fold(second, absorbed):
        for _ in range(5):
            origin.learners.relearn()
        z = lane(default_rng(1), second or 0).T
        batch = second and Batch(np.full(60, 1.7e9 + second), *z, np.arange(60))
        bodies = origin.learners.fold(batch, YOUNG, *young, absorbed)
        origin.summaries[YOUNG] = SimpleNamespace(body=bodies[0])
        return bodies

    def on_the_map():
        return sum(p.measurements for p in model.Fuser().fuse({"a": young[1]}, {"a": 1}).patterns)

    for second in range(60, 90):
        origin.craft.real_now = second
        young = fold(second, {})
    hear_discard(origin, 19.5)
    young = fold(None, {})
    assert on_the_map() == pytest.approx(60 * 30, rel=0.03)
    young = fold(None, {})
    young = fold(90, {STREAM: origin.bodies[1]})
    assert on_the_map() == pytest.approx(60 * 71, rel=0.03)
    assert model.measurements(young[1]) == 60 * 91


def test_a_learner_that_gave_way_to_three_later_streams_is_no_sign_of_an_old_disk():
    origin, lane = cut_off_across_a_discard(), scenes.lane((1, 9), (19, 9))

    def batch(second):
        return Batch(np.full(60, 1.7e9 + second), *lane(default_rng(1), second).T, np.arange(60))

    fines, heir = {STREAM: origin.bodies[1]}, 8 << 16
    for key in 6 << 16, 7 << 16, heir:
        origin.craft.real_now += 1
        last = origin.learners.fold(batch(origin.craft.real_now), key, b"", b"")
        origin.summaries[key], fines[key] = SimpleNamespace(body=last[0]), last[1]
    origin.boot()
    hear_discard(origin, 19.5)
    del fines[heir]
    last = origin.learners.fold(batch(70), heir, *last, fines)
    for key in fines:
        del origin.summaries[key]
    assert any(origin.learners.relearn() for _ in range(5))
    _, fine = origin.learners.fold(None, heir, *last)
    (pattern,) = model.Fuser().fuse({"a": fine}, {"a": 1}).patterns
    assert pattern.measurements == pytest.approx(60 * 44, abs=30)


@pytest.mark.parametrize("restart", [False, True])
def test_a_discard_that_proves_to_be_older_gives_the_rest_back_once(restart):
    origin = cut_off_across_a_discard()
    for at, batches in (1e3, 0), (49.5, 10), (19.5, 40), (19.5, 40):
        if restart:
            origin.boot({"a": 1})
        hear_discard(origin, at)
        assert rows_on_the_map(origin) == pytest.approx(60 * batches, rel=0.03)


@pytest.mark.parametrize(
    ("first", "second", "batches"), [(5e3, 6e3, 40), (None, 6e3, 0), (5e3, None, 0)]
)
def test_only_a_steered_clock_dates_rows_across_a_reboot(first, second, batches, monkeypatch):
    monkeypatch.setattr(moments, "_booted_at", lambda: first)
    origin = cut_off_across_a_discard()
    monkeypatch.setattr(moments, "_booted_at", lambda: second)
    monkeypatch.setattr(moments, "_BOOT", "the next")
    origin.boot()
    hear_discard(origin, 19.5 - 1000)
    assert rows_on_the_map(origin) == pytest.approx(60 * batches, rel=0.03)


def test_an_old_disk_does_not_give_rows_back_twice():
    origin = cut_off_across_a_discard()
    backup = dict(origin.disk)
    hear_discard(origin, 19.5)
    rows = rows_on_the_map(origin)
    origin.disk = backup
    origin.boot()
    hear_discard(origin, 19.5)
    assert rows_on_the_map(origin) == pytest.approx(rows, rel=0.03)


def test_a_craft_in_reach_of_all_retains_a_minute_of_batches():
    origin = Origin()
    for number, batch in enumerate(batches(20)):
        origin.craft.real_now = 25 * number
        origin.save(batch)
    assert sum(bool(v) for k, v in origin.disk.items() if k.startswith("retained/")) == 3 + 1


def test_slow_folds_bring_the_checkpoint_forward(monkeypatch):
    monkeypatch.setattr(learners, "time", SimpleNamespace(thread_time=itertools.count().__next__))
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
