"""A piece that is completed from its head's fine bodies serves a mend as the piece itself does."""

from itertools import islice

import learner_fuzz
import numpy as np
import pytest
from scenes import START_T, field, fuse, lane

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.publish import body as bodies
from wakemap.node.bodies import add

OLD_LANE, NEW_LANE = lane((1, 8), (19, 9), vessels=25), lane((10, 1), (9, 19), vessels=20)


def batches(flows, seconds):
    for second in seconds:
        z = np.vstack([flow(np.random.default_rng(k), second) for k, flow in enumerate(flows)])
        z += np.random.default_rng(second).normal(0, (5, 5, 0.15, 0.15), z.shape)
        yield Batch(np.full(len(z), START_T + second), *z.T, np.arange(len(z)))


def folded(learner, some, hint=model.Hint()):  # noqa: B008
    return [learner.fold(batch, hint) for batch in some][-1]


def boot(head, first, rest, hint=model.Hint()):  # noqa: B008
    """Its piece, the same as completed from the save after its `first` batches, and its head."""
    learner, first, rest = model.Learner(), [*first], [*rest]
    earlier = folded(learner, first), folded(head, first)
    piece, later = folded(learner, rest, hint), folded(head, rest, hint)
    return piece, model.completed(model.bare(piece), *earlier, later), later


def watched_s(body):
    return bodies.watched(body).table["seconds"].sum()


@pytest.mark.parametrize("first_s", [2, 60])
def test_a_mend_has_the_same_patterns_rows_and_watch_and_a_lane_that_only_this_boot_saw(first_s):
    flows, other = [OLD_LANE, field(60, vessels=20)], model.Learner()
    folded(other, batches(flows, range(0, 200, 2)))
    head = model.Learner.restore(other.state())
    rival = folded(other, batches(flows, range(200, 240, 2)))
    first, rest = range(300, 300 + first_s, 2), range(300 + first_s, 460, 2)
    piece, parts, _ = boot(head, batches(flows, first), batches([*flows, NEW_LANE], rest))
    exact, mended = add([rival, piece]), add([rival, *parts])
    assert model.measurements(mended) == model.measurements(exact)
    assert watched_s(mended) == pytest.approx(watched_s(exact), abs=2)
    seconds = model.totals(exact).cells[0]
    assert model.totals(mended).cells[0] == pytest.approx(seconds, rel=0.005)
    assert model.totals(mended).cells[1:] == pytest.approx(
        model.totals(exact).cells[1:], abs=0.05 * seconds
    )
    counts = [sorted(p.measurements for p in fuse({"a": its}).patterns) for its in (exact, mended)]
    assert len(counts[0]) == 3
    assert counts[1] == pytest.approx(counts[0], rel=0.02)


def test_rows_too_few_to_change_a_weight_still_go_to_their_pattern():
    head = model.Learner()
    earlier = folded(head, batches([OLD_LANE], range(0, 240, 2)))
    piece = folded(model.Learner(), batches([OLD_LANE], [240]))
    later = folded(head, batches([OLD_LANE], [240]))
    later = bodies.write(later, bodies.components(later), bodies.rows(earlier))
    (gained,) = model.completed(model.bare(piece), b"", earlier, later)
    assert bodies.components(gained)["count"].tolist() == [0, 0, 25]
    assert model.totals(gained).cells[0] == pytest.approx(50, rel=0.1)


def test_a_discard_takes_nothing_from_the_rows_after_it():
    folded(head := model.Learner(), batches([OLD_LANE], range(0, 100, 2)))
    first, rest = batches([OLD_LANE], [100]), batches([OLD_LANE], range(102, 160, 2))
    piece, parts, _ = boot(head, first, rest, model.Hint(generation=1))
    assert bodies.components(add(parts))["count"].tolist() == [0, 25, 29 * 25]
    assert bodies.read(add(parts)).cells.seconds.sum() == pytest.approx(
        bodies.read(piece).cells.seconds.sum(), rel=0.01
    )


def test_bodies_that_have_not_gained_the_same_rows_are_refused():
    piece, _, later = boot(model.Learner(), batches([OLD_LANE], [0]), batches([OLD_LANE], [2]))
    with pytest.raises(ValueError, match="same rows"):
        model.completed(model.bare(piece), piece, b"", later)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_any_traffic_keeps_its_rows_and_its_vessel_time_to_within_the_rounding(seed):
    check_a_life(seed)


def check_a_life(seed):
    rng, head, learner = np.random.default_rng(seed), model.Learner(), model.Learner()
    some = learner_fuzz.sensed(rng)
    base, first, rest = ([*islice(some, rng.integers(1, most))] for most in (40, 10, 30))
    folded(head, base)
    earlier = folded(learner, first), folded(head, first)
    head = model.Learner.resume(earlier[1]) if rng.random() < 0.3 else head
    hint = model.Hint(generation=int(rng.random() < 0.2))
    piece, later = folded(learner, rest, hint), folded(head, rest, hint)
    bare = model.bare(piece)
    assert model.patch(b"", model.diff(b"", bare)) == bare
    parts = model.completed(bare, *earlier, later)
    for order in parts, [later, *parts]:
        assert model.measurements(add(order)) == sum(map(model.measurements, order))
    assert sum(map(model.measurements, parts)) == model.measurements(piece)
    was_s, is_s, gained_s = (model.totals(its).cells[0] for its in (earlier[1], later, parts[0]))
    least_s = len(bodies.rows(later)) / 64
    assert gained_s == pytest.approx(is_s - was_s, abs=2 * learner_fuzz.ROUNDING * is_s + least_s)
