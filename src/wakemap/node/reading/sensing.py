"""Whether each craft's sensors see traffic, watch quiet water, or have stopped.

The map, `wakemap status` and the metrics all show this one judgement.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from wakemap import model
from wakemap.node.shapes import SensorState
from wakemap.replication import Face, Health, owner

SILENT_S = 120.0  # As on the map.
_LOOK_EVERY_S = 5.0
_NOTHING = 0, 0


class Silence(NamedTuple):
    seconds: float
    known: bool
    """Otherwise it may have lasted longer."""
    after: SensorState = "quiet"
    """How the sensor fared when it began."""

    @property
    def is_short(self) -> bool:
        return self.known and self.seconds < SILENT_S


def shortest(silences: Iterable[Silence], default: Silence) -> Silence:
    return min(silences, key=lambda one: (not one.is_short, one), default=default)


def state(silences: list[Silence], reachable: bool = True) -> SensorState:
    if not silences:
        return "none"
    if not reachable:
        return "unknown"
    if alive := [one.after for one in silences if one.is_short]:
        return min(alive, key=("traffic", "unknown", "quiet").index)
    return "silent" if min(silences).seconds >= SILENT_S else "unknown"


class Sensing:
    def __init__(self, craft: Face) -> None:
        self._craft = craft
        self._before: dict[int, tuple[int, int]] | None = None
        """Each craft's time and rows, when this one was first asked and ready. A recovery advances
        streams too, so only what has been added since then shows that a sensor is live."""
        self._rose: dict[int, tuple[int, int]] = {}
        """The same, when its rows were last seen to rise. A body does not date all its rows."""

    def follow(self) -> None:
        self._look()
        asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self.follow)

    def _look(self) -> dict[int, tuple[int, int]]:
        bodies = defaultdict[int, list[bytes]](list)
        for stream, summary in self._craft.summaries.items():
            bodies[owner(stream)].append(summary.body)
        now = {one: model.progress(own) for one, own in bodies.items()}
        if self._before is None and self._craft.ready:
            self._before = now
        for one, (t, rows) in now.items():
            if rows != self._rose.get(one, _NOTHING)[1]:
                self._rose[one] = t, rows
        return now

    def silences(self) -> dict[int, list[Silence]]:
        """By craft: that of each stream that has a batch, with or without rows, and of its feed."""
        craft, found, now = self._craft, defaultdict[int, list[Silence]](list), self._look()
        before = now if self._before is None else self._before
        for stream, summary in craft.summaries.items():
            if any(its := model.progress([summary.body])):
                one = owner(stream)
                found[one].append(
                    self._silence(stream, its[0], before.get(one, _NOTHING), now[one])
                )
        for one in craft.cards.keys() - {*craft.silent(), *craft.roster.retired}:
            for note in craft.cards[one].presence.notes:
                if isinstance(note, Health) and (silent_s := note.receiver_silent_s) is not None:
                    # Any other figure is rounded down, and may count from the start of its feed.
                    found[one].append(Silence(silent_s, not silent_s))
        return found

    def _silence(
        self, stream: int, last_t: int, before: tuple[int, int], now: tuple[int, int]
    ) -> Silence:
        """A batch from a backlog or an earlier boot may be of any age. It may have any date, so
        that counts only where it agrees with when it came."""
        craft = self._craft
        least_s = craft.age_s(craft.changed_at(stream))
        agrees = abs(time.time() - last_t - least_s) < SILENT_S / 2
        is_live = now > before and craft.advanced_at(stream) is not None
        rose_t, rows = self._rose.get(owner(stream), _NOTHING)
        if not rows or now[0] - rose_t >= SILENT_S:
            return Silence(least_s, agrees or is_live)
        return Silence(least_s, agrees or is_live, "unknown" if rows == before[1] else "traffic")
