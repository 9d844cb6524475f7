from wakemap.area import Floats
from wakemap.model._links import Links
from wakemap.model.learn.moments import Ints

class Graph:
    def __init__(self, links: Links) -> None: ...
    @property
    def groups(self) -> Ints: ...
    def merge(self, above: float) -> int:
        """One sweep, smallest group first: each joins its best neighbour, if their mean score is
        `above` so many nats. Returns how many did."""

    def unite(self, labels: Ints) -> None:
        """Before any merge, joins the pieces that have the same label and a positive link."""

    def scores(self, groups: Ints) -> Floats:
        """Each piece's total score, in nats, with the group given for it. Zero for -1."""

    def move(self) -> tuple[Floats, Ints, Floats]:
        """After the last merge, moves each piece to the group that it has the highest total score
        with. Returns that score in nats, the next best group if it scores over one nat (or else
        -1), and that group's score."""
