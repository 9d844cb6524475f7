"""What a client would get from a craft. The checker sees no more of the core than this."""

from collections.abc import Mapping
from dataclasses import dataclass

from wakemap.replication import Craft

Token = Mapping[int, int]


@dataclass(frozen=True, slots=True)
class Answer:
    version: dict[int, int]
    finished: dict[int, tuple[int, int]]
    """By craft: `before` and `batches`."""
    batches: int
    repeats: int
    mapped: list[bytes]
    """The bodies from which the map is made."""
    unmapped: list[bytes]
    """Those whose batches are only counted. They may share batches with any other."""
    token: Token
    digest: object


def answer(craft: Craft) -> Answer:
    summaries = [summary for _, summary in sorted(craft.face.summaries.items()) if summary.n]
    token = {summary.key: summary.n for summary in summaries}
    listed = dict(pair for summary in summaries for pair in summary.absorbed.listed)
    finished = {
        summary.key & 0xFFFF: (summary.absorbed.before, summary.absorbed.batches)
        for summary in summaries
        if summary.absorbed.before
    }
    return Answer(
        token | listed,
        finished,
        sum(summary.all_batches for summary in summaries),
        0,
        [summary.body for summary in summaries],
        [],
        token,
        tuple((summary.key, summary.epoch, summary.mark) for summary in summaries),
    )


def awaited(craft: Craft) -> set[int]:
    """The craft that it tells the operator it is waiting for."""
    words, names = " ".join(craft.face.waiting_for()), craft.face.roster.names
    return {other for other, name in enumerate(names) if name in words}
