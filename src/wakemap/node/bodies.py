"""The model's bodies, as the replication core handles them."""

import logging
from collections.abc import Callable

from wakemap import model
from wakemap.history import drafts
from wakemap.replication import Codec
from wakemap.roster import Roster

log = logging.getLogger(__name__)


def codec_of(
    open_roster: Callable[[bytes], Roster], with_ids: Callable[[bytes], bytes] = bytes
) -> Codec:
    def mend(bodies: list[bytes]) -> bytes:
        return add([*map(with_ids, bodies)])

    def time(body: bytes) -> int:
        return model.progress([body])[0]

    of_bodies = model.diff, model.patch, open_roster, model.measurements, mend, time, model.lacks_s
    return Codec(*of_bodies, drafts=drafts.CODEC)


def check(old: bytes, new: bytes, rows: int) -> None:
    """What peers would reject must never be saved: it would stop its craft for good."""
    if model.measurements(new) != rows:
        raise ValueError("the count was not conserved")
    if model.patch(old, model.diff(old, new)) != new:
        raise ValueError("the difference does not reproduce the statistics")


def add(bodies: list[bytes]) -> bytes:
    """One fine body from several that share no batch. The first is rounded least."""
    total, *others = bodies
    try:
        learner = model.Learner.resume(total)
        for body in others:
            total = learner.absorb(body)
        check(b"", total, sum(map(model.measurements, bodies)))
    except Exception as error:
        log.exception("the model failed to add two histories; one stays in `other`")
        raise ValueError("these bodies cannot be added") from error
    return total
