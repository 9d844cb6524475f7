"""Tells a craft's own data folder from a copy of it, by what copying a file cannot keep.

1. The ledger records the inode and the time of birth of each of its files. No program can set
   those, and `chown` or `chmod` leaves them.
2. It records the same of an empty file that each boot replaces. That shows a copy of an earlier
   boot which was written over the files in place.
3. Another empty file is named after the last batches that the craft saved. Writing over a folder
   removes no file, so that shows a copy of the same boot.

An image of the whole device keeps all this. Whoever restores one adds the file `restored`.
"""

import ctypes
import logging
import os
import struct
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.credentials import sync

RECORD = "place"
_MARKS = "ledger.place-"
_SAVED = "ledger.saved-"
_BOUND = "ledger.placed"
"""The ledger has had the record, so one that lacks it is older than its folder."""
_RESTORED = "restored"
_AT_FDCWD, _STATX_BTIME, _STATX_BYTES, _BTIME_AT = -100, 0x800, 256, 80
_statx = getattr(ctypes.CDLL(None), "statx", None)

log = logging.getLogger(__name__)


class _File(NamedTuple):
    inode: int
    born_ns: int
    """0 on a file system that does not say. A mark's last change then stands in for it."""
    written_ns: int

    @classmethod
    def at(cls, path: Path) -> "_File":
        found, answer, born_ns = path.stat(), ctypes.create_string_buffer(_STATX_BYTES), 0
        asked = _statx and _statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, answer) == 0
        if asked and struct.unpack_from("I", answer)[0] & _STATX_BTIME:
            seconds, nanoseconds = struct.unpack_from("qI", answer, _BTIME_AT)
            born_ns = seconds * 10**9 + nanoseconds
        elif path.name.startswith(_MARKS):
            born_ns = found.st_ctime_ns
        return cls(found.st_ino, born_ns, found.st_mtime_ns)


def _is_ledger(name: str) -> bool:
    return name == "ledger.db" or name.startswith("ledger.recent")


class Place:
    def __init__(self, folder: Path) -> None:
        """Before the store opens the folder, since that makes the files which are missing."""
        self._folder = folder
        self._found = self._look()
        self._saved = {name for name in self._found if name.startswith(_SAVED)}

    def _look(self) -> dict[str, _File]:
        found = {}
        with suppress(OSError):  # The store says what is wrong with the folder.
            for path in self._folder.iterdir():
                with suppress(FileNotFoundError):
                    found[path.name] = _File.at(path)
        return found

    def is_copy(self, records: Mapping[str, bytes]) -> bool:
        if record := records.get(RECORD):
            stamps = msgpack.decode(record, type=dict[str, tuple[int, int]])
            copy = any(self._found.get(name, ())[:2] != stamp for name, stamp in stamps.items())
        else:  # It is new, or of an earlier release. A new one has one record, and may be copied.
            copy = _BOUND in self._found or (len(records) > 1 and self._was_put_back())
        if copy := copy or _RESTORED in self._found:
            log.warning("its data is a copy, which may be old; calling the roll of the fleet")
        return copy

    def _was_put_back(self) -> bool:
        """With its times: the files were last written before they were born."""
        files = [file for name, file in self._found.items() if _is_ledger(name)]
        return bool(files) and all(file.written_ns < file.born_ns for file in files)

    def saved(self) -> list[dict[int, int]]:
        """Each a stream and a count that the ledger has once had."""
        names = (name.removeprefix(_SAVED).partition("-") for name in self._saved)
        return [{int(stream): int(n)} for stream, _, n in names if (stream + n).isdecimal()]

    def note_saved(self, stream: int, n: int) -> None:
        """Once the ledger has that. It needs no fsync, since an older name is still true."""
        if self._saved != {name := f"{_SAVED}{stream}-{n}"}:
            with suppress(OSError):
                (self._folder / name).touch(0o600)
                for old in self._saved - {name}:
                    (self._folder / old).unlink(missing_ok=True)
                self._saved = {name}

    def bind(self) -> bytes | None:
        """The new record, once the store is open. None if the disk takes no file."""
        mark = _MARKS + os.urandom(8).hex()
        try:
            (self._folder / mark).touch(0o600, exist_ok=False)
            sync(self._folder / mark)
            sync(self._folder)
        except OSError as error:
            log.warning("cannot mark the data folder: %s", error)
            return None
        found = self._look().items()
        return msgpack.encode(
            {name: its[:2] for name, its in found if name == mark or _is_ledger(name)}
        )

    def on_bound(self) -> None:
        """Once that record is on disk, together with any doubt."""
        with suppress(OSError):  # What stays is removed after the next boot.
            (self._folder / _BOUND).touch(0o600)
            for name in self._found:
                if name == _RESTORED or name.startswith(_MARKS):
                    (self._folder / name).unlink(missing_ok=True)
