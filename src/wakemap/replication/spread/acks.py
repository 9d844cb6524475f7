"""A keeper's acknowledgements on a radio, where any member could send a frame under its name.

Each is a *mark* of the version, which only that keeper and the craft that asked it can make. One
who sent an `Append` knows which marks to expect, so those go without the version.
"""

from collections.abc import Callable, Iterable

from wakemap.replication import wire
from wakemap.replication.recent import remember
from wakemap.replication.spread import frames
from wakemap.replication.spread.neighbours import Neighbour
from wakemap.replication.spread.records import CHECK_BYTES, check

_COPIES = 2  # The second costs six bytes, and spares a fifth of all repeats of a save.
_MOST_IN_A_FRAME = 32
_MOST_NAMES = 64  # A hub relays the saves of all its leaves.
Name = tuple[int, int, int]
"""A stream, an epoch and a count."""


class Acks:
    def __init__(self, me: int, attest: Callable[[str, bytes], bytes | None]) -> None:
        self._me, self._attest = me, attest
        self._awaited: dict[Name, set[int]] = {}
        self._appended: dict[tuple[int, Name], None] = {}
        self._owed: dict[tuple[Neighbour, Name], int] = {}
        """How often each is yet to go."""

    def prepare(self, keeper: Neighbour) -> None:
        """The radio then asks for that one's certificate along with the save."""
        self._attest(keeper.address, b"")

    def expect(self, name: Name, keepers: Iterable[int]) -> None:
        remember(self._awaited, name, {*self._awaited.get(name, ()), *keepers}, _MOST_NAMES)

    def on_append(self, craft: int, name: Name) -> None:
        remember(self._appended, (craft, name), None, _MOST_NAMES)

    def owe(self, asker: Neighbour, name: Name) -> None:
        remember(self._owed, (asker, name), _COPIES, _MOST_NAMES)

    def fill(self, draft: frames.Draft) -> None:
        """One waits while this craft has yet to see its asker's certificate."""
        marks, owed = list[bytes](), self._owed
        for asker, name in [*owed][-_MOST_IN_A_FRAME:]:
            if mark := self._attest(asker.address, check((self._me, asker.craft, name))):
                if (asker.craft, name) in self._appended:
                    marks.append(mark)
                else:
                    draft.add(frames.NamedAck(*name, mark), _MOST_IN_A_FRAME * (CHECK_BYTES + 1))
                owed[asker, name] -= 1
        if marks:
            draft.add(frames.Acks(b"".join(marks)))
        self._owed = {ack: copies for ack, copies in owed.items() if copies}

    def open(self, keeper: Neighbour, part: frames.Acks | frames.NamedAck) -> list[wire.Kept]:
        if isinstance(part, frames.NamedAck):
            names, marks = [(part.stream, part.epoch, part.n)], {part.mark}
        else:
            names = [name for name, asked in self._awaited.items() if keeper.craft in asked]
            starts = range(0, len(part.marks), CHECK_BYTES)
            marks = {part.marks[at : at + CHECK_BYTES] for at in starts}
        kept = []
        for name in names:
            if self._attest(keeper.address, check((keeper.craft, self._me, name))) in marks:
                self._awaited.get(name, set()).discard(keeper.craft)
                kept.append(wire.Kept(*name))
        return kept
