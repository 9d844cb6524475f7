"""From the labelled cells of all streams to the candidates at a point.

| `cells`      | Published cells as records, decoded once                                  |
| `footprints` | Each pattern's share of the traffic, and where there are answers at all   |
| `field`      | Each pattern's Gaussian processes, on the `splines`, absorbed recursively |
| `mixture`    | Traffic in no pattern, and the parts of candidates in untidy water        |
| `candidates` | All of these together                                                     |
"""

from wakemap.model.fuse.posterior.candidates import Candidates, Parts, Posterior, Solver
from wakemap.model.fuse.posterior.footprints import Land

__all__ = ["Candidates", "Land", "Parts", "Posterior", "Solver"]
