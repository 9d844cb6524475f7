"""The model's learner for each stream that this craft writes, and its way through a restart."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass

from wakemap import model
from wakemap.batch import Batch
from wakemap.node.adoption import Adoption
from wakemap.node.storage.batch_log import MOST_BATCHES, BatchLog, Write
from wakemap.replication import Face, Folded, stream_name

_MAX_STREAMS = 3

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Stream:
    log: BatchLog
    learner: model.Learner | None = None
    fine: bytes = b""
    """What the learner last made."""


class Learners:
    def __init__(
        self, craft: Face, records: Mapping[str, bytes], write: Write, adoption: Adoption
    ) -> None:
        """`records` are the ledger's, as this boot found them."""
        self._craft, self._write, self._adoption = craft, write, adoption
        logs = BatchLog.found(records, write)
        self._streams = {stream: _Stream(its) for stream, its in logs.items()}

    def _hint(self, key: int, body: bytes) -> model.Hint:
        craft = self._craft
        stamp = model.fleet_stamp(summary.body for summary in craft.summaries.values())
        adopted = self._adoption.news(key, body)
        return model.Hint(stamp, craft.roster.generation(craft.me), adopted)

    def fold(self, batch: Batch, key: int, body: bytes, fine: bytes) -> Folded | None:
        """Both bodies with the batch added, or None if the model failed."""
        stream = self._stream(key)
        learner, stream.learner, hint = stream.learner, None, self._hint(key, body)
        try:
            if learner is None or stream.fine != fine:
                learner = stream.log.replay(fine) or self._resume(key, fine)
            if stream.log.length == MOST_BATCHES:
                stream.log.checkpoint(learner, fine)
            finer = learner.fold(batch, hint)
            folded = Folded(model.publish(body, finer), finer)
            for old, new in zip((body, fine), folded, strict=True):
                if model.measurements(new) != model.measurements(old) + len(batch):
                    raise ValueError("the count was not conserved")
                # What peers would reject must never be saved: it would stop the stream for good.
                if model.patch(old, model.diff(old, new)) != new:
                    raise ValueError("the difference does not reproduce the statistics")
        except Exception:
            log.exception("could not fold a batch into stream %s", stream_name(key))
            return None
        stream.log.append(fine, batch, hint)
        stream.learner, stream.fine = learner, finer
        return folded

    def _stream(self, key: int) -> _Stream:
        """Only the few that were used last keep a learner."""
        streams = self._streams
        known = streams.pop(key, None)
        streams[key] = known or _Stream(BatchLog(key, {}, self._write))
        while len(streams) > _MAX_STREAMS:
            streams.pop(next(iter(streams))).log.clear()
        return streams[key]

    def _resume(self, key: int, fine: bytes) -> model.Learner:
        if fine:
            log.info(
                "this disk lacks the learner of stream %s; going on from its statistics",
                stream_name(key),
            )
        learner = model.Learner.resume(fine) if fine else model.Learner()
        self._streams[key].log.checkpoint(learner, fine)
        return learner

    def after_save(self, key: int, batch: Batch) -> None:
        """The work that no save should wait for: adoption, and the learner's checkpoint."""
        self._adoption.after_save(key, float(batch.t.max()))
        stream, saved = self._streams.get(key), self._craft.summaries.get(key)
        if not (stream and stream.learner and saved) or stream.log.length < MOST_BATCHES * 3 // 4:
            return
        if model.measurements(stream.fine) == model.measurements(saved.body):  # None is in flight.
            stream.log.checkpoint(stream.learner, stream.fine)
