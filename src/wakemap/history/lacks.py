"""Names the positions that a craft's summary counts and no tally at a station has."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from wakemap.history.tally import Position, Run, Runs, Span

Dates = Mapping[int, Sequence[tuple[int, int, int]]]
"""By stream: positions, each with the first and the last day of the batches up to the next."""


class Dated(NamedTuple):
    """So many lacking positions, up to this one, add only to these days."""

    last: Position
    positions: int
    first_day: int
    last_day: int


class Lacks(NamedTuple):
    spans: tuple[Span, ...] = ()
    """As long as can be, with no position in them that a tally has."""
    dated: tuple[Dated, ...] = ()


def lacks(counts: Mapping[int, int], dates: Dates, held: Runs) -> Lacks:
    """`counts` are the summary's, by stream. `held` is `united`."""
    by_stream = defaultdict[int, list[Run]](list)
    for run in held:
        by_stream[run.stream].append(run)
    spans, dated, goes_on = list[Span](), list[Dated](), False
    for stream, count in sorted(counts.items()):
        first, end = 1, Run(stream, 0, count + 1, count)
        for run in *by_stream[stream], end:
            if first <= (last := min(run.first - 1, count)):
                spans.append(
                    Span(spans.pop().first if goes_on else (stream, first), (stream, last))
                )
                for (a, *days), (b, *_) in pairwise([*dates.get(stream, ()), (last + 1, 0, 0)]):
                    if (positions := min(b, last + 1) - max(a, first)) > 0:
                        if goes_on and dated and [*dated[-1][2:]] == days:
                            positions += dated.pop().positions
                        dated.append(Dated((stream, min(b - 1, last)), positions, *days))
                goes_on = True
            first, goes_on = run.last + 1, goes_on and run is end
    return Lacks(tuple(spans), tuple(dated))
