"""The model's learner for each stream that this craft writes."""

import logging
from collections.abc import Callable

from wakemap import model
from wakemap.batch import Batch
from wakemap.replication.saving.writer import Folded
from wakemap.replication.state.registers import stream_name

_MAX_LEARNERS = 3

log = logging.getLogger(__name__)


class Learners:
    def __init__(self, bodies: Callable[[], dict[str, bytes]]) -> None:
        self._bodies = bodies
        self._learners: dict[int, tuple[model.Learner, bytes]] = {}

    def fold(self, batch: Batch, stream: int, body: bytes, fine: bytes) -> Folded | None:
        """The statistics `body` with the batch added, or None if the model failed."""
        learner, its_body = self._learners.pop(stream, (None, None))
        try:
            if learner is None or its_body != body:
                learner = model.Learner.resume(body)
            folded = learner.fold(batch, model.Hint(model.fleet_stamp(self._bodies().values())))
            if model.measurements(folded) != model.measurements(body) + len(batch):
                raise ValueError("the count was not conserved")
            # What peers would reject must never be saved: it would stop the stream for good.
            if model.patch(body, model.diff(body, folded)) != folded:
                raise ValueError("the difference does not reproduce the statistics")
        except Exception:
            log.exception("could not fold a batch into stream %s", stream_name(stream))
            return None
        self._learners[stream] = learner, folded
        if len(self._learners) > _MAX_LEARNERS:
            del self._learners[next(iter(self._learners))]
        return Folded(folded, folded)
