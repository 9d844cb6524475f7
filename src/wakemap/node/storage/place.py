"""Tells a craft's own data folder from a copy of it, by what copying a file cannot keep.

Each boot makes an empty file, and records in the ledger its inode and the time of its last change
(ctime), which no program can set. It records the same of the ledger's files. A craft's own write
leaves their ctime equal to their mtime; a program that puts an old file back as it was does not.

An image of the whole device keeps all this. Whoever restores one adds the file `restored`.
"""

import logging
import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack

from wakemap.credentials import sync

RECORD = "place"
_MARKS = "ledger.place-"
"""Each ends in the number of the ledger's files."""
_BOUND = "ledger.placed"
"""The ledger has had the record, so one that lacks it is older than its folder."""
_RESTORED = "restored"
_Stamps = dict[str, tuple[int, int]]

log = logging.getLogger(__name__)


def _ledger(names: Iterable[str]) -> list[str]:
    return [name for name in names if name == "ledger.db" or name.startswith("ledger.recent")]


class Place:
    def __init__(self, folder: Path) -> None:
        """Before the store opens the folder, since that makes the files which are missing."""
        self._folder = folder
        self._found = self._look()
        for name in self._found:
            if name.startswith(_MARKS) and not name.endswith(f"-{len(_ledger(self._found))}"):
                with suppress(OSError):  # A new file may get the inode of the missing one.
                    (folder / name).unlink()

    def _look(self) -> dict[str, os.stat_result]:
        found = {}
        with suppress(OSError):  # The store says what is wrong with the folder.
            for path in self._folder.iterdir():
                with suppress(FileNotFoundError):
                    found[path.name] = path.stat()
        return found

    def is_copy(self, records: Mapping[str, bytes]) -> bool:
        if record := records.get(RECORD):
            stamps = msgpack.decode(record, type=_Stamps)
            copy = not all(self._is_same(name, *stamp) for name, stamp in stamps.items())
        else:  # It is new, or of an earlier release. A new one has one record, and may be copied.
            copy = _BOUND in self._found or (len(records) > 1 and self._was_put_back())
        copy = copy or _RESTORED in self._found
        if copy:
            log.warning("its data is a copy, which may be old; calling the roll of the fleet")
        return copy

    def _was_put_back(self) -> bool:
        files = [self._found[name] for name in _ledger(self._found)]
        last = max(files, key=lambda file: file.st_mtime_ns, default=None)
        return last is not None and last.st_ctime_ns != last.st_mtime_ns

    def _is_same(self, name: str, inode: int, changed_ns: int) -> bool:
        if (found := self._found.get(name)) is None or found.st_ino != inode:
            return False
        written = not name.startswith(_MARKS) and found.st_ctime_ns == found.st_mtime_ns
        return written or found.st_ctime_ns == changed_ns

    def bind(self) -> bytes | None:
        """The new record, once the store is open. None if the disk takes no file."""
        mark = f"{_MARKS}{os.urandom(8).hex()}-{len(_ledger(self._look()))}"
        try:
            (self._folder / mark).touch(0o600, exist_ok=False)
            sync(self._folder / mark)
            sync(self._folder)
        except OSError as error:
            log.warning("cannot mark the data folder: %s", error)
            return None
        found = self._look()
        names = mark, *_ledger(found)
        return msgpack.encode(
            {name: (found[name].st_ino, found[name].st_ctime_ns) for name in names}
        )

    def on_bound(self) -> None:
        """Once that record is on disk, together with any doubt."""
        with suppress(OSError):  # What stays is removed after the next boot.
            (self._folder / _BOUND).touch(0o600)
            for name in self._found:
                if name == _RESTORED or name.startswith(_MARKS):
                    (self._folder / name).unlink(missing_ok=True)
