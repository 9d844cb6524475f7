"""What the other streams say of time. A silent one sets nobody's."""

from collections.abc import Hashable, Mapping
from statistics import median_high, median_low
from typing import Any, NamedTuple

from wakemap.model.publish import body as bodies
from wakemap.model.settings import present as settings

_SHORTEST_S = 3
_PATIENCE = 64
"""Another stream has fallen silent once its time has stood for so many of this one's batches."""


class _Vote(NamedTuple):
    """How far a live stream is ahead of the steady clock."""

    ahead_s: float
    first: tuple[float, float]
    """The steady time at which it was first about so far ahead, and how far."""
    keeps_step: bool = False
    """Whether it has gone on at the pace of real time. Until then, its news may only be old."""

    @classmethod
    def after(cls, was: "_Vote | None", t: int, steady_s: float) -> "_Vote":
        if was and (off_s := abs(t - steady_s - was.first[1])) < settings.STEP_S:
            return cls(t - steady_s, was.first, steady_s - was.first[0] > 2 * off_s + _SHORTEST_S)
        return cls(t - steady_s, (steady_s, t - steady_s))


class FleetTime:
    """A craft keeps one, and asks it once before each of its batches."""

    def __init__(self) -> None:
        self._seen: dict[Hashable, tuple[int, int, _Vote | None]] = {}
        """Each stream's time, for how many more batches it counts, and its vote."""
        self._steady_s = 0.0
        self._ahead_s: float | None = None
        """How far the fleet's time is ahead of the steady clock, if the craft's is wrong."""
        self._agreed_s: float | None = None
        """The same of the time that it last went by. That settles a tie."""
        self._own_t, self._leapt_from = 0, dict[Hashable, bool]()
        """Whether it was this stream's time that leapt, when it parted from another's."""
        self.outvoted = False
        """As of the last `of`, whether that time counts for more than the stream's own. A single
        other stream's does if this one has leapt from it, or else if its batches are larger."""

    def of(self, replica: Mapping[Any, bytes], own: Hashable, steady_s: float = 0) -> int:
        """The median of the other streams that are going on, or zero. `steady_s` is a reading of
        any clock that keeps real time."""
        before, self._seen = self._seen, {}
        fresh, self._steady_s = steady_s - self._steady_s < settings.STEP_S / 2, steady_s
        rows, steps, own_t = bodies.position(replica.get(own, b""))
        own_was, self._own_t = self._own_t, own_t
        for stream in replica.keys() - {own}:
            t = bodies.position(replica[stream])[2]
            was, left, vote = before.get(stream, (t, 0, None))
            if went_on := 0 < was < t:
                is_live = fresh and bodies.is_live(replica[stream])
                vote = _Vote.after(vote, t, steady_s) if is_live else None
            if own_was and abs(was - own_was) < settings.GAP_S and abs(t - own_t) > settings.LATE_S:
                self._leapt_from[stream] = abs(own_t - own_was) > abs(t - was)
            self._seen[stream] = t, _PATIENCE if went_on else left - 1, vote
        going = {stream: t for stream, (t, left, _) in self._seen.items() if left > 0}
        fleet_t = median_low(going.values() or [0])
        voters = [stream for stream, t in going.items() if abs(t - fleet_t) < settings.GAP_S]
        self.outvoted = 2 * len(voters) > len(going)
        if len(going) == 1:
            its_rows, its_steps, _ = bodies.position(replica[voters[0]])
            self.outvoted = self._leapt_from.get(voters[0], rows * its_steps < its_rows * steps)
        return fleet_t

    def error_s(self, clock_t: float) -> int:
        """What to add to the craft's clock, as read at the last `of`: nothing, unless it is unset
        or most live streams go by another time."""
        own_s = clock_t - self._steady_s
        cast = [vote for _, left, vote in self._seen.values() if left > 0 and vote]
        votes = [s for s, _, keeps_step in cast if keeps_step or s > own_s - settings.STEP_S]
        if votes:
            if clock_t > settings.UNSET_T:
                votes.append(own_s)
            was_s = own_s if self._agreed_s is None else self._agreed_s
            ahead_s = min(median_low(votes), median_high(votes), key=lambda s: abs(s - was_s))
            self._agreed_s = ahead_s
            if abs(ahead_s - own_s) < settings.STEP_S:
                self._ahead_s = None
            elif self._ahead_s is None or abs(ahead_s - self._ahead_s) > settings.STEP_S:
                self._ahead_s = ahead_s
        wrong = self._ahead_s is not None and abs(self._ahead_s - own_s) >= settings.STEP_S
        return round((self._ahead_s or 0) - own_s) if wrong else 0
