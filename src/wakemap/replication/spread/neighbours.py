"""Who is in radio range, and whom each of them hears. A set of them has a bit for each."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count

from wakemap.replication.spread import frames

_QUIET_BEATS, _GONE_BEATS = 8, 24  # At half lost, a live link is that quiet every 512 frames.
_LISTED_WITHIN_BEATS = 20  # By a neighbour that hears this craft, also through loss.
_ANSWER_BEATS, _BACKLOG_BEATS, _CROSSING_S = 1.3, 6, 0.15
_MOST_MISSED = 3  # More than so many in a row were out of range, as a rule.
_MOST_NEIGHBOURS = 256  # Only a bound on memory: a channel is full long before.
_MOST_WORTHS = 2048  # The same.
COPIES, SPARSE, BRIDGE = 3, 16, 20
"""See `Neighbour.share`."""


@dataclass(slots=True, eq=False)
class Neighbour:
    craft: int
    address: str
    bit: int
    met_at: float
    heard_at: float
    head: frames.Head
    """Of its last frame."""
    hears: frozenset[int] = frozenset()
    reach: int = 0
    """The neighbours that hear it, and itself."""

    @property
    def share(self) -> float:
        """This craft's part in serving it. All that it hears share `COPIES`, and more if they are
        fewer than `SPARSE`: there news is easily stopped, and the channel has room. On a bridge it
        is larger, since the others that it hears are on its side."""
        heard = max(len(self.hears), 1)
        return max(COPIES / heard * max(SPARSE / heard, 1), BRIDGE / self.reach.bit_count() ** 4)

    def is_quiet(self, now: float, beats: float = _QUIET_BEATS) -> bool:
        return now - self.heard_at > beats * self.head.beat_s

    def has_failed(self, since: float, now: float, asked: bool = True) -> bool:
        """Whether what it owed since then is no longer to be expected. An ask takes time."""
        if self.head.has_more:
            return now - since > _BACKLOG_BEATS * self.head.beat_s
        return self.had_its_turn(since, now, asked)

    def had_its_turn(self, since: float, now: float, asked: bool = True) -> bool:
        return self.has_spoken(since, asked) or now - since > _ANSWER_BEATS * self.head.beat_s

    def has_spoken(self, since: float, asked: bool = True) -> bool:
        return self.heard_at >= since + _CROSSING_S * asked

    def is_deaf_to(self, craft: int) -> bool:
        has_had_time = self.heard_at - self.met_at > _LISTED_WITHIN_BEATS * self.head.beat_s
        return has_had_time and craft not in self.hears


class Neighbours:
    def __init__(self) -> None:
        self.by_address: dict[str, Neighbour] = {}
        self.all = self._away = 0
        self.changed = False
        """Since this craft last said whom it hears."""
        self._shares: list[tuple[int, float]] = []
        self._worths: dict[int, float] = {}

    def __iter__(self) -> Iterator[Neighbour]:
        return iter(self.by_address.values())

    def __contains__(self, neighbour: Neighbour) -> bool:
        return self.by_address.get(neighbour.address) is neighbour

    @property
    def crowd(self) -> int:
        """The most senders on any channel that this craft loads."""
        return 1 + max([len(self.by_address), *(len(neighbour.hears) for neighbour in self)])

    def heard(
        self, craft: int, address: str, head: frames.Head, now: float
    ) -> tuple[Neighbour, int]:
        """The sender of a frame, and how many of its frames were missed before this one."""
        known = self.by_address.get(address)
        if known and known.craft == craft:
            missed = (head.serial - known.head.serial - 1) % frames.SERIALS
            known.heard_at, known.head = now, head
            return known, min(missed, _MOST_MISSED) if missed < frames.SERIALS // 2 else 0
        if known or len(self.by_address) == _MOST_NEIGHBOURS:
            del self.by_address[(known or min(self, key=lambda n: n.heard_at)).address]
        bit = next(1 << place for place in count() if not self.all >> place & 1)
        new = self.by_address[address] = Neighbour(craft, address, bit, now, now, head)
        self._review(changed=True)
        return new, 0

    def on_list(self, neighbour: Neighbour, hears: frozenset[int]) -> None:
        if hears != neighbour.hears:
            neighbour.hears = hears
            self._review(changed=False)

    def expire(self, me: int, now: float) -> None:
        for gone in [neighbour for neighbour in self if neighbour.is_quiet(now, _GONE_BEATS)]:
            del self.by_address[gone.address]
            self._review(changed=True)
        away = sum(n.bit for n in self if n.is_quiet(now) or n.is_deaf_to(me))
        if away != self._away:
            self._away, self._worths = away, {}

    @property
    def fewest_ways(self) -> int:
        """The fewest of its neighbours that any one of them is in range of, itself among them."""
        return min((n.reach.bit_count() for n in self if not n.bit & self._away), default=1)

    def nearest(self, me: int) -> list[int]:
        """The craft, by how many of their neighbours are this one's too. Equals form a ring."""
        ranked = sorted(self, key=lambda n: (n.craft < me, n.craft))
        ranked.sort(key=lambda n: len(n.hears) - 2 * n.reach.bit_count())
        return [neighbour.craft for neighbour in ranked]

    def worth(self, needy: int) -> float:
        """Of serving these."""
        if (worth := self._worths.get(needy)) is None:
            if len(self._worths) > _MOST_WORTHS:
                self._worths.clear()
            here = (share for bit, share in self._shares if bit & needy & ~self._away)
            worth = self._worths[needy] = sum(here)
        return worth

    def _review(self, changed: bool) -> None:
        self.all = sum(neighbour.bit for neighbour in self)
        self.changed |= changed
        self._worths.clear()
        for sender in self:
            sender.reach = sender.bit | sum(n.bit for n in self if sender.craft in n.hears)
        self._shares = [(neighbour.bit, neighbour.share) for neighbour in self]
