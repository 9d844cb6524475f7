"""A duty cycle: the share of any hour for which a radio may send.

A craft earns eight tenths of that share while it runs, and may save up another tenth. The account
outlives a boot. Time for which the craft was off earns nothing, since no clock can vouch for it.

The disk always shows less than is in hand, and what it shows is not spent. So a crash forfeits a
little, and gains nothing. A disk that is lost, or may be old, shows nothing. If it
proves old later, all that it showed is paid back. An image may never prove old, and so brings back
savings that were spent. The last tenth is kept for that.
"""

from functools import partial

from msgspec import msgpack

from wakemap.replication.effects import Effects

RECORD = "duty"
SPENT = msgpack.encode(0.0)
_EARNED, _HOUR_S = 0.8, 3600
"""An account is kept in the seconds that it took to earn."""
_PACED = 0.9  # A radio that enforces the share itself has no queue at this much of it.
_UNSHOWN_S = 20.0  # What may be spent without awaiting the disk: from half of this, to twice.
_USUAL_SHARE = 0.028
_OWED_FRAMES = 2  # More than it is ever in debt by.


def duty_slowness(share: float | None) -> float:
    """Every rate of a radio is chosen to fit the usual duty. A tighter one divides them by this."""
    return max(_USUAL_SHARE / share, 1) if share else 1


class Duty:
    def __init__(self, io: Effects, share: float, frame_s: float, record: bytes | None) -> None:
        """A frame is paid for after it has gone, so a boot begins by paying for the longest."""
        owed_s = _OWED_FRAMES * frame_s
        rate, self.pace = (
            max(min(share * part, share - owed_s / _HOUR_S), share / 2)
            for part in (_EARNED, _PACED)
        )
        self._io, self.share, self._rate, self._frame_s = io, share, rate, frame_s / rate
        self._most_s = (_HOUR_S * (share - rate) - owed_s) / rate / 2
        full_s = self._most_s - _UNSHOWN_S
        self._shown_s = min(msgpack.decode(record, type=float), full_s) if record else full_s
        self._found_s = max(self._shown_s, 0)
        self._empty_at = io.now - self._shown_s + self._frame_s
        self._show()

    @property
    def in_hand_s(self) -> float:
        return min(self._io.now - self._empty_at, self._most_s)

    @property
    def free_at(self) -> float:
        return self._empty_at + max(self._shown_s, 0)

    def spend(self, on_air_s: float) -> None:
        """An hour of silence pays any debt."""
        self._empty_at = self._io.now + min(on_air_s / self._rate - self.in_hand_s, _HOUR_S)
        self._review()

    def forfeit(self) -> None:
        """The disk has proved old, so what it showed may have been spent since."""
        self.spend(self._rate * self._found_s)
        self._found_s = 0.0

    def _review(self) -> None:
        rise_s = self._to_show_s - self._shown_s
        is_lower = rise_s < 0 and (rise_s < -_UNSHOWN_S / 2 or self._to_show_s <= 0)
        if (is_lower or rise_s > _UNSHOWN_S) and not self._is_writing:
            self._show()

    @property
    def _to_show_s(self) -> float:
        """A debt of more than a frame is shown too. Other traffic on the radio can leave one."""
        return max(self.in_hand_s - _UNSHOWN_S, min(self.in_hand_s + self._frame_s, 0.0))

    def _show(self) -> None:
        """Until the write is durable, a boot may find either figure."""
        new_s = self._to_show_s
        self._shown_s, self._is_writing = max(self._shown_s, new_s), True
        self._io.write(RECORD, msgpack.encode(new_s))
        self._io.when_durable(partial(self._on_shown, new_s))

    def _on_shown(self, shown_s: float) -> None:
        self._shown_s, self._is_writing = shown_s, False
        self._review()
