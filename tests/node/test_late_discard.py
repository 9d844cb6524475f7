"""A discard that a craft hears of late takes the rows from before the command, and no others."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
import scenes
from msgspec import msgpack
from numpy.random import default_rng
from sizes import FULL

from wakemap import model
from wakemap.batch import Batch
from wakemap.node import moments, retained
from wakemap.node.learners import Learners
from wakemap.node.retained import Delayed
from wakemap.node.storage.batch_log import BatchLog, Packed
from wakemap.replication import Absorbed
from wakemap.roster import Roster

OLD, YOUNG = 5 << 16, 6 << 16
BAD, GOOD = scenes.lane((1, 3), (19, 3)), scenes.lane((1, 9), (19, 9))
ROWS = 60


def batch(lane, second, rows=ROWS):
    z, tracks = lane(default_rng(1), second), np.arange(ROWS) + ROWS * (lane is BAD)
    return Batch(np.full(ROWS, 1.7e9 + second), *z.T, tracks)[:rows]


class Origin:
    """`Learners` on a disk that is a dict. A batch takes a second, and is published at once."""

    def __init__(self):
        self.disk, self.summaries = {}, {}
        self.craft = SimpleNamespace(me=0, summaries=self.summaries, real_now=0.0)
        self.craft.roster = Roster(1, ("a",))
        self.boot()

    def boot(self):
        self.disk = {key: value for key, value in self.disk.items() if value}
        alone = SimpleNamespace(news=lambda *_: (), after_save=lambda *_: None)
        self.learners = Learners(self.craft, dict(self.disk), self.disk.__setitem__, alone)

    def fold(self, rows, stream, absorbs=()):
        old = self.summaries.get(stream) or SimpleNamespace(body=b"", fine=b"", absorbed=Absorbed())
        fines = {key: self.summaries[key].fine for key in absorbs}
        if folded := self.learners.fold(rows, stream, old.body, old.fine, fines):
            absorbed = old.absorbed
            for key in absorbs:
                absorbed |= self.summaries[key].absorbed | Absorbed(listed=((key, 1),))
            new = SimpleNamespace(key=stream, absorbed=absorbed, **folded._asdict())
            self.summaries[stream] = new
            for key in absorbs:
                del self.summaries[key]

    def save(self, lane, batches, stream=OLD, absorbs=(), rows=ROWS):
        for _ in range(batches):
            self.craft.real_now = int(self.craft.real_now) + 1
            self.fold(batch(lane, self.craft.real_now, rows), stream, absorbs)

    def hear(self, at, generation=1, dated=True):
        self.craft.roster = Roster(2, ("a",), discards={"a": generation})
        self.craft.discarded_at, self.craft.discard_is_dated = at, dated

    def wait(self, span_s):
        for _ in range(round(10 * span_s)):
            self.craft.real_now += 0.1
            for stream in self.learners.relearn():
                self.fold(None, stream)

    def on_the_map(self, lag=0.1):
        """In batches, by the fine bodies. While batches flow, the coarse ones may lag."""
        found = []
        for kind in ("fine", "body"):
            bodies = {str(key): getattr(its, kind) for key, its in self.summaries.items()}
            generations = dict.fromkeys(bodies, self.craft.roster.generation(0))
            patterns = model.Fuser().fuse(bodies, generations).patterns
            assert all(pattern.extent[1] > 8000 for pattern in patterns)
            found.append(sum(pattern.measurements for pattern in patterns) / ROWS)
        assert found[1] == pytest.approx(found[0], rel=lag)
        return pytest.approx(found[0], abs=1 / 3)

    def counted(self):
        return sum(model.measurements(summary.body) for summary in self.summaries.values()) / ROWS


@pytest.fixture
def origin():
    """It has saved 20 batches before the command, which was at 20.5 s, and 40 after it."""
    origin = Origin()
    origin.save(BAD, 20)
    origin.save(GOOD, 40)
    return origin


@pytest.mark.parametrize("batches", [0, 5])
def test_the_later_rows_come_back_with_or_without_more_batches(origin, batches):
    origin.hear(20.5)
    for _ in range(batches):
        origin.save(GOOD, 1)
        origin.wait(0.2)
    origin.wait(0 if batches else 3)
    mapped = origin.on_the_map() if batches else origin.on_the_map(lag=0.03)
    assert (mapped, origin.counted()) == (40 + batches, 60 + batches)
    fine = origin.summaries[OLD].fine
    assert model.totals(fine).cells[0] == pytest.approx(model.measurements(fine), rel=0.011)
    assert BatchLog.found(origin.disk, print)[OLD].replay(fine)


@pytest.mark.parametrize("before", [0, 30])
def test_it_takes_the_rows_from_before_the_command_and_no_others(before):
    origin = Origin()
    origin.save(BAD, before)
    origin.save(GOOD, 100)
    origin.hear(before + 0.5)
    for _ in range(2):
        origin.wait(0.5)
        origin.save(GOOD, 1)
    assert (origin.on_the_map(lag=0.03), origin.counted()) == (102, before + 102)


def test_the_batch_that_was_in_flight_as_the_discard_came_is_given_back_too(origin):
    published = origin.summaries[OLD]
    origin.save(GOOD, 1)
    origin.summaries[OLD], in_flight = published, origin.summaries[OLD]
    origin.hear(20.5)
    for _ in range(5):
        origin.learners.relearn()
    assert origin.learners.fold(None, OLD, in_flight.body, in_flight.fine) is None
    origin.summaries[OLD] = in_flight
    origin.wait(3)
    assert origin.on_the_map() == 41


def test_a_learner_that_gave_way_to_three_later_streams_costs_no_row(origin):
    *earlier, heir = OLD, YOUNG, 7 << 16, 8 << 16
    for stream in (*earlier[1:], heir):
        origin.save(GOOD, 1, stream)
    origin.boot()
    origin.hear(20.5)
    origin.save(GOOD, 1, heir, earlier)
    origin.wait(3)
    assert origin.on_the_map() == 44


def test_they_are_kept_however_long_the_command_takes_to_be_finished(origin):
    origin.wait(100)
    origin.save(GOOD, 1)
    origin.hear(20.5)
    origin.wait(3)
    assert origin.on_the_map() == 41


@pytest.mark.parametrize("after_s", [None, 0.1, 3])
def test_they_outlast_a_restart(origin, after_s):
    if after_s:
        origin.hear(20.5)
        origin.wait(after_s)
    origin.boot()
    origin.hear(origin.craft.real_now if after_s else 20.5)
    origin.wait(3)
    assert origin.on_the_map() == 40


def test_those_of_an_earlier_stream_come_back_without_a_batch(origin):
    origin.save(GOOD, 30, YOUNG)
    origin.hear(20.5)
    origin.wait(3)
    assert origin.on_the_map() == 70
    origin.save(GOOD, 1, YOUNG, absorbs=[OLD])
    assert (origin.on_the_map(), origin.counted()) == (71, 91)


@pytest.mark.parametrize("when", ["before it hears", "as it relearns", "after a restart"])
def test_a_stream_that_is_absorbed_brings_its_own(origin, when):
    origin.save(GOOD, 10, YOUNG)
    if when != "before it hears":
        origin.hear(20.5)
        origin.wait(0.1)
    if when == "after a restart":
        origin.wait(0.5)
        origin.fold(None, YOUNG)
        origin.boot()
    origin.save(GOOD, 1, YOUNG, absorbs=[OLD])
    origin.hear(20.5)
    origin.wait(3)
    assert (origin.on_the_map(), origin.counted()) == (51, 71)


@pytest.mark.parametrize("stream", [OLD, YOUNG])
def test_an_old_disk_gives_none_back_twice(origin, stream):
    backup = dict(origin.disk)
    origin.hear(20.5)
    origin.wait(3)
    origin.disk = backup
    origin.boot()
    origin.save(GOOD, 70, stream)
    origin.save(GOOD, 1, stream, absorbs=[OLD] * (stream == YOUNG))
    origin.wait(3)
    assert origin.on_the_map() == 111


def test_a_batch_that_was_never_saved_does_not_come_back(origin):
    saved = dict(origin.summaries)
    origin.save(GOOD, 1)
    origin.summaries.update(saved)
    origin.boot()
    origin.save(GOOD, 1)
    origin.hear(20.5)
    origin.wait(3)
    assert (origin.on_the_map(), origin.counted()) == (41, 61)


@pytest.mark.parametrize("after_s", [0.1, 3])
def test_a_second_discard_may_come_at_any_time(origin, after_s):
    origin.hear(20.5)
    origin.wait(after_s)
    origin.hear(35.5, generation=2)
    origin.wait(3)
    assert (origin.on_the_map(), origin.counted()) == (25, 60)


@pytest.mark.parametrize("saved", [True, False])
@pytest.mark.parametrize("batches", [0, 1])
def test_a_second_discard_may_come_while_the_first_amendment_is_in_flight(origin, saved, batches):
    published = origin.summaries[OLD]
    origin.hear(20.5)
    while origin.summaries[OLD] is published:
        origin.wait(0.1)
    origin.summaries[OLD], in_flight = published, origin.summaries[OLD]
    origin.hear(35.5, generation=2)
    for _ in range(5):
        origin.learners.relearn()
    origin.summaries[OLD] = in_flight if saved else published
    origin.save(GOOD, batches)
    origin.wait(5)
    assert (origin.on_the_map(), origin.counted()) == (25 + batches, 60 + batches)


def test_without_a_date_it_takes_all_rows_from_before_it_was_heard(origin):
    origin.hear(60)
    origin.save(GOOD, 20)
    assert origin.on_the_map() == 20


@pytest.mark.parametrize(
    ("first", "second", "batches"), [(5e3, 6e3, 40), (None, 6e3, 0), (5e3, None, 0)]
)
def test_only_a_steered_clock_dates_rows_across_a_reboot(first, second, batches, monkeypatch):
    monkeypatch.setattr(moments, "_booted_at", lambda: first)
    origin = Origin()
    origin.save(BAD, 20)
    origin.save(GOOD, 40)
    monkeypatch.setattr(moments, "_booted_at", lambda: second)
    monkeypatch.setattr(moments, "_BOOT", "the next")
    origin.boot()
    origin.hear(20.5 - 1000)
    origin.wait(3)
    assert origin.on_the_map() == batches


@pytest.mark.parametrize("meanwhile", ["nothing", "batches", "a restart", "an heir"])
def test_a_date_that_comes_after_the_discard_was_heeded_brings_the_rest_back(origin, meanwhile):
    good = 40
    for stream, at in zip((YOUNG, 7 << 16, 8 << 16), (60, 50.5, 20.5), strict=True):
        origin.hear(at)
        origin.wait(3)
        if meanwhile == "an heir":
            origin.save(GOOD, 1, stream, list(origin.summaries))
        elif meanwhile != "nothing":
            origin.save(GOOD, 1)
        if meanwhile == "a restart":
            origin.boot()
        good += meanwhile != "nothing"
    assert (origin.on_the_map(), origin.counted()) == (good, 20 + good)


def test_an_old_disk_does_not_follow_an_earlier_date_twice(origin):
    origin.hear(50.5)
    origin.wait(3)
    backup = dict(origin.disk)
    origin.hear(20.5)
    origin.wait(3)
    origin.disk = backup
    origin.boot()
    origin.wait(3)
    origin.save(GOOD, 1)
    assert origin.on_the_map() == 41


def test_a_date_that_comes_while_the_heeding_fold_is_in_flight_doubles_nothing(origin):
    origin.hear(50.5)
    published = origin.summaries[OLD]
    origin.save(GOOD, 1)
    origin.summaries[OLD], in_flight = published, origin.summaries[OLD]
    origin.hear(20.5)
    for _ in range(5):
        origin.learners.relearn()
    origin.summaries[OLD] = in_flight
    origin.save(GOOD, 1)
    origin.wait(3)
    assert origin.on_the_map() == 42


def test_the_limit_is_in_rows_however_small_the_batches(monkeypatch):
    monkeypatch.setattr(retained, "MOST_ROWS", 40 * ROWS)
    origin = Origin()
    origin.save(BAD, 95, rows=12)
    origin.save(GOOD, 200, rows=12)
    assert sum(bool(v) for k, v in origin.disk.items() if k.startswith("retained/")) < 20
    origin.hear(95.5)
    origin.wait(3)
    assert origin.on_the_map() == 40


def test_the_rows_that_the_last_release_retained_come_back_too(origin):
    origin.disk = {k: v for k, v in origin.disk.items() if not k.startswith("retained/")}
    origin.disk["retained/debt"] = msgpack.encode((0, 1 << 62, 1 << 62))
    for second in range(1, 61):
        rows = Packed.of(batch(GOOD if second > 20 else BAD, second))
        kept = second, moments.moment(second), 0, OLD, ROWS * (second - 1), rows
        origin.disk[f"retained/{second}"] = msgpack.encode(kept)
    for _ in range(2):
        origin.boot()
    origin.hear(20.5)
    origin.wait(3)
    assert origin.on_the_map() == 40


@pytest.mark.parametrize("seed", range(30 if FULL else 3))
def test_no_order_of_restarts_old_disks_and_new_streams_doubles_a_row_or_spares_a_bad_one(seed):
    origin, random, stream, good, backups, old_disks = Origin(), Random(seed), OLD, 0, [], seed % 2
    origin.save(BAD, 20)
    for step in range(30):
        if step == seed % 20:
            origin.hear(origin.craft.real_now if seed % 3 else 20.5)
        if step == seed % 20 + 9:
            origin.hear(20.5)
        match random.randrange(6):
            case 0:
                origin.boot()
            case 1 if old_disks:
                backups.append(dict(origin.disk))
                origin.disk = dict(random.choice(backups))
                origin.boot()
            case 2:
                stream += 1 << 16
            case 3:
                origin.wait(random.choice([0.1, 2]))
            case _:
                earlier = [
                    key for key in origin.summaries if key < stream and random.random() < 0.5
                ]
                origin.save(GOOD, 1, stream, earlier)
                origin.save(GOOD, 9, stream)
                good += 10
    origin.wait(10)
    assert origin.counted() == 20 + good
    if old_disks:
        assert origin.on_the_map().expected < good + 0.4
    else:
        assert origin.on_the_map() == good


@pytest.mark.xfail(reason="with --late: its keepers have only sums", strict=True)
def test_the_later_rows_outlast_a_lost_disk(origin):
    origin.disk = {}
    origin.boot()
    origin.hear(20.5)
    origin.wait(3)
    assert origin.on_the_map() == 40


def held(lane, read_at, rows=ROWS):
    return Delayed(**batch(lane, read_at, rows).columns(), read_at=np.full(rows, read_at))


@pytest.mark.parametrize("rows", [12, ROWS])
@pytest.mark.parametrize("hears", ["first", "midway", "last"])
def test_a_discard_takes_the_rows_that_a_feed_still_held(hears, rows):
    """Beside a second feed, which has no backlog."""
    origin = Origin()
    origin.craft.real_now = 100
    for second in range(60):
        if second == {"first": 0, "midway": 10, "last": 59}[hears]:
            origin.hear(19.5)
        origin.fold(held(BAD if second < 20 else GOOD, second, rows), OLD)
        origin.save(GOOD, 1)
    origin.wait(3)
    assert origin.counted() == pytest.approx(60 + rows)
    assert origin.on_the_map() == 60 + 40 * rows / ROWS


def test_a_batch_that_spans_the_command_is_parted():
    origin = Origin()
    origin.hear(-1)
    for second in range(20):
        bad, good = held(BAD, second - 30).columns(), held(GOOD, second).columns()
        origin.fold(Delayed(**{name: np.r_[bad[name], good[name]] for name in bad}), OLD)
    assert (origin.on_the_map(), origin.counted()) == (20, 40)


@pytest.mark.parametrize("what", ["restart", "reboot", "lost disk"])
def test_an_old_discard_takes_no_backlog_of_a_later_power_cut(origin, what, monkeypatch):
    monkeypatch.setattr(moments, "_booted_at", lambda: None)
    origin.hear(20.5)
    origin.wait(3)
    if what == "reboot":
        monkeypatch.setattr(moments, "_BOOT", "the next")
    if what == "lost disk":
        origin.disk = {}
    origin.craft.real_now = 100
    origin.boot()
    origin.hear(100, dated=False)
    for second in range(70, 90):
        origin.fold(held(GOOD, second), OLD)
    assert origin.on_the_map() == 60


def test_a_discard_that_nothing_has_dated_takes_no_backlog():
    origin = Origin()
    origin.save(BAD, 20)
    origin.craft.real_now = 100
    origin.hear(100, dated=False)
    for second in range(70, 90):
        origin.fold(held(GOOD, second), OLD)
    origin.hear(20.5)
    origin.fold(held(BAD, 15), OLD)
    assert (origin.on_the_map(), origin.counted()) == (20, 41)


@pytest.mark.xfail(reason="without a date, a bad backlog looks like a good one", strict=True)
def test_a_discard_that_nothing_has_dated_takes_a_bad_backlog():
    origin = Origin()
    origin.craft.real_now = 100
    origin.hear(100, dated=False)
    for second in range(20):
        origin.fold(held(BAD, second), OLD)
    assert origin.on_the_map() == 0
