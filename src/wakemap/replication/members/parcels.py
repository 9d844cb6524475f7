"""Messages of any size over datagrams.

A long message is cut into fragments. The first few go at once; the receiver fetches the rest, a
window at a time. So a transfer runs at the pace of the slower radio, and never queues more than a
window in front of a save.

A long round trip may be a queue, or only a long way. The gaps between a burst's fragments tell
which: where they are short, the window is *wide*, as many as pass in a moment. Where most
are long, this craft's own radio is *narrow*.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from statistics import median_low

from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.recent import remember

_WINDOW = 4  # 5 KB: a save waits 40 ms behind it at 1 Mbit/s.
_GAP_LASTS_S = 10.0  # Then a burst has two fragments again: one alone shows no gap.
_NARROW_GAP_S = 0.04  # 250 kbit/s.
_LAST_GAPS = 9
_WIDE_BURST_S = 0.15  # Under the round trip of any link with a wide window.
_PUSH_WINDOW = 24
_MAX_PARCELS = 1024  # Only a bound on memory: a hub has a few for each craft that it serves.
_MAX_BYTES = 8 << 20  # Three of the longest messages.
_MAX_FETCHES = 8  # Fruitless ones, ever further apart. Then the sender is taken to be gone.
_PATIENT_FETCHES = 2  # After so many fruitless ones, it holds up no other request.
_LONGEST_PAUSE_S = 4.0  # Between fetches: twice the longest round trip that is expected.
_KEEP_S = 15.0  # Three of those pauses.


@dataclass(slots=True)
class _Outgoing:
    data: bytes
    active_at: float


@dataclass(slots=True)
class _Incoming:
    last: int
    active_at: float
    fruitless_fetches: int = 0
    fragments: dict[int, bytes] = field(default_factory=dict)
    burst: list[float] = field(default_factory=list)
    """When each fragment came, since the last fetch."""
    answer_at: float = -inf
    """What comes before then is a straggler of the burst before, and would look like a gap."""


class Parcels:
    def __init__(self, io: Effects, timeout_s: Callable[[str | None], float]) -> None:
        """`timeout_s` is that of an address."""
        self._io = io
        self._timeout_s = timeout_s
        self._serial = io.random.getrandbits(16)
        self._outgoing: dict[tuple[str, int], _Outgoing] = {}
        self.incoming: dict[tuple[str, int], _Incoming] = {}
        self._done: dict[tuple[str, int], None] = {}
        self._gaps_s: dict[str, tuple[float, float]] = {}
        """By address: between the fragments of its last burst, and when that came."""
        self.narrow = False
        self._granted: dict[str, int] = {}
        """By address: the window of its last fetch."""
        self._boot = io.random.getrandbits(16) << 16
        self.on_air: Callable[[str, wire.Message], None] | None = None
        """What is for a craft that was heard on the radio goes in its frames instead."""

    def send(self, address: str, message: wire.Message) -> None:
        if self.on_air and address.startswith(wire.ON_AIR):
            return self.on_air(address, message)
        data = wire.encode(message)
        if len(data) <= wire.FRAGMENT_BYTES:
            self._io.datagrams.append((address, data))
            return
        self._serial = (self._serial + 1) & 0xFFFF
        parcel = self._boot | self._serial
        outgoing = self._outgoing
        outgoing[address, parcel] = _Outgoing(data, self._io.now)
        while (
            len(outgoing) > _MAX_PARCELS or sum(len(p.data) for p in outgoing.values()) > _MAX_BYTES
        ):
            del outgoing[min(outgoing, key=lambda key: outgoing[key].active_at)]
        window = self._granted.get(address) or self._window(address)
        if isinstance(message, wire.Push):  # It may be for a retired craft, which cannot fetch.
            window = _PUSH_WINDOW
        self._send_burst(address, parcel, list(range(window)))

    def burst_bytes(self, address: str) -> int:
        """What that address has said that it can take at once."""
        return self._granted.get(address, 0) * wire.FRAGMENT_BYTES

    def _window(self, address: str) -> int:
        """Smaller as queues lengthen the round trip, and wide where only the way does."""
        if (window := int(1.0 / self._timeout_s(address))) >= _WINDOW:
            return _WINDOW
        gap_s, at = self._gaps_s.get(address, (inf, -inf))
        wide = int(_WIDE_BURST_S / max(gap_s, _WIDE_BURST_S / wire.WIDEST_WINDOW))
        return max(window, wide, 1 if self._io.now - at < _GAP_LASTS_S else 2)

    def _note_gap(self, address: str, gap_s: float) -> None:
        remember(self._gaps_s, address, (gap_s, self._io.now), _MAX_PARCELS)
        last = islice(reversed(self._gaps_s.values()), _LAST_GAPS)
        self.narrow = median_low(its for its, _ in last) > _NARROW_GAP_S

    def _is_wide(self, address: str) -> bool:
        return self._window(address) > _WINDOW

    def _under_way(self) -> list[str]:
        parcels = self.incoming.items()
        return [key[0] for key, parcel in parcels if parcel.fruitless_fetches <= _PATIENT_FETCHES]

    @property
    def paced(self) -> bool:
        """Whether a transfer to here goes at the pace of a radio, which has then no room."""
        return not all(map(self._is_wide, self._under_way()))

    def busy(self, address: str | None) -> bool:
        """Whether a transfer to or from there is making headway."""
        since = self._io.now - min(2 * self._timeout_s(address), _LONGEST_PAUSE_S)
        return address in self._under_way() or any(
            key[0] == address and parcel.active_at > since for key, parcel in self._outgoing.items()
        )

    def on_fetch(self, address: str, fetch: wire.Fetch) -> None:
        remember(self._granted, address, fetch.window, _MAX_PARCELS)
        self._send_burst(address, fetch.parcel, fetch.indices)

    def _send_burst(self, address: str, serial: int, indices: list[int]) -> None:
        parcel = self._outgoing.get((address, serial))
        if parcel is None:
            return
        parcel.active_at = self._io.now
        size = wire.FRAGMENT_BYTES
        last = (len(parcel.data) - 1) // size
        indices = [index for index in indices if index <= last]
        for index in indices:
            data = parcel.data[index * size : (index + 1) * size]
            fragment = wire.Fragment(serial, index, last, data, index == indices[-1])
            self._io.datagrams.append((address, wire.encode(fragment)))

    def on_fragment(self, address: str, fragment: wire.Fragment) -> bytes | None:
        """The whole message, once this completes it."""
        key, now = (address, fragment.parcel), self._io.now
        parcel = self.incoming.get(key)
        if parcel is None:
            fragments = fragment.last + sum(p.last for p in self.incoming.values())
            if (
                key in self._done
                or len(self.incoming) >= _MAX_PARCELS
                or fragments * wire.FRAGMENT_BYTES > _MAX_BYTES
            ):
                return None
            parcel = self.incoming[key] = _Incoming(fragment.last, now)
        if fragment.last != parcel.last or fragment.index > parcel.last:
            raise ValueError("a fragment that does not fit its parcel")
        if fragment.index in parcel.fragments:
            return None
        parcel.fragments[fragment.index] = fragment.data
        parcel.active_at, parcel.fruitless_fetches = now, 0
        if parcel.burst and fragment.index < parcel.last:  # The last is short.
            self._note_gap(address, (now - parcel.burst[0]) / len(parcel.burst))
        if now >= parcel.answer_at:
            parcel.burst.append(now)
        if len(parcel.fragments) > parcel.last:
            del self.incoming[key]
            remember(self._done, key, None, _MAX_PARCELS)
            return b"".join(data for _, data in sorted(parcel.fragments.items()))
        if fragment.ends_burst and not self._is_wide(address):
            self._fetch(key, parcel, self._window(address))
        return None

    def tick(self) -> None:
        """A wide burst is over when nothing more comes: its end may be lost, or overtake."""
        now = self._io.now
        for key in [k for k, p in self._outgoing.items() if now - p.active_at > _KEEP_S]:
            del self._outgoing[key]
        for key, parcel in list(self.incoming.items()):
            address, quiet_s, tries = key[0], now - parcel.active_at, parcel.fruitless_fetches + 1
            wide, timeout_s = self._is_wide(address), self._timeout_s(address)
            if wide and parcel.burst and quiet_s > _WIDE_BURST_S / 2:
                self._fetch(key, parcel, self._window(address))
            elif quiet_s > min(timeout_s * tries * (1 + tries / 2), _LONGEST_PAUSE_S * tries):
                parcel.fruitless_fetches = tries
                if tries > _MAX_FETCHES:
                    del self.incoming[key]
                else:
                    self._fetch(key, parcel, self._window(address) if wide else 1)

    def _fetch(self, key: tuple[str, int], parcel: _Incoming, count: int) -> None:
        missing = [i for i in range(parcel.last + 1) if i not in parcel.fragments][:count]
        parcel.burst, parcel.answer_at = [], self._io.now + self._timeout_s(key[0]) / 4
        self.send(key[0], wire.Fetch(key[1], missing, self._window(key[0])))
