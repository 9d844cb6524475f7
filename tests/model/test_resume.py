"""A learner's state is exact, and a body alone is enough to go on from."""

import learner_fuzz
import msgspec
import numpy as np
import pytest
from scenes import START_T, Fleet, clutter, field, fuse, lane, wanderers
from sizes import FULL

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.learn import tracks
from wakemap.model.publish import body as bodies
from wakemap.model.publish import statistics


def story(named):
    """Batches and hints in which pieces are born, atoms are let go of, and all is discarded."""
    flows = [lane((1, 8), (9, 9), (19, 3), vessels=25), field(60, vessels=20), wanderers(5)]
    for step in range(60):
        z = np.vstack(
            [
                flow(np.random.default_rng([k, step // 20]), 3 * step)
                for k, flow in enumerate([*flows, wanderers(5, 0), clutter(20)])
            ]
        )
        z += np.random.default_rng(step).normal(0, (5, 5, 0.15, 0.15), z.shape)
        ids = np.arange(len(z)) + 100 * np.where(np.arange(len(z)) < 55, step // 20, step)
        batch = Batch(np.full(len(z), START_T + 3 * step), *z.T, ids if named else None)
        yield batch, model.Hint(bytes([step]) * 10, step // 50, ((2, step // 15),))


@pytest.mark.parametrize("named", [True, False])
def test_a_learner_restored_at_any_cut_gives_the_same_bytes(named, monkeypatch):
    monkeypatch.setattr(tracks, "MAX_ATOMS", 100)
    steady, state = model.Learner(), model.Learner().state()
    for batch, hint in story(named):
        restored = model.Learner.restore(state)
        logged = msgspec.msgpack.decode(msgspec.msgpack.encode(hint), type=model.Hint)
        assert restored.fold(batch, logged) == steady.fold(batch, hint)
        state = restored.state()
        assert state == steady.state()


def test_a_state_of_another_format_is_refused():
    with pytest.raises(ValueError, match="format"):
        model.Learner.restore(b"\xff" + model.Learner().state()[1:])


def test_resuming_keeps_the_patterns_their_ids_and_the_counts():
    flows = [field(course, vessels=160) for course in (0, 60, 200)]
    fleet = Fleet().watch(flows, range(60))
    ids = {pattern.id for pattern in fuse(fleet.bodies).patterns}
    for start in range(60, 150, 30):
        fleet.learners.clear()
        fleet.watch(flows, range(start, start + 30))
    assert {pattern.id for pattern in fuse(fleet.bodies).patterns} == ids
    assert len(ids) == 3
    assert sum(map(model.measurements, fleet.bodies.values())) == fleet.rows


@pytest.mark.parametrize("every_s", [3, 20, 60])
def test_lost_disks_do_not_make_a_pattern_of_a_few_vessels(every_s):
    fleet = Fleet(1)
    for start in range(0, 120, every_s):
        fleet.learners.clear()
        fleet.watch([lane((2, 5), (8, 5), vessels=3), wanderers(12)], range(start, start + every_s))
    assert fuse(fleet.bodies).patterns == []
    assert bodies.components(fleet.bodies["craft-0"])["vessels"].sum() <= 18


def test_a_discard_counts_all_earlier_rows_as_other_and_learning_starts_afresh():
    fleet = Fleet(1).watch([lane((1, 8), (19, 9))], range(40))
    (old,), rows, learner = fuse(fleet.bodies).patterns, fleet.rows, fleet.learners["craft-0"]
    for second in range(40, 80):
        z = lane((5, 1), (6, 19))(np.random.default_rng(0), second)
        batch = Batch(np.full(len(z), START_T + second), *z.T, np.arange(len(z)))
        body = learner.fold(batch, model.Hint(generation=1))
    fleet_map = fuse({"craft-0": body})
    (new,) = fleet_map.patterns
    assert fleet_map.resolve(old.id) is None
    assert rows <= fleet_map.other == model.measurements(body) - new.measurements < rows + 200
    assert bodies.read(body).cells.mean[:, 3].min() > 4


def passing(number, vessels, speed=4.0, y=31_000.0):
    """Whole tracks of 20 rows that are 1 s apart, so that each row weighs exactly 1 s."""
    vessel, second = np.divmod(np.arange(20 * vessels), 20)
    x, one = 1200 + speed * second, np.ones(len(second))
    t = START_T + 30.0 * number + second
    return Batch(t, x, y + vessel, speed * one, 0 * one, 10 * number + vessel)


def resumed(learner, body, batch):
    learner = model.Learner.resume(body)
    return learner, learner.fold(batch)


def absorbed_by_a_young_one(learner, body, batch):
    learner = model.Learner()
    learner.fold(batch)
    return learner, learner.absorb(body)


def absorbing_a_young_one(learner, body, batch):
    return learner, learner.absorb(model.Learner().fold(batch))


@pytest.mark.long
@pytest.mark.parametrize("step", [resumed, absorbed_by_a_young_one, absorbing_a_young_one])
def test_rows_far_below_a_step_of_rounding_add_up_through_any_number_of_breaks(step):
    learner, breaks = model.Learner(), 1000 if FULL else 150
    for number in range(100):
        body = learner.fold(passing(number, 10), model.Hint(adopted=((2, 77),)))
    (before,), since_t = bodies.components(body)[2:], bodies.header(body)["since_t"]
    for number in range(100, 100 + breaks):
        learner, body = step(learner, body, passing(number, 1, speed=4.25))
    rows = 20 * np.array([1000, breaks])
    seconds, east_m, _ = model.totals(body).cells
    assert model.measurements(body) == rows.sum()
    assert seconds == pytest.approx(rows.sum(), rel=0.011)
    assert east_m / seconds == pytest.approx(rows @ [4, 4.25] / rows.sum(), abs=1 / 128)
    pieces = bodies.components(body)[2:]
    assert len(pieces) <= 3
    after = pieces[pieces["count"].argmax()]
    assert (after["adopted"], after["first_t"]) == (77, before["first_t"])
    assert bodies.tag(after).startswith(bodies.tag(before)[:10])
    assert bodies.header(body)["since_t"] == since_t


def test_an_absorbed_stream_gives_the_map_of_both_and_a_discarded_one_is_only_counted():
    both, own = lane((1, 8), (19, 9)), lane((5, 1), (6, 19))
    old = Fleet(1).watch([both, own], range(60)).bodies["craft-0"]
    fleet = Fleet(1).watch([both], range(60, 120))
    young, state = fleet.bodies["craft-0"], fleet.learners["craft-0"].state()
    apart = fuse({"craft-0": old, "craft-1": young}).during("all")
    body = model.Learner.restore(state).absorb(old)
    assert body == fleet.learners["craft-0"].absorb(old)
    together = fuse({"craft-0": body}).during("all")
    assert len(together.patterns) == 2
    assert sorted(p.measurements for p in together.patterns) == sorted(
        p.measurements for p in apart.patterns
    )
    body = model.Learner().absorb(old, model.Hint(generation=1))
    assert (len(bodies.read(body).cells), model.measurements(body)) == (0, model.measurements(old))


def test_atoms_can_move_after_their_neighbours_leaves_were_pooled(monkeypatch):
    monkeypatch.setattr(statistics, "MAX_LEAVES", 100)
    stream = learner_fuzz.Stream()
    for batch, hint in story(named=True):
        stream.fold(batch, hint)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(12 if FULL else 3))
def test_no_life_of_valid_batches_breaks_the_learner(seed):
    assert model.measurements(learner_fuzz.live(seed, 120).fine) >= 60
