"""A file's rows as the batches that `wakemap feed` makes of them."""

import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.feeder import watches
from wakemap.readers import Reports, Sectors


def share_out(
    rows: Batch, craft: int, area: Area | None = None, ledger: list[watches.Stretch] | None = None
) -> list[list[Batch]]:
    """Each craft's, in time order. Only real craft need their watches kept near their `area`.
    `ledger` has what earlier files watched, and gains what this one did."""
    ledger = [] if ledger is None else ledger
    shares: list[list[Batch]] = [[] for _ in range(craft)]
    if len(rows):
        side_m = float(max(rows.x.max(), rows.y.max(), Area().width_m))
        area = area or Area(width_m=side_m, height_m=side_m)
        mmsis = Reports(rows.t, rows.x, rows.y, rows.vx, rows.vy, rows.track).mmsis()
        sensor = Watch(0, 0, Disc(0, 0, 1), "file", ais=bool(np.median(mmsis)))
        sectors, stated = Sectors.balanced(rows, craft), watches.Stated(ledger)
        watched = watches.stretches(
            rows, np.zeros((0, 3)), None, area, stated, is_radar=not sensor.ais
        )
        ledger += [stretch for stretch in watched if stretch.is_watched]
        every = np.ones(len(rows), bool)
        for sector, _, batch in watches.batches(rows, every, watched, sectors, stated, sensor):
            shares[sector].append(batch)
    return shares
