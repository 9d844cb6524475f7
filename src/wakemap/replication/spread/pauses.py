"""When a craft on a radio may begin its next save. All the batches that wait share it.

Every craft relays each save's step, so the pause grows with the beat and with the fleet. A save
begins as a batch arrives, since a later one would hold no more batches, and only delay them.
"""

from wakemap.replication.spread.airtime import SHORTEST_BEAT_S, Airtime

BEATS, _LONGEST_S = 5, 3.5
_LARGE_FLEET = 150  # A smaller one counts only what a beat has beyond the shortest.
_HUGE_FLEET, _MOST_STRETCH = 500, 2
_FULL_STRETCH = 1.6  # On a full channel. Twice the batches take only a third more bytes.
_BATCH_S = 1.0  # For so long after a pause, a save waits for the sensor's next batch.


class Pauses:
    def __init__(self, airtime: Airtime, fleet: int, now: float) -> None:
        self._airtime, self.fleet = airtime, fleet
        self.next_save_at = self._ends_at = self._saved_at = now

    @property
    def stretch(self) -> float:
        return min(max(self.fleet / _HUGE_FLEET, 1), _MOST_STRETCH)

    @property
    def steps_apart_s(self) -> float:
        """At most, for a stream with a batch each second."""
        return self._pause_s(self.stretch) + _BATCH_S

    def _pause_s(self, stretch: float) -> float:
        beat_s = self._airtime.usual_beat_s - SHORTEST_BEAT_S * (self.fleet <= _LARGE_FLEET)
        pause_s = min(BEATS * beat_s, _LONGEST_S) * min(stretch, _MOST_STRETCH)
        return pause_s if pause_s > _BATCH_S else 0.0  # A shorter one would join no batches.

    @property
    def may_hurry(self) -> bool:
        """Whether a save and its answers may add frames."""
        return not self._pause_s(1)

    def on_save(self, now: float) -> None:
        is_full = not self._airtime.has_room(now)
        pause_s = self._pause_s(self.stretch * _FULL_STRETCH if is_full else self.stretch)
        self._saved_at, self._ends_at = now, now + pause_s
        self.next_save_at = self._ends_at + min(pause_s, _BATCH_S)

    def on_batch(self, now: float) -> None:
        """The beat may have become much shorter since the last save."""
        if now >= min(self._ends_at, self._saved_at + self._pause_s(_MOST_STRETCH)):
            self.next_save_at = now
