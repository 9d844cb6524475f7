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
from wakemap.batch import Batch, Disc, Watch
from wakemap.credentials import Bundle
from wakemap.lab.worlds import make_world
from wakemap.node import bodies
from wakemap.node.storage import batch_log
from wakemap.node.storage.batch_log import MOST_BATCHES, BatchLog
from wakemap.node.storage.store import Store
from wakemap.node.writing import learners
from wakemap.node.writing.learners import Learners
from wakemap.replication import Fold, home
from wakemap.roster import Roster

AREA = Area(width_m=4000, height_m=4000)
STREAM = 5 << 16


def batches(count):
    traffic = make_world("fields4", 3, AREA, 3).traffic([0], 1.7e9)
    return [next(traffic)[0][1] for _ in range(count)]


class Origin:
    """`Learners` on a disk that is a dict."""

    def __init__(self):
        self.disk, self.bodies, self.summaries = {}, (b"", b""), {}
        roster = Roster(1, ("a",))
        self.craft = SimpleNamespace(me=0, summaries=self.summaries, real_now=0.0, roster=roster)
        self.boot()

    def boot(self):
        alone = SimpleNamespace(news=lambda *_: (), after_save=lambda *_: None)
        alone.with_ids = lambda fine, _: fine
        self.learners = Learners(self.craft, dict(self.disk), self.disk.__setitem__, alone)
        self.piece = b""

    def save(self, batch, replies=True, is_guest=False, stream=STREAM):
        body, fine = self.bodies
        piece = None if is_guest else self.piece
        fold = Fold(stream, body, fine, piece, batch, None)
        folded = self.learners.fold(fold, self.craft.roster.generation(0))
        self.bodies, self.piece = folded[:2], self.piece if is_guest else folded.piece
        self.summaries[home(0)] = SimpleNamespace(body=folded.body)
        if replies:
            self.learners.after_save(batch)
        return folded.piece


def state(records, fine):
    return BatchLog(records, print).replay(fine).state()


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
    assert state(crashing.disk, fine) == state(steady.disk, fine)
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
        crashing.save(last)
        assert len(folds) == 21 + 1  # And the piece's.
        await restoring

    asyncio.run(scenario())
    assert crashing.bodies == steady.bodies
    fine = steady.bodies[1]
    assert state(crashing.disk, fine) == state(steady.disk, fine)


def test_a_batch_that_the_model_fails_on_is_not_counted_and_its_repeat_is_learned(monkeypatch):
    origin, traffic = Origin(), batches(40)
    for number, batch in enumerate(traffic):
        if number in (0, 20):
            with monkeypatch.context() as patch:
                patch.setattr(model.Learner, "fold", lambda *_: 1 / 0)
                fold = Fold(STREAM, *origin.bodies, origin.piece, batch, None)
                assert origin.learners.fold(fold, 0) is None
                assert not learners.can_learn(batch)
            assert learners.can_learn(batch)
        before = origin.bodies
        origin.save(batch)
        for old, new in zip(before, origin.bodies, strict=True):
            assert model.measurements(new) == model.measurements(old) + len(batch)
            assert model.patch(old, model.diff(old, new)) == new
    assert origin.learners.failures == 2
    assert model.Fuser().fuse({"a": origin.bodies[1]}).other < sum(map(len, traffic)) / 2


@pytest.mark.parametrize("is_guest", [False, True])
def test_so_is_one_that_it_fails_on_only_with_this_body(monkeypatch, is_guest):
    origin, fold, (*earlier, last) = Origin(), model.Learner.fold, batches(5)

    def faulty(learner, *more):
        fine = fold(learner, *more)
        return 1 / 0 if model.measurements(fine) > len(last) else fine

    for batch in earlier:
        origin.save(batch)
    monkeypatch.setattr(model.Learner, "fold", faulty)
    asked = Fold(STREAM, *origin.bodies, None if is_guest else origin.piece, last, None)
    assert learners.can_learn(last)
    assert [origin.learners.fold(asked, 0) for _ in range(2)] == [None, None]


def test_a_piece_holds_its_boots_own_feeds_and_a_guest_its_batch_alone():
    origin, fresh, traffic = Origin(), Origin(), batches(30)
    for batch in traffic[:10]:
        assert origin.save(batch) == origin.bodies[1]
    origin.boot()
    assert model.measurements(origin.save(traffic[10], is_guest=True)) == len(traffic[10])
    for batch in traffic[11:]:
        piece, alone = origin.save(batch), fresh.save(batch)
    assert model.measurements(piece) == model.measurements(alone)
    assert model.totals(piece).cells == pytest.approx(model.totals(alone).cells, rel=0.01)


@pytest.mark.parametrize("fate", ["", "boot", "lost disk"])
def test_a_head_that_is_mended_from_pieces_has_the_map_of_all_and_goes_on(fate):
    origin, traffic, pieces = Origin(), batches(41), []
    for some in traffic[:20], traffic[20:38]:
        origin.boot()
        pieces.append([origin.save(batch) for batch in some][-1])
    pieces += [origin.save(batch, is_guest=True) for batch in traffic[38:40]]
    whole, mended = origin.bodies[1], bodies.add(pieces)
    assert model.totals(mended).cells == pytest.approx(model.totals(whole).cells, rel=0.03)
    origin.bodies = mended, mended
    if fate == "lost disk":
        origin.disk.clear()
    if fate:
        origin.boot()
    origin.save(traffic[40])
    assert state(origin.disk, origin.bodies[1])
    for body in origin.bodies:
        assert model.measurements(body) == sum(map(len, traffic))
        assert len(model.Fuser().fuse({"a": body}).patterns) == 4


@pytest.mark.parametrize("seed", range(5))
def test_no_order_of_discards_boots_and_mends_keeps_an_old_row_or_takes_a_later_one(seed):
    origin, chance, pieces, generation = Origin(), random.Random(seed), [b""], 0
    saved = taken = 0
    for number in range(24):
        event = chance.choice(["", "boot", "mend", "discard"]) if number < 16 else ""
        if event == "discard" or number == 8:
            generation, taken = generation + 1, saved
            origin.craft.roster = Roster(2, ("a",), discards={"a": generation})
        elif event and pieces[-1]:
            if event == "mend":
                origin.bodies = (bodies.add(chance.sample(pieces, len(pieces))),) * 2
            origin.boot()
            pieces.append(b"")
        pieces[-1] = origin.save(Batch(**{k: np.array(v) for k, v in lane(number, 5.0).items()}))
        saved += 200
    for fine in origin.bodies[1], bodies.add(chance.sample(pieces, len(pieces))):
        fleet_map = model.Fuser().fuse({"a": fine}, {"a": generation}).during("all")
        assert (fleet_map.other, model.measurements(fine)) == (taken, saved)


@pytest.mark.parametrize("watched", [False, True])
def test_guests_weigh_in_a_mend_what_they_did_in_their_head(watched):
    """Fifty vessels, each reported every ten seconds."""
    origin, chance, vessel, pieces = Origin(), np.random.default_rng(1), np.arange(50), [b""]
    for scan in range(80):
        laps, x = np.divmod(120 * vessel + 40 * scan, 6000)
        t, y = np.full(50, 1.7e9 + 10 * scan), 3000 + 10.0 * (vessel % 10)
        vx, vy = chance.normal([[4], [0]], 0.2, (2, 50))
        watch = Watch(float(t[0]), 10.0, Disc(5000, 3000, 4000)) if watched else None
        batch = Batch(t, 2000.0 + x, y, vx, vy, vessel + 100 * laps, watch)
        if scan < 20:
            pieces[0] = origin.save(batch)
        else:
            pieces.append(origin.save(batch, is_guest=True))
    whole, mended = origin.bodies[1], bodies.add(pieces)
    assert model.totals(mended).cells[0] == pytest.approx(model.totals(whole).cells[0], rel=0.02)
    for body in whole, mended:
        (pattern,) = model.Fuser().fuse({"a": body}).during("all").patterns
        assert pattern.vessels == pytest.approx(50, rel=0.05)


def test_bodies_that_the_model_fails_to_add_stay_apart(monkeypatch):
    pieces = [Origin().save(batch) for batch in batches(2)]
    monkeypatch.setattr(model.Learner, "absorb", lambda *_: 1 / 0)
    with pytest.raises(ValueError, match="cannot be added"):
        bodies.add(pieces)


def test_a_retired_crafts_call_leaves_the_log_alone():
    origin, (first, second) = Origin(), batches(2)
    origin.save(first)
    disk, origin.bodies = dict(origin.disk), (b"", b"")
    origin.save(second, is_guest=True, stream=STREAM | 7)
    assert (origin.disk, model.measurements(origin.bodies[1])) == (disk, len(second))


@pytest.mark.parametrize("boots", [False, True])
def test_slow_folds_bring_the_checkpoint_forward_however_short_the_boots(monkeypatch, boots):
    slow = SimpleNamespace(thread_time=itertools.count().__next__, time=lambda: 0.0)
    monkeypatch.setattr(learners, "time", slow)
    origin = Origin()
    for batch in batches(20):
        if boots:
            origin.boot()
            asyncio.run(origin.learners.restore())
        origin.save(batch)
        assert sum(bool(v) for k, v in origin.disk.items() if k.startswith("model/")) <= 1 + 3


def test_a_log_that_is_ahead_of_the_head_is_replayed_up_to_it():
    steady, crashing, (first, second, third) = Origin(), Origin(), batches(3)
    for origin, its in ((steady, (first,)), (crashing, (first, second))):
        for batch in its:
            origin.save(batch)
    crashing.bodies = steady.bodies
    crashing.boot()
    asyncio.run(crashing.learners.restore())
    for origin in steady, crashing:
        origin.save(third)
    fine = steady.bodies[1]
    assert state(crashing.disk, fine) == state(steady.disk, fine)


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
    """Returns the receipt and the next place."""
    feed, number = place or (craft.feed(), 1)
    status, reply = craft.put(feed, number, rows)
    assert status == 200
    return reply, (feed, number + 1)


@pytest.mark.long
def test_kill_9_at_any_moment_leaves_the_state_of_no_crash(make_fleet):
    fleet, steady, chance = make_fleet(4, AREA), Origin(), random.Random(2)
    craft, place = Caller(fleet.running), None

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
        _, place = deliver(craft, columns(batch), place)
        crashing.join()
    fleet.kill(0)
    bundle = Bundle.load(fleet.folder / "bundles" / "craft-000")
    with Store(Path(fleet.running.craft[0].data), f"{bundle.fleet}/0") as store:
        fine = steady.bodies[1]
        assert state(store.records, fine) == state(steady.disk, fine)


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
