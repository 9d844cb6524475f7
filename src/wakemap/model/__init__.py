"""The model: pure functions of arrays, with no I/O, clock or randomness.

A *body* is one stream's statistics as bytes. A `Learner` folds batches into it at the origin;
`diff` and `patch` carry it to the other craft; a `Fuser` turns all the bodies into a `FleetMap`.
"""

from wakemap.model.fuse.flowlines import FlowLine, flow_lines
from wakemap.model.fuse.fusion import FleetMap, Fuser, MapCells, Pattern
from wakemap.model.fuse.names import adoption_is_due
from wakemap.model.fuse.pieces import Period
from wakemap.model.fuse.posterior import Candidates, Parts
from wakemap.model.fuse.present import margins
from wakemap.model.learn.stamps import fleet_stamp
from wakemap.model.learner import Hint, Learner, Seen
from wakemap.model.migrate import diff, patch, totals, upgrade
from wakemap.model.publish.berths import NINTHS, doubted
from wakemap.model.publish.body import (
    Sector,
    Totals,
    components,
    generation,
    measurements,
    progress,
    sector,
    shape,
)
from wakemap.model.publish.fleet_time import FleetTime
from wakemap.model.publish.gossip import lacks_s, only_counted, publish
from wakemap.model.publish.stated import in_water
from wakemap.model.publish.stays import AIS, MIGRATED, is_file, source_number
from wakemap.model.publish.water import (
    dates,
    filed_in,
    is_assumed_to_move,
    last_water,
    moves,
    owned_until,
    owned_water,
    watched_hours,
)
from wakemap.model.settings.present import NOISE_M, SIGHT_M

__all__ = [
    "AIS",
    "MIGRATED",
    "NINTHS",
    "NOISE_M",
    "SIGHT_M",
    "Candidates",
    "FleetMap",
    "FleetTime",
    "FlowLine",
    "Fuser",
    "Hint",
    "Learner",
    "MapCells",
    "Parts",
    "Pattern",
    "Period",
    "Sector",
    "Seen",
    "Totals",
    "adoption_is_due",
    "components",
    "dates",
    "diff",
    "doubted",
    "filed_in",
    "fleet_stamp",
    "flow_lines",
    "generation",
    "in_water",
    "is_assumed_to_move",
    "is_file",
    "lacks_s",
    "last_water",
    "margins",
    "measurements",
    "moves",
    "only_counted",
    "owned_until",
    "owned_water",
    "patch",
    "progress",
    "publish",
    "sector",
    "shape",
    "source_number",
    "totals",
    "upgrade",
    "watched_hours",
]
