"""Which craft are worth sending to directly."""

from collections.abc import Callable

from wakemap.replication.members.members import Members
from wakemap.replication.members.peers import Peers
from wakemap.replication.state.registers import SlowDisk

_BEATS_OF_PATIENCE = 12
_PATIENCE_S = 2.0, 10.0


class Reach:
    def __init__(self, members: Members, peers: Peers, short_range: bool) -> None:
        self._members = members
        self._peers = peers
        self.short_range = short_range
        self.nearest: Callable[[], list[int]] = list
        """Those in radio range, in that order. Near ones lose fewer frames, and stay longer."""

    @property
    def patience_s(self) -> float:
        """The time for a few tries of a save. It follows the radio's beat."""
        least_s, most_s = _PATIENCE_S
        return min(max(_BEATS_OF_PATIENCE * self._peers.least_timeout_s, least_s), most_s)

    def reaches(self, craft: int) -> bool:
        in_range = not self.short_range or craft in self._peers.up
        return in_range and not self._peers.cannot_keep(craft)

    def watch(self, craft: int) -> None:
        if not self.short_range or craft in self._peers.up:
            self._peers.watch(craft)

    def is_slow(self, craft: int) -> bool:
        """Whether its card says so of its disk."""
        return SlowDisk() in self._members.notes(craft)
