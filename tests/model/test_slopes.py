import numpy as np
import pytest
from exact_cells import sail
from scenes import START_T

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.publish import body as bodies


def test_the_recursive_slope_equals_a_batch_regression_within_tracks():
    rows = np.concatenate(list(sail(0, 12, 40, (200, 400, 600, 600), spread=0.2)))
    rows, learner = rows[rows[:, 5] < 12], model.Learner()
    for part in np.array_split(rows, 20):
        body = learner.fold(Batch(START_T + part[:, 0], *part.T[1:5], part[:, 5].astype(int)))
    information, moment = bodies.read(body).cells.runs.sum(axis=0)
    along = [np.hypot(*(rows[i, 1:3] - rows[int(rows[i, 5]), 1:3])) for i in range(len(rows))]
    design = np.column_stack([along, rows[:, 5:] == np.arange(12)])
    slope = np.linalg.lstsq(design, np.hypot(rows[:, 3], rows[:, 4]))[0][0]
    assert moment / information == pytest.approx(slope, abs=0.3 / np.sqrt(information))
