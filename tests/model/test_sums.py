"""Every batch is in the fine body once: its weights and velocities, and not only its count."""

from dataclasses import replace
from itertools import islice

import pytest
from cell_traffic import Stream
from passages import batch_of
from regular_traffic import departures, disc, ends, reports, route, seen

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Watch
from wakemap.lab.sums import RowSums
from wakemap.lab.worlds import KINDS, make_world
from wakemap.model.publish.statistics import Statistics

SECONDS = 60


def traffic(kind, seconds=SECONDS):
    """The batches of the busier of two sectors."""
    world = make_world(kind, 7, Area(width_m=6000, height_m=6000), 6)
    scans = [scan for each in islice(world.traffic([1, 4], 1.8e9), seconds) for scan in each]
    sectors = ([batch for at, batch, _ in scans if at == sector] for sector in (1, 4))
    return max(sectors, key=lambda batches: sum(map(len, batches)))


def problems(batches, resume_at=(), new_stream_at=(), discard_at=()):
    sums, learner, bodies, generation = RowSums(), model.Learner(), [b""], 0
    for n, batch in enumerate(batches):
        if n in resume_at:
            learner = model.Learner.resume(bodies[-1])
        if n in new_stream_at:
            learner, bodies = model.Learner(), [*bodies, b""]
        generation += n in discard_at
        bodies[-1] = learner.fold(batch, model.Hint(generation=generation))
        sums.add(str(len(bodies)), n + 1, batch)
    assert sum(map(model.measurements, bodies)) == sum(map(len, batches))
    return sums.expected(len(resume_at)).problems(sum(map(model.totals, bodies), model.Totals()))


def spoil(monkeypatch, factor):
    """Makes one batch in twenty count so many times in the statistics."""
    observe, calls = Statistics.observe, iter(range(10**6))

    def spoilt(self, ids, leaves, sums):
        observe(self, ids, leaves, sums * (factor if next(calls) % 20 == 10 else 1))

    monkeypatch.setattr(Statistics, "observe", spoilt)


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_the_fine_body_has_every_batch_once_and_the_oracle_tells(kind, monkeypatch):
    batches = traffic(kind)
    assert problems(batches) == []
    for factor in (0, 2):
        spoil(monkeypatch, factor)
        assert problems(batches) != []
        monkeypatch.undo()


@pytest.mark.long
@pytest.mark.parametrize("kind", ["fields4", "mixed", "untracked"])
@pytest.mark.parametrize("event", ["resume_at", "new_stream_at", "discard_at"])
def test_so_it_has_after_a_break(kind, event, monkeypatch):
    batches = traffic(kind, 140)
    assert problems(batches, **{event: [75]}) == []
    spoil(monkeypatch, 0)
    assert problems(batches, **{event: [75]}) != []


@pytest.mark.parametrize("pause_s", [12, 40])
def test_the_batch_after_a_silent_caller_s_pause_is_held_to_its_gap_at_most(pause_s):
    every = traffic("mixed", 21 + pause_s)
    sums, learner = RowSums(), model.Learner()
    for n, batch in enumerate([*every[:20], every[-1]], 1):
        before = sums.expected().tracked[0]
        sums.add("craft", n, batch := replace(batch, watch=None))
        totals = model.totals(learner.fold(batch))
    assert (expected := sums.expected()).problems(totals) == []
    assert expected.tracked[0] - expected.slack[0] > before
    assert expected.tracked[0] + expected.slack[0] < before * (1 + 1.3 * pause_s / 20)


@pytest.mark.parametrize("factor", [0.7, 1.3])
def test_a_wrong_weight_shows_though_the_model_and_the_oracle_agree_on_it(factor):
    rows, sums, learner = (
        reports(route(departures(range(-1, 1))), every_s=10),
        RowSums(),
        model.Learner(),
    )
    for n, t in enumerate(ends(0, 0.2, 10), 1):
        batch = replace(batch_of(seen(rows, t, 10, disc())), watch=Watch(t, 10, disc()))
        sums.add("craft", n, batch)
        totals = model.totals(learner.fold(batch))
    assert sums.expected().problems(totals) == []
    sums._streams["craft"].expected.tracked[:] *= factor
    wrong = model.Totals(tuple(factor * each for each in totals.cells))
    (problem,) = sums.expected().problems(wrong)
    assert "the rows allow" in problem


def test_velocities_are_held_as_well_as_weights(monkeypatch):
    observe = Statistics.observe

    def faster(self, ids, leaves, sums):
        sums[:, 3:5] *= 1.03
        observe(self, ids, leaves, sums)

    monkeypatch.setattr(Statistics, "observe", faster)
    assert "times v" in " ".join(problems(traffic("fields4")))


def test_a_batch_that_is_counted_but_never_weighed_is_refused():
    statistics = Stream(model.Learner().fold(traffic("mixed", 1)[0])).statistics
    next(iter(statistics.components.values())).count += 1
    with pytest.raises(ValueError, match="add up"):
        statistics.body()
