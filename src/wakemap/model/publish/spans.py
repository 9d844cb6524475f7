"""A union of spans of time, whatever the order in which they come."""

from bisect import bisect_left, bisect_right
from typing import Any

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.settings import present as settings

MOST_SPANS = 128
"""Beyond that only the length of the oldest is kept."""

Span = tuple[float, float]


class Spans(msgspec.Struct):
    edges: list[float] = []
    """The starts and ends, in order."""
    seconds: float = 0.0
    forgotten_t: float = -np.inf

    @property
    def start(self) -> float:
        return self.edges[0] + 1 if self.edges else 0

    def add(self, start: float, end: float, slack_s: float = 0) -> list[Span]:
        """Returns the parts that are new. It fills any gap of under `slack_s` to a neighbour."""
        edges = self.edges
        first, last = bisect_left(edges, start), bisect_right(edges, end)
        if first % 2 == 0 and first and start - edges[first - 1] < slack_s:
            start = edges[first := first - 1]
        if last % 2 == 0 and last < len(edges) and edges[last] - end < slack_s:
            end, last = edges[last], last + 1
        starts = [] if first % 2 else [start]  # An odd place is within a span.
        ends = [] if last % 2 else [end]
        gaps = starts + edges[first:last] + ends
        edges[first:last] = starts + ends
        self.forgotten_t = max([self.forgotten_t, *edges[: -2 * MOST_SPANS]])
        del edges[: -2 * MOST_SPANS]
        new = [(a, b) for a, b in zip(gaps[::2], gaps[1::2], strict=True) if a < b]
        self.seconds += sum(b - a for a, b in new)
        return new

    def shift(self, start: float, end: float, by_s: float) -> None:
        """Moves the spans that end between two times, but for what lies well before the first."""
        spans, self.edges = list(zip(self.edges[::2], self.edges[1::2], strict=True)), []
        for a, b in spans:
            self.seconds -= b - a
            cut = b if not start <= b <= end else a if a > start - settings.STEP_S else start
            for part in (a, cut), (cut + by_s, b + by_s):
                if part[0] < part[1]:
                    self.add(*part)

    def since(self, t: Any) -> Any:
        """The seconds from each time on."""
        if len(self.edges) <= 2:
            start, end = self.edges or (0, 0)
            return end - np.minimum(np.maximum(t, start), end)
        upto = self._upto()
        return np.interp(t, self.edges, upto[-1] - upto)

    def lacks_s(self, start: float, end: float) -> float:
        """The seconds of a span that it does not hold."""
        return float(end - start - self.since(start) + self.since(end))

    def recalls(self, t: float) -> bool:
        """Whether it still has all its spans from this time on."""
        return t >= self.forgotten_t

    def before(self, t: Any, seconds: Any) -> Any:
        """The times from which there are so many seconds up to `t`."""
        upto, edges = self._upto(), self.edges or [0.0]
        return np.minimum(np.interp(upto[-1] - self.since(t) - seconds, upto, edges), t)

    def around(self, t: Floats) -> Floats:
        """(2, n): the start and end of the span that holds each time, or infinite ones."""
        edges = np.array([-np.inf, *self.edges, np.inf])
        at = edges.searchsorted(t - 1e-6)
        return np.where(at % 2 == 0, [edges[at - 1], edges[at]], [[-np.inf], [np.inf]])

    def _upto(self) -> Floats:
        edges = np.array(self.edges or [0.0])
        lengths = np.zeros(len(edges))
        lengths[1::2] = edges[1::2] - edges[::2]
        return lengths.cumsum()
