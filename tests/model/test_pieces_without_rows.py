"""A repeated call has a piece even if none of its rows is learned, as after a discard."""

from dataclasses import replace

import numpy as np
import pytest

from wakemap import model
from wakemap.batch import ONLY_COUNTED, Batch, Disc, Watch

ONE = np.ones(3)
WATCH = Watch(1.7e9, 1, Disc(1000, 1000, 500))
ROWS = Batch(1.7e9 * ONE, 1000 * ONE, 1000 * ONE, ONE, ONE, np.arange(3), WATCH)
UNLEARNED = {
    "discarded": replace(ROWS, track=np.full(3, ONLY_COUNTED)),
    "discarded, without a watch": replace(ROWS, track=np.full(3, ONLY_COUNTED), watch=None),
    "outside the watch": replace(ROWS, x=9000 * ONE),
    "empty": Batch.empty(WATCH),
}


@pytest.mark.parametrize("generation", [0, 1_800_000_000])
@pytest.mark.parametrize("case", UNLEARNED)
def test_its_piece_counts_its_rows(case, generation):
    learner = model.Learner()
    learner.fold(ROWS)
    learner.fold(UNLEARNED[case], model.Hint(generation=generation))
    piece = learner.piece()
    assert (model.measurements(piece), model.generation(piece)) == (
        len(UNLEARNED[case]),
        generation,
    )
