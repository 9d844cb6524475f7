"""Says on a craft's card that its disk is slow, so that others prefer other keepers."""

from wakemap.replication.part import Part, Shared
from wakemap.replication.state.registers import SlowDisk

_SLOW_FROM_S, _SLOW_UNTIL_S = 0.3, 0.15  # Apart, since each change costs the whole fleet.
_TRY_EVERY_S = 5.0  # A craft that keeps for nobody may make no other commit.


class Speed(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._slow = False
        self._try_at = shared.io.now

    def tick(self) -> None:
        self._slow = self._io.commit_s > (_SLOW_UNTIL_S if self._slow else _SLOW_FROM_S)
        self._members.pin(self, [SlowDisk()] * self._slow)
        if self._slow and self._io.now >= self._try_at:
            self._try_at = self._io.now + _TRY_EVERY_S
            self._ledger.put_state(self._ledger.state)
