"""Scores the map for a time of the week. Each day of a file is held out in turn, and the map of
the other days says how many vessels to expect under way in each of its hours."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from wakemap import model
from wakemap.area import KNOT_M_S
from wakemap.batch import Batch
from wakemap.lab.accuracy.offline import OfflineFleet
from wakemap.lab.accuracy.shares import share_out
from wakemap.model.learn.weights import Weigher

_HOUR_S, _DAY_S = 3600, 86_400
_FEWEST_DAYS = 3


class HourlyScore(msgspec.Struct):
    """The errors are root mean squares over the hours, in vessels."""

    days: int
    vessels: float
    error: float
    long_run_error: float


def score(rows: Batch, craft: int, processes: int = 1) -> HourlyScore | None:
    """`rows` are in time order. There is no score without vessel ids, or of too few days."""
    day, hour = rows.t // _DAY_S, rows.t // _HOUR_S
    if rows.track is None or len(days := np.unique(day)) < _FEWEST_DAYS:
        return None
    seconds = Weigher().weigh(rows) * (np.hypot(rows.vx, rows.vy) >= KNOT_M_S)
    whole_hours, found = np.unique(hour)[1:-1], []
    for held in days:
        fleet_map = _learned(rows[day != held], craft, processes)
        usual = fleet_map.during("all").cells.vessels.sum()
        for each in whole_hours[whole_hours * _HOUR_S // _DAY_S == held]:
            expected = fleet_map.at((each + 0.5) * _HOUR_S).cells.vessels.sum()
            found.append((seconds[hour == each].sum() / _HOUR_S, expected, usual))
    true, *answers = np.transpose(found)
    errors = np.sqrt(np.mean((answers - true) ** 2, axis=1)).tolist()
    return HourlyScore(len(days), float(true.mean()), *errors)


def _learned(rows: Batch, craft: int, processes: int) -> model.FleetMap:
    shares = share_out(rows, craft)

    def traffic(indices: Sequence[int]) -> Iterator[list[tuple[int, Batch]]]:
        for step in range(max(map(len, shares))):
            yield [(index, shares[index][step]) for index in indices if step < len(shares[index])]

    with OfflineFleet(craft, traffic, processes) as fleet:
        while fleet.step():
            pass
        fleet.settle()
        return model.Fuser().fuse(fleet.bodies)
