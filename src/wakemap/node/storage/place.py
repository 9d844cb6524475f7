"""Tells a craft's own data folder from a copy of it, by what copying a file cannot keep.

1. The ledger records the inode and the time of birth of each of its files. No program can set
   those, and `chown` or `chmod` leaves them.
2. It records the same of an empty file that each boot replaces. That shows a copy of an earlier
   boot which was written over the files in place.
3. Before a batch is called saved, another empty file is named after the commit that has it.
   That shows a copy of the same boot, if writing it over the folder removed no file.
4. If it did, it has written to the boot's file too, or set back the time of the last such file.
5. A power cut may take the last few of those files. A copy that lacks their commits shows if it
   writes to the boot's file, or sets back the journal's time alone. `cp -a` looks like `chown -R`.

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
from wakemap.node import kernel
from wakemap.node.storage.store import Store

RECORD = "place"
_TURN = "place/turn"
_RUNNING = "place/running"
"""The machine's boot, until the store is closed."""
_MARKS = "ledger.place-"
_SAVED = "ledger.saved-"
_MOST_TURNS = 64
"""They are removed together, since a file that vanishes makes a backup fail that has listed it."""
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
    changed_ns: int

    @classmethod
    def at(cls, path: Path) -> "_File":
        found, answer, born_ns = path.stat(), ctypes.create_string_buffer(_STATX_BYTES), 0
        asked = _statx and _statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, answer) == 0
        if asked and struct.unpack_from("I", answer)[0] & _STATX_BTIME:
            seconds, nanoseconds = struct.unpack_from("qI", answer, _BTIME_AT)
            born_ns = seconds * 10**9 + nanoseconds
        elif path.name.startswith(_MARKS):
            born_ns = found.st_ctime_ns
        return cls(found.st_ino, born_ns, found.st_mtime_ns, found.st_ctime_ns)


def _is_ledger(name: str) -> bool:
    return name == "ledger.db" or name.startswith("ledger.recent")


class Place:
    def __init__(self, folder: Path) -> None:
        """Before the store opens the folder, since that makes the files which are missing."""
        self._folder = folder
        self._found = self._look()
        names = (name.removeprefix(_SAVED) for name in self._found if name.startswith(_SAVED))
        self._turns = {int(name) for name in names if name.isdecimal()}
        self.turn = self._found_turn = max(self._turns, default=0)
        self.cut_short = ""
        """The journal in use, if the machine went down under the last boot."""

    def _look(self) -> dict[str, _File]:
        found = {}
        with suppress(OSError):  # The store says what is wrong with the folder.
            for path in self._folder.iterdir():
                with suppress(FileNotFoundError):
                    found[path.name] = _File.at(path)
        return found

    def is_copy(self, records: Mapping[str, bytes]) -> bool:
        if record := records.get(RECORD):
            copy = self._differs(msgpack.decode(record, type=dict[str, _File]))
        else:  # It is new, or of an earlier release. A new one has one record, and may be copied.
            copy = _BOUND in self._found or (len(records) > 1 and self._was_put_back())
        behind = self._found_turn > int(records.get(_TURN, 0))
        if copy := copy or behind or _RESTORED in self._found:
            log.warning("its data is a copy, which may be old; calling the roll of the fleet")
        return copy

    def _was_put_back(self) -> bool:
        """With its times: the files were last written before they were born."""
        found = self._found.items()  # A crash of 0.2.0 may have left all that it wrote in the log.
        files = [file for name, file in found if _is_ledger(name) or name == "ledger.db-wal"]
        return bool(files) and all(file.written_ns < file.born_ns for file in files)

    def _differs(self, stamps: Mapping[str, _File]) -> bool:
        """A change of owner or mode touches the mark too, and leaves the time of its writing."""
        if any(self._found.get(name, ())[:2] != stamp[:2] for name, stamp in stamps.items()):
            return True
        mark, was = next((self._found[n], its) for n, its in stamps.items() if not _is_ledger(n))
        last = map(self._found.get, (f"{_SAVED}{self._found_turn}", self.cut_short))
        set_back = any(file and file.changed_ns != file.written_ns for file in last)
        return mark.written_ns != was.written_ns or (set_back and mark == was)

    def note_turn(self, durably: bool) -> None:
        """Once the ledger has `turn`. A power cut may lose the name, but an older one is true."""
        with suppress(OSError):
            (self._folder / f"{_SAVED}{self.turn}").touch(0o600)
            if self.turn - 1 in self._turns:  # So that no copy has it as it is now.
                (self._folder / f"{_SAVED}{self.turn - 1}").touch(0o600)
            if len(self._turns) >= _MOST_TURNS:
                for turn in self._turns:
                    (self._folder / f"{_SAVED}{turn}").unlink(missing_ok=True)
                self._turns.clear()
            self._turns.add(self.turn)
            if durably:
                sync(self._folder)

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
            {name: its for name, its in found if name == mark or _is_ledger(name)}
        )

    def on_bound(self) -> None:
        """Once that record is on disk, together with any doubt."""
        with suppress(OSError):  # What stays is removed after the next boot.
            (self._folder / _BOUND).touch(0o600)
            for name in self._found:
                if name == _RESTORED or name.startswith(_MARKS):
                    (self._folder / name).unlink(missing_ok=True)


class PlacedStore(Store):
    """Numbers each commit that a `saved` may follow, in the ledger and then in a file's name."""

    def __init__(self, folder: Path, holder: str) -> None:
        self.place = Place(folder)
        self._kernel, self._bound, self._synced_lap = b"%d" % kernel.BOOT, False, b""
        super().__init__(folder, holder)
        self.place.turn = max(self.place.turn, int(self.records.get(_TURN, 0)))
        if self.records.get(_RUNNING, self._kernel) != self._kernel:
            self.place.cut_short = self._journal.name

    def commit(self, records: Mapping[str, bytes]) -> None:
        if RECORD in records:
            records, self._bound = {**records, _RUNNING: self._kernel}, True
        if RECORD in records or any(key.startswith("floor/") for key in records):
            super().commit({**records, _TURN: b"%d" % (self.place.turn + 1)})
            self.place.turn += 1
            # A copy from an earlier lap names another journal than the one that it overwrites.
            self.place.note_turn(durably=self._laps[-1].name != self._synced_lap)
            self._synced_lap = self._laps[-1].name
        else:
            super().commit(records)

    def __exit__(self, *_: object) -> None:
        if self._bound:
            self._note({_RUNNING: b""}, journaled=False)
        super().__exit__()
