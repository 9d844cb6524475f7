"""What the simulation knows of each row and discard, and which wrong verdicts no program avoids.

The proofs are in journal/a-doubtful-discard-is-refused.md.
"""

from dataclasses import dataclass
from math import inf

from wakemap.node.writing.received import Known

_TELLS_WITHIN_S = 0.5
"""From when a craft has heard of its discard, until its card is with another."""


@dataclass
class Row:
    craft: int
    measured_at: float
    has_age: bool
    known: Known
    states_it: bool
    called_at: float = -inf
    """The last time."""
    sure_of: int = 0
    """The greatest generation against which a reply has dated it, without assuming."""
    feeds_generation: int = 0
    """In the name of its feed."""
    is_inherited: bool = False
    """Another craft than its own has folded it."""


@dataclass
class Command:
    generation: int
    given_at: float
    heard_at: float = inf
    """By its craft's sensor, from that craft."""
    named: frozenset[int] = frozenset()
    """The batches of its craft's latest feeds, if that had them and answered the command."""
    came_at: float = inf
    """To its craft."""
    cut_off_at: float = inf
    """Its craft, which has then retired."""
    is_reported: bool = False
    """Its craft has confirmed it, or has saved a batch since, or another has received its card."""

    @property
    def is_unreported(self) -> bool:
        return not self.is_reported and self.cut_off_at < self.came_at + _TELLS_WITHIN_S


def cannot_be_told(batch: int, row: Row, command: Command, is_mapped: bool) -> bool:
    """On the map, its call had the bytes of a fresh one, and no reply to the command could have
    named it. Off the map, its craft's heirs know no more than if that had never heard."""
    is_bare = not row.has_age and row.called_at > command.given_at and batch not in command.named
    is_orphaned = row.is_inherited and row.feeds_generation < command.generation
    return not row.states_it and (is_bare if is_mapped else is_orphaned and command.is_unreported)
