"""Tracks from a noisy sensor that gives no ids."""

from itertools import islice

import numpy as np
import pytest
from passages import START_T

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.lab.worlds import CLUTTER, make_world
from wakemap.model.learn.tracks import Tracks

VESSELS, SCANS = 24, 120


def followed_share(noise_m, noise_m_s):
    """Of the later rows, those in tracks that pass for vessels. The vessels sail
    abreast and far apart, and there are no false returns."""
    rng, tracks, atoms = np.random.default_rng(0), Tracks(), []
    for second in range(SCANS):
        z = np.array([[9000 + 6 * second, 9000 + 600 * each, 6, 0] for each in range(VESSELS)])
        z = z + rng.normal(0, (noise_m, noise_m, noise_m_s, noise_m_s), z.shape)
        atoms.append(tracks.follow(Batch(np.full(VESSELS, START_T + second), *z.T, None)).atom)
    return tracks.are_vessels()[np.concatenate(atoms[SCANS // 2 :])].mean()


def test_a_fair_radar_follows_its_vessels():
    assert followed_share(20, 0.5) > 0.95


@pytest.mark.parametrize("noise", [(50, 1.2), (80, 1.4)])
def test_so_does_a_noisy_one(noise):
    assert followed_share(*noise) > 0.95


def test_a_noisy_one_among_false_returns_has_few_of_them_in_its_tracks():
    world = make_world(
        "radar", 0, Area(width_m=4000, height_m=4000), 3, noise_m=(50, 50), noise_m_s=(1.2, 1.2)
    )
    tracks, confirmed = Tracks(), []
    for (_, batch, labels), *_ in islice(world.traffic([1], START_T), 70):
        atom = tracks.follow(batch).atom
        confirmed.append(np.c_[labels, tracks.are_vessels()[atom]])
        tracks.atoms = tracks.atoms[~tracks.overdue()]
    labels, is_confirmed = np.vstack(confirmed[30:]).T
    assert is_confirmed[labels >= 0].mean() > 0.95
    assert np.mean(labels[is_confirmed == 1] == CLUTTER) < 0.03
