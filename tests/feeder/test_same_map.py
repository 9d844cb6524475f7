"""One traffic gives the same vessels as a file, as a replay in any parts, and live."""

from dataclasses import replace

import numpy as np
import pytest
from feeder.receivers import lanes
from feeder.test_watching import AREA, filed, live
from msgspec import structs
from readers.sentences import T

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.feeder import watches
from wakemap.readers import Sectors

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


@pytest.mark.parametrize("every_s", [125, 180, 360])
def test_vessels_that_report_seldom_keep_their_time_in_a_resumed_file_and_a_replay(every_s):
    often, seldom = lanes(0, 7200), lanes(1, 7200, every_s=every_s)
    _, vessel, reports = np.unique(seldom.track, return_inverse=True, return_counts=True)
    seldom = seldom[reports[vessel] > 2]
    rows = Batch.joined([often.columns(), replace(seldom, track=-seldom.track).columns()])
    rows = rows[rows.t.argsort()]
    none, fresh = watches.Stated([]), (rows.t > 100) | (rows.x > 10_000)
    watched = watches.stretches(rows, np.zeros((0, 3)), None, AREA, none)
    resumed = watches.batches(rows, fresh, watched, Sectors(1), none, Watch(0, 0, Disc(0, 0, 1)))
    for found in [its for *_, its in resumed], [its for its, _ in watches.replayed(rows, rows[:0])]:
        seconds = sum(its.seconds[its.track < 0].sum() for its in found if len(its))
        assert seconds == pytest.approx(len(seldom) * every_s, rel=0.03)
