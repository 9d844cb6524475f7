"""Which seconds one source has stated of which squares. Its stays do not say where their gaps
are."""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.publish.spans import Spans
from wakemap.model.publish.stays import Places

_MOST_SETS, _MOST_SQUARES = 64, 32_768


class Heard(msgspec.Struct):
    sets: list[tuple[Places, Spans]] = []
    """Sets of squares, each with its times. The latest is last."""
    others: Spans = msgspec.field(default_factory=Spans)
    """The times of the sets that it has forgotten, which may have had any square."""

    def add(self, squares: Places, start: float, end: float, inherited: Spans) -> Floats:
        """Returns the seconds that are surely new to each. `inherited` times may be of any."""
        met = [own for own in self.sets if _meets(own[1], start, end)]
        held = np.array([np.ones(len(squares), bool), *(np.isin(squares, own) for own, _ in met)])
        kinds, kind = np.unique(held, return_inverse=True, axis=1) if met else (held[:, :1], 0)
        new_s = []
        for among in kinds[1:].T:
            known = Spans()
            for spans in inherited, self.others, *(met[k][1] for k in np.flatnonzero(among)):
                _pour(spans, known, start, end)
            new_s.append(known.lacks_s(start, end) * known.recalls(start))

        same = (spans for own, spans in self.sets if np.array_equal(own, squares))
        (spans := next(same, Spans())).add(start, end)
        self.sets = [*(own for own in self.sets if own[1] is not spans), (squares, spans)]
        while len(self.sets) > _MOST_SETS or sum(len(own) for own, _ in self.sets) > _MOST_SQUARES:
            _pour(self.sets.pop(0)[1], self.others, 0, np.inf)
        return np.broadcast_to(np.array(new_s)[np.ravel(kind)], len(squares))


def _meets(spans: Spans, start: float, end: float) -> bool:
    return (
        bool(spans.edges)
        and spans.edges[-1] > start
        and (spans.edges[0] < end or not spans.recalls(start))
    )


def _pour(spans: Spans, into: Spans, start: float, end: float) -> None:
    """Adds all that they may hold between two times."""
    if _meets(spans, start, end):
        edges = [-np.inf, spans.forgotten_t, *spans.edges]
        for first, last in np.clip(edges, start, end).reshape(-1, 2).tolist():
            if first < last:
                into.add(first, last)
