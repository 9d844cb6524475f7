"""The cells of all patterns in one table, with what any point needs of them."""

from collections.abc import Sequence

import numpy as np

from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.pieces import NO_PATTERN
from wakemap.model.fuse.posterior import footprints
from wakemap.model.fuse.posterior.cores import Cores
from wakemap.model.fuse.posterior.traffic import Water


class CellTable:
    """It follows from the cells alone, so the maps of all periods and hours share it."""

    def __init__(self, waters: Sequence[Water], earlier: "CellTable | None") -> None:
        """The last is in no pattern. Its cells come first, in the order of the labels."""
        self.waters, labels = waters, range(NO_PATTERN, len(waters) - 1)
        each = [waters[label] for label in labels]
        sizes = [len(water.cells) for water in each]
        self.cells = np.concatenate([its.cells.view(np.uint8) for its in each]).view(stored.STORED)
        for water, same in zip(each, np.split(self.cells, np.cumsum(sizes)), strict=False):
            water.cells = same  # Its own copy is freed.
        self.labels = np.repeat(labels, sizes)
        broad = [water.breadth if len(water.cells) else 0.0 for water in each[1:]]
        self.broad = np.repeat([0.0, *broad], sizes)
        self.index = footprints.Index(np.hstack([water.places for water in each]))
        self.cores: Cores = Cores(self.cells, earlier.cores if earlier else None)
