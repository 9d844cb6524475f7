"""When each discard was ordered, by this craft's own clock.

A roster travels with the age of each discard, and every craft adds the time for which it has held
it. So no two clocks need agree. Time on the air is left out, and so is that before a craft's own
start: an age is never too great. That takes a clock which neither slows nor stops.
"""

from collections.abc import Callable
from itertools import chain, repeat

from wakemap.roster import Roster


class Discards:
    def __init__(self, clock: Callable[[], float] = lambda: 0.0) -> None:
        self._clock = clock
        self._at: dict[tuple[str, int], float] = {}

    def at(self, name: str, generation: int) -> float:
        return self._at.get((name, generation), self._clock())

    def ages_ms(self, roster: Roster) -> tuple[int, ...]:
        now = self._clock()
        return tuple(max(int(1000 * (now - self.at(*each))), 0) for each in _listed(roster))

    def note(self, roster: Roster, ages_ms: tuple[int, ...]) -> None:
        """A roster without ages is taken to be new."""
        for each, age_ms in zip(_listed(roster), chain(ages_ms, repeat(0)), strict=False):
            self._at[each] = min(self.at(*each), self._clock() - age_ms / 1000)


def _listed(roster: Roster) -> list[tuple[str, int]]:
    return sorted((roster.discards or {}).items())
