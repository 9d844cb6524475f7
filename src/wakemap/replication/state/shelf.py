"""Stores pages and pieces, of which a craft may have more than its memory takes.

Each goes into the ledger first, in the commit of the head that needs it. Once the ledger has too
many, all are written to the driver's *shelf*, and read from there when they are needed. They leave
the ledger only when the shelf has given them back, so a shelf that fails holds up no save.

Each move also puts a random *stamp* on the shelf. A shelf that lacks the last stamp is another one,
or an older copy, so nothing that was known of its contents holds.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

from wakemap.replication.effects import SHELF, Effects

_RECORD, _STAMP = "cold/", "stamp"
_NAME_BYTES, _SERIAL_BYTES = 14, 6
STAMPS = b"s"
"""Begins the key of each on the shelf."""


def _key(name: bytes, serial: int) -> bytes:
    """The shelf's keys alone then tell a boot which pieces it has, and in what order they came."""
    return name if name.startswith(b"p") else name + serial.to_bytes(_SERIAL_BYTES)


class Shelving:
    def __init__(self, records: Mapping[str, bytes], io: Effects, most_bytes: int) -> None:
        self._io, self._most_bytes = io, most_bytes
        self._recent = {
            bytes.fromhex(key.removeprefix(_RECORD)): (
                int.from_bytes(data[:_SERIAL_BYTES]),
                data[_SERIAL_BYTES:],
            )
            for key, data in records.items()
            if key.startswith(_RECORD)
        }
        """Those in the ledger, with their serials."""
        self._added_bytes = sum(len(data) for _, data in self._recent.values())
        """Since the last move. Pages that are read count too: a move spares a boot that reading."""
        self._stamp = records.get(_STAMP)
        self._is_moving = False

    @property
    def is_intact(self) -> bool:
        """Whether it surely has all that was moved there."""
        return self._stamp is not None and self._io.shelf.get(self._stamp) is not None

    def serials(self) -> Iterator[tuple[int, bytes]]:
        """With the names of all but the shelf's pages."""
        yield from ((serial, name) for name, (serial, _) in self._recent.items())
        for key in self._io.shelf.piece_keys():
            if len(key) == _NAME_BYTES + _SERIAL_BYTES:
                yield int.from_bytes(key[_NAME_BYTES:]), key[:_NAME_BYTES]

    def get(self, name: bytes, serial: int) -> bytes | None:
        if recent := self._recent.get(name):
            return recent[1]
        data = self._io.shelf.get(_key(name, serial))
        self._added_bytes += len(data or b"") * name.startswith(b"p")
        return data

    def put(self, name: bytes, serial: int, data: bytes) -> None:
        self._recent[name] = serial, data
        self._added_bytes += len(data)
        self._io.write(_RECORD + name.hex(), serial.to_bytes(_SERIAL_BYTES) + data)

    def drop(self, name: bytes, serial: int) -> None:
        """One that is on its way to the shelf turns up at the next boot, and is dropped again."""
        if recent := self._recent.pop(name, None):
            self._added_bytes -= len(recent[1])
            self._io.write(_RECORD + name.hex(), b"")
        else:
            self._io.write(SHELF + _key(name, serial).hex(), b"")

    def move_if_due(self, then: Callable[[bool], None], staying: Iterable[bytes]) -> None:
        """`then` is told, in the commit that ends the move, whether the shelf was intact."""
        if self._added_bytes <= self._most_bytes or self._is_moving:
            return
        self._is_moving, self._added_bytes = True, 0
        moved, stamp = dict(self._recent), STAMPS + self._io.random.randbytes(8)
        for name in staying:
            moved.pop(name, None)
        for name, (serial, data) in moved.items():
            self._io.write(SHELF + _key(name, serial).hex(), data)
        self._io.write(SHELF + stamp.hex(), STAMPS)
        self._io.when_durable(partial(self._on_moved, moved, stamp, then))

    def _on_moved(
        self, moved: dict[bytes, tuple[int, bytes]], stamp: bytes, then: Callable[[bool], None]
    ) -> None:
        shelf, self._is_moving = self._io.shelf, False
        if shelf.get(stamp) is None:
            return
        was_intact, self._stamp = self._stamp is None or self.is_intact, stamp
        self._io.write(_STAMP, stamp)
        for name, (serial, data) in moved.items():
            if self._recent.get(name) is moved[name] and shelf.get(_key(name, serial)) == data:
                del self._recent[name]
                self._io.write(_RECORD + name.hex(), b"")
        then(was_intact)
