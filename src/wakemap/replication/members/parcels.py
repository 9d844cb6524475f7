"""Messages of any size over datagrams.

A long message is cut into fragments. A window of them goes at once, and the receiver fetches the
rest as they come, so that a window stays on its way: see `paths`. A transfer thus fills the
narrowest link, and queues little in front of a save.

What one fetch asks for is a *burst*. Once some of it, or of a later one, has come and no more
follows, the rest is lost. If nothing comes, the fetch is repeated. A sender that has answered it
only says so, in a *reminder*, since the burst may be waiting in a queue. On a long link each loss
costs a round trip, so its receiver may ask for `spares` to follow the last fragment.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import ceil, inf

from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.members import spares
from wakemap.replication.members.paths import LEAST_WINDOW, Paths
from wakemap.replication.recent import remember
from wakemap.replication.wire import USUAL_WINDOW

_PUSH_WINDOW = 24
_NEWS = 1  # The bit of a parcel's number that tells the reply to a pull.
_MAX_PARCELS = 1024  # Only a bound on memory: a hub has a few for each craft that it serves.
_MAX_BYTES = 8 << 20  # Three of the longest messages.
_MAX_FETCHES = 8  # Fruitless ones, ever further apart. Then the sender is taken to be gone.
_BACK_OFF = 0.25  # Timeouts, for each. At 15% loss, over a quarter are fruitless by chance.
_PATIENT_FETCHES = 2  # After so many fruitless ones, it holds up no other request.
_LONGEST_PAUSE_S = 4.0  # Between fetches: twice the longest round trip that is expected.
_KEEP_S = 15.0  # Three of those pauses.
_GAPS_OF_QUIET = 3  # A fragment from each lane may come between two of a burst.
_MOST_COPIES = 3  # At 15% loss each way, all fail once in 45 times.
_SPARE_SHARE = 0.3  # Of a parcel, and one more. At 15% loss they suffice 49 times in 50.


@dataclass(slots=True)
class _Outgoing:
    data: bytes
    active_at: float
    unasked: int
    """How many fragments went at once."""
    has_spares: bool
    """Whether those are yet to follow its last."""
    turn: int = 0
    """Of the last fetch that it has answered."""

    @property
    def last(self) -> int:
        return (len(self.data) - 1) // wire.FRAGMENT_BYTES

    def fragment(self, index: int) -> bytes:
        return self.data[index * wire.FRAGMENT_BYTES : (index + 1) * wire.FRAGMENT_BYTES]

    def take_spares(self) -> list[tuple[int, bytes]]:
        """The last fragment is short, so it is repeated instead."""
        last, are_wanted, self.has_spares = self.last, self.has_spares, False
        count = ceil(_SPARE_SHARE * min(last, 2 * self.unasked)) + 1
        if not are_wanted or last + count >= spares.INDICES:
            return []
        full = [*map(self.fragment, range(last))]
        made = [(index, spares.make(full, index)) for index in range(last + 1, last + 1 + count)]
        return made + [(last, self.fragment(last))] * (_MOST_COPIES - 1)


@dataclass(slots=True)
class _Burst:
    awaited: set[int]
    over_at: float = inf


@dataclass(slots=True)
class _Incoming:
    last: int
    active_at: float
    bursts: list[_Burst]
    came_at: float | None = None
    came_in: _Burst | None = None
    """Of its last fragment."""
    fetch: wire.Fetch | None = None
    """The last."""
    fruitless_fetches: int = 0
    fragments: dict[int, bytes] = field(default_factory=dict)
    """Spares too."""

    def fits(self, fragment: wire.Fragment) -> bool:
        is_full = len(fragment.data) == wire.FRAGMENT_BYTES
        return (
            fragment.last == self.last
            and (is_full or not fragment.data or fragment.index == self.last)
            and fragment.index < max(self.last + 1, spares.INDICES)
        )

    def whole(self) -> bytes | None:
        if len(self.fragments) <= self.last or self.last not in self.fragments:
            return None
        full = {index: data for index, data in self.fragments.items() if index != self.last}
        return b"".join([*spares.restore(full, self.last), self.fragments[self.last]])


class Parcels:
    def __init__(self, io: Effects, paths: Paths) -> None:
        self._io = io
        self._paths = paths
        self._serial = io.random.getrandbits(16)
        self._outgoing: dict[tuple[str, int], _Outgoing] = {}
        self.incoming: dict[tuple[str, int], _Incoming] = {}
        self._done: dict[tuple[str, int], None] = {}
        self._granted: dict[str, tuple[int, float]] = {}
        """By address: the window of its last fetch, and when that came."""
        self._boot = io.random.getrandbits(16) << 16
        self.on_air: Callable[[str, wire.Message], None] | None = None
        """What is for a craft that was heard on the radio goes in its frames instead."""

    def send(self, address: str, message: wire.Message) -> None:
        self.send_numbered(address, message)

    def send_numbered(
        self, address: str, message: wire.Message, window: int = 0, has_spares: bool = False
    ) -> int | None:
        """The number of its parcel, if it needs one."""
        if self.on_air and address.startswith(wire.ON_AIR):
            self.on_air(address, message)
            return None
        data = wire.encode(message)
        if len(data) <= wire.FRAGMENT_BYTES:
            self._emit(address, data)
            return None
        self._serial = (self._serial + 1) & 0x7FFF
        parcel = self._boot | self._serial << 1 | _NEWS * isinstance(message, wire.News)
        outgoing = self._outgoing
        # A push may be for a retired craft, which cannot fetch.
        window = window or _PUSH_WINDOW * isinstance(message, wire.Push) or self._window_to(address)
        outgoing[address, parcel] = _Outgoing(data, self._io.now, window, has_spares)
        while (
            len(outgoing) > _MAX_PARCELS or sum(len(p.data) for p in outgoing.values()) > _MAX_BYTES
        ):
            del outgoing[min(outgoing, key=lambda key: outgoing[key].active_at)]
        self._send_burst(address, parcel, list(range(window)))
        return parcel

    def _emit(self, address: str, datagram: bytes) -> None:
        self._paths.count(len(datagram), self._io.now, outward=True)
        self._io.datagrams.append((address, datagram))

    def _window_to(self, address: str) -> int:
        """What it has lately said that it can take. Else the way there is like the way back."""
        window, at = self._granted.get(address, (0, -inf))
        return window if self._io.now - at < _KEEP_S else self._paths.window(address)

    def remind(self, address: str, serial: int) -> bool:
        """Whether that parcel may still be on its way. If so, its receiver is told of it."""
        parcel = self._outgoing.get((address, serial))
        if parcel is None or self._io.now - parcel.active_at > _LONGEST_PAUSE_S:
            return False
        self.send(address, wire.Fragment(serial, parcel.turn, parcel.last, b"", 0))
        return True

    def _lately(self, address: str | None) -> float:
        return self._io.now - min(2 * self._paths.times(address).timeout_s, _LONGEST_PAUSE_S)

    def _under_way(self) -> list[tuple[str, int]]:
        """Nearby, a narrow radio that fails to answer is full, and another link may not be."""
        is_full = self._paths.is_near_and_narrow
        return [
            key
            for key, parcel in self.incoming.items()
            if parcel.fruitless_fetches <= (0 if is_full(key[0]) else _PATIENT_FETCHES)
        ]

    @property
    def paced(self) -> bool:
        """Whether a transfer to here goes at the pace of a radio, which has then no room."""
        return any(self._paths.window(key[0]) <= USUAL_WINDOW for key in self._under_way())

    @property
    def are_jammed(self) -> bool:
        """Whether long replies fill a narrow radio. They then seem stalled, and more would only
        repeat them, and stall in their turn."""
        replies = sum(serial & _NEWS for _, serial in self.incoming)
        return replies >= wire.LANES and self._paths.are_full(self._io.now)

    def news_is_coming(self, address: str | None) -> bool:
        return any(its == address and serial & _NEWS for its, serial in self._under_way())

    def is_held(self, address: str | None, serial: int | None) -> bool:
        """Whether that parcel may yet be fetched."""
        return (address, serial) in self._outgoing

    def release(self, address: str | None, serial: int | None) -> None:
        """Of one that has been answered."""
        if address and serial is not None:
            self._outgoing.pop((address, serial), None)

    def is_going(self, address: str | None, serial: int | None) -> bool:
        parcel = self._outgoing.get((address, serial)) if address and serial is not None else None
        return parcel is not None and parcel.active_at > self._lately(address)

    def busy(self, address: str | None) -> bool:
        """Whether a transfer to or from there is making headway."""
        going = (self.is_going(*key) for key in self._outgoing if key[0] == address)
        return any(key[0] == address for key in self._under_way()) or any(going)

    def on_fetch(self, address: str, fetch: wire.Fetch) -> None:
        remember(self._granted, address, (fetch.window, self._io.now), _MAX_PARCELS)
        if not (parcel := self._outgoing.get((address, fetch.parcel))):
            return
        is_answered, parcel.turn, parcel.active_at = (
            parcel.turn == fetch.turn,
            fetch.turn,
            self._io.now,
        )
        if is_answered:
            self.remind(address, fetch.parcel)
        else:
            self._send_burst(address, fetch.parcel, fetch.indices)

    def _send_burst(self, address: str, serial: int, indices: list[int]) -> None:
        if not (parcel := self._outgoing.get((address, serial))):
            return
        burst = [(index, parcel.fragment(index)) for index in indices if index <= parcel.last]
        for index, data in burst + (parcel.take_spares() if parcel.last in indices else []):
            fragment = wire.Fragment(serial, index, parcel.last, data, parcel.unasked)
            self._emit(address, wire.encode(fragment))

    def on_fragment(self, address: str, fragment: wire.Fragment) -> bytes | None:
        """The whole message, once this completes it."""
        key = address, fragment.parcel
        self._paths.count(len(fragment.data), self._io.now, outward=False)
        if not (parcel := self.incoming.get(key) or self._begin(key, fragment)):
            return None
        if not parcel.fits(fragment):
            raise ValueError("a fragment that does not fit its parcel")
        if fragment.data and fragment.index not in parcel.fragments:
            self._take(address, parcel, fragment)
        elif not fragment.data and parcel.fetch and fragment.index == parcel.fetch.turn:
            for burst in parcel.bursts:
                burst.over_at = min(burst.over_at, self._io.now + self._jitter_s(address))
        if whole := parcel.whole():
            del self.incoming[key]
            remember(self._done, key, None, _MAX_PARCELS)
            return whole
        self._fetch(key, parcel)
        return None

    def _begin(self, key: tuple[str, int], fragment: wire.Fragment) -> _Incoming | None:
        fragments = fragment.last + sum(p.last for p in self.incoming.values())
        if (
            key in self._done
            or len(self.incoming) >= _MAX_PARCELS
            or fragments * wire.FRAGMENT_BYTES > _MAX_BYTES
        ):
            return None
        first = _Burst({*range(min(fragment.unasked, fragment.last + 1))})
        parcel = self.incoming[key] = _Incoming(fragment.last, self._io.now, [first])
        return parcel

    def _take(self, address: str, parcel: _Incoming, fragment: wire.Fragment) -> None:
        now, index, paths = self._io.now, fragment.index, self._paths
        if index < parcel.last:  # The last is short.
            its = next((burst for burst in parcel.bursts if index in burst.awaited), None)
            paths.on_fragment(address, now, parcel.came_at, its is parcel.came_in is not None)
            parcel.came_at, parcel.came_in = now, its
        parcel.fragments[index], parcel.active_at, parcel.fruitless_fetches = fragment.data, now, 0
        over_at = now + _GAPS_OF_QUIET * paths.gap_s(address) + self._jitter_s(address)
        for place, burst in enumerate(parcel.bursts):
            if index in burst.awaited or index > parcel.last:
                burst.awaited.discard(index)
                burst.over_at = over_at
                for earlier in parcel.bursts[:place]:
                    earlier.over_at = min(earlier.over_at, over_at)

    def _jitter_s(self, address: str) -> float:
        least_s, timeout_s = self._paths.times(address)
        return (timeout_s - least_s) / 2

    def tick(self) -> None:
        now = self._io.now
        for key in [k for k, p in self._outgoing.items() if now - p.active_at > _KEEP_S]:
            del self._outgoing[key]
        for key, parcel in list(self.incoming.items()):
            tries, timeout_s = parcel.fruitless_fetches + 1, self._paths.times(key[0]).timeout_s
            pause_s = timeout_s * (
                1 + _BACK_OFF * (tries - 1)
            ) + _GAPS_OF_QUIET * self._paths.gap_s(key[0])
            if now - parcel.active_at > min(pause_s, _LONGEST_PAUSE_S):
                parcel.fruitless_fetches = tries
                if parcel.fetch:
                    self._send_fetch(key[0], parcel, parcel.fetch)
                else:
                    parcel.bursts.clear()
            if parcel.fruitless_fetches > _MAX_FETCHES:
                del self.incoming[key]
            else:
                self._fetch(key, parcel)

    def _fetch(self, key: tuple[str, int], parcel: _Incoming) -> None:
        """Once half of the window is free. Where that is wide, bytes cost less than another round
        trip, so the last few that were lost are fetched several times over."""
        now, window = self._io.now, self._paths.window(key[0])
        if self._paths.is_near_and_narrow(key[0]) and len(self.incoming) <= wire.LANES:
            window = LEAST_WINDOW
        elif self._paths.are_narrow and key[0] not in self._paths.bridges:  # They share one line.
            window = max(max(window, LEAST_WINDOW) // len(self.incoming), 1)
        else:
            sharing = {key, *(other for other in self._under_way() if other[0] == key[0])}
            window = max(window // len(sharing), 1)
        lost = {index for burst in parcel.bursts if burst.over_at <= now for index in burst.awaited}
        parcel.bursts = [burst for burst in parcel.bursts if burst.awaited and burst.over_at > now]
        awaited = set[int]().union(*(burst.awaited for burst in parcel.bursts))
        missing = sorted({*range(parcel.last + 1)}.difference(parcel.fragments, awaited))
        room = window - len(awaited)
        if not missing or room < min(window / 2, len(missing)):
            return
        parcel.bursts.append(_Burst({*missing[:room]}))
        are_few = lost >= {*missing} and 2 * len(missing) <= parcel.last + 1
        copies = room // len(missing) if are_few and window > USUAL_WINDOW else 1
        indices = missing[:room] * min(max(copies, 1), _MOST_COPIES)
        turn = parcel.fetch.turn % wire.FETCH_TURNS + 1 if parcel.fetch else 1
        self._send_fetch(key[0], parcel, wire.Fetch(key[1], indices, window, turn))

    def _send_fetch(self, address: str, parcel: _Incoming, fetch: wire.Fetch) -> None:
        parcel.fetch, parcel.active_at = fetch, self._io.now
        for _ in range(1 + (fetch.window > USUAL_WINDOW)):
            self.send(address, fetch)
