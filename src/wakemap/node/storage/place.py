"""Tells a craft's own data folder from a copy of it, which may be old.

Each commit names one empty file of the folder, its *canary*, by what copying a file cannot keep.
The canary of the commit before is then replaced. So a copy lacks its canary, or has another file
in its place, however it was put back. `chown`, `chmod` and a move within the file system change no
canary. They are made well ahead, in a ring, so that a power cut takes none that is named. Nor does
it bring one back from before a batch that was called saved.

A rollback that brings the canary back too leaves nothing to tell: an image of the device, for one.
Whoever makes one adds the file `restored`.
"""

import ctypes
import fcntl
import logging
import os
import struct
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.credentials import sync, write_private
from wakemap.node.storage import migrate
from wakemap.node.storage.store import RESTORED, Store

_RECORD = "place/canary"
_RING = 64
_SAVED = "saved/"
"""Begins the records after which a batch is called saved."""
_BOUND = "ledger.placed"
"""The ledger has named a canary, so one that names none is older than its folder."""
_FS_IOC_GETVERSION = 0x80007601 | struct.calcsize("l") << 16
_BTRFS_IOC_INO_LOOKUP, _BTRFS_ROOT = 0xD0009412, struct.pack("QQ4080x", 0, 256)
_AT_EMPTY_PATH, _STATX_BTIME, _STATX_BYTES, _BTIME_AT = 0x1000, 0x800, 256, 80
_statx = getattr(ctypes.CDLL(None), "statx", None)

log = logging.getLogger(__name__)


class Identity(NamedTuple):
    """Each is 0 where the file system has none. FAT invents inode numbers, so they are no use."""

    generation: int
    subvolume: int
    """A snapshot on btrfs keeps all else."""
    born_ns: int
    written_ns: int

    @classmethod
    def of(cls, path: Path) -> "Identity":
        with open(path, "rb") as file:
            fd = file.fileno()
            generation = _ask(fd, _FS_IOC_GETVERSION, bytes(8))
            subvolume = _ask(fd, _BTRFS_IOC_INO_LOOKUP, _BTRFS_ROOT)
            return cls(generation, subvolume, _born_ns(fd), os.fstat(fd).st_mtime_ns)

    def is_still(self, was: "Identity") -> bool:
        """FAT rounds a time down once the file has left the cache."""
        no_younger = self.born_ns <= was.born_ns and self.written_ns <= was.written_ns
        return no_younger and (self.generation, self.subvolume) == (was.generation, was.subvolume)


def _ask(fd: int, request: int, argument: bytes) -> int:
    try:
        fcntl.ioctl(fd, request, answer := bytearray(argument))
    except OSError:
        return 0
    return int.from_bytes(answer[:8], "little")


def _born_ns(fd: int) -> int:
    answer = ctypes.create_string_buffer(_STATX_BYTES)
    if not _statx or _statx(fd, b"", _AT_EMPTY_PATH, _STATX_BTIME, answer):
        return 0
    seconds, nanoseconds = struct.unpack_from("qI", answer, _BTIME_AT)
    return seconds * 10**9 + nanoseconds if struct.unpack_from("I", answer)[0] & _STATX_BTIME else 0


class PlacedStore(Store):
    """The first commit must record any doubt, since the folder is its own from then on."""

    def __init__(self, folder: Path, holder: str) -> None:
        self._found = migrate.ledger_files(folder, _born_ns)  # Opening makes the missing ones.
        self._turn, self._bound, self.is_copy = 0, False, False
        super().__init__(folder, holder)
        self._replace(range(self._turn + 1, self._turn + _RING), durably=True)

    def _migrate(self) -> None:
        """It judges the folder first, since a migration wipes out the signs of an old copy."""
        folder = self._folder
        if record := self.records.get(_RECORD):
            self._turn, was = msgpack.decode(record, type=tuple[int, Identity])
            now = self._identity(self._turn)
            self.is_copy = not (now and now.is_still(was))
        elif migrate.is_copy(self._found, self.records, (folder / _BOUND).exists()):
            write_private(folder / RESTORED, b"")
        self.is_copy |= (folder / RESTORED).exists()
        if self.is_copy:
            log.warning("its data is a copy, which may be old; catching up from the fleet")
        super()._migrate()

    def _canary(self, turn: int) -> Path:
        return self._folder / f"ledger.canary-{turn % _RING}"

    def _identity(self, turn: int) -> Identity | None:
        try:
            return Identity.of(self._canary(turn))
        except OSError:
            return None

    def _replace(self, turns: range, durably: bool) -> None:
        with suppress(OSError):  # A full disk takes none, and `commit` then keeps the last.
            for canary in map(self._canary, turns):
                canary.unlink(missing_ok=True)
                canary.touch(0o600)
            if durably:
                sync(self._folder)

    def commit(self, records: Mapping[str, bytes]) -> None:
        last = self._turn
        if (identity := self._identity(turn := last + 1)) is None:
            self._replace(range(turn, last + _RING), durably=True)
            return super().commit(records)
        outdated = {} if self._bound else dict.fromkeys(migrate.PLACE_RECORDS, b"")
        super().commit({**records, **outdated, _RECORD: msgpack.encode((turn, identity))})
        self._turn = turn
        confirms = any(key.startswith(_SAVED) for key in records)
        self._replace(range(last, turn), durably=confirms or turn % (_RING // 2) == 0)
        if not self._bound:
            self._bound = True
            with suppress(OSError):  # What stays is removed after the next boot.
                (self._folder / _BOUND).touch(0o600)
                for path in (self._folder / RESTORED, *migrate.outdated_files(self._folder)):
                    path.unlink(missing_ok=True)
