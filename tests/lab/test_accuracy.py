"""The scorer is shown maps whose faults are known, and must find exactly those."""

from dataclasses import replace

import numpy as np
import pytest
from sklearn.metrics import adjusted_rand_score

from wakemap.area import Area
from wakemap.lab.accuracy import central
from wakemap.lab.accuracy.answers import Answers
from wakemap.lab.accuracy.report import Report
from wakemap.lab.accuracy.scoring import Exam, adjusted_rand, true_answers
from wakemap.lab.worlds import make_world


@pytest.fixture(scope="module")
def world():
    return make_world("fields4", 0, Area(width_m=8000, height_m=8000), 9)


@pytest.fixture(scope="module")
def exam(world):
    return Exam(world, 120)


@pytest.fixture(scope="module")
def truth(world, exam):
    return true_answers(world, exam.passes)


def misses(score):
    return Report("fields4", 0, 9, [score]).misses(score)


def only(answers, keep):
    whole = "ids", "parts", "density", "vessels"
    return Answers(**{k: v if k in whole else v[keep] for k, v in vars(answers).items()})


def test_the_truth_meets_every_target_under_any_names(exam, truth):
    score = exam.score(lambda _: replace(truth, pattern=3 - truth.pattern))
    assert misses(score) == score.faults == []
    assert score.ari_pass == score.ari_pass_ideal > 0.99
    assert score.rmse_m_s == 0
    assert score.coverage == pytest.approx(0.95, abs=0.015)


def test_a_split_pattern_is_found(exam, truth):
    east = exam.passes.xy[truth.point, 0] > 4000
    pattern = np.where(east & (truth.pattern == 2), 4, truth.pattern)
    score = exam.score(lambda _: replace(truth, ids=[*truth.ids, "4"], pattern=pattern))
    assert (score.listed, score.matched, score.exact) == (5, 3, False)
    assert score.faults[0].startswith("true pattern 2")


def test_the_right_number_of_wrong_patterns_is_not_exact(exam, truth):
    swapped = (exam.passes.xy[truth.point, 0] > 4000) & (truth.pattern < 2)
    pattern = np.where(swapped, 1 - truth.pattern, truth.pattern)
    score = exam.score(lambda _: replace(truth, pattern=pattern))
    assert (score.listed, score.matched) == (4, 2)
    assert {"set", "ari"} <= set(misses(score))


def test_a_pattern_without_traffic_is_not_exact(exam, truth):
    assert misses(exam.score(lambda _: replace(truth, ids=[*truth.ids, "ghost"]))) == ["set"]


def test_a_missing_pattern_counts_in_the_error(exam, truth):
    without = only(truth, truth.pattern != 1)
    assert exam.score(lambda _: without).rmse_m_s > 1
    assert exam.lists(lambda _: truth, 1)
    assert not exam.lists(lambda _: without, 1)


def test_bias_and_false_confidence_are_measured(exam, truth):
    shifted = replace(truth, mean=truth.mean + np.array([0.3, 0.4]), cov=truth.cov / 2)
    score = exam.score(lambda _: shifted)
    assert score.rmse_m_s == pytest.approx(0.5)
    assert {"cov", "mean_cov"} <= set(misses(score))


@pytest.mark.parametrize("silent", [0.5, 1])
def test_silence_is_a_miss(exam, truth, silent):
    score = exam.score(lambda xy: only(truth, truth.point >= silent * len(xy)))
    assert score.unanswered == pytest.approx(silent, abs=0.01)
    assert "answers" in misses(score)


def test_adjusted_rand_agrees_with_scikit_learn():
    rng = np.random.default_rng(0)
    a = rng.integers(5, size=500)
    b = np.where(rng.random(500) < 0.7, a, rng.integers(8, size=500))
    assert adjusted_rand(a, b) == pytest.approx(adjusted_rand_score(a, b))


def test_the_central_gp_is_far_better_than_one_vessel_and_improves(world, exam):
    early, late = central.central_rmse(world, [10, 120], inducing=100)
    one_vessel = np.sqrt(((exam.passes.velocity - exam.passes.mean) ** 2).sum(axis=1).mean())
    assert late < early
    assert late < one_vessel / 4
