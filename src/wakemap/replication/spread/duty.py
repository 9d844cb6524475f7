"""A duty cycle: the share of any hour for which a radio may send.

A craft earns nine tenths of that share while it runs, and may save up the last tenth. The account
outlives a boot. Time for which the craft was off earns nothing, since no clock can vouch for it.

The disk always shows less than is in hand, and what it shows is not spent. So a crash forfeits a
little, and gains nothing. A disk that is lost, or may be old, shows nothing.
"""

from functools import partial

from msgspec import msgpack

from wakemap.replication.effects import Effects

RECORD = "duty"
SPENT = msgpack.encode(0.0)
_EARNED = 0.9
_MOST_S = 3600 * (1 - _EARNED)
"""An account is kept in the seconds that it took to earn."""
_UNSHOWN_S = 20.0  # What may be spent without awaiting the disk: from half of this, to twice.


class Duty:
    def __init__(self, io: Effects, share: float, frame_s: float, record: bytes | None) -> None:
        """A frame is paid for after it has gone, so a boot begins by paying for the longest."""
        self._io, self._rate = io, share * _EARNED
        self._frame_s = frame_s / self._rate
        self._shown_s = msgpack.decode(record, type=float) if record else _MOST_S - _UNSHOWN_S
        self._empty_at = io.now - self._shown_s + self._frame_s
        self._show()

    @property
    def in_hand_s(self) -> float:
        return min(self._io.now - self._empty_at, _MOST_S)

    @property
    def free_at(self) -> float:
        return self._empty_at + max(self._shown_s, 0)

    def spend(self, on_air_s: float) -> None:
        self._empty_at = self._io.now - self.in_hand_s + on_air_s / self._rate
        rise_s = self._to_show_s - self._shown_s
        is_lower = rise_s < 0 and (rise_s < -_UNSHOWN_S / 2 or self._to_show_s <= 0)
        if (is_lower or rise_s > _UNSHOWN_S) and not self._is_writing:
            self._show()

    @property
    def _to_show_s(self) -> float:
        """A debt of more than a frame is shown too. The pages of a roster can leave one."""
        return max(self.in_hand_s - _UNSHOWN_S, min(self.in_hand_s + self._frame_s, 0.0))

    def _show(self) -> None:
        """Until the write is durable, a boot may find either figure."""
        new_s = self._to_show_s
        self._shown_s, self._is_writing = max(self._shown_s, new_s), True
        self._io.write(RECORD, msgpack.encode(new_s))
        self._io.when_durable(partial(self._on_shown, new_s))

    def _on_shown(self, shown_s: float) -> None:
        self._shown_s, self._is_writing = shown_s, False
