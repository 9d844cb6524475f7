from wakemap.area import Floats
from wakemap.model._links import Links
from wakemap.model.moments import Ints

class Graph:
    def __init__(self, links: Links) -> None: ...
    @property
    def groups(self) -> Ints: ...
    def merge(self, above: float) -> int:
        """One sweep, smallest group first: each joins its best neighbour, if their mean score is
        `above` so many nats. Returns how many did."""

    def move(self) -> Floats:
        """After the last merge, moves each piece to the group that it has the highest total score
        with. Returns that score, in nats."""
