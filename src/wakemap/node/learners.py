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
from wakemap.node import moments
from wakemap.node.adoption import Adoption
from wakemap.node.relearning import Relearning
from wakemap.node.retained import Retained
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
        self._retained = Retained(records, write)
        self._relearning = Relearning(craft, self._retained)
        self.relearn = self._relearning.tick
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

    def _hint(self, key: int, body: bytes, generation: int) -> model.Hint:
        craft = self._craft
        bodies = {stream: summary.body for stream, summary in craft.summaries.items()}
        stamp, adopted = model.fleet_stamp(bodies.values()), self._adoption.news(key, body)
        times = self._fleet_time.of(bodies, key), int(craft.real_now)
        return model.Hint(stamp, generation, adopted, *times)

    def fold(
        self,
        batch: Batch | None,
        key: int,
        body: bytes,
        fine: bytes,
        finished: Mapping[int, bytes] = {},
    ) -> Folded | None:
        """Both bodies with the batch added, and the fine bodies of some `finished` streams.

        Without a batch, only with the rows that `relearn` has ready; None if there are none.
        """
        if not batch and not self._is_published(key, fine):  # The batch in flight may absorb more.
            return None
        fines = {key: fine, **finished}
        largest = max(fines, key=lambda stream: model.measurements(fines[stream]))
        batch = batch and self._relearning.sift(batch)
        generation, later = self._relearning.heed(fines)
        if not (batch or later):
            return None
        hint = self._hint(key, body, generation)
        rows = len(batch or ()) + sum(map(model.measurements, fines.values()))
        try:
            return self._learn(batch, key, body, fines, largest, rows, hint, later)
        except Exception:
            log.exception(
                "the model failed on a batch of stream %s, which counts as `other`",
                stream_name(key),
            )
            self.failures += 1
        if batch:  # The streams that it absorbs, and the rows given back, need not go with it.
            with suppress(Exception):
                counted = replace(batch, track=np.full(len(batch), ONLY_COUNTED))
                return self._learn(counted, key, body, fines, largest, rows, hint, later)
        kept = body if largest == key else fines[largest], fines[largest]
        return Folded(*(model.only_counted(old, rows - model.measurements(old)) for old in kept))

    def _learn(
        self,
        batch: Batch | None,
        key: int,
        body: bytes,
        fines: dict[int, bytes],
        largest: int,
        rows: int,
        hint: model.Hint,
        later: list[bytes],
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
        if later:
            learner.absorb(b"", hint)
        for spared in later:
            learner.recover(spared)
        packed = Packed.of(batch) if batch else None
        began_s = time.thread_time()
        finer = learner.fold(batch, hint) if batch else learner.absorb(b"", hint)
        stream.replay_s += time.thread_time() - began_s
        folded = Folded(model.publish(body if largest == key and not later else b"", finer), finer)
        for old, new in zip((body, fines[key]), folded, strict=True):
            if model.measurements(new) != rows:
                raise ValueError("the count was not conserved")
            # What peers would reject must never be saved: it would stop the stream for good.
            if model.patch(old, model.diff(old, new)) != new:
                raise ValueError("the difference does not reproduce the statistics")
        if len(fines) > 1 or later or not packed:
            stream.log.checkpoint(learner, finer)
        else:
            stream.log.append(fines[key], packed, hint)
        if batch and packed:
            self._retained.keep(key, moments.moment(self._craft.real_now), batch, packed, finer)
        self._relearning.on_folded(key, fines, finer)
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
        self._adoption.after_save(key, float(batch.t.max()))
        if not ((stream := self._streams.get(key)) and stream.learner):
            return
        due = stream.log.length >= MOST_BATCHES * 7 // 8 or stream.replay_s > _LONGEST_REPLAY_S
        if due and self._is_published(key, stream.fine):
            stream.log.checkpoint(stream.learner, stream.fine)
            stream.replay_s = 0.0
