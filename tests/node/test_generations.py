"""A row is learned only on proof that it came after its craft's last discard."""

from dataclasses import replace
from itertools import product
from types import SimpleNamespace

import pytest
from calls import rows
from msgspec import structs

from wakemap import model
from wakemap.area import Area
from wakemap.batch import ONLY_COUNTED
from wakemap.client import later_generation
from wakemap.model.publish.body import rows as cells
from wakemap.node.reading.tokens import Tokens
from wakemap.node.writing import batches
from wakemap.node.writing.generations import Generations, Hearing
from wakemap.node.writing.received import Known
from wakemap.replication import Fold, joined
from wakemap.roster import Confirmation, Roster

TOKENS = Tokens(b"secret")
WATCH = {"x": 1200, "y": 31000, "range_m": 9000, "seconds": 100}


class Machine:
    """Craft 0. Its bodies are only their generations."""

    def __init__(self):
        self.t, self.error_s, self.discards, self.bodies = 1.7e9, 0, {}, {}
        self.hearing, self.on_cards = Hearing(), {}
        self.boot()

    def boot(self, error_s=0, forgets=False):
        self.booted_t, self.error_s = self.t, error_s
        if forgets:
            self.bodies, self.hearing = {}, Hearing()
        roster = Roster(1, ("a", "b"), discards={} if forgets else dict(self.discards))
        self.craft = SimpleNamespace(me=0, ready=False, roster=roster, in_doubt=forgets)
        self.craft.may_have_forgotten = False
        self.craft.heard_by = lambda craft: self.on_cards.get(craft, 0)
        self.generations = Generations(
            self.craft,
            int,
            lambda: self.t - self.booted_t,
            self.hearing,
            lambda: self.t + self.error_s,
        )
        self.craft.ready, self.craft.in_doubt = True, False

    def give(self, name="a"):
        self.discards[name] = Roster(1, (), discards=self.discards).next_generation(self.t)

    def hear(self, by_command=False):
        self.craft.roster = Roster(2, ("a", "b"), discards=dict(self.discards))
        self.generations.note(by_command)

    def discard(self, name="a"):
        self.give(name)
        self.hear(by_command=True)

    def reply(self):
        return TOKENS.generation_text(self.generations.known())

    def receive(self, body):
        received = batches.receive(body, Area(), 200, self.t - self.booted_t, TOKENS.known)
        object.__setattr__(received.batch, "arrived_t", self.t + self.error_s)
        return received

    def fold(self, received, craft=0):
        fold = Fold(joined(craft, 1, 1), b"", self.bodies.get(craft, 0), b"", received, None)
        if not (judged := self.generations.judge(fold)):
            return None
        fold, self.bodies[craft] = judged
        return fold.rows

    def taken(self, *ages_s, craft=0, sensors_error_s=0, **more):
        t = [self.t + sensors_error_s - age_s for age_s in ages_s]
        body = rows(len(t), t=t, age_s=[*ages_s], track=[1] * len(t)) | more
        if (batch := self.fold(self.receive(body), craft)) is None:
            return "refused"
        is_stale = self.bodies[craft] < self.discards.get("ab"[craft], 0)
        return ((batch.track == ONLY_COUNTED) | is_stale).tolist()


@pytest.fixture
def machine():
    return Machine()


@pytest.mark.parametrize("states", [True, False])
@pytest.mark.parametrize("error_s", [0, 3600, -1e9])
def test_within_the_boot_that_heard_it_ages_tell_whatever_the_clocks_say(machine, states, error_s):
    machine.boot(error_s)
    machine.t += 100
    stated = {"generation": machine.reply()} if states else {}
    machine.discard()
    machine.t += 10
    assert machine.taken(500, 11, 9, sensors_error_s=error_s, **stated) == [True, True, False]


@pytest.mark.parametrize("error_s", [0, 3600, -1e9])
def test_after_a_reboot_the_stated_generation_tells_with_no_clock(machine, error_s):
    before = machine.reply()
    machine.discard()
    after = machine.reply()
    machine.t += 1000
    machine.boot(error_s)
    machine.t += 50
    assert machine.taken(2000, 60, generation=before) == [True, True]
    assert machine.taken(2000, 60, generation=after) == [False, False]


def test_a_sensor_that_has_lost_its_rows_ages_says_that_they_may_be_old(machine):
    before = machine.reply()
    machine.discard()
    machine.t += 1000
    assert machine.taken(30, generation=before, waited_s=1e9) == [True]


@pytest.mark.parametrize("more", [{}, {"age_s": [0] * 3}, {"track": [1, 2, 3]}])
def test_a_batch_that_waited_for_its_fold_through_the_discard_is_taken(machine, more):
    waiting = machine.receive(rows(3, **more))
    machine.t += 1
    machine.discard()
    machine.t += 1
    later = machine.receive(rows(3, **more))
    assert machine.fold(waiting).track.tolist() == [ONLY_COUNTED] * 3
    assert machine.fold(later) is later.batch


def test_a_batch_teaches_a_craft_that_has_forgotten_so_its_rows_outlast_the_return(machine):
    before = machine.reply()
    machine.discard()
    after = machine.reply()
    machine.t += 1000
    machine.boot(forgets=True)
    assert later_generation(after, machine.reply()) == after
    assert machine.taken(500, generation=after) == [False]
    assert machine.taken(1500, generation=before) == [True]
    assert machine.reply() == after


def test_a_stand_in_takes_what_another_craft_has_told_as_proof(machine):
    early = TOKENS.generation_text(Known(int(machine.t) - 5, 1, int(machine.t) - 5))
    machine.discard()
    late = TOKENS.generation_text(Known(machine.discards["a"], 1, 0))
    machine.t += 1000
    machine.boot()
    assert [machine.taken(500, generation=its) for its in (early, late)] == [[True], [False]]


def test_a_generation_that_is_not_this_fleets_teaches_nothing_and_is_named(machine):
    for text in Tokens(b"other").generation_text(Known(9, 0, 9)), "9", "9.é", "":
        received = machine.receive(body := rows(generation=text))
        assert machine.fold(received) is received.batch and machine.bodies[0] == 0
        assert batches.remarks(body, received)["ignored"] == ["generation"]


@pytest.mark.parametrize("sensors_error_s", [0, 2, -1e9])
def test_without_one_a_backlog_from_before_the_boot_is_dated_by_clocks_that_agree(
    machine, sensors_error_s
):
    machine.discard()
    machine.t += 600
    machine.boot()
    assert machine.taken(601, 598, sensors_error_s=sensors_error_s) == [True, False]


ERRORS_S = [0, -1e9, -400, 400, 3600]


@pytest.mark.parametrize(("then_s", "now_s", "sensors_s"), [*product(ERRORS_S, repeat=3)])
def test_no_wrong_clock_lets_a_bad_backlog_escape_but_one_that_has_leapt(then_s, now_s, sensors_s):
    """The craft's clock at the discard and after a reboot, and the sensor's."""
    (machine := Machine()).boot(then_s)
    machine.discard()
    machine.t += 600
    machine.boot(now_s)
    bad, good = (machine.taken(age_s, sensors_error_s=sensors_s) for age_s in (610, 590))
    has_leapt = now_s > max(then_s, 0) and sensors_s not in (0, -400)
    assert (bad == [False]) == has_leapt
    assert good != [True] or 0 not in (now_s, sensors_s, now_s - then_s)
    received = machine.receive(rows(1, age_s=[610]))
    assert machine.generations.date(0, received).is_assumed


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0", "0.8.0"])
def test_an_earlier_releases_discard_takes_its_backlog_if_the_roster_dates_it(machine, release):
    t = machine.t - 600
    moments = {
        "0.6.0": ["boot", t - 40, 40.0],
        "0.7.0": ["id", None, 0],
        "0.8.0": ["id", t, 0, True],
    }
    machine.craft.ready = False
    machine.craft.roster = Roster(
        2, ("a",), discards={"a": 1}, discarded_at={"a": moments[release]}
    )
    assert machine.taken(601, 598) == [release != "0.7.0", False]


@pytest.mark.parametrize("release", ["0.8.0", "today"])
def test_a_repeat_is_taken_if_its_craft_confirmed_that_call(machine, release):
    roster = Roster(2, ("a",), discards={"a": 1})
    if release == "today":
        named = {"confirmations": {"a": Confirmation(1, ((5, 1, 2),))}}
    else:
        named = {"discarded_at": {"a": ["id", machine.t, 0, True, None, 3, [[5, 1, 2]], False]}}
    machine.craft.roster = structs.replace(roster, **named)
    machine.generations.note()
    machine.t += 10
    received = machine.receive(rows(1, track=[1]))
    calls = (5, 1, 1), (5, 1, 2), (5, 1, 3), (5, 2, 1), (6, 1, 1)
    tracks = [machine.fold(replace(received, call=call)).track[0] for call in calls]
    assert [track == ONLY_COUNTED for track in tracks] == [True, True, False, False, False]


def test_with_neither_a_generation_nor_a_clock_only_a_backlog_is_refused(machine):
    machine.discard()
    machine.t += 600
    machine.boot(-1e9)
    machine.t += 10
    verdicts = [machine.taken(age_s, sensors_error_s=-1e9) for age_s in (900, 300, 5)]
    assert verdicts == ["refused", "refused", [False]]


def test_a_date_is_assumed_only_where_nothing_proves_it(machine):
    def is_assumed(**more):
        return machine.generations.date(0, machine.receive(rows(1, **more))).is_assumed

    assert not is_assumed()
    machine.discard()
    machine.t += 10
    proofs = {"generation": machine.reply()}, {"age_s": [0]}, {"age_s": [20]}, {"waited_s": 1}
    assert is_assumed() and not any(is_assumed(**proof) for proof in proofs)


def test_a_late_discard_takes_all_until_its_craft_hears(machine):
    machine.give()
    machine.t += 60
    machine.hear()
    machine.t += 10
    assert machine.taken(100, 40, 5) == [True, True, False]


@pytest.mark.parametrize("by_command", [True, False])
def test_one_that_comes_while_a_craft_catches_up_is_news_only_from_the_command(machine, by_command):
    machine.give()
    machine.t += 600
    machine.craft.ready = False
    machine.hear(by_command)
    assert machine.taken(700, 500) == [True, by_command]


def test_one_that_returns_to_a_restored_craft_is_no_news_but_a_new_command_is(machine):
    machine.discard()
    machine.t += 600
    machine.boot(forgets=True)
    machine.t += 10
    machine.hear()
    assert machine.taken(700, 500) == [True, False]
    machine.error_s = 3600
    machine.discard()
    machine.t += 10
    assert machine.taken(11, 9, sensors_error_s=3600) == [True, False]


def test_a_retired_crafts_calls_are_learned_if_its_card_says_that_it_had_heard(machine):
    machine.discard("b")
    machine.t += 100
    assert machine.taken(0, craft=1) == [True]
    assert machine.generations.date(1, machine.receive(rows(1, age_s=[0]))).is_assumed
    machine.on_cards[1] = machine.discards["b"]
    assert machine.taken(150, 50, craft=1) == [True, False]


def test_a_retired_crafts_calls_are_learned_once_any_shows_that_it_had_heard(machine):
    machine.discard("b")
    machine.t += 100
    assert machine.taken(0, craft=1) == [True]
    heard = TOKENS.generation_text(Known(machine.discards["b"], 1, machine.discards["b"]))
    assert machine.taken(0, craft=1, generation=heard) == [False]
    assert machine.taken(150, 50, craft=1) == [True, False]
    assert machine.taken(150) == [False]


@pytest.mark.parametrize(("waited_s", "is_taken"), [(5, False), (20, True)])
def test_rows_without_ages_are_as_old_as_their_batch_has_waited(machine, waited_s, is_taken):
    machine.discard()
    machine.t += 10
    batch = machine.fold(machine.receive(rows(track=[1] * 3, watch=WATCH, waited_s=waited_s)))
    assert {*(batch.track == ONLY_COUNTED)} == {is_taken}
    assert (batch.watch.seconds == 0) == is_taken


def test_time_that_was_watched_before_a_discard_goes_with_its_rows(machine):
    body = rows(age_s=[12, 8, 4], track=[1, 2, 3], watch=WATCH | {"seconds": 10, "age_s": 3})
    batch = (received := machine.receive(body)).since(9)
    assert (batch.track.tolist(), batch.watch.seconds) == ([ONLY_COUNTED, 2, 3], 6)
    assert received.since(1).watch.seconds == 0


def test_the_later_rows_of_a_batch_without_tracks_are_learned_as_if_alone(machine):
    machine.discard()
    machine.t += 10
    received = machine.receive(rows(4, age_s=[20, 20, 0, 0], x=[100, 900, 5000, 9000]))
    bodies = [model.Learner().fold(its) for its in (machine.fold(received), received.batch[2:])]
    assert cells(bodies[0]).tolist() == cells(bodies[1]).tolist() != []
    assert model.measurements(bodies[0]) == 4


def test_a_fast_clock_cannot_pass_a_call_that_came_before_a_bad_disk_s_craft_heard(machine):
    """The call waits for its turn, and a late discard comes meanwhile."""
    machine.boot(error_s=3600, forgets=True)
    machine.t += 1
    received = machine.receive(rows(1, track=[1]))
    machine.t += 2
    machine.give()
    machine.hear()
    assert machine.fold(received) is None


def test_a_batch_tells_a_stand_in_of_its_own_crafts_discard(machine):
    body = rows(2, age_s=[50, 5], track=[1, 1], generation=machine.reply())
    machine.t += 100
    received = replace(machine.receive(body), measured_for=Known(craft=1, generation=1 << 30))
    assert machine.fold(received).track.tolist() == [ONLY_COUNTED] * 2
    machine.t += 10
    assert machine.fold(replace(received, uptime_s=110)).track.tolist() == [ONLY_COUNTED, 1]
    assert machine.bodies[0] == 0
