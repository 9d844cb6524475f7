from itertools import chain, count, islice
from random import Random

import pytest

from wakemap import model
from wakemap.lab.air import area_for
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import make_world
from wakemap.model.publish import body as bodies
from wakemap.node.writing.budget import Budget


def fines(seconds, generation=lambda second: 0):
    learner, world = model.Learner(), make_world("fields4", 1, area_for(4), 4)
    for second, ((_, batch, _),) in enumerate(world.traffic([0], 1.7e9, range(seconds))):
        yield second, learner.fold(batch, model.Hint(generation=generation(second)))


def test_reviews_keep_to_the_rate_and_counts_never_wait():
    budget, body, reviews = Budget(3, 0, Random(1)), b"", []
    for second, fine in fines(400):
        before, body = body, budget.publish(body, fine, second)
        assert model.measurements(body) == model.measurements(fine)
        if body != (counted := model.publish(before, fine, 0)):
            assert sum(reviews) <= 3 * second
            reviews.append(len(model.diff(counted, body, 0)))
    assert len(reviews) > 2 and len(model.components(body))


@pytest.mark.parametrize(("slack", "tide", "due"), [(1, 0, 16), (4, 0, 4), (4, 4, 16)])
def test_on_a_narrow_radio_reviews_are_rarer_unless_the_speeds_change(slack, tide, due):
    *_, (_, fine) = fines(10)
    (rows, step, t), body, reviews = bodies.position(fine), model.publish(b"", fine), 0
    for second in range(1, 513):
        records = model.components(fine).copy()
        records["now_speed"] += tide * second // 8
        later = bodies.counted(fine, rows, step + second, t + second)
        later = bodies.write(later, records, bodies.rows(later))
        before, body = body, model.publish(body, later, slack=slack)
        reviews += model.shape(body) != model.shape(before)
    assert reviews == due


def test_craft_that_start_together_take_turns():
    *_, (_, fine) = fines(10)
    budgets, counted = [Budget(3, 0, Random(n)) for n in range(100)], model.publish(b"", fine, 0)
    price_s = len(model.diff(counted, model.publish(b"", fine))) / 3
    assert 30 < price_s < 150
    for fifth in range(1, 6):
        now = fifth * price_s / 5
        assert 8 < sum(budget.publish(b"", fine, now) != counted for budget in budgets) < 35


def test_reviews_slow_down_on_a_crowded_channel_and_never_stop():
    made, spent = [*fines(400)][::4], dict.fromkeys((0.3, 0.9), 0)
    for load in spent:
        budget, body = Budget(3, 0, Random(1)), b""
        for second, fine in made:
            before, body = body, budget.publish(body, fine, second, load)
            if body != model.publish(before, fine, 0):
                spent[load] += len(model.diff(before, body, 4))
    assert 0 < spent[0.9] < spent[0.3] / 2


def test_a_discard_does_not_wait_for_credit():
    budget, body = Budget(1e-6, 0, Random(1)), b""
    for second, fine in fines(4, lambda second: second // 2):
        assert model.generation(body := budget.publish(body, fine, second)) == second // 2


@pytest.mark.long
def test_on_a_narrow_radio_less_of_an_old_stream_changes_during_a_partition():
    world, age_s = make_world("patrol", 1, area_for(48), 48), 3 * 3600
    leaps = dict.fromkeys((1.5, 6), 0)
    for sector, aged in ageing.age_here(world, age_s, [10, 20, 30]).items():
        learner = model.Learner.restore(aged.learner)
        scans = chain.from_iterable(world.traffic([sector], ageing.START_T, count(age_s)))
        made = [learner.fold(batch) for _, batch, _ in islice(scans, 600)]
        for bytes_s in leaps:
            budget, body = Budget(bytes_s, 0, Random(1)), aged.coarse
            for second, fine in enumerate(made):
                body = budget.publish(body, fine, 100 * second)  # Neither lacks credit.
            leaps[bytes_s] += len(model.diff(aged.coarse, body))
    assert leaps[1.5] < 0.85 * leaps[6]
