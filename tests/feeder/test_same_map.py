"""One traffic gives the same vessels as a file, as a replay in any parts, and live."""

from dataclasses import replace

import numpy as np
import pytest
from feeder.receivers import lanes
from feeder.test_watching import AREA, filed, live
from msgspec import structs
from readers.sentences import T

from wakemap import model

SECONDS = 1800


def mapped(batches):
    learner = model.Learner()
    for batch in batches:
        body = learner.fold(replace(batch, arrived_t=0))
    return sum(its.vessels for its in model.Fuser().fuse({"a": body}).during("all").patterns)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_a_file_a_replay_and_a_live_source_give_the_same_vessels(seed):
    rng = np.random.default_rng(seed)
    is_ais, every_s = bool(seed % 2), int(rng.choice([10, 30, 60]))
    rows = lanes(seed, SECONDS, 10_000, every_s=every_s)
    rows = replace(rows, t=rows.t + T)
    columns = rows.t, *AREA.to_lonlat(rows.x, rows.y), rows.vx, rows.vy, rows.track
    heard = [(*row, is_ais) for row in zip(*(its.tolist() for its in columns), strict=True)]

    def in_parts(cuts):
        return live(len(cuts) - 1, lambda s: heard[cuts[s] : cuts[s + 1]], lambda s: None)

    ways = {
        "file": [replace(b, watch=structs.replace(b.watch, ais=is_ais)) for b in filed(rows)],
        "replay": in_parts([0, *np.sort(rng.integers(len(rows), size=rng.integers(30))), None]),
        "live": in_parts(rows.t.searchsorted(T + np.arange(SECONDS + 1))),
    }
    assert {sum(map(len, batches)) for batches in ways.values()} == {len(rows)}
    found = {way: mapped(batches) for way, batches in ways.items()}
    assert found == dict.fromkeys(ways, pytest.approx(len(rows) * every_s / SECONDS, rel=0.1))
