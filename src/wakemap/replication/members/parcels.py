"""Messages of any size over datagrams.

A long message is cut into fragments. The first few go at once; the receiver fetches the rest, a
window at a time. So a transfer runs at the pace of the slower radio, and never queues more than a
window in front of a save.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from wakemap.replication import wire
from wakemap.replication.effects import Effects

_WINDOW = 4  # 5 KB: a save waits 40 ms behind it at 1 Mbit/s.
_PUSH_WINDOW = 24
_MAX_PARCELS = 48  # One each way for the 24 links that a craft serves.
_MAX_BYTES = 8 << 20  # Three of the longest messages.
_MAX_FETCHES = 8  # Fruitless ones, ever further apart. Then the sender is taken to be gone.
_PATIENT_FETCHES = 2  # After so many fruitless ones, it holds up no other request.
_KEEP_S = 8.0  # Longer than a receiver pauses between fetches, as a rule.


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


class Parcels:
    def __init__(self, io: Effects, timeout_s: Callable[[], float]) -> None:
        self._io = io
        self._timeout_s = timeout_s
        self._serial = io.random.getrandbits(16)
        self._outgoing: dict[tuple[str, int], _Outgoing] = {}
        self.incoming: dict[tuple[str, int], _Incoming] = {}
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
        # A push may be for a retired craft, whose fetches are ignored.
        window = _PUSH_WINDOW if isinstance(message, wire.Push) else self._window()
        self.on_fetch(address, wire.Fetch(parcel, list(range(window))))

    def _window(self) -> int:
        """Smaller as queues lengthen the round trip."""
        return max(min(int(1.0 / self._timeout_s()), _WINDOW), 1)

    def busy(self, address: str | None) -> bool:
        """Whether a transfer to or from there is making headway."""
        since = self._io.now - 2 * self._timeout_s()
        return any(
            key[0] == address and parcel.fruitless_fetches <= _PATIENT_FETCHES
            for key, parcel in self.incoming.items()
        ) or any(
            key[0] == address and parcel.active_at > since for key, parcel in self._outgoing.items()
        )

    def on_fetch(self, address: str, fetch: wire.Fetch) -> None:
        parcel = self._outgoing.get((address, fetch.parcel))
        if parcel is None:
            return
        parcel.active_at = self._io.now
        size = wire.FRAGMENT_BYTES
        last = (len(parcel.data) - 1) // size
        indices = [index for index in fetch.indices if index <= last]
        for index in indices:
            data = parcel.data[index * size : (index + 1) * size]
            fragment = wire.Fragment(fetch.parcel, index, last, data, index == indices[-1])
            self._io.datagrams.append((address, wire.encode(fragment)))

    def on_fragment(self, address: str, fragment: wire.Fragment) -> bytes | None:
        """The whole message, once this completes it."""
        key = address, fragment.parcel
        parcel = self.incoming.get(key)
        if parcel is None:
            fragments = fragment.last + sum(p.last for p in self.incoming.values())
            if (
                fragment.index >= _WINDOW  # A late copy, of a parcel that is done.
                or len(self.incoming) >= _MAX_PARCELS
                or fragments * wire.FRAGMENT_BYTES > _MAX_BYTES
            ):
                return None
            parcel = self.incoming[key] = _Incoming(fragment.last, self._io.now)
        if fragment.last != parcel.last or fragment.index > parcel.last:
            raise ValueError("a fragment that does not fit its parcel")
        if fragment.index in parcel.fragments:
            return None
        parcel.fragments[fragment.index] = fragment.data
        parcel.active_at, parcel.fruitless_fetches = self._io.now, 0
        if len(parcel.fragments) > parcel.last:
            del self.incoming[key]
            return b"".join(data for _, data in sorted(parcel.fragments.items()))
        if fragment.ends_burst:
            self._fetch(key, parcel, self._window())
        return None

    def tick(self) -> None:
        now = self._io.now
        for key in [k for k, p in self._outgoing.items() if now - p.active_at > _KEEP_S]:
            del self._outgoing[key]
        for key, parcel in list(self.incoming.items()):
            if now - parcel.active_at > self._timeout_s() * (1.5 + parcel.fruitless_fetches):
                parcel.fruitless_fetches += 1
                if parcel.fruitless_fetches > _MAX_FETCHES:
                    del self.incoming[key]
                else:
                    self._fetch(key, parcel, 1)

    def _fetch(self, key: tuple[str, int], parcel: _Incoming, window: int) -> None:
        missing = [i for i in range(parcel.last + 1) if i not in parcel.fragments][:window]
        self.send(key[0], wire.Fetch(key[1], missing))
