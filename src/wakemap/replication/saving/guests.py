"""The pieces of guests.

Each has one of its own, since another history may hold any of them. But a sensor that stays on an
old feed would soon push all others off the disks. So those that follow each other are also added up
in blocks, which outlast them. A feed's first few are in none: they may have been in doubt.

No block can be split. So while another history is awaited, every single piece stays, and a feed
takes only so many guests, but for repeats that say so by skipping.
"""

from collections.abc import Callable, Iterator, Set

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.saving.calls import MOST_IN_FLIGHT
from wakemap.replication.state.cold import BLOCK, LEVELS, guest_name
from wakemap.replication.state.links import Call
from wakemap.replication.state.streams import owner

_MOST_FEEDS = 256  # One that is forgotten has a few more single pieces.
_MOST_UNSURE = 4096  # Of one feed: over an hour of a sensor, and some 20 MB.


class GuestPieces(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._first: dict[tuple[int, int], int] = {}
        """By feed, the number of its first guest in this boot."""
        self._unsure: dict[tuple[int, int], int] = {}
        """By feed, the guests since its craft's pieces could last be dropped."""

    def has_room(self, call: Call) -> bool:
        is_unsure = owner(call.stream) in self._ledger.cold.unsure
        return not is_unsure or self._unsure.get(call[:2], 0) < _MOST_UNSURE

    def keep(self, call: Call, piece: bytes) -> list[bytes]:
        """Returns the names of the new pieces."""
        cold, codec, names = self._ledger.cold, self._codec, [guest_name(call)]
        cold.put(names[0], codec.diff(b"", piece))
        count = self._unsure.get(call[:2], 0) + 1 if owner(call.stream) in cold.unsure else 0
        remember(self._unsure, call[:2], count, _MOST_FEEDS)
        remember(
            self._first, call[:2], first := self._first.get(call[:2], call.number), _MOST_FEEDS
        )
        for level in range(1, LEVELS + 1):
            start = call.number - BLOCK**level + 1
            if call.number % BLOCK**level or start < first + MOST_IN_FLIGHT:
                break
            numbers = range(start, call.number + 1, BLOCK ** (level - 1))
            parts = cold.named(guest_name(call._replace(number=n), level - 1) for n in numbers)
            if len(parts) < BLOCK:
                break
            try:
                block = codec.add([codec.patch(b"", data) for _, data in parts])
            except ValueError:
                break
            names.append(guest_name(call, level))
            cold.put(names[-1], codec.diff(b"", block))
        return names


def cover(calls: Set[Call], find: Callable[[bytes], bytes | None]) -> Iterator[tuple[bytes, bool]]:
    """The names of pieces for exactly these, the largest at hand. With each, whether it is needed:
    the others are blocks that are not at hand, and would serve too."""
    done = Call(0, 0, 0)
    for call in sorted(calls):
        if call <= done:
            continue
        for level in reversed(range(LEVELS + 1)):
            last = call._replace(number=call.number + BLOCK**level - 1)
            block = (call._replace(number=n) for n in range(call.number, last.number + 1))
            if last.number % BLOCK**level or last not in calls or not calls >= {*block}:
                continue
            name = guest_name(call, level)
            is_needed = not level or find(name) is not None
            yield name, is_needed
            if is_needed:
                done = last
                break
