"""From the labelled cells of all streams to the candidates at a point.

- `traffic`: each pattern's cells, and the work that is kept from map to map.
- `table`: the cells of all patterns together, with their `cores`.
- `footprints`: each pattern's share of the traffic, and where there are answers at all.
- `equations`: each pattern's sufficient statistics on its `splines`, updated recursively.
- `field`: its Gaussian processes, from those alone.
- `mixture`: traffic in no pattern, and the parts of candidates in untidy water.
- `candidates`: all of these together.
"""

from wakemap.model.fuse.posterior.candidates import Candidates, Parts, Posterior, Solver
from wakemap.model.fuse.posterior.traffic import Traffic

__all__ = ["Candidates", "Parts", "Posterior", "Solver", "Traffic"]
