"""The model's learner for each stream that this craft writes, and its way through a restart."""

import asyncio
import logging
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np

from wakemap import model
from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.node.adoption import Adoption
from wakemap.node.storage.batch_log import MOST_BATCHES, BatchLog, Packed, Write
from wakemap.replication import Face, Folded, stream_name

_MAX_IN_MEMORY = 3
_LONGEST_REPLAY_S = 3.0
"""Where folds are slow, a checkpoint comes early: a restart matters more than the flash."""

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Stream:
    log: BatchLog
    learner: model.Learner | None = None
    fine: bytes = b""
    """What the learner last made."""
    replay_s: float = 0.0
    """The processor time of its folds since the last checkpoint."""


class Learners:
    def __init__(
        self, craft: Face, records: Mapping[str, bytes], write: Write, adoption: Adoption
    ) -> None:
        """`records` are the ledger's, as this boot found them."""
        self._craft, self._write, self._adoption = craft, write, adoption
        logs = BatchLog.found(records, write)
        self._streams = {stream: _Stream(its) for stream, its in logs.items()}
        self._fleet_time = model.FleetTime()
        self.failures = 0
        """Batches that the model failed on, and that were only counted."""

    async def restore(self) -> None:
        """Folds each log again, a batch at a time, so that the craft serves others meanwhile.

        A fold that cannot wait for this replays the log by itself.
        """
        with suppress(Exception):  # The next fold meets the same error, and reports it.
            for key in sorted(self._streams.keys() & self._craft.summaries.keys())[
                -_MAX_IN_MEMORY:
            ]:
                stream = self._streams[key]
                for stage in stream.log.refolds():
                    stream.learner, stream.fine = stage
                    await asyncio.sleep(0)
                    if (stream.learner, stream.fine) != stage:
                        break

    def _hint(self, key: int, body: bytes) -> model.Hint:
        craft = self._craft
        bodies = {stream: summary.body for stream, summary in craft.summaries.items()}
        stamp, adopted = model.fleet_stamp(bodies.values()), self._adoption.news(key, body)
        fleet_time = self._fleet_time
        times = fleet_time.of(bodies, key, craft.real_now), fleet_time.error_s(time.time())
        return model.Hint(stamp, craft.roster.generation(craft.me), adopted, *times)

    def fold(
        self,
        batch: Batch,
        key: int,
        body: bytes,
        fine: bytes,
        finished: Mapping[int, bytes] = {},
    ) -> Folded:
        """Both bodies with the batch added, and the fine bodies of some `finished` streams."""
        fines = {key: fine, **finished}
        largest = max(fines, key=lambda stream: model.measurements(fines[stream]))
        hint = self._hint(key, body)
        rows = len(batch) + sum(map(model.measurements, fines.values()))
        try:
            return self._learn(batch, key, body, fines, largest, rows, hint)
        except Exception:
            log.exception(
                "the model failed on a batch of stream %s, which counts as `other`",
                stream_name(key),
            )
            self.failures += 1
        with suppress(Exception):  # The streams that it absorbs need not go with it.
            counted = replace(batch, track=np.full(len(batch), ONLY_COUNTED))
            return self._learn(counted, key, body, fines, largest, rows, hint)
        kept = body if largest == key else fines[largest], fines[largest]
        return Folded(*(model.only_counted(old, rows - model.measurements(old)) for old in kept))

    def _learn(
        self,
        batch: Batch,
        key: int,
        body: bytes,
        fines: dict[int, bytes],
        largest: int,
        rows: int,
        hint: model.Hint,
    ) -> Folded:
        """The largest stream's learner goes on, since what is absorbed has been rounded."""
        learner = self._take(key, fines[key])
        stream = self._streams[key]
        if largest != key:
            young, learner = learner, self._take(largest, fines[largest])
            learner.succeed(young)
            hint = model.Hint(hint.stamp, hint.generation)
        elif stream.log.length == MOST_BATCHES:
            stream.log.checkpoint(learner, fines[key])
        for absorbed in sorted(fines.keys() - {largest}):
            learner.absorb(fines[absorbed], hint)
        began_s = time.thread_time()
        finer = learner.fold(batch, hint)
        stream.replay_s += time.thread_time() - began_s
        folded = Folded(model.publish(body if largest == key else b"", finer), finer)
        for old, new in zip((body, fines[key]), folded, strict=True):
            if model.measurements(new) != rows:
                raise ValueError("the count was not conserved")
            # What peers would reject must never be saved: it would stop the stream for good.
            if model.patch(old, model.diff(old, new)) != new:
                raise ValueError("the difference does not reproduce the statistics")
        if len(fines) > 1:
            stream.log.checkpoint(learner, finer)
        else:
            stream.log.append(fines[key], Packed.of(batch), hint)
        stream.learner, stream.fine = learner, finer
        return folded

    def _is_published(self, key: int, fine: bytes) -> bool:
        saved = self._craft.summaries.get(key)
        return saved is not None and model.measurements(fine) == model.measurements(saved.body)

    def _take(self, key: int, fine: bytes) -> model.Learner:
        """The learner that made this body. Its stream has none until a fold has succeeded."""
        stream = self._stream(key)
        learner, stream.learner = stream.learner, None
        if learner and stream.fine == fine:
            return learner
        return stream.log.replay(fine) or self._resume(key, fine)

    def _stream(self, key: int) -> _Stream:
        """The few that were used last keep a learner. The others keep its log until absorbed."""
        streams = self._streams
        known = streams.pop(key, None)
        streams[key] = known or _Stream(BatchLog(key, {}, self._write))
        for earlier in list(streams)[:-_MAX_IN_MEMORY]:
            streams[earlier].learner = None
            if earlier not in self._craft.summaries:
                streams.pop(earlier).log.clear()
        return streams[key]

    def _resume(self, key: int, fine: bytes) -> model.Learner:
        if fine:
            log.info(
                "this disk lacks the learner of stream %s; going on from its statistics",
                stream_name(key),
            )
        learner = model.Learner.resume(fine)
        self._streams[key].log.checkpoint(learner, fine)
        return learner

    def after_save(self, key: int, batch: Batch) -> None:
        """The work that no save should wait for: adoption, and the learner's checkpoint."""
        if len(batch):
            self._adoption.after_save(key, float(batch.t.max()))
        if not ((stream := self._streams.get(key)) and stream.learner):
            return
        due = stream.log.length >= MOST_BATCHES * 7 // 8 or stream.replay_s > _LONGEST_REPLAY_S
        if due and self._is_published(key, stream.fine):
            stream.log.checkpoint(stream.learner, stream.fine)
            stream.replay_s = 0.0
