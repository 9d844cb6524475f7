"""Has a craft's own review reach its readers' next map before it reaches the replica.

Every read must reflect the craft's own batches, so a review would make reads wait for a fuse. On
radios a save takes longer than a fuse, so that only has to begin with the fold. On direct links the
batch only counts, and a later batch carries the review. All this is for speed alone:
journal/own-reviews-wait-for-their-map.md.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from wakemap import model
from wakemap.node.reading.pacing import Timing
from wakemap.replication import Fold


@dataclass
class Review:
    body: bytes
    replaces: bytes
    """A shape."""
    held_until: float | None = None
    """None once a batch carries it."""
    is_fused: bool = False


class Reviews:
    def __init__(self, timing: Timing, clock: Callable[[], float] = time.monotonic) -> None:
        self._timing, self._clock = timing, clock
        self._fine, self._folded_at = b"", -inf
        self.latest: Review | None = None

    def publish(self, fold: Fold, fine: bytes, body: bytes, is_read: bool, may_hold: bool) -> bytes:
        """What to save for a fold of the craft's own head, which has made `fine` and `body`."""
        now, shape = self._clock(), model.shape(fold.body)
        may_hold &= is_read and now < self._folded_at + self._timing.flowing_s
        # A review has rows that may never have been saved, unless this fold goes on from them.
        goes_on, self._fine, self._folded_at = fold.fine == self._fine, fine, now
        if (held := self.latest) and held.held_until is not None:
            if goes_on and held.replaces == shape and (counted := _counted(fold.body, fine)):
                if not fold.ends_step or (may_hold and not held.is_fused and now < held.held_until):
                    return counted
                held.held_until = None
                return model.publish(held.body, fine, 0)
            self.latest = None
        if is_read and model.shape(body) != shape:
            self.latest = Review(body, shape)
            if may_hold and (counted := _counted(fold.body, fine)):
                self.latest.held_until = now + self._timing.longest_held_s
                return counted
        return body


def _counted(coarse: bytes, fine: bytes) -> bytes | None:
    """None if the shape cannot wait, as after a discard."""
    counted = model.publish(coarse, fine, 0)
    return counted if model.shape(counted) == model.shape(coarse) else None
