"""A discard takes all that its craft has measured until it hears, with what its feeds hold."""

import asyncio
import time
from contextlib import closing
from math import inf
from random import Random
from types import SimpleNamespace

import pytest
from calls import rows
from feeder.test_watching import AREA, HERE, ships
from msgspec import msgpack
from open_bugs import known, require

from wakemap import model
from wakemap.area import Area
from wakemap.batch import ONLY_COUNTED
from wakemap.client._arrays import older
from wakemap.feeder import ages, backlog
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.parcel import encoded
from wakemap.model.publish.body import rows as cells
from wakemap.node.host import kernel
from wakemap.node.writing import batches
from wakemap.node.writing.last_discard import LastDiscard
from wakemap.readers import Skipped
from wakemap.replication import provisioned
from wakemap.roster import Moment, Roster


class Machine:
    def __init__(self, monkeypatch):
        self.disk, self._patch = provisioned(), monkeypatch.setattr
        self.uptime_s, self.t = 100.0, 1.7e9
        self.craft = SimpleNamespace(me=0, ready=True, roster=Roster(1, ("a",)), summaries={})
        monkeypatch.setattr(kernel, "uptime", lambda: self.uptime_s)
        monkeypatch.setattr(time, "time", lambda: self.t)
        self.start()

    def reboot(self, by_wall_s):
        self._patch(kernel, "BOOT", kernel.BOOT + 1)
        self.t += by_wall_s
        self.start()

    def start(self, copied=False):
        self.craft.ready = not copied
        self.discard = LastDiscard(self.craft, dict(self.disk), self.disk.__setitem__, copied)
        self.discard.note()

    def hear(self, generation=1, by_command=False, moment=None, of="a"):
        moments = {of: moment} if moment else {}
        self.craft.roster = Roster(2, ("a", "b"), discards={of: generation}, discarded_at=moments)
        self.discard.note(by_command)

    def receive(self, body):
        self.discard.on_received(received := batches.receive(body, Area(), 200, self.uptime_s))
        return received

    def read(self, body, craft=0):
        self.discard.note()
        return self.discard.judge(craft, self.receive(body))

    def age_after(self, seconds):
        """The discard's, by what it leaves of a day's watch."""
        self.uptime_s += seconds
        watch = {"x": 0, "y": 0, "range_m": 5, "seconds": 86_400, "age_s": 0}
        return left_s if (left_s := self.read({"watch": watch}).watch.seconds) < 86_400 else inf

    def taken(self, *ages_s, craft=0, sensor_ahead_s=0):
        held = {"t": [self.t + sensor_ahead_s - age_s for age_s in ages_s], "age_s": [*ages_s]}
        batch = self.read(rows(len(ages_s), track=[1] * len(ages_s)) | held, craft)
        return (batch.track == ONLY_COUNTED).tolist()


@pytest.fixture
def machine(monkeypatch):
    return Machine(monkeypatch)


def test_each_discard_is_dated_as_it_is_heard_and_that_outlasts_a_restart(machine):
    assert machine.age_after(5) == inf
    for generation in 1, 2:
        machine.hear(generation)
        assert machine.age_after(5) == 5
        machine.start()
        assert machine.age_after(5) == 10


def test_one_that_a_craft_finds_in_its_bundle_is_heard_at_that_boot(machine):
    machine.craft.roster = Roster(2, ("a",), discards={"a": 1})
    machine.start()
    assert machine.age_after(5) == 5


@pytest.mark.parametrize(("by_wall_s", "age_s"), [(900, 900), (50, inf), (-1e9, inf)])
def test_after_a_reboot_the_wall_clock_dates_it_unless_that_has_gone_back(
    machine, by_wall_s, age_s
):
    machine.hear()
    machine.reboot(by_wall_s)
    assert machine.age_after(0) == age_s


@pytest.mark.parametrize("restarts", [0, 1])
def test_nor_is_it_news_to_a_craft_whose_disk_was_put_back(machine, restarts):
    machine.start(copied=True)
    for _ in range(restarts):
        machine.discard = LastDiscard(machine.craft, dict(machine.disk), machine.disk.__setitem__)
    machine.hear()
    machine.craft.ready = True
    assert machine.age_after(5) == inf
    machine.hear(2)
    assert machine.age_after(5) == 5


def test_the_command_itself_dates_it_while_the_craft_catches_up(machine):
    machine.start(copied=True)
    machine.hear(by_command=True)
    assert machine.age_after(5) == 5


def test_after_a_reboot_that_loses_the_time_the_sensor_dates_it(machine):
    machine.hear()
    heard_t = machine.t
    machine.reboot(by_wall_s=-1e9)
    held = rows(2) | {"t": [heard_t - 5, heard_t + 5], "age_s": [910, 900], "track": [1, 1]}
    batch = machine.read(held)
    assert batch.track.tolist() == [ONLY_COUNTED, 1]


@pytest.mark.parametrize("is_aboard", [True, False])
@pytest.mark.parametrize("later_rows", [0, 3])
def test_a_feeds_backlog_is_dated_though_no_clock_was_ever_right(
    machine, monkeypatch, tmp_path, is_aboard, later_rows
):
    """A feed on another machine has reached its craft once. Then both reboot."""
    boot, ahead_s = (ages.BOOT, 0) if is_aboard else (7, 5000)
    monkeypatch.setattr(time, "clock_gettime", lambda _: machine.uptime_s + ahead_s)

    def opened(boot):
        for module in ages, backlog:
            monkeypatch.setattr(module, "BOOT", boot)
        return closing(backlog.Backlog(tmp_path / "live-1.sqlite"))

    def record(spool, count):
        for _ in range(count):
            machine.uptime_s += 5
            row = machine.uptime_s, -4, 53.8, 1.0, 0.0, 367000000, True
            spool.spool(backlog.Entry(ages.stamp(), [row]))
            machine.uptime_s += 5

    def discarded(spool):
        lookout = Lookout(Area(), "x", None, Skipped())
        spool.plan(parcels := lookout.take(asyncio.run(spool.read()), [], True), [])
        bodies = [msgpack.decode(encoded(parcel.to_send())) for parcel in parcels]
        read = map(machine.read, bodies)
        return [track == ONLY_COUNTED for batch in read for track in batch.track]

    with opened(boot) as spool:
        if not is_aboard:
            record(spool, 1)
            assert discarded(spool) == [False]
        record(spool, 4)
        machine.hear()
        record(spool, later_rows)
    machine.uptime_s = 20.0
    machine.reboot(by_wall_s=-1e9)
    with opened(boot + 1) as spool:
        spool.resume()
        assert discarded(spool) == [True] * 4 + [False] * later_rows


@pytest.mark.parametrize("more", [{}, {"age_s": [0] * 3}, {"track": [1, 2, 3]}])
def test_a_batch_that_waited_for_its_fold_through_the_discard_is_taken(machine, more):
    waiting = machine.receive(rows(3, **more))
    machine.uptime_s += 1
    machine.hear(by_command=True)
    machine.uptime_s += 1
    later = machine.receive(rows(3, **more))
    machine.uptime_s += 9
    assert machine.discard.judge(0, waiting).track.tolist() == [ONLY_COUNTED] * 3
    assert machine.discard.judge(0, later) is later.batch


@pytest.mark.parametrize("copied", [True, False])
def test_a_disk_that_has_forgotten_it_goes_by_the_commands_date(machine, copied):
    machine.start(copied)
    machine.hear(moment=Moment("id", machine.t - 600, 0, confirmed=True))
    assert machine.taken(700, 500) == [True, False]
    assert machine.taken(700, 500, sensor_ahead_s=3600) == [False, False]


def test_a_date_from_a_clock_that_is_plainly_fast_takes_nothing(machine):
    machine.start(copied=True)
    machine.hear(moment=Moment("id", machine.t + 600, 0))
    machine.uptime_s, machine.t = machine.uptime_s + 700, machine.t + 700
    assert machine.taken(200) == [False]


def test_a_discard_of_release_0_6_0_is_dated_by_its_boot_or_its_time(machine):
    for moment in Moment(kernel.BOOT_NAME, None, 40), Moment("another", machine.t - 100, 40):
        machine.start(copied=True)
        machine.hear(moment=moment)
        assert machine.taken(70, 50) == [True, False]


def test_a_retired_crafts_call_is_judged_by_that_crafts_discard(machine):
    machine.hear(by_command=True)
    assert machine.taken(700, craft=1) == [False]
    machine.hear(moment=Moment("id", machine.t - 600, 0, confirmed=True), of="b")
    assert machine.taken(700, 500, craft=1) == [True, False]


@pytest.mark.parametrize("ahead_s", [0, -3600, 3600])
def test_a_clock_that_stood_still_while_off_takes_no_good_backlog(machine, ahead_s):
    machine.taken(0, sensor_ahead_s=ahead_s)
    machine.hear(by_command=True)
    machine.reboot(by_wall_s=200)  # Of 1,000 s.
    assert machine.taken(1100, 900, sensor_ahead_s=ahead_s + 800) == [True, False]


@pytest.mark.parametrize("seed", range(20))
def test_each_row_is_judged_against_the_last_command_whatever_comes_between(machine, seed):
    """Calls wait, overtake each other, and are sent again after reboots and lost disks."""
    random, waiting, generation, given_t = Random(seed), [], 0, -inf

    def send(times):
        ages = {"t": times, "age_s": [machine.t - t for t in times], "track": [1] * len(times)}
        return times, machine.receive(rows(len(times)) | ages)

    for _ in range(200):
        passed_s = random.randint(1, 20)
        machine.uptime_s, machine.t = machine.uptime_s + passed_s, machine.t + passed_s
        event = random.choices(["call", "fold", "discard", "reboot", "loss"], [8, 7, 2, 1, 1])[0]
        if event == "call":
            waiting.append(send([machine.t - random.randrange(300) - 0.5 for _ in range(5)]))
        elif event == "discard":
            generation, given_t = generation + 1, machine.t
            machine.hear(generation, True, Moment("id", given_t, 0, confirmed=True))
        elif event == "fold" and waiting:
            times, received = waiting.pop(random.randrange(len(waiting)))
            taken = machine.discard.judge(0, received).track == ONLY_COUNTED
            assert taken.tolist() == [t < given_t for t in times]
        elif event != "fold":
            machine.uptime_s = 10.0
            machine.reboot(by_wall_s=60)
            machine.start(copied=event == "loss")
            waiting = [send(times) for times, _ in waiting]


def test_the_later_rows_of_a_batch_without_tracks_are_learned_as_if_alone(machine):
    machine.hear(by_command=True)
    machine.uptime_s += 10
    body = rows(4, age_s=[20, 20, 0, 0], x=[100, 900, 5000, 9000])
    judged, alone = machine.read(body), machine.receive(body).batch[2:]
    bodies = [model.Learner().fold(batch) for batch in (judged, alone)]
    assert cells(bodies[0]).tolist() == cells(bodies[1]).tolist() != []
    assert model.measurements(bodies[0]) == 4


@known("no clock spans the reboot")
def test_a_backlog_goes_though_both_machines_lost_the_time_before_its_first_call(machine):
    machine.hear(by_command=True)
    machine.reboot(by_wall_s=-1e9)
    before, since_the_boot = machine.taken(900, 30)
    require(not since_the_boot)
    assert before


def test_an_administrators_fast_clock_takes_no_good_backlog_from_a_new_disk(machine):
    machine.start(copied=True)
    machine.hear(moment=Moment("id", machine.t - 300, 0, True, craft_t=machine.t - 600))
    assert machine.taken(700, 500) == [True, False]


def test_a_clock_that_stood_still_takes_no_good_backlog_of_a_sensor_that_had_not_called(machine):
    machine.hear(by_command=True)
    machine.reboot(by_wall_s=900)  # Of 1,500 s.
    assert machine.taken(1530, 1470, sensor_ahead_s=600) == [True, False]


@pytest.mark.parametrize(("held_s", "is_taken"), [(0, False), (7200, True)])
def test_a_replays_backlog_is_dated_by_how_long_it_has_waited(machine, held_s, is_taken):
    lookout, began_s, parcels = Lookout(AREA, "x", None, Skipped()), ages.uptime_s() - 20, []
    for s in range(20):
        entry = backlog.Entry((0, 0, 0), ships(60 * s), HERE, 0.0)
        parcels += lookout.take([(began_s + s, entry)], [], False)
    body = older(msgpack.decode(encoded(parcels[-1].to_send())), held_s)
    assert "age_s" not in body
    machine.hear(by_command=True)
    batch = machine.discard.judge(0, batches.receive(body, AREA, 200, machine.uptime_s + 3600))
    assert {*(batch.track == ONLY_COUNTED)} == {is_taken}
    assert (batch.watch.seconds == 0) == is_taken


def test_one_command_under_a_second_number_keeps_its_date(machine):
    late = Moment("id", machine.t, 0)
    machine.hear(1, moment=late)
    assert machine.age_after(50) == 50
    machine.hear(2, moment=late)
    assert machine.age_after(5) == 55
