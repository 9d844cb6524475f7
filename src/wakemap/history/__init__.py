"""The map's past. Each craft adds up its batches by day in *tallies*, and stations add those up.

    recorder -> draft or tally -> keepers -> archive (station) -> accounts -> tables -> answers

Only `archive` and `past` touch a disk. See docs/history.md and journal/daily-tallies.md.
"""

from wakemap.history.grid import Grid
from wakemap.history.open_tally import BatchId
from wakemap.history.recorder import Recorder

__all__ = ["BatchId", "Grid", "Recorder"]
