"""Saves each batch on three disks, and spreads its stream's statistics to every craft.

It does no I/O, and statistics are opaque bytes here. A driver runs one `Craft`, and does what its
`Effects` ask for. These names are all that a driver needs.
"""

from wakemap.replication.craft import Craft, Settings
from wakemap.replication.effects import Effects, Fold, Folded
from wakemap.replication.face import Face
from wakemap.replication.saving import upgrade
from wakemap.replication.saving.bequest import HEIRS, Item
from wakemap.replication.saving.ledger import provisioned
from wakemap.replication.saving.origin import FeedId
from wakemap.replication.saving.saves import QUORUM
from wakemap.replication.saving.writer import OVERLOADED, Outcome, State
from wakemap.replication.spread.pace import TICK_S
from wakemap.replication.state.discards import Discards
from wakemap.replication.state.registers import (
    ROSTER_KEY,
    Codec,
    Discarded,
    HandedOver,
    Health,
    Notice,
    Register,
    SignedRoster,
    Site,
    Term,
    Whole,
)
from wakemap.replication.state.streams import (
    Absorbed,
    craft_name,
    joined,
    owner,
    round_of,
    split,
    stream_name,
    stream_named,
)
from wakemap.replication.wire import ON_AIR, VERSION

__all__ = [
    "HEIRS",
    "ON_AIR",
    "OVERLOADED",
    "QUORUM",
    "ROSTER_KEY",
    "TICK_S",
    "VERSION",
    "Absorbed",
    "Codec",
    "Craft",
    "Discarded",
    "Discards",
    "Effects",
    "Face",
    "FeedId",
    "Fold",
    "Folded",
    "HandedOver",
    "Health",
    "Item",
    "Notice",
    "Outcome",
    "Register",
    "Settings",
    "SignedRoster",
    "Site",
    "State",
    "Term",
    "Whole",
    "craft_name",
    "joined",
    "owner",
    "provisioned",
    "round_of",
    "split",
    "stream_name",
    "stream_named",
    "upgrade",
]  # fmt: skip
