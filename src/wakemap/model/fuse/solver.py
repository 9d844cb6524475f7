"""Makes the posterior of each map."""

from typing import Any

import numpy as np

from wakemap.model.fuse.pieces import Labelled
from wakemap.model.fuse.posterior import Posterior, observations
from wakemap.model.publish import body as bodies


class Solver:
    """`posterior` is a pure function of its argument. This class only remembers earlier work."""

    def __init__(self, land: Any = None) -> None:
        self._land = land
        self._observed: dict[bytes, bytes] = {}

    def posterior(self, labelled: Labelled) -> Posterior:
        read = [bodies.read(body) for body in labelled.bodies.values()]
        self._observed = {
            s.cell_bytes: self._observed.get(s.cell_bytes)
            or observations(s.cells, [len(s.rows)])[0]
            for s in read
        }
        sizes, none = np.array([len(s.components) for s in read], int), np.zeros(0, int)
        return Posterior(
            [self._observed[s.cell_bytes] for s in read],
            sizes.cumsum() - sizes,
            np.concatenate([none, *(s.components["id"] for s in read)]),
            np.concatenate([none, *labelled.labels.values()]),
            labelled.ages_s,
        )
