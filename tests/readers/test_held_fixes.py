"""A live table's held fixes."""

import numpy as np
from readers.sentences import T
from readers.test_coarse_tracks import bare
from readers.traffic import as_pipe, held, lines_of, sailing

from wakemap.readers.tracks import DEGREE_M


def test_a_live_tables_held_rows_are_carried_on():
    true = sailing([90], every_s=10, for_s=900)
    r = as_pipe(lines_of(bare(held(true, 40))))
    r = r[r.t > T + 120]
    behind_m = abs(np.interp(r.t, true.time, true.lon) - r.east).max() * DEGREE_M
    assert behind_m < 20
