"""One register of the replica, with the last few steps that led to it."""

from collections import deque
from math import inf
from typing import Generic, TypeVar

from wakemap.replication.state.landmarks import EVERY, Landmarks
from wakemap.replication.state.registers import Codec, Register, Summary, Whole
from wakemap.replication.state.streams import owner

LOGGED_STEPS = 64  # A minute of batches.
_LOGGED_HEARTBEATS = 16  # 48 s of them. Beyond that, a whole card costs little.
NO_LANDMARKS = Landmarks()
Log = list[tuple[int, int, bytes]]
_R = TypeVar("_R", bound=Register)


class Entry(Generic[_R]):
    __slots__ = (
        "advanced_at", "came_at", "craft", "epoch", "is_stream", "key", "landmarks", "log",
        "mark", "packed", "register", "slot", "whole_bytes",
    )  # fmt: skip

    def __init__(self, slot: int, register: _R, came_at: float) -> None:
        self.came_at = came_at
        self.slot, self.key, self.craft = slot, register.key, owner(register.key)
        self.register, self.epoch, self.mark = register, register.epoch, register.mark
        self.is_stream = isinstance(register, Summary)
        self.log: deque[tuple[int, int, bytes]] = deque(
            maxlen=LOGGED_STEPS if self.is_stream else _LOGGED_HEARTBEATS
        )
        """Consecutive steps up to the register, each after the epoch and mark that it leaves."""
        self.landmarks = NO_LANDMARKS
        self.advanced_at: float | None = None
        """When its count last rose here. None if it has not since it first came."""
        self.packed: Whole | None = None
        self.whole_bytes = 0
        """The size of the last version that came or went whole."""

    @property
    def n(self) -> int:
        return self.mark >> 1

    def whole(self, codec: Codec) -> Whole:
        if self.packed is None:
            self.packed = codec.whole(self.register)
            self.whole_bytes = len(self.packed.data)
        return self.packed

    def base(self, most: float = inf) -> int:
        """The count, up to `most`, from which it can best take a leap; 0 if there is none."""
        is_own = self.mark & 1 and self.n % EVERY and self.n <= most
        return self.n if is_own else self.landmarks.before(int(min(self.n, most)))

    def since_landmark(self) -> Log:
        """The log from the newest landmark on; nothing if it does not reach back to there."""
        newest = self.landmarks.newest
        steps = newest and self.steps_from(newest.epoch, newest.mark)
        return [*self.log][-len(steps) :] if steps else []

    def steps_from(self, epoch: int, mark: int) -> list[bytes] | None:
        """None if the log does not reach back to there."""
        steps = []
        for its_epoch, its_mark, step in reversed(self.log):
            steps.append(step)
            if its_mark == mark and its_epoch == epoch:
                return steps[::-1]
        return None
