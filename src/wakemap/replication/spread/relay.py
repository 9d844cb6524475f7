"""Decides which changes of the replica this craft passes on, and in which form.

A change waits for the next frame. Whoever is heard sending it meanwhile has served the neighbours
in its reach, and it goes out only if enough of them are left, or one of those has asked for it.
The few that nobody serves notice, and ask (see `wants`).
"""

from dataclasses import dataclass, field
from operator import itemgetter

from wakemap.replication.recent import remember
from wakemap.replication.spread import frames, runs
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state import landmarks
from wakemap.replication.state.registers import Codec
from wakemap.replication.state.replica import LOGGED_STEPS, Entry

WORTH_SENDING = 0.3
"""The least `Neighbours.worth` of those that lack a change: about their share."""
WORTH_SENDING_SLIGHT = 0.25
"""For a step of a few bytes, which costs less than asking for it would."""
FULL_CROWD = 18
"""The senders on a busy channel of 300 craft, at 5 km."""
_WORTH_OF_LOSS, _LEAST_SHARE = 3, 0.4  # At 15% loss, freshness fell from 2.15 to 1.77 s.
_SLIGHT_BYTES = 6  # What an ask and the naming of its answer take.
_CREDIT_BYTES = 60
"""Saves can wait for cards and own steps, so a few of those go even on a full channel."""
_SHORT_BYTES = 300  # A quarter of a frame. From here on, a full name adds under 6%.
_FOLLOWING_BYTES = 600
"""Of steps after a leap. Beyond it, one of them is a settling, which a leap spans for less."""
_MIRRORS_LAG = 8
"""In marks: a neighbour that seems no further behind than this may well be up to date."""
_KEPT_PARTS = 32  # Of those that went in pieces: several seconds of a full channel.
_by_mark = itemgetter(1, 0)


@dataclass(slots=True)
class _Item:
    entry: Entry
    start: tuple[int, int]
    """The epoch and mark from which the neighbours are taken to need it."""
    needy: int
    asked: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By neighbour, from where."""
    shown: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By neighbour, what its mirror had as it asked."""
    long: bool = False


class Relay:
    def __init__(self, neighbours: Neighbours, codec: Codec, me: int) -> None:
        self._me = me
        self._neighbours = neighbours
        self._codec = codec
        self.items: dict[int, _Item] = {}
        """By slot."""
        self.served = 0
        """The neighbours that heard the frame which is being read."""
        self.backlog = False
        self._cut: dict[int, list[frames.Piece]] = {}
        """By blob."""
        self._missed: dict[tuple[int, int], frames.Piece] = {}
        self._slight_worth, self._flowing = WORTH_SENDING_SLIGHT, True

    def review(self, crowd: int, loss: float, flowing: bool) -> None:
        """Where senders are few, copies cost no channel much. Where frames are lost, they pay."""
        share = min(crowd / FULL_CROWD, 1) ** 2 * max(1 - _WORTH_OF_LOSS * loss, _LEAST_SHARE)
        self._slight_worth, self._flowing = WORTH_SENDING_SLIGHT * share, flowing

    def on_change(self, entry: Entry, epoch: int, mark: int) -> None:
        needy = self._neighbours.all & ~self.served
        if item := self.items.get(entry.slot):
            item.needy |= needy
        elif needy:
            self.items[entry.slot] = _Item(entry, (epoch, mark), needy)

    def on_copy(self, entry: Entry, start: tuple[int, int]) -> None:
        """Another craft has sent all that this one holds of the register, from `start` on."""
        if item := self.items.get(entry.slot):
            if start <= item.start:
                item.needy &= ~self.served
            if item.asked:
                self._forget(item, sum(bit for bit, its in item.asked.items() if start <= its))

    def on_leap(self, entry: Entry, base: int) -> None:
        """The same from the landmark of that count. A whole is a leap from 0."""
        if item := self.items.get(entry.slot):
            heard = self._neighbours.among(self.served) if base else ()
            left = sum(n.bit for n in heard if n.mirror and n.version(entry.key)[1] < 2 * base)
            item.needy &= ~self.served | left
            self._forget(item, ~left)

    def _forget(self, item: _Item, bits: int) -> None:
        item.asked = {bit: its for bit, its in item.asked.items() if not bit & bits & self.served}

    def on_asked(self, entry: Entry, start: tuple[int, int], by: Neighbour) -> None:
        item = self.items.setdefault(entry.slot, _Item(entry, (entry.epoch, entry.mark), 0))
        item.start, item.asked[by.bit] = min(item.start, start, key=_by_mark), start
        item.shown[by.bit] = by.version(entry.key)

    def on_missing(self, missing: frames.Missing) -> None:
        for piece in self._cut.get(missing.blob, ()):
            if piece.index in missing.indices:
                self._missed[piece.blob, piece.index] = piece

    def take_short(self, shown: Vector, ranks: list[int], budget: float) -> tuple[bytes, float]:
        """Steps that fit a frame, and what is left of the budget. What exceeds it waits."""
        short: list[tuple[int, int, list[bytes]]] = []
        worth, items, self.items = self._neighbours.worth, self.items, {}
        room = min(budget * (0.7 if self.backlog else 1), frames.ROOM_BYTES - _SHORT_BYTES - 100)
        for slot, item in items.items():
            if not item.asked and worth(item.needy) < self._slight_worth:
                continue
            pressing = not item.entry.is_stream or item.entry.craft == self._me
            if item.long or room <= -_CREDIT_BYTES * pressing:
                self.items[slot] = item
                continue
            steps, (epoch, mark) = item.entry.steps_from(*item.start), item.start
            size = sum(map(len, steps)) + len(steps) if steps else _SHORT_BYTES
            if (
                not steps
                or size >= _SHORT_BYTES
                or slot >= len(ranks)
                or (shown.keys[slot], shown.epochs[slot]) != (item.entry.key, epoch)
            ):
                item.long, self.items[slot] = True, item
            elif self._is_needed(
                item, WORTH_SENDING if size > _SLIGHT_BYTES else self._slight_worth
            ):
                short.append((ranks[slot], mark - shown.marks[slot], steps))
                room, budget = room - size, budget - size
        return runs.pack_from(sorted(short)), budget

    def take_long(self, budget: float) -> list[bytes]:
        """Those that serve the most go first, so that the others are served meanwhile."""
        worth, parts = self._neighbours.worth, []
        while self._missed and budget > 0:
            parts.append(frames.encode_part(self._missed.pop(next(iter(self._missed)))))
            budget -= len(parts[-1])
        long = [item for item in self.items.values() if item.long]
        if budget > 0:
            long.sort(
                key=lambda item: (not item.entry.is_stream, worth(item.needy | sum(item.asked)))
            )
        while long and budget > 0:
            item = self.items.pop(long.pop().entry.slot)
            if self._is_needed(item, WORTH_SENDING):
                part = self._part(item)
                parts += self._pieces(part, item.entry)
                budget -= len(part)
        self.backlog = bool(long or self._missed)
        return parts

    def _pieces(self, part: bytes, entry: Entry) -> list[bytes]:
        if len(part) <= frames.ROOM_BYTES:
            return [part]
        pieces = frames.cut(part, (entry.key, entry.epoch, entry.mark))
        remember(self._cut, pieces[0].blob, pieces, _KEPT_PARTS)
        return list(map(frames.encode_part, pieces))

    def _is_needed(self, item: _Item, least_worth: float) -> bool:
        """This craft may only have caught up with the others. One with no mirror cannot read it."""
        entry, (epoch, mark) = item.entry, item.start
        if item.long:
            self._review_asks(item)
        if item.asked:
            return True
        close = entry.is_stream and entry.mark - mark < 2 * LOGGED_STEPS and epoch >= 0
        if (
            item.long
            and close
            and self._flowing
            and not (entry.mark & 1 or entry.steps_from(epoch, mark))
        ):
            return False  # Others have the steps. A leap would leave the next craft without, too.
        return self._neighbours.worth(sum(n.bit for n in self._lagging(item))) >= least_worth

    def _review_asks(self, item: _Item) -> None:
        """An ask may have waited for seconds, in which a craft out of this one's range answered.

        One that has not moved since stands as it was made: its asker knows what has failed.
        """
        entry = item.entry
        for asker in self._neighbours.among(sum(item.asked)):
            shown = asker.version(entry.key)
            if shown >= (entry.epoch, entry.mark):
                del item.asked[asker.bit]
            elif shown > item.shown[asker.bit] and entry.steps_from(*shown):
                item.asked[asker.bit] = shown

    def _lagging(self, item: _Item) -> list[Neighbour]:
        entry, behind = item.entry, item.start
        if item.long:
            behind = max(behind, (entry.epoch, entry.mark - _MIRRORS_LAG))
        needy = self._neighbours.among(item.needy)
        return [n for n in needy if n.mirror and n.version(entry.key) <= behind]

    def _needed_from(self, item: _Item) -> tuple[int, int]:
        """This craft may have been further behind than any that it is worth serving."""
        starts, bits, key = [*item.asked.values()], 0, item.entry.key
        for neighbour in sorted(self._lagging(item), key=lambda n: n.version(key)):
            if self._neighbours.worth(bits := bits | neighbour.bit) >= WORTH_SENDING:
                starts.append(neighbour.version(key))
                break
        return min(starts, key=_by_mark, default=item.start)

    def _part(self, item: _Item) -> bytes:
        """Steps; else a leap; else the whole.

        A leap ends at the newest landmark if steps can follow it. Its readers can then serve all
        that are less far behind with steps, and will need only steps themselves.
        """
        entry, codec, start = item.entry, self._codec, item.start
        steps = entry.steps_from(*start) or entry.steps_from(*(start := self._needed_from(item)))
        size = sum(map(len, steps or ()))
        if steps and (size <= entry.whole_bytes or size <= len(entry.whole(codec).data)):
            return frames.encode_part(frames.Steps(entry.key, *start, steps))
        before, n = entry.landmarks.before, start[1] >> 1
        bases = [before(min(n, other.version(entry.key)[1] >> 1)) for other in self._lagging(item)]
        base = entry.landmarks.at(codec, min(filter(None, bases), default=before(n)))
        if base:
            goal, steps = entry.landmarks.newest, [step for *_, step in entry.since_landmark()]
            if not goal or goal.n == base.n or not 0 < sum(map(len, steps)) < _FOLLOWING_BYTES:
                goal, steps = entry.register, []
            data = landmarks.leap(codec, base, goal)
            if steps or len(data) < _SHORT_BYTES or len(data) < len(entry.whole(codec).data):
                rest = runs.pack([(0, steps)])
                return frames.encode_part(
                    frames.Leap(entry.key, base.n, entry.n - base.n, data, rest)
                )
        return frames.encode_part(frames.Entire(entry.whole(codec)))
