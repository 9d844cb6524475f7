"""What the parts of one craft's core have in common."""

from dataclasses import dataclass

from wakemap.replication.effects import Effects
from wakemap.replication.limits import Limits
from wakemap.replication.members.members import Members
from wakemap.replication.members.peers import Peers
from wakemap.replication.members.reach import Reach
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.state.registers import Codec
from wakemap.replication.state.replica import Replica


@dataclass(frozen=True, slots=True)
class Shared:
    io: Effects
    codec: Codec
    ledger: Ledger
    replica: Replica
    members: Members
    peers: Peers
    reach: Reach
    limits: Limits


class Part:
    def __init__(self, shared: Shared) -> None:
        self._io = shared.io
        self._codec = shared.codec
        self._ledger = shared.ledger
        self._replica = shared.replica
        self._members = shared.members
        self._peers = shared.peers
        self._reach = shared.reach
        self._limits = shared.limits
