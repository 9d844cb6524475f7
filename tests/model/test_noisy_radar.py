"""Tracks from a noisy sensor that gives no ids."""

import numpy as np
from passages import START_T

from wakemap.batch import Batch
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


def test_so_does_a_noisy_one():
    assert followed_share(50, 1.2) > 0.95
