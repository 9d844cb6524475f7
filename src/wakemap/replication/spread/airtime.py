"""When a craft may send. Every frame counts, whatever is in it, by its time on the air.

1. A frame goes on each *beat*. The beat is longer on a slow radio, and among many craft.
   There, a craft with few others near it sends sooner: news is slowest where the channel is empty.
2. A craft has its share of `_FAIR` of the channel. In debt to that, it sends nothing, so that all
   in range together cannot jam.
3. For a backlog it may borrow, up to `_PEAK`, while no channel in its range is `_FULL`. It leaves
   a turn to each other craft that it or its neighbours have asked for one: those may not hear it.
   Once nobody near is saving, agreement is all that is left to do. Then only its own channel
   counts, and its turn is a *train* of frames. Spread out, each would spoil two of a hidden sender.
4. Nothing borrows from a `duty` cycle, and `bursts` says how fast that may be spent. The beat is so
   long that empty frames take at most half of it. Frames and other packets take turns.
   A boot takes ten frames to meet and to save. Under a tight duty, savings shorten those beats.
"""

from dataclasses import dataclass, replace
from math import exp, inf

from wakemap.replication.spread.bursts import Bursts
from wakemap.replication.spread.duty import Duty, duty_slowness
from wakemap.replication.spread.frames import FRAME_BYTES, SPENT

SHORTEST_BEAT_S, _LONGEST_BEAT_S = 0.25, 3.0
_BEAT_KBIT = 10.5
"""Of the channel's time, for each sender in a beat. Empty frames then fill a twelfth of it."""
_FLEET_OVER_CROWD = 15  # As with 300 craft on 40 km, at a range of 5.
_USUAL_CROWD, _HUGE_FLEET = 20, 500
_EVEN_CROWD, _MOST_HASTE, _HASTY_FLEET = 12, 0.6, 150
"""Among fewer senders it sends sooner, down to that share of a beat, if the fleet is larger."""
_FAIR, _PEAK = 0.3, 0.55
_QUIET, _BUSY, _CROWDED, _FULL = 0.12, 0.4, 0.6, 0.8
_SAVING_BEATS, _RESTING_BEATS = 1, 3
_TURN = 1.2  # Times the length of its own frames.
_TRAIN_BEATS, _LONG_BYTES = 0.45, 500
PROVED_FOR_S, MOST_PROVED_KBIT = 15.0, 900
"""See `probing`. Other uses may need the rest of a fast radio, unless its craft is told of it."""
_RESERVE_S = 20.0
_EMPTY_BYTES, _EMPTY_SHARE = 8, 0.5
_HELD_BEATS = 3
_MEETING_BEATS, _MEETING_HASTE = 4, 3
_HEAD_START_S = 0.25  # Longer than a tick.
LATELY_S, RESTED, TIRED = 100.0, 0.012, 0.04
_PREAMBLE_S, _LINK_HEADER_BYTES = 0.0006, 40  # Wi-Fi HaLow's, which are the longest in use.


@dataclass(frozen=True, slots=True)
class Radio:
    kbit: float
    overhead_bytes: int
    least_beat_s: float = SHORTEST_BEAT_S

    def span_s(self, frame_bytes: int) -> float:
        sent_bytes = frame_bytes + self.overhead_bytes + _LINK_HEADER_BYTES
        return _PREAMBLE_S + sent_bytes * 8e-3 / self.kbit

    def beat_s(self, fleet: int, crowd: int = 0) -> float:
        """With so many craft in all, and so many senders on one channel."""
        senders = max(crowd, min(fleet / _FLEET_OVER_CROWD, _USUAL_CROWD))
        senders *= max(fleet / _HUGE_FLEET, 1)  # Its news leaves less room for frames.
        return max(min(senders * _BEAT_KBIT / self.kbit, _LONGEST_BEAT_S), self.least_beat_s)


class Airtime:
    def __init__(self, radio: Radio, now: float, duty: Duty | None = None) -> None:
        self.bursts = Bursts(duty.pace, radio.span_s(FRAME_BYTES)) if duty else None
        self.slowness = duty_slowness(duty.share if duty else None)
        self.duty_bytes_s = 125 * radio.kbit * duty.pace if duty else inf
        if duty:
            beat_s = radio.span_s(_EMPTY_BYTES) / (_EMPTY_SHARE * duty.pace)
            radio = replace(radio, least_beat_s=max(beat_s, SHORTEST_BEAT_S))
        self.radio = self._proved = radio
        self._proved_at = now
        self.usual_beat_s = self.beat_s = radio.least_beat_s
        """The second is longer while debts hold its frames back. Every timeout follows it."""
        self._share, self._haste = _FAIR, 1.0
        self._meets_until, self._crowds_beat_s = -inf, SHORTEST_BEAT_S
        self.save_heard_at = self.letter_at = now
        self.other_tutors = 0
        """That its neighbours, or it, have asked for a backlog."""
        self.on_air_s = self._load = self._own_load = self._missed_load = self._worst_load = 0.0
        self._load_at = self._peak_until = self._fair_until = now
        self._train_until = self._turn_at = now
        self._duty, self._was_a_frame = duty, True
        self._sent_share, self._sent_at = RESTED, now

    @property
    def _duty_until(self) -> float:
        if not (self._duty and self.bursts):
            return -inf
        return max(self._duty.free_at, self.bursts.free_at)

    def load(self, now: float) -> float:
        """The share of about the last second in which it heard or sent a frame."""
        return self._load * self._kept(now)

    def _kept(self, now: float) -> float:
        return exp((self._load_at - now) / max(self.usual_beat_s, 1))

    def worst_load(self, now: float) -> float:
        """Of its own channel and its neighbours'."""
        return max(self.load(now), self._worst_load)

    def is_quiet(self, now: float) -> bool:
        return self.worst_load(now) < _QUIET

    def has_room(self, now: float) -> bool:
        """Its own frames do not count: one sender alone does not collide."""
        return self.worst_load(now) - self._own_load * self._kept(now) < _BUSY

    def is_resting(self, now: float) -> bool:
        return now - self.letter_at > _RESTING_BEATS * self.usual_beat_s

    def may_borrow(self, now: float) -> bool:
        """Several tutors collide, so they stop sooner, and sooner still beside saves."""
        is_saving = now - self.save_heard_at < _SAVING_BEATS * self.usual_beat_s
        load = self.worst_load(now) if is_saving else self.load(now)
        worst_load = self.worst_load(now)
        if self.is_resting(now):  # Frames that collided have shared their time.
            load, worst_load = load - self._missed_load * self._kept(now) / 2, load
        is_crowded = self.other_tutors and load >= _CROWDED
        return worst_load < _FULL and not is_crowded and self._may_spend(now)

    def has_turn(self, now: float) -> bool:
        return not self._train_until <= now < self._turn_at

    def free_at(self, now: float, is_beat: bool = True) -> float:
        """No frame may go sooner. Any but that of a beat also waits for its turn."""
        fair_at = now if self.may_borrow(now) else self._fair_until
        turn_at = now if is_beat or self.has_turn(now) else self._turn_at
        return max(fair_at, turn_at, self._peak_until, self._duty_until)

    @property
    def has_spare_duty(self) -> bool:
        """So that a backlog leaves it enough for its own saves."""
        return not self._duty or self._duty.in_hand_s > _RESERVE_S

    def _may_spend(self, now: float) -> bool:
        return self.has_spare_duty and not (self.bursts and self.bursts.is_held_back(now))

    def begin_meeting(self, now: float) -> bool:
        """Whether that shortens the next beats."""
        if self.slowness > 1:
            self._meets_until = now + _MEETING_BEATS * self.usual_beat_s
        return self._is_meeting(now)

    def _is_meeting(self, now: float) -> bool:
        return now < self._meets_until and self._may_spend(now)

    def beats_apart_s(self, now: float) -> float:
        """While its radio holds it back, fewer frames leave more for what is in them."""
        if self._is_meeting(now):
            return max(self.usual_beat_s / _MEETING_HASTE, self._crowds_beat_s)
        is_held_back = self.bursts and self.bursts.is_held_back(now)
        apart_s = max(self._haste * self.usual_beat_s, self.radio.least_beat_s)
        return max(apart_s, _HELD_BEATS * self.radio.least_beat_s * bool(is_held_back))

    def _sent_lately(self, now: float) -> float:
        return self._sent_share * exp((self._sent_at - now) / LATELY_S)

    def strain(self, now: float) -> float:
        """What its frames say of its time on the air."""
        return min(self._sent_lately(now), TIRED) if self._may_spend(now) else SPENT

    def has_duty(self, now: float) -> bool:
        """For what goes ahead of the next frame."""
        return now >= self._duty_until - _HEAD_START_S

    def take(
        self, now: float, packet_bytes: int, is_urgent: bool = False, stamp: int | None = None
    ) -> bool:
        """For a packet beside the frames. After one, a frame that waits has the head start.

        No frame is understood until an urgent one has gone. A `stamp` will be echoed. One with both
        follows such an echo, and takes the place of a packet that has left. So it makes no queue.
        """
        late_s = -_HEAD_START_S if self._was_a_frame else _HEAD_START_S
        duty, bursts, until = self._duty, self.bursts, self._duty_until
        is_excused = False
        if is_urgent and duty and stamp is not None:
            until = duty.free_at
        elif is_urgent and duty and bursts and bursts.may_excuse(now):
            is_excused, until = True, duty.free_at
        if may_go := now >= max(until + late_s, self._peak_until - _HEAD_START_S):
            if bursts:
                bursts.describe_next(is_excused, stamp)
            self.on_sent(now, packet_bytes)
            self._was_a_frame = False
        return may_go

    def on_echo(self, now: float, stamp: int) -> None:
        if self.bursts:
            self.bursts.on_echo(now, stamp)

    def charge(self, packets: int, size_bytes: int) -> None:
        """For what has left through the radio unasked. The size is of all, with IP headers."""
        span_s = packets * self.radio.span_s(-self.radio.overhead_bytes)
        span_s += size_bytes * 8e-3 / self.radio.kbit
        self.on_air_s += span_s
        if self._duty:
            self._duty.spend(span_s)

    def on_old_disk(self) -> None:
        if self._duty:
            self._duty.forfeit()

    def on_proved(self, now: float, kbit: float) -> None:
        if (kbit := min(round(kbit), MOST_PROVED_KBIT)) >= self._proved.kbit:
            self._proved, self._proved_at = replace(self.radio, kbit=kbit), now

    def _span_s(self, now: float, frame_bytes: int) -> float:
        if now > self._proved_at + PROVED_FOR_S:
            self._proved = self.radio
        return self._proved.span_s(frame_bytes)

    def on_heard(self, now: float, frame_bytes: int, missed: int) -> None:
        """The sender's frames that were missed took their time too."""
        self._count(now, self._span_s(now, frame_bytes), missed=missed)

    def on_sent(self, now: float, frame_bytes: int) -> None:
        """A duty cycle goes by the rate that it was told."""
        span_s, told_s = self._span_s(now, frame_bytes), self.radio.span_s(frame_bytes)
        self.on_air_s += told_s
        self._sent_share, self._sent_at = self._sent_lately(now) + told_s / LATELY_S, now
        self._take_turn(now, span_s, frame_bytes > _LONG_BYTES)
        since = min(max(self._fair_until, now - self.usual_beat_s), now)
        self._fair_until = now if self.may_borrow(now) else since + span_s / self._share
        if self._duty and self.bursts:
            self._duty.spend(told_s)
            self.bursts.spend(now, told_s)
        self._was_a_frame = True
        self._count(now, span_s, is_own=True)
        longest_s = max(_LONGEST_BEAT_S, _HELD_BEATS * self.radio.least_beat_s)
        pause_s = min(max(self.free_at(now) - now, self.beats_apart_s(now)), longest_s)
        self.beat_s = max(self.beat_s + (pause_s - self.beat_s) / 4, self.usual_beat_s)

    def _take_turn(self, now: float, span_s: float, is_long: bool) -> None:
        if is_long and now >= self._turn_at and self.is_resting(now) and self.may_borrow(now):
            self._train_until = now + _TRAIN_BEATS * self.usual_beat_s
        turns = _TURN * self.other_tutors * self.has_turn(now)  # Else beats could fill all turns.
        self._turn_at = max(now, self._turn_at) + span_s * max(1 / _PEAK, 1 + turns)
        share = 1 if now < self._train_until else _PEAK
        self._peak_until = max(now, self._peak_until) + span_s / share

    def _count(self, now: float, span_s: float, is_own: bool = False, missed: int = 0) -> None:
        kept, share = self._kept(now), span_s / max(self.usual_beat_s, 1)
        self._load, self._load_at = self._load * kept + share * (1 + missed), now
        self._missed_load = self._missed_load * kept + share * missed
        self._own_load = self._own_load * kept + share * is_own

    def review(self, fleet: int, crowd: int, worst_load: float, near: float = inf) -> None:
        """`crowd` is the most senders on any channel that it loads. `near` are on its own."""
        haste = max((near + crowd) / 2 / _EVEN_CROWD, _MOST_HASTE)
        self._haste = min(haste, 1.0) if fleet > _HASTY_FLEET else 1.0
        before_s, self.usual_beat_s = self.usual_beat_s, self._proved.beat_s(fleet, crowd)
        if self.slowness > 1:
            unlimited = replace(self._proved, least_beat_s=SHORTEST_BEAT_S)
            self._crowds_beat_s = unlimited.beat_s(fleet, crowd)
        if self.usual_beat_s < before_s:
            self.beat_s = self.usual_beat_s
        self._share, self._worst_load = _FAIR / crowd, worst_load
