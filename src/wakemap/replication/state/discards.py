"""When each discard was ordered, by this craft's own clock.

A roster travels with the age of each discard, and every craft adds the time for which it has held
it. So no two clocks need agree. Time on the air is left out, and so is that before a craft's own
start: an age is never too great. That takes a clock which neither slows nor stops.

A roster from a bundle or a ledger has no ages, so a copy with ages replaces it. It also states the
command's own moment, which holds for a craft on that machine, or if both clocks are steered.
"""

from collections.abc import Callable
from itertools import chain, repeat

from wakemap.roster import Moment, Roster

_SURE = 1 - 2e-4
"""Of another's age. Two crystals differ by less, and over months they would bring bad rows back."""


class Discards:
    def __init__(
        self,
        clock: Callable[[], float] = lambda: 0.0,
        place: Callable[[Moment], float | None] = lambda moment: None,
    ) -> None:
        """`place` tells a moment by `clock`, if it can."""
        self._clock, self._place = clock, place
        self._at: dict[tuple[str, int], float] = {}
        self.dated: set[tuple[str, int]] = set()
        """Those of which something has told the time."""
        self.exact: set[tuple[str, int]] = set()
        """Those whose age leaves out no time for which its holders were off."""

    def at(self, name: str, generation: int) -> float:
        return self._at.get((name, generation), self._clock())

    def ages_ms(self, roster: Roster) -> tuple[int, ...]:
        """0 for one that is not dated, and odd for one that is exact."""

        def age_ms(each: tuple[str, int]) -> int:
            ms = int(1000 * (self._clock() - self.at(*each)))
            return max(ms - 1, 0) | 1 if each in self.exact else max(ms, 0) & ~1

        return tuple(age_ms(each) * (each in self.dated) for each in _listed(roster))

    def on_restored(self, roster: Roster) -> None:
        """All ages so far were read from the disk."""
        self.exact.clear()
        self.note(roster)

    def note(self, roster: Roster, ages_ms: tuple[int, ...] = ()) -> None:
        """A discard of which nothing tells the time is taken to be new."""
        for each, age_ms in zip(_listed(roster), chain(ages_ms, repeat(0)), strict=False):
            moment = (roster.discarded_at or {}).get(each[0])
            placed = self._place(moment) if moment else None
            times = self.at(*each), self._clock() - _SURE * age_ms / 1000, placed
            self._at[each] = min(at for at in times if at is not None)
            if age_ms or placed is not None:
                self.dated.add(each)
            if age_ms & 1 or placed is not None:
                self.exact.add(each)


def _listed(roster: Roster) -> list[tuple[str, int]]:
    return sorted((roster.discards or {}).items())
