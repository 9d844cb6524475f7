"""Simulated time, and a radio that loses, delays, repeats and reorders encoded datagrams."""

import heapq
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf
from random import Random

from wakemap.replication import wire
from wakemap.replication.spread import frames

_HEADER_BYTES = 47  # IP and UDP, and the cipher's.
Trace = Callable[[str], None]
Drops = Callable[[str, str, wire.Message], bool]
InRange = Callable[[int, int], bool]
"""Whether two craft hear each other, on radios of short range."""
Receiver = Callable[[int, str, bytes], None]


class Clock:
    def __init__(self, seed: int, trace: Trace | None = None) -> None:
        self.now = 0.0
        self.random = Random(seed)
        """For whoever makes the faults. Links, disks, craft and clients each have a `generator`."""
        self._seed = seed
        self._generators: dict[tuple[object, ...], Random] = {}
        self._trace = trace
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._order = count()

    def generator(self, *name: object) -> Random:
        """What is drawn under one name changes nothing that is drawn under another."""
        if name not in self._generators:
            self._generators[name] = Random(repr((self._seed, *name)))
        return self._generators[name]

    def log(self, text: str) -> None:
        if self._trace:
            self._trace(f"{self.now:8.3f}  {text}")

    def after(self, delay_s: float, event: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), event))

    def run(self, span_s: float) -> None:
        end = self.now + span_s
        while self._events and self._events[0][0] <= end:
            self.now, _, event = heapq.heappop(self._events)
            event()
        self.now = end

    def run_to(self, moment: Callable[[], object], most_s: float) -> bool:
        """Stops just after the event that makes it true."""
        end = self.now + most_s
        while not moment():
            if not self._events or self._events[0][0] > end:
                self.now = end
                return False
            self.now, _, event = heapq.heappop(self._events)
            event()
        return True

    def run_until(self, condition: Callable[[], object], most_s: float) -> bool:
        """Looks twenty times a second."""
        end = self.now + most_s
        while not condition():
            if self.now >= end:
                return False
            self.run(0.05)
        return True


@dataclass(frozen=True, slots=True)
class Weather:
    delay_s: float = 0.001
    jitter_s: float = 0.002
    loss: float = 0.0
    repeats: float = 0.0
    stragglers: float = 0.0
    """The share of datagrams that come up to ten seconds late."""
    kbit: float = inf
    """The rate of each way, behind a queue of `queue_s`."""
    queue_s: float = 5.0  # 64 fragments at 128 kbit/s.
    line: str = ""
    """The ways that name one line share its rate and its queue."""


CALM = Weather()
Links = dict[tuple[str, str], Weather]
"""By sender and receiver."""


class Network:
    def __init__(self, clock: Clock, in_range: InRange | None) -> None:
        self._clock = clock
        self.in_range = in_range
        self.craft_at: dict[str, int] = {}
        self.receivers: dict[str, Receiver] = {}
        self.radios: dict[str, Receiver] = {}
        self.weather = CALM
        self.wires: Links | None = None
        self.air: Links | None = None
        """Where one is given, it is all the links of its kind, each with a weather of its own."""
        self._drops: Drops | None = None
        self.log_messages = False
        self.sent_bytes: Counter[tuple[str, str]] = Counter()
        self._cut: set[tuple[str, str]] = set()
        self._mended_at: dict[tuple[str, str], float] = {}
        self._calm_since = 0.0
        self._free_at: dict[str | tuple[str, str], float] = {}

    @property
    def drops(self) -> Drops | None:
        """Picks messages to lose, by sender, receiver and content."""
        return self._drops

    @drops.setter
    def drops(self, drops: Drops | None) -> None:
        if drops is not self._drops:
            self._drops, self._calm_since = drops, self._clock.now

    def set_weather(self, weather: Weather) -> None:
        if weather != self.weather:
            self.weather, self._calm_since = weather, self._clock.now

    def set_cut(self, cut: set[tuple[str, str]]) -> None:
        """Each pair is a sender and a receiver that it cannot reach."""
        self._mended_at |= dict.fromkeys(self._cut - cut, self._clock.now)
        self._cut = cut

    def _parted(self, source: str, target: str) -> bool:
        if (source, target) in self._cut:
            return True
        at = self.craft_at
        return bool(self.in_range and target in at and not self.in_range(at[source], at[target]))

    def clear_since(self, a: str, b: str) -> float | None:
        """Since when the two have heard each other without fail, if they do."""
        if self.wires is not None or self.air is not None:
            return None
        if self.weather != CALM or self.drops or self._parted(a, b) or self._parted(b, a):
            return None
        return max(self._calm_since, *(self._mended_at.get(way, 0.0) for way in ((a, b), (b, a))))

    def send(self, craft: int, source: str, target: str, datagram: bytes) -> None:
        def arrive() -> None:
            if receiver := self.receivers.get(target):
                receiver(craft, source, datagram)

        looked_at = self.drops or self.log_messages
        messages = [wire.decode(datagram)] if looked_at else []
        weather = self._weather(self.wires, source, target)
        self._carry(source, target, len(datagram), messages, weather, arrive)

    def broadcast(self, craft: int, source: str, frame: bytes) -> None:
        """Each craft in range loses it by itself. A letter that is to be lost takes its frame."""

        def arrive(target: str) -> None:
            if radio := self.radios.get(target):
                radio(craft, source, frame)

        parts = frames.decode(frame)[1] if self.drops or self.log_messages else []
        letters = [part for part in parts if isinstance(part, frames.Letter)]
        for target in self.radios:
            if target != source and (weather := self._weather(self.air, source, target)):
                reader = self.craft_at[target]
                messages = [wire.decode(part.message) for part in letters if reader in part.to]
                then = partial(arrive, target)
                self._carry(source, target, len(frame), messages, weather, then)

    def _weather(self, links: Links | None, source: str, target: str) -> Weather | None:
        """None where nothing passes."""
        if self._parted(source, target):
            return None
        return self.weather if links is None else links.get((source, target))

    def _carry(
        self,
        source: str,
        target: str,
        size: int,
        messages: list[wire.Message],
        weather: Weather | None,
        arrive: Callable[[], None],
    ) -> None:
        random, drops = self._clock.generator("link", source, target), self.drops
        lost = weather is None or random.random() < weather.loss
        lost = lost or bool(drops and any(drops(source, target, message) for message in messages))
        for message in messages if self.log_messages else ():
            self._clock.log(f"    {source} {'-x' if lost else '->'} {target} {message!r:.160}")
        now, line = self._clock.now, (weather and weather.line) or (source, target)
        wait_s = max(self._free_at.get(line, now) - now, 0)
        if weather is None or wait_s > weather.queue_s:
            return
        if weather.kbit < inf:
            wait_s += (size + _HEADER_BYTES) * 8e-3 / weather.kbit
            self._free_at[line] = now + wait_s
        if lost:
            return
        self.sent_bytes[source, target] += size
        for _ in range(1 + (random.random() < weather.repeats)):
            spread_s = 10.0 if random.random() < weather.stragglers else weather.jitter_s
            self._clock.after(wait_s + weather.delay_s + random.random() * spread_s, arrive)
