"""When a craft on a radio may begin its next save. All the batches that wait share it.

Every craft relays each save's step, so the pause grows with the beat and with the fleet. A save
begins as a batch arrives, since a later one would hold no more batches, and only delay them.

After a boot, a sensor repeats one call in doubt, and the rest once that is saved. Those wait only
for each other. Repeats that are still waiting time out together, and so come again together. The
first of them must not begin a save alone.
"""

from math import inf

from wakemap.replication.spread.airtime import SHORTEST_BEAT_S, Airtime

BEATS, _LONGEST_S = 5, 3.5
_LARGE_FLEET = 150  # A smaller one counts only what a beat has beyond the shortest.
_HUGE_FLEET, _MOST_STRETCH = 500, 2
_FULL_STRETCH = 1.6  # On a full channel. Twice the batches take only a third more bytes.
_BATCH_S = 1.0  # For so long after a pause, a save waits for the sensor's next batch.
_REPEATS_SAVES = 3  # Without a pause. Only so many, since a sensor may stay on its old feed.
_GATHER_S = 0.1


class Pauses:
    def __init__(self, airtime: Airtime, fleet: int, now: float) -> None:
        self._airtime, self.fleet = airtime, fleet
        self.next_save_at = self._ends_at = self._saved_at = now
        self._saves, self._gather_s, self._gathered_at = 0, 0.0, -inf

    @property
    def stretch(self) -> float:
        return min(max(self.fleet / _HUGE_FLEET, 1), _MOST_STRETCH)

    @property
    def news_beat_s(self) -> float:
        """The same at every craft. Heartbeats follow it, and must be rarer than saves."""
        beat_s = self._airtime.radio.beat_s(self.fleet)
        return max(beat_s, self._pause_for(beat_s) / (BEATS + 1))

    @property
    def steps_apart_s(self) -> float:
        """At most, for a stream with a batch each second."""
        return self._pause_for(self._airtime.usual_beat_s) + _BATCH_S

    @property
    def may_hurry(self) -> bool:
        """Whether a save and its answers may add frames."""
        return not self._pause_for(self._airtime.usual_beat_s)

    def _pause_for(self, beat_s: float) -> float:
        beat_s -= SHORTEST_BEAT_S * (self.fleet <= _LARGE_FLEET)
        pause_s = min(BEATS * self.stretch * beat_s, _LONGEST_S) * self.stretch
        return pause_s if pause_s > _BATCH_S else 0.0  # A shorter one would join no batches.

    def on_save(self, now: float, has_guests: bool) -> None:
        """It is told once for each keeper."""
        self._saves += now > self._saved_at
        self._gather_s, self._gathered_at = _GATHER_S * has_guests, -inf
        expects_repeats = has_guests and self._saves <= _REPEATS_SAVES
        pause_s = 0.0 if expects_repeats else self._pause_for(self._airtime.usual_beat_s)
        if not self._airtime.has_room(now):
            pause_s = min(_FULL_STRETCH * pause_s, _MOST_STRETCH * _LONGEST_S)
        self._saved_at, self._ends_at = now, now + pause_s
        self.next_save_at = self._ends_at + min(pause_s, _BATCH_S)

    def on_batch(self, now: float) -> None:
        """The beat may have become much shorter since the last save."""
        longest_s = _MOST_STRETCH * self._pause_for(self._airtime.usual_beat_s)
        if now >= min(self._ends_at, self._saved_at + longest_s):
            if now > self._gathered_at + _BATCH_S:
                self._gathered_at = now + min(self._gather_s, longest_s)
            self.next_save_at = self._gathered_at
