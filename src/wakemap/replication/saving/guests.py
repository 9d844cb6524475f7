"""The pieces of guests.

Each has one of its own, since another history may hold any of them. But a sensor that stays on an
old feed would soon push all others off the disks. So those that follow each other are also added up
in blocks, which outlast them. A feed's first few are in none: they may have been in doubt.

No block can be split, so every single piece stays while another history may be out of reach: see
`retention`. As a craft's pieces mount, it first refuses the guests that need not be, then those
that were in doubt or say that they are repeats, and last all batches.
"""

from collections.abc import Callable, Iterator, Set

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.saving.calls import MOST_IN_FLIGHT, NO_ROOM, Outcome, full
from wakemap.replication.state.cold import BLOCK, LEVELS, Cold, guest_name
from wakemap.replication.state.links import Call
from wakemap.replication.state.registers import Codec
from wakemap.replication.state.streams import owner


class GuestPieces(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._first: dict[tuple[int, int], int] = {}
        """By feed, the number of its first guest in this boot."""

    def refusal(self, call: Call, is_guest: bool, is_needless: bool) -> Outcome | None:
        cold, craft = self._ledger.cold, owner(call.stream)
        if cold.staying(craft) >= (self._limits.repeats if is_guest else self._limits.staying):
            return full(self._awaited(craft))
        is_crowded = cold.staying(craft, only_guests=True) >= self._limits.guests
        return NO_ROOM if is_needless and is_crowded else None

    def _awaited(self, craft: int) -> list[str]:
        """Those that have been gone longest. If none is, that craft's heads cannot be mended."""
        members = self._members
        silent = members.others.intersection(members.silent())
        absent = sorted(members.yet_to_hand_over | silent, key=members.silent_s)
        return [*map(members.roster.name, absent[:-4:-1] or [craft])]

    def keep(self, call: Call, piece: bytes) -> list[bytes]:
        """Returns the names of the new pieces."""
        cold, codec, names = self._ledger.cold, self._codec, [guest_name(call)]
        cold.put(names[0], codec.diff(b"", piece))
        first = self._first.get(call[:2], call.number)
        remember(self._first, call[:2], first, self._limits.guest_feeds)
        for level in range(1, LEVELS + 1):
            start = call.number - BLOCK**level + 1
            if call.number % BLOCK**level or start < first + MOST_IN_FLIGHT:
                break
            if not _put_block(cold, codec, call, level):
                break
            names.append(guest_name(call, level))
        return names


def _put_block(cold: Cold, codec: Codec, call: Call, level: int) -> bool:
    """Adds up the block that holds this call, if all its parts are at hand."""
    start = call.number - (call.number - 1) % BLOCK**level
    numbers = range(start, start + BLOCK**level, BLOCK ** (level - 1))
    parts = cold.named(guest_name(call._replace(number=n), level - 1) for n in numbers)
    if len(parts) < BLOCK:
        return False
    try:
        block = codec.add([codec.patch(b"", data) for _, data in parts])
    except ValueError:
        return False
    cold.put(guest_name(call, level), codec.diff(b"", block))
    return True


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
