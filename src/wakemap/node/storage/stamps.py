"""Tells what others have done to a file that this craft has open. It would take writes even so."""

import os
from contextlib import suppress
from enum import Enum
from pathlib import Path

_LONG_AGO_NS = 10**18


class Fate(Enum):
    CHANGED = "has been written by another program"
    REMOVED = "has been removed"
    CARRIED_OFF = "has been removed, and may have been moved to another disk"
    MOVED = "has been moved, or its volume unmounted"
    REPLACED = "has been replaced, or a volume mounted over it"


class Stamp:
    def __init__(self, path: Path, descriptor: int) -> None:
        self.path, self._name, self._descriptor = path, os.fsencode(path), descriptor
        self.renew()
        self.note_own_read()

    def note_own_read(self) -> None:
        """Most disks date only the first read after a write, or after a day without one."""
        with suppress(OSError):
            os.utime(self._descriptor, ns=(_LONG_AGO_NS, os.fstat(self._descriptor).st_mtime_ns))
        self._read_ns = os.fstat(self._descriptor).st_atime_ns

    def dates_reads(self) -> bool:
        with suppress(OSError):
            os.preadv(self._descriptor, [bytearray(1)], 0)
        return os.fstat(self._descriptor).st_atime_ns != self._read_ns

    def renew(self) -> None:
        """After this craft's own write."""
        self._was = os.fstat(self._descriptor)

    def fate(self) -> Fate | None:
        """None if it is as it was."""
        try:
            now, was = os.stat(self._name), self._was
        except FileNotFoundError:
            return self._fate_without_its_name()
        if now.st_ino != was.st_ino or now.st_dev != was.st_dev:
            return Fate.REPLACED
        is_same = now.st_size == was.st_size and now.st_mtime_ns == was.st_mtime_ns
        return None if is_same else Fate.CHANGED

    def _fate_without_its_name(self) -> Fate:
        """A move to another disk reads a file, and removes it."""
        if (now := os.fstat(self._descriptor)).st_nlink:
            return Fate.MOVED
        is_only_emptied = now.st_atime_ns == self._read_ns and self.path.parent.exists()
        return Fate.REMOVED if is_only_emptied else Fate.CARRIED_OFF
