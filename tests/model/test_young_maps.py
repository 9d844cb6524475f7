"""A map that is minutes old has velocities that err, and regions that say by how much."""

from itertools import islice
from random import Random
from typing import NamedTuple

import numpy as np
import pytest
from passages import START_T

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.scoring import Exam
from wakemap.lab.worlds import make_world
from wakemap.node.writing.budget import Budget

pytestmark = pytest.mark.long
CRAFT = 6


class Figures(NamedTuple):
    mean_held: float
    vessels_held: float
    error_m_s: float
    width_m_s: float
    """The median deviation of `mean_cov`, to compare with the error."""
    spread_m_s: float
    """The same of `cov`."""


def learned(kind, seed, side_m, is_narrow=False, **knobs):
    """The figures of the bodies that a radio has carried, after 200 and 300 s, and of the fine."""
    world = make_world(kind, seed, Area(width_m=side_m, height_m=side_m), CRAFT, **knobs)
    learners, fine, sent, found = [model.Learner() for _ in range(CRAFT)], {}, {}, {}
    budgets = [Budget(1.5, 0, Random(k)) for k in range(CRAFT)]
    for now, scans in enumerate(islice(world.traffic(range(CRAFT), START_T), 300), 1):
        for k, batch, _ in scans:
            fine[str(k)] = learners[k].fold(batch)
            bodies = sent.get(str(k), b""), fine[str(k)]
            sent[str(k)] = budgets[k].publish(*bodies, now) if is_narrow else model.publish(*bodies)
        if now in (200, 300):
            found[now] = figures(exam := Exam(world, now), sent)
    return found | {"fine": figures(exam, fine)}


def figures(exam, replica):
    source = from_map(model.Fuser().fuse(replica))
    score, answers = exam.score(source), source(exam.passes.xy)
    likely = answers.weight > 0.05
    sizes = (
        np.median(np.einsum("nii->n", c[likely])) ** 0.5 for c in (answers.mean_cov, answers.cov)
    )
    return Figures(score.mean_coverage, score.coverage, score.rmse_m_s, *sizes)


def mean(several):
    return Figures(*np.mean(list(several), axis=0))


def test_in_a_tide_the_regions_hold_the_mean_velocities_and_are_about_as_wide_as_the_error():
    worlds = [learned("tide", seed, 8000) for seed in range(3)]
    for age_s in 200, 300:
        found = mean(world[age_s] for world in worlds)
        assert found.mean_held >= 0.93
        assert found.error_m_s < 0.22
        assert found.width_m_s < 0.25


def test_without_the_tide_they_stay_narrow():
    found = learned("tide", 0, 8000, tide=0)[300]
    assert found.mean_held >= 0.93
    assert found.width_m_s < 0.18


def test_on_a_narrow_radio_the_regions_hold_the_truth_and_are_little_wider():
    worlds = [learned(kind, 0, 6000, is_narrow=True) for kind in ("fields12", "lanes", "mixed")]
    narrow, best = (mean(world[bodies] for world in worlds) for bodies in (300, "fine"))
    assert min(narrow.mean_held, narrow.vessels_held) >= 0.93
    assert narrow.width_m_s < 1.3 * best.width_m_s
    assert narrow.spread_m_s < 1.05 * best.spread_m_s
    assert narrow.error_m_s < min(2 * best.error_m_s, 0.35)
