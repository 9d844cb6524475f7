"""Folds each batch twice: into its craft's head, and into a piece.

The head's learner goes on from boot to boot, by its `BatchLog`. The piece's starts from nothing at
each boot, and is not stored. Either is resumed from the body whenever it did not make that itself.

A batch that the model fails on is not counted. See journal/refusing-doubtful-writes.md.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass

from msgspec import structs

from wakemap import model
from wakemap.batch import Batch
from wakemap.history import BatchId, Recorder
from wakemap.node.bodies import check
from wakemap.node.storage.batch_log import MOST_BATCHES, BatchLog, Packed, Write
from wakemap.node.writing.adoption import Adoption
from wakemap.node.writing.budget import Budget
from wakemap.replication import Face, Fold, Folded, home, owner

_LONGEST_REPLAY_S = 3.0
"""Where folds are slow, a checkpoint comes early: a restart matters more than the flash."""
_Resume = Callable[[bytes], model.Learner]

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Learning:
    learner: model.Learner | None = None
    fine: bytes = b""
    """What the learner last made."""

    def fold(
        self,
        fine: bytes,
        batch: Batch,
        hint: model.Hint,
        resume: _Resume = model.Learner.resume,
    ) -> bytes:
        """It has no learner until a fold has succeeded."""
        learner, self.learner = self.learner, None
        if learner is None or fine != self.fine:
            learner = resume(fine)
        finer = learner.fold(batch, hint)
        check(fine, finer, model.measurements(fine) + len(batch))
        self.learner, self.fine = learner, finer
        return finer


def can_learn(batch: Batch) -> bool:
    """From nothing. If not, the batch is at fault, and no repeat will be learned."""
    with suppress(Exception):
        _Learning().fold(b"", batch, model.Hint())
        return True
    return False


class Learners:
    def __init__(
        self,
        craft: Face,
        records: Mapping[str, bytes],
        write: Write,
        adoption: Adoption,
        budget: Budget | None = None,
        own_body: Callable[[Fold, bytes, bytes, bool], bytes] | None = None,
        recorder: Recorder | None = None,
    ) -> None:
        """`records` are the ledger's, as this boot found them. `own_body` may put off a review of
        the craft's own head, unless a `budget` has paid for it."""
        self._own_body, self._recorder = own_body, recorder
        self._craft, self._adoption, self._budget = craft, adoption, budget
        self._log = BatchLog(records, write, recorder)
        self._head, self._piece, self._retired = _Learning(), _Learning(), _Learning()
        self._has_folded = False
        self._replay_s = 0.0
        """The processor time of the head's folds since the last checkpoint, in whichever boot."""
        self._fleet_time = model.FleetTime()
        self.restored = asyncio.Event()
        self.failures = 0
        """Folds that the model failed on."""

    async def restore(self) -> None:
        """Folds the log again, a batch at a time, so that the craft serves others meanwhile.

        A fold that cannot wait for this does the rest by itself.
        """
        with suppress(Exception):  # The next fold meets the same error, and reports it.
            while not self._has_folded:
                began_s = time.thread_time()
                if not self._log.refold():
                    break
                self._replay_s += time.thread_time() - began_s
                await asyncio.sleep(0)
        self.restored.set()

    def _hint(self, key: int, body: bytes, generation: int) -> model.Hint:
        craft = self._craft
        bodies = {stream: summary.body for stream, summary in craft.summaries.items()}
        stamp, adopted = model.fleet_stamp(bodies.values()), self._adoption.news(body)
        fleet_time = self._fleet_time
        times = fleet_time.of(bodies, key, craft.real_now), fleet_time.error_s(time.time())
        return model.Hint(stamp, generation, adopted, *times, fleet_time.outvoted)

    def fold(self, fold: Fold, generation: int) -> Folded | None:
        """None if the model fails. The next fold then goes on from the body alone."""
        try:
            folded = self._learn(fold, fold.rows, fold.piece or b"", generation)
        except Exception:
            log.exception("the model failed on a batch, so it is not counted")
            self.failures += 1
            if owner(fold.stream) == self._craft.me and self._has_folded:
                self._log.end()  # It may have that batch.
            return None
        learner = (self._head if owner(fold.stream) == self._craft.me else self._retired).learner
        seen = learner.seen if learner and not fold.is_repeat else None
        return self._recorder.add(fold, generation, seen, folded) if self._recorder else folded

    def _publish(self, fold: Fold, fine: bytes) -> bytes:
        if not fold.ends_step:
            body = model.publish(fold.body, fine, 0)
        elif self._budget:
            body = self._budget.publish(fold.body, fine, self._craft.real_now, self._craft.air_load)
        else:
            body = model.publish(fold.body, fine)
        if self._own_body and owner(fold.stream) == self._craft.me:
            body = self._own_body(fold, fine, body, not self._budget)
        check(fold.body, body, model.measurements(fine))
        return body

    def _learn(self, fold: Fold, batch: Batch, piece: bytes, generation: int) -> Folded:
        def anew(fine: bytes) -> model.Learner:
            return model.Learner.resume(self._adoption.with_ids(fine, fold.body))

        if fold.is_repeat:
            hint = model.Hint(generation=generation)
            return Folded(fold.body, fold.fine, _Learning().fold(b"", batch, hint))
        if owner(fold.stream) == self._craft.me:
            head, hint = self._head, self._hint(home(self._craft.me), fold.body, generation)
            fine = self._fold_own(fold.fine, batch, hint, anew, BatchId.of(fold))
        else:  # A retired craft's call in doubt.
            head, hint = (
                self._retired,
                model.Hint(generation=generation, scattered=True, call=fold.call),
            )
            fine = head.fold(fold.fine, batch, hint, anew)
        body = self._publish(fold, fine)
        if piece == fold.fine:  # The head has nothing else.
            return Folded(body, fine, fine)
        if fold.piece is None and head.learner:
            check(b"", alone := head.learner.piece(), len(batch))
            return Folded(body, fine, alone)
        return Folded(body, fine, self._piece.fold(piece, batch, structs.replace(hint, adopted=())))

    def _fold_own(
        self, fine: bytes, batch: Batch, hint: model.Hint, anew: _Resume, place: BatchId
    ) -> bytes:
        head = self._head
        if head.learner and head.fine == fine and self._log.length == MOST_BATCHES:
            self._checkpoint(head.learner, fine)
        began_s = time.thread_time()
        try:
            finer = head.fold(fine, batch, hint, lambda body: self._resume(body, anew))
        finally:
            self._has_folded = True
        self._replay_s += time.thread_time() - began_s
        self._log.append(fine, Packed.of(batch), hint, place)
        return finer

    def _resume(self, fine: bytes, anew: _Resume) -> model.Learner:
        """Only at a boot can the log lead to a body that the learner is not at."""
        learner = None if self._has_folded else self._log.replay(fine)
        if learner is None and fine:
            log.info("no learner here has made its statistics; going on from them alone")
        if learner is None or self._log.length == MOST_BATCHES:
            self._checkpoint(learner := learner or anew(fine), fine)
        return learner

    def _checkpoint(self, learner: model.Learner, fine: bytes) -> None:
        self._log.checkpoint(learner, fine)
        self._replay_s = 0.0

    def after_save(self, batch: Batch) -> None:
        """The work that no save should wait for: adoption, and the learner's checkpoint."""
        if len(batch):
            self._adoption.after_save(float(batch.t.max()))
        due = self._log.length >= MOST_BATCHES * 7 // 8 or self._replay_s > _LONGEST_REPLAY_S
        if due and self._has_folded and self._head.learner:
            self._checkpoint(self._head.learner, self._head.fine)
