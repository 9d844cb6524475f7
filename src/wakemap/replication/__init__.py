from wakemap.replication import migrate
from wakemap.replication.craft import Craft, Settings
from wakemap.replication.effects import SHELF, Effects, Fold, Folded
from wakemap.replication.face import Face
from wakemap.replication.limits import LIMITS, Limits
from wakemap.replication.recent import remember
from wakemap.replication.saving.bequest import HEIRS
from wakemap.replication.saving.calls import (
    AMNESIA,
    ENDED,
    MOST_IN_FLIGHT,
    NOT_FOLDED,
    OUT_OF_TURN,
    OVERLOADED,
    Outcome,
    State,
)
from wakemap.replication.saving.ledger import heads_in, provisioned, salvaged
from wakemap.replication.saving.placement import QUORUM
from wakemap.replication.spread.duty import duty_slowness
from wakemap.replication.spread.pace import TICK_S
from wakemap.replication.state.drafts import Drafts, tally_name
from wakemap.replication.state.heads import Reading
from wakemap.replication.state.links import Call, FeedId
from wakemap.replication.state.pages import craft_of, is_page, is_true_page
from wakemap.replication.state.registers import (
    ROSTER_KEY,
    Codec,
    HandedOver,
    Health,
    Register,
    RollCall,
    SignedRoster,
    Site,
    Summary,
    Whole,
)
from wakemap.replication.state.shelf import STAMPS
from wakemap.replication.state.streams import (
    craft_name,
    home,
    joined,
    owner,
    round_of,
    split,
    stream_name,
    stream_named,
)
from wakemap.replication.wire import BECKON, ON_AIR, VERSION

__all__ = [
    "AMNESIA",
    "BECKON",
    "ENDED",
    "HEIRS",
    "LIMITS",
    "MOST_IN_FLIGHT",
    "NOT_FOLDED",
    "ON_AIR",
    "OUT_OF_TURN",
    "OVERLOADED",
    "QUORUM",
    "ROSTER_KEY",
    "SHELF",
    "STAMPS",
    "TICK_S",
    "VERSION",
    "Call",
    "Codec",
    "Craft",
    "Drafts",
    "Effects",
    "Face",
    "FeedId",
    "Fold",
    "Folded",
    "HandedOver",
    "Health",
    "Limits",
    "Outcome",
    "Reading",
    "Register",
    "RollCall",
    "Settings",
    "SignedRoster",
    "Site",
    "State",
    "Summary",
    "Whole",
    "craft_name",
    "craft_of",
    "duty_slowness",
    "heads_in",
    "home",
    "is_page",
    "is_true_page",
    "joined",
    "migrate",
    "owner",
    "provisioned",
    "remember",
    "round_of",
    "salvaged",
    "split",
    "stream_name",
    "stream_named",
    "tally_name",
]
