"""A learner's state is exact, and a body alone is enough to go on from."""

import msgspec
import numpy as np
import pytest
from scenes import START_T, Fleet, clutter, field, fuse, lane, wanderers

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.learn import tracks
from wakemap.model.publish import body as bodies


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
