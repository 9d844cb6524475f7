"""Push on a grid of three axes, with no shared clock. Pull is kept for repair.

On each tick a craft sends one frame along each of its branches, with all that is new for it. While
nothing goes missing it pulls once a second, and only steps that a push should have brought by now.
"""

from math import ceil, inf

from wakemap.replication import wire
from wakemap.replication.frames import Frames
from wakemap.replication.part import Part, Shared

PUSH_EVERY_S = 0.3
_AXES = 3
_TROUBLE_S = 1.0
_ARRANGE_EVERY_S = 1.0


class Grid(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._frames = Frames(shared, ceil(len(shared.members.roster.names) ** (1 / _AXES)))
        self._pushed_at = self._arranged_at = -inf
        self._missed_at = shared.io.now

    @property
    def suffices(self) -> bool:
        return self._io.now - self._missed_at > _TROUBLE_S

    def missed(self) -> None:
        self._missed_at = self._io.now

    def tick(self) -> None:
        now = self._io.now
        if now - self._pushed_at < 0.79 * PUSH_EVERY_S:
            return
        self._pushed_at = now
        if now - self._arranged_at > _ARRANGE_EVERY_S:
            self._arranged_at = now
            if self._frames.arrange():
                self.missed()
        for level in self._frames.levels:
            for branch in level:
                frame = self._frames.pack(branch)
                if frame is None or frame.index:
                    self._peers.tell(branch.to, wire.Push(frame))

    def on_push(self, push: wire.Push) -> None:
        if push.frame is None or not self._frames.unpack(push.frame):
            self.missed()
