"""Holds a craft's own review back until its readers' next map has it.

Every read must reflect the craft's own batches, so a review would make reads wait for a fuse. The
batch that is due one only counts, and a later batch carries that review. This is for speed alone:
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
    held_until: float
    is_due: bool = False
    """Whether the next batch carries it."""


class Reviews:
    def __init__(self, timing: Timing, clock: Callable[[], float] = time.monotonic) -> None:
        self._timing, self._clock = timing, clock
        self._fine, self._folded_at = b"", -inf
        self.held: Review | None = None

    def publish(self, fold: Fold, fine: bytes, is_read: bool) -> bytes:
        """The coarse body after each fold of the craft's own head, which has made `fine`."""
        now, held, shape = self._clock(), self.held, model.shape(fold.body)
        may_hold = is_read and now < self._folded_at + self._timing.flowing_s
        # A review has rows that may never have been saved, unless this fold goes on from them.
        goes_on, self._fine, self._folded_at = fold.fine == self._fine, fine, now
        if not (held or may_hold) and fold.ends_step:
            return model.publish(fold.body, fine)
        counted = model.publish(fold.body, fine, 0)
        only_counts = model.shape(counted) == shape  # A discard does more.
        if held and not (goes_on and only_counts and held.replaces == shape):
            held = self.held = None
        if not fold.ends_step or (held and may_hold and not held.is_due and now < held.held_until):
            return counted
        if held:
            self.held = None
            return model.publish(held.body, fine, 0)
        body = model.publish(fold.body, fine)
        if may_hold and only_counts and model.shape(body) != shape:
            self.held = Review(body, shape, now + self._timing.longest_held_s)
            return counted
        return body
